//! A bottom-up step for many lanes in one reading of the edges.
//!
//! A row is read a group of entries at a time, and left once every lane that wants it has found a sender. Whether it has
//! is too random for a branch, and the loads of many rows must overlap. So rows are read in rounds, each of which keeps
//! those that need another.

use phantom_format::groups::GROUP;
use phantom_layout::{Cursor, Entry, Layout, Piece};

use super::hop::Table;
use super::lane::Lane;
use crate::bits::{clip, ones, transpose};

/// The words of rows that go through the rounds together, which are one cache line of each lane's sets.
const WORDS: usize = 8;
const ROWS: usize = WORDS * 64;

/// The rows whose masks are being loaded while an earlier one's are used.
const ROWS_AHEAD: usize = 16;

/// For each proxy, a bit for each lane in whose frontier it is.
pub(super) trait Masks: Copy {
    fn load(self, proxy: usize) -> u64;
    fn store(self, proxy: usize, lanes: u64);
    fn prefetch(self, proxy: usize);
}

/// One thread's pull into a piece.
pub(super) struct Pull<'a> {
    pub layout: &'a Layout,
    pub lanes: &'a [&'a Lane],
    pub table: &'a Table<'a>,
    pub piece: &'a Piece,
    /// A bit for each lane that takes part.
    pub active: u64,
}

/// A row that has entries left, and lanes that have found no sender among the others.
#[derive(Clone, Copy)]
struct Reading<'a> {
    entries: Cursor<'a>,
    proxy: u32,
}

impl Pull<'_> {
    /// Says about how many entries it has read.
    #[inline(never)]
    pub fn run(&self, masks: impl Masks, mut found: impl FnMut(usize, usize, u64)) -> usize {
        let Table { lists, first_row, .. } = *self.table;
        let proxies = first_row + self.piece.rows.start..first_row + self.piece.rows.end;
        // Where distances do not count, a master that has been found is a sender at once. Hubs come first, so one
        // sweep then does the work of several levels.
        let spreads = |&lane: &usize| self.lanes[lane].hop == 0 && first_row == 0;
        let spreading = ones(0, self.active).filter(spreads).map(|lane| 1 << lane).sum();
        // By word and lane, the proxies that are wanted.
        let mut wanted = [[0; 64]; WORDS];
        // By word and proxy, the lanes that want it and have found no sender yet.
        let mut missing = [[0; 64]; WORDS];
        let mut rows = Vec::with_capacity(ROWS);
        let mut readings = vec![Reading { entries: lists.row(self.piece.rows.start), proxy: 0 }; ROWS];
        let mut groups = 0;
        for start in (proxies.start / ROWS * ROWS..proxies.end).step_by(ROWS) {
            let words = || (start..proxies.end).step_by(64).take(WORDS).enumerate();
            let mut unions = [0; WORDS];
            for lane in ones(0, self.active) {
                self.lanes[lane].prefetch_wanted(start + ROWS);
                for (word, first) in words() {
                    wanted[word][lane] = self.lanes[lane].wanted(self.layout, first);
                    unions[word] |= wanted[word][lane];
                }
            }
            rows.clear();
            for (word, first) in words() {
                unions[word] &= clip(first, &proxies);
                if unions[word] != 0 {
                    missing[word] = wanted[word];
                    by_proxy(&mut missing[word], self.lanes.len());
                    rows.extend(ones(first, unions[word]).map(|proxy| proxy as u32));
                }
            }

            let mut len = 0;
            let row = |&proxy: &u32| proxy as usize - first_row;
            lists.for_rows(
                &rows,
                row,
                |positions| self.piece.clip(positions),
                |i, entries| {
                    readings[len] = Reading { entries, proxy: rows[i] };
                    len += usize::from(!entries.is_empty());
                },
            );
            while len > 0 {
                groups += len;
                len = read_round(&mut readings[..len], bytemuck::cast_mut(&mut missing), masks, spreading);
            }

            for (word, first) in words().filter(|&(word, _)| unions[word] != 0) {
                by_lane(&mut missing[word], self.lanes.len());
                ones(0, self.active)
                    .for_each(|lane| found(lane, first, wanted[word][lane] & !missing[word][lane]));
            }
        }
        groups * GROUP
    }
}

/// Reads a group of each row. Moves those that need another to the front, and says how many they are.
#[inline(never)]
fn read_round(
    readings: &mut [Reading],
    missing: &mut [u64; ROWS],
    masks: impl Masks,
    spreading: u64,
) -> usize {
    let mut groups = [[Entry::default(); GROUP]; ROWS_AHEAD];
    let mut kept = 0;
    for next in 0..readings.len() + ROWS_AHEAD {
        let group = &mut groups[next % ROWS_AHEAD];
        if let Some(due) = next.checked_sub(ROWS_AHEAD) {
            let reading = readings[due];
            let proxy = reading.proxy as usize;
            let senders = group.iter().fold(0, |senders, entry| senders | masks.load(entry.number()));
            // Other threads read this mask's cache line, so it is written only if it changes.
            if let found @ 1.. = senders & missing[proxy % ROWS] & spreading {
                masks.store(proxy, masks.load(proxy) | found);
            }
            missing[proxy % ROWS] &= !senders;
            readings[kept] = reading;
            kept += usize::from((missing[proxy % ROWS] != 0) & !reading.entries.is_empty());
        }
        if let Some(reading) = readings.get_mut(next) {
            *group = reading.entries.next_group();
            group.iter().for_each(|entry| masks.prefetch(entry.number()));
        }
    }
    kept
}

/// Turns a word of proxies for each lane into a mask of lanes for each proxy.
#[inline]
fn by_proxy(square: &mut [u64; 64], lanes: usize) {
    match (lanes, square[0]) {
        (1, proxies) => *square = std::array::from_fn(|proxy| proxies >> proxy & 1),
        _ => transpose(square),
    }
}

/// The inverse of [`by_proxy`]. The words beyond the lanes' mean nothing.
#[inline]
pub(super) fn by_lane(square: &mut [u64; 64], lanes: usize) {
    match lanes {
        1 => square[0] = square.iter().zip(0..).fold(0, |proxies, (mask, proxy)| proxies | mask << proxy),
        _ => transpose(square),
    }
}
