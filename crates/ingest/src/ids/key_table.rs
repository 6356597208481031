//! A hash table that numbers distinct keys in the order in which they are first seen, and keeps a count for each.
//!
//! A node's tables are far larger than its caches. With everything about a key in one cell, and keys looked up in
//! batches, the cache misses overlap; a general hash table takes them one at a time. The cells are in huge pages,
//! because a prefetch still waits for the TLB.

use std::hint::select_unpredictable;

use bytemuck::{Pod, Zeroable};
use phantom_runtime::{Pages, Workers, prefetch, prefetch_to_write};

/// How many keys ahead of the one in hand have their cells fetched from memory.
pub(super) const LOOKAHEAD: usize = 32;

/// A probe starts with a cache line, and looks at all of its cells at once.
const CELLS_A_LINE: usize = 4;

const FEWEST_CELLS: usize = 256;

/// Distinct keys, with linear probing. Its user must keep them fewer than 2^32.
///
/// Threads work on neighbouring tables of a list at once, so each table has cache lines of its own.
#[repr(align(128))]
pub struct KeyTable {
    pub(super) cells: Pages<KeyEntry>,
    len: usize,
}

/// What a table holds for one key.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct KeyEntry {
    pub key: i64,
    /// One more than the ordinal, so that a zeroed cell is vacant.
    arrival: u32,
    /// The sum of what was [added](Self::add), up to `u32::MAX`.
    pub count: u32,
}

impl KeyEntry {
    #[inline]
    pub fn add(&mut self, times: u32) {
        self.count = self.count.saturating_add(times);
    }

    /// How many distinct keys were seen before this one.
    #[inline]
    pub fn ordinal(&self) -> u32 {
        self.arrival - 1
    }

    #[inline]
    pub(super) fn is_vacant(&self) -> bool {
        self.arrival == 0
    }
}

impl Default for KeyTable {
    fn default() -> Self {
        Self { cells: vacant_cells(FEWEST_CELLS), len: 0 }
    }
}

/// The pages are made resident at once: a probe reads a cell before it writes it, which would fault twice.
fn vacant_cells(count: usize) -> Pages<KeyEntry> {
    Pages::resident(count, count, &Workers::inline())
}

