//! Why a load fails.

use phantom_transport::Broken;
use serde::{Deserialize, Serialize};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a load failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The input is wrong or unreadable. Trying again will not help.
    #[error("{0}")]
    Input(String),
    /// A node's vertices do not fit in its memory.
    #[error("{0}")]
    Memory(String),
    /// A sink or a scratch file failed.
    #[error("{0}")]
    Disk(String),
    /// A node was lost. The load can start again on those that remain.
    #[error(transparent)]
    Broken(#[from] Broken),
}

impl Error {
    /// Another node sent something that no node would.
    pub(crate) fn garbled() -> Self {
        Broken { peer: None, reason: "a node sent a malformed message during the load".into() }.into()
    }
}

impl From<phantom_io::tables::Error> for Error {
    fn from(error: phantom_io::tables::Error) -> Self {
        Self::Input(error.to_string())
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::Disk(format!("the load's scratch file failed: {error}"))
    }
}
