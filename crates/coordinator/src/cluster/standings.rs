//! The one place where work is stopped or rerouted because of a node: it compares the attempts with the standings.

use super::Cluster;
use crate::ids::NodeId;
use crate::runs::{Attempt, Work};

impl Cluster {
    /// Has the nodes judged if there is news of them, and takes from each what its standing no longer allows.
    ///
    /// This follows every event. It costs nothing without news, so it also comes before whatever commits, copies or starts
    /// something in the middle of one.
    pub(super) fn reconcile_standings(&mut self) {
        // Stopping attempts is news of the nodes that were kept for their sake.
        while self.members.has_news() {
            self.follow_judgement();
        }
    }

    fn follow_judgement(&mut self) {
        crate::steps::review();
        self.cx.wake_scheduler();
        self.weigh_cuts();
        let has_changed = self.members.apply_judgement(|node| self.runs.refusals_by(node));
        let lost = self.members.lost_nodes();
        if !lost.is_empty() {
            self.interrupt(|attempt| attempt.group.overlaps(&lost) || is_load_on(attempt, &lost));
            self.reroute_around(&lost);
            self.members.release(&lost);
        }
        if has_changed {
            self.replication.note_ring_change();
            self.review_replicas();
        }
        self.runs.drop_broken_layouts(&self.members, &mut self.cx);
    }

    /// Has the attempts that only store on these nodes store elsewhere.
    pub(super) fn reroute_around(&mut self, nodes: &[NodeId]) {
        let stores_there =
            |attempt: &Attempt| attempt.replicas.iter().flatten().any(|node| nodes.contains(node));
        // A sum is too short to be worth rerouting.
        let is_doomed = |attempt: &Attempt| matches!(attempt.work, Work::Sum(_)) && stores_there(attempt);
        self.runs.stop_where(is_doomed, self.members.roster(), &mut self.cx);
        self.runs.invalidate_routes_where(stores_there, &mut self.cx);
    }

    /// Stops some attempts after a failure. If that is all of them, the epoch ends too. Layouts that were built stay.
    pub(super) fn interrupt(&mut self, is_doomed: impl Fn(&Attempt) -> bool) {
        self.is_epoch_overdue = !self.runs.attempts().all(&is_doomed);
        self.stop_for_fault(is_doomed);
        if !self.is_epoch_overdue {
            self.members.next_epoch(&mut self.cx);
        }
        // A node that was kept for those attempts' sake must not be given their successors.
        if self.members.awaits_silent_nodes() {
            self.members.request_judgement();
        }
    }

    pub(super) fn stop_for_fault(&mut self, is_doomed: impl Fn(&Attempt) -> bool) {
        if self.runs.attempts().any(&is_doomed) {
            self.members.settle();
        }
        self.note_incident(&is_doomed);
        self.runs.keep_seats_of_builds(&is_doomed, self.members.roster(), &mut self.cx);
        self.runs.stop_where(is_doomed, self.members.roster(), &mut self.cx);
    }

    /// Once nothing runs, has the nodes drop whatever the runs that a failure stopped have left on their links.
    pub(super) fn end_overdue_epoch(&mut self) {
        if self.is_epoch_overdue && self.runs.attempts().next().is_none() {
            self.interrupt(|_| true);
        }
    }
}

/// Whether it is an attempt at a load that computes or stores on any of these nodes. A load cannot be rerouted.
pub(super) fn is_load_on(attempt: &Attempt, nodes: &[NodeId]) -> bool {
    matches!(attempt.work, Work::Load(_)) && attempt.nodes().iter().any(|node| nodes.contains(node))
}
