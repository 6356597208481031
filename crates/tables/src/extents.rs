//! Between which values some rows lie in the columns of `--edge-where`. That tells whether another filter would keep the
//! same rows, without reading them again.

use std::collections::BTreeMap;

use phantom_format::columns::{Column, Field, Kind, Value};
use serde::{Deserialize, Serialize};

/// Extents are in the catalogue, so they are of no more columns than this, and of no longer text.
const MOST_COLUMNS: usize = 8;
const MOST_TEXT_BYTES: usize = 64;

/// By column. Nothing is known of a column that it lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extents(BTreeMap<String, Extent>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Extent {
    /// The least and the greatest of some integers, dates or times.
    Between(Kind, i64, i64),
    /// The same text in every row.
    Always(String),
    /// Anything else, and any column with a NULL.
    Any,
}

impl Extent {
    /// That of a column with at least one row.
    fn of(column: &Column) -> Self {
        fn between(kind: Kind, values: &[impl Copy + Into<i64>]) -> Extent {
            let values = values.iter().map(|&value| value.into());
            let (least, most) =
                values.fold((i64::MAX, i64::MIN), |(least, most), it| (least.min(it), most.max(it)));
            Extent::Between(kind, least, most)
        }
        match column {
            _ if column.null_count() > 0 => Self::Any,
            Column::Int(values) => between(Kind::Int, values.values()),
            Column::Date(values) => between(Kind::Date, values.values()),
            Column::Timestamp(values) => between(Kind::Timestamp, values.values()),
            Column::Text(texts) if texts.value(0).len() <= MOST_TEXT_BYTES => {
                let first = texts.value(0);
                if texts.iter().all(|text| text == Some(first)) {
                    Self::Always(first.into())
                } else {
                    Self::Any
                }
            }
            _ => Self::Any,
        }
    }

    fn widen(&mut self, other: &Self) {
        match (&mut *self, other) {
            (Self::Between(_, least, most), &Self::Between(_, other_least, other_most)) => {
                *least = other_least.min(*least);
                *most = other_most.max(*most);
            }
            (own, _) if own == other => {}
            _ => *self = Self::Any,
        }
    }
}

impl Extents {
    /// Those of some named columns, which have at least one row.
    pub(crate) fn of<'a>(columns: impl Iterator<Item = (&'a str, &'a Column)>) -> Self {
        let columns = columns.filter(|(name, _)| name.len() <= MOST_TEXT_BYTES).take(MOST_COLUMNS);
        Self(columns.map(|(name, column)| (name.to_owned(), Extent::of(column))).collect())
    }

    /// Takes in those of further rows, in the same columns. Either may be of no rows at all.
    pub fn widen(&mut self, other: Self) {
        for (name, extent) in other.0 {
            self.0.entry(name).and_modify(|own| own.widen(&extent)).or_insert(extent);
        }
    }

    /// A column's least and greatest value, if they are known and it is still read as the same kind.
    pub(crate) fn extremes(&self, field: &Field) -> Option<Column> {
        let extremes = match self.0.get(&field.name)? {
            &Extent::Between(kind, least, most) => Column::from_values(kind, [least, most].map(Value::Int)),
            Extent::Always(text) => Column::texts([text, text]),
            Extent::Any => return None,
        };
        (extremes.kind() == field.kind).then_some(extremes)
    }
}
