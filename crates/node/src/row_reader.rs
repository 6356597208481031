//! Where a node finds the stored rows, and the ids of their ends.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use phantom_format::columns::Value;
use phantom_format::graph::ShardId;
use phantom_format::jobs::Id;
use phantom_protocol::{Fault, Route};

use crate::columns::ShardColumns;
use crate::context::Context;
use crate::local_graph::LocalGraph;
use crate::run::Routes;
use crate::used::Elsewhere;

/// Reads the rows that this node's shards hold.
pub struct RowReader<'a> {
    pub node: &'a Arc<Context>,
    pub graph: &'a LocalGraph,
    pub routes: Routes,
    pub elsewhere: Elsewhere,
    /// Whether to use the node's cache.
    pub sharing: bool,
    /// Counts the bytes of the rows that it fetches to keep, which no exchange carries.
    pub fetched: Arc<AtomicU64>,
}

impl RowReader<'_> {
    /// The position of a shard among this node's.
    pub fn local_shard(&self, shard: u32) -> Option<usize> {
        self.routes.iter().position(|route| route.shard == shard)
    }

    pub fn columns<'a>(&'a self, route: &'a Route) -> ShardColumns<'a> {
        ShardColumns { node: self.node, snapshot: &self.graph.snapshot, route, sharing: self.sharing }
    }

    pub async fn id_at(&self, (shard, index): (ShardId, u32)) -> Result<Id, Fault> {
        self.id_in(&self.elsewhere.directory[shard.index()], index).await
    }

    pub async fn id_in(&self, route: &Route, index: u32) -> Result<Id, Fault> {
        Ok(match self.columns(route).ids().await?.get(index as usize) {
            Value::Int(id) => Id::Int(id),
            Value::String(id) => Id::Text(String::from_utf8_lossy(id).chars().take(200).collect()),
            _ => unreachable!("ids are integers or strings"),
        })
    }
}
