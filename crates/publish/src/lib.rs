//! The one way in which a table reaches a user's folder or leaves it: for downloads and exports, on a disk and in object stores.
//!
//! A table is first written whole under hidden names. Its publisher then takes a `turn`, in which it surveys the folder's
//! `contents`, removes the marker, exchanges the files, and writes the marker. So the marker stands only beside one whole
//! table. `origin` reads from a file's footer whether Phantom wrote it, and nothing else is ever removed. A [`Publisher`]
//! decides whether Phantom's own files may be. `surroundings` refuses folders where a reader would mix the table with another,
//! and `logs` those that a lake's table owns. `names` and `traces` recognise what Phantom has left in a folder.
//!
//! Downloads come here through [`output`], and exports through [`staging`]. [`owners`] says which user may export where.

pub mod awaited;
mod contents;
mod logs;
mod names;
mod origin;
pub mod output;
pub mod owners;
mod publisher;
pub mod staging;
mod surroundings;
#[cfg(test)]
mod tests;
mod traces;
mod turn;

use std::io;

use phantom_store::{Cause, Error};
pub use phantom_tables::LABEL_KEY;
use phantom_tables::STAGED_PREFIX;

use crate::contents::{Contents, OwnFile};
use crate::logs::refuse_logged_table;
use crate::names::{ASIDE_SUFFIX, version_and_shard};
use crate::surroundings::{refuse_enclosing_table, refuse_partitions};
use crate::turn::{Change, Source, Turn};
pub use origin::{Origin, Shape};
pub use publisher::{LATER, Publisher};
pub use turn::{ATTEMPTS, Outcome, TurnId, pause_before};

/// The empty file that is written last. Schedulers and Spark take it to mean that a folder is complete.
pub const SUCCESS_FILE: &str = "_SUCCESS";
/// The file that holds a download's rows.
pub const RESULT_FILE: &str = "result.parquet";
/// How the name of a download's file begins until the file is whole.
pub const DRAFT_PREFIX: &str = ".phantom-draft-";
/// How many random characters follow [`DRAFT_PREFIX`].
pub const DRAFT_SUFFIX_LENGTH: usize = 16;

fn cannot_write(path: &str, error: io::Error) -> Error {
    Error::at(path, Cause::from(error).after("cannot write there"))
}

/// The error of a publisher that has used up its [`ATTEMPTS`].
pub fn contested(path: &str) -> Error {
    let reason = "other downloads or exports keep writing there, or the server keeps damaging its copies; \
                  try again when they have ended";
    Error::at(path, reason)
}
