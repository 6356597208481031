//! The cursor that decodes every entry which is read from lists, and the sweep, which drives one across many rows.

use std::ops::{ControlFlow, Range};

use phantom_format::groups::{GROUP, WINDOW};

use crate::compress::{Frames, Sums};
use crate::entry::Entry;

/// The entries of one row or of a part of it, in ascending order. They can be read one by one, or faster in bulk.
///
/// Whichever way they are read, they have consecutive [positions](Self::positions).
#[derive(Clone, Copy)]
pub struct Cursor<'a>(pub(super) Sums<'a>);

impl Cursor<'_> {
    /// The positions of the entries that are left. The `i`-th entry that it gives from now on is at the `i`-th of them.
    #[inline(always)]
    pub fn positions(&self) -> Range<usize> {
        self.0.position..self.0.end
    }

    /// Whether all have been read.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.position == self.0.end
    }

    /// Reads up to eight entries with no branch, and repeats the last to make up the number. If none was left, they
    /// mean nothing, but are still entries that the lists could hold. Only those that it has moved past have a position.
    #[inline(always)]
    pub fn next_group(&mut self) -> [Entry; GROUP] {
        bytemuck::cast(self.0.next_group())
    }

    /// Moves entries to the start of `out`, and says how many. The last eight places are only overwritten.
    #[inline(always)]
    pub fn unpack(&mut self, out: &mut [Entry]) -> usize {
        let is_long = self.0.end - self.0.position > 96;
        self.0.unpack(bytemuck::cast_slice_mut(out), if is_long { 10 * WINDOW } else { 0 }, |_| 0)
    }
}

impl Iterator for Cursor<'_> {
    type Item = Entry;

    #[inline(always)]
    fn next(&mut self) -> Option<Entry> {
        self.0.next().map(Entry)
    }
}

/// Drives a cursor across consecutive rows, a chunk at a time, with no branch at the end of each.
pub struct Sweep<'a> {
    pub(super) offsets: &'a Frames,
    /// Those that have not been read to their end.
    pub(super) rows: Range<usize>,
    /// Only a sweep may move it, since it runs over the ends of rows.
    pub(super) cursor: Cursor<'a>,
    /// Whether the next entry is the first of its row.
    pub(super) is_at_row_start: bool,
}

impl Sweep<'_> {
    /// The most entries in a chunk: what a core's first cache holds with ease.
    pub const CHUNK: usize = 2048;

    /// Reads the next chunk into `entries`, which has room for a chunk and eight more. `ends` gets each row that has
    /// any of those entries, and where they end. Returns the positions of the entries and the number of rows, until
    /// none is left. A row's run starts where the one before it ends, so its positions are that slice of the chunk's.
    pub fn next_chunk(
        &mut self,
        entries: &mut [Entry],
        ends: &mut [(u32, u32); Sweep::CHUNK + 1],
    ) -> Option<(Range<usize>, usize)> {
        let Range { start, end } = self.cursor.positions();
        let len = (end - start).min(Self::CHUNK);
        if len == 0 {
            return None;
        }

        // A byte for each entry, which is 1 if it is the first of its row.
        let mut firsts = [0u8; Self::CHUNK + 2 * GROUP];
        firsts[0] = self.is_at_row_start.into();
        let mut row = self.rows.start;
        let mut rows = 0;
        let mut last = 0;
        let mut overshoot = 0;
        self.offsets.scan(row + 1..self.rows.end + 1, |row_ends| {
            for &end in row_ends {
                // No row is so long that this wraps around before the chunk is full.
                let end = end.wrapping_sub(start as u32) as usize;
                let kept = end.min(len);
                firsts[kept] = 1;
                ends[rows] = (row as u32, kept as u32);
                rows += usize::from(kept > last);
                last = kept;
                row += 1;
                if end >= len {
                    overshoot = end - len;
                    return ControlFlow::Break(());
                }
            }
            ControlFlow::Continue(())
        });
        self.is_at_row_start = overshoot == 0;
        self.rows.start = row - usize::from(overshoot > 0);

        let restarts = |first: usize| {
            let bytes =
                u64::from_le_bytes(firsts[first..first + GROUP].try_into().expect("that is eight bytes"));
            // This moves the lowest bit of each byte into the highest byte.
            (bytes.wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
        };
        // The processor's own prefetching loses track while the caller works on a chunk.
        const AHEAD: usize = 2048;
        self.cursor.0.unpack(bytemuck::cast_slice_mut(&mut entries[..len + GROUP]), AHEAD, restarts);
        Some((start..start + len, rows))
    }
}
