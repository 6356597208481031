//! A column of the vertex table, at four bytes a vertex and each distinct value once.

use anyhow::{Result, ensure};
use foldhash::HashMap;
use phantom_format::columns::{Field, Kind};

use crate::numbering::Vertex;
use crate::value::Value;

/// One value for each vertex.
pub(crate) struct Property {
    values: Vec<Value>,
    /// For each vertex, the place of its value among those.
    places: Vec<u32>,
    /// Any value of its type, even if it has none.
    example: Value,
    /// That of its field, if it is an edge column that was read from one.
    kind: Option<Kind>,
    /// Whether it is a `char(n)`.
    pub is_padded: bool,
    /// Whether it has integers that their files declare as decimals.
    pub is_whole_decimal: bool,
    /// Whether it has the floats of decimals that were read from text.
    pub is_from_text: bool,
}

impl Property {
    pub fn of_each(values: Vec<Value>) -> Self {
        let example = values.iter().find(|&value| *value != Value::Null).cloned().unwrap_or(Value::Null);
        Self {
            places: (0..values.len() as u32).collect(),
            values,
            example,
            kind: None,
            is_padded: false,
            is_whole_decimal: false,
            is_from_text: false,
        }
    }

    /// The same, with the type of a field, of which this is a value.
    pub fn like(self, example: Value, field: &Field) -> Self {
        Self {
            example,
            kind: Some(field.kind).filter(|_| !field.is_untyped),
            is_padded: field.is_padded,
            is_whole_decimal: field.places == Some(0),
            is_from_text: field.places.is_some(),
            ..self
        }
    }

    /// What its times are, if it can hold any.
    pub fn time_kind(&self) -> Result<Kind> {
        let kind = self.kind.unwrap_or(Kind::Int);
        ensure!(matches!(kind, Kind::Int | Kind::Date | Kind::Timestamp), "{kind} is no time");
        Ok(kind)
    }

    pub fn example(&self) -> &Value {
        &self.example
    }

    pub fn of(&self, vertex: Vertex) -> &Value {
        &self.values[self.places[vertex] as usize]
    }
}

/// A property that is being read. Its values are all of one kind, or NULL.
pub(crate) struct PropertyBuilder {
    property: Property,
    places: HashMap<Bits, u32>,
}

/// What tells two values of one kind apart. Unlike a float, it always equals itself.
#[derive(PartialEq, Eq, Hash)]
enum Bits {
    Number(u64),
    Text(Box<[u8]>),
}

impl PropertyBuilder {
    /// Every vertex's value is NULL until it is set.
    pub fn new(vertices: usize, example: Value, field: &Field) -> Self {
        Self {
            property: Property {
                values: vec![Value::Null],
                places: vec![0; vertices],
                example,
                kind: None,
                is_padded: field.is_padded,
                is_whole_decimal: field.places == Some(0),
                is_from_text: field.places.is_some(),
            },
            places: HashMap::default(),
        }
    }

    /// Gives a vertex its value, which it must not have yet.
    pub fn set(&mut self, vertex: Vertex, value: Value) {
        let bits = match &value {
            Value::Null => return,
            Value::Bool(truth) => Bits::Number(u64::from(*truth)),
            Value::Int(number) | Value::Date(number) | Value::Time(number) => Bits::Number(*number as u64),
            Value::Float(number) => Bits::Number(number.to_bits()),
            Value::Float32(number) => Bits::Number(number.to_bits().into()),
            Value::Text(bytes) => Bits::Text(bytes.clone()),
            Value::Decimal(..) | Value::Exact(..) | Value::Instant(..) | Value::Overflow => {
                unreachable!("only a filter makes these")
            }
        };
        let Property { values, places, .. } = &mut self.property;
        places[vertex] = *self.places.entry(bits).or_insert_with(|| {
            values.push(value);
            values.len() as u32 - 1
        });
    }

    pub fn finish(self) -> Property {
        self.property
    }
}
