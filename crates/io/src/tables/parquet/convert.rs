//! Between Arrow's many types and our few.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::*;
use arrow_array::{Array, ArrayRef, BooleanArray, GenericByteArray, PrimitiveArray};
use arrow_buffer::{BooleanBuffer, Buffer, NullBuffer, OffsetBuffer};
use arrow_schema::{ArrowError, DataType, TimeUnit};
use phantom_format::columns::{Bitmap, Column, Data, Kind, Strings, Value, time};

/// A row that a column of the planned kind cannot hold, and why.
pub type Misfit = (usize, String);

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
    use {DataType as Type, TimeUnit::*};
    let data = match (array.data_type(), kind) {
        _ if array.logical_null_count() == array.len() => return Ok(nulls(kind, array.len())),
        (Type::Boolean, Kind::Bool) => {
            Data::Ints(array.as_boolean().values().iter().map(i64::from).collect())
        }
        (Type::Int8, _) => whole::<Int8Type>(array, kind)?,
        (Type::Int16, _) => whole::<Int16Type>(array, kind)?,
        (Type::Int32, _) => whole::<Int32Type>(array, kind)?,
        (Type::Int64, Kind::Int) => Data::Ints(map::<Int64Type, _>(array, |value| value)),
        (Type::Int64, _) => whole::<Int64Type>(array, kind)?,
        (Type::UInt8, _) => whole::<UInt8Type>(array, kind)?,
        (Type::UInt16, _) => whole::<UInt16Type>(array, kind)?,
        (Type::UInt32, _) => whole::<UInt32Type>(array, kind)?,
        (Type::UInt64, _) => whole::<UInt64Type>(array, kind)?,
        (Type::Decimal128(_, 0), _) => whole::<Decimal128Type>(array, kind)?,
        (Type::Decimal128(_, scale), Kind::Float) => {
            let divisor = 10f64.powi((*scale).into());
            Data::Floats(map::<Decimal128Type, _>(array, |value| value as f64 / divisor))
        }
        (Type::Float16, Kind::Float) => Data::Floats(map::<Float16Type, _>(array, f64::from)),
        (Type::Float32, Kind::Float) => Data::Floats(map::<Float32Type, _>(array, f64::from)),
        (Type::Float64, Kind::Float) => Data::Floats(map::<Float64Type, _>(array, |value| value)),
        (Type::Date32, Kind::Date) => Data::Ints(map::<Date32Type, _>(array, i64::from)),
        (Type::Date32, Kind::Timestamp) => {
            Data::Ints(map::<Date32Type, _>(array, |days| time::DAY.saturating_mul(days.into())))
        }
        (Type::Timestamp(unit, _), Kind::Timestamp) => Data::Ints(match unit {
            Second => map::<TimestampSecondType, _>(array, |time| time.saturating_mul(1_000_000)),
            Millisecond => map::<TimestampMillisecondType, _>(array, |time| time.saturating_mul(1_000)),
            Microsecond => map::<TimestampMicrosecondType, _>(array, |time| time),
            Nanosecond => map::<TimestampNanosecondType, _>(array, |time| time.div_euclid(1_000)),
        }),
        (Type::Utf8, Kind::Text | Kind::Bytes) => Data::Strings(strings(array.as_string::<i32>())),
        (Type::Binary, Kind::Text | Kind::Bytes) => checked(strings(array.as_binary::<i32>()), kind)?,
        (Type::FixedSizeBinary(_), Kind::Text | Kind::Bytes) => {
            checked(array.as_fixed_size_binary().iter().map(Option::unwrap_or_default).collect(), kind)?
        }
        _ => return Err(unreadable(array, kind)),
    };
    Ok(Column::from_parts(kind, data, array.nulls().map(|nulls| nulls.iter().collect())))
}

/// A column of `rows` NULLs.
pub fn nulls(kind: Kind, rows: usize) -> Column {
    Column::from_values(kind, std::iter::repeat_n(Value::Null, rows))
}

