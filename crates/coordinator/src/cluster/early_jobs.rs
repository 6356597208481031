//! Jobs that were submitted while their snapshot was being loaded.
//!
//! Such a job is in the catalogue at once, but in no queue. When an attempt at the load has stored its topology, its
//! snapshot becomes a *preview*: the leader knows it in memory only, and the scheduler forms groups on it and starts
//! each job once the columns are stored, if it names any. What their passes store is not heard of until the load is committed, so no job is done
//! before that. If the attempt is stopped instead, all that ran on its preview is dropped and the jobs wait again.

use std::collections::BTreeSet;
use std::time::Duration;

use phantom_api::{Error, JobId};
use phantom_layout::Mirroring;
use phantom_protocol::{Event, Order, RunId};
use tracing::info;

use super::load_records::Told;
use super::{Access, Cluster};
use crate::fingerprint::Fingerprint;
use crate::ids::{LoadKey, NodeId};
use crate::origin::are_proved_alike;
use crate::queries::interrupted;
use crate::runs::Work;
use crate::tables::records::{BatchRecord, End, JobRecord, LoadRecord};
use crate::work::{Load, Preview};

/// How long after a change of leader its client has to ask for a load again, before the jobs that await it fail.
const ASKED_AGAIN_WITHIN: Duration = Duration::from_secs(300);

/// Placing the vertices takes about as long as it saves in so many [sweeps](crate::effort).
const SWEEPS_THAT_REPAY_PLACEMENT: f64 = 100.0;
/// The same on one node, where only the caches gain.
const SWEEPS_THAT_REPAY_PLACEMENT_ON_ONE_NODE: f64 = 2000.0;

/// What a load needs to know of a batch that is submitted to it.
pub(super) struct EarlyBatch {
    pub user: Option<String>,
    pub sweeps: f64,
}

impl Cluster {
    /// The jobs that await a load, and have not ended.
    pub(super) fn early_jobs(&self, load: &Load) -> Vec<JobId> {
        self.jobs_awaiting(&load.name, &load.input)
    }

    pub(super) fn jobs_awaiting(&self, name: &str, input: &Fingerprint) -> Vec<JobId> {
        let jobs = &self.tables.jobs;
        let is_for_it = |batch: &BatchRecord| batch.graph == name && batch.input.as_ref() == Some(input);
        jobs.open().filter(|job| job.awaits_load && is_for_it(jobs.batch_of(job))).map(|job| job.id).collect()
    }

    /// Notes that a batch has been submitted to a load. Returns the snapshot of its preview, if it has one.
    pub(super) fn note_early_batch(&mut self, key: &LoadKey, batch: EarlyBatch) -> Option<RunId> {
        let EarlyBatch { user, sweeps } = batch;
        let repaying_sweeps = match self.members.ring().nodes().len() {
            1 => SWEEPS_THAT_REPAY_PLACEMENT_ON_ONE_NODE,
            _ => SWEEPS_THAT_REPAY_PLACEMENT,
        };
        let load = self.loads.get_mut(key);
        let before = load.awaited.clone();
        let awaited = load.awaited.get_or_insert_default();
        load.sweeps += sweeps;
        // Another user's few jobs say nothing of what the snapshot is for.
        load.is_awaited_by_owner |= user == load.user;
        awaited.is_little_work = load.is_awaited_by_owner && load.sweeps < repaying_sweeps;
        if load.awaited != before {
            self.say_if_awaited(key);
        }
        self.loads[key].preview.as_ref().map(|preview| preview.snapshot)
    }

    /// Tells the nodes what the jobs want of a load.
    pub(super) fn say_if_awaited(&mut self, key: &LoadKey) {
        let load = &self.loads[key];
        let Some(awaited) = load.awaited.as_ref().filter(|_| wants_preview(load)) else { return };
        for session in self.members.roster().sessions() {
            self.cx.send(session, Order::Awaited(load.id, awaited.clone()));
        }
    }

