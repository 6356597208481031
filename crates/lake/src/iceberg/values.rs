//! Iceberg's types, and the values of its partitions as text.

use iceberg::spec::{self, Literal, PrimitiveLiteral, PrimitiveType, Transform};
use phantom_format::columns::{Kind, time};
use serde_json::Value;

use crate::Type;

const HOUR: i64 = time::DAY / 24;

pub fn type_of(declared: &spec::Type) -> Type {
    use PrimitiveType::*;
    Type::Plain(match declared.as_primitive_type() {
        Some(Boolean) => Kind::Bool,
        Some(Int | Long) => Kind::Int,
        Some(Decimal { scale: 0, .. }) => return Type::WholeDecimal,
        Some(Decimal { precision, scale }) => return Type::Decimal([*precision as u8, *scale as u8]),
        Some(Float) => return Type::Float32,
        Some(Double) => Kind::Float,
        Some(String) => Kind::Text,
        Some(Uuid) => return Type::Uuid,
        Some(Binary | Fixed(_)) => Kind::Bytes,
        Some(Date) => Kind::Date,
        Some(Timestamp | Timestamptz | TimestampNs | TimestamptzNs) => Kind::Timestamp,
        Some(Time) | None => return Type::Unsupported,
    })
}

/// What is equal for one value of a partition, before and after its column was widened. Floats are compared by their bits.
pub fn promoted(value: &Literal) -> Literal {
    let bits = |float: f64| Literal::long(if float.is_nan() { f64::NAN } else { float }.to_bits() as i64);
    match value.as_primitive_literal() {
        Some(PrimitiveLiteral::Int(number)) => Literal::long(number),
        Some(PrimitiveLiteral::Float(number)) => bits(number.0.into()),
        Some(PrimitiveLiteral::Double(number)) => bits(number.0),
        _ => value.clone(),
    }
}

/// A value as a text file would have it. Bytes have no such form.
pub fn text_of(value: &Literal, declared: &spec::Type) -> Option<String> {
    match (value.as_primitive_literal()?, declared.as_primitive_type()?) {
        (PrimitiveLiteral::Binary(bytes), PrimitiveType::Uuid) => {
            let uuid = PrimitiveLiteral::UInt128(u128::from_be_bytes(bytes.try_into().ok()?));
            text_of(&Literal::Primitive(uuid), declared)
        }
        (PrimitiveLiteral::Binary(_), _) => None,
        (PrimitiveLiteral::Float(number), _) => Some(f64::from(number.0).to_string()),
        (PrimitiveLiteral::Double(number), _) => Some(number.to_string()),
        // The column has been widened since.
        (PrimitiveLiteral::Int(number), PrimitiveType::Long) => Some(number.to_string()),
        // The crate panics at such a time before 1970.
        (PrimitiveLiteral::Long(micros), PrimitiveType::Timestamptz) => Some(time::format_timestamp(micros)),
        _ => match value.clone().try_into_json(declared).ok()? {
            Value::String(text) => Some(text),
            other => Some(other.to_string()),
        },
    }
}

/// The same, or the value itself if it is bytes.
pub fn bytes_of(value: &Literal, declared: &spec::Type) -> Option<Vec<u8>> {
    match value.as_primitive_literal()? {
        PrimitiveLiteral::Binary(bytes) if type_of(declared) == Type::Plain(Kind::Bytes) => Some(bytes),
        _ => text_of(value, declared).map(String::into_bytes),
    }
}

/// The first and the last date or time in a partition, if its `transform` counts hours, days, months or years since 1970.
pub fn bounds_of(transform: Transform, value: &Literal, declared: &spec::Type) -> Option<[String; 2]> {
    let PrimitiveLiteral::Int(count) = value.as_primitive_literal()? else { return None };
    let month = |months: i64| {
        let first_day = format!("{:04}-{:02}-01", 1970 + months.div_euclid(12), 1 + months.rem_euclid(12));
        time::parse_date(&first_day)?.checked_mul(time::DAY)
    };
    let start = |count: i64| match transform {
        Transform::Hour => count.checked_mul(HOUR),
        Transform::Day => count.checked_mul(time::DAY),
        Transform::Month => month(count),
        Transform::Year => month(12 * count),
        _ => None,
    };
    // Early writers put some times before 1970 in the next partition.
    let count = i64::from(Some(count).filter(|&count| count > 0)?);
    let bounds = [start(count)?, start(count + 1)? - 1];
    match type_of(declared) {
        Type::Plain(Kind::Date) => Some(bounds.map(|micros| time::format_date(micros / time::DAY))),
        Type::Plain(Kind::Timestamp) => Some(bounds.map(time::format_timestamp)),
        _ => None,
    }
}
