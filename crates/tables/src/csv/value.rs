//! From a field's text to its value, and from sampled fields to a column's kind.

use phantom_format::columns::{Kind, Value, decimal, time};

use super::records::{Cell, excerpt};
use crate::IdKind;

/// `cell` as a value of `kind`, if it is one.
#[inline]
pub fn parse(cell: Cell<'_>, kind: Kind) -> Option<Value<'_>> {
    let text = || str::from_utf8(cell.text).ok();
    let value = match kind {
        Kind::Text | Kind::Bytes if cell.text.is_empty() && !cell.quoted => Some(Value::Null),
        Kind::Text => text().map(|_| Value::String(cell.text)),
        Kind::Bytes => Some(Value::String(cell.text)),
        Kind::Int => parse_int(cell.text).map(Value::Int),
        Kind::Float => text()?.parse().ok().map(Value::Float),
        Kind::Bool if cell.text == b"1" || cell.text.eq_ignore_ascii_case(b"true") => Some(Value::Int(1)),
        Kind::Bool if cell.text == b"0" || cell.text.eq_ignore_ascii_case(b"false") => Some(Value::Int(0)),
        Kind::Bool => None,
        Kind::Date => {
            let midnight = time::parse_year_first(text()?).filter(|micros| micros % time::DAY == 0);
            midnight.map(|micros| Value::Int(micros / time::DAY))
        }
        Kind::Timestamp => time::parse_year_first(text()?).map(Value::Int),
    };
    value.or_else(|| spells_null(cell.text).then_some(Value::Null))
}

/// `text` as a value of `kind`, if it is one, as if it were a field without quotes.
pub fn parse_text(text: &[u8], kind: Kind) -> Option<Value<'_>> {
    parse(Cell { text, quoted: false }, kind)
}

/// The narrowest kind that holds `cell`. Only ISO 8601 is taken for a time unasked: `2022.1.1` may be a version.
fn guess_kind(cell: Cell) -> Kind {
    let text = str::from_utf8(cell.text).unwrap_or_default();
    match [Kind::Int, Kind::Float, Kind::Bool].into_iter().find(|&kind| parse(cell, kind).is_some()) {
        Some(kind) => kind,
        None if time::parse_date(text).is_some() => Kind::Date,
        None if time::parse_timestamp(text).is_some() && !time::is_finer_than_micros(text) => Kind::Timestamp,
        None => Kind::Text,
    }
}

/// Whether `text` stands for NULL. In a column of text it does not, since `NA` may well be Namibia.
pub fn spells_null(text: &[u8]) -> bool {
    matches!(text, b"" | b"NULL" | b"null" | b"NA" | b"N/A" | b"\\N")
}

/// Whether some program writes `text` for a value that is missing, or underlines a header with it.
#[inline]
pub fn may_mean_null(text: &[u8]) -> bool {
    const WORDS: [&str; 9] = ["null", "(null)", "none", "nan", "nat", "<na>", "n/a", "#n/a", "undefined"];
    spells_null(text)
        || text.iter().all(|&byte| byte == b'-')
        || WORDS.iter().any(|word| text.eq_ignore_ascii_case(word.as_bytes()))
}

#[inline]
fn parse_int(text: &[u8]) -> Option<i64> {
    let digits = unsigned(text);
    // Nineteen digits cannot overflow a u64, and no int64 needs more.
    if digits.is_empty() || digits.len() > 19 {
        return None;
    }
    let next = |sum: u64, byte: &u8| byte.is_ascii_digit().then(|| sum * 10 + u64::from(byte - b'0'));
    let magnitude = digits.iter().try_fold(0, next)?;
    if text[0] == b'-' { 0i64.checked_sub_unsigned(magnitude) } else { magnitude.try_into().ok() }
}

fn unsigned(text: &[u8]) -> &[u8] {
    if let [b'-' | b'+', digits @ ..] = text { digits } else { text }
}

