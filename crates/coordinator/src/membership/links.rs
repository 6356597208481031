//! Which links the leader has probed, to find [cuts](super::cuts) and to learn that they have healed.

use std::collections::BTreeMap;

use phantom_protocol::Order;
use phantom_transport::Address;
use tracing::warn;

use super::Membership;
use super::standing::Duty;
use crate::context::Context;
use crate::ids::NodeId;

/// Among fewer machines, the probes that follow from the work's own faults soon find every cut.
const FEWEST_TO_SURVEY: usize = 6;
/// About so many of one node's cuts are tried again each second. A probe that fails holds a socket for a failure timeout.
const PROBES_A_SECOND: usize = 16;

impl Membership {
    /// Records whether one node has reached another, and says whether that was news.
    pub fn note_probe(&mut self, from: NodeId, peer: &Address, reached: bool, cx: &mut Context) -> bool {
        let Some(to) = self.roster.at(peer).filter(|&to| to != from) else { return false };
        let is_news = self.cuts.record(from, to, reached);
        if is_news {
            let name = |node| self.roster.process(node).id.as_str();
            warn!(from = name(from), to = name(to), reached, "a link has changed");
            self.has_news = true;
        }
        if is_news && !reached {
            self.survey(from, to, cx);
        }
        is_news
    }

    /// Finds out how far a new cut through the ring extends: one end tries all the nodes, and they all try the other end.
    fn survey(&mut self, from: NodeId, to: NodeId, cx: &mut Context) {
        let crosses_ring = [from, to].iter().all(|&end| self.standing(end).rights().takes > Duty::None);
        if crosses_ring
            && self.ring.machines() >= FEWEST_TO_SURVEY
            && self.now >= self.next_survey_at
            && self.cuts.begin_survey(from, to)
        {
            self.next_survey_at = self.now + self.failure_timeout;
            for other in self.roster.up().filter(|other| ![from, to].contains(other)) {
                self.probe(from, other, cx);
                self.probe(other, to, cx);
            }
        }
    }

    /// Has the cuts tried again. It is called every second.
    pub fn probe_cuts(&mut self, cx: &mut Context) {
        self.rounds_of_probes += 1;
        let mut by_prober = BTreeMap::<_, Vec<_>>::new();
        self.cuts.iter().for_each(|(from, to)| by_prober.entry(from).or_default().push(to));
        for (from, peers) in by_prober {
            let rounds = peers.len().div_ceil(PROBES_A_SECOND);
            let due = peers.into_iter().skip(self.rounds_of_probes % rounds).step_by(rounds);
            due.for_each(|to| self.probe(from, to, cx));
        }
    }

    /// Once a cut leaves no ordinary machine to spare, has the spot nodes try those that are left. Spot machines are often
    /// cut off together, and work would find that out for one after another, at two timeouts apiece.
    pub fn probe_from_spot_nodes(&mut self, cx: &mut Context) {
        if self.cuts.is_empty() || self.ring.machines() > self.copies || self.now < self.next_survey_at {
            return;
        }
        self.next_survey_at = self.now + self.failure_timeout;
        let (ordinary, spot) = self.ring.nodes().split_at(self.ring.ordinary_nodes().len());
        for &to in ordinary {
            spot.iter().for_each(|&from| self.probe(from, to, cx));
        }
    }

    /// Has a node that has reconnected tried from another machine, in another rack if there is one. A link that loses large
    /// packets passes its greeting and its heartbeats, and then no order, so work waits for it and meets no fault.
    pub(super) fn probe_suspect_link(&self, node: NodeId, cx: &mut Context) {
        if !self.roster.get(node).is_some_and(|node| node.has_suspect_link) {
            return;
        }
        let trusted = self.roster.fit().filter(|(_, other)| !other.has_suspect_link && !other.is_spot());
        if let Some((prober, _)) = trusted.max_by_key(|(other, _)| self.spread([&node, other])) {
            self.probe(prober, node, cx);
        }
    }

    fn probe(&self, from: NodeId, to: NodeId, cx: &mut Context) {
        if let Some(peer) = self.roster.get(to).and_then(|node| node.session.as_ref()) {
            self.roster.send(from, Order::Probe(peer.address.clone()), cx);
        }
    }
}
