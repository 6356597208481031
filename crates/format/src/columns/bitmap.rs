//! One bit a row.

use std::ops::{BitAndAssign, BitOrAssign, Not};

use serde::{Deserialize, Serialize};

/// A set of rows. Bit `i` is `words[i / 64] >> (i % 64) & 1`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Bitmap {
    /// Exactly `len.div_ceil(64)` words; the bits past `len` are zero.
    pub words: Vec<u64>,
    /// The number of rows, set or not.
    pub len: usize,
}

impl Bitmap {
    /// `len` rows, none set.
    pub fn zeros(len: usize) -> Self {
        Self { words: vec![0; len.div_ceil(64)], len }
    }

    /// `len` rows, all set.
    pub fn ones(len: usize) -> Self {
        !Self::zeros(len)
    }

    /// The first `len` bits of `words`.
    pub fn from_words(mut words: Vec<u64>, len: usize) -> Self {
        words.resize(len.div_ceil(64), 0);
        if !len.is_multiple_of(64) {
            words[len / 64] &= (1 << (len % 64)) - 1;
        }
        Self { words, len }
    }

    /// The positions of the `values` that pass `test`. Whole words are built from arrays of a fixed size,
    /// which the compiler turns into vector instructions.
    pub fn matching<T: Copy>(values: &[T], test: impl Fn(T) -> bool) -> Self {
        let bit = |word: u64, (i, &value): (usize, &T)| word | u64::from(test(value)) << i;
        let (whole, rest) = values.as_chunks::<64>();
        let mut words: Vec<u64> = whole.iter().map(|chunk| chunk.iter().enumerate().fold(0, bit)).collect();
        if !rest.is_empty() {
            words.push(rest.iter().enumerate().fold(0, bit));
        }
        Self { words, len: values.len() }
    }

    /// Whether `row` is set.
    #[inline]
    pub fn get(&self, row: usize) -> bool {
        debug_assert!(row < self.len);
        self.words[row / 64] >> (row % 64) & 1 == 1
    }

    /// Sets `row`.
    #[inline]
    pub fn set(&mut self, row: usize) {
        debug_assert!(row < self.len);
        self.words[row / 64] |= 1 << (row % 64);
    }

    /// Clears `row`.
    #[inline]
    pub fn clear(&mut self, row: usize) {
        self.words[row / 64] &= !(1 << (row % 64));
    }

    /// Adds a row at the end.
    #[inline]
    pub fn push(&mut self, set: bool) {
        if self.len.is_multiple_of(64) {
            self.words.push(0);
        }
        self.words[self.len / 64] |= u64::from(set) << (self.len % 64);
        self.len += 1;
    }

    /// How many rows are set.
    pub fn count(&self) -> usize {
        self.words.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// The rows that are set, ascending.
    pub fn iter(&self) -> impl Iterator<Item = usize> + '_ {
        self.words.iter().enumerate().flat_map(|(i, &word)| {
            let mut rest = word;
            std::iter::from_fn(move || {
                let bit = (rest != 0).then(|| rest.trailing_zeros() as usize)?;
                rest &= rest - 1;
                Some(i * 64 + bit)
            })
        })
    }
}

impl Extend<bool> for Bitmap {
    fn extend<I: IntoIterator<Item = bool>>(&mut self, bits: I) {
        bits.into_iter().for_each(|bit| self.push(bit));
    }
}

impl FromIterator<bool> for Bitmap {
    fn from_iter<I: IntoIterator<Item = bool>>(bits: I) -> Self {
        let mut bitmap = Self::default();
        bitmap.extend(bits);
        bitmap
    }
}

impl Not for Bitmap {
    type Output = Self;

    fn not(mut self) -> Self {
        self.words.iter_mut().for_each(|word| *word = !*word);
        Self::from_words(self.words, self.len)
    }
}

impl BitAndAssign<&Self> for Bitmap {
    fn bitand_assign(&mut self, other: &Self) {
        assert_eq!(self.len, other.len);
        self.words.iter_mut().zip(&other.words).for_each(|(mine, theirs)| *mine &= theirs);
    }
}

impl BitOrAssign<&Self> for Bitmap {
    fn bitor_assign(&mut self, other: &Self) {
        assert_eq!(self.len, other.len);
        self.words.iter_mut().zip(&other.words).for_each(|(mine, theirs)| *mine |= theirs);
    }
}
