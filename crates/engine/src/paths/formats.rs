//! How numbers are shortened, and the proof that scores stay within 1e-6 of the exact ones.
//!
//! Sums are made in `f64`, and a search whose counts would leave its range goes on as a [tail](super::tail). No number
//! is negative, so nothing cancels. A score is a sum of terms σ(v) × paths(v, t) / σ(t), and its relative error is at
//! most the sum of the roundings that any one term has met:
//!
//! | where | how often | each | in all |
//! |---|---|---|---|
//! | a level that keeps narrow numbers, on the way back from t to v | [`NARROW_LEVELS`] | 2^-26 | 2.4e-7 |
//! | a [narrow](Format::Narrow) message on that way | [`NARROW_STEPS`] | 2^-26 | 3.6e-7 |
//! | the output's `f32`, and that of the sum of a job's pieces | 2 | 2^-24 | 1.2e-7 |
//!
//! Counts of paths travel exactly, and are kept exactly. That leaves 2.8e-7 for the `f64`s themselves, which is 2.5e9 roundings along one
//! path. The first two rows could grow with the depth of a search, and the round keeps them from doing so.

use std::array::from_fn;

use phantom_format::groups::{GROUP, Group};

use super::packing::{pack, pack_named, unpack, unpack_named};

/// The most levels of a round that may keep narrow numbers.
pub(super) const NARROW_LEVELS: usize = 16;

/// The most steps back whose messages may be narrow.
pub(super) const NARROW_STEPS: usize = 24;

/// A *narrow* number is the middle bits of an `f64` from 2^-63 to 2^65: 7 of exponent and 25 of fraction.
pub(super) const DROPPED_BITS: u32 = 52 - 25;
pub(super) const LEAST: i64 = (1023 - 63) << 52;

/// How the numbers of one level travel. A batch with any number that its format cannot hold goes as [`Format::Double`].
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Format {
    /// Whole numbers below 2^32, exactly, in as many bits as the largest of each eight needs.
    Count,
    /// A vertex at which all its paths end passes back 1 / σ. About half do,
    /// and σ then travels in place of the code.
    Narrow,
    Double,
}

/// The last bit of this number's fraction is worth 1, so a whole number that is added to it can be read off the fraction.
const WHOLE: f64 = (1u64 << 52) as f64;

impl Format {
    /// Writes some numbers. `codes` is scratch.
    pub fn put(self, numbers: &[f64], codes: &mut Vec<u32>, out: &mut Vec<u8>) {
        let fits = match self {
            Self::Count => list_codes(numbers, codes, |count| (count + WHOLE).to_bits() ^ WHOLE.to_bits()),
            Self::Narrow => list_codes(numbers, codes, nearest_code),
            Self::Double => false,
        };
        let format = if fits { self } else { Self::Double };
        out.push(format as u8);
        match format {
            Self::Count => pack(codes, out),
            Self::Narrow => pack_named(codes, denominators, out),
            Self::Double => out.extend_from_slice(bytemuck::cast_slice(numbers)),
        }
    }

    /// The inverse of [`put`](Self::put). It says whether all the numbers would be exact if they were narrow.
    pub fn read(bytes: &[u8], numbers: &mut [f64], codes: &mut Vec<u32>) -> Option<bool> {
        let (&format, mut bytes) = bytes.split_first()?;
        match [Self::Count, Self::Narrow, Self::Double].get(usize::from(format))? {
            Self::Count => {
                codes.resize(numbers.len().next_multiple_of(GROUP), 0);
                unpack(&mut bytes, codes.as_chunks_mut().0)?;
                let count = |code: u32| f64::from_bits(u64::from(code) | WHOLE.to_bits()) - WHOLE;
                numbers.iter_mut().zip(&*codes).for_each(|(number, &code)| *number = count(code));
                Some(are_exact_when_narrow(numbers))
            }
            Self::Narrow => {
                unpack_named(bytes, numbers.len(), unit_fractions, codes)?;
                numbers.iter_mut().zip(&*codes).for_each(|(number, &code)| *number = lengthen(code));
                Some(true)
            }
            Self::Double => {
                let bytes = bytes.get(..size_of_val(numbers))?;
                bytemuck::cast_slice_mut(numbers).copy_from_slice(bytes);
                Some(false)
            }
        }
    }
}

