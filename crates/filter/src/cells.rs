//! The [types](Numbers) and the words in which aggregates take and give values, and the way from [`Computed`] values and back.
//!
//! A decimal is added in units of its last place. So that all nodes count the same units, its scale is found from the
//! expression and the fields alone, and never from values.

use arrow_array::{Array, PrimitiveArray};
use arrow_buffer::{BooleanBuffer, NullBuffer};
use phantom_format::columns::decimal::{self, USUAL_DIGITS};
use phantom_format::columns::{Column, Field, Kind};
use phantom_format::jobs::{Cell, Number, Numbers, Units};

use crate::bind::Test;
use crate::computed::{Computed, Type, if_any};
use crate::expression::{Expression, Function, Operation, Sign};
use crate::fixed::Fixed;
use crate::formula::Formula;
use crate::operand::{Literal, Operand, field_named};

/// What a decimal is given if its own precision is not known. A value that does not fit counts as an overflow.
const ASSUMED: [usize; 2] = [USUAL_DIGITS, 18];
/// A wider type with more places, such as BigQuery's `BIGNUMERIC`, would leave a total no room before its point, and counts as unknown.
const MOST_PLACES_OF_WIDE: usize = 30;
const OF_AN_INTEGER: [usize; 2] = [19, 0];

/// How the values of an expression of some type are held without rounding, unless they are strings.
pub fn numbers_of(formula: &Formula<Test>, expression: &Expression, fields: &[Field]) -> Option<Numbers> {
    Some(match formula.of_type {
        Type::Bool => Numbers::Booleans,
        Type::Null => Numbers::Nulls,
        Type::Int => Numbers::Integers,
        Type::Decimal => {
            let known = precision_of(expression, fields).filter(|&[_, scale]| scale <= USUAL_DIGITS);
            let [digits, places] = known.unwrap_or(ASSUMED).map(|digits| digits as u8);
            match formula.makeup.factors_of_text() {
                Some(factors) if usize::from(digits) == USUAL_DIGITS => Numbers::Amounts { places, factors },
                _ => Numbers::Decimals([digits, places]),
            }
        }
        Type::Float32 => Numbers::Singles,
        Type::Float => Numbers::Floats,
        Type::Date => Numbers::Dates,
        Type::Timestamp => Numbers::Timestamps,
        Type::Text | Type::Bytes => return None,
    })
}

/// Whether an expression of integers takes its value from any that their files declare as decimals. Their sum is then a decimal too.
pub fn has_whole_decimals(expression: &Expression, fields: &[Field]) -> bool {
    match expression {
        Expression::Operand(Operand::Column(name)) => {
            field_named(name, fields).is_ok_and(|it| it.places == Some(0))
        }
        Expression::Operation(Operation::Compute(_), parts) => {
            parts.iter().any(|part| has_whole_decimals(part, fields))
        }
        _ => false,
    }
}

/// A precision that holds a decimal expression or any part of one, if those of its columns are known.
fn precision_of(expression: &Expression, fields: &[Field]) -> Option<[usize; 2]> {
    let (function, parts) = match expression {
        Expression::Operand(Operand::Column(name)) => {
            let field = field_named(name, fields).ok()?;
            return if field.kind == Kind::Float {
                let of_places = field.places.map(|places| [USUAL_DIGITS as u8, places]);
                let precision = field.precision.or(of_places)?.map(usize::from);
                (precision[0] <= USUAL_DIGITS || precision[1] <= MOST_PLACES_OF_WIDE).then_some(precision)
            } else {
                Some(OF_AN_INTEGER)
            };
        }
        Expression::Operand(Operand::Literal(literal)) => {
            return Some(match literal {
                Literal::Null => [0, 0],
                Literal::Int(number) => decimal::precision_of(&number.to_string()),
                Literal::Float(_, _, Some(plain), places) => {
                    let [digits, scale] = decimal::precision_of(plain);
                    [digits - scale + places, *places]
                }
                _ => OF_AN_INTEGER,
            });
        }
        Expression::Operation(Operation::Compute(function), parts) => (function, parts),
        Expression::Operation(..) => return Some(OF_AN_INTEGER),
    };
    let values =
        parts.iter().enumerate().filter(|&(place, _)| !function.has_condition_at(place, parts.len()));
    let precisions: Vec<_> = values.map(|(_, part)| precision_of(part, fields)).collect::<Option<_>>()?;
    let Function::Arithmetic(signs) = function else {
        return Some(decimal::covering(precisions)?.map(usize::from));
    };
    let scale = signs.iter().zip(&precisions[1..]).fold(precisions[0][1], |all, (&sign, &[_, scale])| {
        if sign == Sign::Times { all + scale } else { all.max(scale) }
    });
    Some([USUAL_DIGITS, scale])
}

