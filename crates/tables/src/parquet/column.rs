//! Decodes one column of a row group into a buffer of bounded size.
//!
//! Each column has a quota of bytes for decoded rows. Its decoder stays open if the split's allowance has room for
//! it. Otherwise it is opened to fill the buffer and dropped at once, so that a table of any width needs the memory
//! of one decoder. That decompresses a page several times, which is the price of a tight limit.

use std::sync::Arc;

use parking_lot::Mutex;
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use parquet::basic::{LogicalType, Type};
use phantom_format::columns::Column;
use polars_parquet_format::Encoding;

use super::calendar;
use super::contain::damaged;
use super::convert::{self, Misfit, Target};
use super::pages::ColumnChunk;
use super::wide_deltas;
use crate::{Error, memory};

/// What a decoded row takes in any column, apart from a string's own bytes.
pub const ROW_BYTES: usize = 8;
/// The length of a UUID as text.
const UUID_LETTERS: usize = 36;
/// The most rows of strings that are decoded at a time if their pages do not bound their lengths.
const CAUTIOUS_BATCH: usize = 32;

/// Held while a decoder that is too large for its split's allowance is open, so that a process has one at a time.
static OVERSIZED: Mutex<()> = Mutex::new(());

/// How many bytes a column's rows take once they are decoded.
#[derive(Clone, Copy)]
pub struct Widths {
    /// An estimate of the mean.
    pub usual: usize,
    /// The most that a batch takes for each of its rows, apart from the pages at its two ends.
    pub widest: usize,
    /// Whether a few rows may be far wider than `widest`.
    is_uncertain: bool,
}

impl Widths {
    /// Judges by the page headers, and by the dictionary, whose one entry may be repeated in every row.
    pub fn of(chunk: &ColumnChunk) -> Result<Self, Error> {
        let layout = &chunk.layout;
        let fixed = |bytes| Ok(Self { usual: bytes, widest: bytes, is_uncertain: false });
        match layout.chunk.column_type() {
            Type::BYTE_ARRAY => {}
            Type::FIXED_LEN_BYTE_ARRAY
                if layout.chunk.column_descr().logical_type_ref() == Some(&LogicalType::Uuid) =>
            {
                return fixed(ROW_BYTES + UUID_LETTERS);
            }
            Type::FIXED_LEN_BYTE_ARRAY => {
                return fixed(ROW_BYTES + layout.chunk.column_descr().type_length().max(0) as usize);
            }
            _ => return fixed(ROW_BYTES),
        }
        let (mean_entry, longest_entry) = dictionary_entries(chunk)?;
        let mut total = 0usize;
        let mut widest = 0;
        for page in &layout.pages {
            let width = page.uncompressed.div_ceil(page.rows);
            total = total.saturating_add(if page.uses_dictionary() {
                page.rows * mean_entry
            } else {
                page.uncompressed
            });
            widest = widest.max(if page.uses_dictionary() { longest_entry } else { width });
        }
        // A sliced page may hold all of its long strings together, and prefixes may repeat a long one.
        let is_uncertain =
            layout.pages.iter().any(|page| page.is_sliced || page.encoding == Encoding::DELTA_BYTE_ARRAY);
        Ok(Self { usual: ROW_BYTES + total / chunk.rows().max(1), widest: ROW_BYTES + widest, is_uncertain })
    }

    /// The widths of the same chunk of numbers when it is read as their digits, a sign, a zero and a point.
    pub fn with_digits(self, chunk: &ColumnChunk) -> Self {
        self.with_more(convert::most_digits(chunk.layout.chunk.column_descr()) + 3)
    }

    /// The widths of the same chunk if each row gains so many `letters`.
    pub fn with_more(self, letters: usize) -> Self {
        Self { usual: self.usual + letters, widest: self.widest + letters, ..self }
    }
}

/// The mean and the greatest length of the strings in a chunk's dictionary.
pub fn dictionary_entries(chunk: &ColumnChunk) -> Result<(usize, usize), Error> {
    let Some(span) = &chunk.layout.dictionary else { return Ok((0, 0)) };
    check_room(chunk, chunk.layout.transient())?;
    let page = chunk.contain(|| chunk.read_page(span))?;
    let mut rest = &page.buffer()[..];
    let mut longest = 0;
    while let Some((length, after)) = rest.split_first_chunk() {
        let length = (u32::from_le_bytes(*length) as usize).min(after.len());
        longest = longest.max(length);
        rest = &after[length..];
    }
    Ok(((span.uncompressed / span.rows.max(1)).min(longest), longest))
}

fn check_room(chunk: &ColumnChunk, bytes: usize) -> Result<(), Error> {
    memory::check(bytes, &chunk.file, || format!("the largest page of `{}`", chunk.name()))
}

/// How a column's decoder uses memory.
#[derive(Clone, Copy, PartialEq)]
pub enum Residence {
    /// It stays open for the whole row group.
    Open,
    /// It is opened each time that the buffer runs low.
    InTurn,
    /// The same, but it does not fit in the allowance even alone, and borrows from the rest of the process.
    Oversized,
}

pub struct ColumnReader {
    chunk: Arc<ColumnChunk>,
    /// How many rows of the file come before the row group, for messages.
    rows_before: usize,
    target: Target,
    /// Present if early times are refused.
    first_sound_day: Option<i64>,
    residence: Residence,
    quota: usize,
    batch_rows: usize,
    /// How many rows make a full buffer, if they are within the quota.
    full_rows: usize,
    decoder: Option<ParquetRecordBatchReader>,
    decoded: usize,
    buffer: Column,
}

