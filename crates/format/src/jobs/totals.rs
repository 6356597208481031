//! What SQL's aggregate functions need to know of some numbers, in a form that merges in any order and always gives the same bits.

use arrow_buffer::i256;
use bytemuck::{Pod, Zeroable};

use super::float_sum::{FloatSum, SquareSum};
use super::numbers::{Cell, Number, Numbers, Units};
use super::purpose::Purpose;
use super::rounding::nearest;
use crate::columns::decimal::USUAL_DIGITS;

/// What [`Totals`] keep of their numbers, beside how many there are. The state of no number is all zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fold {
    /// Nothing.
    Count,
    /// A [`FloatSum`].
    Sum,
    /// A sum of [`Units`] in three words, which no number of terms overflows.
    ExactSum,
    /// The rank of the greatest float, and the complement of that of the least.
    Extremes,
    /// The same of [`Units`], in two words each.
    ExactExtremes,
    /// A [`FloatSum`], and then that of the squares.
    Spread,
}

pub(super) type State = [u64; STATE_WORDS];

const STATE_WORDS: usize = Fold::Spread.state_words();

/// The state that begins with some `words`.
#[inline(always)]
pub(super) fn padded(words: &[u64]) -> State {
    std::array::from_fn(|at| if at < words.len() { words[at] } else { 0 })
}

#[inline(always)]
fn sums_of(state: State) -> (FloatSum, SquareSum) {
    let [a, b, c, d, squares @ ..] = state;
    (bytemuck::cast([a, b, c, d]), bytemuck::cast(squares))
}

#[inline(always)]
fn of_sums(sum: FloatSum, squares: SquareSum) -> State {
    let [a, b, c, d] = bytemuck::cast(sum);
    let [e, f, g, h, i, j] = bytemuck::cast(squares);
    [a, b, c, d, e, f, g, h, i, j]
}

impl Fold {
    /// In the order of their numbers.
    const ALL: [Self; 6] =
        [Self::Count, Self::Sum, Self::ExactSum, Self::Extremes, Self::ExactExtremes, Self::Spread];

    /// That of a measure.
    pub fn of(purpose: Purpose, numbers: Numbers) -> Self {
        match (purpose, numbers.is_float()) {
            (Purpose::Presence, _) => Self::Count,
            (Purpose::Spread, _) => Self::Spread,
            (Purpose::Extreme, true) => Self::Extremes,
            (Purpose::Extreme, false) => Self::ExactExtremes,
            (_, true) => Self::Sum,
            (_, false) => Self::ExactSum,
        }
    }

