//! What a quarantined node is used for all the same. A quarantine may last far longer than its cause, and only a try can
//! show that the node is sound again.
//!
//! If the ring has one rack, the quarantined nodes of the others take copies, and still no work. Their faults then cost
//! only some storing. After a *refusal*, which is any failure to take a copy, such a node rests. The rest doubles with each
//! refusal of the same work and ends with that work's next commit, so all work gets the time that it needs to store. A rest
//! excuses no commit: each tries the node again first.
//!
//! Work that would fail for want of a quarantined node's memory *recalls* it to the ring, once.

use std::collections::BTreeSet;
use std::time::Duration;

use phantom_api::JobId;

use super::holders::Spread;
use super::node::Node;
use super::{DISK_REST, Membership};
use crate::ids::{LoadKey, NodeId};
use crate::placement::Ring;

/// A disk that says it has less room is not tried.
const LEAST_ROOM: u64 = 1 << 20;
const MOST_DOUBLINGS: u32 = 9;

/// Work that does not fit without the nodes that sit out.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    Job(JobId),
    Load(LoadKey),
}

impl Membership {
    /// The nodes that take new copies: the ring, and those that [only store](Self::only_stores).
    pub fn storing_ring(&self) -> &Ring {
        &self.storing_ring
    }

    /// Whether a node is quarantined, but takes copies because the ring lacks a second rack.
    pub fn only_stores(&self, node: NodeId) -> bool {
        self.storing_ring.contains(node) && !self.ring.contains(node)
    }

    pub fn note_refused_copy(&mut self, node: NodeId) {
        self.roster.node_mut(node).refused_copy_at = Some(self.now);
    }

    /// If the storing ring has one rack only because the nodes of the others rest, those nodes, each with when it last refused.
    pub fn resting_racks(&self) -> Vec<(NodeId, Duration)> {
        let resting = self.adding_a_rack_to(&self.storing_ring);
        resting.filter_map(|(id, node)| Some((id, node.refused_copy_at?))).collect()
    }

    pub fn end_rest(&mut self, node: NodeId) {
        self.roster.node_mut(node).refused_copy_at = None;
    }

    /// `refusals` gives the most times that a node has refused any one piece of work since that work's last commit.
    pub(super) fn choose_storing_ring(&self, refusals: impl Fn(NodeId) -> u32) -> Ring {
        let is_rested = |&(id, node): &(NodeId, &Node)| {
            let rest = || DISK_REST * (1 << refusals(id).min(MOST_DOUBLINGS));
            node.refused_copy_at.is_none_or(|at| self.now >= at + rest())
        };
        let others = Vec::from_iter(self.adding_a_rack_to(&self.ring).filter(is_rested).map(|(id, _)| id));
        if others.is_empty() {
            return self.ring.clone();
        }
        self.roster.ring_of(self.ring.nodes().iter().copied().chain(others))
    }

    /// If a ring has one rack, the nodes of the others that may be able to take copies.
    fn adding_a_rack_to<'a>(&'a self, ring: &'a Ring) -> impl Iterator<Item = (NodeId, &'a Node)> {
        let has_one_rack = self.spread(ring.nodes()) == Spread::OneRack;
        self.reachable().filter(move |&(id, node)| {
            has_one_rack
                && self.spread([&ring.nodes()[0], &id]) == Spread::TwoRacks
                && !node.record.draining
                && node.free_space.as_ref().is_none_or(|(_, free)| free.bytes >= LEAST_ROOM)
        })
    }

    /// The nodes that only a quarantine keeps out of the ring, and that this work has yet to recall.
    pub fn recallable_for(&self, work: &Need) -> Vec<NodeId> {
        let is_recallable = |&(id, node): &(NodeId, &Node)| {
            node.is_quarantined(self.now)
                && !(self.ring.contains(id) || node.record.draining || node.recalled_for.contains(work))
        };
        self.reachable().filter(is_recallable).map(|(id, _)| id).collect()
    }

    /// How many nodes a job that does not fit can have back at once. A quarantined one first gets the time to recover that
    /// a node gets to return.
    pub fn nodes_in_reserve(&self, job: JobId) -> usize {
        let quarantined = if self.expects_nodes() { 0 } else { self.recallable_for(&Need::Job(job)).len() };
        self.roster.shunned().count() + quarantined
    }

    /// Ends a node's quarantine. None of the `open` work can do so again, unless the node first helps to commit something.
    pub fn recall(&mut self, id: NodeId, open: BTreeSet<Need>) {
        let node = self.roster.node_mut(id);
        node.recalled_for = open;
        node.session.as_mut().expect("a quarantined node is up").quarantined_until = self.now;
    }

    /// Whether a node of the ring may be there only because some work does not fit without it.
    pub fn may_have_been_recalled(&self, id: NodeId) -> bool {
        self.roster.is_slow(id) || self.roster.get(id).is_some_and(|node| !node.recalled_for.is_empty())
    }
}