    /// Drops the previews whose attempts have been stopped, and opens those that have become possible.
    pub(super) fn review_previews(&mut self) {
        let awaited = self.loads.iter().filter(|load| wants_preview(load));
        for key in awaited.map(|load| load.key.clone()).collect::<Vec<_>>() {
            match &self.loads[&key].preview {
                Some(preview) if self.runs.get(preview.snapshot).is_none() => self.drop_preview(&key),
                Some(_) => {}
                None => self.open_preview(&key),
            }
        }
    }

    fn open_preview(&mut self, key: &LoadKey) {
        let load = &self.loads[key];
        let Some(attempt) = self.view().attempt_at_load(load) else { return };
        let Some(summary) = attempt.stored_topology() else { return };
        let snapshot = attempt.run;
        info!(run = %snapshot, snapshot = load.name, "jobs may start while the load ends");
        let record = load.snapshot(snapshot, summary, self.cx.now());
        self.replication.add_preview(snapshot, attempt.replicas.clone());
        self.tables.snapshots.insert_preview(record);
        let jobs = self.early_jobs(load);
        self.loads.get_mut(key).preview = Some(Preview { snapshot, held_reports: Vec::new() });
        self.move_batches_of(&jobs, snapshot, true);
        jobs.into_iter().for_each(|id| self.enqueue_again(id));
    }

    pub(super) fn drop_preview(&mut self, key: &LoadKey) {
        let Some(Preview { snapshot, .. }) = self.loads.get_mut(key).preview.take() else { return };
        let passes = self.passes.iter().filter(|pass| pass.record.snapshot == snapshot);
        for id in passes.map(|pass| pass.record.id).collect::<Vec<_>>() {
            self.close_pass(id);
        }
        for id in self.view().open_jobs_on(snapshot) {
            self.scheduler.dequeue(&self.tables.jobs[id]);
            self.dependants.remove(id);
        }
        self.runs.abandon(&Work::Layout(snapshot), self.members.roster(), &mut self.cx);
        self.runs.forget_snapshot(snapshot, self.members.roster(), &mut self.cx);
        self.replication.remove_preview(snapshot);
        self.tables.snapshots.remove_preview(snapshot);
    }

    /// Returns a member's report, unless it would commit something on a preview.
    pub(super) fn unless_held(&mut self, run: RunId, node: NodeId, event: Event) -> Option<Event> {
        let is_of_storing =
            matches!(event, Event::Checkpointed(..) | Event::Answered(..) | Event::Finished(..));
        let attempt = self.runs.get(run).filter(|_| is_of_storing);
        let snapshot =
            attempt.and_then(|attempt| attempt.pass()).map(|(id, _)| self.passes[id].record.snapshot);
        let (Some(attempt), Some(preview)) = (attempt, snapshot.and_then(|id| self.loads.preview_mut(id)))
        else {
            return Some(event);
        };
        let has_finished = matches!(event, Event::Finished(..));
        preview.held_reports.push((run, node, event));
        if has_finished {
            let finishes =
                preview.held_reports.iter().filter(|it| it.0 == run && matches!(it.2, Event::Finished(..)));
            if BTreeSet::from_iter(finishes.map(|&(_, node, _)| node)).len() == attempt.group.nodes().len() {
                // Its answers wait on the disks, so other passes can have its memory.
                let bytes = attempt.memory_when_stored();
                self.runs.lower_promise(run, bytes, &mut self.cx);
            }
            return None;
        }

        // Only the latest whole checkpoint will count, and the others must not fill the disks meanwhile.
        let superstep_of = |(of, _, event): &(RunId, NodeId, Event)| match event {
            Event::Checkpointed(superstep, ..) if *of == run => Some(*superstep),
            _ => None,
        };
        let reports = &mut preview.held_reports;
        let latest = reports.last().and_then(superstep_of)?;
        if reports.iter().filter(|report| superstep_of(report) == Some(latest)).count()
            == attempt.group.nodes().len()
        {
            let earlier =
                reports.extract_if(.., |report| superstep_of(report).is_some_and(|other| other < latest));
            let earlier: BTreeSet<_> = earlier.filter_map(|report| superstep_of(&report)).collect();
            self.runs.forget_checkpoints_before(run, latest);
            for superstep in earlier {
                let sessions = self.members.roster().sessions();
                sessions.for_each(|session| {
                    self.cx.send(session, Order::Delete(vec![run.checkpoint(superstep)]))
                });
            }
        }
        None
    }

