//! For how long running work waits for a node that is slow or silent.
//!
//! Giving a node up throws work away, and nobody knows how long the node will ail. So it is borne until the time that it has
//! cost reaches the *price* of giving it up: the work to be done again, and what giving nodes up has lately thrown away.
//! That at least doubles whenever the same work is stopped in vain, so all work ends however such faults come and go.
//!
//! A node is *silent* to the leader, or to a peer that says so. While it is waited for it gets no new work.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use phantom_protocol::{RunId, STRETCH};
use tracing::warn;

use super::Membership;
use super::node::Node;
use super::standing::{Duty, Standing};
use crate::ids::NodeId;

/// Of so many seconds that pass, one that was lost is forgotten, so that old faults do not count for ever.
const SECONDS_TO_FORGET_ONE: u32 = 10;

/// Among many machines one is always slow for a moment, and a spare that fetches its shards slows their holders.
const AILING: Duration = Duration::from_secs(5);

/// What giving up one node would undo.
#[derive(Default)]
pub struct Stake {
    /// The attempts that would be stopped, or would store their work again.
    pub runs: BTreeSet<RunId>,
    /// For how long they have worked without saving.
    pub unsaved: Duration,
    /// How long it takes to build their layouts without the node, and again when it returns.
    pub rebuilding: Duration,
    /// Whether a spare has begun to prepare its seat, and has yet to have the time that this takes.
    pub awaits_spare: bool,
    /// How many more members its layout can lose and still be mended, unless that must be built anew whoever leaves.
    pub spares: Option<usize>,
}

impl Stake {
    /// The time that giving the node up throws away.
    pub(super) fn forfeit(&self) -> Duration {
        self.unsaved + self.rebuilding
    }
}

#[derive(Default)]
pub(super) struct Patience {
    /// The time that giving nodes up has lately thrown away.
    pub thrown_away: Duration,
    given_up: Option<GivenUp>,
    silences: BTreeMap<NodeId, Silences>,
    /// The nodes that work waits for, although the leader has not heard them for a failure timeout.
    unheard: BTreeSet<NodeId>,
    /// The nodes that work waits for, although they should sit out for a cut.
    cut_off: BTreeSet<NodeId>,
    /// The nodes that have stopped when they were told to, and until when their seats are kept for them.
    restarting: BTreeMap<NodeId, Duration>,
    /// Since when some node has always been among those.
    restarting_since: Duration,
}

/// The silent node that was last given up.
struct GivenUp {
    node: NodeId,
    /// The node that could not reach it, unless that was the leader.
    witness: Option<NodeId>,
    /// If it answers before then, waiting for it would have been quicker.
    regretted_until: Duration,
}

/// What one node's silences have cost.
#[derive(Default)]
struct Silences {
    lost: Duration,
    /// When it was last known to be silent.
    until: Option<Duration>,
}

impl Patience {
    /// The standing of a node that is waited for.
    pub fn standing(&self, node: NodeId, cut_from: Option<NodeId>) -> Option<Standing> {
        let awaited = cut_from.filter(|_| self.cut_off.contains(&node)).map(Standing::Awaited);
        if self.unheard.contains(&node) { Some(Standing::Unheard) } else { awaited }
    }

    /// Says whether that is news.
    pub fn hear(&mut self, node: NodeId) -> bool {
        self.unheard.remove(&node)
    }

    pub fn forget(&mut self, node: NodeId) {
        self.silences.remove(&node);
        self.unheard.remove(&node);
        self.cut_off.remove(&node);
    }
}

impl Membership {
    /// What it costs to give up a node for which the work has already `waited`. That time need not be spent again.
    pub fn price(&self, stake: &Stake, waited: Duration) -> Duration {
        stake.unsaved.saturating_sub(waited) + stake.rebuilding + self.patience.thrown_away
    }

    /// Forgets some of the time that has been thrown away, as so much more has `passed`.
    pub fn forget_forfeits(&mut self, passed: Duration) {
        self.patience.thrown_away = self.patience.thrown_away.saturating_sub(passed / SECONDS_TO_FORGET_ONE);
    }

    /// Charges a node for a `silence` that lasts until now, and says whether the work at `stake` should go on waiting.
    /// Many may report the same silence, and it counts once.
    pub fn bears_silence(
        &mut self,
        node: NodeId,
        witness: Option<NodeId>,
        silence: Duration,
        stake: &Stake,
    ) -> bool {
        let Silences { lost, until } = self.patience.silences.entry(node).or_default();
        let passed = until.replace(self.now).map_or(silence, |until| self.now - until);
        let sound = passed.saturating_sub(silence);
        *lost = lost.saturating_sub(sound / SECONDS_TO_FORGET_ONE) + (passed - sound);
        let lost = *lost;
        if stake.runs.is_empty() {
            return false;
        }
        let price = self.price(stake, lost);
        if lost >= price {
            warn!(
                node = self.roster.process(node).id,
                ?lost,
                ?price,
                "work waits no longer for a silent node"
            );
            self.patience.given_up =
                Some(GivenUp { node, witness, regretted_until: self.now + stake.forfeit() });
        }
        lost < price
    }

