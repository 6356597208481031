//! From a record's field to the value of a table's column, or to the reason why it is refused.

use phantom_format::columns::{Column, ColumnBuilder, Field, Kind, Value, decimal, time};

use super::plain::Run;
use crate::split::Table;
use crate::text::cell::{Cell, excerpt};
use crate::text::nulls::{self, Nulls};
use crate::text::{amounts, value};

/// One of a table's fields, as one file's cells are read into it.
pub struct Target<'a> {
    table: &'a Table,
    field: &'a Field,
    nulls: Nulls<'a>,
    is_id: bool,
    /// Whether the user chose its kind.
    is_chosen: bool,
    /// Whether it holds a decimal's digits.
    is_digits: bool,
    /// Whether another field holds its digits.
    has_digits: bool,
    /// Whether it holds numbers with fractions, and its user has not asked for floats.
    takes_nan_for_null: bool,
    doubts_points: bool,
    /// Whether it holds numbers or times in a notation that is not plain.
    is_respelled: bool,
}

impl<'a> Target<'a> {
    pub fn all(table: &'a Table, nulls: Nulls<'a>) -> Vec<Self> {
        let target = |(number, field): (usize, &'a Field)| Self {
            table,
            field,
            nulls,
            is_id: table.is_of_ids(number),
            is_chosen: table.chosen.contains(&field.name),
            is_digits: !field.is_visible(),
            has_digits: table.keeps_digits_of(&field.name),
            takes_nan_for_null: !field.is_visible()
                || table.keeps_digits_of(&field.name)
                || (field.kind == Kind::Float && !table.chosen.contains(&field.name)),
            doubts_points: table.doubts_points.contains(&field.name),
            is_respelled: !table.notation.is_plain()
                && (!matches!(field.kind, Kind::Text | Kind::Bytes) || !field.is_visible()),
        };
        table.fields.iter().enumerate().map(target).collect()
    }

    /// Adds the value of `cell` to `column`.
    #[inline]
    pub fn push(&self, cell: Cell, column: &mut ColumnBuilder) -> Result<(), String> {
        if self.is_id {
            column.push(id(cell, self)?);
        } else if self.field.kind == Kind::Text && self.field.is_visible() && self.nulls.doubts_empty(cell) {
            return Err(format!(
                "`{}` is \"\", which pandas writes for NULL, and Arrow and R for the empty string; pass --null '' if it is NULL, and \
                 --null '\\N' if it is not",
                self.field.name
            ));
        } else if self.nulls.has(cell) {
            column.push(Value::Null);
        } else if self.is_respelled {
            let plain = self.table.notation.plain(cell.text).ok_or_else(|| {
                format!(
                    "`{}` is {}, which is no number with --decimal-comma",
                    self.field.name,
                    show(cell.text)
                )
            })?;
            self.push_plain(Cell { text: &plain, ..cell }, column)?;
        } else {
            self.push_plain(cell, column)?;
        }
        Ok(())
    }

    /// Adds the value of a property's `cell`, which is in plain spelling and not known to be NULL.
    #[inline]
    fn push_plain(&self, cell: Cell, column: &mut ColumnBuilder) -> Result<(), String> {
        if self.takes_nan_for_null && amounts::is_nan(cell.text) {
            column.push(Value::Null);
        } else if self.is_digits {
            let name = decimal::owner(&self.field.name).unwrap_or_default();
            let digits = amounts::digits(cell.text, name, self.field.places)
                .map_err(|reason| format!("`{name}` {reason}"))?;
            column.push(digits.as_ref().map_or(Value::Null, |digits| Value::String(digits.as_bytes())));
        } else {
            column.push(property(cell, self)?);
        }
        Ok(())
    }

