//! Taking work from a group while it runs: a whole pass at a checkpoint, or some of its lanes.
//!
//! Neither loses a checkpoint, and neither is a path of its own. A pass that is moved is stopped, and waits like one that
//! a fault has interrupted. Lanes that are taken back are withdrawn like those of cancelled jobs. If the pass has no
//! checkpoint their jobs are queued again. Otherwise they become a second pass, which resumes from the same checkpoint
//! with all the other lanes withdrawn. A pass that no longer fits, or whose jobs must run apart, is divided in the same way.

use std::collections::BTreeSet;
use std::time::Duration;

use tracing::info;

use super::Cluster;
use crate::ids::{LayoutId, PassId};
use crate::runs::Work;
use crate::tables::records::{PassRecord, Record};

/// So little work is quicker to do again than to save.
const RECENT: Duration = Duration::from_millis(500);

impl Cluster {
    pub(super) fn move_pass(&mut self, id: PassId, destination: LayoutId) {
        self.passes.set_destination(id, Some(destination));
        let Some(attempt) = self.runs.attempt_at(&Work::Pass(id)) else { return };
        if self.cx.now() < attempt.started_at.max(self.passes[id].saved_at) + RECENT {
            return self.stop_to_move(id);
        }
        self.ask_for_checkpoint(id);
    }

    /// A member gives up a checkpoint if other work needs the memory, so a move asks until one is committed.
    pub(super) fn ask_again_for_checkpoints(&mut self) {
        let moving = self.passes.iter().filter(|pass| pass.destination.is_some()).map(|pass| pass.record.id);
        moving.collect::<Vec<_>>().into_iter().for_each(|id| self.ask_for_checkpoint(id));
    }

    pub(super) fn ask_for_checkpoint(&mut self, id: PassId) {
        self.runs.ask_for_checkpoint(&Work::Pass(id), self.members.roster(), &mut self.cx);
    }

    /// Stops the attempt at a pass that has little to lose now, if the pass is to be moved.
    pub(super) fn stop_to_move(&mut self, id: PassId) {
        self.call_off_moves_to_lost_layouts();
        let pass = &self.passes[id];
        let Some((attempt, destination)) = self.runs.attempt_at(&Work::Pass(id)).zip(pass.destination) else {
            return;
        };
        let run = attempt.run;
        info!(%run, layout = %destination.0, "a pass is stopped, to go on in another group");
        pass.jobs().for_each(|job| self.tables.jobs.note_move(job));
        self.runs.stop(run, self.members.roster(), &mut self.cx);
    }

    pub(super) fn call_off_moves_to_lost_layouts(&mut self) {
        self.passes.retain_destinations(|id| self.runs.layouts().any(|layout| layout.id == id));
    }

    pub(super) fn take_back(&mut self, id: PassId, lanes: Vec<usize>) {
        let lanes = BTreeSet::from_iter(lanes);
        let jobs = lanes.iter().flat_map(|&lane| &self.passes[id].record.jobs_by_lane[lane]);
        jobs.for_each(|&job| self.tables.jobs.note_move(job));
        self.divide_pass(id, lanes);
    }

    /// Takes some lanes out of a pass. They become a pass of their own if it has a checkpoint, and are otherwise queued again.
    pub(super) fn divide_pass(&mut self, id: PassId, lanes: impl IntoIterator<Item = usize>) {
        let record = &self.passes[id].record;
        let mut taken = PassRecord {
            id: PassId(self.cx.fresh_run()),
            lanes: record.lanes.clone(),
            jobs_by_lane: vec![Vec::new(); record.lanes.len()],
            ..*record
        };
        for lane in lanes {
            taken.jobs_by_lane[lane] = self.passes.close_lane(id, lane);
        }
        let jobs = taken.jobs_by_lane.concat();
        info!(pass = %id, jobs = jobs.len(), "jobs are taken out of a pass");
        if taken.checkpoint.is_some() && !jobs.is_empty() {
            // The next leader gives a job to the newest pass that lists it, so the old record may stay as it is.
            self.cx.write(taken.put());
            self.passes.insert(taken);
            self.cx.wake_scheduler();
            self.after_lanes_close(id);
        } else {
            self.after_lanes_close(id);
            self.requeue_lanes(taken);
        }
    }
}