    /// How many words of its state may be other than zero.
    #[inline]
    pub const fn state_words(self) -> usize {
        match self {
            Self::Count => 0,
            Self::Extremes => 2,
            Self::ExactSum => 3,
            Self::ExactExtremes => 4,
            Self::Sum => size_of::<FloatSum>() / size_of::<u64>(),
            Self::Spread => size_of::<(FloatSum, SquareSum)>() / size_of::<u64>(),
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
        let float = || Number(term[0]).get();
        Some(match self {
            Self::Count => float().map(|_| State::default())?,
            Self::Sum => of_sums(FloatSum::of(float()?), SquareSum::NOTHING),
            Self::Spread => of_sums(FloatSum::of(float()?), SquareSum::of_square(float()?)),
            Self::ExactSum => padded(&[term[0], term[1], (units()? >> 127) as u64]),
            Self::Extremes => float().map(rank_of).map(|rank| padded(&[rank, !rank]))?,
            Self::ExactExtremes => units().map(|it| (it ^ i128::MIN) as u128).map(|it| split([it, !it]))?,
        })
    }

    /// The state of the numbers of two states.
    #[inline(always)]
    pub(super) fn merge(self, a: State, b: State) -> State {
        let sum = || sums_of(a).0.plus(sums_of(b).0);
        match self {
            Self::Count => State::default(),
            Self::Sum => of_sums(sum(), SquareSum::NOTHING),
            Self::Spread => of_sums(sum(), sums_of(a).1.plus(sums_of(b).1)),
            Self::ExactSum => {
                let (low, carry) = joined(a)[0].overflowing_add(joined(b)[0]);
                split([low, a[2].wrapping_add(b[2]).wrapping_add(carry.into()).into()])
            }
            Self::Extremes => padded(&[a[0].max(b[0]), a[1].max(b[1])]),
            Self::ExactExtremes => split([0, 1].map(|at| joined(a)[at].max(joined(b)[at]))),
        }
    }
}

#[inline]
fn joined(state: State) -> [u128; 2] {
    [u128::from(state[1]) << 64 | u128::from(state[0]), u128::from(state[3]) << 64 | u128::from(state[2])]
}

#[inline]
fn split([first, second]: [u128; 2]) -> State {
    padded(&[first as u64, (first >> 64) as u64, second as u64, (second >> 64) as u64])
}

/// A number that sorts as a float does. A [`Number`]'s NaN is positive, and so is above all others, as in SQL.
#[inline]
fn rank_of(float: f64) -> u64 {
    if float.is_sign_negative() { !float.to_bits() } else { float.to_bits() | 1 << 63 }
}

fn float_of(rank: u64) -> f64 {
    f64::from_bits(if rank >> 63 == 1 { rank & !(1 << 63) } else { !rank })
}

/// The totals of some numbers.
///
/// They know their own [`Fold`], so a node that has no shard, and so has seen no type, can merge them.
#[derive(Clone, Copy, PartialEq)]
pub struct Totals {
    /// How many there are, below the number of their fold.
    rows_and_fold: u64,
    /// How many of them are NULL, or the largest count there is if one has overflowed.
    pub(super) nulls: u64,
    pub(super) state: State,
}

/// [`Totals`] in their first so many words, as each vertex keeps them. Those of no number are all zeros, which take no room in a message.
#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(transparent)]
pub struct Packed<const WORDS: usize>([u64; WORDS]);

impl<const WORDS: usize> Packed<WORDS> {
    /// Those of no number.
    pub const NOTHING: Self = Self([0; WORDS]);
}

impl<const WORDS: usize> From<Totals> for Packed<WORDS> {
    #[inline(always)]
    fn from(totals: Totals) -> Self {
        debug_assert!(totals.state[WORDS - 2..].iter().all(|&word| word == 0), "its fold fits");
        Self(std::array::from_fn(|at| match at {
            0 => totals.rows_and_fold,
            1 => totals.nulls,
            _ => totals.state[at - 2],
        }))
    }
}

impl<const WORDS: usize> From<Packed<WORDS>> for Totals {
    #[inline(always)]
    fn from(Packed(words): Packed<WORDS>) -> Self {
        Self { rows_and_fold: words[0], nulls: words[1], state: padded(&words[2..]) }
    }
}

const OVERFLOWED: u64 = u64::MAX;
const ROW_BITS: u32 = 61;

impl Totals {
    /// Those of no number.
    pub const NOTHING: Self = Self { rows_and_fold: 0, nulls: 0, state: [0; STATE_WORDS] };
    /// The words in which they are [packed](Packed), unless their fold is [`Fold::Spread`].
    pub const NARROW: usize = 2 + Fold::Sum.state_words();
    /// The words in which any are packed.
    pub const WIDE: usize = 2 + STATE_WORDS;

    #[inline]
    pub(super) fn new(fold: Fold, rows: u64, nulls: u64, state: State) -> Self {
        Self { rows_and_fold: (fold as u64) << ROW_BITS | rows, nulls, state }
    }

    /// Those of the numbers in these words.
    #[inline]
    pub fn of(fold: Fold, terms: &[u64]) -> Self {
        match fold {
            Fold::Count => Self::folding(Fold::Count, terms),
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
        Self::new(Fold::Count, rows, 0, State::default())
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
        let mut state = State::default();
        let mut count = 0;
        for term in terms.chunks_exact(fold.term_words()) {
            let of_term = fold.state_of(term);
            state = fold.merge(state, of_term.unwrap_or_default());
            count += u64::from(of_term.is_some());
        }
        Self::counted(fold, terms, count, state)
    }

    /// The commonest fold has no use for most of a state.
    #[inline]
    fn adding(terms: &[u64]) -> Self {
        let mut sum = FloatSum::NOTHING;
        let mut count = 0;
        for float in terms.iter().filter_map(|&term| Number(term).get()) {
            sum = sum.plus(FloatSum::of(float));
            count += 1;
        }
        Self::counted(Fold::Sum, terms, count, of_sums(sum, SquareSum::NOTHING))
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
        let state = fold.merge(self.state, other.state);
        Self::new(fold, self.rows() + other.rows(), self.nulls.saturating_add(other.nulls), state)
    }

    fn exact_sum(self) -> i256 {
        i256::from_parts(joined(self.state)[0], (self.state[2] as i64).into())
    }

    /// The float that is nearest to the mean of one or more numbers.
    fn mean(self, numbers: Numbers) -> f64 {
        if numbers.is_float() {
            return sums_of(self.state).0.over(self.count());
        }
        let scale = numbers.precision().map_or(0, |[_, scale]| scale);
        let [count, unit] = [self.count().into(), 10i128.pow(scale.into())].map(i256::from_i128);
        nearest(self.exact_sum(), count.wrapping_mul(unit), 0)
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
            Self::Sum | Self::Total | Self::Average => Purpose::Sum,
            Self::Least | Self::Greatest => Purpose::Extreme,
            Self::Deviation => Purpose::Spread,
        }
    }

