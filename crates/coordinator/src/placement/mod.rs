//! Which nodes keep each shard, and which node computes on it.
//!
//! A shard's *replicas* are the nodes that should keep its copies, and with them the shard's part of every
//! checkpoint and output. An *assignment* gives each shard a node to compute on it, which is one of its replicas
//! whenever balance allows. Both are pure functions of who is up, who holds what and who has room, so the catalogue stores neither.

mod assignment;
mod partners;
mod replicas;
mod ring;
mod room;
mod splits;
#[cfg(test)]
mod tests;

pub use assignment::{assign, assign_in_runs};
pub use replicas::{replicas, replicas_after, replicas_within};
pub use ring::Ring;
pub use room::DiskRoom;
pub use splits::{Split, split_replicas};

use crate::ids::NodeId;

/// For each shard, some nodes.
pub type ByShard = Vec<Vec<NodeId>>;

/// A large ring leaves room for the loss of one node in this many.
const NODES_PER_SPARE: usize = 64;

/// A smaller ring has no spare.
const FEWEST_WITH_A_SPARE: usize = 16;

/// How many of so many nodes compute on so many shards. All wait for the fullest, so a large ring uses no more than it takes to
/// relieve that one. The others are *spares*, which keep copies and take the seat of a node that is lost.
pub fn seats(shards: usize, nodes: usize) -> usize {
    if nodes < FEWEST_WITH_A_SPARE {
        nodes.min(shards)
    } else {
        shards.div_ceil(shards.div_ceil(nodes).max(1))
    }
}

/// How many shards a snapshot gets: enough for a dead node's to be dealt out evenly, and few enough that
/// the blocks between them stay large.
///
/// If every node had the same number, any loss would give some node one more, and all would wait for it. So a large
/// ring gets the shards of a slightly smaller one. A few nodes are then [spares](seats).
pub fn shard_count(ring: &Ring) -> usize {
    let nodes = ring.ordinary_nodes().len();
    let each = 32usize.div_ceil(nodes).max(if nodes < 256 { 8 } else { 4 });
    let machine = ring.ordinary().iter().map(|machine| machine.positions.len()).max().unwrap_or(1);
    let excess = |shards: usize, lost: usize| {
        let survivors = (nodes - lost).max(1);
        (shards.div_ceil(survivors) * survivors) as f64 / shards as f64 - 1.0
    };
    // The whole ring is the usual case, so its imbalance counts double.
    let cost = |&shards: &usize| 2.0 * excess(shards, 0) + excess(shards, 1).max(excess(shards, machine));
    let few = nodes.div_ceil(NODES_PER_SPARE);
    let spares =
        [0, few, few.max(machine)].into_iter().filter(|&spares| spares * FEWEST_WITH_A_SPARE <= nodes);
    let counts = spares.map(|spares| (nodes - spares) * each);
    counts.min_by(|a, b| cost(a).total_cmp(&cost(b))).expect("there may always be no spares")
}
