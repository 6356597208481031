//! Numbers that a float's parser takes, and that may have been meant as something else: `1.200` as twelve hundred, and `12E3` as a code.

use super::cell::excerpt;
use super::value::may_be_thousands;

/// What the sampled fields of a column show of that.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Floats {
    /// The first number whose point may part thousands.
    thousands: Option<Box<str>>,
    /// Whether one of those ends in a zero.
    has_last_zero: bool,
    /// Whether a number has a point that cannot part thousands.
    has_decimal_point: bool,
    /// Whether a file has another delimiter than a comma.
    has_other_delimiter: bool,
    /// The first such number that one file, taken by itself, leaves in doubt.
    doubted: Option<Box<str>>,
    /// Whether a field is a number as much of Europe writes it, such as `0,5` or `1.200.000`.
    pub has_decimal_comma: bool,
    /// The first number that has an exponent, and neither a point nor a sign.
    code: Option<Box<str>>,
    /// Whether any other number is no integer.
    has_other: bool,
}

impl Floats {
    /// Adds a number that is not written as an integer.
    pub fn add_number(&mut self, text: &[u8]) {
        if text[0].is_ascii_digit() && text.iter().all(u8::is_ascii_alphanumeric) {
            self.code.get_or_insert_with(|| excerpt(text).into());
            return;
        }
        self.has_other = true;
        if may_be_thousands(text) {
            self.thousands.get_or_insert_with(|| excerpt(text).into());
            self.has_last_zero |= text.ends_with(b"0");
        } else {
            self.has_decimal_point |= text.contains(&b'.');
        }
    }

    /// Adds a field that is no number to a float's parser.
    pub fn add_word(&mut self, text: &[u8]) {
        let is_digits = |part: &[u8]| !part.is_empty() && part.iter().all(u8::is_ascii_digit);
        let mut parts = text.strip_prefix(b"-").unwrap_or(text).splitn(2, |&byte| byte == b',');
        let groups = parts.next().unwrap_or_default().split(|&byte| byte == b'.');
        if groups.clone().all(is_digits) && groups.clone().skip(1).all(|group| group.len() == 3) {
            // `1,200` may be English, and four groups may be an address.
            self.has_decimal_comma |= match parts.next() {
                Some(fraction) => is_digits(fraction) && (fraction.len() != 3 || groups.count() > 1),
                None => groups.count() == 3,
            };
        }
    }

    /// Ends one file's column.
    pub fn conclude(&mut self, delimiter: u8, file_has_decimal_commas: bool, has_integer: bool) {
        self.has_other_delimiter = delimiter != b',';
        self.doubted =
            self.in_doubt(delimiter == b';' || file_has_decimal_commas, has_integer).map(Into::into);
    }

    /// A number whose point may part thousands, if something suggests a writer who does that. One sign, beside any that is
    /// known, is `1.200` beside `7`, since a program prints floats with a fixed number of places or with no last zero.
    fn in_doubt(&self, is_sign_known: bool, has_integer: bool) -> Option<&str> {
        let is_unlike_floats = self.has_other_delimiter && self.has_last_zero && has_integer;
        self.thousands.as_deref().filter(|_| !self.has_decimal_point && (is_sign_known || is_unlike_floats))
    }

    pub fn merge(&mut self, other: &Self) {
        self.thousands = self.thousands.take().or_else(|| other.thousands.clone());
        self.code = self.code.take().or_else(|| other.code.clone());
        self.has_decimal_point |= other.has_decimal_point;
        self.has_other |= other.has_other;
        self.has_last_zero |= other.has_last_zero;
        self.has_other_delimiter |= other.has_other_delimiter;
        self.has_decimal_comma |= other.has_decimal_comma;
        self.doubted = self.doubted.take().or_else(|| other.doubted.clone());
    }

    /// Why the column `name` may not be one of floats.
    pub fn doubt(&self, name: &str, table_has_decimal_commas: bool, has_integer: bool) -> Option<String> {
        if let Some(number) = self.doubted.as_deref().or(self.in_doubt(table_has_decimal_commas, has_integer))
        {
            return Some(format!(
                "`{name:.200}` has {number:?}, whose point may part thousands; if it does, pass --decimal-comma, \
                 and if it is a decimal point, pass --type {name:.200}=decimal"
            ));
        }
        let code = self.code.as_ref().filter(|_| !self.has_other)?;
        Some(format!(
            "`{name:.200}` has {code:?}, which may be a code or a number with an exponent; pass --type {name:.200}=text or \
             --type {name:.200}=float"
        ))
    }
}
