//! Policy for how many passes compute at once, and whose.
//!
//! A few passes run together to fill each other's waits. Further passes buy time only while the cores are idle, as they
//! are when passes send, wait at barriers or have thin frontiers. So while a group's cores are seen to be idle it takes
//! more passes, of any size, one at a time.
//!
//! On one host no link makes a pass wait, and one wide pass keeps the cores busy. There the first few must also stay
//! within the memory of about one wide pass, unless the cores are idle.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use phantom_api::BatchId;

use super::queue::User;
use crate::ids::NodeId;
use crate::runs::{Attempt, Layout};
use crate::view::View;
use crate::work::Pass;

/// How many passes compute at once in a group, however busy its cores are.
pub const SLOTS: usize = 3;
/// How many passes are expected to wait at barriers together, where memory allows.
pub const USUAL_OVERLAP: f64 = 4.0;
/// The most passes that compute at once to keep the cores busy.
pub const SLOTS_WHEN_IDLE: usize = 6;
/// Cores are idle if they work for less than this share of the time.
const BUSY: f64 = 0.8;
/// A pass that has run for this long no longer takes a slot from users who have nothing running.
const LONG: Duration = Duration::from_secs(3);
/// A pass that has run for this long may never end.
const VERY_LONG: Duration = Duration::from_secs(60);
/// The most passes that compute at once on a node, long ones included.
const MOST_PASSES: usize = 12;
/// Several nodes on one host pay for each pass with mirrors too, so they take more memory only if they are this idle.
const BUSY_ON_ONE_HOST: f64 = 0.5;
/// What a batch's passes may take for each vertex on one host, while the cores are busy. It is about one pass of sixteen lanes.
const USUAL_BYTES_A_VERTEX: u64 = 400;
/// Less memory than this is not worth saving.
const LEAST_USUAL_BYTES: u64 = 32 << 20;
/// How many expresses compute at once, beside all the rest.
const EXPRESS_SLOTS: usize = 2;

/// The users who have a job in a pass that is computing. One whose passes are all very long does not count while another
/// has more than twice as many, or that other could keep all of her further jobs waiting for ever.
pub fn busy_users(view: View<'_>) -> BTreeSet<&User> {
    let mut passes = BTreeMap::<&User, usize>::new();
    let mut busy = BTreeSet::new();
    for (pass, attempt) in view.computing_passes() {
        let users = BTreeSet::from_iter(pass.jobs().map(|job| &view.tables.jobs[job].line.user));
        users.iter().for_each(|&user| *passes.entry(user).or_default() += 1);
        if view.cx.now() < attempt.started_at + VERY_LONG {
            busy.extend(users);
        }
    }
    let most = passes.values().copied().max().unwrap_or(0);
    busy.extend(passes.into_iter().filter(|&(_, count)| 2 * count >= most).map(|(user, _)| user));
    busy
}

/// Whether another pass may start anywhere, for a user who is busy or for one who is not.
pub fn has_slot(view: View, is_busy: bool) -> bool {
    let mut groups = view.runs.layouts().map(|layout| &layout.group).filter(|group| !group.spans_ring());
    has_slot_on(view, view.members.ring().nodes(), is_busy)
        || groups.any(|group| has_slot_on(view, group.nodes(), is_busy))
}

/// Whether one may start on these nodes.
pub fn has_slot_on(view: View, nodes: &[NodeId], is_busy: bool) -> bool {
    has_slot_among(view, nodes, is_busy, |attempt| attempt.group.overlaps(nodes))
}

/// Whether a pass over the whole ring may take a slot that [`has_slot`] has found. That may be a group's, of which such a
/// pass takes only a part. So these passes are also counted by themselves, or each node of the ring could bring three more.
pub fn has_slot_beside_groups(view: View, user: &User) -> bool {
    let spans_ring = |attempt: &Attempt| attempt.group.spans_ring();
    view.runs.layouts().all(|layout| layout.group.spans_ring())
        || has_slot_among(view, view.members.ring().nodes(), busy_users(view).contains(user), spans_ring)
}

