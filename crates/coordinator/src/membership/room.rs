//! How much room the disks have for copies.

use std::collections::BTreeMap;

use super::Roster;

impl Roster {
    /// The room on the disks that take copies, if half of their nodes have said, and more than one of several.
    ///
    /// A disk that several nodes share counts once. So that an outage shrinks nobody's quota, a node that is down counts as
    /// it last said, or else as an average one.
    pub fn free_disk_bytes(&self) -> Option<u64> {
        let storing =
            self.iter().map(|(_, node)| node).filter(|node| !node.is_spot() && !node.record.draining);
        let nodes = storing.clone().count();
        let heard = Vec::from_iter(storing.filter_map(|node| node.free_space.as_ref()));
        // The few that have spoken may be the ones that are full.
        if heard.len() < nodes.div_ceil(2).max(nodes.clamp(1, 2)) {
            return None;
        }
        let disks = BTreeMap::from_iter(heard.iter().map(|(host, free)| ((host, free.device), free.bytes)));
        let bytes = disks.into_values().fold(0, u64::saturating_add);
        Some((bytes / heard.len() as u64).saturating_mul(nodes as u64))
    }
}
