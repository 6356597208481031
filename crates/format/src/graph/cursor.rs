//! Reads a packed block, a few hundred links at a time.
//!
//! Links are handed on as one array for each field, so that both the decoding and what follows it can use vector
//! instructions.

use crate::graph::block::{GROUP, WINDOW, Way};
use crate::graph::codec::{Malformed, Reader, ensure};
use crate::graph::shard::INDEX_BITS;
use crate::groups::{self, Group};

/// Consecutive links of a block. The arrays are equally long, and hold at most [`MAX`](Self::MAX) links.
#[derive(Clone, Copy)]
pub struct LinkBatch<'a> {
    /// The index of each link's first vertex.
    pub rows: &'a [u32],
    /// The index of its second vertex.
    pub columns: &'a [u32],
    /// Its [`Way`] as a number, seen from the row.
    pub ways: &'a [u32],
}

impl LinkBatch<'_> {
    /// The most links in a batch.
    pub const MAX: usize = 8 * GROUP;

    /// Each link's row, column and way.
    #[inline]
    pub fn iter(self) -> impl Iterator<Item = (u32, u32, Way)> {
        let ways = self.ways.iter().map(|&way| Way::from_bits(way.into()));
        self.rows.iter().zip(self.columns).zip(ways).map(|((&row, &column), way)| (row, column, way))
    }
}

/// Calls `visit(row, column, way)` for each link of a packed block, in order. Whether the indices are in
/// range is for the caller to check.
pub fn visit_block(block: &[u8], mut visit: impl FnMut(u32, u32, Way)) -> Result<(), Malformed> {
    let (mut cursor, links) = Cursor::at_start(block)?;
    cursor
        .advance(links, false, |batch| batch.iter().for_each(|(row, column, way)| visit(row, column, way)))?;
    cursor.reader.finish()
}

/// A place between two groups of a block.
pub(crate) struct Cursor<'a> {
    pub reader: Reader<'a>,
    /// The row and the column of the link before.
    pub previous: (u32, u32),
}

/// The decoded links of one batch.
#[repr(align(32))]
struct Fields {
    rows: [u32; LinkBatch::MAX],
    columns: [u32; LinkBatch::MAX],
    ways: [u32; LinkBatch::MAX],
}

impl<'a> Cursor<'a> {
    /// The place before a block's first link, and how many links the block says that it has.
    pub fn at_start(block: &'a [u8]) -> Result<(Self, usize), Malformed> {
        let mut reader = Reader::new(block);
        let links = if block.is_empty() { 0 } else { reader.count(block.len() * GROUP)? };
        Ok((Self { reader, previous: (0, 0) }, links))
    }

    /// Visits the next `links` links, which must be whole groups unless they are the last. If `is_transposed`, each is
    /// seen from its column.
    #[inline]
    pub fn advance(
        &mut self,
        links: usize,
        is_transposed: bool,
        mut visit: impl FnMut(LinkBatch),
    ) -> Result<(), Malformed> {
        let mut fields = Fields { rows: [0; _], columns: [0; _], ways: [0; _] };
        for first in (0..links).step_by(LinkBatch::MAX) {
            let len = (links - first).min(LinkBatch::MAX);
            self.decode(len, is_transposed, &mut fields)?;
            let ends = [&fields.rows[..len], &fields.columns[..len]];
            let [rows, columns] = if is_transposed { [ends[1], ends[0]] } else { ends };
            visit(LinkBatch { rows, columns, ways: &fields.ways[..len] });
        }
        Ok(())
    }

    fn decode(&mut self, links: usize, reverse_ways: bool, fields: &mut Fields) -> Result<(), Malformed> {
        let mut rows = [self.previous.0; groups::GROUP];
        let mut columns = [self.previous.1; groups::GROUP];
        // Two bits for each stored value of the field. No block has the last one.
        let ways: u32 = if reverse_ways { 0b11_11_01_10 } else { 0b11_11_10_01 };
        let mut padded;
        for first in (0..links).step_by(GROUP) {
            let header = u32::from(self.reader.byte()?) | u32::from(self.reader.byte()?) << 8;
            let widths = Widths { way: header & 3, step: header >> 2 & 31, column: header >> 7 };
            ensure(
                widths.way <= 2 && widths.step.max(widths.column) <= INDEX_BITS,
                "a block's field is too wide",
            )?;
            let rest = self.reader.rest;
            let records = self.reader.take(((links - first).min(GROUP) * widths.total()).div_ceil(8))?;
            // Near the block's end a whole window is not left, so the group is copied into one.
            let window: &[u8; WINDOW] = match rest.first_chunk() {
                Some(window) => window,
                None => {
                    padded = [0; WINDOW];
                    padded[..records.len()].copy_from_slice(records);
                    &padded
                }
            };
            for eight in 0..GROUP / groups::GROUP {
                let [way, step, column] = widths.unpack(&window[eight * widths.total()..]);
                rows = groups::running_sums(step, 0, rows);
                columns = groups::running_sums(column, groups::nonzero(step), columns);
                let group = first / groups::GROUP + eight;
                fields.rows.as_chunks_mut().0[group] = rows;
                fields.columns.as_chunks_mut().0[group] = columns;
                fields.ways.as_chunks_mut().0[group] = way.map(|way| ways >> (2 * way % 32) & 3);
            }
        }
        self.previous = (fields.rows[links - 1], fields.columns[links - 1]);
        Ok(())
    }
}

/// The bits of each field of a group's links, lowest field first.
#[derive(Clone, Copy)]
struct Widths {
    way: u32,
    step: u32,
    column: u32,
}

impl Widths {
    #[inline]
    fn total(self) -> usize {
        (self.way + self.step + self.column) as usize
    }

    /// The three fields of the eight links that `bytes` starts with.
    #[inline(always)]
    fn unpack(self, bytes: &[u8]) -> [Group; 3] {
        let low = |bits: u32| (1u32 << bits) - 1;
        let column_shift = self.way + self.step;
        let (ways_and_steps, columns) = if self.total() <= u32::BITS as usize {
            let links =
                groups::unpack(bytes.first_chunk().expect("a window has room to spare"), self.total());
            (links, links.map(|link| link >> column_shift))
        } else {
            let links: [u64; groups::GROUP] = std::array::from_fn(|link| {
                let bit = link * self.total();
                u64::from_le_bytes(*bytes[bit / 8..].first_chunk().expect("a window has room to spare"))
                    >> (bit % 8)
            });
            (
                links.map(|link| link as u32),
                links.map(|link| (link >> column_shift) as u32 & low(self.column)),
            )
        };
        [
            ways_and_steps.map(|both| both & low(self.way)),
            ways_and_steps.map(|both| both >> self.way & low(self.step)),
            columns,
        ]
    }
}
