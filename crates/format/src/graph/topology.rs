//! A shard's edges: one block for each shard of the snapshot.
//!
//! The stored form is the shard's number, its count of vertices, the number of shards and each block's length, all as
//! varints, and then the blocks.
//!
//! If a snapshot keeps edge columns, a shard's own block also has a link for each vertex with a self-loop, since rows are stored
//! by their links. Only readers of rows ask for those, so no layout or algorithm meets one.

use std::ops::Range;

use bytes::Bytes;

use phantom_runtime::varint;
use phantom_runtime::version::SHARD;

use crate::graph::block::Way;
use crate::graph::codec::{Malformed, Reader, ensure, put_version};
use crate::graph::shard::{MAX_SHARD_VERTICES, ShardId};
use crate::graph::strip::Strip;

/// Every edge that touches one shard, in or out, still packed.
///
/// The block between two shards is stored byte for byte in both, so their nodes agree on every cut edge
/// without talking to each other.
#[derive(Clone, Debug)]
pub struct Topology {
    shard: ShardId,
    vertices: u32,
    bytes: Bytes,
    /// Of all blocks, each seen from this shard.
    strips: Vec<Strip>,
    /// Where each shard's block starts in `strips`, and where the last one ends.
    offsets: Vec<usize>,
    loops: Vec<u64>,
}

/// What a stored topology opens with.
pub(super) struct Header {
    shard: ShardId,
    vertices: u32,
    /// Of the block with each shard.
    pub lengths: Vec<usize>,
    /// Of the header itself.
    pub size: usize,
}

impl Header {
    pub fn read(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader::of_blob(bytes, SHARD)?;
        let shard = ShardId(reader.count(u32::MAX as usize)? as u32);
        let vertices = reader.count(MAX_SHARD_VERTICES as usize)? as u32;
        let shards = reader.count(bytes.len())?;
        ensure(shard.index() < shards, "a shard's number is out of range")?;
        let lengths = (0..shards).map(|_| reader.count(isize::MAX as usize)).collect::<Result<_, _>>()?;
        Ok(Self { shard, vertices, lengths, size: bytes.len() - reader.remaining() })
    }
}

impl Topology {
    /// The stored form of a shard with the given [packed blocks](crate::graph::pack_block), one for each shard.
    pub fn encode(shard: ShardId, vertices: u32, blocks: &[impl AsRef<[u8]>]) -> Vec<u8> {
        let lengths: Vec<_> = blocks.iter().map(|block| block.as_ref().len()).collect();
        let (mut bytes, places) = Self::blank(shard, vertices, &lengths);
        for (place, block) in places.into_iter().zip(blocks) {
            bytes[place].copy_from_slice(block.as_ref());
        }
        bytes
    }

    /// The stored form of a shard whose blocks have these `lengths`, with zeros in place of the blocks, and the
    /// range that each block must be written to.
    pub fn blank(shard: ShardId, vertices: u32, lengths: &[usize]) -> (Vec<u8>, Vec<Range<usize>>) {
        let mut header = Vec::new();
        put_version(&mut header, SHARD);
        for &number in [shard.index(), vertices as usize, lengths.len()].iter().chain(lengths) {
            varint::put(&mut header, number as u64);
        }
        let mut end = header.len();
        let place = |length| {
            end += length;
            end - length..end
        };
        let places = lengths.iter().map(place).collect();
        let mut bytes = vec![0; end];
        bytes[..header.len()].copy_from_slice(&header);
        (bytes, places)
    }

    /// Checks a stored shard, and keeps its bytes. It leaves out the [self-loops](Self::omitted_loops).
    pub fn decode(bytes: Bytes) -> Result<Self, Malformed> {
        Self::decode_excerpt(bytes, |_| None)
    }

    /// The same for an [excerpt](crate::graph::omit_blocks). `omitted` gives the block with a shard if it was left out.
    pub fn decode_excerpt(
        bytes: Bytes,
        omitted: impl FnMut(ShardId) -> Option<Bytes>,
    ) -> Result<Self, Malformed> {
        let whole = Self::read(bytes, omitted)?;
        if !whole.strips(whole.shard).iter().any(Strip::meets_diagonal) {
            return Ok(whole);
        }
        ensure(whole.strips(whole.shard).iter().all(Strip::is_in_order), "a block's links are out of order")?;
        let mut loops = Vec::new();
        let mut edge = 0;
        let block = |other: ShardId| {
            let strips = whole.strips(other).iter().cloned();
            match other == whole.shard {
                true => strips.map(|strip| strip.without_loops(&mut edge, &mut loops)).collect(),
                false => strips.collect(),
            }
        };
        let simple = whole.with_blocks((0..whole.shards()).map(ShardId).map(block));
        Ok(Self { bytes: whole.bytes, loops, ..simple })
    }

