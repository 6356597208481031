//! What text means, wherever it stands: in a field of a CSV file, in a folder's name or in a table's log.
//!
//! `value` parses it once `notation` has spelled it plainly, `nulls` says which is NULL, and a `sample` of it gives a column's kind.
//! `amounts` says which numbers are exact decimals.
//! A file's `dialect` is what the user's `options` and the file itself have shown of how it is written.

pub mod amounts;
pub mod cell;
pub mod dialect;
mod floats;
pub mod notation;
pub mod nulls;
pub mod options;
pub mod sample;
pub mod value;
