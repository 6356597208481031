//! Passes from their launch to their commit, through any number of attempts.
//!
//! A checkpoint or an output is committed when every member of *one* attempt has reported its parts fsynced
//! at all their homes. An attempt lies within one epoch, and all its homes were up throughout.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use phantom_algorithms::PassReport;
use phantom_api::{Cost, JobId};
use phantom_protocol::{self as protocol, Answer, Event, Fault, Order, RunId};
use phantom_storage::Object;
use tracing::{info, warn};

use super::Cluster;
use super::budget::Grant;
use super::crashes::Suspect;
use super::layouts::Censuses;
use super::records::{End, PassRecord, Record};
use super::runs::{Roll, Strikes, Team};
use crate::placement::{ByShard, NodeId};

pub struct Pass {
    pub record: PassRecord,
    pub attempt: Option<Attempt>,
    strikes: Strikes,
    /// How often it has been suspended to make room for other work.
    pub suspensions: u32,
}

pub struct Attempt {
    pub run: RunId,
    pub team: Arc<Team>,
    pub censuses: Censuses,
    pub grant: Grant,
    pub started_at: Duration,
    pub report: PassReport,
    homes: Arc<ByShard>,
    computing: bool,
    /// By superstep, the members whose parts of a checkpoint are not yet stored.
    checkpoints: BTreeMap<u64, Roll>,
    unfinished: Roll,
    /// By lane, merged over the members that have finished.
    answers: Vec<Result<Answer, String>>,
}

impl Pass {
    pub fn jobs(&self) -> impl Iterator<Item = JobId> {
        self.record.riders.iter().flatten().copied()
    }

    pub fn is_computing(&self) -> bool {
        self.attempt.as_ref().is_some_and(|attempt| attempt.computing)
    }
}

impl Attempt {
    fn merge(&mut self, answers: Vec<Result<Answer, String>>, report: PassReport) {
        for (merged, answer) in self.answers.iter_mut().zip(answers) {
            match (merged, answer) {
                (Ok(merged), Ok(answer)) => {
                    merged.rows += answer.rows;
                    merged.sampled.extend(answer.sampled);
                    merged.sampled.sort();
                }
                (merged, Err(reason)) => *merged = Err(reason),
                (Err(_), Ok(_)) => {}
            }
        }
        self.report.merge(&report);
    }
}

impl Cluster {
    pub(super) fn adopt_pass(&mut self, record: PassRecord) {
        if let Some(checkpoint) = record.checkpoint {
            self.adopt_object(checkpoint, record.snapshot, &[]);
            record.riders.iter().flatten().for_each(|&job| self.note_checkpoint(job, checkpoint.number));
        }
        self.passes
            .insert(record.id, Pass { record, attempt: None, strikes: Strikes::default(), suspensions: 0 });
    }

    /// Takes over a pass from the catalogue. While it or its jobs were set aside, those may have gone on without it.
    pub(super) fn adopt_stored_pass(&mut self, mut record: PassRecord) {
        let is_waiting = |id: &JobId| {
            let job = self.jobs.get(id).filter(|job| job.end.is_none() && job.snapshot == record.snapshot);
            job.is_some() && !self.passes.values().any(|pass| pass.jobs().any(|other| other == *id))
        };
        record.riders.iter_mut().for_each(|riders| riders.retain(is_waiting));
        if record.riders.iter().all(Vec::is_empty) {
            self.effects.changes.push(record.delete());
        } else {
            self.adopt_pass(record);
        }
    }

    pub(super) fn suspended_passes(&self) -> Vec<RunId> {
        self.passes.values().filter(|pass| pass.attempt.is_none()).map(|pass| pass.record.id).collect()
    }

    pub(super) fn pass_in(&self, run: RunId) -> Option<RunId> {
        let mut passes = self.passes.values();
        passes.find(|pass| pass.attempt.as_ref().is_some_and(|it| it.run == run)).map(|pass| pass.record.id)
    }

    /// Whether the nodes can get at every shard of an object.
    pub(super) fn is_reachable(&self, object: Object) -> bool {
        let entry = self.inventory.get(object);
        entry.is_some_and(|entry| entry.whole().iter().all(|nodes| !self.addresses(nodes).is_empty()))
    }

