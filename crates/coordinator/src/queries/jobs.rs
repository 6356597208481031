//! How jobs and batches stand, and whether a submission or a rerun may go ahead.

use std::collections::BTreeSet;
use std::sync::Arc;

use phantom_algorithms::Registry;
use phantom_api::{Batch, BatchId, ErrorKind, JobId, JobPage, JobState, JobStatus, Result, Submission};
use phantom_protocol::Snapshot;

use super::uses::{Lack, lack_of};
use super::{results, users};
use crate::admission::{CheckedBatch, EarlierJobs, Verdict, check_job};
use crate::job_line::JobLine;
use crate::origin::are_proved_alike;
use crate::replication::Survey;
use crate::rights::{self, Rights};
use crate::runs::Work;
use crate::scheduler::Scheduler;
use crate::tables::records::{End, JobRecord, Use};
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
        if user.is_none() || job.line.user.as_deref() == user {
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

pub fn batch_status(view: View, scheduler: &Scheduler, id: BatchId) -> Result<Batch> {
    let batch = view.tables.jobs.batch(id)?;
    let jobs = statuses(view, scheduler, view.tables.jobs.of_batch(batch));
    let removed = (batch.jobs.end.0 - batch.jobs.start.0).saturating_sub(jobs.len() as u64);
    Ok(Batch { id, graph: batch.graph.clone(), jobs, removed })
}

/// Whether at least `count` of a batch's jobs have ended, or all have.
pub fn has_ended(view: View, id: BatchId, count: usize) -> Result<bool> {
    let jobs = view.tables.jobs.of_batch(view.tables.jobs.batch(id)?);
    Ok(jobs.clone().filter(|job| job.end.is_some()).count() >= count.min(jobs.count()))
}

/// The snapshot to check a submission against, with its user's rights. There is none if its key is known, or if it
/// names no snapshot that they may use.
pub fn snapshot_for(view: View, submission: &Submission) -> Option<(Arc<Snapshot>, Rights)> {
    if view.tables.jobs.batch_with_key(&submission.key).is_some() {
        return None;
    }
    let rights = rights::to_name(view, submission.user.as_deref(), &submission.graph).ok()?;
    match view.loads.named(&submission.graph) {
        Some(load) => Some((load.expected_shape().into(), rights)),
        None => Some((view.tables.snapshots.named(&submission.graph).ok()?.shape.clone(), rights)),
    }
}

/// Those of these jobs that exist, and whose results `user` may read. With no user it is the operator who asks.
pub fn readable(view: View, ids: &BTreeSet<JobId>, user: Option<&str>) -> EarlierJobs {
    let jobs = ids.iter().filter_map(|&id| view.tables.jobs.job(id).ok());
    let readable = jobs.filter(|job| user.is_none() || job.line.user.as_deref() == user);
    readable.map(|job| (job.id, job.line.clone())).collect()
}

/// The batch of which a submission is a repeat. A key that was used for other jobs, or on another snapshot, is
/// refused: joining that batch would hand out answers to other questions under these jobs' names. So is the key
/// of a batch that has lost some jobs, which would seem to be done without them.
pub fn repeated_batch(view: View, submitted: &CheckedBatch) -> Result<Option<BatchId>> {
    let Some(batch) = view.tables.jobs.batch_with_key(&submitted.key) else { return Ok(None) };
    let first = batch.jobs.start.0;
    let snapshot = view.tables.snapshots.named(&submitted.graph).ok().map(|snapshot| snapshot.id());
    // A batch that went to a load is on no snapshot yet, or never will be. Another load of that name must not be
    // taken for its own, unless its jobs are going to run there.
    let is_still_awaited = view.tables.jobs.of_batch(batch).any(|job| job.awaits_load && job.end.is_none());
    let is_its_load = match view.loads.named(&submitted.graph) {
        Some(load) => {
            load.serves(batch)
                && (is_still_awaited || view.tables.jobs.of_batch(batch).all(|job| job.snapshot == load.id))
        }
        None => snapshot.is_none(),
    };
    let is_same = |job: &JobRecord| {
        let is_on_it = match job.awaits_load {
            true => is_its_load,
            false => view
                .tables
                .snapshots
                .meant_by(job.snapshot, &submitted.graph)
                .is_ok_and(|it| it.id() == job.snapshot),
        };
        is_on_it && job.line == submitted.jobs[(job.id.0 - first) as usize]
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

/// A job that is to run again.
pub struct Rerun {
    pub line: JobLine,
    pub uses: Vec<Use>,
    pub snapshot: Arc<Snapshot>,
    /// Whether it has its user's rights, as it has if they ask or once submitted it. Otherwise it has the operator's.
    pub needs_grant: bool,
    pub rights: Rights,
}

impl Rerun {
    /// Takes time in proportion to the job.
    pub fn verdict(&self, algorithms: Registry) -> Verdict {
        self.rights.check_job(&self.line).map_err(|refusal| refusal.message)?;
        check_job(&self.line, &self.uses, &self.rights.conceal(self.snapshot.clone()), algorithms)
    }
}

/// The job to check and the snapshot to check it against, if it has ended and may run again. That is its own
/// snapshot, or a later one with the same name, input and loader.
///
/// A request may be a repeat whose first answer was lost. So there is nothing to do, and no error, if the job has its
/// result, or if it has ended again since `ended_at`.
pub fn prepare_rerun(
    view: View,
    id: JobId,
    ended_at: Option<u64>,
    caller: Option<&str>,
) -> Result<Option<Rerun>> {
    let job = view.tables.jobs.job(id)?;
    let Some((latest_end, _)) = job.end else { return Ok(None) };
    let has_result = job.output().is_some() && !results::is_missing(view, job);
    if has_result || ended_at.is_some_and(|seen| seen != latest_end) {
        return Ok(None);
    }
    let batch = view.tables.jobs.batch_of(job);
    let needs_grant = job.needs_grant || caller.is_some();
    let user = job.line.user.as_deref().filter(|_| needs_grant);
    let snapshot = view.tables.snapshots.meant_by(job.snapshot, &batch.graph).ok();
    let granted = snapshot.and_then(|snapshot| Some((snapshot, rights::to_snapshot(view, user, snapshot)?)));
    let is_of_use =
        granted.as_ref().is_some_and(|(snapshot, _)| !view.replication.lacks_shards(snapshot.id()));
    let may_be_loading = job.awaits_load && view.loads.may_return(job.snapshot);
    let is_loading =
        view.loads.named(&batch.graph).is_some() && rights::to_name(view, user, &batch.graph).is_ok();
    if !is_of_use && (may_be_loading || is_loading) {
        let reason =
            format!("the snapshot {} is being loaded; rerun the job when that has ended", batch.graph);
        return Err(ErrorKind::Busy.because(reason));
    }
    let (snapshot, rights) = granted.ok_or_else(|| match user {
        Some(user) if caller.is_none() && snapshot.is_some() => ErrorKind::Forbidden
            .because(format!("{user} submitted job {id}, and needs a grant of {} for it", batch.graph)),
        _ => rights::no_snapshot(&batch.graph),
    })?;
    let has_same_input = batch.input.is_some()
        && batch.input == snapshot.input
        && are_proved_alike(batch.proof, snapshot.origin.proof);
    if snapshot.id() != job.snapshot && !has_same_input {
        let difference = snapshot
            .input
            .as_ref()
            .map_or("whose input is not known", |input| input.difference_from(batch.input.as_ref()));
        return Err(ErrorKind::Conflict.because(format!(
            "job {id} belongs to an earlier snapshot named {}, {difference}; \
             submit it again to run it on this one",
            batch.graph
        )));
    }
    // A job with no output to give up can wait for a holder to return, as a new one would.
    let may_wait = job.output().is_none()
        && (view.members.expects_nodes()
            || view.replication.is_mending(snapshot.id())
            || view.may_return(view.replication.objects_of(snapshot.id())));
    if view.replication.lacks_shards(snapshot.id()) && !may_wait {
        return Err(ErrorKind::Lost.because(view.describe_loss(snapshot.id())));
    }
    view.tables.jobs.quotas().allow_rerun(&job.line)?;
    users::allow_results(view, [&job.line])?;
    let snapshot = snapshot.shape.clone();
    Ok(Some(Rerun { line: job.line.clone(), uses: job.uses.clone(), snapshot, needs_grant, rights }))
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
    let has_attempt = |work: Work| view.runs.attempt_at(&work).is_some() || view.runs.is_stalled(&work);
    let attempted = view.passes.iter().filter(|pass| has_attempt(Work::Pass(pass.record.id)));
    attempted.flat_map(|pass| pass.jobs()).collect()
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
            Some((_, End::Done(..))) => results::is_lost(view, job).then(|| results::LOST.into()),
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
            error,
            waiting: (state == JobState::Queued).then(|| why_waiting(view, scheduler, &mut survey, job)),
            batch: batch.id,
            graph: batch.graph.clone(),
            user: job.line.user.clone(),
            algorithm: job.line.algorithm.clone(),
            rows: job.output().map(|(_, answer)| answer.rows),
            converged: job.output().and_then(|(_, answer)| answer.converged),
            submitted_at: batch.submitted_at,
            started_at: job.started_at,
            ended_at: job.end.as_ref().map(|&(at, _)| at),
            uses: job.uses.iter().map(|used| used.job).collect(),
            spec: None,
            snapshot: None,
        }
    };
    jobs.map(status).collect()
}
