//! Jobs and batches: what a client submits, and what it is told of their progress.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use crate::Provenance;

macro_rules! id {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize, ToSchema)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }

        impl std::str::FromStr for $name {
            type Err = std::num::ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

id! {
    /// Names a job for the life of the cluster.
    JobId
}

id! {
    /// Names a batch for the life of the cluster.
    BatchId
}

/// What the refusal of a batch says if only other users have a snapshot of that name. The expected one may yet be loaded.
pub const NOT_YOURS: &str = "not by you or the operator";
/// What the refusal of a batch says if its snapshot is older than [`Submission::loaded_within`]. A load may yet come.
pub const NOT_LOADED_LATELY: &str = "has not been loaded lately";
/// What a repeated submission is told if its batch is gone. Unlike a missing snapshot, that is no reason to submit it again.
pub const BATCH_REMOVED: &str = "was accepted, and has been removed";
/// What a submission with `repeat_only` is told if it is no repeat, and would otherwise have been accepted.
pub const NO_REPEAT: &str = "no batch has this key";

/// Asks for a batch to be run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Submission {
    /// Chosen at random by the client, so that a repeated request runs once.
    pub key: String,
    /// The snapshot's name.
    pub graph: String,
    /// The user who loaded that snapshot, or `.operator`. By default it is the submitter's own, or else the operator's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub loaded_by: Option<String>,
    /// Refuses the batch unless the snapshot is being loaded, or a load of it has succeeded within so many milliseconds.
    /// A repeated load counts, if it was the loader's or the submitter's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub loaded_within: Option<u64>,
    /// The lines of a batch file: objects, each with a `name` of its own.
    #[schema(value_type = Vec<Object>)]
    #[serde(deserialize_with = "crate::first_value::read_jobs")]
    pub jobs: Vec<serde_json::Value>,
    /// Supersteps between checkpoints; by default the interval adapts to their cost.
    #[schema(minimum = 1)]
    pub checkpoint_every: Option<u64>,
    /// Runs the jobs one by one, with nothing reused.
    #[serde(default)]
    pub no_sharing: bool,
    /// How many groups of nodes should each hold the graph and run passes of their own. Fewer are formed if there are
    /// not that many nodes, or if groups so small could not hold a job. By default the scheduler chooses.
    #[schema(value_type = Option<u32>, minimum = 1)]
    pub groups: Option<std::num::NonZeroU32>,
    /// Refuses the batch unless its key is that of one that has been accepted: for the reason that it would be refused
    /// anyway, or else as `not_found`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub repeat_only: bool,
    /// The user whose token came with it, whose own results are the only earlier ones that its jobs may use. The
    /// server sets it, and leaves it empty for the operator.
    #[serde(skip)]
    pub user: Option<String>,
}

/// A batch, and those of its jobs that the caller may see.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Batch {
    /// Its id.
    pub id: BatchId,
    /// The snapshot's name.
    pub graph: String,
    /// In the order of submission, less any that were removed.
    pub jobs: Vec<JobStatus>,
    /// How many were removed.
    #[serde(default)]
    pub removed: u64,
}

impl Batch {
    /// How many of its jobs have ended.
    pub fn ended(&self) -> usize {
        self.jobs.iter().filter(|job| job.state.has_ended()).count()
    }
}

/// Some consecutive jobs of a listing. It may have none and yet not be the last.
#[derive(Clone, Debug, Default)]
pub struct JobPage {
    /// Oldest first.
    pub jobs: Vec<JobStatus>,
    /// The id after which the next page starts, unless this is the last.
    pub next: Option<JobId>,
}

/// Where a job is in its life.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum JobState {
    /// Waiting for its turn.
    #[default]
    Queued,
    /// Computing, or storing its output.
    Running,
    /// Its whole output is on two machines.
    Done,
    /// It ended with an error.
    Failed,
    /// It was cancelled.
    Cancelled,
}

impl JobState {
    /// Whether nothing more will happen to the job.
    pub fn has_ended(self) -> bool {
        !matches!(self, Self::Queued | Self::Running)
    }
}

impl fmt::Display for JobState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// A job and how far it has come.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct JobStatus {
    /// Its id.
    pub id: JobId,
    /// Its name in its batch.
    pub name: String,
    /// Where it is in its life.
    pub state: JobState,
    /// The latest superstep that it reached.
    pub superstep: u64,
    /// The share of its work that a running job has done, from 0 to 1, if its algorithm can tell.
    #[serde(default)]
    pub progress: Option<f64>,
    /// The superstep of its latest committed checkpoint.
    pub checkpointed_superstep: Option<u64>,
    /// The supersteps at which it restarted.
    pub resumed_from: Vec<u64>,
    /// How often the scheduler has stopped it to run it elsewhere. Those restarts are in `resumed_from` too.
    #[serde(default)]
    pub moves: u32,
    /// Into how many pieces its sources are split. Its supersteps are those of the least advanced.
    #[serde(default)]
    pub pieces: u32,
    /// The machines that hold parts of its output.
    pub stored_on: Vec<String>,
    /// Why it failed, why it cannot start yet, or that its output was lost.
    pub error: Option<String>,
    /// Whether its output is lost, and its last rerun has given no other. It stays `done`, since that output may return.
    #[serde(default)]
    pub rerun_failed: bool,
    /// Why it has not started, for every job that is queued.
    pub waiting: Option<String>,
    /// Its batch.
    pub batch: BatchId,
    /// The snapshot's name.
    pub graph: String,
    /// Whose it is.
    pub user: Option<String>,
    /// The algorithm's name.
    pub algorithm: String,
    /// How many rows its output has, once it is done.
    pub rows: Option<u64>,
    /// Whether it reached its `tolerance` within its `iterations`, if it has one and is done.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub converged: Option<bool>,
    /// When it was accepted, in milliseconds since 1970.
    pub submitted_at: u64,
    /// When it was last rerun.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rerun_at: Option<u64>,
    /// When it first ran.
    pub started_at: Option<u64>,
    /// When it ended.
    pub ended_at: Option<u64>,
    /// The jobs whose results it uses.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub uses: Vec<JobId>,
    /// The job as it was submitted. It may be long, so the listing of a batch leaves it out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub spec: Option<Arc<RawValue>>,
    /// Where its snapshot came from, once it is done. No listing has this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub snapshot: Option<Provenance>,
}
