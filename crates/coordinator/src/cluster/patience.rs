//! What is at stake in a slow or silent node, and giving up the silent ones that are [no longer worth
//! waiting for](crate::membership::Membership::price).

use std::time::Duration;

use phantom_protocol::Order;
use phantom_transport::Address;

use super::Cluster;
use crate::ids::NodeId;
use crate::membership::Stake;
use crate::runs::{Attempt, Work};
use crate::scheduler::{Measurements, Shape};

impl Cluster {
    /// Fails a node that the leader has not heard for a failure timeout, unless its work should wait.
    pub(super) fn on_unheard(&mut self, node: NodeId) {
        let stake = self.stake_in_silent(node);
        // It may have failed with the rest of its machine.
        if self.members.roster().session_of(node).is_some() && !self.members.bears_unheard(node, &stake) {
            self.fail_node(node);
        }
    }

    /// Tells a node whether its work should go on waiting for a peer. If not, that work meets a fault.
    pub(super) fn on_silent_peer(&mut self, node: NodeId, peer: &Address, silence: Duration) {
        let is_borne = self.members.roster().at(peer).is_some_and(|peer| {
            // A pass is rerouted around a node of another group, and loses nothing.
            let is_in_the_way = |it: &Attempt| it.pass().is_none() || it.group.overlaps(&[peer]);
            let stake = self.stake_in(node, |it| it.group.overlaps(&[node]) && is_in_the_way(it));
            self.members.bears_silence(peer, Some(node), silence, &stake)
        });
        self.members.roster().send(node, Order::Bear(is_borne), &mut self.cx);
    }

    /// Decides which of the nodes that should sit out for a cut keep their work meanwhile.
    pub(super) fn weigh_cuts(&mut self) {
        let ends = self.members.engaged_ends_of_cuts().into_iter();
        let stakes = ends.map(|(node, far_end)| (node, far_end, self.stake_in_silent(node))).collect();
        self.members.weigh_cuts(stakes);
    }

    /// The passes that only store on a silent node do not wait for it.
    pub(super) fn stake_in_silent(&self, node: NodeId) -> Stake {
        self.stake_in(node, |attempt| attempt.pass().is_none() || attempt.group.overlaps(&[node]))
    }

    /// What it would undo of some attempts to do without a node.
    pub(super) fn stake_in(&self, node: NodeId, counts: impl Fn(&Attempt) -> bool) -> Stake {
        let now = self.cx.now();
        let mut stake = Stake::default();
        let mut passes = Vec::new();
        for attempt in self.runs.attempts().filter(|attempt| counts(attempt)) {
            let age = now - attempt.started_at;
            let is_member = attempt.group.overlaps(&[node]);
            match attempt.work {
                Work::Load(_) if is_member || attempt.replicas.iter().flatten().any(|&it| it == node) => {
                    stake.unsaved = stake.unsaved.max(age);
                }
                Work::Layout(_) if is_member => stake.unsaved = stake.unsaved.max(age),
                Work::Pass(id) if is_member => {
                    let Some(pass) = self.passes.get(id) else { continue };
                    passes.push(age.min(now - pass.saved_at));
                    let shape = Shape::of(self.view(), pass.record.snapshot, attempt.group.nodes());
                    let seconds = Measurements::default().seconds_to_form(shape);
                    let last_time =
                        attempt.layout().map_or(Duration::ZERO, |id| self.runs.layout(id).building);
                    let building = Duration::from_secs_f64(seconds).max(last_time);
                    stake.rebuilding = stake.rebuilding.max(2 * building);
                }
                // It would be rerouted, and begin again to store what it has computed.
                Work::Pass(_) if attempt.replicas.iter().flatten().any(|&it| it == node) => {
                    let Some(since) = attempt.pass().and_then(|(_, pass)| pass.storing.since()) else {
                        continue;
                    };
                    stake.unsaved = stake.unsaved.max(now - since);
                }
                _ => continue,
            }
            stake.runs.insert(attempt.run);
        }
        // Passes share the node's time, so each has had only its part of it.
        stake.unsaved = stake.unsaved.max(passes.iter().sum::<Duration>() / passes.len().max(1) as u32);
        stake
    }
}
