//! A bit set that costs in proportion to its members when they are few.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use phantom_runtime::Workers;

use crate::cells::Words;

/// The bits that one word of the summary stands for.
pub(crate) const BLOCK: usize = 64 * 64;

/// Bits, and above them one bit for each word that may hold any, so that a scan skips 4,096 at a time.
pub(crate) struct Bits {
    words: Words,
    summary: Words,
}

impl Bits {
    pub fn new(len: usize) -> Self {
        Self::with_workers(len, &Workers::inline())
    }

    /// As [`new`](Self::new), with help in faulting its memory in.
    pub fn with_workers(len: usize, workers: &Workers) -> Self {
        Self {
            words: Words::zeroed(len.div_ceil(64), workers),
            summary: Words::zeroed(len.div_ceil(BLOCK), workers),
        }
    }

    pub fn size(&self) -> usize {
        self.words.len() * size_of::<u64>()
    }

    pub fn as_words(&self) -> &[AtomicU64] {
        &self.words
    }

    /// A test for membership that holds its slice in registers.
    #[inline]
    pub fn test(&self) -> impl Fn(usize) -> bool + Copy + '_ {
        let words = &*self.words;
        move |bit| words[bit / 64].load(Relaxed) >> (bit % 64) & 1 == 1
    }

    #[inline]
    pub fn contains(&self, bit: usize) -> bool {
        self.test()(bit)
    }

    /// As [`contains`](Self::contains), with a plain load that the compiler may move out of a loop. An atomic one would
    /// keep every other load in the loop too.
    ///
    /// # Safety
    /// The set must be of a pass that has lent this master to this thread.
    #[inline(always)]
    pub unsafe fn contains_lent(&self, master: usize) -> bool {
        // SAFETY: a pass's sets have a bit for every master, and only the thread to which a word's vertices are lent
        // writes that word.
        let word = unsafe { self.words.get_unchecked(master / 64).as_ptr().read() };
        word >> (master % 64) & 1 == 1
    }

    /// The word that holds a bit.
    #[inline]
    pub fn word(&self, bit: usize) -> u64 {
        self.words[bit / 64].load(Relaxed)
    }

    /// Adds a bit and says whether it is new. A second thread in the same word at once would lose bits.
    #[inline]
    pub fn insert(&self, bit: usize) -> bool {
        self.inserter()(bit)
    }

    /// As [`insert`](Self::insert), for a loop.
    #[inline]
    pub fn inserter(&self) -> impl Fn(usize) -> bool + '_ {
        let words = &*self.words;
        move |bit| {
            let word = &words[bit / 64];
            let mask = 1 << (bit % 64);
            let old = word.load(Relaxed);
            word.store(old | mask, Relaxed);
            if old == 0 {
                self.note(bit / 64);
            }
            old & mask == 0
        }
    }

    /// Removes a bit, with the same care as [`insert`](Self::insert).
    #[inline]
    pub fn remove(&self, bit: usize) {
        let word = &self.words[bit / 64];
        word.store(word.load(Relaxed) & !(1 << (bit % 64)), Relaxed);
    }

    /// Adds bits to one word, whatever other threads do.
    #[inline]
    pub fn merge_word(&self, word: usize, bits: u64) {
        if bits != 0 && self.words[word].load(Relaxed) & bits != bits {
            self.words[word].fetch_or(bits, Relaxed);
            self.note(word);
        }
    }

    /// Removes bits from the word that starts at bit `first`, whatever other threads do. Gives those that it had.
    #[inline]
    pub fn take_word(&self, first: usize, bits: u64) -> u64 {
        if self.word(first) & bits == 0 { 0 } else { self.words[first / 64].fetch_and(!bits, Relaxed) & bits }
    }

    /// Adds bits to the word that starts at bit `first`. A second thread in the same [`BLOCK`] at once would lose bits.
    #[inline]
    pub fn insert_word(&self, first: usize, bits: u64) {
        if bits != 0 {
            self.words[first / 64].store(self.word(first) | bits, Relaxed);
            let summary = &self.summary[first / BLOCK];
            summary.store(summary.load(Relaxed) | 1 << (first / 64 % 64), Relaxed);
        }
    }

    /// Removes bits from the word that starts at bit `first`, with the same care as [`insert`](Self::insert).
    #[inline]
    pub fn remove_word(&self, first: usize, bits: u64) {
        self.words[first / 64].store(self.word(first) & !bits, Relaxed);
    }

    /// As [`remove_word`](Self::remove_word), and if the word is then empty, later scans skip it. A second thread in the
    /// same [`BLOCK`] at once would lose bits.
    #[inline]
    pub fn remove_word_and_note(&self, first: usize, bits: u64) {
        self.remove_word(first, bits);
        let summary = &self.summary[first / BLOCK];
        summary
            .store(summary.load(Relaxed) & !(u64::from(self.word(first) == 0) << (first / 64 % 64)), Relaxed);
    }

    /// Takes over the bits of a set of the same length in some whole [`BLOCK`]s, which may lie beyond its end.
    pub fn copy_blocks(&self, other: &Self, bits: Range<usize>) {
        for block in bits.start / BLOCK..self.summary.len().min(bits.end / BLOCK) {
            let noted = other.summary(block);
            for word in ones(block * 64, noted | self.summary(block)) {
                self.words[word].store(other.words[word].load(Relaxed), Relaxed);
            }
            self.summary[block].store(noted, Relaxed);
        }
    }

    /// Empties a [`BLOCK`], with the same care as [`insert_word`](Self::insert_word).
    #[inline]
    pub fn clear_block(&self, block: usize) {
        if let noted @ 1.. = self.summary(block) {
            ones(block * 64, noted).for_each(|word| self.words[word].store(0, Relaxed));
            self.summary[block].store(0, Relaxed);
        }
    }

    /// Which words of a [`BLOCK`] may hold members.
    #[inline]
    pub fn summary(&self, block: usize) -> u64 {
        self.summary[block].load(Relaxed)
    }

    /// Adds mostly ascending bits, whatever other threads do.
    pub fn appender(&self) -> Appender<'_> {
        Appender { set: self, word: 0, bits: 0 }
    }

    #[inline]
    fn note(&self, word: usize) {
        let summary = &self.summary[word / 64];
        let mask = 1 << (word % 64);
        if summary.load(Relaxed) & mask == 0 {
            summary.fetch_or(mask, Relaxed);
        }
    }

    /// Each word with members in `range`: the number of its first bit, and those members.
    #[inline]
    pub fn words(&self, range: Range<usize>) -> impl Iterator<Item = (usize, u64)> + '_ {
        let words = range.start / 64..range.end.div_ceil(64);
        (words.start / 64..words.end.div_ceil(64))
            .flat_map(move |top| ones(top * 64, self.summary[top].load(Relaxed) & clip(top * 64, &words)))
            .map(move |word| (word * 64, self.words[word].load(Relaxed) & clip(word * 64, &range)))
            .filter(|&(_, bits)| bits != 0)
    }

    /// Visits the members in `range`, in order. `visit` may change the bit that it is given.
    #[inline]
    pub fn for_each(&self, range: Range<usize>, mut visit: impl FnMut(usize)) {
        for (first, bits) in self.words(range) {
            for bit in ones(first, bits) {
                visit(bit);
            }
        }
    }

    /// The members in `range`, in order.
    pub fn iter(&self, range: Range<usize>) -> impl Iterator<Item = usize> + '_ {
        self.words(range).flat_map(|(first, bits)| ones(first, bits))
    }

    pub fn any(&self, range: Range<usize>) -> bool {
        self.words(range).next().is_some()
    }

    /// How many members there are in `range`, or some number that is at least `enough` if there are more.
    pub fn count_up_to(&self, range: Range<usize>, enough: usize) -> usize {
        let mut count = 0;
        for (_, bits) in self.words(range) {
            count += bits.count_ones() as usize;
            if count >= enough {
                break;
            }
        }
        count
    }

    pub fn count(&self, range: Range<usize>) -> usize {
        self.words(range).map(|(_, bits)| bits.count_ones() as usize).sum()
    }

    /// Removes every member from `start` on, which is a multiple of 64.
    pub fn clear_from(&self, start: usize) {
        let words = start / 64..self.words.len();
        for (top, summary) in self.summary.iter().enumerate().skip(words.start / 64) {
            let noted = summary.load(Relaxed);
            if noted != 0 {
                let cleared = noted & clip(top * 64, &words);
                ones(top * 64, cleared).for_each(|word| self.words[word].store(0, Relaxed));
                summary.store(noted & !cleared, Relaxed);
            }
        }
    }
}

