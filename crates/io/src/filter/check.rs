//! Names and kinds are checked before a job is queued, so that evaluation cannot fail.

use phantom_format::columns::{Field, Kind, time};

use crate::filter::Error;
use crate::filter::tree::{Condition, Literal, Operand};

pub fn check(condition: &Condition, fields: &[Field]) -> Result<(), Error> {
    match condition {
        Condition::All(parts) | Condition::Any(parts) => {
            parts.iter().try_for_each(|part| check(part, fields))
        }
        Condition::Not(inner) | Condition::Is(inner, _) => check(inner, fields),
        Condition::IsNull(operand) => kind(operand, fields).map(drop),
        Condition::Compare(left @ Operand::Column(_), _, right @ Operand::Column(_))
            if kind(left, fields).is_ok() && kind(right, fields).is_err() =>
        {
            Err(Error(format!("unknown column {right}; text needs 'single quotes'")))
        }
        Condition::Compare(left, _, right) => comparable(left, right, fields),
        Condition::In(operand, list) => {
            kind(operand, fields)?;
            list.iter().try_for_each(|item| comparable(operand, &Operand::Literal(item.clone()), fields))
        }
    }
}

fn comparable(left: &Operand, right: &Operand, fields: &[Field]) -> Result<(), Error> {
    let (Some(left_kind), Some(right_kind)) = (kind(left, fields)?, kind(right, fields)?) else {
        return Ok(());
    };
    let spells_time = |operand: &_| matches!(operand, Operand::Literal(Literal::Text(text)) if time::parse_timestamp(text).is_some());
    match (family(left_kind), family(right_kind)) {
        (left, right) if left == right => Ok(()),
        (Kind::Timestamp, _) if spells_time(right) => Ok(()),
        (_, Kind::Timestamp) if spells_time(left) => Ok(()),
        _ => Err(Error(format!("{left} ({left_kind}) cannot be compared with {right} ({right_kind})"))),
    }
}

/// One kind that stands for all those that compare with each other.
fn family(kind: Kind) -> Kind {
    match kind {
        Kind::Int => Kind::Float,
        Kind::Text => Kind::Bytes,
        Kind::Date => Kind::Timestamp,
        other => other,
    }
}

/// `None` for NULL, which compares with anything.
fn kind(operand: &Operand, fields: &[Field]) -> Result<Option<Kind>, Error> {
    match operand {
        Operand::Literal(literal) => Ok(literal.kind()),
        Operand::Column(name) => match fields.iter().find(|field| field.name == *name) {
            Some(field) => Ok(Some(field.kind)),
            None => {
                let names: Vec<_> = fields.iter().map(|field| field.name.as_str()).collect();
                Err(Error(format!("unknown column {operand}; the columns are: {}", names.join(", "))))
            }
        },
    }
}
