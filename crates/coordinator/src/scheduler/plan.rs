//! A snapshot's plan: the [division](super::grouping) of the ring that its queue runs on, and how much more work each
//! group should take so that all end together.
//!
//! Dividing the ring takes milliseconds, so a plan is kept until the ring changes, much new work arrives, or the
//! snapshot has nothing left to do. Which pass runs where is never planned ahead: groups take work as they come free.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use phantom_api::JobId;
use phantom_protocol::RunId;
use tracing::info;

use super::cost::{self, Bundle, Capacity, TimeLimit};
use super::decision::PlannedGroup;
use super::grouping::{self, Constraints, Division};
use super::queue::{Queue, Queued};
use crate::effort::Effort;
use crate::ids::{LayoutId, NodeId};
use crate::view::View;

/// How many of a snapshot's oldest jobs a plan looks at.
const HORIZON: usize = 512;
/// A plan is made again once the work that has arrived is this share of what it was made for.
const GROWTH: f64 = 0.25;
/// A plan that was made without all the facts is made again after this long.
const PROVISIONAL: Duration = Duration::from_secs(5);
/// A pass is *long* if it would take a group this share of the whole forecast.
const LONG_SHARE: f64 = 0.2;
/// A pass that will run for longer than this is as good as endless, and is counted as no longer.
const LONGEST_BACKLOG_SECONDS: f64 = 3600.0;

#[derive(Default)]
pub struct Plans {
    by_snapshot: BTreeMap<RunId, Plan>,
}

#[derive(Default)]
pub struct Plan {
    basis: Basis,
    division: Division,
    /// The most nodes of any group that has turned out to be too small.
    too_small: usize,
    planned_sweeps: f64,
    arrived_sweeps: f64,
    expires_at: Option<Duration>,
    /// Whether it only mends an earlier plan, whose other groups go on working.
    is_repair: bool,
}

/// What a plan was made from, other than the jobs.
#[derive(Default, PartialEq)]
struct Basis {
    ring: Vec<NodeId>,
    is_hedging: bool,
    constraints: Constraints,
}

/// A group that is ready, and the work that it should still take.
#[derive(Clone, Copy)]
pub struct Offer {
    pub layout: LayoutId,
    /// The time that it has left before the whole queue is expected to end.
    pub limit: TimeLimit,
    /// In how many seconds its running passes are expected to end.
    pub backlog: f64,
}

/// How a snapshot's groups and its queue stand at one moment.
pub struct Outlook {
    /// The least busy first.
    pub offers: Vec<Offer>,
    /// The first jobs of the passes that are so long that the queue may end late unless they start early. The longest
    /// comes first.
    pub long: Vec<JobId>,
    /// In how many seconds the first of the groups that are being formed is expected to be ready.
    pub next_formed_in: f64,
}

impl Plans {
    /// The plan, once it has been [refreshed](Self::refresh).
    pub fn of(&self, snapshot: RunId) -> &Plan {
        &self.by_snapshot[&snapshot]
    }

    pub fn note_arrival(&mut self, snapshot: RunId, sweeps: f64) {
        if let Some(plan) = self.by_snapshot.get_mut(&snapshot) {
            plan.arrived_sweeps += sweeps;
        }
    }

    pub fn require_larger_groups(&mut self, snapshot: RunId, nodes: usize) {
        let plan = self.by_snapshot.entry(snapshot).or_default();
        plan.too_small = plan.too_small.max(nodes);
    }

    /// Forgets the plans of snapshots that have nothing left to do.
    pub fn forget_finished(&mut self, view: View, queue: &Queue) {
        self.by_snapshot.retain(|&snapshot, _| {
            view.passes.iter().any(|pass| pass.record.snapshot == snapshot)
                || queue.on(snapshot).next().is_some()
        });
    }

