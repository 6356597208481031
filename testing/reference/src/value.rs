//! Property values, and how SQL orders them.

use std::cmp::Ordering;

use anyhow::{Context, Result, bail};
use chrono::{DateTime, NaiveDateTime};
use phantom_format::jobs::Id;

pub(crate) const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;

/// One property of one vertex.
#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    /// A missing property.
    Null,
    /// True or false.
    Bool(bool),
    /// An integer.
    Int(i64),
    /// A floating-point number.
    Float(f64),
    /// A value of a column of 32-bit floats.
    Float32(f32),
    /// Text or bytes, which are ordered alike.
    Text(Box<[u8]>),
    /// A date, in days since 1970.
    Date(i64),
    /// A timestamp, in microseconds since 1970.
    Time(i64),
    /// A literal that is no int64: the nearest float, and its text, boxed so that a value stays small.
    Decimal(f64, Box<String>),
    /// A value of a decimal column: its nearest float, and its text unless that is the float's shortest.
    Exact(f64, Option<Box<String>>),
    /// A literal time, in microseconds since 1970, and whether it is a little later than that.
    Instant(i64, bool),
    /// The result of arithmetic that has overflowed.
    Overflow,
}

impl Value {
    /// The value as a condition. `None` is SQL's unknown.
    pub(crate) fn truth(&self) -> Result<Option<bool>> {
        match self {
            Self::Null => Ok(None),
            Self::Bool(truth) => Ok(Some(*truth)),
            other => bail!("{other:?} is not a condition"),
        }
    }

    /// Orders two values as SQL does. Returns `None` if either is NULL.
    pub(crate) fn compare(&self, other: &Self) -> Result<Option<Ordering>> {
        Ok(Some(match (self, other) {
            (Self::Null, _) | (_, Self::Null) => return Ok(None),
            (Self::Date(a), Self::Date(b)) => a.cmp(b),
            (Self::Date(day), _) => {
                return Self::Time(day.saturating_mul(MICROSECONDS_PER_DAY)).compare(other);
            }
            (_, Self::Date(_)) => return Ok(other.compare(self)?.map(Ordering::reverse)),
            (Self::Float32(a), Self::Decimal(_, text)) if !text.contains(['e', 'E']) => {
                compare_floats((*a).into(), text.parse::<f32>()?.into())
            }
            (Self::Float32(a), Self::Int(b)) => compare_floats((*a).into(), (*b as f32).into()),
            (Self::Float32(a), Self::Exact(b, _)) => compare_floats((*a).into(), (*b as f32).into()),
            (Self::Float32(a), _) => return Self::Float((*a).into()).compare(other),
            (_, Self::Float32(_)) => return Ok(other.compare(self)?.map(Ordering::reverse)),
            (Self::Bool(a), Self::Bool(b)) => a.cmp(b),
            (Self::Int(a), Self::Int(b)) | (Self::Time(a), Self::Time(b)) => a.cmp(b),
            (Self::Text(a), Self::Text(b)) => a.cmp(b),
            (Self::Float(a), Self::Float(b)) => compare_floats(*a, *b),
            (Self::Int(a), Self::Float(b)) => compare_exactly(*a, *b),
            (Self::Float(a), Self::Int(b)) => compare_exactly(*b, *a).reverse(),
            (Self::Decimal(a, first), Self::Decimal(b, second))
                if !first.contains(['e', 'E']) && !second.contains(['e', 'E']) =>
            {
                compare_floats(*a, *b).then_with(|| compare_digits(first, second))
            }
            (Self::Float(a) | Self::Decimal(a, _), Self::Decimal(b, _)) => compare_floats(*a, *b),
            (Self::Int(a), Self::Decimal(b, text)) => {
                compare_floats(*a as f64, *b).then_with(|| compare_digits(&a.to_string(), text))
            }
            (Self::Exact(a, _), Self::Float(b)) => compare_floats(*a, *b),
            // An exponent makes a literal a float.
            (Self::Exact(a, _), Self::Decimal(b, text)) if text.contains(['e', 'E']) => {
                compare_floats(*a, *b)
            }
            (Self::Exact(a, _), Self::Decimal(b, _) | Self::Exact(b, _)) => {
                compare_floats(*a, *b).then_with(|| compare_digits(&self.digits(), &other.digits()))
            }
            (Self::Exact(a, _), Self::Int(b)) => {
                compare_floats(*a, *b as f64).then_with(|| compare_digits(&self.digits(), &b.to_string()))
            }
            (Self::Time(a), Self::Instant(b, is_later)) => (a, &false).cmp(&(b, is_later)),
            (Self::Instant(a, a_is_later), Self::Instant(b, b_is_later)) => {
                (a, a_is_later).cmp(&(b, b_is_later))
            }
            (Self::Time(_) | Self::Instant(..), Self::Text(b)) => {
                return self.compare(&parse_time(str::from_utf8(b)?)?);
            }
            (Self::Decimal(..), Self::Int(_) | Self::Float(_))
            | (Self::Int(_) | Self::Float(_) | Self::Decimal(..), Self::Exact(..))
            | (Self::Instant(..) | Self::Text(_), Self::Time(_))
            | (Self::Text(_), Self::Instant(..)) => return Ok(other.compare(self)?.map(Ordering::reverse)),
            _ => bail!("values of different kinds cannot be compared"),
        }))
    }

