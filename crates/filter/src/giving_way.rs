//! Short decimals that were read from text give way to doubles in an expression that could not keep them exact.
//!
//! Beside a float of 32 bits they would be rounded to 7 digits, and a product of three could pass 38. Their files declare no type, so
//! nobody has asked for either. Their totals do the same, also in the jobs that use them.

use std::borrow::Cow;
use std::collections::BTreeSet;

use phantom_format::columns::{Field, Kind, Origin, decimal};

use crate::decimals::is_decimal;
use crate::expression::{Expression, Function, Operation, Sign};
use crate::operand::{Operand, field_named};

/// The most decimal columns that are multiplied exactly.
const MOST_FACTORS: usize = 2;

/// What the value of an expression is made of, apart from its conditions.
#[derive(Clone, Copy, Default)]
struct Makeup {
    has_text: bool,
    has_float32: bool,
    /// The most decimal columns in one product.
    factors: usize,
}

fn is_from_text(field: &Field) -> bool {
    let is_as_read = field.places.is_some() && field.precision.is_none();
    field.kind == Kind::Float && (is_as_read || field.origin == Some(Origin::Text))
}

/// That of an expression, unless some part of it must give way.
fn makeup(expression: &Expression, fields: &[Field]) -> Option<Makeup> {
    let (operation, parts) = match expression {
        Expression::Operation(operation, parts) => (operation, parts),
        Expression::Operand(Operand::Column(name)) if let Ok(field) = field_named(name, fields) => {
            let factors = if is_decimal(name, fields) { 1 + usize::from(field.more_factors) } else { 0 };
            return Some(Makeup { has_text: is_from_text(field), has_float32: field.is_float32, factors });
        }
        Expression::Operand(_) => return Some(Makeup::default()),
    };
    let mut all = Makeup::default();
    for (place, part) in parts.iter().enumerate() {
        let part = makeup(part, fields)?;
        let is_factor = matches!(operation, Operation::Compute(Function::Arithmetic(signs))
            if place > 0 && signs[place - 1] == Sign::Times);
        all.has_text |= part.has_text;
        all.has_float32 |= part.has_float32;
        all.factors = if is_factor { all.factors + part.factors } else { all.factors.max(part.factors) };
    }
    match operation {
        _ if all.has_text && (all.has_float32 || all.factors > MOST_FACTORS) => None,
        Operation::Compute(_) => Some(all),
        _ => Some(Makeup::default()),
    }
}

/// The most decimal columns in one product of an expression's value, if any of it comes from text.
pub fn factors_of_text(expression: &Expression, fields: &[Field]) -> Option<u8> {
    makeup(expression, fields).filter(|it| it.has_text && it.factors > 0).map(|it| it.factors as u8)
}

/// Whether they give way in an expression.
pub fn is_needed(expression: &Expression, fields: &[Field]) -> bool {
    makeup(expression, fields).is_none()
}

/// Some `fields` with doubles in their place, if that `is_needed`.
pub fn fields_if(is_needed: bool, fields: &[Field]) -> Cow<'_, [Field]> {
    if !is_needed {
        return fields.into();
    }
    let owners = BTreeSet::from_iter(fields.iter().filter(|it| is_from_text(it)).map(|it| it.name.as_str()));
    let is_kept = |field: &&Field| decimal::owner(&field.name).is_none_or(|owner| !owners.contains(owner));
    fields.iter().filter(is_kept).cloned().collect()
}

/// The fields to which an expression is bound.
pub fn fields_for<'a>(expression: &Expression, fields: &'a [Field]) -> Cow<'a, [Field]> {
    fields_if(is_needed(expression, fields), fields)
}
