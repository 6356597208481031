//! Which nodes have written down how far the catalogue has come.
//!
//! etcd can forget its last write. If no node knew of that write, a successor could not tell, and would delete what it
//! had saved. So a client is told of a write only once two machines have its [stamp](crate::tables::Root) on their disks.

use std::collections::{BTreeMap, BTreeSet};

use phantom_protocol::RunId;

use crate::ids::NodeId;
use crate::membership::Membership;

#[derive(Default)]
pub struct Witnesses {
    latest: BTreeMap<NodeId, RunId>,
    /// The nodes that have kept a client waiting. Nobody waits for them again until their disks have taken a write.
    excused: BTreeSet<NodeId>,
}

impl Witnesses {
    pub fn hear(&mut self, node: NodeId, stamp: RunId) {
        let latest = self.latest.entry(node).or_insert(stamp);
        *latest = stamp.max(*latest);
        self.excused.remove(&node);
    }

    /// Waits for a node again, since its disk has taken another write. Otherwise a write might have no witness though it has a keeper.
    pub fn expect(&mut self, node: NodeId) {
        self.excused.remove(&node);
    }

    /// A node that joins may have another disk than before.
    pub fn forget(&mut self, node: NodeId) {
        self.latest.remove(&node);
        self.excused.remove(&node);
    }

    /// Whether enough machines have this stamp, or else all from which it can be expected.
    pub fn have(&self, stamp: RunId, members: &Membership) -> bool {
        let mut machines = BTreeSet::new();
        let mut is_awaited = false;
        for node in members.roster().up() {
            if self.latest.get(&node) >= Some(&stamp) {
                machines.insert(&members.roster().process(node).machine);
                if machines.len() >= members.copies() {
                    return true;
                }
            } else {
                is_awaited |= !self.excused.contains(&node);
            }
        }
        !is_awaited
    }

    /// Stops waiting for the nodes that lack this stamp.
    pub fn excuse(&mut self, stamp: RunId, members: &Membership) {
        self.excused.extend(members.roster().up().filter(|node| self.latest.get(node) < Some(&stamp)));
    }
}
