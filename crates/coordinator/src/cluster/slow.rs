//! Working without slow nodes, and with them when the work does not fit otherwise.

use std::time::Duration;

use phantom_api::JobId;
use phantom_protocol::RunId;
use tracing::warn;

use super::{Cluster, REVIEW};
use crate::ids::{LoadKey, NodeId};
use crate::membership::Stake;
use crate::runs::{Group, Work};
use crate::scheduler::{Measurements, Shape};

/// A batch whose jobs times its snapshot's edges come to this many is worth measuring every machine for.
const HEAVY_BATCH: u64 = 1_000_000_000;
/// Work that a change of the ring has stopped runs again within this time.
const RESTART: Duration = Duration::from_secs(10);

/// Work that does not fit without the slow nodes.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    Job(JobId),
    Load(LoadKey),
}

impl Cluster {
    /// An idle link or disk raises no suspicion, and it is cheapest to find a slow one before work depends on it.
    pub(super) fn prepare_for_batch(&mut self, snapshot: RunId, jobs: usize) {
        if self.tables.snapshots[snapshot].graph.edges.saturating_mul(jobs as u64) >= HEAVY_BATCH {
            self.members.request_check_up();
        }
    }

    /// Takes the shunned nodes back into the ring, until this work has ended.
    pub(super) fn recall_slow_nodes(&mut self, work: impl IntoIterator<Item = Need>) {
        warn!("some work does not fit without the slow nodes, so they are used for it");
        self.needing_slow_nodes.extend(work);
        self.members.set_needs_slow_nodes(true);
        self.update_ring();
    }

    /// Whether a group that was given the whole ring would be larger with the slow nodes, recalled or not.
    pub(super) fn lacks_slow_nodes(&self, group: &Group) -> bool {
        let is_left_out = |&node| self.members.roster().is_slow(node) && !group.overlaps(&[node]);
        let has_grown = group.ring_size() < self.members.ring().nodes().len();
        let was_recalled_since = has_grown && self.members.ring().nodes().iter().any(is_left_out);
        group.spans_ring() && (self.members.shuns_nodes() || was_recalled_since)
    }

    /// Stops an attempt that has run out of memory without the slow nodes.
    pub(super) fn retry_with_slow_nodes(&mut self, run: RunId) {
        let work: Vec<_> = match &self.runs.get(run).expect("it has just reported").work {
            Work::Sum(_) | Work::Export(_) => Vec::new(),
            Work::Load(key) => vec![Need::Load(key.clone())],
            Work::Layout(snapshot) => {
                self.view().open_jobs_on(*snapshot).into_iter().map(Need::Job).collect()
            }
            Work::Pass(id) => self.passes[*id].jobs().map(Need::Job).collect(),
        };
        self.runs.stop(run, self.members.roster(), &mut self.cx);
        self.recall_slow_nodes(work);
    }

    /// Lets slow nodes be shunned again once the work that needed them has ended, and decides which are worth it.
    /// The caller updates the ring.
    pub(super) fn release_slow_nodes(&mut self) {
        self.needing_slow_nodes.retain(|need| match need {
            Need::Job(id) => self.tables.jobs.is_open(*id),
            Need::Load(key) => self.loads.get(key).is_some(),
        });
        self.members.set_needs_slow_nodes(!self.needing_slow_nodes.is_empty());
        // Just after a fault there is work, and no attempt at it.
        let has_work = self.tables.jobs.open().next().is_some() || self.loads.iter().next().is_some();
        let is_idle = !has_work && self.runs.attempts().next().is_none() && self.members.ring_age() > RESTART;
        self.members.forget_forfeits(if is_idle { Duration::MAX } else { REVIEW });
        let slow = self.members.ring().nodes().iter().filter(|&&node| self.members.roster().is_slow(node));
        let stakes = slow.map(|&node| (node, self.stake_in(node))).collect();
        self.members.weigh_shunning(&stakes);
    }

    fn stake_in(&self, node: NodeId) -> Stake {
        let now = self.cx.now();
        let mut stake = Stake::default();
        let mut passes = Vec::new();
        for attempt in self.runs.attempts() {
            let age = now - attempt.started_at;
            let is_member = attempt.group.overlaps(&[node]);
            match attempt.work {
                Work::Load(_) if is_member || attempt.replicas.iter().flatten().any(|&it| it == node) => {
                    stake.unsaved = stake.unsaved.max(age);
                }
                Work::Layout(_) if is_member => stake.unsaved = stake.unsaved.max(age),
                Work::Pass(id) if is_member => {
                    let Some(pass) = self.passes.get(id) else { continue };
                    passes.push(age.min(now - pass.saved_at));
                    let shape = Shape::of(self.view(), pass.record.snapshot, attempt.group.nodes());
                    let seconds = Measurements::default().seconds_to_form(shape);
                    stake.rebuilding = stake.rebuilding.max(Duration::from_secs_f64(seconds));
                }
                // It would be rerouted, and begin again to store what it has computed.
                Work::Pass(_) if attempt.replicas.iter().flatten().any(|&it| it == node) => {
                    let Some(since) = attempt.pass().and_then(|(_, pass)| pass.storing.since()) else {
                        continue;
                    };
                    stake.unsaved = stake.unsaved.max(now - since);
                }
                _ => continue,
            }
            stake.runs.insert(attempt.run);
        }
        // Passes share the node's time, so each has had only its part of it.
        stake.unsaved = stake.unsaved.max(passes.iter().sum::<Duration>() / passes.len().max(1) as u32);
        stake
    }
}
