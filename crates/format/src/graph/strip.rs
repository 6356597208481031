//! A stretch of a block that can be read by itself.
//!
//! A block can only be decoded from its start, and after placement a shard's block with itself holds most of its
//! edges. Checking a block reads all of it anyway, so the check notes where reading can resume. Threads can then share
//! one block, and know beforehand how much each piece holds.

use bytes::Bytes;

use crate::columns::bits::deposit_bits;
use crate::graph::block::{GROUP, Link, Way, pack_block};
use crate::graph::codec::{Malformed, Reader, ensure};
use crate::graph::cursor::{Cursor, LinkBatch};

/// The most links in a strip of a stored block.
const LINKS: usize = 512 * GROUP;

/// Consecutive links of a block that has been checked. It shares the block's bytes.
#[derive(Clone, Debug)]
pub struct Strip {
    /// From its first group to the end of the block.
    groups: Bytes,
    /// The row and the column of the link before its first.
    previous: (u32, u32),
    links: usize,
    is_transposed: bool,
    /// It is known only of a stored block.
    meets_diagonal: bool,
}

impl Strip {
    /// Packs links that are sorted and [collapsed](Link::collapse).
    pub fn pack(links: &[Link]) -> Self {
        let block = Bytes::from(pack_block(links));
        let (cursor, _) = Cursor::at_start(&block).expect("it was just packed");
        Self {
            groups: block.slice_ref(cursor.reader.rest),
            previous: cursor.previous,
            links: links.len(),
            is_transposed: false,
            meets_diagonal: false,
        }
    }

    /// Cuts a block into strips. It must decode, and its rows and columns must be below these bounds.
    pub(crate) fn split(block: &Bytes, rows: u32, columns: u32) -> Result<Vec<Self>, Malformed> {
        let (mut cursor, mut left) = Cursor::at_start(block)?;
        let mut strips = Vec::new();
        while left > 0 {
            let groups = block.slice_ref(cursor.reader.rest);
            let previous = cursor.previous;
            let links = left.min(LINKS);
            let mut in_range = true;
            let mut meets_diagonal = false;
            cursor.advance(links, false, |batch| {
                let largest = |indices: &[u32]| indices.iter().fold(0, |largest, &index| index.max(largest));
                in_range &= largest(batch.rows) < rows && largest(batch.columns) < columns;
                meets_diagonal |=
                    batch.rows.iter().zip(batch.columns).fold(false, |any, (a, b)| any | (a == b));
            })?;
            ensure(in_range, "a link names a vertex that its shard does not have")?;
            strips.push(Self { groups, previous, links, is_transposed: false, meets_diagonal });
            left -= links;
        }
        cursor.reader.finish().map(|()| strips)
    }

    /// The same links in the same order, each seen from its other end.
    pub fn transposed(self) -> Self {
        Self { is_transposed: !self.is_transposed, ..self }
    }

    /// The same with fewer edges. `kept` has a bit for each from the `first` on, in the order of their rows. A link is also
    /// left out unless its row is in one set and its column in another, where those are given.
    pub fn keeping(&self, kept: &[u64], first: usize, mut ends: [Option<&[u64]>; 2]) -> Self {
        if self.is_transposed {
            ends.reverse();
        }
        let word = |at: usize| kept.get(at).copied().map_or(0, u128::from);
        let is_in = |set: Option<&[u64]>, index: u32| {
            set.is_none_or(|set| set[index as usize / 64] >> (index % 64) & 1 == 1)
        };
        let mut links = Vec::new();
        let mut edge = first;
        Self { is_transposed: false, ..self.clone() }.visit(|batch| {
            let mut passing = [Link::default(); LinkBatch::MAX];
            let mut count = 0;
            for (group, ways) in batch.ways.chunks(32).enumerate() {
                // A way has a bit for each of its edges, in the order of their numbers.
                let ways = two_bits_each(ways);
                let mut left =
                    deposit_bits(((word(edge / 64 + 1) << 64 | word(edge / 64)) >> (edge % 64)) as u64, ways);
                edge += ways.count_ones() as usize;
                while left != 0 {
                    let shift = left.trailing_zeros() & !1;
                    let link = 32 * group + shift as usize / 2;
                    let (row, column) = (batch.rows[link], batch.columns[link]);
                    passing[count % LinkBatch::MAX] =
                        Link::new(row, column, Way::from_bits(left >> shift & 3));
                    count += usize::from(is_in(ends[0], row) & is_in(ends[1], column));
                    left &= !(3 << shift);
                }
            }
            links.extend_from_slice(&passing[..count]);
        });
        Self { is_transposed: self.is_transposed, ..Self::pack(&links) }
    }

    /// The same strip of a shard's own block without its self-loops, whose numbers it adds to `loops`. `edge` is the number of
    /// its first edge, and becomes that of the next strip's.
    pub(crate) fn without_loops(self, edge: &mut u64, loops: &mut Vec<u64>) -> Self {
        let earlier_loops = loops.len();
        self.visit(|batch| {
            for (row, column, way) in batch.iter() {
                if row == column {
                    loops.push(*edge);
                }
                *edge += 1 + u64::from(way == Way::Both);
            }
        });
        if loops.len() == earlier_loops {
            return self;
        }
        let mut links = Vec::with_capacity(self.links);
        self.visit(|batch| {
            let others = batch.iter().filter(|(row, column, _)| row != column);
            links.extend(others.map(|(row, column, way)| Link::new(row, column, way)));
        });
        Self::pack(&links)
    }

    /// Whether its links ascend, as they must to be packed again.
    pub(crate) fn is_in_order(&self) -> bool {
        let mut links = Vec::with_capacity(self.links);
        self.visit(|batch| links.extend(batch.iter().map(|(row, column, _)| (row, column))));
        links.is_sorted_by(|a, b| a < b)
    }

    /// Whether some link has the same index in its row and its column.
    pub(crate) fn meets_diagonal(&self) -> bool {
        self.meets_diagonal
    }

    /// The number of links.
    pub fn links(&self) -> usize {
        self.links
    }

    /// Calls `visit` with all of its links, in order.
    #[inline]
    pub fn visit(&self, visit: impl FnMut(LinkBatch)) {
        let mut cursor = Cursor { reader: Reader::new(&self.groups), previous: self.previous };
        cursor.advance(self.links, self.is_transposed, visit).expect("a strip is checked when it is made");
    }
}

/// Up to 32 numbers below 4 in one word, with the first lowest.
#[inline]
fn two_bits_each(numbers: &[u32]) -> u64 {
    let pack =
        |numbers: &[u32]| numbers.iter().zip(0..16).fold(0, |all, (number, at)| all | number << (2 * at));
    let [low, high] = match numbers.as_chunks::<16>() {
        // These lengths are known, so this is done in vectors.
        ([low, high], _) => [pack(low), pack(high)],
        _ => [pack(numbers), pack(numbers.get(16..).unwrap_or_default())],
    };
    u64::from(high) << 32 | u64::from(low)
}
