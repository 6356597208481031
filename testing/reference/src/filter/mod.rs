//! Expressions, evaluated a row at a time in SQL's three-valued logic.
//!
//! Arithmetic that overflows gives [`Value::Overflow`], and a comparison with that might have any outcome. So a condition
//! has a *set* of possible truths, and only a caller that needs to know which it is fails.

mod arithmetic;
mod calls;
mod giving_way;
mod parse;
mod times;
mod tokens;
mod values;

use std::cmp::Ordering;
use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;

pub(crate) use self::arithmetic::{Width, decimal, double, exact};
pub(crate) use self::values::{Call, Outline};
use crate::graph::{Graph, Vertex};
use crate::property::Property;
use crate::value::Value;

/// Columns by their names, `alias.column`, with a value for every vertex. One more may follow, to give a column its type.
#[derive(Clone, Default)]
pub struct Used {
    pub(crate) columns: BTreeMap<String, Vec<Value>>,
    /// Those that are totals of amounts in text, with the most decimal columns in one product of each.
    pub(crate) from_text: BTreeMap<String, usize>,
}

/// Which orders of its two sides make a comparison true.
type Comparison = fn(Ordering) -> bool;

/// A vertex, the far end of one of its edges, and the number of a row of that edge. Without an edge, all are the vertex.
pub(crate) type Row = [usize; 3];

/// Which columns an expression may name.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Scope {
    /// A vertex's.
    Vertex,
    /// Those of the ends of an edge, as `self.x` and `other.x`.
    Ends,
    /// Edge columns, `src` and `dst`.
    Row,
    /// Those of a row and of its ends.
    RowAndEnds,
}

