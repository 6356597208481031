//! Which fields are NULL.
//!
//! An empty field is, and so are `\N` and the words of `--null`, unless quotes set them apart. Other programs' words for
//! it are NULL where they could be nothing else, as among numbers. Among text they are refused until `--null` is given.

use super::cell::Cell;
use super::dialect::Dialect;

/// What a spreadsheet writes for a formula that has failed.
const FORMULA_ERRORS: [&[u8]; 7] =
    [b"#N/A", b"#REF!", b"#VALUE!", b"#DIV/0!", b"#NAME?", b"#NUM!", b"#NULL!"];

/// How one file writes NULL.
#[derive(Clone, Copy)]
pub struct Nulls<'a> {
    words: &'a [String],
    quotes_first_line: bool,
    quotes_all: bool,
    is_quoted_empty_null: bool,
    doubts_quoted_empty: bool,
}

impl<'a> Nulls<'a> {
    pub fn new(words: &'a [String], dialect: &Dialect) -> Self {
        let Dialect { quotes_first_line, quotes_all, quotes_nulls, .. } = *dialect;
        let is_quoted_empty_null =
            if words.is_empty() { quotes_nulls } else { words.contains(&String::new()) };
        let doubts_quoted_empty = words.is_empty() && quotes_nulls && dialect.doubts_quoted_nulls;
        Self { words, quotes_first_line, quotes_all, is_quoted_empty_null, doubts_quoted_empty }
    }

    /// For a survey, which has yet to learn how the file uses quotes. It takes no word in them as evidence of a kind.
    pub fn in_samples(words: &'a [String]) -> Self {
        Self {
            words,
            quotes_first_line: true,
            quotes_all: true,
            is_quoted_empty_null: true,
            doubts_quoted_empty: false,
        }
    }

    /// Whether `cell` is NULL in a column of any kind.
    #[inline]
    pub fn has(&self, cell: Cell) -> bool {
        match cell.text {
            [] => !cell.quoted || self.is_quoted_empty_null,
            text => {
                (text == b"\\N" || self.words.iter().any(|word| word.as_bytes() == text))
                    && self.is_bare(cell)
            }
        }
    }

    /// Whether `cell` is a `""` that pandas would have written for NULL, and Arrow or R for the empty string.
    #[inline]
    pub fn doubts_empty(&self, cell: Cell) -> bool {
        self.doubts_quoted_empty && cell.quoted && cell.text.is_empty()
    }

    /// Whether `cell` may be either NULL or a property's text. R writes `NA`, and has all text in quotes.
    #[inline]
    pub fn doubts_text(&self, cell: Cell) -> bool {
        let is_word = matches!(cell.text, b"NULL" | b"null" | b"(null)" | b"\\\\N" | b"<NA>")
            || (cell.text == b"NA" && self.quotes_first_line && !cell.quoted);
        is_word && self.is_unsettled(cell)
    }

    /// Whether `cell` may be either NULL or an id, which would join all the edges that lack an end.
    #[inline]
    pub fn doubts_id(&self, cell: Cell) -> bool {
        may_mean_null(cell.text) && self.is_unsettled(cell)
    }

    /// A user who names `\N` has not said what its escaped form is.
    fn is_unsettled(&self, cell: Cell) -> bool {
        let is_escaped = || cell.text == b"\\\\N" && !self.words.contains(&String::new());
        (self.words.is_empty() || is_escaped()) && self.is_bare(cell)
    }

    fn is_bare(&self, cell: Cell) -> bool {
        !cell.quoted || self.quotes_all
    }
}

/// Whether `text` is NULL in a column that is not text. In one that is, `NA` may well be Namibia.
#[inline]
pub fn spells_null(text: &[u8]) -> bool {
    matches!(
        text,
        b"" | b"NULL"
            | b"null"
            | b"(null)"
            | b"NA"
            | b"N/A"
            | b"n/a"
            | b"#N/A"
            | b"<NA>"
            | b"NaT"
            | b"None"
            | b"\\N"
            | b"\\\\N"
    )
}

/// Whether some program writes `text` for a value that is missing, or underlines a header with it.
#[inline]
pub fn may_mean_null(text: &[u8]) -> bool {
    const WORDS: [&str; 5] = ["null", "none", "nan", "n/a", "undefined"];
    spells_null(text)
        || text.iter().all(|&byte| byte == b'-')
        || WORDS.iter().any(|word| text.eq_ignore_ascii_case(word.as_bytes()))
        || (text[0] == b'#' && FORMULA_ERRORS.contains(&text))
}

/// Whether `text` is none of the words above, judged by its length and its first byte.
#[inline]
pub fn is_surely_not_null(text: &[u8]) -> bool {
    match text {
        [] | [b'-', ..] => false,
        [b'N' | b'n' | b'U' | b'u' | b'(' | b'<' | b'#' | b'\\', ..] => text.len() > "undefined".len(),
        _ => true,
    }
}

/// Whether a `line` that starts with `#` is a row of a spreadsheet.
pub fn starts_with_formula_error(line: &[u8]) -> bool {
    FORMULA_ERRORS.iter().any(|error| line.starts_with(error))
}

/// The refusal of a `word` that may mean NULL in the column `name`.
pub fn doubt(name: &str, word: &str) -> String {
    format!(
        "`{name}` is {word}, which may stand for NULL; if it does, pass --null '{word}', and if no word does, --null ''"
    )
}
