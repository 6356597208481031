//! Times that end in the name of a zone, such as `Europe/Berlin`.
//!
//! Only names with an area count. An abbreviation such as `CST` stands for several zones.
//! The rules are compiled in, so that all nodes have the same ones.

use jiff::Timestamp;
use jiff::tz::{AmbiguousOffset, Offset, TimeZoneDatabase};

/// Microseconds since 1970-01-01 00:00 UTC of `TIME Area/City`, as Trino writes it, or of `TIME[Area/City]`, as Java does.
/// `parse` reads the time. One that the zone's clocks skip or show twice has no value, unless it has an offset too.
pub(super) fn parse_named(text: &str, parse: impl Fn(&str) -> Option<i64>) -> Option<i64> {
    let (time, name) = match text.strip_suffix(']') {
        Some(text) => text.rsplit_once('[')?,
        None => text.rsplit_once(' ')?,
    };
    let micros = parse(time)?;
    let zone = TimeZoneDatabase::bundled().get(name).ok().filter(|zone| zone.iana_name() == Some(name))?;
    let (_, clock) = time.split_once([' ', 'T'])?;
    if clock.contains(['Z', '+', '-', ' ']) {
        return Some(micros);
    }
    // The placeholder 9999-12-31 is just beyond the library's last instant, and has that one's offset.
    let local = Offset::UTC
        .to_datetime(Timestamp::from_microsecond(micros.min(Timestamp::MAX.as_microsecond())).ok()?);
    match zone.to_ambiguous_timestamp(local).offset() {
        AmbiguousOffset::Unambiguous { offset } if name.contains('/') => {
            Some(micros - i64::from(offset.seconds()) * 1_000_000)
        }
        _ => None,
    }
}
