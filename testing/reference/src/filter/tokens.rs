//! Splits a filter into tokens.

use anyhow::{Context, Result, bail};

use crate::value::Value;

#[derive(Clone, Debug, PartialEq)]
pub enum Token {
    /// A keyword, a bare column name or an operator.
    Word(String),
    /// A column name in double quotes.
    Quoted(String),
    Literal(Value),
}

const OPERATORS: [&str; 17] =
    ["<=", ">=", "<>", "!=", "==", "<", ">", "=", "(", ")", ",", ".", "+", "-", "*", "/", "%"];

pub fn split(mut text: &str) -> Result<Vec<Token>> {
    let mut tokens = Vec::new();
    loop {
        text = text.trim_start();
        let (token, rest) = match text.chars().next() {
            None => return Ok(tokens),
            Some('-' | '/') if let Some(rest) = after_comment(text) => {
                text = rest;
                continue;
            }
            Some('\'') => {
                quoted(text, '\'').map(|(text, rest)| (Token::Literal(text.as_str().into()), rest))?
            }
            Some('"') => quoted(text, '"').map(|(name, rest)| (Token::Quoted(name), rest))?,
            Some('.') if !text[1..].starts_with(|c: char| c.is_ascii_digit()) => word(text)?,
            Some('0'..='9' | '.') => number(text)?,
            Some(_) => word(text)?,
        };
        tokens.push(token);
        text = rest;
    }
}

/// What follows the comment that `text` starts with, if it does.
fn after_comment(text: &str) -> Option<&str> {
    let end = [("--", "\n"), ("/*", "*/")].into_iter().find(|(start, _)| text.starts_with(start))?.1;
    Some(text[2..].split_once(end).map_or("", |(_, rest)| rest))
}

/// A doubled `quote` stands for itself.
fn quoted(mut text: &str, quote: char) -> Result<(String, &str)> {
    let mut pieces = Vec::new();
    while let Some(opened) = text.strip_prefix(quote) {
        let (piece, rest) = opened.split_once(quote).context("a quote is never closed")?;
        pieces.push(piece);
        text = rest;
    }
    Ok((pieces.join(&quote.to_string()), text))
}

/// A sign belongs to a number only in its exponent.
fn number(text: &str) -> Result<(Token, &str)> {
    let is_in_number = |&(at, c): &(usize, char)| {
        matches!(c, '0'..='9' | '.' | 'e' | 'E') || matches!(c, '-' | '+') && text[..at].ends_with(['e', 'E'])
    };
    let (digits, rest) = text.split_at(text.char_indices().take_while(is_in_number).count());
    Ok((Token::Literal(literal(digits)?), rest))
}

/// The number with this text.
pub fn literal(text: &str) -> Result<Value> {
    let decimal = |nearest| Value::Decimal(nearest, Box::new(text.to_owned()));
    let value = text.parse().map(Value::Int).or_else(|_| text.parse().map(decimal));
    value.with_context(|| format!("{text} is not a number"))
}

fn word(text: &str) -> Result<(Token, &str)> {
    let end = match OPERATORS.iter().find(|&operator| text.starts_with(operator)) {
        Some(operator) => operator.len(),
        None => text.find(|c: char| !c.is_alphanumeric() && c != '_').unwrap_or(text.len()),
    };
    if end == 0 {
        bail!("cannot read {text:?}");
    }
    Ok((Token::Word(text[..end].to_owned()), &text[end..]))
}
