//! The open jobs, as they were read before they reached the leader's lock.
//!
//! A job is queued again when it is split, when its snapshot has been loaded, and after some faults. Parsing millions
//! of sources or thousands of values each time would stall the leader. What is kept here shares those with the queue and the passes.

use std::collections::BTreeMap;

use phantom_api::JobId;
use phantom_format::jobs::Job;

use crate::tables::records::JobRecord;

#[derive(Default)]
pub struct Parsed {
    jobs: BTreeMap<JobId, Job>,
}

impl Parsed {
    /// The job must not be bound to any results yet.
    pub fn keep(&mut self, id: JobId, job: &Result<Job, String>) {
        self.jobs.extend(job.iter().map(|job| (id, job.clone())));
    }

    /// The job as its user wrote it.
    pub fn job(&self, record: &JobRecord) -> Result<Job, String> {
        self.jobs.get(&record.id).cloned().map_or_else(|| record.line.parse(), Ok)
    }

    pub fn forget(&mut self, id: JobId) {
        self.jobs.remove(&id);
    }
}
