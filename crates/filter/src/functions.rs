//! Applies a [`Function`] to the values of its parts. An argument outside a function's domain gives NULL.

use arrow_array::BooleanArray;
use phantom_format::columns::{Column, Kind};

use crate::computed::{Computed, Type, union};
use crate::error::Error;
use crate::expression::Function;
use crate::scalar::Operator;
use crate::{times, uuids};

/// Folds the parts one at a time, so that only a few are held however many there are.
pub fn call(
    function: &Function,
    mut parts: impl DoubleEndedIterator<Item = Result<Computed, Error>>,
) -> Result<Computed, Error> {
    let first = if matches!(function, Function::Case) { parts.next_back() } else { parts.next() };
    let first = first.expect("a function has parts")?;
    match function {
        Function::Arithmetic(signs) if signs.is_empty() => first.number(),
        Function::Arithmetic(signs) => signs.iter().zip(parts).try_fold(first, |all, (&sign, part)| {
            let part = part?;
            let has_time = times::has_time(all.of_type, sign, part.of_type);
            if has_time { times::apply(all, sign, part) } else { all.apply(sign, part) }
        }),
        Function::Negate => first.negated(),
        Function::Abs => first.abs(),
        Function::Ln => of_double(first, |it| (it > 0.0 || it.is_nan()).then(|| it.ln())),
        Function::Exp => of_double(first, |it| Some(it.exp())),
        Function::Sqrt => of_double(first, |it| (it >= 0.0 || it.is_nan()).then(|| it.sqrt())),
        Function::Coalesce => parts.try_fold(first, |all, part| Ok(all.or_else(part?))),
        Function::Least => parts.try_fold(first, |all, part| all.or_better(Operator::BELOW, part?)),
        Function::Greatest => {
            parts.try_fold(first, |all, part| all.or_better(Operator::BELOW.mirrored(), part?))
        }
        Function::Case => {
            let mut all = first;
            while let Some((value, condition)) = parts.next_back().zip(parts.next_back()) {
                all = value?.when(condition?, all);
            }
            Ok(all)
        }
        Function::StartsWith => starts_with(first, parts.next().expect("it has two parts")?),
    }
}

fn of_double(argument: Computed, function: impl Fn(f64) -> Option<f64>) -> Result<Computed, Error> {
    let argument = argument.number()?.widened(Type::Float);
    let Column::Float(doubles) = &argument.column else { unreachable!("it has been widened") };
    Ok(Computed { column: Column::Float(doubles.unary_opt(function)), ..argument })
}

fn starts_with(text: Computed, start: Computed) -> Result<Computed, Error> {
    let column = match (&text.column, &start.column) {
        (Column::Text(texts), Column::Text(starts)) => {
            let mut pairs = texts.iter().zip(starts).filter_map(|(text, start)| text.zip(start));
            if let Some((text, _)) =
                pairs.find(|(text, start)| uuids::starts_respelled(text.as_ref(), start.as_ref()))
            {
                return Err(Error(format!(
                    "starts_with is given '{text}', whose start the filter spells in capitals; write it so"
                )));
            }
            Column::Bool(BooleanArray::from_binary(texts, starts, |text, start| text.starts_with(start)))
        }
        (Column::Bytes(texts), Column::Bytes(starts)) => {
            Column::Bool(BooleanArray::from_binary(texts, starts, |text, start| text.starts_with(start)))
        }
        (nulls, _) if text.of_type == Type::Null => Column::nulls(Kind::Bool, nulls.len()),
        (other, _) => return Err(Error(format!("starts_with needs text, and is given {}", other.kind()))),
    };
    let overflowed = union(text.overflowed.as_ref(), start.overflowed.as_ref());
    Ok(Computed { overflowed, ..Computed::new(Type::Bool, column) })
}
