//! Converts between the many Arrow types that Parquet can describe and Phantom's seven kinds.
//!
//! Arrow's `cast` is not used, because it does not say which row it could not convert, and it rounds times before
//! 1970 the wrong way. An array that already has its kind's type is shared, not copied.

use std::fmt::Display;
use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::*;
use arrow_array::{
    Array, ArrayRef, Decimal128Array, GenericByteArray, Int64Array, LargeBinaryArray, LargeStringArray,
    PrimitiveArray,
};
use arrow_buffer::{OffsetBuffer, i256};
use arrow_schema::{ArrowError, DataType, TimeUnit};
use parquet::basic::{ConvertedType, LogicalType, Type as PhysicalType};
use parquet::schema::types::ColumnDescriptor;
use phantom_format::columns::{Column, ColumnBuilder, Kind, Value, time};

use crate::text::amounts;
use crate::text::value::{self, EXACT_FLOATS};

/// A row that a column of the planned kind cannot hold.
pub struct Misfit {
    pub row: usize,
    /// What follows the column's name in a message.
    pub reason: String,
}

/// The kind that holds values of a type that Parquet's own schema can describe, if any does.
fn kind_of(data_type: &DataType) -> Option<Kind> {
    use DataType::*;
    Some(match data_type {
        Boolean => Kind::Bool,
        Int8 | Int16 | Int32 | Int64 | UInt8 | UInt16 | UInt32 | UInt64 => Kind::Int,
        Decimal128(_, 0) | Decimal256(_, 0) => Kind::Int,
        Float16 | Float32 | Float64 | Decimal128(..) | Decimal256(..) => Kind::Float,
        Utf8 => Kind::Text,
        Binary | FixedSizeBinary(_) => Kind::Bytes,
        Date32 => Kind::Date,
        Timestamp(..) => Kind::Timestamp,
        _ => return None,
    })
}

/// The kind that holds a flat column of a file, which the decoder would give as `data_type`.
pub fn kind_of_column(column: &ColumnDescriptor, data_type: &DataType) -> Option<Kind> {
    use LogicalType::{_Unknown, Bson, Geography, Geometry, Uuid};
    match column.logical_type_ref() {
        Some(Uuid) => Some(Kind::Text),
        // The decoder gives the bytes that encode these, which no literal would equal.
        Some(Bson | Geometry { .. } | Geography { .. } | _Unknown { .. }) => None,
        _ if column.converted_type() == ConvertedType::BSON => None,
        _ => kind_of(data_type),
    }
}

/// What a column of a file is to be read as.
#[derive(Clone, Copy)]
pub struct Target {
    pub kind: Kind,
    /// Whether the user chose the kind. Only then is a value rounded that it could not otherwise hold.
    pub is_chosen: bool,
    /// Whether it is to be the [digits](phantom_format::columns::decimal) of the file's column.
    pub is_digits: bool,
    /// The most places that those may have, unless the files' own types bound them.
    pub places: Option<u8>,
    /// Whether its table's log says that it holds UUIDs.
    pub is_uuid: bool,
    /// How many characters that log says its text is padded to.
    pub width: usize,
}

