//! Whether a node's listing shows all that the node has held.
//!
//! A node may start before its disk is mounted, with another `--dir`, or on an old image of its disk. Its listing then says nothing
//! of the folder that it had, which may have the last copy of anything. The stamp of a folder tells its age. One that is older
//! than the node is known to have had is a *stand-in*, and the node's record says so until everything has two copies again.

use phantom_protocol::{NodeHello, RunId};

use super::node::Node;
use super::{Membership, Roster};
use crate::context::Context;
use crate::ids::NodeId;
use crate::tables::Root;
use crate::tables::records::{Departure, NodeRecord, Record};

impl Roster {
    /// Whether a node that is joining may have held something that is not in its folder.
    pub(super) fn brings_stand_in(&self, hello: &NodeHello, root: &Root) -> bool {
        let may_be_needed = |record: &&NodeRecord| {
            !record.process.spot && !matches!(record.left, Some((Departure::Drained, _)))
        };
        self.record_of(&hello.process.id).filter(may_be_needed).is_some_and(|record| {
            // Its record would have a stamp if anything had ended while it was away.
            let least_stamp = record.stamp_when_lost.or(root.stamps().last_end);
            hello.cluster.is_none() || (hello.leased_at.is_none() && hello.stamp < least_stamp)
        })
    }

    /// Whether another folder of this node's may have something that is needed.
    pub fn has_stand_in(&self, node: NodeId) -> bool {
        self.get(node).is_some_and(|node| node.record.has_stand_in)
    }

    /// Whether this leader does not know what such a folder has, either.
    pub fn has_unseen_folder(&self, node: NodeId) -> bool {
        self.get(node).is_some_and(|node| node.record.has_stand_in && !node.is_former_folder_seen)
    }
}

impl Membership {
    /// Writes down how old the folders are of the nodes that went down unseen, before work ends without them. They were up for the `last_end`.
    pub fn record_unheard_folders(&mut self, last_end: Option<RunId>, cx: &mut Context) {
        for (_, node) in self.roster.iter_mut() {
            if node.session.is_none() && node.record.stamp_when_lost.is_none() && !node.record.process.spot {
                node.record.stamp_when_lost = last_end.or(Some(RunId(0)));
                cx.write(node.record.put());
            }
        }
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

    /// Records that nothing is needed of any folder but those that the nodes now have. Unless the catalogue
    /// `lists_everything`, that is known only of a folder that has been seen.
    pub fn accept_stand_ins(&mut self, lists_everything: bool, cx: &mut Context) {
        let is_known = |node: &Node| lists_everything || node.is_former_folder_seen;
        for (_, node) in self.roster.iter_mut().filter(|(_, node)| node.record.has_stand_in && is_known(node))
        {
            node.record.has_stand_in = false;
            cx.write(node.record.put());
        }
    }
}
