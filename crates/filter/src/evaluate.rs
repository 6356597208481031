//! Runs a [`Test`] on a chunk of rows, a column at a time.
//!
//! Every part of a filter gives its [`Outcomes`]. Comparisons are closures under Arrow's unary kernel. Its own comparison kernels order floats by
//! their bits, where SQL needs `-0.0 = 0` and every NaN on top.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use arrow_arith::boolean::{is_null, not};
use arrow_array::{Array, ArrayAccessor, BooleanArray, UInt64Array};
use arrow_buffer::{BooleanBuffer, BooleanBufferBuilder};
use phantom_format::columns::{Column, Value, decimal};

use super::bind::Test;
use super::comparison::compare_columns;
use super::computed::{Computed, Type, rows_of};
use super::decimals::Numbers;
use super::error::Error;
use super::formula::{Formula, Rows};
use super::members::{self, Members};
use super::outcomes::{Outcomes, SAME_LENGTH, rows_with};
use super::scalar::Operator;
use super::text_dates::{self, Dates};
use super::text_numbers::Sizes;
use super::{padding, units, uuids};

const BOUND_KIND: &str = "a column has the kind that its filter was bound to";

/// Up to this many members, a pass over the rows for each beats a binary search for each row.
const SHORT_LIST: usize = 16;
/// How many of a string's bytes its [`code`] holds.
const CODE_BYTES: usize = 7;

/// Some rows of a table.
#[derive(Clone, Copy)]
pub struct Chunk<'t, 'c> {
    pub rows: usize,
    pub column: &'t dyn Fn(&str) -> &'c Column,
    /// Columns that have been computed, and hide any earlier ones of the same name.
    pub given: &'t [(&'t str, Computed)],
}

impl Rows<Test> for Chunk<'_, '_> {
    fn count(&self) -> usize {
        self.rows
    }

    fn column(&self, name: &str, of_type: Type) -> Computed {
        if let Some(computed) = self.computed(name) {
            return computed.clone();
        }
        let digits = (of_type == Type::Decimal).then(|| (self.column)(&decimal::digits_name(name)).clone());
        Computed { of_type, column: (self.column)(name).clone(), digits, overflowed: None }
    }

    fn truths(&self, condition: &Test) -> Result<Computed, Error> {
        Ok(self.evaluate(condition)?.into_computed())
    }

    fn piece(
        &self,
        formula: &Formula<Test>,
        columns: &BTreeSet<String>,
        rows: Range<usize>,
    ) -> Result<Computed, Error> {
        let names = || columns.iter().map(String::as_str);
        let given = Vec::from_iter(
            names().filter_map(|name| Some((name, self.computed(name)?.of_rows(rows.clone())))),
        );
        let stored = names().filter(|name| self.computed(decimal::owner(name).unwrap_or(name)).is_none());
        let stored =
            BTreeMap::from_iter(stored.map(|name| (name, rows_of((self.column)(name), rows.clone()))));
        formula.compute(&Chunk { rows: rows.len(), column: &|name| &stored[name], given: &given })
    }
}

