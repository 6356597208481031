//! A path or a ring of a result, with the stored rows of each step.

use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use crate::{BatchId, JobStatus, RowsColumn};

/// The most steps in a trace that follows parents. Of a longer path it has the last ones.
pub const MAX_TRACE_STEPS: usize = 24;

/// The most rows that are given for one step.
pub const MAX_STEP_ROWS: usize = 10;

/// Asks for the path to a vertex, of a job that gives `parent`, or for the cycle that gave it its row in `cycles`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TraceRequest {
    /// Chosen at random by the client, so that a repeated request follows the same search.
    pub key: String,
    /// The vertex: a number or a string.
    pub to: Value,
}

/// How far a trace has come.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum Trace {
    /// A job of the caller's is looking for the cycle's steps. Repeat the request, which removes that job in the end.
    Searching {
        /// The batch of that job.
        batch: BatchId,
        /// Why that job has not started, if it has not.
        waiting: Option<String>,
    },
    /// The steps have been found.
    Done {
        /// From the source on. There is none if the vertex is the source of a path.
        steps: Vec<TraceStep>,
        /// Whether earlier steps have been left out.
        is_cut: bool,
        /// Why a path's steps have no rows, if its snapshot is gone or closed to the caller.
        no_rows: Option<String>,
    },
}

/// One step away from the source. Its rows lead the other way if the job's `direction` does.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TraceStep {
    /// The vertex that it leaves.
    pub from: Value,
    /// The vertex that it reaches.
    pub to: Value,
    /// The time of its rows, as the result has times, if the job goes by those.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time: Option<i64>,
    /// `src`, `dst` and the edge columns of the rows that the job could take for it.
    pub columns: Vec<RowsColumn>,
    /// Whether there are more such rows than these.
    pub has_more: bool,
}

impl JobStatus {
    /// Whether a path of so many steps keeps to the job's `max_depth`. In `temporal_reach` a chain of parents may not, and a trace then
    /// searches for one that does.
    pub fn allows_path(&self, steps: usize) -> bool {
        #[derive(Deserialize)]
        struct Limit {
            max_depth: f64,
        }
        let spec = self.spec.as_ref().filter(|_| self.algorithm == "temporal_reach");
        let limit = spec.and_then(|spec| serde_json::from_str(spec.get()).ok());
        limit.is_none_or(|Limit { max_depth }| steps as f64 <= max_depth)
    }
}
