//! How much room the disks have for copies. The columns on nodes' shelves count as room, since they give way.

use std::collections::BTreeMap;

use phantom_storage::FreeSpace;

use super::node::Node;
use super::{Membership, Roster};
use crate::context::Context;
use crate::placement::DiskRoom;
use crate::tables::records::Record;

/// The room of no more nodes is added to one write.
const RECORDED_AT_ONCE: usize = 16;
/// A disk that says it has less room is not tried.
const LEAST_ROOM: u64 = 1 << 20;

impl Node {
    pub fn has_room(&self) -> bool {
        self.free_space.as_ref().is_none_or(|(_, free)| free.bytes >= LEAST_ROOM)
    }
}

impl Roster {
    /// The room on each disk, by the least that its nodes which are up last said.
    pub fn disk_room(&self) -> DiskRoom {
        let mut disks = BTreeMap::new();
        for (id, node) in self.iter().filter(|(_, node)| node.session.is_some()) {
            let Some((host, free)) = &node.free_space else { continue };
            let (nodes, bytes, shelved) =
                disks.entry((host, free.device)).or_insert((Vec::new(), u64::MAX, 0));
            nodes.push(id);
            *bytes = free.bytes.min(*bytes);
            *shelved += node.shelved_bytes;
        }
        DiskRoom::new(
            disks.into_values().map(|(nodes, bytes, shelved)| (nodes, bytes.saturating_add(shelved))),
        )
    }

    /// The room on the disks that take copies, if half of their nodes have said, and more than one of several.
    ///
    /// A disk that several nodes share counts once. So that an outage shrinks nobody's quota, a node that is down counts as
    /// it last said to any leader, or else as an average one.
    pub fn free_disk_bytes(&self) -> Option<u64> {
        let storing = self.storing();
        let nodes = storing.len();
        let heard = Vec::from_iter(storing.iter().filter_map(|node| node.free_space.as_ref()));
        // The few that have spoken may be the ones that are full.
        if heard.len() < nodes.div_ceil(2).max(nodes.clamp(1, 2)) {
            return None;
        }
        let disks = BTreeMap::from_iter(heard.iter().map(|(host, free)| ((host, free.device), free.bytes)));
        let shelved = storing.iter().map(|node| node.shelved_bytes);
        let bytes = disks.into_values().chain(shelved).fold(0, u64::saturating_add);
        Some((bytes / heard.len() as u64).saturating_mul(nodes as u64))
    }

    /// The nodes that take copies. Those that are up come last, since the last word on a shared disk counts.
    fn storing(&self) -> Vec<&Node> {
        let nodes = self.iter().map(|(_, node)| node);
        let mut storing = Vec::from_iter(nodes.filter(|node| !node.is_spot() && !node.record.draining));
        storing.sort_by_key(|node| node.session.is_some());
        storing
    }
}

impl Membership {
    /// Brings the room in the nodes' records up to date, where it is too low or much too high. That is worth no write of its own.
    pub fn record_room(&mut self, cx: &mut Context) {
        if cx.changes().is_empty() {
            return;
        }
        let outdated = self.roster.iter_mut().filter_map(|(_, node)| {
            let (host, free) = node.free_space.as_ref().filter(|_| !node.is_spot())?;
            let near = free.bytes..=free.bytes.saturating_add(free.bytes / 2);
            let is_outdated = node.record.room.as_ref().is_none_or(|(_, room)| !near.contains(&room.bytes));
            let bytes = free.bytes.saturating_add(free.bytes / 8);
            is_outdated.then(|| (&mut node.record, (host.clone(), FreeSpace { bytes, ..*free })))
        });
        for (record, room) in outdated.take(RECORDED_AT_ONCE) {
            record.room = Some(room);
            cx.write(record.put());
        }
    }
}
