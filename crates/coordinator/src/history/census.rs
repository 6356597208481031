//! How a restored catalogue knows that it has heard of every revocation.
//!
//! Its voters are those of its backup. If they have changed since, a token may have been revoked without any that vouch for it.
//! But half of them have consented to the first change, and so have a later [`Roll`] than the catalogue. A leader that is shown one
//! cannot tell who has voted since. If it has users' tokens or grants, it waits for as many nodes as the latest roll counts.

use std::collections::BTreeMap;

use phantom_protocol::{NodeHello, Roll, RunId};

use super::History;
use crate::tables::Root;

#[derive(Default)]
pub struct Census {
    /// How many of the catalogue's nodes could vote.
    nodes: u32,
    gives_rights: bool,
    /// The latest roll that a node has shown.
    shown: Roll,
    /// Whether that is later than the roll of a catalogue which has just been restored.
    is_outdated: bool,
    /// The nodes that have called, and that a roll may count, each with the latest drain that it knows of.
    callers: BTreeMap<String, Option<RunId>>,
}

impl Census {
    /// How many more nodes must call. One that has missed a drain may be the drained one, which no later roll counts.
    pub fn awaited(&self) -> usize {
        let needed = if self.is_outdated && self.gives_rights { self.shown.nodes() as usize } else { 0 };
        let latest_drain = self.callers.values().max();
        needed.saturating_sub(self.callers.values().filter(|&drain| Some(drain) == latest_drain).count())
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
    /// Notes how many `nodes` may vote again, and whether the catalogue has any token or grant. That counts those that are down or
    /// were given up: they may have returned since a backup, or would stand in for another.
    pub fn take_census(&mut self, nodes: usize, gives_rights: bool) {
        self.census.nodes = nodes as u32;
        self.census.gives_rights = gives_rights;
    }

    /// Counts a node that belongs to no other cluster. One with no stamp has seen nothing, and may be on no roll whatever its name.
    pub(super) fn count_caller(&mut self, hello: &NodeHello, root: &Root) {
        let node = &hello.process.id;
        if self.is_unproven() && hello.stamp.is_some() && !hello.process.spot && hello.drained_at.is_none() {
            self.census.callers.insert(node.clone(), hello.milestones.drain);
        }
        self.census.shown = self.census.shown.max(hello.milestones.roll);
        self.census.is_outdated = root.is_stamp_due() && self.census.shown > root.milestones().roll;
    }
}
