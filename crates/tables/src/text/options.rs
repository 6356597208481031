//! What a user may say of how text files are written. Whatever is left unsaid, the files must show beyond doubt.

use serde::{Deserialize, Serialize};

use crate::{Error, Notation};

/// Every field is compared with each word for NULL, so they are few and short.
const MOST_NULL_WORDS: usize = 16;
const LONGEST_NULL_WORD: usize = 64;

/// How the text files of both tables are written.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TextOptions {
    /// Whether a first line that does not name the ids is a header.
    pub header: Option<bool>,
    /// The character between fields. A space stands for any run of spaces and tabs.
    pub delimiter: Option<String>,
    /// The character that starts a comment, or nothing if no line is one.
    pub comment: Option<String>,
    /// The character that quotes a field, or nothing if none does.
    pub quote: Option<String>,
    /// The character before a quote, a delimiter or a line break that is part of a field.
    pub escape: Option<String>,
    /// The words for NULL. If there is any, even the empty one, no other is suspected of being one.
    pub nulls: Vec<String>,
    /// How numbers and dates are written.
    #[serde(skip_serializing_if = "Notation::is_plain")]
    pub notation: Notation,
}

/// The characters that [`TextOptions`] give. The inner `None` says that there is no such character.
#[derive(Clone, Copy)]
pub(crate) struct Marks {
    pub delimiter: Option<u8>,
    pub comment: Option<Option<u8>>,
    pub quote: Option<Option<u8>>,
    pub escape: Option<Option<u8>>,
}

impl TextOptions {
    /// Checks the options, and returns their characters.
    pub(crate) fn marks(&self) -> Result<Marks, Error> {
        let refuse = |reason: String| Err(Error::Options(reason));
        if self.nulls.len() > MOST_NULL_WORDS || self.nulls.iter().any(|word| word.len() > LONGEST_NULL_WORD)
        {
            return refuse(format!(
                "--null takes up to {MOST_NULL_WORDS} words of {LONGEST_NULL_WORD} bytes"
            ));
        }
        let delimiter = character("delimiter", &self.delimiter)?;
        if delimiter == Some(None) {
            return refuse("--delimiter needs a character".to_owned());
        }
        let delimiter = delimiter.flatten();
        let comment = character("comment", &self.comment)?;
        let quote = character("quote", &self.quote)?;
        let escape = character("escape", &self.escape)?;
        let others = [comment.flatten(), quote.unwrap_or(Some(b'"')), escape.flatten()];
        if others.into_iter().flatten().any(|mark| Some(mark) == delimiter || mark.is_ascii_whitespace()) {
            return refuse("--comment, --quote and --escape cannot be the delimiter or a space".to_owned());
        }
        Ok(Marks { delimiter, comment, quote, escape })
    }
}

/// The byte that a `flag` gives. Shells make a tab or a control character hard to type, so those may be spelled out.
fn character(flag: &str, given: &Option<String>) -> Result<Option<Option<u8>>, Error> {
    let Some(text) = given.as_deref() else { return Ok(None) };
    let code = |prefix, radix| u8::from_str_radix(text.strip_prefix(prefix)?, radix).ok();
    let byte = match text {
        "" => return Ok(Some(None)),
        "\\t" | "tab" => Some(b'\t'),
        "space" => Some(b' '),
        "\\\\" => Some(b'\\'),
        _ if text.len() == 1 => Some(text.as_bytes()[0]),
        _ => code("\\x", 16).or_else(|| code("\\u", 16)).or_else(|| code("\\", 8)),
    };
    match byte.filter(|byte| byte.is_ascii() && !b"\0\r\n".contains(byte)) {
        Some(byte) => Ok(Some(Some(byte))),
        None => Err(Error::Options(format!(
            "--{flag} must be one ASCII character that ends no line, such as ';', '\\t' or '\\x01'"
        ))),
    }
}
