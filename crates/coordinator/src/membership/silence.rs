//! Which silent nodes the others may work on without, before those count as failed.

use std::collections::BTreeSet;
use std::time::Duration;

use tracing::info;

use super::Membership;
use crate::ids::NodeId;

impl Membership {
    /// The nodes of the ring that are silent, and the longest of their silences. They must be whole machines that fail together:
    /// one machine, those of one rack, or spot machines. The others then have a copy of everything.
    pub fn silent_machines(&self) -> Option<(Vec<NodeId>, Duration)> {
        let overdue = self.detector.overdue_nodes(self.now).filter(|&node| self.ring.contains(node));
        let silent = Vec::from_iter(overdue.filter(|_| self.bypassed.is_empty()));
        let first = silent.iter().copied().max_by_key(|&node| self.detector.silence_of(node))?;
        let has_one_cause = silent.iter().all(|&node| self.fail_together(first, node));

        // Machines that stop together become overdue one by one, and work that began without only some would stall again.
        let is_undecided =
            |node| self.ring.contains(node) && !silent.contains(&node) && self.fail_together(first, node);
        let last = silent.iter().copied().min_by_key(|&node| self.detector.silence_of(node))?;
        let is_complete = !self.detector.unheard_with(last).any(is_undecided);

        let machine = |node: &NodeId| &self.roster.process(*node).machine;
        let machines = BTreeSet::from_iter(silent.iter().map(machine));
        let others = self.ring.nodes().iter().filter(|node| !silent.contains(node));
        let are_whole = others.clone().all(|node| !machines.contains(machine(node)));
        // A silent rack still counts as up, so nothing may be stored in the only other one alone.
        let can_store = self.roster.count_machines(others.clone()) >= self.copies
            && self.roster.count_racks(others) >= self.copies.min(self.ring.racks());
        (has_one_cause && is_complete && are_whole && can_store)
            .then(|| (silent, self.detector.silence_of(first)))
    }

    /// Keeps such nodes out of the ring until they speak or fail, once no run relies on them. The epoch goes on.
    pub fn bypass(&mut self, nodes: Vec<NodeId>) {
        let machine = nodes.first().map(|&node| self.roster.process(node).machine.as_str());
        info!(machine, "working on without a silent machine");
        self.release(&nodes);
        self.bypassed.extend(nodes);
        self.has_news = true;
    }

    fn fail_together(&self, one: NodeId, other: NodeId) -> bool {
        let [one, other] = [one, other].map(|node| self.roster.process(node));
        one.machine == other.machine
            || (one.spot && other.spot)
            || (one.rack.is_some() && one.rack == other.rack)
    }
}
