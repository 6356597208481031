//! A request that a coordinator sends a node outside its session: to pick a few rows of a result.

use std::sync::Arc;

use phantom_format::columns::decimal::Precision;
use phantom_format::graph::Ranking;
use phantom_format::jobs::Id;
use phantom_storage::Object;
use phantom_transport::Request;
use serde::{Deserialize, Serialize};

use crate::{Fault, Route, Snapshot};

/// Has one node gather some rows from the holders of all shards. The answer's bulk has an encoded column for `id`, for
/// each of the result's columns, and for each property.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PickRows {
    /// What to read.
    pub result: StoredResult,
    /// Which of its rows.
    pub pick: Pick,
    /// For every shard, in order.
    pub routes: Vec<Route>,
}

impl Request for PickRows {
    const NAME: &str = "node.pick_rows";
    /// For each column, its precision if it is a decimal that the job computed.
    type Response = Result<Vec<Option<Precision>>, Fault>;
}

/// A job's result, and the properties that are wanted beside it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredResult {
    /// What it was computed on.
    pub snapshot: Arc<Snapshot>,
    /// Where it is stored.
    pub output: Object,
    /// The names of its columns beside `id`.
    pub columns: Vec<String>,
    /// Whether the job chose those names, so that they mean nothing.
    pub has_chosen_columns: bool,
    /// The column by which rows lead, unless it is the first or another is asked for.
    pub first_value: Option<String>,
    /// The properties' positions. A decimal's may be followed by that of its digits.
    pub properties: Vec<usize>,
}

/// Which rows to pick. Its ids are of the snapshot's kind.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Pick {
    /// So many leading rows.
    Top(usize, Ranking),
    /// Those of these distinct vertices, in their order.
    Ids(Vec<Id>),
    /// The end of the path to this vertex, or all of it if it is short.
    PathTo(Id),
}

/// The column of a result that paths follow.
pub const PARENT_COLUMN: &str = "parent";
