//! Streams a split's row groups as chunks, and divides the split's allowance among their columns.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use parquet::file::metadata::ColumnChunkMetaData;
use phantom_format::columns::{Column, Field, Value, decimal};
use phantom_runtime::memory::safe_point;

use super::column::{ColumnReader, Grant, ROW_BYTES, Residence, Widths};
use super::contain::{contain, damaged};
use super::convert::{self, Target};
use super::footer::Footer;
use super::layout::Layout;
use super::pages::ColumnChunk;
use crate::split::Batches;
use crate::{CHUNK_BYTES, CHUNK_ROWS, Error, Split};
use phantom_store::file::{CHANGED, Handle};

/// Pages up to this size are never sliced. Most writers end a page soon after its first mebibyte.
const USUAL_PAGE: usize = 2 << 20;

/// About what an open decoder takes apart from its pages, which in a very wide table are the smaller part.
const DECODER_BYTES: usize = 8 << 10;

pub struct Reader {
    split: Split,
    handle: Handle,
    footer: Footer,
    allowance: usize,
    /// For each of the table's fields, the number of its column in this file, if it has one.
    positions: Vec<Option<usize>>,
    /// The row groups that have not been begun.
    groups: Range<usize>,
    /// For each field that this file has, its reader in the current row group.
    columns: Vec<Option<ColumnReader>>,
    /// How many rows of the current row group make a chunk, and how many are left.
    chunk_rows: usize,
    rows_left: usize,
    /// How many rows of the file come before the next chunk.
    row: usize,
}

impl Reader {
    pub fn open(split: &Split, allowance: usize) -> Result<Self, Error> {
        let handle = split.file.open()?;
        let footer = Footer::read(&split.file, &handle)?;
        let groups = split.range.start as usize..split.range.end as usize;
        if groups.end > footer.metadata.num_row_groups() {
            return Err(Error::at(split, CHANGED));
        }
        if groups.start == 0 {
            footer.refuse_joined(&split.file, &handle)?;
        }
        let earlier = footer.metadata.row_groups()[..groups.start].iter();
        let row = earlier.map(|group| group.num_rows() as usize).fold(0, usize::saturating_add);
        let schema = footer.metadata.file_metadata().schema_descr();
        let position = |field: &Field| match decimal::owner(&field.name) {
            Some(owner) => footer
                .column(owner)
                .filter(|&at| convert::most_digits(&schema.column(at)) > decimal::FLOAT_DIGITS),
            None => footer.column(&field.name),
        };
        let positions = split.table.fields.iter().map(position).collect();
        let split = split.clone();
        Ok(Self {
            split,
            handle,
            footer,
            allowance,
            positions,
            groups,
            columns: Vec::new(),
            chunk_rows: 0,
            rows_left: 0,
            row,
        })
    }

    fn begin_group(&mut self, group: usize) -> Result<(), Error> {
        self.columns.clear();
        let rows = usize::try_from(self.footer.metadata.row_group(group).num_rows());
        self.rows_left = rows.map_err(|_| damaged(&self.split.file, "a row group has a negative size"))?;
        if self.rows_left == 0 {
            return Ok(());
        }
        let (chunks, fetched_bytes) = self.column_chunks(group)?;
        if chunks.is_empty() {
            return Err(damaged(&self.split.file, "its ids are missing"));
        }
        let present =
            self.split.table.fields.iter().zip(&self.positions).filter(|(_, position)| position.is_some());
        let widths = chunks.iter().zip(present).map(|(chunk, (field, _))| match field.is_visible() {
            true => Widths::of(chunk),
            false => Ok(Widths::of(chunk)?.with_digits(chunk)),
        });
        let widths = widths.collect::<Result<Vec<_>, Error>>()?;
        let missing_columns = self.positions.len() - chunks.len();
        let row_bytes = widths.iter().map(|widths| widths.usual).sum::<usize>() + missing_columns * ROW_BYTES;
        self.chunk_rows = (CHUNK_BYTES / row_bytes).clamp(1, CHUNK_ROWS);

        let allowance = self.allowance - fetched_bytes;
        let residences = residences(&chunks, allowance);
        // The buffers of columns that take turns hold the same rows, so that they run low together.
        let rows_in_turn =
            (allowance / 3 / row_bytes).clamp(self.chunk_rows, self.rows_left.max(self.chunk_rows));
        let mut present = chunks.into_iter().zip(widths).zip(residences);
        let readers = self.split.table.fields.iter().zip(&self.positions).map(|(field, position)| {
            safe_point();
            let ((chunk, widths), residence) = position.and_then(|_| present.next())?;
            // An open decoder's quota leaves room for rows that are wider than usual.
            let rows = if residence == Residence::Open { 2 * self.chunk_rows } else { rows_in_turn };
            let grant =
                Grant { residence, quota: rows.saturating_mul(widths.usual), chunk_rows: self.chunk_rows };
            let is_chosen = self.split.table.chosen.contains(&field.name);
            let target = Target { kind: field.kind, is_chosen, is_digits: !field.is_visible() };
            Some(ColumnReader::new(Arc::new(chunk), target, widths, self.row, grant))
        });
        self.columns = readers.collect();
        Ok(())
    }