    /// Starts an attempt, from the pass's checkpoint if it has one. The snapshot must be ready.
    pub(super) fn launch(&mut self, id: RunId, grant: Grant) {
        let Grant { copies, bytes: memory } = grant;
        let PassRecord { snapshot, options, checkpoint, ref work, .. } = self.passes[&id].record;
        let (jobs, now) = (work.clone(), self.now);
        let (run, homes) = (self.fresh_run(), self.homes(snapshot));
        let layout = self.snapshot(snapshot).layout.as_mut().expect("the snapshot is ready");
        layout.used_at = now;
        let (team, censuses, layout) = (layout.team.clone(), layout.censuses, layout.run);
        let read = [snapshot.body(), snapshot.ids()].into_iter().chain(checkpoint);
        let held: Vec<_> = read.filter_map(|object| Some(self.inventory.get(object)?.whole())).collect();
        self.dispatch(&team, &homes, &held.iter().collect::<Vec<_>>(), |_, routes| {
            let (checkpoint_every, sharing) = (options.checkpoint_every, options.sharing);
            let jobs = jobs.clone();
            Order::Pass(
                run,
                protocol::Pass {
                    layout,
                    jobs,
                    copies,
                    checkpoint_every,
                    sharing,
                    resume: checkpoint,
                    routes,
                },
            )
        });

        let (superstep, at) = (checkpoint.map_or(0, |checkpoint| checkpoint.number), self.timestamp());
        info!(%run, algorithm = jobs[0].algorithm, lanes = jobs.len(), superstep, memory, "a pass starts");
        for job in self.passes[&id].jobs().collect::<Vec<_>>() {
            self.update_job(job, |job| {
                job.resumed_from.extend(job.started_at.map(|_| superstep));
                job.started_at.get_or_insert(at);
                (job.superstep, job.checkpointed_superstep) = (superstep, checkpoint.map(|_| superstep));
            });
        }
        self.clocks.moved_at = now;
        self.pass(id).attempt = Some(Attempt {
            run,
            unfinished: team.roll(),
            team,
            censuses,
            grant,
            started_at: now,
            report: PassReport::default(),
            homes,
            computing: true,
            checkpoints: BTreeMap::new(),
            answers: vec![Ok(Answer::default()); jobs.len()],
        });
    }

    pub(super) fn on_pass_event(&mut self, id: RunId, node: NodeId, event: Event) {
        let Pass { attempt: Some(attempt), strikes, .. } = self.pass(id) else { return };
        match event {
            Event::Reached(superstep) => self.note_progress(id, superstep),
            Event::Checkpointed(superstep) => {
                let unsaved = attempt.checkpoints.entry(superstep).or_insert_with(|| attempt.team.roll());
                if unsaved.completes(node) {
                    self.commit_checkpoint(id, superstep);
                }
            }
            Event::Computed => {
                attempt.computing = false;
                self.stirred = true;
            }
            Event::Finished(answers, report) => {
                attempt.merge(answers, report);
                if attempt.unfinished.completes(node) {
                    self.commit_outputs(id);
                }
            }
            Event::Failed(Fault::OutOfMemory(reason)) => self.narrow(id, &reason),
            Event::Failed(fault @ Fault::ForeignCheckpoint) => {
                self.drop_checkpoint(id);
                self.recover_from(&fault, node);
            }
            Event::Failed(fault) if strikes.is_out_after(&fault) => {
                let jobs: Vec<_> = self.passes[&id].jobs().collect();
                jobs.into_iter().for_each(|job| self.withdraw(job, End::Failed(fault.to_string())));
            }
            Event::Failed(fault) => self.recover_from(&fault, node),
            _ => {}
        }
    }

    /// A node stopped the pass at its memory limit, so some estimate was too low. Each of its jobs runs again with
    /// nothing beside it, and one that reaches the limit even then fails.
    fn narrow(&mut self, id: RunId, reason: &str) {
        let jobs: Vec<_> = self.passes[&id].jobs().collect();
        let lanes = self.passes[&id].record.work.len();
        if lanes == 1 && jobs.iter().any(|job| self.narrowed.contains(job)) {
            let end = End::Failed(format!("the job does not fit: {reason}"));
            return jobs.into_iter().for_each(|job| self.withdraw(job, end.clone()));
        }
        warn!(pass = %id, lanes, reason, "a pass reached the memory limit, and its jobs will run one by one");
        self.narrowed.extend(jobs);
        if let Some(attempt) = self.pass(id).attempt.take() {
            self.stop(attempt.run, &attempt.team);
        }
        self.stirred = true;
        if lanes > 1 {
            self.dissolve(id);
        }
    }

    /// The epoch has ended, and with it every attempt.
    pub(super) fn interrupt_passes(&mut self) {
        self.passes.values_mut().for_each(|pass| pass.attempt = None);
    }

