//! The blobs that a shard is stored as, and how a property column is read back from them.
//!
//! Properties are read in chunks, whose rows are not in the order of the vertices. A shard's [`Order`] says where each
//! vertex's row is. Nodes make a column's chunks from the vertex table when it is first named. Up to version 2, shards stored them.

use phantom_runtime::varint;
use phantom_runtime::version::SHARD;
use serde::{Deserialize, Serialize};

use crate::columns::{Column, ColumnBuilder};
use crate::graph::codec::{Malformed, Reader, ensure, put_version};
use crate::graph::packed;
use crate::graph::shard::MAX_SHARD_VERTICES;

/// Pieces that are kept, repaired and removed together. Within a series, a shard's pieces are numbered from zero, with no
/// gaps. Another kind of piece is another series, which leaves these as they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Series {
    /// The keys and the string ids. They outlive the rest, for the sake of results.
    Ids = 0,
    /// The topology and the properties.
    Body = 1,
    /// The edge columns, if any are kept.
    Rows = 2,
    /// Which files the rows came from. No job needs that, so a snapshot is not lost with it.
    Origins = 3,
    /// The blocks of its own segment, if it inherits others.
    Blocks = 4,
}

impl Series {
    /// Every series.
    pub const ALL: [Self; 5] = [Self::Ids, Self::Body, Self::Rows, Self::Origins, Self::Blocks];
}

/// One blob of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Piece(pub u64);

impl Piece {
    /// The vertices' keys, for [`decode_keys`](crate::graph::decode_keys).
    pub const KEYS: Self = Self(0);
    /// The vertices' string ids, as an encoded [`Column`] in index order. It has no bytes if ids are integers.
    pub const IDS: Self = Self(1);
    /// The [`Topology`](crate::graph::Topology).
    pub const TOPOLOGY: Self = Self(2);
    /// The [`Edits`](crate::graph::Edits), which a snapshot that inherits segments stores in the place of that.
    pub const EDITS: Self = Self::TOPOLOGY;
    /// The [`Order`].
    pub const ORDER: Self = Self(3);
    const FIRST_CHUNK: u64 = 4;
    /// The [splits](crate::graph::decode_splits) whose source the shard is, unless it stores chunks.
    pub const SPLITS: Self = Self(4);
    /// From here on, the pieces of the body are made on demand. Their low bits number the chunk, and the others the column.
    const FIRST_RESHAPED: u64 = 1 << 47;
    const CHUNK_BITS: u32 = 28;
    /// The [`RowIndex`](crate::graph::RowIndex).
    pub const ROW_INDEX: Self = Self(1 << 48);
    const FIRST_ORIGINS: u64 = 1 << 49;
    /// The topology of such a snapshot's own segment.
    pub const BLOCKS: Self = Self(1 << 50);
    /// The topology of all its segments together, which a load makes for its layout and does not store.
    pub const MERGED: Self = Self(u64::MAX);

    /// Its series, and its number there.
    pub fn place(self) -> (Series, u64) {
        if self >= Self::BLOCKS {
            (Series::Blocks, self.0 - Self::BLOCKS.0)
        } else if self.0 >= Self::FIRST_ORIGINS {
            (Series::Origins, self.0 - Self::FIRST_ORIGINS)
        } else if self >= Self::ROW_INDEX {
            (Series::Rows, self.0 - Self::ROW_INDEX.0)
        } else if self >= Self::TOPOLOGY {
            (Series::Body, self.0 - Self::TOPOLOGY.0)
        } else {
            (Series::Ids, self.0)
        }
    }

    /// One piece of [`Origins`](crate::graph::Origins).
    pub fn origins(number: usize) -> Self {
        Self(Self::FIRST_ORIGINS + number as u64)
    }

    /// The [starts](crate::graph::decode_starts) of one chunk of rows, in a snapshot with so many edge `columns`.
    pub fn row_starts(chunk: usize, columns: usize) -> Self {
        Self(Self::ROW_INDEX.0 + 1 + (chunk * (columns + 1)) as u64)
    }

    /// One chunk of one of a snapshot's `columns` [edge columns](crate::graph::decode_edge_column).
    pub fn edge_column(chunk: usize, column: usize, columns: usize) -> Self {
        Self(Self::row_starts(chunk, columns).0 + 1 + column as u64)
    }

    /// The chunk of the piece with this `number` among the rows, and its column unless it is the starts. The index has neither.
    pub fn chunk_of_rows(number: u64, columns: usize) -> Option<(usize, Option<usize>)> {
        let number = number.checked_sub(1)? as usize;
        Some((number / (columns + 1), (number % (columns + 1)).checked_sub(1)))
    }

    /// One piece of the [destinations](crate::graph::decode_destinations) of the rows of its [splits](Self::SPLITS).
    pub fn destinations(number: usize) -> Self {
        Self(Self::SPLITS.0 + 1 + number as u64)
    }

    /// One chunk of a property column, which is an encoded [`Column`] and is not stored.
    pub fn reshaped(chunk: usize, column: usize) -> Self {
        Self(Self::FIRST_RESHAPED + ((column as u64) << Self::CHUNK_BITS) + chunk as u64)
    }

