//! Streams a split's row groups as chunks, and divides the split's allowance among their columns.

use std::ops::Range;
use std::sync::Arc;

use phantom_format::columns::{Bitmap, Column, Field, Kind, Value};
use phantom_lake::RowSet;
use phantom_runtime::memory::safe_point;
use phantom_store::file::{File, Handle};

use super::column::{ColumnReader, Grant, ROW_BYTES, Residence, Widths};
use super::contain::damaged;
use super::convert::Target;
use super::footer::Footer;
use super::open::OpenSplit;
use super::pages::ColumnChunk;
use crate::split::{Batches, Format, Table};
use crate::{CHUNK_BYTES, CHUNK_ROWS, Error, Split};

/// Pages up to this size are never sliced. Most writers end a page soon after its first mebibyte.
pub const USUAL_PAGE: usize = 2 << 20;

/// About what an open decoder takes apart from its pages, which in a very wide table are the smaller part.
const DECODER_BYTES: usize = 8 << 10;

pub struct Reader {
    open: OpenSplit,
    allowance: usize,
    /// The row groups that have not been begun.
    groups: Range<usize>,
    /// For each field that this file has, its reader in the current row group.
    columns: Vec<Option<ColumnReader>>,
    /// How many rows of the current row group make a chunk, and how many are left.
    chunk_rows: usize,
    rows_left: usize,
    /// How many rows of the file come before the next chunk.
    row: usize,
    /// The rows of the file that are left out.
    deleted: RowSet,
    /// The number of the field that pandas has stored as a range, and that range.
    index: Option<(usize, super::ranges::Range)>,
}

/// Some columns of all of a file that is no table of a graph, a chunk at a time. Stop at the first error.
pub fn read_whole(
    file: File,
    handle: Handle,
    fields: Vec<Field>,
    allowance: usize,
) -> Result<impl Iterator<Item = Result<Vec<Column>, Error>> + Send, Error> {
    let range = 0..Footer::read(&file, &handle)?.metadata.num_row_groups() as u64;
    let table = Arc::new(Table { fields, ..Table::default() });
    let open = OpenSplit::new(&Split { file: file.into(), format: Format::Parquet, range, table }, handle)?;
    let mut reader = Reader::new(open, allowance);
    Ok(std::iter::from_fn(move || reader.next_batch().transpose()))
}

impl Reader {
    pub fn open(split: &Split, allowance: usize) -> Result<Self, Error> {
        Ok(Self::new(OpenSplit::new(split, split.file.open()?)?, allowance))
    }

    pub fn new(open: OpenSplit, allowance: usize) -> Self {
        let groups = open.groups();
        let earlier = open.footer.metadata.row_groups()[..groups.start].iter();
        let row = earlier.map(|group| group.num_rows() as usize).fold(0, usize::saturating_add);
        let lacks = |name: &str| {
            open.split
                .table
                .fields
                .iter()
                .zip(&open.positions)
                .position(|(field, at)| field.name == name && at.is_none())
        };
        let index = open
            .footer
            .range()
            .filter(|_| open.split.entry().is_none())
            .and_then(|range| Some((lacks(&range.name)?, range)));
        Self {
            index,
            open,
            allowance,
            groups,
            columns: Vec::new(),
            chunk_rows: 0,
            rows_left: 0,
            row,
            deleted: RowSet::new(),
        }
    }

    /// Has it leave out the rows of the file with these numbers.
    pub fn without(self, deleted: RowSet) -> Self {
        Self { deleted, ..self }
    }

    /// The number in the file of the row that it gives next.
    pub fn next_row(&self) -> usize {
        self.row
    }