    /// Lets the jobs that awaited a load go on, now that `snapshot` has been committed.
    pub(super) fn release_early_jobs(&mut self, load: Load, snapshot: RunId) {
        let others = self.runs.layouts_of(snapshot).filter(|layout| layout.id.0 != snapshot);
        let builds = self.runs.builds_of(snapshot).map(|attempt| &attempt.group);
        if others.map(|layout| &layout.group).chain(builds).any(|group| group.spans_ring()) {
            // That layout shares its memory with the load's. Beside groups the load's stays, for expresses while they form.
            self.runs.drop_layouts_where(
                |layout| layout.id.0 == snapshot,
                self.members.roster(),
                &mut self.cx,
            );
        }
        let jobs = self.move_jobs_awaiting(&load.name, &load.input, snapshot);
        match load.preview {
            Some(preview) => preview
                .held_reports
                .into_iter()
                .for_each(|(run, node, event)| self.on_run_event(run, node, event)),
            None => jobs.into_iter().for_each(|id| self.enqueue_again(id)),
        }
    }

    /// Puts the jobs that await a load of this name and input on a `snapshot` that has been committed, and returns them.
    pub(super) fn move_jobs_awaiting(
        &mut self,
        name: &str,
        input: &Fingerprint,
        snapshot: RunId,
    ) -> Vec<JobId> {
        let jobs = self.jobs_awaiting(name, input);
        // Another leader may have planned the load that they were submitted to. None has an answer from that.
        let proof = self.tables.snapshots[snapshot].origin.proof;
        for batch in BTreeSet::from_iter(jobs.iter().map(|&id| self.tables.jobs[id].batch)) {
            self.tables.jobs.set_input(batch, input.clone(), proof, &mut self.cx);
        }
        self.move_batches_of(&jobs, snapshot, false);
        self.prepare_for_batch(snapshot, jobs.len());
        jobs
    }

    /// Has the jobs that use this one, which has no result, fail now and not when their load ends. A rerun of their batch
    /// would otherwise leave them out.
    pub(super) fn wake_early_dependants(&mut self, id: JobId) {
        let jobs = &self.tables.jobs;
        let early = Vec::from_iter(jobs.dependants(id).filter(|&dependant| jobs[dependant].awaits_load));
        for dependant in early {
            if let Ok(job) = self.parsed.job(&self.tables.jobs[dependant]) {
                self.dependants.insert(dependant, job);
            }
        }
    }

    pub(super) fn fail_early_jobs(&mut self, load: &LoadRecord, error: &Error, told: Told) {
        for id in self.jobs_awaiting(&load.name, &load.input) {
            let user = &self.tables.jobs[id].line.user;
            let is_told = told == Told::Everyone || user.is_none() || *user == load.user;
            let why = if is_told { &error.message } else { "only whoever asked for that load is told why" };
            self.withdraw(id, End::Failed(format!("its snapshot could not be loaded: {why}")));
        }
    }

