//! SQL's aggregate functions of a list of values, and a column of an expression over them.

use std::cmp::Ordering;

use anyhow::{Result, bail, ensure};
use bigdecimal::BigDecimal;
use itertools::Itertools;
use rayon::prelude::*;

use crate::answer::{Cell, Total, Values};
use crate::filter::{Call, Outline, Row, Scope, Used, Width, decimal, double, exact};
use crate::graph::Graph;
use crate::value::Value;

/// The promised error of a sum of floats, relative to the sum of its terms' sizes.
pub const SUM_ERROR: f64 = 1e-9;

/// A value, and the error that it may have if it is a float.
pub type Estimate = (Value, f64);

/// The column of a value. There are so many `groups`, and `rows_of` gives the rows of each. `group_of` says which is a vertex's.
pub fn column(
    (graph, used, scope): (&Graph, &Used, Scope),
    text: &str,
    groups: usize,
    rows_of: impl Fn(usize) -> Vec<Row> + Sync,
    group_of: impl Iterator<Item = Option<usize>>,
) -> Result<Values> {
    let (outline, calls) = Outline::of(graph, used, text, scope)?;
    let of_call =
        |call: &Call| (0..groups).into_par_iter().map(|group| apply(call, rows_of(group))).collect();
    let mut estimates: Vec<Vec<Estimate>> = calls.iter().map(of_call).collect::<Result<_>>()?;
    let totals: Vec<Option<Total>> = match outline.is_a_call() {
        true => estimates.remove(0).into_iter().map(|it| total(it).ok()).collect(),
        false => {
            let rows = Vec::from_iter((0..groups).map(|group| [group; 3]));
            calculate((graph, &Used::default(), Scope::Vertex), &outline, &calls, &estimates, &rows)?
        }
    };
    let of_vertex = |group: Option<usize>| match group {
        Some(group) => totals[group].clone().ok_or_else(|| anyhow::anyhow!("{text:?} overflows")),
        None => Ok(Total::Exactly(Cell::Null)),
    };
    Ok(Values::Totals(group_of.map(of_vertex).try_collect()?))
}

/// An expression's value in each of some `rows`, unless it overflows. Its error is what the errors of its calls can do to it, one at a time.
pub fn calculate(
    (graph, used, scope): (&Graph, &Used, Scope),
    outline: &Outline,
    calls: &[Call],
    estimates: &[Vec<Estimate>],
    rows: &[Row],
) -> Result<Vec<Option<Total>>> {
    let evaluate = |moved: usize, sign: f64| -> Result<Vec<Value>> {
        let mut columns = Used(used.0.clone());
        for (number, (call, estimates)) in calls.iter().zip(estimates).enumerate() {
            let value = |(value, error): &Estimate| match value {
                Value::Float(float) if number == moved && error.is_finite() => {
                    Value::Float(float + sign * error)
                }
                value => value.clone(),
            };
            let mut column = vec![Value::Null; rows.last().map_or(0, |&[.., last]| last + 1)];
            rows.iter().zip(estimates).for_each(|(&[.., at], estimate)| column[at] = value(estimate));
            // One more value gives the column its type, even if all others are NULL.
            column.push(example(call)?);
            columns.0.insert(Outline::name_of(number), column);
        }
        let expression = outline.over(graph, &columns, scope)?;
        rows.iter().map(|&row| expression.value(row)).collect()
    };
    let values = evaluate(0, 0.0)?;
    let mut errors = vec![Some(0.0); values.len()];
    let is_rounded = |&call: &usize| estimates[call].iter().any(|&(_, error)| error > 0.0);
    for (call, sign) in (0..calls.len()).filter(is_rounded).cartesian_product([-1.0, 1.0]) {
        for ((error, value), moved) in errors.iter_mut().zip(&values).zip(evaluate(call, sign)?) {
            *error = match (value, &moved) {
                (Value::Float(value), Value::Float(moved)) => {
                    error.map(|it| it + (value - moved).abs().max(0.0))
                }
                _ => error.filter(|_| *value == moved),
            };
        }
    }
    let settle = |(value, error): (Value, Option<f64>)| {
        error.map_or(Some(Total::Open), |error| total((value, error)).ok())
    };
    Ok(values.into_iter().zip(errors).map(settle).collect())
}

/// Any value of a call's type.
fn example(call: &Call) -> Result<Value> {
    match call.function.as_str() {
        "count" => Ok(Value::Int(0)),
        "sum" => zero(call.argument.width()),
        "min" | "max" | "last" => match call.argument.width() {
            None => Ok(Value::Null),
            Some(Width::Date) => Ok(Value::Date(0)),
            Some(Width::Timestamp) => Ok(Value::Time(0)),
            Some(width) => width.convert(Value::Int(0)),
        },
        _ => Ok(Value::Float(0.0)),
    }
}

