//! Whether a node's listing shows all that the node has held.
//!
//! A node may start before its disk is mounted, with another `--dir`, or on an old image of its disk. Its listing then says nothing
//! of the folder that it had, which may have the last copy of anything. The stamp of a folder tells its age. One that is older
//! than the node is known to have had is a *stand-in*, and the node's record says so until everything has two copies again.

use phantom_protocol::{NodeHello, RunId};

use super::{Membership, Roster};
use crate::context::Context;
use crate::ids::NodeId;
use crate::tables::records::{Departure, NodeRecord, Record};

impl Roster {
    /// Whether a node that is joining may have held something that is not in its folder.
    pub(super) fn brings_stand_in(&self, hello: &NodeHello) -> bool {
        let may_be_needed = |record: &&NodeRecord| {
            !record.process.spot && !matches!(record.left, Some((Departure::Drained, _)))
        };
        self.record_of(&hello.process.id).filter(may_be_needed).is_some_and(|record| {
            // A node that no leader has seen go down was up for all that the earlier ones committed.
            let least_stamp = record.stamp_when_lost.or(self.inherited_work);
            hello.cluster.is_none() || (hello.leased_at.is_none() && hello.stamp < least_stamp)
        })
    }

    /// Whether another folder of this node's may have something that is needed.
    pub fn has_stand_in(&self, node: NodeId) -> bool {
        self.get(node).is_some_and(|node| node.record.has_stand_in)
    }
}

impl Membership {
    /// Takes in the latest run whose results earlier leaders have committed.
    pub fn inherit_work(&mut self, latest: Option<RunId>) {
        self.roster.inherited_work = latest;
    }

    /// Takes a node's word that a stamp is in its folder.
    pub fn note_witnessed(&mut self, node: NodeId, stamp: RunId) {
        let node = self.roster.node_mut(node);
        node.stamp = node.stamp.max(Some(stamp));
    }

    /// Writes down how old the folder is of a node whose session has ended.
    pub fn record_folder(&mut self, node: NodeId, cx: &mut Context) {
        let node = self.roster.node_mut(node);
        if !node.record.process.spot {
            node.record.stamp_when_lost = node.stamp;
            cx.write(node.record.put());
        }
    }

    pub fn has_stand_ins(&self) -> bool {
        self.roster.iter().any(|(_, node)| node.record.has_stand_in)
    }

    /// Records that nothing is needed of any folder but those that the nodes now have.
    pub fn accept_stand_ins(&mut self, cx: &mut Context) {
        for (_, node) in self.roster.iter_mut().filter(|(_, node)| node.record.has_stand_in) {
            node.record.has_stand_in = false;
            cx.write(node.record.put());
        }
    }
}
