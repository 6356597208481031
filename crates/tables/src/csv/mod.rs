//! Delimited text: CSV, TSV and space-separated, with or without a header, perhaps compressed.
//!
//! Nothing is guessed. Each part of a file's [`Dialect`] is given by the user or shown by the file, and a file or a line
//! that could be read in two ways is refused with the flag that settles it.
//!
//! `compression` gives a file's text, `records` cuts that into fields, and `convert` turns a field into a value by the rules
//! of `notation`, `value` and `nulls`. `plain` cuts many records at once where they have nothing unusual in them.
//! `survey` finds the dialect with `preface`, `delimiter` and `headers`, and the types from a `sample`. `read` streams
//! one split, from the record that `boundary` finds, and `doubts` stops it at a row that may be something else.

mod boundary;
mod compression;
mod convert;
mod delimiter;
mod doubts;
mod floats;
pub mod headers;
mod line;
pub mod notation;
pub mod nulls;
mod plain;
mod preface;
mod read;
mod records;
pub mod sample;
mod survey;
pub mod value;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use compression::Compression;
pub use read::Reader;
pub use survey::{agree_on_quotes, survey};

/// How a file's bytes become records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Syntax {
    /// If there is one, offsets count uncompressed bytes, and the file is one split.
    compression: Option<Compression>,
    /// The byte between fields. A space stands for any run of spaces and tabs.
    delimiter: u8,
    quote: Option<u8>,
    escape: Option<Escape>,
    /// The byte that starts a comment.
    comment: Option<u8>,
    /// Whether the user has said that. If not, a line that could be a row is no comment.
    is_comment_given: bool,
}

/// A byte that takes the meaning from the next one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Escape {
    byte: u8,
    /// Spark escapes only within quotes, and MySQL, Postgres and Redshift outside them too.
    is_only_in_quotes: bool,
}

/// How the way back differs from a row that stands for an edge both ways.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mirror {
    /// The position of a number that changes its sign.
    negated: Option<usize>,
}

/// How one file is written.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Dialect {
    syntax: Syntax,
    pub(super) has_header: bool,
    /// If its first line is its header, how to know a repeat of that.
    header_mark: Option<doubts::Mark>,
    /// Whether that is numbers, and a header only because `--header` says so.
    has_header_of_numbers: bool,
    /// Whether the user has said that it has a header.
    is_header_given: bool,
    /// The offset just past the header, or of the first row if there is none.
    pub(super) first_row: u64,
    /// In a split, that of a column which is not read is empty.
    pub(super) names: Arc<Vec<String>>,
    /// Whether a row was sampled. If not, what seem its comments may be all of its rows.
    has_sampled_rows: bool,
    /// Present if the file says that each of its rows stands for an edge both ways.
    mirror: Option<Mirror>,
    /// How many rows it says that it has, if the survey has not counted them. It is then one split.
    uncounted_entries: Option<u64>,
    /// Whether the user has said, or some file of the table has shown, that quotes are no part of a field's text.
    means_quotes: bool,
    /// Whether its first line has every field in quotes.
    quotes_first_line: bool,
    /// Whether every sampled field has, so that quotes do not tell a NULL from a word.
    quotes_all: bool,
    /// Whether `""` is NULL: it `quotes_first_line`, and no such file of its table has a sampled NULL without quotes.
    quotes_nulls: bool,
}

impl Dialect {
    /// Whether its samples have shown that it is written with Spark's escapes.
    pub(super) fn shows_escapes(&self) -> bool {
        self.syntax.escape.is_some_and(|escape| escape.is_only_in_quotes)
    }
}
