//! Adjacency lists in compressed sparse row form, and how they are cut into pieces for threads.

use std::ops::Range;

use crate::offsets::Offsets;
use crate::packed::{Entries, Packed};

/// One sorted list of entries for each row, end to end. There may be more than 2^32 entries in all.
pub struct Lists {
    pub(crate) offsets: Offsets,
    /// Every row's entries.
    pub entries: Packed,
}

/// A share of a [`Lists`] for one thread.
#[derive(Clone, Debug)]
pub struct Piece {
    /// Its rows.
    pub rows: Range<usize>,
    /// The positions of its entries.
    pub entries: Range<usize>,
    /// Whether it is part of a single row that other pieces share.
    pub partial: bool,
}

impl Lists {
    /// The number of rows.
    pub fn rows(&self) -> usize {
        self.offsets.rows()
    }

    /// The positions in [`entries`](Self::entries) of a range of rows.
    #[inline]
    pub fn span(&self, rows: Range<usize>) -> Range<usize> {
        self.offsets.start(rows.start)..self.offsets.start(rows.end)
    }

    /// One row's entries.
    #[inline]
    pub fn row(&self, row: usize) -> Entries<'_> {
        self.entries.range(self.span(row..row + 1))
    }

    /// Calls `visit(i, positions)` with the positions of the entries of `row(items[i])`, for each item in order.
    ///
    /// Rows are mostly short and far apart. So this is a pipeline, which prefetches one row's offset and an earlier
    /// row's entries while it visits a still earlier one.
    #[inline]
    pub fn for_rows<T>(
        &self,
        items: &[T],
        row: impl Fn(&T) -> usize,
        mut visit: impl FnMut(usize, Range<usize>),
    ) {
        const AHEAD: usize = 16;
        let span = |item| self.span(row(item)..row(item) + 1);
        for i in 0..items.len() + 2 * AHEAD {
            if let Some(item) = items.get(i) {
                self.offsets.prefetch(row(item));
            }
            if let Some(span) = items.get(i.wrapping_sub(AHEAD)).map(span) {
                self.entries.prefetch(span.start);
                // Even a short row may reach into the next cache line.
                self.entries.prefetch(span.end.min(span.start + 12));
            }
            if let Some(span) = items.get(i.wrapping_sub(2 * AHEAD)).map(span) {
                visit(i - 2 * AHEAD, span);
            }
        }
    }

    /// The number of entries in all rows.
    #[expect(
        clippy::len_without_is_empty,
        reason = "it measures work, and nothing asks whether there is none"
    )]
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Where each of a range of rows ends in [`entries`](Self::entries).
    #[inline]
    pub fn ends(&self, rows: Range<usize>) -> impl Iterator<Item = usize> {
        self.offsets.ends(rows)
    }

    /// The positions of the part of one row that lies in a piece.
    #[inline]
    pub fn span_in(&self, row: usize, piece: &Piece) -> Range<usize> {
        let span = self.span(row..row + 1);
        span.start.max(piece.entries.start)..span.end.min(piece.entries.end)
    }

    /// The part of one row that lies in a piece.
    #[inline]
    pub fn row_in(&self, row: usize, piece: &Piece) -> Entries<'_> {
        self.entries.range(self.span_in(row, piece))
    }

    /// All of `rows` as one piece.
    pub fn piece(&self, rows: Range<usize>) -> Piece {
        Piece { entries: self.span(rows.clone()), rows, partial: false }
    }

    /// Cuts `rows` into pieces of at most `weight` rows and entries. A hub's row becomes several.
    pub fn pieces(&self, rows: Range<usize>, weight: usize) -> Vec<Piece> {
        let mut pieces = Vec::new();
        for rows in self.cut(rows, weight) {
            let span = self.span(rows.clone());
            if span.len() <= weight {
                pieces.push(self.piece(rows));
            } else {
                let parts = span.clone().step_by(weight).map(|start| start..span.end.min(start + weight));
                pieces.extend(parts.map(|entries| Piece { rows: rows.clone(), entries, partial: true }));
            }
        }
        pieces
    }

    /// Cuts `rows` into ranges that are single rows, or else hold at most `weight` rows and entries.
    pub(crate) fn cut(&self, rows: Range<usize>, weight: usize) -> Vec<Range<usize>> {
        let mut ranges = Vec::new();
        let mut start = rows.start;
        while start < rows.end {
            // A binary search for the last end that keeps the range within the weight.
            let mut end = start + 1;
            for stride in (0..=weight.ilog2()).rev().map(|bit| 1 << bit) {
                let further = end + stride;
                if further <= rows.end && self.span(start..further).len() + (further - start) <= weight {
                    end = further;
                }
            }
            ranges.push(start..end);
            start = end;
        }
        ranges
    }

    /// Its size in bytes.
    pub(crate) fn size(&self) -> usize {
        self.offsets.size() + self.entries.size()
    }
}
