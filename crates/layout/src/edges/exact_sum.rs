//! Sums of weights that do not depend on the order of their terms (Demmel and Nguyen, 2015).
//!
//! Every term is cut into the same fixed *bins* of 32 bits. A sum keeps the highest three bins that any term has reached, each
//! as an integer, and nothing is carried from one to the next until the end.

use bytemuck::{Pod, Zeroable};

const BINS: usize = 3;
const BITS: u32 = 32;

/// The sum of fewer than 2^32 floats that are finite and not negative.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub(super) struct ExactSum {
    /// The number of its highest bin.
    top: u64,
    /// From the highest down.
    bins: [u64; BINS],
}

impl ExactSum {
    #[inline]
    pub fn of(term: f64) -> Self {
        let exponent = term.abs().to_bits() >> 52;
        let mantissa = term.to_bits() & ((1 << 52) - 1) | u64::from(exponent > 0) << 52;
        // The term is its mantissa times two to the power of this, less 1074.
        let shift = exponent.saturating_sub(1);
        let wide = u128::from(mantissa) << (shift % u64::from(BITS));
        Self {
            top: shift / u64::from(BITS) + 2,
            bins: [2, 1, 0].map(|bin| u64::from((wide >> (BITS * bin)) as u32)),
        }
    }

    #[inline]
    pub fn plus(self, other: Self) -> Self {
        let (mut high, low) = if self.top >= other.top { (self, other) } else { (other, self) };
        let shared = high.bins.iter_mut().skip((high.top - low.top) as usize);
        shared.zip(low.bins).for_each(|(bin, more)| *bin = bin.saturating_add(more));
        high
    }

    /// It is the largest float if the sum is larger.
    #[inline]
    pub fn value(self) -> f64 {
        let scaled = self.bins.iter().fold(0.0, |sum, &bin| sum * (1u64 << BITS) as f64 + bin as f64);
        // The unit of the lowest bin may be too small for a normal float, so it is applied in halves.
        let half = (self.top.max(2) as i64 - 2) * i64::from(BITS / 2) - 1074 / 2;
        let half = f64::from_bits(((half + 1023) as u64) << 52);
        (scaled * half * half).min(f64::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sum(terms: impl IntoIterator<Item = f64>) -> f64 {
        terms.into_iter().map(ExactSum::of).fold(ExactSum::default(), ExactSum::plus).value()
    }

    #[test]
    fn one_term_is_its_own_sum() {
        for term in [0.0, 5e-324, 3e-310, f64::MIN_POSITIVE, 0.1, 1.0, 12_345.67, 1e300, f64::MAX] {
            assert_eq!(sum([term]), term);
        }
    }

    #[test]
    fn a_sum_is_the_same_in_any_order_and_close_to_the_true_one() {
        let terms = Vec::from_iter((1..2000).map(|i| 0.1 * 1.37f64.powi(i * 7 % 151 - 75)));
        assert_ne!(terms.iter().sum::<f64>(), terms.iter().rev().sum::<f64>());
        assert_eq!(sum(terms.iter().copied()), sum(terms.iter().rev().copied()));
        assert!((sum(terms.iter().copied()) / terms.iter().sum::<f64>() - 1.0).abs() < 1e-12);
    }
}
