//! Batches, their jobs, and the reports of the passes that answered them.
//!
//! A cluster may keep years of jobs, so no request scans them all. The indexes and the users' quotas are adjusted
//! around every change to a job, by [`Jobs::count_in`] and [`Jobs::count_out`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Index};
use std::sync::Arc;

use phantom_api::{BatchId, ErrorKind, JobId, QuotaChange, Result};
use phantom_format::jobs::{Share, UsedResult};
use phantom_protocol::{Answer, RunId, Snapshot};
use phantom_storage::Object;

use super::quotas::Quotas;
use super::records::{ActivityRecord, BatchRecord, End, JobRecord, Record, ReportRecord};
use super::set_aside::SetAside;
use super::split::{Piece, Split};
use super::timelines::{self, Keepers, Subject};
use crate::context::Context;
use crate::fingerprint::Fingerprint;

pub struct Jobs {
    batches: BTreeMap<BatchId, BatchRecord>,
    jobs: BTreeMap<JobId, JobRecord>,
    /// By the run that wrote the outputs.
    reports: BTreeMap<RunId, ReportRecord>,
    quotas: Quotas,
    timelines: Keepers,
    batch_by_key: BTreeMap<String, BatchId>,
    /// The jobs that have not ended.
    open: BTreeSet<JobId>,
    /// Each job whose result is in use, paired with each job that uses it and has not ended.
    uses: BTreeSet<(JobId, JobId)>,
    /// The split jobs that have not ended, and whose pieces all have outputs.
    summable: BTreeSet<JobId>,
    /// How many jobs each run has answered, wholly or in part.
    answers_by_run: Counts<RunId>,
    /// How many jobs have each output as their result, or as a piece of it. Identical jobs share one.
    results_by_output: Counts<Object>,
    /// How many results each user has on each snapshot.
    results_by_snapshot: Counts<(RunId, Option<String>)>,
}

impl Jobs {
    pub(super) fn new(
        batches: BTreeMap<BatchId, BatchRecord>,
        jobs: BTreeMap<JobId, JobRecord>,
        reports: BTreeMap<RunId, ReportRecord>,
        quotas: Quotas,
    ) -> Self {
        let mut table = Self {
            batch_by_key: batches.values().map(|batch| (batch.key.clone(), batch.id)).collect(),
            batches,
            jobs: BTreeMap::new(),
            reports,
            quotas,
            timelines: Keepers::default(),
            open: BTreeSet::new(),
            uses: BTreeSet::new(),
            summable: BTreeSet::new(),
            answers_by_run: Counts(BTreeMap::new()),
            results_by_output: Counts(BTreeMap::new()),
            results_by_snapshot: Counts(BTreeMap::new()),
        };
        jobs.values().for_each(|job| table.count_in(job));
        // These results are not new. The leader that committed them has enforced their users' quotas.
        table.quotas.take_grown();
        table.jobs = jobs;
        table
    }

    pub fn job(&self, id: JobId) -> Result<&JobRecord> {
        let unknown =
            || ErrorKind::NotFound.because(format!("there is no job {id}; `phantom jobs` lists them"));
        self.jobs.get(&id).ok_or_else(unknown)
    }

    pub fn all(&self) -> impl Iterator<Item = &JobRecord> {
        self.jobs.values()
    }

    /// The jobs with higher ids, in order.
    pub fn after(&self, id: JobId) -> impl Iterator<Item = &JobRecord> {
        self.jobs.range((Bound::Excluded(id), Bound::Unbounded)).map(|(_, job)| job)
    }

    pub fn is_open(&self, id: JobId) -> bool {
        self.open.contains(&id)
    }

    /// The jobs that have not ended.
    pub fn open(&self) -> impl Iterator<Item = &JobRecord> {
        self.open.iter().map(|id| &self.jobs[id])
    }

    /// The jobs that lack only the sum of their pieces, the oldest first.
    pub fn summable(&self) -> impl Iterator<Item = JobId> {
        self.summable.iter().copied()
    }

    /// The jobs that use this one's result and have not ended.
    pub fn dependants(&self, id: JobId) -> impl Iterator<Item = JobId> {
        self.uses.range((id, JobId(0))..=(id, JobId(u64::MAX))).map(|&(_, dependant)| dependant)
    }

