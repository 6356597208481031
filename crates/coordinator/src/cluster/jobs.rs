//! What clients ask of jobs, and how a job is queued, ended and removed. The checks are in [`queries`](crate::queries).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use phantom_api::{BatchId, ErrorKind, JobId, Result};
use phantom_format::jobs::Job;
use phantom_protocol::RunId;
use phantom_storage::Object;
use tracing::info;

use super::Cluster;
use super::early_jobs::EarlyBatch;
use crate::admission::{CheckedBatch, Verdict, outdated, shorten};
use crate::ids::Name;
use crate::queries::reruns::{self, Rerun};
use crate::queries::{jobs, results, snapshots, users};
use crate::tables::no_room;
use crate::tables::records::{BatchRecord, End, JobRecord, Options};

/// How many jobs one event looks at for their age.
const JOBS_PER_SWEEP: usize = 500;

impl Cluster {
    /// Queues a batch, or finds the one that was submitted with its key.
    pub fn accept(&mut self, checked: CheckedBatch) -> Result<BatchId> {
        if let Some(batch) = jobs::repeated_batch(self.view(), &checked)? {
            return snapshots::check_is_recent(self.view(), &checked).map(|()| batch);
        }
        let loader = jobs::admit_new_batch(self.view(), &checked)?;
        let CheckedBatch {
            key,
            graph,
            checkpoint_every,
            no_sharing,
            groups,
            jobs: lines,
            verdicts,
            uses,
            user,
            ..
        } = checked;
        let name = Name { loader: loader.as_deref(), text: &graph };
        let load = self.loads.named(name);
        let (snapshot, input, proof) = match load {
            Some(load) => (load.id, Some(load.input.clone()), load.asked.proof),
            None => self
                .tables
                .snapshots
                .named(name)
                .map(|snapshot| (snapshot.id(), snapshot.input.clone(), snapshot.origin.proof))?,
        };
        let load = load.map(|load| load.key.clone());

        let needs_grant = user.is_some();
        let (batch, ids) = self.tables.root.draw_ids(lines.len(), &mut self.cx);
        let preview = load.as_ref().and_then(|load| {
            let sweeps = verdicts.iter().flatten().map(|job| self.algorithms.sweeps(job)).sum();
            self.note_early_batch(load, EarlyBatch { user, sweeps })
        });
        let snapshot = preview.unwrap_or(snapshot);
        let awaits_load = load.is_some();
        if !awaits_load {
            self.prepare_for_batch(snapshot, lines.len());
        }
        let options = Options { checkpoint_every, sharing: !no_sharing, groups };
        let submitted_at = self.cx.timestamp();
        let record = BatchRecord {
            id: batch,
            key,
            graph,
            loader,
            input,
            proof,
            jobs: ids.clone(),
            options,
            submitted_at,
            activity: None,
            idle: None,
            predates_grants: false,
        };
        self.tables.jobs.insert_batch(record, &mut self.cx);
        self.stamp();
        for (((id, line), verdict), uses) in (ids.start.0..).map(JobId).zip(lines).zip(verdicts).zip(uses) {
            let uses = uses.iter().map(|planned| planned.in_batch_from(ids.start)).collect();
            let record =
                JobRecord { awaits_load, needs_grant, ..JobRecord::new(id, batch, snapshot, line, uses) };
            self.tables.jobs.insert(record, &mut self.cx);
            self.parsed.keep(id, &verdict);
            if !awaits_load || preview.is_some() || verdict.is_err() {
                self.enqueue(id, verdict);
            }
        }
        self.release_dependants();
        Ok(batch)
    }

    pub fn cancel(&mut self, id: JobId) -> Result<()> {
        self.tables.jobs.job(id)?;
        self.withdraw(id, End::Cancelled);
        Ok(())
    }

