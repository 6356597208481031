//! What the scheduler keeps for each snapshot: its [measurements](super::measurements), and while it has work, the
//! [division](super::grouping) of the ring that the work runs on.
//!
//! Dividing the ring takes milliseconds, so a plan is kept until the ring changes, much new work arrives, or there has
//! been time to measure more. Which pass runs where is never planned: groups take work as they have room.

use std::collections::BTreeMap;
use std::time::Duration;

use phantom_protocol::RunId;
use tracing::info;

use super::divisions::{Constraints, Divider, Division};
use super::drafts::Packing;
use super::grouping;
use super::measurements::{Measurements, Shape};
use super::queue::Queue;
use super::routines::Routines;
use crate::ids::NodeId;
use crate::tables::records::Options;
use crate::view::View;

/// How many of a snapshot's oldest jobs a plan looks at.
const HORIZON: usize = 512;
/// A plan is made again once the jobs that have arrived are this share of those that it was made for.
const GROWTH: f64 = 0.25;
/// It is also made again after this long, with what has been measured since.
const LIFETIME: Duration = Duration::from_secs(2);
/// A layout over the whole ring is built only to count its message slots if that takes less than so many seconds.
const SECONDS_TO_COUNT: f64 = 4.0;

#[derive(Default)]
pub struct Plans {
    by_snapshot: BTreeMap<RunId, Plan>,
    pub routines: Routines,
}

#[derive(Default)]
pub struct Plan {
    pub measured: Measurements,
    pub packing: Packing,
    basis: Basis,
    /// Empty if there is to be one group, over the whole ring.
    division: Division,
    /// The most nodes of any group that has turned out to be too small.
    too_small: usize,
    planned_jobs: usize,
    arrived_jobs: usize,
    must_repack: bool,
    /// The jobs that were queued beyond the horizon, for each that was within it.
    unseen_share: f64,
    made_at: Duration,
    /// Whether it only mends an earlier plan, whose other groups go on working.
    is_repair: bool,
}

/// What a plan was made from, other than the jobs.
#[derive(Default, PartialEq)]
struct Basis {
    ring: Vec<NodeId>,
    awaits_nodes: bool,
    /// A group that is mended may have taken a spare.
    latest_mending: Option<RunId>,
    /// Whether a layout is about to show how much the snapshot's passes will send. Counts alone may say twice as much.
    awaits_layout: bool,
    constraints: Constraints,
}

impl Plans {
    /// The plan, once it has been [refreshed](Self::refresh).
    pub fn of(&self, snapshot: RunId) -> &Plan {
        &self.by_snapshot[&snapshot]
    }

    /// Those of the snapshots that have work.
    pub fn in_force(&self) -> impl Iterator<Item = (RunId, &Plan)> {
        let made = self.by_snapshot.iter().filter(|(_, plan)| !plan.basis.ring.is_empty());
        made.map(|(&snapshot, plan)| (snapshot, plan))
    }

    pub fn measured(&self, snapshot: RunId) -> Option<&Measurements> {
        self.by_snapshot.get(&snapshot).map(|plan| &plan.measured)
    }

    pub fn measurements(&mut self, snapshot: RunId) -> &mut Measurements {
        &mut self.entry(snapshot).measured
    }

    fn entry(&mut self, snapshot: RunId) -> &mut Plan {
        let new = || Plan { measured: Measurements::after(self.routines.clone()), ..Plan::default() };
        self.by_snapshot.entry(snapshot).or_insert_with(new)
    }

    /// A job that is not new has been split, or taken back from a pass.
    pub fn note_arrival(&mut self, snapshot: RunId, is_new: bool) {
        let plan = self.entry(snapshot);
        plan.arrived_jobs += usize::from(is_new);
        plan.must_repack |= !is_new;
    }

    pub fn require_larger_groups(&mut self, snapshot: RunId, nodes: usize) {
        let plan = self.entry(snapshot);
        plan.too_small = plan.too_small.max(nodes);
    }

    /// Forgets the plans of snapshots that have nothing left to do, and the measurements of those that are gone. Brings
    /// the other plans up to date, even if nothing can start, because the expected finish comes from them.
    pub fn review(&mut self, view: View, queue: &Queue) {
        self.by_snapshot.retain(|&snapshot, plan| {
            let has_work = || {
                view.passes.iter().any(|pass| pass.record.snapshot == snapshot) || queue.len_on(snapshot) > 0
            };
            if (!plan.basis.ring.is_empty() || plan.too_small > 0) && !has_work() {
                *plan = Plan { measured: std::mem::take(&mut plan.measured), ..Plan::default() };
            }
            view.tables.snapshots.get(snapshot).is_some()
        });
        for snapshot in Vec::from_iter(self.in_force().map(|(snapshot, _)| snapshot)) {
            self.refresh(view, queue, snapshot);
        }
    }

