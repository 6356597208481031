//! From exact totals to floats, with one rounding.

use arrow_buffer::i256;

/// The power of two that the last bit of the smallest float stands for.
pub(super) const LEAST_EXPONENT: i32 = f64::MIN_EXP - f64::MANTISSA_DIGITS as i32;

/// A quotient gets so many bits, which is enough to round it as the exact one would be.
const QUOTIENT_BITS: i32 = f64::MANTISSA_DIGITS as i32 + 3;

/// The float that is nearest to `numerator` / `denominator` × 2^`exponent`. The denominator is positive, and has under 198 bits.
#[inline]
pub(super) fn nearest(numerator: i256, denominator: i256, exponent: i32) -> f64 {
    let size = numerator.wrapping_abs();
    let are_floats = bits(size).max(bits(denominator)) <= f64::MANTISSA_DIGITS as i32;
    if size == i256::ZERO || (are_floats && exponent == 0) {
        return numerator.as_i128() as i64 as f64 / denominator.as_i128() as f64;
    }
    let float = if denominator == i256::ONE {
        rounded(size, exponent)
    } else {
        let shift = (QUOTIENT_BITS + bits(denominator) - bits(size)).max(0);
        let size = size << shift as u8;
        let quotient = size / denominator;
        // A last bit that stands for any remainder keeps the quotient off a tie.
        let remainder = i256::from_i128((quotient * denominator != size).into());
        rounded(quotient | remainder, exponent - shift)
    };
    if numerator.is_negative() { -float } else { float }
}

/// The float that is nearest to a positive `number` × 2^`exponent`. A tie goes to the even one.
#[inline]
fn rounded(number: i256, exponent: i32) -> f64 {
    let dropped = (bits(number) - f64::MANTISSA_DIGITS as i32).max(LEAST_EXPONENT - exponent);
    if dropped <= 0 {
        return scaled(number.as_i128() as u64 as f64, exponent);
    }
    if dropped > bits(number) {
        return 0.0;
    }
    let halves = number >> (dropped - 1) as u8;
    let is_tie = halves << (dropped - 1) as u8 == number;
    let halves = halves.as_i128() as u64;
    let rounds_up = halves & 1 == 1 && (!is_tie || halves & 2 == 2);
    scaled((halves / 2 + u64::from(rounds_up)) as f64, exponent + dropped)
}

/// A `float` × 2^`exponent`. That power may be no float itself, so it is applied in halves.
#[inline]
pub(super) fn scaled(float: f64, exponent: i32) -> f64 {
    let power = |exponent: i32| f64::from_bits(((exponent + f64::MAX_EXP - 1) as u64) << 52);
    float * power(exponent / 2) * power(exponent - exponent / 2)
}

/// How many bits a number takes that is not negative.
#[inline]
fn bits(number: i256) -> i32 {
    match number.to_parts() {
        (low, 0) => 128 - low.leading_zeros() as i32,
        (_, high) => 256 - high.leading_zeros() as i32,
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_quotient_is_rounded_as_its_digits_are_when_they_are_parsed(
            units: i128,
            shortening in 0..127,
            scale in 0u32..39,
            count in 1i128..1 << 40,
        ) {
            let units = units >> shortening;
            let [total, unit, count] = [units, 10i128.pow(scale), count].map(i256::from_i128);
            let expected: f64 = format!("{units}e-{scale}").parse().unwrap();
            prop_assert_eq!(nearest(total * count, unit * count, 0), expected);
            prop_assert_eq!(nearest(total, i256::ONE, -3), units as f64 / 8.0);
        }
    }

    #[test]
    fn the_smallest_floats_are_rounded_once() {
        let eighths = |count| nearest(i256::from_i128(count), i256::ONE, LEAST_EXPONENT - 3).to_bits();
        assert_eq!([1, 4, 5, 11, 12, 20, 21].map(eighths), [0, 0, 1, 1, 2, 2, 3]);
    }
}
