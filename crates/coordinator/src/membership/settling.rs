//! Gathers the losses that have one cause into one *event*, and likewise the returns, so that each costs one layout.
//!
//! The nodes of a rack fall silent, are found cut off and come back over several seconds. Work that began between two of
//! those would only be stopped again. So after a loss nothing starts while the fate of a node in the ring is about to be
//! known. Further losses join the event, and do not lengthen it.

use std::time::Duration;

use super::Membership;
use super::node::Node;
use crate::ids::NodeId;

/// The most failure timeouts that an event waits for probes: one for the probe that finds a cut, one for its survey, and one to spare.
pub(super) const LONGEST_EVENT: u32 = 3;
/// Nodes that left within so many failure timeouts of each other may have left for one cause.
const LEFT_TOGETHER: u32 = 4;

#[derive(Default)]
pub(super) struct Settling {
    /// When the event began, while it lasts.
    since: Option<Duration>,
    /// Until when further returns are waited for, and when the last node to return had left.
    gathering: Option<(Duration, Duration)>,
}

impl Membership {
    /// Begins an event, unless one is under way.
    pub fn settle(&mut self) {
        self.settling.since.get_or_insert(self.now);
    }

    pub(super) fn is_settling(&self) -> bool {
        self.settling.since.is_some()
    }

    /// Ends the event once the ring is as it will stay. Says whether it has.
    pub fn review_settling(&mut self) -> bool {
        let Some(since) = self.settling.since else { return false };
        let is_overdue = |&node: &NodeId| self.detector.is_overdue(node);
        let is_open = self.now < self.paused_until
            || (self.now < since + self.failure_timeout && self.ring.nodes().iter().any(is_overdue))
            || (self.now < since + self.failure_timeout * LONGEST_EVENT && self.may_find_cut_in_ring());
        self.settling.since.take_if(|_| !is_open).is_some()
    }

    /// Notes that a node has become fit for work, or has ceased to be.
    pub(super) fn note_fitness(&mut self, id: NodeId, is_fit: bool) {
        let node = self.roster.node_mut(id);
        if !is_fit {
            node.unfit_since = Some(self.now);
        } else if let Some(left_at) = node.unfit_since.take() {
            self.settling.gathering = Some((self.now + self.failure_timeout, left_at));
        }
    }

    /// Whether a node has just returned, and some that left with it have yet to. A layout for each would be wasted.
    pub fn gathers_returns(&self) -> bool {
        let Some((until, left_at)) = self.settling.gathering else { return false };
        let left_with_it = |node: &Node| {
            node.unfit_since.is_some_and(|at| at.abs_diff(left_at) <= self.failure_timeout * LEFT_TOGETHER)
        };
        self.now < until && self.roster.iter().any(|(_, node)| left_with_it(node) && !node.record.draining)
    }
}
