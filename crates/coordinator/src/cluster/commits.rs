//! Hears how attempts are going, and commits their work.
//!
//! Nothing exists until one write commits it. That write is made here, when [`Runs`](crate::runs::Runs) says that
//! every member of an attempt has its parts on all their replicas. Those of passes are in [`answers`](super::answers).

use phantom_protocol::{Event, Fault, RunId};
use tracing::info;

use super::Cluster;
use crate::definition::Definition;
use crate::ids::{LoadKey, NodeId};
use crate::membership::Suspect;
use crate::queries::snapshots;
use crate::runs::{Attempt, Durable, LoadProgress, Milestone, Progress, Work};
use crate::tables::records::SnapshotRecord;
use crate::view::View;

impl Cluster {
    pub(super) fn on_run_event(&mut self, run: RunId, node: NodeId, event: Event) {
        self.reconcile_standings();
        if let Event::Saved(bytes) = event {
            return self.activity.note_saved(run, bytes);
        }
        if let Event::Still(standstill) = event {
            return self.note_standstill(run, node, standstill);
        }
        if let Event::SplitsStored(splits, holders) = &event {
            return self.note_stored_splits(run, splits, holders);
        }
        if let Event::Unsound(holder, object) = &event {
            return self.note_unsound_copy(run, holder, *object);
        }
        let Some(event) = self.unless_held(run, node, event) else { return };
        // A disk's fault counts even if its run has been stopped: another member may have been quicker to report the
        // consequence.
        let mut bad_disk = None;
        if let Event::Failed(fault) | Event::Hindered(fault, _) = &event {
            self.note_refusal(node, fault);
            if let Fault::Disk(address, reason) = fault {
                bad_disk = Some((address.clone(), reason.clone()));
            }
        }
        if let Some((work, milestone)) = self.runs.hear(run, node, event, self.cx.now()) {
            if let Milestone::Failed(fault) | Milestone::Hindered(fault) = &milestone {
                self.judge_link(&work, node, fault);
                self.blame_for_stall(fault);
                self.members.avoid_bad_disks(self.runs.bad_disks_mut(&work), fault);
            }
            match (work, milestone) {
                (Work::Export(key), milestone) => self.on_export_milestone(run, &key, node, milestone),
                (Work::Sum(id), Milestone::Failed(fault)) => self.on_sum_fault(run, id, &fault),
                (work, Milestone::Failed(fault)) => self.on_fault(run, work, node, &fault),
                (work, Milestone::Hindered(fault)) => self.on_hindrance(run, work, &fault),
                (_, Milestone::Topology(bytes) | Milestone::Needs(bytes)) => {
                    self.runs.lower_promise(run, bytes, &mut self.cx)
                }
                (Work::Load(key), Milestone::Numbered) => self.note_numbering(run, &key),
                (Work::Load(key), Milestone::Stored) => self.note_stored_snapshot(run, &key),
                (Work::Load(key), Milestone::Hung) => self.on_hung_input(run, &key),
                (Work::Load(key), Milestone::Complete) => {
                    self.note_inherited_copies(run, &key);
                    self.commit_when_durable(run);
                }
                (Work::Layout(snapshot), Milestone::Complete) => self.finish_build(run, snapshot),
                (_, Milestone::Complete | Milestone::Stored) => self.commit_when_durable(run),
                (Work::Pass(id), Milestone::Superstep(superstep)) => self.note_superstep(run, id, superstep),
                (Work::Pass(id), Milestone::Advanced(share)) => {
                    self.passes[id].jobs().for_each(|job| self.tables.jobs.note_progress(job, share));
                }
                (Work::Pass(id), Milestone::Selected(kept, vertices)) => {
                    let attempt = self.runs.get(run).expect("it has just reported");
                    self.scheduler.note_kept(self.passes[id].record.snapshot, attempt, &kept, vertices);
                }
                _ => self.cx.wake_scheduler(),
            }
        }
        if let Some((address, reason)) = bad_disk {
            self.members.rest_disk(&address, &reason);
            self.on_disk_fault(&address, &reason);
        }
    }

