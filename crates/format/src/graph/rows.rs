//! The rows of a snapshot that keeps edge columns. They name no vertex, because they are in the order of the blocks.
//!
//! A block's *edges* are numbered as [`Topology::edges`](crate::graph::Topology::edges) visits them, which is the same
//! from both of its shards. Each edge has one row or more. They are stored once, with the block's [`holder`].
//!
//! A holder's rows are cut into *chunks*. A chunk is one piece for each column, and one of *starts*: a bit for each row,
//! which is set where the rows of another edge begin. A [`Span`] is the part of a chunk that belongs to one block, and
//! the [`RowIndex`] lists the spans. A large block, and even one edge, may go on from one chunk to another.

use std::ops::Range;

use phantom_runtime::varint;
use phantom_runtime::version::SHARD;

use crate::columns::{Bitmap, Column, Kind};
use crate::graph::codec::{Malformed, Reader, ensure, put_version};
use crate::graph::shard::ShardId;

/// The most rows in a chunk.
pub const ROWS_A_CHUNK: usize = 1 << 16;

/// Which of two shards holds the rows of their block. Every shard holds half of its blocks.
#[inline]
pub fn holder(first: ShardId, second: ShardId) -> ShardId {
    let have_same_parity = (first.0 ^ second.0) & 1 == 0;
    std::hint::select_unpredictable((first <= second) == have_same_parity, first, second)
}

/// Consecutive rows of one chunk that belong to one block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Span {
    /// The block's other shard, which is the holder itself for its own block.
    pub other: ShardId,
    /// The block's edges that have a row here. The first and the last may have more in other spans.
    pub edges: Range<u64>,
    /// The chunk's number.
    pub chunk: usize,
    /// Its rows in the chunk.
    pub rows: Range<usize>,
}

impl Span {
    /// Each of its edges with that edge's rows in the chunk, given the chunk's [starts](decode_starts).
    pub fn rows_by_edge(&self, starts: &Bitmap) -> Result<Vec<(u64, Range<usize>)>, Malformed> {
        let own = starts.as_arrow().slice(self.rows.start, self.rows.len());
        let mut bounds = Vec::from_iter(own.set_indices().map(|row| self.rows.start + row));
        let is_whole = bounds.first() == Some(&self.rows.start);
        ensure(
            is_whole && bounds.len() as u64 == self.edges.end - self.edges.start,
            "rows lack their edges",
        )?;
        bounds.push(self.rows.end);
        Ok(self.edges.clone().zip(bounds.windows(2).map(|ends| ends[0]..ends[1])).collect())
    }
}

/// Where the rows of the blocks that one shard holds are in its chunks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RowIndex {
    /// By chunk. A chunk's spans are in order, and leave none of its rows out.
    chunks: Vec<Vec<Span>>,
}

impl RowIndex {
    /// Adds a chunk that has, in turn, so many rows of these edges of the block with each of these shards. Returns its
    /// number.
    pub fn push(&mut self, spans: impl IntoIterator<Item = (ShardId, Range<u64>, usize)>) -> usize {
        let chunk = self.chunks.len();
        let mut end = 0;
        let place = |(other, edges, rows)| {
            end += rows;
            Span { other, edges, chunk, rows: end - rows..end }
        };
        self.chunks.push(spans.into_iter().map(place).collect());
        chunk
    }

    /// The spans of each chunk, in order.
    pub fn chunks(&self) -> &[Vec<Span>] {
        &self.chunks
    }

    /// How many rows a chunk has.
    pub fn rows_of(&self, chunk: usize) -> usize {
        self.chunks[chunk].last().map_or(0, |span| span.rows.end)
    }

    /// The spans of the block with `other`, in the order of their edges.
    pub fn spans(&self, other: ShardId) -> impl Iterator<Item = &Span> {
        self.chunks.iter().flatten().filter(move |span| span.other == other)
    }

    /// The stored form: the number of chunks, and for each its number of spans and then their other shard, first edge,
    /// number of edges and number of rows, all as varints.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        put_version(&mut out, SHARD);
        varint::put(&mut out, self.chunks.len() as u64);
        for spans in &self.chunks {
            varint::put(&mut out, spans.len() as u64);
            for Span { other, edges, rows, .. } in spans {
                for number in [other.0.into(), edges.start, edges.end - edges.start, rows.len() as u64] {
                    varint::put(&mut out, number);
                }
            }
        }
        out
    }

    /// The inverse of [`encode`](Self::encode).
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader::of_blob(bytes, SHARD)?;
        let mut index = Self::default();
        for _ in 0..reader.count(bytes.len())? {
            let mut spans = Vec::new();
            let mut rows_left = ROWS_A_CHUNK;
            for _ in 0..reader.count(ROWS_A_CHUNK)? {
                let other = ShardId(reader.count(u32::MAX as usize)? as u32);
                let first = reader.count(isize::MAX as usize)? as u64;
                let edges = reader.count(rows_left)? as u64;
                let rows = reader.count(rows_left)?;
                rows_left -= rows;
                spans.push((other, first..first + edges, rows));
            }
            index.push(spans);
        }
        reader.finish().map(|()| index)
    }
}

/// One edge column of one chunk, as it is stored.
pub fn encode_edge_column(column: &Column) -> Vec<u8> {
    let mut out = Vec::new();
    put_version(&mut out, SHARD);
    column.compress_into(&mut out);
    out
}

/// The same without compression, for a chunk that is not stored.
pub fn encode_plain_edge_column(column: &Column) -> Vec<u8> {
    let mut out = Vec::with_capacity(column.memory());
    put_version(&mut out, SHARD);
    column.put_uncompressed(&mut out);
    out
}

/// The inverse of [`encode_edge_column`], for a column of this `kind` in a chunk of so many `rows`.
pub fn decode_edge_column(bytes: &[u8], kind: Kind, rows: usize) -> Result<Column, Malformed> {
    Column::decompress(kind, rows, Reader::of_blob(bytes, SHARD)?.rest)
        .map_err(|_| Malformed::Invalid("an edge column is corrupt"))
}

/// A chunk's starts, as they are stored. The first row of a span is always one.
pub fn encode_starts(starts: &Bitmap) -> Vec<u8> {
    encode_edge_column(&Column::Bool(starts.as_arrow().clone().into()))
}

/// The inverse of [`encode_starts`], for a chunk of so many `rows`.
pub fn decode_starts(bytes: &[u8], rows: usize) -> Result<Bitmap, Malformed> {
    match decode_edge_column(bytes, Kind::Bool, rows)? {
        Column::Bool(starts) => Ok(starts.values().clone().into()),
        _ => unreachable!("a column is decoded as the kind that is asked for"),
    }
}
