//! Builds a column a row or a slice at a time, with Arrow's builder for its kind.

use arrow_array::builder::{
    ArrayBuilder, BooleanBuilder, Date32Builder, Float64Builder, Int64Builder, LargeBinaryBuilder,
    TimestampMicrosecondBuilder,
};
use arrow_array::{LargeBinaryArray, LargeStringArray};

use crate::columns::{Column, Kind, Value};

/// A column that is still growing. It allocates nothing until it has a row.
#[derive(Debug)]
pub struct ColumnBuilder(Builder);

#[derive(Debug)]
enum Builder {
    Bool(BooleanBuilder),
    Int(Int64Builder),
    Float(Float64Builder),
    /// Text is gathered as bytes, because checking UTF-8 once at the end is much faster than checking each row.
    Text(LargeBinaryBuilder),
    Bytes(LargeBinaryBuilder),
    Date(Date32Builder),
    Timestamp(TimestampMicrosecondBuilder),
}

/// Evaluates `$body` with the Arrow builder of any kind.
macro_rules! with_builder {
    ($builder:expr, $inner:ident => $body:expr) => {
        match $builder {
            Builder::Bool($inner) => $body,
            Builder::Int($inner) => $body,
            Builder::Float($inner) => $body,
            Builder::Text($inner) | Builder::Bytes($inner) => $body,
            Builder::Date($inner) => $body,
            Builder::Timestamp($inner) => $body,
        }
    };
}

impl ColumnBuilder {
    /// A builder with no rows.
    pub fn new(kind: Kind) -> Self {
        Self(match kind {
            Kind::Bool => Builder::Bool(BooleanBuilder::with_capacity(0)),
            Kind::Int => Builder::Int(Int64Builder::with_capacity(0)),
            Kind::Float => Builder::Float(Float64Builder::with_capacity(0)),
            Kind::Text => Builder::Text(LargeBinaryBuilder::with_capacity(0, 0)),
            Kind::Bytes => Builder::Bytes(LargeBinaryBuilder::with_capacity(0, 0)),
            Kind::Date => Builder::Date(Date32Builder::with_capacity(0)),
            Kind::Timestamp => Builder::Timestamp(TimestampMicrosecondBuilder::with_capacity(0)),
        })
    }

    /// The kind of the column.
    pub fn kind(&self) -> Kind {
        match self.0 {
            Builder::Bool(_) => Kind::Bool,
            Builder::Int(_) => Kind::Int,
            Builder::Float(_) => Kind::Float,
            Builder::Text(_) => Kind::Text,
            Builder::Bytes(_) => Kind::Bytes,
            Builder::Date(_) => Kind::Date,
            Builder::Timestamp(_) => Kind::Timestamp,
        }
    }

    /// The number of rows so far.
    pub fn len(&self) -> usize {
        with_builder!(&self.0, builder => builder.len())
    }

    /// Whether there are no rows yet.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The [`Column::memory`] of the rows so far.
    pub fn memory(&self) -> usize {
        let strings = match &self.0 {
            Builder::Text(builder) | Builder::Bytes(builder) => builder.values_slice().len(),
            _ => 0,
        };
        8 * self.len() + strings
    }

    /// Adds a row.
    ///
    /// # Panics
    /// If `value` does not suit the column's kind.
    #[inline]
    pub fn push(&mut self, value: Value<'_>) {
        match (&mut self.0, value) {
            (Builder::Int(builder), Value::Int(value)) => builder.append_value(value),
            (Builder::Bool(builder), Value::Int(value)) => builder.append_value(value != 0),
            (Builder::Timestamp(builder), Value::Int(micros)) => builder.append_value(micros),
            (Builder::Date(builder), Value::Int(days)) => {
                builder.append_value(days.try_into().expect("a date has 32 bits"));
            }
            (Builder::Float(builder), Value::Float(value)) => builder.append_value(value),
            (Builder::Text(builder) | Builder::Bytes(builder), Value::String(value)) => {
                builder.append_value(value)
            }
            (builder, Value::Null) => with_builder!(builder, builder => builder.append_null()),
            _ => panic!("{value:?} does not belong in a {} column", self.kind()),
        }
    }

    /// Adds all the rows of `column`.
    ///
    /// # Panics
    /// If it is of another kind.
    pub fn append(&mut self, column: &Column) {
        const FITS: &str = "64-bit offsets do not overflow";
        match (&mut self.0, column) {
            (Builder::Bool(builder), Column::Bool(array)) => builder.append_array(array),
            (Builder::Int(builder), Column::Int(array)) => builder.append_array(array),
            (Builder::Float(builder), Column::Float(array)) => builder.append_array(array),
            (Builder::Date(builder), Column::Date(array)) => builder.append_array(array),
            (Builder::Timestamp(builder), Column::Timestamp(array)) => builder.append_array(array),
            (Builder::Bytes(builder), Column::Bytes(array)) => builder.append_array(array).expect(FITS),
            (Builder::Text(builder), Column::Text(array)) => {
                builder.append_array(&LargeBinaryArray::from(array.clone())).expect(FITS);
            }
            _ => panic!("a {} column cannot be added to a {} column", column.kind(), self.kind()),
        }
    }

    /// Takes the rows as a column, and leaves the builder empty.
    ///
    /// # Panics
    /// If a row of text is not UTF-8.
    pub fn finish(&mut self) -> Column {
        match &mut self.0 {
            Builder::Bool(builder) => Column::Bool(builder.finish()),
            Builder::Int(builder) => Column::Int(builder.finish()),
            Builder::Float(builder) => Column::Float(builder.finish()),
            Builder::Text(builder) => {
                Column::Text(LargeStringArray::try_from_binary(builder.finish()).expect("text is UTF-8"))
            }
            Builder::Bytes(builder) => Column::Bytes(builder.finish()),
            Builder::Date(builder) => Column::Date(builder.finish()),
            Builder::Timestamp(builder) => Column::Timestamp(builder.finish()),
        }
    }
}

impl Column {
    /// A column of the given `values`, which must suit `kind`.
    pub fn from_values<'a>(kind: Kind, values: impl IntoIterator<Item = Value<'a>>) -> Self {
        let mut builder = ColumnBuilder::new(kind);
        values.into_iter().for_each(|value| builder.push(value));
        builder.finish()
    }
}
