//! From a field's text to its value.

use phantom_format::columns::{Kind, Value, decimal, time};

use super::nulls::spells_null;

/// Every whole number below this has a float of its own, and at it two share one.
pub const EXACT_FLOATS: i64 = 1 << 53;

/// The [`loss`] of a number that a float would round.
pub const LAST_DIGITS: &str = "its last digits";

/// `text` as a value of `kind`, if it is one. It is NULL only if the kind is not text.
#[inline]
pub fn parse(text: &[u8], kind: Kind) -> Option<Value<'_>> {
    let string = || str::from_utf8(text).ok();
    let is_any = |words: [&str; 5]| words.iter().any(|word| text.eq_ignore_ascii_case(word.as_bytes()));
    let micros =
        || string().and_then(|text| time::parse_year_first(text).or_else(|| time::parse_basic(text)));
    let value = match kind {
        Kind::Text => (text.is_ascii() || string().is_some()).then_some(Value::String(text)),
        Kind::Bytes => Some(Value::String(text)),
        Kind::Int => parse_int(text).map(Value::Int),
        Kind::Float => string()?.parse().ok().map(Value::Float),
        Kind::Bool if is_any(["true", "1", "t", "yes", "y"]) => Some(Value::Int(1)),
        Kind::Bool if is_any(["false", "0", "f", "no", "n"]) => Some(Value::Int(0)),
        Kind::Bool => None,
        Kind::Date => {
            micros().filter(|micros| micros % time::DAY == 0).map(|micros| Value::Int(micros / time::DAY))
        }
        Kind::Timestamp => micros().map(Value::Int),
    };
    value.or_else(|| spells_null(text).then_some(Value::Null))
}

/// The whole number that a program which holds ids as floats has written as `text`: `2.0`, `1e+05` or `1.2E7`. An
/// exponent with no point or sign does not count, since `1e5` is as likely a code.
pub fn whole_float(text: &[u8]) -> Option<f64> {
    if !text.first()?.is_ascii_digit() && text[0] != b'-'
        || !text[1..].iter().any(|byte| b".+".contains(byte))
    {
        return None;
    }
    let text = str::from_utf8(text).ok()?;
    let float: f64 = text.parse().ok()?;
    let has_fraction = || decimal::plain(text).is_some_and(|plain| plain.contains('.'));
    (float.fract() == 0.0 && !is_zero_padded(text.as_bytes()) && !has_fraction()).then_some(float)
}

/// Whether `text` is a whole number that may have been cut to a few digits. A spreadsheet writes any long one as `1.23457E+11`, with a comma in
/// some countries, and C's `%g` keeps six digits. R writes `1e+05` and `1.2e+08` only where they are exact and shorter than all the digits.
pub fn may_be_rounded(text: &[u8]) -> bool {
    let Some(plus) = text.iter().position(|&byte| byte == b'+') else { return false };
    let [mantissa @ .., letter @ (b'e' | b'E')] = unsigned(&text[..plus]) else { return false };
    let fraction = match mantissa {
        [b'1'..=b'9'] => &[][..],
        [b'1'..=b'9', b'.' | b',', fraction @ ..] if is_whole(fraction) => fraction,
        _ => return false,
    };
    let Some(exponent) = parse_int(&text[plus..]) else { return false };
    *letter == b'E' || ((4..=5).contains(&fraction.len()) && exponent > 5)
}

/// The value of a number with no exponent and no leading zero, if it is so short that one division gives its nearest float.
#[inline]
pub fn short_float(text: &[u8]) -> Option<f64> {
    const POWERS: [f64; decimal::FLOAT_DIGITS] =
        [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14];
    let digits = text.strip_prefix(b"-").unwrap_or(text);
    if digits.len() > decimal::FLOAT_DIGITS || !digits.first()?.is_ascii_digit() || is_zero_padded(digits) {
        return None;
    }
    let mut whole = 0;
    let mut places = None;
    for (at, &byte) in digits.iter().enumerate() {
        match byte {
            b'0'..=b'9' => whole = whole * 10 + i64::from(byte - b'0'),
            b'.' if places.is_none() => places = Some(digits.len() - at - 1),
            _ => return None,
        }
    }
    let float = whole as f64 / POWERS[places.unwrap_or(0)];
    Some(if digits.len() < text.len() { -float } else { float })
}

/// Whether the float `text` may be a thousand times as much, as `4.000` is in much of Europe.
pub fn may_be_thousands(text: &[u8]) -> bool {
    let Some((thousands, [b'.', units @ ..])) = unsigned(text).split_last_chunk::<4>() else { return false };
    matches!(thousands, [b'1'..=b'9', ..]) && thousands.len() <= 3 && units.iter().all(u8::is_ascii_digit)
}

