//! An expression that gives a value, checked against a table's fields, and its evaluation a column at a time.
//!
//! It may hold conditions, and those may hold formulas. So it knows a condition only as a `T`, which its caller binds
//! and evaluates.

use std::collections::BTreeSet;
use std::ops::Range;

use phantom_format::columns::{Column, Field, Kind};

use crate::computed::{Computed, Type};
use crate::error::Error;
use crate::exact::Exact;
use crate::expression::{Expression, Function, Operation, Sign, with_digits};
use crate::functions::call;
use crate::giving_way::Makeup;
use crate::operand::{Literal, Operand, field_named};
use crate::scalar::Operator;
use crate::{categories, padding};

#[derive(Debug)]
pub struct Formula<T> {
    /// What it gives is widened to this.
    pub of_type: Type,
    pub makeup: Makeup,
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
    /// A deep formula of strings, and the columns that it reads. Each level holds strings while the next is computed.
    InPieces(Box<Formula<T>>, BTreeSet<String>),
}

/// The rows that a formula is evaluated on.
pub trait Rows<T> {
    fn count(&self) -> usize;
    fn column(&self, name: &str, of_type: Type) -> Computed;
    fn truths(&self, condition: &T) -> Result<Computed, Error>;
    /// The values of a formula that reads these `columns`, in some of the rows.
    fn piece(
        &self,
        formula: &Formula<T>,
        columns: &BTreeSet<String>,
        rows: Range<usize>,
    ) -> Result<Computed, Error>;
}

