//! How one text file is written. A survey finds that out, and each of the file's splits carries it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// How a file's bytes become records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Syntax {
    /// If there is one, offsets count uncompressed bytes, and the file is one split.
    pub compression: Option<Compression>,
    /// The byte between fields. A space stands for any run of spaces and tabs.
    pub delimiter: u8,
    pub quote: Option<u8>,
    pub escape: Option<Escape>,
    /// The byte that starts a comment.
    pub comment: Option<u8>,
    /// Whether the user has said that. If not, a line that could be a row is no comment.
    pub is_comment_given: bool,
}

/// A byte that takes the meaning from the next one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Escape {
    pub byte: u8,
    /// Spark escapes only within quotes, and MySQL, Postgres and Redshift outside them too.
    pub is_only_in_quotes: bool,
    /// Whether the file's samples have a field in quotes, which Postgres' text never has.
    #[serde(default)]
    pub is_beside_quotes: bool,
}

/// How the way back differs from a row that stands for an edge both ways.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mirror {
    /// The position of a number that changes its sign.
    pub negated: Option<usize>,
}

/// How one file is written.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Dialect {
    pub syntax: Syntax,
    pub has_header: bool,
    /// If its first line is its header, how to know a repeat of that.
    pub header_mark: Option<Mark>,
    /// Whether that is numbers, and a header only because `--header` says so.
    pub has_header_of_numbers: bool,
    /// Whether the user has said that it has a header.
    pub is_header_given: bool,
    /// The offset just past the header, or of the first row if there is none.
    pub first_row: u64,
    /// In a split, that of a column which is not read is empty.
    pub names: Arc<Vec<String>>,
    /// Whether a row was sampled. If not, what seem its comments may be all of its rows.
    pub has_sampled_rows: bool,
    /// Present if the file says that each of its rows stands for an edge both ways.
    pub mirror: Option<Mirror>,
    /// How many rows it says that it has, if the survey has not counted them. It is then one split.
    pub uncounted_entries: Option<u64>,
    /// Whether the user has said, or some file of the table has shown, that quotes are no part of a field's text.
    pub means_quotes: bool,
    /// Whether its first line has every field in quotes.
    pub quotes_first_line: bool,
    /// Whether every sampled field has, so that quotes do not tell a NULL from a word.
    pub quotes_all: bool,
    /// Whether `""` is NULL: it `quotes_first_line`, and no such file of its table has a sampled NULL without quotes.
    pub quotes_nulls: bool,
    /// Whether nothing shows that it does: it leaves numbers without quotes, and has no `""` among them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub doubts_quoted_nulls: bool,
}

impl Dialect {
    /// Whether its samples have shown that it is written with Spark's escapes.
    pub fn shows_escapes(&self) -> bool {
        self.syntax.escape.is_some_and(|escape| escape.is_only_in_quotes)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Compression {
    Gzip,
    Zstd,
}

/// Enough of a record to know it again, however long it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    /// The start of its last field, which spares nearly every other record from being hashed.
    pub start: u64,
    /// Of its fields, and of which are in quotes.
    pub hash: u64,
}
