//! Policy for mending a layout whose [seats](crate::runs::Seating) are remembered.
//!
//! Each node takes its own seat back. A seat whose node is gone goes to a *spare*, a node of the ring that is in no other group of
//! the snapshot. A node that is being restarted is waited for instead, since it has its seat's shards on its disk. With no spare
//! the seats are left, and the [usual policy](super::layouts) lays the snapshot out anew.
//!
//! Mending takes no turn, so the cluster consults this by itself before each of the scheduler's decisions.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use phantom_layout::Mirroring;
use phantom_protocol::RunId;

use super::decision::{Obstacle, Wait};
use crate::ids::{LayoutId, NodeId};
use crate::queries::presence::Presence;
use crate::runs::{Attempt, Group, Layout, Seating, Work, memory};
use crate::view::View;
use crate::{placement, sizing};

/// The decision to build a layout again in the same seats.
pub struct Mending {
    pub layout: LayoutId,
    /// By rank.
    pub nodes: Vec<NodeId>,
    /// On each of them, at the peak.
    pub memory: u64,
}

/// The next layout to mend. Those that lack the fewest nodes come first, so that their members are not taken for spares.
pub fn decide(view: View) -> Option<Mending> {
    let mut seatings = Vec::from_iter(view.runs.seatings());
    seatings.sort_by_cached_key(|&(id, seating)| (vacancies(view, seating).len(), Reverse(id)));
    seatings.into_iter().find_map(|(id, seating)| mend(view, id, seating))
}

/// A spare, and the seat of an ailing node that it should prepare to take.
pub fn next_preparation(view: View) -> Option<(NodeId, (LayoutId, usize))> {
    let of_layout = |layout: &Layout| {
        let Layout { id, snapshot, ref group, .. } = *layout;
        let is_due = |&(rank, &node): &(usize, &NodeId)| {
            view.members.is_ailing(node) && !view.runs.is_prepared((id, rank))
        };
        let (rank, _) = group.nodes().iter().enumerate().find(is_due)?;
        // Under `full-records` a part is not built without its peers.
        let stored =
            view.tables.snapshots.get(snapshot).filter(|it| it.shape.mirroring != Mirroring::FullRecords)?;
        let memory = sizing::layout(&stored.graph, group.nodes().len()).build_peak;
        let roster = view.members.roster();
        let mut spares = spares(view, snapshot, group.nodes().iter());
        spares.retain(|&spare| {
            view.runs.prepared_by(spare).is_none()
                && !roster.is_slow(spare)
                && view.runs.ledger().free(&[spare], roster) >= memory
        });
        let spare = best_spare(view, snapshot, &group.peers(rank).ranks, (id, rank), &spares)?;
        Some((spare, (id, rank)))
    };
    view.runs.layouts().filter(|layout| view.runs.is_in_use(layout.id)).find_map(of_layout)
}

/// How many more members a node's layout can lose, and still be mended. There is no count if it has no spare to begin with, or
/// has lost too many already.
pub fn spares_left(view: View, node: NodeId) -> Option<usize> {
    let broken = view.runs.seatings().filter(|(_, seating)| seating.overlaps(&[node]));
    let broken = broken.filter_map(|(_, it)| {
        spares(view, it.snapshot, it.holders.iter().flatten()).len().checked_sub(vacancies(view, it).len())
    });
    let whole = view.runs.layouts().filter(|layout| layout.group.overlaps(&[node]));
    let whole = whole.map(|it| spares(view, it.snapshot, it.group.nodes().iter()).len());
    broken.chain(whole.filter(|&spares| spares > 0)).min()
}

/// Why no other layout of a snapshot is to be built on these nodes yet, if that is so.
pub fn obstacle_to_building(view: View, snapshot: RunId, nodes: &[NodeId]) -> Option<Obstacle> {
    let is_mending = |attempt: &Attempt| attempt.is_mending() && attempt.group.overlaps(nodes);
    if view.runs.builds_of(snapshot).any(is_mending) {
        return Some(Obstacle::Building);
    }
    let reason = "a node that had a part of its snapshot's layout is restarting";
    let is_awaited = awaited(view, snapshot).any(|seating| seating.overlaps(nodes));
    is_awaited.then(|| Obstacle::Snapshot(Wait::for_time(reason)))
}

