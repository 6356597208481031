//! Finds a split's columns in its file.

use std::ops::Range;
use std::sync::OnceLock;

use parquet::file::metadata::ColumnChunkMetaData;
use phantom_format::columns::{Field, decimal};
use phantom_runtime::memory::safe_point;
use phantom_store::file::{CHANGED, Handle};

use super::contain::{contain, damaged};
use super::convert;
use super::footer::Footer;
use super::layout::Layout;
use super::pages::ColumnChunk;
use crate::{Error, Split};

/// A split whose footer has been read.
pub struct OpenSplit {
    pub split: Split,
    pub handle: Handle,
    pub footer: Footer,
    /// For each of the table's fields, the number of its column in this file, if it has one.
    pub positions: Vec<Option<usize>>,
}

impl OpenSplit {
    pub fn new(split: &Split, handle: Handle) -> Result<Self, Error> {
        let footer = Footer::read(&split.file, &handle)?;
        let groups = split.range.start as usize..split.range.end as usize;
        if groups.end > footer.metadata.num_row_groups() {
            return Err(Error::at(split, CHANGED));
        }
        if groups.start == 0 {
            footer.refuse_joined(&split.file, &handle)?;
        }
        let schema = footer.metadata.file_metadata().schema_descr();
        let column = |name: &str| match split.entry() {
            Some(entry) => footer.column_at(entry.names.iter().position(|own| own == name)?),
            None => footer.column(name),
        };
        let position = |field: &Field| match decimal::owner(&field.name) {
            // A chosen type has its places checked, however short the values are.
            Some(owner) => column(owner).filter(|&at| {
                let column = schema.column(at);
                let has_more_places = field.places.is_some_and(|places| column.type_scale() > places.into());
                has_more_places || convert::most_digits(&column) > decimal::FLOAT_DIGITS
            }),
            None => column(&field.name),
        };
        let positions = split.table.fields.iter().map(position).collect();
        Ok(Self { split: split.clone(), handle, footer, positions })
    }

    pub fn groups(&self) -> Range<usize> {
        self.split.range.start as usize..self.split.range.end as usize
    }

    pub fn rows_in(&self, group: usize) -> Result<usize, Error> {
        let rows = usize::try_from(self.footer.metadata.row_group(group).num_rows());
        rows.map_err(|_| damaged(&self.split.file, "a row group has a negative size"))
    }

    /// How many bytes of the file one column of a row group takes.
    pub fn stored_bytes(&self, group: usize, column: usize) -> Result<usize, Error> {
        self.locate(group, column).map(|(_, range)| (range.end - range.start) as usize)
    }

    /// Gets all its row groups in one request, if requests are costly and that takes at most so many bytes.
    pub fn fetch_if_remote(&mut self, most_bytes: usize) -> Result<(), Error> {
        if !self.handle.is_remote() {
            return Ok(());
        }
        let mut span = self.split.file.len..0;
        for group in self.groups() {
            for &column in self.positions.iter().flatten() {
                let (_, range) = self.locate(group, column)?;
                span = span.start.min(range.start)..span.end.max(range.end);
            }
        }
        if span.end.saturating_sub(span.start) <= most_bytes as u64 {
            self.handle = self.handle.fetch(span).map_err(|error| Error::at(&self.split.file, error))?;
        }
        Ok(())
    }

    /// Reads the page headers of one column of a row group. Plain pages that are larger than `largest_whole` will be sliced.
    ///
    /// A request to S3 costs as much as megabytes do, so the whole column is fetched if it `fits`. Else a page is.
    pub fn chunk(
        &self,
        group: usize,
        column: usize,
        fits: bool,
        largest_whole: usize,
    ) -> Result<ColumnChunk, Error> {
        safe_point();
        let file = &self.split.file;
        let (chunk, range) = self.locate(group, column)?;
        let handle = match fits && self.handle.is_remote() {
            true => self.handle.fetch(range.clone()).map_err(|error| Error::at(file, error))?,
            false => self.handle.clone(),
        };
        let rows = self.rows_in(group)?;
        let layout = contain(file, || Layout::scan(&handle, chunk, range, rows, largest_whole))
            .map_err(|error| handle.cause_of(error))?;
        let footer = self.footer.metadata.clone();
        Ok(ColumnChunk { file: (**file).clone(), handle, footer, group, layout, shortage: OnceLock::new() })
    }

    /// One column of a row group, and where it is in the file.
    fn locate(&self, group: usize, column: usize) -> Result<(&ColumnChunkMetaData, Range<u64>), Error> {
        let file = &self.split.file;
        let chunk = self.footer.metadata.row_group(group).columns().get(column);
        let chunk = chunk.ok_or_else(|| damaged(file, "a row group lacks a column"))?;
        let (start, length) = contain(file, || Ok::<_, Error>(chunk.byte_range()))?;
        let end = start.checked_add(length).filter(|&end| end <= file.len);
        Ok((chunk, start..end.ok_or_else(|| damaged(file, "a column reaches past the end of the file"))?))
    }
}
