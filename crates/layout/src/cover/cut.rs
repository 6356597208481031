//! Sweeps over the edges between this node and one peer, with a counter for each of their ends.

use std::collections::VecDeque;

use parking_lot::Mutex;
use phantom_format::graph::{Link, LinkBatch, Segment, ShardId, Topology, Way};
use phantom_runtime::{Pages, Workers};

use crate::entry::Entry;
use crate::numbering::{Interleaving, Numbering};
use crate::runs::{RunMap, run_of};

/// The two ends of a cut edge.
pub const HERE: usize = 0;
pub const THERE: usize = 1;

/// The two sides of a layout.
pub const LEAVING: usize = 0;
pub const ARRIVING: usize = 1;

/// How many edges are unpacked at once.
pub const BATCH: usize = 2 * LinkBatch::MAX;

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
    /// Beside each counter for [`THERE`] that has a mirror, its [mirror index](super::Mirrors). The rest mean nothing.
    mirror_indices: Pages<u32>,
    /// How many are set aside for each shard.
    stride: usize,
}

impl Counters {
    pub fn new(numbering: &Numbering) -> Self {
        let stride = 2 * numbering.largest_shard().max(1);
        let most_shards =
            (0..numbering.nodes()).map(|rank| numbering.shards_of(rank).len()).max().unwrap_or(0);
        let len = most_shards * stride;
        Self { ends: [(); 2].map(|()| Pages::zeroed(len)), mirror_indices: Pages::zeroed(len), stride }
    }
}

/// A cut edge within its block. For each end it holds four times the index in its shard, plus twice the edge's side,
/// plus one if the edge is mutual.
#[derive(Clone, Copy, Default)]
#[repr(align(8))]
pub struct Edge([u32; 2]);

impl Edge {
    #[inline]
    fn new(here: u32, there: u32, side: usize, mutual: bool) -> Self {
        Self([here, there].map(|index| index << 2 | (side as u32) << 1 | u32::from(mutual)))
    }

    /// Which of its shard's counters belongs to one end.
    #[inline]
    pub fn counter(self, end: usize) -> usize {
        (self.0[end] >> 1) as usize
    }

    #[inline]
    fn index(self, end: usize) -> u32 {
        self.0[end] >> 2
    }

    #[inline]
    fn mutual(self) -> bool {
        self.0[HERE] & 1 == 1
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
    pub peer_shard: ShardId,
    /// Whether the block is stored with the peer's indices as its rows.
    is_transposed: bool,
    mirror_indices: &'a [u32],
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
        self.interleavings[end].master(self.local_shards[end], edge.index(end))
    }

    /// The edge as a key that sorts by the given end, and then by the other.
    #[inline]
    pub fn sort_key(&self, edge: Edge, major_end: usize) -> SortKey {
        let minor = Entry::new(self.master(edge, 1 - major_end) as usize, edge.mutual());
        SortKey::new(self.master(edge, major_end), minor)
    }

    /// A member's edge as a link between its index and the mirror index. Such links keep the order of the block's.
    #[inline]
    pub fn member_link(&self, edge: Edge) -> Link {
        let member = edge.index(HERE);
        let mirror = self.mirror_indices[edge.counter(THERE)];
        let way = if edge.mutual() { Way::Both } else { Way::Out };
        if self.is_transposed { Link::new(mirror, member, way) } else { Link::new(member, mirror, way) }
    }

    /// Packs [member links](Self::member_link), to be read with the members as rows.
    pub fn pack(&self, links: &[Link]) -> Segment {
        if self.is_transposed { Segment::pack(links).transposed() } else { Segment::pack(links) }
    }
}

/// Calls `visit` with every edge of a segment, in batches of at most [`BATCH`].
#[inline]
pub fn for_batches(segment: &Segment, mut visit: impl FnMut(&[Edge])) {
    let mut batch = [Edge::default(); BATCH];
    segment.visit(|links| {
        let mut len = 0;
        for ((&here, &there), &way) in links.rows.iter().zip(links.columns).zip(links.ways) {
            // Both edges of the pair are written, and only those that exist are counted.
            let mutual = way == Way::Both as u32;
            batch[len % BATCH] = Edge::new(here, there, LEAVING, mutual);
            len += usize::from(way & Way::Out as u32 != 0);
            batch[len % BATCH] = Edge::new(here, there, ARRIVING, mutual);
            len += usize::from(way & Way::In as u32 != 0);
        }
        visit(&batch[..len]);
    });
}