/// Collects a word's bits, and adds them to the set in one atomic step.
pub(crate) struct Appender<'a> {
    set: &'a Bits,
    word: usize,
    bits: u64,
}

impl Appender<'_> {
    #[inline]
    pub fn insert(&mut self, bit: usize) {
        if bit / 64 != self.word {
            self.set.merge_word(self.word, self.bits);
            self.word = bit / 64;
            self.bits = 0;
        }
        self.bits |= 1 << (bit % 64);
    }
}

impl Drop for Appender<'_> {
    fn drop(&mut self) {
        self.set.merge_word(self.word, self.bits);
    }
}

/// The set bits of a word whose first bit has the number `first`.
#[inline]
pub(crate) fn ones(first: usize, mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = (bits != 0).then(|| first + bits.trailing_zeros() as usize);
        bits &= bits.wrapping_sub(1);
        lowest
    })
}

/// Transposes a square of bits, by swapping ever smaller blocks across its diagonal.
#[inline]
pub(crate) fn transpose(rows: &mut [u64; 64]) {
    let mut low_halves = u64::from(u32::MAX);
    for size in [32, 16, 8, 4, 2, 1] {
        for pair in rows.chunks_exact_mut(2 * size) {
            let (upper, lower) = pair.split_at_mut(size);
            for (upper, lower) in upper.iter_mut().zip(lower) {
                let difference = (*upper >> size ^ *lower) & low_halves;
                *upper ^= difference << size;
                *lower ^= difference;
            }
        }
        low_halves ^= low_halves << (size / 2);
    }
}

