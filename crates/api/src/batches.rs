//! Batches in brief, so that a year of nights can be listed without their jobs.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{BatchId, JobId};

/// How those of a batch's jobs stand that the caller may see.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BatchSummary {
    /// The batch.
    pub id: BatchId,
    /// Its snapshot's name.
    pub graph: String,
    /// The user who loaded that, or null if the operator did.
    #[serde(default)]
    pub loaded_by: Option<String>,
    /// When that was loaded, which tells it from others of its name. It is null while it loads, and once nothing is left of it.
    pub loaded_at: Option<u64>,
    /// The lowest of the jobs' ids.
    pub first_job: JobId,
    /// The highest.
    pub last_job: JobId,
    /// How many there are. The next six counts add up to it.
    pub jobs: u32,
    /// How many wait.
    pub queued: u32,
    /// How many run.
    pub running: u32,
    /// How many have a result that can be read.
    pub done: u32,
    /// How many are done, but have lost both copies of a part of their result.
    pub unreadable: u32,
    /// How many failed.
    pub failed: u32,
    /// How many were cancelled.
    pub cancelled: u32,
    /// How many more it had, which have been removed.
    #[serde(default)]
    pub removed: u32,
    /// How many of those had failed, been cancelled or lost their results.
    #[serde(default)]
    pub removed_without_result: u32,
    /// How often they have restarted, in all.
    pub resumes: u64,
    /// When it was accepted, in milliseconds since 1970.
    pub submitted_at: u64,
    /// For how many milliseconds it had ended before jobs of it were rerun. They are no part of its length.
    #[serde(default)]
    pub idle: u64,
    /// When the first of those that wait was submitted or rerun.
    #[serde(default)]
    pub queued_since: Option<u64>,
    /// When one of the jobs last ended.
    pub last_ended_at: Option<u64>,
}

/// Some consecutive batches of a listing. It may have none and yet not be the last.
#[derive(Clone, Debug, Default)]
pub struct BatchPage {
    /// Oldest first.
    pub batches: Vec<BatchSummary>,
    /// The job after which the next page starts, unless this is the last.
    pub next: Option<JobId>,
}
