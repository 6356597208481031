//! The arithmetic that clustering and refinement share: weights of one byte, a tally of votes, and repeatable chance.

use bytemuck::cast;
use wide::{f32x8, u32x8};

/// How many vertices vote at once.
pub const LANES: usize = 8;

/// The most arcs that a vertex of any level has.
pub const LONGEST_ROW: usize = 32;

/// The weight of an arc as a floating-point number of one byte, with two bits of mantissa. A greater byte is a
/// greater weight.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ArcWeight(pub u8);

impl ArcWeight {
    /// It keeps the sum of a coarsest level's weights within 63 bits.
    const GREATEST: u64 = 1 << 42;

    /// That of an arc which is not there.
    pub const NONE: Self = Self(0);
    pub const HEAVIEST: Self = Self(4 * (Self::GREATEST.ilog2() as u8 - 2));

    const VALUES: [u64; 256] = {
        let mut values = [Self::GREATEST; 256];
        let mut byte = 0;
        while (4 + byte % 4) << (byte / 4) < Self::GREATEST {
            values[byte as usize] = (4 + byte % 4) << (byte / 4);
            byte += 1;
        }
        values
    };

    /// The weight that is nearest to `value`.
    #[inline]
    pub fn nearest(value: u64) -> Self {
        let value = value.clamp(5, Self::GREATEST);
        let exponent = value.ilog2() - 2;
        // A mantissa that rounds up to 4 carries into the exponent.
        let mantissa = ((value + (1 << exponent) / 2) >> exponent) - 4;
        Self(4 * exponent as u8 + mantissa as u8)
    }

    #[inline]
    pub fn value(self) -> u64 {
        Self::VALUES[usize::from(self.0)]
    }

    #[inline]
    pub fn doubled(self, times: u8) -> Self {
        Self(self.0.saturating_add(4 * times))
    }

    /// Their values, with 0 for [`NONE`](Self::NONE). A byte is a float's exponent and its first two bits of mantissa.
    #[inline]
    pub fn values(weights: [Self; LANES]) -> f32x8 {
        let bytes = u32x8::from_array(std::array::from_fn(|lane| weights[lane].0.into()));
        cast(((bytes << 21u32) + u32x8::splat(4f32.to_bits())) & !bytes.simd_eq(u32x8::splat(0)))
    }
}

/// The `weights` in the lanes where two candidates are the same, and 0 elsewhere.
#[inline]
pub fn if_same(first: u32x8, second: u32x8, weights: f32x8) -> f32x8 {
    cast::<_, f32x8>(first.simd_eq(second)) & weights
}

/// The sum of some whole weights, which does not depend on how vertices fall into groups.
#[inline]
pub fn sum(weights: f32x8) -> u64 {
    weights.as_array().iter().map(|&weight| f64::from(weight)).sum::<f64>() as u64
}

/// Adds up the votes of the neighbours of eight vertices, one in each lane. Rows are short, so it compares every two arcs.
/// They are always in the same order, so the rounding is too.
#[derive(Default)]
pub struct Tally {
    /// By arc, the votes for its candidate up to that arc.
    running: [f32x8; LONGEST_ROW],
}

impl Tally {
    /// Returns the winners' votes, and the winners. The lesser candidate wins a tie. A winner with no votes means nothing.
    #[inline]
    pub fn elect(&mut self, candidates: &[u32x8], weights: &[f32x8]) -> (f32x8, u32x8) {
        let mut most = f32x8::ZERO;
        let mut winners = u32x8::splat(0);
        for (arc, (&candidate, running)) in candidates.iter().zip(&mut self.running).enumerate() {
            let earlier = candidates[..arc].iter().zip(&weights[..arc]);
            *running =
                earlier.fold(weights[arc], |sum, (&other, &weight)| sum + if_same(candidate, other, weight));
            let tied = cast::<_, u32x8>(running.simd_eq(most)).select(winners.min(candidate), winners);
            winners = cast::<_, u32x8>(running.simd_gt(most)).select(candidate, tied);
            most = most.fast_max(*running);
        }
        (most, winners)
    }

