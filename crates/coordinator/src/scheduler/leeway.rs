//! Trying a job in a little less room than its footprint asks for.
//!
//! What a job needs depends on which shards its fullest node has, and those are dealt otherwise once repair has moved
//! copies. So a job that has just fitted may just not fit the next layout on the same nodes. It is then given all the room
//! that there is. A node stops it at the memory limit, like any pass whose footprint was too low.

use phantom_format::jobs::Job;

use super::decision::Grant;
use super::lanes::Room;
use super::queue::Queued;
use crate::runs::{Layout, memory};
use crate::view::View;
use crate::work::Pass;

/// Footprints are upper bounds, so a pass that needs so many times the room is worth a try before anything is given up.
pub const LEEWAY: f64 = 1.25;

/// A grant that is cut down to the room, unless it is too large to be worth a try.
pub fn cut_to_fit(room: &Room, grant: Grant) -> Option<Grant> {
    let is_near = grant.bytes as f64 <= room.bytes as f64 * LEEWAY;
    is_near.then_some(Grant { bytes: grant.bytes.min(room.bytes), ..grant })
}

/// What a job is granted once its footprint has proved too low. It would fail if it overran again, so it
/// runs in as few lanes as leave the same leeway the other way.
pub fn after_overrun(room: &Room, lanes: &[&Job]) -> Grant {
    room.reduced_to((room.bytes as f64 / LEEWAY) as u64).grant(lanes)
}

/// Whether a job that does not fit a layout is likely to have fitted an earlier one. It is if it, or another of its batch
/// and algorithm, has started, or if it fits the layout that its load built on no more nodes.
pub fn has_fitted(view: View, queued: &Queued, layout: &Layout) -> bool {
    let jobs = &view.tables.jobs;
    let own = &jobs[queued.id];
    let mut batch = jobs.of_batch(jobs.batch_of(own));
    let fits_first_layout = |(nodes, census)| {
        let room = Room::beside_another(view, layout, census);
        nodes <= layout.group.nodes().len() && room.grant(&[&queued.job]).bytes <= room.bytes
    };
    batch.any(|job| job.started_at.is_some() && job.line.algorithm == own.line.algorithm)
        || view.tables.snapshots[layout.snapshot].first_layout.is_some_and(fits_first_layout)
}

/// Tells a user what a pass would need to start afresh on a layout, if it was tried in less.
pub fn shortfall(view: View, pass: &Pass, layout: &Layout) -> Option<String> {
    let room = Room::beside(view, layout);
    let needed = room.grant(&Vec::from_iter(pass.record.lanes.iter())).bytes;
    (needed > room.bytes)
        .then(|| memory::shortfall(layout.memory() + needed, layout.group.nodes(), view.members.roster()))
}
