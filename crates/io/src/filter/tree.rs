//! A filter, reduced to the few forms that are evaluated.

use std::cmp::Ordering;
use std::fmt;

use phantom_format::columns::{Kind, time};

#[derive(Clone, Debug, PartialEq)]
pub enum Condition {
    All(Vec<Condition>),
    Any(Vec<Condition>),
    Not(Box<Condition>),
    /// Whether a condition is true, false or (for `None`) unknown. Never unknown itself.
    Is(Box<Condition>, Option<bool>),
    IsNull(Operand),
    Compare(Operand, Accept, Operand),
    In(Operand, Vec<Literal>),
}

/// A comparison operator, as the outcomes that it accepts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Accept {
    pub less: bool,
    pub equal: bool,
    pub greater: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Operand {
    Column(String),
    Literal(Literal),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Literal {
    Null,
    Bool(bool),
    /// Wider than a column's integers, so that a literal just past their range stays exact.
    Int(i128),
    Float(f64),
    Text(String),
    /// Microseconds since 1970.
    Time(i64),
}

impl Condition {
    pub fn for_each_operand<'a>(&'a self, visit: &mut impl FnMut(&'a Operand)) {
        match self {
            Self::All(parts) | Self::Any(parts) => parts.iter().for_each(|part| part.for_each_operand(visit)),
            Self::Not(inner) | Self::Is(inner, _) => inner.for_each_operand(visit),
            Self::IsNull(operand) | Self::In(operand, _) => visit(operand),
            Self::Compare(left, _, right) => [left, right].into_iter().for_each(visit),
        }
    }
}

impl Accept {
    pub const EQUAL: Self = Self { less: false, equal: true, greater: false };
    pub const AT_LEAST: Self = Self { less: false, equal: true, greater: true };
    pub const AT_MOST: Self = Self { less: true, equal: true, greater: false };

    pub fn accepts(self, outcome: Ordering) -> bool {
        match outcome {
            Ordering::Less => self.less,
            Ordering::Equal => self.equal,
            Ordering::Greater => self.greater,
        }
    }

    /// The operator that accepts what this one does not.
    pub fn opposite(self) -> Self {
        Self { less: !self.less, equal: !self.equal, greater: !self.greater }
    }

    /// The operator that means the same once its operands have changed sides.
    pub fn mirrored(self) -> Self {
        Self { less: self.greater, greater: self.less, ..self }
    }
}

impl Literal {
    pub fn kind(&self) -> Option<Kind> {
        match self {
            Self::Null => None,
            Self::Bool(_) => Some(Kind::Bool),
            Self::Int(_) => Some(Kind::Int),
            Self::Float(_) => Some(Kind::Float),
            Self::Text(_) => Some(Kind::Text),
            Self::Time(_) => Some(Kind::Timestamp),
        }
    }
}

impl fmt::Display for Operand {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Column(name) => write!(f, "`{name}`"),
            Self::Literal(Literal::Null) => f.write_str("NULL"),
            Self::Literal(Literal::Bool(value)) => value.fmt(f),
            Self::Literal(Literal::Int(value)) => value.fmt(f),
            Self::Literal(Literal::Float(value)) => value.fmt(f),
            Self::Literal(Literal::Text(text)) => write!(f, "'{text}'"),
            Self::Literal(Literal::Time(micros)) => write!(f, "'{}'", time::format_timestamp(*micros)),
        }
    }
}