    /// The text of a decimal.
    pub(crate) fn digits(&self) -> String {
        match self {
            Self::Decimal(_, text) | Self::Exact(_, Some(text)) => text.to_string(),
            Self::Exact(float, None) => float.to_string(),
            _ => unreachable!("only decimals are asked"),
        }
    }
}

impl From<&str> for Value {
    fn from(text: &str) -> Self {
        Self::Text(text.as_bytes().into())
    }
}

impl From<&Id> for Value {
    fn from(id: &Id) -> Self {
        match id {
            Id::Int(id) => Self::Int(*id),
            Id::Text(id) => id.as_str().into(),
        }
    }
}

/// As in PostgreSQL, DuckDB and Spark, NaN equals itself and exceeds every other number.
pub(crate) fn compare_floats(a: f64, b: f64) -> Ordering {
    a.partial_cmp(&b).unwrap_or_else(|| a.is_nan().cmp(&b.is_nan()))
}

/// Compares without rounding: an integer past 2^53 can round to a float that it does not equal.
fn compare_exactly(a: i64, b: f64) -> Ordering {
    compare_floats(a as f64, b).then_with(|| i128::from(a).cmp(&(b as i128)))
}

/// Orders two numbers that round to the same float, by their text.
fn compare_digits(a: &str, b: &str) -> Ordering {
    // A number's size is its power of ten and then its digits. Zero has none.
    let size = |text: &str| {
        let (digits, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let digits = digits.trim_start_matches(['-', '+']);
        let point = digits.find('.').unwrap_or(digits.len());
        let digits = digits.replace('.', "");
        let first = digits.find(|digit| digit != '0')?;
        let power = i64::from(exponent.parse::<i32>().unwrap_or(i32::MIN)) + point as i64 - first as i64;
        Some((power, digits.trim_matches('0').to_owned()))
    };
    if a.starts_with('-') || b.starts_with('-') { size(b).cmp(&size(a)) } else { size(a).cmp(&size(b)) }
}

/// A time without a zone is UTC, and a date alone is its midnight.
pub(crate) fn parse_time(text: &str) -> Result<Value> {
    let iso = if text.contains([' ', 'T']) { text.replacen(' ', "T", 1) } else { format!("{text}T00:00") };
    let read = |format: &str| match DateTime::parse_from_str(&iso, &format!("{format}%#z")) {
        Ok(zoned) => Some(zoned.naive_utc()),
        Err(_) => NaiveDateTime::parse_from_str(&iso, format).ok(),
    };
    let time = ["%FT%T%.f", "%FT%R"].into_iter().find_map(read);
    let time = time.with_context(|| format!("{text:?} is not a date or a time"))?.and_utc();
    Ok(Value::Instant(time.timestamp_micros(), time.timestamp_subsec_nanos() % 1_000 != 0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_literal_is_not_rounded_beside_an_integer_or_a_time() {
        use Ordering::*;
        for (integer, text, order) in [
            ((1 << 53) + 1, "9007199254740993.0", Equal),
            (1 << 53, "9.007199254740993e15", Less),
            (-1, "-1.00000000000000000001", Greater),
            (1, "0.99999999999999999999", Greater),
            (0, "-0.0", Equal),
            (0, "1e-999", Less),
            (i64::MAX, "9223372036854775808", Less),
        ] {
            let literal = Value::Decimal(text.parse().unwrap(), Box::new(text.into()));
            assert_eq!(Value::Int(integer).compare(&literal).unwrap(), Some(order), "{text}");
            assert_eq!(literal.compare(&Value::Int(integer)).unwrap(), Some(order.reverse()), "{text}");
        }
        let later = Value::from("1970-01-01 00:00:00.000001001");
        assert_eq!(later.compare(&Value::Time(1)).unwrap(), Some(Greater));
    }

    #[test]
    fn a_literal_is_not_rounded_beside_another_unless_one_has_an_exponent() {
        use Ordering::*;
        let literal = |text: &str| Value::Decimal(text.parse().unwrap(), Box::new(text.into()));
        for (a, b, order) in [
            ("0.1", "0.10000000000000000001", Less),
            ("-0.1", "-0.10000000000000000001", Greater),
            ("-0.0", "0.00", Equal),
            ("1e-1", "0.10000000000000000001", Equal),
        ] {
            assert_eq!(literal(a).compare(&literal(b)).unwrap(), Some(order), "{a} and {b}");
        }
    }
}
