//! What is known of one vertex: its properties, and its rows in a batch's results.

use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use crate::{BatchId, JobId, RowsColumn};

/// Which vertex is wanted.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VertexRequest {
    /// A number or a string. One that the snapshot does not have is an error.
    pub id: Value,
    /// The batch whose results to look it up in. That may have run on another snapshot, such as last night's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub batch: Option<BatchId>,
    /// The user who loaded the snapshot, or `.operator`. By default it is the caller's own, or else the operator's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub loaded_by: Option<String>,
}

/// One vertex.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Vertex {
    /// Its id, of the snapshot's type.
    pub id: Value,
    /// The vertex columns that are open to the caller, each with one value.
    pub properties: Vec<RowsColumn>,
    /// One for each of the caller's jobs in the batch that is done and has a row for each vertex at most, in the batch's order.
    pub results: Vec<VertexResult>,
    /// The names of further such jobs, whose results are lost.
    pub lost: Vec<String>,
}

/// A vertex's row in one result.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct VertexResult {
    /// The job.
    pub job: JobId,
    /// Its name in the batch.
    pub name: String,
    /// The job's own columns, each with one value. It is null if the vertex has no row.
    pub row: Option<Vec<RowsColumn>>,
}
