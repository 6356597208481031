//! How jobs leave a pass: each is committed when its own lane ends, and the pass goes on for the others.
//!
//! A lane that has no job left is *closed*, whether its answer is committed or its jobs were cancelled. The members
//! are told, and then neither compute it nor keep its answer. A checkpoint is committed only when every lane that was
//! answered before it is closed, because a pass that resumes from it would never answer those.

use phantom_api::JobId;
use phantom_format::jobs::Job;
use phantom_format::pass::{PassReport, Step};
use phantom_protocol::RunId;
use tracing::{info, warn};

use super::Cluster;
use crate::ids::PassId;
use crate::membership::Suspect;
use crate::queries::reports;
use crate::runs::{Durable, Layout, Work};
use crate::tables::records::{End, GroupReport, JobRecord, PassRecord};
use crate::work::Checkpoint;

impl Cluster {
    /// Commits all that every member of an attempt has stored. The pass ends if the attempt is complete, or if it has
    /// no job left.
    pub(super) fn commit_stored(&mut self, run: RunId, id: PassId, is_complete: bool, durable: &Durable) {
        let mut failures = Vec::new();
        let has_committed = self.commit_answers(run, id, durable, &mut failures);
        if has_committed {
            self.stamp();
        }
        if has_committed || is_complete {
            self.note_cost(run, id);
        }
        if is_complete || self.passes[id].jobs().next().is_none() {
            self.finish_pass(run, id);
        } else if has_committed {
            self.after_lanes_close(id);
        } else {
            self.commit_checkpoint(run, id, durable);
        }
        // This comes last, because a job's other pieces may be all that is left of this pass.
        failures.into_iter().for_each(|(job, reason)| self.withdraw(job, End::Failed(reason)));
    }

    /// Moves a pass's jobs on to the superstep that it has reached, or as far as their lanes went.
    pub(super) fn note_superstep(&mut self, run: RunId, id: PassId, superstep: u64) {
        let attempt = self.runs.get(run).expect("it has just reported");
        let (_, progress) = attempt.pass().expect("it is an attempt at a pass");
        let record = &self.passes[id].record;
        for (lane, jobs) in record.jobs_by_lane.iter().enumerate() {
            let superstep = progress.superstep_of(lane, superstep);
            jobs.iter()
                .for_each(|&job| self.tables.jobs.note_superstep(job, record.lanes[lane].share, superstep));
        }
    }

    fn finish_pass(&mut self, run: RunId, id: PassId) {
        self.measure(run);
        let attempt = self.runs.finish(run, self.members.roster(), &mut self.cx);
        let (_, progress) = attempt.pass().expect("it is an attempt at a pass");
        let seconds = (self.cx.now() - attempt.started_at).as_secs_f64();
        let PassReport { supersteps, state_bytes, bytes_sent, ref timeline, .. } = progress.report;
        self.activity.note_complete(run, supersteps);
        let total = |micros: fn(&Step) -> u64| timeline.iter().map(micros).sum::<u64>() as f64 / 1e6;
        let computing = total(|step| step.compute_micros);
        let sending = total(|step| step.transfer_micros);
        let waiting = total(|step| step.barrier_micros);
        info!(%run, seconds, computing, sending, waiting, supersteps, state_bytes, bytes_sent, "a pass has ended");
        if self.passes[id].jobs().next().is_some() {
            warn!(%run, "the pass has not answered all its jobs, so those are queued again");
        }
        self.split_pass(id);
    }

    /// Closes the lanes that every member has stored, and says whether there were any. Their jobs and pieces are done, or
    /// are added to `failures`.
    fn commit_answers(
        &mut self,
        run: RunId,
        id: PassId,
        durable: &Durable,
        failures: &mut Vec<(JobId, String)>,
    ) -> bool {
        let answers = self.runs.take_answers(run);
        let attempt = self.runs.get(run).expect("it has just reported");
        let (_, progress) = attempt.pass().expect("it is an attempt at a pass");
        let with_supersteps =
            |(lane, answer)| (lane, answer, progress.superstep_of(lane, progress.report.supersteps));
        let answers = Vec::from_iter(answers.into_iter().map(with_supersteps));
        let group = attempt.group.clone();
        let snapshot = self.passes[id].record.snapshot;
        let mut has_committed = false;
        for (lane, answer, supersteps) in answers {
            let jobs = self.passes.close_lane(id, lane);
            if jobs.is_empty() {
                continue;
            }
            has_committed = true;
            let output = run.output(lane);
            let share = self.passes[id].record.lanes[lane].share;
            for job in jobs {
                self.tables.jobs.note_superstep(job, share, supersteps);
                let allowed = answer.as_ref().map_err(String::clone).and_then(|answer| {
                    let jobs = &self.tables.jobs;
                    jobs.quotas().allow_answer(&jobs[job], answer, self.tables.room).map(|()| answer.clone())
                });
                // An output that no job takes is not listed, and so is swept away.
                if let Ok(answer) = &allowed
                    && !self.replication.lists(output)
                {
                    self.replication.add_output(output, snapshot, answer, durable.holders(output));
                }
                match allowed {
                    Ok(answer) if share.is_whole() => self.end_job(job, End::Done(output, answer)),
                    Ok(answer) => {
                        self.tables.jobs.finish_piece(job, share, output, answer, &mut self.cx);
                        self.members.crashes_mut().clear(&Suspect::Job(job));
                    }
                    Err(reason) => failures.push((job, reason)),
                }
            }
        }
        if has_committed {
            self.members.note_commit(group.nodes());
            self.runs.forgive_faults(&Work::Pass(id));
            self.cx.wake_scheduler();
        }
        has_committed
    }

