//! The seats of layouts that have lost a member or their leader.
//!
//! A *seat* is a rank with its shards. A node's part of a layout depends on its seat and on nobody's address, so it stays good
//! when another seat changes hands. The survivors of a layout therefore keep their parts, and the leader remembers the
//! [`Seating`]. To [mend](crate::scheduler::seats) the layout it orders the same seats built again, and only a node that is new to
//! its seat has anything to do.
//!
//! A spare may [prepare](Runs::prepare_seat) the part of a member that is slow or silent, while the passes go on or wait.
//!
//! A kept part is promised no memory, and its node may drop it. So a seating is only a hint, and a wrong one costs a build.

use std::sync::Arc;
use std::time::Duration;

use phantom_protocol::{Build, Order, RunId, Seat, Snapshot};

use super::group::Group;
use super::{Attempt, Layout, Runs, Work};
use crate::context::Context;
use crate::ids::{LayoutId, NodeId};
use crate::membership::{Duty, Membership, Roster};
use crate::placement::ByShard;

pub struct Seating {
    pub snapshot: RunId,
    /// For each shard, the rank that computes on it.
    pub ranks: Arc<[u32]>,
    /// By rank, the node that last had the seat, if that is known.
    pub holders: Vec<Option<NodeId>>,
    /// Whether it is known to have been given the whole ring.
    pub spans_ring: bool,
}

impl Seating {
    pub fn overlaps(&self, nodes: &[NodeId]) -> bool {
        self.holders.iter().flatten().any(|holder| nodes.contains(holder))
    }
}

impl Runs {
    /// The oldest first.
    pub fn seatings(&self) -> impl Iterator<Item = (LayoutId, &Seating)> {
        self.seatings.iter().map(|(&id, seating)| (id, seating))
    }

    /// The latest attempt at mending a layout.
    pub fn latest_mending(&self) -> Option<RunId> {
        self.latest_mending
    }

    /// Takes a node's word that it has kept its part of an earlier leader's layout.
    pub fn note_seat(&mut self, node: NodeId, seat: &Seat) {
        let seats = seat.ranks.iter().max().map_or(0, |&last| last as usize + 1).min(seat.ranks.len());
        let seating = self.seatings.entry(LayoutId(seat.layout)).or_insert_with(|| Seating {
            snapshot: seat.snapshot,
            ranks: seat.ranks.clone(),
            holders: vec![None; seats],
            spans_ring: false,
        });
        if !seating.overlaps(&[node])
            && let Some(holder) = seating.holders.get_mut(seat.rank)
        {
            *holder = Some(node);
        }
    }

    /// The layout and the rank whose part a spare has been told to prepare, while that seat's node ails.
    pub fn prepared_by(&self, spare: NodeId) -> Option<(LayoutId, usize)> {
        self.preparations.get(&spare).map(|&(seat, _)| seat)
    }

    pub fn is_prepared(&self, seat: (LayoutId, usize)) -> bool {
        self.preparations.values().any(|&(prepared, _)| prepared == seat)
    }

    /// Since when a spare prepares to take a seat of this node's, if one does.
    pub fn successor_since(&self, node: NodeId) -> Option<Duration> {
        let holder = |(id, rank): &(LayoutId, usize)| Some(self.layouts.get(id)?.group.nodes()[*rank]);
        self.preparations.values().find(|(seat, _)| holder(seat) == Some(node)).map(|&(_, since)| since)
    }

    /// Has a spare build the part of one rank of a layout, from these `inputs`.
    pub fn prepare_seat(
        &mut self,
        spare: NodeId,
        (layout, rank): (LayoutId, usize),
        snapshot: Arc<Snapshot>,
        (inputs, replicas): (&[ByShard], &ByShard),
        members: &Membership,
        cx: &mut Context,
    ) {
        let group = &self.layouts[&layout].group;
        let routes = group.routes(rank, inputs, replicas, members);
        let order = Order::PrepareSeat(cx.fresh_run(), Build { snapshot, peers: group.peers(rank), routes });
        members.roster().send(spare, order, cx);
        self.preparations.insert(spare, ((layout, rank), cx.now()));
    }

