//! Converts between the many Arrow types that Parquet can describe and Phantom's seven kinds.
//!
//! Arrow's `cast` is not used, because it does not say which row it could not convert, and it rounds times before
//! 1970 the wrong way. An array that already has its kind's type is shared, not copied.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::*;
use arrow_array::{Array, ArrayRef, GenericByteArray, LargeBinaryArray, LargeStringArray, PrimitiveArray};
use arrow_buffer::OffsetBuffer;
use arrow_schema::{ArrowError, DataType, TimeUnit};
use phantom_format::columns::{Column, ColumnBuilder, Kind, Value, time};

use crate::tables::csv::value::parse_text;

/// A row that a column of the planned kind cannot hold.
pub struct Misfit {
    pub row: usize,
    /// What follows the column's name in a message.
    pub reason: String,
}

/// The kind that holds values of a type that Parquet's own schema can describe, if any does.
pub fn kind_of(data_type: &DataType) -> Option<Kind> {
    use DataType::*;
    Some(match data_type {
        Boolean => Kind::Bool,
        Int8 | Int16 | Int32 | Int64 | UInt8 | UInt16 | UInt32 | UInt64 | Decimal128(_, 0) => Kind::Int,
        Float16 | Float32 | Float64 | Decimal128(..) => Kind::Float,
        Utf8 => Kind::Text,
        Binary | FixedSizeBinary(_) => Kind::Bytes,
        Date32 => Kind::Date,
        Timestamp(..) => Kind::Timestamp,
        _ => return None,
    })
}

/// `array` as a column of `kind`.
pub fn from_arrow(array: &dyn Array, kind: Kind) -> Result<Column, Misfit> {
    use DataType as Type;
    Ok(match (array.data_type(), kind) {
        _ if array.logical_null_count() == array.len() => Column::nulls(kind, array.len()),
        (Type::Boolean, Kind::Bool)
        | (Type::Int64, Kind::Int)
        | (Type::Float64, Kind::Float)
        | (Type::Date32, Kind::Date) => Column::from_array(kind, array),
        (Type::Int8, _) => whole::<Int8Type>(array, kind)?,
        (Type::Int16, _) => whole::<Int16Type>(array, kind)?,
        (Type::Int32, _) => whole::<Int32Type>(array, kind)?,
        (Type::Int64, _) => whole::<Int64Type>(array, kind)?,
        (Type::UInt8, _) => whole::<UInt8Type>(array, kind)?,
        (Type::UInt16, _) => whole::<UInt16Type>(array, kind)?,
        (Type::UInt32, _) => whole::<UInt32Type>(array, kind)?,
        (Type::UInt64, _) => whole::<UInt64Type>(array, kind)?,
        (Type::Decimal128(_, 0), _) => whole::<Decimal128Type>(array, kind)?,
        (Type::Decimal128(_, scale), Kind::Float) => {
            let divisor = 10f64.powi((*scale).into());
            Column::Float(map::<Decimal128Type, _>(array, |value| value as f64 / divisor))
        }
        (Type::Float16, Kind::Float) => Column::Float(map::<Float16Type, _>(array, f64::from)),
        (Type::Float32, Kind::Float) => Column::Float(map::<Float32Type, _>(array, f64::from)),
        (Type::Date32, Kind::Timestamp) => {
            Column::Timestamp(map::<Date32Type, _>(array, |days| time::DAY.saturating_mul(days.into())))
        }
        (Type::Timestamp(unit, _), Kind::Timestamp) => Column::Timestamp(match unit {
            TimeUnit::Second => map::<TimestampSecondType, _>(array, |time| time.saturating_mul(1_000_000)),
            TimeUnit::Millisecond => {
                map::<TimestampMillisecondType, _>(array, |time| time.saturating_mul(1_000))
            }
            TimeUnit::Microsecond => map::<TimestampMicrosecondType, _>(array, |time| time),
            TimeUnit::Nanosecond => map::<TimestampNanosecondType, _>(array, |time| time.div_euclid(1_000)),
        }),
        (Type::Utf8, Kind::Text | Kind::Bytes) => strings(widen(array.as_string::<i32>()), kind)?,
        (Type::Utf8, Kind::Date | Kind::Timestamp) => parse_times(array, kind)?,
        (Type::Binary, Kind::Text | Kind::Bytes) => strings(widen(array.as_binary::<i32>()), kind)?,
        (Type::FixedSizeBinary(_), Kind::Text | Kind::Bytes) => {
            strings(array.as_fixed_size_binary().iter().collect(), kind)?
        }
        _ => return Err(unreadable(array, kind)),
    })
}

