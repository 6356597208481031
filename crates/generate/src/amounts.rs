//! The `amount` and the time `ts` of each row of edges.

use std::ops::Range;

use phantom_format::columns::{Column, Field, Kind, Value};

use crate::Spec;
use crate::random::{Random, Stream};

/// The days that a graph's rows usually cover.
pub const DAYS: u64 = 30;

/// 2026-03-01, in days since 1970.
pub const FIRST_DAY: u64 = 20_513;
const SECONDS_A_DAY: u64 = 86_400;

pub fn payment_fields() -> Vec<Field> {
    vec![Field::new("amount", Kind::Float), Field::new("ts", Kind::Timestamp)]
}

/// What a row has beside its ends.
pub struct Payment {
    pub cents: u64,
    pub day: u64,
    pub second: u64,
}

/// A column of some rows for each of the [`payment_fields`]. A row is an ordinary one unless something is `planted` there.
pub fn payment_columns(
    spec: &Spec,
    days: u64,
    rows: Range<u64>,
    planted: impl Fn(u64) -> Option<Payment>,
) -> Vec<Column> {
    let cells = |row| {
        let Payment { cents, day, second } = planted(row).unwrap_or_else(|| payment(spec, days, row));
        (cents as f64 / 100.0, Value::Int(((FIRST_DAY + day) * SECONDS_A_DAY + second) as i64 * 1_000_000))
    };
    let (amounts, times): (Vec<_>, Vec<_>) = rows.map(cells).unzip();
    vec![Column::floats(amounts), Column::from_values(Kind::Timestamp, times)]
}

/// The day of a row, if the graph's rows cover so many `days`. Both count from the first night's first.
pub fn day_of(spec: &Spec, days: u64, row: u64) -> u64 {
    (u128::from(row) * u128::from(days) / u128::from(spec.edges)) as u64
}

/// The amount and the time of a row. Amounts are about log-normal.
fn payment(spec: &Spec, days: u64, row: u64) -> Payment {
    let mut random = Random::new(spec.seed, Stream::Payment, row);
    let bell = random.unit() + random.unit() + random.unit() + random.unit() - 2.0;
    let cents = libm::ceil(4000.0 * libm::exp(2.6 * bell));
    Payment { cents: cents as u64, day: day_of(spec, days, row), second: random.below(SECONDS_A_DAY) }
}
