//! Columns and lists of strings as fields of a frame.

use phantom_bsp::{Error, Frame, FrameReader, Result};
use phantom_format::columns::{Column, Strings};

/// A column of text with no NULLs.
pub fn text_column(strings: Strings) -> Column {
    strings.into()
}

pub trait WriteColumns {
    fn column(self, column: &Column) -> Self;
    fn strings<'a>(self, strings: impl Iterator<Item = &'a [u8]>) -> Self;
}

impl WriteColumns for Frame {
    fn column(self, column: &Column) -> Self {
        self.encoded(|bytes| column.encode_into(bytes))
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
