//! What SQL's aggregate functions need to know of some numbers, in a form that merges in any order.

use arrow_buffer::i256;
use bytemuck::{Pod, Zeroable};

use super::numbers::{Cell, Number, Numbers, Units};
use super::purpose::Purpose;
use crate::columns::decimal::USUAL_DIGITS;

/// What [`Totals`] keep of their numbers, beside how many there are. The state of no number is all zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fold {
    /// A sum of floats, and what rounding has taken from it, so that its error does not grow with a group of billions.
    Sum,
    /// A sum of [`Units`] in three words, which no number of terms overflows. So the order of adding cannot matter.
    ExactSum,
    /// The rank of the greatest float, and the complement of that of the least.
    Extremes,
    /// The same of [`Units`], in two words each.
    ExactExtremes,
    /// The mean of some floats, what rounding has taken from it, and the root of the sum of their squared distances from it.
    /// All are in units of [`SPREAD_UNIT`], and merge as in Chan, Golub and LeVeque (1983).
    Spread,
}

type State = [u64; 4];

/// In these units, neither the distance between two floats overflows, nor the root for any number of them.
const SPREAD_UNIT: f64 = (1u64 << 32) as f64;

impl Fold {
    /// In the order of their numbers.
    const ALL: [Self; 5] = [Self::Sum, Self::ExactSum, Self::Extremes, Self::ExactExtremes, Self::Spread];

    /// That of a measure.
    pub fn of(purpose: Purpose, numbers: Numbers) -> Self {
        match (purpose, numbers.is_float()) {
            (Purpose::Spread, _) => Self::Spread,
            (Purpose::Extreme, true) => Self::Extremes,
            (Purpose::Extreme, false) => Self::ExactExtremes,
            (_, true) => Self::Sum,
            (_, false) => Self::ExactSum,
        }
    }

    /// How many words each of its numbers takes.
    #[inline]
    pub const fn term_words(self) -> usize {
        if matches!(self, Self::ExactSum | Self::ExactExtremes) { 2 } else { 1 }
    }

    /// The state of the one number in these words, unless that is NULL or an overflow.
    #[inline(always)]
    pub(super) fn state_of(self, term: &[u64]) -> Option<State> {
        let units = || Units([term[0], term[1]]).get();
        Some(match self {
            Self::Sum => [Number(term[0]).get()?.to_bits(), 0, 0, 0],
            Self::Spread => [(Number(term[0]).get()? / SPREAD_UNIT).to_bits(), 0, 0, 0],
            Self::ExactSum => [term[0], term[1], (units()? >> 127) as u64, 0],
            Self::Extremes => Number(term[0]).get().map(rank_of).map(|rank| [rank, !rank, 0, 0])?,
            Self::ExactExtremes => units().map(|it| (it ^ i128::MIN) as u128).map(|it| split([it, !it]))?,
        })
    }

    /// The state of the numbers of two states, which have so many.
    #[inline(always)]
    pub(super) fn merge(self, [a, b]: [State; 2], counts: [u64; 2]) -> State {
        match self {
            Self::Sum => {
                let (sum, lost) = two_sum(f64::from_bits(a[0]), f64::from_bits(b[0]));
                [sum.to_bits(), (f64::from_bits(a[1]) + f64::from_bits(b[1]) + lost).to_bits(), 0, 0]
            }
            Self::ExactSum => {
                let (low, carry) = joined(a)[0].overflowing_add(joined(b)[0]);
                split([low, a[2].wrapping_add(b[2]).wrapping_add(carry.into()).into()])
            }
            Self::Extremes => [a[0].max(b[0]), a[1].max(b[1]), 0, 0],
            Self::ExactExtremes => split([0, 1].map(|at| joined(a)[at].max(joined(b)[at]))),
            Self::Spread if counts[0] == 0 => b,
            Self::Spread if counts[1] == 0 => a,
            Self::Spread => merge_spreads([a, b], counts.map(|count| count as f64)),
        }
    }
}

#[inline]
fn merge_spreads(states: [State; 2], [count, other_count]: [f64; 2]) -> State {
    let [[mean, lost, root, _], [other_mean, other_lost, other_root, _]] =
        states.map(|it| it.map(f64::from_bits));
    let gap = (other_mean - mean) + (other_lost - lost);
    let share = other_count / (count + other_count);
    let (mean, lost) = two_sum(mean, lost + gap * share);
    let between = gap * (count * share).sqrt();
    let squares = root * root + other_root * other_root + between * between;
    let is_in_range = squares.is_normal() || root + other_root + between.abs() == 0.0;
    let root = if is_in_range { squares.sqrt() } else { root.hypot(other_root).hypot(between) };
    [mean, lost, root, 0.0].map(f64::to_bits)
}

