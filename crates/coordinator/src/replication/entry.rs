//! What the inventory keeps for each object.

use std::sync::Arc;

use phantom_protocol::RunId;

use super::arrangement::Arrangement;

/// A point in the order of commits. A node's listing says nothing of objects committed after it was asked for.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub struct CommitCount(pub(super) u64);

/// The copies of one object.
pub struct Entry {
    /// The snapshot beside whose shards the object is stored.
    pub snapshot: RunId,
    pub arrangement: Arc<Arrangement>,
    /// What one copy of it takes, if that is known. Those of a snapshot's own series are in its record.
    pub bytes: Option<u64>,
    /// Whether its copies are known to be where they belong.
    pub(super) is_settled: bool,
    /// How many tasks have sought a shard of it since its copies last changed.
    pub fruitless_tasks: u32,
    pub(super) committed: CommitCount,
    /// Whether repair has failed to join its damaged copies, as they now are, into whole ones.
    pub(super) is_unjoinable: bool,
}
