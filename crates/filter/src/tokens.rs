//! Cuts a filter into tokens, one at a time. Tokens borrow from the text, and no list of them is ever made.

use std::borrow::Cow;
use std::fmt;

use super::error::{Error, LANGUAGE};

/// Longer symbols come first, so that `<=` is not read as `<`.
const SYMBOLS: [&str; 17] =
    ["<=", ">=", "<>", "!=", "==", "<", ">", "=", "(", ")", ",", ".", "+", "-", "*", "/", "%"];

#[derive(Clone, Debug, PartialEq)]
pub enum Token<'a> {
    /// A keyword or a name.
    Word(&'a str),
    /// A name in double quotes or backticks, which is never a keyword.
    QuotedName(Cow<'a, str>),
    /// A number without its sign.
    Number(&'a str),
    /// A string in single quotes.
    Text(Cow<'a, str>),
    Symbol(&'static str),
    End,
}

/// A position in a filter, and the token that starts there.
#[derive(Clone)]
pub struct Tokens<'a> {
    text: &'a str,
    current: Token<'a>,
    start: usize,
    end: usize,
}

impl<'a> Tokens<'a> {
    pub fn new(text: &'a str) -> Result<Self, Error> {
        let mut tokens = Self { text, current: Token::End, start: 0, end: 0 };
        tokens.advance()?;
        Ok(tokens)
    }

    pub fn peek(&self) -> &Token<'a> {
        &self.current
    }

    /// The text from the current token on.
    pub fn rest(&self) -> &'a str {
        &self.text[self.start..]
    }

    /// Returns the current token, and moves to the next.
    pub fn advance(&mut self) -> Result<Token<'a>, Error> {
        self.start = self.text.len() - skip_blanks(&self.text[self.end..])?.len();
        let (token, length) = self.read()?;
        self.end = self.start + length;
        Ok(std::mem::replace(&mut self.current, token))
    }

    /// Whether the current token is this symbol, or this keyword in any case.
    pub fn is(&self, wanted: &str) -> bool {
        match self.current {
            Token::Word(word) => word.eq_ignore_ascii_case(wanted),
            Token::Symbol(symbol) => symbol == wanted,
            _ => false,
        }
    }

    /// Moves past the current token if it [is](Self::is) the wanted one.
    pub fn eat(&mut self, wanted: &str) -> Result<bool, Error> {
        let found = self.is(wanted);
        if found {
            self.advance()?;
        }
        Ok(found)
    }

    pub fn expect(&mut self, wanted: &str) -> Result<(), Error> {
        if self.eat(wanted)? { Ok(()) } else { Err(self.expected(wanted)) }
    }

    /// Moves to the first `)` that closes nothing on the way, or to the end. It makes no tokens, and so is many times faster.
    pub fn skip_to_parenthesis(&mut self) -> Result<(), Error> {
        let mut rest = self.rest();
        let mut depth = 0usize;
        while let Some(at) = rest.bytes().position(|byte| b"()'\"`-/".contains(&byte)) {
            rest = &rest[at..];
            rest = match rest.as_bytes() {
                [b')', ..] if depth == 0 => break,
                [b'-', b'-', ..] | [b'/', b'*', ..] => skip_blanks(rest)?,
                &[quote @ (b'\'' | b'"' | b'`'), ..] => match rest[1..].split_once(char::from(quote)) {
                    Some((_, after)) => after,
                    None => break,
                },
                sign => {
                    depth = depth + usize::from(sign[0] == b'(') - usize::from(sign[0] == b')');
                    &rest[1..]
                }
            };
        }
        self.end = self.text.len() - if rest.starts_with([')', '\'', '"', '`']) { rest.len() } else { 0 };
        self.advance().map(drop)
    }

    pub fn expected(&self, wanted: &str) -> Error {
        Error(format!("Expected {wanted} at character {}, but found {}", self.character(), self.current))
    }

    /// The error for something outside the language, which starts at the current token.
    pub fn unexpected(&self, what: impl fmt::Display) -> Error {
        Error(format!("unexpected {:.40} at character {}; {LANGUAGE}", what.to_string(), self.character()))
    }

    /// The position of the current token, counted from 1.
    fn character(&self) -> usize {
        self.text[..self.start].chars().count() + 1
    }

    /// The token at `start`, and its length.
    fn read(&self) -> Result<(Token<'a>, usize), Error> {
        let rest = self.rest();
        let Some(first) = rest.chars().next() else { return Ok((Token::End, 0)) };
        if let Some(length) = number_length(rest.as_bytes()) {
            return Ok((Token::Number(&rest[..length]), length));
        }
        if matches!(first, '\'' | '"' | '`') {
            let never_closed =
                || Error(format!("the quote at character {} is never closed", self.character()));
            let (content, length) = unquote(rest, first).ok_or_else(never_closed)?;
            return Ok((
                if first == '\'' { Token::Text(content) } else { Token::QuotedName(content) },
                length,
            ));
        }
        if first.is_alphabetic() || matches!(first, '_' | '#' | '@') {
            let is_in_word = |c: char| c.is_alphanumeric() || matches!(c, '_' | '#' | '@' | '$');
            let length = rest.find(|c| !is_in_word(c)).unwrap_or(rest.len());
            return Ok((Token::Word(&rest[..length]), length));
        }
        match SYMBOLS.into_iter().find(|symbol| rest.starts_with(symbol)) {
            Some(symbol) => Ok((Token::Symbol(symbol), symbol.len())),
            None => Err(self.unexpected(first)),
        }
    }
}

