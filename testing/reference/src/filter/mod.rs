//! `where`, evaluated a row at a time in SQL's three-valued logic.

mod parse;
mod tokens;

use std::cmp::Ordering;

use anyhow::{Context, Result};
use phantom_format::jobs::Id;
use rayon::prelude::*;

use crate::graph::{Graph, Vertex};
use crate::property::Property;
use crate::uses::Used;
use crate::value::Value;

/// Which orders of its two sides make a comparison true.
type Comparison = fn(Ordering) -> bool;

/// `IN` and `BETWEEN` are absent: the parser spells them out as SQL defines them.
#[derive(Clone)]
enum Expression<'g> {
    Literal(Value),
    Property(&'g Property),
    /// The floats and the digits of a decimal column.
    Decimal(&'g Property, &'g Property),
    /// A column of another job's result.
    Used(&'g [Value]),
    Id(&'g [Id]),
    Compare(Box<[Self; 2]>, Comparison),
    Is(Box<Self>, Value),
    Not(Box<Self>),
    All(Vec<Self>),
    Any(Vec<Self>),
}

/// For each vertex, whether `filter` is true of it.
pub(crate) fn select(graph: &Graph, filter: &str) -> Result<Vec<bool>> {
    select_using(graph, &Used::default(), filter)
}

/// As [`select`], for a filter that may also read other jobs' results.
pub(crate) fn select_using(graph: &Graph, used: &Used, filter: &str) -> Result<Vec<bool>> {
    let select = || -> Result<_> {
        let expression = parse::parse(graph, used, tokens::split(filter)?)?;
        (0..graph.ids().len()).into_par_iter().map(|v| Ok(expression.truth(v)? == Some(true))).collect()
    };
    select().with_context(|| format!("in the filter {filter:?}"))
}

/// Whether `filter` has the word `id`, even in a string.
pub(crate) fn may_name_id(filter: &str) -> bool {
    filter.split(|c: char| !c.is_alphanumeric() && c != '_').any(|word| word.eq_ignore_ascii_case("id"))
}

impl Expression<'_> {
    /// `None` is SQL's unknown.
    fn truth(&self, v: Vertex) -> Result<Option<bool>> {
        match self {
            Self::Compare(sides, accept) => {
                let [left, right] = &**sides;
                // An integer literal is rounded beside a 32-bit float, and an integer column is not.
                let compare = |a: &Value, b: &Value| match (left, a, right, b) {
                    (Self::Literal(Value::Int(a)), _, _, Value::Float32(_)) => {
                        Value::Float32(*a as f32).compare(b)
                    }
                    (_, Value::Float32(_), Self::Literal(Value::Int(b)), _) => {
                        a.compare(&Value::Float32(*b as f32))
                    }
                    _ => a.compare(b),
                };
                let order = left.with_value(v, |a| right.with_value(v, |b| compare(a, b)))?;
                Ok(order.map(accept))
            }
            Self::Is(operand, expected) => operand.with_value(v, |value| Ok(Some(value == expected))),
            Self::Not(operand) => Ok(operand.truth(v)?.map(|truth| !truth)),
            Self::All(terms) => Self::decide(terms, v, false),
            Self::Any(terms) => Self::decide(terms, v, true),
            Self::Literal(_) | Self::Property(_) | Self::Decimal(..) | Self::Used(_) | Self::Id(_) => {
                self.with_value(v, Value::truth)
            }
        }
    }

    /// One `decisive` term settles an AND or an OR; failing that, one unknown term makes it unknown.
    fn decide(terms: &[Self], v: Vertex, decisive: bool) -> Result<Option<bool>> {
        let mut verdict = Some(!decisive);
        for term in terms {
            match term.truth(v)? {
                Some(truth) if truth == decisive => return Ok(Some(decisive)),
                Some(_) => {}
                None => verdict = None,
            }
        }
        Ok(verdict)
    }

    fn with_value<T>(&self, v: Vertex, visit: impl FnOnce(&Value) -> Result<T>) -> Result<T> {
        match self {
            Self::Literal(value) => visit(value),
            Self::Property(property) => visit(property.of(v)),
            Self::Decimal(floats, digits) => visit(&match (floats.of(v), digits.of(v)) {
                (Value::Float(float), Value::Text(text)) => {
                    Value::Exact(*float, Some(Box::new(String::from_utf8(text.to_vec())?)))
                }
                (Value::Float(float), _) => Value::Exact(*float, None),
                _ => Value::Null,
            }),
            Self::Used(values) => visit(&values[v]),
            Self::Id(ids) => visit(&Value::from(&ids[v])),
            condition => visit(&condition.truth(v)?.map_or(Value::Null, Value::Bool)),
        }
    }
}
