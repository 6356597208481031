//! Whose copies count, and how far apart they must be.
//!
//! The storing ring says only where new copies go. A node that sits out, because it is slow or its disk is full, still
//! holds what it has. So there are two standards. What is stored now must be as far apart as that ring allows, since a rack
//! that cannot store must not hold up a commit. What is less far apart than the nodes that are up is *short* all the same.

use super::Membership;
use super::node::Node;
use super::standing::{Copies, Standing};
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

/// How far apart the nodes were at the last judgement.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Standards {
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

    /// Whether some node is up whose copies do not count.
    pub fn has_unreliable_disks(&self) -> bool {
        self.roster.up().any(|node| !self.standing(node).copies_count())
    }

    /// Takes a node's word on whether a restart would cost it some of its copies.
    pub fn note_danger(&mut self, node: NodeId, is_endangered: bool) {
        if let Some(session) = &mut self.roster.node_mut(node).session {
            self.has_news |= std::mem::replace(&mut session.is_endangered, is_endangered) != is_endangered;
        }
    }

    /// Whether a shard that is whole on these nodes may be confirmed.
    pub fn are_spread(&self, nodes: &[NodeId]) -> bool {
        let sound = nodes.iter().filter(|&&node| self.standing(node).rights().copies == Copies::Sound);
        self.reach(sound, self.standards.attainable)
    }

    /// Whether a shard that is whole on these nodes is on too few machines, or in one rack while two are up.
    pub fn are_short(&self, nodes: &[NodeId]) -> bool {
        !self.reach(nodes.iter(), self.standards.wanted) || self.spread_as_named(nodes) < self.standards.named
    }

    /// Whether a part of the ring can keep copies as far apart as all of it can.
    pub fn stores_as_safely(&self, part: &Ring) -> bool {
        self.spread(part.nodes()) >= self.spread(self.ring.nodes())
    }

    /// Whether two racks are up, even if one of them takes no new copies.
    pub fn has_two_racks(&self) -> bool {
        self.standards.wanted == Spread::TwoRacks
    }

    /// Whether a node takes no new copies, but its copies are as good as any.
    pub fn holds_while_sitting_out(&self, node: NodeId) -> bool {
        matches!(self.standing(node), Standing::Shunned | Standing::Quarantined)
    }

    fn reach<'a>(&self, nodes: impl Iterator<Item = &'a NodeId>, spread: Spread) -> bool {
        let least = if self.copies > 1 { Spread::OneRack } else { Spread::OneMachine };
        self.spread(nodes.filter(|&&node| self.standing(node).copies_count())) >= spread.max(least)
    }

    pub(super) fn choose_standards(&self) -> Standards {
        let stays = |&node: &NodeId| self.ring.contains(node) || !self.roster.is_draining(node);
        let staying = Vec::from_iter(self.roster.up().filter(stays));
        Standards {
            attainable: self.spread(self.storing_ring.nodes()),
            wanted: self.spread(&staying),
            named: self.spread_as_named(&staying),
        }
    }
}
