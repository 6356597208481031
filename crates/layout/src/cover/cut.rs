//! Takes threads over the edges between this node and one peer, with counters for each of their ends.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_format::graph::{ShardId, Strip, Topology};
use phantom_runtime::{Pages, Workers};

use crate::entry::Entry;
use crate::numbering::{Interleaving, Numbering};

/// The two ends of a cut edge.
pub const HERE: usize = 0;
pub const THERE: usize = 1;

/// The two sides of a layout.
pub const LEAVING: usize = 0;
pub const ARRIVING: usize = 1;

/// Counters are cleared one by one, and not all at once, if there are this many for each link.
const SPARSE: usize = 32;

/// What is counted of one vertex, in a byte each: its edges on either side, and then those of them that would rather use
/// a mirror of this vertex than of their other end. Counts stop at 255, where no choice is close any more.
#[derive(Clone, Copy, Default, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(transparent)]
pub struct Counter(u32);

impl Counter {
    /// A count of these edges and votes on each side. Each must be 0 or 1.
    #[inline]
    pub fn of(edges: [u32; 2], votes: [u32; 2]) -> Self {
        Self(edges[0] | edges[1] << 8 | votes[0] << 16 | votes[1] << 24)
    }

    #[inline]
    pub fn edges(self, side: usize) -> u32 {
        self.0 >> (8 * side) & 0xff
    }

    #[inline]
    pub fn votes(self, side: usize) -> u32 {
        self.0 >> (16 + 8 * side) & 0xff
    }

    /// Adds at most one to each count.
    #[inline]
    pub fn add(&mut self, more: Self) {
        // A byte's highest bit survives this only if the byte is 255.
        let full = ((self.0 & 0x7f7f_7f7f) + 0x0101_0101) & self.0;
        self.0 += more.0 & !(full >> 7);
    }
}

/// Counters for every vertex of any two nodes. They are zero between cuts, so one set serves many peers.
pub struct Counters {
    /// For [`HERE`] and [`THERE`], shard after shard.
    ends: [Pages<Counter>; 2],
    /// Beside each counter for [`THERE`].
    mirror_indices: Pages<[u32; 2]>,
    /// How many are set aside for each shard.
    stride: usize,
}

impl Counters {
    pub fn new(numbering: &Numbering) -> Self {
        let stride = numbering.largest_shard().max(1);
        let most_shards =
            (0..numbering.nodes()).map(|rank| numbering.shards_of(rank).len()).max().unwrap_or(0);
        let len = most_shards * stride;
        // A counter is read before it is written, which would fault twice.
        let ends = [(); 2].map(|()| Pages::resident(len, len, &Workers::inline()));
        Self { ends, mirror_indices: Pages::zeroed(len), stride }
    }
}

/// Some edges between the masters of one local shard and the mirrors of one remote shard.
pub(crate) struct MemberLinks {
    /// A row is a master's index, and a column is a [mirror index](super::Mirrors). The way says only whether the edge
    /// is mutual.
    pub strip: Strip,
    pub peer_shard: ShardId,
    pub side: usize,
}

/// An edge with no mirror, as one integer that sorts by its target's index and then by its source's master.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Phantom(u64);

impl Phantom {
    #[inline]
    pub fn new(target: u32, source: Entry) -> Self {
        Self(u64::from(target) << 32 | u64::from(source.0))
    }

    #[inline]
    pub fn target(self) -> u32 {
        (self.0 >> 32) as u32
    }

    #[inline]
    pub fn source(self) -> Entry {
        Entry(self.0 as u32)
    }
}

/// One shard at either end of a cut, and what the sweeps have found out about it.
pub struct ShardEnd<'a> {
    pub id: ShardId,
    interleaving: &'a Interleaving,
    local_shard: u32,
    /// By index.
    pub counters: &'a mut [Counter],
    /// For each side, the indices of its vertices that the other node mirrors.
    pub elected: [Vec<u32>; 2],
    /// Those whose target it has.
    pub phantoms: Vec<Phantom>,
    /// Only in a local shard.
    pub members: Vec<MemberLinks>,
    /// Only in a peer's shard: by index and side, the [mirror index](super::Mirrors) of each elected vertex.
    pub mirror_indices: &'a mut [[u32; 2]],
}

impl ShardEnd<'_> {
    /// The number of a vertex's master, on its own node.
    #[inline]
    pub fn master(&self, index: u32) -> usize {
        self.interleaving.master(self.local_shard, index) as usize
    }
}

/// The edges between this node and one peer. There are none if the peer is this node.
pub struct Cut<'a> {
    topologies: &'a [Topology],
    /// For [`HERE`] and [`THERE`], by local shard.
    pub ends: [Vec<ShardEnd<'a>>; 2],
    pub workers: &'a Workers,
}