/// A sum, and what rounding has taken from it (Knuth's two-sum).
#[inline]
fn two_sum(a: f64, b: f64) -> (f64, f64) {
    let sum = a + b;
    let kept_of_b = sum - a;
    (sum, (a - (sum - kept_of_b)) + (b - kept_of_b))
}

#[inline]
fn joined(state: State) -> [u128; 2] {
    [u128::from(state[1]) << 64 | u128::from(state[0]), u128::from(state[3]) << 64 | u128::from(state[2])]
}

#[inline]
fn split([first, second]: [u128; 2]) -> State {
    [first as u64, (first >> 64) as u64, second as u64, (second >> 64) as u64]
}

/// A number that sorts as a float does. A [`Number`]'s NaN is positive, and so is above all others, as in SQL.
#[inline]
fn rank_of(float: f64) -> u64 {
    if float.is_sign_negative() { !float.to_bits() } else { float.to_bits() | 1 << 63 }
}

fn float_of(rank: u64) -> f64 {
    f64::from_bits(if rank >> 63 == 1 { rank & !(1 << 63) } else { !rank })
}

/// The totals of some numbers. That of none is all zeros, which take no room in a message.
///
/// They know their own [`Fold`], so a node that has no shard, and so has seen no type, can merge them.
#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct Totals {
    /// How many there are, below the number of their fold.
    rows_and_fold: u64,
    /// How many of them are NULL, or the largest count there is if one has overflowed.
    pub(super) nulls: u64,
    pub(super) state: State,
}

const OVERFLOWED: u64 = u64::MAX;
const ROW_BITS: u32 = 61;

impl Totals {
    /// Those of no number.
    pub const NOTHING: Self = Self { rows_and_fold: 0, nulls: 0, state: [0; 4] };

    #[inline]
    pub(super) fn new(fold: Fold, rows: u64, nulls: u64, state: State) -> Self {
        Self { rows_and_fold: (fold as u64) << ROW_BITS | rows, nulls, state }
    }

    /// Those of up to a few thousand numbers, which are in these words.
    #[inline]
    pub fn of(fold: Fold, terms: &[u64]) -> Self {
        match fold {
            Fold::Sum => Self::adding(terms),
            Fold::ExactSum => Self::folding(Fold::ExactSum, terms),
            Fold::Extremes => Self::folding(Fold::Extremes, terms),
            Fold::ExactExtremes => Self::folding(Fold::ExactExtremes, terms),
            Fold::Spread => Self::folding(Fold::Spread, terms),
        }
    }

    /// Those of so many zeros.
    #[inline]
    pub fn of_zeros(rows: u64) -> Self {
        Self::new(Fold::Sum, rows, 0, [0; 4])
    }

    /// Those of one number.
    #[inline(always)]
    pub fn of_one(fold: Fold, term: Cell) -> Self {
        let term = &term[..fold.term_words()];
        let state = fold.state_of(term);
        Self::counted(fold, term, state.is_some().into(), state.unwrap_or_default())
    }

    /// It is inlined so that each fold has a loop of its own.
    #[inline(always)]
    fn folding(fold: Fold, terms: &[u64]) -> Self {
        let mut state = [0; 4];
        let mut count = 0;
        for term in terms.chunks_exact(fold.term_words()) {
            let of_term = fold.state_of(term);
            state = fold.merge([state, of_term.unwrap_or_default()], [count, of_term.is_some().into()]);
            count += u64::from(of_term.is_some());
        }
        Self::counted(fold, terms, count, state)
    }

    /// So few floats lose too little in rounding to be worth keeping.
    #[inline]
    fn adding(terms: &[u64]) -> Self {
        // A NULL and an overflow are NaNs, so a finite sum has met neither.
        let (fours, rest) = terms.as_chunks::<4>();
        let sums = fours
            .iter()
            .fold([0.0; 4], |sums, terms| std::array::from_fn(|at| sums[at] + f64::from_bits(terms[at])));
        let sum = rest
            .iter()
            .fold((sums[0] + sums[1]) + (sums[2] + sums[3]), |sum, &term| sum + f64::from_bits(term));
        if sum.is_finite() {
            return Self::new(Fold::Sum, terms.len() as u64, 0, [sum.to_bits(), 0, 0, 0]);
        }
        let mut sum = 0.0;
        let mut count = 0;
        for &term in terms {
            sum += Number(term).get().unwrap_or(0.0);
            count += u64::from(Number(term).get().is_some());
        }
        Self::counted(Fold::Sum, terms, count, [f64::to_bits(sum), 0, 0, 0])
    }

