//! Policy for a ring that has grown much while passes run on it.
//!
//! A layout with the new nodes can be built beside the old one only if the old nodes have the memory, and even then they carry
//! both. So if the work that is left wins the time back, the passes save, and all go on over the whole ring.

use std::time::Duration;

use phantom_protocol::RunId;

use super::decision::Decision;
use super::drafts;
use super::help::may_move;
use super::measurements::{Measurements, Shape};
use super::outlook::Outlook;
use super::plan::Plan;
use super::queue::Queue;
use super::suspension::SAVED_PART;
use crate::runs::Layout;
use crate::view::View;

/// A ring that has grown by less than this takes its new nodes in as passes end.
const MUCH: f64 = 1.5;
/// Machines that are started together join within this time of each other.
const ARRIVING: Duration = Duration::from_millis(500);

/// Whether more nodes may be about to join, so that a layout for those that have would be wasted.
pub fn is_growing(view: View) -> bool {
    view.members.ring_age() < ARRIVING
}

pub fn decide(view: View, queue: &Queue, snapshot: RunId, plan: &Plan) -> Option<Decision> {
    let ring = view.members.ring().nodes();
    let is_far_behind = |layout: &&Layout| {
        layout.group.spans_ring()
            && super::layouts::is_outgrown(view, layout)
            && layout.vacated_since.is_none()
            && ring.len() as f64 >= MUCH * layout.group.nodes().len() as f64
    };
    let layout = view.runs.layouts_of(snapshot).find(is_far_behind)?;
    let passes = Vec::from_iter(view.computing_passes().filter(|(_, it)| it.layout() == Some(layout.id)));
    let can_move = !passes.is_empty()
        && passes.iter().all(|(pass, _)| may_move(view, pass))
        && view.loads.previewed_as(snapshot).is_none();
    if !can_move || plan.has_groups() || is_growing(view) || view.members.awaits_silent_nodes() {
        return None;
    }

    let old = Shape::of(view, snapshot, layout.group.nodes());
    let new = Shape::of(view, snapshot, ring);
    let growth = new.nodes as f64 / old.nodes as f64;
    let running: f64 =
        passes.iter().map(|(pass, it)| drafts::seconds_left(pass, it, old, &plan.measured)).sum();
    let queued = Outlook::new(view, queue, snapshot, plan).queued;
    let gain = (running / growth + queued) * (growth - 1.0);
    let saved = passes.iter().map(|(_, attempt)| (SAVED_PART * attempt.memory as f64) as u64).sum();
    let cost = plan.measured.seconds_to_form(new) + Measurements::seconds_to_move(saved, old, new);
    (gain > cost + ARRIVING.as_secs_f64()).then_some(Decision::VacateLayout(layout.id))
}