/// The sum of no numbers of some type, where that is not NULL.
pub fn zero(width: Option<Width>) -> Result<Value> {
    match width {
        Some(Width::Single | Width::Double) => Ok(Value::Float(0.0)),
        Some(Width::Decimal) => Width::Decimal.convert(Value::Int(0)),
        _ => Ok(Value::Int(0)),
    }
}

/// What a result must hold for a value. It fails for an overflow.
pub fn total((value, error): Estimate) -> Result<Total> {
    Ok(match Width::of(&value) {
        Some(Width::Single | Width::Double) => Total::Near(double(&value)?, error),
        _ => Total::Exactly(Cell::of_value(&value)?),
    })
}

/// The order of two terms of one call.
pub fn order(a: &Value, b: &Value) -> Ordering {
    match (a, b) {
        (Value::Bool(_), _) | (_, Value::Bool(_)) => decimal(a).ok().cmp(&decimal(b).ok()),
        _ => a.compare(b).ok().flatten().unwrap_or(Ordering::Equal),
    }
}

fn apply(call @ Call { function, .. }: &Call, rows: Vec<Row>) -> Result<Estimate> {
    let mut values: Vec<_> = rows.into_iter().map(|row| call.term(row)).try_collect()?;
    values.retain(|value| *value != Value::Null);
    ensure!(!values.contains(&Value::Overflow), "the argument of {function} overflows");
    let count = values.len() as f64;
    let rounded = || Ok::<_, anyhow::Error>(add(&values.iter().map(double).try_collect::<_, Vec<_>, _>()?));
    Ok(match function.as_str() {
        "count" => (Value::Int(values.len() as i64), 0.0),
        _ if values.is_empty() => (Value::Null, 0.0),
        "sum" => sum(&values)?,
        "avg" => rounded().map(|(sum, error)| (Value::Float(sum / count), error / count))?,
        "min" => (values.into_iter().min_by(order).expect("there are some"), 0.0),
        "max" => (values.into_iter().max_by(order).expect("there are some"), 0.0),
        _ if values.len() == 1 => (Value::Null, 0.0),
        "stddev" | "stddev_samp" => deviation(&values.iter().map(double).try_collect::<_, Vec<_>, _>()?),
        other => bail!("there is no function {other:?}"),
    })
}

/// The sum of one or more numbers, which is exact unless they are floats.
pub fn sum(values: &[Value]) -> Result<Estimate> {
    let width = values.iter().filter_map(Width::of).max();
    let Some(width @ (Width::Integer | Width::Decimal)) = width else {
        let (sum, error) = add(&values.iter().map(double).try_collect::<_, Vec<_>, _>()?);
        return Ok((Value::Float(sum), error));
    };
    let sum: BigDecimal = values.iter().map(decimal).sum::<Result<_>>()?;
    Ok((exact_total(&sum, width)?, 0.0))
}

/// A sum of integers or of decimals as a value, which may be an overflow.
pub fn exact_total(sum: &BigDecimal, width: Width) -> Result<Value> {
    match width {
        Width::Integer => Ok(sum.to_plain_string().parse().map_or(Value::Overflow, Value::Int)),
        _ => exact(sum),
    }
}

/// A sum of floats and its promised error. Adding in a balanced tree keeps the reference's own error far below that.
fn add(floats: &[f64]) -> (f64, f64) {
    let sum = floats.iter().copied().tree_reduce(|a, b| a + b).unwrap_or(0.0);
    (sum, SUM_ERROR * floats.iter().map(|float| float.abs()).sum::<f64>())
}

/// By the definition, in units of the largest distance from the mean, so that no square overflows. A distance itself may,
/// so it is halved.
fn deviation(floats: &[f64]) -> Estimate {
    let count = floats.len() as f64;
    let mean_of = |floats: &[f64]| add(&Vec::from_iter(floats.iter().map(|float| float / count))).0;
    let mean = mean_of(floats);
    let distances = Vec::from_iter(floats.iter().map(|float| float / 2.0 - mean / 2.0));
    let unit = distances.iter().fold(f64::MIN_POSITIVE, |most, distance| most.max(distance.abs()));
    let (squares, _) = add(&Vec::from_iter(distances.iter().map(|distance| (distance / unit).powi(2))));
    let deviation = unit * (squares / (count - 1.0)).sqrt() * 2.0;
    let size = mean_of(&Vec::from_iter(floats.iter().map(|float| float.abs())));
    deviation_within(deviation, size)
}

/// A deviation and its promised error, if its terms have this average `size`.
pub fn deviation_within(deviation: f64, size: f64) -> Estimate {
    (Value::Float(deviation), 1e-6 * deviation.max(1.0) + 1e-12 * size)
}
