//! Where a snapshot's vertex table and ids are. A node asks the leader when it first needs a column, or the ids that a result names.

use std::sync::Arc;

use phantom_storage::Object;
use phantom_transport::Address;
use serde::{Deserialize, Serialize};

use crate::{Route, RunId, Snapshot, StoredSplit};

/// What a node seeks of a snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Sought {
    /// The [`Sources`] of its body, or of its ids, with the version of those that the node has from this session.
    Sources(Object, Option<u64>),
    /// The holders of one shard's part of an output.
    Part(Object, u32),
    /// Its splits with these numbers.
    Splits(RunId, Vec<usize>),
}

/// Where that is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Found {
    /// For [`Sought::Sources`].
    Sources(Sources),
    /// The same, as the latest version and the routes in which that differs from the node's.
    Changes(u64, Vec<Route>),
    /// For [`Sought::Part`].
    Part(Vec<Address>),
    /// For [`Sought::Splits`], in the same order.
    Splits(Vec<HeldSplit>),
    /// The snapshot has been removed, or its load has been stopped.
    Nothing,
}

/// The shards of a snapshot, any of which may be the [source](Snapshot::is_source) of some rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sources {
    /// Rises whenever they change.
    pub version: u64,
    /// The snapshot.
    pub snapshot: Arc<Snapshot>,
    /// By shard. The first holder of each is the most likely to have its splits too.
    pub routes: Arc<[Route]>,
}

/// A split, and the nodes to ask for it.
pub type HeldSplit = (StoredSplit, Vec<Address>);