/// `IN` and `BETWEEN` are absent: the parser spells them out as SQL defines them.
#[derive(Clone)]
pub(crate) enum Expression<'g> {
    Literal(Value),
    Property(&'g Property),
    /// The floats and the digits of a decimal column.
    Decimal(&'g Property, &'g Property),
    /// A column of another job's result, and its factors if it is [from text](Used::from_text).
    Used(&'g [Value], Option<usize>),
    Id(&'g Graph),
    /// A column at the far end.
    Other(Box<Self>),
    /// A column of the row.
    OfRow(Box<Self>),
    /// The id of the row's source (0) or target (1).
    End(&'g Graph, usize),
    Arithmetic(Box<Self>, Vec<(char, Self)>),
    Abs(Box<Self>),
    /// `ln`, `exp` or `sqrt`.
    Real(String, Box<Self>),
    /// A time, plus a count of so many microseconds.
    Shift(Box<[Self; 2]>, i64),
    StartsWith(Box<[Self; 2]>),
    /// The value that is furthest in this direction.
    Extreme(Vec<Self>, Ordering),
    /// The value of the first condition that is true.
    Case(Vec<[Self; 2]>),
    /// With the widest type among its parts, if they are numbers or times.
    Coalesce(Vec<Self>, Option<Width>),
    Compare(Box<[Self; 2]>, Comparison),
    Is(Box<Self>, Value),
    Not(Box<Self>),
    All(Vec<Self>),
    Any(Vec<Self>),
}

/// The least and the most that a condition may be, where 0 is false, 1 is unknown and 2 is true.
type Truths = (u8, u8);

const FALSE: Truths = (0, 0);
const UNKNOWN: Truths = (1, 1);
const TRUE: Truths = (2, 2);
const ANY: Truths = (0, 2);

/// For each vertex, whether `filter` is true of it.
pub(crate) fn select(graph: &Graph, filter: &str) -> Result<Vec<bool>> {
    select_using(graph, &Used::default(), filter, |_| true)
}

/// As [`select`], for a filter that may also read other jobs' results, and is needed only at some vertices.
pub(crate) fn select_using(
    graph: &Graph,
    used: &Used,
    filter: &str,
    is_needed: impl Fn(Vertex) -> bool,
) -> Result<Vec<bool>> {
    let verdict = |(v, verdict): (Vertex, Option<bool>)| {
        ensure!(verdict.is_some() || !is_needed(v), "{filter:?} overflows at vertex {}", graph.ids()[v]);
        Ok(verdict == Some(true))
    };
    verdicts(graph, used, filter)?.into_iter().enumerate().map(verdict).collect()
}

/// For each vertex, whether `filter` is true of it, unless an overflow leaves that open.
pub(crate) fn verdicts(graph: &Graph, used: &Used, filter: &str) -> Result<Vec<Option<bool>>> {
    let verdicts = || -> Result<_> {
        let expression = parse::parse(graph, used, filter, Scope::Vertex)?;
        (0..graph.ids().len()).into_par_iter().map(|v| expression.verdict([v; 3])).collect()
    };
    verdicts().with_context(|| format!("in the filter {filter:?}"))
}

/// Whether `filter` has the word `id`, even in a string.
pub(crate) fn may_name_id(filter: &str) -> bool {
    filter.split(|c: char| !c.is_alphanumeric() && c != '_').any(|word| word.eq_ignore_ascii_case("id"))
}

impl<'g> Expression<'g> {
    pub fn parse(graph: &'g Graph, used: &'g Used, text: &str, scope: Scope) -> Result<Self> {
        parse::parse(graph, used, text, scope).with_context(|| format!("in the expression {text:?}"))
    }

    /// Whether it is true, unless an overflow leaves that open.
    pub fn verdict(&self, row: Row) -> Result<Option<bool>> {
        self.truths(row).map(|(least, most)| ((least == 2) == (most == 2)).then_some(least == 2))
    }

    pub fn value(&self, row: Row) -> Result<Value> {
        self.with_value(row, |value| Ok(value.clone()))
    }

    /// Its type, if it is a number or a time.
    pub fn width(&self) -> Option<Width> {
        match self {
            Self::Literal(value) => Width::of(value),
            Self::Property(property) => Width::of(property.example()),
            Self::Decimal(..) => Some(Width::Decimal),
            Self::Used(values, _) => values.iter().find_map(Width::of),
            Self::Id(_) | Self::End(..) => None,
            Self::Other(inner) | Self::OfRow(inner) | Self::Abs(inner) => inner.width(),
            Self::Arithmetic(first, rest) => {
                let first = first.width().unwrap_or(Width::Integer);
                Some(
                    rest.iter().fold(first, |all, (sign, next)| all.with(*sign, next.width().unwrap_or(all))),
                )
            }
            Self::Real(..) => Some(Width::Double),
            Self::Shift(..) => Some(Width::Timestamp),
            Self::Extreme(parts, _) => parts[0].width(),
            Self::Case(branches) => branches[0][1].width(),
            Self::Coalesce(_, width) => *width,
            Self::StartsWith(_)
            | Self::Compare(..)
            | Self::Is(..)
            | Self::Not(_)
            | Self::All(_)
            | Self::Any(_) => Some(Width::Integer),
        }
    }

    /// It as the argument of a sum, which is a decimal if it adds integers that their files declare as decimals.
    pub fn summed(self) -> Self {
        match self.width() == Some(Width::Integer) && self.has_whole_decimals() {
            true => Self::Coalesce(vec![self], Some(Width::Decimal)),
            false => self,
        }
    }

    fn has_whole_decimals(&self) -> bool {
        match self {
            Self::Property(property) => property.is_whole_decimal,
            Self::Other(inner) | Self::OfRow(inner) | Self::Abs(inner) => inner.has_whole_decimals(),
            Self::Arithmetic(first, rest) => {
                first.has_whole_decimals() || rest.iter().any(|(_, it)| it.has_whole_decimals())
            }
            Self::Extreme(parts, _) | Self::Coalesce(parts, _) => parts.iter().any(Self::has_whole_decimals),
            Self::Case(branches) => branches.iter().any(|[_, value]| value.has_whole_decimals()),
            _ => false,
        }
    }

    fn truths(&self, row: Row) -> Result<Truths> {
        let certain = |truth: Option<bool>| truth.map_or(UNKNOWN, |truth| if truth { TRUE } else { FALSE });
        match self {
            Self::Compare(sides, accept) => {
                let compare = |left: &Value, right: &Value| match [left, right] {
                    [Value::Overflow, _] | [_, Value::Overflow] => Ok(ANY),
                    [Value::Text(a), Value::Text(b)] if Self::are_padded_alike(sides) => {
                        let [a, b] = [(&sides[0], str::from_utf8(a)?), (&sides[1], str::from_utf8(b)?)]
                            .map(|(side, text)| if side.is_id() { text } else { text.trim_end_matches(' ') });
                        Ok(certain(Some(accept(a.cmp(b)))))
                    }
                    _ => Ok(certain(left.compare(right)?.map(accept))),
                };
                sides[0].with_value(row, |left| sides[1].with_value(row, |right| compare(left, right)))
            }
            Self::Is(operand, expected) if operand.is_condition() => {
                let ((least, most), (expected, _)) = (operand.truths(row)?, certain(expected.truth()?));
                let is_possible = (least..=most).contains(&expected);
                Ok(if is_possible && least < most { ANY } else { certain(Some(is_possible)) })
            }
            Self::Is(operand, expected) => operand.with_value(row, |value| {
                Ok(if *value == Value::Overflow { ANY } else { certain(Some(value == expected)) })
            }),
            Self::Not(operand) => operand.truths(row).map(|(least, most)| (2 - most, 2 - least)),
            Self::All(terms) => Self::decide(terms, row, TRUE, FALSE, u8::min),
            Self::Any(terms) => Self::decide(terms, row, FALSE, TRUE, u8::max),
            _ => self.with_value(row, |value| {
                if *value == Value::Overflow { Ok(ANY) } else { value.truth().map(certain) }
            }),
        }
    }

    /// Whether a `char(n)` meets a literal, an id or another `char(n)`, so that the spaces at its end do not count.
    fn are_padded_alike(sides: &[Self; 2]) -> bool {
        sides.iter().any(Self::is_padded)
            && sides.iter().all(|it| it.is_padded() || it.is_id() || matches!(it, Self::Literal(_)))
    }

    fn is_padded(&self) -> bool {
        match self {
            Self::Property(property) => property.is_padded,
            Self::Other(column) | Self::OfRow(column) => column.is_padded(),
            _ => false,
        }
    }

    fn is_id(&self) -> bool {
        match self {
            Self::Other(column) | Self::OfRow(column) => column.is_id(),
            _ => matches!(self, Self::Id(_) | Self::End(..)),
        }
    }

    fn is_condition(&self) -> bool {
        matches!(self, Self::Compare(..) | Self::Is(..) | Self::Not(_) | Self::All(_) | Self::Any(_))
    }

    /// An AND is the least of its terms and an OR the most, so it ends once it is `settled`.
    fn decide(
        terms: &[Self],
        row: Row,
        mut all: Truths,
        settled: Truths,
        join: fn(u8, u8) -> u8,
    ) -> Result<Truths> {
        for term in terms {
            let (least, most) = term.truths(row)?;
            all = (join(all.0, least), join(all.1, most));
            if all == settled {
                break;
            }
        }
        Ok(all)
    }

    fn with_value<T>(&self, row @ [v, ..]: Row, visit: impl FnOnce(&Value) -> Result<T>) -> Result<T> {
        match self {
            Self::Literal(value) => visit(value),
            Self::Property(property) => visit(property.of(v)),
            Self::Used(values, _) => visit(&values[v]),
            _ => visit(&self.compute(row)?),
        }
    }

    fn compute(&self, row @ [v, other, number]: Row) -> Result<Value> {
        Ok(match self {
            Self::Decimal(floats, digits) => match (floats.of(v), digits.of(v)) {
                (Value::Float(float), Value::Text(text)) => {
                    Value::Exact(*float, Some(Box::new(String::from_utf8(text.to_vec())?)))
                }
                (Value::Float(float), _) => Value::Exact(*float, None),
                _ => Value::Null,
            },
            Self::Id(graph) => Value::from(&graph.ids()[v]),
            Self::Other(column) => column.value([other; 3])?,
            Self::OfRow(column) => column.value([number; 3])?,
            Self::End(graph, end) => Value::from(&graph.ids()[graph.row_ends()[number][*end] as usize]),
            Self::Arithmetic(first, rest) => {
                rest.iter().try_fold(first.value(row)?, |all, (operator, next)| {
                    arithmetic::apply(&all, *operator, &next.value(row)?)
                })?
            }
            Self::Abs(inner) => arithmetic::abs(&inner.value(row)?)?,
            Self::Real(name, inner) => arithmetic::real_function(name, inner.value(row)?)?,
            Self::Shift(parts, unit) => times::shift(&parts[0].value(row)?, &parts[1].value(row)?, *unit)?,
            Self::StartsWith(parts) => calls::starts_with(parts[0].value(row)?, parts[1].value(row)?)?,
            Self::Extreme(parts, direction) => calls::extreme(parts, *direction, row)?,
            Self::Case(branches) => calls::case(branches, row)?,
            Self::Coalesce(parts, width) => {
                let first =
                    parts.iter().map(|part| part.value(row)).find(|value| !matches!(value, Ok(Value::Null)));
                match (first.unwrap_or(Ok(Value::Null))?, width) {
                    (
                        value,
                        Some(width @ (Width::Decimal | Width::Single | Width::Double | Width::Timestamp)),
                    ) => width.convert(value)?,
                    (value, _) => value,
                }
            }
            condition => match condition.truths(row)? {
                FALSE => Value::Bool(false),
                UNKNOWN => Value::Null,
                TRUE => Value::Bool(true),
                _ => Value::Overflow,
            },
        })
    }
}