/// What `work` makes of the cut with each rank. It must leave the cut's counters [clear](Cut::clear_counters).
pub fn for_each_cut<R: Send>(
    numbering: &Numbering,
    shards: &[Topology],
    workers: &Workers,
    work: impl Fn(usize, Cut) -> R + Sync,
) -> Vec<R> {
    let by_peer = Vec::from_iter((0..numbering.nodes()).map(|_| Mutex::new(None)));
    let next_peer = AtomicUsize::new(0);
    // A cut has a task for each local shard, and needs counters of its own. So only as many are worked on at once as
    // it takes to keep the threads busy, and no thread makes counters for a cut that does not exist.
    let at_once = (2 * workers.threads()).div_ceil(shards.len().max(1)).min(by_peer.len());
    workers.fork(at_once, || {
        let mut counters = Counters::new(numbering);
        while let peer = next_peer.fetch_add(1, Relaxed)
            && peer < by_peer.len()
        {
            let cut = Cut::new(numbering, shards, peer, &mut counters, workers);
            *by_peer[peer].lock() = Some(work(peer, cut));
        }
    });
    by_peer.into_iter().map(|made| made.into_inner().expect("every peer was taken")).collect()
}

impl<'a> Cut<'a> {
    pub fn new(
        numbering: &'a Numbering,
        topologies: &'a [Topology],
        peer: usize,
        counters: &'a mut Counters,
        workers: &'a Workers,
    ) -> Self {
        let Counters { ends: [here, there], mirror_indices, stride } = counters;
        let shard_ends = |rank: usize, counters: &'a mut [Counter], mirror_indices: &'a mut [[u32; 2]]| {
            let mut mirror_indices = mirror_indices.chunks_mut(*stride);
            let shards = numbering.shards_of(rank).iter().zip(counters.chunks_mut(*stride)).zip(0..);
            let shard_end = |((&id, counters), local_shard)| ShardEnd {
                id: ShardId(id),
                interleaving: numbering.interleaving(rank),
                local_shard,
                counters,
                elected: Default::default(),
                phantoms: Vec::new(),
                members: Vec::new(),
                mirror_indices: mirror_indices.next().unwrap_or_default(),
            };
            if peer == numbering.rank() { Vec::new() } else { shards.map(shard_end).collect() }
        };
        let ends = [shard_ends(numbering.rank(), here, &mut []), shard_ends(peer, there, mirror_indices)];
        Self { topologies, ends, workers }
    }

    /// Calls `visit` with every strip of the cut, and with the shards at its two ends.
    ///
    /// A thread takes one local shard, and locks each of the peer's shards in turn. It puts off those that another
    /// thread has.
    pub fn sweep(&mut self, visit: impl Fn([&mut ShardEnd<'a>; 2], &Strip) + Sync) {
        let [ours, theirs] = &mut self.ends;
        let theirs = Vec::from_iter(theirs.iter_mut().map(Mutex::new));
        self.workers.map(ours.iter_mut().zip(self.topologies), |(here, topology)| {
            let mut left = VecDeque::from_iter(&theirs);
            left.rotate_left(here.local_shard as usize % left.len().max(1));
            let mut put_off = 0;
            while let Some(lock) = left.pop_front() {
                let Some(mut there) = lock.try_lock().or_else(|| (put_off > left.len()).then(|| lock.lock()))
                else {
                    left.push_back(lock);
                    put_off += 1;
                    continue;
                };
                put_off = 0;
                for strip in topology.strips(there.id) {
                    visit([here, &mut there], strip);
                }
            }
        });
    }

    /// Zeroes the counters for the next cut. In a large cluster, a cut touches few of them.
    pub fn clear_counters(&mut self) {
        let links_of = |topology: &Topology| {
            self.ends[THERE].iter().map(|there| topology.link_count(there.id)).sum::<usize>()
        };
        let links: usize = self.topologies.iter().map(links_of).sum();
        if links * SPARSE
            >= self.ends[HERE].iter().chain(&self.ends[THERE]).map(|end| end.counters.len()).sum()
        {
            self.workers.map(self.ends.iter_mut().flatten(), |end| end.counters.fill(Counter::default()));
            return;
        }
        self.sweep(|ends, strip| {
            let [here, there] = ends;
            strip.visit(|links| {
                for (row, column, _) in links.iter() {
                    here.counters[row as usize] = Counter::default();
                    there.counters[column as usize] = Counter::default();
                }
            });
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_count_stops_at_255_by_itself() {
        let mut counter = Counter::default();
        for added in 1..=600 {
            counter.add(Counter::of([1, added % 2], [0, 1]));
            let counts = [
                counter.edges(LEAVING),
                counter.edges(ARRIVING),
                counter.votes(LEAVING),
                counter.votes(ARRIVING),
            ];
            assert_eq!(counts, [added, added.div_ceil(2), 0, added].map(|count| count.min(255)));
        }
    }
}
