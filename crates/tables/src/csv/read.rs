//! Reads one split: the records that start within its range of bytes.

use std::collections::BTreeSet;
use std::sync::Arc;

use phantom_format::columns::{Column, ColumnBuilder, Field, Kind, Value, decimal};
use phantom_runtime::memory::with_room;

use super::comments::Comment;
use super::records::{Cell, Records, excerpt};
use super::{BYTE_ORDER_MARK, Dialect, boundary, value};
use crate::split::{Batches, Table};
use crate::warnings::{Doubt, Topic, Warning};
use crate::{CHUNK_BYTES, CHUNK_ROWS, Error, Notes, Split};
use phantom_store::file::File;

/// The most that a column takes apart from its values, while it is built and once it is finished.
const COLUMN_BYTES: usize = 512;
/// A row is taken for a header if it has the ids' names and so many of the first, in any order.
const NAMES_COMPARED: usize = 8;

pub struct Reader {
    records: Records,
    file: File,
    dialect: Arc<Dialect>,
    table: Arc<Table>,
    /// Where each of the table's fields is in a record, if this file has it.
    positions: Vec<Option<usize>>,
    /// Whether the user chose the kind of each field.
    chosen: Vec<bool>,
    /// How many fields come before the first that is a decimal's digits.
    visible: usize,
    /// The fields of floats that might round a value unasked.
    rounding: Vec<usize>,
    /// The properties that are text though the user did not say so.
    guessed_text: Vec<usize>,
    end: u64,
    is_finished: bool,
    notes: Notes,
    /// The doubts that the plan or this reader has raised.
    raised: BTreeSet<Doubt>,
}

impl Reader {
    pub fn open(split: &Split, dialect: &Arc<Dialect>, notes: &Notes) -> Result<Self, Error> {
        let Split { file, range, table, .. } = split;
        let mut records = match range.start > dialect.first_row {
            true => boundary::records_from(file, dialect, range.start)?,
            false => Records::open(file, dialect.gzip, dialect.delimiter, range.start)?,
        };
        records.numeric = Some(dialect.numeric.clone());
        let position = |field: &Field| {
            let wanted = decimal::owner(&field.name).unwrap_or(&field.name);
            dialect.names.iter().position(|name| name == wanted)
        };
        let may_round =
            |Field { name, kind, .. }: &Field| *kind == Kind::Float && !table.chosen.contains(name);
        let is_guessed_text = |field: &Field| {
            field.kind == Kind::Text && field.is_visible() && !table.chosen.contains(&field.name)
        };
        Ok(Self {
            records,
            file: file.clone(),
            dialect: dialect.clone(),
            table: table.clone(),
            positions: table.fields.iter().map(position).collect(),
            chosen: table.fields.iter().map(|field| table.chosen.contains(&field.name)).collect(),
            visible: table.fields.iter().take_while(|field| field.is_visible()).count(),
            rounding: (0..table.fields.len()).filter(|&number| may_round(&table.fields[number])).collect(),
            guessed_text: (table.ids..table.fields.len())
                .filter(|&number| is_guessed_text(&table.fields[number]))
                .collect(),
            end: range.end,
            is_finished: false,
            notes: notes.clone(),
            raised: table.warned.clone(),
        })
    }

    fn push_record(&self, columns: &mut [ColumnBuilder]) -> Result<(), String> {
        let width = self.dialect.names.len();
        if self.records.width() != width {
            return Err(format!("expected {width} fields, found {}", self.records.width()));
        }
        for (i, (field, column)) in self.table.fields.iter().zip(columns).enumerate() {
            let cell = self.positions[i].map(|position| self.records.cell(position));
            if i >= self.visible {
                let digits = cell.and_then(|cell| decimal::digits(str::from_utf8(cell.text).ok()?));
                column.push(digits.as_ref().map_or(Value::Null, |digits| Value::String(digits.as_bytes())));
                continue;
            }
            column.push(match cell {
                Some(cell) if i < self.table.ids => id(cell, field, self.chosen[i], &self.table)?,
                Some(cell) if self.dialect.quotes_nulls && cell.text.is_empty() => Value::Null,
                Some(cell) => property(cell, field, self.chosen[i])?,
                None => Value::Null,
            });
        }
        Ok(())
    }