    /// Makes a snapshot's plan, unless the one that it has is still good.
    pub fn refresh(&mut self, view: View, queue: &Queue, snapshot: RunId) {
        let plan = self.by_snapshot.entry(snapshot).or_default();
        let now = view.cx.now();
        let constraints =
            Constraints { required: required_groups(view, queue, snapshot), too_small: plan.too_small };
        let ring = view.members.ring().nodes().to_vec();
        let basis = Basis { ring, is_hedging: !view.members.bypassed().is_empty(), constraints };
        let has_grown = plan.arrived_sweeps > GROWTH * plan.planned_sweeps;
        let has_expired = plan.expires_at.is_some_and(|time| now >= time);
        if basis.ring.is_empty() || (basis == plan.basis && !has_grown && !has_expired) {
            return;
        }

        let mut jobs: Vec<_> = queue.on(snapshot).collect();
        jobs.sort_by_key(|queued| queued.id);
        let is_truncated = jobs.len() > HORIZON;
        jobs.truncate(HORIZON);
        let is_repair = plan.has_groups() && constraints.required == plan.basis.constraints.required;
        let may_keep = is_repair || constraints.required.is_none();
        let division = grouping::divide(view, snapshot, &jobs, constraints, may_keep);
        if division.groups.len() != plan.division.groups.len() {
            let groups = division.groups.len().max(1);
            info!(%snapshot, groups, jobs = jobs.len(), seconds = division.seconds, "the ring is divided anew");
        }
        let open_passes = view.passes.iter().filter(|pass| pass.record.snapshot == snapshot);
        let started =
            open_passes.flat_map(|pass| pass.record.lanes.iter()).map(|job| view.algorithms.sweeps(job));
        let sweeps = jobs.iter().map(|queued| queued.sweeps).chain(started);
        *plan = Plan {
            basis,
            too_small: plan.too_small,
            planned_sweeps: sweeps.sum(),
            arrived_sweeps: 0.0,
            expires_at: (is_truncated || division.was_cramped).then_some(now + PROVISIONAL),
            is_repair,
            division,
        };
    }
}

/// The number of groups that the snapshot's oldest waiting job asks for.
fn required_groups(view: View, queue: &Queue, snapshot: RunId) -> Option<usize> {
    let interrupted = view.waiting_passes().filter(|pass| pass.record.snapshot == snapshot);
    let interrupted = interrupted.filter_map(|pass| Some((pass.jobs().min()?, pass.record.options)));
    let queued = queue.oldest_on(snapshot).map(|queued| (queued.id, queued.options));
    let (_, options) = interrupted.chain(queued).min_by_key(|&(job, _)| job)?;
    options.required_groups()
}

impl Plan {
    pub fn has_groups(&self) -> bool {
        !self.division.groups.is_empty()
    }

    pub fn groups(&self) -> &[PlannedGroup] {
        &self.division.groups
    }

    /// Whether jobs that ask for so many groups may run under this plan.
    pub fn satisfies(&self, required: Option<usize>) -> bool {
        required.is_none_or(|count| {
            self.basis.constraints.required == Some(count) || self.groups().len().max(1) == count
        })
    }

    /// Whether nothing should start until every group is formed. Otherwise the first to be ready could finish a short
    /// batch alone, which is not what someone who asks for a number of groups wants to see.
    pub fn starts_together(&self) -> bool {
        self.basis.constraints.required.is_some() && !self.is_repair
    }

