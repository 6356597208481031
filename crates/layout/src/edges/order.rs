//! Numbers the edges that touch a node, block by block, in the order of their stored rows.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use phantom_format::columns::Bitmap;
use phantom_format::graph::{LinkBatch, ShardId, Strip, Topology, Way};
use phantom_runtime::Workers;

use crate::numbering::{Address, Numbering};

/// The blocks of a node's shards, with a number for each edge. A block between two of those shards is numbered once.
#[derive(Default)]
pub struct EdgeOrder {
    /// By local shard.
    pub(super) topologies: Vec<Topology>,
    /// By local shard and then by shard: the number of the first edge of each of the block's strips, and then its end.
    bounds: Vec<Vec<Box<[u32]>>>,
    edges: usize,
}

/// One edge of a block, as one of its shards sees it.
#[derive(Clone, Copy)]
pub struct BlockEdge {
    /// Its number on this node.
    pub number: u32,
    /// The index of its end in that shard.
    pub here: u32,
    /// The index of its end in the block's other shard.
    pub there: u32,
    /// Whether its source is the end `here`.
    pub leaves_here: bool,
}

impl EdgeOrder {
    /// Numbers the edges of a node's shards, which are in order. There is none if 32 bits cannot.
    pub fn new(numbering: &Numbering, topologies: Vec<Topology>, workers: &Workers) -> Option<Self> {
        let earlier = |topology: &Topology, other: ShardId| {
            let (rank, local_shard) = numbering.locate_shard(other);
            (rank == numbering.rank() && other < topology.shard()).then_some(local_shard)
        };
        let counts = workers.map(&topologies, |topology| {
            let count = |other| match earlier(topology, other) {
                Some(local_shard) => Err(local_shard),
                None => Ok(Vec::from_iter(topology.strips(other).iter().map(count_edges))),
            };
            Vec::from_iter((0..topology.shards()).map(ShardId).map(count))
        });
        let edges: usize = counts.iter().flatten().flatten().flatten().map(|&count| count as usize).sum();
        u32::try_from(edges).ok()?;

        let mut bounds: Vec<Vec<Box<[u32]>>> = Vec::new();
        let mut next = 0;
        for (topology, blocks) in topologies.iter().zip(counts) {
            let number = |block: Result<Vec<u32>, usize>| match block {
                Err(local_shard) => bounds[local_shard][topology.shard().index()].clone(),
                Ok(counts) => {
                    let advance = |count| {
                        next += count;
                        next
                    };
                    [0].into_iter().chain(counts).map(advance).collect()
                }
            };
            let blocks = blocks.into_iter().map(number).collect();
            bounds.push(blocks);
        }
        Some(Self { topologies, bounds, edges })
    }

    /// How many edges it numbers.
    pub fn edges(&self) -> usize {
        self.edges
    }

    /// Its size in bytes.
    pub fn size(&self) -> usize {
        let block = |bounds: &[u32]| size_of::<Strip>() * bounds.len();
        let blocks: usize = self.bounds.iter().flatten().map(|bounds| block(bounds)).sum();
        blocks + self.topologies.iter().map(|topology| topology.bytes().len()).sum::<usize>()
    }

    /// The edges of each local shard.
    pub fn topologies(&self) -> &[Topology] {
        &self.topologies
    }

    /// The numbers of a block's edges, in the order in which [`Topology::edges`] visits them.
    pub fn block(&self, local_shard: usize, other: ShardId) -> Range<usize> {
        let bounds = &self.bounds[local_shard][other.index()];
        bounds[0] as usize..bounds[bounds.len() - 1] as usize
    }

    /// The node's shards with only the edges whose bit is set in `kept`. Given the `vertices` that matter in each shard, an edge
    /// within the node must also join two of those. A cut edge need not, since the peer does not know them.
    pub fn keeping(&self, kept: &[u64], vertices: Option<&[Bitmap]>, workers: &Workers) -> Vec<Topology> {
        let others = |topology: &Topology| (0..topology.shards()).map(ShardId);
        let local = |shard: ShardId| self.topologies.binary_search_by_key(&shard, Topology::shard).ok();
        let filter = |local_shard: usize, other: ShardId| {
            let ends = match (local(other), vertices) {
                (Some(far), _) if far < local_shard => return Vec::new(),
                (Some(far), Some(sets)) => [local_shard, far].map(|shard| Some(sets[shard].words())),
                _ => [None; 2],
            };
            let strips = self.topologies[local_shard].strips(other).iter();
            let firsts = &self.bounds[local_shard][other.index()];
            strips.zip(firsts).map(|(strip, &first)| strip.keeping(kept, first as usize, ends)).collect()
        };
        let blocks = workers.map(self.topologies.iter().enumerate(), |(local_shard, topology)| {
            Vec::from_iter(others(topology).map(|other| filter(local_shard, other)))
        });
        workers.map(self.topologies.iter().enumerate(), |(local_shard, topology)| {
            topology.with_blocks(others(topology).map(|other| match local(other) {
                Some(far) if far < local_shard => {
                    blocks[far][topology.shard().index()].iter().cloned().map(Strip::transposed).collect()
                }
                _ => blocks[local_shard][other.index()].clone(),
            }))
        })
    }

