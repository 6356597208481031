//! Sums of floats that do not depend on the order of their terms (Demmel and Nguyen, 2015).
//!
//! Every term is cut into the same fixed *bins* of 80 bits. A sum keeps the highest few bins that any term has reached, each as
//! an integer, and nothing is carried from one to the next until the end. So what a term adds depends only on itself and on the
//! largest term. With two bins it adds all of its bits, unless it is under 2^-28 of that one.

use arrow_buffer::i256;
use bytemuck::{Pod, Zeroable};
use num_bigint::{BigInt, Sign};

use super::rounding::{LEAST_EXPONENT, nearest, scaled};

const BIN_BITS: i32 = 80;
/// A bin's sum lies above so many bits. The first bin has its number there, and the second says which infinities have been added.
const NOTE_BITS: u32 = 8;
const NOTE: u64 = (1 << NOTE_BITS) - 1;
const PLUS_INFINITY: u64 = 1;
const MINUS_INFINITY: u64 = 2;

/// The power of two at which bin 0 begins. No term or square reaches down to it, and all usual amounts, from 2^-20 to 2^60, have the
/// same highest bin.
const FLOOR: i32 = -20 - 29 * BIN_BITS;

/// The sum of fewer than 2^39 floats. That of none is all zeros.
pub type FloatSum = Bins<2>;

/// The same of their squares, which have twice the bits.
pub(super) type SquareSum = Bins<3>;

/// The highest `N` bins of a sum, from the highest down.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(transparent)]
pub struct Bins<const N: usize>([[u64; 2]; N]);

/// The size of a finite float, as a whole number and a power of two.
#[inline(always)]
fn parts_of(float: f64) -> (u128, i32) {
    let exponent = (float.abs().to_bits() >> 52) as i32;
    let mantissa = float.to_bits() & ((1 << 52) - 1) | u64::from(exponent > 0) << 52;
    (mantissa.into(), LEAST_EXPONENT + (exponent - 1).max(0))
}

impl<const N: usize> Bins<N> {
    /// That of no term.
    pub const NOTHING: Self = Self([[0; 2]; N]);

    /// That of one term, which is a `size` of so many `bits` × 2^`exponent`.
    #[inline(always)]
    fn of_parts(size: u128, bits: i32, exponent: i32, is_negative: bool) -> Self {
        let top = (exponent + bits - 1 - FLOOR) as u32 / BIN_BITS as u32;
        let mut bins = Self::NOTHING;
        let mut shift = exponent - FLOOR - top as i32 * BIN_BITS;
        for bin in 0..N {
            let moved = if shift < 0 { size >> -shift } else { size.unbounded_shl(shift as u32) };
            let piece = ((moved & ((1 << BIN_BITS) - 1)) << NOTE_BITS) as i128;
            bins.set(bin, if is_negative { piece.wrapping_neg() } else { piece });
            shift += BIN_BITS;
        }
        bins.0[0][0] |= if size == 0 { 0 } else { top.into() };
        bins
    }

    #[inline(always)]
    fn top(self) -> u64 {
        self.0[0][0] & NOTE
    }

    #[inline(always)]
    fn infinities(self) -> u64 {
        self.0[1][0] & NOTE
    }

    /// A bin's sum, with zeros in place of its note.
    #[inline(always)]
    fn get(&self, bin: usize) -> i128 {
        i128::from(self.0[bin][1]) << 64 | i128::from(self.0[bin][0] & !NOTE)
    }

    #[inline(always)]
    fn set(&mut self, bin: usize, sum: i128) {
        self.0[bin] = [sum as u64, (sum >> 64) as u64];
    }

    fn sums(self) -> [i128; N] {
        std::array::from_fn(|bin| self.get(bin) >> NOTE_BITS)
    }

    /// That of the terms of both.
    #[inline(always)]
    pub fn plus(self, other: Self) -> Self {
        let top = self.top().max(other.top());
        // The bins of a sum that has no term yet are empty wherever they lie.
        let are_aligned = (self.top() == other.top()) | (self.top() == 0) | (other.top() == 0);
        let [own, more] = if are_aligned { [self, other] } else { [self.raised(top), other.raised(top)] };
        let mut all = Self::NOTHING;
        for bin in 0..N {
            all.set(bin, own.get(bin).wrapping_add(more.get(bin)));
        }
        all.0[0][0] |= top;
        all.0[1][0] |= self.infinities() | other.infinities();
        all
    }

