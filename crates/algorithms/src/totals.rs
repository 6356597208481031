//! What SQL's aggregate functions need to know of some numbers, in a form that merges in any order.

use bytemuck::{Pod, Zeroable};
use phantom_engine::Merge;
use phantom_format::jobs::Number;

/// The totals of some numbers. That of none is all zeros, which take no room in a message.
#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct Totals {
    /// How many there are.
    pub rows: u64,
    /// How many of them are NULL.
    pub nulls: u64,
    sum: f64,
    /// What rounding has taken from the sum (Knuth's two-sum), so that its error does not grow with a group of billions.
    lost: f64,
    /// The [rank](rank_of) of the greatest, or [`OVERFLOWED`].
    greatest: u64,
    /// The complement of the rank of the least.
    least: u64,
}

/// It is above the rank of every float.
const OVERFLOWED: u64 = u64::MAX;

impl Totals {
    /// Those of up to a few thousand numbers. The least and the greatest are left out unless they are wanted.
    #[inline]
    pub fn of(numbers: &[Number], with_extremes: bool) -> Self {
        let mut totals = Self { rows: numbers.len() as u64, ..Self::NOTHING };
        for &number in numbers {
            totals.sum += number.get().unwrap_or(0.0);
            totals.nulls += u64::from(number.get().is_none());
        }
        if with_extremes {
            for rank in numbers.iter().filter_map(|number| number.get()).map(rank_of) {
                totals.greatest = totals.greatest.max(rank);
                totals.least = totals.least.max(!rank);
            }
        }
        if totals.nulls > 0 && numbers.contains(&Number::OVERFLOWED) {
            totals.greatest = OVERFLOWED;
        }
        totals
    }

    pub fn has_overflowed(self) -> bool {
        self.greatest == OVERFLOWED
    }

    pub fn sum(self) -> f64 {
        if self.sum.is_finite() { self.sum + self.lost } else { self.sum }
    }

    pub fn least(self) -> f64 {
        float_of(!self.least)
    }

    pub fn greatest(self) -> f64 {
        float_of(self.greatest)
    }
}

impl Merge for Totals {
    const NOTHING: Self = Self { rows: 0, nulls: 0, sum: 0.0, lost: 0.0, greatest: 0, least: 0 };

    #[inline]
    fn merge(self, other: Self) -> Self {
        let sum = self.sum + other.sum;
        let kept_of_other = sum - self.sum;
        let lost = (self.sum - (sum - kept_of_other)) + (other.sum - kept_of_other);
        Self {
            rows: self.rows + other.rows,
            nulls: self.nulls + other.nulls,
            sum,
            lost: self.lost + other.lost + lost,
            greatest: self.greatest.max(other.greatest),
            least: self.least.max(other.least),
        }
    }
}

/// A number that sorts as a float does. A [`Number`]'s NaN is positive, and so is above all others, as in SQL.
fn rank_of(float: f64) -> u64 {
    if float.is_sign_negative() { !float.to_bits() } else { float.to_bits() | 1 << 63 }
}

fn float_of(rank: u64) -> f64 {
    f64::from_bits(if rank >> 63 == 1 { rank & !(1 << 63) } else { !rank })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_error_of_a_sum_does_not_grow_with_its_terms() {
        let tenth = Totals::of(&[Number::of(0.1)], false);
        let sum = (0..10_000_000).fold(Totals::NOTHING, |all, _| all.merge(tenth)).sum();
        assert!((sum - 1e6).abs() < 1e-9, "{sum}");
    }
}
