//! The vertex table, which every model shares so that one kind of night suits them all.
//!
//! | column | values |
//! |---|---|
//! | `risk` | 0 to 1, mostly low: 29% are at least 0.5 and 5% at least 0.9, as are all members of rings |
//! | `country` | one of twelve, unevenly. In the payments graph nearly all of a region share one |
//! | `kind` | `merchant` (one in 16, the busiest), `business` (one in 16) or `personal` |
//! | `age_days` | 0 to 3649, evenly |
//! | `balance` | 0 to 50,000, mostly low; NULL for 3% |
//! | `verified` | true for 85% |
//! | `flagged` | true for one in 500, and for one member of each ring |
//! | `padding` | random bytes, standing for all the properties that no job reads |

use phantom_format::columns::{Column, ColumnBuilder, Field, Kind, Value};

use crate::Spec;
use crate::graph::{Graph, Shape};
use crate::payments::MERCHANT_ONE_IN;
use crate::random::{Random, Stream};

pub const COUNTRIES: [(&str, u64); 12] = [
    ("US", 28),
    ("GB", 16),
    ("DE", 13),
    ("FR", 10),
    ("BR", 8),
    ("IN", 7),
    ("ES", 5),
    ("NL", 4),
    ("PL", 3),
    ("MX", 3),
    ("NG", 2),
    ("SG", 1),
];

const FIELDS: [(&str, Kind); 7] = [
    ("risk", Kind::Float),
    ("country", Kind::Text),
    ("kind", Kind::Text),
    ("age_days", Kind::Int),
    ("balance", Kind::Float),
    ("verified", Kind::Bool),
    ("flagged", Kind::Bool),
];

pub fn fields(spec: &Spec) -> Vec<Field> {
    let padding = (spec.pad_bytes > 0).then_some(("padding", Kind::Bytes));
    FIELDS.into_iter().chain(padding).map(|(name, kind)| Field::new(name, kind)).collect()
}

/// One column for each of [`fields`], with a row for each of the numbered `vertices`.
pub fn columns(graph: &Graph, vertices: impl Iterator<Item = u64>) -> Vec<Column> {
    let mut columns: Vec<_> =
        fields(&graph.spec).iter().map(|field| ColumnBuilder::new(field.kind)).collect();
    let pad_bytes = graph.spec.pad_bytes as usize;
    let mut padding = vec![[0; 8]; pad_bytes.div_ceil(8)];
    for vertex in vertices {
        columns.iter_mut().zip(row(graph, vertex)).for_each(|(column, value)| column.push(value));
        if let Some(column) = columns.get_mut(FIELDS.len()) {
            let mut random = Random::new(graph.spec.seed, Stream::Padding, vertex);
            padding.fill_with(|| random.bits().to_le_bytes());
            column.push(Value::String(&padding.as_flattened()[..pad_bytes]));
        }
    }
    columns.iter_mut().map(ColumnBuilder::finish).collect()
}

fn row(graph: &Graph, vertex: u64) -> [Value<'static>; FIELDS.len()] {
    let seed = graph.spec.seed;
    let (vertex, vertices, rough) = match &graph.shape {
        Shape::Lifted(sheets) => (sheets.original_of(vertex), sheets.base_vertices, Some(&sheets.base)),
        Shape::Rough(rough) => (vertex, graph.vertices, Some(rough)),
        _ => (vertex, graph.vertices, None),
    };
    let (vertex, payments) = match (&graph.shape, rough) {
        (Shape::Payments(payments), _) => (vertex, Some(payments)),
        (_, Some(rough)) if rough.is_in_core(vertex) => (vertex, Some(&rough.core)),
        (_, Some(rough)) => (rough.takes_properties_from(vertex), None),
        _ => (vertex, None),
    };
    let region = payments.map(|payments| payments.region(vertex));
    let place_in_ring = payments.and_then(|payments| payments.place_in_ring(vertex));
    let mut random = Random::new(seed, Stream::Vertex, vertex);
    let risk = if place_in_ring.is_some() { random.between(9_000, 9_999) } else { random.low(10_000) };
    let country = match region {
        Some(region) if random.percent(93) => Random::new(seed, Stream::Region, region).weighted(&COUNTRIES),
        _ => random.weighted(&COUNTRIES),
    };
    let kind = match vertex / (vertices / MERCHANT_ONE_IN) {
        0 => "merchant",
        1 => "business",
        _ => "personal",
    };
    let most_cents = random.low(5_000_000);
    let balance = Value::Float(random.low(most_cents) as f64 / 100.0);
    [
        Value::Float(risk as f64 / 10_000.0),
        Value::String(country.as_bytes()),
        Value::String(kind.as_bytes()),
        Value::Int(random.below(3650) as i64),
        if random.percent(3) { Value::Null } else { balance },
        Value::Int(random.percent(85).into()),
        Value::Int((random.below(500) == 0 || place_in_ring == Some(0)).into()),
    ]
}