    /// Makes a snapshot's plan, unless the one that it has is still good.
    pub fn refresh(&mut self, view: View, queue: &Queue, snapshot: RunId) {
        let plan = self.entry(snapshot);
        let now = view.cx.now();
        // Passes that have all started keep to the groups that they asked for.
        let required = oldest_options(view, queue, snapshot)
            .map_or(plan.basis.constraints.required, |it| it.required_groups());
        let constraints = Constraints { required, too_small: plan.too_small };
        let ring = view.members.ring().nodes().to_vec();
        let awaits_layout = required.is_none()
            && (view.loads.previewed_as(snapshot).is_some() || view.runs.latest_cut(snapshot).is_none())
            && view.runs.layouts_of(snapshot).next().is_none()
            && !plan.has_groups()
            && plan.measured.seconds_to_form(Shape::of(view, snapshot, &ring)) < SECONDS_TO_COUNT;
        let basis = Basis {
            ring,
            awaits_nodes: view.members.expects_returns(),
            latest_mending: view.runs.latest_mending(),
            awaits_layout,
            constraints,
        };
        let has_changed = basis != plan.basis || plan.arrived_jobs as f64 > GROWTH * plan.planned_jobs as f64;
        let is_due = has_changed || now >= plan.made_at + LIFETIME;
        if basis.ring.is_empty() || !(is_due || plan.must_repack) {
            return;
        }

        let mut jobs: Vec<_> = queue.on(snapshot).collect();
        jobs.sort_by_key(|queued| queued.id);
        jobs.truncate(HORIZON);
        plan.planned_jobs = jobs.len();
        plan.arrived_jobs = 0;
        plan.unseen_share =
            queue.len_on(snapshot).saturating_sub(jobs.len()) as f64 / jobs.len().max(1) as f64;
        plan.must_repack = false;
        plan.packing = Packing::new(view.algorithms, jobs, &plan.measured);
        if !is_due {
            return;
        }
        plan.made_at = now;
        let drafts = plan.packing.drafts(view, queue, snapshot, &plan.measured);
        if !has_changed && (constraints.required.is_some() || drafts.is_empty()) {
            return;
        }

        let divider = Divider { view, snapshot, constraints };
        let is_repair = plan.has_groups() && constraints.required == plan.basis.constraints.required;
        let may_keep = is_repair || constraints.required.is_none_or(|count| divider.stands_in(count));
        let division = if awaits_layout {
            Division::new()
        } else {
            grouping::divide(divider, &drafts, &plan.measured, may_keep)
        };
        // The last of a queue always looks best on fewer groups, though those that stand are busy with the rest of it.
        let is_working = plan.has_groups() && plan.division.iter().all(|nodes| divider.is_standing(nodes));
        let is_undisturbed =
            basis == plan.basis && view.running_passes().any(|(pass, _)| pass.record.snapshot == snapshot);
        if is_working && is_undisturbed && division.len() <= plan.division.len() {
            return;
        }
        if division.len() != plan.division.len() {
            info!(%snapshot, groups = division.len().max(1), passes = drafts.len(), "the ring is divided anew");
        }
        plan.basis = basis;
        plan.division = division;
        plan.is_repair = is_repair;
    }
}

/// What the snapshot's oldest waiting job asks for.
fn oldest_options(view: View, queue: &Queue, snapshot: RunId) -> Option<Options> {
    let interrupted = view.waiting_passes().filter(|pass| pass.record.snapshot == snapshot);
    let interrupted = interrupted.filter_map(|pass| Some((pass.jobs().min()?, pass.record.options)));
    let queued = queue.oldest_on(snapshot).map(|queued| (queued.id, queued.options));
    interrupted.chain(queued).min_by_key(|&(job, _)| job).map(|(_, options)| options)
}

impl Plan {
    pub fn has_groups(&self) -> bool {
        !self.division.is_empty()
    }

    /// The members of each group, or of the one that spans the ring.
    pub fn groups(&self) -> &[Vec<NodeId>] {
        if self.has_groups() { &self.division } else { std::slice::from_ref(&self.basis.ring) }
    }

    /// All the queued work, for each unit that the drafts show.
    pub fn scale(&self) -> f64 {
        1.0 + self.unseen_share
    }

    /// Whether jobs that ask for so many groups may run under this plan.
    pub fn satisfies(&self, required: Option<usize>) -> bool {
        required.is_none_or(|count| {
            self.basis.constraints.required == Some(count) || self.groups().len() == count
        })
    }

    /// Whether the batch has left the number of groups to the scheduler.
    pub fn is_free(&self) -> bool {
        self.basis.constraints.required.is_none()
    }

    /// Whether nothing should start until every group is formed. Otherwise the first to be ready could finish a short
    /// batch alone, which is not what someone who asks for a number of groups wants to see.
    pub fn starts_together(&self) -> bool {
        self.basis.constraints.required.is_some() && !self.is_repair
    }
}