    /// As [`decode`](Self::decode), with the self-loops, so that its edges are those of the stored rows.
    pub fn decode_with_loops(bytes: Bytes) -> Result<Self, Malformed> {
        Self::read(bytes, |_| None)
    }

    fn read(bytes: Bytes, mut omitted: impl FnMut(ShardId) -> Option<Bytes>) -> Result<Self, Malformed> {
        let Header { shard, vertices, lengths, size } = Header::read(&bytes)?;
        let mut reader = Reader::new(&bytes[size..]);
        let mut strips = Vec::new();
        let mut offsets = vec![0];
        for (other, length) in lengths.into_iter().enumerate() {
            // The size of the other shard is not known here.
            let bound = |side: usize| if side == shard.index() { vertices } else { MAX_SHARD_VERTICES };
            let rows = bound(other.min(shard.index()));
            let columns = bound(other.max(shard.index()));
            let block = match omitted(ShardId(other as u32)) {
                Some(block) => block,
                None => bytes.slice_ref(reader.take(length)?),
            };
            ensure(block.len() == length, "a block has another length than its shard says")?;
            for strip in Strip::split(&block, rows, columns)? {
                strips.push(if other < shard.index() { strip.transposed() } else { strip });
            }
            offsets.push(strips.len());
        }
        reader.finish()?;
        Ok(Self { shard, vertices, bytes, strips, offsets, loops: Vec::new() })
    }

    /// The same shard with other edges: for each shard in order, the strips of its block. It has no stored [bytes](Self::bytes).
    pub fn with_blocks(&self, blocks: impl Iterator<Item = Vec<Strip>>) -> Self {
        let mut strips = Vec::new();
        let mut offsets = vec![0];
        for block in blocks {
            strips.extend(block.into_iter().filter(|strip| strip.links() > 0));
            offsets.push(strips.len());
        }
        Self { bytes: Bytes::new(), strips, offsets, loops: Vec::new(), ..*self }
    }

    /// The self-loops that were left out of its own block, by their numbers among the stored edges of that, ascending.
    pub fn omitted_loops(&self) -> &[u64] {
        &self.loops
    }

    /// Which shard this is.
    pub fn shard(&self) -> ShardId {
        self.shard
    }

    /// How many shards the snapshot has.
    pub fn shards(&self) -> u32 {
        self.offsets.len() as u32 - 1
    }

    /// How many vertices this shard has.
    pub fn vertices(&self) -> u32 {
        self.vertices
    }

    /// What it was decoded from.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// How many times [`links`](Self::links) will call its visitor.
    pub fn link_count(&self, other: ShardId) -> usize {
        self.strips(other).iter().map(Strip::links).sum()
    }

    /// The block between the two shards, in pieces that together visit what [`links`](Self::links) does.
    pub fn strips(&self, other: ShardId) -> &[Strip] {
        &self.strips[self.offsets[other.index()]..self.offsets[other.index() + 1]]
    }

    /// Calls `visit(index here, index in other, way)` for each linked pair between the two shards.
    ///
    /// Both shards see the same order: by the index in the shard with the smaller number, then by the other
    /// index. In a shard's own block a pair is visited once, with the smaller index first.
    #[inline]
    pub fn links(&self, other: ShardId, mut visit: impl FnMut(u32, u32, Way)) {
        for strip in self.strips(other) {
            strip.visit(|batch| batch.iter().for_each(|(here, there, way)| visit(here, there, way)));
        }
    }

    /// Calls `visit(index here, index in other, whether it leaves here)` for each directed edge between the two shards.
    /// Both shards see the same order. With any self-loops, it is that of the block's stored rows.
    pub fn edges(&self, other: ShardId, visit: impl FnMut(u32, u32, bool)) {
        self.edges_in(other, 0..self.strips(other).len(), visit);
    }

    /// The same for some of the block's [`strips`](Self::strips).
    #[inline]
    pub fn edges_in(&self, other: ShardId, strips: Range<usize>, mut visit: impl FnMut(u32, u32, bool)) {
        let is_row_here = self.shard <= other;
        let mut visit_link = |(here, there, way): (u32, u32, Way)| {
            if way == Way::Both {
                // The edge that leaves the link's row comes first.
                visit(here, there, is_row_here);
                visit(here, there, !is_row_here);
            } else {
                visit(here, there, way.has_out());
            }
        };
        for strip in &self.strips(other)[strips] {
            strip.visit(|batch| batch.iter().for_each(&mut visit_link));
        }
    }
}