    /// Queues a job afresh for the `caller`, with the verdict on how it was `checked`.
    pub fn accept_rerun(
        &mut self,
        id: JobId,
        ended_at: Option<u64>,
        caller: Option<&str>,
        checked: &Rerun,
        verdict: Verdict,
    ) -> Result<()> {
        let Some(Rerun { snapshot, needs_grant, rights, .. }) =
            reruns::prepare(self.view(), id, ended_at, caller)?
        else {
            return Ok(());
        };
        if snapshot.id != checked.snapshot.id || rights != checked.rights {
            return Err(outdated(&self.tables.snapshots[snapshot.id].graph.name));
        }
        if self.tables.room.is_exhausted {
            return Err(no_room());
        }
        self.tables.jobs.reopen(id, snapshot.id, needs_grant, &self.tables.set_aside, &mut self.cx);
        self.parsed.keep(id, &verdict);
        self.enqueue(id, verdict);
        Ok(())
    }

    pub fn remove_job(&mut self, id: JobId) -> Result<()> {
        if self.tables.jobs.job(id)?.end.is_none() {
            return Err(ErrorKind::Conflict.because(format!("job {id} has not ended; cancel it first")));
        }
        if self.exports.iter().any(|(_, export)| export.jobs.contains(&id)) {
            return Err(
                ErrorKind::Conflict.because(format!("job {id} is being exported; wait for that to end"))
            );
        }
        if let Some(dependant) = self.tables.jobs.dependants(id).next() {
            let reason =
                format!("job {dependant} uses the result of job {id}; wait for it, or cancel it first");
            return Err(ErrorKind::Conflict.because(reason));
        }
        let is_lost = results::is_lost(self.view(), &self.tables.jobs[id]);
        let job = self.tables.jobs.remove(id, &self.tables.set_aside, &mut self.cx);
        self.release_result(&job);
        self.tables.receipts.forget_job(id, &mut self.cx);
        self.tables.jobs.remove_batch_if_empty(job.batch, &self.tables.set_aside, &mut self.cx);
        match self.tables.jobs.batch(job.batch) {
            Ok(_) => self.tables.removals.note(&job, job.output().is_some() && !is_lost, &mut self.cx),
            Err(_) => {
                self.tables.removals.forget_batch(job.batch, &mut self.cx);
                self.tables.receipts.note_removed_batch(job.batch, self.tables.room, &mut self.cx);
            }
        }
        Ok(())
    }

    /// Removes those of the next jobs `after` an id that have been over for `keep`. Returns where to go on, if anywhere.
    pub fn expire_results(&mut self, keep: Duration, after: JobId) -> Option<JobId> {
        let now = self.cx.uptime();
        let is_old = |job: &JobRecord| Duration::from_millis(now.saturating_sub(job.uptime_at_end)) > keep;
        let jobs = self.tables.jobs.after(after).take(JOBS_PER_SWEEP);
        let jobs: Vec<_> = jobs.map(|job| (job.id, job.end.is_some() && is_old(job))).collect();
        for &(id, has_expired) in &jobs {
            // One that is in use is refused, and goes in a later sweep.
            if has_expired && self.remove_job(id).is_ok() {
                info!(job = %id, "removed an old result");
            }
        }
        // Sweeps would otherwise use up the last of a full disk's reserve, which is for removals.
        if jobs.is_empty() && !self.tables.room.is_exhausted {
            self.tables.root.note_uptime(&mut self.cx);
        }
        jobs.last().map(|&(id, _)| id)
    }

    /// Fails the jobs that have yet to start of each user whom a new result has taken over their limit on storage. A
    /// result's size is known only when it exists, and one batch could otherwise fill any disk.
    pub(super) fn enforce_storage_quotas(&mut self) {
        for user in self.tables.jobs.take_users_with_new_results() {
            let Err(refusal) = users::allow_queued_jobs(self.view(), &user) else { continue };
            let in_passes: BTreeSet<_> = self.passes.iter().flat_map(|pass| pass.jobs()).collect();
            let own = self.tables.jobs.open().filter(|job| job.line.user.as_ref() == Some(&user));
            let unstarted: Vec<_> = own.map(|job| job.id).filter(|id| !in_passes.contains(id)).collect();
            for id in unstarted {
                self.withdraw(id, End::Failed(format!("{refusal}; then rerun the job")));
            }
        }
    }

