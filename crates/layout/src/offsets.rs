//! Where each row of an adjacency list starts: four bytes a row, for any number of entries.
//!
//! A row stores only the low 32 bits of its offset. A short list of *anchors* has the whole offset of one row in about
//! every 2^32 entries, and a row's offset is the first at or after its anchor's that has those low bits. A node with
//! fewer than 2^32 entries has no anchors, and pays one branch that always goes the same way.

use std::ops::Range;

use phantom_runtime::{Pages, prefetch};

/// The low bits of an offset. Unit tests use fewer, so that small graphs need anchors.
///
/// It must hold the length of any one row. A row's entries are distinct and at most [`MAX_IDS`](crate::MAX_IDS).
#[cfg(not(test))]
pub(crate) type ShortOffset = u32;
#[cfg(test)]
pub(crate) type ShortOffset = u16;

#[derive(Clone, Copy, Default)]
struct Anchor {
    row: usize,
    offset: usize,
}

/// Lays rows end to end, and afterwards turns their short offsets back into whole ones.
#[derive(Default)]
pub(crate) struct Anchors {
    /// By ascending row. Row 0, at offset 0, is left out.
    anchors: Vec<Anchor>,
    /// The row that comes next, and where it starts.
    next: Anchor,
    /// The offset of the last anchor.
    base: usize,
}

impl Anchors {
    /// Appends a row, and returns the short offset of its start.
    #[inline]
    pub fn push_row(&mut self, length: ShortOffset) -> ShortOffset {
        let start = self.next;
        self.next = Anchor { row: start.row + 1, offset: start.offset + length as usize };
        if self.next.offset - self.base > ShortOffset::MAX as usize {
            self.anchors.push(start);
            self.base = start.offset;
        }
        start.offset as ShortOffset
    }

    /// The length of all rows so far.
    pub fn total(&self) -> usize {
        self.next.offset
    }

    /// The whole of a `short` offset that lies anywhere from the start of `row` to its end.
    #[inline]
    pub fn widen(&self, row: usize, short: ShortOffset) -> usize {
        if self.anchors.is_empty() { short as usize } else { self.widen_from_anchor(row, short) }
    }

    #[inline(never)]
    fn widen_from_anchor(&self, row: usize, short: ShortOffset) -> usize {
        let earlier = &self.anchors[..self.anchors.partition_point(|anchor| anchor.row <= row)];
        let base = earlier.last().map_or(0, |anchor| anchor.offset);
        base + short.wrapping_sub(base as ShortOffset) as usize
    }
}

/// The start of every row, and then the end of the last.
pub(crate) struct Offsets {
    short: Pages<ShortOffset>,
    anchors: Anchors,
}

impl Offsets {
    /// The offsets of `rows` rows that have the given lengths.
    pub fn from_lengths(rows: usize, lengths: impl Iterator<Item = ShortOffset>) -> Self {
        let mut short = Pages::zeroed(rows + 1);
        let mut anchors = Anchors::default();
        for (start, length) in short.iter_mut().zip(lengths) {
            *start = anchors.push_row(length);
        }
        short[rows] = anchors.total() as ShortOffset;
        Self { short, anchors }
    }

    pub fn rows(&self) -> usize {
        self.short.len() - 1
    }

    /// Where a row starts, which is where the one before it ends.
    #[inline]
    pub fn start(&self, row: usize) -> usize {
        self.anchors.widen(row, self.short[row])
    }

    /// Where each of some rows ends.
    #[inline]
    pub fn ends(&self, rows: Range<usize>) -> impl Iterator<Item = usize> {
        let mut end = self.start(rows.start);
        self.short[rows.start + 1..=rows.end].iter().map(move |&short| {
            end += short.wrapping_sub(end as ShortOffset) as usize;
            end
        })
    }

    #[inline]
    pub fn prefetch(&self, row: usize) {
        prefetch(&self.short, row);
    }

    /// Its size in bytes.
    pub fn size(&self) -> usize {
        size_of_val(&*self.short)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_that_end_on_either_side_of_a_wrap_keep_their_offsets() {
        const MAX: ShortOffset = ShortOffset::MAX;
        const LENGTHS: [ShortOffset; 5] = [0, 1, MAX / 2 + 1, MAX - 1, MAX];
        const ROWS: u32 = 5;
        for choice in 0..LENGTHS.len().pow(ROWS) {
            let lengths = (0..ROWS).map(|row| LENGTHS[choice / LENGTHS.len().pow(row) % LENGTHS.len()]);
            let offsets = Offsets::from_lengths(ROWS as usize, lengths.clone());
            let mut expected = vec![0];
            for length in lengths {
                expected.push(expected[expected.len() - 1] + usize::from(length));
            }
            for first in 0..expected.len() {
                assert_eq!(offsets.start(first), expected[first]);
                assert_eq!(Vec::from_iter(offsets.ends(first..ROWS as usize)), expected[first + 1..]);
            }
        }
    }
}