    pub fn outlook(&self, view: View, queue: &Queue, snapshot: RunId) -> Outlook {
        let mut capacities = Vec::new();
        let mut ready = Vec::new();
        let mut next_formed_in = f64::INFINITY;
        for group in self.groups() {
            let layout = view.runs.layouts_of(snapshot).find(|layout| layout.group.nodes() == group.nodes);
            let forming = if layout.is_some() { 0.0 } else { time_to_form(view, snapshot, group) };
            let capacity = Capacity { free_in: forming + backlog(view, group), rates: group.rates };
            capacities.push(capacity);
            if view.runs.builds_of(snapshot).any(|attempt| attempt.group.nodes() == group.nodes) {
                next_formed_in = next_formed_in.min(capacity.free_in);
            }
            ready.extend(layout.map(|layout| (layout.id, capacity)));
        }
        let mut bundles = Vec::new();
        let mut long = Vec::new();
        for (jobs, widest) in self.queued_bundles(queue, snapshot) {
            let lanes: Vec<_> = jobs.iter().map(|queued| queued.sweeps).collect();
            let seconds = capacities[0].rates.seconds(Effort::of(lanes.iter().copied().take(widest)));
            if seconds >= LONG_SHARE * self.division.seconds {
                let first = jobs.iter().max_by(|a, b| a.sweeps.total_cmp(&b.sweeps));
                long.extend(first.map(|first| (seconds, first.id)));
            }
            bundles.push(Bundle { lanes, widest });
        }
        long.sort_by(|a, b| b.0.total_cmp(&a.0));

        let end = cost::forecast(&capacities, &bundles);
        let offer = |(layout, capacity): (LayoutId, Capacity)| Offer {
            layout,
            limit: capacity.until(end),
            backlog: capacity.free_in,
        };
        let mut offers: Vec<_> = ready.into_iter().map(offer).collect();
        let slowness = |offer: &Offer| offer.limit.rates.seconds_alone(1.0);
        offers.sort_by(|a, b| a.backlog.total_cmp(&b.backlog).then(slowness(a).total_cmp(&slowness(b))));
        Outlook { offers, next_formed_in, long: long.into_iter().map(|(_, job)| job).collect() }
    }

    /// What is left of the plan's bundles, each with how many of its jobs fit in a pass. A job that has come since is a
    /// bundle of its own.
    fn queued_bundles<'a>(&self, queue: &'a Queue, snapshot: RunId) -> Vec<(Vec<&'a Queued>, usize)> {
        let mut unbundled: BTreeMap<JobId, &Queued> =
            queue.on(snapshot).map(|queued| (queued.id, queued)).collect();
        let mut questions = BTreeSet::new();
        let mut bundles = Vec::new();
        for planned in &self.division.bundles {
            let jobs: Vec<_> = planned.jobs.iter().filter_map(|id| unbundled.remove(id)).collect();
            questions.extend(jobs.iter().map(|queued| queued.question));
            bundles.push((jobs, planned.widest));
        }
        let newcomers = unbundled.into_values().filter(|queued| questions.insert(queued.question));
        bundles.extend(newcomers.map(|queued| (vec![queued], 1)));
        bundles
    }
}

fn time_to_form(view: View, snapshot: RunId, group: &PlannedGroup) -> f64 {
    let build = view.runs.builds_of(snapshot).find(|attempt| attempt.group.nodes() == group.nodes);
    let elapsed = build.map_or(0.0, |attempt| (view.cx.now() - attempt.started_at).as_secs_f64());
    remaining(group.seconds_to_form, elapsed)
}

/// For how long the passes that are computing on a group's nodes will keep it busy.
fn backlog(view: View, group: &PlannedGroup) -> f64 {
    let passes = view.computing_passes().filter(|(_, attempt)| attempt.group.overlaps(&group.nodes));
    let sharing = passes.clone().count() as f64;
    let left = passes.filter_map(|(_, attempt)| {
        let predicted = group.rates.seconds(attempt.pass()?.1.effort);
        Some(remaining(predicted, (view.cx.now() - attempt.started_at).as_secs_f64() / sharing))
    });
    left.sum::<f64>().min(LONGEST_BACKLOG_SECONDS)
}

/// Work that has outlasted its prediction is not about to end, and the later it is the longer it is likely to go on.
fn remaining(predicted: f64, elapsed: f64) -> f64 {
    (predicted - elapsed).max(elapsed / 5.0)
}
