//! The two passes of the sort: pairs into buckets, and a band's buckets into rows.

use std::ops::Range;

use phantom_format::graph::{LinkBatch, Way};

use super::TASK;
use crate::entry::Entry;
use crate::runs::{SHORTEST_RUN, Shifts, first_index, magnitude, run_of};

/// The most bands of full length in a table. More would make a chunk's buckets too small to copy quickly.
const MAX_BANDS: usize = 128;

/// A row and an entry.
#[derive(Clone, Copy, Default, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, align(8))]
pub(super) struct Pair {
    /// The low 30 bits of the row's index, and then a bit for each side that the pair is on. No band has more rows.
    row: u32,
    entry: Entry,
}

/// How a table's pairs are bucketed: by band, and then by the run of the entry.
///
/// Hubs have the first rows, so the first bands are rows 0 and 1, then 2 and 3, 4 to 7 and so on. The later ones are equal.
#[derive(Clone, Copy)]
pub(super) struct Buckets {
    bands: usize,
    /// The logarithm of the longest band's rows.
    band_bits: u32,
    entry_runs: usize,
}

/// The rows of a table that one task sorts.
pub(super) struct Band {
    /// They lie in one run.
    pub indices: Range<u32>,
    /// One for each run of entries.
    buckets: Range<usize>,
}

impl Buckets {
    /// Buckets with at least `wanted_bands` bands, if the rows allow.
    pub fn new(row_runs: usize, entry_runs: usize, wanted_bands: usize) -> Self {
        let rows = first_index(row_runs.max(1));
        // A band takes memory for each of its rows, even the empty ones, and every thread may be sorting one.
        let wanted_bands = wanted_bands.max(rows as usize / TASK);
        let longest = (rows / wanted_bands.clamp(1, MAX_BANDS).next_power_of_two() as u32).max(SHORTEST_RUN);
        let band_bits = longest.ilog2();
        Self { bands: (band_bits - 1 + rows / longest) as usize, band_bits, entry_runs }
    }

    fn len(self) -> usize {
        self.bands * self.entry_runs
    }

    #[inline]
    fn bucket(self, index: u32, entry_run: u32) -> u32 {
        let band = magnitude(index).min(self.band_bits - 1) + (index >> self.band_bits);
        band * self.entry_runs as u32 + entry_run
    }

    pub fn bands(self) -> impl Iterator<Item = Band> {
        let start = move |band: usize| match (band as u32).checked_sub(self.band_bits) {
            None => (1 << band) & !1,
            Some(long_band) => (long_band + 1) << self.band_bits,
        };
        (0..self.bands).map(move |band| Band {
            indices: start(band)..start(band + 1),
            buckets: band * self.entry_runs..(band + 1) * self.entry_runs,
        })
    }
}

/// The pairs of one task of the first pass, as they were read.
pub(crate) struct Batch {
    buckets: Buckets,
    pairs: Vec<Pair>,
    bucket_of: Vec<u32>,
}

impl Batch {
    pub(super) fn new(buckets: Buckets, pairs: usize) -> Self {
        Self { buckets, pairs: Vec::with_capacity(pairs), bucket_of: Vec::with_capacity(pairs) }
    }

    /// Adds a pair for each link, whose entry is its column after `shifts`. `sides` turns its way into the sides that
    /// the pair is on, with a bit for each.
    #[inline]
    pub fn add_links(&mut self, links: LinkBatch, shifts: &Shifts, sides: impl Fn(u32) -> u32) {
        let buckets = self.buckets;
        let mut runs = [0; LinkBatch::MAX];
        runs.iter_mut().zip(links.columns).for_each(|(run, &column)| *run = run_of(column) as u32);
        self.bucket_of.extend(links.rows.iter().zip(&runs).map(|(&row, &run)| buckets.bucket(row, run)));
        for run in &mut runs[..links.rows.len()] {
            *run = shifts[*run as usize % shifts.len()];
        }
        let numbers = links.columns.iter().zip(&runs).map(|(column, &shift)| column.wrapping_add(shift));
        self.pairs.extend(links.rows.iter().zip(links.ways).zip(numbers).map(|((&row, &way), number)| {
            Pair { row: row << 2 | sides(way), entry: Entry::new(number as usize, way == Way::Both as u32) }
        }));
    }

