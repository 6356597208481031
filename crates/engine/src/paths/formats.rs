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

use std::array::from_fn;

use phantom_format::groups::{self, GROUP, Group};

use super::arrays::Lanes;
use super::numbers::Rows;
use super::packing::{pack, pack_named, unpack, unpack_named};
use crate::lanes::ones;

/// The most levels of a round whose backward messages may be narrow.
pub(super) const NARROW_LEVELS: usize = 24;

/// How the numbers of one level travel. A batch with any number that its format cannot hold goes as [`Format::Double`].
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Format {
    /// Whole numbers below 2^32, exactly, in as many bits as the largest of each eight needs.
    Count,
    /// In 32 bits: 7 of exponent and 25 of fraction. A vertex at which all its paths end passes back 1 / σ. About half do,
    /// and σ then travels in place of the code.
    Narrow,
    Double,
}

const NARROW: Shortening = Shortening { least_exponent: -96, fraction_bits: 25 };
const ASIDE: Shortening = Shortening { least_exponent: 0, fraction_bits: 22 };

/// The last bit of this number's fraction is worth 1, so a whole number that is added to it can be read off the fraction.
const WHOLE: f64 = (1u64 << 52) as f64;

impl Format {
    /// Writes the numbers that each row has in its lanes. `codes` is scratch.
    pub fn put<const W: usize>(
        self,
        rows: Rows<W>,
        lanes: &[Lanes],
        codes: &mut Vec<u32>,
        out: &mut Vec<u8>,
    ) {
        let fits = match self {
            Self::Count => shorten(rows, lanes, codes, |count| (count + WHOLE).to_bits() ^ WHOLE.to_bits()),
            Self::Narrow => shorten(rows, lanes, codes, |number| NARROW.shorten(number)),
            Self::Double => false,
        };
        let format = if fits { self } else { Self::Double };
        out.push(format as u8);
        match format {
            Self::Count => pack(codes, out),
            Self::Narrow => pack_named(codes, denominators, out),
            Self::Double => {
                for (row, &lanes) in lanes.iter().enumerate() {
                    let numbers = rows.read(row, lanes);
                    ones(lanes).for_each(|lane| out.extend(numbers[lane].to_ne_bytes()));
                }
            }
        }
    }

    /// The inverse of [`put`](Self::put).
    pub fn read<const W: usize>(
        bytes: &[u8],
        rows: Rows<W>,
        lanes: &[Lanes],
        codes: &mut Vec<u32>,
    ) -> Option<()> {
        let (&format, mut bytes) = bytes.split_first()?;
        let len = lanes.iter().map(|lanes| lanes.count_ones() as usize).sum::<usize>();
        match [Self::Count, Self::Narrow, Self::Double].get(usize::from(format))? {
            Self::Count => {
                codes.resize(len + GROUP, 0);
                unpack(&mut bytes, &mut codes.as_chunks_mut().0[..len.div_ceil(GROUP)])?;
                lengthen(codes, rows, lanes, |code| {
                    f64::from_bits(u64::from(code) | WHOLE.to_bits()) - WHOLE
                });
            }
            Self::Narrow => {
                unpack_named(bytes, len, unit_fractions, codes)?;
                lengthen(codes, rows, lanes, |code| NARROW.lengthen(code));
            }
            Self::Double => {
                for (row, &lanes) in lanes.iter().enumerate() {
                    let mut numbers = [0.0; W];
                    for lane in ones(lanes) {
                        numbers[lane] = f64::from_ne_bytes(bytes.split_off(..8)?.try_into().ok()?);
                    }
                    rows.write(row, numbers);
                }
            }
        }
        Some(())
    }
}

/// Lists the codes of the numbers that each row has in its lanes, and says whether they all fit in 32 bits.
#[inline(always)]
fn shorten<const W: usize>(
    rows: Rows<W>,
    lanes: &[Lanes],
    codes: &mut Vec<u32>,
    code: impl Fn(f64) -> u64,
) -> bool {
    codes.resize(lanes.iter().map(|lanes| lanes.count_ones() as usize).sum::<usize>() + GROUP, 0);
    let mut len = 0;
    let mut too_large = 0;
    for (row, &lanes) in lanes.iter().enumerate() {
        for (numbers, lanes) in rows.read(row, lanes).chunks(GROUP).zip(lanes.to_le_bytes()) {
            let group: [u64; GROUP] = from_fn(|lane| numbers.get(lane).map_or(0, |&number| code(number)));
            too_large |= lanes & groups::nonzero(group.map(|code| (code >> 32) as u32));
            codes[len..len + GROUP].copy_from_slice(&groups::keep(group.map(|code| code as u32), lanes));
            len += lanes.count_ones() as usize;
        }
    }
    codes.truncate(len);
    too_large == 0
}

