//! Which of its input's *origins* each row of a snapshot came from. An origin is some files, and only a later load reads this.
//!
//! Like the [rows](super::rows), the origins of a block are stored with its holder, in the order of its edges. If edge columns
//! are kept, a shard's first pieces are of the same rows as its chunks. Otherwise an edge has a row for each origin that gives it.

use phantom_runtime::varint;
use phantom_runtime::version::SHARD;

use crate::columns::Column;
use crate::graph::codec::{Malformed, Reader, ensure, put_version};
use crate::graph::packed;
use crate::graph::rows::ROWS_A_CHUNK;
use crate::graph::shard::ShardId;

/// One piece of a shard's origins.
#[derive(Clone, Debug, PartialEq)]
pub enum Origins {
    /// Those of some rows of the blocks that it holds.
    Rows(RowOrigins),
    /// Those of some self-loops without edge columns, with their ids. No block has them, but their vertices exist for as long as they do.
    Loops(Vec<u32>, Column),
}

/// The origins of up to [`ROWS_A_CHUNK`] rows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RowOrigins {
    /// For each run of rows of one block: its other shard, the edge of its first row, and its number of rows.
    pub spans: Vec<(ShardId, u64, usize)>,
    /// By row.
    pub origins: Vec<u32>,
    /// The rows that are of the same edge as the one before in their span, ascending.
    pub repeats: Vec<u32>,
}

impl Origins {
    /// The stored form: the origins, packed, and the spans. Then come the steps between the repeats or, with no span, the ids.
    pub fn encode(&self) -> Vec<u8> {
        let (Self::Rows(RowOrigins { origins, .. }) | Self::Loops(origins, _)) = self;
        let mut out = Vec::new();
        put_version(&mut out, SHARD);
        put_list(&mut out, origins);
        match self {
            Self::Rows(RowOrigins { spans, repeats, .. }) => {
                varint::put(&mut out, spans.len() as u64);
                for &(other, first_edge, rows) in spans {
                    [other.0.into(), first_edge, rows as u64]
                        .into_iter()
                        .for_each(|it| varint::put(&mut out, it));
                }
                let before = std::iter::once(&0).chain(repeats);
                put_list(
                    &mut out,
                    &Vec::from_iter(repeats.iter().zip(before).map(|(row, before)| row - before)),
                );
            }
            Self::Loops(_, ids) => {
                varint::put(&mut out, 0);
                ids.encode_into(&mut out);
            }
        }
        out
    }

    /// The inverse of [`encode`](Self::encode).
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader::of_blob(bytes, SHARD)?;
        let origins = read_list(&mut reader)?;
        let mut spans = Vec::new();
        for _ in 0..reader.count(origins.len())? {
            let other = ShardId(reader.count(u32::MAX as usize)? as u32);
            spans.push((other, reader.count(isize::MAX as usize)? as u64, reader.count(ROWS_A_CHUNK)?));
        }
        if spans.is_empty() {
            let ids = Column::decode(reader.rest).ok().filter(|ids| ids.len() == origins.len());
            return Ok(Self::Loops(origins, ids.ok_or(Malformed::Invalid("self-loops lack their ids"))?));
        }
        ensure(
            spans.iter().map(|&(.., rows)| rows).sum::<usize>() == origins.len(),
            "rows lack their origins",
        )?;
        let mut repeats = read_list(&mut reader)?;
        let mut row = 0u32;
        for step in &mut repeats {
            row = row.saturating_add(*step);
            ensure(*step > 0 && (row as usize) < origins.len(), "a repeat is of no row")?;
            *step = row;
        }
        reader.finish().map(|()| Self::Rows(RowOrigins { spans, origins, repeats }))
    }
}

fn put_list(out: &mut Vec<u8>, words: &[u32]) {
    varint::put(out, words.len() as u64);
    packed::put(out, words);
}

fn read_list(reader: &mut Reader) -> Result<Vec<u32>, Malformed> {
    let count = reader.count(u32::MAX as usize)?;
    packed::read(reader, count)
}
