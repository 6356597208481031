//! What is at stake in a slow or silent node, and giving up the silent ones that are [no longer worth
//! waiting for](crate::membership::Membership::price).
//!
//! Each attempt has its own price. A node is given up when the dearest attempt has paid that. While it is out of the ring and
//! still waited for, each of the others is stopped as it pays its own, and begins again without the node.

use std::collections::BTreeSet;
use std::time::Duration;

use phantom_protocol::Order;
use phantom_transport::Address;
use tracing::info;

use super::Cluster;
use super::standings::is_load_on;
use crate::ids::NodeId;
use crate::membership::Stake;
use crate::runs::{Attempt, Work};
use crate::scheduler::{Measurements, Shape};

/// Among punctual nodes, one that falls silent has most likely failed. So passes give it up at this part of the price, if that
/// comes before the failure timeout. A night of 16 s would otherwise take half as long again (`journal/slow-or-dead.md`).
const PART_OF_THE_PRICE: u32 = 4;

impl Cluster {
    /// Goes on without machines that are silent before they count as failed, if the work is quick to do again.
    pub(super) fn consider_bypassing(&mut self) {
        let Some((silent, silence)) = self.members.silent_machines() else { return };
        let is_load = |attempt: &Attempt| is_load_on(attempt, &silent);
        let is_doomed = |attempt: &Attempt| attempt.group.overlaps(&silent) || is_load(attempt);
        // A load is stopped only once the silence is as long as the work before it.
        let is_worth_it = |&node: &NodeId| {
            silence >= self.members.price(&self.stake_in(node, is_load), silence)
                || !self.runs.attempts().any(is_load)
        };
        let is_quick = |&node: &NodeId| {
            silence * PART_OF_THE_PRICE >= self.members.price(&self.stake_in_silent(node), silence)
        };
        let has_work = self.runs.attempts().any(|attempt| is_load(attempt) || attempt.pass().is_some());
        if has_work && silent.iter().all(|node| is_worth_it(node) && is_quick(node)) {
            self.stop_for_fault(is_doomed);
            self.reroute_around(&silent);
            self.members.bypass(silent);
        }
    }

    /// Fails the nodes that the leader has not heard for a failure timeout, unless their work should wait.
    pub(super) fn on_unheard(&mut self, mut nodes: Vec<NodeId>) {
        nodes.retain(|&node| !self.members.bears_unheard(node, &self.stake_in_silent(node)));
        self.fail_nodes(nodes);
    }

    /// Stops the attempts that have paid their own price for a node which others still wait for.
    pub(super) fn stop_impatient_attempts(&mut self) {
        let awaited = self.members.awaited_by_work();
        let has_paid = |attempt: &&Attempt| {
            let is_in_the_way = |&&(node, _): &&(NodeId, Duration)| {
                attempt.group.overlaps(&[node]) || is_load_on(attempt, &[node])
            };
            awaited.iter().find(is_in_the_way).is_some_and(|&(node, lost)| {
                lost >= self.members.price(&self.stake_in(node, |it| it.run == attempt.run), lost)
            })
        };
        let paid = Vec::from_iter(self.runs.attempts().filter(has_paid).map(|it| (it.run, it.layout())));
        if paid.is_empty() {
            return;
        }
        info!(attempts = paid.len(), "some work goes on without a node that other work waits for");
        self.stop_for_fault(|attempt| paid.iter().any(|&(run, _)| run == attempt.run));
        paid.iter().filter_map(|&(_, layout)| layout).for_each(|layout| self.runs.set_aside(layout));
        self.members.request_judgement();
    }

    /// Tells a node whether its work should go on waiting for a peer. If not, that work meets a fault.
    pub(super) fn on_silent_peer(&mut self, node: NodeId, peer: &Address, silence: Duration) {
        let is_borne = self.members.roster().at(peer).is_some_and(|peer| {
            // A pass is rerouted around a node of another group, and loses nothing.
            let is_in_the_way = |it: &Attempt| it.pass().is_none() || it.group.overlaps(&[peer]);
            let stake = self.stake_in(node, |it| it.group.overlaps(&[node]) && is_in_the_way(it));
            self.members.expect_probe(node, peer);
            (!stake.runs.is_empty() && self.members.excuses_silence(node, peer, silence))
                || self.members.bears_silence(peer, Some(node), silence, &stake)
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

    /// How long it takes to build a layout that some of a node's attempts run on, or are building.
    pub(super) fn time_to_build(&self, node: NodeId, counts: impl Fn(&Attempt) -> bool) -> Duration {
        let time = |attempt: &Attempt| {
            let layout = attempt.layout().map(|id| self.runs.layout(id));
            let snapshot = match attempt.work {
                Work::Layout(snapshot) => snapshot,
                _ => layout?.snapshot,
            };
            let shape =
                Shape::of(self.view(), snapshot, attempt.group.nodes()).without_stragglers(self.view());
            let modelled = Duration::from_secs_f64(Measurements::default().seconds_to_form(shape));
            Some(modelled.max(layout.map_or(Duration::ZERO, |layout| layout.building)))
        };
        let own = self.runs.attempts().filter(|attempt| attempt.group.overlaps(&[node]) && counts(attempt));
        // All the passes on a layout would give the same.
        let mut seen = BTreeSet::new();
        let own = own.filter(|attempt| attempt.layout().is_none_or(|id| seen.insert(id)));
        own.filter_map(time).max().unwrap_or_default()
    }

    /// What it would undo of some attempts to do without a node. They run side by side, so the one with most to lose decides.
    pub(super) fn stake_in(&self, node: NodeId, counts: impl Fn(&Attempt) -> bool) -> Stake {
        let now = self.cx.now();
        let has_layout = |attempt: &Attempt| attempt.pass().is_some() || attempt.is_mending();
        let building = self.time_to_build(node, |attempt| has_layout(attempt) && counts(attempt));
        let successor_since = self.runs.successor_since(node);
        let mut stake = Stake {
            // A node whose seat a spare has taken is a spare when it returns.
            rebuilding: building * if successor_since.is_some() { 1 } else { 2 },
            awaits_spare: successor_since.is_some_and(|since| now < since + building),
            ..Stake::default()
        };
        for attempt in self.runs.attempts().filter(|attempt| counts(attempt)) {
            let age = now - attempt.started_at;
            let is_member = attempt.group.overlaps(&[node]);
            match attempt.work {
                Work::Load(_) if is_member || attempt.replicas.iter().flatten().any(|&it| it == node) => {
                    stake.unsaved = stake.unsaved.max(attempt.unsaved_time(now));
                }
                Work::Layout(_) if is_member => stake.unsaved = stake.unsaved.max(age),
                Work::Pass(id) if is_member => {
                    let Some(pass) = self.passes.get(id) else { continue };
                    stake.unsaved = stake.unsaved.max(age.min(now - pass.saved_at));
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
        stake
    }
}
