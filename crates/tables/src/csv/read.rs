//! Reads one split: the records that start within its range of bytes.

use std::sync::Arc;

use phantom_format::columns::{Column, ColumnBuilder, Field, Kind, Value, decimal};
use phantom_runtime::memory::with_room;
use phantom_store::file::File;

use super::convert::Target;
use super::line::Shape;
use super::plain::{RUN_BYTES, Run};
use super::records::{BYTE_ORDER_MARK, Records};
use super::{boundary, doubts, preface};
use crate::split::{Batches, Table};
use crate::text::cell::Cell;
use crate::text::dialect::Dialect;
use crate::text::nulls::Nulls;
use crate::text::value;
use crate::{CHUNK_BYTES, CHUNK_ROWS, Error, Split};

/// The most that a column takes apart from its values, while it is built and once it is finished.
const COLUMN_BYTES: usize = 512;
/// After a run of no rows, so many records are read one by one before another is tried.
const RECORDS_AFTER_MISS: usize = 8;

/// A chunk that is being read.
struct Batch<'a> {
    targets: Vec<Target<'a>>,
    columns: Vec<ColumnBuilder>,
    size: Size,
}

#[derive(Clone, Copy, Default)]
struct Size {
    rows: usize,
    bytes: usize,
}

impl Size {
    /// Counts a row of so many `bytes`. A field of one digit, or one that the file lacks, still takes eight in its column.
    #[inline]
    fn add(&mut self, bytes: usize, columns: usize) {
        self.rows += 1;
        self.bytes += bytes.max(8 * columns);
    }

    /// Whether a record that stands for so many `rows` may be added.
    #[inline]
    fn has_room(&self, rows: usize) -> bool {
        self.rows + rows <= CHUNK_ROWS && self.bytes < CHUNK_BYTES
    }
}

