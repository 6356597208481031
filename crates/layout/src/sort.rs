//! Sorts pairs of a row and an entry into [`Lists`], on all threads and in no more memory than the result.
//!
//! It is a counting sort that reads the pairs twice: once to count each row, and once to fill it. Rows are cut into
//! *bands*, each behind a lock. A thread sorts a batch of pairs by band and then visits the bands in turn. That costs
//! less than an atomic for each pair, which would also keep cache misses from overlapping.

use std::ops::Range;

use parking_lot::Mutex;
use phantom_runtime::{Pages, Workers};

use crate::lists::Lists;
use crate::offsets::{Anchors, Offsets, ShortOffset};
use crate::packed::{Entry, Packed};

/// How many pairs a thread sorts by band at once.
const BATCH: usize = 1 << 15;

/// Hubs have the first rows, so bands widen as rows grow: there are `1 << FINENESS` to each doubling.
const FINENESS: u32 = 3;
const BANDS: usize = 256;

/// About how many rows and entries one task puts in order.
const SORTED_A_TASK: usize = 1 << 16;

/// Pairs of a row and an entry, in pieces that can be read in parallel, any number of times.
pub(crate) trait Pairs: Sync {
    fn pieces(&self) -> usize;
    fn read(&self, piece: usize, visit: impl FnMut(usize, Entry));
}

/// A row, counted from the start of its band, and an entry.
type Pair = (u32, Entry);

/// One band's part of the lists while they are filled.
struct Band<'a> {
    first_row: usize,
    /// For each of its rows, where the next entry goes.
    cursors: &'a mut [ShortOffset],
    /// The offset of its first entry.
    first_entry: usize,
    entries: &'a mut [u8],
}

impl Lists {
    /// Sorts pairs into their rows. Entries' numbers are below `limit`.
    pub(crate) fn from_pairs(rows: usize, limit: usize, pairs: &impl Pairs, workers: &Workers) -> Self {
        let bands =
            Vec::from_iter((0..BANDS).map(|band| first_row(band).min(rows)..first_row(band + 1).min(rows)));
        let band_lengths = || bands.iter().map(Range::len);

        // Element `row + 1` is first the row's length, and then its start. Filling the row moves that on to its end,
        // which is the start of row `row + 1`, as the finished offsets need.
        let mut offsets = Pages::<ShortOffset>::zeroed(rows + 1);
        let lengths = divide(&mut offsets[1..], band_lengths()).collect();
        for_each_band(pairs, lengths, workers, |lengths, pairs| {
            for &(row, _) in pairs {
                lengths[row as usize] += 1;
            }
        });

        let mut anchors = Anchors::default();
        let mut spans = Vec::new();
        for band in &bands {
            let start = anchors.total();
            for length in &mut offsets[1..][band.clone()] {
                *length = anchors.push_row(*length);
            }
            spans.push(start..anchors.total());
        }

        let mut entries = Packed::zeroed(anchors.total(), limit);
        let width = entries.width;
        let cursors = divide(&mut offsets[1..], band_lengths());
        let bytes = divide(&mut entries.bytes, spans.iter().map(|span| span.len() * width));
        let targets = cursors.zip(bytes).enumerate().map(|(band, (cursors, entries))| Band {
            first_row: bands[band].start,
            cursors,
            first_entry: spans[band].start,
            entries,
        });
        let fill = [fill::<1>, fill::<2>, fill::<3>, fill::<4>][width - 1];
        for_each_band(pairs, targets.collect(), workers, |band, pairs| fill(band, &anchors, pairs));

        let mut lists = Self { offsets: Offsets::new(offsets, anchors), entries };
        lists.sort_each_row(workers);
        lists
    }

    /// Threads fill a row in any order. Sorting it makes a layout the same on every run, and its reads more local.
    fn sort_each_row(&mut self, workers: &Workers) {
        let tasks = self.cut(0..self.rows(), SORTED_A_TASK);
        let offsets = &self.offsets;
        let width = self.entries.width;
        let sizes = tasks.iter().map(|rows| (offsets.start(rows.end) - offsets.start(rows.start)) * width);
        let sort = [sort::<1>, sort::<2>, sort::<3>, sort::<4>][width - 1];
        workers.map(tasks.iter().zip(divide(&mut self.entries.bytes, sizes)), |(rows, bytes)| {
            sort(offsets, rows.clone(), bytes);
        });
    }
}

/// A row's band, and its place in that band. As in a floating-point number, the band is the exponent and the leading
/// digits of the row.
#[inline]
fn band_of(row: u32) -> (usize, u32) {
    let shift = (row | 1 << FINENESS).ilog2() - FINENESS;
    let band = (shift << FINENESS) + (row >> shift);
    // No band is that large; the remainder lets the compiler drop bounds checks.
    (band as usize % BANDS, row & ((1 << shift) - 1))
}

fn first_row(band: usize) -> usize {
    let shift = (band >> FINENESS).saturating_sub(1);
    (band - (shift << FINENESS)) << shift
}

