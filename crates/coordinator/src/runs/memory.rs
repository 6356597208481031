//! How much of each node's memory has been promised to layouts and attempts.
//!
//! A piece of work is promised the same amount on every member of its group: what the fullest member needs.

use std::collections::BTreeMap;

use phantom_protocol::memory::{Shares, mebibytes};

use super::group::Group;
use crate::ids::NodeId;
use crate::membership::Roster;

/// The scheduler clones a ledger to see what would be free without some of the work.
#[derive(Clone, Default)]
pub struct Ledger {
    promised: BTreeMap<NodeId, u64>,
}

impl Ledger {
    pub fn promise(&mut self, group: &Group, bytes: u64) {
        for &node in group.nodes() {
            *self.promised.entry(node).or_default() += bytes;
        }
    }

    pub fn release(&mut self, group: &Group, bytes: u64) {
        for node in group.nodes() {
            *self.promised.get_mut(node).expect("it was promised") -= bytes;
        }
    }

    /// How many bytes every one of these nodes has free.
    pub fn free(&self, nodes: &[NodeId], roster: &Roster) -> u64 {
        let free = |&node: &NodeId| {
            let promised = self.promised.get(&node).copied().unwrap_or(0);
            budget(&[node], roster).saturating_sub(promised)
        };
        nodes.iter().map(free).min().unwrap_or(0)
    }
}

/// The smallest `--memory` among these nodes, if any has one.
pub fn limit(nodes: &[NodeId], roster: &Roster) -> Option<u64> {
    nodes.iter().filter_map(|&node| roster.memory_limit(node)).min()
}

/// How many bytes every one of these nodes has for layouts and attempts, when it is idle.
pub fn budget(nodes: &[NodeId], roster: &Roster) -> u64 {
    Shares::of(limit(nodes, roster)).work
}

/// Tells a user by how much `bytes` on each of these nodes are too many.
pub fn shortfall(bytes: u64, nodes: &[NodeId], roster: &Roster) -> String {
    format!(
        "it needs {} of memory on each of {} nodes, and the limit is {}; raise --memory or add nodes",
        mebibytes(Shares::limit_for(bytes)),
        nodes.len(),
        mebibytes(limit(nodes, roster).unwrap_or_default())
    )
}