/// The bits of a word whose first bit has the number `first` that lie in `range`.
#[inline]
pub(crate) fn clip(first: usize, range: &Range<usize>) -> u64 {
    let from = |bit: usize| u64::MAX.unbounded_shl(bit.saturating_sub(first).min(64) as u32);
    from(range.start) & !from(range.end)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn transposing_swaps_rows_with_columns(rows in prop::collection::vec(any::<u64>(), 64)) {
            let mut columns: [u64; 64] = rows[..].try_into().unwrap();
            transpose(&mut columns);
            prop_assert!((0..64 * 64).all(|i| rows[i / 64] >> (i % 64) & 1 == columns[i % 64] >> (i / 64) & 1));
        }

        #[test]
        fn a_range_yields_exactly_the_members_that_survive_a_clear(
            members in prop::collection::btree_set(0..20_000usize, 0..300),
            (start, end, kept_words) in (0..20_000usize, 0..=20_000usize, 0..313usize),
        ) {
            let set = Bits::new(20_000);
            members.iter().for_each(|&member| assert!(set.insert(member)));
            set.clear_from(kept_words * 64);
            let mut found = Vec::new();
            set.for_each(start..end, |member| found.push(member));
            let expected = members.into_iter().filter(|&m| (start..end).contains(&m) && m < kept_words * 64);
            prop_assert_eq!(found, expected.collect::<Vec<_>>());
        }
    }
}