    pub(super) fn commit_load(&mut self, run: RunId, key: &LoadKey, durable: &Durable) {
        // A snapshot of that name which seemed lost may have come back meanwhile, and is then not replaced.
        let load = &self.loads[key];
        if let Ok(namesake) = self.tables.snapshots.named(load.full_name()) {
            let id = namesake.id();
            let made = Definition::of_load(load);
            let is_back = snapshots::is_durable(self.view(), id);
            match snapshots::check_may_replace(self.view(), namesake, load.user.as_deref(), Some(&made)) {
                // The name became the load's when that was accepted.
                Err(_) => self.move_aside(id),
                Ok(()) if is_back => {
                    return self.end_as_repeat(key, id);
                }
                Ok(()) => {}
            }
        }
        let lost = self.tables.snapshots.named(self.loads[key].full_name()).ok().map(|lost| lost.id());
        let attempt = self.runs.finish(run, self.members.roster(), &mut self.cx);
        let mut record = self.loaded_snapshot(&attempt, key);
        let run = record.id();
        self.loads.get_mut(key).stored = None;
        self.forget_saved_work(key);
        let splits = self.take_splits_of_load(key);
        let load = self.close_load(key);
        record.graph.loaded_at = Some(self.cx.timestamp());
        load.loaders().for_each(|loader| record.origin.note_success(loader, &self.cx));
        record.first_layout = attempt
            .built_layout(self.cx.now())
            .map(|layout| (layout.group.nodes().len(), layout.censuses.most));
        info!(%run, snapshot = record.graph.name, seconds = record.graph.load_seconds, "a load has ended");
        self.replication.add_snapshot(&record, |object| durable.holders(object));
        self.tables.snapshots.insert(record, &mut self.cx);
        self.note_namesakes(&load.name);
        self.release_splits(splits);
        load.tickets().iter().for_each(|ticket| self.note_outcome(Some(ticket), Ok(run.0.to_string())));
        self.stamp();
        self.members.note_commit(attempt.group.nodes());
        self.members.crashes_mut().clear(&Suspect::Load(key.clone()));
        self.release_early_jobs(load, run);
        lost.into_iter().for_each(|lost| self.replace_lost_snapshot(lost, run));
        self.cx.announce_end();
    }

    /// The snapshot that a complete attempt at a load has stored, or has brought back to two copies.
    pub(super) fn loaded_snapshot(&self, attempt: &Attempt, key: &LoadKey) -> SnapshotRecord {
        let load = &self.loads[key];
        let (run, summary) = match (&attempt.progress, &load.stored) {
            (Progress::Load(LoadProgress { summary: Some(summary), .. }), _) => (attempt.run, summary),
            (_, Some(stored)) => (stored.id, &stored.summary),
            _ => unreachable!(
                "rank 0 has reported the summary, in this attempt or in the one that it completes"
            ),
        };
        load.snapshot(run, summary, self.cx.now())
    }

    fn finish_build(&mut self, run: RunId, snapshot: RunId) {
        self.measure(run);
        let attempt = self.runs.finish(run, self.members.roster(), &mut self.cx);
        let seconds = (self.cx.now() - attempt.started_at).as_secs_f64();
        info!(%run, nodes = attempt.group.nodes().len(), seconds, "a layout is built");
        self.activity.note_complete(run, 0);
        self.members.crashes_mut().clear(&Suspect::Layout(snapshot));
    }

    /// Lets the scheduler learn from an attempt that is complete.
    pub(super) fn measure(&mut self, run: RunId) {
        let Self { algorithms, cx, tables, members, replication, loads, passes, exports, runs, .. } = self;
        let view =
            View { algorithms: *algorithms, cx, tables, members, replication, loads, passes, exports, runs };
        self.scheduler.note_cost(view, runs.get(run).expect("it has just reported"));
    }
}
