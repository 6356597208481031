//! Lists in which most numbers are small and a few are large, such as degrees (patched frames: Zukowski and others, 2006).
//!
//! All have their low bits in one list. A bitmap says which have more, and the rest of those are in a second list.

use crate::error::{Error, Result};
use crate::frame::{Frame, FrameReader};

/// The width of the low bits is chosen by about so many of the numbers.
const SAMPLES: usize = 128;

impl Frame {
    /// Adds such a list.
    pub fn skewed(self, numbers: &[u32]) -> Self {
        let Some(low_bits) = best_low_bits(numbers) else {
            return self.value(0u32).numbers(numbers.iter().copied());
        };
        let lows = numbers.iter().map(|number| number & ((1 << low_bits) - 1));
        let mut highs = Vec::from_iter(numbers.iter().map(|number| number >> low_bits));
        self.value(low_bits).numbers(lows).mask_of_others(&mut highs, 0).numbers(highs.iter().copied())
    }

    /// Adds a bit for each of `numbers` that says whether it differs from the `usual` one, and keeps only those that do.
    pub fn mask_of_others(self, numbers: &mut Vec<u32>, usual: u32) -> Self {
        let mut masks = Vec::with_capacity(numbers.len() / 8 + 8);
        let mut kept = 0;
        for first in (0..numbers.len()).step_by(64) {
            let mut mask = 0u64;
            for (bit, &number) in numbers[first..].iter().take(64).enumerate() {
                mask |= u64::from(number != usual) << bit;
            }
            masks.extend(mask.to_le_bytes());
            while mask != 0 {
                numbers[kept] = numbers[first + mask.trailing_zeros() as usize];
                kept += 1;
                mask &= mask - 1;
            }
        }
        numbers.truncate(kept);
        self.bytes(&masks)
    }
}

/// How many low bits take the least room, unless one width for all takes less.
fn best_low_bits(numbers: &[u32]) -> Option<u32> {
    let width = |number: u32| (u32::BITS - number.leading_zeros()) as usize;
    let widest = width(numbers.iter().fold(0, |bits, number| bits | number));
    let mut by_width = [0; u32::BITS as usize + 1];
    let sample = numbers.iter().step_by(numbers.len() / SAMPLES + 1);
    let count = sample.len();
    sample.for_each(|&number| by_width[width(number)] += 1);
    let mut wider = 0;
    let sizes = (1..widest).rev().map(|low| {
        wider += by_width[low + 1];
        (count * (low + 1) + wider * (widest - low), low as u32)
    });
    sizes.min().filter(|&(bits, _)| bits < count * widest).map(|(_, low)| low)
}

impl FrameReader<'_> {
    /// Reads what [`Frame::skewed`] added, in place of whatever `numbers` held.
    pub fn skewed(&mut self, numbers: &mut Vec<u32>) -> Result<()> {
        let low_bits: u32 = self.value()?;
        numbers.clear();
        self.numbers_onto(numbers)?;
        if low_bits == 0 {
            return Ok(());
        }
        let read = |frame: &mut Self, highs: &mut Vec<u32>| frame.numbers_onto(highs).map(drop);
        self.patch(numbers, read, |number, high| *number |= high.wrapping_shl(low_bits))
    }

    /// Reads what [`Frame::mask_of_others`] added, and has `read` read the numbers that it kept. Then it calls `apply` with
    /// each of those, and the element of `target` in its place.
    #[inline]
    pub fn patch(
        &mut self,
        target: &mut [u32],
        read: impl FnOnce(&mut Self, &mut Vec<u32>) -> Result<()>,
        apply: impl Fn(&mut u32, u32),
    ) -> Result<()> {
        let (masks, _) = self.bytes()?.as_chunks();
        let mut others = Vec::new();
        read(self, &mut others)?;
        let mut others = others.into_iter();
        for (&mask, target) in masks.iter().zip(target.chunks_mut(64)) {
            let mut mask = u64::from_le_bytes(mask);
            while mask != 0 {
                let number = target.get_mut(mask.trailing_zeros() as usize).ok_or_else(Error::malformed)?;
                apply(number, others.next().ok_or_else(Error::malformed)?);
                mask &= mask - 1;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_large_numbers_do_not_widen_the_rest() {
        for count in [0, 1, 63, 64, 65, 5000] {
            for large in [3, 1 << 20, u32::MAX] {
                let numbers =
                    Vec::from_iter((0..count).map(|i| if i % 101 == 0 { large - i % 3 } else { i % 7 }));
                let frame = Frame::default().skewed(&numbers).value(7u8);
                assert!(frame.len() <= 40 + count as usize * 9 / 16);
                let mut reader = FrameReader::new(&frame);
                let mut read = vec![1];
                reader.skewed(&mut read).unwrap();
                assert_eq!((read, reader.value::<u8>().unwrap()), (numbers, 7));
            }
        }
    }
}
