//! Policy for how many passes compute at once, and whose.
//!
//! A few passes always run together, to fill each other's waits at barriers. Of those only one is *wide*, with a state
//! that dwarfs the graph, since wide passes set the peak of memory. But passes in a thin phase use few cores, however
//! wide they are. So while a group's cores are seen to be idle it takes more passes, of any width, one at a time.

use std::collections::BTreeSet;
use std::time::Duration;

use super::queue::User;
use crate::ids::NodeId;
use crate::runs::{Attempt, Censuses};
use crate::view::View;
use crate::work::Pass;

const SLOTS: usize = 3;
/// How many passes are expected to wait at barriers together, where memory allows.
pub const USUAL_OVERLAP: f64 = 4.0;
/// The most passes that compute at once to keep the cores busy.
pub const SLOTS_WHEN_IDLE: usize = 8;
/// Cores are idle if they work for less than this share of the time.
const BUSY: f64 = 0.8;
/// A pass that has run for this long no longer takes a slot from users who have nothing running.
const LONG: Duration = Duration::from_secs(3);
/// The most passes that compute at once, long ones included.
const MOST_PASSES: usize = 12;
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
    // A pass that is spread over more nodes than these takes only a part of a slot here.
    let part =
        |(_, attempt): (&Pass, &Attempt)| (nodes.len() as f64 / attempt.group.nodes().len() as f64).min(1.0);
    let computing = passes.clone().map(part).sum::<f64>() as usize;
    let short = passes.filter(|(_, attempt)| !is_long(view, attempt)).map(part).sum::<f64>() as usize;
    computing < SLOTS
        || (computing < SLOTS_WHEN_IDLE && has_idle_cores(view, nodes))
        || (!is_busy && short < SLOTS && computing < MOST_PASSES)
}

/// Whether these nodes run fewer passes than they always may.
pub fn has_usual_slot_on(view: View, nodes: &[NodeId]) -> bool {
    view.computing_passes().filter(|(_, attempt)| attempt.group.overlaps(nodes)).count() < SLOTS
}

/// Whether these nodes have idle cores, and may start a pass to use them.
pub fn has_idle_slot_on(view: View, nodes: &[NodeId]) -> bool {
    has_idle_cores(view, nodes) && has_slot_on(view, nodes, true)
}

/// Whether these nodes' cores have been seen idle since the latest pass started on them.
fn has_idle_cores(view: View, nodes: &[NodeId]) -> bool {
    let attempts = view.computing_passes().map(|(_, attempt)| attempt);
    let passes = attempts.filter(|attempt| attempt.group.overlaps(nodes)).filter_map(Attempt::pass);
    let latest = passes.filter(|(_, progress)| !progress.is_express).last();
    latest.and_then(|(_, progress)| progress.busy).is_some_and(|busy| busy < BUSY)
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
    let holds_it_back = |(pass, attempt): (&Pass, &Attempt)| {
        view.cx.now() < attempt.started_at + WIDE_TURN
            || pass.jobs().any(|job| view.tables.jobs[job].line.user == *user)
    };
    wide_passes(view).filter(|(_, attempt)| attempt.group.overlaps(nodes)).any(holds_it_back)
        && !has_idle_cores(view, nodes)
}

fn is_long(view: View, attempt: &Attempt) -> bool {
    view.cx.now() >= attempt.started_at + LONG
}

fn wide_passes(view: View<'_>) -> impl Iterator<Item = (&Pass, &Attempt)> {
    view.computing_passes().filter(|(_, attempt)| {
        attempt.pass().is_some_and(|(_, progress)| is_wide(attempt.memory, &progress.censuses))
    })
}
