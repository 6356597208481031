//! An expression as it was written. It may be a condition, a number or any other value.

use std::collections::BTreeSet;

use phantom_format::columns::{Field, decimal};

use crate::operand::{List, Literal, Operand};
use crate::scalar::Operator;

#[derive(Clone, Debug)]
pub enum Expression {
    Operand(Operand),
    /// An operation on some parts. A long chain of one kind is one flat list, so that it is not a deep tree.
    Operation(Operation, Vec<Expression>),
}

#[derive(Clone, Debug)]
pub enum Operation {
    All,
    Any,
    Not,
    /// Whether its part is true, false or (for `None`) NULL. This is never unknown itself.
    Is(Option<bool>),
    Compare(Operator),
    In(List),
    /// Whether its first part is between the other two.
    Between,
    Compute(Function),
}

/// An operation that gives a value, where the others give a truth.
#[derive(Clone, Debug)]
pub enum Function {
    /// The signs between its parts, which apply from left to right.
    Arithmetic(Vec<Sign>),
    Negate,
    Abs,
    Ln,
    Exp,
    Sqrt,
    Coalesce,
    Least,
    Greatest,
    /// One of those two, once it is known that a part holds ids.
    BestId(Operator),
    /// Its parts are each condition and then its value, and last the value for all other rows.
    Case,
    StartsWith,
}

/// The functions that are called by name, each with its number of arguments, unless it takes any.
pub const FUNCTIONS: [(&str, Function, Option<usize>); 8] = [
    ("abs", Function::Abs, Some(1)),
    ("ln", Function::Ln, Some(1)),
    ("exp", Function::Exp, Some(1)),
    ("sqrt", Function::Sqrt, Some(1)),
    ("coalesce", Function::Coalesce, None),
    ("least", Function::Least, None),
    ("greatest", Function::Greatest, None),
    ("starts_with", Function::StartsWith, Some(2)),
];

impl Function {
    /// Whether the part at this place among so many is a condition of a `CASE`.
    pub fn has_condition_at(&self, place: usize, parts: usize) -> bool {
        matches!(self, Self::Case) && place.is_multiple_of(2) && place + 1 < parts
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sign {
    Plus,
    Minus,
    Times,
    Over,
    Remainder,
    /// Adds so many microseconds, which may be negative, for each one that the next part counts.
    Interval(i64),
}

impl Expression {
    pub fn literal(literal: Literal) -> Self {
        Self::Operand(Operand::Literal(literal))
    }

    pub fn parts(&self) -> &[Self] {
        if let Self::Operation(_, parts) = self { parts } else { &[] }
    }

    /// Whether it is an operation that gives a truth.
    pub fn is_condition(&self) -> bool {
        !matches!(self, Self::Operand(_) | Self::Operation(Operation::Compute(_), _))
    }

    /// The columns that it names.
    pub fn columns(&self) -> BTreeSet<&str> {
        let mut names = BTreeSet::new();
        let mut unread = vec![self];
        while let Some(expression) = unread.pop() {
            if let Self::Operand(Operand::Column(name)) = expression {
                names.insert(name.as_str());
            }
            unread.extend(expression.parts());
        }
        names
    }

    /// Whether it asks if a column is NULL, with `IS` or in a `coalesce`.
    pub fn asks_for_null(&self, column: &str) -> bool {
        match self {
            Self::Operation(Operation::Is(_) | Operation::Compute(Function::Coalesce), _) => {
                self.columns().contains(column)
            }
            _ => self.parts().iter().any(|part| part.asks_for_null(column)),
        }
    }

    /// The same condition, with `truth` in place of each test that reads other columns than `fields`, and its opposite under a `NOT`.
    pub fn relaxed(&self, fields: &[Field], truth: bool) -> Self {
        match self {
            Self::Operation(operation @ (Operation::All | Operation::Any | Operation::Not), parts) => {
                let truth = truth != matches!(operation, Operation::Not);
                Self::Operation(
                    operation.clone(),
                    parts.iter().map(|part| part.relaxed(fields, truth)).collect(),
                )
            }
            _ if self.columns().iter().all(|name| fields.iter().any(|field| field.name == *name)) => {
                self.clone()
            }
            _ => Self::literal(Literal::Bool(truth)),
        }
    }

    /// The same expression, with NULL in place of some columns.
    pub fn with_nulls(&self, columns: &[String]) -> Self {
        self.replacing(&|name| columns.iter().any(|it| it == name).then_some(Operand::Literal(Literal::Null)))
    }

    /// The same expression, with another operand in place of each column that is given one.
    pub fn replacing(&self, replacement: &dyn Fn(&str) -> Option<Operand>) -> Self {
        match self {
            Self::Operand(Operand::Column(name)) if let Some(operand) = replacement(name) => {
                Self::Operand(operand)
            }
            Self::Operand(_) => self.clone(),
            Self::Operation(operation, parts) => Self::Operation(
                operation.clone(),
                parts.iter().map(|part| part.replacing(replacement)).collect(),
            ),
        }
    }
}

/// Some columns of a table with these `fields`, and the digits of the decimals among them.
pub fn with_digits(named: &BTreeSet<&str>, fields: &[Field]) -> BTreeSet<String> {
    let is_wanted = |name: &&str| decimal::owner(name).is_some_and(|owner| named.contains(owner));
    let digits = fields.iter().map(|field| field.name.as_str()).filter(is_wanted);
    named.iter().copied().chain(digits).map(str::to_owned).collect()
}
