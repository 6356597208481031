//! Where each vertex lives, and its number there.

use bytemuck::{Pod, Zeroable};

/// Which node computes on each shard during one epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Assignment {
    /// The rank of each shard's node. A rank may own none.
    pub ranks: Vec<u32>,
    /// The number of vertices in each shard.
    pub sizes: Vec<u32>,
    /// The number of ranks.
    pub nodes: usize,
}

/// Names a vertex on any layout of its snapshot. Hubs have the smallest addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(transparent)]
pub struct Address(pub u64);

/// Numbers each node's masters by dealing *runs* of vertices from its shards in turn: 64 from each, 64 more, 128, 256
/// and so on.
///
/// Shards list their hubs first, so the node's hubs come early, while the communities behind them are seldom cut. Any
/// node can work out any other's numbers. Shards differ a little in size, which leaves a few numbers unused.
pub struct Numbering {
    rank: usize,
    sizes: Vec<u32>,
    /// By shard: its node, and its position among that node's shards.
    homes: Vec<(u32, u32)>,
    /// By rank.
    shards: Vec<Vec<u32>>,
    /// By rank.
    deals: Vec<Deal>,
}

/// How one node's shards are dealt.
#[derive(Clone, Copy)]
pub(crate) struct Deal {
    shards: u32,
    /// The numbers set aside for each, in whole words of a bit set.
    each: u32,
}

impl Deal {
    /// The first index of the run that holds an index, and the run's length.
    #[inline]
    fn run(self, index: u32) -> (u32, u32) {
        let first = (1 << (index | 1).ilog2()) & !63;
        (first, first.max(64).min(self.each - first))
    }

    /// The number of the vertex at `index` in the shard at `position`.
    #[inline]
    pub fn master(self, position: u32, index: u32) -> u32 {
        let (first, len) = self.run(index);
        first * self.shards + position * len + (index - first)
    }

    #[inline]
    fn split(self, master: u32) -> (u32, u32) {
        let (first, len) = self.run(master / self.shards);
        let offset = master - first * self.shards;
        (offset / len, first + offset % len)
    }
}

impl Numbering {
    pub(crate) fn new(assignment: &Assignment, rank: usize) -> Self {
        let mut shards = vec![Vec::new(); assignment.nodes];
        let mut homes = Vec::with_capacity(assignment.ranks.len());
        for (shard, &node) in assignment.ranks.iter().enumerate() {
            homes.push((node, shards[node as usize].len() as u32));
            shards[node as usize].push(shard as u32);
        }
        let deal = |held: &Vec<u32>| {
            let longest = held.iter().map(|&shard| assignment.sizes[shard as usize]).max().unwrap_or(0);
            Deal { shards: held.len() as u32, each: longest.next_multiple_of(64) }
        };
        Self {
            rank,
            sizes: assignment.sizes.clone(),
            homes,
            deals: shards.iter().map(deal).collect(),
            shards,
        }
    }

    /// This node's rank.
    pub fn rank(&self) -> usize {
        self.rank
    }

    /// The number of ranks.
    pub fn nodes(&self) -> usize {
        self.shards.len()
    }

    /// One more than the largest number that a master here could have.
    #[inline]
    pub fn masters(&self) -> usize {
        let Deal { shards, each } = self.deal(self.rank);
        shards as usize * each as usize
    }

    /// The size of each of this node's shards, by position.
    pub fn sizes(&self) -> impl ExactSizeIterator<Item = usize> {
        self.shards[self.rank].iter().map(|&shard| self.sizes[shard as usize] as usize)
    }

    /// The number of the vertex at `index` in this node's shard at `position`.
    #[inline]
    pub fn master(&self, position: usize, index: usize) -> usize {
        self.deal(self.rank).master(position as u32, index as u32) as usize
    }

    /// The inverse of [`master`](Self::master).
    #[inline]
    pub fn split(&self, master: usize) -> (usize, usize) {
        let (position, index) = self.deal(self.rank).split(master as u32);
        (position as usize, index as usize)
    }

    /// The address of a master here.
    #[inline]
    pub fn address(&self, master: usize) -> Address {
        let (position, index) = self.split(master);
        Address((index as u64) << 32 | u64::from(self.shards[self.rank][position]))
    }

    /// The rank of the node that owns a vertex, and the vertex's number there.
    #[inline]
    pub fn locate(&self, address: Address) -> (usize, usize) {
        let (node, position) = self.homes[address.0 as u32 as usize];
        (node as usize, self.deal(node as usize).master(position, (address.0 >> 32) as u32) as usize)
    }

    #[inline]
    pub(crate) fn deal(&self, rank: usize) -> Deal {
        self.deals[rank]
    }

    pub(crate) fn shards_of(&self, rank: usize) -> &[u32] {
        &self.shards[rank]
    }

    /// The size of a node's largest shard.
    pub(crate) fn longest(&self, rank: usize) -> usize {
        self.shards[rank].iter().map(|&shard| self.sizes[shard as usize] as usize).max().unwrap_or(0)
    }
}
