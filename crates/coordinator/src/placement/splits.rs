//! Chooses where the copies of stored splits belong.
//!
//! Splits differ in size and are shared between snapshots, so all of them are placed together, by the bytes that each node
//! holds. There may be a hundred thousand, so each is looked at only a few times.

use super::partners::Partners;
use super::{DiskRoom, Ring};
use crate::ids::NodeId;

/// Nodes give up copies in turns, in each of which they keep so many times their share. The fullest thus give first.
const KEPT_SHARES: [f64; 7] = [2.0, 1.5, 1.25, 1.1, 1.0, 0.9, 0.0];
/// A node with more than so many times its share is relieved by any node that has less than its own.
const OVERFULL: f64 = 1.5;

/// One split.
pub struct Split {
    pub bytes: u64,
    /// The nodes with a whole copy.
    pub holders: Vec<NodeId>,
}

/// Gives each split its replicas, on the same terms as [`replicas`](super::replicas) does for shards.
pub fn split_replicas(splits: &[Split], ring: &Ring, copies: usize, room: &mut DiskRoom) -> Vec<Vec<NodeId>> {
    let partners = Partners::new(ring);
    let nodes_of_partners = |machine| {
        let others = (0..ring.machines()).filter(|&other| partners.are(machine, other));
        others.flat_map(|other| ring.machines[other].positions.clone()).collect()
    };
    let mut placement = Placement {
        ring,
        splits,
        room,
        partners: (0..ring.machines()).map(nodes_of_partners).collect(),
        everyone: (0..ring.ordinary_nodes().len()).collect(),
        positions: vec![Vec::new(); splits.len()],
        bytes: vec![0; ring.ordinary_nodes().len()],
    };
    placement.keep(copies);
    placement.fill(copies);
    placement.rebalance();
    let nodes = |positions: &Vec<usize>| positions.iter().map(|&position| ring.nodes[position]).collect();
    placement.positions.iter().map(nodes).collect()
}

struct Placement<'a> {
    ring: &'a Ring,
    room: &'a mut DiskRoom,
    splits: &'a [Split],
    /// By ordinary machine, the positions on its partners.
    partners: Vec<Vec<usize>>,
    /// The positions of all ordinary nodes.
    everyone: Vec<usize>,
    /// By split.
    positions: Vec<Vec<usize>>,
    /// By position.
    bytes: Vec<u64>,
}

impl Placement<'_> {
    fn add(&mut self, split: usize, position: usize) {
        self.positions[split].push(position);
        self.bytes[position] += self.splits[split].bytes;
    }

    /// Where a copy may go, if the `other` is at this position.
    fn candidates(&self, other: Option<&usize>) -> impl Iterator<Item = usize> {
        other.map_or(&self.everyone, |&other| &self.partners[self.ring.machine_of[other]]).iter().copied()
    }

    /// Leaves copies where they are. Splits with copies to spare choose last, and relieve the fullest nodes.
    fn keep(&mut self, copies: usize) {
        let Ring { machine_of, .. } = self.ring;
        let held = self.splits.iter().map(|split| self.ring.positions_of(&split.holders));
        let mut held = Vec::from_iter(held.enumerate());
        held.sort_by_key(|(_, positions)| positions.len());
        for (split, mut positions) in held {
            positions.retain(|&position| position < self.bytes.len());
            positions.sort_by_key(|&position| self.bytes[position]);
            for position in positions {
                let kept = &self.positions[split];
                let is_apart = |&other: &usize| self.ring.are_apart(machine_of[other], machine_of[position]);
                if kept.len() < copies && kept.iter().all(is_apart) {
                    self.add(split, position);
                }
            }
        }
    }

    /// Gives each copy that is lacking to the emptiest partner that has room.
    fn fill(&mut self, copies: usize) {
        for split in 0..self.splits.len() {
            while self.positions[split].len() < copies {
                let other = self.positions[split].first();
                let bytes = self.splits[split].bytes;
                let takers =
                    self.room.narrow(self.ring, other.copied(), self.candidates(other).collect(), bytes);
                let emptiest = takers
                    .into_iter()
                    .min_by_key(|&it| self.bytes[it])
                    .expect("there is a machine for each copy");
                self.room.take(self.ring.nodes[emptiest], bytes);
                self.add(split, emptiest);
            }
        }
    }

    /// Moves copies to the nodes that have under half their share, and from those that are overfull.
    fn rebalance(&mut self) {
        let share = self.bytes.iter().sum::<u64>() / self.bytes.len().max(1) as u64;
        let times_share = |times: f64| (times * share as f64) as u64;
        let is_new = Vec::from_iter(self.bytes.iter().map(|&bytes| bytes < share / 2));
        let is_overfull = Vec::from_iter(self.bytes.iter().map(|&bytes| bytes > times_share(OVERFULL)));
        if !is_new.contains(&true) && !is_overfull.contains(&true) {
            return;
        }
        for kept in KEPT_SHARES.map(times_share) {
            for (split, &Split { bytes, .. }) in self.splits.iter().enumerate() {
                for copy in 0..self.positions[split].len() {
                    let giver = self.positions[split][copy];
                    if self.bytes[giver] < kept + bytes {
                        continue;
                    }
                    let takers = self.candidates(self.positions[split].get(1 - copy)).filter(|&taker| {
                        (is_new[taker] || is_overfull[giver])
                            && self.room.fits(self.ring.nodes[taker], bytes)
                            && self.bytes[taker] < share.min(self.bytes[giver] - bytes)
                    });
                    if let Some(taker) = takers.min_by_key(|&taker| self.bytes[taker]) {
                        self.positions[split][copy] = taker;
                        self.bytes[giver] -= bytes;
                        self.bytes[taker] += bytes;
                        self.room.take(self.ring.nodes[taker], bytes);
                    }
                }
            }
        }
    }
}
