//! Keeps a length of time from meeting a number that is in another unit.

use phantom_format::columns::windows::may_be_days;
use phantom_format::columns::{Column, Field, time};

use crate::error::Error;
use crate::expression::{Expression, Operation};
use crate::operand::{Literal, Operand, field_named};

/// The [unit](Field::unit) of the time between two timestamps, and the only one that expressions compute in.
pub const SECONDS: &str = "seconds";

/// Fails if an expression reads a column of durations in another unit, unless it only asks whether that is NULL, or compares it with 0 or
/// with another of the same unit.
pub fn refuse_ticks(expression: &Expression, fields: &[Field]) -> Result<(), Error> {
    let unit_of = |part: &Expression| {
        let Expression::Operand(Operand::Column(name)) = part else { return None };
        let field = field_named(name, fields).ok()?;
        Some((&field.name, field.unit.as_deref().filter(|&unit| unit != SECONDS)?))
    };
    if let Some((name, unit)) = unit_of(expression) {
        let own = name.strip_prefix("self.").or(name.strip_prefix("other.")).unwrap_or(name);
        return Err(Error(format!(
            "`{name:.200}` counts {unit}, as its files do, and a number beside it has no unit; write it in seconds, or load it with \
             --type {own:.200}=int to compute with that count"
        )));
    }
    let parts = expression.parts();
    let first_unit = parts.iter().find_map(unit_of).map(|(_, unit)| unit);
    let agrees = |part: &Expression| {
        let is_zero = matches!(part, Expression::Operand(Operand::Literal(Literal::Int(0))));
        is_zero || unit_of(part).is_some_and(|(_, unit)| Some(unit) == first_unit)
    };
    match expression {
        Expression::Operation(Operation::Is(None) | Operation::Compare(_) | Operation::Between, _)
            if parts.iter().all(agrees) =>
        {
            Ok(())
        }
        _ => parts.iter().try_for_each(|part| refuse_ticks(part, fields)),
    }
}

/// The column of seconds among two operands, if the other is a number so small that it may be one of days.
pub fn seconds_beside_days<'a>(operands: [&'a Operand; 2], fields: &[Field]) -> Option<&'a String> {
    let ([Operand::Column(name), Operand::Literal(literal)]
    | [Operand::Literal(literal), Operand::Column(name)]) = operands
    else {
        return None;
    };
    let is_small = match *literal {
        Literal::Int(number) => u64::try_from(number.unsigned_abs()).is_ok_and(may_be_days),
        Literal::Float(number, ..) => number.fract() == 0.0 && may_be_days(number.abs() as u64),
        _ => false,
    };
    (is_small && field_named(name, fields).ok()?.unit.as_deref() == Some(SECONDS)).then_some(name)
}

/// Fails if some `seconds` are all whole days, and not all 0.
pub fn refuse_whole_days(seconds: &Column) -> Result<(), Error> {
    let day = (time::DAY / 1_000_000) as f64;
    let value = |row| match seconds {
        Column::Int(whole) => whole.value(row) as f64,
        Column::Float(floats) => floats.value(row),
        _ => 0.0,
    };
    let rows = (0..seconds.len()).filter(|&row| seconds.as_array().is_valid(row));
    let mut lengths = rows.map(value).filter(|&length| length != 0.0).peekable();
    if lengths.peek().is_some() && lengths.all(|length| length % day == 0.0) {
        return Err(Error(
            "the time between two timestamps is in seconds, and these are whole days apart, so a small number beside it is \
             probably one of days; multiply that by 86400, or by 1 if seconds are meant"
                .into(),
        ));
    }
    Ok(())
}
