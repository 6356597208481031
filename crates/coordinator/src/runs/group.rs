//! The nodes that compute together on one snapshot, and which of them has each shard.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use phantom_protocol::{Peers, Route};
use phantom_storage::ReplicaSet;
use phantom_transport::Address;

use crate::ids::NodeId;
use crate::membership::Membership;
use crate::placement::{self, ByShard, Ring};

/// A bit for each node. A round of the scheduler may compare every pass's group with every other's.
pub struct NodeSet(Vec<u64>);

impl NodeSet {
    pub fn of(nodes: &[NodeId]) -> Self {
        let mut words = vec![0; nodes.iter().max().map_or(0, |last| last.0 / 64 + 1)];
        nodes.iter().for_each(|node| words[node.0 / 64] |= 1 << (node.0 % 64));
        Self(words)
    }

    fn contains(&self, node: NodeId) -> bool {
        self.0.get(node.0 / 64).is_some_and(|word| word >> (node.0 % 64) & 1 == 1)
    }
}

pub struct Group {
    /// By rank.
    nodes: Vec<NodeId>,
    members: NodeSet,
    addresses: Arc<[Address]>,
    /// For each shard, the rank that computes on it.
    ranks: Arc<[u32]>,
    /// For each rank, its shards in order.
    shards: Vec<Vec<u32>>,
    /// How many nodes the ring had when the group was chosen from it.
    ring_size: usize,
    /// Whether it was given the whole ring, instead of being one of several groups.
    spans_ring: bool,
}

impl Group {
    /// The group in which `assignment[shard]` computes on each shard. All of those nodes must be in the storing ring. Ranks
    /// follow the ring, so that those of one machine are adjacent.
    pub fn new(assignment: &[NodeId], members: &Membership) -> Self {
        let assigned: BTreeSet<_> = assignment.iter().collect();
        let ring = members.ring().nodes();
        let storing = members.storing_ring().nodes().iter().filter(|&&node| !members.ring().contains(node));
        let nodes: Vec<_> =
            ring.iter().chain(storing).copied().filter(|node| assigned.contains(node)).collect();
        let rank_of: BTreeMap<_, _> = nodes.iter().copied().zip(0u32..).collect();
        let ranks = assignment.iter().map(|node| rank_of[node]).collect();
        Self::seated(nodes, ranks, members)
    }

    /// The group of these nodes, by rank, in which `ranks[shard]` computes on each shard.
    pub fn seated(nodes: Vec<NodeId>, ranks: Arc<[u32]>, members: &Membership) -> Self {
        let ring = members.ring().nodes();
        let mut shards = vec![Vec::new(); nodes.len()];
        for (shard, &rank) in (0..).zip(&*ranks) {
            shards[rank as usize].push(shard);
        }
        Self {
            spans_ring: nodes.len() >= placement::seats(ranks.len(), ring.len()),
            addresses: members.roster().addresses(&nodes).into(),
            members: NodeSet::of(&nodes),
            nodes,
            ranks,
            shards,
            ring_size: ring.len(),
        }
    }

    /// Has it count as the whole ring, though it may lack the nodes that are [too small](super::misfits).
    pub fn stand_for_ring(&mut self) {
        self.spans_ring = true;
    }

    /// By rank.
    pub fn nodes(&self) -> &[NodeId] {
        &self.nodes
    }

    /// Whether any of these nodes is a member.
    pub fn overlaps(&self, nodes: &[NodeId]) -> bool {
        nodes.iter().any(|&node| self.members.contains(node))
    }

    /// The same, for whoever asks many groups about the same nodes.
    pub fn meets(&self, nodes: &NodeSet) -> bool {
        self.members.0.iter().zip(&nodes.0).any(|(own, theirs)| own & theirs != 0)
    }

    pub fn ring_size(&self) -> usize {
        self.ring_size
    }

    /// Whether nodes have joined since it was chosen, and are more than spares.
    pub fn is_outgrown(&self, ring: &Ring) -> bool {
        let seats = |nodes| placement::seats(self.ranks.len(), nodes);
        seats(self.ring_size) < seats(ring.nodes().len())
    }

    pub fn spans_ring(&self) -> bool {
        self.spans_ring
    }

    /// The group as one of its members is told of it.
    pub fn peers(&self, rank: usize) -> Peers {
        Peers { members: self.addresses.clone(), ranks: self.ranks.clone(), rank }
    }

    /// Where one member reads and writes each of its shards. `inputs` has the holders of each object that it reads.
    pub(super) fn routes(
        &self,
        rank: usize,
        inputs: &[ByShard],
        replicas: &ByShard,
        members: &Membership,
    ) -> Vec<Route> {
        let roster = members.roster();
        let rack = |node: NodeId| roster.contains(node).then(|| &roster.process(node).rack);
        let route = |&shard: &u32| {
            let mut sources = Vec::new();
            // The replicas are sources too: once they have a shard, the nodes that hold it now may drop it.
            for holders in inputs.iter().chain([replicas]) {
                // The first source is asked first. It should be well and near, and each holder should be first equally often.
                let mut holders = holders[shard as usize].clone();
                if shard % 2 == 1 {
                    holders.reverse();
                }
                holders.sort_by_key(|&node| {
                    (!members.ring().contains(node), rack(node) != rack(self.nodes[rank]))
                });
                holders.retain(|node| !sources.contains(node));
                sources.extend(holders);
            }
            let replicas = ReplicaSet::new(roster.addresses(&replicas[shard as usize]), members.copies());
            Route { shard, sources: roster.addresses(&sources), replicas }
        };
        // A group that completes a load was chosen for a new attempt, which may have had more shards.
        self.shards[rank].iter().filter(|&&shard| (shard as usize) < replicas.len()).map(route).collect()
    }
}
