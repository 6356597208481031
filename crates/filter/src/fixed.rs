//! Exact arithmetic on decimals of up to 38 digits, so that `0.1 + 0.2` is `0.3`, as in SQL.

use phantom_format::columns::decimal;

/// A whole number below this, and a power of ten up to it, is a float with no rounding.
const SHORT: i128 = 10i128.pow(decimal::FLOAT_DIGITS as u32);

const SCALE_BITS: u32 = 7;

/// `units` × 10^−`scale`.
#[derive(Clone, Copy)]
pub struct Fixed {
    units: i128,
    scale: u32,
}

impl Fixed {
    /// Any number of so many digits can be [packed](Self::packed).
    pub const PACKED_DIGITS: usize = 36;

    pub fn whole(number: i64) -> Self {
        Self { units: number.into(), scale: 0 }
    }

    /// The number with this [plain](decimal::plain) form, unless it has too many digits.
    pub fn parse(plain: &str) -> Option<Self> {
        let (whole, fraction) = plain.split_once('.').unwrap_or((plain, ""));
        Some(Self { units: [whole, fraction].concat().parse().ok()?, scale: fraction.len() as u32 })
    }

    /// The shortest decimal whose nearest float this is.
    pub fn of_float(float: f64) -> Option<Self> {
        let mut power = 1.0;
        for scale in 0..decimal::FLOAT_DIGITS as u32 {
            if let Some(units) = Self::short_units(float, power) {
                return Some(Self { units: units.into(), scale });
            }
            power *= 10.0;
        }
        Self::parse(&decimal::spelling(float))
    }

    /// The short whole number which over this `power` of ten has that nearest `float`, if there is one.
    #[inline]
    pub fn short_units(float: f64, power: f64) -> Option<i64> {
        let units = (float * power + 0.5f64.copysign(float)) as i64;
        (units.unsigned_abs() < SHORT as u64 && units as f64 / power == float).then_some(units)
    }

    /// So many `units` of the last of `scale` places. It drops the zeros at its end, which would take room in a product.
    pub fn of_units(mut units: i128, mut scale: u32) -> Self {
        while units.unsigned_abs() >= SHORT as u128 && scale > 0 && units % 10 == 0 {
            units /= 10;
            scale -= 1;
        }
        Self { units, scale }
    }

    /// How many units of the last of `scale` places it is, unless that would round it or overflow.
    pub fn units_at(self, scale: u32) -> Option<i128> {
        self.units.checked_mul(10i128.checked_pow(scale.checked_sub(self.scale)?)?)
    }

    /// Its nearest float, and its [digits](decimal::digits) if that does not tell them.
    pub fn stored(self) -> (f64, Option<String>) {
        if self.units.unsigned_abs() < SHORT as u128 && self.scale < decimal::FLOAT_DIGITS as u32 {
            return (self.units as i64 as f64 / 10i64.pow(self.scale) as f64, None);
        }
        let scale = self.scale as usize;
        let digits = format!("{:0>width$}", self.units.unsigned_abs(), width = scale + 1);
        let (whole, fraction) = digits.split_at(digits.len() - scale);
        let text = format!("{}{whole}.{fraction}", if self.units < 0 { "-" } else { "" });
        (text.parse().expect("it is a number"), decimal::digits(&text))
    }

    /// It in two words, if they hold it.
    pub fn packed(self) -> Option<[u64; 2]> {
        let both = self.units.checked_mul(1 << SCALE_BITS)? | i128::from(self.scale);
        (self.scale < 1 << SCALE_BITS).then_some([both as u64, (both >> 64) as u64])
    }

    pub fn unpacked([low, high]: [u64; 2]) -> Self {
        let both = i128::from(high) << 64 | i128::from(low);
        Self { units: both >> SCALE_BITS, scale: (low % (1 << SCALE_BITS)) as u32 }
    }

    pub fn plus(self, other: Self) -> Option<Self> {
        self.at_one_scale(other, i128::checked_add)
    }

    /// It has the sign of `self`.
    pub fn remainder(self, other: Self) -> Option<Self> {
        self.at_one_scale(other, i128::checked_rem)
    }

    fn at_one_scale(self, other: Self, apply: impl Fn(i128, i128) -> Option<i128>) -> Option<Self> {
        let scale = self.scale.max(other.scale);
        let aligned = |it: Self| it.units.checked_mul(10i128.checked_pow(scale - it.scale)?);
        Some(Self { units: apply(aligned(self)?, aligned(other)?)?, scale })
    }

    pub fn times(self, other: Self) -> Option<Self> {
        Some(Self { units: self.units.checked_mul(other.units)?, scale: self.scale + other.scale })
    }

    pub fn negated(self) -> Option<Self> {
        Some(Self { units: self.units.checked_neg()?, ..self })
    }
}
