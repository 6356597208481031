//! What the disks can still take, while copies are being placed.

use std::collections::BTreeMap;

use super::Ring;
use crate::ids::NodeId;

/// The bytes that each disk has free, less those of the copies that its nodes have been given. A node that has not said has room.
#[derive(Default)]
pub struct DiskRoom {
    /// An index into `free`.
    disk_of: BTreeMap<NodeId, usize>,
    free: Vec<u64>,
}

impl DiskRoom {
    /// Takes each disk's nodes and free bytes. A quarter of those is left for results and checkpoints, whose sizes are not known.
    pub fn new(disks: impl IntoIterator<Item = (Vec<NodeId>, u64)>) -> Self {
        let mut room = Self::default();
        for (disk, (nodes, bytes)) in disks.into_iter().enumerate() {
            room.disk_of.extend(nodes.into_iter().map(|node| (node, disk)));
            room.free.push(bytes - bytes / 4);
        }
        room
    }

    pub(super) fn fits(&self, node: NodeId, bytes: u64) -> bool {
        self.disk_of.get(&node).is_none_or(|&disk| bytes <= self.free[disk])
    }

    pub(super) fn take(&mut self, node: NodeId, bytes: u64) {
        if let Some(&disk) = self.disk_of.get(&node) {
            self.free[disk] = self.free[disk].saturating_sub(bytes);
        }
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