/// The edges between this node and one peer. There are none if the peer is this node.
pub struct Cut<'a> {
    shards: &'a [Topology],
    peer_shards: &'a [u32],
    interleavings: [Interleaving; 2],
    counters: &'a mut Counters,
    workers: &'a Workers,
}

impl<'a> Cut<'a> {
    pub fn new(
        numbering: &'a Numbering,
        shards: &'a [Topology],
        peer: usize,
        counters: &'a mut Counters,
        workers: &'a Workers,
    ) -> Self {
        let peer_shards = if peer == numbering.rank() { &[] } else { numbering.shards_of(peer) };
        let interleavings = [numbering.rank(), peer].map(|rank| numbering.interleaving(rank));
        Self { shards, peer_shards, interleavings, counters, workers }
    }

    /// Calls `visit` with every segment of the cut, and returns what it has gathered for each local shard.
    ///
    /// A thread takes one local shard, and locks the counters of each of the peer's shards in turn. It puts off those
    /// that another thread has.
    pub fn sweep<T: Default + Send>(
        &mut self,
        visit: impl Fn(&mut T, &mut Block, &Segment) + Sync,
    ) -> Vec<T> {
        let Counters { ends: [counters_here, counters_there], mirror_indices, stride } = self.counters;
        let counters_there = Vec::from_iter(counters_there.chunks_mut(*stride).map(Mutex::new));
        let tasks = self.shards.iter().zip(counters_here.chunks_mut(*stride)).enumerate();
        self.workers.map(tasks, |(ours, (shard, counters_here))| {
            let mut gathered = T::default();
            let mut left = VecDeque::from_iter(0..self.peer_shards.len());
            left.rotate_left(ours % left.len().max(1));
            let mut put_off = 0;
            while let Some(theirs) = left.pop_front() {
                let lock = &counters_there[theirs];
                let Some(mut counters_there) =
                    lock.try_lock().or_else(|| (put_off > left.len()).then(|| lock.lock()))
                else {
                    left.push_back(theirs);
                    put_off += 1;
                    continue;
                };
                put_off = 0;
                let peer_shard = ShardId(self.peer_shards[theirs]);
                let mut block = Block {
                    counters: [&mut *counters_here, &mut counters_there],
                    peer_shard,
                    is_transposed: peer_shard < shard.shard(),
                    mirror_indices: &mirror_indices[theirs * *stride..],
                    interleavings: self.interleavings,
                    local_shards: [ours as u32, theirs as u32],
                };
                for segment in shard.segments(peer_shard) {
                    visit(&mut gathered, &mut block, segment);
                }
            }
            gathered
        })
    }

    /// Numbers the mirrors, given the peer's masters that they stand for, by side and in order. Returns the
    /// [`Mirrors`](super::Mirrors) of each of the peer's shards.
    pub fn index_mirrors(&mut self, masters: &[Vec<u32>; 2]) -> Vec<[RunMap; 2]> {
        let mut mirrors = vec![<[RunMap; 2]>::default(); self.peer_shards.len()];
        for (side, masters) in masters.iter().enumerate() {
            for (&master, mirror) in masters.iter().zip(0..) {
                let (theirs, index) = self.interleavings[THERE].split(master);
                let counter = theirs as usize * self.counters.stride + 2 * index as usize + side;
                self.counters.mirror_indices[counter] =
                    mirrors[theirs as usize][side].push(run_of(index), mirror);
            }
        }
        mirrors
    }

    /// Zeroes the counters for the next cut. In a large cluster, a cut touches few of them.
    pub fn clear_counters(mut self) {
        let blocks = self
            .shards
            .iter()
            .flat_map(|shard| self.peer_shards.iter().map(|&other| shard.segments(ShardId(other))));
        let links: usize = blocks.flatten().map(Segment::links).sum();
        if links * SPARSE >= self.counters.ends[HERE].len() {
            let stride = self.counters.stride;
            let shards = self.counters.ends.iter_mut().flat_map(|counters| counters.chunks_mut(stride));
            self.workers.map(shards, |counters| counters.fill(Counter::default()));
            return;
        }
        self.sweep(|_: &mut (), block, segment| {
            for_batches(segment, |edges| {
                for (end, counters) in block.counters.iter_mut().enumerate() {
                    for edge in edges {
                        counters[edge.counter(end)] = Counter::default();
                    }
                }
            });
        });
    }
}