    /// How many words of its [`Cell`] may be other than zero.
    #[inline]
    pub fn words(self) -> usize {
        if self == Self::Average { 1 } else { self.purpose().term_words() }
    }

    /// The [words](Self::words) of all of some functions.
    pub fn words_of(functions: &[Self]) -> usize {
        functions.iter().map(|function| function.words()).sum()
    }

    /// The type of its value, given that of its argument.
    #[inline]
    pub fn gives(self, numbers: Numbers) -> Numbers {
        match (self, numbers) {
            (Self::CountRows | Self::Count, _)
            | (Self::Sum | Self::Total, Numbers::Booleans)
            | (Self::Total, Numbers::Nulls) => Numbers::Integers,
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
            Self::Sum | Self::Total if is_float => float(sums_of(totals.state).0.value()),
            Self::Sum | Self::Total => {
                let fits = |&sum: &i128| numbers.precision().is_some() || i64::try_from(sum).is_ok();
                totals.exact_sum().to_i128().filter(fits).map_or(Units::OVERFLOWED, Units::of).0
            }
            Self::Average => float(totals.mean(numbers)),
            Self::Greatest if is_float => float(float_of(totals.state[0])),
            Self::Least if is_float => float(float_of(!totals.state[1])),
            Self::Greatest => units_of(joined(totals.state)[0]),
            Self::Least => units_of(!joined(totals.state)[1]),
            Self::Deviation => {
                let (sum, squares) = sums_of(totals.state);
                float(sum.deviation(squares, count))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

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

    proptest! {
        #[test]
        fn totals_of_floats_have_the_same_bits_in_any_order_and_grouping(
            (floats, shuffled) in prop::collection::vec((-1.0..1.0, -200..200), 2..40)
                .prop_map(|parts| Vec::from_iter(parts.into_iter().map(|(it, power): (f64, _)| it * 1.5f64.powi(power))))
                .prop_flat_map(|floats| (Just(floats.clone()), Just(floats).prop_shuffle())),
            group in 1usize..9,
        ) {
            let words = Vec::from_iter(shuffled.iter().map(|&it| Number::of(it).0));
            for function in [Function::Sum, Function::Average, Function::Deviation] {
                let fold = Fold::of(function.purpose(), Numbers::Floats);
                let grouped = words.chunks(group).map(|terms| Totals::of(fold, terms)).reduce(Totals::plus).unwrap();
                let expected = float(function, fold, floats.iter().copied());
                prop_assert_eq!(function.of(grouped, Numbers::Floats)[0], expected.to_bits());
            }
            let error = float(Function::Sum, Fold::Sum, floats.iter().copied()) - floats.iter().sum::<f64>();
            prop_assert!(error.abs() <= 1e-14 * floats.iter().map(|it| it.abs()).sum::<f64>());
        }

        #[test]
        fn equal_amounts_are_their_own_mean_and_have_no_deviation(cents: i64, count in 2usize..12) {
            let amount: f64 = format!("{cents}e-2").parse().unwrap();
            let numbers = Numbers::Decimals([38, 2]);
            let fold = Fold::of(Function::Average.purpose(), numbers);
            let totals = one_by_one(fold, vec![Units::of(cents.into()).0; count]);
            prop_assert_eq!(Function::Average.of(totals, numbers)[0], amount.to_bits());
            prop_assert_eq!(float(Function::Deviation, Fold::Spread, vec![amount; count]), 0.0);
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