/// `array`, which was decoded from `column`, as a column of the target's kind.
pub fn from_arrow(array: &dyn Array, column: &ColumnDescriptor, target: Target) -> Result<Column, Misfit> {
    use DataType as Type;
    let kind = target.kind;
    let name = column.name();
    Ok(match (array.data_type(), kind) {
        _ if array.logical_null_count() == array.len() => Column::nulls(kind, array.len()),
        _ if target.is_digits => digits(array, name, target.places)?,
        (Type::FixedSizeBinary(_), _) if column.physical_type() == PhysicalType::INT96 => {
            let times = array.as_fixed_size_binary().iter().map(|bytes| bytes.map(int96_nanos));
            nanoseconds(times, name, target)?
        }
        (Type::FixedSizeBinary(16), Kind::Text | Kind::Bytes)
            if target.is_uuid || column.logical_type_ref() == Some(&LogicalType::Uuid) =>
        {
            strings(array.as_fixed_size_binary().iter().map(|bytes| bytes.map(uuid)).collect(), kind)?
        }
        (Type::Timestamp(TimeUnit::Nanosecond, _), _) => {
            let times = array.as_primitive::<TimestampNanosecondType>().iter();
            nanoseconds(times.map(|time| time.map(i128::from)), name, target)?
        }
        (Type::Boolean, Kind::Bool)
        | (Type::Int64, Kind::Int)
        | (Type::Float64, Kind::Float)
        | (Type::Date32, Kind::Date) => Column::from_array(kind, array),
        (Type::Int8, _) => whole::<Int8Type>(array, name, target)?,
        (Type::Int16, _) => whole::<Int16Type>(array, name, target)?,
        (Type::Int32, _) => whole::<Int32Type>(array, name, target)?,
        (Type::Int64, _) => whole::<Int64Type>(array, name, target)?,
        (Type::UInt8, _) => whole::<UInt8Type>(array, name, target)?,
        (Type::UInt16, _) => whole::<UInt16Type>(array, name, target)?,
        (Type::UInt32, _) => whole::<UInt32Type>(array, name, target)?,
        (Type::UInt64, _) => whole::<UInt64Type>(array, name, target)?,
        (Type::Decimal128(_, 0), _) => whole::<Decimal128Type>(array, name, target)?,
        (Type::Decimal128(_, scale), Kind::Float) => {
            Column::Float(map::<Decimal128Type, _>(array, |digits| nearest_float(digits, *scale)))
        }
        (Type::Decimal256(_, 0), Kind::Text) => {
            let numbers = array.as_primitive::<Decimal256Type>().iter();
            Column::Text(numbers.map(|number| Some(number?.to_string())).collect())
        }
        (Type::Decimal256(_, scale), Kind::Float) if *scale != 0 || target.is_chosen => {
            Column::Float(map::<Decimal256Type, _>(array, |digits| parse_decimal(digits, *scale)))
        }
        (Type::Decimal256(_, 0), _) => {
            let numbers = array.as_primitive::<Decimal256Type>().iter().enumerate();
            let narrow = |(row, number): (_, Option<i256>)| {
                number.map(|number| number.to_i128().ok_or_else(|| too_wide(row, number))).transpose()
            };
            whole::<Decimal128Type>(
                &numbers.map(narrow).collect::<Result<Decimal128Array, _>>()?,
                name,
                target,
            )?
        }
        (Type::Float32, Kind::Int | Kind::Text) => {
            let floats = array.as_primitive::<Float32Type>().iter().map(|float| float.map(f64::from));
            whole::<Int64Type>(&whole_floats(floats, 1 << f32::MANTISSA_DIGITS)?, name, target)?
        }
        (Type::Float64, Kind::Int | Kind::Text) => {
            let floats = array.as_primitive::<Float64Type>().iter();
            whole::<Int64Type>(&whole_floats(floats, EXACT_FLOATS)?, name, target)?
        }
        (Type::Decimal128(_, scale @ 1..), Kind::Int | Kind::Text) => {
            whole::<Decimal128Type>(&whole_decimals(array, *scale)?, name, target)?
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
            TimeUnit::Nanosecond => unreachable!("they are read above"),
        }),
        (Type::Utf8, Kind::Text | Kind::Bytes) => strings(widen(array.as_string::<i32>()), kind)?,
        (Type::Utf8, _) => parse_strings(array.as_string::<i32>().iter(), kind)?,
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
fn whole<T: ArrowPrimitiveType<Native: Into<i128>>>(
    array: &dyn Array,
    name: &str,
    target: Target,
) -> Result<Column, Misfit> {
    let numbers = array.as_primitive::<T>();
    let mut values = numbers.values().iter().map(|&value| value.into()).enumerate();
    match target.kind {
        Kind::Int => {
            if let Some((row, value)) =
                values.find(|&(row, value)| i64::try_from(value).is_err() && array.is_valid(row))
            {
                return Err(too_wide(row, value));
            }
            Ok(Column::Int(numbers.unary(|value| value.into() as i64)))
        }
        Kind::Float => {
            let is_rounded = |&(row, value): &(_, i128)| value as f64 as i128 != value && array.is_valid(row);
            if let Some((row, value)) = values.find(is_rounded).filter(|_| !target.is_chosen) {
                let reason = format!(
                    "is {value}, which would be rounded among the floats of other files; pass --type {name}=float to allow that"
                );
                return Err(Misfit { row, reason });
            }
            Ok(Column::Float(numbers.unary(|value| value.into() as f64)))
        }
        Kind::Text => Ok(Column::Text(numbers.iter().map(|value| Some(value?.into().to_string())).collect())),
        kind @ (Kind::Date | Kind::Timestamp) => {
            parse_strings(numbers.iter().map(|value| Some(value?.into().to_string())), kind)
        }
        kind => Err(unreadable(array, kind)),
    }
}

/// `floats` as integers, if each is whole and less than `limit`, from which on floats of their width stand for several.
/// pandas writes NaN for NULL.
fn whole_floats(floats: impl Iterator<Item = Option<f64>>, limit: i64) -> Result<Int64Array, Misfit> {
    let convert = |(row, float): (_, Option<f64>)| match float.filter(|float| !float.is_nan()) {
        Some(float) if float.abs() >= limit as f64 => Err(Misfit {
            row,
            reason: format!("is the float {float}, which may have lost digits; write it as an integer"),
        }),
        Some(float) if float.fract() != 0.0 => Err(not_whole(row, float)),
        float => Ok(float.map(|float| float as i64)),
    };
    floats.enumerate().map(convert).collect()
}

/// An array of decimals with so many places as whole numbers, if each is one.
fn whole_decimals(array: &dyn Array, scale: i8) -> Result<Decimal128Array, Misfit> {
    let unit = 10i128.saturating_pow(scale as u32);
    let convert = |(row, digits): (_, Option<i128>)| match digits {
        Some(digits) if digits % unit != 0 => Err(not_whole(row, nearest_float(digits, scale))),
        digits => Ok(digits.map(|digits| digits / unit)),
    };
    array.as_primitive::<Decimal128Type>().iter().enumerate().map(convert).collect()
}

fn not_whole(row: usize, value: f64) -> Misfit {
    Misfit { row, reason: format!("is {value}, which is not a whole number") }
}

fn too_wide(row: usize, value: impl Display) -> Misfit {
    Misfit {
        row,
        reason: format!(
            "is {value}, which is not an int64; read ids as text with --string-ids, and an amount with --type COLUMN=decimal"
        ),
    }
}

/// The float that is nearest to `digits` / 10^`scale`, as it would be read from text or in a filter.
#[inline]
fn nearest_float(digits: i128, scale: i8) -> f64 {
    // One division rounds once, so it is right if both of its operands are exact.
    match u32::try_from(scale) {
        Ok(scale @ ..=18) if digits.unsigned_abs() <= 1 << 53 => {
            digits as i64 as f64 / 10i64.pow(scale) as f64
        }
        _ => parse_decimal(digits, scale),
    }
}

/// The most digits that a value has in a column of decimals or of integers.
pub fn most_digits(column: &ColumnDescriptor) -> usize {
    const OF_AN_INTEGER: usize = 20;
    const OF_A_DECIMAL: usize = 76;
    match usize::try_from(column.type_precision()) {
        Ok(precision @ 1..) => precision.min(OF_A_DECIMAL),
        _ => OF_AN_INTEGER,
    }
}

/// The [digits](phantom_format::columns::decimal) of an array of numbers or of their text, each of which must fit so many `places`.
fn digits(array: &dyn Array, name: &str, places: Option<u8>) -> Result<Column, Misfit> {
    type Texts<'a> = Box<dyn Iterator<Item = Option<String>> + 'a>;

    fn spelled<T: ArrowPrimitiveType<Native: Display>>(array: &dyn Array, scale: i8) -> Texts<'_> {
        let scale = scale.max(0) as usize;
        let with_point = move |number: T::Native| {
            let mut text = number.to_string();
            if scale > 0 {
                let first = usize::from(text.starts_with('-'));
                text.insert_str(first, &"0".repeat(scale.saturating_sub(text.len() - first)));
                text.insert(text.len() - scale, '.');
            }
            text
        };
        Box::new(array.as_primitive::<T>().iter().map(move |number| number.map(with_point)))
    }

    let texts = match *array.data_type() {
        DataType::Decimal128(_, scale) => spelled::<Decimal128Type>(array, scale),
        DataType::Decimal256(_, scale) => spelled::<Decimal256Type>(array, scale),
        DataType::Int64 => spelled::<Int64Type>(array, 0),
        DataType::UInt64 => spelled::<UInt64Type>(array, 0),
        DataType::Float64 => spelled::<Float64Type>(array, 0),
        DataType::Float16 | DataType::Float32 => return Err(unreadable(array, "decimal")),
        DataType::Utf8 => Box::new(array.as_string::<i32>().iter().map(|text| text.map(str::to_owned))),
        _ => return Ok(Column::nulls(Kind::Text, array.len())),
    };
    let of_row = |(row, text): (usize, Option<String>)| match text {
        Some(text) => amounts::digits(text.as_bytes(), name, places).map_err(|reason| Misfit { row, reason }),
        None => Ok(None),
    };
    texts.enumerate().map(of_row).collect::<Result<_, _>>().map(Column::Text)
}

fn parse_decimal(digits: impl Display, scale: i8) -> f64 {
    format!("{digits}e{}", -i32::from(scale)).parse().expect("this is the form of a float")
}

/// Nanoseconds since 1970 of an INT96, which is those of its day and then the day's Julian number.
fn int96_nanos(bytes: &[u8]) -> i128 {
    const JULIAN_1970: i128 = 2_440_588;
    let (nanos, day) = bytes.split_at(8);
    let nanos = i64::from_le_bytes(nanos.try_into().expect("it was split there"));
    let day = i32::from_le_bytes(day.try_into().expect("an INT96 has twelve bytes"));
    (i128::from(day) - JULIAN_1970) * i128::from(time::DAY) * 1_000 + i128::from(nanos)
}

/// Times in nanoseconds since 1970, as timestamps or as those numbers.
fn nanoseconds(
    times: impl Iterator<Item = Option<i128>>,
    name: &str,
    target: Target,
) -> Result<Column, Misfit> {
    let Target { kind, is_chosen, .. } = target;
    let convert = |nanos: i128| {
        let value = match kind {
            Kind::Int => nanos,
            Kind::Timestamp if is_chosen || nanos % 1_000 == 0 => nanos.div_euclid(1_000),
            Kind::Timestamp => {
                return Err(format!(
                    "is finer than a microsecond, which a timestamp cannot hold; pass --type {name}=timestamp to drop \
                     the rest, or --type {name}=integer to keep nanoseconds since 1970"
                ));
            }
            _ => return Err(format!("is a timestamp, which cannot be read as {kind}")),
        };
        i64::try_from(value).map(Value::Int).map_err(|_| format!("is too far from 1970 to be read as {kind}"))
    };
    let mut column = ColumnBuilder::new(kind);
    for (row, time) in times.enumerate() {
        column.push(time.map_or(Ok(Value::Null), convert).map_err(|reason| Misfit { row, reason })?);
    }
    Ok(column.finish())
}

/// A UUID as it is written everywhere: in small hexadecimal digits, with four hyphens.
fn uuid(bytes: &[u8]) -> String {
    let number = u128::from_be_bytes(bytes.try_into().expect("a UUID has sixteen bytes"));
    let mut text = format!("{number:032x}");
    [20, 16, 12, 8].into_iter().for_each(|at| text.insert(at, '-'));
    text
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

/// Reads strings as a CSV file's fields would be read.
fn parse_strings(
    strings: impl Iterator<Item = Option<impl AsRef<str>>>,
    kind: Kind,
) -> Result<Column, Misfit> {
    let mut column = ColumnBuilder::new(kind);
    for (row, text) in strings.enumerate() {
        let text = text.as_ref().map_or("", AsRef::as_ref);
        let wanted = || match kind {
            Kind::Date | Kind::Timestamp => format!("a {kind} that starts with its year"),
            _ => format!("of kind {kind}"),
        };
        let misfit = || Misfit { row, reason: format!("is '{text:.60}', which is not {}", wanted()) };
        let value: Value = value::parse(text.as_bytes(), kind).ok_or_else(misfit)?;
        column.push(value);
    }
    Ok(column.finish())
}

fn unreadable(array: &dyn Array, kind: impl Display) -> Misfit {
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
