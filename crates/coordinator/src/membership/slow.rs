//! What follows from [`health`](super::health)'s verdicts: which slow nodes are *shunned*, that is, left out of the ring.
//!
//! A shunned node stays up and keeps its copies. It gets no work and no new copy, and is asked last for a blob.
//!
//! Shunning throws work away, so it waits until the node has cost [the price](super::patience) of that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use phantom_protocol::{Order, Resource, RunId, Speed, Vitals};
use phantom_transport::Address;
use tracing::{info, warn};

use super::Membership;
use super::health::{ONE_IN, Peer};
use super::patience::Stake;
use super::standing::Standing;
use crate::context::Context;
use crate::ids::{NodeId, SessionId};

/// Less work than this is quicker to wait out than to save.
const WORTH_SAVING: Duration = Duration::from_secs(5);

impl Membership {
    pub fn note_vitals(&mut self, id: NodeId, vitals: Vitals) {
        self.detector.note_lag(id, vitals.lag, self.now);
        let node = self.roster.node_mut(id);
        node.memory = vitals.memory;
        if let Some(session) = node.session.as_mut().filter(|_| vitals.cores > 0) {
            session.threads = vitals.cores;
        }
        if let Some((session, free_space)) = node.session.as_ref().zip(vitals.free_space) {
            node.free_space = Some((session.address.host().to_owned(), free_space));
            node.shelved_bytes = vitals.shelved_bytes;
        }
        self.roster.host_cores = Some(vitals.host_cores).filter(|&cores| cores > 0);
        if let Some(stolen) = vitals.stolen.filter(|_| self.ring.contains(id)) {
            self.roster.pace.note(id, stolen, self.now);
        }
        self.health.note_vitals(id, vitals, self.now);
    }

    pub fn note_speed(&mut self, node: NodeId, resource: Resource, round: u64, speed: Option<Speed>) {
        self.health.note_speed(node, resource, round, speed);
    }

    /// Has every link and disk measured soon.
    pub fn request_check_up(&mut self) {
        self.health.request_check_up();
    }

    /// Orders the measurements that are due.
    pub fn review_health(&mut self, cx: &mut Context) {
        // While many nodes are late, a measurement would show the general strain and add to it.
        if self.detector.is_strained() {
            return;
        }
        let peers = self.roster.iter().filter(|(id, _)| !self.bypassed.contains(id));
        let peers = peers
            .filter_map(|(id, node)| Some(Peer { id, machine: node.machine(), address: node.address()? }));
        for (node, order) in self.health.tick(&peers.collect::<Vec<_>>(), self.now) {
            self.roster.send(node, Order::Measure(order), cx);
        }
        self.roster.link_speed = self.health.link_speed();

        let mut has_changed = false;
        for (id, node) in self.roster.iter_mut() {
            let finding = self.health.finding(id);
            let Some(session) = node.session.as_mut().filter(|session| session.slow != finding) else {
                continue;
            };
            if std::mem::replace(&mut session.slow, finding).is_none() {
                session.slow_since = self.now;
            }
            has_changed = true;
            match finding {
                Some(why) => warn!(node = node.name(), machine = node.machine(), %why, "a node is slow"),
                None => info!(node = node.name(), machine = node.machine(), "a node is no longer slow"),
            }
        }
        if has_changed {
            let slow = self.slow_addresses();
            self.roster.sessions().for_each(|session| cx.send(session, Order::Avoid(slow.clone())));
            self.has_news = true;
        }
    }

    /// Decides which slow nodes are worth shunning. There are `stakes` for those in the ring.
    pub fn weigh_shunning(&mut self, stakes: &BTreeMap<NodeId, Stake>) {
        let has_cost_its_price = |(node, stake): &(&NodeId, &Stake)| {
            // Slow passes are better than none while the spare builds.
            let toll = self.health.toll(**node).filter(|toll| toll.holds_back && !stake.awaits_spare);
            !stake.runs.is_empty() && toll.is_some_and(|toll| toll.lost >= self.price(stake, toll.lost))
        };
        let paid = BTreeMap::from_iter(stakes.iter().filter(has_cost_its_price));
        let doomed = BTreeSet::<RunId>::from_iter(paid.values().flat_map(|stake| &stake.runs).copied());
        let mut leaving = paid.len();
        let nothing = Stake::default();
        for (node, toll) in self.health.tolls_mut() {
            let stake = stakes.get(&node).unwrap_or(&nothing);
            // It costs nothing more to shun a node whose work is stopped anyway, unless its seat would be the first to find no spare.
            let is_free = toll.holds_back
                && !paid.contains_key(&node)
                && stake.runs.is_subset(&doomed)
                && stake.spares != Some(leaving);
            leaving += usize::from(is_free && stake.spares.is_some());
            let is_worth_it = is_free || paid.contains_key(&node);
            toll.forfeit = is_worth_it.then(|| stake.forfeit());
            if stake.runs.is_empty() {
                toll.lost = Duration::ZERO;
            }
        }
    }

