//! Chooses who computes on each shard.
//!
//! The slowest node sets the pace of every superstep, so balance comes first: no node gets more than
//! ⌈shards / nodes⌉. A dead node's shards have copies on only a few partners, which could not take them all.
//! Each partner therefore passes one of its own shards to *that* shard's other holder, and so on from partner
//! to partner: an augmenting path, as in bipartite matching. The work spreads and no shard crosses the network.
//!
//! Shards with neighbouring numbers have many edges between them. So every node begins with the run that it holds, and what
//! it hands on or takes over is in one piece.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};

use super::{ByShard, FEWEST_WITH_A_SPARE, NodeId, Ring, seats};

/// Spares fetch whole runs, and do so for at most one seat in this many.
const ONE_FETCHED_IN: usize = 8;

/// Gives each shard a node to compute on it, which holds it unless balance forbids that. Every node gets one, if there are
/// enough, unless the load's runs can be kept and leave it a [spare](seats).
pub fn assign(held: &ByShard, ring: &Ring) -> Vec<NodeId> {
    let shards = held.len();
    let nodes = ring.nodes.len();
    let holders: Vec<_> = held.iter().map(|nodes| ring.positions_of(nodes)).collect();
    if let Some(positions) = beside_spares(&holders, nodes).or_else(|| first_if_balanced(&holders, nodes)) {
        return positions.into_iter().map(|position| ring.nodes[position]).collect();
    }
    // This is how the load dealt them out. Its census then holds for the new layout too, and `estimate` relies on that.
    let in_runs = assign_in_runs(shards, &ring.nodes);
    let is_held = in_runs.iter().zip(held).all(|(node, holders)| holders.contains(node));
    // Spot nodes fetch whatever they are given. Matching would leave them scattered shards, with many cut edges.
    let has_spot_nodes = ring.ordinary_nodes().len() < nodes;
    if shards >= nodes && (is_held || has_spot_nodes) {
        return in_runs;
    }
    let quota = shards.div_ceil(nodes);
    let mut matching = Matching { assigned: vec![Vec::new(); nodes], holders };
    let mut unplaced = matching.keep_runs(quota);
    unplaced.retain(|&shard| !matching.place(shard, quota));
    for shard in unplaced {
        matching
            .assigned
            .iter_mut()
            .min_by_key(|assigned| assigned.len())
            .expect("there is a node")
            .push(shard);
    }
    matching.employ_idle();
    matching.into_runs().into_iter().map(|position| ring.nodes[position]).collect()
}

/// Gives each seat's run to a node that holds it all, if the ring is large. The few runs that have no such node go to spares.
fn beside_spares(holders: &[Vec<usize>], nodes: usize) -> Option<Vec<usize>> {
    let seats = seats(holders.len(), nodes);
    if nodes < FEWEST_WITH_A_SPARE || holders.len() < nodes {
        return None;
    }
    let seat_of = |shard: usize| shard * seats / holders.len();
    let shards = Vec::from_iter(0..holders.len());
    let mut free = BTreeSet::from_iter(0..nodes);
    let holder_of = |run: &[usize]| {
        let holds_all = |position: &usize| run.iter().all(|&shard| holders[shard].contains(position));
        holders[run[0]].iter().copied().filter(holds_all).find(|position| free.remove(position))
    };
    let seated = Vec::from_iter(shards.chunk_by(|&a, &b| seat_of(a) == seat_of(b)).map(holder_of));
    if seated.iter().filter(|holder| holder.is_none()).count() > seats / ONE_FETCHED_IN {
        return None;
    }
    let seated: Vec<_> =
        seated.into_iter().map(|it| it.or_else(|| free.pop_first())).collect::<Option<_>>()?;
    Some(shards.into_iter().map(|shard| seated[seat_of(shard)]).collect())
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
    /// Gives each position the runs of shards that it holds, the longest first, up to its quota. Returns the other shards.
    fn keep_runs(&mut self, quota: usize) -> Vec<usize> {
        let mut held = vec![Vec::new(); self.assigned.len()];
        for (shard, holders) in self.holders.iter().enumerate() {
            holders.iter().for_each(|&position| held[position].push(shard));
        }
        let mut runs = Vec::new();
        for (position, shards) in held.iter().enumerate() {
            runs.extend(shards.chunk_by(|a, b| a + 1 == *b).map(|run| (position, run)));
        }
        runs.sort_by_key(|(_, run)| Reverse(run.len()));
        let mut unplaced = BTreeSet::from_iter(0..self.holders.len());
        for (position, run) in runs {
            for shard in run {
                if self.assigned[position].len() < quota && unplaced.remove(shard) {
                    self.assigned[position].push(*shard);
                }
            }
        }
        unplaced.into_iter().collect()
    }

    /// The position of each shard. Where neighbouring shards have the same holders, each of those gets its share in one piece,
    /// beside the rest of its run.
    fn into_runs(self) -> Vec<usize> {
        let mut positions = vec![0; self.holders.len()];
        for (position, assigned) in self.assigned.iter().enumerate() {
            assigned.iter().for_each(|&shard| positions[shard] = position);
        }
        let mut start = 0;
        for alike in self.holders.chunk_by(|a, b| a.len() == b.len() && a.iter().all(|it| b.contains(it))) {
            let end = start + alike.len();
            let before = start.checked_sub(1).map(|shard| positions[shard]);
            let holds_next = |position| self.holders.get(end).is_some_and(|next| next.contains(&position));
            positions[start..end].sort_by_key(|&it| (Some(it) != before, holds_next(it), it));
            start = end;
        }
        positions
    }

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
