//! Stops a filter from ordering numbers in text letter by letter where that gives another answer than their sizes.
//!
//! A column of `950.00` and `1000.00` is text if its file says so, and one of `$900` and `$1,200`, or of `9:05` and `10:00`, always is.
//! In each the first is the greater. String ids are left alone if they are plain numbers, since results are in the order of their letters too.

use super::error::Error;
use super::scalar::Operator;

/// What may stand around the digits, and what between their thousands.
const MINUSES: [char; 4] = ['-', '−', '–', '('];
const OTHER_MARKS: &str = ")+$€£¥₹% \u{a0}\u{202f}";
const SPACERS: &str = "'’ \u{a0}\u{202f}";

/// What a text may mean as a number.
#[derive(Clone, Copy)]
pub struct Sizes {
    /// With a decimal point, with a decimal comma, as the seconds of a time of day, and as a short date with its day or its month first.
    readings: [Option<f64>; 5],
    /// Whether it is a plain number that is compared as an id.
    is_plain_id: bool,
}

impl Sizes {
    /// There are none unless `text` is a number in some format. `is_id` says whether it is compared with ids, or is one.
    pub fn of(text: &[u8], is_id: bool) -> Option<Self> {
        let text = str::from_utf8(text).ok().filter(|text| !is_telephone_number(text))?;
        // Without a point or a sign, `12e3` is as likely a code.
        let plain = text
            .parse::<f64>()
            .ok()
            .filter(|_| !text.contains(char::is_alphabetic) || text.contains(['.', '+', '-']));
        let is_mark = |mark| MINUSES.contains(&mark) || OTHER_MARKS.contains(mark);
        let digits = if is_id { text } else { without_unit(text) }.trim_matches(is_mark);
        if plain.is_none() && !digits.starts_with(|c: char| c.is_ascii_digit()) {
            return None;
        }
        let sign = if text.contains(MINUSES) { -1.0 } else { 1.0 };
        let readings = [amount(digits, '.', ','), amount(digits, ',', '.'), seconds(digits)];
        let [point, comma, clock] = readings.map(|size| Some(sign * size?));
        let mut readings = [point, comma, clock, short_date(text, true), short_date(text, false)];
        readings[0] = readings[0].or(plain);
        readings
            .iter()
            .any(Option::is_some)
            .then_some(Self { readings, is_plain_id: is_id && plain.is_some() })
    }

    /// Checks that `value operator other` has the same outcome by letters as by size, where these are the sizes of `other`.
    pub fn check(self, column: &str, value: &[u8], operator: Operator, other: &[u8]) -> Result<(), Error> {
        // These have the order of their letters, even where their floats are equal.
        let is_alike =
            |(a, b): (&u8, &u8)| (a.is_ascii_digit() && b.is_ascii_digit()) || (*a == b'.' && a == b);
        if value.len() == other.len() && value.iter().zip(other).all(is_alike) {
            return Ok(());
        }
        let Some(own) = Self::of(value, self.is_plain_id).filter(|own| !own.is_plain_id) else {
            return Ok(());
        };
        let mut orders = own.readings.into_iter().zip(self.readings).filter_map(|(a, b)| a?.partial_cmp(&b?));
        if orders.all(|order| operator.accepts(order) == operator.accepts(value.cmp(other))) {
            return Ok(());
        }
        let [value, other] = [value, other].map(String::from_utf8_lossy);
        Err(Error(format!(
            "`{column}` is text, and comparing '{value:.60}' with '{other:.60}' letter by letter could give a wrong answer; \
             load numbers that are as plain as -1234.5 with --type COLUMN=decimal, write times of day as 09:05 or 21:05 and \
             dates as 2026-08-31, and choose codes with starts_with"
        )))
    }
}

