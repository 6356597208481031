//! Delimited text: CSV, TSV and space-separated, with or without a header, perhaps gzipped.
//!
//! A line that starts with `#` is a comment. Quoting follows RFC 4180. Spaces around a field are dropped,
//! and an empty field is NULL.
//!
//! `records` cuts text into fields, and `value` turns a field into a value. `survey` works a file's [`Dialect`] and
//! types out from samples, and `read` streams one split of it.

mod read;
mod records;
mod survey;
pub mod value;

use serde::{Deserialize, Serialize};

pub use read::Reader;
pub use survey::{share_header, survey};

/// How one file is written.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Dialect {
    /// The byte between fields. A space stands for any run of spaces and tabs.
    delimiter: u8,
    /// Whether it is gzipped. If so, offsets count uncompressed bytes, and the file is one split.
    gzip: bool,
    has_header: bool,
    /// The offset just past the header, or of the first row if there is none.
    first_row: u64,
    names: Vec<String>,
}
