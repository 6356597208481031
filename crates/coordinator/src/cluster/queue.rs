//! Jobs from their submission to their removal.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use phantom_api::{BatchId, ErrorKind, JobId, Result, Submission};
use phantom_format::jobs::Job;
use phantom_protocol::{RunId, Snapshot};

use super::Cluster;
use super::crashes::Suspect;
use super::records::{BatchRecord, End, JobRecord, Options, Record};
use crate::admission::{CheckedBatch, Verdict, outdated};
use crate::job_line::JobLine;

/// The jobs that are in no pass and have not ended, by user.
#[derive(Default)]
pub struct Queue {
    users: BTreeMap<Option<String>, Line>,
    turns: u64,
}

#[derive(Default)]
pub struct Line {
    pub jobs: BTreeMap<JobId, Job>,
    /// When the user last had the first pick of a pass.
    pub turn: u64,
}

impl Queue {
    pub fn push(&mut self, id: JobId, job: Job) {
        self.users.entry(job.user.clone()).or_default().jobs.insert(id, job);
    }

    pub fn remove(&mut self, job: &JobRecord) -> Option<Job> {
        self.users.get_mut(&job.line.user)?.jobs.remove(&job.id)
    }

    pub fn contains(&self, job: &JobRecord) -> bool {
        self.users.get(&job.line.user).is_some_and(|line| line.jobs.contains_key(&job.id))
    }

    pub fn lines(&self) -> impl Iterator<Item = (&Option<String>, &Line)> {
        self.users.iter().filter(|(_, line)| !line.jobs.is_empty())
    }

    /// Sends a user to the back.
    pub fn take_turn(&mut self, user: &Option<String>) {
        self.turns += 1;
        self.users.entry(user.clone()).or_default().turn = self.turns;
    }
}

impl Cluster {
    /// The snapshot to check a submission against. There is none if its key is known, or its snapshot is not.
    pub fn snapshot_for(&self, submission: &Submission) -> Option<Arc<Snapshot>> {
        let is_new = self.batches.values().all(|batch| batch.key != submission.key);
        let id = self.snapshot_named(&submission.graph).ok().filter(|_| is_new)?;
        Some(self.snapshots[&id].record.shape.clone())
    }

    /// Queues a batch, or finds the one that was submitted with its key.
    pub fn accept(&mut self, checked: CheckedBatch) -> Result<BatchId> {
        let CheckedBatch { key, graph, jobs, checkpoint_every, no_sharing, verdicts, .. } = checked;
        if let Some(batch) = self.batches.values().find(|batch| batch.key == key) {
            let mut kept = self.jobs.range(batch.jobs.clone());
            let named = self.snapshot_named(&graph).ok();
            let is_repeat = batch.graph == graph
                && kept.clone().all(|(_, job)| Some(job.snapshot) == named)
                && batch.jobs.end.0 - batch.jobs.start.0 == jobs.len() as u64
                && kept.all(|(id, job)| job.line == jobs[(id.0 - batch.jobs.start.0) as usize]);
            // Joining it regardless would hand out answers to other questions under these jobs' names.
            let reason = || {
                format!(
                    "the key is that of batch {}, which has other jobs or another snapshot; choose a new key",
                    batch.id
                )
            };
            return is_repeat.then_some(batch.id).ok_or_else(|| ErrorKind::Conflict.because(reason()));
        }
        let snapshot = self.snapshot_named(&graph)?;
        if checked.snapshot != Some(snapshot) {
            return Err(outdated(&graph));
        }
        self.quotas.allow_jobs(&jobs)?;
        let (first, batch) = (self.root.jobs + 1, BatchId(self.root.batches + 1));
        (self.root.jobs, self.root.batches) = (self.root.jobs + jobs.len() as u64, batch.0);
        let record = BatchRecord {
            id: batch,
            key,
            graph,
            input: self.snapshots[&snapshot].record.input.clone(),
            jobs: JobId(first)..JobId(self.root.jobs + 1),
            options: Options { checkpoint_every, sharing: !no_sharing },
            submitted_at: self.timestamp(),
        };
        self.effects.changes.extend([self.root.put(), record.put()]);
        self.stamp();
        self.batches.insert(batch, record);
        for ((id, line), verdict) in (first..).zip(jobs).zip(verdicts) {
            self.enqueue(JobId(id), batch, snapshot, line, verdict);
        }
        Ok(batch)
    }

    pub fn cancel(&mut self, id: JobId) -> Result<()> {
        if self.job(id)?.end.is_none() {
            self.withdraw(id, End::Cancelled);
        }
        Ok(())
    }

    /// The job to check and the snapshot to check it against, if it may run again and has ended.
    pub fn prepare_rerun(&self, id: JobId) -> Result<Option<(JobLine, Arc<Snapshot>)>> {
        let job = self.job(id)?;
        if job.end.is_none() {
            return Ok(None);
        }
        if job.output().is_some() && !self.has_lost_output(job) {
            return Err(ErrorKind::Conflict.because(format!("job {id} is done, and its output is intact")));
        }
        let BatchRecord { graph, input, .. } = &self.batches[&job.batch];
        let snapshot = self.snapshot_named(graph)?;
        let has_same_input = input.is_some() && *input == self.snapshots[&snapshot].record.input;
        if snapshot != job.snapshot && !has_same_input {
            return Err(ErrorKind::Conflict.because(format!(
                "job {id} belongs to an earlier snapshot named {graph}, whose input was different; \
                 submit it again to run it on this one"
            )));
        }
        // A job with no output to give up can wait for a holder to return, as a new one would.
        let may_wait = job.output().is_none() && (self.expects_nodes() || self.is_mending(snapshot));
        if self.lacks_shards(snapshot) && !may_wait {
            return Err(ErrorKind::Lost.because(self.loss_of(snapshot)));
        }
        self.quotas.allow_rerun(&job.line)?;
        Ok(Some((job.line.clone(), self.snapshots[&snapshot].record.shape.clone())))
    }

