//! Hears how attempts are going, and commits their work.
//!
//! Nothing exists until one write commits it. That write is made here, when [`Runs`](crate::runs::Runs) says that
//! every member of an attempt has its parts on all their replicas.

use phantom_api::{Cost, ErrorKind};
use phantom_format::jobs::Job;
use phantom_protocol::{Event, Fault, RunId};
use phantom_storage::Object;
use tracing::info;

use super::Cluster;
use crate::ids::{LoadKey, NodeId, PassId};
use crate::membership::Suspect;
use crate::queries::{reports, snapshots};
use crate::runs::{Layout, LoadProgress, Milestone, Progress, Work};
use crate::tables::records::{End, GroupReport, JobRecord, PassRecord};

impl Cluster {
    pub(super) fn on_run_event(&mut self, run: RunId, node: NodeId, event: Event) {
        // A disk's fault counts even if its run has been stopped: another member may have been quicker to report the
        // consequence. A stalled attempt's reports are heard when it goes on.
        let is_stalled = self.runs.get(run).is_some_and(|attempt| attempt.is_stalled());
        let bad_disk = match &event {
            Event::Failed(Fault::Disk(address, _)) | Event::Hindered(Fault::Disk(address, _), _)
                if !is_stalled =>
            {
                Some(address.clone())
            }
            _ => None,
        };
        if let Some((work, milestone)) = self.runs.hear(run, node, event) {
            match (work, milestone) {
                (Work::Export(key), milestone) => self.on_export_milestone(run, &key, milestone),
                (work, Milestone::Failed(fault)) => self.on_fault(run, work, node, &fault),
                (work, Milestone::Hindered(fault)) => self.on_hindrance(run, work, &fault),
                (Work::Load(key), Milestone::Complete) => self.commit_load(run, &key),
                (Work::Layout(snapshot), Milestone::Complete) => self.finish_build(run, snapshot),
                (Work::Pass(id), Milestone::Complete) => self.commit_outputs(run, id),
                (Work::Pass(id), Milestone::Checkpoint(superstep)) => {
                    self.commit_checkpoint(run, id, superstep)
                }
                (Work::Pass(id), Milestone::Superstep(superstep)) => {
                    self.passes[id].jobs().for_each(|job| self.tables.jobs.note_superstep(job, superstep));
                }
                _ => self.cx.wake_scheduler(),
            }
        }
        if let Some(address) = bad_disk {
            self.on_disk_fault(&address);
        }
    }

    fn commit_load(&mut self, run: RunId, key: &LoadKey) {
        // A snapshot of that name which seemed lost may have come back meanwhile, and is then not replaced.
        let load = &self.loads[key];
        if let Err(error) = snapshots::check_name_is_free(self.view(), &load.name, load.user.as_deref()) {
            return self.fail_load(key, ErrorKind::Conflict.because(error.message));
        }
        if let Ok(lost) = self.tables.snapshots.named(&load.name) {
            self.remove_snapshot(lost.id());
        }
        let attempt = self.runs.finish(run, self.members.roster(), &mut self.cx);
        let Progress::Load(LoadProgress { summary: Some(summary), .. }) = &attempt.progress else {
            unreachable!("rank 0 has reported the summary");
        };
        let record = self.loads.remove(key).into_snapshot(run, summary, self.cx.now());
        info!(%run, snapshot = record.graph.name, seconds = record.graph.load_seconds, "a load has ended");
        self.replication.add_snapshot(&record, &attempt.replicas);
        self.tables.snapshots.insert(record, &mut self.cx);
        self.stamp();
        self.members.note_commit(attempt.group.nodes());
        self.members.crashes_mut().clear(&Suspect::Load(key.clone()));
        self.cx.announce_end();
    }

    fn finish_build(&mut self, run: RunId, snapshot: RunId) {
        let attempt = self.runs.finish(run, self.members.roster(), &mut self.cx);
        let seconds = (self.cx.now() - attempt.started_at).as_secs_f64();
        info!(%run, nodes = attempt.group.nodes().len(), seconds, "a layout is built");
        self.members.crashes_mut().clear(&Suspect::Layout(snapshot));
    }

