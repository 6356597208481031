//! How much room the disks have for copies.

use std::collections::BTreeMap;

use super::Roster;

impl Roster {
    /// The room on the disks that take copies, if half of their nodes have said, and more than one of several.
    ///
    /// A disk that several nodes share counts once. So that an outage shrinks nobody's quota, a node that is down counts as
    /// it last said, or else as an average one. No rack or machine counts for more than the others can hold the second copy of.
    pub fn free_disk_bytes(&self) -> Option<u64> {
        let storing =
            self.iter().map(|(_, node)| node).filter(|node| !node.is_spot() && !node.record.draining);
        let nodes = storing.clone().count();
        let heard =
            Vec::from_iter(storing.filter_map(|node| Some((&node.process, node.free_space.as_ref()?))));
        // The few that have spoken may be the ones that are full.
        if heard.len() < nodes.div_ceil(2).max(nodes.clamp(1, 2)) {
            return None;
        }
        let mut sharers = BTreeMap::<_, u64>::new();
        heard.iter().for_each(|(_, (host, free))| *sharers.entry((host, free.device)).or_default() += 1);
        let has_racks = heard.iter().any(|(process, _)| process.rack != heard[0].0.rack);
        let mut domains = BTreeMap::<_, u128>::new();
        for (process, (host, free)) in &heard {
            let domain = process.rack.as_ref().filter(|_| has_racks).ok_or(&process.machine);
            *domains.entry(domain).or_default() += u128::from(free.bytes / sharers[&(host, free.device)]);
        }
        let total = domains.values().sum::<u128>() * nodes as u128 / heard.len() as u128;
        let largest = domains.values().max().filter(|_| domains.len() > 1).unwrap_or(&0);
        Some(total.min(2 * (total - largest)).try_into().unwrap_or(u64::MAX))
    }
}