/// Lists the codes of some numbers, and says whether they all fit in 32 bits.
#[inline(always)]
fn list_codes(numbers: &[f64], codes: &mut Vec<u32>, code: impl Fn(f64) -> u64) -> bool {
    codes.clear();
    codes.extend(numbers.iter().map(|&number| code(number) as u32));
    numbers.iter().fold(0, |bits, &number| bits | code(number)) >> 32 == 0
}

/// Whether some counts of paths are that small. What their vertices pass back is then in the range of narrow numbers too.
pub(super) fn are_exact_when_narrow(counts: &[f64]) -> bool {
    counts.iter().fold(true, |are_exact, &count| are_exact & (count < f64::from(1 << 26)))
}

/// The narrow code of 1 / n, for each n.
#[inline(always)]
fn unit_fractions(denominators: Group) -> Group {
    from_fn(|i| shorten(1.0 / f64::from(denominators[i] as i32)))
}

/// For each narrow code, an n of up to 20 bits for which it is that of 1 / n, or else zero.
#[inline(always)]
fn denominators(codes: Group) -> Group {
    let nearest = from_fn(|i| (1.0 / lengthen(codes[i]) + WHOLE).to_bits() as u32 % (1 << 20));
    let fractions = unit_fractions(nearest);
    from_fn(|i| if fractions[i] == codes[i] { nearest[i] } else { 0 })
}

/// It does not fit in 32 bits if the number is out of range.
#[inline(always)]
fn nearest_code(number: f64) -> u64 {
    (number.to_bits() as i64).wrapping_sub(LEAST - (1 << (DROPPED_BITS - 1))) as u64 >> DROPPED_BITS
}

/// The narrow number that is nearest to one in their range.
#[inline(always)]
pub(super) fn shorten(number: f64) -> u32 {
    nearest_code(number) as u32
}

#[inline(always)]
pub(super) fn lengthen(code: u32) -> f64 {
    f64::from_bits(((i64::from(code) << DROPPED_BITS) + LEAST) as u64)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Sends a number in a batch with others that every format can hold.
    fn sent(format: Format, number: f64) -> f64 {
        let mut before = [3.0; 12];
        before[11] = number;
        let mut after = [0.0; 12];
        let mut bytes = Vec::new();
        format.put(&before, &mut Vec::new(), &mut bytes);
        let are_exact = Format::read(&bytes, &mut after, &mut Vec::new()).unwrap();
        assert_eq!(after[..11], before[..11]);
        assert!(!are_exact || lengthen(shorten(after[11])) == after[11]);
        after[11]
    }

    #[test]
    fn what_the_ends_of_paths_pass_back_takes_about_as_many_bits_as_their_counts() {
        let numbers = Vec::from_iter((1..=255).map(|count| 1.0 / f64::from(count)));
        let mut bytes = Vec::new();
        Format::Narrow.put(&numbers, &mut Vec::new(), &mut bytes);
        assert!(bytes.len() * 8 < 255 * 10, "{} bytes", bytes.len());
    }

    #[test]
    fn the_roundings_leave_room_within_the_bound() {
        let roundings = (NARROW_LEVELS + NARROW_STEPS) as f64 * 2f64.powi(-26) + 2.0 * 2f64.powi(-24);
        assert!(roundings + 2.5e9 * 2f64.powi(-53) < 1e-6);
    }

    proptest! {
        #[test]
        fn numbers_of_any_size_keep_the_precision_that_the_bound_assumes(fraction in 1.0..2.0, power in prop_oneof![0..100, 0..1000]) {
            let paths = f64::floor(fraction * 2f64.powi(power));
            prop_assert_eq!(sent(Format::Count, paths), paths);
            for share in [paths, fraction / paths, 1.0 / paths] {
                prop_assert!((sent(Format::Narrow, share) / share - 1.0).abs() <= 2f64.powi(-26));
                prop_assert_eq!(sent(Format::Double, share), share);
            }
        }
    }
}
