//! Dates that Spark or Hive has written in the Julian calendar.
//!
//! Before version 3, and since then on request, Spark counts the days before the Gregorian reform as the Julian
//! calendar does. Its `0001-01-01` would be read as `0000-12-30`. It also gives a time before 1900 its zone's later offset,
//! which is some minutes off. Undoing that takes the writer's own table of zones, so such values are refused and not converted.

use parquet::basic::Type;
use parquet::file::metadata::FileMetaData;
use phantom_format::columns::{Column, time};

/// 1582-10-15, in days since 1970.
const REFORM: i64 = -141_427;

/// 1900-01-01, likewise.
const FIRST_OF_ZONES: i64 = -25_567;

/// A key in the footer of each file that Spark writes.
pub const SPARK_VERSION: &str = "org.apache.spark.version";
const NAMES_OF_UTC: [&str; 6] = ["UTC", "Etc/UTC", "GMT", "Etc/GMT", "Z", "+00:00"];

/// The first day whose times are stored as they were meant in a column of this `physical` type, unless all are.
pub fn first_sound_day(file: &FileMetaData, physical: Type) -> Option<i64> {
    let (mark, gregorian_since) = match physical {
        Type::INT96 => ("org.apache.spark.legacyINT96", "3.1"),
        _ => ("org.apache.spark.legacyDateTime", "3.0"),
    };
    let value_of = |key: &str| {
        let pair = file.key_value_metadata()?.iter().find(|pair| pair.key == key)?;
        Some(pair.value.as_deref().unwrap_or_default())
    };
    let is_old = |version: &str| version.find('.') == Some(1) && version < gregorian_since;
    let is_in_utc = value_of("org.apache.spark.timeZone").is_some_and(|zone| NAMES_OF_UTC.contains(&zone));
    let is_hybrid = value_of(mark).is_some() || value_of(SPARK_VERSION).is_some_and(is_old);
    if is_hybrid {
        return Some(if is_in_utc { REFORM } else { FIRST_OF_ZONES });
    }
    // Hive has the zones' own rules, unless it is told to convert times as it did before version 3.1.
    let says = |key, value: &str| value_of(key).is_some_and(|it| it.eq_ignore_ascii_case(value));
    let has_old_zones = says("writer.zone.conversion.legacy", "true")
        && !value_of("writer.time.zone").is_some_and(|zone| NAMES_OF_UTC.contains(&zone));
    says("writer.date.proleptic", "false").then_some(if has_old_zones { FIRST_OF_ZONES } else { REFORM })
}

/// The first row of `column` that is a date before the reform, or a time before the [`first_sound_day`].
pub fn first_unsound(column: &Column, first_sound_day: i64) -> Option<usize> {
    let is_early = |at: i64| at < first_sound_day * time::DAY;
    match column {
        Column::Date(days) => days.iter().position(|day| day.is_some_and(|day| i64::from(day) < REFORM)),
        Column::Timestamp(times) => times.iter().position(|at| at.is_some_and(is_early)),
        _ => None,
    }
}
