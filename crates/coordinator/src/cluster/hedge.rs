//! Starting work again without a machine that is silent, before it counts as failed.

use std::collections::BTreeSet;
use std::time::Duration;

use tracing::info;

use super::Cluster;
use super::standings::is_load_on;
use crate::ids::NodeId;
use crate::runs::{Attempt, Work};

/// About how fast two threads build a layout.
const LAYOUT_BYTES_A_SECOND: f64 = 100e6;

impl Cluster {
    /// A group is stalled while a member is silent, so its passes are started again without that machine. If the machine
    /// speaks the first attempts go on, so that a pause still costs no more than its length.
    ///
    /// A load's next attempt needs what the last has saved, so that one is stopped for good.
    pub(super) fn consider_hedging(&mut self) {
        let is_load = |attempt: &Attempt| matches!(attempt.work, Work::Load(_));
        let oldest_load = self.runs.attempts().find(|attempt| is_load(attempt));
        let is_idle = oldest_load.is_none() && self.view().running_passes().next().is_none();
        if is_idle || !self.members.bypassed().is_empty() {
            return;
        }
        let has_groups = self.runs.attempts().any(|attempt| !attempt.group.spans_ring());
        let least_silence = if let Some(load) = oldest_load {
            // The silence must have lasted as long as the work before it, which is the most that stopping can waste.
            (self.cx.now() - load.started_at) / 2
        } else if has_groups {
            // Other groups need only store elsewhere, which costs little.
            Duration::ZERO
        } else if self.runs.attempts().all(|attempt| matches!(attempt.work, Work::Pass(_) | Work::Sum(_))) {
            // A layout that is begun cannot be stopped, so the silence must already have cost as much.
            let largest = self.runs.layouts().map(|layout| layout.memory()).max().unwrap_or(0);
            Duration::from_secs_f64(largest as f64 / LAYOUT_BYTES_A_SECOND)
        } else {
            return;
        };
        let Some(silent) = self.members.silent_machines(least_silence) else { return };
        let nodes = Vec::from_iter(silent.iter().copied());
        if !nodes.iter().all(|&node| self.members.is_cheap(&self.stake_in_silent(node))) {
            return;
        }
        self.note_incident(|attempt| attempt.group.overlaps(&nodes));
        self.runs.stop_where(|attempt| is_load_on(attempt, &nodes), self.members.roster(), &mut self.cx);
        self.runs.stall(&nodes, &mut self.cx);
        // Spot machines seldom speak again, so the memory of what they have stalled is better given to the new attempts.
        if self.members.roster().count_machines(&nodes) == 0 {
            self.runs.drop_stalled(self.members.roster(), &mut self.cx);
        }
        self.reroute_around(&nodes);
        self.members.bypass(silent);
    }

    pub(super) fn call_off_hedge(&mut self) {
        info!("the silent machine has spoken");
        self.members.end_bypass();
        let reports = self.runs.resume_stalled(self.members.roster(), &mut self.cx);
        reports.into_iter().for_each(|(run, node, event)| self.on_run_event(run, node, event));
    }

    /// Gives up what was stalled, and returns the nodes that were bypassed.
    pub(super) fn settle_hedge(&mut self) -> BTreeSet<NodeId> {
        self.runs.drop_stalled(self.members.roster(), &mut self.cx);
        self.members.abandon_bypass()
    }
}
