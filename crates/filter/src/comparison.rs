//! Compares two columns row by row.

use arrow_array::{ArrowPrimitiveType, BooleanArray, PrimitiveArray};
use phantom_format::columns::Column;
use phantom_format::columns::time::DAY;

use crate::error::Error;
use crate::scalar::{Operator, Scalar};
use crate::text_dates::{self, Dates};
use crate::text_numbers::Sizes;
use crate::uuids;

/// `name` is what an error calls the left one. `has_ids` says whether either holds ids.
pub fn compare_columns(
    name: &str,
    left: &Column,
    operator: Operator,
    right: &Column,
    has_ids: bool,
) -> Result<BooleanArray, Error> {
    match (left, right) {
        (Column::Int(a), Column::Int(b)) => return Ok(compare_alike(a, operator, b)),
        (Column::Date(a), Column::Date(b)) => return Ok(compare_alike(a, operator, b)),
        (Column::Timestamp(a), Column::Timestamp(b)) => return Ok(compare_alike(a, operator, b)),
        (Column::Timestamp(_), Column::Date(_)) => {
            return compare_columns(name, right, operator.mirrored(), left, has_ids);
        }
        (Column::Date(a), Column::Timestamp(b)) => {
            let order = |day: i32, time: i64| (i128::from(day) * i128::from(DAY)).cmp(&time.into());
            return Ok(BooleanArray::from_binary(a, b, |day, time| operator.accepts(order(day, time))));
        }
        (Column::Float(a), Column::Float(b))
            if !a.values().iter().chain(b.values()).any(|it| it.is_nan()) =>
        {
            return Ok(compare_alike(a, operator, b));
        }
        _ => {}
    }
    let outcome = |row| {
        let (Some(a), Some(b)) = (Scalar::of_row(left, row), Scalar::of_row(right, row)) else {
            return Ok(None);
        };
        if let (Scalar::String(a), Scalar::String(b)) = (a, b)
            && a != b
        {
            check_spellings(name, a, operator, b, has_ids)?;
        }
        Ok(Some(operator.accepts(a.order(b))))
    };
    (0..left.len()).map(outcome).collect()
}

/// Compares numbers of one type, of which none is a NaN.
fn compare_alike<T: ArrowPrimitiveType>(
    a: &PrimitiveArray<T>,
    operator: Operator,
    b: &PrimitiveArray<T>,
) -> BooleanArray {
    let Operator { less, equal, greater } = operator;
    BooleanArray::from_binary(a, b, |a, b| less & (a < b) | equal & (a == b) | greater & (a > b))
}

/// Checks that two strings which differ do not spell dates, numbers or UUIDs that would compare otherwise than their letters do.
fn check_spellings(name: &str, a: &[u8], operator: Operator, b: &[u8], has_ids: bool) -> Result<(), Error> {
    if [a, b].into_iter().all(|text| text_dates::looks_like_date(text) || text_dates::is_month(text)) {
        return match operator.orders() {
            true => text_dates::check(name, a, operator, b, text_dates::instant(b)),
            false => Dates::among([b]).check_absent(name, a),
        };
    }
    if operator.orders()
        && let Some(sizes) = Sizes::of(b, has_ids)
    {
        sizes.check(name, a, operator, b)?;
    }
    match [(a, b), (b, a)].into_iter().find(|(one, other)| uuids::is_respelled(one, other)) {
        Some((usual, _)) => Err(uuids::misspelled(name, usual)),
        None => Ok(()),
    }
}
