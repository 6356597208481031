//! What jobs and batches cost.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{BatchId, JobId};

/// What some work cost, summed over the nodes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Cost {
    /// Wall-clock time.
    pub seconds: f64,
    /// How many supersteps ran.
    pub supersteps: u64,
    /// How many remote copies the layout keeps.
    pub mirrors: u64,
    /// How many remote neighbours have no copy.
    pub phantoms: u64,
    /// Bytes of work messages.
    pub bytes_sent: u64,
    /// Peak memory of edges, mirrors and their tables.
    pub graph_bytes: u64,
    /// Peak memory of jobs' state.
    pub state_bytes: u64,
    /// Peak memory of send and receive buffers.
    pub buffer_bytes: u64,
}

/// What a job cost. Jobs that shared a pass each report the whole pass.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct JobReport {
    /// The job.
    pub id: JobId,
    /// Its name.
    pub name: String,
    /// From submission to its first superstep.
    pub wait_seconds: f64,
    /// What its pass cost.
    #[serde(flatten)]
    pub cost: Cost,
    /// From the pass's first superstep to the end of its last, on the slowest node.
    pub compute_seconds: f64,
    /// How many checkpoints the pass took.
    pub checkpoints: u64,
    /// How many jobs shared that pass, this one included.
    pub jobs_in_pass: u32,
    /// The sources that `samples` chose.
    pub sources: Vec<serde_json::Value>,
    /// How many iterations ran, for a `pagerank` with a `tolerance`.
    pub iterations: Option<u64>,
    /// Where the time went.
    pub timeline: Vec<Superstep>,
}

/// Where one superstep's time went, in seconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Superstep {
    /// How many supersteps this stands for: more than one in a long pass.
    pub supersteps: u64,
    /// Computing, with transfers hidden behind it.
    pub compute: f64,
    /// Transfers that spilled past the computation.
    pub transfer: f64,
    /// Waiting for the other nodes.
    pub barrier: f64,
    /// Bytes of work messages received.
    pub received_bytes: u64,
    /// Those of them that came only after their receiver had reached the barrier.
    pub spilled_bytes: u64,
    /// The node that arrived last.
    pub last_node: String,
}

/// What a batch cost.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct BatchReport {
    /// The batch.
    pub id: BatchId,
    /// How many jobs it has.
    pub jobs: u32,
    /// How many of them are done.
    pub done: u32,
    /// How many passes they took.
    pub passes: u32,
    /// The most groups of nodes that worked on it at once.
    #[serde(default)]
    pub groups: u32,
    /// Time from submission to the last job's end; supersteps and bytes with each pass counted once. The bytes
    /// include the topology that was copied to form groups.
    #[serde(flatten)]
    pub cost: Cost,
    /// The median of its jobs' waits.
    pub median_wait_seconds: f64,
    /// The wait that only the slowest 1% of its jobs exceed.
    pub p99_wait_seconds: f64,
}
