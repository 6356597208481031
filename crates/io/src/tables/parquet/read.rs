//! Surveys a file from its footer, and streams its row groups.

use std::ops::Range;

use arrow_array::RecordBatch;
use arrow_schema::DataType;
use bytes::Bytes;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder,
};
use parquet::errors::{ParquetError, Result as ParquetResult};
use parquet::file::reader::{ChunkReader, Length};
use phantom_format::columns::{Column, Value};

use super::contain::contain;
use super::convert;
use crate::tables::csv::value::Sample;
use crate::tables::file::{self, File, Handle};
use crate::tables::output::LABEL_KEY;
use crate::tables::split::{Batches, Format};
use crate::tables::survey::{Evidence, Found, Survey};
use crate::tables::{CHUNK_BYTES, CHUNK_ROWS, Error, Split};

/// Small row groups are joined up to this size, since every split parses the footer again.
const SPLIT_BYTES: u64 = 4 << 20;

pub fn survey(file: &File) -> Result<Survey, Error> {
    let footer = Source::open(file)?.footer().map_err(|reason| Error::at(file, reason))?;
    let columns = footer.schema().fields().iter().map(|field| Found {
        name: field.name().clone(),
        kind: match field.data_type() {
            // Writers give this type to a column that has nothing in it to judge by.
            DataType::Null => Evidence::Sampled(Sample::default()),
            other => convert::kind_of(other).map_or(Evidence::Unsupported, Evidence::Declared),
        },
    });
    let (mut ranges, mut rows, mut bytes) = (Vec::<Range<u64>>::new(), 0u64, 0u64);
    let mut full_at = 0;
    for (index, group) in (0..).zip(footer.metadata().row_groups()) {
        match ranges.last_mut() {
            Some(last) if bytes < full_at => last.end += 1,
            _ => {
                ranges.push(index..index + 1);
                full_at = bytes.saturating_add(SPLIT_BYTES);
            }
        }
        rows = rows.saturating_add_signed(group.num_rows());
        bytes = bytes.saturating_add_signed(group.total_byte_size());
    }
    Ok(Survey {
        file: file.clone(),
        format: Format::Parquet,
        columns: columns.collect(),
        ranges,
        rows,
        bytes,
        doubts: Default::default(),
    })
}

/// The label of a file that Phantom wrote as a result, or `None` for any other file.
pub fn result_label(file: &File) -> Result<Option<String>, Error> {
    let Ok(footer) = Source::open(file)?.footer() else { return Ok(None) };
    let metadata = footer.metadata().file_metadata();
    let mut pairs = metadata.key_value_metadata().into_iter().flatten();
    if let Some(pair) = pairs.find(|pair| pair.key == LABEL_KEY) {
        return Ok(Some(pair.value.clone().unwrap_or_default()));
    }
    // Version 0.1.0 wrote no label. Its files are known by their writer and their first column.
    let is_unlabelled_result =
        metadata.created_by().is_some_and(|writer| writer.starts_with("parquet-rs version 60."))
            && footer.schema().fields().first().is_some_and(|field| field.name() == "id");
    Ok(is_unlabelled_result.then(String::new))
}

pub struct Reader {
    split: Split,
    source: Source,
    footer: ArrowReaderMetadata,
    /// The row groups not yet begun, and the one being read.
    groups: Range<usize>,
    current: Option<ParquetRecordBatchReader>,
    /// How many rows of the file come before the next batch, and before the end of its row group.
    row: i64,
    group_end: i64,
}

impl Reader {
    pub fn open(split: &Split) -> Result<Self, Error> {
        let source = Source::open(&split.file)?;
        let footer = source.footer().map_err(|reason| Error::at(split, reason))?;
        let groups = split.range.start as usize..split.range.end as usize;
        let earlier = footer.metadata().row_groups().iter().take(groups.start);
        let row = earlier.map(|group| group.num_rows()).fold(0, i64::saturating_add);
        Ok(Self { split: split.clone(), source, footer, groups, current: None, row, group_end: row })
    }

    fn next_record_batch(&mut self) -> ParquetResult<Option<RecordBatch>> {
        loop {
            if let Some(batch) = self.current.as_mut().and_then(Iterator::next) {
                return Ok(Some(batch?));
            }
            if self.row != self.group_end {
                return Err(ParquetError::General(
                    "a row group does not hold the rows that the footer counts".into(),
                ));
            }
            let Some(group) = self.groups.next() else { return Ok(None) };
            self.current = Some(self.begin(group)?);
        }
    }

