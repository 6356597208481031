//! Pairs of numbers as the words of a [`Sorter`], in which edges and arcs travel.

use std::sync::Arc;

use phantom_bsp::{Result, Sorter, SorterMemory, SpillBuffer};

use crate::budget::Portion;
use crate::loader::{Loader, Rounds};

/// A sorter to which this node adds about so many `words`. Those that come to it wait in `bands`, for which see [`SorterMemory`].
pub async fn sorter<'a>(
    loader: &'a Loader,
    rounds: &mut Rounds,
    bins_a_shard: usize,
    words: u64,
    bands: Arc<SpillBuffer>,
    band_bits: Option<u32>,
) -> Result<Sorter<'a>> {
    let memory = SorterMemory {
        gathering: loader.budget.of(Portion::Small),
        sorting: loader.budget.of(Portion::Threads) / loader.workers.threads() / 2,
        bands,
        band_bits,
    };
    Sorter::new(rounds, &loader.shards, bins_a_shard, words, memory).await
}

/// Puts a *high* number above a *low* one, from the top of a word down. If the two need more than a word, the highest bits
/// choose one of several *parts* instead, each of which needs a bin of its own.
#[derive(Clone, Copy)]
pub struct WordFormat {
    part_bits: u32,
    high_shift: u32,
    low_shift: u32,
}

impl WordFormat {
    /// Each number has from 1 to 63 bits.
    pub fn new(high_bits: u32, low_bits: u32) -> Self {
        let low_shift = u64::BITS.saturating_sub(high_bits + low_bits);
        let part_bits = (high_bits + low_bits).saturating_sub(u64::BITS);
        Self { part_bits, high_shift: low_shift + low_bits, low_shift }
    }

    pub fn parts(self) -> usize {
        1 << self.part_bits
    }

    /// The part and the word.
    #[inline]
    pub fn pack(self, high: u64, low: u64) -> (u32, u64) {
        ((high >> (u64::BITS - self.high_shift)) as u32, high << self.high_shift | low << self.low_shift)
    }

    /// The high number and the low one.
    #[inline]
    pub fn unpack(self, part: usize, word: u64) -> (u64, u64) {
        let high = (part as u64) << (u64::BITS - self.high_shift) | word >> self.high_shift;
        (high, (word & ((1 << self.high_shift) - 1)) >> self.low_shift)
    }
}

/// How many bits the numbers below `count` need, and at least one.
pub fn bits_for(count: usize) -> u32 {
    count.next_power_of_two().ilog2().max(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pairs_keep_their_order_and_come_back_even_if_they_are_wider_than_a_word() {
        for (high_bits, low_bits) in [(1, 1), (20, 21), (33, 31), (34, 31), (43, 31), (25, 40)] {
            let format = WordFormat::new(high_bits, low_bits);
            let some = |bits: u32| [0, 1 << (bits - 1), (1 << bits) - 1];
            let mut pairs = some(high_bits).map(|high| some(low_bits).map(|low| (high, low))).concat();
            pairs.sort_unstable();
            let packed = Vec::from_iter(pairs.iter().map(|&(high, low)| format.pack(high, low)));
            assert!(packed.is_sorted() && packed[8].0 as usize == format.parts() - 1);
            assert!(packed.iter().map(|&(part, word)| format.unpack(part as usize, word)).eq(pairs));
        }
    }
}
