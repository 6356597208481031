//! The rows of a compact copy. They have a few entries each, so no loop over them branches where a row ends.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use phantom_format::groups::{self, GROUP};
use phantom_layout::{Entry, Lists, Sweep};
use phantom_runtime::prefetch;

use super::term;
use crate::cells::AHEAD;
use crate::ranks::Ranks;

/// Is set in the first entry of each row.
const FIRST: u32 = 1 << 31;

/// The indices of values, row after row. No row is empty.
pub(super) struct Rows(Box<[u32]>);

impl Rows {
    /// How many entries it has.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Gives each row the sum of its values.
    #[inline(never)]
    pub fn add_up(&self, values: &[AtomicU32], sums: &mut [f64]) {
        let mut row = usize::MAX;
        let mut sum = 0.0f64;
        self.for_each(values, |value, is_first| {
            row = row.wrapping_add(is_first as usize);
            // A product stays in the registers of floats, where masking the sum's bits would leave them twice.
            sum = sum
                .mul_add(f64::from_bits(1f64.to_bits() & u64::from(is_first).wrapping_sub(1)), term(value));
            sums[row] = sum;
        });
    }

    /// Adds one to an index's count for each entry that has it, whatever other threads do. The last count is of no use.
    pub fn count(&self, counts: &[AtomicU32]) {
        // Every thread would write that one all the time.
        let last = counts.last().map_or(std::ptr::null(), std::ptr::from_ref);
        self.for_each(counts, |count, _| {
            if !std::ptr::eq(count, last) {
                count.fetch_add(1, Relaxed);
            }
        });
    }

    #[inline(always)]
    fn for_each(&self, values: &[AtomicU32], mut visit: impl FnMut(&AtomicU32, u32)) {
        let load = |entry: &u32| prefetch(values, (entry & !FIRST) as usize);
        let mut visit = |entry: &u32| visit(&values[(entry & !FIRST) as usize], entry / FIRST);
        let (first, later) = self.0.split_at(AHEAD.min(self.len()));
        first.iter().for_each(load);
        for (entry, later) in self.0.iter().zip(later) {
            load(later);
            visit(entry);
        }
        self.0[later.len()..].iter().for_each(visit);
    }
}

/// Sorts some rows of the layout into lanes. A thread reuses it from block to block.
#[derive(Default)]
pub(super) struct Sorter {
    /// For each of the lists that were read.
    kept: [Kept; 2],
    /// The kept entries of both lists, row by row: each one's mark, and its lanes below those in which it is its row's first.
    marks: Vec<u32>,
    tags: Vec<u32>,
    of_lane: Vec<u32>,
    chunk: Vec<Entry>,
    chunk_ends: Vec<(u32, u32)>,
    chunk_lanes: Vec<u16>,
}

/// The entries that have a lane in common with their row.
#[derive(Default)]
struct Kept {
    /// Each one's mark and those lanes.
    entries: Vec<(u32, u16)>,
    /// By row.
    lengths: Vec<u32>,
}

impl Sorter {
    /// The most bytes that it takes for each entry that it reads.
    pub const ENTRY_BYTES: usize = 2 * (size_of::<(u32, u16)>() + 3 * size_of::<u32>());

    /// Reads the rows from `first_row` on of one or two lists, each with the mark of its entry 0. It is given the lanes of those
    /// rows, and of all marks. The last mark stands for zero, and a row gets it in each lane in which it has no entry.
    pub fn read(&mut self, lists: &[(&Lists, usize)], first_row: usize, of_rows: &[u16], lanes: &[u16]) {
        for (position, &(lists, first_mark)) in lists.iter().enumerate() {
            self.sift(position, lists, first_row, of_rows, first_mark, lanes);
        }
        let Self { kept, marks, tags, .. } = self;
        let kept = &kept[..lists.len()];
        marks.clear();
        tags.clear();
        let mut starts = [0; 2];
        for (row, &of_row) in of_rows.iter().enumerate().filter(|&(_, &lanes)| lanes != 0) {
            let mut seen = 0;
            let mut add = |mark: u32, lanes: u16| {
                marks.push(mark);
                tags.push(u32::from(lanes & !seen) << 16 | u32::from(lanes));
                seen |= lanes;
                seen
            };
            let mut unseen = of_row;
            for (Kept { entries, lengths }, start) in kept.iter().zip(&mut starts) {
                let entries = &entries[*start..][..lengths[row] as usize];
                entries.iter().for_each(|&(mark, lanes)| unseen = of_row & !add(mark, lanes));
                *start += entries.len();
            }
            add(lanes.len() as u32 - 1, unseen);
        }
        marks.resize(marks.len().next_multiple_of(GROUP), 0);
        tags.resize(marks.len(), 0);
    }

    fn sift(
        &mut self,
        position: usize,
        lists: &Lists,
        first_row: usize,
        of_rows: &[u16],
        first_mark: usize,
        lanes: &[u16],
    ) {
        let Self { kept, chunk, chunk_ends, chunk_lanes, .. } = self;
        let Kept { entries, lengths } = &mut kept[position];
        entries.clear();
        lengths.clear();
        lengths.resize(of_rows.len(), 0);
        chunk.resize(Sweep::CHUNK + GROUP, Entry::default());
        chunk_ends.resize(Sweep::CHUNK + 1, (0, 0));
        let chunk_ends = chunk_ends.first_chunk_mut().expect("there is room for a chunk's rows");
        let mut sweep = lists.sweep(&lists.piece(first_row..first_row + of_rows.len()));
        while let Some((positions, rows)) = sweep.next_chunk(chunk, chunk_ends) {
            // These reads are at random, and overlap only in a loop of their own.
            chunk_lanes.clear();
            chunk_lanes
                .extend(chunk[..positions.len()].iter().map(|entry| lanes[first_mark + entry.number()]));
            let mut len = entries.len();
            entries.resize(len + positions.len(), (0, 0));
            let mut start = 0;
            for &(row, end) in &chunk_ends[..rows] {
                let row = row as usize - first_row;
                let before = len;
                // Which entries stay is too random for a branch, so each is written and only those are counted.
                for at in start..end as usize {
                    let common = chunk_lanes[at] & of_rows[row];
                    entries[len] = ((first_mark + chunk[at].number()) as u32, common);
                    len += usize::from(common != 0);
                }
                lengths[row] += (len - before) as u32;
                start = end as usize;
            }
            entries.truncate(len);
        }
    }

    /// The rows that a lane has of those that were read, given the index of each of its marks.
    pub fn rows_of(&mut self, lane: usize, indices: &Ranks) -> Rows {
        let Self { marks, tags, of_lane, .. } = self;
        of_lane.resize(marks.len(), 0);
        let mut len = 0;
        for (marks, tags) in marks.as_chunks::<GROUP>().0.iter().zip(tags.as_chunks::<GROUP>().0) {
            let kept = groups::nonzero(tags.map(|tag| tag >> lane & 1));
            let entries = std::array::from_fn(|i| marks[i] | tags[i] << (15 - lane) & FIRST);
            of_lane[len..len + GROUP].copy_from_slice(&groups::keep(entries, kept));
            len += kept.count_ones() as usize;
        }
        let index = |(position, &entry): (usize, &u32)| {
            indices.prefetch((of_lane.get(position + AHEAD).unwrap_or(&0) & !FIRST) as usize);
            indices.below((entry & !FIRST) as usize) as u32 | entry & FIRST
        };
        Rows(of_lane[..len].iter().enumerate().map(index).collect())
    }
}
