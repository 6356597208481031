//! How many of a [`Narrow`](super::code::Narrow) number's last bits a lane leaves out of its message slots.
//!
//! In units of 2^-26 of the value, a step rounds a share by at most 1 at its master, and by at most 2^b in a slot that
//! leaves out b bits. The longest narrow walk takes 2 units a step. A lane that ends sooner may take as many in all.

use super::code::{Format, MOST_NARROW_STEPS, Narrow};
use super::{MOST_LANES, Walk};

/// By word of a row. It is all zeros for any other format than the narrow one.
#[derive(Clone, Copy, Default)]
pub(super) struct Precision {
    dropped_bits: [u32; MOST_LANES],
}

impl Walk {
    /// Promises that the lane of each job takes at most `steps(job)` steps in all, which lets it send fewer bits. Every node
    /// must promise the same, before the walk's first step.
    pub fn limit_lanes(&mut self, steps: impl Fn(usize) -> u64) {
        let mut precision = Precision::default();
        for (bits, &job) in precision.dropped_bits.iter_mut().zip(&self.jobs) {
            *bits = if self.format == Format::Narrow { droppable_bits(steps(job)) } else { 0 };
        }
        assert!(self.amounts.precision.set(precision).is_ok(), "lanes are limited once, before any step");
    }
}

fn droppable_bits(steps: u64) -> u32 {
    let units_a_step = 2 * MOST_NARROW_STEPS / steps.clamp(1, MOST_NARROW_STEPS);
    (units_a_step - 1).ilog2()
}

impl Precision {
    /// Rounds a row to the bits that travel. Ties go to the even number, or ranks would drift upwards.
    #[inline(always)]
    pub fn shorten<const WORDS: usize>(&self, mut row: [u32; WORDS]) -> [u32; WORDS] {
        for (word, &bits) in row.iter_mut().zip(&self.dropped_bits) {
            let nearly_half = ((1 << bits) - 1 + (*word >> bits & 1)) >> 1;
            *word = word.wrapping_add(nearly_half) >> bits;
        }
        row
    }

    /// Puts zeros for the bits that did not travel.
    #[inline(always)]
    pub fn lengthen<const WORDS: usize>(&self, mut row: [u32; WORDS]) -> [u32; WORDS] {
        row.iter_mut().zip(&self.dropped_bits).for_each(|(word, &bits)| *word <<= bits);
        row
    }

    /// Rounds a merging mirror's sums to what narrow numbers can carry, so that they are not rounded twice.
    #[inline(always)]
    pub fn round<const W: usize>(&self, mut sums: [f64; W]) -> [f64; W] {
        for (sum, &bits) in sums.iter_mut().zip(&self.dropped_bits) {
            let last_bit = 1u64 << (Narrow::DROPPED_BITS + bits);
            *sum = f64::from_bits((sum.to_bits() + last_bit / 2) & last_bit.wrapping_neg());
        }
        sums
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::super::code::Code;
    use super::*;

    proptest! {
        #[test]
        fn a_lane_that_rounds_as_badly_in_every_step_ends_within_the_bound(
            fraction in 1.0..1.001f64,
            exponent in -100..=0,
            steps in 1..=MOST_NARROW_STEPS,
        ) {
            let value = fraction * 2f64.powi(exponent);
            let precision = Precision { dropped_bits: [droppable_bits(steps); _] };
            let units_lost = |sent: f64| {
                let row: [u32; 1] = bytemuck::cast(Narrow::of(sent));
                let got: Narrow = bytemuck::cast(precision.lengthen(precision.shorten(row)));
                (got.term() * Narrow::SCALE / value - 1.0).abs() * 2f64.powi(26)
            };
            // A merging mirror's members were rounded at their masters.
            let worse = units_lost(value).max(1.0 + units_lost(precision.round([value])[0]));
            prop_assert!(worse * steps as f64 <= 2.0 * MOST_NARROW_STEPS as f64);
        }
    }

    #[test]
    fn shorter_lanes_drop_more_bits() {
        assert_eq!([30, 21, 20, 12, 6].map(droppable_bits), [0, 0, 1, 2, 3]);
    }
}