    /// Adds the cell at `position` of each row of a `run`, up to one that is refused, whose number is returned.
    pub fn push_run(&self, run: &Run, position: usize, column: &mut ColumnBuilder) -> Result<(), usize> {
        // Most cells are of a few forms that no rule of `push` has anything to say of.
        let has_no_null_words = self.table.nulls.is_empty() && !self.is_digits;
        match self.field.kind {
            Kind::Int if has_no_null_words => {
                let mut integers = Vec::with_capacity(run.rows());
                integers.extend((0..run.rows()).map_while(|row| run.integer(row, position)));
                let first = integers.len();
                column.append(&Column::ints(integers));
                self.push_each(run, first, position, column, |row| run.integer(row, position).map(Value::Int))
            }
            Kind::Float if has_no_null_words && !self.is_respelled => {
                self.push_each(run, 0, position, column, |row| {
                    value::short_float(run.cell(row, position).text).map(Value::Float)
                })
            }
            Kind::Text if has_no_null_words && run.is_utf8() => {
                self.push_each(run, 0, position, column, |row| {
                    let text = run.cell(row, position).text;
                    let may_be_float =
                        || text.contains(&b'+') || (self.doubts_points && text.contains(&b'.'));
                    (nulls::is_surely_not_null(text) && !may_be_float()).then_some(Value::String(text))
                })
            }
            _ => self.push_each(run, 0, position, column, |_| None),
        }
    }

    /// As [`push_run`](Self::push_run) from the `first` row on, with the value that `shortcut` finds for a row if it finds one.
    #[inline]
    fn push_each<'r>(
        &self,
        run: &Run,
        first: usize,
        position: usize,
        column: &mut ColumnBuilder,
        shortcut: impl Fn(usize) -> Option<Value<'r>>,
    ) -> Result<(), usize> {
        for row in first..run.rows() {
            match shortcut(row) {
                Some(value) => column.push(value),
                None => self.push(run.cell(row, position), column).map_err(|_| row)?,
            }
        }
        Ok(())
    }
}

#[inline]
fn id<'a>(cell: Cell<'a>, target: &Target) -> Result<Value<'a>, String> {
    let &Target { table, field, ref nulls, is_chosen, doubts_points, .. } = target;
    let Field { name, kind, .. } = field;
    // No vertex is meant by `""`, which would join all the edges that lack an end.
    let id = match kind {
        _ if cell.text.is_empty() || nulls.has(cell) => Value::Null,
        Kind::Int => integer_id(cell.text, name, is_chosen)?,
        _ if nulls.doubts_id(cell) => return Err(nulls::doubt(name, &excerpt(cell.text))),
        _ if !is_chosen && value::may_be_rounded(cell.text) => {
            return Err(format!(
                "`{name}` is {}, which was written as a float and may have lost digits; write the ids again in full, or if it \
                 is a code, pass --type {name}=text",
                show(cell.text)
            ));
        }
        _ if doubts_points && value::whole_float(cell.text).is_some() => {
            return Err(format!(
                "`{name}` is {}, which as a string is another id than that number without a point; if ids are numbers, \
                 pass --type {name}=integer, and if they differ, --type {name}=text",
                show(cell.text)
            ));
        }
        _ => value::parse(cell.text, Kind::Text).ok_or_else(|| format!("`{name}` is not UTF-8"))?,
    };
    match id {
        Value::Null if table.filter.is_none() => {
            Err(format!("`{name}` is missing{}", table.advice_on_missing(name)))
        }
        id => Ok(id),
    }
}

