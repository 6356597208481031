//! Lets machines find out whether they read the same bytes at one path.
//!
//! A process that can prove that it has the very file that was planned need do no more. Any other may have its own copy.
//! It takes a [`Digest`] of all of that, to be compared with another machine's. Every read is held to one stamp, so the
//! digest is of the bytes that are parsed.

use std::fmt;

use phantom_store::file::File;
use serde::{Deserialize, Serialize};

use crate::{Digest, Error, Notes, Split};

/// How many bytes make one task, so that a large file is hashed by many threads.
const BLOCK_BYTES: u64 = 16 << 20;

/// A file on a disk, as the plan found it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Original(File);

impl Split {
    /// The split's file and its files of deletes, as far as they are on disks.
    pub fn originals(&self) -> impl Iterator<Item = Original> {
        self.files().filter_map(Original::of)
    }
}

impl Original {
    /// A `file`, unless it is in S3, where every read names its version.
    pub(crate) fn of(file: &File) -> Option<Self> {
        file.stamp.map(|_| Self(file.clone()))
    }

    /// Whether this process reads the planned file itself, and any change to that would show. It fails if what it has is plainly another.
    pub fn is_here(&self, notes: &Notes) -> Result<bool, Error> {
        let here = notes.pin(&self.0)?.stamp;
        Ok(here
            .zip(self.0.stamp)
            .is_some_and(|(here, planned)| here.is_of_same_file(&planned) && here.shows_changes()))
    }

    /// Whether other machines may have their own copies of it, as they do not on a file system such as NFS.
    pub fn may_be_a_copy(&self) -> bool {
        self.0.stamp.is_some_and(|stamp| !stamp.is_shared)
    }

    /// Where it is.
    pub fn path(&self) -> &str {
        &self.0.path
    }

    /// How many blocks it has.
    pub fn blocks(&self) -> u64 {
        self.0.len.div_ceil(BLOCK_BYTES)
    }

    /// The digest of one block of what this process has at the file's path.
    pub fn digest(&self, block: u64, notes: &Notes) -> Result<Digest, Error> {
        let start = block * BLOCK_BYTES;
        notes.pin(&self.0)?.digest(start..self.0.len.min(start + BLOCK_BYTES))
    }
}

impl fmt::Display for Original {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
