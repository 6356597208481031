//! The order of rows of edges, on which nodes and clients must agree.

use std::cmp::Ordering;

use super::{Column, Value};

/// By the column at the position `time`, if there is one, and then by each column in turn. NULLs come last.
#[derive(Clone, Copy, Debug)]
pub struct TimeOrder {
    /// The position of the time.
    pub time: Option<usize>,
    /// Whether the times fall.
    pub is_latest_first: bool,
}

impl TimeOrder {
    /// Compares two rows of some `columns`.
    pub fn comparison(self, columns: &[Column]) -> impl Fn(&u32, &u32) -> Ordering + use<'_> {
        let Self { time, is_latest_first } = self;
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

    /// The same rows, in this order.
    pub fn sort(self, columns: &[Column]) -> Vec<Column> {
        let mut rows = Vec::from_iter(0..columns[0].len() as u32);
        rows.sort_by(self.comparison(columns));
        let rows = rows.into();
        columns.iter().map(|column| column.take_rows(&rows)).collect()
    }
}