impl<'t, 'c: 't> Chunk<'t, 'c> {
    pub fn new(rows: usize, column: &'t dyn Fn(&str) -> &'c Column) -> Self {
        Self { rows, column, given: &[] }
    }

    pub fn evaluate(&self, test: &Test) -> Result<Outcomes, Error> {
        Ok(match test {
            Test::All(parts) => self.combine(parts, Outcomes::and)?,
            Test::Any(parts) => self.combine(parts, Outcomes::or)?,
            Test::Not(inner) => self.evaluate(inner)?.negated(),
            Test::Is(inner, truth) => self.evaluate(inner)?.is(*truth),
            Test::With(formulas, test) => {
                let mut given = self.given.to_vec();
                for (name, formula) in formulas {
                    given.push((name, formula.compute(self)?));
                }
                Chunk { rows: self.rows, column: self.column, given: &given }.evaluate(test)?
            }
            Test::Trimmed(names, test) => {
                let trimmed = |name| Computed::new(Type::Text, padding::trimmed_column((self.column)(name)));
                let given = Vec::from_iter(names.iter().map(|name| (name.as_str(), trimmed(name))));
                Chunk { rows: self.rows, column: self.column, given: &given }.evaluate(test)?
            }
            _ => {
                let overflowed = RefCell::new(Vec::new());
                let outcomes = Outcomes::from(self.compare(test, &|name| self.read(name, &overflowed))?);
                overflowed.into_inner().into_iter().fold(outcomes, Outcomes::doubting)
            }
        })
    }

    /// Fails unless these columns, which were bound as NULLs, are NULL in every row.
    pub fn check_untyped(&self, names: &[String]) -> Result<(), Error> {
        let column = |name: &str| self.computed(name).map_or_else(|| (self.column)(name), |it| &it.column);
        let typed = names.iter().find(|name| column(name).null_count() < self.rows);
        typed.map_or(Ok(()), |name| Err(Error::untyped(name)))
    }

    fn computed(&self, name: &str) -> Option<&'t Computed> {
        self.given.iter().rfind(|(given, _)| *given == name).map(|(_, computed)| computed)
    }

    /// A column or its digits. Any rows of it that have overflowed are noted.
    fn read(&self, name: &str, overflowed: &RefCell<Vec<&'t BooleanBuffer>>) -> &'t Column {
        let owner = decimal::owner(name);
        let Some(computed) = self.computed(owner.unwrap_or(name)) else { return (self.column)(name) };
        overflowed.borrow_mut().extend(&computed.overflowed);
        if owner.is_some() { computed.digits.as_ref().expect(BOUND_KIND) } else { &computed.column }
    }

    /// Evaluates a test that has no other inside it, except under a guard.
    fn compare(&self, test: &Test, column: &dyn Fn(&str) -> &'t Column) -> Result<BooleanArray, Error> {
        let numbers = |name: &str, is_decimal: bool| Numbers {
            values: column(name),
            digits: is_decimal.then(|| column(&decimal::digits_name(name))),
        };
        Ok(match test {
            Test::All(_)
            | Test::Any(_)
            | Test::Not(_)
            | Test::Is(..)
            | Test::With(..)
            | Test::Trimmed(..) => {
                unreachable!("these have other tests inside them")
            }
            Test::Constant(None) => BooleanArray::new_null(self.rows),
            Test::Constant(Some(true)) => BooleanArray::new(BooleanBuffer::new_set(self.rows), None),
            Test::Constant(Some(false)) => BooleanArray::new(BooleanBuffer::new_unset(self.rows), None),
            Test::IsNull(name) => is_null(column(name).as_array()).expect(SAME_LENGTH),
            Test::CompareInt(name, operator, pivot) => compare_ints(column(name), *operator, *pivot),
            Test::CompareFloat(name, operator, pivot) => compare_floats(column(name), *operator, *pivot),
            Test::CompareString(name, operator, text, time, is_id) => {
                if time.is_some() {
                    let check = |value| text_dates::check(name, value, *operator, text, *time);
                    strings_of(column(name)).try_for_each(check)?;
                } else if operator.orders() && text_dates::starts_with_year(text) {
                    let check = |value| text_dates::check_against_part(name, value, text);
                    strings_of(column(name)).try_for_each(check)?;
                } else if text_dates::looks_like_date(text) {
                    let dates = Dates::among([&text[..]]);
                    let mut others = strings_of(column(name)).filter(|value| value != text);
                    others.try_for_each(|value| dates.check_absent(name, value))?;
                }
                if let Some(sizes) = Sizes::of(text, *is_id).filter(|_| operator.orders()) {
                    strings_of(column(name))
                        .try_for_each(|value| sizes.check(name, value, *operator, text))?;
                }
                compare_strings(column(name), *operator, text)
            }
            Test::CompareColumns(left, operator, right, has_ids) => {
                compare_columns(left, column(left), *operator, column(right), *has_ids)?
            }
            Test::CompareDecimal(name, operator, literal) => {
                numbers(name, true).compare_with(*operator, literal)
            }
            Test::CompareNumbers(left, operator, right) => {
                numbers(&left.0, left.1).compare(*operator, numbers(&right.0, right.1))
            }
            Test::InDecimals(name, nearest, members) => numbers(name, true).is_in(nearest, members),
            Test::Unless(name, respelled, test) => {
                if let Some(value) =
                    strings_of(column(name)).find(|value| members::has_string(respelled, value))
                {
                    return Err(uuids::misspelled(name, value));
                }
                self.compare(test, column)?
            }
            Test::UnlessDays(name, test) => {
                units::refuse_whole_days(column(name))?;
                self.compare(test, column)?
            }
            Test::UnlessBetween(name, spellings, test) => {
                if let Some(value) =
                    strings_of(column(name)).find(|value| uuids::is_between(value, spellings))
                {
                    return Err(uuids::misordered(name, value));
                }
                self.compare(test, column)?
            }
            Test::In(name, members, dates) => {
                let found = is_in(column(name), members);
                if !dates.is_empty() {
                    let absent = column(name).filter(&rows_with(&found, Some(false)).into());
                    strings_of(&absent).try_for_each(|value| dates.check_absent(name, value))?;
                }
                found
            }
        })
    }

    /// Folds the parts one at a time, so that only two outcomes are held however many there are.
    fn combine(&self, parts: &[Test], join: fn(Outcomes, Outcomes) -> Outcomes) -> Result<Outcomes, Error> {
        let (first, rest) = parts.split_first().expect("AND and OR have parts");
        rest.iter().try_fold(self.evaluate(first)?, |all, part| Ok(join(all, self.evaluate(part)?)))
    }
}

