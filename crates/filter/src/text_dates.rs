//! Stops a filter from comparing dates letter by letter where that gives another answer than the calendar.
//!
//! Text compares by its bytes, and a column of dates is text if its file says so or if its dates are not ISO 8601.
//! `'2022/09/01' >= '2022-09-03'` is then true, because `/` comes after `-`. Yet ISO dates that a Parquet file holds
//! as strings are common, and compare correctly. Only the values can tell the two apart, so each row is checked: if
//! its letters and its date disagree, or its date cannot be read, the filter fails and says what to do.

use phantom_format::columns::time;

use super::error::Error;
use super::scalar::Operator;

const MONTHS: &str = "january february march april may june july august september october november december";
const WEEKDAYS: &str = "monday tuesday wednesday thursday friday saturday sunday";

/// Whether `text` starts as a date in any usual order does, such as `2022-09-03`, `3.9.2022`, `9/3/22` or `Sep 3, 2022`.
pub fn looks_like_date(text: &[u8]) -> bool {
    (is_in_figures(text) || is_in_words(text)) && !goes_on_as_a_name(text)
}

/// Whether letters that are no time follow the first three words without a space, as in `jan12.1985@example.com`.
fn goes_on_as_a_name(text: &[u8]) -> bool {
    let is_name = |word: &[u8]| word[0].is_ascii_alphabetic() && !matches!(word, b"T" | b"Z");
    !text.iter().any(|byte| b" :".contains(byte)) && words(text).skip(3).any(is_name)
}

/// Whether `text` looks like a date, and has numbers that could be a day and a month. Databases write `0000-00-00` for none.
fn may_be_a_day(text: &[u8]) -> bool {
    let is_possible = |word: &&[u8]| match str::from_utf8(word).map(str::parse::<u32>) {
        Ok(Ok(number)) => (1..=31).contains(&number),
        _ => true,
    };
    looks_like_date(text) && words(text).take(3).filter(is_possible).count() >= 2
}

/// The runs of digits and of letters in `text`, without a weekday before them or the endings of ordinals.
fn words(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(|byte| !byte.is_ascii_alphanumeric())
        .flat_map(|word| word.chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit()))
        .skip_while(|word| is_among(word, WEEKDAYS))
        .filter(|word| !matches!(*word, b"st" | b"nd" | b"rd" | b"th"))
}

/// Whether `word` is one of some `names`, or three or more of its first letters.
fn is_among(word: &[u8], names: &str) -> bool {
    let starts =
        |name: &str| name.as_bytes().get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word));
    word.len() >= 3 && word[0].is_ascii_alphabetic() && names.split(' ').any(starts)
}

fn is_in_words(text: &[u8]) -> bool {
    // A UUID or a hash may begin as `2dec69` does.
    let is_hex = |count| text.get(..count).is_some_and(|start| start.iter().all(u8::is_ascii_hexdigit));
    if is_hex(10) || (is_hex(8) && matches!(text.get(8), None | Some(b'-'))) {
        return false;
    }
    let has_digits =
        |word: &[u8], counts: [usize; 2]| word[0].is_ascii_digit() && counts.contains(&word.len());
    let mut words = words(text);
    match [words.next(), words.next(), words.next()] {
        // In `Sep 3 10:00:00 2022` the hour passes for a year.
        [Some(first), Some(second), Some(year)] => {
            let is_day_and_month = |day, month| has_digits(day, [1, 2]) && is_among(month, MONTHS);
            has_digits(year, [2, 4]) && (is_day_and_month(first, second) || is_day_and_month(second, first))
        }
        _ => false,
    }
}

/// Whether `text` is a month before its year, such as `Sep-22` or `9/2022`. Those have no order by their letters.
pub fn is_month(text: &[u8]) -> bool {
    let Some(at) = text.iter().position(|byte| b" -/".contains(byte)) else { return false };
    let (month, year) = (&text[..at], &text[at + 1..]);
    let is_in_figures = matches!(month, [b'1'..=b'9'] | [b'0', b'1'..=b'9'] | [b'1', b'0'..=b'2'])
        && matches!(year, [b'1', b'9', _, _] | [b'2', b'0', _, _]);
    matches!(year.len(), 2 | 4)
        && year.iter().all(u8::is_ascii_digit)
        && (is_in_figures || is_among(month, MONTHS))
}

fn is_in_figures(text: &[u8]) -> bool {
    let digits = |text: &[u8]| text.iter().take_while(|byte| byte.is_ascii_digit()).count();
    let first = digits(text);
    if first == 4 && text[first..].starts_with("年".as_bytes()) {
        return true;
    }
    let Some((&separator @ (b'-' | b'/' | b'.'), rest)) = text[first..].split_first() else { return false };
    // The month may be a name, as in `03-Sep-2022`.
    let letters = rest.iter().take_while(|byte| byte.is_ascii_alphabetic()).count();
    let second = if letters == 3 { letters } else { digits(rest) };
    let Some(rest) = rest[second..].strip_prefix(&[separator]) else { return false };
    let has_month = letters == 3 || matches!(second, 1..=2);
    match (first, digits(rest)) {
        (4, 1..=2) | (1, 4) => has_month,
        (2, 4) => has_month && text[..2] <= b"31"[..],
        // Three short numbers are as likely to be a sort code if they have dashes, or a version if they have dots and no padding.
        (2, 2) if separator == b'.' && second == 2 => {
            text[..2] <= b"31"[..] && text[3..5] <= b"12"[..] && rest.get(2) != Some(&b'.')
        }
        (1..=2, 2) => letters == 3 || (has_month && separator == b'/'),
        _ => false,
    }
}

