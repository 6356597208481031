//! Arithmetic on single dates and timestamps. The greatest of each kind and its negative are infinite.

use anyhow::{Result, bail};

use crate::value::{MICROSECONDS_PER_DAY, Value};

pub fn apply(left: &Value, operator: char, right: &Value) -> Result<Value> {
    let later = |day: i64, days: i128| sum(day, days, i32::MAX.into()).map_or(Value::Overflow, Value::Date);
    Ok(match (left, operator, right) {
        (&Value::Date(day), '+', &Value::Int(days)) | (&Value::Int(days), '+', &Value::Date(day)) => {
            later(day, days.into())
        }
        (&Value::Date(day), '-', &Value::Int(days)) => later(day, -i128::from(days)),
        (Value::Date(a), '-', Value::Date(b)) => Value::Int(a - b),
        (_, '-', _) => match [microseconds(left)?, microseconds(right)?].map(i128::from) {
            times if times.iter().any(|time| time.abs() >= i64::MAX.into()) => Value::Null,
            [a, b] => Value::Float((a - b) as f64 / 1e6),
        },
        _ => bail!("{left:?} {operator} {right:?} is not arithmetic on times"),
    })
}

/// A `time` plus a `count` of a `unit` of so many microseconds.
pub fn shift(time: &Value, count: &Value, unit: i64) -> Result<Value> {
    Ok(match (time, count) {
        (Value::Overflow, _) | (_, Value::Overflow) => Value::Overflow,
        (Value::Null, _) | (_, Value::Null) => Value::Null,
        (_, &Value::Int(count)) => sum(microseconds(time)?, i128::from(count) * i128::from(unit), i64::MAX)
            .map_or(Value::Overflow, Value::Time),
        _ => bail!("an interval cannot count {count:?}"),
    })
}

pub fn microseconds(time: &Value) -> Result<i64> {
    match *time {
        Value::Date(day) => Ok(day.saturating_mul(MICROSECONDS_PER_DAY)),
        Value::Time(micros) | Value::Instant(micros, _) => Ok(micros),
        _ => bail!("{time:?} is not a time"),
    }
}

/// The microseconds of a unit of an interval.
pub fn unit(name: &str) -> Result<i64> {
    let seconds = match name.to_lowercase().trim_end_matches('s') {
        "second" => 1,
        "minute" => 60,
        "hour" => 3_600,
        "day" => 86_400,
        "week" => 604_800,
        _ => bail!("{name:?} is no unit of time"),
    };
    Ok(seconds * 1_000_000)
}

fn sum(start: i64, length: i128, infinity: i64) -> Option<i64> {
    if start.unsigned_abs() >= infinity as u64 {
        return Some(start.signum() * infinity);
    }
    let end = i128::from(start) + length;
    (end.abs() < infinity.into()).then_some(end as i64)
}
