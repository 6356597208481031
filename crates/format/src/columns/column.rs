//! A column in memory: an immutable Arrow array of one of the seven kinds.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::{
    Array, ArrayRef, BooleanArray, Date32Array, Float64Array, Int64Array, LargeBinaryArray, LargeStringArray,
    TimestampMicrosecondArray, UInt32Array, new_null_array,
};
use arrow_schema::{DataType, TimeUnit};

use crate::columns::{Bitmap, Kind};

/// Values of one kind, any of which may be NULL. Cloning or slicing a column shares its memory.
///
/// Strings have 64-bit offsets, because one shard's column may pass 2 GiB.
#[derive(Clone, Debug, PartialEq)]
pub enum Column {
    /// A column of [`Kind::Bool`].
    Bool(BooleanArray),
    /// A column of [`Kind::Int`].
    Int(Int64Array),
    /// A column of [`Kind::Float`].
    Float(Float64Array),
    /// A column of [`Kind::Text`].
    Text(LargeStringArray),
    /// A column of [`Kind::Bytes`].
    Bytes(LargeBinaryArray),
    /// A column of [`Kind::Date`].
    Date(Date32Array),
    /// A column of [`Kind::Timestamp`]. The array names no time zone, and its times are UTC.
    Timestamp(TimestampMicrosecondArray),
}

/// One row of a column. The column's [`Kind`] says what it means.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Value<'a> {
    /// No value.
    Null,
    /// An integer, a date, a timestamp, or a boolean as 0 or 1.
    Int(i64),
    /// A float.
    Float(f64),
    /// Text or bytes.
    String(&'a [u8]),
}

/// Evaluates `$body` with the array inside a column of any kind.
macro_rules! with_array {
    ($column:expr, $array:ident => $body:expr) => {
        match $column {
            Column::Bool($array) => $body,
            Column::Int($array) => $body,
            Column::Float($array) => $body,
            Column::Text($array) => $body,
            Column::Bytes($array) => $body,
            Column::Date($array) => $body,
            Column::Timestamp($array) => $body,
        }
    };
}

impl Column {
    /// A column with no rows.
    pub fn new(kind: Kind) -> Self {
        Self::nulls(kind, 0)
    }

    /// A column of `rows` NULLs.
    pub fn nulls(kind: Kind, rows: usize) -> Self {
        let data_type = match kind {
            Kind::Bool => DataType::Boolean,
            Kind::Int => DataType::Int64,
            Kind::Float => DataType::Float64,
            Kind::Text => DataType::LargeUtf8,
            Kind::Bytes => DataType::LargeBinary,
            Kind::Date => DataType::Date32,
            Kind::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
        };
        Self::from_array(kind, &new_null_array(&data_type, rows))
    }

    /// A column of integers.
    pub fn ints(values: Vec<i64>) -> Self {
        Self::Int(values.into())
    }

    /// A column of floats.
    pub fn floats(values: Vec<f64>) -> Self {
        Self::Float(values.into())
    }

    /// A column of text.
    pub fn texts(values: impl IntoIterator<Item = impl AsRef<str>>) -> Self {
        let values: Vec<_> = values.into_iter().collect();
        Self::Text(LargeStringArray::from_iter_values(values))
    }

    /// The column that holds `array`, which an Arrow kernel made from columns of `kind`.
    ///
    /// # Panics
    /// If the array's type is not the one that holds `kind`.
    pub fn from_array(kind: Kind, array: &dyn Array) -> Self {
        match kind {
            Kind::Bool => Self::Bool(array.as_boolean().clone()),
            Kind::Int => Self::Int(array.as_primitive().clone()),
            Kind::Float => Self::Float(array.as_primitive().clone()),
            Kind::Text => Self::Text(array.as_string().clone()),
            Kind::Bytes => Self::Bytes(array.as_binary().clone()),
            Kind::Date => Self::Date(array.as_primitive().clone()),
            Kind::Timestamp => Self::Timestamp(array.as_primitive().clone()),
        }
    }

    /// The array, for Arrow's kernels.
    pub fn as_array(&self) -> &dyn Array {
        with_array!(self, array => array)
    }

