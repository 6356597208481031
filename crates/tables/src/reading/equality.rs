//! Iceberg's equality deletes: files that list the keys of rows which no longer count.
//!
//! A split's keys are read once for as many deleted keys as fit in memory, and give the numbers of its deleted rows.

use std::collections::HashSet;
use std::sync::Arc;

use phantom_format::columns::{Column, Field, Kind, Value};
use phantom_lake::{KeyColumn, RowSet};
use phantom_store::file::File;

use super::filled::Filled;
use crate::entry::Entry;
use crate::split::{Batches, Format, Table};
use crate::survey::Weight;
use crate::{Error, Split, parquet};

/// About what a key takes in a set that is growing, apart from its bytes.
const KEY_OVERHEAD: usize = 80;

/// The rows of a `split`, whose file has this `entry`, that have a `key` which one of the `files` lists.
pub fn deleted_rows(
    split: &Split,
    entry: &Entry,
    key: &[KeyColumn],
    files: &[File],
    allowance: usize,
) -> Result<RowSet, Error> {
    let fields = Vec::from_iter(key.iter().map(|column| Field::new(&column.name, column.kind)));
    let mut rows = RowSet::new();
    let mut deleted = HashSet::new();
    let mut bytes = 0;
    let mut encoded = Vec::new();
    for file in files {
        let mut reader = open_deletes(file, key, &fields, allowance / 4)?;
        while let Some(columns) = reader.next_batch()? {
            for row in 0..columns[0].len() {
                encode(&columns, row, &mut encoded);
                bytes += usize::from(deleted.insert(encoded[..].into())) * (KEY_OVERHEAD + encoded.len());
            }
            if bytes > allowance / 2 {
                rows |= rows_among(split, entry, &fields, &std::mem::take(&mut deleted), allowance / 4)?;
                bytes = 0;
            }
        }
    }
    Ok(rows | rows_among(split, entry, &fields, &deleted, allowance / 4)?)
}

/// Reads the `key` of a file of deletes as these `fields`. Its columns may have been renamed since.
fn open_deletes(
    file: &File,
    key: &[KeyColumn],
    fields: &[Field],
    allowance: usize,
) -> Result<parquet::Reader, Error> {
    let parquet::Described { survey, ids, .. } = parquet::describe(file, &Weight::any())?;
    if let Some(KeyColumn { name, .. }) = key.iter().find(|column| !ids.contains(&Some(column.id))) {
        return Err(Error::at(file, format!("it should list deleted rows by `{name}`, and does not")));
    }
    let name = |&id| key.iter().find(|column| Some(column.id) == id).map(|column| column.name.clone());
    // A string is never stored with a fixed length, so text that is must be a UUID.
    let uuids = key.iter().filter(|column| column.kind == Kind::Text).map(|column| column.name.clone());
    let entry = Entry::renaming(ids.iter().map(|id| name(id).unwrap_or_default()).collect(), uuids.collect());
    let split = Split {
        file: file.clone().into(),
        format: Format::Logged(entry.into()),
        range: 0..survey.ranges.last().map_or(0, |range| range.end),
        table: Arc::new(Table { fields: fields.to_vec(), ..Table::default() }),
    };
    parquet::Reader::open(&split, allowance)
}

/// The rows of a `split` whose values in these `fields` are among the `deleted`.
fn rows_among(
    split: &Split,
    entry: &Entry,
    fields: &[Field],
    deleted: &HashSet<Box<[u8]>>,
    allowance: usize,
) -> Result<RowSet, Error> {
    let mut table = Table { fields: fields.to_vec(), ..Table::default() };
    if !fields.iter().any(|field| entry.names.contains(&field.name)) {
        // A reader needs one column that the file has.
        table.fields.extend(split.table.fields.iter().find(|it| entry.names.contains(&it.name)).cloned());
        table.chosen.clone_from(&split.table.chosen);
    }
    let reader = parquet::Reader::open(&Split { table: table.into(), ..split.clone() }, allowance)?;
    let mut numbers = reader.next_row() as u64..;
    let constant = |field: &_| entry.constant(&split.file, field);
    let mut batches = Filled::wrap(Box::new(reader), &split.file, fields, constant, |_| false)?;
    let mut rows = RowSet::new();
    let mut encoded = Vec::new();
    while let Some(columns) = batches.next_batch()? {
        for (row, number) in (0..columns[0].len()).zip(&mut numbers) {
            encode(&columns[..fields.len()], row, &mut encoded);
            rows.extend(deleted.contains(&encoded[..]).then_some(number));
        }
    }
    Ok(rows)
}

/// Gives equal `bytes` for equal rows, and for no others. NULL equals NULL.
fn encode(columns: &[Column], row: usize, bytes: &mut Vec<u8>) {
    bytes.clear();
    for column in columns {
        let value = column.get(row);
        bytes.push(u8::from(value == Value::Null));
        match value {
            Value::Null => {}
            Value::Int(number) => bytes.extend(number.to_le_bytes()),
            Value::Float(number) => bytes.extend(number.to_le_bytes()),
            Value::String(text) => bytes.extend(text.len().to_le_bytes().iter().chain(text)),
        }
    }
}
