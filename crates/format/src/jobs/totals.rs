//! What SQL's aggregate functions need to know of some numbers, in a form that merges in any order.

use bytemuck::{Pod, Zeroable};

/// A float, a NULL or an overflow, in one word. The last two are NaNs that no float is stored as.
///
/// The least and the greatest of integers are found from [words](Self::of_integer) that sort as floats do, and mean nothing as floats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub struct Number(pub u64);

impl Number {
    const NAN: u64 = 0x7ff8 << 48;
    /// SQL's NULL.
    pub const NULL: Self = Self(Self::NAN + 1);
    /// The value of arithmetic that has overflowed.
    pub const OVERFLOWED: Self = Self(Self::NAN + 2);

    /// Any float.
    #[inline]
    pub fn of(float: f64) -> Self {
        Self(if float.is_nan() { Self::NAN } else { float.to_bits() })
    }

    /// An integer, which can be ranked but not added. The two whose words are taken count as overflows.
    #[inline]
    pub fn of_integer(integer: i64) -> Self {
        let number = Self(reflected(integer) as u64);
        if number == Self::NULL { Self::OVERFLOWED } else { number }
    }

    /// The inverse of [`of_integer`](Self::of_integer).
    #[inline]
    pub fn integer(self) -> Option<i64> {
        self.get().map(|_| reflected(self.0 as i64))
    }

    /// Its float, if it has one.
    #[inline]
    pub fn get(self) -> Option<f64> {
        (self != Self::NULL && self != Self::OVERFLOWED).then(|| f64::from_bits(self.0))
    }
}

/// Reverses the order of the negative integers, since a float's magnitude grows as it falls.
fn reflected(integer: i64) -> i64 {
    if integer < 0 { integer ^ i64::MAX } else { integer }
}

/// What the [`Number`]s of an output's column are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Numbers {
    /// Whole floats, none of which is NULL.
    Counts,
    /// Floats or NULLs.
    Floats,
    /// [Integers](Number::of_integer) or NULLs.
    Integers,
}

/// The totals of some numbers. That of none is all zeros, which take no room in a message.
#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct Totals {
    /// How many there are.
    pub rows: u64,
    /// How many of them are NULL, or the largest count there is if one has overflowed.
    pub nulls: u64,
    pub(super) sum: f64,
    /// What rounding has taken from the sum (Knuth's two-sum), so that its error does not grow with a group of billions.
    pub(super) lost: f64,
    /// The [rank](rank_of) of the greatest.
    pub(super) greatest: u64,
    /// The complement of the rank of the least.
    pub(super) least: u64,
}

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
            totals.nulls = OVERFLOWED;
        }
        totals
    }

    /// Whether any of the numbers is the result of an overflow.
    pub fn has_overflowed(self) -> bool {
        self.nulls == OVERFLOWED
    }

    fn sum(self) -> f64 {
        if self.sum.is_finite() { self.sum + self.lost } else { self.sum }
    }

    /// Those of no number.
    pub const NOTHING: Self = Self { rows: 0, nulls: 0, sum: 0.0, lost: 0.0, greatest: 0, least: 0 };

    /// Those of the numbers of both.
    #[inline]
    pub fn plus(self, other: Self) -> Self {
        let sum = self.sum + other.sum;
        let kept_of_other = sum - self.sum;
        let lost = (self.sum - (sum - kept_of_other)) + (other.sum - kept_of_other);
        Self {
            rows: self.rows + other.rows,
            nulls: self.nulls.saturating_add(other.nulls),
            sum,
            lost: self.lost + other.lost + lost,
            greatest: self.greatest.max(other.greatest),
            least: self.least.max(other.least),
        }
    }
}

/// An aggregate function.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Function {
    /// `count(*)`.
    CountRows,
    /// How many numbers are not NULL.
    Count,
    /// Their sum. Like all that follow but the last, it is NULL if there are none.
    Sum,
    /// Their mean.
    Average,
    /// The least of them.
    Least,
    /// The greatest of them.
    Greatest,
    /// Their sum, or 0 if there are none.
    Total,
}

impl Function {
    /// Whether it gives a whole number that is never NULL.
    pub fn counts(self) -> bool {
        matches!(self, Self::CountRows | Self::Count)
    }

    /// Whether it needs totals that were made with their extremes.
    pub fn needs_extremes(self) -> bool {
        matches!(self, Self::Least | Self::Greatest)
    }

    /// Its value for the numbers that have these totals.
    #[inline]
    pub fn of(self, totals: Totals) -> Number {
        let count = totals.rows.saturating_sub(totals.nulls);
        Number::of(match self {
            Self::CountRows => totals.rows as f64,
            Self::Count => count as f64,
            Self::Total => totals.sum(),
            _ if count == 0 => return Number::NULL,
            Self::Sum => totals.sum(),
            Self::Average => totals.sum() / count as f64,
            Self::Least => return number_of(!totals.least),
            Self::Greatest => return number_of(totals.greatest),
        })
    }
}

/// A number that sorts as a float does. A [`Number`]'s NaN is positive, and so is above all others, as in SQL.
#[inline]
pub(super) fn rank_of(float: f64) -> u64 {
    if float.is_sign_negative() { !float.to_bits() } else { float.to_bits() | 1 << 63 }
}

fn number_of(rank: u64) -> Number {
    Number(if rank >> 63 == 1 { rank & !(1 << 63) } else { !rank })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_and_the_greatest_of_integers_are_exact() {
        let integers =
            [i64::MIN, i64::MIN + 1, -(1 << 53) - 1, -1, 0, 1, (1 << 53) + 1, i64::MAX - 1, i64::MAX];
        for (a, b) in integers.into_iter().flat_map(|a| integers.map(|b| (a, b))) {
            let [one, other] = [a, b].map(|it| Totals::of(&[Number::NULL, Number::of_integer(it)], true));
            let totals = one.plus(other);
            assert!(!totals.has_overflowed());
            assert_eq!(Function::Least.of(totals).integer(), Some(a.min(b)));
            assert_eq!(Function::Greatest.of(totals).integer(), Some(a.max(b)));
        }
    }

    #[test]
    fn the_error_of_a_sum_does_not_grow_with_its_terms() {
        let tenth = Totals::of(&[Number::of(0.1)], false);
        let sum = (0..10_000_000).fold(Totals::NOTHING, |all, _| all.plus(tenth)).sum();
        assert!((sum - 1e6).abs() < 1e-9, "{sum}");
    }
}