    /// Gives a new load the batches that another release took for the same files, which it knew by `former_input` or read with
    /// other readers. It may have found other rows in them, so a batch that may have any answer from there is left out.
    pub(super) fn adopt_unanswered_batches(&mut self, load: &Load, former_input: &Fingerprint) {
        let jobs = &self.tables.jobs;
        let is_of_same_files = |input: &Fingerprint| {
            *input != load.input && (input.hash() == load.input.hash() || input == former_input)
        };
        let is_unanswered =
            |job: &&JobRecord| job.output().is_none() && (job.awaits_load || job.end.is_some());
        let is_adopted = |batch: &&BatchRecord| {
            batch.graph == load.name
                && !self.tables.root.may_have_answered(batch.id)
                && batch.input.as_ref().is_some_and(is_of_same_files)
                && jobs.of_batch(batch).filter(is_unanswered).count() as u64
                    == batch.jobs.end.0 - batch.jobs.start.0
        };
        for id in Vec::from_iter(jobs.batches().filter(is_adopted).map(|batch| batch.id)) {
            self.tables.jobs.set_input(id, load.input.clone(), load.asked.proof, &mut self.cx);
        }
    }

    /// Fails the jobs that await a load of the last leader's, whose name has gone to this one.
    pub(super) fn fail_jobs_of_displaced_loads(&mut self, load: &Load) {
        let jobs = &self.tables.jobs;
        let is_displaced = |job: &&JobRecord| {
            let batch = jobs.batch_of(job);
            let is_unproved = self.tables.root.may_have_answered(batch.id)
                && !are_proved_alike(batch.proof, load.asked.proof);
            job.awaits_load
                && batch.snapshot_name() == load.full_name()
                && (is_unproved || !load.serves(batch))
        };
        for id in Vec::from_iter(jobs.open().filter(is_displaced).map(|job| job.id)) {
            let difference =
                load.input.difference_from(self.tables.jobs.batch_of(&self.tables.jobs[id]).input.as_ref());
            let reason = format!(
                "it awaited an earlier load of {}, {difference}; submit it again to run it on the new one",
                load.name
            );
            self.withdraw(id, End::Failed(reason));
        }
    }

    /// The plan of a load is not in the catalogue, so it outlives its leader only if it is asked for again.
    pub(super) fn fail_jobs_of_forgotten_loads(&mut self) {
        let may_write = self.check(Access::Write).is_ok();
        if let Some(since) = self.awaits_loads_since.as_mut().filter(|_| !may_write) {
            *since = self.cx.now();
        }
        if self.awaits_loads_since.take_if(|since| self.cx.now() >= *since + ASKED_AGAIN_WITHIN).is_none() {
            return;
        }
        self.loads.new_term = None;
        for id in Vec::from_iter(interrupted::loads(self.view()).map(|record| record.id)) {
            self.tables.loads.take(id, &mut self.cx);
        }
        let jobs = &self.tables.jobs;
        let is_forgotten = |job: &&JobRecord| {
            job.awaits_load && !self.loads.iter().any(|load| load.serves(jobs.batch_of(job)))
        };
        for id in jobs.open().filter(is_forgotten).map(|job| job.id).collect::<Vec<_>>() {
            let reason =
                "the load of its snapshot ended with the last leader; load the snapshot, and rerun the job";
            self.withdraw(id, End::Failed(reason.into()));
        }
    }

    /// Puts these jobs on a snapshot, with those of their batches that have ended already.
    fn move_batches_of(&mut self, jobs: &[JobId], snapshot: RunId, awaits_load: bool) {
        let table = &self.tables.jobs;
        let batches: BTreeSet<_> = jobs.iter().map(|&id| table[id].batch).collect();
        let of_batches =
            batches.into_iter().filter_map(|id| table.batch(id).ok()).flat_map(|batch| table.of_batch(batch));
        let shape = self.tables.snapshots[snapshot].shape.clone();
        for id in of_batches.filter(|job| job.awaits_load).map(|job| job.id).collect::<Vec<_>>() {
            self.tables.jobs.move_to(id, &shape, awaits_load, &mut self.cx);
        }
    }
}

/// Under `full-records` a layout holds the properties, so nothing can start before they are stored.
fn wants_preview(load: &Load) -> bool {
    load.awaited.is_some() && load.mirroring != Mirroring::FullRecords
}
