//! Why a blob could not be stored or read.

use std::io;

use phantom_runtime::memory::OutOfMemory;
use phantom_transport::Address;
use serde::{Deserialize, Serialize};

use crate::{BlobId, Object};

/// The result of a storage call.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a blob could not be stored or read. It travels between nodes.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Error {
    /// There is no room.
    #[error("the disk is full")]
    Full,
    /// A read, a write or an fsync failed.
    #[error("the disk failed: {0}")]
    Disk(String),
    /// The process or its host has run out of file descriptors or kernel memory. The disk is not at fault.
    #[error("a file cannot be opened for now: {0}")]
    Exhausted(String),
    /// The blob was never stored here, or has been deleted.
    #[error("{0} is missing")]
    Missing(BlobId),
    /// The blob no longer matches its checksum, or the disk cannot read it.
    #[error("{0} is damaged")]
    Damaged(BlobId),
    /// Some of a shard's pieces are not where they were sought.
    #[error("pieces of shard {1} of {0} are missing")]
    Incomplete(Object, u32),
    /// The writer belongs to an epoch that has ended.
    #[error("epoch {epoch} is over: the cluster is in epoch {highest}")]
    Fenced {
        /// The writer's epoch.
        epoch: u64,
        /// The highest that the store has seen.
        highest: u64,
    },
    /// The node did not answer.
    #[error("no answer: {0}")]
    Unreachable(String),
    /// The folder is in a format that this build cannot read, and has been left as it was.
    #[error("{0}")]
    Unsupported(String),
    /// The node's memory limit leaves no room for a pack's table. The disk is not at fault.
    #[error("the table that locates a pack's blobs does not fit: {0}; raise --memory or add nodes")]
    OutOfMemory(String),
    /// The node has given the request up, since it made no progress there.
    #[error("a request {0}")]
    Stalled(String),
}

impl Error {
    /// The slices of a blob did not make it up, though it passes its check.
    pub(crate) fn unsteady(id: BlobId) -> Self {
        Self::Disk(format!("{id} differs from one read to the next"))
    }
}

/// An [`Error`], and the node that it concerns.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[error("{node}: {error}")]
pub struct Failure {
    /// The node whose disk failed, or that could not be reached.
    pub node: Address,
    /// What went wrong.
    pub error: Error,
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::from(&error)
    }
}

impl From<&io::Error> for Error {
    fn from(error: &io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            _ if is_over_limit(error) => Self::OutOfMemory(error.to_string()),
            _ if is_exhaustion(error) => Self::Exhausted(error.to_string()),
            _ => Self::Disk(error.to_string()),
        }
    }
}

/// Whether the process lacks memory or descriptors, which says nothing about the data.
pub(crate) fn is_exhaustion(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::OutOfMemory
        || matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE))
}

/// Whether it is the node's own memory limit that leaves no room.
pub(crate) fn is_over_limit(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<OutOfMemory>())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn running_out_of_descriptors_is_not_a_failure_of_the_disk() {
        let error = |code| Error::from(io::Error::from_raw_os_error(code));
        for code in [libc::EMFILE, libc::ENFILE, libc::ENOMEM] {
            assert!(matches!(error(code), Error::Exhausted(_)), "{}", error(code));
        }
        assert!(matches!(error(libc::EIO), Error::Disk(_)));
    }
}