    /// Frees the spares whose seats are no longer in doubt or vacant.
    pub fn review_preparations(&mut self, members: &Membership) {
        self.preparations.retain(|&spare, ((id, rank), _)| {
            let is_in_doubt =
                self.layouts.get(id).is_some_and(|it| members.is_ailing(it.group.nodes()[*rank]));
            members.ring().contains(spare) && (is_in_doubt || self.seatings.contains_key(id))
        });
    }

    /// Takes out the seating that an attempt is about to mend.
    pub fn take_seating(&mut self, id: LayoutId) -> Seating {
        self.seatings.remove(&id).expect("the seating is remembered")
    }

    pub fn forget_seatings_of(&mut self, snapshot: RunId) {
        self.seatings.retain(|_, seating| seating.snapshot != snapshot);
    }

    /// Takes in that an attempt has begun. Nodes drop what they have kept when they load, or build something else.
    pub(super) fn review_seatings(&mut self, attempt: &Attempt) {
        if attempt.is_mending() {
            self.latest_mending = Some(attempt.run);
        } else if matches!(attempt.work, Work::Load(_) | Work::Layout(_)) {
            self.seatings.retain(|_, seating| !seating.overlaps(attempt.group.nodes()));
        }
    }

    /// Has the members of some attempts at layouts keep what they have built, before a fault stops those.
    pub fn keep_seats_of_builds(
        &mut self,
        is_doomed: impl Fn(&Attempt) -> bool,
        roster: &Roster,
        cx: &mut Context,
    ) {
        let builds = self.attempts().filter(|attempt| is_doomed(attempt)).filter_map(|it| match it.work {
            Work::Layout(snapshot) => Some((LayoutId(it.run), snapshot, it.group.clone())),
            _ => None,
        });
        for (id, snapshot, group) in Vec::from_iter(builds) {
            self.keep_seats(id, snapshot, &group, roster, cx);
        }
    }

    /// Drops the layouts that have a member which may no longer compute, or that nothing waits for any more. The seats of one are remembered,
    /// unless the snapshot's work had gone over to another on the same nodes.
    pub fn drop_broken_layouts(&mut self, members: &Membership, cx: &mut Context) {
        for layout in self.layouts.values_mut().filter(|layout| layout.is_set_aside) {
            layout.is_set_aside = !members.are_in_ring(layout.group.nodes());
        }
        let forsaken = self.layouts().filter(|layout| layout.is_set_aside && !self.is_in_use(layout.id));
        let forsaken = Vec::from_iter(forsaken.map(|layout| layout.id));
        let is_broken = |layout: &Layout| {
            let computes = |&node: &NodeId| members.standing(node).rights().keeps == Duty::Compute;
            forsaken.contains(&layout.id) || !layout.group.nodes().iter().all(computes)
        };
        let is_superseded = |layout: &Layout| {
            self.layouts_of(layout.snapshot)
                .any(|other| other.used_at > layout.used_at && other.group.overlaps(layout.group.nodes()))
        };
        let wanted = self.layouts().filter(|layout| is_broken(layout) && !is_superseded(layout));
        for (id, snapshot, group) in Vec::from_iter(wanted.map(|it| (it.id, it.snapshot, it.group.clone()))) {
            self.keep_seats(id, snapshot, &group, members.roster(), cx);
        }
        self.drop_layouts_where(is_broken, members.roster(), cx);
    }

    fn keep_seats(
        &mut self,
        id: LayoutId,
        snapshot: RunId,
        group: &Group,
        roster: &Roster,
        cx: &mut Context,
    ) {
        group.nodes().iter().for_each(|&node| roster.send(node, Order::KeepSeat(id.0), cx));
        let holders = group.nodes().iter().copied().map(Some).collect();
        let seating =
            Seating { snapshot, ranks: group.peers(0).ranks, holders, spans_ring: group.spans_ring() };
        self.seatings.insert(id, seating);
    }
}
