//! Numbers distinct strings in the order in which they are first seen.

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use phantom_format::columns::Strings;
use twox_hash::XxHash3_64;

/// Distinct strings, each stored once. Its user must keep them fewer than 2^32.
#[derive(Default)]
pub struct StringTable {
    ordinals: HashTable<u32>,
    /// By ordinal.
    pub strings: Strings,
}

impl StringTable {
    /// Adds a string if it is new, and returns its ordinal.
    pub fn add(&mut self, string: &[u8]) -> u32 {
        let string_of = |&ordinal: &u32| self.strings.get(ordinal as usize);
        let is_same = |known: &u32| string_of(known) == string;
        let rehash = |known: &u32| XxHash3_64::oneshot(string_of(known));
        match self.ordinals.entry(XxHash3_64::oneshot(string), is_same, rehash) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(vacant) => {
                let ordinal = self.strings.len() as u32;
                vacant.insert(ordinal);
                self.strings.push(string);
                ordinal
            }
        }
    }

    pub fn memory(&self) -> usize {
        self.ordinals.allocation_size() + self.strings.len() * size_of::<usize>() + self.strings.bytes().len()
    }
}