    pub fn batch(&self, id: BatchId) -> Result<&BatchRecord> {
        self.batches.get(&id).ok_or_else(|| ErrorKind::NotFound.because(format!("there is no batch {id}")))
    }

    pub fn batches(&self) -> impl Iterator<Item = &BatchRecord> {
        self.batches.values()
    }

    pub fn batch_of(&self, job: &JobRecord) -> &BatchRecord {
        &self.batches[&job.batch]
    }

    pub fn batch_with_key(&self, key: &str) -> Option<&BatchRecord> {
        self.batch_by_key.get(key).map(|id| &self.batches[id])
    }

    /// Those of a batch's jobs that have not been removed.
    pub fn of_batch(&self, batch: &BatchRecord) -> impl Iterator<Item = &JobRecord> + Clone {
        self.jobs.range(batch.jobs.clone()).map(|(_, job)| job)
    }

    pub fn has_open_jobs(&self, batch: &BatchRecord) -> bool {
        self.open.range(batch.jobs.clone()).next().is_some()
    }

    /// When the last of a batch's jobs ended, or `now` if one has not.
    pub fn end_of(&self, batch: &BatchRecord, now: u64) -> u64 {
        self.of_batch(batch).map(|job| job.end.as_ref().map_or(now, |&(at, _)| at)).max().unwrap_or(0)
    }

    pub fn report(&self, run: RunId) -> Option<&ReportRecord> {
        self.reports.get(&run)
    }

    /// Whether any job has this output as its result, or as a piece of it.
    pub fn refers_to(&self, output: Object) -> bool {
        self.results_by_output.0.contains_key(&output)
    }

    /// Whether any job has an output of this run, and so needs its report.
    pub fn has_answer_from(&self, run: RunId) -> bool {
        self.answers_by_run.0.contains_key(&run)
    }

    pub fn has_results_on(&self, snapshot: RunId) -> bool {
        self.results_by_snapshot
            .0
            .range((snapshot, None)..)
            .next()
            .is_some_and(|((on, _), _)| *on == snapshot)
    }

    pub fn user_has_results_on(&self, user: &str, snapshot: RunId) -> bool {
        self.results_by_snapshot.0.contains_key(&(snapshot, Some(user.into())))
    }

    pub fn quotas(&self) -> &Quotas {
        &self.quotas
    }

    /// The users who have gained a result since this was last asked.
    pub fn take_users_with_new_results(&mut self) -> BTreeSet<String> {
        self.quotas.take_grown()
    }

    pub fn set_quota(&mut self, change: &QuotaChange, cx: &mut Context) {
        self.quotas.set(change, cx);
    }

    pub fn insert_batch(&mut self, batch: BatchRecord, cx: &mut Context) {
        cx.write(batch.put());
        self.batch_by_key.insert(batch.key.clone(), batch.id);
        self.batches.insert(batch.id, batch);
    }

    /// Has a batch run on this input from now on.
    pub fn set_input(
        &mut self,
        id: BatchId,
        input: Fingerprint,
        proof: Option<phantom_tables::Proof>,
        cx: &mut Context,
    ) {
        let batch = self.batches.get_mut(&id).expect("the batch exists");
        batch.input = Some(input);
        batch.proof = proof;
        cx.write(batch.put());
    }

    pub fn note_activity(&mut self, id: BatchId, activity: ActivityRecord, cx: &mut Context) {
        let batch = self.batches.get_mut(&id).expect("the batch exists");
        batch.activity = Some(activity);
        self.timelines.resize(Subject::Batch(id), timelines::bytes_of_batch(batch), &mut self.quotas);
        cx.write(batch.put());
    }

    pub fn insert(&mut self, job: JobRecord, cx: &mut Context) {
        cx.write(job.put());
        self.count_in(&job);
        self.jobs.insert(job.id, job);
    }

    pub fn insert_report(&mut self, report: ReportRecord, cx: &mut Context) {
        cx.write(report.put());
        self.timelines.resize(Subject::Pass(report.run), timelines::bytes_of_pass(&report), &mut self.quotas);
        self.reports.insert(report.run, report);
    }

