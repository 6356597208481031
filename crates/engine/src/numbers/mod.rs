//! Real numbers whose stored format the engine chooses, and the proof that the choice is good enough.
//!
//! Ranks and path counts are most of a night's bytes, and answers must be within 1e-6 of the exact ones. A program
//! computes with [`Probability`] or [`Real`]. The engine first stores and sends them in 32 bits, and watches whether
//! that can still keep the promise. If not, it runs the pass again in the next [`Format`].
//!
//! The bound rests on the numbers never being negative, so that nothing cancels and relative errors only add up.
//! A superstep rounds a value at most twice, once at its master and once at a merging mirror. The engine counts
//! those roundings for each task, against [`MOST_ROUNDINGS`].

mod formats;

use std::ops::{Add, Div, Mul};
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

pub(crate) use self::formats::{Narrow, Wide};

/// How many times a value may be stored as [`Narrow`], on its way to an `f32`, and stay within 1e-6 of itself:
/// 62 × 2^-26 + 2^-24 is 9.84e-7.
pub(crate) const MOST_ROUNDINGS: u32 = 62;

/// How a pass stores real numbers, from the cheapest to the safest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Format {
    /// As [`Narrow`], in 4 bytes.
    Narrow,
    /// As `f64`.
    Double,
    /// As [`Wide`], in 16 bytes. It never overflows.
    Wide,
}

impl Format {
    pub(crate) const ALL: [Self; 3] = [Self::Narrow, Self::Double, Self::Wide];
}

/// A number from 0 to 1, such as a share of rank. Messages of it are added, and their sum must not pass 1.
///
/// A program that only adds such numbers and scales them by positive factors gets results within 1e-6 of the exact
/// ones, relatively. Values below 1e-37 may become zero.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Probability(pub f64);

impl Probability {
    /// Places the narrow format's range from 2^-125 to 4.
    pub(crate) const BIAS: u64 = 126;
}

/// A number that is not negative and may be of any size, such as a count of paths. Messages of it are added.
///
/// Whole numbers below 2^26 are exact. From the first superstep that carries any other number, the engine counts
/// every superstep's roundings, and keeps their sum below 1e-6. A value that is both sent and put in a field is
/// rounded the same way in both, so it counts once.
#[derive(Clone, Copy, Debug)]
pub struct Real {
    fraction: f64,
    /// Zero unless the value has left the range of `f64`, or was read from the wide format.
    exponent: i64,
}

impl Real {
    /// Zero.
    pub const ZERO: Self = Self::new(0.0);
    /// One.
    pub const ONE: Self = Self::new(1.0);

    /// Places the narrow format's range from 2^-63 to 2^64.
    pub(crate) const BIAS: u64 = 64;

    /// The number with this value, which must be finite and not negative.
    #[inline(always)]
    pub const fn new(value: f64) -> Self {
        Self { fraction: value, exponent: 0 }
    }

    /// Its value. That is infinite or zero if `f64` cannot hold it.
    #[inline(always)]
    pub fn to_f64(self) -> f64 {
        if self.exponent == 0 { self.fraction } else { self.to_wide().to_f64() }
    }

    /// Its exact value as plain data, for a table or a sparse push. All zeros is [`ZERO`](Self::ZERO).
    #[inline]
    pub fn to_bits(self) -> [u64; 2] {
        [self.fraction.to_bits(), self.exponent as u64]
    }

    /// The inverse of [`to_bits`](Self::to_bits).
    #[inline]
    pub fn from_bits([fraction, exponent]: [u64; 2]) -> Self {
        Self { fraction: f64::from_bits(fraction), exponent: exponent as i64 }
    }

    #[inline(always)]
    pub(crate) fn is_zero(self) -> bool {
        self.fraction == 0.0
    }

    pub(crate) fn to_wide(self) -> Wide {
        Wide::new(self.fraction, self.exponent)
    }

    pub(crate) fn from_wide(Wide { fraction, exponent }: Wide) -> Self {
        Self { fraction, exponent }
    }

    /// Whether its fraction is zero, or so near one that multiplying or dividing two such stays within `f64`.
    #[inline(always)]
    fn is_moderate(self) -> bool {
        // Zeros are too common and too random for a branch of their own, so they are made to pass both tests.
        let bits = self.fraction.to_bits();
        bits.wrapping_sub(1) >= 1e-150f64.to_bits() && bits <= 1e150f64.to_bits()
    }

    /// Multiplies or divides.
    #[inline(always)]
    fn scale(self, other: Self, operation: impl Fn(f64, f64) -> f64, sign: i64) -> Self {
        let mut operands = [self, other];
        if !(self.is_moderate() && other.is_moderate()) {
            std::hint::cold_path();
            operands = operands.map(|operand| Self::from_wide(operand.to_wide()));
        }
        let [left, right] = operands;
        Self {
            fraction: operation(left.fraction, right.fraction),
            exponent: left.exponent + sign * right.exponent,
        }
    }
}