#[inline]
fn integer_id(text: &[u8], name: &str, is_chosen: bool) -> Result<Value<'static>, String> {
    let refuse = |why: &str| Err(format!("`{name}` is {}, which {why}", show(text)));
    if let Some(id) = value::parse_int(text) {
        return match is_chosen || value::is_plain_integer(text) {
            true => Ok(Value::Int(id)),
            false => refuse(&format!(
                "as an int64 would be the same id as {id}; if ids are strings, pass --string-ids, and if not, --type {name}=integer"
            )),
        };
    }
    match value::whole_float(text) {
        Some(id) if !is_chosen && value::may_be_thousands(text) => refuse(&format!(
            "may be {id} or {id}000; write ids without separators, or if it is {id}, pass --type {name}=integer"
        )),
        Some(id) if id.abs() < value::EXACT_FLOATS as f64 && (is_chosen || !value::may_be_rounded(text)) => {
            Ok(Value::Int(id as i64))
        }
        Some(_) => refuse("was written as a float and may have lost digits; write the ids again as integers"),
        None if nulls::may_mean_null(text) => Ok(Value::Null),
        None if text[0].is_ascii_punctuation() && text[0] != b'-' && text[0] != b'+' => refuse(
            "is not an int64; if such lines are comments, pass --comment, and if ids are strings, --string-ids",
        ),
        None => refuse(
            "is not an int64; remove a line that is no row, such as a total, and write numbers without separators, \
             or if ids are strings, pass --string-ids",
        ),
    }
}

/// The value of a `cell` that is not known to be NULL.
#[inline]
fn property<'a>(cell: Cell<'a>, target: &Target) -> Result<Value<'a>, String> {
    let &Target { field, ref nulls, is_chosen, has_digits, .. } = target;
    let Field { name, kind, .. } = field;
    if *kind == Kind::Text && nulls.doubts_text(cell) {
        return Err(nulls::doubt(name, &excerpt(cell.text)));
    }
    let whole = || {
        value::whole_float(cell.text).filter(|whole| {
            *kind == Kind::Int
                && (is_chosen || !value::may_be_thousands(cell.text))
                && whole.abs() < value::EXACT_FLOATS as f64
        })
    };
    let value = value::parse(cell.text, *kind).or_else(|| Some(Value::Int(whole()? as i64)));
    let value = value.ok_or_else(|| misfit(cell.text, field, is_chosen))?;
    let has_zone = || str::from_utf8(cell.text).ok().and_then(time::has_zone);
    if *kind == Kind::Timestamp && !is_chosen && has_zone() == Some(!field.is_zoned) {
        return Err(format!(
            "`{name}` is {}, and only some of its times have a zone; give each its zone, or pass --type {name}=timestamp if \
             those without are in UTC",
            show(cell.text)
        ));
    }
    match value::loss(cell.text, *kind) {
        Some(value::LAST_DIGITS) if has_digits => Ok(value),
        Some(lost) if !is_chosen => Err(format!(
            "`{name}` is {}, which would lose {lost} in a column of kind {kind}; pass --type {name}=text to keep \
             it, or --type {name}={kind} to do without",
            show(cell.text)
        )),
        _ => Ok(value),
    }
}

fn misfit(text: &[u8], Field { name, kind, .. }: &Field, is_chosen: bool) -> String {
    let wider = match kind {
        Kind::Text => {
            return format!("`{name}` is not UTF-8; save the file as UTF-8, or pass --type {name}=bytes");
        }
        _ if value::parse(text, Kind::Float).is_some() => "decimal",
        Kind::Date if value::parse(text, Kind::Timestamp).is_some() => "timestamp",
        Kind::Date | Kind::Timestamp if is_chosen => {
            return format!(
                "`{name}` is {}, and a {kind} starts with its year and has its zone as UTC or an offset, as in \
                 2026-01-31 18:00 -08:00, or as a name such as Europe/Berlin where clocks showed that time just once; write it \
                 so, or pass --date-order dmy or mdy if its year comes last, or --null if that stands for NULL",
                show(text)
            );
        }
        Kind::Int | Kind::Float if text.contains(&b',') && value::is_formatted_number(text) => {
            return format!(
                "`{name}` is {}, in a column of kind {kind}; if that is a decimal comma, pass --decimal-comma, and if not, \
                 write it as plainly as -1234.5, or pass --type {name}=text",
                show(text)
            );
        }
        _ => "text",
    };
    format!(
        "`{name}` is {}, in a column of kind {kind}; if that is right, pass --type {name}={wider}, and if it stands for NULL, --null",
        show(text)
    )
}

fn show(text: &[u8]) -> String {
    format!("{:?}", excerpt(text))
}
