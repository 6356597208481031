//! The records whose latest changes are not acknowledged yet.
//!
//! A write may wait for long, if many voters have just been lost. An answer that shows none of its records need not wait with it, so
//! earlier results and snapshots stay readable.

use std::collections::BTreeMap;

use phantom_api::JobId;
use phantom_catalogue::Change;
use phantom_protocol::RunId;

use super::History;
use crate::tables::records::{JobRecord, Record, SnapshotRecord};

/// How much of the catalogue an answer shows.
#[derive(Clone, Copy)]
pub enum Scope {
    Everything,
    Snapshots,
    /// How one job has ended, or that it has not.
    Ending(JobId),
}

pub struct Pending {
    /// The latest stamp of earlier leaders. Any record may be of its write.
    inherited: Option<RunId>,
    /// The stamp that the latest change to any snapshot needs.
    snapshots: Option<RunId>,
    /// The same for each job.
    jobs: BTreeMap<JobId, Option<RunId>>,
}

impl Pending {
    /// For a leader that has yet to write.
    pub fn new(history: &History) -> Self {
        Self { inherited: history.visible(), snapshots: None, jobs: BTreeMap::new() }
    }

    /// Takes the changes of the write that has just been put together.
    pub fn note(&mut self, changes: &[Change], history: &History) {
        if history.visible() <= history.acknowledged() {
            return;
        }
        for Change::Put(name, _) | Change::Delete(name) in changes {
            match name.split_once('/') {
                Some((SnapshotRecord::TABLE, _)) => self.snapshots = history.visible(),
                Some((JobRecord::TABLE, id)) => {
                    self.jobs.extend(id.parse().map(|id| (JobId(id), history.visible())));
                }
                _ => {}
            }
        }
    }

    pub fn forget_acknowledged(&mut self, history: &History) {
        self.jobs.retain(|_, stamp| *stamp > history.acknowledged());
    }

    /// The stamp that must be acknowledged before a client is given an answer of this scope.
    pub fn stamp_for(&self, scope: Scope, history: &History) -> Option<RunId> {
        self.inherited.max(history.stamp_of_lost_touch()).max(match scope {
            Scope::Everything => history.visible(),
            Scope::Snapshots => self.snapshots,
            Scope::Ending(job) => self.jobs.get(&job).copied().flatten(),
        })
    }
}