    /// Its sums in the `N` bins from `top` down, which is no lower than its own.
    #[cold]
    fn raised(self, top: u64) -> Self {
        let gap = (top - self.top()) as usize;
        Self(std::array::from_fn(|bin| bin.checked_sub(gap).map_or([0; 2], |own| self.0[own])))
    }

    /// The power of two that its lowest bin counts. It is even.
    fn exponent(self) -> i32 {
        FLOOR + (self.top() as i32 + 1 - N as i32) * BIN_BITS
    }

    /// It in units of that.
    fn units(self) -> BigInt {
        self.sums().into_iter().fold(BigInt::ZERO, |units, sum| (units << BIN_BITS) + sum)
    }
}

impl FloatSum {
    /// That of one term. A NaN counts as both infinities, whose sum it is.
    #[inline(always)]
    pub fn of(term: f64) -> Self {
        if term.is_finite() {
            let (size, exponent) = parts_of(term);
            return Self::of_parts(size, f64::MANTISSA_DIGITS as i32, exponent, term.is_sign_negative());
        }
        let plus = if term == f64::NEG_INFINITY { 0 } else { PLUS_INFINITY };
        let minus = if term == f64::INFINITY { 0 } else { MINUS_INFINITY };
        Self([[0, 0], [plus | minus, 0]])
    }

    /// Its nearest float.
    #[inline]
    pub fn value(self) -> f64 {
        self.over(1)
    }

    /// The float that is nearest to it over a `count`.
    #[inline]
    pub(super) fn over(self, count: u64) -> f64 {
        let [high, low] = self.sums().map(i256::from_i128);
        match self.infinities() {
            0 => nearest((high << BIN_BITS as u8) + low, i256::from_i128(count.into()), self.exponent()),
            PLUS_INFINITY => f64::INFINITY,
            MINUS_INFINITY => f64::NEG_INFINITY,
            _ => f64::NAN,
        }
    }

    /// The standard deviation as a sample of its two or more terms, which have these `squares`. Little cancels unless the terms
    /// are alike, and both sums are then exact.
    pub(super) fn deviation(self, squares: SquareSum, count: u64) -> f64 {
        if self.infinities() != 0 {
            return f64::NAN;
        }
        let exponent = squares.exponent().min(2 * self.exponent());
        let spread = ((squares.units() * count) << (squares.exponent() - exponent))
            - (self.units().pow(2) << (2 * self.exponent() - exponent));
        if spread.sign() != Sign::Plus {
            return 0.0;
        }
        let dropped = spread.bits().saturating_sub(126).next_multiple_of(2) as i32;
        let spread = i128::try_from(spread >> dropped).expect("so many bits fit");
        let pairs = i128::from(count) * i128::from(count - 1);
        let variance = nearest(i256::from_i128(spread), i256::from_i128(pairs), 0);
        scaled(variance.sqrt(), (exponent + dropped) / 2)
    }
}

impl SquareSum {
    /// That of the square of one term. It means nothing unless that is finite.
    #[inline(always)]
    pub(super) fn of_square(term: f64) -> Self {
        let (size, exponent) = parts_of(term);
        Self::of_parts(size * size, 2 * f64::MANTISSA_DIGITS as i32, 2 * exponent, false)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn sum(terms: impl IntoIterator<Item = f64>) -> FloatSum {
        terms.into_iter().map(FloatSum::of).fold(FloatSum::NOTHING, FloatSum::plus)
    }

    proptest! {
        #[test]
        fn equal_terms_are_their_own_mean(term in prop::num::f64::ANY, count in 1usize..50) {
            prop_assume!(!term.is_nan());
            prop_assert_eq!(sum(vec![term; count]).over(count as u64), term);
        }

        #[test]
        fn the_sum_of_two_usual_terms_is_rounded_as_the_processor_rounds_it(a in -1e9..1e9, b in -1e-3..1e-3) {
            prop_assert_eq!(sum([a, b]).value(), a + b);
        }
    }

    #[test]
    fn terms_that_are_not_finite_add_as_in_sql() {
        assert_eq!(sum([1.0, f64::NEG_INFINITY]).value(), f64::NEG_INFINITY);
        assert_eq!(sum([f64::MAX, f64::MAX]).value(), f64::INFINITY);
        assert_eq!(sum([f64::MAX, f64::MAX, -f64::MAX]).value(), f64::MAX);
        assert!(sum([f64::INFINITY, f64::NEG_INFINITY]).value().is_nan());
        assert!(sum([f64::NAN, 1.0]).value().is_nan());
    }
}
