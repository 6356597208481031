//! A request that a coordinator sends a node outside its session: to pick the rows at or among some vertices.

use std::sync::Arc;

use phantom_format::jobs::Id;
use phantom_transport::Request;
use serde::{Deserialize, Serialize};

use crate::{Fault, Route, Snapshot};

/// Has one node gather a page of rows. It answers with the number of rows in all pages, and the bulk has the page's
/// encoded columns. The rows are always in the same order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PickEdges {
    /// Which rows, and which of their columns.
    pub query: EdgeQuery,
    /// The vertices, which are distinct and of the snapshot's kind.
    pub ids: Vec<Id>,
    /// With more rows than this, they are only counted.
    pub limit: u64,
    /// How many rows come before the page.
    pub skip: u64,
}

impl Request for PickEdges {
    const NAME: &str = "node.pick_edges";
    type Response = Result<u64, Fault>;
}

/// What every node that helps with a [`PickEdges`] must know.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EdgeQuery {
    /// What to read.
    pub snapshot: Arc<Snapshot>,
    /// For every shard, in order.
    pub routes: Vec<Route>,
    /// Whether both ends of a row must be among the vertices, and not just one.
    pub needs_both_ends: bool,
    /// A filter that has been checked against the snapshot's [row fields](Snapshot::row_fields).
    pub filter: Option<String>,
    /// The positions among those fields of the columns to send.
    pub columns: Vec<usize>,
}
