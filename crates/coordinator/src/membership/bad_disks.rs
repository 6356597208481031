//! Which disks sit out together, when the same work meets one bad disk after another.
//!
//! An attempt ends at the first bad disk, and may take longer than a quarantine. So the disks would take turns, and the work
//! would use up its attempts before the ring had shrunk to the sound ones.

use std::collections::BTreeSet;

use phantom_protocol::Fault;

use super::{Membership, Standing};
use crate::ids::NodeId;

/// A disk is nearly full if enough machines to store on have this many times its room.
const AMPLE: u64 = 8;

impl Membership {
    /// Adds the disk behind a fault to those that its work has `met` since it last made progress, and keeps the others out for
    /// its next attempt. If too few machines would be left they are forgiven, since they may have recovered.
    ///
    /// The caller then quarantines that disk.
    pub fn avoid_bad_disks(&mut self, met: &mut BTreeSet<NodeId>, fault: &Fault) {
        let Fault::Disk(address, _) = fault else { return };
        let culprit = self.roster.at(address).filter(|&node| self.standing(node) != Standing::StoresOnly);
        let Some(culprit) = culprit else { return };
        // A node that work has recalled for its memory would not be recalled again.
        met.retain(|&id| self.roster.get(id).is_some_and(|node| node.recalled_for.is_empty()));
        met.insert(culprit);
        let others = self.roster.fit().filter(|(id, node)| {
            !(met.contains(id) || node.is_quarantined(self.now) || node.record.draining || node.is_spot())
        });
        let others = Vec::from_iter(others.map(|(id, _)| id));
        if self.roster.count_machines(&others) < self.copies {
            *met = BTreeSet::from([culprit]);
        }
        // Leaving out as many again finds any number of full disks in a few attempts.
        if fault.is_full_disk() && met.len() > 1 {
            met.extend(self.nearly_full(&others, met).into_iter().take(met.len()));
        }
        for &id in met.iter().filter(|&&id| id != culprit) {
            let reason = "its disk is nearly full or has lately failed, and work has met several such disks";
            self.roster.node_mut(id).keep_out(reason, self.now);
        }
    }

    /// Those of `nodes` that have far less room than the others could store in, and not much more than one that was `full`. The
    /// fullest is first.
    fn nearly_full(&self, nodes: &[NodeId], full: &BTreeSet<NodeId>) -> Vec<NodeId> {
        let with_room = |&id: &NodeId| {
            let node = self.roster.get(id).filter(|node| node.recalled_for.is_empty())?;
            Some((node.free_space.as_ref()?.1.bytes, id))
        };
        let rooms = BTreeSet::from_iter(nodes.iter().filter_map(with_room));
        let too_little = full.iter().filter_map(with_room).map(|(room, _)| room).max().unwrap_or(0);
        let is_nearly_full = |&&(room, _): &&(u64, NodeId)| {
            let roomy = rooms.iter().filter(|(other, _)| other / AMPLE > room);
            room / 2 <= too_little && self.roster.count_machines(roomy.map(|(_, id)| id)) >= self.copies
        };
        rooms.iter().take_while(is_nearly_full).map(|&(_, id)| id).collect()
    }
}