impl<T> Formula<T> {
    pub fn bind(
        expression: &Expression,
        fields: &[Field],
        bind_condition: fn(&Expression, &[Field]) -> Result<T, Error>,
    ) -> Result<Self, Error> {
        let mut makeup = Makeup::default();
        let (of_type, step) = match expression {
            Expression::Operand(Operand::Literal(literal)) => return Ok(Self::literal(literal.clone())),
            Expression::Operand(Operand::Column(name)) => {
                let field = field_named(name, fields)?;
                let of_type = Type::of(field, fields);
                makeup = Makeup::of(field, of_type);
                (of_type, Step::Column(name.clone(), of_type))
            }
            Expression::Operation(Operation::Compute(function), parts) => {
                let function = &for_parts(function, parts, fields)?;
                let count = parts.len();
                let is_condition = |place| function.has_condition_at(place, count);
                let bind_part = |(place, part): (usize, &Expression)| match is_condition(place) {
                    true => {
                        let is_true = Expression::Operation(Operation::Is(Some(true)), vec![part.clone()]);
                        Self::bind(&is_true, fields, bind_condition)
                    }
                    false => Self::bind(part, fields, bind_condition),
                };
                let mut parts = parts.iter().enumerate().map(bind_part).collect::<Result<Vec<_>, _>>()?;
                makeup = match function {
                    Function::Arithmetic(signs) => Self::give_way(signs, &mut parts),
                    _ => Self::makeup_of(&parts),
                };
                if count > 1 && !matches!(function, Function::Arithmetic(_)) {
                    let values = parts.iter_mut().enumerate().filter(|&(place, _)| !is_condition(place));
                    Self::agree(values.map(|(_, value)| value).collect())?;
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
        let makeup = makeup.if_of(of_type);
        let whole = Self { of_type, makeup, step };
        Ok(match of_type.is_string() && is_deeper(expression, DEEPEST_AT_ONCE) {
            true => Self {
                of_type,
                makeup,
                step: Step::InPieces(whole.into(), with_digits(&expression.columns(), fields)),
            },
            false => whole,
        })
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
            Step::InPieces(whole, _) if rows.count() <= ROWS_IN_A_PIECE => whole.compute(rows)?,
            Step::InPieces(whole, columns) => {
                let piece =
                    |first| rows.piece(whole, columns, first..rows.count().min(first + ROWS_IN_A_PIECE));
                Computed::concat(
                    &(0..rows.count()).step_by(ROWS_IN_A_PIECE).map(piece).collect::<Result<Vec<_>, _>>()?,
                )
            }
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
        Some(Self { step, ..*self })
    }

    /// Whether some row could make it overflow or fail, where another does not. `of_condition` says that of a condition.
    pub fn may_fail(&self, of_condition: fn(&T) -> bool) -> bool {
        match &self.step {
            Step::Column(..) | Step::Trimmed(_) | Step::Literal(_) => false,
            Step::Condition(condition) => of_condition(condition),
            Step::InPieces(whole, _) => whole.may_fail(of_condition),
            Step::Call(_, parts) => {
                let is_float = |part: &Self| matches!(part.of_type, Type::Float | Type::Float32);
                // A chain of arithmetic is exact until it meets a float.
                let is_exact = !parts.iter().take(2).any(is_float);
                (is_exact && !self.is_constant()) || parts.iter().any(|part| part.may_fail(of_condition))
            }
        }
    }

    /// Whether it is the seconds between two times, with or without their sign.
    pub fn is_time_between(&self) -> bool {
        match &self.step {
            Step::Call(Function::Abs, parts) => parts[0].is_time_between(),
            Step::Call(Function::Arithmetic(_), parts) => {
                self.of_type == Type::Float
                    && parts.len() == 2
                    && parts.iter().all(|part| part.of_type.is_time())
            }
            _ => false,
        }
    }

    fn is_constant(&self) -> bool {
        match &self.step {
            Step::Literal(_) => true,
            Step::Call(_, parts) => parts.iter().all(Self::is_constant),
            Step::InPieces(whole, _) => whole.is_constant(),
            _ => false,
        }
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
        Self {
            of_type: Computed::of_literal(&literal, 0).of_type,
            makeup: Makeup::default(),
            step: Step::Literal(literal),
        }
    }

    /// That of a value which is one of some `parts`.
    pub fn makeup_of<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Makeup
    where
        T: 'a,
    {
        parts.into_iter().fold(Makeup::default(), |all, part| all.with(None, part.makeup))
    }

    /// Makes a double of each of the `parts` of a chain of arithmetic at which amounts give way. Returns the makeup of its end.
    fn give_way(signs: &[Sign], parts: &mut [Self]) -> Makeup {
        let (mut widest, mut makeup) = (parts[0].of_type, parts[0].makeup);
        for (&sign, part) in signs.iter().zip(&mut parts[1..]) {
            makeup = makeup.with(Some(sign), part.makeup);
            widest = widest.max(part.of_type);
            if makeup.widened(widest) != widest {
                (part.of_type, widest) = (Type::Float, Type::Float);
            } else if sign == Sign::Over && widest <= Type::Decimal {
                widest = Type::Float;
            }
            makeup = makeup.if_of(widest);
        }
        makeup
    }

    /// Gives the `parts` of a function that chooses among them or compares them one type.
    fn agree(mut parts: Vec<&mut Self>) -> Result<(), Error> {
        let finest_time = parts.iter().map(|part| part.of_type).filter(|it| it.is_time()).max();
        for part in &mut parts {
            let Step::Literal(Literal::Text(text)) = &part.step else { continue };
            if let Some(date) = Literal::date(text).filter(|_| finest_time == Some(Type::Date)) {
                **part = Self::literal(date);
            } else if let Some(time) = Exact::of_time(text).filter(|_| finest_time.is_some()) {
                **part = Self::literal(Literal::Time(time));
            } else if text.len() > LONGEST_TEXT {
                return Err(Error(format!("a string in a function or a CASE may have {LONGEST_TEXT} bytes")));
            }
        }
        let widest = parts.iter().map(|part| part.of_type).max().expect("a function has parts");
        let widest = Self::makeup_of(parts.iter().map(|part| &**part)).widened(widest);
        let family = |of_type: Type| (of_type.is_number(), of_type.is_string());
        for part in parts {
            if part.of_type != Type::Null && family(part.of_type) != family(widest) {
                let [one, other]: [Kind; 2] = [part.of_type, widest].map(Type::kind);
                return Err(Error(format!("a function or a CASE cannot choose between {one} and {other}")));
            }
            part.of_type = widest;
        }
        Ok(())
    }
}

/// The function as it applies to these `parts`, unless it would put them in a wrong order.
fn for_parts(function: &Function, parts: &[Expression], fields: &[Field]) -> Result<Function, Error> {
    let better = match function {
        Function::Least => Operator::BELOW,
        Function::Greatest => Operator::BELOW.mirrored(),
        _ => return Ok(function.clone()),
    };
    categories::refuse_order(parts, fields)?;
    let is_id = |part: &Expression| matches!(part, Expression::Operand(Operand::Column(name)) if padding::is_id(name, fields));
    Ok(if parts.iter().any(is_id) { Function::BestId(better) } else { function.clone() })
}

fn is_deeper(expression: &Expression, levels: usize) -> bool {
    expression.parts().iter().any(|part| levels == 0 || is_deeper(part, levels - 1))
}

/// A formula of strings with more levels than this is computed for so many rows at a time.
const DEEPEST_AT_ONCE: usize = 3;
const ROWS_IN_A_PIECE: usize = 1024;
/// A literal is copied for each row.
const LONGEST_TEXT: usize = 256;
