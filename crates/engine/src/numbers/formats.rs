//! Two formats for numbers that are not negative: a narrow one that saves bytes, and a wide one that never overflows.

use std::hint::select_unpredictable;

use bytemuck::{Pod, Zeroable};

/// A number that is added as an `f64` and stored in 32 bits: no sign, 7 of exponent and 25 of fraction.
///
/// Storing rounds by at most 2^-26 of the value. An `f32` rounds four times as coarsely, which is too much to
/// promise 1e-6 after 20 supersteps. Given a bias, values below `2^(1 - bias)` become zero, and those near
/// `2^(128 - bias)` stop growing. Values are held scaled down to the bottom of `f64`'s range, so that loading one
/// is a single shift and the kernels need not know the bias.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Narrow(pub f64);

const FRACTION_BITS: u32 = 25;
const DROPPED_BITS: u32 = 52 - FRACTION_BITS;

impl Narrow {
    /// The stored form of one value. It gives what [`pack`](Self::pack) would, in integer instructions, which are
    /// quicker for a single number.
    #[inline(always)]
    pub fn store(value: f64, bias: u64) -> u32 {
        let most = Self::unpack(u32::MAX).to_f64(bias);
        let value = if value < most { value } else { most };
        let shift = (1 << (DROPPED_BITS - 1)) - ((1023 - bias as i64) << 52);
        let stored = (value.to_bits() as i64).wrapping_add(shift) >> DROPPED_BITS;
        select_unpredictable(stored < 1 << FRACTION_BITS, 0, stored as u32)
    }

    #[inline]
    pub fn to_f64(self, bias: u64) -> f64 {
        self.0 * Self::scale(bias)
    }

    /// What to multiply the held value by.
    #[inline(always)]
    pub fn scale(bias: u64) -> f64 {
        f64::from_bits(bias << 52).recip()
    }

    #[inline]
    pub fn pack(self) -> u32 {
        let most = Self::unpack(u32::MAX).0;
        let scaled = if self.0 < f64::MIN_POSITIVE { 0.0 } else { self.0 };
        let scaled = if scaled < most { scaled } else { most };
        ((scaled.to_bits() + (1 << (DROPPED_BITS - 1))) >> DROPPED_BITS) as u32
    }

    #[inline]
    pub fn unpack(wire: u32) -> Self {
        Self(f64::from_bits(u64::from(wire) << DROPPED_BITS))
    }
}

/// Zero if the power is too small for an `f64`, and infinite if it is too large.
fn two_to(power: i64) -> f64 {
    f64::from_bits(((power.clamp(-1023, 1024) + 1023) as u64) << 52)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_narrow_share_keeps_the_precision_that_the_error_bound_assumes(fraction in 0.5..=1.0001, power in -120..=0i64) {
            let share = fraction * two_to(power);
            let back = Narrow::unpack(Narrow::store(share, 126)).to_f64(126);
            let merged = Narrow(share * two_to(126 - 1023));
            prop_assert_eq!(merged.pack(), Narrow::store(share, 126));
            prop_assert!((back - share).abs() <= share * two_to(-26));
        }
    }
}
