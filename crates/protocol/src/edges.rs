//! A request that a coordinator sends a node outside its session: to pick the rows at or among some vertices.

use std::sync::Arc;

use phantom_format::columns::TimeOrder;
use phantom_format::jobs::Id;
use phantom_layout::Timelines;
use phantom_transport::Request;
use serde::{Deserialize, Serialize};

use crate::{Fault, Route, Snapshot};

/// Has one node gather a page of rows. The answer's bulk has the page's encoded columns.
/// The rows are always in the same order.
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
    type Response = Result<EdgesFound, Fault>;
}

/// What a [`PickEdges`] has found beside its page.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EdgesFound {
    /// How many rows all pages have.
    pub rows: u64,
    /// The positions of the ids that are no vertex's.
    pub unknown: Vec<usize>,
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
    /// Which of the rows that pass the filter each vertex picks, unless it is all of them.
    pub latest: Option<Latest>,
}

impl EdgeQuery {
    /// The order of an answer, which does not show where it was read.
    pub fn order(&self) -> TimeOrder {
        let time =
            self.latest.map_or(Timelines::time_among(&self.snapshot.edge_fields), |latest| latest.time);
        let time = self.columns.iter().position(|&field| Some(field) == time.map(|time| time + 2));
        TimeOrder { time, is_latest_first: self.latest.is_some() }
    }
}

/// A vertex's latest rows.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Latest {
    /// How many they are at most.
    pub count: u64,
    /// The position among the edge columns of their time, which is among the columns to send. Without one, any rows will do.
    pub time: Option<usize>,
    /// Whether the rows that leave the vertex count, and whether those that arrive there do.
    pub sides: [bool; 2],
}