    /// Calls `visit(here, there, is_kept)` for the links of a block, but for strips in which none is. A link is kept if the bit of
    /// either of its edges is set in `kept`, or if there is no such set.
    #[inline]
    pub fn for_kept_links(
        &self,
        local_shard: usize,
        other: ShardId,
        kept: Option<&[u64]>,
        mut visit: impl FnMut(u32, u32, bool),
    ) {
        let bounds = self.bounds[local_shard][other.index()].windows(2);
        for (strip, bounds) in self.topologies[local_shard].strips(other).iter().zip(bounds) {
            let mut edge = bounds[0] as usize;
            let words = edge / 64..(bounds[1] as usize).div_ceil(64);
            if kept.is_some_and(|kept| kept[words].iter().all(|&word| word == 0)) {
                continue;
            }
            let bit = |edge: usize| kept.is_none_or(|kept| kept[edge / 64] >> (edge % 64) & 1 == 1);
            strip.visit(|links| {
                for (here, there, way) in links.iter() {
                    let last = edge + usize::from(way == Way::Both);
                    visit(here, there, bit(edge) | bit(last));
                    edge = last + 1;
                }
            });
        }
    }

    /// A bit for each edge whose twin has the next number.
    pub fn first_twins(&self, workers: &Workers) -> Vec<u64> {
        let words = Vec::from_iter((0..self.edges.div_ceil(64)).map(|_| AtomicU64::new(0)));
        workers.map(self.topologies.iter().zip(&self.bounds), |(topology, bounds)| {
            let strips =
                (0..).zip(bounds).flat_map(|(other, it)| topology.strips(ShardId(other)).iter().zip(it));
            for (strip, &first) in strips {
                let mut bits = vec![0; strip.links() / 32 + 2];
                let mut bit = first as usize % 64;
                strip.visit(|links| {
                    for has_twins in links.ways.iter().map(|&way| way == Way::Both as u32) {
                        bits[bit / 64] |= u64::from(has_twins) << (bit % 64);
                        bit += 1 + usize::from(has_twins);
                    }
                });
                words[first as usize / 64..]
                    .iter()
                    .zip(bits)
                    .for_each(|(word, bits)| _ = word.fetch_or(bits, Relaxed));
            }
        });
        words.into_iter().map(AtomicU64::into_inner).collect()
    }

    /// Visits a block's edges in order.
    #[inline]
    pub fn for_block(&self, local_shard: usize, other: ShardId, visit: impl FnMut(BlockEdge)) {
        self.for_numbers(local_shard, other, self.block(local_shard, other), visit);
    }

    /// Visits those of a block's edges that have some numbers.
    #[inline]
    pub fn for_numbers(
        &self,
        local_shard: usize,
        other: ShardId,
        numbers: Range<usize>,
        mut visit: impl FnMut(BlockEdge),
    ) {
        let topology = &self.topologies[local_shard];
        let is_row_here = topology.shard() <= other;
        for (strip, mut number) in self.strips_with(local_shard, other, &numbers) {
            strip.visit(|links| {
                for (here, there, way) in links.iter() {
                    // Of two twins, the edge that leaves the link's row comes first.
                    let mut leaves_here = if way == Way::Both { is_row_here } else { way.has_out() };
                    for _ in 0..1 + usize::from(way == Way::Both) {
                        if numbers.contains(&(number as usize)) {
                            visit(BlockEdge { number, here, there, leaves_here });
                        }
                        number += 1;
                        leaves_here = !leaves_here;
                    }
                }
            });
        }
    }

