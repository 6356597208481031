//! The records of passes: their lanes, their checkpoints and what they cost.

use std::sync::Arc;

use phantom_algorithms::Registry;
use phantom_api::{Cost, JobId, Superstep};
use phantom_catalogue::Change;
use phantom_format::jobs::Job;
use phantom_protocol::{LaneSet, RunId};
use phantom_storage::Object;
use serde::{Deserialize, Serialize};

use super::{Options, Record};
use crate::ids::PassId;

/// Jobs that run together. It is stored once, with its first checkpoint, which fits exactly these lanes.
#[derive(Serialize, Deserialize)]
pub struct PassRecord {
    pub id: PassId,
    pub snapshot: RunId,
    pub options: Options,
    /// What each lane computes.
    #[serde(rename = "work")]
    pub lanes: Arc<[Job]>,
    /// The jobs that want each lane's answer. Identical jobs share a lane, and a lane that has none left is
    /// closed.
    #[serde(rename = "riders")]
    pub jobs_by_lane: Vec<Vec<JobId>>,
    /// The width of the attempt that made its checkpoint, which resumes at no other.
    #[serde(default)]
    pub width: Option<usize>,
    pub checkpoint: Option<Object>,
}

/// A pass's latest checkpoint, which takes the place of the one in its [`PassRecord`].
///
/// Lanes can take megabytes and a checkpoint can follow every superstep, so the two are written apart.
#[derive(Serialize, Deserialize)]
pub struct CheckpointRecord {
    pub pass: PassId,
    pub checkpoint: Object,
    /// The width of the attempt that made it. Builds that did not write this kept one width for the pass.
    #[serde(default)]
    pub width: Option<usize>,
    /// The lanes that were closed when it was committed. A pass that resumes from it may never answer them.
    #[serde(default)]
    pub closed: LaneSet,
}

impl PassRecord {
    /// The lanes whose answers somebody still wants, with what each computes.
    pub fn open_lanes(&self) -> impl Iterator<Item = (usize, &Job)> + Clone {
        self.lanes.iter().enumerate().filter(|&(lane, _)| !self.jobs_by_lane[lane].is_empty())
    }

    pub fn closed_lanes(&self) -> LaneSet {
        (0..self.lanes.len()).filter(|&lane| self.jobs_by_lane[lane].is_empty()).collect()
    }

    /// The width at which it must resume, if it has a checkpoint.
    pub fn saved_width(&self) -> Option<usize> {
        self.checkpoint.and(self.width)
    }

    /// How many of its lanes an attempt that starts now would do anything for. One that resumes leaves out the closed ones,
    /// if its algorithm can.
    pub fn lanes_at_work(&self, algorithms: Registry) -> usize {
        match self.checkpoint.is_some() && algorithms.can_narrow(&Vec::from_iter(self.lanes.iter())) {
            true => self.open_lanes().count(),
            false => self.lanes.len(),
        }
    }

    /// Takes a later checkpoint in place of its own.
    pub fn advance_to(&mut self, latest: &CheckpointRecord) {
        self.checkpoint = Some(latest.checkpoint);
        self.width = latest.width.or(self.width);
        let lanes = self.jobs_by_lane.iter_mut().enumerate();
        lanes.filter(|&(lane, _)| latest.closed.contains(lane)).for_each(|(_, jobs)| jobs.clear());
    }

    /// The changes that take it out of the catalogue, with its latest checkpoint.
    pub fn deletions(&self) -> [Change; 2] {
        [self.delete(), Change::Delete(format!("{}/{}", CheckpointRecord::TABLE, self.id))]
    }
}

/// What an attempt at a pass had cost when it last answered a job, or when it ended.
#[derive(Serialize, Deserialize)]
pub struct ReportRecord {
    pub run: RunId,
    pub cost: Cost,
    pub compute_seconds: f64,
    pub checkpoints: u64,
    pub jobs: u32,
    pub started_at: u64,
    pub ended_at: u64,
    pub timeline: Vec<Superstep>,
    #[serde(default)]
    pub group: GroupReport,
    /// The checkpoint at which it began. Its cost counts the supersteps before that too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resumed_from: Option<Object>,
}

/// Which of its snapshot's groups a pass ran in.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct GroupReport {
    /// The run that built the group's layout.
    pub layout: Option<RunId>,
    /// How many groups there were when the pass ended, but no more than were planned when it began.
    pub among: u32,
    /// What forming groups has sent since the pass that ended before it.
    pub forming_bytes: u64,
}
