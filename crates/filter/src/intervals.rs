//! Reads the count and the unit of an `INTERVAL`, in the forms `7 DAY`, `'7' DAYS`, `'7 days'` and `(age) DAY`.

use phantom_format::columns::time::DAY;

use crate::error::Error;
use crate::tokens::{Token, Tokens};

/// With the microseconds of each.
const UNITS: [(&str, i64); 5] =
    [("WEEK", 7 * DAY), ("DAY", DAY), ("HOUR", DAY / 24), ("MINUTE", 60_000_000), ("SECOND", 1_000_000)];

/// Whether one begins here. Otherwise `interval` is a column's name.
pub fn is_next(tokens: &Tokens) -> Result<bool, Error> {
    let mut ahead = tokens.clone();
    Ok(ahead.eat("INTERVAL")?
        && matches!(ahead.peek(), Token::Number(_) | Token::Text(_) | Token::Symbol("(")))
}

/// Reads a count that is a literal, and then its unit.
pub fn literal(tokens: &mut Tokens) -> Result<(i64, i64), Error> {
    let here = tokens.clone();
    let text = match tokens.advance()? {
        Token::Number(text) => text.into(),
        Token::Text(text) => text,
        _ => "".into(),
    };
    let (count, word) = text.trim().split_once(' ').unwrap_or((text.trim(), ""));
    let count = count.parse().map_err(|_| here.expected("a whole number"))?;
    match word.trim() {
        "" => Ok((count, unit(tokens)?)),
        word => Ok((count, unit_named(word).ok_or_else(|| expected_unit(&here))?)),
    }
}

/// Reads a unit, and gives its microseconds.
pub fn unit(tokens: &mut Tokens) -> Result<i64, Error> {
    let micros = if let Token::Word(word) = tokens.peek() { unit_named(word) } else { None };
    let micros = micros.ok_or_else(|| expected_unit(tokens))?;
    tokens.advance().map(|_| micros)
}

pub fn misplaced() -> Error {
    Error(
        "an INTERVAL can only be added to a date or a timestamp, or subtracted from one; \
         compare the time between two timestamps with a number of seconds"
            .into(),
    )
}

fn unit_named(word: &str) -> Option<i64> {
    let singular = word.strip_suffix(['s', 'S']).unwrap_or(word);
    UNITS.iter().find(|(name, _)| name.eq_ignore_ascii_case(singular)).map(|&(_, micros)| micros)
}

fn expected_unit(tokens: &Tokens) -> Error {
    tokens.expected("WEEK, DAY, HOUR, MINUTE or SECOND")
}
