//! Sweeps over the edges between this node and one peer, with a counter for each of their ends.

use phantom_format::graph::{ShardId, Topology, Way};
use phantom_runtime::Pages;

use crate::numbering::{Interleaving, Numbering};
use crate::packed::Entry;

/// The two ends of a cut edge.
pub const HERE: usize = 0;
pub const THERE: usize = 1;

/// The two sides of a layout.
pub const LEAVING: usize = 0;
pub const ARRIVING: usize = 1;

/// How many edges are unpacked at once.
pub const BATCH: usize = 512;

/// Counters are cleared one by one, and not all at once, if there are this many for each link.
const SPARSE: usize = 64;

/// What is counted of one vertex, on one side. Counts stop at 255, where no choice is close any more.
#[derive(Clone, Copy, Default, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct Counter {
    pub edges: u8,
    /// The edges that would rather use a mirror of this vertex than of their other end.
    pub votes: u8,
}

/// Counters for every vertex of any two nodes. They are zero between cuts, so one set serves many peers.
pub struct Counters {
    /// For [`HERE`] and [`THERE`], shard after shard.
    ends: [Pages<Counter>; 2],
    /// How many are set aside for each shard.
    stride: usize,
}

impl Counters {
    pub fn new(numbering: &Numbering) -> Self {
        let stride = 2 * numbering.largest_shard();
        let most_shards =
            (0..numbering.nodes()).map(|rank| numbering.shards_of(rank).len()).max().unwrap_or(0);
        Self { ends: [(); 2].map(|()| Pages::zeroed(most_shards * stride)), stride }
    }
}

/// A cut edge within its block.
#[derive(Clone, Copy, Default)]
pub struct Edge {
    /// For each end, twice its index in its shard, plus the edge's side.
    counters: [u32; 2],
    mutual: bool,
}

impl Edge {
    #[inline]
    fn new(here: u32, there: u32, side: usize, mutual: bool) -> Self {
        Self { counters: [2 * here + side as u32, 2 * there + side as u32], mutual }
    }

    /// Which of its shard's counters belongs to one end.
    #[inline]
    pub fn counter(self, end: usize) -> usize {
        self.counters[end] as usize
    }

    /// [`LEAVING`] or [`ARRIVING`].
    #[inline]
    pub fn side(self) -> usize {
        self.counter(HERE) % 2
    }

    /// [`THERE`] if the edge leaves, and [`HERE`] if it arrives.
    #[inline]
    pub fn target_end(self) -> usize {
        1 - self.side()
    }

    /// The end that the edge would rather have mirrored: its target, unless its source has more edges.
    #[inline]
    pub fn preferred_end(self, counters: [Counter; 2]) -> usize {
        let wins_ties = u16::from(self.side() == LEAVING);
        usize::from(u16::from(counters[THERE].edges) + wins_ties > u16::from(counters[HERE].edges))
    }
}

/// An edge as one integer, which sorts by the master at its major end and then by the one at its minor end.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct SortKey(u64);

impl SortKey {
    #[inline]
    fn new(major: u32, minor: Entry) -> Self {
        Self(u64::from(major) << 32 | u64::from(minor.0))
    }

    #[inline]
    pub fn major(self) -> Entry {
        Entry::new((self.0 >> 32) as usize, self.minor().mutual())
    }

    #[inline]
    pub fn minor(self) -> Entry {
        Entry(self.0 as u32)
    }
}

/// The two shards that a batch of edges lies between. Its arrays are by end.
pub struct Block<'a> {
    pub counters: [&'a mut [Counter]; 2],
    interleavings: [Interleaving; 2],
    local_shards: [u32; 2],
}

impl Block<'_> {
    #[inline]
    pub fn counters_of(&self, edge: Edge) -> [Counter; 2] {
        [self.counters[HERE][edge.counter(HERE)], self.counters[THERE][edge.counter(THERE)]]
    }

    /// The number of one end's master, on its own node.
    #[inline]
    pub fn master(&self, edge: Edge, end: usize) -> u32 {
        self.interleavings[end].master(self.local_shards[end], edge.counters[end] / 2)
    }

    /// The edge as a key that sorts by the given end, and then by the other.
    #[inline]
    pub fn sort_key(&self, edge: Edge, major_end: usize) -> SortKey {
        let minor = Entry::new(self.master(edge, 1 - major_end) as usize, edge.mutual);
        SortKey::new(self.master(edge, major_end), minor)
    }
}

/// The edges between this node and one peer. There are none if the peer is this node.
pub struct Cut<'a> {
    shards: &'a [Topology],
    peer_shards: &'a [u32],
    interleavings: [Interleaving; 2],
    counters: &'a mut Counters,
}

impl<'a> Cut<'a> {
    pub fn new(
        numbering: &'a Numbering,
        shards: &'a [Topology],
        peer: usize,
        counters: &'a mut Counters,
    ) -> Self {
        let peer_shards = if peer == numbering.rank() { &[] } else { numbering.shards_of(peer) };
        let interleavings = [numbering.rank(), peer].map(|rank| numbering.interleaving(rank));
        Self { shards, peer_shards, interleavings, counters }
    }

    /// Calls `visit` with every edge, in batches of at most [`BATCH`].
    pub fn sweep(&mut self, mut visit: impl FnMut(&mut Block, &[Edge])) {
        let Counters { ends: [counters_here, counters_there], stride } = self.counters;
        let mut batch = [Edge::default(); BATCH];
        for (ours, shard) in self.shards.iter().enumerate() {
            for (theirs, &other) in self.peer_shards.iter().enumerate() {
                let mut block = Block {
                    counters: [&mut counters_here[ours * *stride..], &mut counters_there[theirs * *stride..]],
                    interleavings: self.interleavings,
                    local_shards: [ours as u32, theirs as u32],
                };
                let mut len = 0;
                shard.links(ShardId(other), |here, there, way| {
                    // Both edges of the pair are written, and only those that exist are counted.
                    let mutual = way == Way::Both;
                    batch[len % BATCH] = Edge::new(here, there, LEAVING, mutual);
                    len += usize::from(way.has_out());
                    batch[len % BATCH] = Edge::new(here, there, ARRIVING, mutual);
                    len += usize::from(way.has_in());
                    if len > BATCH - 2 {
                        visit(&mut block, &batch[..len]);
                        len = 0;
                    }
                });
                if len > 0 {
                    visit(&mut block, &batch[..len]);
                }
            }
        }
    }

    /// Zeroes the counters for the next cut. In a large cluster, a cut touches few of them.
    pub fn clear_counters(mut self) {
        let links_of = |shard: &Topology| -> usize {
            self.peer_shards.iter().map(|&other| shard.link_count(ShardId(other))).sum()
        };
        let links: usize = self.shards.iter().map(links_of).sum();
        if links * SPARSE >= self.counters.ends[HERE].len() {
            for counters in &mut self.counters.ends {
                counters.fill(Counter::default());
            }
            return;
        }
        self.sweep(|block, edges| {
            for (end, counters) in block.counters.iter_mut().enumerate() {
                for edge in edges {
                    counters[edge.counter(end)] = Counter::default();
                }
            }
        });
    }
}
