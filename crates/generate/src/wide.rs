//! The further columns of a wide vertex table, which bring it to 96 properties and about 1 kB a vertex.
//!
//! They are the ordinary stuff of an account table, and no generated job names them.

use std::fmt::Write;
use std::ops::Range;

use phantom_format::columns::{Column, ColumnBuilder, Field, Kind, Value};

use crate::random::{Random, Stream};

const COLUMNS: usize = 89;

/// Each is named after its sort, and numbered.
#[derive(Clone, Copy, Debug)]
enum Sort {
    Count,
    Amount,
    Status,
    Name,
    Date,
    Score,
    Reference,
    Flag,
    Time,
    Address,
}

const SORTS: [(Sort, Kind); 10] = [
    (Sort::Count, Kind::Int),
    (Sort::Amount, Kind::Float),
    (Sort::Status, Kind::Text),
    (Sort::Name, Kind::Text),
    (Sort::Date, Kind::Date),
    (Sort::Score, Kind::Float),
    (Sort::Reference, Kind::Text),
    (Sort::Flag, Kind::Bool),
    (Sort::Time, Kind::Timestamp),
    (Sort::Address, Kind::Text),
];

const STATUSES: [(&str, u64); 5] =
    [("active", 70), ("dormant", 15), ("pending", 8), ("closed", 5), ("held", 2)];

fn sorts() -> impl Iterator<Item = (usize, (Sort, Kind))> {
    SORTS.into_iter().cycle().take(COLUMNS).enumerate()
}

pub fn fields() -> impl Iterator<Item = Field> {
    sorts().map(|(number, (sort, kind))| {
        Field::new(format!("{sort:?}_{}", number / SORTS.len()).to_lowercase(), kind)
    })
}

/// One column for each of [`fields`], with a row for each of the numbered `vertices`. A tenth of the values are NULL.
pub fn columns(seed: u64, vertices: Range<u64>) -> impl Iterator<Item = Column> {
    sorts().map(move |(number, (sort, kind))| {
        let mut column = ColumnBuilder::new(kind);
        let mut text = String::new();
        for vertex in vertices.clone() {
            let mut random = Random::new(seed, Stream::Wide, vertex * COLUMNS as u64 + number as u64);
            column.push(if random.percent(10) { Value::Null } else { draw(sort, &mut random, &mut text) });
        }
        column.finish()
    })
}

fn draw<'t>(sort: Sort, random: &mut Random, text: &'t mut String) -> Value<'t> {
    text.clear();
    let written = match sort {
        Sort::Count => return Value::Int(random.low(500) as i64),
        Sort::Amount => return Value::Float(random.low(1_000_000) as f64 / 100.0),
        Sort::Date => return Value::Int(random.between(16_000, 20_500) as i64),
        Sort::Score => return Value::Float(random.unit()),
        Sort::Flag => return Value::Int(random.percent(20).into()),
        Sort::Time => return Value::Int(random.between(1_600_000_000, 1_770_000_000) as i64 * 1_000_000),
        Sort::Status => text.write_str(random.weighted(&STATUSES)),
        Sort::Name => text.write_str(&word(random.low(50_000))),
        Sort::Reference => write!(text, "{:010X}", random.below(1 << 40)),
        Sort::Address => write!(text, "{} {} St", 1 + random.low(300), word(random.low(5_000))),
    };
    written.expect("a string takes any text");
    Value::String(text.as_bytes())
}

/// The word with this number, of one syllable for each of its digits in base 60.
fn word(number: u64) -> String {
    let digits =
        std::iter::successors(Some(number as usize + 60), |rest| Some(rest / 60).filter(|&rest| rest > 0));
    digits.flat_map(|rest| [b"bdfgklmnprst"[rest % 12], b"aeiou"[rest / 12 % 5]]).map(char::from).collect()
}
