//! From a field's text to its value, and from sampled fields to a column's kind.

use phantom_format::columns::{Kind, Value, time};

use super::records::{Cell, excerpt};
use crate::tables::IdKind;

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
        None if time::parse_timestamp(text).is_some() => Kind::Timestamp,
        None => Kind::Text,
    }
}

/// Whether `text` stands for NULL. In a column of text it does not, since `NA` may well be Namibia.
fn spells_null(text: &[u8]) -> bool {
    matches!(text, b"" | b"NULL" | b"null" | b"NA" | b"N/A" | b"\\N")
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

/// Whether `text` is a code such as `007`, which as a number would be confused with `7`.
#[inline]
pub fn is_zero_padded(text: &[u8]) -> bool {
    matches!(text, [b'0', _, ..]) && text.iter().all(u8::is_ascii_digit)
}

/// What the sampled fields of a column looked like.
#[derive(Clone, Debug, Default)]
pub struct Sample {
    /// The narrowest kind that holds them all, unless all were NULL.
    pub kind: Option<Kind>,
    /// How many were numbers.
    pub numbers: u64,
    /// How many were neither numbers nor NULL.
    pub others: u64,
    /// The first that was not a number.
    pub stray: Option<String>,
    /// The first word that would be NULL outside a column of text.
    pub spelled_null: Option<String>,
    zero_padded: bool,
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
        let zero_padded = is_zero_padded(cell.text);
        // A whole number too long for an int64 is a code too, and a float would lose its last digits.
        let is_code =
            zero_padded || (kind == Kind::Float && unsigned(cell.text).iter().all(u8::is_ascii_digit));
        let kind = Some(if is_code { Kind::Text } else { kind });
        let stray = (!is_number && self.stray.is_none()).then(|| excerpt(cell.text));
        let numbers = is_number.into();
        let others = (!is_number).into();
        self.merge(&Self { kind, numbers, others, stray, spelled_null: None, zero_padded });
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
    }

    /// Ids go by majority: one bad line among integers must be reported, not turn every id into a string.
    pub fn id_kind(&self) -> IdKind {
        if self.others > self.numbers || self.zero_padded { IdKind::Text } else { IdKind::Int }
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
