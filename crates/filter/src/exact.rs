//! Where a literal lies among the integers, which is all that its comparison with one depends on.
//!
//! A float would not do: it makes 9007199254740993.0 even, and 1.00000000000000000001 whole.

use phantom_format::columns::time;

/// A number, to within the gap between two integers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Exact {
    /// The greatest integer that is not above it.
    pub floor: i128,
    /// Whether it is above that.
    pub has_fraction: bool,
}

impl Exact {
    /// The number token `text`, unless its whole part is beyond an `i128`.
    pub fn of_number(text: &str) -> Option<Self> {
        let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let extreme = if exponent.starts_with('-') { i32::MIN } else { i32::MAX };
        let point = whole.len() as i64 + i64::from(exponent.parse().unwrap_or(extreme));
        let point = point.max(0) as usize;
        let digits = || whole.bytes().chain(fraction.bytes()).map(|digit| i128::from(digit - b'0'));
        let mut floor =
            digits().take(point).try_fold(0i128, |sum, digit| sum.checked_mul(10)?.checked_add(digit))?;
        if floor != 0 {
            let zeros = point.saturating_sub(whole.len() + fraction.len());
            floor = floor.checked_mul(10i128.checked_pow(zeros.try_into().ok()?)?)?;
        }
        Some(Self { floor, has_fraction: digits().skip(point).any(|digit| digit != 0) })
    }

    /// The microseconds since 1970 of the ISO 8601 time `text`.
    pub fn of_time(text: &str) -> Option<Self> {
        Some(Self {
            floor: time::parse_printed(text)?.into(),
            has_fraction: time::is_finer_than_micros(text),
        })
    }

    pub fn negated(self) -> Self {
        Self { floor: if self.has_fraction { !self.floor } else { -self.floor }, ..self }
    }
}