pub struct Reader {
    records: Records,
    file: File,
    dialect: Arc<Dialect>,
    table: Arc<Table>,
    /// Where each of the table's fields is in a record, if this file has it.
    positions: Vec<Option<usize>>,
    /// Where the ids are.
    id_positions: Vec<usize>,
    shape: Shape,
    end: u64,
    is_finished: bool,
    /// How many records have been read.
    count: u64,
    /// Memory for a [`Run`].
    starts: Vec<u32>,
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
        let has_integers =
            table.fields[..table.ids].iter().all(|id| id.kind == Kind::Int) && dialect.has_sampled_rows;
        let integers = if has_integers { id_positions.clone() } else { Vec::new() };
        let shape = Shape { width: dialect.names.len(), integers };
        records.width = shape.width;
        records.shape = Some(shape.clone());
        Ok(Self {
            records,
            file: File::clone(file),
            dialect: dialect.clone(),
            table: table.clone(),
            positions,
            id_positions,
            shape,
            end: range.end,
            is_finished: false,
            count: 0,
            starts: Vec::new(),
        })
    }

    /// Whether this file has shown no escapes, though another has or its name suggests them.
    fn doubts_escapes(&self) -> bool {
        self.table.has_seen_escapes && self.dialect.syntax.escape.is_none()
    }

    /// Whether nothing says what a backslash outside quotes is. Snowflake and Postgres double it, and others do not.
    fn doubts_bare_escapes(&self) -> bool {
        !self.table.is_escape_given && !self.table.has_seen_escapes && self.dialect.syntax.escape.is_none()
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
        // A quote in a field was doubled, which a writer of escapes does not do.
        let may_be_escaped = |cell: Cell| {
            cell.quoted && memchr::memmem::find(cell.text, br"\\").is_some() && !cell.text.contains(&b'"')
        };
        if self.doubts_escapes()
            && self.positions.iter().flatten().any(|&at| may_be_escaped(records.cell(at)))
        {
            return Err("two backslashes in quotes may stand for one, as Spark writes them; if so, pass \
                        --escape '\\', and if no file of this load is written so, --escape ''"
                .to_owned());
        }
        let is_doubled = |cell: Cell| !cell.quoted && doubts::has_only_paired_backslashes(cell.text);
        if self.doubts_bare_escapes()
            && self.positions.iter().flatten().any(|&at| is_doubled(records.cell(at)))
        {
            return Err(
                "two backslashes may stand for one, as Snowflake and Postgres write them; if so, pass \
                        --escape '\\', and if not, --escape ''"
                    .to_owned(),
            );
        }
        let has_integers = !shape.integers.is_empty();
        let first_id = records.cell(self.id_positions[0]).text;
        if has_integers && first_id.first().is_none_or(u8::is_ascii_digit) {
            return Ok(true);
        }
        let Some(header) = &dialect.header_mark else { return Ok(true) };
        match header.is_of(records) {
            true if has_integers || dialect.is_header_given => Ok(false),
            false if has_integers || !doubts::is_like_header(records, &dialect.names, &self.id_positions, dialect.quotes_first_line) => Ok(true),
            _ => Err("it may be a row or repeat the header; if files were joined here, load them as a folder, or pass \
                      --header if their headers are the same, and if it is a row, put its fields in quotes and the header's not"
                .to_owned()),
        }
    }

    /// Adds the current record to a `batch`, perhaps with its ids the other way round.
    #[inline]
    fn push_record(&self, batch: &mut Batch, is_mirrored: bool) -> Result<(), String> {
        for (i, (target, column)) in batch.targets.iter().zip(&mut batch.columns).enumerate() {
            match self.positions[if is_mirrored && i < self.table.ids { 1 - i } else { i }] {
                Some(position)
                    if is_mirrored && self.dialect.mirror.is_some_and(|it| it.negated == Some(position)) =>
                {
                    let cell = self.records.cell(position);
                    target.push(Cell { text: &value::negated(cell.text), ..cell }, column)?;
                }
                Some(position) => target.push(self.records.cell(position), column)?,
                None => column.push(Value::Null),
            }
        }
        batch.size.add((self.records.end - self.records.start) as usize, batch.columns.len());
        Ok(())
    }

    /// Adds the rows that the current record stands for.
    #[inline]
    fn push_rows(&self, batch: &mut Batch) -> Result<(), String> {
        if self.is_row()? {
            self.push_record(batch, false)?;
            let end = |number: usize| self.records.cell(self.id_positions[number]).text;
            if self.dialect.mirror.is_some() && end(0) != end(1) {
                self.push_record(batch, true)?;
            }
        }
        Ok(())
    }

    /// Adds the plain rows that come next, a column at a time, and returns whether there were any. It stops before a row
    /// that [`is_row`](Self::is_row) might not pass, or that might be a comment or blank.
    fn push_run(&mut self, batch: &mut Batch) -> Result<bool, Error> {
        let (doubts_escapes, doubts_bare_escapes) = (self.doubts_escapes(), self.doubts_bare_escapes());
        let Self { records, dialect, shape, starts, .. } = self;
        let left = self.end.saturating_sub(records.end).min(RUN_BYTES as u64) as usize;
        let text = records.peek()?;
        let text = &text[..left.min(text.len())];
        let doubt = match doubts_escapes {
            true => memchr::memchr(b'\\', text),
            false => doubts_bare_escapes.then(|| doubts::first_backslash_pair(text)).flatten(),
        };
        let mut run = Run::find(&text[..doubt.unwrap_or(text.len())], &dialect.syntax, shape.width, starts);

        let first_id = self.id_positions[0];
        let id_name = dialect.names[first_id].as_bytes();
        let may_be_header = |run: &Run, row| {
            let is_id_name = |position| run.cell(row, position).text.eq_ignore_ascii_case(id_name);
            let last = Some(run.cell(row, shape.width - 1));
            dialect.header_mark.is_some_and(|mark| mark.may_end_in(last) || (0..shape.width).any(is_id_name))
        };
        let is_sure = |run: &Run, row| {
            let first = run.first_byte(row, 0);
            let may_be_remark = first.is_ascii_whitespace()
                || first == BYTE_ORDER_MARK[0]
                || Some(first) == dialect.syntax.comment;
            !may_be_remark
                && match run.first_byte(row, first_id) {
                    b'0'..=b'9' if !shape.integers.is_empty() => true,
                    _ => !run.cell(row, first_id).text.is_empty() && !may_be_header(run, row),
                }
        };
        let mut rows = 0;
        let most_rows = run.rows();
        while rows < most_rows && batch.size.has_room(1) && is_sure(&run, rows) {
            batch.size.add(run.start_of(rows + 1) - run.start_of(rows), batch.columns.len());
            rows += 1;
        }
        run.truncate(rows);

        let mut is_refused = false;
        for ((target, column), position) in batch.targets.iter().zip(&mut batch.columns).zip(&self.positions)
        {
            match position.map(|position| target.push_run(&run, position, column)) {
                Some(Ok(())) => {}
                Some(Err(row)) => {
                    is_refused = true;
                    run.truncate(row);
                }
                None => (0..run.rows()).for_each(|_| column.push(Value::Null)),
            }
        }
        let bytes = run.start_of(run.rows());
        records.consume(bytes);
        if is_refused {
            // The first row to be refused is read again by itself, so that the error names its line.
            self.records.advance(self.end)?;
            let reason = self.push_rows(batch).err();
            return Err(self
                .records
                .error(reason.as_deref().unwrap_or("a field of this row cannot be read")));
        }
        self.count += rows as u64;
        Ok(rows > 0)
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
        self.dialect
            .uncounted_entries
            .map_or(Ok(()), |entries| preface::check_entries(&self.file, entries, self.count))
    }

    fn read_batch(&mut self) -> Result<Option<Vec<Column>>, Error> {
        let table = self.table.clone();
        let mut batch = Batch {
            targets: Target::all(&table, Nulls::new(&table.nulls, &self.dialect)),
            columns: table.fields.iter().map(|field| ColumnBuilder::new(field.kind)).collect(),
            size: Size::default(),
        };
        let is_symmetric = self.dialect.mirror.is_some();
        let mut until_run: usize = 0;
        while batch.size.has_room(1 + usize::from(is_symmetric)) && !self.is_finished {
            if until_run == 0 && !is_symmetric {
                until_run = if self.push_run(&mut batch)? { 0 } else { RECORDS_AFTER_MISS };
            } else if self.records.advance(self.end)? {
                self.push_rows(&mut batch).map_err(|reason| self.records.error(reason))?;
                self.count += 1;
                until_run = until_run.saturating_sub(1);
            } else {
                self.finish()?;
            }
        }
        Ok((batch.size.rows > 0).then(|| batch.columns.iter_mut().map(ColumnBuilder::finish).collect()))
    }
}

impl Batches for Reader {
    fn has(&self, field: usize) -> bool {
        self.positions[field].is_some()
    }

    fn next_batch(&mut self) -> Result<Option<Vec<Column>>, Error> {
        with_room(self.table.fields.len() * COLUMN_BYTES, || self.read_batch())
    }
}
