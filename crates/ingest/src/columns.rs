//! Columns and lists of strings as fields of a frame.

use phantom_bsp::{Error, Frame, FrameReader, Result};
use phantom_format::columns::{Column, Data, Kind, Strings};

/// A column of text with no NULLs.
pub fn text_column(strings: Strings) -> Column {
    Column::from_parts(Kind::Text, Data::Strings(strings), None)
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
        match self.column()?.into_data() {
            Data::Strings(strings) => Ok(strings),
            _ => Err(Error::malformed()),
        }
    }
}
