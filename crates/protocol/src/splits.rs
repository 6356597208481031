//! What is stored of one split of a vertex table. It is an object of its own, so that attempts and snapshots can share it.

use phantom_storage::{BlobId, Kind, Object};
use serde::{Deserialize, Serialize};

use crate::RunId;

/// The objects of a run's splits are numbered from here on, above its series.
const FIRST_NUMBER: u64 = 1 << 32;

/// A split that is whole on two machines. Its object has one shard, which need not lie beside any of a snapshot's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredSplit {
    /// Its number in the load or the snapshot that lists it.
    pub split: u32,
    /// The attempt that stored it, and its number there. Its pieces may be cut otherwise each time that it is stored, so only
    /// those make a name that always means the same bytes.
    pub stored_as: (RunId, u32),
    /// How many pieces it has.
    pub pieces: u32,
    /// What one copy of them takes.
    pub bytes: u64,
}

impl StoredSplit {
    /// One that `run` begins to store.
    pub fn empty(run: RunId, split: u32) -> Self {
        Self { split, stored_as: (run, split), pieces: 0, bytes: 0 }
    }

    /// Whether an object is that of some split.
    pub fn names(object: Object) -> bool {
        object.kind == Kind::Snapshot && object.number >= FIRST_NUMBER
    }

    /// The object that it is.
    pub fn object(&self) -> Object {
        let (RunId(run), split) = self.stored_as;
        Object { kind: Kind::Snapshot, run, number: FIRST_NUMBER + u64::from(split) }
    }

    /// One of its pieces.
    pub fn blob(&self, piece: u64) -> BlobId {
        self.object().blob(0, piece)
    }
}
