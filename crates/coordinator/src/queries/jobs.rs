//! How jobs and batches stand, and whether a submission may go ahead.

use std::collections::BTreeSet;
use std::sync::Arc;

use phantom_api::{
    Batch, BatchId, ErrorKind, JobId, JobPage, JobState, JobStatus, Mention, Result, Submission,
};
use phantom_protocol::Snapshot;

use super::uses::{Lack, lack_of};
use super::{results, shares, snapshots, users};
use crate::admission::{CheckedBatch, EarlierJobs, outdated};
use crate::names;
use crate::replication::Survey;
use crate::rights::{self, Rights};
use crate::scheduler::Scheduler;
use crate::tables::records::{End, JobRecord};
use crate::view::View;

/// How many jobs a listing looks at each time that it holds the leader's lock.
const JOBS_PER_PAGE: usize = 2000;

/// A page also ends with the job that brings the text of its jobs to so many bytes.
const SPEC_BYTES_PER_PAGE: usize = 1 << 20;

/// Those of the next [`JOBS_PER_PAGE`] jobs after `after` that are `user`'s, or all of them.
pub fn page(view: View, scheduler: &Scheduler, user: Option<&str>, after: JobId) -> JobPage {
    let mut rest = view.tables.jobs.after(after).peekable();
    let mut listed = Vec::new();
    let mut last = None;
    let mut spec_bytes = 0;
    for job in rest.by_ref().take(JOBS_PER_PAGE) {
        last = Some(job.id);
        if rights::owns(user, job) {
            listed.push(job);
            spec_bytes += job.line.json().len();
        }
        if spec_bytes >= SPEC_BYTES_PER_PAGE {
            break;
        }
    }
    JobPage { jobs: statuses_with_specs(view, scheduler, &listed), next: rest.peek().and(last) }
}

pub fn status(view: View, scheduler: &Scheduler, id: JobId) -> Result<JobStatus> {
    let job = view.tables.jobs.job(id)?;
    let snapshot = results::provenance(view, job);
    Ok(JobStatus { snapshot, ..statuses_with_specs(view, scheduler, &[job]).remove(0) })
}

/// A batch with only `user`'s share of it.
pub fn batch_status(view: View, scheduler: &Scheduler, id: BatchId, user: Option<&str>) -> Result<Batch> {
    let batch = view.tables.jobs.batch(id)?;
    let jobs = statuses(view, scheduler, shares::share(view, batch, user));
    if jobs.is_empty() && user.is_some() {
        return Err(ErrorKind::Forbidden.because(format!("batch {id} is another user's")));
    }
    Ok(Batch {
        id,
        graph: batch.graph.clone(),
        jobs,
        removed: shares::removed(view, batch, user).jobs.into(),
    })
}

/// Whether at least `count` of `user`'s jobs in a batch have ended, or all have.
pub fn has_ended(view: View, id: BatchId, user: Option<&str>, count: usize) -> Result<bool> {
    let jobs = shares::share(view, view.tables.jobs.batch(id)?, user);
    Ok(jobs.clone().filter(|job| job.end.is_some()).count() >= count.min(jobs.count()))
}

/// The snapshot to check a submission against, with its user's rights. There is none if its key is known, or if it
/// names no snapshot that they may use.
pub fn snapshot_for(view: View, submission: &Submission) -> Option<(Arc<Snapshot>, Rights)> {
    if view.tables.jobs.batch_with_key(&submission.key).is_some() {
        return None;
    }
    let user = submission.user.as_deref();
    let mention = Mention { name: &submission.graph, loaded_by: submission.loaded_by.as_deref() };
    let name = names::meant(view, user, mention).ok()?;
    let rights = rights::to_name(view, user, name).ok()?;
    match view.loads.named(name) {
        Some(load) => Some((load.expected_shape().into(), rights)),
        None => Some((view.tables.snapshots.named(name).ok()?.shape.clone(), rights)),
    }
}

