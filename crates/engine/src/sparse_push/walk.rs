//! Reading scattered rows as one stream, so that their entries can be tested many at a time.

use phantom_format::groups::GROUP;
use phantom_layout::{Cursor, Entry};

use crate::bits::{Bits, ones};
use crate::edge_map::sieve::group;

/// Entries that are collected before they are tested.
const CHUNK: usize = 1024;

/// Collects entries with a value for each, and hands them on 64 at a time.
pub(super) struct Walk<F: FnMut(Block)> {
    entries: [Entry; CHUNK + 64],
    values: [u32; CHUNK + 64],
    len: usize,
    visit: F,
}

/// Up to 64 entries. A mask of them has a bit for each.
#[derive(Clone, Copy)]
pub(super) struct Block<'a> {
    entries: &'a [Entry; 64],
    values: &'a [u32; 64],
    /// Those that there are.
    pub all: u64,
}

impl<F: FnMut(Block)> Walk<F> {
    #[inline]
    pub fn new(visit: F) -> Self {
        Self { entries: [Entry::default(); _], values: [0; _], len: 0, visit }
    }

    /// Adds some entries, all with the same value.
    #[inline]
    pub fn add(&mut self, mut entries: Cursor, value: u32) {
        while !entries.is_empty() {
            let count = entries.unpack(&mut self.entries[self.len..CHUNK + GROUP]);
            self.values[self.len..].as_chunks_mut().0[..count.div_ceil(GROUP)].fill([value; GROUP]);
            self.len += count;
            if self.len == CHUNK {
                self.flush();
            }
        }
    }

    /// Hands on what has been added.
    #[inline(never)]
    pub fn flush(&mut self) {
        let blocks = self.entries.as_chunks().0.iter().zip(self.values.as_chunks().0);
        for ((entries, values), first) in blocks.zip((0..self.len).step_by(64)) {
            (self.visit)(Block { entries, values, all: !u64::MAX.unbounded_shl((self.len - first) as u32) });
        }
        self.len = 0;
    }
}

impl Block<'_> {
    /// The entries that are in a set, without any that has a twin if `skip_mutual`. Those beyond the set may be either.
    #[inline]
    pub fn within(self, set: &Bits, skip_mutual: bool) -> u64 {
        let test = group::test(set, skip_mutual);
        u64::from_le_bytes(std::array::from_fn(|i| test(&self.entries.as_chunks().0[i]))) & self.all
    }

    /// The entries whose number is below a limit.
    #[inline]
    pub fn below(self, limit: usize) -> u64 {
        let below = |(bit, entry): (usize, &Entry)| u32::from((entry.number() as u32) < limit as u32) << bit;
        let half = |i: usize| {
            u64::from(self.entries.as_chunks::<32>().0[i].iter().enumerate().map(below).sum::<u32>())
        };
        (half(1) << 32 | half(0)) & self.all
    }

    /// The entries of a mask, with their values.
    #[inline]
    pub fn pick(self, mask: u64) -> impl Iterator<Item = (Entry, u32)> {
        ones(0, mask).map(move |bit| (self.entries[bit % 64], self.values[bit % 64]))
    }
}