/// Applies `test` to each value of a column of integers, booleans, dates or timestamps.
fn map_ints(column: &Column, test: impl Fn(i64) -> bool) -> BooleanArray {
    match column {
        Column::Int(array) => BooleanArray::from_unary(array, test),
        Column::Timestamp(array) => BooleanArray::from_unary(array, test),
        Column::Date(array) => BooleanArray::from_unary(array, |days| test(days.into())),
        Column::Bool(array) => {
            // A boolean has two values, so the test is made twice and not once for each row.
            let outcomes = match (test(0), test(1)) {
                (false, false) => BooleanBuffer::new_unset(array.len()),
                (false, true) => array.values().clone(),
                (true, false) => !array.values(),
                (true, true) => BooleanBuffer::new_set(array.len()),
            };
            BooleanArray::new(outcomes, array.nulls().cloned())
        }
        _ => unreachable!("{BOUND_KIND}"),
    }
}

fn map_floats(column: &Column, test: impl Fn(f64) -> bool) -> BooleanArray {
    let Column::Float(array) = column else { unreachable!("{BOUND_KIND}") };
    BooleanArray::from_unary(array, test)
}

fn map_strings(column: &Column, test: impl Fn(&[u8]) -> bool) -> BooleanArray {
    fn map<A: ArrayAccessor<Item: AsRef<[u8]>>>(array: A, test: impl Fn(&[u8]) -> bool) -> BooleanArray {
        BooleanArray::from_unary(array, |value| test(value.as_ref()))
    }

    match column {
        Column::Text(array) => map(array, test),
        Column::Bytes(array) => map(array, test),
        _ => unreachable!("{BOUND_KIND}"),
    }
}

/// Compares each value of `$column` with `$pivot`, through `$map`. Each case is a loop with one comparison and no branch.
/// NaN fails all three tests, and so gets the outcome of the greater values.
macro_rules! compare_numbers {
    ($map:ident, $column:expr, $operator:expr, $pivot:expr) => {{
        let Operator { less, equal, greater } = $operator;
        let differs_from_greater = match (less != greater, equal != greater) {
            (true, true) => $map($column, |value| value <= $pivot),
            (true, false) => $map($column, |value| value < $pivot),
            (false, true) => $map($column, |value| value == $pivot),
            (false, false) => $map($column, |_| false),
        };
        if greater { not(&differs_from_greater).expect(SAME_LENGTH) } else { differs_from_greater }
    }};
}

