//! Which nodes have which shards of an object.
//!
//! All outputs on one snapshot normally lie on the same nodes, so they share one [`Arrangement`]. Whatever looks at every
//! shard does so once for each arrangement, and never once for each object.

use std::collections::BTreeMap;
use std::sync::Arc;

use phantom_storage::ShardCopy;

use crate::ids::NodeId;
use crate::membership::Membership;
use crate::placement::ByShard;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Arrangement {
    /// For each node that has any of the object, its shards and how many pieces it has of each.
    holdings: BTreeMap<NodeId, Arc<[ShardCopy]>>,
    /// By shard, how many pieces make a whole copy.
    pub pieces: Arc<[u32]>,
    /// Whether there is a whole copy of every shard.
    pub has_every_shard: bool,
    /// Whether each shard's copies have, between them, as many pieces as a whole one.
    pub has_enough_pieces: bool,
}

/// Is equal for objects that share an arrangement. It means nothing once that has been dropped.
pub type ArrangementId = usize;

impl Arrangement {
    /// That of an object which is whole at `holders`.
    pub fn whole_at(holders: &[Vec<NodeId>], pieces: Arc<[u32]>) -> Self {
        let mut by_node = BTreeMap::<NodeId, Vec<ShardCopy>>::new();
        for ((shard, nodes), &pieces) in (0..).zip(holders).zip(&*pieces) {
            nodes.iter().for_each(|&node| by_node.entry(node).or_default().push(ShardCopy { shard, pieces }));
        }
        Self::new(by_node.into_iter().map(|(node, copies)| (node, copies.into())).collect(), pieces)
    }

    /// The same, but with these as all that one node holds.
    pub fn with_copies(&self, node: NodeId, copies: Arc<[ShardCopy]>) -> Self {
        let mut holdings = self.holdings.clone();
        if copies.is_empty() {
            holdings.remove(&node);
        } else {
            holdings.insert(node, copies);
        }
        Self::new(holdings, self.pieces.clone())
    }

    fn new(holdings: BTreeMap<NodeId, Arc<[ShardCopy]>>, pieces: Arc<[u32]>) -> Self {
        if holdings.is_empty() {
            // A new leader makes one of these for every object.
            let has_no_shard = pieces.is_empty();
            return Self { holdings, pieces, has_every_shard: has_no_shard, has_enough_pieces: has_no_shard };
        }
        let mut is_whole = vec![false; pieces.len()];
        let mut lacking = pieces.to_vec();
        for copy in holdings.values().flat_map(|copies| copies.iter()) {
            let shard = copy.shard as usize;
            is_whole[shard] |= copy.pieces == pieces[shard];
            lacking[shard] = lacking[shard].saturating_sub(copy.pieces);
        }
        let has_every_shard = !is_whole.contains(&false);
        let has_enough_pieces = lacking.iter().all(|&pieces| pieces == 0);
        Self { holdings, pieces, has_every_shard, has_enough_pieces }
    }

    pub fn id(&self) -> ArrangementId {
        std::ptr::from_ref(self).addr()
    }

    /// The nodes with a whole copy of each shard.
    pub fn whole(&self) -> ByShard {
        self.by_shard(|copy| copy.pieces == self.pieces[copy.shard as usize])
    }

    /// Whether the whole copies of every shard [are spread](Membership::are_spread).
    pub fn is_spread(&self, members: &Membership) -> bool {
        self.has_every_shard && self.whole().iter().all(|nodes| members.are_spread(nodes))
    }

    /// The nodes with any piece of each shard.
    pub fn whole_or_damaged(&self) -> ByShard {
        self.by_shard(|_| true)
    }

    /// The nodes with any piece of any shard.
    pub fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.holdings.keys().copied()
    }

    pub fn copies_at(&self, node: NodeId) -> &[ShardCopy] {
        self.holdings.get(&node).map_or(&[], |copies| copies)
    }

    fn by_shard(&self, counts: impl Fn(ShardCopy) -> bool) -> ByShard {
        let mut nodes = vec![Vec::new(); self.pieces.len()];
        for (&node, copies) in &self.holdings {
            copies
                .iter()
                .filter(|&&copy| counts(copy))
                .for_each(|copy| nodes[copy.shard as usize].push(node));
        }
        nodes
    }
}
