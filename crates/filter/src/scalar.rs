//! Exact comparison of single values, whatever their kinds.
//!
//! Casting a column of int64 to floats would make 2^53 + 1 equal 2^53. So a literal is moved instead, once, to the
//! nearest value of its column's type, and the direction in which it moved decides what a tie means.

use std::cmp::Ordering;

use phantom_format::columns::{Column, Kind, Value, time};

use super::exact::Exact;
use super::operand::Literal;

/// A comparison operator, as the outcomes that it accepts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Operator {
    pub less: bool,
    pub equal: bool,
    pub greater: bool,
}

impl Operator {
    pub const EQUAL: Self = Self { less: false, equal: true, greater: false };
    pub const BELOW: Self = Self { less: true, equal: false, greater: false };
    pub const AT_LEAST: Self = Self { less: false, equal: true, greater: true };
    pub const AT_MOST: Self = Self { less: true, equal: true, greater: false };

    pub fn from_symbol(symbol: &str) -> Option<Self> {
        Some(match symbol {
            "=" | "==" => Self::EQUAL,
            "<>" | "!=" => Self::EQUAL.opposite(),
            "<=" => Self::AT_MOST,
            ">" => Self::AT_MOST.opposite(),
            ">=" => Self::AT_LEAST,
            "<" => Self::BELOW,
            _ => return None,
        })
    }

    pub fn accepts(self, outcome: Ordering) -> bool {
        match outcome {
            Ordering::Less => self.less,
            Ordering::Equal => self.equal,
            Ordering::Greater => self.greater,
        }
    }

    /// Whether it asks which operand is greater, rather than only whether they are equal.
    pub fn orders(self) -> bool {
        self.less != self.greater
    }

    /// The operator that means the same once its operands have changed sides.
    pub fn mirrored(self) -> Self {
        Self { less: self.greater, greater: self.less, ..self }
    }

    /// The operator that gives `x op pivot` the outcome of `x self literal`, if `pivot` compares with `literal` as
    /// `tie` says and no value lies between them.
    pub fn at_pivot(self, tie: Ordering) -> Self {
        Self { equal: self.accepts(tie), ..self }
    }

    fn opposite(self) -> Self {
        Self { less: !self.less, equal: !self.equal, greater: !self.greater }
    }
}

/// A value that is not NULL. Booleans are 0 and 1, and dates and timestamps are microseconds.
#[derive(Clone, Copy, Debug)]
pub enum Scalar<'a> {
    Int(i128),
    /// A literal that is above this integer and below the next.
    Above(i128),
    Float(f64),
    String(&'a [u8]),
}

impl<'a> Scalar<'a> {
    pub fn of_row(column: &'a Column, row: usize) -> Option<Self> {
        match column.get(row) {
            Value::Null => None,
            Value::Int(value) => Some(Self::Int(i128::from(value) * unit(column.kind()))),
            Value::Float(value) => Some(Self::Float(value)),
            Value::String(value) => Some(Self::String(value)),
        }
    }

    /// `literal`, as it is understood beside a value of the `other` kind.
    pub fn of_literal(literal: &'a Literal, other: Option<Kind>) -> Option<Self> {
        Some(match literal {
            Literal::Null => return None,
            Literal::Bool(value) => Self::Int((*value).into()),
            Literal::Int(value) => Self::Int(*value),
            Literal::Float(_, Some(exact), ..) if other == Some(Kind::Int) => (*exact).into(),
            // A column of floats has rounded its own values in the same way.
            Literal::Float(value, ..) => Self::Float(*value),
            Literal::Date(day) => Self::Int(i128::from(*day) * unit(Kind::Date)),
            Literal::Time(micros) => (*micros).into(),
            Literal::Text(text) if matches!(other, Some(Kind::Date | Kind::Timestamp)) => {
                Exact::of_time(text)?.into()
            }
            Literal::Text(text) => Self::String(text.as_bytes()),
        })
    }

    /// A total order. Strings come after numbers, though a checked filter never compares the two.
    pub fn order(self, other: Self) -> Ordering {
        match (self, other) {
            (Self::Int(a), Self::Int(b)) => a.cmp(&b),
            (Self::Float(a), Self::Float(b)) => a.partial_cmp(&b).unwrap_or(a.is_nan().cmp(&b.is_nan())),
            (Self::String(a), Self::String(b)) => a.cmp(b),
            // Rounding keeps order, so only a tie needs a second look, and then the float is a whole number.
            (Self::Int(a), Self::Float(b)) => Self::Float(a as f64).order(other).then(a.cmp(&(b as i128))),
            (Self::Int(a), Self::Above(b)) => a.cmp(&b).then(Ordering::Less),
            (Self::Above(a), Self::Above(b)) => a.cmp(&b),
            (Self::Above(a), Self::Float(_)) => Self::Float(a as f64 + 0.5).order(other),
            (Self::Int(_) | Self::Above(_) | Self::Float(_), Self::String(_)) => Ordering::Less,
            _ => other.order(self).reverse(),
        }
    }

    /// A value of an integer-backed column with no other between it and `self`, and how it compares with
    /// `self`. Any other value compares with `self` as it does with this one.
    pub fn nearest_int(self, kind: Kind) -> (i64, Ordering) {
        let nearest = match self {
            Self::Int(value) | Self::Above(value) => {
                value.div_euclid(unit(kind)).clamp(i64::MIN.into(), i64::MAX.into()) as i64
            }
            Self::Float(value) => value as i64,
            Self::String(_) => i64::MAX,
        };
        (nearest, Self::Int(i128::from(nearest) * unit(kind)).order(self))
    }

    /// As [`nearest_int`](Self::nearest_int), for a column of floats.
    pub fn nearest_float(self) -> (f64, Ordering) {
        let nearest = match self {
            Self::Int(value) | Self::Above(value) => value as f64,
            Self::Float(value) => value,
            Self::String(_) => f64::INFINITY,
        };
        (nearest, Self::Float(nearest).order(self))
    }
}

impl From<Exact> for Scalar<'_> {
    fn from(Exact { floor, has_fraction }: Exact) -> Self {
        if has_fraction { Self::Above(floor) } else { Self::Int(floor) }
    }
}

/// What one step of an integer-backed column is worth: a date counts days, and compares as microseconds.
fn unit(kind: Kind) -> i128 {
    if kind == Kind::Date { time::DAY.into() } else { 1 }
}