    /// The wanted columns of a row group, and how many of their bytes are held in memory.
    fn column_chunks(&self, group: usize) -> Result<(Vec<ColumnChunk>, usize), Error> {
        let file = &self.split.file;
        let metadata = self.footer.metadata.row_group(group);
        let mut wanted = Vec::new();
        for &column in self.positions.iter().flatten() {
            let chunk =
                metadata.columns().get(column).ok_or_else(|| damaged(file, "a row group lacks a column"))?;
            wanted.push((chunk, self.range_of(chunk)?));
        }
        // A request to S3 costs as much as megabytes do, so whole columns are fetched if they fit. Else a page is.
        let stored_bytes = wanted.iter().map(|(.., range)| (range.end - range.start) as usize).sum::<usize>();
        let fetches_whole = self.handle.is_remote() && stored_bytes <= self.allowance / 2;

        let largest_whole = (self.allowance / 16).max(USUAL_PAGE);
        let mut chunks = Vec::new();
        for (chunk, range) in wanted {
            safe_point();
            let handle = match fetches_whole {
                true => self.handle.fetch(range.clone()).map_err(|error| Error::at(file, error))?,
                false => self.handle.clone(),
            };
            let layout = contain(file, || Layout::scan(&handle, chunk, range, self.rows_left, largest_whole))
                .map_err(|error| handle.cause_of(error))?;
            let footer = self.footer.metadata.clone();
            chunks.push(ColumnChunk {
                file: file.clone(),
                handle,
                footer,
                group,
                layout,
                shortage: OnceLock::new(),
            });
        }
        Ok((chunks, if fetches_whole { stored_bytes } else { 0 }))
    }

    /// Where a column chunk is in the file.
    fn range_of(&self, chunk: &ColumnChunkMetaData) -> Result<Range<u64>, Error> {
        let file = &self.split.file;
        let (start, length) = contain(file, || Ok::<_, Error>(chunk.byte_range()))?;
        let end = start.checked_add(length).filter(|&end| end <= file.len);
        Ok(start..end.ok_or_else(|| damaged(file, "a column reaches past the end of the file"))?)
    }

    /// How many of the buffered rows make the next chunk: those that every column has, unless they are too large.
    fn next_chunk_rows(&self) -> usize {
        let buffers = || self.columns.iter().flatten().map(ColumnReader::buffer);
        let mut rows = buffers().map(Column::len).fold(self.chunk_rows, usize::min);
        while rows > 1
            && buffers().map(|buffer| buffer.memory_of_first(rows)).sum::<usize>() > 2 * CHUNK_BYTES
        {
            rows /= 2;
        }
        rows
    }

    /// Ids may be NULL only in rows that a filter is yet to remove.
    fn check_ids(&self, columns: &[Column]) -> Result<(), Error> {
        let table = &self.split.table;
        let mut ids = columns[..table.ids].iter().zip(&table.fields);
        let Some((ids, field)) = ids.find(|(ids, _)| table.filter.is_none() && ids.null_count() > 0) else {
            return Ok(());
        };
        let row = self.row.saturating_add(ids.iter().take_while(|id| *id != Value::Null).count() + 1);
        let reason = format!("`{}` is NULL{}", field.name, table.advice_on_missing(&field.name));
        Err(Error::at(format!("{}, row {row}", self.split), reason))
    }
}

impl Batches for Reader {
    fn has(&self, field: usize) -> bool {
        self.positions[field].is_some()
    }

    fn next_batch(&mut self) -> Result<Option<Vec<Column>>, Error> {
        while self.rows_left == 0 {
            let Some(group) = self.groups.next() else { return Ok(None) };
            self.begin_group(group)?;
        }
        for column in self.columns.iter_mut().flatten() {
            column.refill(self.chunk_rows)?;
        }
        let rows = self.next_chunk_rows();
        let columns = self.columns.iter_mut().inspect(|_| safe_point()).zip(&self.split.table.fields).map(
            |(column, field)| match column {
                Some(column) => column.take(rows),
                None => Column::nulls(field.kind, rows),
            },
        );
        let columns: Vec<_> = columns.collect();
        self.check_ids(&columns)?;
        self.rows_left -= rows;
        self.row = self.row.saturating_add(rows);
        Ok(Some(columns))
    }
}

/// Keeps every decoder open if they fit in two thirds of `allowance`. Otherwise the smallest stay open, in a sixth of
/// it, while a third holds decoded rows and a half is for the decoder whose turn it is.
fn residences(chunks: &[ColumnChunk], allowance: usize) -> Vec<Residence> {
    let held: Vec<_> = chunks.iter().map(|chunk| DECODER_BYTES + chunk.layout.held()).collect();
    let transient: Vec<_> = chunks.iter().map(|chunk| chunk.layout.transient()).collect();
    if held.iter().sum::<usize>() + transient.iter().max().unwrap_or(&0) <= allowance / 3 * 2 {
        return vec![Residence::Open; chunks.len()];
    }
    let mut smallest_first: Vec<_> = (0..chunks.len()).collect();
    smallest_first.sort_by_key(|&column| held[column]);
    let mut room = allowance / 6;
    let mut residences = vec![Residence::InTurn; chunks.len()];
    for column in smallest_first {
        if held[column] + transient[column] > allowance / 2 {
            residences[column] = Residence::Oversized;
        } else if held[column] <= room {
            room -= held[column];
            residences[column] = Residence::Open;
        }
    }
    residences
}
