//! The functions of several values, and `CASE`.

use std::cmp::Ordering;

use anyhow::{Result, bail};

use super::{Expression, Row, Width};
use crate::value::{MICROSECONDS_PER_DAY, Value, parse_time};

/// The expression for a function's name and its arguments.
pub fn call<'g>(name: &str, parts: Vec<Expression<'g>>) -> Result<Expression<'g>> {
    Ok(match (name, &parts[..]) {
        ("abs", [inner]) => Expression::Abs(Box::new(inner.clone())),
        ("ln" | "exp" | "sqrt", [inner]) => Expression::Real(name.to_owned(), Box::new(inner.clone())),
        ("starts_with", [text, start]) => Expression::StartsWith(Box::new([text.clone(), start.clone()])),
        ("least", _) => Expression::Extreme(alike(parts)?, Ordering::Less),
        ("greatest", _) => Expression::Extreme(alike(parts)?, Ordering::Greater),
        ("coalesce", _) => {
            let parts = alike(parts)?;
            let width = parts[0].width();
            Expression::Coalesce(parts, width)
        }
        _ => bail!("there is no function {name} of {} arguments", parts.len()),
    })
}

/// The same `parts`, each in the widest type among them. Beside a time, a string is one.
pub fn alike(mut parts: Vec<Expression<'_>>) -> Result<Vec<Expression<'_>>> {
    let widest = |parts: &[Expression]| parts.iter().filter_map(Expression::width).max();
    let has_time = widest(&parts) >= Some(Width::Date);
    for part in parts.iter_mut().filter(|_| has_time) {
        if let Expression::Literal(Value::Text(text)) = part {
            *part = Expression::Literal(date_if_midnight(parse_time(str::from_utf8(text)?)?));
        }
    }
    let parts = super::giving_way::given_way(parts, false);
    let width = widest(&parts);
    Ok(parts.into_iter().map(|part| Expression::Coalesce(vec![part], width)).collect())
}

pub fn date_if_midnight(time: Value) -> Value {
    match time {
        Value::Instant(micros, false) if micros % MICROSECONDS_PER_DAY == 0 => {
            Value::Date(micros / MICROSECONDS_PER_DAY)
        }
        other => other,
    }
}

pub fn starts_with(text: Value, start: Value) -> Result<Value> {
    Ok(match (text, start) {
        (Value::Overflow, _) | (_, Value::Overflow) => Value::Overflow,
        (Value::Null, _) | (_, Value::Null) => Value::Null,
        (Value::Text(text), Value::Text(start)) => Value::Bool(text.starts_with(&start)),
        other => bail!("starts_with needs text, and not {other:?}"),
    })
}

/// NULLs are passed over.
pub fn extreme(parts: &[Expression], direction: Ordering, row: Row) -> Result<Value> {
    let mut best = Value::Null;
    for part in parts {
        let value = part.value(row)?;
        if value == Value::Overflow {
            return Ok(value);
        }
        if best == Value::Null || counted(&value).compare(&counted(&best))? == Some(direction) {
            best = value;
        }
    }
    Ok(best)
}

pub fn case(branches: &[[Expression; 2]], row: Row) -> Result<Value> {
    for [condition, value] in branches {
        match condition.verdict(row)? {
            None => return Ok(Value::Overflow),
            Some(true) => return value.value(row),
            Some(false) => {}
        }
    }
    Ok(Value::Null)
}

/// A boolean as a number.
fn counted(value: &Value) -> Value {
    if let Value::Bool(truth) = value { Value::Int((*truth).into()) } else { value.clone() }
}
