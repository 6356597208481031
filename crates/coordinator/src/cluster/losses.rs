//! The two ways in which an operator ends a wait for machines: giving them up, and loading the snapshot again.

use std::collections::BTreeSet;

use phantom_api::{JobId, Result};
use phantom_protocol::RunId;
use tracing::{info, warn};

use super::Cluster;
use crate::origin::are_proved_alike;
use crate::queries::presence::Presence;
use crate::queries::{losses, reruns, results};
use crate::tables::Tables;
use crate::tables::records::{Departure, SnapshotRecord};

impl Cluster {
    /// Forgets nodes that are down. The jobs that waited for them then fail like any whose input is lost. Nothing is
    /// deleted, so what such a node brings back with it is of use again.
    pub fn give_up_nodes(&mut self, names: &[String]) -> Result<()> {
        for node in losses::nodes_to_give_up(self.view(), names)? {
            warn!(node = self.members.roster().process(node).id, "the operator has given a node up");
            self.retire(node, Departure::GivenUp);
        }
        Ok(())
    }

    /// Gives up a snapshot that is lost, now that another has its name. If that was made of the same input, the jobs that
    /// waited start again on it.
    pub(super) fn replace_lost_snapshot(&mut self, lost: RunId, new: RunId) {
        let [earlier, later] = [lost, new].map(|id| &self.tables.snapshots[id]);
        if earlier.input.is_some()
            && earlier.input == later.input
            && are_proved_alike(earlier.origin.proof, later.origin.proof)
        {
            let jobs = self.view().open_jobs_on(lost);
            info!(jobs = jobs.len(), "jobs that waited for a lost snapshot go on with its replacement");
            for &id in &jobs {
                self.scheduler.dequeue(&self.tables.jobs[id]);
                self.leave_passes(id);
                self.give_up_pieces(id);
                self.dependants.remove(id);
                self.tables.jobs.move_to(id, &self.tables.snapshots[new].shape, false, &mut self.cx);
            }
            jobs.iter().for_each(|&id| self.enqueue_again(id));
            self.tables.snapshots.supersede(lost, new, &mut self.cx);
            self.drop_layouts_of(lost);
            self.recompute_used_results_on(new);
            return self.remove_superseded_snapshots();
        }
        let name = &self.tables.snapshots[lost].graph.name;
        let reason =
            format!("snapshot {name} was lost, and has been loaded from other input; submit the job again");
        self.fail_jobs_on(lost, &reason);
        self.remove_snapshot(lost);
    }

    /// A superseded snapshot may only be away, and a result can be joined only with its own snapshot's columns. So it stays until it
    /// is gone for good, has no result, or its equal is removed. After a restore it may have results that only a newer backup lists.
    pub(super) fn remove_superseded_snapshots(&mut self) {
        let snapshots = &self.tables.snapshots;
        let is_of_use = |old: &SnapshotRecord| {
            (self.tables.jobs.has_results_on(old.id()) || self.tables.may_be_unlisted(old.id().ids()))
                && snapshots.has_equal_of(old)
                && self.view().presence_of(old.id()) != Presence::Gone
        };
        let useless = snapshots.iter().filter(|it| it.is_superseded && !it.removed && !is_of_use(it));
        Vec::from_iter(useless.map(SnapshotRecord::id)).into_iter().for_each(|id| self.remove_snapshot(id));
    }

    /// Reruns on a `new` snapshot the jobs whose results went with its equals, if open jobs need them, directly or through others.
    fn recompute_used_results_on(&mut self, new: RunId) {
        let Tables { jobs, snapshots, .. } = &self.tables;
        let can_run = |job| snapshots.standing_for(job, jobs.batch_of(job)).is_some_and(|it| it.id() == new);
        let mut dependants = Vec::from_iter(jobs.open().map(|job| job.id));
        let mut needed = BTreeSet::new();
        while let Some(id) = dependants.pop() {
            let used =
                self.tables.jobs[id].uses.iter().filter_map(|used| self.tables.jobs.job(used.job).ok());
            let missing = used.filter(|&job| can_run(job) && results::is_missing(self.view(), job));
            dependants.extend(missing.map(|job| job.id).filter(|&id| needed.insert(id)));
        }
        for id in needed {
            match self.rerun_unasked(id) {
                Ok(()) => info!(job = %id, "a lost result that other jobs wait for is computed again"),
                Err(error) => warn!(job = %id, %error, "a lost result cannot be computed again"),
            }
        }
    }

    fn rerun_unasked(&mut self, id: JobId) -> Result<()> {
        let Some(rerun) = reruns::prepare(self.view(), id, None, None)? else { return Ok(()) };
        self.accept_rerun(id, None, None, &rerun, rerun.verdict(self.algorithms))
    }
}
