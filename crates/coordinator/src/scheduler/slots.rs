//! Policy for how many passes compute at once, and whose.
//!
//! A few passes run together, to fill each other's waits at barriers. *Wide* passes, whose state dwarfs the graph,
//! run one at a time with narrow ones beside them: they set the peak of memory, and are too busy waiting for it to
//! gain from overlapping. Each group has slots of its own.

use std::collections::BTreeSet;
use std::time::Duration;

use super::queue::User;
use crate::ids::NodeId;
use crate::runs::{Attempt, Censuses};
use crate::view::View;
use crate::work::Pass;

const SLOTS: usize = 3;
/// On a layout whose passes mostly wait at barriers, there is room for more of them.
const SLOTS_WHEN_WAITING: usize = 6;
/// A pass that has run for this long no longer takes a slot from users who have nothing running.
const LONG: Duration = Duration::from_secs(3);
/// The most passes that compute at once, long ones included.
const MOST_PASSES: usize = 8;
/// A wide pass holds other users' wide passes back only for this long.
const WIDE_TURN: Duration = Duration::from_secs(30);
/// A pass is not wide unless it is promised this much for each vertex, however well the layout is compressed. Searches,
/// components and cores stay below it.
const WIDE_BYTES_A_VERTEX: u64 = 256;
/// How many expresses compute at once, beside all the rest.
const EXPRESS_SLOTS: usize = 2;

/// Whether a pass of this many bytes a node dwarfs its layout, and is large enough to matter.
pub fn is_wide(bytes: u64, layout: &Censuses) -> bool {
    bytes > (WIDE_BYTES_A_VERTEX * layout.most.vertices).max(2 * layout.most.bytes).max(32 << 20)
}

/// The users who have a job in a pass that is computing.
pub fn busy_users(view: View<'_>) -> BTreeSet<&User> {
    let jobs = view.computing_passes().flat_map(|(pass, _)| pass.jobs());
    jobs.map(|job| &view.tables.jobs[job].line.user).collect()
}

/// Whether another pass may start anywhere, for a user who is busy or for one who is not.
pub fn has_slot(view: View, is_busy: bool) -> bool {
    let mut groups = view.runs.layouts().map(|layout| &layout.group).filter(|group| !group.spans_ring());
    has_slot_on(view, view.members.ring().nodes(), is_busy)
        || groups.any(|group| has_slot_on(view, group.nodes(), is_busy))
}

/// Whether one may start on these nodes.
pub fn has_slot_on(view: View, nodes: &[NodeId], is_busy: bool) -> bool {
    let passes = view.computing_passes().filter(|(_, attempt)| attempt.group.overlaps(nodes));
    let computing = passes.clone().count();
    let short = passes.filter(|(_, attempt)| !is_long(view, attempt)).count();
    let slots = slots_on(view, nodes);
    computing < slots || (!is_busy && short < slots && computing < MOST_PASSES)
}

/// Whether this user's express may start. One user never has more than one slot.
pub fn has_express_slot(view: View, user: &User) -> bool {
    let is_express = |attempt: &Attempt| attempt.pass().is_some_and(|(_, progress)| progress.is_express);
    let expresses = view.computing_passes().filter(|(_, attempt)| is_express(attempt));
    expresses.clone().count() < EXPRESS_SLOTS
        && !expresses.flat_map(|(pass, _)| pass.jobs()).any(|job| view.tables.jobs[job].line.user == *user)
}

/// Whether any pass started so lately that it may be about to end.
pub fn has_short_pass(view: View) -> bool {
    view.running_passes().any(|(_, attempt)| !is_long(view, attempt))
}

/// Whether a wide pass of this user's must wait for another on these nodes.
pub fn is_wide_slot_taken(view: View, nodes: &[NodeId], user: &User) -> bool {
    wide_passes(view).filter(|(_, attempt)| attempt.group.overlaps(nodes)).any(|(pass, attempt)| {
        view.cx.now() < attempt.started_at + WIDE_TURN
            || pass.jobs().any(|job| view.tables.jobs[job].line.user == *user)
    })
}

/// Whether just one slot is free, and no wide pass is computing.
pub fn is_last_slot_fit_for_a_wide_pass(view: View) -> bool {
    view.computing_passes().count() + 1 == slots_on(view, view.members.ring().nodes())
        && wide_passes(view).next().is_none()
}

fn slots_on(view: View, nodes: &[NodeId]) -> usize {
    let passes = view.computing_passes().filter(|(_, attempt)| attempt.group.overlaps(nodes));
    let mut layouts = passes.filter_map(|(_, attempt)| attempt.layout()).map(|id| view.runs.layout(id));
    if layouts.all(|layout| layout.is_bound_by_barriers()) { SLOTS_WHEN_WAITING } else { SLOTS }
}

fn is_long(view: View, attempt: &Attempt) -> bool {
    view.cx.now() >= attempt.started_at + LONG
}

fn wide_passes(view: View<'_>) -> impl Iterator<Item = (&Pass, &Attempt)> {
    view.computing_passes().filter(|(_, attempt)| {
        attempt.pass().is_some_and(|(_, progress)| is_wide(attempt.memory, &progress.censuses))
    })
}