    fn commit_checkpoint(&mut self, run: RunId, id: PassId, superstep: u64) {
        let record = &self.passes[id].record;
        // An attempt that was stalled may be behind the one that stood in for it.
        if record.checkpoint.is_some_and(|committed| committed.number > superstep) {
            return;
        }
        let attempt = self.runs.get(run).expect("it has just reported");
        let checkpoint = run.checkpoint(superstep);
        self.replication.add(checkpoint, record.snapshot, &attempt.replicas);
        self.members.note_commit(attempt.group.nodes());
        self.runs.forgive_faults(&Work::Pass(id));
        self.replace_checkpoint(id, Some(checkpoint));
        for job in self.passes[id].jobs() {
            self.tables.jobs.note_checkpoint(job, superstep);
            self.members.crashes_mut().clear(&Suspect::Job(job));
        }
    }

    fn commit_outputs(&mut self, run: RunId, id: PassId) {
        let attempt = self.runs.finish(run, self.members.roster(), &mut self.cx);
        let (_, progress) = attempt.pass().expect("it is an attempt at a pass");
        let snapshot = self.passes[id].record.snapshot;
        let is_peer = |layout: &&Layout| layout.group.spans_ring() == attempt.group.spans_ring();
        let group = GroupReport {
            layout: Some(progress.layout.0),
            among: self.runs.layouts_of(snapshot).filter(is_peer).count() as u32,
            forming_bytes: 0,
        };
        let mut report =
            reports::of_attempt(self.view(), &attempt, progress, self.passes[id].jobs().count(), group);
        let Cost { seconds, supersteps, state_bytes, .. } = report.cost;
        info!(%run, seconds, supersteps, state_bytes, "a pass has ended");
        self.members.note_commit(attempt.group.nodes());

        let record = self.close_pass(id);
        let mut has_output = false;
        for (lane, (jobs, answer)) in record.jobs_by_lane.iter().zip(&progress.answers).enumerate() {
            let output = run.output(lane);
            if answer.is_ok() && !jobs.is_empty() {
                self.replication.add(output, record.snapshot, &attempt.replicas);
                has_output = true;
            }
            for &job in jobs {
                self.tables.jobs.note_superstep(job, supersteps);
                self.end_job(
                    job,
                    answer.clone().map_or_else(End::Failed, |answer| End::Done(output, answer)),
                );
            }
        }
        if has_output {
            report.group.forming_bytes = self.runs.take_forming_bytes(snapshot);
            self.tables.jobs.insert_report(report, &mut self.cx);
            self.stamp();
        }
    }

    /// Commits a pass's checkpoint, or with `None` gives it up. The one that it had is deleted.
    pub(super) fn replace_checkpoint(&mut self, id: PassId, checkpoint: Option<Object>) {
        if let Some(earlier) = self.passes.replace_checkpoint(id, checkpoint, &mut self.cx) {
            self.replication.discard(earlier, self.members.roster(), &mut self.cx);
        }
    }

    /// Ends a pass, with its attempts and its checkpoint. The caller ends its jobs or queues them again.
    pub(super) fn close_pass(&mut self, id: PassId) -> PassRecord {
        self.runs.abandon(&Work::Pass(id), self.members.roster(), &mut self.cx);
        self.replace_checkpoint(id, None);
        self.passes.remove(id)
    }

    pub(super) fn split_pass(&mut self, id: PassId) {
        let record = self.close_pass(id);
        for (lane, jobs) in record.lanes.iter().zip(record.jobs_by_lane) {
            for id in jobs {
                // Unless they are bound to results, the jobs of a lane differ only in these two fields, and nothing
                // has to be parsed again.
                let JobRecord { line, uses, .. } = &self.tables.jobs[id];
                let job = match uses.is_empty() && lane.uses.is_empty() {
                    true => Ok(Job { name: line.name.clone(), user: line.user.clone(), ..lane.clone() }),
                    false => line.parse(),
                };
                self.enqueue(id, job);
            }
        }
    }
}
