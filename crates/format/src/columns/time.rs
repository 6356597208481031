//! Dates and timestamps as text, through `chrono`.
//!
//! Files and filters use ISO 8601, and leave out parts that RFC 3339 requires. Those parts are filled in here, and
//! chrono's RFC 3339 parser, which is several times as fast as its general one, does the rest.

use arrayvec::ArrayString;
use chrono::{DateTime, NaiveDate, NaiveDateTime};

/// Microseconds in a day.
pub const DAY: i64 = 86_400_000_000;

/// The length of `YYYY-MM-DD`.
const DATE_LENGTH: usize = 10;
/// The length of `hh:mm`.
const MINUTES_LENGTH: usize = 5;
/// This leaves room for a fraction of 38 digits.
const LONGEST_TIMESTAMP: usize = 64;

/// Days since 1970-01-01 of `YYYY-MM-DD`.
pub fn parse_date(text: &str) -> Option<i64> {
    if text.len() != DATE_LENGTH {
        return None;
    }
    parse_timestamp(text).map(|micros| micros / DAY)
}

/// Microseconds since 1970-01-01 00:00 UTC of `YYYY-MM-DD[ hh:mm[:ss[.fraction]]][Z|±hh[[:]mm]]`, where a
/// `T` may stand for the space. The zone may follow a space, and may be `UTC` or a name such as `Europe/Berlin`. A time
/// without one is UTC. `AM` or `PM` may come before it.
pub fn parse_timestamp(text: &str) -> Option<i64> {
    let unnamed = |text: &str| parse_usual(text.as_bytes()).or_else(|| parse_completed(text));
    let parse = |text: &str| unnamed(text).or_else(|| super::zones::parse_named(text, unnamed));
    parse(text).or_else(|| parse(&on_whole_clock(text)?))
}

/// `2026-01-31 9:30 PM` as `2026-01-31 21:30`. Java and browsers put a narrow space before the `PM`.
fn on_whole_clock(text: &str) -> Option<String> {
    let (date, time) = text.split_at_checked(DATE_LENGTH + 1).filter(|_| text.as_bytes()[4] == b'-')?;
    let (hours, rest) =
        time.split_once(':').filter(|(hours, _)| hours.starts_with(|it: char| it.is_ascii_digit()))?;
    let (clock, rest) = rest.split_at(rest.find(|it: char| !it.is_ascii_digit() && !":.".contains(it))?);
    let (half, zone) = rest.trim_start_matches([' ', '\u{202f}']).split_at_checked(2)?;
    let half = ["AM", "PM"].iter().position(|it| it.eq_ignore_ascii_case(half))?;
    let hours = hours.parse().ok().filter(|hours: &usize| (1..=12).contains(hours))?;
    Some(format!("{date}{:02}:{clock}{zone}", hours % 12 + 12 * half))
}

/// Whether a text that [is a time](parse_timestamp) says which zone its clock is in, unless it has no clock.
pub fn has_zone(text: &str) -> Option<bool> {
    let (_, clock) = text.split_once(':')?;
    Some(clock.contains(['Z', '+', '-', '/']) || clock.ends_with("UTC"))
}

/// Nearly every time in a file is `YYYY-MM-DD`, perhaps with ` hh:mm:ss`, and needs no parser to find its parts.
#[inline]
fn parse_usual(text: &[u8]) -> Option<i64> {
    let number = |digits: &[u8]| {
        digits
            .iter()
            .try_fold(0, |sum, digit| digit.is_ascii_digit().then(|| sum * 10 + u32::from(digit - b'0')))
    };
    let (date @ [_, _, _, _, b'-', _, _, b'-', _, _], clock) = text.split_first_chunk::<DATE_LENGTH>()?
    else {
        return None;
    };
    let [hours, minutes, seconds] = match clock {
        [] => [0; 3],
        [b' ' | b'T', _, _, b':', _, _, b':', _, _] => {
            [number(&clock[1..3])?, number(&clock[4..6])?, number(&clock[7..])?]
        }
        _ => return None,
    };
    let date =
        NaiveDate::from_ymd_opt(number(&date[..4])? as i32, number(&date[5..7])?, number(&date[8..])?)?;
    Some(date.and_hms_opt(hours, minutes, seconds)?.and_utc().timestamp_micros())
}