    fn begin_group(&mut self, group: usize) -> Result<(), Error> {
        self.columns.clear();
        self.rows_left = self.open.rows_in(group)?;
        if self.rows_left == 0 {
            return Ok(());
        }
        let (chunks, fetched_bytes) = self.column_chunks(group)?;
        if chunks.is_empty() && self.index.is_none() && self.open.split.entry().is_none() {
            return Err(damaged(&self.open.split.file, "its ids are missing"));
        }
        let present = self
            .open
            .split
            .table
            .fields
            .iter()
            .zip(&self.open.positions)
            .filter(|(_, position)| position.is_some());
        let widths = chunks.iter().zip(present).map(|(chunk, (field, _))| match field.is_visible() {
            true => Ok(Widths::of(chunk)?.with_more(self.open.split.width_of(field))),
            false => Ok(Widths::of(chunk)?.with_digits(chunk)),
        });
        let widths = widths.collect::<Result<Vec<_>, Error>>()?;
        let missing_columns = self.open.positions.len() - chunks.len();
        let row_bytes = widths.iter().map(|widths| widths.usual).sum::<usize>() + missing_columns * ROW_BYTES;
        self.chunk_rows = (CHUNK_BYTES / row_bytes).clamp(1, CHUNK_ROWS);

        let allowance = self.allowance - fetched_bytes;
        let residences = residences(&chunks, allowance);
        // The buffers of columns that take turns hold the same rows, so that they run low together.
        let rows_in_turn =
            (allowance / 3 / row_bytes).clamp(self.chunk_rows, self.rows_left.max(self.chunk_rows));
        let mut present = chunks.into_iter().zip(widths).zip(residences);
        let readers =
            self.open.split.table.fields.iter().zip(&self.open.positions).map(|(field, position)| {
                safe_point();
                let ((chunk, widths), residence) = position.and_then(|_| present.next())?;
                // An open decoder's quota leaves room for rows that are wider than usual.
                let rows = if residence == Residence::Open { 2 * self.chunk_rows } else { rows_in_turn };
                let grant = Grant {
                    residence,
                    quota: rows.saturating_mul(widths.usual),
                    chunk_rows: self.chunk_rows,
                };
                let is_chosen = self.open.split.table.chosen.contains(&field.name)
                    || self.open.split.table.keeps_digits_of(&field.name);
                let is_uuid = field.kind == Kind::Text
                    && self.open.split.entry().is_some_and(|entry| entry.uuids.contains(&field.name));
                let target = Target {
                    kind: field.kind,
                    is_chosen,
                    is_digits: !field.is_visible(),
                    places: field.places,
                    is_uuid,
                    width: self.open.split.width_of(field),
                };
                Some(ColumnReader::new(Arc::new(chunk), target, widths, self.row, grant))
            });
        self.columns = readers.collect();
        Ok(())
    }

    /// The wanted columns of a row group, and how many of their bytes are held in memory.
    fn column_chunks(&self, group: usize) -> Result<(Vec<ColumnChunk>, usize), Error> {
        let wanted = || self.open.positions.iter().flatten();
        let stored_bytes =
            wanted().map(|&column| self.open.stored_bytes(group, column)).sum::<Result<usize, _>>()?;
        let fits = stored_bytes <= self.allowance / 2;
        let largest_whole = (self.allowance / 16).max(USUAL_PAGE);
        let chunks = wanted().map(|&column| self.open.chunk(group, column, fits, largest_whole));
        let fetched_bytes = if fits && self.open.handle.is_remote() { stored_bytes } else { 0 };
        Ok((chunks.collect::<Result<_, _>>()?, fetched_bytes))
    }

    /// How many of the buffered rows make the next chunk: those that every column has, unless they are too large.
    fn next_chunk_rows(&self) -> usize {
        let buffers = || self.columns.iter().flatten().map(ColumnReader::buffer);
        let mut rows = buffers().map(Column::len).fold(self.chunk_rows.min(self.rows_left), usize::min);
        while rows > 1
            && buffers().map(|buffer| buffer.memory_of_first(rows)).sum::<usize>() > 2 * CHUNK_BYTES
        {
            rows /= 2;
        }
        rows
    }

    /// Ids may be NULL only in rows that a filter is yet to remove. Those that a partition gives are filled in later.
    fn check_ids(&self, columns: &[Column]) -> Result<(), Error> {
        let table = &self.open.split.table;
        let mut ids = (0..table.ids).filter(|&id| self.has(id)).map(|id| (&columns[id], &table.fields[id]));
        let Some((ids, field)) = ids.find(|(ids, _)| table.filter.is_none() && ids.null_count() > 0) else {
            return Ok(());
        };
        let row = self.row.saturating_add(ids.iter().take_while(|id| *id != Value::Null).count() + 1);
        let reason = format!("`{}` is NULL{}", field.name, table.advice_on_missing(&field.name));
        Err(Error::at(format!("{}, row {row}", self.open.split), reason))
    }
}

impl Batches for Reader {
    fn has(&self, field: usize) -> bool {
        self.open.positions[field].is_some() || self.index.as_ref().is_some_and(|(at, _)| *at == field)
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
        let columns =
            self.columns.iter_mut().inspect(|_| safe_point()).zip(&self.open.split.table.fields).map(
                |(column, field)| match column {
                    Some(column) => column.take(rows),
                    None => Column::nulls(field.kind, rows),
                },
            );
        let mut columns: Vec<_> = columns.collect();
        if let Some((at, range)) = &self.index {
            let kind = columns[*at].kind();
            let misfit = || {
                Error::at(
                    &self.open.split,
                    format!("its index `{}` has integers, and not {kind}", range.name),
                )
            };
            columns[*at] = range.values(self.row..self.row + rows, kind).ok_or_else(misfit)?;
        }
        if !self.deleted.is_empty() {
            let kept = Bitmap::from_iter(
                (0..rows).map(|row| !self.deleted.contains(self.row.saturating_add(row) as u64)),
            );
            columns = columns.iter().map(|column| column.filter(&kept)).collect();
        }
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
