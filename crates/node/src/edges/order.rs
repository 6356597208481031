//! The order of an answer of one page, which does not show where it was read.

use std::cmp::Ordering;

use phantom_format::columns::{Column, Value};
use phantom_layout::Timelines;
use phantom_protocol::EdgeQuery;

/// Compares two rows of the query's `columns`: by time, with the latest first if those were asked for, and then by each column in turn.
pub fn comparison<'a>(query: &EdgeQuery, columns: &'a [Column]) -> impl Fn(&u32, &u32) -> Ordering + use<'a> {
    let time = query.latest.map_or(Timelines::time_among(&query.snapshot.edge_fields), |latest| latest.time);
    let time = query.columns.iter().position(|&field| Some(field) == time.map(|time| time + 2));
    let is_latest_first = query.latest.is_some();
    move |&one, &other| {
        let compare =
            |column: &Column, is_reversed: bool| match [one, other].map(|row| column.get(row as usize)) {
                [Value::Int(one), Value::Int(other)] if is_reversed => other.cmp(&one),
                [Value::Int(one), Value::Int(other)] => one.cmp(&other),
                [Value::Float(one), Value::Float(other)] => one.total_cmp(&other),
                [Value::String(one), Value::String(other)] => one.cmp(other),
                [one, other] => (one == Value::Null).cmp(&(other == Value::Null)),
            };
        let by_time = time.map(|at| compare(&columns[at], is_latest_first));
        let mut outcomes = by_time.into_iter().chain(columns.iter().map(|column| compare(column, false)));
        outcomes.find(|outcome| outcome.is_ne()).unwrap_or(Ordering::Equal)
    }
}

/// The same rows, in that order.
pub fn in_order(query: &EdgeQuery, columns: &[Column]) -> Vec<Column> {
    let mut rows = Vec::from_iter(0..columns[0].len() as u32);
    rows.sort_by(comparison(query, columns));
    let rows = rows.into();
    columns.iter().map(|column| column.take_rows(&rows)).collect()
}
