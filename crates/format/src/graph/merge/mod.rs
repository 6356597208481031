//! Makes one shard of its segments, as a single load of their live rows would have stored it.
//!
//! Each segment's part of a block is in order but for the few links whose ends have moved, so blocks are merged as streams.
//! This module does that for the topology, and `rows` for the edge columns.

mod rows;

use std::ops::Range;

use bytes::Bytes;
use phantom_runtime::Workers;

pub use self::rows::{MergedRows, SegmentRows, SourceChunk};
use crate::graph::block::{BlockPacker, Link, Way};
use crate::graph::codec::{Malformed, ensure};
use crate::graph::cursor::{Cursor, LinkBatch};
use crate::graph::edits::BlockEdits;
use crate::graph::excerpt::block_ranges;
use crate::graph::rows::holder;
use crate::graph::shard::{MAX_SHARD_VERTICES, ShardId};
use crate::graph::topology::Topology;

/// So many links of a segment are decoded at a time. They stay in the cache while they are merged.
const LINKS_AT_ONCE: usize = 8 * LinkBatch::MAX;

static NO_EDITS: BlockEdits = BlockEdits {
    dead_edges: Vec::new(),
    dead_rows: Vec::new(),
    moves: [const { crate::graph::Moves(Vec::new()) }; 2],
};

/// The blocks of one segment in one shard, as some snapshot has them.
pub struct SegmentBlocks<'a> {
    stored: Bytes,
    /// By other shard.
    ranges: Vec<Range<usize>>,
    edits: &'a [BlockEdits],
}

impl<'a> SegmentBlocks<'a> {
    /// From the segment's stored topology, in a snapshot of so many `shards`. A snapshot's own segment has no `edits`.
    pub fn new(stored: Bytes, shards: usize, edits: &'a [BlockEdits]) -> Result<Self, Malformed> {
        let ranges = Vec::from_iter(block_ranges(&stored, |_| false)?.into_iter().map(|(_, range)| range));
        ensure(ranges.len() == shards && [0, shards].contains(&edits.len()), "a segment has other shards")?;
        Ok(Self { stored, ranges, edits })
    }

    fn edits(&self, other: ShardId) -> &'a BlockEdits {
        self.edits.get(other.index()).unwrap_or(&NO_EDITS)
    }

    fn links(&self, other: ShardId) -> Result<StoredLinks<'_>, Malformed> {
        let (cursor, left) = Cursor::at_start(&self.stored[self.ranges[other.index()].clone()])?;
        Ok(StoredLinks { cursor, left, dead: &self.edits(other).dead_edges, edge: 0 })
    }

    /// Visits the links of a block that have an edge which is alive, some at a time and with their indices as they are stored.
    pub fn live_links(&self, other: ShardId, mut visit: impl FnMut(&[Link])) -> Result<(), Malformed> {
        let mut stream = self.links(other)?;
        let mut links = Vec::new();
        while stream.pull(&mut links)? {
            visit(&links);
            links.clear();
        }
        Ok(())
    }
}

/// The live part of one segment's block, in its stored order.
trait Stream {
    type Item: Copy;

    fn link(item: &mut Self::Item) -> &mut Link;

    /// Appends the items of some more links. Returns false if no link was left.
    fn pull(&mut self, items: &mut Vec<Self::Item>) -> Result<bool, Malformed>;
}

struct StoredLinks<'a> {
    cursor: Cursor<'a>,
    left: usize,
    dead: &'a [u64],
    /// The number of the next link's first edge.
    edge: usize,
}

impl Stream for StoredLinks<'_> {
    type Item = Link;

    fn link(link: &mut Link) -> &mut Link {
        link
    }

    fn pull(&mut self, links: &mut Vec<Link>) -> Result<bool, Malformed> {
        let Self { cursor, left, dead, edge } = self;
        let count = LINKS_AT_ONCE.min(*left);
        *left -= count;
        let mut all_bits = 0;
        cursor.advance(count, false, |batch| {
            all_bits |= batch.rows.iter().chain(batch.columns).fold(0, |bits, index| bits | index);
            if all_bits >= MAX_SHARD_VERTICES {
                return;
            }
            if *edge >= 64 * dead.len() {
                return links.extend(batch.iter().map(|(row, column, way)| Link::new(row, column, way)));
            }
            // Which edges are dead is too random for a branch, so each link is written and only the live are counted.
            let mut live = [Link::default(); LinkBatch::MAX];
            let mut len = 0;
            let mut first = *edge;
            for ((&row, &column), &way) in batch.rows.iter().zip(batch.columns).zip(batch.ways) {
                let last = first + usize::from(way == Way::Both as u32);
                let ways = !(bit(dead, first) | bit(dead, last) << 1) & u64::from(way);
                live[len % LinkBatch::MAX] = Link::new(row, column, Way::from_bits(ways));
                len += usize::from(ways != 0);
                first = last + 1;
            }
            *edge = first;
            links.extend_from_slice(&live[..len]);
        })?;
        ensure(all_bits < MAX_SHARD_VERTICES, "a link names a vertex that no shard has")?;
        Ok(count > 0)
    }
}