/// `text` without a word that a space parts from it, as in `900.00 USD`, `R$ 900`, `CHF 900` and `900 days 00:00:00`.
fn without_unit(text: &str) -> &str {
    let is_currency = |word: &str| {
        (1..=3).contains(&word.chars().count())
            && word.chars().all(|it| it.is_ascii_uppercase() || it == '$')
            && (word.len() == 3 || word.contains('$'))
    };
    let is_unit = |word: &str| {
        is_currency(word)
            || ["zł", "kr", "Kč", "Ft", "day", "days"].contains(&word.split(' ').next().unwrap_or(word))
    };
    match text.split_once([' ', '\u{a0}']) {
        Some((word, rest)) if is_currency(word) => rest,
        Some((number, word)) if is_unit(word) => number,
        _ => text
            .rsplit_once([' ', '\u{a0}'])
            .filter(|(_, word)| is_unit(word))
            .map_or(text, |(number, _)| number),
    }
}

/// A number that sorts as a date such as `31-08-22` does. That may be a bank's sort code too, so only its order is doubted.
fn short_date(text: &str, is_day_first: bool) -> Option<f64> {
    let date = text.split([' ', 'T']).next()?;
    let numbers =
        date.split('-').map(|part| part.parse::<u8>().ok().filter(|_| part.len() <= 2).map(f64::from));
    let [first, second, year] = numbers.collect::<Option<Vec<_>>>()?.try_into().ok()?;
    let (day, month) = if is_day_first { (first, second) } else { (second, first) };
    ((1.0..=31.0).contains(&day) && (1.0..=12.0).contains(&month))
        .then_some((year * 100.0 + month) * 100.0 + day)
}

/// Whether `text` is like `+48 601 234 567`. As an amount it would be over ten billion, with a plus and no fraction.
fn is_telephone_number(text: &str) -> bool {
    let Some(number) = text.strip_prefix('+') else { return false };
    number.split(' ').all(is_digits) && number.bytes().filter(u8::is_ascii_digit).count() > 10
}

/// The number that `text` spells with this decimal `point`, if `separator` or a space may part its thousands.
fn amount(text: &str, point: char, separator: char) -> Option<f64> {
    let (whole, fraction) = text.split_once(point).unwrap_or((text, "0"));
    let groups = Vec::from_iter(whole.split(|mark| mark == separator || SPACERS.contains(mark)));
    let has_thousands = groups.len() == 1 || (are_thousands(&groups) && !whole.starts_with('0'));
    let has_thousands = has_thousands && text.parse::<std::net::Ipv4Addr>().is_err();
    let is_number = has_thousands && groups.iter().copied().chain([fraction]).all(is_digits);
    is_number.then(|| format!("{}.{fraction}", groups.concat()).parse().ok())?
}

/// Whether `groups` of digits are as long as in `12,345,678`, or in India's `1,23,45,678`.
fn are_thousands(groups: &[&str]) -> bool {
    let [first, middle @ .., last] = groups else { return false };
    let have = |digits| first.len() <= digits && middle.iter().all(|group| group.len() == digits);
    last.len() == 3 && (have(3) || have(2))
}

/// Those of a time such as `9:05`, `21:05:30.5` or `9:05 PM`.
fn seconds(text: &str) -> Option<f64> {
    let clock = text.trim_end_matches(|letter| "AaPpMm \u{202f}".contains(letter));
    let (hours, rest) = clock.split_once(':')?;
    let (minutes, seconds) = rest.split_once(':').unwrap_or((rest, "0"));
    let hours: u32 = hours.parse().ok().filter(|_| minutes.len() == 2 && minutes < "60")?;
    let hours = match text[clock.len()..].trim().to_ascii_lowercase().as_str() {
        "" => hours,
        "am" => hours % 12,
        "pm" => hours % 12 + 12,
        _ => return None,
    };
    Some(
        f64::from(hours) * 3600.0
            + f64::from(minutes.parse::<u8>().ok()?) * 60.0
            + seconds.parse::<f64>().ok()?,
    )
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}
