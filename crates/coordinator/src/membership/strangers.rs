//! Nodes of another cluster. One may be a stray, but where they are most of all that call, it is the catalogue that is wrong.

use std::time::Duration;

use phantom_protocol::{ClusterId, NodeHello};

use super::Membership;

/// A node that is turned away calls again within three seconds, so one that is silent for this long has been stopped.
const SILENCE: Duration = Duration::from_secs(30);

impl Membership {
    /// Counts a node's machine if the node belongs to another cluster than `id`, and says whether that is news.
    pub fn note_stranger(&mut self, hello: &NodeHello, id: ClusterId) -> bool {
        let machine = &hello.process.machine;
        // Further ones would change nothing for now, and they keep calling.
        let has_room = self.strangers.len() <= self.roster.count() || self.strangers.contains_key(machine);
        let counts = has_room && hello.cluster.is_some_and(|cluster| cluster != id);
        counts && self.strangers.insert(machine.clone(), self.now).is_none()
    }

    /// Lets a cluster that has enough machines of its own go on once the strangers have been stopped.
    pub(super) fn forget_silent_strangers(&mut self) {
        if !self.strangers.is_empty() && self.machines_where(|_| true) >= self.copies {
            self.strangers.retain(|_, called_at| self.now < *called_at + SILENCE);
        }
    }

    /// Whether some machines of another cluster have called, and this one has fewer than those or too few to store anything.
    pub fn is_outnumbered(&self) -> bool {
        !self.strangers.is_empty() && self.machines_where(|_| true) < self.strangers.len().max(self.copies)
    }
}
