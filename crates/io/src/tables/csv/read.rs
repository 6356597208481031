//! Reads one split: the records that start within its range of bytes.

use std::sync::Arc;

use phantom_format::columns::{Column, ColumnBuilder, Field, Kind, Value};

use super::records::{Cell, Records, excerpt};
use super::{Dialect, value};
use crate::tables::split::{Batches, Table};
use crate::tables::{CHUNK_BYTES, CHUNK_ROWS, Error, Split};

pub struct Reader {
    records: Records,
    table: Arc<Table>,
    /// Where each of the table's fields is in a record, if this file has it.
    positions: Vec<Option<usize>>,
    width: usize,
    end: u64,
}

impl Reader {
    pub fn open(split: &Split, dialect: &Dialect) -> Result<Self, Error> {
        // Backing up a byte keeps the record that starts exactly at the boundary.
        let mid_file = split.range.start > dialect.first_row;
        let offset = split.range.start - u64::from(mid_file);
        let mut records = Records::open(&split.file, dialect.gzip, dialect.delimiter, offset)?;
        if mid_file {
            records.skip_line()?;
        }
        let position = |field: &Field| dialect.names.iter().position(|name| *name == field.name);
        let positions = split.table.fields.iter().map(position).collect();
        Ok(Self {
            records,
            table: split.table.clone(),
            positions,
            width: dialect.names.len(),
            end: split.range.end,
        })
    }

    fn push_record(&self, columns: &mut [ColumnBuilder]) -> Result<(), String> {
        if self.records.width() != self.width {
            return Err(format!("expected {} fields, found {}", self.width, self.records.width()));
        }
        if self.records.last_line >= self.end {
            // The next split has taken this record's last line for a record, so the load must not succeed.
            return Err("a quoted line break is too rare in this file to have been planned for; \
                        gzip the file, so that it is read in one piece, or convert it to Parquet"
                .to_owned());
        }
        for (i, (field, column)) in self.table.fields.iter().zip(columns).enumerate() {
            column.push(match self.positions[i].map(|position| self.records.cell(position)) {
                Some(cell) if i < self.table.ids => id(cell, field, &self.table)?,
                Some(cell) => value::parse(cell, field.kind).ok_or_else(|| misfit(cell, field))?,
                None => Value::Null,
            });
        }
        Ok(())
    }
}

impl Batches for Reader {
    fn next_batch(&mut self) -> Result<Option<Vec<Column>>, Error> {
        let mut columns: Vec<_> =
            self.table.fields.iter().map(|field| ColumnBuilder::new(field.kind)).collect();
        let mut rows = 0;
        let mut bytes = 0;
        while rows < CHUNK_ROWS && bytes < CHUNK_BYTES as u64 && self.records.advance(self.end)? {
            self.push_record(&mut columns).map_err(|reason| self.records.error(reason))?;
            rows += 1;
            // A field of one digit, or one that this file lacks, still takes eight bytes in its column.
            bytes += (self.records.end - self.records.start).max(8 * columns.len() as u64);
        }
        Ok((rows > 0).then(|| columns.iter_mut().map(ColumnBuilder::finish).collect()))
    }
}

#[inline]
fn id<'a>(cell: Cell<'a>, Field { name, kind }: &Field, table: &Table) -> Result<Value<'a>, String> {
    match value::parse(cell, *kind) {
        Some(id @ Value::Int(_)) if !value::is_zero_padded(cell.text) => Ok(id),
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

fn misfit(cell: Cell, Field { name, kind }: &Field) -> String {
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
