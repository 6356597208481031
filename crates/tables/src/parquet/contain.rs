//! Turns a panic of the Parquet decoder into an error.
//!
//! The decoder trusts some of the lengths and offsets that it reads, and panics when a damaged file
//! lies. Elsewhere a panic means a broken invariant and ends the process, but a user's file must not be
//! able to end a node. A decoder owns all the state that it touches, and is dropped after an error.

use std::fmt::Display;

use crate::Error;
use phantom_store::file::File;

/// Runs `decode` on some of `file`. If it panics, the process's own hook does not hear of it.
pub fn contain<T, E: Display>(file: &File, decode: impl FnOnce() -> Result<T, E>) -> Result<T, Error> {
    match phantom_runtime::contain(decode) {
        Ok(Ok(value)) => Ok(value),
        Ok(Err(error)) => Err(damaged(file, error)),
        Err(_) => Err(Error::at(file, "cannot be read as Parquet: it is damaged")),
    }
}

/// The error for a file that contradicts itself or the format.
pub fn damaged(file: &File, reason: impl Display) -> Error {
    Error::at(file, format!("cannot be read as Parquet; is it torn or damaged? ({reason})"))
}
