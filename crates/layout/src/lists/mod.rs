//! Adjacency lists in compressed sparse row form, and how they are cut into pieces for threads.
//!
//! Every entry has a *position*, counted from the first of the first row, so an array beside the lists can hold a value
//! for each edge. A row's first entry is stored whole, and each later one as its difference from the one before.
//! `part` packs rows in that form, and a [`Cursor`] gives their entries back and knows the position of each.
//!
//! The ways to read differ only in how they reach rows: [one](Lists::row), [scattered ones](Lists::for_rows) with their
//! loads overlapped, [the same](Lists::for_whole_rows) with all their bytes loaded ahead, or [consecutive ones](Lists::sweep).

mod cursor;
mod part;

use std::ops::Range;

use phantom_runtime::Workers;

pub use self::cursor::{Cursor, Sweep};
pub(crate) use self::part::Part;
use crate::compress::{Deltas, Frames};

/// How many scattered rows are looked up together.
const ROWS_AHEAD: usize = 32;

/// One sorted list of entries for each row, end to end. There may be more than 2^32 entries in all.
pub struct Lists {
    /// The position at which each row starts, and then the end of the last.
    offsets: Frames,
    deltas: Deltas,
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

impl Piece {
    /// Those of the positions of one of its rows that lie in it.
    #[inline]
    pub fn clip(&self, positions: Range<usize>) -> Range<usize> {
        positions.start.max(self.entries.start)..positions.end.min(self.entries.end)
    }
}

impl Lists {
    /// Lays the rows of some parts end to end.
    pub(crate) fn join(parts: Vec<Part>, workers: &Workers) -> Self {
        let (lengths, deltas) = parts.into_iter().map(|part| (part.lengths, part.deltas)).unzip();
        Self { offsets: Frames::prefix_sums(lengths, workers), deltas: Deltas::concatenate(deltas, workers) }
    }

    /// The number of rows.
    pub fn rows(&self) -> usize {
        self.offsets.len() - 1
    }

    /// The number of entries in all rows.
    #[expect(
        clippy::len_without_is_empty,
        reason = "it measures work, and nothing asks whether there is none"
    )]
    pub fn len(&self) -> usize {
        self.deltas.len()
    }

    /// The positions of the entries of a range of rows.
    #[inline]
    pub fn span(&self, rows: Range<usize>) -> Range<usize> {
        self.offsets.get(rows.start) as usize..self.offsets.get(rows.end) as usize
    }

    /// The positions of the entries of one row.
    #[inline(always)]
    pub fn positions(&self, row: usize) -> Range<usize> {
        let [start, end] = self.offsets.get_two(row);
        start as usize..end as usize
    }

    /// One row's entries.
    #[inline(always)]
    pub fn row(&self, row: usize) -> Cursor<'_> {
        let positions = self.positions(row);
        self.cursor(positions.start, positions)
    }

    /// The entries at some positions of the row that starts at `row_start`.
    #[inline(always)]
    fn cursor(&self, row_start: usize, Range { start, end }: Range<usize>) -> Cursor<'_> {
        let previous = if start == row_start { 0 } else { self.entry_before(row_start, start) };
        Cursor(self.deltas.sums(start, end, previous))
    }

    #[cold]
    fn entry_before(&self, row_start: usize, position: usize) -> u32 {
        self.deltas.sum_before(position).wrapping_sub(self.deltas.sum_before(row_start))
    }

    /// Calls `visit(i, entries)` with the entries of `row(items[i])`, for each item in order. `part` is given each row's
    /// positions, and says which of them to read. Starting in the middle of a row takes about a microsecond.
    ///
    /// Rows are mostly short and far apart, and reaching one takes several dependent loads. So each of those loads is
    /// made for many rows in a loop of its own, in which the processor overlaps them.
    #[inline]
    pub fn for_rows<'a, T>(
        &'a self,
        items: &[T],
        row: impl Fn(&T) -> usize,
        part: impl Fn(Range<usize>) -> Range<usize>,
        mut visit: impl FnMut(usize, Cursor<'a>),
    ) {
        if items.is_empty() {
            return;
        }
        let mut positions = [(0, 0); ROWS_AHEAD];
        let mut found = [[self.cursor(0, 0..0); ROWS_AHEAD]; 2];
        let mut waiting = 0..0;
        let rows_of = |turn: usize| items.iter().skip(turn * ROWS_AHEAD).take(ROWS_AHEAD).map(&row);
        // The last, empty batch is there to visit the one before it.
        for (turn, batch) in items.chunks(ROWS_AHEAD).chain([&[][..]]).enumerate() {
            rows_of(turn + 1).for_each(|row| self.offsets.prefetch(row));
            rows_of(turn + 2).for_each(|row| self.offsets.prefetch_header(row));
            for (item, positions) in batch.iter().zip(&mut positions) {
                let Range { start, end } = self.positions(row(item));
                self.deltas.prefetch_header(start);
                *positions = (start, end);
            }
            for (i, &entries) in waiting.clone().zip(&found[(turn + 1) % 2]) {
                visit(i, entries);
            }
            for (&(start, end), entries) in positions[..batch.len()].iter().zip(&mut found[turn % 2]) {
                *entries = self.cursor(start, part(start..end));
                entries.0.prefetch();
            }
            waiting = waiting.end..waiting.end + batch.len();
        }
    }

    /// Calls `visit(i, entries)` with the entries of `rows[i] - first`, for each row in order, for a caller that
    /// [unpacks](Cursor::unpack) all of each. The loads for later rows are made a step at a time between the visits.
    #[inline]
    pub fn for_whole_rows(&self, rows: &[u32], first: usize, mut visit: impl FnMut(usize, Cursor)) {
        const STEP: usize = 8;
        let row = |i: usize| rows.get(i).map(|&row| row as usize - first);
        let mut positions = [(0, 0); STEP];
        let mut found = [self.cursor(0, 0..0); STEP];
        let step = STEP.min(rows.len());
        let mut slot = 0;
        for i in 0..rows.len() + 3 * step {
            if i >= 3 * step {
                visit(i - 3 * step, found[slot]);
            }
            if row(i.wrapping_sub(2 * step)).is_some() {
                let (start, end) = positions[slot];
                found[slot] = self.cursor(start, start..end);
                found[slot].0.prefetch_all();
            }
            if let Some(row) = row(i.wrapping_sub(step)) {
                let Range { start, end } = self.positions(row);
                self.deltas.prefetch_header(start);
                positions[slot] = (start, end);
            }
            if let Some(row) = row(i) {
                self.offsets.prefetch(row);
            }
            if let Some(row) = row(i + step) {
                self.offsets.prefetch_header(row);
            }
            slot = if slot + 1 == step { 0 } else { slot + 1 };
        }
    }

    /// Reads all of a piece.
    pub fn sweep(&self, piece: &Piece) -> Sweep<'_> {
        let row_start = self.offsets.get(piece.rows.start) as usize;
        Sweep {
            offsets: &self.offsets,
            rows: piece.rows.clone(),
            cursor: self.cursor(row_start, piece.entries.clone()),
            is_at_row_start: false,
        }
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
        self.offsets_size() + self.deltas.size()
    }

    /// The part of that which says where rows start.
    pub(crate) fn offsets_size(&self) -> usize {
        self.offsets.size()
    }
}

#[cfg(test)]
mod tests;
