//! Parquet, through the `parquet` crate and its Arrow decoder, in bounded memory.
//!
//! Left to itself the decoder holds a whole page and a dictionary for every column at once, and nothing limits the
//! size of a page, the number of columns, or how far a dictionary expands. So it is given one column at a time, and
//! its pages are handed to it from here:
//!
//! - `footer` reads the schema once `outline` has measured it, `open` finds a split's columns, and `read` turns them into chunks.
//! - `layout` reads a column chunk's page headers, from which its need for memory is known before it is decoded.
//! - `column` decodes a column into a buffer. If all the decoders do not fit at once, they take turns.
//! - `pages` feeds the decoder. `slicer` cuts a very large page into small ones as `inflate` decompresses it.
//! - `convert` turns Arrow's types into Phantom's kinds, and `contain` turns the decoder's panics into errors.
//!   `calendar` finds the dates that cannot be taken at face value.
//! - `verbatim` takes pages out of a file as they are, to be decoded later.
//! - `write` writes results and generated graphs.

mod calendar;
mod checksum;
mod column;
mod contain;
mod convert;
mod delta;
mod footer;
mod hints;
mod inflate;
mod layout;
mod open;
mod outline;
mod pages;
mod ranges;
mod read;
mod slicer;
mod verbatim;
mod wide_deltas;
mod wide_wholes;
mod write;

pub use checksum::is_damaged;
pub use footer::{Described, LABEL_KEY, describe, result_label, survey, visit_summary};
pub use read::{Reader, read_whole};
pub use verbatim::{Excerpt, Excerpts, decode_excerpt};
pub use write::{ColumnwiseWriter, ParquetWriter, RowGroup};