    /// One lane's `candidates` in the last election, with their votes. One that is listed twice has all of them the second time.
    pub fn standings(&self, candidates: &[u32x8], lane: usize) -> impl Iterator<Item = Standing> {
        let standing = move |(votes, candidates): (&f32x8, &u32x8)| {
            Standing::new(votes.as_array()[lane], candidates.as_array()[lane])
        };
        self.running.iter().zip(candidates).map(standing)
    }
}

/// A candidate and its votes. The greater standing wins.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Standing(u64);

impl Standing {
    #[inline]
    pub fn new(votes: f32, candidate: u32) -> Self {
        Self(u64::from(votes.to_bits()) << 32 | u64::from(!candidate))
    }

    #[inline]
    pub fn votes(self) -> f32 {
        f32::from_bits((self.0 >> 32) as u32)
    }

    #[inline]
    pub fn candidate(self) -> u32 {
        !(self.0 as u32)
    }
}

/// A number that looks random, and depends only on its arguments.
#[inline]
pub fn scramble(first: u32, second: u32) -> u32 {
    let hash =
        (u64::from(first) << 32 | u64::from(second)).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((hash ^ hash >> 32).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 32) as u32
}

/// A repeatable draw from 0 up to 1.
#[inline]
pub fn chance(first: u32, second: u32) -> f32 {
    (scramble(first, second) >> 8) as f32 / (1 << 24) as f32
}

/// What a draw is for. With the level and the round, it keeps one vertex's draws independent of each other.
#[derive(Clone, Copy)]
pub enum Draw {
    Witness,
    WaitsToJoin,
    Joins,
    Overflows,
    WaitsToMove,
    Moves,
    Rounding,
    Whim,
    Anywhere,
    Priced,
}

impl Draw {
    /// The second argument of [`chance`] or [`scramble`].
    pub fn seed(self, depth: usize, round: usize) -> u32 {
        (self as u32) << 16 | (depth as u32) << 8 | round as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_weight_of_one_byte_keeps_its_order_and_an_eighth_of_precision() {
        let values = Vec::from_iter((10..168).map(|step| 2f64.powf(f64::from(step) / 4.0) as u64));
        let weights = Vec::from_iter(values.iter().map(|&value| ArcWeight::nearest(value)));
        assert!(weights.is_sorted());
        assert!(
            values.iter().zip(&weights).all(|(&value, weight)| weight.value().abs_diff(value) <= value / 8)
        );
        assert_eq!(ArcWeight::nearest(u64::MAX).value(), ArcWeight::GREATEST);
        assert_eq!(ArcWeight::nearest(u64::MAX), ArcWeight::HEAVIEST);
    }

    #[test]
    fn each_lane_elects_whom_a_plain_count_does() {
        let candidate = |arc, lane: usize| u32::MAX / 5 * (scramble(arc, lane as u32) % 6);
        let weight =
            |arc, lane: usize| ArcWeight([0, 1, 40, 40, 44, 47][scramble(lane as u32, arc) as usize % 6]);
        for length in 1..=LONGEST_ROW as u32 {
            let candidates = Vec::from_iter(
                (0..length).map(|arc| u32x8::from_array(std::array::from_fn(|lane| candidate(arc, lane)))),
            );
            let weights = Vec::from_iter(
                (0..length).map(|arc| ArcWeight::values(std::array::from_fn(|lane| weight(arc, lane)))),
            );
            let (votes, winners) = Tally::default().elect(&candidates, &weights);
            for lane in 0..LANES {
                let arcs = (0..length).filter(|&arc| weight(arc, lane) != ArcWeight::NONE);
                let standing = |name| {
                    let votes: u64 = arcs
                        .clone()
                        .filter(|&arc| candidate(arc, lane) == name)
                        .map(|arc| weight(arc, lane).value())
                        .sum();
                    Standing::new(votes as f32, name)
                };
                let best = arcs.clone().map(|arc| standing(candidate(arc, lane))).max();
                let votes = votes.as_array()[lane];
                assert!(best == (votes > 0.0).then(|| Standing::new(votes, winners.as_array()[lane])));
            }
        }
    }
}
