//! Which nodes are involved when the same work is interrupted again and again.
//!
//! Heartbeats and probes can be sound while the work never gets through, and other work may commit all the while. So
//! setbacks are counted for each piece of work, and only its own progress forgives them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use phantom_protocol::RunId;

use super::{Attempt, Runs, Work};
use crate::ids::NodeId;

/// Some work is given up after so many faults of the network that no verdict on a node explains. That takes six minutes at least.
const NETWORK_FAULT_LIMIT: u32 = 32;
/// So many are tried again at once, which is enough to find a node that is to blame.
const QUICK_TRIES: u32 = 3;
/// Later tries are so far apart, doubling each time.
const SHORTEST_GAP: Duration = Duration::from_millis(200);
const LONGEST_GAP: Duration = Duration::from_secs(16);
/// Work that has stalled so often, each time for twice as long, is given up.
const STALL_LIMIT: u32 = 5;

/// What has interrupted one piece of work since it last made progress.
#[derive(Default)]
pub(super) struct Setbacks {
    /// How often the first node has lost the second, while both stayed up.
    links: BTreeMap<(NodeId, NodeId), u32>,
    /// How many faults of the network it has met that no verdict explains.
    unexplained: u32,
    /// Until when it is not tried again for those, and why.
    rest: Option<(Duration, String)>,
    /// How often each node has failed under it.
    failures: BTreeMap<NodeId, u32>,
    /// How often each node that only stores has failed to take a copy.
    refusals: BTreeMap<NodeId, u32>,
    /// When it first had something stored, and ready to be committed.
    ready_at: Option<Duration>,
    /// The nodes whose disks its next attempt is to do without.
    bad_disks: BTreeSet<NodeId>,
    stalls: u32,
}

impl Runs {
    /// Counts a fault of the network between two nodes, which may be the same. Returns the one of them that has been
    /// involved in more of the work's setbacks, and in how many.
    pub fn count_link_fault(&mut self, work: &Work, reporter: NodeId, peer: NodeId) -> (NodeId, u32) {
        let links = &mut self.setbacks.entry(work.clone()).or_default().links;
        *links.entry((reporter, peer)).or_default() += 1;
        let involvement = |node: NodeId| {
            let its_own = links.iter().filter(|&(&(from, to), _)| from == node || to == node);
            (node, its_own.map(|(_, count)| count).sum())
        };
        std::cmp::max_by_key(involvement(reporter), involvement(peer), |&(_, count)| count)
    }

    /// Counts an attempt's fault of the network against its work, whose tries are then further apart. Says whether to give it up.
    pub(super) fn count_network_fault(&mut self, run: RunId, reason: &str, now: Duration) -> bool {
        let attempt = &self.attempts[&run];
        let Setbacks { unexplained, rest, .. } = self.setbacks.entry(attempt.work.clone()).or_default();
        *unexplained += 1;
        // A pass that is rerouted tries again within one attempt.
        let tried_at = rest.as_ref().map_or(attempt.started_at, |&(until, _)| until.max(attempt.started_at));
        *rest = unexplained.checked_sub(QUICK_TRIES + 1).map(|doublings| {
            let gap = SHORTEST_GAP.saturating_mul(2u32.saturating_pow(doublings)).min(LONGEST_GAP);
            let why = format!(
                "it has met {unexplained} faults of the network, and will be tried again: {reason:.200}"
            );
            (now.max(tried_at + gap), why)
        });
        *unexplained >= NETWORK_FAULT_LIMIT
    }

    /// Why some work is not to be tried again yet, if that is so.
    pub fn rest_of(&self, work: &Work, now: Duration) -> Option<&str> {
        let (until, reason) = self.setbacks.get(work)?.rest.as_ref()?;
        (now < *until).then_some(reason)
    }

    /// Forgives all faults of the network, since a node has failed or a link has changed.
    pub fn explain_network_faults(&mut self) {
        for setbacks in self.setbacks.values_mut() {
            setbacks.unexplained = 0;
            setbacks.rest = None;
        }
    }

    /// Counts a node's failure to take a copy against the work that stores there and `is_set_back`. Says whether there is any.
    pub fn count_refusal(&mut self, node: NodeId, is_set_back: impl Fn(&Attempt) -> bool) -> bool {
        let attempts = self.attempts().filter(|it| is_set_back(it) && it.nodes().contains(&node));
        let set_back = BTreeSet::from_iter(attempts.map(|attempt| attempt.work.clone()));
        for work in &set_back {
            *self.setbacks.entry(work.clone()).or_default().refusals.entry(node).or_default() += 1;
        }
        !set_back.is_empty()
    }

    /// The most times that a node has refused any one piece of work.
    pub fn refusals_by(&self, node: NodeId) -> u32 {
        self.setbacks.values().filter_map(|it| it.refusals.get(&node)).copied().max().unwrap_or(0)
    }

    /// Notes that some work is ready to commit, and returns when it first was so.
    pub fn note_ready(&mut self, work: &Work, now: Duration) -> Duration {
        *self.setbacks.entry(work.clone()).or_default().ready_at.get_or_insert(now)
    }

    /// Whether some attempt is storing elsewhere after this node has set it back, and is not itself waiting to try the node.
    pub fn rely_on_rest_of(&self, node: NodeId, refused_at: Duration) -> bool {
        self.attempts().filter(|attempt| attempt.loses_by_new_replicas()).any(|attempt| {
            self.setbacks.get(&attempt.work).is_some_and(|it| {
                it.refusals.contains_key(&node) && it.ready_at.is_none_or(|ready_at| ready_at <= refused_at)
            })
        })
    }

    /// Says whether to give the work up.
    pub(super) fn count_stall(&mut self, work: Work) -> bool {
        let stalls = &mut self.setbacks.entry(work).or_default().stalls;
        *stalls = STALL_LIMIT.min(*stalls + 1);
        *stalls == STALL_LIMIT
    }

    pub fn stalls_of(&self, work: &Work) -> u32 {
        self.setbacks.get(work).map_or(0, |it| it.stalls)
    }

    /// The nodes whose disks the next attempt at some work is to do without.
    pub fn bad_disks_mut(&mut self, work: &Work) -> &mut BTreeSet<NodeId> {
        &mut self.setbacks.entry(work.clone()).or_default().bad_disks
    }

    /// Counts a node's failure against all work that it interrupts, or that its peers have given up for it already.
    /// Returns the most times that it has interrupted any one of those.
    pub fn count_failure(&mut self, node: NodeId) -> u32 {
        let running = self.attempts.values().filter(|attempt| attempt.group.overlaps(&[node]));
        let mut interrupted: BTreeSet<_> = running.map(|attempt| attempt.work.clone()).collect();
        for (work, Setbacks { links, .. }) in &mut self.setbacks {
            // Its failure explains these, so they say nothing of the other end.
            if links.extract_if(.., |&(from, to), _| from == node || to == node).count() > 0 {
                interrupted.insert(work.clone());
            }
        }
        let count = |work| {
            let failures = self.setbacks.entry(work).or_default().failures.entry(node).or_default();
            *failures += 1;
            *failures
        };
        let most = interrupted.into_iter().map(count).max();
        if most.is_some() {
            self.explain_network_faults();
        }
        most.unwrap_or(0)
    }
}
