//! Property values, and how SQL orders them.

use std::cmp::Ordering;

use anyhow::{Context, Result, bail};
use chrono::{DateTime, NaiveDateTime};
use phantom_format::jobs::Id;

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
    /// Text or bytes, which are ordered alike.
    Text(Box<[u8]>),
    /// A date or a timestamp, in microseconds since 1970.
    Time(i64),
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
            (Self::Bool(a), Self::Bool(b)) => a.cmp(b),
            (Self::Int(a), Self::Int(b)) | (Self::Time(a), Self::Time(b)) => a.cmp(b),
            (Self::Text(a), Self::Text(b)) => a.cmp(b),
            (Self::Float(a), Self::Float(b)) => compare_floats(*a, *b),
            (Self::Int(a), Self::Float(b)) => compare_exactly(*a, *b),
            (Self::Float(a), Self::Int(b)) => compare_exactly(*b, *a).reverse(),
            (Self::Time(a), Self::Text(b)) => a.cmp(&parse_time(str::from_utf8(b)?)?),
            (Self::Text(a), Self::Time(b)) => parse_time(str::from_utf8(a)?)?.cmp(b),
            _ => bail!("values of different kinds cannot be compared"),
        }))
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
fn compare_floats(a: f64, b: f64) -> Ordering {
    a.partial_cmp(&b).unwrap_or_else(|| a.is_nan().cmp(&b.is_nan()))
}

/// Compares without rounding: an integer past 2^53 can round to a float that it does not equal.
fn compare_exactly(a: i64, b: f64) -> Ordering {
    compare_floats(a as f64, b).then_with(|| i128::from(a).cmp(&(b as i128)))
}

/// A time without a zone is UTC, and a date alone is its midnight.
pub(crate) fn parse_time(text: &str) -> Result<i64> {
    let iso = if text.contains([' ', 'T']) { text.replacen(' ', "T", 1) } else { format!("{text}T00:00") };
    let read = |format: &str| match DateTime::parse_from_str(&iso, &format!("{format}%#z")) {
        Ok(zoned) => Some(zoned.naive_utc()),
        Err(_) => NaiveDateTime::parse_from_str(&iso, format).ok(),
    };
    let time = ["%FT%T%.f", "%FT%R"].into_iter().find_map(read);
    Ok(time.with_context(|| format!("{text:?} is not a date or a time"))?.and_utc().timestamp_micros())
}
