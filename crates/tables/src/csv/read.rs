//! Reads one split: the records that start within its range of bytes.

use std::sync::Arc;

use phantom_format::columns::{Column, ColumnBuilder, Field, Kind, Value, decimal};
use phantom_runtime::memory::with_room;
use phantom_store::file::File;

use super::line::Shape;
use super::nulls::{self, Nulls};
use super::records::{Cell, Records, excerpt};
use super::{Dialect, boundary, doubts, value};
use crate::split::{Batches, Table};
use crate::{CHUNK_BYTES, CHUNK_ROWS, Error, Split};

/// The most that a column takes apart from its values, while it is built and once it is finished.
const COLUMN_BYTES: usize = 512;

pub struct Reader {
    records: Records,
    file: File,
    dialect: Arc<Dialect>,
    table: Arc<Table>,
    /// Where each of the table's fields is in a record, if this file has it.
    positions: Vec<Option<usize>>,
    /// Where the ids are.
    id_positions: Vec<usize>,
    /// Whether the user chose the kind of each field.
    chosen: Vec<bool>,
    /// How many fields come before the first that is a decimal's digits.
    visible: usize,
    shape: Shape,
    end: u64,
    is_finished: bool,
}

impl Reader {
    pub fn open(split: &Split, dialect: &Arc<Dialect>) -> Result<Self, Error> {
        let Split { file, range, table, .. } = split;
        let mut records = match range.start > dialect.first_row {
            true => boundary::records_from(file, dialect, range.start)?,
            false => Records::open(file, dialect.syntax, range.start)?,
        };
        let position = |field: &Field| {
            let wanted = decimal::owner(&field.name).unwrap_or(&field.name);
            dialect.names.iter().position(|name| name == wanted)
        };
        let positions = Vec::from_iter(table.fields.iter().map(position));
        let id_positions = Vec::from_iter(positions[..table.ids].iter().flatten().copied());
        let has_integers = table.fields[0].kind == Kind::Int && dialect.has_sampled_rows;
        let integers = if has_integers { id_positions.clone() } else { Vec::new() };
        let shape = Shape { width: dialect.names.len(), integers };
        records.width = shape.width;
        records.shape = Some(shape.clone());
        Ok(Self {
            records,
            file: file.clone(),
            dialect: dialect.clone(),
            table: table.clone(),
            positions,
            id_positions,
            chosen: table.fields.iter().map(|field| table.chosen.contains(&field.name)).collect(),
            visible: table.fields.iter().take_while(|field| field.is_visible()).count(),
            shape,
            end: range.end,
            is_finished: false,
        })
    }

    /// Whether the current record is a row, and not the header again where files have been joined.
    #[inline]
    fn is_row(&self) -> Result<bool, String> {
        let Self { records, dialect, shape, .. } = self;
        if records.len() != shape.width {
            let has_backslash = records.cells().any(|cell| cell.text.ends_with(b"\\"));
            let advice = if has_backslash {
                "; if a backslash escapes what follows it, pass --escape '\\'"
            } else {
                ""
            };
            return Err(format!("expected {} fields, found {}{advice}", shape.width, records.len()));
        }
        if records.last_line > records.start
            && !dialect.means_quotes
            && let Some(line) = doubts::row_in_quotes(records, shape)
        {
            return Err(format!(
                "{line:?} may be part of a quoted field, or a row after a stray quote; pass --quote '\"' if fields \
                 are quoted, and --quote '' if quotes are part of the text"
            ));
        }
        let has_integers = !shape.integers.is_empty();
        let first_id = records.cell(self.id_positions[0]).text;
        if has_integers && first_id.first().is_none_or(u8::is_ascii_digit) {
            return Ok(true);
        }
        let Some(header) = &dialect.header_mark else { return Ok(true) };
        match header.is_of(records) {
            true if has_integers || dialect.is_header_given => Ok(false),
            false if has_integers || !doubts::is_like_header(records, &dialect.names, &self.id_positions) => Ok(true),
            _ => Err("it may be a row or repeat the header; if files were joined here, load them as a folder, or pass \
                      --header if their headers are the same, and if it is a row, put its fields in quotes"
                .to_owned()),
        }
    }

    /// Adds the current record to `columns`, perhaps with its ids the other way round.
    #[inline]
    fn push_record(
        &self,
        columns: &mut [ColumnBuilder],
        nulls: &Nulls,
        is_mirrored: bool,
    ) -> Result<(), String> {
        let ids = self.table.ids;
        for (i, (field, column)) in self.table.fields.iter().zip(columns).enumerate() {
            let position = self.positions[if is_mirrored && i < ids { 1 - i } else { i }];
            let Some(cell) = position.map(|position| self.records.cell(position)) else {
                column.push(Value::Null);
                continue;
            };
            if i < ids {
                column.push(id(cell, field, self.chosen[i], nulls, &self.table)?);
            } else if nulls.has(cell) {
                column.push(Value::Null);
            } else if i < self.visible {
                column.push(property(cell, field, self.chosen[i], nulls)?);
            } else {
                let digits = str::from_utf8(cell.text).ok().and_then(decimal::digits);
                column.push(digits.as_ref().map_or(Value::Null, |digits| Value::String(digits.as_bytes())));
            }
        }
        Ok(())
    }

