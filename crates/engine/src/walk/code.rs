//! The forms in which a walk stores and sends its numbers. They are always added as `f64`.
//!
//! Amounts are never negative, so nothing cancels and relative errors only add up. A step rounds an amount at most
//! twice, once at its master and once in a message slot, and the amounts that a walk ends with are rounded once more.
//! The slots of a short walk round more coarsely, as far as [`precision`](super::precision) allows.

use bytemuck::{Pod, Zeroable};

/// The most steps after which amounts kept as [`Narrow`] are within 1e-6 of the exact ones, even as an `f32`:
/// (2 × 30 + 1) × 2^-26 + 2^-24 is 9.7e-7.
pub(super) const MOST_NARROW_STEPS: u64 = 30;

/// Names a [`Code`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Format {
    Narrow,
    Double,
    /// Is used only in order to count the degrees of a narrow walk.
    Count,
}

impl Format {
    /// The words of one number.
    #[inline]
    pub fn words(self) -> usize {
        if self == Self::Double { 2 } else { 1 }
    }
}

/// Calls a method that is compiled for each code, number of lanes and number of words in a row. With `amounts:` it is not
/// compiled for counts.
macro_rules! for_format {
    (amounts: $format:expr, $width:expr, $receiver:ident.$method:ident $arguments:tt) => {{
        use $crate::walk::code::{Double, Format, Narrow};
        match ($format, $width) {
            (Format::Narrow, 1) => $receiver.$method::<Narrow, 1, 1> $arguments,
            (Format::Narrow, 2) => $receiver.$method::<Narrow, 2, 2> $arguments,
            (Format::Narrow, 4) => $receiver.$method::<Narrow, 4, 4> $arguments,
            (Format::Narrow, 8) => $receiver.$method::<Narrow, 8, 8> $arguments,
            (Format::Narrow, 16) => $receiver.$method::<Narrow, 16, 16> $arguments,
            (Format::Double, 1) => $receiver.$method::<Double, 1, 2> $arguments,
            (Format::Double, 2) => $receiver.$method::<Double, 2, 4> $arguments,
            (Format::Double, 4) => $receiver.$method::<Double, 4, 8> $arguments,
            (Format::Double, 8) => $receiver.$method::<Double, 8, 16> $arguments,
            _ => unreachable!("a row is a power of two of words, up to a cache line"),
        }
    }};
    ($format:expr, $width:expr, $receiver:ident.$method:ident $arguments:tt) => {
        match ($format, $width) {
            (Format::Count, 1) => $receiver.$method::<u32, 1, 1> $arguments,
            (Format::Count, 2) => $receiver.$method::<u32, 2, 2> $arguments,
            (Format::Count, 4) => $receiver.$method::<u32, 4, 4> $arguments,
            (Format::Count, 8) => $receiver.$method::<u32, 8, 8> $arguments,
            (Format::Count, 16) => $receiver.$method::<u32, 16, 16> $arguments,
            (format, width) => for_format!(amounts: format, width, $receiver.$method $arguments),
        }
    };
}

pub(super) use for_format;

/// A stored number. It is made of whole `u32`s, and is all zeros for zero.
pub(super) trait Code: Pod + Send + Sync {
    /// What a sum of [`term`](Self::term)s must be multiplied by.
    const SCALE: f64 = 1.0;

    fn of(value: f64) -> Self;

    /// Its value divided by [`SCALE`](Self::SCALE).
    fn term(self) -> f64;
}

/// A number below 4 in 32 bits: no sign, 7 bits of exponent and 25 of fraction.
///
/// Storing rounds by at most 2^-26 of the value. An `f32` rounds four times as coarsely, which is too much to promise
/// 1e-6 after 20 steps. Values below 2^-125 become zero. The bits are those of an `f64` at the bottom of its range, so
/// that reading one takes a single shift.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(super) struct Narrow(u32);

impl Narrow {
    pub const FRACTION_BITS: u32 = 25;
    pub const DROPPED_BITS: u32 = 52 - Self::FRACTION_BITS;
    /// By how much its exponents are lower than those of an `f64`, in the place where that has them.
    const LOWERED: u64 = (1023 - 126) << 52;
    const SMALLEST: f64 = f64::from_bits(Self::LOWERED + (1 << 52));
}

impl Code for Narrow {
    const SCALE: f64 = f64::from_bits(1f64.to_bits() + Self::LOWERED);

    #[inline(always)]
    fn of(value: f64) -> Self {
        let rounded = value.to_bits().wrapping_add(1 << (Self::DROPPED_BITS - 1));
        let code = (rounded.wrapping_sub(Self::LOWERED) >> Self::DROPPED_BITS) as u32;
        Self(std::hint::select_unpredictable(value >= Self::SMALLEST, code, 0))
    }

    #[inline(always)]
    fn term(self) -> f64 {
        f64::from_bits(u64::from(self.0) << Self::DROPPED_BITS)
    }
}

/// An `f64` that needs no more alignment than the other forms.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(4))]
pub(super) struct Double(f64);

impl Code for Double {
    #[inline(always)]
    fn of(value: f64) -> Self {
        Self(value)
    }

    #[inline(always)]
    fn term(self) -> f64 {
        self.0
    }
}

/// A count of neighbours, which is exact.
impl Code for u32 {
    #[inline(always)]
    fn of(value: f64) -> Self {
        value as u32
    }

    #[inline(always)]
    fn term(self) -> f64 {
        self.into()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_narrow_form_rounds_by_no_more_than_the_proof_allows(fraction in 1.0..2.0f64, exponent in -200..=0) {
            let value = fraction * 2f64.powi(exponent);
            let error = (Narrow::of(value).term() * Narrow::SCALE - value).abs();
            prop_assert!(error <= value * 2f64.powi(-26) || (value < Narrow::SMALLEST && error == value));
            prop_assert_eq!(Narrow::of(0.0).term(), 0.0);
        }
    }
}
