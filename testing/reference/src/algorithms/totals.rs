//! SQL's aggregate functions of a list of values, and a column of an expression over them.

use std::cmp::Ordering;

use anyhow::{Result, bail, ensure};
use itertools::Itertools;
use rayon::prelude::*;

use super::moments::{self, Estimate};
use crate::answer::{Cell, Total, Values};
use crate::filter::{Call, Outline, Row, Scope, Used, Width, decimal, double};
use crate::graph::Graph;
use crate::value::Value;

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

/// An expression's value in each of some `rows`, unless it overflows. It may also be what the errors of its calls make of it, one at a time.
pub fn calculate(
    (graph, used, scope): (&Graph, &Used, Scope),
    outline: &Outline,
    calls: &[Call],
    estimates: &[Vec<Estimate>],
    rows: &[Row],
) -> Result<Vec<Option<Total>>> {
    let evaluate = |moved: usize, sign: f64| -> Result<Vec<Value>> {
        let mut columns = used.clone();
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
            let is_exact = matches!(call.function.as_str(), "sum" | "min" | "max" | "last");
            let factors = call.argument.factors_of_text().filter(|_| is_exact);
            columns.from_text.extend(factors.map(|factors| (Outline::name_of(number), factors)));
            columns.columns.insert(Outline::name_of(number), column);
        }
        let expression = outline.over(graph, &columns, scope)?;
        rows.iter().map(|&row| expression.value(row)).collect()
    };
    let values = evaluate(0, 0.0)?;
    let mut errors = vec![0.0; values.len()];
    let mut others = vec![Vec::new(); values.len()];
    let is_rounded = |&call: &usize| estimates[call].iter().any(|&(_, error)| error > 0.0);
    for (call, sign) in (0..calls.len()).filter(is_rounded).cartesian_product([-1.0, 1.0]) {
        let moves = evaluate(call, sign)?.into_iter().zip(evaluate(call, sign / 2.0)?);
        for (row, (moved, halfway)) in moves.enumerate().filter(|(row, (moved, _))| *moved != values[*row]) {
            match distance_without_jump(&values[row], &halfway, &moved) {
                Some(distance) => errors[row] += distance,
                None => others[row].push(moved),
            }
        }
    }
    let settle = |((value, error), others): ((Value, f64), Vec<Value>)| {
        let first = total((value, error)).ok()?;
        let others = Vec::from_iter(others.into_iter().filter_map(|other| total((other, error)).ok()));
        Some(if others.is_empty() { first } else { Total::OneOf([vec![first], others].concat()) })
    };
    Ok(values.into_iter().zip(errors).zip(others).map(settle).collect())
}

/// How far a float has moved, unless it has jumped, as a `CASE` does at its threshold. One that has not is between its ends `halfway`.
fn distance_without_jump(start: &Value, halfway: &Value, end: &Value) -> Option<f64> {
    let (Value::Float(start), Value::Float(halfway), Value::Float(end)) = (start, halfway, end) else {
        return None;
    };
    let distance = (end - start).abs();
    let is_slight = distance <= 1e-6 * start.abs();
    (is_slight || (halfway - start.midpoint(*end)).abs() <= 0.4 * distance).then_some(distance)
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
    Ok(match function.as_str() {
        "count" => (Value::Int(values.len() as i64), 0.0),
        _ if values.is_empty() => (Value::Null, 0.0),
        "sum" | "avg" | "stddev" | "stddev_samp" => moments::apply(function, &values)?,
        "min" => (values.into_iter().min_by(order).expect("there are some"), 0.0),
        "max" => (values.into_iter().max_by(order).expect("there are some"), 0.0),
        other => bail!("there is no function {other:?}"),
    })
}
