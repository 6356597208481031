//! Chooses where each shard's copies belong, moving as few as it can.

use super::partners::Partners;
use super::{ByShard, DiskRoom, NodeId, Ring, seats};

/// Gives each shard `copies` replicas on different ordinary machines, given the nodes that hold it now. They are in
/// different racks if the ring has two.
///
/// The ring has at least `copies` machines, and `copies` is 1 or 2.
pub fn replicas(held: &ByShard, ring: &Ring, copies: usize) -> ByShard {
    replicas_within(held, ring, copies, 0, &mut DiskRoom::default())
}

/// Replicas for a load that goes on from an attempt which had the `earlier` ones. A shard is built by its first replica, which stays if
/// it is in the ring. The others' runs go to the nodes that build least, so that a spare takes a whole one.
///
/// There are none if the ring has grown so much that dealing all shards anew would relieve the fullest node by a fifth.
pub fn replicas_after(earlier: &ByShard, ring: &Ring, copies: usize) -> Option<ByShard> {
    let nodes = ring.ordinary_nodes();
    let position = |node: &NodeId| ring.positions_of(&[*node]).pop().filter(|&it| it < nodes.len());
    let stays = Vec::from_iter(earlier.iter().map(|replicas| position(&replicas[0])));
    let mut built = vec![0; nodes.len()];
    stays.iter().flatten().for_each(|&position| built[position] += 1);
    let mut takers = Vec::new();
    for _ in stays.iter().filter(|it| it.is_none()) {
        // Of two spares, the one that has begun goes on.
        let is_full = |count: usize| count >= earlier.len() / seats(earlier.len(), nodes.len());
        let order = |&it: &usize| (is_full(built[it]), !is_full(built[it]) && built[it] == 0, built[it]);
        let taker = (0..nodes.len()).min_by_key(order)?;
        built[taker] += 1;
        takers.push(taker);
    }
    if 4 * built.iter().max()? > 5 * earlier.len().div_ceil(nodes.len()) {
        return None;
    }
    takers.sort_unstable();
    let mut takers = takers.into_iter();
    let held = |(stays, earlier): (&Option<usize>, &Vec<NodeId>)| match stays {
        Some(_) => earlier.clone(),
        None => Vec::from_iter(takers.next().map(|position| nodes[position])),
    };
    let held = Vec::from_iter(stays.iter().zip(earlier).map(held));
    let mut room = DiskRoom::default();
    let mut replicas = Replicas::new(held.len(), ring, 0, &mut room);
    for (shard, held) in held.iter().enumerate() {
        for position in held.iter().filter_map(position).take(copies) {
            if replicas.positions[shard].iter().all(|&other| replicas.are_apart(other, position)) {
                replicas.add(shard, position);
            }
        }
    }
    replicas.fill(copies);
    Some(replicas.nodes())
}

/// The same as [`replicas`] for shards of so many bytes each, whose new copies go where there is `room`.
pub fn replicas_within(
    held: &ByShard,
    ring: &Ring,
    copies: usize,
    shard_bytes: u64,
    room: &mut DiskRoom,
) -> ByShard {
    let mut replicas = Replicas::new(held.len(), ring, shard_bytes, room);
    replicas.keep(held, copies);
    replicas.fill(copies);
    // A load builds each shard at its first replica, and no spare is to have a seat.
    replicas.rebalance(usize::from(held.iter().all(Vec::is_empty)));
    replicas.nodes()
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

impl<'a> Replicas<'a> {
    fn new(shards: usize, ring: &'a Ring, shard_bytes: u64, room: &'a mut DiskRoom) -> Self {
        let positions = vec![Vec::new(); shards];
        let load = vec![0; ring.ordinary_nodes().len()];
        Self { ring, shard_bytes, room, partners: Partners::new(ring), positions, load }
    }

    fn nodes(&self) -> ByShard {
        let nodes = |positions: &Vec<usize>| positions.iter().map(|&it| self.ring.nodes[it]).collect();
        self.positions.iter().map(nodes).collect()
    }

    fn add(&mut self, shard: usize, position: usize) {
        self.positions[shard].push(position);
        self.load[position] += 1;
    }

    /// The position whose run of shards has this one. The last few may be spares.
    fn home(&self, shard: usize) -> usize {
        shard * self.seats() / self.positions.len()
    }

    fn seats(&self) -> usize {
        seats(self.positions.len(), self.load.len())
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
        let seats = self.seats();
        let place_in_run = |shard: usize| shard * seats % count / seats;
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

    /// Brings each node with under half its share, a new or a wiped one, level with the others. So many of each shard's copies
    /// are `fixed`.
    fn rebalance(&mut self, fixed: usize) {
        let share = self.load.iter().sum::<usize>() / self.load.len();
        let newcomers: Vec<_> =
            (0..self.load.len()).filter(|&position| self.load[position] * 2 < share).collect();
        for _ in 0..share {
            for &position in &newcomers {
                if let Some((shard, copy)) = self.copy_to_take(position, fixed)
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
    fn copy_to_take(&self, position: usize, fixed: usize) -> Option<(usize, usize)> {
        let machine_of = &self.ring.machine_of;
        let copies = self.positions.iter().enumerate();
        copies
            .flat_map(|(shard, positions)| (fixed..positions.len()).map(move |copy| (shard, copy)))
            .filter(|&(shard, copy)| self.load[self.positions[shard][copy]] > self.load[position] + 1)
            .filter(|&(shard, copy)| {
                self.positions[shard]
                    .get(1 - copy)
                    .is_none_or(|&other| self.partners.are(machine_of[position], machine_of[other]))
            })
            .max_by_key(|&(shard, copy)| self.load[self.positions[shard][copy]])
    }
}
