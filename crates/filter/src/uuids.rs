//! Stops a filter from missing a UUID because the literal spells it in another way.
//!
//! A column of UUIDs is text, in small letters and with hyphens. SQL would find `'550E8400-…'` in it, and a comparison
//! of bytes does not. So a filter that meets the very UUID that one of its literals spells otherwise fails, as
//! does one that meets a UUID which the usual spelling would put on its other side.

use std::ops::RangeInclusive;

use phantom_format::columns::Strings;
use phantom_format::uuids::usual_spelling;

use super::error::Error;

/// The usual spellings of those `literals` that are UUIDs in an unusual one, sorted.
pub fn respelled<'a>(literals: impl Iterator<Item = &'a [u8]>) -> Strings {
    let mut usual: Vec<_> =
        literals.filter_map(|text| usual_spelling(text).filter(|usual| usual != text)).collect();
    usual.sort_unstable();
    usual.iter().map(|usual| &usual[..]).collect()
}

/// `literal` and its usual spelling, in order, if it is a UUID in an unusual one.
pub fn spellings(literal: &[u8]) -> Option<RangeInclusive<Vec<u8>>> {
    let usual = usual_spelling(literal).filter(|usual| usual != literal)?.to_vec();
    Some(if literal < &usual[..] { literal.to_vec()..=usual } else { usual..=literal.to_vec() })
}

/// Whether `value` is a UUID in the usual spelling, and lies between two `spellings` of another.
pub fn is_between(value: &[u8], spellings: &RangeInclusive<Vec<u8>>) -> bool {
    (&spellings.start()[..]..=&spellings.end()[..]).contains(&value)
        && usual_spelling(value).is_some_and(|usual| usual == value)
}

/// Whether `usual` is a UUID in the usual spelling, and `other` the same one.
pub fn is_respelled(usual: &[u8], other: &[u8]) -> bool {
    usual_spelling(other).is_some_and(|spelling| spelling == usual)
}

/// Whether `text` is a UUID in the usual spelling, whose first group and more `start` spells with capitals.
pub fn starts_respelled(text: &[u8], start: &[u8]) -> bool {
    start.len() >= 8
        && text.get(..start.len()).is_some_and(|own| own != start && own.eq_ignore_ascii_case(start))
        && is_respelled(text, text)
}

pub fn misspelled(column: &str, value: &[u8]) -> Error {
    let value = String::from_utf8_lossy(value);
    Error(format!(
        "`{column}` is compared as text, and has '{value}', which the filter spells in another way; write it so"
    ))
}

pub fn misordered(column: &str, value: &[u8]) -> Error {
    let value = String::from_utf8_lossy(value);
    Error(format!(
        "`{column}` is compared as text, and has '{value}'; write the filter's UUID in the same way"
    ))
}
