//! How a snapshot's groups and its queue stand at one moment: how busy each group is, what its fair share of the
//! work would be, and which passes are long. It is worked out again after every decision.

use std::collections::BTreeMap;

use phantom_protocol::RunId;

use super::drafts::{self, Draft, Origin};
use super::measurements::Shape;
use super::plan::Plan;
use super::portions::LEAST_SECONDS;
use super::queue::Queue;
use super::slots::USUAL_OVERLAP;
use crate::ids::{LayoutId, NodeId};
use crate::runs::{Group, Layout};
use crate::view::View;

/// A group of the plan.
#[derive(Clone, Copy)]
pub struct Offer {
    /// Absent until the group is formed.
    pub layout: Option<LayoutId>,
    pub shape: Shape,
    /// In how many seconds it will have been formed, and have finished what it is running.
    pub backlog: f64,
    /// Whether no pass computes on it.
    pub is_idle: bool,
}

/// A pass that was interrupted, or that the queued jobs would make.
#[derive(Clone, Copy)]
pub struct Waiting {
    /// Whether no pass of its algorithm has run, so that it may be far longer than it seems.
    pub is_untried: bool,
    /// How many passes of its algorithm are running in each group, rounded down.
    pub alike_running: usize,
    pub seconds: f64,
    /// Those of all the waiting passes of its algorithm.
    pub chain: f64,
    pub origin: Origin,
}

pub struct Outlook {
    /// The least busy first.
    pub offers: Vec<Offer>,
    /// In how many seconds all the work would end, if every group took its fair share.
    pub share: f64,
    /// The seconds that the queued work would take one group, and in how many turns.
    pub queued: f64,
    pub queued_turns: usize,
    /// What each algorithm's waiting passes would take, but for those that take only a moment.
    by_algorithm: BTreeMap<String, f64>,
    /// Those that are untried first, and then the longest.
    pub waiting: Vec<Waiting>,
    /// In how many seconds the first of the groups that are being formed is expected to be ready.
    pub next_formed_in: f64,
}

/// How far a group of the plan is from being formed.
pub struct Forming<'a> {
    layout: Option<&'a Layout>,
    has_begun: bool,
    pub seconds: f64,
}

impl<'a> Forming<'a> {
    pub fn of(view: View<'a>, snapshot: RunId, plan: &Plan, nodes: &[NodeId], shape: Shape) -> Self {
        let is_it =
            |group: &Group| if plan.has_groups() { group.nodes() == nodes } else { group.spans_ring() };
        let layout = view.runs.layouts_of(snapshot).filter(|layout| is_it(&layout.group)).last();
        let build = view.runs.builds_of(snapshot).find(|attempt| is_it(&attempt.group));
        let elapsed = build.map_or(0.0, |attempt| (view.cx.now() - attempt.started_at).as_secs_f64());
        let seconds =
            layout.map_or_else(|| drafts::remaining(plan.measured.seconds_to_form(shape), elapsed), |_| 0.0);
        Self { layout, has_begun: build.is_some(), seconds }
    }
}

impl Outlook {
    pub fn new(view: View, queue: &Queue, snapshot: RunId, plan: &Plan) -> Self {
        let measured = &plan.measured;
        let mut offers = Vec::new();
        let mut next_formed_in = f64::INFINITY;
        for nodes in plan.groups() {
            let shape = Shape::of(view, snapshot, nodes);
            let Forming { layout, has_begun, seconds: forming } =
                Forming::of(view, snapshot, plan, nodes, shape);
            if has_begun {
                next_formed_in = next_formed_in.min(forming);
            }
            let backlog = forming + running_seconds(view, snapshot, plan, nodes);
            let is_idle = !view
                .computing_passes()
                .any(|(_, attempt)| layout.is_some_and(|it| attempt.layout() == Some(it.id)));
            offers.push(Offer { layout: layout.map(|layout| layout.id), shape, backlog, is_idle });
        }
        offers.sort_by(|a, b| a.backlog.total_cmp(&b.backlog).then(b.shape.nodes.cmp(&a.shape.nodes)));

        // Groups differ little but in size, so all work is measured in the seconds of one of them.
        let shape = offers[0].shape;
        let size = |offer: &Offer| offer.shape.nodes as f64 / shape.nodes as f64;
        let drafts = plan.packing.drafts(view, queue, snapshot, measured);
        let seconds = |draft: &Draft| draft.time(measured, shape).among(USUAL_OVERLAP);
        let queued = plan.scale() * drafts.iter().map(seconds).sum::<f64>();
        let running: f64 = offers.iter().map(|offer| offer.backlog * size(offer)).sum();
        let share = (queued + running) / offers.iter().map(size).sum::<f64>();

        let mut by_algorithm = BTreeMap::<String, f64>::new();
        for draft in &drafts {
            let seconds = draft.time(measured, shape).alone();
            if seconds >= LEAST_SECONDS {
                *by_algorithm.entry(draft.algorithm().to_owned()).or_default() += seconds;
            }
        }
        let with_seconds = |draft: &Draft| {
            let seconds = draft.time(measured, shape).alone();
            // On a lone node a dense pass is the one that can best run last, with nothing beside it.
            let may_end_the_night = view.members.ring().nodes().len() == 1 && draft.effort.is_dense;
            let running = view.running_passes();
            let alike =
                running.filter(|(pass, _)| pass.record.lanes[0].algorithm == draft.algorithm()).count();
            let is_tried = alike > 0 || measured.knows(draft.algorithm());
            let is_untried = seconds >= LEAST_SECONDS && !is_tried && !may_end_the_night;
            let chain = by_algorithm.get(draft.algorithm()).copied().unwrap_or(0.0);
            Waiting { is_untried, alike_running: alike / offers.len(), seconds, chain, origin: draft.origin }
        };
        let mut waiting: Vec<_> = drafts.iter().map(with_seconds).collect();
        waiting.sort_by(|a, b| b.is_untried.cmp(&a.is_untried).then(b.seconds.total_cmp(&a.seconds)));

        let queued_turns = drafts.iter().map(|draft| draft.effort.turns()).sum();
        Self { offers, share, queued, queued_turns, by_algorithm, waiting, next_formed_in }
    }

    /// The seconds of waiting work, for each group, that is of other algorithms than this.
    pub fn unlike(&self, algorithm: &str) -> f64 {
        let others = self.by_algorithm.iter().filter(|(other, _)| *other != algorithm);
        others.map(|(_, seconds)| seconds).sum::<f64>() / self.offers.len() as f64
    }
}

/// For how long the snapshot's passes that are computing on these nodes will keep them busy.
fn running_seconds(view: View, snapshot: RunId, plan: &Plan, nodes: &[NodeId]) -> f64 {
    let passes = view.computing_passes();
    let passes =
        passes.filter(|(pass, attempt)| pass.record.snapshot == snapshot && attempt.group.overlaps(nodes));
    let left = passes.map(|(pass, attempt)| {
        let shape = Shape::of(view, snapshot, attempt.group.nodes());
        drafts::seconds_left(pass, attempt, shape, &plan.measured)
    });
    left.sum()
}