    /// Whether work should go on waiting for a peer because load explains its `silence`. Such a peer would stay in the ring, so
    /// the work would only begin again on the same nodes. One that stays behind is [slow](super::slow).
    pub fn excuses_silence(&self, witness: NodeId, peer: NodeId, silence: Duration) -> bool {
        self.is_either_busy((witness, peer)) && silence < self.patience()
    }

    /// Whether work should go on waiting for a node that the leader has not heard for a failure timeout. One that has not heard the leader for much
    /// longer has dropped its work, so that is the most that is waited.
    pub fn bears_unheard(&mut self, node: NodeId, stake: &Stake) -> bool {
        let silence = self.detector.silence_of(node);
        let is_borne =
            silence < self.failure_timeout * (STRETCH + 1) && self.bears_silence(node, None, silence, stake);
        if !is_borne || self.patience.unheard.insert(node) {
            warn!(node = self.roster.process(node).id, is_borne, "a node has fallen silent");
            self.has_news = true;
        }
        is_borne
    }

    /// The nodes that are out of the ring while work waits for them, each with the time that it has cost. The dearest come first.
    pub fn awaited_by_work(&self) -> Vec<(NodeId, Duration)> {
        let Patience { unheard, cut_off, silences, .. } = &self.patience;
        let mut awaited = Vec::from_iter(unheard.union(cut_off).map(|node| (*node, silences[node].lost)));
        awaited.sort_by_key(|&(_, lost)| Reverse(lost));
        awaited
    }

    /// The nodes that should sit out for a cut and that runs still rely on, each with the other end.
    pub fn engaged_ends_of_cuts(&self) -> BTreeMap<NodeId, NodeId> {
        if self.cuts.is_empty() {
            return BTreeMap::new();
        }
        let mut ends = self.cover_of_cuts(&self.favoured);
        ends.retain(|&id, _| self.roster.get(id).is_some_and(|node| node.duty > Duty::None));
        ends
    }

    /// Decides which of those are waited for. A probe that fails has met a timeout of silence.
    pub fn weigh_cuts(&mut self, stakes: Vec<(NodeId, NodeId, Stake)>) {
        let timeout = self.failure_timeout;
        let borne = stakes
            .into_iter()
            .filter(|(node, far_end, stake)| self.bears_silence(*node, Some(*far_end), timeout, stake));
        self.patience.cut_off = borne.map(|(node, ..)| node).collect();
    }

    /// Notes that a probe has got through. If that link has just been given up, the next is waited for longer.
    pub fn note_reached(&mut self, from: NodeId, to: NodeId) {
        let was_wrong = |it: &mut GivenUp| it.node == to && it.witness.is_none_or(|witness| witness == from);
        if let Some(given_up) = self.patience.given_up.take_if(was_wrong) {
            self.patience.thrown_away += given_up.regretted_until.saturating_sub(self.now);
        }
    }

    /// Keeps the seats of a node that was told to stop for so long, unless it could not take them again. Stops that overlap
    /// share twice that time, or they could keep all work waiting for ever.
    pub fn expect_restart(&mut self, id: NodeId, within: Duration) {
        self.patience.restarting.retain(|_, until| self.now < *until);
        if self.patience.restarting.is_empty() {
            self.patience.restarting_since = self.now;
        }
        let may_return =
            |node: &Node| !node.is_spot() && !node.record.draining && !node.is_quarantined(self.now);
        if self.roster.get(id).is_some_and(may_return) {
            let until = (self.now + within).min(self.patience.restarting_since + 2 * within);
            self.patience.restarting.insert(id, until);
        }
    }

    pub fn is_restarting(&self, node: NodeId) -> bool {
        self.patience.restarting.get(&node).is_some_and(|&until| self.now < until)
    }

    pub(super) fn note_return(&mut self, node: NodeId) {
        self.patience.restarting.remove(&node);
    }

    /// Whether some work waits for a node that has left the ring, and may be back at any moment.
    pub fn awaits_silent_nodes(&self) -> bool {
        !(self.bypassed.is_empty() && self.patience.unheard.is_empty() && self.patience.cut_off.is_empty())
            || self.patience.restarting.keys().any(|&node| self.is_restarting(node))
    }

    /// Whether the ring may be about to grow by nodes that it has lost.
    pub fn expects_returns(&self) -> bool {
        self.awaits_silent_nodes() || self.gathers_returns()
    }

    /// Whether a node of a layout is waited for, or is slow and has cost its work some time.
    pub fn is_ailing(&self, node: NodeId) -> bool {
        !self.ring.contains(node) || self.health.toll(node).is_some_and(|toll| toll.lost >= AILING)
    }

    /// Whether all of these nodes may be given work.
    pub fn are_in_ring(&self, nodes: &[NodeId]) -> bool {
        nodes.iter().all(|&node| self.standing(node).rights().takes == Duty::Compute)
    }
}
