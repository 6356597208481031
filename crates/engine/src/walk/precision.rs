//! How many of the lowest bits each lane's message slots may drop.
//!
//! Every rounding is relative, so the bound is certain even if all errors have one sign and meet at one vertex.

use super::code::{MOST_NARROW_STEPS, Narrow};
use super::{MOST_LANES, Walk};

/// A result that a program will take from a lane: a vertex's amounts after some steps, weighted and added up.
pub struct Reading {
    lane: usize,
    steps: u64,
}

impl Walk {
    /// A result that is taken from a lane, and is complete after so many steps. One that is [endless](Self::ENDLESS)
    /// keeps the full precision of `f64`.
    pub fn reading(lane: usize, steps: u64) -> Reading {
        Reading { lane, steps }
    }
}

/// For each word of a row, how many of its lowest bits do not travel.
pub(super) type DroppedBits = [u32; MOST_LANES];

impl Reading {
    /// A bit for each lane that any of these reads.
    pub(super) fn lanes(readings: &[Self]) -> u16 {
        readings.iter().fold(0, |lanes, reading| lanes | 1 << reading.lane)
    }

    /// What lanes of `f64` may cut from their lower words, so that all steps together take less than 2^-23 of any result.
    pub(super) fn dropped_from_doubles(readings: &[Self]) -> DroppedBits {
        std::array::from_fn(|word| {
            let steps = Self::most_steps(readings, word / 2).filter(|_| word % 2 == 0);
            steps.map_or(0, |steps| (52 - 23u32).saturating_sub(steps.ilog2() + 1))
        })
    }

    /// What narrow lanes may round away. The tolerance has room for two roundings of a narrow number in each of the
    /// [most steps](MOST_NARROW_STEPS). A step takes one at its master, and a slot that drops b bits takes as much as 2^b.
    pub(super) fn dropped_from_narrow(readings: &[Self]) -> DroppedBits {
        let for_a_slot = |steps: u64| (2 * MOST_NARROW_STEPS / steps).saturating_sub(1).checked_ilog2();
        std::array::from_fn(|lane| Self::most_steps(readings, lane).and_then(for_a_slot).unwrap_or(0))
    }

    fn most_steps(readings: &[Self], lane: usize) -> Option<u64> {
        readings.iter().filter(|reading| reading.lane == lane).map(|reading| reading.steps.max(1)).max()
    }
}

/// The nearest to a narrow number that has so many bits less, without those bits.
#[inline(always)]
pub(super) fn shorten(number: u32, dropped: u32) -> u32 {
    number.wrapping_add(1 << dropped >> 1) >> dropped
}

/// Rounds a sum straight to such a number, so that it is not rounded twice.
#[inline(always)]
pub(super) fn round_sum(sum: f64, dropped: u32) -> f64 {
    let last_bit = 1u64 << (Narrow::DROPPED_BITS + dropped);
    f64::from_bits((sum.to_bits() + last_bit / 2) & last_bit.wrapping_neg())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::super::code::Code;
    use super::*;

    proptest! {
        #[test]
        fn the_same_error_in_every_step_stays_within_the_tolerance(
            steps in 1..=MOST_NARROW_STEPS,
            fraction in 1.0..1.001f64,
            exponent in -120..0,
        ) {
            let dropped = Reading::dropped_from_narrow(&[Walk::reading(0, 1), Walk::reading(0, steps)])[0];
            let sum = fraction * 2f64.powi(exponent);
            let sent = shorten(bytemuck::cast(Narrow::of(round_sum(sum, dropped))), dropped) << dropped;
            let at_slot = (bytemuck::cast::<_, Narrow>(sent).term() * Narrow::SCALE / sum - 1.0).abs();
            let at_master = 2f64.powi(-26);
            let at_output = 2f64.powi(-24);
            prop_assert!(steps as f64 * (at_slot + at_master) + at_master + at_output < 1e-6);
        }
    }
}
