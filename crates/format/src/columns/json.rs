//! A column's values as JSON, with nothing lost.
//!
//! Dates are days and timestamps are microseconds since 1970, bytes are hexadecimal, and the floats that JSON lacks are
//! the strings `NaN`, `inf` and `-inf`.

use serde_json::Value as Json;

use crate::columns::{Column, ColumnBuilder, Kind, Value};

impl Column {
    /// Each row's value.
    pub fn to_json(&self) -> Vec<Json> {
        let convert = |value| match (value, self.kind()) {
            (Value::Null, _) => Json::Null,
            (Value::Int(bit), Kind::Bool) => (bit != 0).into(),
            (Value::Int(number), _) => number.into(),
            (Value::Float(number), _) if number.is_finite() => number.into(),
            (Value::Float(number), _) => number.to_string().into(),
            (Value::String(bytes), Kind::Bytes) => {
                bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>().into()
            }
            (Value::String(text), _) => String::from_utf8_lossy(text).into(),
        };
        self.iter().map(convert).collect()
    }

    /// The inverse of [`to_json`](Self::to_json). It gives nothing if a value does not suit `kind`.
    pub fn from_json(kind: Kind, values: &[Json]) -> Option<Self> {
        let mut column = ColumnBuilder::new(kind);
        for value in values {
            match (value, kind) {
                (Json::Null, _) => column.push(Value::Null),
                (_, Kind::Bool) => column.push(Value::Int(value.as_bool()?.into())),
                (_, Kind::Int | Kind::Date | Kind::Timestamp) => column.push(Value::Int(value.as_i64()?)),
                (Json::String(text), Kind::Float) => column.push(Value::Float(text.parse().ok()?)),
                (_, Kind::Float) => column.push(Value::Float(value.as_f64()?)),
                (_, Kind::Text) => column.push(Value::String(value.as_str()?.as_bytes())),
                (_, Kind::Bytes) => column.push(Value::String(&from_hex(value.as_str()?)?)),
            }
        }
        Some(column.finish())
    }
}

fn from_hex(text: &str) -> Option<Vec<u8>> {
    (0..text.len()).step_by(2).map(|at| u8::from_str_radix(text.get(at..at + 2)?, 16).ok()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kind_of_value_survives_the_text_of_json() {
        let floats = [0.1, -0.0, 5e-324, f64::NAN, f64::NEG_INFINITY].map(Value::Float).to_vec();
        for (kind, values) in [
            (Kind::Bool, vec![Value::Int(1)]),
            (Kind::Int, vec![Value::Int(i64::MIN)]),
            (Kind::Float, floats),
            (Kind::Text, vec![Value::String("\"é".as_bytes())]),
            (Kind::Bytes, vec![Value::String(&[0, 255]), Value::String(&[])]),
            (Kind::Date, vec![Value::Int(-1)]),
            (Kind::Timestamp, vec![Value::Int(i64::MAX)]),
        ] {
            let column = Column::from_values(kind, values.into_iter().chain([Value::Null]));
            let text = serde_json::to_string(&column.to_json()).unwrap();
            let read = Column::from_json(kind, &serde_json::from_str::<Vec<Json>>(&text).unwrap()).unwrap();
            assert_eq!(read.encode(), column.encode(), "{text}");
        }
    }
}