    fn begin(&mut self, index: usize) -> ParquetResult<ParquetRecordBatchReader> {
        let (group, schema) = (self.footer.metadata().row_group(index), self.footer.parquet_schema());
        self.group_end = self.row.saturating_add(group.num_rows());
        let wanted = self
            .split
            .table
            .fields
            .iter()
            .filter_map(|field| self.footer.schema().index_of(&field.name).ok());
        let mask = ProjectionMask::roots(schema, wanted);
        let chunks = group.columns().iter().enumerate().filter(|&(leaf, _)| mask.leaf_included(leaf));
        let (mut source, mut bytes) = (self.source.clone(), 0i64);
        for (_, chunk) in chunks {
            bytes = bytes.saturating_add(chunk.uncompressed_size());
            if source.handle.is_remote() {
                let (start, length) = chunk.byte_range();
                source.fetched.push((start, source.get_bytes(start, length as usize)?));
            }
        }
        let row_bytes = (bytes / group.num_rows().max(1)).max(1) as usize;
        ParquetRecordBatchReaderBuilder::new_with_metadata(source, self.footer.clone())
            .with_row_groups(vec![index])
            .with_projection(mask)
            .with_batch_size((CHUNK_BYTES / row_bytes).clamp(1, CHUNK_ROWS))
            .build()
    }

    fn columns(&self, batch: &RecordBatch) -> Result<Vec<Column>, Error> {
        let table = &self.split.table;
        let columns = table.fields.iter().enumerate().map(|(i, field)| {
            let blame = |convert::Misfit { row, reason }| {
                let row = self.row.saturating_add(row as i64 + 1);
                Error::at(format!("{}, row {row}", self.split), format!("`{}` {reason}", field.name))
            };
            let column = match batch.column_by_name(&field.name) {
                Some(array) => convert::from_arrow(array, field.kind).map_err(blame)?,
                None => Column::nulls(field.kind, batch.num_rows()),
            };
            if i < table.ids && table.filter.is_none() && column.null_count() > 0 {
                let row = column.iter().take_while(|id| *id != Value::Null).count();
                return Err(blame(convert::Misfit {
                    row,
                    reason: format!("is NULL{}", table.advice_on_missing(&field.name)),
                }));
            }
            Ok(column)
        });
        columns.collect()
    }
}

impl Batches for Reader {
    fn next_batch(&mut self) -> Result<Option<Vec<Column>>, Error> {
        let batch = contain(|| self.next_record_batch()).map_err(|reason| Error::at(&self.split, reason))?;
        let Some(batch) = batch else { return Ok(None) };
        let columns = self.columns(&batch)?;
        self.row = self.row.saturating_add(batch.num_rows() as i64);
        Ok(Some(columns))
    }
}

/// A file as the decoder reads it: a page at a time from a disk, a column chunk at a time from S3.
#[derive(Clone)]
struct Source {
    handle: Handle,
    len: u64,
    /// Column chunks already in memory, each with its offset.
    fetched: Vec<(u64, Bytes)>,
}

impl Source {
    fn open(file: &File) -> Result<Self, Error> {
        Ok(Self { handle: file.open()?, len: file.len, fetched: Vec::new() })
    }

    fn footer(&self) -> Result<ArrowReaderMetadata, String> {
        // Without the writer's Arrow hints, dictionaries, views and large strings all read as plain types.
        contain(|| ArrowReaderMetadata::load(self, ArrowReaderOptions::new().with_skip_arrow_metadata(true)))
    }

    /// Whatever has been fetched from `start` on.
    fn fetched_from(&self, start: u64) -> Bytes {
        let holder = self.fetched.iter().find(|(at, bytes)| (*at..at + bytes.len() as u64).contains(&start));
        holder.map_or_else(Bytes::new, |(at, bytes)| bytes.slice((start - at) as usize..))
    }
}

impl Length for Source {
    fn len(&self) -> u64 {
        self.len
    }
}

impl ChunkReader for Source {
    type T = file::Reader;

    fn get_read(&self, start: u64) -> ParquetResult<file::Reader> {
        let ready = self.fetched_from(start);
        let rest = start + ready.len() as u64..self.len;
        Ok(file::Reader::after(ready, self.handle.clone(), rest))
    }

    fn get_bytes(&self, start: u64, length: usize) -> ParquetResult<Bytes> {
        let end = start.checked_add(length as u64).filter(|&end| end <= self.len);
        let end = end.ok_or_else(|| ParquetError::EOF("a page reaches past the end of the file".into()))?;
        let ready = self.fetched_from(start);
        Ok(if ready.len() >= length { ready.slice(..length) } else { self.handle.read(start..end)? })
    }
}
