//! Exact comparison of [decimals](phantom_format::columns::decimal) with literals, integers and one another.
//!
//! Floats decide unless they are equal. Beside a float, or a literal with an exponent, a decimal is only its float, as in
//! DuckDB and Spark, and nothing here is used.

use std::borrow::Cow;
use std::cmp::Ordering;

use arrow_array::{Array, BooleanArray, Float64Array, LargeStringArray};
use arrow_buffer::{BooleanBuffer, NullBuffer};
use phantom_format::columns::{Column, Field, Strings, Value, decimal};

use super::members::{has_number, has_string};
use super::operand::Literal;
use super::scalar::{Operator, Scalar};

/// Whether the column `name` is a decimal.
pub fn is_decimal(name: &str, fields: &[Field]) -> bool {
    fields.iter().any(|field| decimal::owner(&field.name) == Some(name))
}

/// A literal that SQL takes for a decimal or an integer.
#[derive(Debug)]
pub struct Number {
    pub float: f64,
    pub plain: String,
}

impl Number {
    pub fn of(literal: &Literal) -> Option<Self> {
        Self::of_any_size(literal).filter(|number| number.float.is_finite())
    }

    /// As [`Self::of`], even if it is too large for a float.
    pub fn of_any_size(literal: &Literal) -> Option<Self> {
        match literal {
            Literal::Int(value) => Some(Self { float: *value as f64, plain: value.to_string() }),
            Literal::Float(float, _, Some(plain), _) => Some(Self { float: *float, plain: plain.clone() }),
            _ => None,
        }
    }
}

/// Some rows of a decimal, or of integers, which have no `digits`.
#[derive(Clone, Copy)]
pub struct Numbers<'a> {
    pub values: &'a Column,
    pub digits: Option<&'a Column>,
}

impl<'a> Numbers<'a> {
    pub fn compare_with(self, operator: Operator, literal: &Number) -> BooleanArray {
        let floats = self.floats();
        let usual_tie = decimal::order(&decimal::spelling(literal.float), &literal.plain);
        let outcome = |row| {
            let tie = || self.long(row).map_or(usual_tie, |digits| decimal::order(digits, &literal.plain));
            operator.accepts(order_floats(floats.value(row), literal.float).then_with(tie))
        };
        BooleanArray::new(BooleanBuffer::collect_bool(floats.len(), outcome), floats.nulls().cloned())
    }

    pub fn compare(self, operator: Operator, other: Self) -> BooleanArray {
        let outcome = |row| {
            let tie = || decimal::order(&self.plain(row), &other.plain(row));
            operator.accepts(order_floats(self.float(row), other.float(row)).then_with(tie))
        };
        let nulls = NullBuffer::union(self.values.as_array().nulls(), other.values.as_array().nulls());
        BooleanArray::new(BooleanBuffer::collect_bool(self.values.len(), outcome), nulls)
    }

    /// Looks each up among some numbers, whose floats and plain forms are each sorted.
    pub fn is_in(self, nearest: &[f64], members: &Strings) -> BooleanArray {
        let floats = self.floats();
        let outcome =
            |row| has_number(nearest, floats.value(row)) && has_string(members, self.plain(row).as_bytes());
        BooleanArray::new(BooleanBuffer::collect_bool(floats.len(), outcome), floats.nulls().cloned())
    }

    fn floats(self) -> &'a Float64Array {
        let Column::Float(floats) = self.values else { unreachable!("a decimal is planned as floats") };
        floats
    }

    /// The nearest float. The outcome for a NULL is never looked at.
    fn float(self, row: usize) -> f64 {
        match self.values.get(row) {
            Value::Int(value) => value as f64,
            Value::Float(value) => value,
            _ => 0.0,
        }
    }

    fn long(self, row: usize) -> Option<&'a str> {
        let Some(Column::Text(digits)) = self.digits else { return None };
        digits.is_valid(row).then(|| LargeStringArray::value(digits, row))
    }

    fn plain(self, row: usize) -> Cow<'a, str> {
        match (self.long(row), self.values.get(row)) {
            (Some(digits), _) => digits.into(),
            (None, Value::Int(value)) => value.to_string().into(),
            (None, _) => decimal::spelling(self.float(row)).into(),
        }
    }
}

#[inline]
fn order_floats(a: f64, b: f64) -> Ordering {
    a.partial_cmp(&b).unwrap_or_else(|| Scalar::Float(a).order(Scalar::Float(b)))
}