    /// Records that an attempt at one share of a job has begun, from a checkpoint at this superstep or else from the
    /// beginning.
    pub fn note_start(&mut self, id: JobId, share: Share, checkpoint: Option<u64>, cx: &mut Context) {
        let job = self.job_mut(id);
        let superstep = checkpoint.unwrap_or(0);
        let is_restart = match &mut job.split {
            Some(split) => std::mem::replace(&mut split.unfinished_mut(share).has_started, true),
            None => job.started_at.is_some(),
        };
        job.resumed_from.extend(is_restart.then_some(superstep));
        job.started_at.get_or_insert(cx.timestamp());
        job.turn_at = Some(cx.timestamp());
        set_progress(job, share, |_| (superstep, checkpoint));
        cx.write(job.put());
    }

    /// Progress is only shown to clients, so it is not worth a write.
    pub fn note_superstep(&mut self, id: JobId, share: Share, superstep: u64) {
        set_progress(self.job_mut(id), share, |(reached, checkpoint)| (reached.max(superstep), checkpoint));
    }

    /// Nor is the share of its work that a job has done.
    pub fn note_progress(&mut self, id: JobId, share: f64) {
        self.job_mut(id).progress = Some(share);
    }

    /// This needs no write either, because the pass's record has the checkpoint.
    pub fn note_checkpoint(&mut self, id: JobId, share: Share, superstep: u64) {
        set_progress(self.job_mut(id), share, |(reached, _)| (reached.max(superstep), Some(superstep)));
    }

    /// It is written when the job starts again.
    pub fn note_move(&mut self, id: JobId) {
        self.job_mut(id).moves += 1;
    }

    /// It is written when the job starts again.
    pub fn note_suspension(&mut self, id: JobId) {
        self.job_mut(id).suspensions += 1;
    }

    /// Replaces one share of a job that is bound to the `used` results by so many smaller ones.
    pub fn split(&mut self, id: JobId, share: Share, ways: u32, used: Vec<UsedResult>, cx: &mut Context) {
        self.change(id, cx, |job| job.split.get_or_insert_with(|| Split::whole(used)).divide(share, ways));
    }

    pub fn finish_piece(
        &mut self,
        id: JobId,
        share: Share,
        output: Object,
        answer: Answer,
        cx: &mut Context,
    ) {
        self.change(id, cx, |job| split_of(job).unfinished_mut(share).output = Some((output, answer)));
    }

    /// Has the pieces with these outputs computed again.
    pub fn forget_pieces(&mut self, id: JobId, outputs: &[Object], set_aside: &SetAside, cx: &mut Context) {
        let runs = self.jobs[&id].runs();
        self.change(id, cx, |job| split_of(job).forget(outputs));
        self.release_reports(runs, set_aside, cx);
    }

    /// Makes a job whole again, with nothing computed.
    pub fn unsplit(&mut self, id: JobId, set_aside: &SetAside, cx: &mut Context) {
        let runs = self.jobs[&id].runs();
        self.change(id, cx, |job| job.split = None);
        self.release_reports(runs, set_aside, cx);
    }

    /// The answer of a job whose pieces have been added up. The job must be ended next.
    pub fn take_answer_of_pieces(&mut self, id: JobId) -> Answer {
        let job = self.jobs.get_mut(&id).expect("a job stays until it has ended");
        self.quotas.release(job);
        let answer = split_of(job).take_answer();
        self.quotas.charge(job);
        answer
    }

    /// Gives a job that has awaited a load the snapshot that this is making, or has made.
    pub fn move_to(&mut self, id: JobId, snapshot: &Snapshot, awaits_load: bool, cx: &mut Context) {
        let mut job = self.jobs.remove(&id).expect("the job exists");
        self.count_out(&job);
        job.line.limit_samples(snapshot.vertices());
        self.insert(JobRecord { snapshot: snapshot.id, awaits_load, ..job }, cx);
    }

