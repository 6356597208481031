//! What went wrong, and where.

use std::fmt::Display;

use crate::Outage;

/// Why a table could not be read or written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A file is missing, unreadable or malformed.
    #[error("{place}: {reason}")]
    File {
        /// The file, and the line or row if one is to blame.
        place: String,
        /// What is wrong there.
        reason: String,
    },
    /// S3 or a folder could not be written to, for a reason that may pass.
    #[error("{0}: cannot write there: {1}")]
    Outage(String, Outage),
    /// The options do not suit the files.
    #[error("{0}")]
    Options(String),
    /// Some part of a file that cannot be divided is too large for the process's memory limit.
    #[error("{0}")]
    Memory(String),
}

impl Error {
    /// An error of the file at `place`.
    pub fn at(place: impl Display, reason: impl Display) -> Self {
        Self::File { place: place.to_string(), reason: reason.to_string() }
    }
}
