//! Passes: jobs that run together, from their first attempt until the last of them has left.
//!
//! A pass is in the catalogue only while it has a checkpoint. Without one, a new leader loses nothing by finding
//! its jobs in the queue.

use std::collections::BTreeMap;
use std::ops::Index;
use std::time::Duration;

use phantom_api::JobId;
use phantom_format::jobs::Share;
use phantom_storage::Object;

use crate::context::Context;
use crate::ids::{LayoutId, PassId};
use crate::tables::records::{CheckpointRecord, PassRecord, Record};

pub struct Pass {
    pub record: PassRecord,
    /// Where the scheduler wants it to go on. A running pass that has one stops at its next checkpoint.
    pub destination: Option<LayoutId>,
    /// When this leader last committed a checkpoint of it.
    pub saved_at: Duration,
}

impl Pass {
    /// A job is listed once for each of its pieces that is here.
    pub fn jobs(&self) -> impl Iterator<Item = JobId> + Clone {
        self.record.jobs_by_lane.iter().flatten().copied()
    }

    /// The jobs, each with the share of its sources that it has here.
    pub fn pieces(&self) -> impl Iterator<Item = (JobId, Share)> {
        let lanes = self.record.jobs_by_lane.iter().zip(self.record.lanes.iter());
        lanes.flat_map(|(jobs, lane)| jobs.iter().map(|&job| (job, lane.share)))
    }
}

/// What one attempt at a pass has saved. Two attempts may be under way at different widths, so the width goes with it.
#[derive(Clone, Copy)]
pub struct Checkpoint {
    pub object: Object,
    pub width: usize,
}

#[derive(Default)]
pub struct Passes {
    open: BTreeMap<PassId, Pass>,
}

impl Passes {
    pub fn get(&self, id: PassId) -> Option<&Pass> {
        self.open.get(&id)
    }

    /// The oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &Pass> {
        self.open.values()
    }

    /// The passes that have a job, or any of its pieces.
    pub fn of_job(&self, job: JobId) -> Vec<PassId> {
        self.iter().filter(|pass| pass.jobs().any(|other| other == job)).map(|pass| pass.record.id).collect()
    }

    /// The shares of a job that are in passes.
    pub fn shares_of(&self, job: JobId) -> Vec<Share> {
        self.iter()
            .flat_map(Pass::pieces)
            .filter(|&(other, _)| other == job)
            .map(|(_, share)| share)
            .collect()
    }

    pub fn insert(&mut self, record: PassRecord) {
        self.open.insert(record.id, Pass { record, destination: None, saved_at: Duration::ZERO });
    }

    /// The pass must have no checkpoint, or it would stay in the catalogue.
    pub fn remove(&mut self, id: PassId) -> PassRecord {
        let Pass { record, .. } = self.open.remove(&id).expect("the pass is open");
        assert!(record.checkpoint.is_none(), "a pass's checkpoint is discarded before it is closed");
        record
    }

    /// Takes a job out of a pass. Its lane keeps its number, because checkpoints and outputs are named by that.
    ///
    /// This needs no write. The next leader leaves out of a stored pass the jobs that have ended. One that was queued
    /// again meanwhile may as well take its lane back, if that was open at the checkpoint.
    pub fn remove_job(&mut self, id: PassId, job: JobId) {
        let pass = self.pass_mut(id);
        pass.record.jobs_by_lane.iter_mut().for_each(|jobs| jobs.retain(|&other| other != job));
    }

    /// Takes all the jobs out of a lane, and returns them.
    pub fn close_lane(&mut self, id: PassId, lane: usize) -> Vec<JobId> {
        self.pass_mut(id).record.jobs_by_lane.get_mut(lane).map(std::mem::take).unwrap_or_default()
    }

    /// Commits a checkpoint, or with `None` gives it up. Returns the one that the pass had.
    pub fn replace_checkpoint(
        &mut self,
        id: PassId,
        checkpoint: Option<Checkpoint>,
        cx: &mut Context,
    ) -> Option<Object> {
        let Pass { record, saved_at, .. } = self.pass_mut(id);
        *saved_at = cx.now();
        let earlier = std::mem::replace(&mut record.checkpoint, checkpoint.map(|it| it.object));
        record.width = checkpoint.map(|it| it.width);
        match (earlier, checkpoint) {
            (None, Some(_)) => cx.write(record.put()),
            (Some(_), Some(Checkpoint { object, width })) => {
                let closed = record.closed_lanes();
                cx.write(CheckpointRecord { pass: id, checkpoint: object, width: Some(width), closed }.put());
            }
            (Some(_), None) => record.deletions().into_iter().for_each(|change| cx.write(change)),
            (None, None) => {}
        }
        earlier
    }

    pub fn set_destination(&mut self, id: PassId, destination: Option<LayoutId>) {
        self.pass_mut(id).destination = destination;
    }

    /// Calls off the moves to layouts for which `exists` does not hold.
    pub fn retain_destinations(&mut self, exists: impl Fn(LayoutId) -> bool) {
        self.open.values_mut().for_each(|pass| pass.destination = pass.destination.filter(|&to| exists(to)));
    }

    fn pass_mut(&mut self, id: PassId) -> &mut Pass {
        self.open.get_mut(&id).expect("the pass is open")
    }
}

impl Index<PassId> for Passes {
    type Output = Pass;

    fn index(&self, id: PassId) -> &Pass {
        &self.open[&id]
    }
}