    /// Queues what no pass has of a job, or fails the job if it cannot run.
    pub(super) fn enqueue(&mut self, id: JobId, verdict: Verdict) {
        // The other pieces of a job may have been given up together with it.
        if !self.tables.jobs.is_open(id) {
            return;
        }
        self.scheduler.dequeue(&self.tables.jobs[id]);
        match verdict {
            Ok(job) if job.uses.is_empty() => self.hand_to_scheduler(id, job),
            Ok(job) => self.dependants.insert(id, job),
            Err(reason) => self.withdraw(id, End::Failed(reason)),
        }
    }

    /// As [`Self::enqueue`], for a job that was checked earlier.
    pub(super) fn enqueue_again(&mut self, id: JobId) {
        self.enqueue(id, self.parsed.job(&self.tables.jobs[id]));
    }

    /// Queues a job that has nothing to wait for but its turn.
    pub(super) fn hand_to_scheduler(&mut self, id: JobId, mut job: Job) {
        let snapshot = &self.tables.snapshots[self.tables.jobs[id].snapshot];
        crate::sizing::fit(
            &mut job,
            &snapshot.graph,
            !snapshot.shape.edge_fields.is_empty(),
            self.algorithms,
        );
        self.queue_pieces(id, &job);
        self.cx.wake_scheduler();
    }

    /// Ends a job without an answer, wherever its pieces are, unless it has ended. A pass goes on for as long as anyone
    /// wants one of its answers.
    pub(super) fn withdraw(&mut self, id: JobId, end: End) {
        if !self.tables.jobs.is_open(id) {
            return;
        }
        self.scheduler.dequeue(&self.tables.jobs[id]);
        self.leave_passes(id);
        self.give_up_pieces(id);
        self.end_job(id, end);
    }

    pub(super) fn leave_passes(&mut self, id: JobId) {
        for pass in self.passes.of_job(id) {
            self.passes.remove_job(pass, id);
            self.after_lanes_close(pass);
        }
    }

    /// Ends a job that is neither queued nor in a pass any more.
    pub(super) fn end_job(&mut self, id: JobId, end: End) {
        let jobs = &self.tables.jobs;
        let end = match end {
            End::Failed(reason) => {
                End::Failed(jobs.quotas().fit_reason(&jobs[id], shorten(reason), self.tables.room))
            }
            other => other,
        };
        let job = matches!(end, End::Done(..)).then(|| self.parsed.job(&jobs[id]));
        let columns = job.and_then(|job| self.algorithms.columns(&job.ok()?).ok()).map(Arc::from);
        if let Some(replaced) = self.tables.jobs.end(id, end, columns, &self.tables.set_aside, &mut self.cx) {
            self.release_former_result(&replaced);
        }
        self.members.crashes_mut().forget_job(id);
        self.parsed.forget(id);
        self.dependants.remove(id);
        self.dependants.wake(self.tables.jobs.dependants(id));
        if self.tables.jobs[id].output().is_none() {
            self.wake_early_dependants(id);
        }
    }

    /// Nobody has asked for the deletion of what a rerun replaces, so it stays if a newer backup may list it.
    fn release_former_result(&mut self, former: &JobRecord) {
        match former.output() {
            Some((output, _)) if self.tables.root.may_have_forgotten(output) => {
                if !self.tables.jobs.refers_to(output) {
                    self.replication.unlist(output);
                }
                self.release_ids(former.snapshot);
            }
            _ => self.release_result(former),
        }
    }

    /// Deletes whatever only the result of a job needed, now that the catalogue no longer has it.
    fn release_result(&mut self, job: &JobRecord) {
        if let Some((output, _)) = job.output() {
            self.release_output(output);
            self.release_ids(job.snapshot);
        }
    }

    /// Deletes an output, unless some job still has it.
    pub(super) fn release_output(&mut self, output: Object) {
        if self.tables.jobs.refers_to(output) {
            return;
        }
        if self.tables.set_aside.may_refer_to(RunId(output.run)) {
            // Identical jobs share an output, and one of them may be set aside.
            self.replication.unlist(output);
        } else {
            self.replication.discard(output, self.members.roster(), &mut self.cx);
        }
    }
}
