//! Arithmetic on dates and timestamps, as in DuckDB, except that the time between two timestamps is a float of seconds.

use arrow_array::{Int64Array, PrimitiveArray};
use arrow_buffer::{BooleanBuffer, NullBuffer};
use phantom_format::columns::{Column, Kind};

use crate::computed::{Computed, Type, if_any, union};
use crate::error::Error;
use crate::expression::Sign;

/// These and their negatives are infinite, and stay so whatever is added.
const LAST_DAY: i64 = i32::MAX as i64;
const LAST_MICROSECOND: i64 = i64::MAX;

/// Whether an operation is one for [`apply`].
pub fn has_time(left: Type, sign: Sign, right: Type) -> bool {
    left.is_time() || right.is_time() || matches!(sign, Sign::Interval(_))
}

pub fn apply(left: Computed, sign: Sign, right: Computed) -> Result<Computed, Error> {
    use Type::{Date, Float, Int, Null, Timestamp};
    let inherited = union(left.overflowed.as_ref(), right.overflowed.as_ref());
    let result = match (left.of_type, sign, right.of_type) {
        (Null | Date | Timestamp, Sign::Interval(micros), Null | Int) => {
            moved(left.widened(Timestamp), micros, right.widened(Int))
        }
        (Null, Sign::Plus | Sign::Minus, _) | (_, Sign::Plus | Sign::Minus, Null) => {
            Computed::new(Null, Column::nulls(Kind::Int, left.column.len()))
        }
        (Date, Sign::Plus, Int) => moved(left, 1, right),
        (Int, Sign::Plus, Date) => moved(right, 1, left),
        (Date, Sign::Minus, Int) => moved(left, -1, right),
        (Date, Sign::Minus, Date) => {
            let [later, earlier] = [left, right].map(|days| Computed::new(Int, Column::Int(units(&days))));
            later.apply(Sign::Minus, earlier)?
        }
        (Date | Timestamp, Sign::Minus, Date | Timestamp) => {
            let [later, earlier] = [left, right].map(|time| units(&time.widened(Timestamp)));
            let seconds = later.iter().zip(&earlier).map(|(later, earlier)| {
                let finite = |micros: Option<i64>| micros.filter(|&it| is_finite(it, LAST_MICROSECOND));
                Some((i128::from(finite(later)?) - i128::from(finite(earlier)?)) as f64 / 1e6)
            });
            Computed::new(Float, Column::Float(seconds.collect()))
        }
        (Date | Timestamp, Sign::Interval(_), count) => {
            return Err(Error(format!("an INTERVAL counts whole units, and this one is {}", count.kind())));
        }
        (other, Sign::Interval(_), _) => {
            return Err(Error(format!("an INTERVAL moves a date or a timestamp, and not {}", other.kind())));
        }
        (left, _, right) => {
            return Err(Error(format!(
                "it computes with {} and {}; add an INTERVAL such as INTERVAL 7 DAY to a time, or subtract a time \
                 such as TIMESTAMP '2026-03-10 00:00:00'",
                left.kind(),
                right.kind()
            )));
        }
    };
    Ok(Computed { overflowed: union(inherited.as_ref(), result.overflowed.as_ref()), ..result })
}

/// Some `times`, each later by its count of a `step` in their own units.
fn moved(times: Computed, step: i64, counts: Computed) -> Computed {
    let last = if times.of_type == Type::Date { LAST_DAY } else { LAST_MICROSECOND };
    let nulls = NullBuffer::union(times.nulls(), counts.nulls());
    let [starts, counts] = [&times, &counts].map(units);
    let mut ends = starts.values().to_vec();
    let overflows = BooleanBuffer::collect_bool(ends.len(), |row| {
        let start = starts.value(row);
        let end = counts.value(row).checked_mul(step).and_then(|length| length.checked_add(start));
        let end = if is_finite(start, last) {
            end.filter(|&end| is_finite(end, last))
        } else {
            Some(start.max(-last))
        };
        ends[row] = end.unwrap_or(0);
        end.is_none() && nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row))
    });
    let column = match times.of_type {
        Type::Date => {
            Column::Date(PrimitiveArray::new(ends.into_iter().map(|day| day as i32).collect(), nulls))
        }
        _ => Column::Timestamp(PrimitiveArray::new(ends.into(), nulls)),
    };
    Computed { overflowed: if_any(overflows), ..Computed::new(times.of_type, column) }
}

fn is_finite(time: i64, last: i64) -> bool {
    -last < time && time < last
}

/// Days, microseconds or integers.
fn units(values: &Computed) -> Int64Array {
    match &values.column {
        Column::Date(days) => days.unary(i64::from),
        Column::Timestamp(micros) => micros.reinterpret_cast(),
        Column::Int(integers) => integers.clone(),
        _ => unreachable!("it is a time or a count"),
    }
}