    /// Adds the rows that the current record stands for, and returns how many those are.
    #[inline]
    fn push_rows(&self, columns: &mut [ColumnBuilder], nulls: &Nulls) -> Result<usize, String> {
        if !self.is_row()? {
            return Ok(0);
        }
        self.push_record(columns, nulls, false)?;
        let end = |number: usize| self.records.cell(self.id_positions[number]).text;
        if self.dialect.is_symmetric && end(0) != end(1) {
            return self.push_record(columns, nulls, true).map(|()| 2);
        }
        Ok(1)
    }

    /// Called when the split has no more records.
    fn finish(&mut self) -> Result<(), Error> {
        self.is_finished = true;
        if self.end < self.file.len
            && boundary::records_from(&self.file, &self.dialect, self.end)?.end != self.records.end
        {
            return Err(self.records.error(
                "a quoted field near here has lines that cannot be told from rows, so the file must be read in one piece",
            ));
        }
        Ok(())
    }

    fn read_batch(&mut self) -> Result<Option<Vec<Column>>, Error> {
        let table = self.table.clone();
        let nulls = Nulls::new(&table.nulls, &self.dialect);
        let mut columns = Vec::from_iter(table.fields.iter().map(|field| ColumnBuilder::new(field.kind)));
        let most_rows = CHUNK_ROWS - usize::from(self.dialect.is_symmetric);
        let mut rows = 0;
        let mut bytes = 0;
        while rows < most_rows && (bytes < CHUNK_BYTES as u64 || rows == 0) && !self.is_finished {
            if !self.records.advance(self.end)? {
                self.finish()?;
                break;
            }
            let added = self.push_rows(&mut columns, &nulls).map_err(|reason| self.records.error(reason))?;
            rows += added;
            // A field of one digit, or one that this file lacks, still takes eight bytes in its column.
            bytes += added as u64 * (self.records.end - self.records.start).max(8 * columns.len() as u64);
        }
        Ok((rows > 0).then(|| columns.iter_mut().map(ColumnBuilder::finish).collect()))
    }
}

impl Batches for Reader {
    fn next_batch(&mut self) -> Result<Option<Vec<Column>>, Error> {
        with_room(self.table.fields.len() * COLUMN_BYTES, || self.read_batch())
    }
}

#[inline]
fn id<'a>(
    cell: Cell<'a>,
    field: &Field,
    is_chosen: bool,
    nulls: &Nulls,
    table: &Table,
) -> Result<Value<'a>, String> {
    let Field { name, kind, .. } = field;
    // No vertex is meant by `""`, which would join all the edges that lack an end.
    let id = match kind {
        _ if cell.text.is_empty() || nulls.has(cell) => Value::Null,
        Kind::Int => integer_id(cell.text, name, is_chosen)?,
        _ if nulls.doubts_id(cell) => return Err(nulls::doubt(name, &excerpt(cell.text))),
        _ if table.doubts_points && value::whole_float(cell.text).is_some() => {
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
    // A spreadsheet writes a long number as `1.23457E+11`. Other programs write all digits, and spell the exponent otherwise.
    let is_from_spreadsheet = text.windows(2).any(|pair| pair == b"E+");
    match value::whole_float(text) {
        Some(id) if id.abs() < value::EXACT_FLOATS as f64 && (is_chosen || !is_from_spreadsheet) => {
            Ok(Value::Int(id as i64))
        }
        Some(_) => refuse("was written as a float and may have lost digits; write the ids again as integers"),
        None if nulls::may_mean_null(text) => Ok(Value::Null),
        None if text[0].is_ascii_punctuation() && text[0] != b'-' && text[0] != b'+' => refuse(
            "is not an int64; if such lines are comments, pass --comment, and if ids are strings, --string-ids",
        ),
        None => refuse("is not an int64; if ids are strings, pass --string-ids"),
    }
}

/// The value of a `cell` that is not known to be NULL.
#[inline]
fn property<'a>(cell: Cell<'a>, field: &Field, is_chosen: bool, nulls: &Nulls) -> Result<Value<'a>, String> {
    let Field { name, kind, .. } = field;
    if *kind == Kind::Text && nulls.doubts_text(cell) {
        return Err(nulls::doubt(name, &excerpt(cell.text)));
    }
    let whole = || {
        value::whole_float(cell.text)
            .filter(|whole| *kind == Kind::Int && whole.abs() < value::EXACT_FLOATS as f64)
    };
    let value = value::parse(cell.text, *kind).or_else(|| Some(Value::Int(whole()? as i64)));
    let value = value.ok_or_else(|| misfit(cell.text, field, is_chosen))?;
    match value::loss(cell.text, *kind) {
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
        Kind::Text => "bytes",
        _ if value::parse(text, Kind::Float).is_some() => "float",
        Kind::Date if value::parse(text, Kind::Timestamp).is_some() => "timestamp",
        Kind::Date | Kind::Timestamp if is_chosen => {
            return format!(
                "`{name}` is {}, and a {kind} starts with its year and has its zone as UTC or an offset, as in \
                 2026-01-31 18:00 -08:00; write it so, or pass --null if that stands for NULL",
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
