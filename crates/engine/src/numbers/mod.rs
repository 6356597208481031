//! Formats for real numbers that are not negative.
//!
//! Ranks and path counts are most of a night's bytes, and answers must be within 1e-6 of the exact ones. As the numbers
//! are never negative, nothing cancels and relative errors only add up. A superstep rounds a value at most twice, once
//! at its master and once at a merging mirror. A kernel may use [`Narrow`] for up to [`MOST_ROUNDINGS`].
#![allow(dead_code)]

mod formats;

use std::ops::{Add, Div, Mul};

use bytemuck::{Pod, Zeroable};

pub(crate) use self::formats::Wide;
use crate::merge::Merge;

/// How many times a value may be stored as [`Narrow`], on its way to an `f32`, and stay within 1e-6 of itself:
/// 62 × 2^-26 + 2^-24 is 9.84e-7.
pub(crate) const MOST_ROUNDINGS: u32 = 62;

/// A number that is not negative and may be of any size, such as a count of paths. It is merged by adding.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C)]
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

impl Merge for Real {
    const NOTHING: Self = Self::ZERO;

    #[inline]
    fn merge(self, other: Self) -> Self {
        self + other
    }
}