/// Cuts `items` into consecutive parts of the given sizes.
fn divide<T>(mut items: &mut [T], sizes: impl Iterator<Item = usize>) -> impl Iterator<Item = &mut [T]> {
    sizes.map(move |size| items.split_off_mut(..size).expect("the parts lie within the whole"))
}

/// Calls `apply` with a band's target and some of its pairs, on many threads, until every band has had them all.
fn for_each_band<T: Send>(
    pairs: &impl Pairs,
    targets: Vec<T>,
    workers: &Workers,
    apply: impl Fn(&mut T, &[Pair]) + Sync,
) {
    let targets = Vec::from_iter(targets.into_iter().map(Mutex::new));
    workers.for_each(pairs.pieces(), |piece| {
        let mut batch = Vec::with_capacity(BATCH);
        pairs.read(piece, |row, entry| {
            if batch.len() == BATCH {
                apply_batch(&mut batch, &targets, &apply);
            }
            batch.push((row as u32, entry));
        });
        apply_batch(&mut batch, &targets, &apply);
    });
}

/// Empties a batch of whole rows and their entries into the targets of their bands.
fn apply_batch<T>(batch: &mut Vec<(u32, Entry)>, targets: &[Mutex<T>], apply: impl Fn(&mut T, &[Pair])) {
    let mut starts = [0u32; BANDS];
    for &(row, _) in &*batch {
        starts[band_of(row).0] += 1;
    }
    let mut total = 0;
    for start in &mut starts {
        total += std::mem::replace(start, total);
    }
    let mut ends = starts;
    let mut sorted = vec![(0, Entry(0)); batch.len()];
    for (row, entry) in batch.drain(..) {
        let (band, row) = band_of(row);
        sorted[ends[band] as usize] = (row, entry);
        ends[band] += 1;
    }

    // A band that another thread is in is left until last.
    let pairs_of = |band: usize| &sorted[starts[band] as usize..ends[band] as usize];
    let mut busy = Vec::new();
    for band in (0..BANDS).filter(|&band| !pairs_of(band).is_empty()) {
        match targets[band].try_lock() {
            Some(mut target) => apply(&mut target, pairs_of(band)),
            None => busy.push(band),
        }
    }
    for band in busy {
        apply(&mut targets[band].lock(), pairs_of(band));
    }
}

/// Puts each entry at its row's cursor.
fn fill<const WIDTH: usize>(band: &mut Band, anchors: &Anchors, pairs: &[Pair]) {
    let cells = band.entries.as_chunks_mut::<WIDTH>().0;
    for &(row, entry) in pairs {
        let cursor = &mut band.cursors[row as usize];
        let offset = anchors.widen(band.first_row + row as usize, *cursor);
        cells[offset - band.first_entry].copy_from_slice(&entry.0.to_le_bytes()[..WIDTH]);
        *cursor = cursor.wrapping_add(1);
    }
}

/// Sorts each of some rows, whose entries are `bytes`.
fn sort<const WIDTH: usize>(offsets: &Offsets, rows: Range<usize>, bytes: &mut [u8]) {
    let cells = bytes.as_chunks_mut::<WIDTH>().0;
    let unpack =
        |cell: &[u8; WIDTH]| u32::from_le_bytes(std::array::from_fn(|i| cell.get(i).copied().unwrap_or(0)));
    let mut entries = Vec::from_iter(cells.iter().map(unpack));
    let first = offsets.start(rows.start);
    let mut start = first;
    for end in offsets.ends(rows) {
        entries[start - first..end - first].sort_unstable();
        start = end;
    }
    for (cell, entry) in cells.iter_mut().zip(entries) {
        cell.copy_from_slice(&entry.to_le_bytes()[..WIDTH]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Pairs for Vec<Vec<(usize, Entry)>> {
        fn pieces(&self) -> usize {
            self.len()
        }

        fn read(&self, piece: usize, mut visit: impl FnMut(usize, Entry)) {
            self[piece].iter().for_each(|&(row, entry)| visit(row, entry));
        }
    }

    #[test]
    fn every_row_lies_in_its_band() {
        for row in (0..5000).chain((13..31).flat_map(|bit| [(1 << bit) - 1, 1 << bit, 3 << (bit - 1)])) {
            let (band, offset) = band_of(row);
            assert_eq!(first_row(band) + offset as usize, row as usize);
            assert!((row as usize) < first_row(band + 1));
        }
    }

    #[test]
    fn rows_get_their_entries_in_order_at_any_width() {
        const ROWS: usize = 1000;
        for limit in [100, 30_000, 1 << 20, 1 << 30] {
            let pair = |i: usize| ((i * 7919 % ROWS) >> (i % 8), Entry::new(i * 104_729 % limit, i % 3 == 1));
            let pieces: Vec<Vec<_>> =
                (0..5).map(|piece| (0..piece * BATCH / 2).map(pair).collect()).collect();
            let lists = Lists::from_pairs(ROWS, limit, &pieces, &Workers::new(3));
            let mut expected = pieces.concat();
            expected.sort();
            assert!((0..ROWS).flat_map(|row| lists.row(row).map(move |entry| (row, entry))).eq(expected));
        }
    }
}
