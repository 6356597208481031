//! Chooses where each shard's copies belong, moving as few as it can.

use super::partners::Partners;
use super::{ByShard, DiskRoom, Ring};

/// Gives each shard `copies` replicas on different ordinary machines, given the nodes that hold it now. They are in
/// different racks if the ring has two.
///
/// The ring has at least `copies` machines, and `copies` is 1 or 2.
pub fn replicas(held: &ByShard, ring: &Ring, copies: usize) -> ByShard {
    replicas_within(held, ring, copies, 0, &mut DiskRoom::default())
}

/// The same for shards of so many bytes each, whose new copies go where there is `room`.
pub fn replicas_within(
    held: &ByShard,
    ring: &Ring,
    copies: usize,
    shard_bytes: u64,
    room: &mut DiskRoom,
) -> ByShard {
    let mut replicas = Replicas {
        ring,
        shard_bytes,
        room,
        partners: Partners::new(ring),
        positions: vec![Vec::new(); held.len()],
        load: vec![0; ring.ordinary_nodes().len()],
    };
    replicas.keep(held, copies);
    replicas.fill(copies);
    replicas.rebalance();
    replicas
        .positions
        .iter()
        .map(|positions| positions.iter().map(|&position| ring.nodes[position]).collect())
        .collect()
}

struct Replicas<'a> {
    ring: &'a Ring,
    shard_bytes: u64,
    room: &'a mut DiskRoom,
    partners: Partners,
    /// By shard.
    positions: Vec<Vec<usize>>,
    /// Copies by position, for the ordinary nodes.
    load: Vec<usize>,
}

impl Replicas<'_> {
    fn add(&mut self, shard: usize, position: usize) {
        self.positions[shard].push(position);
        self.load[position] += 1;
    }

    /// The position whose run of shards has this one.
    fn home(&self, shard: usize) -> usize {
        shard * self.load.len() / self.positions.len()
    }

    fn are_apart(&self, a: usize, b: usize) -> bool {
        self.ring.are_apart(self.ring.machine_of[a], self.ring.machine_of[b])
    }

    /// Leaves copies where they are. Shards with copies to spare choose last, and relieve the fullest nodes. Of copies
    /// that share a rack one must go, and the one at home stays, so that the nodes keep their runs.
    fn keep(&mut self, held: &ByShard, copies: usize) {
        let mut shards: Vec<_> = held.iter().map(|nodes| self.ring.positions_of(nodes)).enumerate().collect();
        shards.sort_by_key(|(_, positions)| positions.len());
        for (shard, mut positions) in shards {
            positions.retain(|&position| position < self.load.len());
            let share_a_rack = positions.iter().all(|&position| !self.are_apart(position, positions[0]));
            positions.sort_by_key(|&it| (share_a_rack && it != self.home(shard), self.load[it]));
            for position in positions {
                let kept = &self.positions[shard];
                if kept.len() < copies && kept.iter().all(|&other| self.are_apart(other, position)) {
                    self.add(shard, position);
                }
            }
            // Work that needs no layout is done at each shard's first replica.
            let home = self.home(shard);
            self.positions[shard].sort_by_key(|&position| position != home);
        }
    }

    /// Deals out first copies in runs, because shards with neighbouring numbers have many edges between them. Then gives
    /// each shard that lacks a second one to an idle partner.
    ///
    /// Half of a run prefers the partner behind and half the one ahead. A load then sends its second copies over two
    /// links, and no more pairs of machines share a shard than with one.
    fn fill(&mut self, copies: usize) {
        for shard in 0..self.positions.len() {
            if self.positions[shard].is_empty() {
                self.add(shard, self.home(shard));
            }
        }
        // The runs take turns, or the first would use up the room of partners that they share with the next.
        let run = self.positions.len().div_ceil(self.load.len());
        let mut shards = Vec::from_iter(0..self.positions.len());
        let (count, nodes) = (shards.len(), self.load.len());
        let place_in_run = |shard: usize| shard * nodes % count / nodes;
        shards.sort_by_key(|&shard| place_in_run(shard));
        // A short run is room for a loss. Filling it would unbalance the links along which work is then handed on.
        // Where machines have several nodes, filling it is what links each of those to more than one node of a partner.
        let mut room = vec![0; nodes];
        if self.ring.machines() == nodes {
            room.fill(run);
            (0..count).for_each(|shard| room[self.home(shard)] -= 1);
        }
        for shard in shards {
            if self.positions[shard].len() < copies {
                let machines = self.partners.of(self.ring.machine_of[self.positions[shard][0]]).iter();
                let mut partners =
                    Vec::from_iter(machines.flat_map(|&it| self.ring.machines[it].positions.clone()));
                if place_in_run(shard) < run / 2 {
                    partners.reverse();
                }
                let partners =
                    self.room.narrow(self.ring, Some(self.positions[shard][0]), partners, self.shard_bytes);
                let idlest =
                    partners.into_iter().min_by_key(|&position| self.load[position] + room[position]);
                let idlest = idlest.expect("there are two machines");
                self.room.take(self.ring.nodes[idlest], self.shard_bytes);
                self.add(shard, idlest);
            }
        }
    }

    /// Brings each node with under half its share, a new or a wiped one, level with the others.
    fn rebalance(&mut self) {
        let share = self.load.iter().sum::<usize>() / self.load.len();
        let newcomers: Vec<_> =
            (0..self.load.len()).filter(|&position| self.load[position] * 2 < share).collect();
        for _ in 0..share {
            for &position in &newcomers {
                if let Some((shard, copy)) = self.copy_to_take(position)
                    && self.room.fits(self.ring.nodes[position], self.shard_bytes)
                {
                    self.room.take(self.ring.nodes[position], self.shard_bytes);
                    self.load[std::mem::replace(&mut self.positions[shard][copy], position)] -= 1;
                    self.load[position] += 1;
                }
            }
        }
    }

    /// Of the copies that could move to `position`, one on the fullest node, if moving it evens the load.
    fn copy_to_take(&self, position: usize) -> Option<(usize, usize)> {
        let machine_of = &self.ring.machine_of;
        let copies = self.positions.iter().enumerate();
        copies
            .flat_map(|(shard, positions)| (0..positions.len()).map(move |copy| (shard, copy)))
            .filter(|&(shard, copy)| self.load[self.positions[shard][copy]] > self.load[position] + 1)
            .filter(|&(shard, copy)| {
                self.positions[shard]
                    .get(1 - copy)
                    .is_none_or(|&other| self.partners.are(machine_of[position], machine_of[other]))
            })
            .max_by_key(|&(shard, copy)| self.load[self.positions[shard][copy]])
    }
}
