//! How a restored catalogue knows that it has heard of every revocation.
//!
//! Its voters are those of its backup. If they have changed since, a token may have been revoked without any that vouch for it.
//! But half of them have consented to the first change, and so have a later [`Roll`] than the catalogue. A leader that is shown one
//! cannot tell who has voted since. If it has users' tokens, it waits for as many nodes as the latest roll counts.

use std::collections::BTreeSet;

use phantom_protocol::{NodeHello, Roll};

use super::History;
use crate::tables::Root;

#[derive(Default)]
pub struct Census {
    /// How many of the catalogue's nodes could vote.
    nodes: u32,
    has_tokens: bool,
    /// The latest roll that a node has shown.
    shown: Roll,
    /// Whether that is later than the roll of a catalogue which has just been restored.
    is_outdated: bool,
    /// The nodes that have called, and that a roll may count.
    callers: BTreeSet<String>,
}

impl Census {
    /// How many more nodes must call.
    pub fn awaited(&self) -> usize {
        let needed = if self.is_outdated && self.has_tokens { self.shown.nodes() as usize } else { 0 };
        needed.saturating_sub(self.callers.len())
    }

    /// Gives the catalogue a later roll than any that is known.
    pub fn call_roll(&self, root: &mut Root) {
        root.note_roll(root.milestones().roll.max(self.shown).next(self.nodes));
    }

    /// Does so unless the one that it has will do.
    pub fn review(&self, root: &mut Root) {
        let roll = root.milestones().roll;
        if roll < self.shown || roll.nodes() != self.nodes {
            self.call_roll(root);
        }
    }
}

impl History {
    /// Notes how many `nodes` could vote, up or down, and whether any user has a token. Those that were `given_up` stay on the
    /// roll, or one that returned would stand in for another. A catalogue that knows of it does not wait for them.
    pub fn take_census(&mut self, nodes: usize, given_up: Vec<String>, has_tokens: bool) {
        self.census.nodes = (nodes + given_up.len()) as u32;
        if self.is_unproven() {
            self.census.callers.extend(given_up);
        }
        self.census.has_tokens = has_tokens;
    }

    /// Counts a node that belongs to no other cluster. A voter that has lost its disk has no more to tell, but a new node is on no roll.
    pub(super) fn count_caller(&mut self, hello: &NodeHello, root: &Root) {
        let node = &hello.process.id;
        let is_new = hello.cluster.is_none() && self.quorum.sets().iter().all(|set| set.get(node).is_none());
        if self.is_unproven() && !is_new && !hello.process.spot && hello.drained_at.is_none() {
            self.census.callers.insert(node.clone());
        }
        self.census.shown = self.census.shown.max(hello.milestones.roll);
        self.census.is_outdated = root.is_stamp_due() && self.census.shown > root.milestones().roll;
    }
}
