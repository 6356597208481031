//! Numbering the members of a set from zero, in order.

use phantom_runtime::prefetch;

/// A set of fewer than 2^32 members, which says in one read how many of them are below any number.
pub(crate) struct Ranks(Vec<Word>);

#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Word {
    bits: u64,
    /// The members of all earlier words.
    before: u32,
}

impl Ranks {
    /// The set whose bits these are.
    pub fn new(words: impl ExactSizeIterator<Item = u64>) -> Self {
        let mut count = 0;
        let word = |bits: u64| {
            count += bits.count_ones();
            Word { bits, before: count - bits.count_ones() }
        };
        Self(words.chain([0]).map(word).collect())
    }

    /// The [size](Self::size) of a set of numbers below `end`.
    pub fn size_for(end: usize) -> usize {
        (end.div_ceil(64) + 1) * size_of::<Word>()
    }

    /// Its bytes.
    pub fn size(&self) -> usize {
        size_of_val(&self.0[..])
    }

    /// How many members it has.
    pub fn count(&self) -> usize {
        self.0[self.0.len() - 1].before as usize
    }

    /// How many members are below a number, which may be the end of its words.
    #[inline(always)]
    pub fn below(&self, number: usize) -> usize {
        let Word { bits, before } = self.0[number / 64];
        (before + (bits & !(u64::MAX << (number % 64))).count_ones()) as usize
    }

    /// The same, if the number is a member.
    #[inline(always)]
    pub fn of(&self, number: usize) -> Option<usize> {
        (self.0[number / 64].bits >> (number % 64) & 1 == 1).then(|| self.below(number))
    }

    /// Starts loading what the others read.
    #[inline(always)]
    pub fn prefetch(&self, number: usize) {
        prefetch(&self.0, number / 64);
    }
}