impl KeyTable {
    /// So many tables, each of which need not grow until it has so many keys.
    pub fn several(tables: usize, keys: usize, workers: &Workers) -> Vec<Self> {
        let cells = (keys * 4).div_ceil(3).max(FEWEST_CELLS).next_multiple_of(CELLS_A_LINE);
        let tables = Vec::from_iter((0..tables).map(|_| Self { cells: Pages::unreached(cells), len: 0 }));
        tables.iter().for_each(|table| table.cells.share_huge_pages());
        // Threads that first touched one huge page together would each clear one.
        let together = tables.len().div_ceil(workers.threads()).max(1);
        workers.map(tables.chunks(together), |some| {
            some.iter().for_each(|table| table.cells.make_resident(cells, &Workers::inline()))
        });
        tables
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn memory(&self) -> usize {
        size_of_val(&self.cells[..])
    }

    /// The most keys that certainly fit in so much memory. A table takes the most just after it has grown.
    pub fn keys_within(memory: usize) -> usize {
        memory / size_of::<KeyEntry>() / 7 * 3
    }

    /// The same for a table that was made for them, and has not grown.
    pub fn planned_keys_within(memory: usize) -> usize {
        memory / size_of::<KeyEntry>() / 4 * 3
    }

    /// Adds those of `keys` that are new, and calls `visit(i, entry)` with the entry of each `keys[i]`.
    #[inline]
    pub fn add(&mut self, keys: &[i64], mut visit: impl FnMut(usize, &mut KeyEntry)) {
        for &key in keys.iter().take(LOOKAHEAD) {
            prefetch_to_write(&self.cells, self.first_cell(key));
        }
        for (i, &key) in keys.iter().enumerate() {
            if let Some(&later) = keys.get(i + LOOKAHEAD) {
                prefetch_to_write(&self.cells, self.first_cell(later));
            }
            let mut cell = self.probe(key, |known| known == key);
            if self.is_crowded() && self.cells[cell].is_vacant() {
                self.grow(|key| key);
                cell = self.probe(key, |known| known == key);
            }
            // Whether a key is new cannot be predicted, and a wrong guess would hold up the fetching.
            let entry = &mut self.cells[cell];
            self.len += usize::from(entry.is_vacant());
            entry.key = key;
            entry.arrival = select_unpredictable(entry.is_vacant(), self.len as u32, entry.arrival);
            visit(i, entry);
        }
    }

    /// Calls `visit(i, ordinal)` for each `keys[i]` that it has.
    pub fn find(&self, keys: &[i64], mut visit: impl FnMut(usize, u32)) {
        for (i, &key) in keys.iter().enumerate() {
            if let Some(&later) = keys.get(i + LOOKAHEAD) {
                prefetch(&self.cells, self.first_cell(later));
            }
            let entry = &self.cells[self.probe(key, |known| known == key)];
            if !entry.is_vacant() {
                visit(i, entry.ordinal());
            }
        }
    }

    /// The keys and their counts, each in order of ordinal.
    pub fn by_ordinal(&self) -> (Vec<i64>, Vec<u32>) {
        let mut keys = vec![0; self.len];
        let mut counts = vec![0; self.len];
        for entry in self.entries() {
            keys[entry.ordinal() as usize] = entry.key;
            counts[entry.ordinal() as usize] = entry.count;
        }
        (keys, counts)
    }

    pub fn add_counts(&mut self, by_ordinal: &[u32]) {
        for entry in self.cells.iter_mut().filter(|cell| !cell.is_vacant()) {
            entry.add(by_ordinal.get(entry.ordinal() as usize).copied().unwrap_or(0));
        }
    }

    /// Gives up the table, and lends `work` its entries where they are.
    pub fn with_entries<T>(mut self, work: impl FnOnce(&mut [KeyEntry]) -> T) -> T {
        let cells = &mut self.cells[..];
        let mut kept = 0;
        for cell in 0..cells.len() {
            cells[kept] = cells[cell];
            kept += usize::from(!cells[cell].is_vacant());
        }
        work(&mut cells[..kept])
    }

    /// The entries, in no particular order.
    pub fn entries(&self) -> impl Iterator<Item = KeyEntry> {
        self.cells.iter().copied().filter(|cell| !cell.is_vacant())
    }

    /// Where the probe for a key starts.
    #[inline]
    pub(super) fn first_cell(&self, key: i64) -> usize {
        let hash = (key as u64 ^ key as u64 >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((u128::from(hash) * self.cells.len() as u128) >> 64) as usize / CELLS_A_LINE * CELLS_A_LINE
    }

    /// The first cell from that of `hash_key` on that is vacant, or whose key `is_sought`. That must be quick to tell.
    #[inline]
    pub(super) fn probe(&self, hash_key: i64, is_sought: impl Fn(i64) -> bool) -> usize {
        self.probe_from(self.first_cell(hash_key), is_sought)
    }

    /// The same from any `cell` on, which may be just past the last.
    #[inline]
    pub(super) fn probe_from(&self, mut cell: usize, is_sought: impl Fn(i64) -> bool) -> usize {
        let (lines, _) = self.cells.as_chunks::<CELLS_A_LINE>();
        loop {
            let Some(line) = lines.get(cell / CELLS_A_LINE) else {
                cell = 0;
                continue;
            };
            let ends_probe = |entry: &KeyEntry| u32::from(entry.is_vacant() | is_sought(entry.key));
            let ending =
                line.iter().rfold(0, |bits, entry| bits << 1 | ends_probe(entry)) >> (cell % CELLS_A_LINE);
            if ending != 0 {
                return cell + ending.trailing_zeros() as usize;
            }
            cell = (cell + 1).next_multiple_of(CELLS_A_LINE);
        }
    }

    /// Whether it must grow before it takes another key.
    #[inline]
    pub(super) fn is_crowded(&self) -> bool {
        4 * self.len >= 3 * self.cells.len()
    }

    /// Gives a vacant cell a new key, and the next ordinal.
    #[inline]
    pub(super) fn occupy(&mut self, cell: usize, key: i64) {
        self.len += 1;
        self.cells[cell] = KeyEntry { key, arrival: self.len as u32, count: 0 };
    }

    /// `hash_key` gives that of a cell from its key.
    #[cold]
    pub(super) fn grow(&mut self, hash_key: impl Fn(i64) -> i64) {
        let larger = Self {
            cells: vacant_cells(self.cells.len() / CELLS_A_LINE * 7 / 4 * CELLS_A_LINE),
            len: self.len,
        };
        for entry in std::mem::replace(self, larger).entries() {
            let cell = self.probe(hash_key(entry.key), |_| false);
            self.cells[cell] = entry;
        }
    }
}