    /// Stops a pass's attempt to make room. It resumes later, from its checkpoint.
    pub(super) fn suspend(&mut self, id: RunId) {
        let pass = self.pass(id);
        pass.suspensions += 1;
        if let Some(attempt) = pass.attempt.take() {
            info!(run = %attempt.run, "a pass is suspended to make room");
            self.stop(attempt.run, &attempt.team);
        }
        self.stirred = true;
    }

    /// Gives a pass's jobs back to the queue, to start afresh.
    pub(super) fn dissolve(&mut self, id: RunId) {
        self.close(id).jobs().for_each(|job| self.requeue(job));
    }

    /// Takes a job out of its pass, which goes on as long as anyone wants one of its answers.
    pub(super) fn leave_pass(&mut self, job: JobId) {
        let Some(pass) = self.passes.values_mut().find(|pass| pass.jobs().any(|it| it == job)) else {
            return;
        };
        pass.record.riders.iter_mut().for_each(|riders| riders.retain(|&rider| rider != job));
        if pass.jobs().next().is_some() {
            self.effects.changes.extend(pass.record.checkpoint.map(|_| pass.record.put()));
        } else {
            let id = pass.record.id;
            if let Some(attempt) = self.close(id).attempt {
                self.stop(attempt.run, &attempt.team);
            }
        }
    }

    fn pass(&mut self, id: RunId) -> &mut Pass {
        self.passes.get_mut(&id).expect("the pass is open")
    }

    pub(super) fn drop_checkpoint(&mut self, id: RunId) {
        let record = &mut self.pass(id).record;
        if let Some(checkpoint) = record.checkpoint.take() {
            let change = record.delete();
            self.effects.changes.push(change);
            self.discard(checkpoint);
        }
    }

    fn close(&mut self, id: RunId) -> Pass {
        self.drop_checkpoint(id);
        self.stirred = true;
        self.passes.remove(&id).expect("the pass is open")
    }

    fn note_progress(&mut self, id: RunId, superstep: u64) {
        for job in self.passes[&id].jobs() {
            self.jobs.entry(job).and_modify(|job| job.superstep = job.superstep.max(superstep));
        }
    }

    fn commit_checkpoint(&mut self, id: RunId, superstep: u64) {
        let Pass { record, attempt: Some(attempt), strikes, .. } = self.pass(id) else { return };
        attempt.checkpoints.retain(|&pending, _| pending > superstep);
        let (checkpoint, homes, team) =
            (attempt.run.checkpoint(superstep), attempt.homes.clone(), attempt.team.clone());
        if record.checkpoint.is_some_and(|committed| committed.number > superstep) {
            return;
        }
        *strikes = Strikes::default();
        let (earlier, snapshot) = (record.checkpoint.replace(checkpoint), record.snapshot);
        let change = record.put();
        self.effects.changes.push(change);
        self.adopt_object(checkpoint, snapshot, &homes);
        self.credit(&team.nodes);
        earlier.into_iter().for_each(|earlier| self.discard(earlier));
        let jobs: Vec<_> = self.passes[&id].jobs().collect();
        jobs.into_iter().for_each(|job| self.note_checkpoint(job, superstep));
    }

    fn note_checkpoint(&mut self, job: JobId, superstep: u64) {
        self.acquit(Suspect::Job(job));
        let job = self.jobs.get_mut(&job).expect("a job stays until it has ended");
        (job.superstep, job.checkpointed_superstep) = (job.superstep.max(superstep), Some(superstep));
    }

    fn commit_outputs(&mut self, id: RunId) {
        let Pass { record, attempt: Some(attempt), .. } = self.close(id) else { return };
        let report = self.report_on(&record, &attempt);
        let Cost { seconds, supersteps, state_bytes, .. } = report.cost;
        info!(run = %attempt.run, seconds, supersteps, state_bytes, "a pass has ended");
        self.credit(&attempt.team.nodes);
        let mut wanted = false;
        for (lane, (riders, answer)) in record.riders.iter().zip(attempt.answers).enumerate() {
            let output = attempt.run.output(lane);
            if answer.is_ok() && !riders.is_empty() {
                self.adopt_object(output, record.snapshot, &attempt.homes);
                wanted = true;
            }
            let end = answer.map_or_else(End::Failed, |answer| End::Done(output, answer));
            for &job in riders {
                self.jobs
                    .entry(job)
                    .and_modify(|job| job.superstep = job.superstep.max(report.cost.supersteps));
                self.end_job(job, end.clone());
            }
        }
        if wanted {
            self.effects.changes.push(report.put());
            self.reports.insert(report.run, report);
            self.stamp();
        }
    }
}
