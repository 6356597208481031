//! Which node has each vertex's master, and the master's number there.
//!
//! A snapshot names a vertex by its shard and its index in that shard. A node has several shards, which it calls by
//! their place among its own in ascending order: its *local shards*. It numbers its masters by interleaving *runs* of
//! them: 64 vertices from each shard, 64 more from each, then 128, 256 and so on. Shards list their hubs first, so the
//! node's hubs come early, while the communities behind them are seldom cut.
//!
//! Any node can work out any other's numbers. A shard's last run is filled up to a whole 64, which leaves a few numbers unused.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use phantom_format::graph::ShardId;

use crate::runs::{RunMap, SHORTEST_RUN, first_index, run_of};

/// Which node computes on each shard during one epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Assignment {
    /// The rank of each shard's node. A rank may have none.
    pub ranks: Vec<u32>,
    /// The number of vertices in each shard.
    pub sizes: Vec<u32>,
    /// The number of ranks.
    pub nodes: usize,
}

/// Names a vertex on any layout of its snapshot: its index in the high half, and its shard in the low half. Hubs
/// therefore have the smallest addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(transparent)]
pub struct Address(pub u64);

impl Address {
    /// Every vertex's address, and one more than it, fits in this many bits.
    pub const BITS: u32 = 32 + phantom_format::graph::MAX_SHARD_VERTICES.next_power_of_two().ilog2();
}

/// The numbers of all masters of a snapshot, as one node sees them.
pub struct Numbering {
    rank: usize,
    masters: usize,
    /// By shard.
    sizes: Vec<u32>,
    /// By shard.
    locations: Vec<ShardLocation>,
    /// By rank and local shard.
    shards: Vec<Vec<u32>>,
    /// By rank.
    interleavings: Vec<Interleaving>,
    /// For each 64 masters here, the local shard and the index of the first.
    words: Vec<(u32, u32)>,
}

/// Consecutive vertices of one shard that have consecutive numbers.
pub struct ShardRun {
    /// Their indices in the shard. The first is a multiple of 64.
    pub indices: Range<usize>,
    /// Their masters. No other shard has a master in the same 64.
    pub masters: Range<usize>,
}

#[derive(Clone, Copy)]
struct ShardLocation {
    rank: u32,
    local_shard: u32,
}

/// How one node interleaves its shards. They have equal work, and may differ by a third in their vertices.
pub(crate) struct Interleaving {
    shards: usize,
    /// The first number of each run, by run and then by local shard, and at last the end of all. A shard that has ended has
    /// empty runs.
    starts: Vec<usize>,
}

impl Interleaving {
    fn new(sizes: &[u32]) -> Self {
        let runs = sizes.iter().max().map_or(0, |&largest| run_of(largest) + 1);
        let mut starts = vec![0];
        for run in 0..runs {
            let (first, end) = (first_index(run) as usize, (SHORTEST_RUN as usize) << run);
            for &size in sizes {
                let filled = (size as usize).next_multiple_of(SHORTEST_RUN as usize);
                starts.push(starts[starts.len() - 1] + filled.min(end).saturating_sub(first));
            }
        }
        Self { shards: sizes.len(), starts }
    }

    /// How many numbers the node's masters take.
    #[inline]
    pub fn masters(&self) -> usize {
        self.starts[self.starts.len() - 1]
    }

    /// The number of the vertex at `index` in a local shard.
    #[inline]
    pub fn master(&self, local_shard: u32, index: u32) -> u32 {
        let run = run_of(index);
        self.starts[run * self.shards + local_shard as usize] as u32 + (index - first_index(run))
    }

    /// The inverse of [`master`](Self::master), for every 64th number.
    fn words(&self) -> Vec<(u32, u32)> {
        let of_run = |(place, ends): (usize, &[usize])| {
            let (local_shard, first) = ((place % self.shards) as u32, first_index(place / self.shards));
            (first..first + (ends[1] - ends[0]) as u32).step_by(64).map(move |index| (local_shard, index))
        };
        self.starts.windows(2).enumerate().flat_map(of_run).collect()
    }

    /// The numbers of a local shard.
    pub fn run_map(&self, local_shard: u32) -> RunMap {
        let runs = self.starts.windows(2).skip(local_shard as usize).step_by(self.shards);
        let mut map = RunMap::default();
        for (run, ends) in runs.take_while(|ends| ends[0] < ends[1]).enumerate() {
            map.set(run, ends[0] as u32..ends[1] as u32);
        }
        map
    }
}

impl Numbering {
    /// Its numbers mean nothing unless the assignment passes its [check](Assignment::check).
    pub(crate) fn new(assignment: &Assignment, rank: usize) -> Self {
        let mut shards = vec![Vec::new(); assignment.nodes];
        let mut locations = Vec::with_capacity(assignment.ranks.len());
        for (shard, &rank) in assignment.ranks.iter().enumerate() {
            let held = &mut shards[rank as usize];
            locations.push(ShardLocation { rank, local_shard: held.len() as u32 });
            held.push(shard as u32);
        }
        let sizes_of = |held: &Vec<u32>| Vec::from_iter(held.iter().map(|&it| assignment.sizes[it as usize]));
        let interleavings = Vec::from_iter(shards.iter().map(|held| Interleaving::new(&sizes_of(held))));
        let masters = interleavings[rank].masters();
        let words = interleavings[rank].words();
        Self { rank, masters, sizes: assignment.sizes.clone(), locations, shards, interleavings, words }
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
        self.masters
    }