    /// Adds a pair to one side. Entries that are added this way must come in order.
    #[inline]
    pub fn add(&mut self, side: usize, index: u32, entry: Entry) {
        self.bucket_of.push(self.buckets.bucket(index, 0));
        self.pairs.push(Pair { row: index << 2 | 1 << side, entry });
    }

    /// Moves the pairs into `room`, bucket by bucket.
    pub(super) fn into_chunk(self, stretch: usize, room: &mut [Pair]) -> Chunk<'_> {
        assert_eq!(self.pairs.len(), room.len(), "a source has as many pairs as it said");
        let bucket_of = &self.bucket_of;
        let mut starts = vec![0u32; self.buckets.len() + 1];
        let cursors = &mut starts[1..];
        for &bucket in bucket_of {
            cursors[bucket as usize] += 1;
        }
        let mut total = 0;
        for cursor in &mut *cursors {
            total += std::mem::replace(cursor, total);
        }
        // This moves each bucket's cursor on to its end, which is the start of the next.
        for (&bucket, &pair) in bucket_of.iter().zip(&self.pairs) {
            let cursor = &mut cursors[bucket as usize];
            room[*cursor as usize] = pair;
            *cursor += 1;
        }
        Chunk { stretch, starts, pairs: room }
    }
}

/// The pairs of one task of the first pass, in buckets.
pub(super) struct Chunk<'a> {
    stretch: usize,
    /// Where each bucket starts, and where the last one ends.
    starts: Vec<u32>,
    pairs: &'a [Pair],
}

impl Chunk<'_> {
    #[inline]
    fn pairs_in(&self, buckets: Range<usize>) -> &[Pair] {
        &self.pairs[self.starts[buckets.start] as usize..self.starts[buckets.end] as usize]
    }
}

/// The rows of one band, sorted. They are not yet packed.
pub(super) struct Rows {
    /// For each row and side, where its entries end. Each side's entries are in order of row.
    ends: Vec<[usize; 2]>,
    /// Those of the first side, and then those of the second.
    entries: Vec<Entry>,
    first_side: usize,
}

impl Band {
    /// Sorts the band's pairs into its first `rows` rows.
    pub fn gather(&self, rows: usize, chunks: &[Chunk]) -> Rows {
        let row_of = |pair: &Pair| (pair.row.wrapping_sub(self.indices.start << 2) >> 2) as usize;
        // One word counts both sides of a row.
        let mut lengths = vec![0u64; rows];
        for chunk in chunks {
            for pair in chunk.pairs_in(self.buckets.clone()) {
                lengths[row_of(pair)] += [0, 1, 1 << 32, 1 << 32 | 1][pair.row as usize % 4];
            }
        }
        let first_side = lengths.iter().map(|&both| both as u32 as usize).sum();
        let mut next = [0, first_side];
        let start = |both: u64| {
            let starts = next;
            next = [starts[0] + both as u32 as usize, starts[1] + (both >> 32) as usize];
            starts
        };
        let mut cursors = Vec::from_iter(lengths.into_iter().map(start));

        let mut entries = bytemuck::zeroed_vec(next[1]);
        for stretch in chunks.chunk_by(|a, b| a.stretch == b.stretch) {
            for bucket in self.buckets.clone() {
                for chunk in stretch {
                    for pair in chunk.pairs_in(bucket..bucket + 1) {
                        let cursors = &mut cursors[row_of(pair)];
                        let mut put = |side: usize| {
                            entries[cursors[side]] = pair.entry;
                            cursors[side] += 1;
                        };
                        put(pair.row as usize / 2 % 2);
                        if pair.row % 4 == 3 {
                            put(0);
                        }
                    }
                }
            }
        }
        Rows { ends: cursors, entries, first_side }
    }
}

impl Rows {
    /// The lengths of one side's first `rows` rows, and their entries.
    pub fn side(&self, side: usize, rows: usize) -> (Vec<u32>, &[Entry]) {
        let first = side * self.first_side;
        let mut start = first;
        let lengths = self.ends[..rows]
            .iter()
            .map(|ends| (ends[side] - std::mem::replace(&mut start, ends[side])) as u32);
        (lengths.collect(), &self.entries[first..start])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_of_many_rows_has_short_bands_even_if_it_has_no_pair() {
        let buckets = Buckets::new(run_of(4_000_000) + 1, 1, 0);
        assert!(buckets.bands().all(|band| band.indices.len() <= TASK));
    }
}
