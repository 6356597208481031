//! Policy for the end of a night: what idle machines do for the passes that still run, once nothing waits.
//!
//! A pass that has several turns of sums to go gives half of them up, to run beside it or elsewhere. Any other pass is
//! moved to an idle group, or to the whole ring, if it would end clearly sooner there although its checkpoint must travel.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use phantom_protocol::RunId;

use super::decision::{Decision, Verdict};
use super::lanes::Room;
use super::measurements::{Measurements, Shape};
use super::plan::Plan;
use super::portions::LEAST_SECONDS;
use super::slots::USUAL_OVERLAP;
use super::{drafts, layouts, slots};
use crate::ids::NodeId;
use crate::runs::{Attempt, Layout, NodeSet, PassProgress};
use crate::view::View;
use crate::work::Pass;

/// A move must be expected to save this share of the time that a pass has left, since the expectation may be wrong.
const WORTH_MOVING: f64 = 1.0 / 3.0;
/// A job that has been moved so often is left alone, so that it ends.
const MOST_MOVES: u32 = 3;

/// A pass that may be helped.
struct Straggler<'a> {
    view: View<'a>,
    measured: &'a Measurements,
    pass: &'a Pass,
    attempt: &'a Attempt,
    progress: &'a PassProgress,
    shape: Shape,
    /// The share of its work that it has yet to do.
    left: f64,
}

/// The next thing to do for the pass that would otherwise end last, or for the last that can be helped.
pub fn decide(view: View, snapshot: RunId, plan: &Plan) -> Option<Decision> {
    let running = view.computing_passes().filter(|(pass, _)| pass.record.snapshot == snapshot);
    // Each move changes what the next would gain. A silent machine may yet speak, and its passes go on.
    if running.clone().any(|(pass, _)| pass.destination.is_some()) || view.members.awaits_silent_nodes() {
        return None;
    }
    let stragglers =
        running.filter_map(|(pass, attempt)| Straggler::new(view, &plan.measured, pass, attempt));
    let mut stragglers: Vec<_> = stragglers.map(|straggler| (straggler.seconds_here(), straggler)).collect();
    stragglers.retain(|&(seconds, _)| seconds > 2.0 * LEAST_SECONDS);
    stragglers.sort_by(|a, b| b.0.total_cmp(&a.0));

    let is_idle = |layout: &&Layout| {
        plan.groups().iter().any(|nodes| nodes == layout.group.nodes())
            && !view.computing_passes().any(|(_, attempt)| attempt.group.overlaps(layout.group.nodes()))
    };
    let idle = view.runs.layouts_of(snapshot).filter(is_idle).max_by_key(|layout| layout.group.nodes().len());
    stragglers.iter().find_map(|(_, straggler)| {
        let has_missed_nodes =
            !plan.has_groups() && layouts::is_outgrown(view, view.runs.layout(straggler.progress.layout));
        let to_the_ring = || {
            (has_missed_nodes || (plan.is_free() && idle.is_some())).then(|| straggler.move_to_the_ring())?
        };
        straggler.take_back(idle).or_else(to_the_ring).or_else(|| straggler.move_to(idle?))
    })
}

/// A job of `rows` never takes the checkpoint that a move would wait for.
pub fn may_move(view: View, pass: &Pass) -> bool {
    pass.record.lanes.iter().all(|job| view.algorithms.is_by_vertex(&job.algorithm))
        && pass
            .jobs()
            .all(|job| view.tables.jobs[job].moves < MOST_MOVES && !view.members.crashes().is_isolated(job))
}

impl<'a> Straggler<'a> {
    fn new(view: View<'a>, measured: &'a Measurements, pass: &'a Pass, attempt: &'a Attempt) -> Option<Self> {
        let (_, progress) = attempt.pass()?;
        let shape = Shape::of(view, pass.record.snapshot, attempt.group.nodes());
        let predicted = drafts::time_of(pass, progress, shape, measured).among(USUAL_OVERLAP);
        let left = drafts::seconds_left(pass, attempt, shape, measured) / predicted;
        may_move(view, pass).then_some(Self { view, measured, pass, attempt, progress, shape, left })
    }

    fn seconds_here(&self) -> f64 {
        self.seconds_on(self.attempt.group.nodes(), self.shape)
    }