/// What follows any white space and comments at the start of `text`.
fn skip_blanks(mut text: &str) -> Result<&str, Error> {
    loop {
        text = text.trim_start();
        if let Some(comment) = text.strip_prefix("--") {
            text = comment.split_once(['\n', '\r']).map_or("", |(_, after)| after);
        } else if let Some(comment) = text.strip_prefix("/*") {
            // Dialects of SQL disagree on whether comments nest, so one that could be read both ways is refused.
            let ended = comment.split_once("*/").filter(|(inside, _)| !inside.contains("/*"));
            (_, text) =
                ended.ok_or_else(|| Error("a comment is never closed, or holds another".to_owned()))?;
        } else {
            return Ok(text);
        }
    }
}

/// The length of the number, such as `12`, `.5` or `1.e-3`, with which `text` starts.
fn number_length(text: &[u8]) -> Option<usize> {
    let after_digits =
        |from: usize| from + text[from..].iter().take_while(|byte| byte.is_ascii_digit()).count();
    if !matches!(text, [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..]) {
        return None;
    }
    let mut length = after_digits(0);
    if text.get(length) == Some(&b'.') {
        length = after_digits(length + 1);
    }
    Some(match text[length..] {
        [b'e' | b'E', b'0'..=b'9', ..] | [b'e' | b'E', b'+' | b'-', b'0'..=b'9', ..] => {
            after_digits(length + 2)
        }
        _ => length,
    })
}

/// The content of the quoted string with which `text` starts, and its length with the quotes. Inside, a doubled
/// quote stands for one.
fn unquote(text: &str, quote: char) -> Option<(Cow<'_, str>, usize)> {
    let mut end = 1 + text[1..].find(quote)?;
    while text[end + 1..].starts_with(quote) {
        end += 2 + text[end + 2..].find(quote)?;
    }
    let inside = &text[1..end];
    let content = match inside.contains(quote) {
        true => inside.replace(&format!("{quote}{quote}"), &quote.to_string()).into(),
        false => inside.into(),
    };
    Some((content, end + 1))
}

impl fmt::Display for Token<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Word(name) => write!(f, "\"{name:.40}\""),
            Self::QuotedName(name) => write!(f, "\"{name:.40}\""),
            Self::Text(text) => write!(f, "'{text:.40}'"),
            Self::Number(text) | Self::Symbol(text) => write!(f, "{text:.40}"),
            Self::End => f.write_str("the end"),
        }
    }
}