    /// The inverse of [`reshaped`](Self::reshaped), for the piece with this `number` in the body.
    pub fn reshaped_at(number: u64) -> Option<(usize, usize)> {
        let both = number.checked_sub(Self::FIRST_RESHAPED - Self::TOPOLOGY.0)? as usize;
        Some((both % (1 << Self::CHUNK_BITS), both >> Self::CHUNK_BITS))
    }

    /// The same as a [reshaped](Self::reshaped) chunk, in a shard that stores those of all its `columns`.
    pub fn chunk(chunk: usize, column: usize, columns: usize) -> Self {
        Self(Self::FIRST_CHUNK + (chunk * columns + column) as u64)
    }
}

/// Where each of a shard's vertices is in the chunks of its property columns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Order {
    /// The first row of each chunk, and then the number of rows.
    starts: Vec<u32>,
    /// Each vertex's row, by index. A vertex that is not in the vertex table has the row after the last.
    rows: Vec<u32>,
}

impl Order {
    /// The order of a shard whose chunks have the given `lengths`, and whose vertex `i` is row `rows[i]` of
    /// them all. A row past the end stands for NULL properties.
    pub fn new(lengths: &[u32], mut rows: Vec<u32>) -> Self {
        let mut starts = vec![0u32];
        let mut total = 0u32;
        for &length in lengths {
            total = total.saturating_add(length);
            starts.push(total);
        }
        for row in &mut rows {
            *row = total.min(*row);
        }
        Self { starts, rows }
    }

    /// How many rows each chunk has.
    pub fn lengths(&self) -> impl Iterator<Item = u32> {
        self.starts.windows(2).map(|ends| ends[1] - ends[0])
    }

    /// The chunk and the row in it that hold the properties of vertex `index`, if it has any.
    pub fn locate(&self, index: usize) -> Option<(usize, u32)> {
        let row = *self.rows.get(index)?;
        let after = self.starts.partition_point(|&start| start <= row);
        (after < self.starts.len()).then(|| (after - 1, row - self.starts[after - 1]))
    }

    /// For each chunk, the index of the vertex in each of its rows. One more list at the end has the vertices
    /// that have no properties.
    pub fn chunks(&self) -> Vec<Vec<u32>> {
        let mut by_row = vec![0; self.starts[self.starts.len() - 1] as usize];
        let mut without_properties = Vec::new();
        for (index, &row) in (0..).zip(&self.rows) {
            match by_row.get_mut(row as usize) {
                Some(slot) => *slot = index,
                None => without_properties.push(index),
            }
        }
        let chunks = self.starts.windows(2).map(|ends| by_row[ends[0] as usize..ends[1] as usize].to_vec());
        chunks.chain([without_properties]).collect()
    }

    /// The stored form.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        put_version(&mut out, SHARD);
        for words in [&self.lengths().collect(), &self.rows] {
            varint::put(&mut out, words.len() as u64);
            packed::put(&mut out, words);
        }
        out
    }

    /// The inverse of [`encode`](Self::encode).
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader::of_blob(bytes, SHARD)?;
        let order = Self::new(&read_words(&mut reader)?, read_words(&mut reader)?);
        reader.finish().map(|()| order)
    }

    /// Decodes only the [`lengths`](Self::lengths).
    pub fn decode_lengths(bytes: &[u8]) -> Result<Vec<u32>, Malformed> {
        read_words(&mut Reader::of_blob(bytes, SHARD)?)
    }
}

fn read_words(reader: &mut Reader) -> Result<Vec<u32>, Malformed> {
    let count = reader.count(MAX_SHARD_VERTICES as usize)?;
    packed::read(reader, count)
}

/// A property column in index order, from the bytes of a shard's order and then of the column's chunks.
pub fn read_column(pieces: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Result<Column, Malformed> {
    let mut pieces = pieces.into_iter();
    let mut next = || pieces.next().ok_or(Malformed::Invalid("a column lacks a piece"));
    let order = Order::decode(next()?.as_ref())?;
    let first = decode_column(next()?.as_ref())?;
    let mut arrived = ColumnBuilder::new(first.kind());
    arrived.append(&first);
    for chunk in pieces {
        let chunk = decode_column(chunk.as_ref())?;
        ensure(chunk.kind() == arrived.kind(), "a column's chunks differ in kind")?;
        arrived.append(&chunk);
    }
    let length = order.starts[order.starts.len() - 1];
    ensure(arrived.len() == length as usize, "a column is not as long as its order says")?;
    Ok(arrived.finish().take(order.rows.iter().map(|&row| (row < length).then_some(row))))
}

/// One chunk of a column, or a shard's [string ids](Piece::IDS).
pub fn decode_column(bytes: &[u8]) -> Result<Column, Malformed> {
    Column::decode(Reader::of_blob(bytes, SHARD)?.rest).map_err(|_| Malformed::Invalid("a column is corrupt"))
}