    /// Says once for each verdict that a node's passes should save, so that it can be shunned sooner. That is no use while less is
    /// unsaved than their layouts take.
    pub fn take_call_to_save(&mut self, node: NodeId, stake: &Stake) -> bool {
        let is_worth_it = stake.unsaved > stake.rebuilding.max(WORTH_SAVING);
        let toll = self
            .health
            .tolls_mut()
            .find(|(slow, toll)| *slow == node && toll.holds_back && !toll.lost.is_zero());
        toll.is_some_and(|(_, toll)| is_worth_it && !std::mem::replace(&mut toll.is_announced, true))
    }

    /// Keeps slow nodes in the ring for the sake of their memory, or stops doing so.
    pub fn set_needs_slow_nodes(&mut self, needs_them: bool) {
        self.needs_slow_nodes = needs_them;
        self.has_news = true;
    }

    /// Whether the ring could be made larger at once, with slow nodes.
    pub fn shuns_nodes(&self) -> bool {
        self.roster.shunned().next().is_some()
    }

    pub(super) fn tell_of_slow_nodes(&self, session: SessionId, cx: &mut Context) {
        let slow = self.slow_addresses();
        if !slow.is_empty() {
            cx.send(session, Order::Avoid(slow));
        }
    }

    fn slow_addresses(&self) -> Arc<[Address]> {
        let slow = self.roster.iter().filter(|(_, node)| node.slow().is_some());
        slow.filter_map(|(_, node)| node.address().cloned()).collect()
    }

    /// The slow ones among the nodes that are otherwise `sound`, as far as the rest can do without them.
    pub(super) fn choose_shunned(&self, sound: &[NodeId]) -> BTreeSet<NodeId> {
        let mut shunned = BTreeSet::new();
        if self.needs_slow_nodes {
            return shunned;
        }
        let mut slow: Vec<_> =
            sound.iter().filter_map(|&id| Some((id, self.roster.get(id)?.slow()?))).collect();
        let is_shunned = |id| self.standing(id) == Standing::Shunned;
        slow.retain(|&(id, _)| {
            is_shunned(id) || self.health.toll(id).is_some_and(|toll| toll.forfeit.is_some())
        });
        // Those that are shunned already come first, so that two slow nodes do not take turns.
        slow.sort_by_key(|&(id, finding)| (!is_shunned(id), (finding.speed / finding.typical * 1e6) as u64));
        for (candidate, _) in slow {
            let rest = sound.iter().filter(|&id| *id != candidate && !shunned.contains(id));
            let can_store = self.roster.count_machines(rest.clone()) >= self.copies
                && self.roster.count_racks(rest) >= self.copies.min(self.roster.count_racks(sound));
            if shunned.len() < sound.len() / ONE_IN && can_store {
                shunned.insert(candidate);
            }
        }
        shunned
    }

    /// Counts what it throws away to shun these nodes, which were not shunned before.
    pub(super) fn note_shunned(&mut self, nodes: impl Iterator<Item = NodeId>) {
        let mut forfeit = Duration::ZERO;
        for id in nodes {
            let node = self.roster.get(id).expect("it has been judged");
            let Some((session, toll)) = node.session.as_ref().zip(self.health.toll(id)) else { continue };
            let slow_for = self.now - session.slow_since;
            let undone = toll.forfeit.unwrap_or_default();
            warn!(node = node.name(), ?slow_for, lost = ?toll.lost, ?undone, "a slow node is shunned");
            forfeit = forfeit.max(undone);
        }
        self.patience.thrown_away += forfeit;
    }
}
