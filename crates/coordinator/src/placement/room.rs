//! What the disks can still take, while copies are being placed.

use std::collections::BTreeMap;

use super::Ring;
use crate::ids::NodeId;

/// The bytes that each node's disk has free, less those of the copies that it has been given. One that has not said has room.
#[derive(Default)]
pub struct DiskRoom(BTreeMap<NodeId, u64>);

impl DiskRoom {
    /// A quarter of what is free is left for results and checkpoints, whose sizes are not known.
    pub fn new(free: impl IntoIterator<Item = (NodeId, u64)>) -> Self {
        Self(free.into_iter().map(|(node, bytes)| (node, bytes - bytes / 4)).collect())
    }

    pub(super) fn fits(&self, node: NodeId, bytes: u64) -> bool {
        self.0.get(&node).is_none_or(|&free| bytes <= free)
    }

    pub(super) fn take(&mut self, node: NodeId, bytes: u64) {
        self.0.entry(node).and_modify(|free| *free = free.saturating_sub(bytes));
    }

    /// Where a copy may go whose `other` is at this position: on the `preferred` positions that have room, or else on any
    /// that has and is apart from the other. If none has, the preferred ones must try.
    pub(super) fn narrow(
        &self,
        ring: &Ring,
        other: Option<usize>,
        preferred: Vec<usize>,
        bytes: u64,
    ) -> Vec<usize> {
        let fits = |&position: &usize| self.fits(ring.nodes[position], bytes);
        let mut roomy = Vec::from_iter(preferred.iter().copied().filter(fits));
        if roomy.is_empty() {
            let is_apart = |&it: &usize| {
                other.is_none_or(|other| ring.are_apart(ring.machine_of[other], ring.machine_of[it]))
            };
            roomy.extend((0..ring.ordinary_nodes().len()).filter(is_apart).filter(fits));
        }
        if roomy.is_empty() { preferred } else { roomy }
    }
}
