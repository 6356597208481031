//! What is stored of one split of a vertex table. Splits lie in objects apart from any snapshot's, so that attempts and snapshots
//! can share them. Small ones share an object, so that the number of objects follows the bytes and not the files.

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
    /// The attempt that stored it, and the number there of its object's first split. Its pieces may be cut otherwise each time
    /// that it is stored, so only those make a name that always means the same bytes.
    pub stored_as: (RunId, u32),
    /// How many pieces its object has.
    pub pieces: u32,
    /// What one copy of its object takes.
    pub bytes: u64,
    /// Where its own pieces begin among those.
    #[serde(default)]
    pub first_piece: u32,
    /// How many of those bytes are other splits'.
    #[serde(default)]
    pub bytes_of_others: u64,
}

impl StoredSplit {
    /// One with which `run` begins an object.
    pub fn empty(run: RunId, split: u32) -> Self {
        Self { split, stored_as: (run, split), pieces: 0, bytes: 0, first_piece: 0, bytes_of_others: 0 }
    }

    /// Whether an object is that of some splits.
    pub fn names(object: Object) -> bool {
        object.kind == Kind::Snapshot && object.number >= FIRST_NUMBER
    }

    /// The object that it is in.
    pub fn object(&self) -> Object {
        let (RunId(run), split) = self.stored_as;
        Object { kind: Kind::Snapshot, run, number: FIRST_NUMBER + u64::from(split) }
    }

    /// What one copy of its own pieces takes.
    pub fn own_bytes(&self) -> u64 {
        self.bytes.saturating_sub(self.bytes_of_others)
    }

    /// One of its own pieces.
    pub fn blob(&self, piece: u64) -> BlobId {
        self.object().blob(0, u64::from(self.first_piece) + piece)
    }
}