#[inline]
pub fn parse_int(text: &[u8]) -> Option<i64> {
    let digits = unsigned(text);
    // Nineteen digits cannot overflow a u64, and no int64 needs more.
    if digits.is_empty() || digits.len() > 19 {
        return None;
    }
    let next = |sum: u64, byte: &u8| byte.is_ascii_digit().then(|| sum * 10 + u64::from(byte - b'0'));
    let magnitude = digits.iter().try_fold(0, next)?;
    if text[0] == b'-' { 0i64.checked_sub_unsigned(magnitude) } else { magnitude.try_into().ok() }
}

/// The number `text` with the other sign.
pub fn negated(text: &[u8]) -> Vec<u8> {
    let sign: &[u8] = if text.starts_with(b"-") || !is_number(text) { b"" } else { b"-" };
    [sign, unsigned(text)].concat()
}

fn unsigned(text: &[u8]) -> &[u8] {
    if let [b'-' | b'+', digits @ ..] = text { digits } else { text }
}

/// Whether `text` is a whole number of any length.
pub fn is_whole(text: &[u8]) -> bool {
    let digits = unsigned(text);
    !digits.is_empty() && digits.iter().all(u8::is_ascii_digit)
}

/// Whether the number `text` is a code such as `007` or `042.1`, which as a number would be confused with `7`.
#[inline]
pub fn is_zero_padded(text: &[u8]) -> bool {
    matches!(unsigned(text), [b'0', b'0'..=b'9', ..])
}

/// Whether the whole number `text` is written as it would be printed, so that no other id is the same integer.
#[inline]
pub fn is_plain_integer(text: &[u8]) -> bool {
    !matches!(text, [b'+', ..] | [b'0', _, ..] | [b'-', b'0', ..])
}

/// Whether `text` is a number in digits, as `nan` and `inf` are not.
pub fn is_number(text: &[u8]) -> bool {
    text.iter().any(u8::is_ascii_digit) && parse(text, Kind::Float).is_some()
}

/// Whether `text` is a number as people and spreadsheets show one, such as `−5`, `(0.25)`, `7-`, `$3`, `0,5` or `１２`.
pub fn is_formatted_number(text: &[u8]) -> bool {
    let Ok(text) = str::from_utf8(text) else { return false };
    let digits = text.trim_matches(|mark| "-−–+()$€£¥% \u{a0}".contains(mark));
    let groups = || digits.split(|mark| ".,'’．\u{a0}\u{202f}".contains(mark));
    // Those between the first and the last are thousands, as a version's or an address's are not.
    let inner = || groups().skip(1).take(groups().count().saturating_sub(2));
    digits.ends_with(char::is_numeric)
        && groups().all(|group| group.chars().all(char::is_numeric))
        && inner().all(|group| group.chars().count() == 3)
}

/// Whether `text` could stand in a column of numbers.
pub fn may_be_number(text: &[u8]) -> bool {
    parse(text, Kind::Float).is_some()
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
        Kind::Float if text.len() > EXACT_DIGITS && is_whole(text) && !is_exact() => Some(LAST_DIGITS),
        Kind::Float if unsigned(text).len() > EXACT_DIGITS && is_vast_and_rounded(text) => Some(LAST_DIGITS),
        Kind::Float if is_longer_than_its_float(text) => Some(LAST_DIGITS),
        Kind::Float if is_beyond_floats(text) => Some("its size"),
        Kind::Date | Kind::Timestamp
            if text.contains(&b'.') && str::from_utf8(text).is_ok_and(time::is_finer_than_micros) =>
        {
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

/// Whether the number `text` has no exponent, more significant digits than a float is sure to keep, and not those of a float.
#[inline]
fn is_longer_than_its_float(text: &[u8]) -> bool {
    let significant = || {
        let is_significant = |byte: &u8| (b'1'..=b'9').contains(byte);
        let digits = &text[text.iter().position(is_significant)?..=text.iter().rposition(is_significant)?];
        Some(digits.len() - usize::from(digits.contains(&b'.')))
    };
    let is_printed_float = || {
        let plain = decimal::plain(str::from_utf8(text).ok()?)?;
        let places = plain.split_once('.').map_or(0, |(_, fraction)| fraction.len()).min(u16::MAX.into());
        let float: f64 = plain.parse().ok()?;
        Some(decimal::spelling(float) == plain || format!("{float:.places$}") == plain)
    };
    text.len() > decimal::FLOAT_DIGITS
        && !text.iter().any(u8::is_ascii_alphabetic)
        && significant() > Some(decimal::FLOAT_DIGITS)
        && is_printed_float() == Some(false)
}
