//! The machines that one load cannot read on, or one export cannot write on.
//!
//! Each load and export finds these out for itself. So a bucket or a mount that one user names costs no other work a
//! machine, and one that is back is used again by the next.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::ids::NodeId;
use crate::membership::Membership;

/// An attempt often finds only one such machine. Those that find another are not counted until they have taken so long.
pub const QUICK_SEARCH: Duration = Duration::from_secs(30);

#[derive(Clone, Default, PartialEq, Eq)]
pub struct CutOff {
    machines: BTreeSet<String>,
}

impl CutOff {
    /// These, and the machines of some more `nodes`.
    pub fn with(&self, nodes: &[NodeId], members: &Membership) -> Self {
        let more = nodes.iter().map(|&node| &members.roster().process(node).machine);
        Self { machines: self.machines.iter().chain(more).cloned().collect() }
    }

    pub fn add(&mut self, node: NodeId, members: &Membership) {
        self.machines.insert(members.roster().process(node).machine.clone());
    }

    /// The names of the machines.
    pub fn machines(&self) -> impl Iterator<Item = &str> {
        self.machines.iter().map(String::as_str)
    }

    /// Whether they are most of the machines of these `nodes`. It is then the store that is at fault.
    pub fn is_most_of(&self, nodes: &[NodeId], members: &Membership) -> bool {
        let roster = members.roster();
        let cut_off = nodes.iter().filter(|&&node| self.contains(node, members));
        2 * roster.count_machines(cut_off) > roster.count_machines(nodes)
    }

    /// Those of `nodes` that are to use the store: the other machines', or all if [most](Self::is_most_of) are cut off.
    pub fn usable(&self, nodes: &[NodeId], members: &Membership) -> Vec<NodeId> {
        let is_store_at_fault = self.is_most_of(nodes, members);
        nodes.iter().copied().filter(|&node| is_store_at_fault || !self.contains(node, members)).collect()
    }

    pub fn contains(&self, node: NodeId, members: &Membership) -> bool {
        self.machines.contains(&members.roster().process(node).machine)
    }
}