fn map<T: ArrowPrimitiveType, R>(array: &dyn Array, convert: impl Fn(T::Native) -> R) -> Vec<R> {
    array.as_primitive::<T>().values().iter().map(|&value| convert(value)).collect()
}

/// Whole numbers of any width, as integers, floats or decimal text.
fn whole<T: ArrowPrimitiveType<Native: Into<i128>>>(array: &dyn Array, kind: Kind) -> Result<Data, Misfit> {
    let values = array.as_primitive::<T>().values().iter().map(|&value| value.into());
    let too_wide = |&(row, value): &(usize, i128)| i64::try_from(value).is_err() && array.is_valid(row);
    match kind {
        Kind::Int => match values.clone().enumerate().find(too_wide) {
            Some((row, value)) => Err((
                row,
                format!("is {value}, which is not an int64; read it as text with --string-ids or --type"),
            )),
            None => Ok(Data::Ints(values.map(|value| value as i64).collect())),
        },
        Kind::Float => Ok(Data::Floats(values.map(|value| value as f64).collect())),
        Kind::Text => Ok(Data::Strings(values.map(|value| value.to_string()).collect())),
        _ => Err(unreadable(array, kind)),
    }
}

fn strings<T: ByteArrayType<Offset = i32>>(array: &GenericByteArray<T>) -> Strings {
    let offsets = array.offsets();
    let bytes = array.value_data()[offsets[0] as usize..offsets[array.len()] as usize].to_vec();
    Strings::from_lengths(offsets.lengths(), bytes).expect("the lengths come from the same offsets")
}

fn checked(strings: Strings, kind: Kind) -> Result<Data, Misfit> {
    if kind == Kind::Text
        && let Some(row) = strings.iter().position(|string| str::from_utf8(string).is_err())
    {
        return Err((row, "is not UTF-8".to_owned()));
    }
    Ok(Data::Strings(strings))
}

fn unreadable(array: &dyn Array, kind: Kind) -> Misfit {
    (0, format!("is of type {}, which cannot be read as {kind}", array.data_type()))
}

/// The type as which a column of `kind` is written.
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
    let to_nulls =
        |valid: &Bitmap| NullBuffer::new(BooleanBuffer::collect_bool(valid.len, |row| valid.get(row)));
    let (kind, nulls) = (column.kind(), column.valid().map(to_nulls));
    Ok(match (column.into_data(), kind) {
        (Data::Ints(values), Kind::Bool) => {
            Arc::new(BooleanArray::new(values.iter().map(|&v| v != 0).collect(), nulls))
        }
        (Data::Ints(values), Kind::Date) => Arc::new(PrimitiveArray::<Date32Type>::new(
            values.iter().map(|&days| days as i32).collect(),
            nulls,
        )),
        (Data::Ints(values), Kind::Timestamp) => Arc::new(
            PrimitiveArray::<TimestampMicrosecondType>::new(values.into(), nulls).with_timezone("UTC"),
        ),
        (Data::Ints(values), _) => Arc::new(PrimitiveArray::<Int64Type>::new(values.into(), nulls)),
        (Data::Floats(values), _) => Arc::new(PrimitiveArray::<Float64Type>::new(values.into(), nulls)),
        (Data::Strings(values), Kind::Text) => byte_array::<Utf8Type>(&values, nulls)?,
        (Data::Strings(values), _) => byte_array::<BinaryType>(&values, nulls)?,
    })
}

fn byte_array<T: ByteArrayType<Offset = i32>>(
    values: &Strings,
    nulls: Option<NullBuffer>,
) -> Result<ArrayRef, ArrowError> {
    let total = values.bytes().len();
    i32::try_from(total).map_err(|_| ArrowError::OffsetOverflowError(total))?;
    let offsets = OffsetBuffer::from_lengths(values.iter().map(<[u8]>::len));
    Ok(Arc::new(GenericByteArray::<T>::try_new(offsets, Buffer::from(values.bytes()), nulls)?))
}
