//! When a snapshot's work is expected to end, as users are told.
//!
//! The rest of the night is played through. Each group keeps as many passes running as it does now, and takes the longest next.
//!
//! The first pass of a real night ends after minutes, so the passes that are under way correct the rates too. The scheduler's own
//! decisions do without that, since a pass that corrected its own forecast would always keep to it.

use std::collections::BTreeMap;

use phantom_protocol::RunId;

use super::drafts::{self, Draft};
use super::measurements::{Measurements, Shape, Time};
use super::outlook::Forming;
use super::plan::Plan;
use super::queue::Queue;
use super::slots::{SLOTS, SLOTS_WHEN_IDLE};
use crate::effort::Effort;
use crate::ids::NodeId;
use crate::runs::{Attempt, PassProgress};
use crate::view::View;
use crate::work::Pass;

/// A prediction weighs as much as this share of a pass that has been seen.
const WEIGHT_OF_A_PREDICTION: f64 = 0.1;

/// Seconds that passes have taken, and those that were predicted for as much of them.
#[derive(Clone, Copy, Default)]
struct Tally {
    taken: f64,
    predicted: f64,
}

impl Tally {
    fn ratio(self) -> f64 {
        if self.predicted > 0.0 { self.taken / self.predicted } else { 1.0 }
    }
}

/// A group, as the night is played through.
struct Worker {
    shape: Shape,
    /// The second that it has reached.
    now: f64,
    /// What is left of each of its passes.
    passes: Vec<Time>,
    slots: usize,
}

impl Worker {
    fn until_a_pass_ends(&self) -> f64 {
        self.passes.iter().map(|time| time.beside(self.passes.len())).fold(f64::INFINITY, f64::min)
    }

    fn free_at(&self) -> f64 {
        self.now + if self.passes.len() < self.slots { 0.0 } else { self.until_a_pass_ends() }
    }

    /// Goes on until it has no more than so many passes.
    fn work_down_to(&mut self, most: usize) {
        while self.passes.len() > most {
            let count = self.passes.len();
            let seconds = self.until_a_pass_ends();
            self.passes.retain(|time| time.beside(count) > seconds);
            self.passes.iter_mut().for_each(|time| *time = time.times(1.0 - seconds / time.beside(count)));
            self.now += seconds;
        }
    }
}

pub fn seconds_left(view: View, queue: &Queue, snapshot: RunId, plan: &Plan) -> f64 {
    let running = view.computing_passes().filter(|(pass, _)| pass.record.snapshot == snapshot);
    let running = Vec::from_iter(running.filter_map(|(pass, attempt)| Running::new(view, pass, attempt)));
    let measured = &corrected(&running, &plan.measured);
    let worker = |nodes: &Vec<NodeId>| {
        let shape = Shape::of(view, snapshot, nodes);
        let passes = running.iter().filter(|it| it.attempt.group.overlaps(nodes));
        let passes = Vec::from_iter(passes.map(|it| it.time_left(measured)));
        let slots = if passes.is_empty() { SLOTS } else { passes.len().min(SLOTS_WHEN_IDLE) };
        Worker { shape, now: Forming::of(view, snapshot, plan, nodes, shape).seconds, passes, slots }
    };
    let mut workers = Vec::from_iter(plan.groups().iter().map(worker));

    // Memory will keep the next passes as narrow as it keeps those that run.
    let effort_of = |draft: &Draft| {
        let alike = running.iter().filter(|it| it.algorithm() == draft.algorithm());
        alike.map(|it| it.progress.width).max().map_or(draft.effort, |width| draft.effort.at_width(width))
    };
    let drafts = plan.packing.drafts(view, queue, snapshot, measured);
    let mut waiting = Vec::<(f64, &str, Effort, usize)>::new();
    for draft in &drafts {
        let effort = effort_of(draft);
        let parts = effort.turns().min(SLOTS * workers.len());
        let seconds = measured.time(draft.algorithm(), effort, workers[0].shape).alone() / parts as f64;
        waiting.extend(std::iter::repeat_n((seconds, draft.algorithm(), effort, parts), parts));
    }
    waiting.sort_by(|a, b| b.0.total_cmp(&a.0));
    for (_, algorithm, effort, parts) in waiting {
        let soonest = |a: &&mut Worker, b: &&mut Worker| {
            a.free_at().total_cmp(&b.free_at()).then(a.passes.len().cmp(&b.passes.len()))
        };
        let worker = workers.iter_mut().min_by(soonest).expect("a plan has a group");
        worker.work_down_to(worker.slots - 1);
        worker.passes.push(measured.time(algorithm, effort, worker.shape).times(plan.scale() / parts as f64));
    }
    workers.retain(|worker| !worker.passes.is_empty());
    workers.iter_mut().for_each(|worker| worker.work_down_to(0));
    workers.iter().map(|worker| worker.now).fold(0.0, f64::max)
}

struct Running<'a> {
    pass: &'a Pass,
    attempt: &'a Attempt,
    progress: &'a PassProgress,
    shape: Shape,
    overlap: f64,
}

impl<'a> Running<'a> {
    fn new(view: View, pass: &'a Pass, attempt: &'a Attempt) -> Option<Self> {
        let (_, progress) = attempt.pass()?;
        let shape = Shape::of(view, pass.record.snapshot, attempt.group.nodes());
        let overlap = progress.overlap((view.cx.now() - attempt.started_at).as_secs_f64());
        Some(Self { pass, attempt, progress, shape, overlap })
    }

    fn algorithm(&self) -> &'a str {
        &self.pass.record.lanes[0].algorithm
    }

    fn time(&self, measured: &Measurements) -> Time {
        drafts::time_of(self.pass, self.progress, self.shape, measured)
    }

    fn shares_done(&self, measured: &Measurements) -> Option<(f64, f64)> {
        drafts::shares_done(self.pass, self.progress, self.shape, measured)
    }

    fn time_left(&self, measured: &Measurements) -> Time {
        let time = self.time(measured);
        let predicted = time.among(self.overlap).max(f64::MIN_POSITIVE);
        time.times(drafts::seconds_left_of(predicted, self.progress, self.shares_done(measured)) / predicted)
    }
}

/// The measurements, with what the running passes have shown so far.
fn corrected(running: &[Running], measured: &Measurements) -> Measurements {
    let mut by_algorithm = BTreeMap::<&str, Tally>::new();
    let mut overall = Tally::default();
    // A job that shares no pass may take a hundred times as long as the next.
    for it in running.iter().filter(|it| it.progress.demands.values().all(|demand| !demand.is_solitary)) {
        let Some((at_start, now)) = it.shares_done(measured) else { continue };
        let algorithm = it.algorithm();
        let whole = it.time(measured).among(it.overlap);
        let add = |tally: &mut Tally| {
            tally.taken += it.progress.served + WEIGHT_OF_A_PREDICTION * whole;
            tally.predicted += (now - at_start + WEIGHT_OF_A_PREDICTION) * whole;
        };
        add(by_algorithm.entry(algorithm).or_default());
        if !measured.knows(algorithm) {
            add(&mut overall);
        }
    }
    measured.corrected(
        by_algorithm.into_iter().map(|(algorithm, tally)| (algorithm, tally.ratio())),
        overall.ratio(),
    )
}