fn mend(view: View, id: LayoutId, seating: &Seating) -> Option<Mending> {
    let &Seating { snapshot, ref ranks, ref holders, .. } = seating;
    let roster = view.members.roster();
    let stored = view.tables.snapshots.get(snapshot).filter(|it| it.shape.shards.len() == ranks.len())?;
    let is_wanted = view.tables.jobs.open().any(|job| job.snapshot == snapshot)
        && !awaits_a_restart(view, seating)
        && view.runs.rest_of(&Work::Layout(snapshot), view.cx.now()).is_none()
        && !is_superseded(view, seating);
    let vacancies = vacancies(view, seating);
    if !is_wanted || 2 * vacancies.len() > holders.len() {
        return None;
    }
    let can_run = view.members.obstacle_to_storing(false).is_none()
        && view.presence_of(snapshot) == Presence::Here
        && view.replication.is_reachable(snapshot.body(), roster);
    can_run.then_some(())?;

    let mut nodes = holders.clone();
    let mut spares = spares(view, snapshot, holders.iter().flatten());
    for rank in vacancies {
        let best = best_spare(view, snapshot, ranks, (id, rank), &spares)?;
        spares.remove(&best);
        nodes[rank] = Some(best);
    }
    let nodes = Vec::from_iter(nodes.into_iter().flatten());
    let memory = sizing::layout(&stored.graph, nodes.len()).build_peak;
    (view.runs.ledger().free(&nodes, roster) >= memory).then_some(Mending { layout: id, nodes, memory })
}

/// The ranks whose nodes cannot be given work.
fn vacancies(view: View, seating: &Seating) -> Vec<usize> {
    let is_vacant = |&rank: &usize| seating.holders[rank].is_none_or(|it| !view.members.ring().contains(it));
    (0..seating.holders.len()).filter(is_vacant).collect()
}

fn awaits_a_restart(view: View, seating: &Seating) -> bool {
    seating.holders.iter().flatten().any(|&node| view.members.is_restarting(node))
}

fn awaited(view: View<'_>, snapshot: RunId) -> impl Iterator<Item = &Seating> {
    let seatings = view.runs.seatings().map(|(_, seating)| seating);
    seatings.filter(move |seating| seating.snapshot == snapshot && awaits_a_restart(view, seating))
}

/// The groups of a snapshot's layouts, built or not.
fn groups(view: View<'_>, snapshot: RunId) -> impl Iterator<Item = &Group> {
    let built = view.runs.layouts_of(snapshot).map(|layout| &*layout.group);
    built.chain(view.runs.builds_of(snapshot).map(|attempt| &*attempt.group))
}

/// Whether another layout has taken its place, or the ring has outgrown it.
fn is_superseded(view: View, seating: &Seating) -> bool {
    let has_every_seat =
        seating.holders.len() >= placement::seats(seating.ranks.len(), view.members.ring().nodes().len());
    let is_rival = |group: &Group| match group.spans_ring() {
        true => has_every_seat,
        false => seating.overlaps(group.nodes()),
    };
    (seating.spans_ring && !has_every_seat) || groups(view, seating.snapshot).any(is_rival)
}

/// The nodes that could take a seat beside these `holders`. One with less memory than they have would narrow all their passes.
fn spares<'a>(view: View, snapshot: RunId, holders: impl Iterator<Item = &'a NodeId>) -> BTreeSet<NodeId> {
    let roster = view.members.roster();
    let mut spares = BTreeSet::from_iter(view.members.ring().nodes().iter().copied());
    let seated = Vec::from_iter(holders.copied().filter(|node| spares.remove(node)));
    let in_groups = groups(view, snapshot).filter(|group| !group.spans_ring()).flat_map(Group::nodes);
    let waiting = awaited(view, snapshot).flat_map(|other| other.holders.iter().flatten());
    in_groups.chain(waiting).for_each(|node| _ = spares.remove(node));
    let least = memory::budget(&seated, roster);
    spares.retain(|&spare| memory::budget(&[spare], roster) >= least);
    spares
}

/// The spare that has prepared a seat, or else one that is sound, prepares no other, and holds the most of its shards.
fn best_spare(
    view: View,
    snapshot: RunId,
    ranks: &[u32],
    seat: (LayoutId, usize),
    spares: &BTreeSet<NodeId>,
) -> Option<NodeId> {
    spares.first()?;
    let held = view.replication.snapshot_holders(snapshot);
    let shards = Vec::from_iter(held.iter().zip(ranks).filter(|&(_, &rank)| rank as usize == seat.1));
    spares.iter().copied().max_by_key(|&spare| {
        let prepared = view.runs.prepared_by(spare);
        let at_hand = shards.iter().filter(|(holders, _)| holders.contains(&spare)).count();
        (prepared == Some(seat), !view.members.roster().is_slow(spare), prepared.is_none(), at_hand)
    })
}
