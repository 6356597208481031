//! An index of evenly spaced integers, which pandas stores only as its bounds, in a note in the footer.

use phantom_format::columns::{Column, Kind};
use serde::Deserialize;

/// The key of that note.
pub const KEY: &str = "pandas";
/// A larger note describes more columns than a file may have.
const LARGEST_NOTE: usize = 32 << 20;

/// Such an index that has a name.
#[derive(Clone, Debug, Deserialize, PartialEq)]
pub struct Range {
    pub name: String,
    start: i64,
    stop: i64,
    step: i64,
}

impl Range {
    /// That in a `note`, if it fits a file of so many `rows`. A tool that rewrites a file may copy the note, though not all the rows.
    pub fn of(note: &[u8], rows: u64) -> Option<Self> {
        #[derive(Deserialize)]
        struct Note {
            index_columns: [Range; 1],
        }
        let Note { index_columns: [range] } =
            serde_json::from_slice(note.get(..note.len().min(LARGEST_NOTE))?).ok()?;
        let [start, stop, step] = [range.start, range.stop, range.step].map(i128::from);
        ((stop - start + step - step.signum()).checked_div(step)? == rows.into()).then_some(range)
    }

    /// Its values in some `rows` of the file, unless they cannot be of this `kind`.
    pub fn values(&self, rows: std::ops::Range<usize>, kind: Kind) -> Option<Column> {
        let values = rows.map(|row| self.start.wrapping_add(self.step.wrapping_mul(row as i64)));
        match kind {
            Kind::Int => Some(Column::ints(values.collect())),
            Kind::Float => Some(Column::floats(values.map(|value| value as f64).collect())),
            Kind::Text => Some(Column::Text(values.map(|value| Some(value.to_string())).collect())),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_counts_only_if_it_has_a_name_and_as_many_rows_as_its_file() {
        let note = |name: &str| {
            format!(
                r#"{{"index_columns": [{{"kind": "range", "name": {name}, "start": 9, "stop": 2, "step": -3}}]}}"#
            )
        };
        let range = Range::of(note(r#""seq""#).as_bytes(), 3).unwrap();
        assert_eq!(range.values(1..3, Kind::Int), Some(Column::ints(vec![6, 3])));
        assert_eq!(Range::of(note(r#""seq""#).as_bytes(), 2), None);
        assert_eq!(Range::of(note("null").as_bytes(), 3), None);
    }
}
