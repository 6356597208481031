//! Dates and timestamps as ISO 8601 text.

/// Microseconds in a day.
pub const DAY: i64 = 86_400_000_000;

/// Days since 1970-01-01 of `YYYY-MM-DD`.
pub fn parse_date(text: &str) -> Option<i64> {
    let mut rest = text;
    let days = date(&mut rest)?;
    rest.is_empty().then_some(days)
}

/// Microseconds since 1970-01-01 00:00 UTC of `YYYY-MM-DD[ hh:mm[:ss[.fraction]]][Z|±hh[:mm]]`, where a
/// `T` may stand for the space. A time without a zone is UTC.
pub fn parse_timestamp(text: &str) -> Option<i64> {
    let mut rest = text;
    let rest = &mut rest;
    let mut micros = date(rest)? * DAY;
    if skip(rest, " ") || skip(rest, "T") {
        let hours = number(rest, 2, 0..=23)?;
        skip(rest, ":").then_some(())?;
        let minutes = number(rest, 2, 0..=59)?;
        let seconds = if skip(rest, ":") { number(rest, 2, 0..=59)? } else { 0 };
        micros += ((hours * 60 + minutes) * 60 + seconds) * 1_000_000 + fraction(rest)?;
        micros -= zone_minutes(rest)? * 60_000_000;
    }
    rest.is_empty().then_some(micros)
}

/// `days` since 1970-01-01 as `YYYY-MM-DD`.
pub fn format_date(days: i64) -> String {
    let days = days.clamp(i32::MIN.into(), i32::MAX.into());
    let mut year = 1970 + (days * 400).div_euclid(146_097) + 1;
    while days_before(year, 1) > days {
        year -= 1;
    }
    let month = (1..=12).rfind(|&month| days_before(year, month) <= days).unwrap_or(1);
    format!("{year:04}-{month:02}-{:02}", days - days_before(year, month) + 1)
}

/// `micros` since 1970-01-01 00:00 UTC as `YYYY-MM-DD hh:mm:ss[.ffffff]`.
pub fn format_timestamp(micros: i64) -> String {
    let (seconds, fraction) = (micros.rem_euclid(DAY) / 1_000_000, micros.rem_euclid(1_000_000));
    let date = format_date(micros.div_euclid(DAY));
    let whole = format!("{date} {:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60);
    if fraction == 0 { whole } else { format!("{whole}.{fraction:06}") }
}

/// Days from 1970-01-01 to the first of `month`, which may be 13.
fn days_before(year: i64, month: i64) -> i64 {
    // In a year that starts in March the leap day comes last, and month lengths repeat every five.
    let (year, month) = if month > 2 { (year, month - 3) } else { (year - 1, month + 9) };
    let leap_days = year.div_euclid(4) - year.div_euclid(100) + year.div_euclid(400);
    year * 365 + leap_days + (153 * month + 2) / 5 - 719_468
}

fn date(rest: &mut &str) -> Option<i64> {
    let year = number(rest, 4, 0..=9999)?;
    skip(rest, "-").then_some(())?;
    let month = number(rest, 2, 1..=12)?;
    skip(rest, "-").then_some(())?;
    let first = days_before(year, month);
    Some(first + number(rest, 2, 1..=days_before(year, month + 1) - first)? - 1)
}

fn fraction(rest: &mut &str) -> Option<i64> {
    if !skip(rest, ".") {
        return Some(0);
    }
    let digits = rest.bytes().take_while(u8::is_ascii_digit).count();
    let kept = digits.min(6);
    let micros = number(rest, kept, 0..=999_999)? * 10i64.pow(6 - kept as u32);
    *rest = &rest[digits - kept..];
    Some(micros)
}

fn zone_minutes(rest: &mut &str) -> Option<i64> {
    if rest.is_empty() || skip(rest, "Z") {
        return Some(0);
    }
    let sign = if skip(rest, "+") { 1 } else { skip(rest, "-").then_some(-1)? };
    let hours = number(rest, 2, 0..=23)?;
    let minutes = if skip(rest, ":") || !rest.is_empty() { number(rest, 2, 0..=59)? } else { 0 };
    Some(sign * (hours * 60 + minutes))
}

fn number(rest: &mut &str, digits: usize, range: std::ops::RangeInclusive<i64>) -> Option<i64> {
    let (text, after) = rest.split_at_checked(digits)?;
    *rest = after;
    text.bytes().all(|byte| byte.is_ascii_digit()).then_some(())?;
    text.parse().ok().filter(|value| range.contains(value))
}

fn skip(rest: &mut &str, prefix: &str) -> bool {
    rest.strip_prefix(prefix).map(|after| *rest = after).is_some()
}