fn parse_completed(text: &str) -> Option<i64> {
    let (date, rest) =
        text.split_at_checked(DATE_LENGTH).filter(|_| text.as_bytes().get(4) == Some(&b'-'))?;
    let time = if rest.is_empty() { "00:00" } else { rest.strip_prefix([' ', 'T'])? };
    let zone_start = time.bytes().position(|byte| matches!(byte, b'Z' | b'+' | b'-' | b' '));
    let (clock, zone) = time.split_at(zone_start.unwrap_or(time.len()));
    let seconds = if clock.len() == MINUTES_LENGTH { ":00" } else { "" };
    let zone = zone.strip_prefix(' ').unwrap_or(zone);
    let zone = match zone.len() {
        _ if zone == "UTC" => ["Z", "", ""],
        0 => ["Z", "", ""],
        3 => [zone, ":00", ""],
        5 => [zone.get(..3)?, ":", zone.get(3..)?],
        _ => [zone, "", ""],
    };
    let mut complete = ArrayString::<LONGEST_TIMESTAMP>::new();
    for part in [date, "T", clock, seconds, zone[0], zone[1], zone[2]] {
        complete.try_push_str(part).ok()?;
    }
    Some(DateTime::parse_from_rfc3339(&complete).ok()?.timestamp_micros())
}

/// As [`parse_timestamp`], and also for dates such as `2022/9/1 0:20`, which cannot be misread since the year is first.
pub fn parse_year_first(text: &str) -> Option<i64> {
    parse_timestamp(text).or_else(|| {
        let (date, time) = text.split_once([' ', 'T']).unwrap_or((text, "00:00"));
        let parts: Vec<_> = date.splitn(3, ['-', '/', '.']).collect();
        let [year, month, day] = parts[..] else { return None };
        if month.is_empty() || day.is_empty() {
            return None;
        }
        let (hours, rest) = time.split_once(':').filter(|(hours, _)| !hours.is_empty())?;
        parse_timestamp(&format!("{year}-{month:0>2}-{day:0>2} {hours:0>2}:{rest}"))
    })
}

/// Microseconds since 1970 of ISO 8601's basic form, `YYYYMMDD[[T]hhmmss[Z]]`. Only a column that is known to hold times is read so.
pub fn parse_basic(text: &str) -> Option<i64> {
    let (date, time) = text.split_at_checked(8)?;
    let clock = time.strip_prefix('T').unwrap_or(time);
    let clock = if time.is_empty() { "000000" } else { clock.strip_suffix('Z').unwrap_or(clock) };
    let [y1, y2, y3, y4, m1, m2, d1, d2] = date.as_bytes().try_into().ok()?;
    let [h1, h2, n1, n2, s1, s2] = clock.as_bytes().try_into().ok()?;
    parse_usual(&[y1, y2, y3, y4, b'-', m1, m2, b'-', d1, d2, b' ', h1, h2, b':', n1, n2, b':', s1, s2])
}

/// As [`parse_timestamp`], and also for any year that is [printed](format_timestamp), such as `-0044` or `+10000`.
pub fn parse_printed(text: &str) -> Option<i64> {
    let time = || NaiveDateTime::parse_from_str(text, "%Y-%m-%d %H:%M:%S%.f").ok();
    let midnight = || Some(text.parse::<NaiveDate>().ok()?.into());
    match text.starts_with(['-', '+']) {
        true => Some(time().or_else(midnight)?.and_utc().timestamp_micros()),
        false => parse_timestamp(text),
    }
}

/// The first and the last day of the calendar. DuckDB's infinite dates and times lie beyond them.
pub const CALENDAR: [i64; 2] = [NaiveDate::MIN.to_epoch_days() as i64, NaiveDate::MAX.to_epoch_days() as i64];

/// Whether the time `text` lies between two microseconds. It is then parsed as the earlier one.
pub fn is_finer_than_micros(text: &str) -> bool {
    let fraction = text.split_once(':').and_then(|(_, clock)| clock.split_once('.'));
    let digits = fraction.map_or("", |(_, rest)| rest).bytes().take_while(u8::is_ascii_digit);
    digits.skip(6).any(|digit| digit != b'0')
}

/// `days` since 1970-01-01 as `YYYY-MM-DD`, or as the number if it is beyond the calendar.
pub fn format_date(days: i64) -> String {
    let date = i32::try_from(days).ok().and_then(NaiveDate::from_epoch_days);
    date.map_or_else(|| beyond(days, i32::MAX.into()), |date| date.to_string())
}

/// `micros` since 1970-01-01 00:00 UTC as `YYYY-MM-DD hh:mm:ss[.ffffff]`, or as the number if it is beyond the calendar.
pub fn format_timestamp(micros: i64) -> String {
    let pattern = if micros % 1_000_000 == 0 { "%Y-%m-%d %H:%M:%S" } else { "%Y-%m-%d %H:%M:%S%.6f" };
    DateTime::from_timestamp_micros(micros)
        .map_or_else(|| beyond(micros, i64::MAX), |time| time.format(pattern).to_string())
}

/// A `number` that is beyond the calendar. The `greatest` stands for infinity in DuckDB and Postgres.
fn beyond(number: i64, greatest: i64) -> String {
    match number {
        _ if number == greatest => "infinity".into(),
        _ if number == -greatest => "-infinity".into(),
        _ => number.to_string(),
    }
}
