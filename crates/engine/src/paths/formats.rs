//! How numbers are shortened, and the proof that scores stay within 1e-6 of the exact ones.
//!
//! Sums are made in `f64`, and a search whose counts would leave its range goes on as a [tail](super::tail). No number
//! is negative, so nothing cancels. A score is a sum of terms σ(v) × paths(v, t) / σ(t), and its relative error is at
//! most the sum of the roundings that any one term has met:
//!
//! | where | how often | each | in all |
//! |---|---|---|---|
//! | σ(v) and σ(t), while they are [set aside](set_aside) | 2 | 2^-23 | 2.4e-7 |
//! | a [narrow](Format::Narrow) message on the way back from t to v | [`NARROW_LEVELS`] | 2^-26 | 3.6e-7 |
//! | the output's `f32`, and that of the sum of a job's pieces | 2 | 2^-24 | 1.2e-7 |
//!
//! Counts of paths travel exactly. That leaves 2.8e-7 for the `f64`s themselves, which is 2.5e9 roundings along one
//! path. Only the second row could grow with the depth of a search, and the round keeps it from doing so.

use phantom_runtime::varint;

/// The most levels of a round whose backward messages may be narrow.
pub(super) const NARROW_LEVELS: usize = 24;

/// How the numbers of one level travel.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Format {
    /// Whole numbers from 1 up, exactly, and the small ones in few bytes.
    Count,
    /// In 32 bits: 7 of exponent and 25 of fraction.
    Narrow,
    Double,
}

/// What a number follows if its format cannot hold it. It then travels as a [`Format::Double`].
const ESCAPE: u32 = 0;

const NARROW: Shortening = Shortening { least_exponent: -96, fraction_bits: 25 };
const ASIDE: Shortening = Shortening { least_exponent: 0, fraction_bits: 22 };

impl Format {
    #[inline]
    pub fn put(self, number: f64, out: &mut Vec<u8>) {
        match self {
            Self::Count if number < i64::MAX as f64 => return varint::put(out, number as i64 as u64),
            Self::Count => varint::put(out, ESCAPE.into()),
            Self::Narrow => {
                let code = u32::try_from(NARROW.shorten(number)).unwrap_or(ESCAPE);
                out.extend_from_slice(&code.to_le_bytes());
                if code != ESCAPE {
                    return;
                }
            }
            Self::Double => {}
        }
        out.extend_from_slice(&number.to_le_bytes());
    }

    #[inline]
    pub fn read(self, bytes: &mut &[u8]) -> Option<f64> {
        match self {
            Self::Count => match varint::read(bytes)? {
                count if count == u64::from(ESCAPE) => {}
                count => return Some(count as i64 as f64),
            },
            Self::Narrow => match u32::from_le_bytes(take(bytes)?) {
                ESCAPE => {}
                code => return Some(NARROW.lengthen(code)),
            },
            Self::Double => {}
        }
        take(bytes).map(f64::from_le_bytes)
    }
}

#[inline]
fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

/// A count of paths in 32 bits, for while its place is taken by the backward pass's sum.
#[inline]
pub(super) fn set_aside(paths: f64) -> u32 {
    ASIDE.shorten(paths) as u32
}

/// The inverse of [`set_aside`].
#[inline]
pub(super) fn take_back(code: u32) -> f64 {
    ASIDE.lengthen(code)
}

/// The middle bits of an `f64`.
struct Shortening {
    least_exponent: i64,
    fraction_bits: u32,
}

impl Shortening {
    /// Rounds to the nearest code. That does not fit in 32 bits if the number is out of range.
    #[inline(always)]
    fn shorten(&self, number: f64) -> i64 {
        let dropped = 52 - self.fraction_bits;
        (number.to_bits() as i64 - self.least() + (1 << (dropped - 1))) >> dropped
    }

    #[inline(always)]
    fn lengthen(&self, code: u32) -> f64 {
        f64::from_bits(((i64::from(code) << (52 - self.fraction_bits)) + self.least()) as u64)
    }

    #[inline(always)]
    fn least(&self) -> i64 {
        (1023 + self.least_exponent) << 52
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn sent(format: Format, number: f64) -> f64 {
        let mut bytes = Vec::new();
        format.put(number, &mut bytes);
        let mut rest = &bytes[..];
        format.read(&mut rest).filter(|_| rest.is_empty()).unwrap()
    }

    #[test]
    fn the_roundings_leave_room_within_the_bound() {
        let roundings = 2.0 * 2f64.powi(-23) + NARROW_LEVELS as f64 * 2f64.powi(-26) + 2.0 * 2f64.powi(-24);
        assert!(roundings + 2.5e9 * 2f64.powi(-53) < 1e-6);
    }

    proptest! {
        #[test]
        fn numbers_of_any_size_keep_the_precision_that_the_bound_assumes(fraction in 1.0..2.0, power in 0..1000) {
            let paths = f64::floor(fraction * 2f64.powi(power));
            prop_assert_eq!(sent(Format::Count, paths), paths);
            prop_assert!((take_back(set_aside(paths)) / paths - 1.0).abs() <= 2f64.powi(-23));
            for share in [paths, fraction / paths, 1.0 / paths] {
                prop_assert!((sent(Format::Narrow, share) / share - 1.0).abs() <= 2f64.powi(-26));
                prop_assert_eq!(sent(Format::Double, share), share);
            }
        }
    }
}