    /// A rerun that gives no result leaves the job its former one. Returns that if it is replaced, for the caller to release.
    pub fn end(
        &mut self,
        id: JobId,
        end: End,
        columns: Option<Arc<[String]>>,
        set_aside: &SetAside,
        cx: &mut Context,
    ) -> Option<Box<JobRecord>> {
        let now = cx.timestamp();
        let uptime = cx.uptime();
        let mut replaced = None;
        self.change(id, cx, |job| {
            let failure = match &end {
                End::Done(..) => None,
                End::Failed(reason) => Some(reason.as_str()),
                End::Cancelled => Some("it was cancelled"),
            };
            match (job.former.take(), failure) {
                (Some(former), Some(reason)) => {
                    let answered_at = former.ended_at();
                    // By the new time a repeated request knows that it has been rerun.
                    let end = former.end.map(|(_, done)| (now, done));
                    let failed_rerun = Some(reason.to_owned());
                    *job = JobRecord { end, failed_rerun, answered_at, line: job.line.clone(), ..*former };
                }
                (former, _) => {
                    job.end = Some((now, end));
                    job.columns = columns;
                    replaced = former;
                }
            }
            job.uptime_at_end = uptime;
            // Nothing more is added up, and no quota counts the names of those results' columns.
            job.split.iter_mut().for_each(|split| split.used = Vec::new());
        });
        replaced.iter().for_each(|former| self.release_reports(former.runs(), set_aside, cx));
        cx.announce_end();
        replaced
    }

    /// Queues a job that has ended afresh. If it has a result, it keeps that as its former one.
    pub fn reopen(
        &mut self,
        id: JobId,
        snapshot: RunId,
        needs_grant: bool,
        set_aside: &SetAside,
        cx: &mut Context,
    ) {
        let runs = self.jobs[&id].runs();
        let now = cx.timestamp();
        self.note_idleness(self.jobs[&id].batch, cx);
        self.change(id, cx, |job| {
            let fresh = JobRecord::new(id, job.batch, snapshot, job.line.clone(), job.uses.clone());
            let former = std::mem::replace(job, JobRecord { needs_grant, rerun_at: Some(now), ..fresh });
            job.former = former.output().is_some().then(|| former.into());
        });
        self.release_reports(runs, set_aside, cx);
    }

    /// Leaves the time since a batch ended, if it has, out of its length.
    fn note_idleness(&mut self, id: BatchId, cx: &mut Context) {
        let mut ends = self.of_batch(&self.batches[&id]).map(|job| job.end.as_ref());
        let Some(end) = ends.try_fold(0, |last, end| Some(end?.0.max(last))) else { return };
        drop(ends);
        let batch = self.batches.get_mut(&id).expect("the batch exists");
        *batch.idle.get_or_insert(0) += cx.timestamp().saturating_sub(end);
        cx.write(batch.put());
    }

    /// Deletes a job, and the report of each pass whose last result that was.
    pub fn remove(&mut self, id: JobId, set_aside: &SetAside, cx: &mut Context) -> JobRecord {
        let job = self.jobs.remove(&id).expect("the job exists");
        self.count_out(&job);
        cx.write(job.delete());
        self.release_reports(job.runs(), set_aside, cx);
        job
    }

    /// Deletes a batch if all its jobs have been removed, which also frees its key.
    pub fn remove_batch_if_empty(&mut self, id: BatchId, set_aside: &SetAside, cx: &mut Context) {
        let batch = &self.batches[&id];
        let mut ids = (batch.jobs.start.0..batch.jobs.end.0).map(JobId);
        if self.of_batch(batch).next().is_none() && !ids.any(|job| set_aside.contains::<JobRecord>(job)) {
            cx.write(batch.delete());
            self.batch_by_key.remove(&batch.key);
            self.batches.remove(&id);
        }
    }

    /// Changes a job, writes it, and keeps the indexes true.
    fn change(&mut self, id: JobId, cx: &mut Context, change: impl FnOnce(&mut JobRecord)) {
        let mut job = self.jobs.remove(&id).expect("a job stays until it has ended");
        self.count_out(&job);
        change(&mut job);
        show_least_advanced(&mut job);
        self.insert(job, cx);
    }

    /// Deletes the reports of those of these runs that no job needs.
    fn release_reports(&mut self, runs: BTreeSet<RunId>, set_aside: &SetAside, cx: &mut Context) {
        for run in runs {
            if !self.has_answer_from(run)
                && !set_aside.may_refer_to(run)
                && let Some(report) = self.reports.remove(&run)
            {
                cx.write(report.delete());
            }
        }
    }

