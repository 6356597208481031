//! Nodes whose disks hang. Such a node can neither store nor be relied on to deliver, so it counts as failed, whatever its
//! heartbeats say.
//!
//! While the disks of most machines stall it keeps its session instead, and *sits out*. Its copies then count for nothing,
//! and work waits for them. But they are not lost, and clients and repair try to read those that are the last.

use phantom_protocol::{DiskState, NodeHello};
use tracing::warn;

use super::Membership;
use super::node::Node;
use crate::ids::NodeId;

impl Membership {
    /// Takes a node's word on its disk, and says whether the node has failed. It has not while the disks of most
    /// machines stall: they then share a cause, and to leave them all out would only make everything look lost.
    pub fn note_disk_state(&mut self, id: NodeId, state: DiskState) -> bool {
        let earlier = std::mem::replace(&mut self.roster.node_mut(id).disk, state);
        self.has_news |= (earlier == DiskState::Hung) != (state == DiskState::Hung);
        if state != DiskState::Hung {
            return false;
        }
        let has_failed = !self.do_most_disks_stall_with(id);
        if has_failed {
            warn!(node = self.roster.process(id).id, "a node's disk hangs");
        }
        has_failed
    }

    /// Whether a node that calls with a disk that hangs may join all the same, as it could have stayed.
    pub(super) fn may_sit_out(&self, hello: &NodeHello) -> bool {
        let known = self.roster.named(&hello.process.id);
        self.is_assembled && known.is_some_and(|id| self.do_most_disks_stall_with(id))
    }

    /// Whether the disks of most machines that are up or calling stall, given that this node's does.
    fn do_most_disks_stall_with(&self, hung: NodeId) -> bool {
        let machines_with = |least: DiskState| {
            let nodes = self.roster.iter().filter(|&(id, node)| {
                id == hung || self.calls_while_hung(node) || (node.session.is_some() && node.disk >= least)
            });
            self.roster.count_machines(&Vec::from_iter(nodes.map(|(id, _)| id)))
        };
        2 * machines_with(DiskState::Stalling) > machines_with(DiskState::Answering)
    }

    /// Whether a node is down, and has lately been turned away for its disk.
    pub(super) fn calls_while_hung(&self, node: &Node) -> bool {
        node.session.is_none() && node.hung_call_at.is_some_and(|at| self.now < at + self.patience())
    }

    /// Whether some node keeps its session although its disk hangs.
    pub fn keeps_hung_disks(&self) -> bool {
        self.roster.up().any(|node| self.roster.is_hung(node))
    }

    /// Remembers why a node stays away, in case it was an earlier leader that ended its session.
    pub fn note_refusal(&mut self, hello: &NodeHello) {
        if let Some(id) = self.roster.named(&hello.process.id).filter(|_| hello.is_disk_hung) {
            let node = self.roster.node_mut(id);
            node.hung_call_at = Some(self.now);
            // One that has a session is somebody else of the same name, or will be heard in it.
            if node.session.is_none() {
                node.disk = DiskState::Hung;
            }
        }
    }
}
