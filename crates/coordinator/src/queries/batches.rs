//! Batches in brief. A summary allocates nothing for a job, so a page of them covers many more than a page of jobs.

use phantom_api::{BatchPage, BatchSummary, JobId, JobState};

use super::{jobs, results, shares};
use crate::rights;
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
        if !rights::owns(user, job) {
            continue;
        }
        if batches.last().is_none_or(|batch| batch.id != job.batch) {
            batches.push(starting_at(view, job, user));
        }
        let batch = batches.last_mut().expect("the job's batch has been added");
        let count = match jobs::state_of(job, &running) {
            JobState::Queued => {
                let since = job.rerun_at.unwrap_or(batch.submitted_at);
                batch.queued_since = batch.queued_since.into_iter().chain([since]).min();
                &mut batch.queued
            }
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
        batch.last_ended_at = batch.last_ended_at.max(job.ended_at());
    }
    BatchPage { batches, next: None }
}

fn starting_at(view: View, job: &JobRecord, user: Option<&str>) -> BatchSummary {
    let batch = view.tables.jobs.batch_of(job);
    let removed = shares::removed(view, batch, user);
    let snapshots = &view.tables.snapshots;
    let snapshot = snapshots.standing_for(job, batch).or(snapshots.get(job.snapshot));
    BatchSummary {
        id: batch.id,
        graph: batch.graph.clone(),
        loaded_by: snapshot.map_or(&batch.loader, |snapshot| &snapshot.graph.user).clone(),
        loaded_at: snapshot.and_then(|snapshot| snapshot.graph.loaded_at),
        first_job: job.id,
        removed: removed.jobs,
        removed_without_result: removed.without_result,
        submitted_at: batch.submitted_at,
        idle: batch.idle.unwrap_or(0),
        ..BatchSummary::default()
    }
}