    /// Those of some `terms`, of which `count` are numbers and have this `state`.
    #[inline(always)]
    fn counted(fold: Fold, terms: &[u64], count: u64, state: State) -> Self {
        let rows = (terms.len() / fold.term_words()) as u64;
        let numbers = if fold.term_words() == 1 { Numbers::Floats } else { Numbers::Integers };
        let nulls = if count < rows && numbers.has_overflow(terms) { OVERFLOWED } else { rows - count };
        Self::new(fold, rows, nulls, state)
    }

    /// How many numbers there are, with those that are NULL.
    #[inline]
    pub fn rows(self) -> u64 {
        self.rows_and_fold % (1 << ROW_BITS)
    }

    #[inline]
    fn count(self) -> u64 {
        self.rows().saturating_sub(self.nulls)
    }

    /// Whether any of the numbers is the result of an overflow.
    pub fn has_overflowed(self) -> bool {
        self.nulls == OVERFLOWED
    }

    /// Those of the numbers of both.
    #[inline]
    pub fn plus(self, other: Self) -> Self {
        self.plus_by(Fold::ALL[((self.rows_and_fold | other.rows_and_fold) >> ROW_BITS) as usize], other)
    }

    /// The same, for a caller that knows their fold.
    #[inline(always)]
    pub fn plus_by(self, fold: Fold, other: Self) -> Self {
        let state = fold.merge([self.state, other.state], [self.count(), other.count()]);
        Self::new(fold, self.rows() + other.rows(), self.nulls.saturating_add(other.nulls), state)
    }

    #[inline]
    pub(super) fn float_sum(self) -> f64 {
        let sum = f64::from_bits(self.state[0]);
        if sum.is_finite() { sum + f64::from_bits(self.state[1]) } else { sum }
    }

    fn exact_sum(self) -> i256 {
        i256::from_parts(joined(self.state)[0], (self.state[2] as i64).into())
    }

    /// The sum of numbers of any type, as a float.
    fn rounded_sum(self, numbers: Numbers) -> f64 {
        if numbers.is_float() {
            return self.float_sum();
        }
        let sum = self.exact_sum();
        let (low, high) = sum.to_parts();
        let units = sum.to_i128().map_or_else(|| high as f64 * 2f64.powi(128) + low as f64, |it| it as f64);
        if let Numbers::Decimals([_, scale]) = numbers { units / 10f64.powi(scale.into()) } else { units }
    }
}

/// An aggregate function.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
    /// Their standard deviation as a sample, which is NULL for one number too.
    Deviation,
    /// Their sum, or 0 if there are none.
    Total,
}

impl Function {
    /// What it wants of its argument.
    #[inline]
    pub fn purpose(self) -> Purpose {
        match self {
            Self::CountRows | Self::Count => Purpose::Presence,
            Self::Average => Purpose::Number,
            Self::Sum | Self::Total => Purpose::Sum,
            Self::Least | Self::Greatest => Purpose::Extreme,
            Self::Deviation => Purpose::Spread,
        }
    }

    /// How many words of its [`Cell`] may be other than zero.
    #[inline]
    pub fn words(self) -> usize {
        self.purpose().term_words()
    }

    /// The [words](Self::words) of all of some functions.
    pub fn words_of(functions: &[Self]) -> usize {
        functions.iter().map(|function| function.words()).sum()
    }

    /// The type of its value, given that of its argument.
    #[inline]
    pub fn gives(self, numbers: Numbers) -> Numbers {
        match (self, numbers) {
            (Self::CountRows | Self::Count, _) | (Self::Sum | Self::Total, Numbers::Booleans) => {
                Numbers::Integers
            }
            (Self::Sum | Self::Total, Numbers::Decimals([_, scale])) => {
                Numbers::Decimals([USUAL_DIGITS as u8, scale])
            }
            (Self::Average | Self::Deviation, _) | (Self::Sum | Self::Total, Numbers::Singles) => {
                Numbers::Floats
            }
            _ => numbers,
        }
    }

