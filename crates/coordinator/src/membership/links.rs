//! Which links the leader has probed, to find [cuts](super::cuts) and to learn that they have healed.
//!
//! Load can make a probe fail too. So a failure is a cut only if the heartbeats of both ends show that they were listening.
//! Otherwise the link is *in doubt*: nobody sits out for it, no survey follows, and it is tried again.

use std::collections::BTreeMap;
use std::time::Duration;

use phantom_protocol::Order;
use phantom_transport::Address;
use tracing::warn;

use super::Membership;
use super::settling::LONGEST_EVENT;
use super::standing::Duty;
use crate::context::Context;
use crate::ids::NodeId;

/// Among fewer machines, the probes that follow from the work's own faults soon find every cut.
const FEWEST_TO_SURVEY: usize = 6;
/// About so many of one node's cuts are tried again each second. A probe that fails holds a socket for a failure timeout.
const PROBES_A_SECOND: usize = 16;
/// So many nodes at most try one that is busy each second.
const PROBES_OF_A_BUSY_NODE: usize = 4;

/// From the prober to its peer.
type Link = (NodeId, NodeId);

#[derive(Default)]
pub(super) struct Probes {
    /// The probes that may find a new cut and have had no answer, and when each began.
    open: BTreeMap<Link, Duration>,
    /// The links in doubt, and when each first failed.
    doubts: BTreeMap<Link, Duration>,
    next_survey_at: Duration,
    rounds: usize,
}

impl Probes {
    pub fn remove_node(&mut self, node: NodeId) {
        for links in [&mut self.open, &mut self.doubts] {
            links.retain(|&(from, to), _| from != node && to != node);
        }
    }
}

impl Membership {
    /// Whether load may be why one node finds another silent.
    pub(super) fn is_either_busy(&self, (from, to): Link) -> bool {
        self.detector.is_busy(from, self.now) || self.detector.is_busy(to, self.now)
    }

    /// Whether a failure of this link would be its own.
    fn are_ends_listening(&self, link: Link) -> bool {
        !self.is_either_busy(link) && !self.detector.is_overdue(link.1)
    }

    /// Whether the leader knows of nothing that would keep a node from answering.
    pub fn is_at_hand(&self, node: NodeId) -> bool {
        self.standing(node).rights().is_fit && self.are_ends_listening((node, node))
    }

    /// Whether a probe is under way that would put a node out of the ring if it failed.
    pub(super) fn may_find_cut_in_ring(&self) -> bool {
        let is_in_ring = |(from, to): Link| self.ring.contains(from) && self.ring.contains(to);
        self.probes.open.keys().any(|&link| is_in_ring(link) && self.are_ends_listening(link))
    }

    /// Notes that a node has begun to probe another.
    pub fn expect_probe(&mut self, from: NodeId, to: NodeId) {
        self.probes.open.insert((from, to), self.now);
    }

    /// Records whether one node has reached another, and says whether that was news.
    pub fn note_probe(&mut self, from: NodeId, peer: &Address, reached: bool, cx: &mut Context) -> bool {
        let Some(to) = self.roster.at(peer).filter(|&to| to != from) else { return false };
        let link = (from, to);
        self.probes.open.remove(&link);
        let is_certain = reached || self.are_ends_listening(link);
        let failing_since = self.probes.doubts.remove(&link).unwrap_or(self.now);
        // A link that passes nothing for so long is of no use, whatever the reason.
        if !is_certain && !self.cuts.contains(from, to) && self.now < failing_since + self.patience() {
            self.probes.doubts.insert(link, failing_since);
            return false;
        }
        let is_news = self.cuts.record(from, to, reached);
        if is_news {
            let name = |node| self.roster.process(node).id.as_str();
            warn!(from = name(from), to = name(to), reached, "a link has changed");
            self.has_news = true;
        }
        if is_news && !reached && is_certain {
            self.survey(from, to, cx);
        }
        is_news
    }

    /// Finds out how far a new cut through the ring extends: one end tries all the nodes, and they all try the other end.
    fn survey(&mut self, from: NodeId, to: NodeId, cx: &mut Context) {
        let crosses_ring = [from, to].iter().all(|&end| self.standing(end).rights().takes > Duty::None);
        if crosses_ring
            && self.ring.machines() >= FEWEST_TO_SURVEY
            && self.now >= self.probes.next_survey_at
            && self.cuts.begin_survey(from, to)
        {
            self.probes.next_survey_at = self.now + self.failure_timeout;
            self.settle();
            for other in Vec::from_iter(self.roster.up().filter(|other| ![from, to].contains(other))) {
                for (from, to) in [(from, other), (other, to)] {
                    self.expect_probe(from, to);
                    self.probe(from, to, cx);
                }
            }
        }
    }

    /// Has the cuts and the links in doubt tried again. It is called every second.
    pub fn probe_cuts(&mut self, cx: &mut Context) {
        self.probes.rounds += 1;
        self.probes.open.retain(|_, began| self.now < *began + self.failure_timeout * LONGEST_EVENT);
        let links = self.cuts.iter().chain(self.probes.doubts.keys().copied());
        let heard = links.filter(|&(_, to)| !self.detector.is_overdue(to));
        let (busy, prompt): (Vec<_>, Vec<_>) =
            heard.partition(|&(_, to)| self.detector.is_busy(to, self.now));
        let mut due = self.due_of(prompt, |(from, _)| from, PROBES_A_SECOND);
        due.extend(self.due_of(busy, |(_, to)| to, PROBES_OF_A_BUSY_NODE));
        due.into_iter().for_each(|(from, to)| self.probe(from, to, cx));
    }

    /// The links whose turn it is, if at `most` so many with the same `end` may be tried in a round.
    fn due_of(&self, links: Vec<Link>, end: fn(Link) -> NodeId, most: usize) -> Vec<Link> {
        let mut by_end = BTreeMap::<_, Vec<_>>::new();
        links.into_iter().for_each(|link| by_end.entry(end(link)).or_default().push(link));
        let due = |links: Vec<Link>| {
            let rounds = links.len().div_ceil(most);
            links.into_iter().skip(self.probes.rounds % rounds).step_by(rounds)
        };
        by_end.into_values().flat_map(due).collect()
    }

    /// Once a cut leaves no ordinary machine to spare, has the spot nodes try those that are left. Spot machines are often
    /// cut off together, and work would find that out for one after another, at two timeouts apiece.
    pub fn probe_from_spot_nodes(&mut self, cx: &mut Context) {
        if self.cuts.is_empty() || self.ring.machines() > self.copies || self.now < self.probes.next_survey_at
        {
            return;
        }
        self.probes.next_survey_at = self.now + self.failure_timeout;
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
