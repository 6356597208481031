//! Policy for how many passes compute at once, and whose.
//!
//! A few passes run together, to fill each other's waits at barriers. *Wide* passes, whose state dwarfs the graph,
//! run one at a time with narrow ones beside them: they set the peak of memory, and are too busy waiting for it to
//! gain from overlapping.

use std::collections::BTreeSet;
use std::time::Duration;

use super::queue::User;
use crate::runs::{Attempt, Censuses};
use crate::view::View;
use crate::work::Pass;

const SLOTS: usize = 3;
/// A pass that has run for this long no longer takes a slot from users who have nothing running.
const LONG: Duration = Duration::from_secs(3);
/// The most passes that compute at once, long ones included.
const MOST_PASSES: usize = 8;
/// A wide pass holds other users' wide passes back only for this long.
const WIDE_TURN: Duration = Duration::from_secs(30);

/// Whether a pass of this many bytes a node dwarfs its layout, and is large enough to matter.
pub fn is_wide(bytes: u64, layout: &Censuses) -> bool {
    bytes > (2 * layout.most.bytes).max(32 << 20)
}

/// The users who have a job in a pass that is computing.
pub fn busy_users(view: View<'_>) -> BTreeSet<&User> {
    let jobs = view.computing_passes().flat_map(|(pass, _)| pass.jobs());
    jobs.map(|job| &view.tables.jobs[job].line.user).collect()
}

/// Whether another pass may start, for a user who is busy or for one who is not.
pub fn has_slot(view: View, is_busy: bool) -> bool {
    let computing = view.computing_passes().count();
    let short = view.computing_passes().filter(|(_, attempt)| !is_long(view, attempt)).count();
    computing < SLOTS || (!is_busy && short < SLOTS && computing < MOST_PASSES)
}

/// Whether any pass started so lately that it may be about to end.
pub fn has_short_pass(view: View) -> bool {
    view.running_passes().any(|(_, attempt)| !is_long(view, attempt))
}

/// Whether a wide pass of this user's must wait for another.
pub fn is_wide_slot_taken(view: View, user: &User) -> bool {
    wide_passes(view).any(|(pass, attempt)| {
        view.cx.now() < attempt.started_at + WIDE_TURN
            || pass.jobs().any(|job| view.tables.jobs[job].line.user == *user)
    })
}

/// Whether just one slot is free, and no wide pass is computing.
pub fn is_last_slot_fit_for_a_wide_pass(view: View) -> bool {
    view.computing_passes().count() + 1 == SLOTS && wide_passes(view).next().is_none()
}

fn is_long(view: View, attempt: &Attempt) -> bool {
    view.cx.now() >= attempt.started_at + LONG
}

fn wide_passes(view: View<'_>) -> impl Iterator<Item = (&Pass, &Attempt)> {
    view.computing_passes().filter(|(_, attempt)| {
        attempt.pass().is_some_and(|(_, progress)| is_wide(attempt.memory, &progress.censuses))
    })
}