/// Whether `text` is a whole number of any length.
fn is_whole(text: &[u8]) -> bool {
    let digits = unsigned(text);
    !digits.is_empty() && digits.iter().all(u8::is_ascii_digit)
}

/// Whether the number `text` is a code such as `007` or `042.1`, which as a number would be confused with `7`.
#[inline]
fn is_zero_padded(text: &[u8]) -> bool {
    matches!(unsigned(text), [b'0', b'0'..=b'9', ..])
}

/// Whether the whole number `text` is written as it would be printed, so that no other id is the same integer.
#[inline]
pub fn is_plain_integer(text: &[u8]) -> bool {
    !matches!(text, [b'+', ..] | [b'0', _, ..] | [b'-', b'0', ..])
}

/// Whether `cell` could stand in a column of numbers.
pub fn may_be_number(cell: Cell) -> bool {
    parse(cell, Kind::Float).is_some()
}

/// What would be lost of `text`, which is a value of `kind` and not NULL, if it were read as one.
#[inline]
pub fn loss(text: &[u8], kind: Kind) -> Option<&'static str> {
    /// A float holds every whole number that has no more digits than this.
    const EXACT_DIGITS: usize = 15;
    let is_exact = || parse_int(text).is_some_and(|whole| whole as f64 as i128 == whole.into());
    match kind {
        Kind::Int | Kind::Float if is_zero_padded(text) => Some("its leading zero"),
        Kind::Int if text.starts_with(b"+") => Some("its plus sign"),
        Kind::Float if text.len() > EXACT_DIGITS && is_whole(text) && !is_exact() => Some("its last digits"),
        Kind::Float if unsigned(text).len() > EXACT_DIGITS && is_vast_and_rounded(text) => {
            Some("its last digits")
        }
        Kind::Float if is_beyond_floats(text) => Some("its size"),
        Kind::Date | Kind::Timestamp if str::from_utf8(text).is_ok_and(time::is_finer_than_micros) => {
            Some("what is finer than a microsecond")
        }
        _ => None,
    }
}

/// Whether the number `text` has an exponent that makes it infinite as a float, or zero though it is not.
#[inline]
fn is_beyond_floats(text: &[u8]) -> bool {
    let Some(exponent) = text.iter().position(|byte| matches!(byte, b'e' | b'E')) else { return false };
    let float = str::from_utf8(text).ok().and_then(|text| text.parse::<f64>().ok());
    let is_zero = || !text[..exponent].iter().any(|byte| matches!(byte, b'1'..=b'9'));
    float.is_some_and(|float| float.is_infinite() || (float == 0.0 && !is_zero()))
}

/// Whether the number `text` has more digits before its point than a float keeps, and is not how a float is printed.
fn is_vast_and_rounded(text: &[u8]) -> bool {
    let digits = unsigned(text);
    let Some(point) =
        digits.iter().position(|&byte| byte == b'.').filter(|&point| point > decimal::FLOAT_DIGITS)
    else {
        return false;
    };
    let Some(plain) = str::from_utf8(text).ok().and_then(decimal::plain) else { return false };
    let float: f64 = plain.parse().unwrap_or_default();
    // A float of this size has three binary places at most, so three decimal ones print it exactly.
    let places = (digits.len() - point - 1).min(3);
    plain != decimal::spelling(float) && decimal::plain(&format!("{float:.places$}")) != Some(plain)
}

/// Whether the number `text` has no exponent, and more significant digits than it takes to print any float.
#[inline]
pub fn is_longer_than_a_float(text: &[u8]) -> bool {
    const PRINTED_DIGITS: usize = 17;
    let significant = || {
        let is_significant = |byte: &u8| (b'1'..=b'9').contains(byte);
        let digits = &text[text.iter().position(is_significant)?..=text.iter().rposition(is_significant)?];
        Some(digits.len() - usize::from(digits.contains(&b'.')))
    };
    text.len() > PRINTED_DIGITS
        && !text.iter().any(u8::is_ascii_alphabetic)
        && significant() > Some(PRINTED_DIGITS)
}

