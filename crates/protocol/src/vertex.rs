//! Requests that a coordinator sends a node outside its session: to find one vertex, and then to read all about it.

use std::sync::Arc;

use phantom_format::columns::decimal::Precision;
use phantom_format::jobs::Id;
use phantom_storage::Object;
use phantom_transport::{Address, Request};
use serde::{Deserialize, Serialize};

use crate::{Directory, Fault, Route, Snapshot};

/// Has one node ask the holders of all shards for a vertex.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindVertex {
    /// Where to look.
    pub snapshot: Arc<Snapshot>,
    /// It is of the snapshot's kind.
    pub id: Id,
    /// To the ids of every shard, in order.
    pub directory: Directory,
}

impl Request for FindVertex {
    const NAME: &str = "node.find_vertex";
    /// Its shard and its index there, if there is such a vertex.
    type Response = Result<Option<(u32, u32)>, Fault>;
}

/// Has a holder of a vertex's shard read it. The answer's bulk has an encoded column of one value for each property, and then
/// for each column of each result in which the vertex has a row.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadVertex {
    /// What it is in.
    pub snapshot: Arc<Snapshot>,
    /// To its shard's ids and properties.
    pub route: Route,
    /// Its index in that shard.
    pub index: u32,
    /// The properties' positions. A decimal's may be followed by that of its digits.
    pub properties: Vec<usize>,
    /// Some results on that snapshot, each with the holders of that shard's part.
    pub outputs: Vec<(Object, Vec<Address>)>,
    /// For naming the vertices that its rows name.
    pub directory: Directory,
}

impl Request for ReadVertex {
    const NAME: &str = "node.read_vertex";
    /// For each result in which it has a row, the precision of each column that is a decimal.
    type Response = Result<Vec<Option<Vec<Option<Precision>>>>, Fault>;
}
