//! A [`KeyTable`] of strings.
//!
//! The strings lie end to end, each after its length. In place of a key, a cell has some bits of its string's hash and where
//! the string is. A search therefore misses the caches twice, and both misses are begun well before they are needed.

use phantom_format::columns::Strings;
use phantom_runtime::{Pages, prefetch, prefetch_to_write};
use twox_hash::XxHash3_64;

use super::key_table::{KeyEntry, KeyTable, LOOKAHEAD};

/// The low bits of a cell's key are its string's offset. One shard's ids are far less than the terabyte that these reach.
const OFFSET_BITS: u32 = 40;
const LENGTH_BYTES: usize = size_of::<u32>();
const FEWEST_BYTES: usize = 4 << 10;

pub fn hash_key(string: &[u8]) -> i64 {
    XxHash3_64::oneshot(string) as i64
}

pub struct StringTable {
    pub(super) table: KeyTable,
    /// In order of ordinal.
    bytes: Pages<u8>,
    used: usize,
}

impl StringTable {
    /// It takes its cells from a `table` that is empty.
    pub fn new(table: KeyTable) -> Self {
        Self { table, bytes: Pages::zeroed(FEWEST_BYTES), used: 0 }
    }

    pub fn len(&self) -> usize {
        self.table.len()
    }

    pub fn memory(&self) -> usize {
        self.table.memory() + self.bytes.len()
    }

    pub fn string_bytes(&self) -> usize {
        self.used
    }

