//! The values that aggregates take and give, as plain words: a float in one, and any other in two.

use bytemuck::{Pod, Zeroable};

use crate::columns::decimal::{Precision, USUAL_DIGITS};

/// A float, a NULL or an overflow, in one word. The last two are NaNs that no float is stored as.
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

    /// Its float, if it has one.
    #[inline]
    pub fn get(self) -> Option<f64> {
        (self != Self::NULL && self != Self::OVERFLOWED).then(|| f64::from_bits(self.0))
    }
}

/// A whole number of up to 38 digits, a NULL or an overflow, in two words. [`Numbers`] says what it counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub struct Units(pub [u64; 2]);

impl Units {
    /// No number has this high word.
    const MARK: u64 = 1 << 63;
    /// SQL's NULL.
    pub const NULL: Self = Self([0, Self::MARK]);
    /// The value of arithmetic that has overflowed.
    pub const OVERFLOWED: Self = Self([1, Self::MARK]);

    /// A number that has too many digits is an overflow.
    #[inline]
    pub fn of(units: i128) -> Self {
        let fits = units.unsigned_abs() < const { 10u128.pow(USUAL_DIGITS as u32) };
        if fits { Self([units as u64, (units >> 64) as u64]) } else { Self::OVERFLOWED }
    }

    /// Its number, if it has one.
    #[inline]
    pub fn get(self) -> Option<i128> {
        let Self([low, high]) = self;
        (high != Self::MARK).then_some(i128::from(high) << 64 | i128::from(low))
    }
}

/// The type of some values. Floats are [`Number`]s, and all others are [`Units`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Numbers {
    /// Doubles.
    #[default]
    Floats,
    /// Floats of 32 bits, which are held widened.
    Singles,
    /// Zeros and ones.
    Booleans,
    /// Integers of 64 bits.
    Integers,
    /// Decimals, in units of their last place.
    Decimals(Precision),
    /// Decimals that come from amounts in text, and so have no type that a file declares.
    Amounts {
        /// They are in units of the last of so many places.
        places: u8,
        /// The most decimal columns in one product that went into them.
        factors: u8,
    },
    /// Days since 1970.
    Dates,
    /// Microseconds since 1970.
    Timestamps,
    /// Only NULLs, of no type. They are stored as integers.
    Nulls,
}

/// One value of any type: [`Units`], or a [`Number`] and a zero.
pub type Cell = [u64; 2];

impl Numbers {
    /// Whether they are [`Number`]s.
    #[inline]
    pub fn is_float(self) -> bool {
        matches!(self, Self::Floats | Self::Singles)
    }

    /// How many words a value takes.
    #[inline]
    pub fn words(self) -> usize {
        if self.is_float() { 1 } else { 2 }
    }

    /// That of decimals.
    pub fn precision(self) -> Option<Precision> {
        match self {
            Self::Decimals(precision) => Some(precision),
            Self::Amounts { places, .. } => Some([USUAL_DIGITS as u8, places]),
            _ => None,
        }
    }

    /// The cells of a NULL and of an overflow.
    #[inline]
    pub fn null_and_overflow(self) -> [Cell; 2] {
        match self.is_float() {
            true => [[Number::NULL.0, 0], [Number::OVERFLOWED.0, 0]],
            false => [Units::NULL.0, Units::OVERFLOWED.0],
        }
    }

    /// Whether any of the values in some `words` is an overflow.
    pub fn has_overflow(self, words: &[u64]) -> bool {
        match self {
            Self::Floats | Self::Singles => words.contains(&Number::OVERFLOWED.0),
            _ => words.as_chunks().0.contains(&Units::OVERFLOWED.0),
        }
    }

    /// The position of the first of the values in some `words` that is NULL, negative or not finite.
    pub fn first_bad_weight(self, words: &[u64]) -> Option<usize> {
        match self {
            Self::Floats | Self::Singles => {
                let is_bad = |&word: &u64| !(0.0..f64::INFINITY).contains(&f64::from_bits(word));
                // A search that may end early is not done in vectors.
                words
                    .iter()
                    .fold(false, |any, word| any | is_bad(word))
                    .then(|| words.iter().position(is_bad))?
            }
            _ => words.as_chunks().0.iter().position(|&it| Units(it).get().is_none_or(|units| units < 0)),
        }
    }

    pub(super) fn to_bytes(self) -> [u8; 3] {
        match self {
            Self::Floats => [0, 0, 0],
            Self::Booleans => [1, 0, 0],
            Self::Integers => [2, 0, 0],
            Self::Decimals([digits, scale]) => [3, digits, scale],
            Self::Dates => [4, 0, 0],
            Self::Timestamps => [5, 0, 0],
            Self::Singles => [6, 0, 0],
            Self::Nulls => [7, 0, 0],
            Self::Amounts { places, factors } => [8, factors, places],
        }
    }

    pub(super) fn from_bytes([code, digits, scale]: [u8; 3]) -> Option<Self> {
        let decimals = Self::Decimals([digits, scale]);
        let all = [
            Self::Floats,
            Self::Booleans,
            Self::Integers,
            decimals,
            Self::Dates,
            Self::Timestamps,
            Self::Singles,
            Self::Nulls,
            Self::Amounts { places: scale, factors: digits },
        ];
        all.get(usize::from(code)).copied()
    }
}