/// What a column is given of its split's allowance.
pub struct Grant {
    pub residence: Residence,
    /// The bytes of decoded rows at which its buffer is full.
    pub quota: usize,
    /// How many rows a chunk is meant to have.
    pub chunk_rows: usize,
}

impl ColumnReader {
    pub fn new(
        chunk: Arc<ColumnChunk>,
        target: Target,
        widths: Widths,
        rows_before: usize,
        grant: Grant,
    ) -> Self {
        let Grant { residence, quota, chunk_rows } = grant;
        let full_rows = if residence == Residence::Open { chunk_rows } else { usize::MAX };
        let most_rows = if widths.is_uncertain { CAUTIOUS_BATCH } else { usize::MAX };
        // A batch takes the memory of all the rows that it might have.
        let batch_rows = (quota / widths.widest).min(chunk.rows()).clamp(1, full_rows.min(most_rows));
        let buffer = Column::new(target.kind);
        let first_sound_day =
            calendar::first_sound_day(chunk.footer.file_metadata(), chunk.layout.chunk.column_type());
        Self {
            chunk,
            rows_before,
            target,
            first_sound_day: first_sound_day.filter(|_| !target.is_chosen),
            residence,
            quota,
            batch_rows,
            full_rows,
            decoder: None,
            decoded: 0,
            buffer,
        }
    }

    /// The rows that have been decoded and not yet taken.
    pub fn buffer(&self) -> &Column {
        &self.buffer
    }

    /// Removes the first `rows` rows of the buffer.
    pub fn take(&mut self, rows: usize) -> Column {
        let rest = match self.buffer.len() - rows {
            // An empty slice would keep the memory of the rows that are taken.
            0 => Column::new(self.buffer.kind()),
            left => self.buffer.slice(rows, left),
        };
        std::mem::replace(&mut self.buffer, rest).slice(0, rows)
    }

    /// Decodes more if the buffer has fewer than `wanted` rows, unless it is at its quota or the column has ended.
    pub fn refill(&mut self, wanted: usize) -> Result<(), Error> {
        let mut rows = self.buffer.len();
        let mut bytes = self.buffer.memory();
        if rows >= wanted || (rows > 0 && bytes >= self.quota) || self.decoded == self.chunk.rows() {
            return Ok(());
        }
        let _turn = (self.residence == Residence::Oversized).then(|| OVERSIZED.lock());
        let layout = &self.chunk.layout;
        check_room(&self.chunk, layout.transient() + if self.decoder.is_none() { layout.held() } else { 0 })?;

        let mut parts = Vec::from_iter((rows > 0).then(|| self.buffer.clone()));
        loop {
            let batch = self.decode_batch()?;
            rows += batch.len();
            bytes += batch.memory();
            let has_room_for_another = rows < self.full_rows && bytes + batch.memory() <= self.quota;
            parts.push(batch);
            if !has_room_for_another || self.decoded == self.chunk.rows() {
                break;
            }
        }
        if self.residence != Residence::Open || self.decoded == self.chunk.rows() {
            self.decoder = None;
        }
        self.buffer = Column::concat(self.buffer.kind(), &parts);
        Ok(())
    }

    fn check_calendar(&self, column: Column) -> Result<Column, Misfit> {
        let Some(row) = self.first_sound_day.and_then(|day| calendar::first_unsound(&column, day)) else {
            return Ok(column);
        };
        let reason = format!(
            "is before 1582, or a time before 1900, and Spark or Hive wrote it in its old calendar; write it again \
             with Spark's rebase modes set to CORRECTED or Hive's proleptic.gregorian settings on, or pass --type {}={} to read such values some minutes or days off",
            self.chunk.name(),
            self.target.kind
        );
        Err(Misfit { row, reason })
    }

    fn decode_batch(&mut self) -> Result<Column, Error> {
        let chunk = &self.chunk;
        let decoder = match &mut self.decoder {
            Some(decoder) => decoder,
            closed => closed.insert(chunk.contain(|| chunk.decoder(self.decoded, self.batch_rows))?),
        };
        let batch = chunk.contain(|| decoder.next().transpose())?;
        let left = chunk.rows() - self.decoded;
        let Some(batch) =
            batch.filter(|batch| batch.num_columns() == 1 && (1..=left).contains(&batch.num_rows()))
        else {
            return Err(damaged(&chunk.file, "a column does not hold the rows that its pages count"));
        };
        let array = wide_deltas::narrowed(&chunk.layout, batch.column(0));
        let column = convert::from_arrow(&array, chunk.layout.chunk.column_descr(), self.target);
        let column = column.map(|column| padded(column, self.target.width));
        let column = column.and_then(|column| self.check_calendar(column)).map_err(|misfit| {
            let row = self.rows_before.saturating_add(self.decoded + misfit.row + 1);
            Error::at(format!("{}, row {row}", chunk.file), format!("`{}` {}", chunk.name(), misfit.reason))
        })?;
        self.decoded += column.len();
        Ok(column)
    }
}

/// A `column` with spaces after any text that has fewer characters than `width`.
fn padded(column: Column, width: usize) -> Column {
    match column {
        Column::Text(texts) if width > 0 => {
            Column::Text(texts.iter().map(|text| Some(format!("{:width$}", text?))).collect())
        }
        other => other,
    }
}
