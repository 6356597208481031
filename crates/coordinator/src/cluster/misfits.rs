//! What follows when work does not fit: larger groups, narrower passes, or [another part of the ring](crate::runs::misfits).

use phantom_protocol::RunId;
use tracing::warn;

use super::Cluster;
use crate::ids::PassId;
use crate::runs::misfits::{Misfit, Refit};
use crate::runs::{Layout, PassProgress, Work};
use crate::scheduler::leeway;
use crate::tables::records::End;

impl Cluster {
    /// Stops an attempt that has not fitted in one of several groups. In a larger group each node has less to hold.
    pub(super) fn enlarge_groups(&mut self, run: RunId, snapshot: RunId) {
        let nodes = self.runs.get(run).expect("it has just reported").group.nodes().len();
        warn!(%run, nodes, "a group is too small for its work");
        self.scheduler.require_larger_groups(snapshot, nodes);
        self.runs.stop(run, self.members.roster(), &mut self.cx);
    }

    /// A node stopped a pass at its memory limit, so some estimate was too low. Each of its jobs runs again with
    /// nothing beside it, from the checkpoint if there is one, and one that reaches the limit even then fails. Repair is no
    /// attempt, but counts as beside it, and so does work that has only just been stopped.
    pub(super) fn narrow_pass(&mut self, run: RunId, id: PassId, reason: &str) {
        let pass = &self.passes[id];
        let lanes = pass.record.lanes_at_work(self.algorithms);
        let mut was_narrowed = false;
        for job in pass.jobs() {
            was_narrowed |= self.members.crashes_mut().note_over_memory(job);
        }
        let attempt = self.runs.get(run).expect("it has just reported");
        let mut is_to_blame =
            lanes == 1 && was_narrowed && attempt.has_run_alone && !self.replication.is_copying();
        for job in pass.jobs().filter(|_| lanes == 1) {
            let crashes = self.members.crashes_mut();
            let own = crashes.replace_own_pass(job, id).map(Work::Pass);
            if is_to_blame && attempt.follows.iter().any(|work| Some(work) != own.as_ref()) {
                is_to_blame = !crashes.excuse_over_memory(job);
            }
        }
        if is_to_blame {
            if !attempt.group.spans_ring() {
                return self.enlarge_groups(run, pass.record.snapshot);
            }
            if self.lacks_recallable_nodes(attempt) {
                return self.retry_with_recalled_nodes(run);
            }
            let is_narrower =
                |(_, it): (_, &PassProgress)| it.demands.values().any(|demand| demand.width < it.width);
            if pass.record.lanes.len() > 1 || attempt.pass().is_some_and(is_narrower) {
                // Reading the checkpoint of a wider pass takes memory that the job does not need if it starts again.
                return self.split_pass(id);
            }
            let layout = self.runs.layouts().find(|layout| Some(layout.id) == attempt.layout());
            let shortfall = layout.and_then(|layout| leeway::shortfall(self.view(), pass, layout));
            let reason = shortfall.as_deref().unwrap_or(reason);
            if !self.retry_on_other_nodes(run, reason) {
                self.fail_pass(id, &format!("the job does not fit: {reason}"));
            }
            return;
        }
        warn!(pass = %id, lanes, reason, "a pass reached the memory limit, and its jobs will run one by one");
        self.runs.stop(run, self.members.roster(), &mut self.cx);
        if lanes == 1 {
            return;
        }
        let record = &self.passes[id].record;
        if record.checkpoint.is_none() || !self.algorithms.can_narrow(&Vec::from_iter(record.lanes.iter())) {
            return self.split_pass(id);
        }
        let others = Vec::from_iter(record.open_lanes().map(|(lane, _)| lane).skip(1));
        others.into_iter().for_each(|lane| self.divide_pass(id, [lane]));
    }

    /// Drops a snapshot's layouts over the ring, so that the next is built on other nodes.
    pub(super) fn refit(&mut self, refit: Refit) {
        warn!(?refit, "a job does not fit, so its snapshot is laid out on other nodes");
        let is_replaced = |layout: &Layout| layout.snapshot == refit.snapshot && layout.group.spans_ring();
        self.runs.drop_layouts_where(is_replaced, self.members.roster(), &mut self.cx);
        self.runs.forget_seatings_of(refit.snapshot);
        self.runs.floors.note(refit, |job| self.tables.jobs.is_open(job));
    }

    /// Stops an attempt that has run out of memory if its work may fit on other nodes, and says whether so. A job that alone
    /// keeps a layout from those fails, for this `reason`.
    pub(super) fn retry_on_other_nodes(&mut self, run: RunId, reason: &str) -> bool {
        let attempt = self.runs.get(run).expect("it has just reported");
        let misfit = Misfit::overrun(attempt.group.nodes(), self.members.roster());
        let refit = match &attempt.work {
            Work::Load(key) if self.loads.get_mut(key).change_floor(&self.members) => {
                warn!(%run, "a load does not fit, and is tried again on other nodes");
                self.runs.stop(run, self.members.roster(), &mut self.cx);
                return true;
            }
            Work::Load(_) | Work::Sum(_) | Work::Export(_) => return false,
            Work::Layout(snapshot) => Refit::after_layout(self.view(), *snapshot, misfit),
            Work::Pass(id) => self.passes[*id]
                .jobs()
                .next()
                .and_then(|job| Refit::after(self.view(), job, misfit))
                .ok_or(None),
        };
        if let Err(None) = refit {
            return false;
        }
        self.runs.stop(run, self.members.roster(), &mut self.cx);
        match refit {
            Ok(refit) => self.refit(refit),
            Err(job) => job.into_iter().for_each(|job| self.withdraw(job, End::Failed(reason.to_owned()))),
        }
        true
    }
}
