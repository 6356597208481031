//! Nodes of another cluster. One may be a stray, but where they are most of all that call, it is the catalogue that is wrong.

use phantom_protocol::{ClusterId, NodeHello};

use super::Membership;

impl Membership {
    /// Counts a node's machine if the node belongs to another cluster than `id`.
    pub fn note_stranger(&mut self, hello: &NodeHello, id: ClusterId) {
        // Further ones would change nothing for now, and they keep calling.
        let has_room = self.strangers.len() <= self.roster.count();
        if has_room && hello.cluster.is_some_and(|cluster| cluster != id) {
            self.strangers.insert(hello.process.machine.clone());
        }
    }

    /// Whether some machines of another cluster have called, and this one has fewer than those or too few to store anything.
    pub fn is_outnumbered(&self) -> bool {
        !self.strangers.is_empty() && self.machines_where(|_| true) < self.strangers.len().max(self.copies)
    }
}
