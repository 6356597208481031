//! What went wrong, where, and whether another machine or a later try might do better.

use std::fmt::Display;
use std::io;

use serde::{Deserialize, Serialize};

use crate::Outage;

/// Why a table could not be read or written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// A file is malformed or has changed, or a folder holds what it must not. Every machine would find the same.
    #[error("{place}: {reason}")]
    File {
        /// The file, and the line or row if one is to blame.
        place: String,
        /// What is wrong there.
        reason: String,
    },
    /// This process cannot get at a file or a folder: it is missing or forbidden here, or its store has failed.
    #[error("{place}: {reason}")]
    Access {
        /// The file or the folder.
        place: String,
        /// What the store said.
        reason: String,
        /// Present if that may pass.
        outage: Option<Outage>,
    },
    /// Nothing was tried, because earlier calls on the store have yet to return.
    #[error("{0}")]
    Busy(String),
    /// The options do not suit the files.
    #[error("{0}")]
    Options(String),
    /// Some part of a file that cannot be divided is too large for the process's memory limit.
    #[error("{0}")]
    Memory(String),
}

impl Error {
    /// An error at `place`. Text is held against the file, and so is an [`io::Error`] that did not come from its store.
    pub fn at(place: impl Display, cause: impl Into<Cause>) -> Self {
        let place = place.to_string();
        match cause.into() {
            Cause::Contents(reason) => Self::File { place, reason },
            Cause::Store(reason, outage) => Self::Access { place, reason, outage },
        }
    }

    /// The outage that caused it, if one did.
    pub fn outage(&self) -> Option<&Outage> {
        if let Self::Access { outage, .. } = self { outage.as_ref() } else { None }
    }
}

/// An [`Error`] that has no place yet.
#[derive(Clone, Debug)]
pub enum Cause {
    /// For [`Error::File`].
    Contents(String),
    /// For [`Error::Access`].
    Store(String, Option<Outage>),
}

impl Cause {
    /// The same, after some words on what was being done.
    pub fn after(self, words: &str) -> Self {
        match self {
            Self::Contents(reason) => Self::Contents(format!("{words}: {reason}")),
            Self::Store(reason, outage) => Self::Store(format!("{words}: {reason}"), outage),
        }
    }
}

impl From<String> for Cause {
    fn from(reason: String) -> Self {
        Self::Contents(reason)
    }
}

impl From<&str> for Cause {
    fn from(reason: &str) -> Self {
        Self::Contents(reason.to_owned())
    }
}

impl From<io::Error> for Cause {
    fn from(error: io::Error) -> Self {
        Self::from(&error)
    }
}

impl From<&io::Error> for Cause {
    fn from(error: &io::Error) -> Self {
        let outage = Outage::behind(error);
        let is_refusal = error.get_ref().is_some_and(|inner| inner.is::<Refusal>());
        match outage.is_some() || is_refusal || error.raw_os_error().is_some() {
            true => Self::Store(error.to_string(), outage),
            false => Self::Contents(error.to_string()),
        }
    }
}

/// What an [`io::Error`] holds if a store has refused a call, or a setting kept it from being made. It would do so again.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Refusal(String);

/// The error of a call that would be refused again, for this `reason`.
pub fn refusal(reason: impl Display) -> io::Error {
    io::Error::other(Refusal(reason.to_string()))
}

/// The [`refusal`] of a call on something that is not there.
pub(crate) fn absence(reason: &str) -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, Refusal(reason.to_owned()))
}

/// Turns the error of a file that is missing into `None`.
pub fn if_there<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}