/// Those of these jobs that exist, and whose results `user` may read. With no user it is the operator who asks.
pub fn readable(view: View, ids: &BTreeSet<JobId>, user: Option<&str>) -> EarlierJobs {
    let jobs = ids.iter().filter_map(|&id| view.tables.jobs.job(id).ok());
    let readable = jobs.filter(|job| rights::owns(user, job));
    readable.map(|job| (job.id, job.line_of_result())).collect()
}

/// Fails unless a batch that is no repeat would be accepted now. It returns the loader of its snapshot.
pub fn admit_new_batch(view: View, batch: &CheckedBatch) -> Result<Option<String>> {
    let user = batch.user.as_deref();
    let name = names::meant(view, user, batch.mention())?;
    let rights = rights::to_name(view, user, name)?;
    names::check_is_expected(view, user, batch.mention(), name)?;
    snapshots::check_is_recent(view, batch)?;
    let snapshot = match view.loads.named(name) {
        Some(load) => load.id,
        None => view.tables.snapshots.named(name)?.id(),
    };
    if batch.snapshot != Some(snapshot) || batch.rights != rights {
        return Err(outdated(&batch.graph));
    }
    view.tables.jobs.quotas().allow_jobs(&batch.jobs)?;
    view.tables.jobs.quotas().allow_in_store(&batch.jobs, view.tables.room)?;
    users::allow_results(view, &batch.jobs).map(|()| name.loader.map(str::to_owned))
}

/// The batch of which a submission is a repeat. A key that was used for other jobs, or on another snapshot, is
/// refused: joining that batch would hand out answers to other questions under these jobs' names. So is the key
/// of a batch that has lost some jobs, which would seem to be done without them.
pub fn repeated_batch(view: View, submitted: &CheckedBatch) -> Result<Option<BatchId>> {
    let Some(batch) = view.tables.jobs.batch_with_key(&submitted.key) else { return Ok(None) };
    let first = batch.jobs.start.0;
    let meant = names::meant(view, submitted.user.as_deref(), submitted.mention()).ok();
    let name = meant.unwrap_or(batch.snapshot_name());
    let snapshot = view.tables.snapshots.named(name).ok().map(|snapshot| snapshot.id());
    // A batch that went to a load is on no snapshot yet, or never will be. Another load of that name must not be
    // taken for its own, unless its jobs are going to run there.
    let is_still_awaited = view.tables.jobs.of_batch(batch).any(|job| job.awaits_load && job.end.is_none());
    let is_its_load = match view.loads.named(name) {
        Some(load) => {
            load.serves(batch)
                && (is_still_awaited || view.tables.jobs.of_batch(batch).all(|job| job.snapshot == load.id))
        }
        None => {
            // A lost snapshot has the name while it is loaded again.
            let mut earlier = super::interrupted::named(view, name);
            snapshot.is_none()
                || (is_still_awaited && earlier.any(|load| batch.input.as_ref() == Some(&load.input)))
        }
    };
    let is_same = |job: &JobRecord| {
        let is_on_it = match job.awaits_load {
            true => is_its_load,
            false => view
                .tables
                .snapshots
                .standing_for(job, batch)
                .is_some_and(|it| meant.is_none_or(|name| name.loader == it.full_name().loader)),
        };
        is_on_it && job.line.is_repeated_by(&submitted.jobs[(job.id.0 - first) as usize])
    };
    let is_repeat = batch.graph == submitted.graph
        && batch.jobs.end.0 - first == submitted.jobs.len() as u64
        && view.tables.jobs.of_batch(batch).all(is_same);
    if !is_repeat {
        return Err(ErrorKind::Conflict.because(format!(
            "the key is that of batch {}, which has other jobs or another snapshot; choose a new key",
            batch.id
        )));
    }
    if view.tables.jobs.of_batch(batch).count() < submitted.jobs.len() {
        return Err(ErrorKind::Conflict.because(format!(
            "the key is that of batch {}, some of whose jobs have been removed; choose a new key",
            batch.id
        )));
    }
    Ok(Some(batch.id))
}

