//! Times that end in the name of a zone, such as `Europe/Berlin`.
//!
//! Only names with an area count. An abbreviation such as `CST` stands for several zones.

use chrono::{DateTime, TimeZone};
use chrono_tz::Tz;

/// Microseconds since 1970-01-01 00:00 UTC of `TIME Area/City`, as Trino writes it, or of `TIME[Area/City]`, as Java does.
/// `parse` reads the time. One that the zone's clocks skip or show twice has no value, unless it has an offset too.
pub(super) fn parse_named(text: &str, parse: impl Fn(&str) -> Option<i64>) -> Option<i64> {
    let (time, name) = match text.strip_suffix(']') {
        Some(text) => text.rsplit_once('[')?,
        None => text.rsplit_once(' ')?,
    };
    let micros = parse(time)?;
    let zone: Tz = name.parse().ok()?;
    let (_, clock) = time.split_once([' ', 'T'])?;
    if clock.contains(['Z', '+', '-', ' ']) {
        return Some(micros);
    }
    let local = DateTime::from_timestamp_micros(micros).filter(|_| name.contains('/'))?.naive_utc();
    Some(zone.from_local_datetime(&local).single()?.timestamp_micros())
}
