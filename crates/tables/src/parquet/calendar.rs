//! Dates that Spark has written in the Julian calendar.
//!
//! Before version 3, and since then on request, Spark counts the days before the Gregorian reform as the Julian
//! calendar does. Its `0001-01-01` would be read as `0000-12-30`. What it did to a time also depends on its zone, so
//! such values are refused and not converted.

use parquet::basic::Type;
use parquet::file::metadata::FileMetaData;
use phantom_format::columns::{Column, time};

/// 1582-10-15, in days since 1970.
const REFORM: i64 = -141_427;

/// Whether the times in a column of this `physical` type are Julian before the reform.
pub fn is_hybrid(file: &FileMetaData, physical: Type) -> bool {
    let (mark, gregorian_since) = match physical {
        Type::INT96 => ("org.apache.spark.legacyINT96", "3.1"),
        _ => ("org.apache.spark.legacyDateTime", "3.0"),
    };
    let is_old = |version: &str| version.find('.') == Some(1) && version < gregorian_since;
    file.key_value_metadata().into_iter().flatten().any(|pair| {
        pair.key == mark
            || (pair.key == "org.apache.spark.version" && pair.value.as_deref().is_some_and(is_old))
    })
}

/// The first row of `column` that is a date or a time before the reform.
pub fn first_julian(column: &Column) -> Option<usize> {
    match column {
        Column::Date(days) => days.iter().position(|day| day.is_some_and(|day| i64::from(day) < REFORM)),
        Column::Timestamp(times) => times.iter().position(|at| at.is_some_and(|at| at < REFORM * time::DAY)),
        _ => None,
    }
}