    /// As [`KeyTable::add`], for the strings that have these `hashes`.
    #[inline]
    pub fn add<'a>(
        &mut self,
        hashes: &[i64],
        string: impl Fn(usize) -> &'a [u8],
        mut visit: impl FnMut(usize, &mut KeyEntry),
    ) {
        let mut likely = [0; LOOKAHEAD];
        for (i, &hash) in hashes.iter().enumerate() {
            let mut cell = self.look_ahead(hashes, &string, i, &mut likely);
            if !self.holds(cell, string(i)) {
                cell = self.find_or_insert(hash, string(i));
            }
            visit(i, &mut self.table.cells[cell]);
        }
    }

    fn find_or_insert(&mut self, hash: i64, string: &[u8]) -> usize {
        let mut cell = self.probe(hash, string);
        if self.table.cells[cell].is_vacant() {
            if self.table.is_crowded() {
                let Self { table, bytes, .. } = self;
                table.grow(|key| hash_key(string_at(bytes, key)));
                cell = self.probe(hash, string);
            }
            let offset = self.push(string);
            self.table.occupy(cell, hash >> OFFSET_BITS << OFFSET_BITS | offset as i64);
        }
        cell
    }

    /// As [`KeyTable::find`].
    pub fn find<'a>(
        &self,
        hashes: &[i64],
        string: impl Fn(usize) -> &'a [u8],
        mut visit: impl FnMut(usize, u32),
    ) {
        let mut likely = [0; LOOKAHEAD];
        for (i, &hash) in hashes.iter().enumerate() {
            self.look_ahead(hashes, &string, i, &mut likely);
            let entry = &self.table.cells[self.probe(hash, string(i))];
            if !entry.is_vacant() {
                visit(i, entry.ordinal());
            }
        }
    }

    /// In order of ordinal.
    pub fn strings(&self) -> impl Iterator<Item = &[u8]> {
        strings_in(&self.bytes[..self.used])
    }

    /// The strings and their counts, each in order of ordinal.
    pub fn by_ordinal(self) -> (Strings, Vec<u32>) {
        let mut counts = vec![0; self.len()];
        self.table.entries().for_each(|entry| counts[entry.ordinal() as usize] = entry.count);
        drop(self.table);
        let mut strings = Strings::with_capacity(counts.len(), self.used - LENGTH_BYTES * counts.len());
        strings_in(&self.bytes[..self.used]).for_each(|string| strings.push(string));
        (strings, counts)
    }

    /// Fetches the cell of a string that is far ahead of number `i`, and the likely match of one that is half as far. It
    /// keeps the cells of such matches in `likely`, and returns that of number `i`. The table may have changed since.
    #[inline]
    fn look_ahead<'a>(
        &self,
        hashes: &[i64],
        string: impl Fn(usize) -> &'a [u8],
        i: usize,
        likely: &mut [usize; LOOKAHEAD],
    ) -> usize {
        let fetch_cell = |&hash: &i64| prefetch_to_write(&self.table.cells, self.table.first_cell(hash));
        if i == 0 {
            hashes.iter().take(2 * LOOKAHEAD).for_each(fetch_cell);
            for (i, (&hash, cell)) in hashes.iter().zip(&mut *likely).enumerate() {
                *cell = self.fetch_match(hash, string(i));
            }
        }
        let cell = likely[i % LOOKAHEAD];
        hashes.get(i + 2 * LOOKAHEAD).into_iter().for_each(fetch_cell);
        if let Some(&hash) = hashes.get(i + LOOKAHEAD) {
            likely[i % LOOKAHEAD] = self.fetch_match(hash, string(i + LOOKAHEAD));
        }
        cell
    }

    #[inline]
    fn fetch_match(&self, hash: i64, string: &[u8]) -> usize {
        let cell = self.table.probe(hash, |key| (key ^ hash) >> OFFSET_BITS == 0);
        let offset = offset_of(self.table.cells[cell].key);
        prefetch(&self.bytes, offset);
        prefetch(&self.bytes, offset + LENGTH_BYTES - 1 + string.len());
        prefetch(string, 0);
        prefetch(string, string.len().wrapping_sub(1));
        cell
    }

    #[inline]
    fn holds(&self, cell: usize, string: &[u8]) -> bool {
        let entry = &self.table.cells[cell];
        !entry.is_vacant() && string_at(&self.bytes, entry.key) == string
    }

    #[inline]
    fn probe(&self, hash: i64, string: &[u8]) -> usize {
        let has_hash = |key: i64| (key ^ hash) >> OFFSET_BITS == 0;
        let mut cell = self.table.probe(hash, has_hash);
        while !self.table.cells[cell].is_vacant() && !self.holds(cell, string) {
            cell = self.table.probe_from(cell + 1, has_hash);
        }
        cell
    }

    /// Returns the string's offset.
    fn push(&mut self, string: &[u8]) -> usize {
        let offset = self.used;
        self.used += LENGTH_BYTES + string.len();
        if self.used > self.bytes.len() {
            let mut larger = Pages::zeroed(self.used + self.used / 2);
            larger[..offset].copy_from_slice(&self.bytes[..offset]);
            self.bytes = larger;
        }
        let length = u32::try_from(string.len()).expect("no reader gives an id of gigabytes");
        let (length_bytes, rest) = self.bytes[offset..self.used].split_at_mut(LENGTH_BYTES);
        length_bytes.copy_from_slice(&length.to_le_bytes());
        rest.copy_from_slice(string);
        offset
    }
}

fn strings_in(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let string = (!bytes.is_empty()).then(|| string_at(bytes, 0))?;
        bytes = &bytes[LENGTH_BYTES + string.len()..];
        Some(string)
    })
}

#[inline]
fn offset_of(key: i64) -> usize {
    (key & ((1 << OFFSET_BITS) - 1)) as usize
}

#[inline]
fn string_at(bytes: &[u8], key: i64) -> &[u8] {
    let (length, rest) = bytes[offset_of(key)..].split_first_chunk().expect("a string follows its length");
    &rest[..u32::from_le_bytes(*length) as usize]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn strings_with_one_hash_stay_apart() {
        let strings = ["a", "b", "", "a", "ab", "b"].map(str::as_bytes);
        let mut table = StringTable::new(KeyTable::default());
        let mut ordinals = Vec::new();
        table.add(&[7; 6], |i| strings[i], |_, entry| ordinals.push(entry.ordinal()));
        assert_eq!(ordinals, [0, 1, 2, 0, 3, 1]);
        let mut found = Vec::new();
        table.find(&[7; 2], |i| [&b"c"[..], b"ab"][i], |row, ordinal| found.push((row, ordinal)));
        assert_eq!(found, [(1, 3)]);
    }
}