    /// Those of a block's edges that have some numbers, as arrays: their indices here and there, and for each 0 if it leaves here, or else 1.
    pub fn list(
        &self,
        local_shard: usize,
        other: ShardId,
        numbers: Range<usize>,
    ) -> ([Vec<u32>; 2], Vec<u8>) {
        const ROOM: usize = 4 * LinkBatch::MAX;
        let topology = &self.topologies[local_shard];
        // Of two twins, the edge that leaves the link's row comes first.
        let first_twin = u8::from(topology.shard() > other);
        let mut indices = [(); 2].map(|()| Vec::with_capacity(numbers.len()));
        let mut sides = Vec::with_capacity(numbers.len());
        let mut batch = ([[0; ROOM]; 2], [0; ROOM]);
        for (strip, first) in self.strips_with(local_shard, other, &numbers) {
            let mut first = first as usize;
            strip.visit(|links| {
                // Each link is written as two edges, and the next one overwrites the second unless that is real.
                let mut len = 0;
                for ((&here, &there), &way) in links.rows.iter().zip(links.columns).zip(links.ways) {
                    let has_twins = way == Way::Both as u32;
                    let side = if has_twins { first_twin } else { u8::from(way == Way::In as u32) };
                    let at = len % (ROOM / 2);
                    batch.0[0][at..at + 2].fill(here);
                    batch.0[1][at..at + 2].fill(there);
                    batch.1[at..at + 2].copy_from_slice(&[side, 1 - side]);
                    len += 1 + usize::from(has_twins);
                }
                let [start, end] = [numbers.start, numbers.end].map(|it| it.saturating_sub(first).min(len));
                indices
                    .iter_mut()
                    .zip(&batch.0)
                    .for_each(|(all, new)| all.extend_from_slice(&new[start..end]));
                sides.extend_from_slice(&batch.1[start..end]);
                first += len;
            });
        }
        (indices, sides)
    }

    /// The strips of a block that have any of some numbers, each with the number of its first edge.
    fn strips_with(
        &self,
        local_shard: usize,
        other: ShardId,
        numbers: &Range<usize>,
    ) -> impl Iterator<Item = (&Strip, u32)> {
        let bounds = self.bounds[local_shard][other.index()].windows(2);
        let strips = self.topologies[local_shard].strips(other).iter().zip(bounds);
        strips
            .filter(|(_, bounds)| numbers.start < bounds[1] as usize && (bounds[0] as usize) < numbers.end)
            .map(|(strip, bounds)| (strip, bounds[0]))
    }

    /// Calls `visit(index, side, far end, edge)` for each end of an edge at the vertices of a local shard.
    #[inline]
    pub fn for_ends(&self, local_shard: usize, mut visit: impl FnMut(usize, usize, Address, u32)) {
        let topology = &self.topologies[local_shard];
        for other in (0..topology.shards()).map(ShardId) {
            let is_own = other == topology.shard();
            let address = |index: u32| Address(u64::from(index) << 32 | u64::from(other.0));
            self.for_block(local_shard, other, |BlockEdge { number, here, there, leaves_here }| {
                visit(here as usize, usize::from(!leaves_here), address(there), number);
                if is_own {
                    visit(there as usize, usize::from(leaves_here), address(here), number);
                }
            });
        }
    }

    /// As [`for_ends`](Self::for_ends), for those of which `is_wanted(index, side, edge)`. No branch depends on that.
    #[inline]
    pub fn for_wanted_ends(
        &self,
        local_shard: usize,
        is_wanted: impl Fn(usize, usize, u32) -> bool,
        mut visit: impl FnMut(usize, usize, Address, u32),
    ) {
        let own = self.topologies[local_shard].shard();
        for (other, bounds) in (0..).map(ShardId).zip(&self.bounds[local_shard]) {
            for bounds in bounds.windows(2) {
                let (indices, sides) = self.list(local_shard, other, bounds[0] as usize..bounds[1] as usize);
                let mut wanted = vec![0; sides.len()];
                for near in 0..1 + usize::from(other == own) {
                    let mut count = 0;
                    for ((&index, &side), at) in indices[near].iter().zip(&sides).zip(0..) {
                        wanted[count] = at;
                        count +=
                            usize::from(is_wanted(index as usize, usize::from(side) ^ near, bounds[0] + at));
                    }
                    for at in wanted[..count].iter().map(|&at| at as usize) {
                        let far = Address(u64::from(indices[1 - near][at]) << 32 | u64::from(other.0));
                        visit(
                            indices[near][at] as usize,
                            usize::from(sides[at]) ^ near,
                            far,
                            bounds[0] + at as u32,
                        );
                    }
                }
            }
        }
    }
}

fn count_edges(strip: &Strip) -> u32 {
    let mut twins = 0;
    strip.visit(|links| twins += links.ways.iter().filter(|&&way| way == Way::Both as u32).count());
    (strip.links() + twins) as u32
}
