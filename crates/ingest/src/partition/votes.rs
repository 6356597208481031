//! The arithmetic that clustering and refinement share: weights of one byte, a tally of votes, and repeatable chance.

/// The weight of an arc as a floating-point number of one byte, with two bits of mantissa. A greater byte is a
/// greater weight. Sums are taken of whole values, so that they do not depend on their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ArcWeight(pub u8);

impl ArcWeight {
    /// It keeps the sum of a coarsest level's weights within 63 bits.
    const GREATEST: u64 = 1 << 42;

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
        let value = value.clamp(4, Self::GREATEST);
        let exponent = value.ilog2() - 2;
        // A mantissa that rounds up to 4 carries into the exponent.
        let mantissa = ((value + (1 << exponent) / 2) >> exponent) - 4;
        Self(4 * exponent as u8 + mantissa as u8)
    }

    #[inline]
    pub fn value(self) -> u64 {
        Self::VALUES[usize::from(self.0)]
    }
}

/// Adds up the votes of one vertex's neighbours. Candidates that are equal modulo [`Tally::COUNTERS`] share their
/// votes, which is rare among a few and spares a hash table.
pub struct Tally {
    counters: Box<[u64; Self::COUNTERS]>,
    /// What a counter holds when it has no votes. Raising it above them all is how they are cleared.
    floor: u64,
    cast: u64,
}

/// A candidate's votes, and then its name, which settles a tie.
pub type Standing = (u64, u32);

impl Tally {
    const COUNTERS: usize = 1 << 12;

    pub fn new() -> Self {
        Self { counters: Box::new([0; Self::COUNTERS]), floor: 0, cast: 0 }
    }

    /// Forgets earlier votes, counts these, and returns the winner. Without any, that is 0 with no votes.
    #[inline]
    pub fn elect(&mut self, ballots: impl Iterator<Item = (u32, u64)>) -> Standing {
        self.floor += self.cast;
        let mut cast = 0;
        let mut best = 0u128;
        for (candidate, votes) in ballots {
            let counter = &mut self.counters[candidate as usize % Self::COUNTERS];
            *counter = self.floor.max(*counter) + votes;
            cast += votes;
            best = best.max(u128::from(*counter) << 64 | u128::from(candidate));
        }
        self.cast = cast;
        (((best >> 64) as u64).saturating_sub(self.floor), best as u32)
    }

    /// All the votes of the last election.
    #[inline]
    pub fn cast(&self) -> u64 {
        self.cast
    }

    #[inline]
    pub fn votes(&self, candidate: u32) -> u64 {
        self.counters[candidate as usize % Self::COUNTERS].saturating_sub(self.floor)
    }
}

/// Gives each of `candidates` the weight beside it.
#[inline]
pub fn ballots(candidates: &[u32], weights: &[ArcWeight]) -> impl Iterator<Item = (u32, u64)> + Clone {
    candidates.iter().zip(weights).map(|(&candidate, weight)| (candidate, weight.value()))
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
        let values = Vec::from_iter((8..168).map(|step| 2f64.powf(f64::from(step) / 4.0) as u64));
        let weights = Vec::from_iter(values.iter().map(|&value| ArcWeight::nearest(value)));
        assert!(weights.is_sorted());
        assert!(
            values.iter().zip(&weights).all(|(&value, weight)| weight.value().abs_diff(value) <= value / 8)
        );
        assert_eq!(ArcWeight::nearest(u64::MAX).value(), ArcWeight::GREATEST);
    }
}
