//! Numbers distinct values in the order in which they are first seen.

use bytemuck::{Pod, Zeroable};
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use parking_lot::Mutex;
use phantom_format::columns::Strings;
use phantom_runtime::{Pages, Workers, prefetch};
use twox_hash::XxHash3_64;

/// How many keys ahead of the one in hand have their slots fetched from memory.
const LOOKAHEAD: usize = 16;

/// Distinct keys, in a table with linear probing.
///
/// A node's tables are far larger than its caches. With everything about a key in one slot, and keys looked
/// up in batches, the cache misses overlap; a general hash table takes them one at a time.
/// The slots are in huge pages, because a prefetch still waits for the TLB.
pub struct Keys {
    slots: Pages<Seen>,
    len: usize,
}

/// A key that has been seen.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Seen {
    pub key: i64,
    /// Counted from one, so that a zeroed slot is vacant.
    arrival: u32,
    /// The sum of what was [added](Self::add).
    pub count: u32,
}

impl Seen {
    #[inline]
    pub fn add(&mut self, times: u32) {
        self.count = self.count.saturating_add(times);
    }

    /// How many distinct keys were seen before it.
    #[inline]
    pub fn ordinal(&self) -> u32 {
        self.arrival - 1
    }

    #[inline]
    fn is_vacant(&self) -> bool {
        self.arrival == 0
    }
}

impl Default for Keys {
    fn default() -> Self {
        Self { slots: vacant(256), len: 0 }
    }
}

/// A probe reads a slot before it writes it, which is the costly way to first touch a page.
fn vacant(slots: usize) -> Pages<Seen> {
    Pages::resident(slots, slots, &Workers::inline())
}

impl Keys {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn memory(&self) -> usize {
        size_of_val(&self.slots[..])
    }

    /// Adds those of `keys` that are new, and calls `visit` with the position and the entry of each.
    #[inline]
    pub fn add(&mut self, keys: &[i64], mut visit: impl FnMut(usize, &mut Seen)) {
        keys.iter().take(LOOKAHEAD).for_each(|&key| prefetch(&self.slots, self.home(key)));
        for (position, &key) in keys.iter().enumerate() {
            if let Some(&later) = keys.get(position + LOOKAHEAD) {
                prefetch(&self.slots, self.home(later));
            }
            let mut at = self.probe(key);
            if self.slots[at].is_vacant() {
                if 4 * self.len >= 3 * self.slots.len() {
                    self.grow();
                    at = self.probe(key);
                }
                self.len += 1;
                self.slots[at] = Seen { key, arrival: self.len as u32, count: 0 };
            }
            visit(position, &mut self.slots[at]);
        }
    }

    /// The ordinals of those of `keys` that have been seen.
    pub fn find(&self, keys: &[i64]) -> impl Iterator<Item = Option<u32>> {
        keys.iter().enumerate().map(|(position, &key)| {
            if let Some(&later) = keys.get(position + LOOKAHEAD) {
                prefetch(&self.slots, self.home(later));
            }
            self.slots[self.probe(key)].arrival.checked_sub(1)
        })
    }

    /// The keys and their counts.
    pub fn by_ordinal(&self) -> (Vec<i64>, Vec<u32>) {
        let (mut keys, mut counts) = (vec![0; self.len], vec![0; self.len]);
        for seen in self.entries() {
            (keys[seen.ordinal() as usize], counts[seen.ordinal() as usize]) = (seen.key, seen.count);
        }
        (keys, counts)
    }

    /// The entries, in no particular order.
    pub fn entries(&self) -> impl Iterator<Item = Seen> {
        self.slots.iter().copied().filter(|slot| !slot.is_vacant())
    }

    #[inline]
    fn home(&self, key: i64) -> usize {
        let hash = (key as u64 ^ key as u64 >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((u128::from(hash) * self.slots.len() as u128) >> 64) as usize
    }

    /// The slot that holds `key`, or else the one that would.
    #[inline]
    fn probe(&self, key: i64) -> usize {
        let mut at = self.home(key);
        while self.slots[at].key != key && !self.slots[at].is_vacant() {
            at = if at + 1 == self.slots.len() { 0 } else { at + 1 };
        }
        at
    }

    #[cold]
    fn grow(&mut self) {
        let larger = Self { slots: vacant(self.slots.len() * 7 / 4), len: self.len };
        for slot in std::mem::replace(self, larger).entries() {
            let at = self.probe(slot.key);
            self.slots[at] = slot;
        }
    }
}

/// Tables that tasks use in turn, so that each need not grow one of its own.
#[derive(Default)]
pub struct SpareKeys(Mutex<Vec<Keys>>);

impl SpareKeys {
    /// Calls `task` with an empty table.
    pub fn lend<T>(&self, task: impl FnOnce(&mut Keys) -> T) -> T {
        let mut table = self.0.lock().pop().unwrap_or_default();
        let outcome = task(&mut table);
        if std::mem::take(&mut table.len) > 0 {
            table.slots.fill(Seen::zeroed());
        }
        self.0.lock().push(table);
        outcome
    }
}

/// Distinct strings, each with its ordinal.
#[derive(Default)]
pub struct Names {
    ordinals: HashTable<u32>,
    pub strings: Strings,
}

impl Names {
    pub fn add(&mut self, name: &[u8]) -> u32 {
        let string = |&ordinal: &u32| self.strings.get(ordinal as usize);
        let hash = XxHash3_64::oneshot;
        match self.ordinals.entry(hash(name), |known| string(known) == name, |known| hash(string(known))) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(slot) => {
                let ordinal = *slot.insert(self.strings.len() as u32).get();
                self.strings.push(name);
                ordinal
            }
        }
    }

    pub fn memory(&self) -> usize {
        self.ordinals.allocation_size() + self.strings.len() * 8 + self.strings.bytes().len()
    }
}