    fn job_mut(&mut self, id: JobId) -> &mut JobRecord {
        self.jobs.get_mut(&id).expect("a job stays until it has ended")
    }

    fn count_in(&mut self, job: &JobRecord) {
        self.quotas.charge(job);
        for subject in subjects_of(job) {
            let bytes = || match subject {
                Subject::Pass(run) => self.reports.get(&run).map_or(0, timelines::bytes_of_pass),
                Subject::Batch(id) => self.batches.get(&id).map_or(0, timelines::bytes_of_batch),
            };
            self.timelines.add(subject, &job.line.user, bytes, &mut self.quotas);
        }
        if job.end.is_none() {
            self.open.insert(job.id);
            self.uses.extend(job.uses.iter().map(|used| (used.job, job.id)));
        }
        if job.end.is_none() && job.unfinished_shares().is_empty() {
            self.summable.insert(job.id);
        }
        for job in job.with_former() {
            job.runs().into_iter().for_each(|run| self.answers_by_run.increment(run));
            job.stored_objects().for_each(|object| self.results_by_output.increment(object));
            if job.output().is_some() {
                self.results_by_snapshot.increment((job.snapshot, job.line.user.clone()));
            }
        }
    }

    fn count_out(&mut self, job: &JobRecord) {
        subjects_of(job).for_each(|subject| self.timelines.remove(subject, &job.line.user, &mut self.quotas));
        self.quotas.release(job);
        self.open.remove(&job.id);
        for used in &job.uses {
            self.uses.remove(&(used.job, job.id));
        }
        self.summable.remove(&job.id);
        for job in job.with_former() {
            job.runs().into_iter().for_each(|run| self.answers_by_run.decrement(run));
            job.stored_objects().for_each(|object| self.results_by_output.decrement(object));
            if job.output().is_some() {
                self.results_by_snapshot.decrement((job.snapshot, job.line.user.clone()));
            }
        }
    }
}

/// What the timelines are of that a job keeps.
fn subjects_of(job: &JobRecord) -> impl Iterator<Item = Subject> {
    job.with_former().flat_map(JobRecord::runs).map(Subject::Pass).chain([Subject::Batch(job.batch)])
}

fn split_of(job: &mut JobRecord) -> &mut Split {
    job.split.as_mut().expect("the job has pieces")
}

/// The superstep that has been reached, and that of the last checkpoint.
type Progress = (u64, Option<u64>);

fn set_progress(job: &mut JobRecord, share: Share, change: impl FnOnce(Progress) -> Progress) {
    let (superstep, checkpoint) = match job.split.as_mut().map(|split| split.unfinished_mut(share)) {
        Some(Piece { superstep, checkpointed_superstep, .. }) => (superstep, checkpointed_superstep),
        None => (&mut job.superstep, &mut job.checkpointed_superstep),
    };
    (*superstep, *checkpoint) = change((*superstep, *checkpoint));
    show_least_advanced(job);
}

/// Gives a split job the progress of its least advanced piece. Once all have ended it keeps that of the last.
fn show_least_advanced(job: &mut JobRecord) {
    let unfinished = || job.split.iter().flat_map(Split::unfinished);
    if let Some(superstep) = unfinished().map(|piece| piece.superstep).min() {
        job.checkpointed_superstep = unfinished().map(|piece| piece.checkpointed_superstep).min().flatten();
        job.superstep = superstep;
    }
}

/// A job is removed only after it has ended, so the queue and the passes may index by its id.
impl Index<JobId> for Jobs {
    type Output = JobRecord;

    fn index(&self, id: JobId) -> &JobRecord {
        &self.jobs[&id]
    }
}

/// Reference counts, without the keys whose count is zero.
struct Counts<K>(BTreeMap<K, u32>);

impl<K: Ord> Counts<K> {
    fn increment(&mut self, key: K) {
        *self.0.entry(key).or_default() += 1;
    }

    fn decrement(&mut self, key: K) {
        let count = self.0.get_mut(&key).expect("it was counted");
        *count -= 1;
        if *count == 0 {
            self.0.remove(&key);
        }
    }
}