/// The inverse of [`shorten`], given a group of codes to spare. What the other lanes get means nothing.
#[inline(always)]
fn lengthen<const W: usize>(mut codes: &[u32], rows: Rows<W>, lanes: &[Lanes], number: impl Fn(u32) -> f64) {
    for (row, &lanes) in lanes.iter().enumerate() {
        let mut numbers = [0.0; W];
        for (numbers, lanes) in numbers.chunks_mut(GROUP).zip(lanes.to_le_bytes()) {
            let group = groups::spread(*codes.first_chunk().expect("there is a group to spare"), lanes);
            numbers.iter_mut().zip(group).for_each(|(place, code)| *place = number(code));
            codes = &codes[lanes.count_ones() as usize..];
        }
        rows.write(row, numbers);
    }
}

/// The narrow code of 1 / n, for each n.
#[inline(always)]
fn unit_fractions(denominators: Group) -> Group {
    from_fn(|i| NARROW.shorten(1.0 / f64::from(denominators[i] as i32)) as u32)
}

/// For each narrow code, an n of up to 20 bits for which it is that of 1 / n, or else zero.
#[inline(always)]
fn denominators(codes: Group) -> Group {
    let nearest = from_fn(|i| (1.0 / NARROW.lengthen(codes[i]) + WHOLE).to_bits() as u32 % (1 << 20));
    let fractions = unit_fractions(nearest);
    from_fn(|i| if fractions[i] == codes[i] { nearest[i] } else { 0 })
}

/// A count of paths in 32 bits, for while its place is taken by the backward pass's sum.
pub(super) type Aside = [u8; 4];

#[inline]
pub(super) fn set_aside(paths: f64) -> Aside {
    (ASIDE.shorten(paths) as u32).to_ne_bytes()
}

/// The inverse of [`set_aside`].
#[inline]
pub(super) fn take_back(code: Aside) -> f64 {
    ASIDE.lengthen(u32::from_ne_bytes(code))
}

/// The middle bits of an `f64`.
struct Shortening {
    least_exponent: i64,
    fraction_bits: u32,
}

impl Shortening {
    /// Rounds to the nearest code. That does not fit in 32 bits if the number is out of range.
    #[inline(always)]
    fn shorten(&self, number: f64) -> u64 {
        let dropped = 52 - self.fraction_bits;
        (number.to_bits() as i64 - self.least() + (1 << (dropped - 1))) as u64 >> dropped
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

    use super::super::numbers::Numbers;
    use super::*;

    /// Sends a number in a batch with others that every format can hold.
    fn sent(format: Format, number: f64) -> f64 {
        let [before, after] = [(); 2].map(|()| Numbers::new(2, 16));
        before.rows().write(0, [3.0; 16]);
        before.set(1, 9, number);
        let lanes = [0x0ff7, 1 << 9];
        let mut bytes = Vec::new();
        format.put(before.rows::<16>(), &lanes, &mut Vec::new(), &mut bytes);
        Format::read(&bytes, after.rows::<16>(), &lanes, &mut Vec::new()).unwrap();
        assert!(ones(lanes[0]).all(|lane| after.get(0, lane) == 3.0));
        after.get(1, 9)
    }

    #[test]
    fn what_the_ends_of_paths_pass_back_takes_about_as_many_bits_as_their_counts() {
        let numbers = Numbers::new(255, 16);
        (0..255).for_each(|row| numbers.rows().write(row, [1.0 / (1 + row) as f64; 16]));
        let mut bytes = Vec::new();
        Format::Narrow.put(numbers.rows::<16>(), &[1 << 9; 255], &mut Vec::new(), &mut bytes);
        assert!(bytes.len() * 8 < 255 * 10, "{} bytes", bytes.len());
    }

    #[test]
    fn the_roundings_leave_room_within_the_bound() {
        let roundings = 2.0 * 2f64.powi(-23) + NARROW_LEVELS as f64 * 2f64.powi(-26) + 2.0 * 2f64.powi(-24);
        assert!(roundings + 2.5e9 * 2f64.powi(-53) < 1e-6);
    }

    proptest! {
        #[test]
        fn numbers_of_any_size_keep_the_precision_that_the_bound_assumes(fraction in 1.0..2.0, power in prop_oneof![0..100, 0..1000]) {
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