/// What the sampled fields of a column looked like.
#[derive(Clone, Debug, Default)]
pub struct Sample {
    kind: Option<Kind>,
    /// How many were numbers.
    pub numbers: u64,
    /// How many were neither numbers nor NULL.
    pub others: u64,
    /// The first that was not a number.
    pub stray: Option<String>,
    /// The first word that would be NULL outside a column of text.
    pub spelled_null: Option<String>,
    zero_padded: bool,
    /// Whether one was a whole number with a plus sign, as a telephone number is.
    has_plus: bool,
    /// Whether one was a whole number that is not [written as it is printed](is_plain_integer).
    has_odd_integer: bool,
}

impl Sample {
    pub fn add(&mut self, cell: Cell) {
        if spells_null(cell.text) {
            self.spelled_null =
                self.spelled_null.take().or_else(|| (!cell.text.is_empty()).then(|| excerpt(cell.text)));
            return;
        }
        let kind = guess_kind(cell);
        let is_number = matches!(kind, Kind::Int | Kind::Float);
        let zero_padded = is_number && is_zero_padded(cell.text);
        // A whole number too long for an int64 is a code too, and a float would lose its last digits.
        let is_code = zero_padded || (kind == Kind::Float && is_whole(cell.text));
        let kind = Some(if is_code { Kind::Text } else { kind });
        let stray = (!is_number && self.stray.is_none()).then(|| excerpt(cell.text));
        let numbers = is_number.into();
        let others = (!is_number).into();
        let has_plus = cell.text[0] == b'+' && is_whole(cell.text);
        let has_odd_integer = is_whole(cell.text) && !is_plain_integer(cell.text);
        let spelled_null = None;
        self.merge(&Self {
            kind,
            numbers,
            others,
            stray,
            spelled_null,
            zero_padded,
            has_plus,
            has_odd_integer,
        });
    }

    /// The narrowest kind that holds the fields as they were written, unless all were NULL. Among fractions, a plus is
    /// only a sign.
    pub fn kind(&self) -> Option<Kind> {
        self.kind.map(|kind| if kind == Kind::Int && self.has_plus { Kind::Text } else { kind })
    }

    pub fn is_mostly_numbers(&self) -> bool {
        self.numbers > 0 && self.numbers >= self.others && !self.zero_padded
    }

    pub fn merge(&mut self, other: &Self) {
        self.kind = match (self.kind, other.kind) {
            (Some(mine), Some(theirs)) => wider(mine, theirs).or(Some(Kind::Text)),
            (mine, theirs) => mine.or(theirs),
        };
        self.numbers += other.numbers;
        self.others += other.others;
        self.stray = self.stray.take().or_else(|| other.stray.clone());
        self.spelled_null = self.spelled_null.take().or_else(|| other.spelled_null.clone());
        self.zero_padded |= other.zero_padded;
        self.has_plus |= other.has_plus;
        self.has_odd_integer |= other.has_odd_integer;
    }

    /// Ids go by majority: one bad line among integers must be reported, not turn every id into a string.
    pub fn id_kind(&self) -> IdKind {
        if self.others > self.numbers || self.has_odd_integer { IdKind::Text } else { IdKind::Int }
    }
}

/// The kind that holds the values of both `a` and `b`, if either does.
pub fn wider(a: Kind, b: Kind) -> Option<Kind> {
    let holds = |wide, narrow| {
        wide == narrow
            || matches!(
                (wide, narrow),
                (Kind::Float, Kind::Int) | (Kind::Timestamp, Kind::Date) | (Kind::Bytes, Kind::Text)
            )
    };
    if holds(a, b) { Some(a) } else { holds(b, a).then_some(b) }
}
