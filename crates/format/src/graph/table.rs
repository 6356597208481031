//! The stored form of the vertex table, which keeps the order of its input.
//!
//! Each *split* of the input is an object of its own. Its piece 0 is a [`SplitIndex`], and the others are [`Bundle`]s of
//! [`Slab`]s. None of those names a vertex, so snapshots can share them.
//!
//! What ties them to a snapshot is in its shards. Each split is [listed](encode_splits) by one shard, its *source*, which also
//! has the [destination](encode_destinations) of each row: the shard of that row's vertex. A shard's
//! [`Order`](crate::graph::Order) has its rows by source, and then as the source lists them.

use std::ops::Range;

use bytes::Bytes;
use phantom_runtime::varint;
use phantom_runtime::version::SHARD;

use crate::graph::codec::{Malformed, Reader, ensure, put_version};
use crate::graph::packed;

/// How many rows a piece of destinations has, unless it is a source's last.
pub const DESTINATIONS_A_PIECE: usize = 1 << 16;

/// Some consecutive rows of one column.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Slab {
    /// The column's number among the snapshot's properties.
    pub column: usize,
    /// How to read the bytes.
    pub form: Form,
    /// The rows.
    pub bytes: Bytes,
}

/// What a [`Slab`] holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// An encoded [`Column`](crate::columns::Column).
    Encoded = 0,
    /// A Parquet file of one column, with the input's own pages.
    Parquet = 1,
}

/// Slabs that are stored as one piece, so that small ones do not each cost a blob.
#[derive(Default)]
pub struct Bundle {
    bytes: Vec<u8>,
    columns: Range<usize>,
}

impl Bundle {
    /// Adds a slab. Those of one column must come in the order of their rows.
    pub fn add(&mut self, column: usize, form: Form, bytes: &[u8]) {
        if self.bytes.is_empty() {
            put_version(&mut self.bytes, SHARD);
            self.columns = column..column;
        }
        self.columns = self.columns.start.min(column)..self.columns.end.max(column + 1);
        varint::put(&mut self.bytes, column as u64);
        self.bytes.push(form as u8);
        varint::put(&mut self.bytes, bytes.len() as u64);
        self.bytes.extend_from_slice(bytes);
    }

    /// How many bytes it has.
    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    /// A range that has all its columns, and its stored form.
    pub fn finish(self) -> (Range<usize>, Vec<u8>) {
        (self.columns, self.bytes)
    }

    /// The slabs of one column in a stored bundle.
    pub fn slabs_of(column: usize, stored: &Bytes) -> Result<Vec<Slab>, Malformed> {
        let mut reader = Reader::of_blob(stored, SHARD)?;
        let mut slabs = Vec::new();
        while reader.remaining() > 0 {
            let is_wanted = reader.varint()? == column as u64;
            let form = match reader.byte()? {
                0 => Form::Encoded,
                1 => Form::Parquet,
                _ => return Err(Malformed::Invalid("a slab has an unknown form")),
            };
            let length = reader.count(stored.len())?;
            let bytes = reader.take(length)?;
            slabs.extend(is_wanted.then(|| Slab { column, form, bytes: stored.slice_ref(bytes) }));
        }
        Ok(slabs)
    }
}

/// What one split holds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SplitIndex {
    /// For each piece from 1 on, a range that has all its columns.
    pub bundles: Vec<Range<usize>>,
    /// All its rows in stretches: how many each has, and about the most bytes that one of them takes once it is decoded.
    pub widths: Vec<(u64, u32)>,
}

impl SplitIndex {
    /// The stored form.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        put_version(&mut out, SHARD);
        put_pairs(&mut out, self.bundles.iter().map(|columns| (columns.start as u64, columns.end as u64)));
        put_pairs(&mut out, self.widths.iter().map(|&(rows, width)| (rows, width.into())));
        out
    }

    /// The inverse of [`encode`](Self::encode).
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader::of_blob(bytes, SHARD)?;
        let bundles = read_pairs(&mut reader, |start, end| start as usize..end as usize)?;
        let widths = read_pairs(&mut reader, |rows, width| (rows, width as u32))?;
        reader.finish().map(|()| Self { bundles, widths })
    }
}

/// The stored form of a source's splits: the number of each, and how many rows it has.
pub fn encode_splits(splits: &[(usize, u64)]) -> Vec<u8> {
    let mut out = Vec::new();
    put_version(&mut out, SHARD);
    put_pairs(&mut out, splits.iter().map(|&(split, rows)| (split as u64, rows)));
    out
}

/// Adds a shard's *repeats* to that, if it has any: the rows that come to it for a vertex that has had one, from another table.
/// Each has its place among all rows that come, and its vertex's row in the order.
pub fn append_repeats(splits: &mut Vec<u8>, repeats: &[(u32, u32)]) {
    if !repeats.is_empty() {
        put_pairs(splits, repeats.iter().map(|&(place, row)| (place.into(), row.into())));
    }
}

/// The inverse of [`encode_splits`].
pub fn decode_splits(bytes: &[u8]) -> Result<Vec<(usize, u64)>, Malformed> {
    read_pairs(&mut Reader::of_blob(bytes, SHARD)?, |split, rows| (split as usize, rows))
}

/// The inverse of [`append_repeats`].
pub fn decode_repeats(bytes: &[u8]) -> Result<Vec<(u32, u32)>, Malformed> {
    let mut reader = Reader::of_blob(bytes, SHARD)?;
    read_pairs(&mut reader, |_, _| ())?;
    if reader.remaining() == 0 {
        return Ok(Vec::new());
    }
    let repeats = read_pairs(&mut reader, |place, row| (place as u32, row as u32))?;
    ensure(repeats.is_sorted(), "repeated rows are out of order")?;
    reader.finish().map(|()| repeats)
}

/// The stored form of the shards of up to [`DESTINATIONS_A_PIECE`] rows.
pub fn encode_destinations(shards: &[u32]) -> Vec<u8> {
    let mut out = Vec::new();
    put_version(&mut out, SHARD);
    varint::put(&mut out, shards.len() as u64);
    packed::put(&mut out, shards);
    out
}

/// The inverse of [`encode_destinations`].
pub fn decode_destinations(bytes: &[u8]) -> Result<Vec<u32>, Malformed> {
    let mut reader = Reader::of_blob(bytes, SHARD)?;
    let count = reader.count(DESTINATIONS_A_PIECE)?;
    let shards = packed::read(&mut reader, count)?;
    reader.finish().map(|()| shards)
}

fn put_pairs(out: &mut Vec<u8>, pairs: impl ExactSizeIterator<Item = (u64, u64)>) {
    varint::put(out, pairs.len() as u64);
    pairs.flat_map(<[u64; 2]>::from).for_each(|number| varint::put(out, number));
}

fn read_pairs<T>(reader: &mut Reader, join: impl Fn(u64, u64) -> T) -> Result<Vec<T>, Malformed> {
    let count = reader.count(reader.remaining())?;
    (0..count).map(|_| Ok(join(reader.varint()?, reader.varint()?))).collect()
}