    /// Looks for string ids in the current record that may have been meant as something else.
    fn doubt_ids(&mut self) {
        let ids = self.table.ids;
        let Self { records, file, dialect, .. } = self;
        for (number, field) in self.table.fields[..ids].iter().enumerate() {
            let Some(Cell { text, .. }) = self.positions[number].map(|position| records.cell(position))
            else {
                continue;
            };
            if text.starts_with(BYTE_ORDER_MARK) {
                if self.raised.insert(Doubt { ids, topic: Topic::ByteOrderMark }) {
                    self.notes.add(Warning::byte_order_mark(ids, &file, records.start));
                }
            } else if !text.is_empty()
                && value::may_mean_null(text)
                && self.raised.insert(Doubt { ids, topic: Topic::NullId(number) })
            {
                self.notes.add(Warning::null_id(
                    ids,
                    &file,
                    records.start,
                    (number, &field.name),
                    &excerpt(text),
                ));
            }
        }
        let is_there =
            |name: &String| records.cells().any(|cell| cell.text.eq_ignore_ascii_case(name.as_bytes()));
        let names = dialect.names.iter().filter(|name| !name.is_empty()).take(NAMES_COMPARED);
        if self.table.fields[..ids].iter().map(|field| &field.name).chain(names).all(is_there)
            && self.raised.insert(Doubt { ids, topic: Topic::RepeatedHeader })
        {
            self.notes.add(Warning::repeated_header(ids, &file, records.start));
        }
    }

    /// Looks for a line in a quoted field of the current record that would be a row, had the quotes been meant as text.
    fn doubt_quotes(&mut self) {
        let ids = self.table.ids;
        let Dialect { delimiter, numeric, .. } = &*self.dialect;
        let row_in = |(position, cell): (usize, Cell)| {
            let mut lines = cell.text.split(|byte| b"\r\n".contains(byte));
            lines.next();
            let is_row = |line: &[u8], width: usize| {
                let line = Comment::new(line, *delimiter);
                width > 1 && line.fields.len() == width && line.has_numbers(numeric)
            };
            // The row in which the field ends goes on after it.
            let last = lines.next_back().filter(|line| is_row(line, position + 1));
            lines.find(|line| is_row(line, numeric.len())).or(last).map(excerpt)
        };
        if let Some(line) = self.records.cells().enumerate().find_map(row_in)
            && self.raised.insert(Doubt { ids, topic: Topic::QuotedRow })
        {
            self.notes.add(Warning::quoted_row(ids, &self.file, self.records.start, &line));
        }
    }

    /// Looks for a database's word for NULL in the current record, in a column that was only guessed to be text.
    fn doubt_text(&mut self) {
        let ids = self.table.ids;
        let null = |&number: &usize| {
            let cell = self.records.cell(self.positions[number]?);
            (!cell.quoted && matches!(cell.text, b"\\N" | b"NULL" | b"null"))
                .then(|| (number, excerpt(cell.text)))
        };
        let Some((number, word)) = self.guessed_text.iter().find_map(null) else { return };
        self.guessed_text.clear();
        if self.raised.insert(Doubt { ids, topic: Topic::NullText }) {
            let name = &self.table.fields[number].name;
            self.notes.add(Warning::null_text(ids, &self.file, self.records.start, name, &word));
        }
    }

    /// Looks for `""` in the current record where it is read as NULL, and may have been meant as the empty string.
    fn doubt_nulls(&mut self) {
        let ids = self.table.ids;
        let is_doubtful = |(field, position): &(&Field, &Option<usize>)| {
            let is_quoted_empty = |cell: Cell| cell.quoted && cell.text.is_empty();
            matches!(field.kind, Kind::Text | Kind::Bytes)
                && field.is_visible()
                && position.is_some_and(|position| is_quoted_empty(self.records.cell(position)))
        };
        if let Some((field, _)) = self.table.fields.iter().zip(&self.positions).skip(ids).find(is_doubtful)
            && self.raised.insert(Doubt { ids, topic: Topic::QuotedNull })
        {
            self.notes.add(Warning::quoted_null(ids, &self.file, self.records.start, &field.name));
        }
    }

    /// Looks for a number in the current record that has more digits than any float needs.
    fn doubt_floats(&mut self) {
        let ids = self.table.ids;
        let long = |&number: &usize| {
            let text = self.records.cell(self.positions[number]?).text;
            value::is_longer_than_a_float(text).then(|| (number, excerpt(text)))
        };
        let Some((number, text)) = self.rounding.iter().find_map(long) else { return };
        self.rounding.clear();
        if self.raised.insert(Doubt { ids, topic: Topic::LongNumber }) {
            let name = &self.table.fields[number].name;
            self.notes.add(Warning::long_number(ids, &self.file, self.records.start, name, &text));
        }
    }

