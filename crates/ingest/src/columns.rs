//! Columns and lists of strings as fields of a frame.

use phantom_bsp::{Error, Frame, FrameReader, Result};
use phantom_format::columns::{Column, ColumnBuilder, Field, Strings};

/// A column of text with no NULLs.
pub fn text_column(strings: Strings) -> Column {
    strings.into()
}

pub trait WriteColumns {
    fn column(self, column: &Column) -> Self;
    fn columns(self, columns: &[Column]) -> Self;
    fn strings<'a>(self, strings: impl Iterator<Item = &'a [u8]>) -> Self;
}

impl WriteColumns for Frame {
    fn column(self, column: &Column) -> Self {
        self.encoded(|bytes| column.encode_into(bytes))
    }

    fn columns(self, columns: &[Column]) -> Self {
        columns.iter().fold(self, Self::column)
    }

    fn strings<'a>(self, strings: impl Iterator<Item = &'a [u8]>) -> Self {
        self.column(&text_column(strings.collect()))
    }
}

pub trait ReadColumns {
    fn column(&mut self) -> Result<Column>;
    fn strings(&mut self) -> Result<Strings>;
}

impl ReadColumns for FrameReader<'_> {
    fn column(&mut self) -> Result<Column> {
        self.decoded(Column::decode_from)
    }

    fn strings(&mut self) -> Result<Strings> {
        self.column()?.to_strings().ok_or_else(Error::malformed)
    }
}

/// The edge columns of some rows, while more are added. It takes no time or memory if there are no such columns.
pub struct Batch(Vec<ColumnBuilder>);

impl Batch {
    pub fn new(fields: &[Field]) -> Self {
        Self(fields.iter().map(|field| ColumnBuilder::new(field.kind)).collect())
    }

    pub fn memory(&self) -> usize {
        self.0.iter().map(ColumnBuilder::memory).sum()
    }

    pub fn append(&mut self, columns: &[Column]) {
        self.0.iter_mut().zip(columns).for_each(|(builder, column)| builder.append(column));
    }

    /// Adds so many `rows`, which [`WriteColumns::columns`] wrote.
    pub fn read(&mut self, frame: &mut FrameReader, rows: usize) -> Result<()> {
        for builder in &mut self.0 {
            let column = frame.column()?;
            if column.kind() != builder.kind() || column.len() != rows {
                return Err(Error::malformed());
            }
            builder.append(&column);
        }
        Ok(())
    }

    /// Takes all the rows out.
    pub fn finish(&mut self) -> Vec<Column> {
        self.0.iter_mut().map(ColumnBuilder::finish).collect()
    }
}
