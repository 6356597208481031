//! Nodes whose disks hang. Such a node can neither store nor deliver, so it counts as failed, whatever its heartbeats say.

use phantom_protocol::{DiskState, NodeHello};
use tracing::warn;

use super::Membership;
use crate::ids::NodeId;

/// What `status` says of such a node, and what the node is told when it asks to join.
pub(super) const DISK_HANGS: &str = "its disk has stopped answering";

impl Membership {
    /// Takes a node's word on its disk, and says whether the node has failed. It has not while the disks of most
    /// machines stall: they then share a cause, and to leave them all out would only make everything look lost.
    pub fn note_disk_state(&mut self, id: NodeId, state: DiskState) -> bool {
        self.roster.node_mut(id).disk = state;
        if state != DiskState::Hung {
            return false;
        }
        let machines_with = |least: DiskState| {
            let nodes = self.roster.iter().filter(|(_, node)| node.session.is_some() && node.disk >= least);
            self.roster.count_machines(&Vec::from_iter(nodes.map(|(id, _)| id)))
        };
        let has_failed = 2 * machines_with(DiskState::Stalling) <= machines_with(DiskState::Answering);
        if has_failed {
            warn!(node = self.roster.process(id).id, "a node's disk hangs");
        }
        has_failed
    }

    /// Remembers why a node stays away, in case it was an earlier leader that ended its session.
    pub fn note_refusal(&mut self, hello: &NodeHello) {
        if let Some(id) = self.roster.named(&hello.process.id).filter(|_| hello.is_disk_hung) {
            self.roster.node_mut(id).disk = DiskState::Hung;
        }
    }
}