    /// In how many seconds it would end on these nodes, beside the other passes of the busiest of them.
    fn seconds_on(&self, nodes: &[NodeId], shape: Shape) -> f64 {
        let nodes = NodeSet::of(nodes);
        let others = self.view.computing_passes().map(|(_, attempt)| attempt);
        let others = Vec::from_iter(others.filter(|it| it.run != self.attempt.run && it.group.meets(&nodes)));
        let firsts = BTreeSet::from_iter(others.iter().map(|it| it.group.nodes()[0]));
        let passes_on = |node| others.iter().filter(|it| it.group.overlaps(&[node])).count();
        let passes = 1 + firsts.into_iter().map(passes_on).max().unwrap_or(0);
        self.left * drafts::time_of(self.pass, self.progress, shape, self.measured).beside(passes)
    }

    /// Takes back the jobs that it would come to last, if an idle group or its own idle cores can start on them now.
    fn take_back(&self, idle: Option<&Layout>) -> Option<Decision> {
        let nodes = self.attempt.group.nodes();
        let layout = self.view.runs.layout(self.progress.layout);
        let batch = self.view.tables.jobs[self.pass.jobs().next()?].batch;
        let has_room = self.view.runs.ledger().free(nodes, self.view.members.roster()) >= self.attempt.memory
            && !slots::is_extravagant(self.view, layout, batch, self.attempt.memory);
        let has_helper = idle.is_some() || (has_room && slots::has_idle_slot_on(self.view, nodes));
        let delay = self.pass.record.checkpoint.map_or(0.0, |_| self.seconds_to_move(self.shape));
        if !has_helper || 2.0 * delay > self.seconds_here() {
            return None;
        }
        let open =
            self.pass.record.open_lanes().filter_map(|(lane, _)| self.progress.demands.get_key_value(&lane));
        let mut open: Vec<_> = open.filter(|(_, demand)| demand.is_sum).collect();
        let effort = self.measured.effort(open.iter().map(|&(_, &demand)| demand));
        // Sums with fewer sources run first.
        open.sort_by_key(|&(&lane, demand)| Reverse((demand.lanes, lane)));
        let mut untaken = effort.turns() / 2 * effort.turn();
        let mut lanes = Vec::new();
        for (&lane, demand) in open {
            if demand.lanes <= untaken {
                untaken -= demand.lanes;
                lanes.push(lane);
            }
        }
        (!lanes.is_empty()).then_some(Decision::TakeBack(self.pass.record.id, lanes))
    }

    /// Moves it to a layout over the whole ring, or takes the next step towards one.
    fn move_to_the_ring(&self) -> Option<Decision> {
        let snapshot = self.pass.record.snapshot;
        let ring = self.view.members.ring().nodes();
        if let Some(layout) =
            layouts::over_ring(self.view, snapshot).filter(|it| !layouts::is_outgrown(self.view, it))
        {
            return self.move_to(layout);
        }
        let shape = Shape::of(self.view, snapshot, ring);
        let delay = self.measured.seconds_to_form(shape);
        let step = self.is_quicker_on(ring, shape, delay).then(|| layouts::regrow(self.view, snapshot))?;
        match step {
            Verdict::Do(decision @ Decision::BuildLayout { .. }) => Some(decision),
            _ => None,
        }
    }

    fn move_to(&self, layout: &Layout) -> Option<Decision> {
        let nodes = layout.group.nodes();
        let shape = Shape::of(self.view, layout.snapshot, nodes);
        let fits = || {
            let lanes: Vec<_> = self.pass.record.lanes.iter().collect();
            let free = self.view.runs.ledger().free(nodes, self.view.members.roster());
            Room::beside(self.view, layout).grant_at(&lanes, self.progress.width).bytes <= free
        };
        (self.is_quicker_on(nodes, shape, 0.0) && fits())
            .then_some(Decision::MovePass(self.pass.record.id, layout.id))
    }

    fn is_quicker_on(&self, nodes: &[NodeId], shape: Shape, delay: f64) -> bool {
        let there = delay + self.seconds_to_move(shape) + self.seconds_on(nodes, shape);
        there < (1.0 - WORTH_MOVING) * self.seconds_here()
    }

    fn seconds_to_move(&self, to: Shape) -> f64 {
        LEAST_SECONDS + Measurements::seconds_to_move(self.attempt.memory, self.shape, to)
    }
}