    /// Its value for some `numbers` that have these totals. A sum that its type cannot hold is an overflow.
    #[inline]
    pub fn of(self, totals: Totals, numbers: Numbers) -> Cell {
        let float = |float: f64| [Number::of(float).0, 0];
        let count = totals.count();
        let is_float = self.gives(numbers).is_float();
        let fewest = match self {
            Self::CountRows | Self::Count | Self::Total => 0,
            Self::Deviation => 2,
            _ => 1,
        };
        if count < fewest {
            return self.gives(numbers).null_and_overflow()[0];
        }
        let units_of = |rank: u128| Units::of(rank as i128 ^ i128::MIN).0;
        match self {
            Self::CountRows => [totals.rows(), 0],
            Self::Count => [count, 0],
            Self::Sum | Self::Total if is_float => float(totals.float_sum()),
            Self::Sum | Self::Total => {
                let fits =
                    |&sum: &i128| matches!(numbers, Numbers::Decimals(_)) || i64::try_from(sum).is_ok();
                totals.exact_sum().to_i128().filter(fits).map_or(Units::OVERFLOWED, Units::of).0
            }
            Self::Average => float(totals.rounded_sum(numbers) / count as f64),
            Self::Greatest if is_float => float(float_of(totals.state[0])),
            Self::Least if is_float => float(float_of(!totals.state[1])),
            Self::Greatest => units_of(joined(totals.state)[0]),
            Self::Least => units_of(!joined(totals.state)[1]),
            Self::Deviation => {
                let [mean, _, root, _] = totals.state.map(f64::from_bits);
                let is_defined = mean.is_finite() && root.is_finite();
                float(if is_defined { root / ((count - 1) as f64).sqrt() * SPREAD_UNIT } else { f64::NAN })
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn one_by_one(fold: Fold, terms: impl IntoIterator<Item = Cell>) -> Totals {
        terms
            .into_iter()
            .fold(Totals::NOTHING, |all, term| all.plus(Totals::of(fold, &term[..fold.term_words()])))
    }

    fn float(function: Function, fold: Fold, floats: impl IntoIterator<Item = f64>) -> f64 {
        let totals = one_by_one(fold, floats.into_iter().map(|it| [Number::of(it).0, 0]));
        f64::from_bits(function.of(totals, Numbers::Floats)[0])
    }

    #[test]
    fn the_least_and_the_greatest_of_integers_are_exact() {
        let integers = [i64::MIN, -(1 << 53) - 1, -1, 0, 1, (1 << 53) + 1, Number::NULL.0 as i64, i64::MAX];
        let integers = integers.map(i128::from);
        for (a, b) in integers.into_iter().flat_map(|a| integers.map(|b| (a, b))) {
            let totals = one_by_one(Fold::ExactExtremes, [Units::NULL.0, Units::of(a).0, Units::of(b).0]);
            assert!(!totals.has_overflowed());
            assert_eq!(Units(Function::Least.of(totals, Numbers::Integers)).get(), Some(a.min(b)));
            assert_eq!(Units(Function::Greatest.of(totals, Numbers::Integers)).get(), Some(a.max(b)));
        }
    }

    #[test]
    fn an_exact_sum_overflows_only_if_its_total_does_not_fit() {
        for (numbers, most) in
            [(Numbers::Integers, i64::MAX.into()), (Numbers::Decimals([38, 2]), 10i128.pow(38) - 1)]
        {
            let sum = |terms: &[i128]| {
                let totals = one_by_one(Fold::ExactSum, terms.iter().map(|&it| Units::of(it).0));
                Units(Function::Sum.of(totals, numbers))
            };
            for most in [most, -most] {
                assert_eq!(sum(&[most, most, most, most, -most, -most, -most]), Units::of(most));
                assert_eq!(sum(&[most, 2 * most.signum()]), Units::OVERFLOWED);
                assert_eq!(sum(&[most; 4]), Units::OVERFLOWED);
            }
        }
    }

    #[test]
    fn the_error_of_a_sum_does_not_grow_with_its_terms() {
        let sum = float(Function::Sum, Fold::Sum, std::iter::repeat_n(0.1, 10_000_000));
        assert!((sum - 1e6).abs() < 1e-9, "{sum}");
    }

    #[test]
    fn a_deviation_is_precise_far_from_zero_and_where_squares_overflow() {
        let count = 3_000_000.0;
        let rising = (0..count as u32).map(|step| 1e15 + f64::from(step) / 8.0);
        let deviation = float(Function::Deviation, Fold::Spread, rising);
        assert!((deviation - (count * (count + 1.0) / 12f64).sqrt() / 8.0).abs() < 1e-3, "{deviation}");
        assert!((float(Function::Deviation, Fold::Spread, [-1e200, 0.0, 1e200]) / 1e200 - 1.0).abs() < 1e-12);
        for most in [f64::MAX, 1e-200] {
            let deviation =
                float(Function::Deviation, Fold::Spread, [-most, most].into_iter().chain([0.0; 7]));
            assert!((deviation / most - 0.5).abs() < 1e-12, "{deviation}");
        }
        assert!(float(Function::Deviation, Fold::Spread, [1.0, f64::INFINITY]).is_nan());
    }
}