    /// Writes down what an attempt has cost so far, if any job has an answer from it.
    fn note_cost(&mut self, run: RunId, id: PassId) {
        if !self.tables.jobs.has_answer_from(run) {
            return;
        }
        let snapshot = self.passes[id].record.snapshot;
        let counted = self.tables.jobs.report(run).map_or(0, |earlier| earlier.group.forming_bytes);
        let forming_bytes = counted + self.runs.take_forming_bytes(snapshot);
        let attempt = self.runs.get(run).expect("it has just reported");
        let (_, progress) = attempt.pass().expect("it is an attempt at a pass");
        let is_peer = |layout: &&Layout| layout.group.spans_ring() == attempt.group.spans_ring();
        // Any more have been formed since, for other work, or are left over from earlier work.
        let among =
            self.runs.layouts_of(snapshot).filter(is_peer).count().min(progress.planned_groups) as u32;
        let group = GroupReport { layout: Some(progress.layout.0), among, forming_bytes };
        let report = reports::of_attempt(self.view(), attempt, progress, group);
        self.tables.jobs.insert_report(report, &mut self.cx);
    }

    /// Ends a pass that has no job left, or else withdraws its closed lanes. A checkpoint may have waited for them.
    pub(super) fn after_lanes_close(&mut self, id: PassId) {
        let pass = &self.passes[id];
        if pass.jobs().next().is_none() {
            self.close_pass(id);
            return;
        }
        let work = Work::Pass(id);
        self.runs.withdraw(&work, pass.record.closed_lanes(), self.members.roster(), &mut self.cx);
        if let Some(attempt) = self.runs.attempt_at(&work)
            && let Some(durable) = self.durable_objects(attempt)
        {
            self.commit_checkpoint(attempt.run, id, &durable);
        }
    }

    /// Commits the latest checkpoint of an attempt that may be committed, if there is one.
    fn commit_checkpoint(&mut self, run: RunId, id: PassId, durable: &Durable) {
        let record = &self.passes[id].record;
        let Some(superstep) = self.runs.take_checkpoint(run, record.closed_lanes()) else { return };
        let attempt = self.runs.get(run).expect("it is running");
        let (_, progress) = attempt.pass().expect("it is an attempt at a pass");
        let checkpoint = Checkpoint { object: run.checkpoint(superstep), width: progress.width };
        self.replication.add(checkpoint.object, record.snapshot, durable.holders(checkpoint.object));
        self.members.note_commit(attempt.group.nodes());
        self.runs.forgive_faults(&Work::Pass(id));
        self.replace_checkpoint(id, Some(checkpoint));
        // The one before is about to be deleted, so a store that went back would leave the pass with none.
        self.stamp();
        for (job, share) in self.passes[id].pieces() {
            self.tables.jobs.note_checkpoint(job, share, superstep);
            self.members.crashes_mut().clear(&Suspect::Job(job));
        }
        if self.passes[id].destination.is_some() {
            self.stop_to_move(id);
        }
    }

    /// Commits a pass's checkpoint, or with `None` gives it up. The one that it had is deleted, unless lanes that
    /// were taken back share it.
    pub(super) fn replace_checkpoint(&mut self, id: PassId, checkpoint: Option<Checkpoint>) {
        if let Some(earlier) = self.passes.replace_checkpoint(id, checkpoint, &mut self.cx)
            && self.passes.iter().all(|pass| pass.record.checkpoint != Some(earlier))
        {
            self.replication.discard(earlier, self.members.roster(), &mut self.cx);
        }
    }

    /// Ends a pass, with its attempts and its checkpoint. The caller ends its jobs or queues them again.
    pub(super) fn close_pass(&mut self, id: PassId) -> PassRecord {
        self.runs.abandon(&Work::Pass(id), self.members.roster(), &mut self.cx);
        self.replace_checkpoint(id, None);
        self.passes.remove(id)
    }

    /// Ends a pass, and gives the jobs that are still in it back to the queue.
    pub(super) fn split_pass(&mut self, id: PassId) {
        let record = self.close_pass(id);
        self.requeue_lanes(record);
    }

    pub(super) fn requeue_lanes(&mut self, record: PassRecord) {
        for (lane, jobs) in record.lanes.iter().zip(record.jobs_by_lane) {
            jobs.into_iter().for_each(|job| self.requeue(job, lane));
        }
    }

    /// Queues a job that has left a lane without its answer.
    fn requeue(&mut self, id: JobId, lane: &Job) {
        // Unless they are bound to results, the jobs of a lane differ only in these two fields.
        let JobRecord { line, uses, .. } = &self.tables.jobs[id];
        let job = match uses.is_empty() && lane.uses.is_empty() {
            true => Ok(Job { name: line.name.clone(), user: line.user.clone(), ..lane.clone() }),
            false => self.parsed.job(&self.tables.jobs[id]),
        };
        self.enqueue(id, job);
    }
}
