//! Why a series of rounds fails. An error travels through a barrier, so that every node returns the same one.

use phantom_transport::{Address, Broken};
use serde::{Deserialize, Serialize};

/// The outcome of a round, or of a part of one.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a series of rounds failed. The kinds differ in what could be done about them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The input is wrong. Trying again will not help.
    #[error("{0}")]
    Input(String),
    /// The node at this address cannot get at the input. Another machine might.
    #[error("{1}")]
    Inaccessible(Address, String),
    /// A node's share is more than its memory or its numbering can hold. More nodes would help.
    #[error("{0}")]
    Memory(String),
    /// Output or a scratch file could not be written.
    #[error("{0}")]
    Disk(String),
    /// A node was lost. The work can start again on those that remain.
    #[error(transparent)]
    Broken(#[from] Broken),
}

impl Error {
    /// The error for a message that no correct node would have sent.
    pub fn malformed() -> Self {
        Broken { peer: None, reason: "a node sent a malformed message".into() }.into()
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::Disk(format!("a scratch file failed: {error}"))
    }
}
