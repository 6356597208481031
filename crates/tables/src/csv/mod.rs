//! Delimited text: CSV, TSV and space-separated, with or without a header, perhaps compressed.
//!
//! Nothing is guessed. Each part of a file's dialect is given by the user or shown by the file, and a file or a line
//! that could be read in two ways is refused with the flag that settles it.
//!
//! `compression` gives a file's text, `records` cuts that into fields, and `convert` turns a field into a value by the rules
//! of [`text`](crate::text). `plain` cuts many records at once where they have nothing unusual in them.
//! `survey` finds the dialect with `preface`, `delimiter` and `headers`, and the types from samples. `read` streams
//! one split, from the record that `boundary` finds, and `doubts` stops it at a row that may be something else.

mod boundary;
mod compression;
mod convert;
mod delimiter;
mod doubts;
pub mod headers;
mod line;
mod plain;
mod preface;
mod read;
mod records;
mod survey;

pub use read::Reader;
pub use survey::{agree_on_quotes, survey};