impl Add for Real {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        if self.exponent == other.exponent && self.is_moderate() && other.is_moderate() {
            return Self { fraction: self.fraction + other.fraction, exponent: self.exponent };
        }
        Self::from_wide(self.to_wide().plus(other.to_wide()))
    }
}

impl Mul for Real {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        self.scale(other, Mul::mul, 1)
    }
}

impl Div for Real {
    type Output = Self;

    #[inline(always)]
    fn div(self, other: Self) -> Self {
        self.scale(other, Div::div, -1)
    }
}

/// What this node has seen of the [`Real`]s that it stored. Barriers tell the other nodes.
#[derive(Default)]
pub(crate) struct Accuracy(AtomicU8);

impl Accuracy {
    /// Some number may have been rounded.
    pub const INEXACT: u8 = 1;
    /// Some number was too large or too small for the format.
    pub const OUT_OF_RANGE: u8 = 2;

    #[inline(always)]
    pub fn flags(&self) -> u8 {
        self.0.load(Relaxed)
    }

    pub fn clear(&self) {
        self.0.store(0, Relaxed);
    }

    #[cold]
    pub fn raise(&self, flags: u8) {
        self.0.fetch_or(flags, Relaxed);
    }

    /// Gives the value of a number that passes through the narrow format, and notes what that may do to it.
    #[inline(always)]
    pub fn narrow(&self, real: Real) -> f64 {
        let value = real.fraction;
        // A search's numbers are all exact up to some superstep, so each of these branches seldom changes its way.
        let is_no_news = if self.flags() & Self::INEXACT == 0 { is_exact(value) } else { is_narrow(value) };
        if is_no_news && real.exponent == 0 { value } else { self.note_narrow(real) }
    }

    /// As [`narrow`](Self::narrow), for a sum of numbers that have passed through it. Only its size can be news.
    #[inline(always)]
    pub fn narrow_sum(&self, sum: f64) -> f64 {
        if sum < EXACT_BELOW { sum } else { self.narrow(Real::new(sum)) }
    }

    #[cold]
    fn note_narrow(&self, real: Real) -> f64 {
        let value = real.to_f64();
        if !is_narrow(value) || (value == 0.0 && !real.is_zero()) {
            self.raise(Self::INEXACT | Self::OUT_OF_RANGE);
        } else if !is_exact(value) {
            self.raise(Self::INEXACT);
        }
        value
    }

    /// As [`narrow`](Self::narrow), for a number that passes through an `f64`.
    #[inline(always)]
    pub fn double(&self, real: Real) -> f64 {
        let value = real.to_f64();
        if !(1e-290..1e290).contains(&value) && !real.is_zero() {
            self.raise(Self::OUT_OF_RANGE);
        }
        value
    }
}

/// The narrow format holds the whole numbers below this exactly.
const EXACT_BELOW: f64 = (1 << 26) as f64;

#[inline(always)]
fn is_exact(value: f64) -> bool {
    value < EXACT_BELOW && value == value.trunc()
}

/// Whether a value is zero or well within the narrow format's range.
#[inline(always)]
fn is_narrow(value: f64) -> bool {
    // Positive floats are ordered as their bits are.
    value.to_bits().wrapping_sub(1) >= 1e-18f64.to_bits() && value.to_bits() < 1e18f64.to_bits()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reals_go_on_doubling_long_after_f64_overflows() {
        let huge = (0..5000).fold(Real::ONE, |count, _| count + count);
        assert_eq!(((huge + Real::ONE) / huge).to_f64(), 1.0);
        assert_eq!((huge * (Real::new(3.0) / (huge + huge))).to_f64(), 1.5);
    }

    #[test]
    fn a_product_may_leave_the_range_of_f64_and_come_back() {
        let large = Real::new(2f64.powi(900));
        assert_eq!((large * large / large).to_f64(), large.to_f64());
        assert_eq!((Real::ONE / large / large * large * large).to_f64(), 1.0);
    }

    #[test]
    fn only_small_whole_numbers_count_as_exact() {
        let flags = |value: f64| {
            let accuracy = Accuracy::default();
            accuracy.narrow(Real::new(value));
            accuracy.flags()
        };
        assert_eq!([0.0, 1.0, 6.7e7].map(flags), [0; 3]);
        assert_eq!([0.5, 6.8e7].map(flags), [Accuracy::INEXACT; 2]);
        assert_eq!([1e-19, 1e19].map(flags), [Accuracy::INEXACT | Accuracy::OUT_OF_RANGE; 2]);
    }
}
