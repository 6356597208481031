//! Jobs that wait for the results that they use, before they join the scheduler's queue.
//!
//! Nothing here is stored. A job's record says what it uses, so a new leader puts it back here.

use std::collections::{BTreeMap, BTreeSet};

use phantom_api::JobId;
use phantom_format::jobs::Job;

#[derive(Default)]
pub struct Dependants {
    waiting: BTreeMap<JobId, Job>,
    /// Those of them that something has happened to since they were last looked at.
    due: BTreeSet<JobId>,
    /// Those that wait for a copy of a result to come back, which no job's end announces.
    stranded: BTreeSet<JobId>,
}

impl Dependants {
    pub fn insert(&mut self, id: JobId, job: Job) {
        self.waiting.insert(id, job);
        self.due.insert(id);
    }

    pub fn remove(&mut self, id: JobId) -> Option<Job> {
        self.due.remove(&id);
        self.stranded.remove(&id);
        self.waiting.remove(&id)
    }

    /// Has those of these jobs that wait here looked at again.
    pub fn wake(&mut self, ids: impl Iterator<Item = JobId>) {
        self.due.extend(ids.filter(|id| self.waiting.contains_key(id)));
    }

    pub fn note_stranded(&mut self, id: JobId) {
        self.stranded.insert(id);
    }

    pub fn wake_stranded(&mut self) {
        self.due.append(&mut self.stranded);
    }

    pub fn next_due(&mut self) -> Option<JobId> {
        self.due.pop_first()
    }
}
