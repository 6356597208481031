//! The [narrow](super::code::Narrow) numbers that a message slot may carry, and rounding to them at random.
//!
//! From some exponent up, a grid has every number. Below that it drops one more bit of the fraction for every two
//! exponents, so its gaps grow as the square root of the value. [`precision`](super::precision) says why.

use super::code::Narrow;

const FRACTION_BITS: u32 = Narrow::FRACTION_BITS;

/// However small a value is, it keeps about three digits, and never becomes zero.
const MOST_DROPPED_BITS: u32 = 16;

/// It is known by the exponent from which it drops no bit. The finer of two is the lesser.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Grid(u32);

impl Grid {
    pub const COARSEST: Self = Self(127);
    const FINEST: Self = Self(2 * MOST_DROPPED_BITS + 2);

    /// The exponent of a grid whose coarseness is 1.
    const OF_ONE: u32 = 126 + 2 * FRACTION_BITS - 1;

    /// The coarsest whose [coarseness](Self::coarseness) is at most this.
    pub fn within(coarseness: f64) -> Self {
        let exponent = ((coarseness.to_bits() >> 52) as u32 + Self::OF_ONE).saturating_sub(1023);
        Self(exponent).clamp(Self::FINEST, Self::COARSEST)
    }

    /// The most that the square of a gap is, divided by a value in it, wherever bits are dropped.
    pub fn coarseness(self) -> f64 {
        f64::from_bits(u64::from(self.0 + 1023 - Self::OF_ONE) << 52)
    }

    /// The grid for a slot that up to 2^`reach` masters read.
    #[inline(always)]
    pub fn for_reach(self, reach: u32) -> Self {
        Self(self.0.wrapping_sub(reach).max(Self::FINEST.0))
    }

    #[inline(always)]
    fn dropped_bits(self, number: u32) -> u32 {
        let depth = (self.0 + 1).wrapping_sub(number >> FRACTION_BITS) as i32;
        (depth >> 1).clamp(0, MOST_DROPPED_BITS as i32) as u32
    }

    /// One of the two points around a number, each with the chance that makes it right on average.
    #[inline(always)]
    pub fn round(self, number: u32, random: u32) -> u32 {
        let kept = u32::MAX << self.dropped_bits(number);
        number.wrapping_add(random & !kept) & kept
    }

    /// Rounds a sum to a narrow number: at random if that is to be [rounded](Self::round) again, and else to the nearest.
    #[inline(always)]
    pub fn narrow(self, sum: f64, random: u32) -> f64 {
        let last_bit = 1u64 << Narrow::DROPPED_BITS;
        let is_small = sum < f64::from_bits(u64::from(self.0 + 1023 - 126) << 52);
        let added = std::hint::select_unpredictable(is_small, u64::from(random) % last_bit, last_bit / 2);
        f64::from_bits((sum.to_bits() + added) & last_bit.wrapping_neg())
    }

    /// How many points above zero are at or below a number.
    #[inline(always)]
    pub fn index(self, number: u32) -> u32 {
        let dropped = self.dropped_bits(number);
        (number >> dropped).wrapping_sub(self.origin(dropped) >> dropped).wrapping_add(self.below_origin())
    }

    /// The point that has an [index](Self::index).
    #[inline(always)]
    pub fn point(self, index: u32) -> u32 {
        const WHOLE: u32 = FRACTION_BITS + 1;
        let above =
            index.saturating_sub(self.below_origin()).clamp(1 << (WHOLE - MOST_DROPPED_BITS), 1 << WHOLE);
        // A float's exponent is a logarithm that vector instructions can take. The shift keeps it from rounding up.
        let logarithm = (((above >> 4) as i32 as f32).to_bits() >> 23) + 4 - 127;
        let dropped = WHOLE - logarithm;
        (index.wrapping_sub(self.below_origin()) << dropped).wrapping_add(self.origin(dropped))
    }

    /// Counted from this, the two exponents that drop so many bits run from 2^26 to 2^27. So once the bits are dropped,
    /// each such pair ends where the next begins.
    #[inline(always)]
    fn origin(self, dropped: u32) -> u32 {
        (self.0 - 2 * dropped - 2) << FRACTION_BITS
    }

    /// The points below the lowest origin.
    #[inline(always)]
    fn below_origin(self) -> u32 {
        self.origin(MOST_DROPPED_BITS) >> MOST_DROPPED_BITS
    }
}

/// A series of pseudo-random numbers, any of which can be drawn again.
#[derive(Clone, Copy, Default)]
pub(super) struct Dice(u32);

impl Dice {
    /// Another series, for each `key`.
    pub fn for_key(self, key: usize) -> Self {
        Self(Self(self.roll(key)).roll(key))
    }

    /// The number at a place in the series. It is MurmurHash3's finaliser.
    #[inline(always)]
    pub fn roll(self, place: usize) -> u32 {
        let number = self.0.wrapping_add((place as u32).wrapping_add(1).wrapping_mul(0x9e37_79b9));
        let number = (number ^ number >> 16).wrapping_mul(0x85eb_ca6b);
        let number = (number ^ number >> 13).wrapping_mul(0xc2b2_ae35);
        number ^ number >> 16
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::super::code::Code;
    use super::*;

    fn value(number: u32) -> f64 {
        bytemuck::cast::<_, Narrow>(number).term() * Narrow::SCALE
    }

    fn grids() -> impl Strategy<Value = Grid> {
        (Grid::FINEST.0..=Grid::COARSEST.0).prop_map(Grid)
    }

    proptest! {
        #[test]
        fn a_number_lies_between_two_points_whose_gap_is_as_the_proof_needs(
            grid in grids(),
            number in 1u32 << 25..=126 << 25,
        ) {
            let [below, above] = [0, 1].map(|step| grid.point(grid.index(number) + step));
            prop_assert!((below..above).contains(&number));
            prop_assert_eq!(grid.round(number, 0), below);
            prop_assert_eq!(grid.round(number, u32::MAX), if below == number { below } else { above });
            prop_assert_eq!(grid.index(above), grid.index(below) + 1);
            let gap = value(above) - value(below);
            prop_assert!(above == below + 1 || gap * gap <= grid.coarseness() * value(below));
            prop_assert_eq!(Grid::within(grid.coarseness() * 1.9), grid);
            prop_assert_eq!([grid.index(0), grid.point(0), grid.round(0, u32::MAX)], [0; 3]);
        }

        #[test]
        fn rounding_is_right_on_average(fraction in 1.0..2.0f64, exponent in -70..-26, key: u32) {
            const ROLLS: usize = 10_000;
            let grid = Grid(100);
            let sum = fraction * 2f64.powi(exponent);
            let [first, second] = [0, 1].map(|stage| Dice(key).for_key(stage));
            let rounded = |i| grid.round(bytemuck::cast(Narrow::of(grid.narrow(sum, first.roll(i)))), second.roll(i));
            let error: f64 = (0..ROLLS).map(|i| value(rounded(i)) - sum).sum();
            prop_assert!(error.abs() < 7.0 * (ROLLS as f64 * grid.coarseness() * sum / 4.0).sqrt());
        }
    }
}