    /// How many masters there are here.
    pub fn vertices(&self) -> usize {
        self.sizes().sum()
    }

    /// Whether the snapshot's first shard is here, where it is the first local shard.
    pub fn has_first_shard(&self) -> bool {
        self.shards[self.rank].first() == Some(&0)
    }

    /// The runs of a local shard, in order.
    pub fn runs(&self, local_shard: usize) -> impl Iterator<Item = ShardRun> {
        let size = self.shard_size(local_shard);
        let starts = std::iter::successors(Some(0), |&start| Some((2 * start).max(SHORTEST_RUN as usize)));
        starts.take_while(move |&start| start < size).map(move |start| {
            let indices = start..size.min((2 * start).max(SHORTEST_RUN as usize));
            let first = self.master(local_shard, start);
            ShardRun { masters: first..first + indices.len(), indices }
        })
    }

    /// The size of one local shard.
    pub fn shard_size(&self, local_shard: usize) -> usize {
        self.sizes[self.shards[self.rank][local_shard] as usize] as usize
    }

    /// The size of each local shard.
    pub fn sizes(&self) -> impl ExactSizeIterator<Item = usize> {
        self.shards[self.rank].iter().map(|&shard| self.sizes[shard as usize] as usize)
    }

    /// The number of the vertex at `index` in a local shard.
    #[inline]
    pub fn master(&self, local_shard: usize, index: usize) -> usize {
        self.interleaving(self.rank).master(local_shard as u32, index as u32) as usize
    }

    /// A master's local shard and index.
    #[inline]
    pub fn split(&self, master: usize) -> (usize, usize) {
        let (local_shard, first) = self.words[master / 64];
        (local_shard as usize, first as usize + master % 64)
    }

    /// The address of a master here.
    #[inline]
    pub fn address(&self, master: usize) -> Address {
        let (local_shard, index) = self.split(master);
        Address((index as u64) << 32 | u64::from(self.shards[self.rank][local_shard]))
    }

    /// Whether an address is that of a vertex.
    pub fn is_valid(&self, address: Address) -> bool {
        self.sizes.get(address.0 as u32 as usize).is_some_and(|&size| address.0 >> 32 < u64::from(size))
    }

    /// The rank of the node that has a vertex's master, and the master's number there.
    #[inline]
    pub fn locate(&self, address: Address) -> (usize, usize) {
        let shard = address.0 as u32;
        let index = (address.0 >> 32) as u32;
        let ShardLocation { rank, local_shard } = self.locations[shard as usize];
        (rank as usize, self.interleaving(rank as usize).master(local_shard, index) as usize)
    }

    #[inline]
    pub(crate) fn interleaving(&self, rank: usize) -> &Interleaving {
        &self.interleavings[rank]
    }

    /// The rank of a shard's node, and which local shard it is there.
    pub fn locate_shard(&self, shard: ShardId) -> (usize, usize) {
        let ShardLocation { rank, local_shard } = self.locations[shard.index()];
        (rank as usize, local_shard as usize)
    }

    /// The number of shards in the snapshot.
    pub fn shard_count(&self) -> usize {
        self.sizes.len()
    }

    pub(crate) fn shards_of(&self, rank: usize) -> &[u32] {
        &self.shards[rank]
    }

    /// The size of the snapshot's largest shard.
    pub(crate) fn largest_shard(&self) -> usize {
        self.sizes.iter().copied().max().unwrap_or(0) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unequal_shards_leave_less_than_a_word_unused_each_and_every_number_leads_back_to_its_vertex() {
        let sizes = vec![5000, 0, 64, 1, 3100, 4096];
        let assignment = Assignment { ranks: vec![1; sizes.len()], sizes: sizes.clone(), nodes: 2 };
        let [empty, numbering] = [0, 1].map(|rank| Numbering::new(&assignment, rank));
        assert_eq!(empty.masters(), 0);
        assert_eq!(numbering.masters(), 5056 + 64 + 64 + 3136 + 4096);
        for (shard, &size) in sizes.iter().enumerate() {
            for index in 0..size as usize {
                let master = numbering.master(shard, index);
                assert_eq!(numbering.split(master), (shard, index));
                assert_eq!(empty.locate(numbering.address(master)), (1, master));
            }
        }
    }

    #[test]
    fn the_last_of_five_billion_vertices_are_found_from_another_node() {
        const SHARDS: u32 = 1000;
        const SIZE: usize = 5_000_000;
        let ranks = Vec::from_iter((0..SHARDS).map(|shard| shard % 125));
        let assignment = Assignment { ranks, sizes: vec![SIZE as u32; SHARDS as usize], nodes: 125 };
        assert!(assignment.check().is_ok());
        let [first, last] = [0, 124].map(|rank| Numbering::new(&assignment, rank));
        assert_eq!(last.vertices(), 8 * SIZE);
        for (shard, index) in [(0, 0), (0, SIZE - 1), (7, 0), (7, SIZE - 1)] {
            let master = last.master(shard, index);
            let address = last.address(master);
            assert!(first.is_valid(address) && address.0 < 1 << Address::BITS);
            assert_eq!(first.locate(address), (124, master));
        }
    }
}
