//! Which nodes keep each shard, and which node computes on it.
//!
//! A shard's *replicas* are the nodes that should keep its copies, and with them the shard's part of every
//! checkpoint and output. An *assignment* gives each shard a node to compute on it, which is one of its replicas
//! whenever balance allows. Both are pure functions of who is up and who holds what, so the catalogue stores neither.

mod assignment;
mod replicas;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;

pub use assignment::{assign, assign_in_runs};
pub use replicas::replicas;

use crate::ids::NodeId;

/// For each shard, some nodes.
pub type ByShard = Vec<Vec<NodeId>>;

/// How many places along the ring, each way, a machine's partners reach.
const REACH: usize = 2;

/// A large ring leaves room for the loss of one node in this many.
const NODES_PER_SPARE: usize = 64;

/// How many shards a snapshot gets: enough for a dead node's to be dealt out evenly, and few enough that
/// the blocks between them stay large.
///
/// If every node had the same number, any loss would give some node one more, and all would wait for it. So a large
/// ring gets the shards of a slightly smaller one. A few nodes then have one fewer than the rest, and take up the loss.
pub fn shard_count(ring: &Ring) -> usize {
    let nodes = ring.nodes.len();
    let each = 32usize.div_ceil(nodes).max(if nodes < 256 { 8 } else { 4 });
    let machine = ring.machines.iter().map(Range::len).max().unwrap_or(1);
    let excess = |shards: usize, lost: usize| {
        let survivors = (nodes - lost).max(1);
        (shards.div_ceil(survivors) * survivors) as f64 / shards as f64 - 1.0
    };
    // The whole ring is the usual case, so its imbalance counts double.
    let cost = |&shards: &usize| 2.0 * excess(shards, 0) + excess(shards, 1).max(excess(shards, machine));
    let few = nodes.div_ceil(NODES_PER_SPARE);
    let spares = [0, few, few.max(machine)].into_iter().filter(|&spares| spares * 16 <= nodes);
    let counts = spares.map(|spares| (nodes - spares) * each);
    counts.min_by(|a, b| cost(a).total_cmp(&cost(b))).expect("there may always be no spares")
}

/// The nodes that can take work, with their machines in a circle by name. A machine shares copies only with
/// its neighbours, so that most pairs of machines can fail together and lose nothing.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Ring {
    /// A node's index here is its *position*. The positions of one machine are consecutive.
    nodes: Vec<NodeId>,
    positions: BTreeMap<NodeId, usize>,
    machine_of: Vec<usize>,
    machines: Vec<Range<usize>>,
}

impl Ring {
    /// Arranges nodes, each given with its machine's name and its own.
    pub fn new<'a>(nodes: impl IntoIterator<Item = (&'a str, &'a str, NodeId)>) -> Self {
        let mut nodes: Vec<_> = nodes.into_iter().collect();
        nodes.sort_by_key(|&(machine, name, _)| (machine.len(), machine, name.len(), name));
        let mut ring = Self::default();
        for machine in nodes.chunk_by(|a, b| a.0 == b.0) {
            let first = ring.nodes.len();
            for &(_, _, node) in machine {
                ring.positions.insert(node, ring.nodes.len());
                ring.nodes.push(node);
                ring.machine_of.push(ring.machines.len());
            }
            ring.machines.push(first..ring.nodes.len());
        }
        ring
    }

    /// The nodes, machine by machine.
    pub fn nodes(&self) -> &[NodeId] {
        &self.nodes
    }

    /// Whether a node is in the ring.
    pub fn contains(&self, node: NodeId) -> bool {
        self.positions.contains_key(&node)
    }

    /// How many machines they are on.
    pub fn machines(&self) -> usize {
        self.machines.len()
    }

    /// The positions of those of `nodes` that have one.
    fn positions_of(&self, nodes: &[NodeId]) -> Vec<usize> {
        nodes.iter().filter_map(|node| self.positions.get(node).copied()).collect()
    }

    /// The positions that may keep the other copy of a shard that is kept at `position`, those ahead of it first.
    fn partners(&self, position: usize) -> impl Iterator<Item = usize> {
        let count = self.machines();
        let ahead = REACH.min(count - 1);
        let behind = REACH.min(count - 1 - ahead);
        let steps = (1..=ahead).chain(count - behind..count);
        steps.flat_map(move |step| self.machines[(self.machine_of[position] + step) % count].clone())
    }

    fn are_partners(&self, a: usize, b: usize) -> bool {
        let apart = self.machine_of[a].abs_diff(self.machine_of[b]);
        (1..=REACH).contains(&apart.min(self.machines() - apart))
    }
}