pub fn type_of(numbers: Numbers) -> Type {
    match numbers {
        Numbers::Floats => Type::Float,
        Numbers::Singles => Type::Float32,
        Numbers::Booleans => Type::Bool,
        Numbers::Nulls => Type::Null,
        Numbers::Integers => Type::Int,
        Numbers::Decimals(_) | Numbers::Amounts { .. } => Type::Decimal,
        Numbers::Dates => Type::Date,
        Numbers::Timestamps => Type::Timestamp,
    }
}

/// The words of each value in turn. As floats, values that are no numbers can only be counted, and stand as 0.
pub fn words(computed: Computed, numbers: Numbers) -> Vec<u64> {
    let missing = [computed.nulls().map(|nulls| !nulls.inner()), computed.overflowed.clone()];
    if !numbers.is_float() {
        return marked(units(computed, numbers), missing, [Units::NULL.0, Units::OVERFLOWED.0])
            .into_flattened();
    }
    let floats = match computed.of_type.is_number() {
        true => {
            computed.widened(Type::Float).float_values().iter().map(|&float| Number::of(float).0).collect()
        }
        false => vec![0; computed.column.len()],
    };
    marked(floats, missing, [Number::NULL.0, Number::OVERFLOWED.0])
}

/// Puts each of the `marks` in the rows of its set.
fn marked<T: Copy>(mut values: Vec<T>, sets: [Option<BooleanBuffer>; 2], marks: [T; 2]) -> Vec<T> {
    for (rows, mark) in sets.into_iter().zip(marks) {
        rows.iter().flat_map(BooleanBuffer::set_indices).for_each(|row| values[row] = mark);
    }
    values
}

/// What a NULL gives means nothing.
fn units(computed: Computed, numbers: Numbers) -> Vec<Cell> {
    let are_units = computed.of_type == Type::Int && matches!(numbers, Numbers::Decimals([_, 0]));
    let computed = if are_units { computed } else { computed.widened(type_of(numbers)) };
    let whole = |number: i64| Units::of(number.into()).0;
    match (&computed.column, numbers.precision()) {
        (Column::Bool(truths), _) => truths.values().iter().map(|truth| whole(truth.into())).collect(),
        (Column::Int(integers), _) => integers.values().iter().copied().map(whole).collect(),
        (Column::Date(days), _) => days.values().iter().map(|&day| whole(day.into())).collect(),
        (Column::Timestamp(times), _) => times.values().iter().copied().map(whole).collect(),
        (Column::Float(floats), Some([_, scale])) => {
            let digits = computed.digits.as_ref().expect("a decimal has digits").as_array().nulls();
            let power = 10f64.powi(scale.into());
            let is_power_exact = usize::from(scale) <= decimal::FLOAT_DIGITS;
            let of_row = |(row, &float): (usize, &f64)| {
                let is_short = is_power_exact && digits.is_some_and(|digits| digits.is_null(row));
                match Fixed::short_units(float, power).filter(|_| is_short) {
                    Some(units) => whole(units),
                    None if floats.is_null(row) => Units::NULL.0,
                    None => {
                        computed
                            .fixed(row)
                            .and_then(|it| it.units_at(scale.into()))
                            .map_or(Units::OVERFLOWED, Units::of)
                            .0
                    }
                }
            };
            floats.values().iter().enumerate().map(of_row).collect()
        }
        _ => unreachable!("it is held in units"),
    }
}

/// The values in some `cells`.
pub fn computed(cells: &[Cell], numbers: Numbers) -> Computed {
    let rows_with = |mark: Cell| if_any(cells.iter().map(|&cell| cell == mark).collect());
    let [nulls, overflowed] = numbers.null_and_overflow().map(rows_with);
    let nulls = nulls.map(|rows| NullBuffer::new(!&rows));
    let words = cells.iter().map(|cell| cell[0]);
    let computed = match numbers.precision() {
        Some([_, scale]) => Computed::decimals(nulls, cells.len(), |row| {
            Some(Fixed::of_units(Units(cells[row]).get()?, scale.into()))
        }),
        _ => Computed::new(type_of(numbers), column_of_words(type_of(numbers).kind(), words, nulls)),
    };
    Computed { overflowed, ..computed }
}

/// A column of values that take one word each.
pub fn column_of_words(kind: Kind, words: impl Iterator<Item = u64>, nulls: Option<NullBuffer>) -> Column {
    match kind {
        Kind::Bool => {
            Column::Bool(arrow_array::BooleanArray::new(words.map(|word| word != 0).collect(), nulls))
        }
        Kind::Float => Column::Float(PrimitiveArray::new(words.map(f64::from_bits).collect(), nulls)),
        Kind::Date => Column::Date(PrimitiveArray::new(words.map(|word| word as i32).collect(), nulls)),
        Kind::Timestamp => {
            Column::Timestamp(PrimitiveArray::new(words.map(|word| word as i64).collect(), nulls))
        }
        _ => Column::Int(PrimitiveArray::new(words.map(|word| word as i64).collect(), nulls)),
    }
}