    /// Queues a job afresh, with the verdict of checking it against the snapshot `checked_on`.
    pub fn accept_rerun(&mut self, id: JobId, checked_on: RunId, verdict: Verdict) -> Result<()> {
        let Some((_, snapshot)) = self.prepare_rerun(id)? else { return Ok(()) };
        if snapshot.id != checked_on {
            return Err(outdated(&self.batches[&self.jobs[&id].batch].graph));
        }
        let JobRecord { batch, line, .. } = self.take_job(id);
        self.enqueue(id, batch, snapshot.id, line, verdict);
        Ok(())
    }

    pub fn remove_job(&mut self, id: JobId) -> Result<()> {
        if self.job(id)?.end.is_none() {
            return Err(ErrorKind::Conflict.because(format!("job {id} has not ended; cancel it first")));
        }
        let job = self.take_job(id);
        self.effects.changes.push(job.delete());
        let ids = self.batches[&job.batch].jobs.clone();
        let is_set_aside = |id: u64| self.set_aside.contains(&format!("{}/{id}", JobRecord::TABLE));
        if self.jobs.range(ids.clone()).next().is_none() && !(ids.start.0..ids.end.0).any(is_set_aside) {
            self.effects.changes.extend(self.batches.remove(&job.batch).map(|batch| batch.delete()));
        }
        Ok(())
    }

    pub(super) fn job(&self, id: JobId) -> Result<&JobRecord> {
        let unknown =
            || ErrorKind::NotFound.because(format!("there is no job {id}; `phantom jobs` lists them"));
        self.jobs.get(&id).ok_or_else(unknown)
    }

    /// Changes a job, in the catalogue too.
    pub(super) fn update_job(&mut self, id: JobId, change: impl FnOnce(&mut JobRecord)) {
        let job = self.jobs.get_mut(&id).expect("a job stays until it has ended");
        self.quotas.release(job);
        change(job);
        self.quotas.charge(job);
        self.effects.changes.push(job.put());
    }

    pub(super) fn end_job(&mut self, id: JobId, end: End) {
        let at = self.timestamp();
        self.update_job(id, |job| job.end = Some((at, end)));
        self.acquit(Suspect::Job(id));
        self.narrowed.remove(&id);
        (self.effects.ended, self.stirred) = (true, true);
    }

    /// Ends a job that is queued or running.
    pub(super) fn withdraw(&mut self, id: JobId, end: End) {
        if self.queue.remove(&self.jobs[&id]).is_none() {
            self.leave_pass(id);
        }
        self.end_job(id, end);
    }

    /// Puts back in the queue a job that was admitted earlier, and so is not checked again.
    pub(super) fn requeue(&mut self, id: JobId) {
        self.queue_or_fail(id, self.jobs[&id].line.parse());
    }

    fn queue_or_fail(&mut self, id: JobId, verdict: Verdict) {
        match verdict {
            Ok(job) => self.queue.push(id, job),
            Err(reason) => self.end_job(id, End::Failed(reason)),
        }
        self.stirred = true;
    }

    /// Finds, among the jobs of the catalogue, the outputs and those that are still to run.
    pub(super) fn adopt_jobs(&mut self) {
        let riding: BTreeSet<_> = self.passes.values().flat_map(|pass| pass.jobs()).collect();
        for id in self.jobs.keys().copied().collect::<Vec<_>>() {
            let job = &self.jobs[&id];
            if let Some((output, _)) = job.output() {
                self.adopt_object(output, job.snapshot, &[]);
            } else if job.end.is_none() && self.snapshots[&job.snapshot].record.removed {
                self.withdraw(
                    id,
                    End::Failed("its snapshot was removed while its record was set aside".into()),
                );
            } else if job.end.is_none() && !riding.contains(&id) {
                self.requeue(id);
            }
        }
    }

    pub(super) fn has_lost_output(&self, job: &JobRecord) -> bool {
        let is_missing = |object| self.inventory.is_missing(object);
        job.output().is_some_and(|(output, _)| is_missing(output) || is_missing(job.snapshot.ids()))
    }

    fn enqueue(&mut self, id: JobId, batch: BatchId, snapshot: RunId, line: JobLine, verdict: Verdict) {
        let job = JobRecord {
            id,
            batch,
            snapshot,
            line,
            started_at: None,
            superstep: 0,
            checkpointed_superstep: None,
            resumed_from: Vec::new(),
            end: None,
        };
        self.effects.changes.push(job.put());
        self.quotas.charge(&job);
        self.jobs.insert(id, job);
        self.queue_or_fail(id, verdict);
    }

    /// Takes out a job that has ended, and lets go of whatever only it needed.
    fn take_job(&mut self, id: JobId) -> JobRecord {
        let job = self.jobs.remove(&id).expect("the job was just found");
        self.quotas.release(&job);
        let Some((output, _)) = job.output() else { return job };
        let of_its_pass =
            self.jobs.values().filter_map(|job| job.output()).filter(|(it, _)| it.run == output.run);
        let of_its_pass: Vec<_> = of_its_pass.map(|(object, _)| object).collect();
        if of_its_pass.is_empty() && !self.set_aside.may_refer_to(RunId(output.run)) {
            self.effects
                .changes
                .extend(self.reports.remove(&RunId(output.run)).map(|report| report.delete()));
        }
        if !of_its_pass.contains(&output) {
            self.discard(output);
        }
        self.release_ids(job.snapshot);
        job
    }
}