fn map<From: ArrowPrimitiveType, To: ArrowPrimitiveType>(
    array: &dyn Array,
    convert: impl Fn(From::Native) -> To::Native,
) -> PrimitiveArray<To> {
    array.as_primitive::<From>().unary(convert)
}

/// Whole numbers of any width, as integers, floats or decimal text.
fn whole<T: ArrowPrimitiveType<Native: Into<i128>>>(array: &dyn Array, kind: Kind) -> Result<Column, Misfit> {
    let numbers = array.as_primitive::<T>();
    match kind {
        Kind::Int => {
            let mut values = numbers.values().iter().map(|&value| value.into()).enumerate();
            if let Some((row, value)) =
                values.find(|&(row, value)| i64::try_from(value).is_err() && array.is_valid(row))
            {
                let reason =
                    format!("is {value}, which is not an int64; read it as text with --string-ids or --type");
                return Err(Misfit { row, reason });
            }
            Ok(Column::Int(numbers.unary(|value| value.into() as i64)))
        }
        Kind::Float => Ok(Column::Float(numbers.unary(|value| value.into() as f64))),
        Kind::Text => Ok(Column::Text(numbers.iter().map(|value| Some(value?.into().to_string())).collect())),
        _ => Err(unreadable(array, kind)),
    }
}

/// The same bytes, under 64-bit offsets.
fn widen<T: ByteArrayType<Offset = i32>>(array: &GenericByteArray<T>) -> LargeBinaryArray {
    let offsets = OffsetBuffer::new(array.value_offsets().iter().map(|&offset| i64::from(offset)).collect());
    LargeBinaryArray::new(offsets, array.values().clone(), array.nulls().cloned())
}

fn strings(array: LargeBinaryArray, kind: Kind) -> Result<Column, Misfit> {
    if kind == Kind::Bytes {
        return Ok(Column::Bytes(array));
    }
    LargeStringArray::try_from_binary(array.clone()).map(Column::Text).map_err(|_| {
        let row = array.iter().position(|value| value.is_some_and(|bytes| str::from_utf8(bytes).is_err()));
        Misfit { row: row.unwrap_or(0), reason: "is not UTF-8".to_owned() }
    })
}

/// Reads strings as dates or timestamps, as a CSV file's fields would be read.
fn parse_times(array: &dyn Array, kind: Kind) -> Result<Column, Misfit> {
    let mut times = ColumnBuilder::new(kind);
    for (row, text) in array.as_string::<i32>().iter().enumerate() {
        let text = text.unwrap_or_default();
        let misfit = || Misfit {
            row,
            reason: format!("is '{text:.60}', which is not a {kind} that starts with its year"),
        };
        let value: Value = parse_text(text.as_bytes(), kind).ok_or_else(misfit)?;
        times.push(value);
    }
    Ok(times.finish())
}

fn unreadable(array: &dyn Array, kind: Kind) -> Misfit {
    Misfit { row: 0, reason: format!("is of type {}, which cannot be read as {kind}", array.data_type()) }
}

/// The type as which a column of `kind` is written. These are the types that every reader knows.
pub fn type_of(kind: Kind) -> DataType {
    match kind {
        Kind::Bool => DataType::Boolean,
        Kind::Int => DataType::Int64,
        Kind::Float => DataType::Float64,
        Kind::Text => DataType::Utf8,
        Kind::Bytes => DataType::Binary,
        Kind::Date => DataType::Date32,
        Kind::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
    }
}

/// `column` as an array of its [`type_of`].
pub fn to_arrow(column: Column) -> Result<ArrayRef, ArrowError> {
    match column {
        Column::Timestamp(array) => Ok(Arc::new(array.with_timezone("UTC"))),
        Column::Text(array) => narrow::<_, Utf8Type>(&array),
        Column::Bytes(array) => narrow::<_, BinaryType>(&array),
        other => Ok(other.into_array()),
    }
}

/// The same bytes, under 32-bit offsets.
fn narrow<From, To>(array: &GenericByteArray<From>) -> Result<ArrayRef, ArrowError>
where
    From: ByteArrayType<Offset = i64>,
    To: ByteArrayType<Offset = i32>,
{
    let first = array.value_offsets()[0] as usize;
    let total = array.value_offsets()[array.len()] as usize - first;
    i32::try_from(total).map_err(|_| ArrowError::OffsetOverflowError(total))?;
    let offsets = OffsetBuffer::from_lengths(array.offsets().lengths());
    let bytes = array.values().slice_with_length(first, total);
    Ok(Arc::new(GenericByteArray::<To>::try_new(offsets, bytes, array.nulls().cloned())?))
}
