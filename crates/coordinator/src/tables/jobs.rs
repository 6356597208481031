//! Batches, their jobs, and the reports of the passes that answered them.
//!
//! A cluster may keep years of jobs, so no request scans them all. The indexes and the users' quotas are adjusted
//! around every change to a job, by [`Jobs::count_in`] and [`Jobs::count_out`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Index};

use phantom_api::{BatchId, ErrorKind, JobId, QuotaChange, Result};
use phantom_protocol::RunId;
use phantom_storage::Object;

use super::quotas::Quotas;
use super::records::{BatchRecord, End, JobRecord, Record, ReportRecord};
use super::set_aside::SetAside;
use crate::context::Context;

pub struct Jobs {
    batches: BTreeMap<BatchId, BatchRecord>,
    jobs: BTreeMap<JobId, JobRecord>,
    /// By the run that wrote the outputs.
    reports: BTreeMap<RunId, ReportRecord>,
    quotas: Quotas,
    batch_by_key: BTreeMap<String, BatchId>,
    /// The jobs that have not ended.
    open: BTreeSet<JobId>,
    /// Each job whose result is in use, paired with each job that uses it and has not ended.
    uses: BTreeSet<(JobId, JobId)>,
    /// How many jobs have each output as their result. Identical jobs share one.
    results_by_output: Counts<Object>,
    results_by_snapshot: Counts<RunId>,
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
            open: BTreeSet::new(),
            uses: BTreeSet::new(),
            results_by_output: Counts(BTreeMap::new()),
            results_by_snapshot: Counts(BTreeMap::new()),
        };
        jobs.values().for_each(|job| table.count_in(job));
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

    /// The jobs that use this one's result and have not ended.
    pub fn dependants(&self, id: JobId) -> impl Iterator<Item = JobId> {
        self.uses.range((id, JobId(0))..=(id, JobId(u64::MAX))).map(|&(_, dependant)| dependant)
    }

    pub fn batch(&self, id: BatchId) -> Result<&BatchRecord> {
        self.batches.get(&id).ok_or_else(|| ErrorKind::NotFound.because(format!("there is no batch {id}")))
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

    pub fn report(&self, run: RunId) -> Option<&ReportRecord> {
        self.reports.get(&run)
    }

    /// Whether any job has this output as its result.
    pub fn refers_to(&self, output: Object) -> bool {
        self.results_by_output.0.contains_key(&output)
    }

    /// Whether any job has an output of this run, and so needs its report.
    pub fn has_answer_from(&self, run: RunId) -> bool {
        self.results_by_output.0.range(run.output(0)..=run.output(usize::MAX)).next().is_some()
    }

    pub fn has_results_on(&self, snapshot: RunId) -> bool {
        self.results_by_snapshot.0.contains_key(&snapshot)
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

    pub fn insert(&mut self, job: JobRecord, cx: &mut Context) {
        cx.write(job.put());
        self.count_in(&job);
        self.jobs.insert(job.id, job);
    }

    pub fn insert_report(&mut self, report: ReportRecord, cx: &mut Context) {
        cx.write(report.put());
        self.reports.insert(report.run, report);
    }

    /// Records that an attempt has begun, from a checkpoint at this superstep or else from the beginning.
    pub fn note_start(&mut self, id: JobId, checkpoint: Option<u64>, cx: &mut Context) {
        let job = self.job_mut(id);
        job.superstep = checkpoint.unwrap_or(0);
        job.checkpointed_superstep = checkpoint;
        match job.started_at {
            Some(_) => job.resumed_from.push(job.superstep),
            None => job.started_at = Some(cx.timestamp()),
        }
        cx.write(job.put());
    }

    /// Progress is only shown to clients, so it is not worth a write.
    pub fn note_superstep(&mut self, id: JobId, superstep: u64) {
        let job = self.job_mut(id);
        job.superstep = job.superstep.max(superstep);
    }

    /// This needs no write either, because the pass's record has the checkpoint.
    pub fn note_checkpoint(&mut self, id: JobId, superstep: u64) {
        self.note_superstep(id, superstep);
        self.job_mut(id).checkpointed_superstep = Some(superstep);
    }

    pub fn end(&mut self, id: JobId, end: End, cx: &mut Context) {
        let mut job = self.jobs.remove(&id).expect("a job stays until it has ended");
        self.count_out(&job);
        job.end = Some((cx.timestamp(), end));
        self.insert(job, cx);
        cx.announce_end();
    }

    /// Deletes a job, and the report of its pass if that was the last of the pass's results.
    pub fn remove(&mut self, id: JobId, set_aside: &SetAside, cx: &mut Context) -> JobRecord {
        let job = self.jobs.remove(&id).expect("the job exists");
        self.count_out(&job);
        cx.write(job.delete());
        if let Some((output, _)) = job.output() {
            let run = RunId(output.run);
            if !self.has_answer_from(run)
                && !set_aside.may_refer_to(run)
                && let Some(report) = self.reports.remove(&run)
            {
                cx.write(report.delete());
            }
        }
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

    fn job_mut(&mut self, id: JobId) -> &mut JobRecord {
        self.jobs.get_mut(&id).expect("a job stays until it has ended")
    }

    fn count_in(&mut self, job: &JobRecord) {
        self.quotas.charge(job);
        if job.end.is_none() {
            self.open.insert(job.id);
            self.uses.extend(job.uses.iter().map(|used| (used.job, job.id)));
        }
        if let Some((output, _)) = job.output() {
            self.results_by_output.increment(output);
            self.results_by_snapshot.increment(job.snapshot);
        }
    }

    fn count_out(&mut self, job: &JobRecord) {
        self.quotas.release(job);
        self.open.remove(&job.id);
        for used in &job.uses {
            self.uses.remove(&(used.job, job.id));
        }
        if let Some((output, _)) = job.output() {
            self.results_by_output.decrement(output);
            self.results_by_snapshot.decrement(job.snapshot);
        }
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
