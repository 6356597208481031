//! Blobs that the disk has failed to read, or has delivered wrong. [`retry`](crate::retry) brings them back.
//!
//! Neither shows anything about the data: the device may be away for a moment, or a cable or a cached page may be bad,
//! and the same may go for the other copy. Such a blob is *withheld*. It does not count as a copy, so repair makes
//! another, but its file is kept until the blob has been read after all, here or where it was written again, or has been deleted by order.
//!
//! A pack is withheld too if its table had no room under the memory limit at the start.
//!
//! What is delivered wrong several times in a row is taken for *rotten*. Nobody waits for that and it is tried less
//! often, but it is kept all the same. A pack whose table is rotten cannot say what is in it, so it is kept until the
//! leader, which knows when nothing lacks a copy, has it [discarded](crate::pack_store::PackStore::discard).

use std::collections::BTreeSet;

use crate::BlobId;

/// After so many retries that have delivered wrong bytes, what a pack withholds is taken for rotten.
const MISMATCHES: u32 = 5;

/// What is withheld of one pack.
#[derive(Clone, Default)]
pub(crate) struct Withheld {
    /// Whether it is the table that cannot be read, and with it every blob.
    pub table: bool,
    pub blobs: BTreeSet<BlobId>,
    /// Blobs for which a higher pack withholds other bytes. Those may be the right ones, so these do not return.
    pub(crate) outdated: BTreeSet<BlobId>,
    /// How many retries have delivered all of it wrong, since it last grew.
    pub(crate) mismatches: u32,
}

impl Withheld {
    pub fn add_table(&mut self) {
        *self = Self { table: true, ..Self::default() };
    }

    pub fn add_blob(&mut self, id: BlobId) {
        self.blobs.insert(id);
        self.mismatches = 0;
    }

    pub fn mark_outdated(&mut self, id: BlobId) {
        self.outdated.insert(id);
    }

    pub fn is_empty(&self) -> bool {
        !self.table && self.blobs.is_empty()
    }

    pub fn is_expected_back(&self) -> bool {
        !self.is_empty() && !self.is_rotten()
    }

    pub fn is_rotten(&self) -> bool {
        !self.is_empty() && self.mismatches >= MISMATCHES
    }

    pub fn has_rotten_table(&self) -> bool {
        self.table && self.is_rotten()
    }
}