fn has_slot_among(view: View, nodes: &[NodeId], is_busy: bool, counts: impl Fn(&Attempt) -> bool) -> bool {
    let passes = view.computing_passes().filter(|(_, attempt)| counts(attempt));
    // A pass that is spread over more nodes than these takes only a part of a slot here.
    let part =
        |(_, attempt): (&Pass, &Attempt)| (nodes.len() as f64 / attempt.group.nodes().len() as f64).min(1.0);
    let computing = passes.clone().map(part).sum::<f64>() as usize;
    let short = passes.clone().filter(|(_, attempt)| !is_long(view, attempt)).map(part).sum::<f64>() as usize;
    computing < SLOTS
        || (computing < SLOTS_WHEN_IDLE && busy(view, nodes) < BUSY)
        || (!is_busy && short < SLOTS && has_place(nodes, passes.map(|(_, attempt)| attempt)))
}

/// Whether each of these nodes takes another pass beside these attempts. Expresses do not count.
pub fn has_place<'a>(nodes: &[NodeId], attempts: impl Iterator<Item = &'a Attempt>) -> bool {
    let counts =
        |attempt: &&Attempt| attempt.pass().is_some_and(|(_, pass)| pass.is_computing && !pass.is_express);
    let passes: Vec<_> = attempts.filter(counts).collect();
    let on = |node: &NodeId| passes.iter().filter(|attempt| attempt.group.overlaps(&[*node])).count();
    passes.len() < MOST_PASSES || nodes.iter().all(|node| on(node) < MOST_PASSES)
}

/// Whether these nodes have idle cores, and may start a pass to use them.
pub fn has_idle_slot_on(view: View, nodes: &[NodeId]) -> bool {
    busy(view, nodes) < BUSY && has_slot_on(view, nodes, true)
}

/// How busy these nodes' cores have lately been, since the latest pass started on them. They count as busy until it says.
fn busy(view: View, nodes: &[NodeId]) -> f64 {
    let attempts = view.computing_passes().map(|(_, attempt)| attempt);
    let passes = attempts.filter(|attempt| attempt.group.overlaps(nodes)).filter_map(Attempt::pass);
    passes.filter(|(_, progress)| !progress.is_express).last().map_or(1.0, |(_, progress)| progress.busy)
}

/// Whether this user's express may start. One user never has more than one slot.
pub fn has_express_slot(view: View, user: &User) -> bool {
    let is_express = |attempt: &Attempt| attempt.pass().is_some_and(|(_, progress)| progress.is_express);
    let expresses = view.computing_passes().filter(|(_, attempt)| is_express(attempt));
    expresses.clone().count() < EXPRESS_SLOTS
        && !expresses.flat_map(|(pass, _)| pass.jobs()).any(|job| view.tables.jobs[job].line.user == *user)
}

/// Whether no express holds memory.
pub fn has_no_express(view: View) -> bool {
    view.runs.attempts().filter_map(Attempt::pass).all(|(_, progress)| !progress.is_express)
}

/// Whether a batch's new pass of so many bytes a node would add much to the peak of memory, and buy little time.
pub fn is_extravagant(view: View, layout: &Layout, batch: BatchId, bytes: u64) -> bool {
    let nodes = layout.group.nodes();
    let held: u64 = passes_of(view, layout, batch).map(|attempt| attempt.memory).sum();
    let usual = (USUAL_BYTES_A_VERTEX * layout.censuses.most.vertices).max(LEAST_USUAL_BYTES);
    let enough = if nodes.len() > 1 { BUSY_ON_ONE_HOST } else { BUSY };
    let is_beyond_usual = held > 0 && held + bytes > usual;
    is_beyond_usual && view.members.roster().share_a_host(nodes) && busy(view, nodes) >= enough
}

fn passes_of<'a>(view: View<'a>, layout: &Layout, batch: BatchId) -> impl Iterator<Item = &'a Attempt> {
    let is_wanted = move |(pass, attempt): &(&Pass, &Attempt)| {
        attempt.layout() == Some(layout.id) && pass.jobs().any(|job| view.tables.jobs[job].batch == batch)
    };
    view.computing_passes().filter(is_wanted).map(|(_, attempt)| attempt)
}

fn is_long(view: View, attempt: &Attempt) -> bool {
    view.cx.now() >= attempt.started_at + LONG
}
