//! Delimited text: CSV, TSV and space-separated, with or without a header, perhaps gzipped.
//!
//! A line ends in LF, CR LF or CR. One that starts with `#` is a comment. Quoting follows RFC 4180. Spaces around a field are dropped,
//! and an empty field is NULL.
//!
//! `records` cuts text into fields, and `value` turns a field into a value. `survey` works a file's [`Dialect`] and
//! types out from samples, and `read` streams one split of it, from the record that `boundary` finds. `comments` and
//! `headers` deal with lines and files that could be read in two ways.

mod boundary;
mod comments;
pub mod headers;
mod read;
mod records;
mod survey;
pub mod value;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use read::Reader;
pub use survey::{agree_on_nulls, survey};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// How one file is written.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Dialect {
    /// The byte between fields. A space stands for any run of spaces and tabs.
    delimiter: u8,
    /// Whether it is gzipped. If so, offsets count uncompressed bytes, and the file is one split.
    gzip: bool,
    pub(super) has_header: bool,
    /// The offset just past the header, or of the first row if there is none.
    first_row: u64,
    /// In a split, that of a column which is not read is empty.
    pub(super) names: Arc<Vec<String>>,
    /// Which columns had only numbers in the samples.
    numeric: Vec<bool>,
    /// Whether its first line has every field in quotes.
    quotes_all: bool,
    /// Whether `""` is NULL: it `quotes_all`, and no such file of its table has a sampled field that is empty without them.
    quotes_nulls: bool,
}