fn compare_ints(column: &Column, operator: Operator, pivot: i64) -> BooleanArray {
    compare_numbers!(map_ints, column, operator, pivot)
}

fn compare_floats(column: &Column, operator: Operator, pivot: f64) -> BooleanArray {
    compare_numbers!(map_floats, column, operator, pivot)
}

fn compare_strings(column: &Column, operator: Operator, text: &[u8]) -> BooleanArray {
    if operator.orders() {
        return map_strings(column, |value| operator.accepts(value.cmp(text)));
    }
    let equal = equals_any(column, std::iter::once(text));
    if operator.equal { equal } else { not(&equal).expect(SAME_LENGTH) }
}

fn is_in(column: &Column, members: &Members) -> BooleanArray {
    match members {
        Members::Ints(members) if members.len() <= SHORT_LIST => union(
            column,
            members.iter().map(|&member| map_ints(column, |value| value == member).into_parts().0),
        ),
        Members::Floats(members) if members.len() <= SHORT_LIST => union(
            column,
            members.iter().map(|&member| map_floats(column, |value| value == member).into_parts().0),
        ),
        Members::Ints(members) => map_ints(column, |value| members::has_number(members, value)),
        Members::Floats(members) => map_floats(column, |value| members::has_number(members, value)),
        Members::Strings(members) if members.len() <= SHORT_LIST => equals_any(column, members.iter()),
        Members::Strings(members) => map_strings(column, |value| members::has_string(members, value)),
    }
}

/// Whether each string of `column` is one of a few `texts`.
///
/// Strings are compared by their [`code`]s, which is several times as fast as comparing slices.
fn equals_any<'a>(column: &Column, texts: impl Iterator<Item = &'a [u8]>) -> BooleanArray {
    let (offsets, bytes) = column.string_parts().expect(BOUND_KIND);
    let from_row = |row: usize| &bytes[offsets[row] as usize..];
    let codes: Vec<_> = offsets
        .windows(2)
        .map(|ends| code(&bytes[ends[0] as usize..], (ends[1] - ends[0]) as usize))
        .collect();
    let codes = UInt64Array::from(codes);
    let equals = |text: &[u8]| {
        let wanted = code(text, text.len());
        let (candidates, _) = BooleanArray::from_unary(&codes, |code| code == wanted).into_parts();
        if text.len() <= CODE_BYTES {
            return candidates;
        }
        let mut hits = BooleanBufferBuilder::new(codes.len());
        hits.append_n(codes.len(), false);
        for row in candidates.set_indices() {
            let length = (offsets[row + 1] - offsets[row]) as usize;
            hits.set_bit(row, from_row(row)[..length] == *text);
        }
        hits.finish()
    };
    union(column, texts.map(equals))
}

/// The first bytes and the length of the string that is the first `length` of `bytes`, in one word.
#[inline]
fn code(bytes: &[u8], length: usize) -> u64 {
    let word = match bytes.first_chunk() {
        Some(&word) => u64::from_le_bytes(word),
        None => bytes.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
    };
    let start = word & ((1 << (8 * length.min(CODE_BYTES))) - 1);
    start | (length.min(255) as u64) << (8 * CODE_BYTES)
}

/// True in the rows of `column` that are in any of the sets, and unknown where it is NULL.
fn union(column: &Column, sets: impl Iterator<Item = BooleanBuffer>) -> BooleanArray {
    let rows = sets.reduce(|all, set| &all | &set).unwrap_or_else(|| BooleanBuffer::new_unset(column.len()));
    BooleanArray::new(rows, column.as_array().nulls().cloned())
}

/// The strings of a column, without its NULLs.
fn strings_of(column: &Column) -> impl Iterator<Item = &[u8]> {
    column.iter().filter_map(|value| if let Value::String(text) = value { Some(text) } else { None })
}
