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

const MOST_DOUBLINGS: u32 = 9;

/// Work that does not fit without the nodes that sit out.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    Job(JobId),
    Load(LoadKey),
}

impl Membership {
    pub fn note_refused_copy(&mut self, node: NodeId) {
        self.roster.node_mut(node).refused_copy_at = Some(self.now);
        self.has_news = true;
    }

    /// Quarantines a node on which work was stuck.
    pub fn note_stall(&mut self, node: NodeId, reason: &str) {
        self.roster.node_mut(node).quarantine(Some(reason.into()), self.now);
        self.has_news = true;
    }

    /// If the storing ring has one rack only because the nodes of the others rest, those nodes, each with when it last refused.
    pub fn resting_racks(&self) -> Vec<(NodeId, Duration)> {
        let resting = self.adding_a_rack_to(self.storing_ring.nodes(), self.roster.fit());
        resting.filter_map(|(id, node)| Some((id, node.refused_copy_at?))).collect()
    }

    pub fn end_rest(&mut self, node: NodeId) {
        self.roster.node_mut(node).refused_copy_at = None;
        self.has_news = true;
    }

    /// If the `ring` has one rack, the `fit` nodes of the others that take copies. `refusals` gives the most times that a node
    /// has refused any one piece of work since that work's last commit.
    pub(super) fn choose_second_rack(
        &self,
        ring: &[NodeId],
        fit: &[NodeId],
        refusals: impl Fn(NodeId) -> u32,
    ) -> Vec<NodeId> {
        let is_rested = |&(id, node): &(NodeId, &Node)| {
            let rest = || DISK_REST * (1 << refusals(id).min(MOST_DOUBLINGS));
            node.refused_copy_at.is_none_or(|at| self.now >= at + rest())
        };
        let fit = fit.iter().filter_map(|&id| Some((id, self.roster.get(id)?)));
        self.adding_a_rack_to(ring, fit).filter(is_rested).map(|(id, _)| id).collect()
    }

    /// If a ring has one rack, those of some `nodes` that are in another and may be able to take copies.
    fn adding_a_rack_to<'a>(
        &'a self,
        ring: &'a [NodeId],
        nodes: impl Iterator<Item = (NodeId, &'a Node)>,
    ) -> impl Iterator<Item = (NodeId, &'a Node)> {
        let has_one_rack = self.spread(ring) == Spread::OneRack;
        let ordinary = ring.iter().find(|&&id| has_one_rack && !self.roster.process(id).spot);
        nodes.filter(move |&(id, node)| {
            ordinary.is_some_and(|ordinary| self.spread([ordinary, &id]) == Spread::TwoRacks)
                && !node.record.draining
                && node.has_room()
        })
    }

    /// The nodes that only a quarantine keeps out of the ring, and that this work has yet to recall.
    pub fn recallable_for(&self, work: &Need) -> Vec<NodeId> {
        let is_recallable = |&(id, node): &(NodeId, &Node)| {
            node.is_quarantined(self.now)
                && !(self.ring.contains(id) || node.record.draining || node.recalled_for.contains(work))
        };
        self.roster.fit().filter(is_recallable).map(|(id, _)| id).collect()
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
        self.has_news = true;
    }

    /// Whether a node of the ring may be there only because some work does not fit without it.
    pub fn may_have_been_recalled(&self, id: NodeId) -> bool {
        self.roster.is_slow(id) || self.roster.get(id).is_some_and(|node| !node.recalled_for.is_empty())
    }
}
