//! An expression that gives a value, checked against a table's fields, and its evaluation a column at a time.
//!
//! It may hold conditions, and those may hold formulas. So it knows a condition only as a `T`, which its caller binds
//! and evaluates.

use phantom_format::columns::{Column, Field, Kind};

use crate::computed::{Computed, Type};
use crate::error::Error;
use crate::exact::Exact;
use crate::expression::{Expression, Function, Operation};
use crate::operand::{Literal, Operand, field_named};
use crate::padding;

#[derive(Debug)]
pub struct Formula<T> {
    /// What it gives is widened to this.
    pub of_type: Type,
    step: Step<T>,
}

#[derive(Debug)]
enum Step<T> {
    Column(String, Type),
    /// A column of text, without its padding.
    Trimmed(String),
    Literal(Literal),
    Condition(Box<T>),
    Call(Function, Vec<Formula<T>>),
}

/// The rows that a formula is evaluated on.
pub trait Rows<T> {
    fn count(&self) -> usize;
    fn column(&self, name: &str, of_type: Type) -> Computed;
    fn truths(&self, condition: &T) -> Result<Computed, Error>;
}

impl<T> Formula<T> {
    pub fn bind(
        expression: &Expression,
        fields: &[Field],
        bind_condition: fn(&Expression, &[Field]) -> Result<T, Error>,
    ) -> Result<Self, Error> {
        let (of_type, step) = match expression {
            Expression::Operand(Operand::Literal(literal)) => return Ok(Self::literal(literal.clone())),
            Expression::Operand(Operand::Column(name)) => {
                let of_type = Type::of(field_named(name, fields)?, fields);
                (of_type, Step::Column(name.clone(), of_type))
            }
            Expression::Operation(Operation::Compute(function), parts) => {
                let parts = parts.iter().map(|part| Self::bind(part, fields, bind_condition));
                let mut parts = parts.collect::<Result<Vec<_>, _>>()?;
                if matches!(function, Function::Coalesce) {
                    Self::agree(&mut parts)?;
                }
                if matches!(function, Function::Arithmetic(_)) {
                    parts.iter().try_for_each(|part| part.refuse_unknown_type(fields))?;
                }
                // The type is that of the result for no rows, so that the rules for types are written once.
                let empty = |part: &Self| Ok(Computed::new(part.of_type, Column::new(part.of_type.kind())));
                (call(function, parts.iter().map(empty))?.of_type, Step::Call(function.clone(), parts))
            }
            condition => (Type::Bool, Step::Condition(bind_condition(condition, fields)?.into())),
        };
        Ok(Self { of_type, step })
    }

    pub fn compute(&self, rows: &impl Rows<T>) -> Result<Computed, Error> {
        let computed = match &self.step {
            Step::Column(name, of_type) => rows.column(name, *of_type),
            Step::Trimmed(name) => {
                Computed::new(Type::Text, padding::trimmed_column(&rows.column(name, Type::Text).column))
            }
            Step::Literal(literal) => Computed::of_literal(literal, rows.count()),
            Step::Condition(condition) => rows.truths(condition)?,
            Step::Call(function, parts) => call(function, parts.iter().map(|part| part.compute(rows)))?,
        };
        Ok(computed.widened(self.of_type))
    }

    /// The same without its padding, if it is a column that has some. Ids have none, and stay as they are.
    pub fn trimmed(&self, fields: &[Field]) -> Option<Self> {
        let Step::Column(name, of_type) = &self.step else { return None };
        let step = match padding::is_id(name, fields) {
            true => Step::Column(name.clone(), *of_type),
            false => padding::is_padded(name, fields).then(|| Step::Trimmed(name.clone()))?,
        };
        Some(Self { of_type: self.of_type, step })
    }

    /// Fails if its value is that of a column that may have been decimal, since floats would give another result.
    fn refuse_unknown_type(&self, fields: &[Field]) -> Result<(), Error> {
        match &self.step {
            Step::Column(name, _) if field_named(name, fields)?.may_be_decimal => Err(Error(format!(
                "the release that loaded this snapshot did not record whether `{name:.200}` is a decimal; \
                 load it again to compute with that"
            ))),
            Step::Call(function, parts) if !matches!(function, Function::Arithmetic(_)) => {
                parts.iter().try_for_each(|part| part.refuse_unknown_type(fields))
            }
            _ => Ok(()),
        }
    }

    fn literal(literal: Literal) -> Self {
        Self { of_type: Computed::of_literal(&literal, 0).of_type, step: Step::Literal(literal) }
    }

    /// Gives the parts of a `coalesce` one type.
    fn agree(parts: &mut [Self]) -> Result<(), Error> {
        let is_time = |of_type| matches!(of_type, Type::Date | Type::Timestamp);
        let has_time = parts.iter().any(|part| is_time(part.of_type));
        for part in parts.iter_mut() {
            match &part.step {
                Step::Literal(Literal::Text(text)) if has_time && let Some(time) = Exact::of_time(text) => {
                    *part = Self::literal(Literal::Time(time));
                }
                // It is copied for each row.
                Step::Literal(Literal::Text(text)) if text.len() > LONGEST_TEXT => {
                    return Err(Error(format!("a string in coalesce may have {LONGEST_TEXT} bytes")));
                }
                _ => {}
            }
        }
        let widest = parts.iter().map(|part| part.of_type).max().expect("a function has parts");
        let family = |of_type: Type| (of_type.is_number(), of_type.is_string());
        for part in parts {
            if part.of_type != Type::Null && family(part.of_type) != family(widest) {
                let [one, other]: [Kind; 2] = [part.of_type, widest].map(Type::kind);
                return Err(Error(format!("coalesce cannot choose between {one} and {other}")));
            }
            part.of_type = widest;
        }
        Ok(())
    }
}

const LONGEST_TEXT: usize = 256;

/// Folds the parts one at a time, so that only two are held however many there are.
fn call(
    function: &Function,
    mut parts: impl Iterator<Item = Result<Computed, Error>>,
) -> Result<Computed, Error> {
    let first = parts.next().expect("a function has parts")?;
    match function {
        Function::Arithmetic(signs) => {
            signs.iter().zip(parts).try_fold(first.number()?, |all, (&sign, part)| all.apply(sign, part?))
        }
        Function::Negate => first.negated(),
        Function::Abs => first.abs(),
        Function::Coalesce => parts.try_fold(first, |all, part| Ok(all.or_else(part?))),
    }
}
