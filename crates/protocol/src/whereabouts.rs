//! Where a snapshot's vertex table is. A node asks the leader when it first needs one of the columns.

use std::sync::Arc;

use phantom_transport::Address;
use serde::{Deserialize, Serialize};

use crate::{Route, RunId, Snapshot, StoredSplit};

/// What a node seeks of a snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Sought {
    /// Its [`Sources`].
    Sources(RunId),
    /// Its splits with these numbers.
    Splits(RunId, Vec<usize>),
}

/// Where that is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Found {
    /// For [`Sought::Sources`].
    Sources(Sources),
    /// For [`Sought::Splits`], in the same order.
    Splits(Vec<HeldSplit>),
    /// The snapshot has been removed, or its load has been stopped.
    Nothing,
}

/// The shards of a snapshot, any of which may be the [source](Snapshot::is_source) of some rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sources {
    /// The snapshot.
    pub snapshot: Arc<Snapshot>,
    /// By shard. The first holder of each is the most likely to have its splits too.
    pub routes: Arc<[Route]>,
}

/// A split, and the nodes to ask for it.
pub type HeldSplit = (StoredSplit, Vec<Address>);