#[inline]
fn bit(words: &[u64], number: usize) -> u64 {
    words.get(number / 64).map_or(0, |word| word >> (number % 64) & 1)
}

/// What is left of one stream while a block is merged.
struct Input<S: Stream> {
    /// Absent once it has ended.
    stream: Option<S>,
    least_moved: [u32; 2],
    items: Vec<S::Item>,
    taken: usize,
}

fn may_have_moved(link: Link, [row, column]: [u32; 2]) -> bool {
    (link.row() >= row) | (link.column() >= column)
}

/// Visits the items of the block between `shard` and `other` in the order of their links, some at a time. Those of one pair of
/// vertices come together. `open` begins the stream of the segment with some number.
fn merge_block<S: Stream>(
    [shard, other]: [ShardId; 2],
    segments: &[SegmentBlocks],
    open: impl Fn(usize) -> Result<S, Malformed>,
    mut visit: impl FnMut(&mut Vec<S::Item>),
) -> Result<(), Malformed> {
    let link_of = |item: &S::Item| *S::link(&mut { *item });
    let mut inputs = Vec::new();
    let mut moved = Vec::new();
    let mut window = Vec::new();
    for (number, segment) in segments.iter().enumerate() {
        let edits = segment.edits(other);
        let least_moved = edits.least_moved();
        if least_moved != [u32::MAX; 2] {
            let mut stream = open(number)?;
            while stream.pull(&mut window)? {
                for mut item in window.drain(..).filter(|item| may_have_moved(link_of(item), least_moved)) {
                    *S::link(&mut item) = edits.moved(link_of(&item), shard == other);
                    moved.push(item);
                }
            }
        }
        inputs.push(Input { stream: Some(open(number)?), least_moved, items: Vec::new(), taken: 0 });
    }
    moved.sort_by_key(link_of);
    inputs.push(Input { stream: None, least_moved: [u32::MAX; 2], items: moved, taken: 0 });

    loop {
        // No stream has a pair before this one that it has not yet given.
        let mut bound = None;
        for Input { stream, least_moved, items, taken } in &mut inputs {
            while let Some(open) = stream.as_mut().filter(|_| *taken == items.len()) {
                items.clear();
                *taken = 0;
                if !open.pull(items)? {
                    *stream = None;
                } else if *least_moved != [u32::MAX; 2] {
                    items.retain(|item| !may_have_moved(link_of(item), *least_moved));
                }
            }
            if let Some(last) = items.last().map(link_of).filter(|_| stream.is_some()) {
                let pair = Link::new(last.row(), last.column(), Way::Both);
                bound = Some(bound.map_or(pair, |bound: Link| bound.min(pair)));
            }
        }
        window.clear();
        for Input { items, taken, .. } in &mut inputs {
            let left = &items[*taken..];
            let count = bound.map_or(left.len(), |bound| left.partition_point(|it| link_of(it) <= bound));
            window.extend_from_slice(&left[..count]);
            *taken += count;
        }
        // This sort finds the runs that are in order, and merges them.
        window.sort_by_key(link_of);
        visit(&mut window);
        if bound.is_none() {
            return Ok(());
        }
    }
}

/// A shard's topology, made of its segments.
pub struct MergedTopology {
    /// As [`Topology::decode`] reads it.
    pub bytes: Vec<u8>,
    /// How many links it has.
    pub links: u64,
    /// How many edges there are in the blocks that it holds.
    pub held_edges: u64,
}

/// Merges the `segments` of a shard that has so many `vertices`. There is at least one.
pub fn merge_topology(
    shard: ShardId,
    vertices: u32,
    segments: &[SegmentBlocks],
    workers: &Workers,
) -> Result<MergedTopology, Malformed> {
    let shards = segments[0].ranges.len() as u32;
    let merge = |other: ShardId| {
        phantom_runtime::memory::safe_point();
        let mut packer = BlockPacker::default();
        let mut counts = [0; 2];
        let mut is_in_order = true;
        let mut last = Link::default();
        let pack = |links: &mut Vec<Link>| {
            counts[1] += Link::collapse(links, other == shard);
            counts[0] += links.len() as u64;
            is_in_order &= links.first().is_none_or(|&first| last < first);
            last = links.last().copied().unwrap_or(last);
            if is_in_order {
                packer.add(links);
            }
        };
        merge_block([shard, other], segments, |number| segments[number].links(other), pack)?;
        ensure(is_in_order, "a block is out of order")?;
        Ok((packer.finish(), counts[0], if holder(shard, other) == shard { counts[1] } else { 0 }))
    };
    // The shard's own block is by far its largest, so it goes first.
    let others = (0..shards).map(|turn| ShardId((shard.0 + turn) % shards));
    let mut blocks = workers.map(others, merge).into_iter().collect::<Result<Vec<_>, Malformed>>()?;
    blocks.rotate_right(shard.index());
    Ok(MergedTopology {
        bytes: Topology::encode(shard, vertices, &Vec::from_iter(blocks.iter().map(|(bytes, ..)| bytes))),
        links: blocks.iter().map(|&(_, links, _)| links).sum(),
        held_edges: blocks.iter().map(|&(.., edges)| edges).sum(),
    })
}
