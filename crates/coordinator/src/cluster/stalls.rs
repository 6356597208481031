//! Attempts that make no progress: what they wait for, and when they are given up.
//!
//! Each member watches its own part, and says so while that [stands still](Standstill). An attempt is *stalled* once all that
//! are unfinished do. Most such waits are right, or have a judge of their own, and are only shown. A member that waits for nothing
//! is stuck, so the attempt fails and the next does without that node. Each such fault doubles the patience with the same work.

use std::collections::BTreeMap;
use std::time::Duration;

use phantom_api::StalledWork;
use phantom_protocol::{Event, Fault, RunId, STILL_REPORTED_EVERY};
use phantom_runtime::progress::{Awaited, PATIENCE, Stalled, Standstill};

use super::Cluster;
use crate::ids::NodeId;
use crate::runs::{Attempt, Work};

/// Members that all wait for each other may only have slow links, and get so many times the patience.
const CIRCLE_STRETCH: u32 = 10;
/// A report counts for so many of the periods in which it is repeated.
const PERIODS_BELIEVED: u32 = 3;
const MOST_SHOWN: usize = 100;

#[derive(Default)]
pub(super) struct Stalls {
    /// What members have said, and when.
    reports: BTreeMap<RunId, BTreeMap<NodeId, (Standstill, Duration)>>,
    /// When a node last asked whether to wait for a silent peer. The answer to that decides, however long it lasts.
    pub silence_at: Option<Duration>,
}

impl Cluster {
    pub(super) fn note_standstill(&mut self, run: RunId, node: NodeId, standstill: Option<Standstill>) {
        let reports = self.stalls.reports.entry(run).or_default();
        reports.remove(&node);
        reports.extend(standstill.map(|it| (node, (it, self.cx.now()))));
    }

    /// Keeps work from the node on which some has stalled.
    pub(super) fn blame_for_stall(&mut self, fault: &Fault) {
        if let Fault::Stalled(Some(address), reason) = fault
            && let Some(node) = self.members.roster().at(address)
        {
            self.members.note_stall(node, reason);
        }
    }

    /// Fails the attempts that are stuck.
    pub(super) fn review_standstills(&mut self) {
        let now = self.cx.now();
        self.stalls.reports.retain(|&run, reports| {
            reports.retain(|_, (_, at)| now < *at + PERIODS_BELIEVED * STILL_REPORTED_EVERY);
            self.runs.get(run).is_some() && !reports.is_empty()
        });
        for run in Vec::from_iter(self.stalls.reports.keys().copied()) {
            // The fault of one may have stopped another.
            if let Some((node, fault)) = self.runs.get(run).and_then(|attempt| self.fault_of_stall(attempt)) {
                self.on_run_event(run, node, Event::Failed(fault));
            }
        }
    }

    fn fault_of_stall(&self, attempt: &Attempt) -> Option<(NodeId, Fault)> {
        let (node, cause, least) = self.stall_of(attempt)?;
        let patience = PATIENCE * (1 << self.runs.stalls_of(&attempt.work));
        let roster = self.members.roster();
        let is_any_silent = self.stalls.silence_at.is_some_and(|at| self.cx.now() < at + PATIENCE);
        let fault = match cause.awaited {
            None if cause.stuck_for >= patience && !attempt.is_complete() => {
                let reason = format!("on {} the work {}", roster.process(node).id, Stalled(cause.time));
                Fault::Stalled(roster.addresses(&[node]).pop(), reason)
            }
            Some(Awaited::Members) if least.stuck_for >= CIRCLE_STRETCH * patience && !is_any_silent => {
                Fault::Stalled(
                    None,
                    format!("all its nodes waited for each other for {} s", least.time.as_secs()),
                )
            }
            _ => return None,
        };
        Some((node, fault))
    }

    /// If an attempt is stalled: the member whose wait is the likeliest cause, that wait, and the least times of all members.
    fn stall_of(&self, attempt: &Attempt) -> Option<(NodeId, &Standstill, Standstill)> {
        let reports = self.stalls.reports.get(&attempt.run)?;
        if !attempt.unfinished().all(|node| reports.contains_key(&node)) {
            return None;
        }
        let all = || reports.values().map(|(it, _)| it);
        let least = Standstill {
            time: all().map(|it| it.time).min()?,
            stuck_for: all().map(|it| it.stuck_for).min()?,
            awaited: None,
        };
        let (&node, (cause, _)) =
            reports.iter().min_by_key(|(_, (it, _))| (&it.awaited, std::cmp::Reverse(it.stuck_for)))?;
        Some((node, cause, least))
    }

    pub(super) fn stalled_work(&self) -> Vec<StalledWork> {
        let roster = self.members.roster();
        let describe = |&run: &RunId| {
            let attempt = self.runs.get(run)?;
            let (node, cause, least) = self.stall_of(attempt)?;
            let waits_for = cause.awaited.as_ref().map(|awaited| {
                let Awaited::Peer(address) = awaited else { return awaited.to_string() };
                let peer =
                    roster.up().find(|&it| roster.addresses(&[it]).iter().any(|it| it.as_str() == address));
                peer.map_or_else(|| awaited.to_string(), |peer| roster.process(peer).id.clone())
            });
            let node = roster.process(node).id.clone();
            Some(StalledWork {
                work: self.name_of(&attempt.work)?,
                seconds: least.time.as_secs(),
                node,
                waits_for,
            })
        };
        self.stalls.reports.keys().filter_map(describe).take(MOST_SHOWN).collect()
    }

    fn name_of(&self, work: &Work) -> Option<String> {
        Some(match work {
            Work::Load(key) => format!("the load of {}", self.loads.get(key)?.name),
            Work::Layout(snapshot) => {
                format!("a layout of {}", self.tables.snapshots.get(*snapshot)?.graph.name)
            }
            Work::Pass(id) => format!("the pass of job {}", self.passes.get(*id)?.jobs().next()?),
            Work::Sum(id) => format!("the sum of job {id}"),
            Work::Export(_) => "an export".into(),
        })
    }
}
