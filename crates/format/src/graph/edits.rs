//! What a snapshot changes in the segments that it inherits.
//!
//! A *segment* is the blocks and rows that one load wrote, in the indices of that load's snapshot. A later snapshot lists it
//! as it is. Some of its rows are *dead* there, because their files have gone or changed. And a few of its vertices have
//! *moved* to lower indices, which vertices that vanished had left free. Both shards of a block store the same edits to it.

use phantom_runtime::varint;
use phantom_runtime::version::SHARD;

use crate::graph::block::Link;
use crate::graph::codec::{Malformed, Reader, ensure, put_version};
use crate::graph::shard::MAX_SHARD_VERTICES;

/// Dead edges are as good as random, so only Zstandard's entropy coder gains anything.
const LEVEL: i32 = 1;

/// Pairs of an old and a new index in one shard, ascending.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Moves(pub Vec<(u32, u32)>);

impl Moves {
    /// No lesser index has moved.
    #[inline]
    pub fn least(&self) -> u32 {
        self.0.first().map_or(u32::MAX, |&(old, _)| old)
    }

    /// Where the vertex is that had this index.
    #[inline]
    pub fn of(&self, index: u32) -> u32 {
        if index < self.least() {
            return index;
        }
        self.0.binary_search_by_key(&index, |&(old, _)| old).map_or(index, |place| self.0[place].1)
    }
}

/// The edits to one block of one segment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BlockEdits {
    /// A bit for each of its edges, which is set if none of its rows is alive. Zeros at the end may be left out.
    pub dead_edges: Vec<u64>,
    /// The dead rows of the other edges, numbered through the block, ascending. Only the holder of edge columns has them.
    pub dead_rows: Vec<u64>,
    /// Those of its links' rows, and those of their columns.
    pub moves: [Moves; 2],
}

impl BlockEdits {
    /// No lesser row, and no lesser column, has moved.
    pub(crate) fn least_moved(&self) -> [u32; 2] {
        self.moves.each_ref().map(Moves::least)
    }

    /// A stored link with the indices that its ends have now. Within one shard they may change places.
    pub(crate) fn moved(&self, link: Link, is_within_shard: bool) -> Link {
        let row = self.moves[0].of(link.row());
        let column = self.moves[1].of(link.column());
        match is_within_shard && column < row {
            true => Link::new(column, row, link.way().reversed()),
            false => Link::new(row, column, link.way()),
        }
    }

    fn put(&self, out: &mut Vec<u8>) {
        varint::put(out, self.dead_edges.len() as u64);
        out.extend(self.dead_edges.iter().flat_map(|word| word.to_le_bytes()));
        put_ascending(out, self.dead_rows.iter().copied());
        for Moves(moves) in &self.moves {
            put_ascending(out, moves.iter().map(|&(old, _)| old.into()));
            moves.iter().for_each(|&(_, new)| varint::put(out, new.into()));
        }
    }

    fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        let words = reader.count(reader.remaining())?;
        let dead_edges = reader.take(8 * words)?.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word));
        let dead_edges = dead_edges.collect();
        let dead_rows = read_ascending(reader)?;
        let mut read_moves = || {
            let old = read_ascending(reader)?;
            ensure(old.last() < Some(&MAX_SHARD_VERTICES.into()), "a vertex has moved from no index")?;
            let with_new = |old: u64| Ok((old as u32, reader.count(MAX_SHARD_VERTICES as usize - 1)? as u32));
            old.into_iter().map(with_new).collect::<Result<_, Malformed>>().map(Moves)
        };
        Ok(Self { dead_edges, dead_rows, moves: [read_moves()?, read_moves()?] })
    }
}

/// One shard's edits, by inherited segment and then by the block's other shard.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Edits(pub Vec<Vec<BlockEdits>>);

impl Edits {
    /// The stored form is a Zstandard frame. It has the number of segments, and for each its number of blocks and then
    /// their lists, each behind its length. Ascending numbers are stored as steps.
    pub fn encode(&self) -> Vec<u8> {
        let mut plain = Vec::new();
        varint::put(&mut plain, self.0.len() as u64);
        for blocks in &self.0 {
            varint::put(&mut plain, blocks.len() as u64);
            blocks.iter().for_each(|block| block.put(&mut plain));
        }
        let mut out = Vec::new();
        put_version(&mut out, SHARD);
        out.extend(zstd::bulk::compress(&plain, LEVEL).expect("the level is valid"));
        out
    }

    /// The inverse of [`encode`](Self::encode), for a snapshot that inherits so many `segments`.
    pub fn decode(bytes: &[u8], segments: usize) -> Result<Self, Malformed> {
        let plain = zstd::decode_all(Reader::of_blob(bytes, SHARD)?.rest);
        let plain = plain.map_err(|_| Malformed::Invalid("edits are corrupt"))?;
        let mut reader = Reader::new(&plain);
        ensure(reader.varint()? == segments as u64, "edits are of other segments")?;
        let read_segment = |_| {
            let blocks = reader.count(reader.remaining())?;
            (0..blocks).map(|_| BlockEdits::read(&mut reader)).collect()
        };
        let edits = Self((0..segments).map(read_segment).collect::<Result<_, _>>()?);
        reader.finish().map(|()| edits)
    }
}

fn put_ascending(out: &mut Vec<u8>, numbers: impl ExactSizeIterator<Item = u64>) {
    varint::put(out, numbers.len() as u64);
    let mut next = 0;
    for number in numbers {
        varint::put(out, number - next);
        next = number + 1;
    }
}

fn read_ascending(reader: &mut Reader) -> Result<Vec<u64>, Malformed> {
    let mut next = 0u64;
    let count = reader.count(reader.remaining())?;
    let read = |_| {
        next = next.saturating_add(reader.varint()?).saturating_add(1);
        Ok(next - 1)
    };
    (0..count).map(read).collect()
}