fn statuses_with_specs(view: View, scheduler: &Scheduler, jobs: &[&JobRecord]) -> Vec<JobStatus> {
    let statuses = statuses(view, scheduler, jobs.iter().copied()).into_iter().zip(jobs);
    statuses.map(|(status, job)| JobStatus { spec: Some(job.line.spec()), ..status }).collect()
}

fn why_waiting(view: View, scheduler: &Scheduler, survey: &mut Survey, job: &JobRecord) -> String {
    if job.awaits_load && !view.tables.snapshots.is_preview(job.snapshot) {
        return "its snapshot is being loaded".into();
    }
    lack_of(view, survey, job).map_or_else(|| scheduler.why_job_waits(view, job), Lack::into_reason)
}

/// The jobs of the passes that have an attempt.
pub(super) fn running(view: View) -> BTreeSet<JobId> {
    view.running_passes().flat_map(|(pass, _)| pass.jobs()).collect()
}

pub(super) fn state_of(job: &JobRecord, running: &BTreeSet<JobId>) -> JobState {
    match &job.end {
        // A job that lacks only the sum of its pieces takes no further turn.
        None if running.contains(&job.id) || job.unfinished_shares().is_empty() => JobState::Running,
        None => JobState::Queued,
        Some((_, End::Done(..))) => JobState::Done,
        Some((_, End::Failed(_))) => JobState::Failed,
        Some((_, End::Cancelled)) => JobState::Cancelled,
    }
}

fn statuses<'a>(
    view: View,
    scheduler: &Scheduler,
    jobs: impl Iterator<Item = &'a JobRecord>,
) -> Vec<JobStatus> {
    let running = running(view);
    let mut survey = Survey::default();
    let status = |job: &JobRecord| {
        let state = state_of(job, &running);
        let error = match &job.end {
            None if state == JobState::Queued => scheduler.obstacle_to(view, job).cloned(),
            Some((_, End::Done(..))) => results::is_lost(view, job).then(|| match &job.failed_rerun {
                Some(reason) => format!("{}. Its last rerun gave no result: {reason}", results::LOST),
                None => results::LOST.into(),
            }),
            Some((_, End::Failed(reason))) => Some(reason.clone()),
            _ => None,
        };
        let batch = view.tables.jobs.batch_of(job);
        let stored_on =
            job.output().map(|(output, _)| survey.machines_with(view.replication, output, view.members));
        JobStatus {
            id: job.id,
            name: job.line.name.clone(),
            state,
            superstep: job.superstep,
            progress: job.progress.filter(|_| state == JobState::Running),
            checkpointed_superstep: job.checkpointed_superstep,
            resumed_from: job.resumed_from.clone(),
            moves: job.moves,
            pieces: job.split.as_ref().map_or(1, |split| split.pieces().len() as u32),
            stored_on: stored_on.unwrap_or_default(),
            rerun_failed: job.failed_rerun.is_some() && error.is_some(),
            error,
            waiting: (state == JobState::Queued).then(|| why_waiting(view, scheduler, &mut survey, job)),
            batch: batch.id,
            graph: batch.graph.clone(),
            user: job.line.user.clone(),
            algorithm: job.line.algorithm.clone(),
            rows: job.output().map(|(_, answer)| answer.rows),
            converged: job.output().and_then(|(_, answer)| answer.converged),
            submitted_at: batch.submitted_at,
            rerun_at: job.rerun_at,
            started_at: job.started_at,
            ended_at: job.end.as_ref().map(|&(at, _)| at),
            uses: job.uses.iter().map(|used| used.job).collect(),
            spec: None,
            snapshot: None,
        }
    };
    jobs.map(status).collect()
}