/// The time that `text` spells, if it starts with its year.
pub fn instant(text: &[u8]) -> Option<i64> {
    time::parse_year_first(str::from_utf8(text).ok()?)
}

/// Checks that `value operator other` has the same outcome by letters as by dates, where `other` spells `other_time`.
pub fn check(
    column: &str,
    value: &[u8],
    operator: Operator,
    other: &[u8],
    other_time: Option<i64>,
) -> Result<(), Error> {
    let is_sound = match (instant(value), other_time) {
        _ if value == other => true,
        (Some(time), Some(other_time)) => {
            operator.accepts(time.cmp(&other_time)) == operator.accepts(value.cmp(other))
        }
        // A word that is no date has no place in their order, but it is certainly not equal to one.
        _ => !operator.orders() && !may_be_a_day(value),
    };
    if is_sound { Ok(()) } else { Err(misleading(column, value)) }
}

/// Whether `text` may be the first part of a date, as `2022` and `2022-09` are.
pub fn starts_with_year(text: &[u8]) -> bool {
    text.first_chunk::<4>().is_some_and(|year| year.iter().all(u8::is_ascii_digit))
}

/// Checks that `value` may be ordered against `part`, which [starts with a year](starts_with_year) and is no whole date.
/// If `value` is a date, it must have its year first and its full number of digits, and `part` must be spelled alike.
pub fn check_against_part(column: &str, value: &[u8], part: &[u8]) -> Result<(), Error> {
    let shape = |byte: &u8| if byte.is_ascii_digit() { b'0' } else { *byte };
    let has_shape = |wanted: &[u8]| value.iter().take(wanted.len()).map(shape).eq(wanted.iter().map(shape));
    let is_padded = || [b"0000-00-00", b"0000/00/00", b"0000.00.00"].iter().any(|date| has_shape(*date));
    let is_sound = !looks_like_date(value) || (is_padded() && has_shape(part));
    if is_sound { Ok(()) } else { Err(misleading(column, value)) }
}

/// The dates among some strings that values are compared with for equality.
#[derive(Debug, Default)]
pub struct Dates {
    /// The sorted times of those that start with their year.
    times: Vec<i64>,
    /// The others, each as its [`outline`], sorted.
    outlines: Vec<Vec<u8>>,
}

impl Dates {
    pub fn among<'a>(strings: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let mut dates = Self::default();
        for text in strings.into_iter().filter(|text| may_be_a_day(text)) {
            match instant(text) {
                Some(time) => dates.times.push(time),
                // It is a code that begins with a date, such as `2022-01-05-001`.
                None if starts_with_year(text) => {}
                None => dates.outlines.push(outline(text)),
            }
        }
        dates.times.sort_unstable();
        dates.outlines.sort_unstable();
        dates
    }

    pub fn is_empty(&self) -> bool {
        self.times.is_empty() && self.outlines.is_empty()
    }

    /// Checks that a `value` which is not among the strings is none of these dates either.
    pub fn check_absent(&self, column: &str, value: &[u8]) -> Result<(), Error> {
        let is_sound = match instant(value) {
            Some(time) => self.outlines.is_empty() && self.times.binary_search(&time).is_err(),
            None if !may_be_a_day(value) => true,
            None => self.times.is_empty() && self.outlines.binary_search(&outline(value)).is_err(),
        };
        if is_sound { Ok(()) } else { Err(misleading(column, value)) }
    }
}

/// What is equal for two spellings of one date, if `text` is one.
pub fn meaning(text: &[u8]) -> Option<Vec<u8>> {
    let Dates { times, mut outlines } = Dates::among([text]);
    times.first().map(|time| time.to_le_bytes().into()).or(outlines.pop())
}

/// A date without its separators, capitals and leading zeros, so that `09/03/2022` is the same as `9.3.2022`. A month's name
/// is cut to three letters and put after the day, and a year of this century to two digits.
fn outline(date: &[u8]) -> Vec<u8> {
    let mut words = words(date);
    let mut first = Vec::from_iter(words.by_ref().take(2));
    if let Some(month) = first.iter().position(|word| word[0].is_ascii_alphabetic()) {
        let name = first.remove(month);
        first.push(&name[..name.len().min(3)]);
    }
    let mut outline = Vec::new();
    let year =
        words.next().map(|year| year.strip_prefix(b"20").filter(|rest| rest.len() == 2).unwrap_or(year));
    for word in first.into_iter().chain(year).chain(words) {
        outline.extend(word.iter().skip_while(|&&byte| byte == b'0').map(u8::to_ascii_lowercase));
        outline.push(b' ');
    }
    outline.truncate(outline.trim_ascii_end().len());
    outline
}

pub fn misleading(column: &str, value: &[u8]) -> Error {
    let value = String::from_utf8_lossy(value);
    Error(format!(
        "`{column}` is text, and comparing '{value:.60}' with a date letter by letter could give a wrong answer; {}",
        advice(column)
    ))
}

pub fn advice(column: &str) -> String {
    format!(
        "load it with --type {column}=timestamp if its dates start with the year, or else write them as ISO 8601"
    )
}
