//! The names of what is stored.

use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// What an object is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Kind {
    /// A loaded graph.
    Snapshot,
    /// One job's answer.
    Output,
    /// The state of a pass at one superstep.
    Checkpoint,
}

/// Something that is committed and deleted as a whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Object {
    /// What it is for.
    pub kind: Kind,
    /// The attempt at a load or a pass that wrote it. No two attempts may share a number: that is why an
    /// id always names the same bytes, and why a stale disk can lack a blob but never hold a wrong one.
    pub run: u64,
    /// Which of the run's objects it is: an output's job, or a checkpoint's superstep.
    pub number: u64,
}

impl Object {
    /// Names one piece of one of this object's shards.
    pub fn blob(self, shard: u32, piece: u64) -> BlobId {
        BlobId { object: self, shard, piece }
    }

    pub(crate) fn blobs_of(self, shard: u32) -> RangeInclusive<BlobId> {
        self.blob(shard, 0)..=self.blob(shard, u64::MAX)
    }
}

/// The name of an immutable run of bytes: the unit that is checksummed, read and repaired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlobId {
    /// The object it belongs to.
    pub object: Object,
    /// The shard it describes. All pieces of a shard are kept on the same nodes.
    pub shard: u32,
    /// Which part of the shard it is, numbered as the writer likes.
    pub piece: u64,
}

/// How much of one shard of one object a node has. The copy is whole if no piece is missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Holding {
    /// The object.
    pub object: Object,
    /// Its shard.
    pub shard: u32,
    /// How many pieces are durable here and not known to be damaged. It may be none.
    pub pieces: u32,
}

impl fmt::Display for Object {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = match self.kind {
            Kind::Snapshot => "snapshot",
            Kind::Output => "output",
            Kind::Checkpoint => "checkpoint",
        };
        write!(f, "{kind} {}.{}", self.run, self.number)
    }
}

impl fmt::Display for BlobId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "piece {} of shard {} of {}", self.piece, self.shard, self.object)
    }
}
