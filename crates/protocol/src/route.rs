//! Which nodes to ask for a shard, and which to store it on.

use std::sync::Arc;

use phantom_storage::ReplicaSet;
use phantom_transport::Address;
use serde::{Deserialize, Serialize};

use crate::Fault;

/// Where the node that computes on a shard reads and writes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Route {
    /// The shard.
    pub shard: u32,
    /// The nodes to ask for the snapshot's pieces, or a checkpoint's.
    pub sources: Vec<Address>,
    /// The nodes that must all have what the run stores, unless the route is only for reading.
    pub replicas: Option<ReplicaSet>,
}

impl Route {
    /// Where to store. It is a fault to store by a route that names nobody.
    pub fn replicas(&self) -> Result<&ReplicaSet, Fault> {
        let nobody = || Fault::Network(None, format!("too few nodes can store shard {}", self.shard));
        self.replicas.as_ref().ok_or_else(nobody)
    }
}

/// A route to the string ids of every shard of a snapshot, for naming vertices in other nodes' shards. It is empty
/// for work that needs none.
pub type Directory = Arc<[Route]>;
