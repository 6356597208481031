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
    /// Bytes of work messages. A batch counts more.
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
    /// The sources that `missing_sources` left out, because they are unknown or filtered out.
    #[serde(default)]
    pub skipped_sources: Vec<serde_json::Value>,
    /// How many iterations ran, for a `pagerank` with a `tolerance`.
    pub iterations: Option<u64>,
    /// Whether the last of those changed the ranks by less than the `tolerance`.
    pub converged: Option<bool>,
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
    /// Time from submission to the last job's end; supersteps with each pass counted once. The bytes are all that the
    /// nodes sent while they worked for it alone, and at least its `message_bytes`, its outputs and its checkpoints.
    #[serde(flatten)]
    pub cost: Cost,
    /// The bytes of its passes' work messages, and of the topology that was copied to form groups.
    #[serde(default)]
    pub message_bytes: u64,
    /// The median of its jobs' waits.
    pub median_wait_seconds: f64,
    /// The wait that only the slowest 1% of its jobs exceed.
    pub p99_wait_seconds: f64,
    /// The nodes' processor time during the batch, for whatever work, over their threads' time. If the leader changed
    /// meanwhile it is of the time since then, and it is null if none of the batch's time is known.
    #[serde(default)]
    pub busy: Option<f64>,
    /// How often a pass with any of its jobs was suspended to make room for other work. If the leader changed meanwhile,
    /// it counts from then.
    #[serde(default)]
    pub suspensions: u64,
    /// The bytes of the checkpoints that those passes stored, for whatever reason, counting one copy. It counts from the
    /// same time.
    #[serde(default)]
    pub checkpoint_bytes: u64,
    /// Where the time went.
    #[serde(default)]
    pub timeline: BatchTimeline,
}

/// When each group of nodes worked on a batch. Its size is bounded, however many passes and nodes there are.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BatchTimeline {
    /// How busy the cluster was in each of up to 120 equal parts of the batch's `seconds`. It is null for a part that
    /// came before the present leader.
    pub busy: Vec<Option<f64>>,
    /// In the order in which they began. After 127 of them, one more row stands for all the others.
    pub groups: Vec<GroupTimeline>,
}

/// What one group of nodes did for a batch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GroupTimeline {
    /// The name of its first node. It is empty in the row that stands for several groups.
    pub first_node: String,
    /// How many nodes it has.
    pub nodes: u32,
    /// By their starts. Passes that ran at once overlap.
    pub spans: Vec<Span>,
}

/// One attempt at a pass, a layout or a sum. A batch has at most 512 spans, and beyond that neighbours are joined.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Span {
    /// The pass's algorithm, `layout` while the group is formed, `sum` while a split job's pieces are added up, or
    /// `mixed` for unlike spans that were joined.
    pub work: String,
    /// In seconds since the batch was submitted.
    pub start: f64,
    /// Likewise. It is the present for one that still runs.
    pub end: f64,
    /// How it came out.
    pub state: SpanState,
    /// How many attempts it stands for.
    pub attempts: u32,
    /// How many of the batch's jobs they began with.
    pub jobs: u32,
    /// How many supersteps they ran, if they are complete.
    pub supersteps: u64,
}

/// How an attempt came out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SpanState {
    /// It ran to its end.
    #[default]
    Complete,
    /// It met a fault, was suspended or moved, or its jobs were cancelled.
    Stopped,
    /// It has not ended.
    Running,
}
