//! Whose copies count, and how far apart they must be.
//!
//! The storing ring says only where new copies go. A node that sits out, because it is slow or its disk is full, still
//! holds what it has. So there are two standards. What is stored now must be as far apart as that ring allows, since a rack
//! that cannot store must not hold up a commit. What is less far apart than the nodes that are up is *short* all the same.

use super::Membership;
use super::node::Node;
use crate::ids::NodeId;
use crate::placement::Ring;

/// What must fail for all the copies of a shard to be lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Spread {
    /// There are none, or they are on spot machines.
    #[default]
    Nothing,
    OneMachine,
    OneRack,
    /// A machine that has no label is a rack of its own.
    TwoRacks,
}

/// What [`Membership::update_ring`] last found of the nodes that are up.
#[derive(Default, PartialEq)]
pub(super) struct Holders {
    /// The nodes outside the storing ring that others can read from, and that the operator has not asked to leave. In order.
    sitting_out: Vec<NodeId>,
    /// The nodes whose copies do not count, though they are up.
    unreliable: Vec<NodeId>,
    /// The nodes outside the storing ring whose disks have failed, and may not deliver what they list. In order.
    failing: Vec<NodeId>,
    /// Of the storing ring.
    attainable: Spread,
    /// Of the ring and all other nodes that have a session and are not leaving, even if they are cut off or their disks hang.
    wanted: Spread,
    /// The same by each node's own label.
    named: Spread,
}

impl Membership {
    /// How far apart copies on these nodes are, as far as the cluster keeps copies for that.
    pub fn spread<'a>(&self, nodes: impl IntoIterator<Item = &'a NodeId>) -> Spread {
        self.spread_by(nodes, |node| node.process.rack.as_ref())
    }

    /// The same by each node's own label. That differs only if the nodes of one machine name several racks.
    fn spread_as_named<'a>(&self, nodes: impl IntoIterator<Item = &'a NodeId>) -> Spread {
        self.spread_by(nodes, |node| node.record.process.rack.as_ref().or(node.process.rack.as_ref()))
    }

    fn spread_by<'a>(
        &self,
        nodes: impl IntoIterator<Item = &'a NodeId>,
        rack: fn(&Node) -> Option<&String>,
    ) -> Spread {
        let mut ordinary =
            nodes.into_iter().filter_map(|&node| self.roster.get(node)).filter(|node| !node.is_spot());
        let Some(first) = ordinary.next() else { return Spread::Nothing };
        let elsewhere = ordinary.filter(|other| self.copies > 1 && other.machine() != first.machine());
        let distances = elsewhere.map(|other| match rack(other).is_some() && rack(other) == rack(first) {
            true => Spread::OneRack,
            false => Spread::TwoRacks,
        });
        distances.max().unwrap_or(Spread::OneMachine)
    }

    /// Whether a node is up, and its disk can be relied on to deliver what it lists. One that is drained while it is cut off
    /// leaves with its copies.
    pub fn counts_copies_at(&self, id: NodeId) -> bool {
        let Some(node @ Node { session: Some(session), .. }) = self.roster.get(id) else { return false };
        !(node.is_hung() || session.is_endangered || (node.record.draining && session.cut_from.is_some()))
    }

    /// Whether some node is up whose copies do not count.
    pub fn has_unreliable_disks(&self) -> bool {
        !self.holders.unreliable.is_empty()
    }

    /// Takes a node's word on whether a restart would cost it some of its copies, and says whether that is news.
    pub fn note_danger(&mut self, node: NodeId, is_endangered: bool) -> bool {
        let session = self.roster.node_mut(node).session.as_mut();
        session.is_some_and(|it| std::mem::replace(&mut it.is_endangered, is_endangered) != is_endangered)
    }

    /// Whether a shard that is whole on these nodes may be confirmed.
    pub fn are_spread(&self, nodes: &[NodeId]) -> bool {
        self.reach(nodes.iter().filter(|&&node| !self.is_in_doubt(node)), self.holders.attainable)
    }

    /// Whether a shard that is whole on these nodes is on too few machines, or in one rack while two are up.
    pub fn are_short(&self, nodes: &[NodeId]) -> bool {
        !self.reach(nodes.iter(), self.holders.wanted) || self.spread_as_named(nodes) < self.holders.named
    }

    /// Whether a part of the ring can keep copies as far apart as all of it can.
    pub fn stores_as_safely(&self, part: &Ring) -> bool {
        self.spread(part.nodes()) >= self.spread(self.ring.nodes())
    }

    /// Whether two racks are up, even if one of them takes no new copies.
    pub fn has_two_racks(&self) -> bool {
        self.holders.wanted == Spread::TwoRacks
    }

    /// Whether a node takes no new copies, but its copies are as good as any.
    pub fn holds_while_sitting_out(&self, node: NodeId) -> bool {
        self.holders.sitting_out.binary_search(&node).is_ok()
            && self.counts_copies_at(node)
            && !self.is_in_doubt(node)
    }

    /// Whether copies may be in doubt although they are where they belong.
    pub fn doubts_its_ring(&self) -> bool {
        !self.still_silent.is_empty()
    }

    /// Whether a node's copies may well be gone, though that is not known yet. One that the others cannot reach may be dead, and
    /// is never bypassed, since it has left the ring.
    fn is_in_doubt(&self, node: NodeId) -> bool {
        self.bypassed.contains(&node)
            || self.still_silent.contains(&node)
            || (self.roster.contains(node) && self.roster.is_cut_off(node))
            || self.holders.failing.binary_search(&node).is_ok()
    }

    fn reach<'a>(&self, nodes: impl Iterator<Item = &'a NodeId>, spread: Spread) -> bool {
        let least = if self.copies > 1 { Spread::OneRack } else { Spread::OneMachine };
        self.spread(nodes.filter(|&&node| self.counts_copies_at(node))) >= spread.max(least)
    }

    /// Follows a new ring, and says whether anything has changed.
    pub(super) fn update_holders(&mut self) -> bool {
        let sits_out = |&(id, node): &(NodeId, &Node)| {
            node.address().is_some() && !node.record.draining && !self.storing_ring.contains(id)
        };
        let sitting_out = Vec::from_iter(self.roster.iter().filter(sits_out).map(|(id, _)| id));
        let unreliable = self.roster.up().filter(|&node| !self.counts_copies_at(node)).collect();
        let is_failing = |&(id, node): &(NodeId, &Node)| {
            node.session.as_ref().is_some_and(|session| session.has_failing_disk)
                && !self.storing_ring.contains(id)
        };
        let failing = self.roster.iter().filter(is_failing).map(|(id, _)| id).collect();
        let attainable = self.spread(self.storing_ring.nodes());
        let stays = |&node: &NodeId| self.ring.contains(node) || !self.roster.is_draining(node);
        let staying = Vec::from_iter(self.roster.up().filter(stays));
        let wanted = self.spread(&staying);
        let named = self.spread_as_named(&staying);
        let earlier = std::mem::replace(
            &mut self.holders,
            Holders { sitting_out, unreliable, failing, attainable, wanted, named },
        );
        earlier != self.holders
    }
}
