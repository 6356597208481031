//! Passes: jobs that run together, from their first attempt until the last of them has left.
//!
//! A pass is in the catalogue only while it has a checkpoint. Without one, a new leader loses nothing by finding
//! its jobs in the queue.

use std::collections::BTreeMap;
use std::ops::Index;

use phantom_api::JobId;
use phantom_storage::Object;

use crate::context::Context;
use crate::ids::PassId;
use crate::tables::records::{CheckpointRecord, PassRecord, Record};

pub struct Pass {
    pub record: PassRecord,
    /// How often it has been suspended to make room for other work.
    pub suspensions: u32,
}

impl Pass {
    pub fn jobs(&self) -> impl Iterator<Item = JobId> + Clone {
        self.record.jobs_by_lane.iter().flatten().copied()
    }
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

    pub fn of_job(&self, job: JobId) -> Option<PassId> {
        self.iter().find(|pass| pass.jobs().any(|other| other == job)).map(|pass| pass.record.id)
    }

    pub fn insert(&mut self, record: PassRecord) {
        self.open.insert(record.id, Pass { record, suspensions: 0 });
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
        checkpoint: Option<Object>,
        cx: &mut Context,
    ) -> Option<Object> {
        let record = &mut self.pass_mut(id).record;
        let earlier = std::mem::replace(&mut record.checkpoint, checkpoint);
        match (earlier, checkpoint) {
            (None, Some(_)) => cx.write(record.put()),
            (Some(_), Some(checkpoint)) => {
                cx.write(CheckpointRecord { pass: id, checkpoint, closed: record.closed_lanes() }.put());
            }
            (Some(_), None) => record.deletions().into_iter().for_each(|change| cx.write(change)),
            (None, None) => {}
        }
        earlier
    }

    /// This needs no write: the width changes only while the pass has no checkpoint, and is stored with its first.
    pub fn note_width(&mut self, id: PassId, width: usize) {
        self.pass_mut(id).record.width = Some(width);
    }

    pub fn note_suspension(&mut self, id: PassId) {
        self.pass_mut(id).suspensions += 1;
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