    /// The array, for a record batch.
    pub fn into_array(self) -> ArrayRef {
        with_array!(self, array => Arc::new(array))
    }

    /// What the values mean.
    pub fn kind(&self) -> Kind {
        match self {
            Self::Bool(_) => Kind::Bool,
            Self::Int(_) => Kind::Int,
            Self::Float(_) => Kind::Float,
            Self::Text(_) => Kind::Text,
            Self::Bytes(_) => Kind::Bytes,
            Self::Date(_) => Kind::Date,
            Self::Timestamp(_) => Kind::Timestamp,
        }
    }

    /// The number of rows.
    pub fn len(&self) -> usize {
        with_array!(self, array => array.len())
    }

    /// Whether there are no rows.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// How many rows are NULL.
    pub fn null_count(&self) -> usize {
        with_array!(self, array => array.null_count())
    }

    /// About how many bytes the rows take: eight each, which is generous for booleans and dates, and their strings.
    pub fn memory(&self) -> usize {
        self.memory_of_first(self.len())
    }

    /// The [`memory`](Self::memory) of the first `rows` rows.
    pub fn memory_of_first(&self, rows: usize) -> usize {
        let strings = self.string_parts().map_or(0, |(offsets, _)| offsets[rows] - offsets[0]);
        8 * rows + strings as usize
    }

    /// For text and bytes, the offset at which each row starts and the last one ends, and the bytes that they index.
    pub fn string_parts(&self) -> Option<(&[i64], &[u8])> {
        match self {
            Self::Text(array) => Some((array.value_offsets(), array.value_data())),
            Self::Bytes(array) => Some((array.value_offsets(), array.value_data())),
            _ => None,
        }
    }

    /// The value in `row`.
    #[inline]
    pub fn get(&self, row: usize) -> Value<'_> {
        if with_array!(self, array => array.is_null(row)) {
            return Value::Null;
        }
        match self {
            Self::Bool(array) => Value::Int(array.value(row).into()),
            Self::Int(array) => Value::Int(array.value(row)),
            Self::Float(array) => Value::Float(array.value(row)),
            Self::Text(array) => Value::String(array.value(row).as_bytes()),
            Self::Bytes(array) => Value::String(array.value(row)),
            Self::Date(array) => Value::Int(array.value(row).into()),
            Self::Timestamp(array) => Value::Int(array.value(row)),
        }
    }

    /// Every row's value.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Value<'_>> {
        (0..self.len()).map(|row| self.get(row))
    }

    /// The `len` rows from `first` on.
    pub fn slice(&self, first: usize, len: usize) -> Self {
        Self::from_array(self.kind(), &self.as_array().slice(first, len))
    }

    /// The given `rows` in the given order. `None` gives a NULL.
    pub fn take(&self, rows: impl IntoIterator<Item = Option<u32>>) -> Self {
        self.take_rows(&rows.into_iter().collect())
    }

    /// As [`take`](Self::take), for a list of rows that serves several columns.
    pub fn take_rows(&self, rows: &UInt32Array) -> Self {
        if rows.null_count() == rows.len() {
            return Self::nulls(self.kind(), rows.len());
        }
        let taken =
            arrow_select::take::take(self.as_array(), rows, None).expect("every kind can be taken from");
        Self::from_array(self.kind(), &taken)
    }

    /// The rows that are set in `keep`, which has one bit for each row.
    pub fn filter(&self, keep: &Bitmap) -> Self {
        let keep = BooleanArray::new(keep.as_arrow().clone(), None);
        let kept = arrow_select::filter::filter(self.as_array(), &keep).expect("there is a bit for each row");
        Self::from_array(self.kind(), &kept)
    }

    /// The rows of all the `parts`, in order.
    ///
    /// # Panics
    /// If a part is not of `kind`.
    pub fn concat(kind: Kind, parts: &[Self]) -> Self {
        if parts.is_empty() {
            return Self::new(kind);
        }
        let arrays: Vec<_> = parts.iter().map(Self::as_array).collect();
        Self::from_array(kind, &arrow_select::concat::concat(&arrays).expect("the parts are of one kind"))
    }
}
