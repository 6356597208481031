//! A Delta partition's time that has no zone.
//!
//! Spark writes it in its session's zone, and records that nowhere. Other writers use UTC.

use std::collections::BTreeMap;

use phantom_format::columns::{Kind, time};
use phantom_lake::DataFile;

use crate::Error;
use crate::parquet::Described;

/// No zone is further from UTC.
const FURTHEST_ZONE: i64 = 18 * time::DAY / 24;

/// What a log says for certain of a file's rows, in the form of a [`DataFile`].
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Known {
    pub partition: BTreeMap<String, Option<String>>,
    pub bounds: BTreeMap<String, [String; 2]>,
}

/// What holds of a `file` whoever wrote it. A column that has one of the chosen `types` is in UTC.
pub fn in_any_zone(file: &DataFile, types: &BTreeMap<String, Kind>) -> Known {
    let mut known = Known { partition: file.partition.clone(), bounds: file.bounds.clone() };
    for name in file.local_times.iter().filter(|&name| !types.contains_key(name)) {
        if let Some(at) = known.partition.remove(name).and_then(|text| time::parse_year_first(&text?)) {
            let bounds = [at - FURTHEST_ZONE, at + FURTHEST_ZONE].map(time::format_timestamp);
            known.bounds.insert(name.clone(), bounds);
        }
    }
    known
}

/// Fails if Spark wrote a `file` that is `listed` with such a time in a column that `must_be_exact`.
pub fn refuse(
    file: &Described,
    listed: &DataFile,
    must_be_exact: impl Fn(&str) -> bool,
) -> Result<(), Error> {
    let Some(name) = listed.local_times.iter().find(|name| file.is_by_spark && must_be_exact(name)) else {
        return Ok(());
    };
    let reason = format!(
        "its table's log gives `{name:.200}` in the zone of the Spark session that wrote it, and does not say which that was; \
         if it was UTC, pass --type {name:.200}=timestamp, and if not, write the table again in that zone with \
         spark.databricks.delta.write.utcTimestampPartitionValues set"
    );
    Err(Error::at(&file.survey.file, reason))
}
