//! Batches in brief. A summary allocates nothing for a job, so a page of them covers many more than a page of jobs.

use phantom_api::{BatchPage, BatchSummary, JobId, JobState};

use super::{jobs, results};
use crate::tables::records::JobRecord;
use crate::view::View;

/// A page ends with the batch in which it has looked at so many jobs.
const JOBS_PER_PAGE: usize = 10_000;

/// The batches of the jobs after `after`, counting only `user`'s jobs if one is given.
pub fn page(view: View, user: Option<&str>, after: JobId) -> BatchPage {
    let running = jobs::running(view);
    let mut batches: Vec<BatchSummary> = Vec::new();
    let mut previous: Option<&JobRecord> = None;
    for (seen, job) in view.tables.jobs.after(after).enumerate() {
        if let Some(last) = previous.filter(|last| seen >= JOBS_PER_PAGE && last.batch != job.batch) {
            return BatchPage { batches, next: Some(last.id) };
        }
        previous = Some(job);
        if user.is_some() && job.line.user.as_deref() != user {
            continue;
        }
        if batches.last().is_none_or(|batch| batch.id != job.batch) {
            batches.push(starting_at(view, job));
        }
        let batch = batches.last_mut().expect("the job's batch has been added");
        let count = match jobs::state_of(job, &running) {
            JobState::Queued => &mut batch.queued,
            JobState::Running => &mut batch.running,
            JobState::Done if results::is_lost(view, job) => &mut batch.unreadable,
            JobState::Done => &mut batch.done,
            JobState::Failed => &mut batch.failed,
            JobState::Cancelled => &mut batch.cancelled,
        };
        *count += 1;
        batch.jobs += 1;
        batch.last_job = job.id;
        batch.resumes += job.resumed_from.len() as u64;
        batch.last_ended_at = batch.last_ended_at.max(job.end.as_ref().map(|&(at, _)| at));
    }
    BatchPage { batches, next: None }
}

fn starting_at(view: View, job: &JobRecord) -> BatchSummary {
    let batch = view.tables.jobs.batch_of(job);
    BatchSummary {
        id: batch.id,
        graph: batch.graph.clone(),
        loaded_at: view.tables.snapshots.get(job.snapshot).and_then(|snapshot| snapshot.graph.loaded_at),
        first_job: job.id,
        submitted_at: batch.submitted_at,
        ..BatchSummary::default()
    }
}
