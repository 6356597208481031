//! Moving bits together and apart, a word at a time.

use super::Bitmap;

/// Those of a word's bits that a mask picks, moved together.
#[inline]
pub fn extract_bits(word: u64, mask: u64) -> u64 {
    #[cfg(target_feature = "bmi2")]
    // SAFETY: the build is for processors that have the instruction.
    return unsafe { std::arch::x86_64::_pext_u64(word, mask) };
    #[cfg(not(target_feature = "bmi2"))]
    (0..64).rev().filter(|bit| mask >> bit & 1 == 1).fold(0, |picked, bit| picked << 1 | word >> bit & 1)
}

/// A word's lowest bits, moved apart to the places that a mask picks.
#[inline]
pub(crate) fn deposit_bits(word: u64, mask: u64) -> u64 {
    #[cfg(target_feature = "bmi2")]
    // SAFETY: the build is for processors that have the instruction.
    return unsafe { std::arch::x86_64::_pdep_u64(word, mask) };
    #[cfg(not(target_feature = "bmi2"))]
    (0..64)
        .filter(|bit| mask >> bit & 1 == 1)
        .zip(0..)
        .fold(0, |spread, (to, from)| spread | (word >> from & 1) << to)
}

/// Makes a [`Bitmap`] of some bits of each of a series of words.
#[derive(Default)]
pub struct BitPacker {
    words: Vec<u64>,
    pending: u128,
    pending_bits: u32,
}

impl BitPacker {
    /// Appends those of a word's bits that a mask picks.
    #[inline]
    pub fn push(&mut self, word: u64, mask: u64) {
        self.pending |= u128::from(extract_bits(word, mask)) << self.pending_bits;
        self.pending_bits += mask.count_ones();
        if self.pending_bits >= 64 {
            self.words.push(self.pending as u64);
            self.pending >>= 64;
            self.pending_bits -= 64;
        }
    }

    /// All that have been appended.
    pub fn finish(mut self) -> Bitmap {
        let len = 64 * self.words.len() + self.pending_bits as usize;
        self.words.push(self.pending as u64);
        Bitmap::from_words(self.words, len)
    }
}
