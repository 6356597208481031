//! Chooses who computes on each shard.
//!
//! The slowest node sets the pace of every superstep, so balance comes first: no node gets more than
//! ⌈shards / nodes⌉. A dead node's shards have copies on only a few partners, which could not take them all.
//! Each partner therefore passes one of its own shards to *that* shard's other holder, and so on from partner
//! to partner: an augmenting path, as in bipartite matching. The work spreads and no shard crosses the network.

use std::collections::VecDeque;

use super::{ByShard, NodeId, Ring};

/// Gives each shard a node to compute on it, which holds it unless balance forbids that. Every node gets one, if there are
/// enough.
pub fn assign(held: &ByShard, ring: &Ring) -> Vec<NodeId> {
    let shards = held.len();
    let nodes = ring.nodes.len();
    let holders: Vec<_> = held.iter().map(|nodes| ring.positions_of(nodes)).collect();
    if let Some(first_holders) = first_if_balanced(&holders, nodes) {
        return first_holders.into_iter().map(|position| ring.nodes[position]).collect();
    }
    // This is how the load dealt them out. Its census then holds for the new layout too, and `estimate` relies on that.
    let in_runs = assign_in_runs(shards, &ring.nodes);
    let is_held = in_runs.iter().zip(held).all(|(node, holders)| holders.contains(node));
    // Spot nodes fetch whatever they are given. Matching would leave them scattered shards, with many cut edges.
    let has_spot_nodes = ring.ordinary_nodes().len() < nodes;
    if shards >= nodes && (is_held || has_spot_nodes) {
        return in_runs;
    }
    let mut matching = Matching { holders, assigned: vec![Vec::new(); nodes] };
    let mut unplaced: Vec<_> = (0..shards).collect();
    for quota in [shards / nodes, shards.div_ceil(nodes)] {
        unplaced.retain(|&shard| !matching.place(shard, quota));
    }
    for shard in unplaced {
        matching
            .assigned
            .iter_mut()
            .min_by_key(|assigned| assigned.len())
            .expect("there is a node")
            .push(shard);
    }
    matching.employ_idle();
    let mut assignment = vec![NodeId(0); shards];
    for (assigned, &node) in matching.assigned.iter().zip(&ring.nodes) {
        assigned.iter().for_each(|&shard| assignment[shard] = node);
    }
    assignment
}

/// Each shard's first holder, if those are evenly loaded. They are while a snapshot is being loaded, and its load's layout
/// serves only that assignment.
fn first_if_balanced(holders: &[Vec<usize>], nodes: usize) -> Option<Vec<usize>> {
    let first: Vec<_> = holders.iter().map(|holders| holders.first().copied()).collect::<Option<_>>()?;
    let mut loads = vec![0; nodes];
    first.iter().for_each(|&position| loads[position] += 1);
    let even = first.len() / nodes..=first.len().div_ceil(nodes);
    loads.iter().all(|load| even.contains(load)).then_some(first)
}

/// Gives each member of a group one run of shards, wherever they are stored. Shards with neighbouring numbers have many
/// edges between them, which then stay on one node.
pub fn assign_in_runs(shards: usize, members: &[NodeId]) -> Vec<NodeId> {
    (0..shards).map(|shard| members[shard * members.len() / shards]).collect()
}

struct Matching {
    /// Positions by shard.
    holders: Vec<Vec<usize>>,
    /// Shards by position.
    assigned: Vec<Vec<usize>>,
}

impl Matching {
    /// Searches breadth first for a chain of hand-overs that ends at a position under its quota.
    fn place(&mut self, shard: usize, quota: usize) -> bool {
        // For each position reached: the shard that it would take, and the position that would give it up.
        let mut offers = vec![None; self.assigned.len()];
        let mut queue = VecDeque::from([(shard, None)]);
        while let Some((offered, giver)) = queue.pop_front() {
            for &position in &self.holders[offered] {
                if offers[position].is_some() {
                    continue;
                }
                offers[position] = Some((offered, giver));
                if self.assigned[position].len() < quota {
                    self.hand_over(position, &offers);
                    return true;
                }
                queue.extend(self.assigned[position].iter().map(|&next| (next, Some(position))));
            }
        }
        false
    }

    /// Gives a shard to each position that has none, such as a node with an empty disk that the others could do without.
    /// A group that lacked a node of the ring would not be the one that was asked for, and would be asked for again.
    fn employ_idle(&mut self) {
        for position in 0..self.assigned.len() {
            if self.assigned[position].is_empty() {
                let fullest = self.assigned.iter_mut().max_by_key(|assigned| assigned.len());
                let shard = fullest.filter(|assigned| assigned.len() > 1).and_then(Vec::pop);
                self.assigned[position].extend(shard);
            }
        }
    }

    fn hand_over(&mut self, last: usize, offers: &[Option<(usize, Option<usize>)>]) {
        let mut taker = Some(last);
        while let Some(position) = taker {
            let (shard, giver) = offers[position].expect("the search reached every position of the chain");
            self.assigned[position].push(shard);
            if let Some(giver) = giver {
                self.assigned[giver].retain(|&assigned| assigned != shard);
            }
            taker = giver;
        }
    }
}
