//! Decimals, which are kept as two columns so that a filter can compare them exactly.
//!
//! The first has each value's nearest float, and is all that users see. The second, its *digits*, is text. It has the
//! values that are too long to be told from their floats, in their [`plain`] form, and is NULL for the rest. Rounding keeps
//! order, so the digits matter only where two floats are equal.

use std::cmp::Ordering;

/// What the name of a column of digits adds to that of its decimal. No column of a file is read under such a name.
const MARK: &str = "\0digits";

/// A number of so many digits is the shortest spelling of its nearest float.
pub const FLOAT_DIGITS: usize = 15;

/// The name of the column that has the digits of the decimal called `name`.
pub fn digits_name(name: &str) -> String {
    format!("{name}{MARK}")
}

/// The name of the decimal whose digits the column called `name` has, if it is such a column.
pub fn owner(name: &str) -> Option<&str> {
    name.strip_suffix(MARK)
}

/// The number `text` without a plus, or a zero or a point that says nothing, unless it has an exponent or is no number.
pub fn plain(text: &str) -> Option<String> {
    let unsigned = text.strip_prefix(['-', '+']).unwrap_or(text);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    if !whole.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let whole = whole.trim_start_matches('0');
    let fraction = fraction.trim_end_matches('0');
    let sign = if text.starts_with('-') && whole.len() + fraction.len() > 0 { "-" } else { "" };
    let whole = if whole.is_empty() { "0" } else { whole };
    Some([sign, whole, if fraction.is_empty() { "" } else { "." }, fraction].concat())
}

/// What a column of digits holds for the number `text`.
pub fn digits(text: &str) -> Option<String> {
    plain(text).filter(|plain| plain.bytes().filter(u8::is_ascii_digit).count() > FLOAT_DIGITS)
}

/// The [`plain`] form of the decimal that has this `float` and no digits.
pub fn spelling(float: f64) -> String {
    // Adding zero takes the sign off a zero.
    (float + 0.0).to_string()
}

/// Orders two numbers by their [`plain`] forms.
pub fn order(a: &str, b: &str) -> Ordering {
    let size = |text: &str| text.find('.').unwrap_or(text.len());
    match (a.strip_prefix('-'), b.strip_prefix('-')) {
        (None, None) => (size(a), a).cmp(&(size(b), b)),
        (Some(a), Some(b)) => (size(b), b).cmp(&(size(a), a)),
        (None, Some(_)) => Ordering::Greater,
        (Some(_), None) => Ordering::Less,
    }
}
