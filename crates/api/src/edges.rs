//! The stored rows at or among some vertices, which the nodes pick.

use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use crate::RowsColumn;

/// Which rows are wanted: exactly one of `among` and `at` says. An id is a number or a string, and one that the snapshot
/// does not have is passed over.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct EdgesRequest {
    /// The rows with both ends among these vertices.
    pub among: Option<Vec<Value>>,
    /// The rows with either end among them.
    pub at: Option<Vec<Value>>,
    /// A SQL boolean over the edge columns, `src` and `dst`. Only rows for which it is true count.
    pub edge_where: Option<String>,
    /// With `at`: only so many of each vertex's rows, the latest by `time`. A row that two vertices pick comes once.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub latest: Option<u64>,
    /// With `latest`: an edge column of integers, dates or timestamps. NULL is the earliest. Without one, any rows will do.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub time: Option<String>,
    /// With `latest`: which of its rows a vertex picks from. By default it is both kinds.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub direction: Option<Direction>,
    /// With more rows than this the request is refused, and says how many there are. It is 10,000 by default.
    pub limit: Option<u64>,
    /// The `next` of the last answer to this request.
    pub after: Option<String>,
    /// The user who loaded the snapshot, or `.operator`. By default it is the caller's own, or else the operator's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub loaded_by: Option<String>,
    /// Whether the server itself has written the `src` and `dst` in `edge_where`, so that they can only mean a row's ends.
    #[serde(skip)]
    pub means_ends: bool,
}

/// Some of the rows at a vertex.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Direction {
    /// Those that it has sent.
    Out,
    /// Those that it has received.
    In,
    /// All of them.
    Both,
}

/// Some of the rows, column by column.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Edges {
    /// `src`, `dst`, and the edge columns.
    pub columns: Vec<RowsColumn>,
    /// If there are more rows, the `after` that gives them.
    pub next: Option<String>,
    /// The column of times that orders an answer of one page. Whoever joins several pages must sort them by it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time: Option<String>,
    /// The ids that were passed over, because the snapshot has no such vertices.
    #[serde(default)]
    pub unknown: Vec<Value>,
}