    /// Called when the split has no more records.
    fn finish(&mut self) -> Result<(), Error> {
        self.is_finished = true;
        let ids = self.table.ids;
        if let Some((offset, line)) = self.records.possible_row.take()
            && self.raised.insert(Doubt { ids, topic: Topic::Comment })
        {
            self.notes.add(Warning::comment(ids, &self.file, offset, &line));
        }
        if self.end < self.file.len
            && boundary::records_from(&self.file, &self.dialect, self.end)?.end != self.records.end
        {
            return Err(self.records.error(
                "a quoted field near here has lines that cannot be told from rows, so the file must be read in one piece",
            ));
        }
        Ok(())
    }
}

impl Batches for Reader {
    fn next_batch(&mut self) -> Result<Option<Vec<Column>>, Error> {
        with_room(self.table.fields.len() * COLUMN_BYTES, || self.read_batch())
    }
}

impl Reader {
    fn read_batch(&mut self) -> Result<Option<Vec<Column>>, Error> {
        let mut columns: Vec<_> =
            self.table.fields.iter().map(|field| ColumnBuilder::new(field.kind)).collect();
        let mut rows = 0;
        let mut bytes = 0;
        while rows < CHUNK_ROWS && bytes < CHUNK_BYTES as u64 && !self.is_finished {
            if !self.records.advance(self.end)? {
                self.finish()?;
                break;
            }
            self.push_record(&mut columns).map_err(|reason| self.records.error(reason))?;
            if self.table.fields[0].kind == Kind::Text {
                self.doubt_ids();
            }
            if self.dialect.quotes_nulls {
                self.doubt_nulls();
            }
            if self.records.last_line > self.records.start {
                self.doubt_quotes();
            }
            self.doubt_text();
            self.doubt_floats();
            rows += 1;
            // A field of one digit, or one that this file lacks, still takes eight bytes in its column.
            bytes += (self.records.end - self.records.start).max(8 * columns.len() as u64);
        }
        Ok((rows > 0).then(|| columns.iter_mut().map(ColumnBuilder::finish).collect()))
    }
}

#[inline]
fn id<'a>(
    cell: Cell<'a>,
    Field { name, kind, .. }: &Field,
    is_chosen: bool,
    table: &Table,
) -> Result<Value<'a>, String> {
    // No vertex is meant by `""`, which would join all the edges that lack an end.
    match value::parse(Cell { quoted: false, ..cell }, *kind) {
        Some(id @ Value::Int(_)) if is_chosen || value::is_plain_integer(cell.text) => Ok(id),
        Some(Value::Int(number)) => Err(format!(
            "`{name}` is {}, which as an int64 would be the same id as {number}; if ids are strings, pass \
             --string-ids, and if not, --type {name}=integer",
            show(cell)
        )),
        Some(id @ Value::String(_)) => Ok(id),
        Some(Value::Null) if table.filter.is_some() => Ok(Value::Null),
        Some(Value::Null) => Err(format!("`{name}` is missing{}", table.advice_on_missing(name))),
        _ if *kind == Kind::Text => Err(format!("`{name}` is not UTF-8")),
        _ => Err(format!(
            "`{name}` is {}, which is not an int64; if ids are strings, pass --string-ids",
            show(cell)
        )),
    }
}

#[inline]
fn property<'a>(cell: Cell<'a>, field: &Field, is_chosen: bool) -> Result<Value<'a>, String> {
    let Field { name, kind, .. } = field;
    let value = value::parse(cell, *kind).ok_or_else(|| misfit(cell, field))?;
    match value::loss(cell.text, *kind) {
        Some(lost) if !is_chosen => Err(format!(
            "`{name}` is {}, which would lose {lost} in a column of kind {kind}; pass --type {name}=text to keep \
             it, or --type {name}={kind} to do without",
            show(cell)
        )),
        _ => Ok(value),
    }
}

fn misfit(cell: Cell, Field { name, kind, .. }: &Field) -> String {
    let wider = match kind {
        Kind::Text => "bytes",
        _ if value::parse(cell, Kind::Float).is_some() => "float",
        _ => "text",
    };
    format!(
        "`{name}` is {}, in a column of kind {kind}; if that is right, pass --type {name}={wider}",
        show(cell)
    )
}

fn show(cell: Cell) -> String {
    format!("{:?}", excerpt(cell.text))
}
