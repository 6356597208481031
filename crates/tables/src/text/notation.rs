//! Numbers and dates as a country writes them. Each is spelled plainly before it is sampled or parsed, so all other rules hold for it too.

use std::borrow::Cow;
use std::str::FromStr;

use phantom_format::columns::time;
use serde::{Deserialize, Serialize};

use super::value;

/// What may part thousands beside a decimal comma.
const THOUSANDS: [char; 3] = ['.', '\u{a0}', '\u{202f}'];

/// How the properties in text files are written. It does not apply to ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Notation {
    /// Whether a comma comes before a fraction, and a point parts thousands.
    pub decimal_comma: bool,
    /// The order of a date that ends in its year.
    pub date_order: Option<DateOrder>,
}

/// Which part comes first in a date such as `01/02/2026`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DateOrder {
    /// That is 1 February.
    DayFirst,
    /// That is 2 January.
    MonthFirst,
}

impl FromStr for DateOrder {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "dmy" => Ok(Self::DayFirst),
            "mdy" => Ok(Self::MonthFirst),
            _ => Err("--date-order is dmy or mdy".to_owned()),
        }
    }
}

impl Notation {
    /// Whether fields are read as they stand.
    #[inline]
    pub(crate) fn is_plain(&self) -> bool {
        *self == Self::default()
    }

    /// A `field` in plain spelling. It has none if it would pass for a number that it is not, as `1.5` among decimal commas.
    #[inline]
    pub(crate) fn plain<'a>(&self, field: &'a [u8]) -> Option<Cow<'a, [u8]>> {
        if self.is_plain() {
            return Some(field.into());
        }
        let text = str::from_utf8(field).unwrap_or_default();
        let number = self.decimal_comma.then(|| plain_number(text)).flatten();
        match number.or_else(|| plain_date(text, self.date_order?)) {
            Some(plain) => Some(plain.into_bytes().into()),
            None if self.decimal_comma && text.contains('.') && value::is_number(field) => None,
            None => Some(field.into()),
        }
    }
}

/// `-1.234,5` as `-1234.5`.
fn plain_number(text: &str) -> Option<String> {
    let (whole, fraction) = text.split_once(',').map_or((text, None), |(whole, rest)| (whole, Some(rest)));
    if let Some((first, rest)) = whole.trim_start_matches(['-', '+']).split_once(THOUSANDS) {
        let is_group = |group: &str| group.len() == 3 && group.bytes().all(|byte| byte.is_ascii_digit());
        let is_first_group = (1..=3).contains(&first.len()) && !first.starts_with('0');
        if !is_first_group || !rest.split(THOUSANDS).all(is_group) {
            return None;
        }
    }
    let mut plain = whole.replace(THOUSANDS, "");
    plain.extend(fraction.into_iter().flat_map(|fraction| [".", fraction]));
    value::is_number(plain.as_bytes()).then_some(plain)
}

/// `31.1.2026 9:30` as `2026-01-31 09:30`. The year needs its four digits.
fn plain_date(text: &str, order: DateOrder) -> Option<String> {
    let (date, clock) = text.split_once(' ').map_or((text, None), |(date, clock)| (date, Some(clock)));
    let mut parts = date.splitn(3, ['-', '/', '.']);
    let [first, second, year] = [parts.next()?, parts.next()?, parts.next()?];
    let (day, month) = if order == DateOrder::DayFirst { (first, second) } else { (second, first) };
    let mut plain = format!("{year}-{month:0>2}-{day:0>2}");
    time::parse_date(&plain)?;
    if let Some(clock) = clock {
        let (hours, rest) = clock.split_once(':').filter(|(hours, _)| !hours.is_empty())?;
        plain = format!("{plain} {hours:0>2}:{rest}");
    }
    time::parse_timestamp(&plain).map(|_| plain)
}
