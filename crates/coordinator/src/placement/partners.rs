//! Which machines share shards.
//!
//! A machine has few *partners*, so that most pairs of machines can fail together and lose nothing. They are its nearest
//! neighbours from other racks on a *circle*, round which each rack's machines are spread evenly. The loss of a rack
//! therefore leaves gaps at even distances, and the machines between them can share its work without fetching a shard.
//!
//! Without labels the racks are unknown, but machines with consecutive names are likely to share one. So the first half
//! of the names and the second stand in for two racks, and partners are half the cluster apart.

use super::Ring;

/// How many partners a machine seeks in each direction.
const REACH: usize = 2;

pub struct Partners {
    /// For each ordinary machine. The nearest ahead of it comes first, and the nearest behind it last.
    of_machine: Vec<Vec<usize>>,
}

impl Partners {
    pub fn new(ring: &Ring) -> Self {
        let count = ring.machines();
        let is_unlabelled = |machine: usize| ring.racks() < 2 || !ring.machines[machine].has_label;
        let circle = circle(ring, is_unlabelled);
        let mut of_machine = vec![Vec::new(); count];
        for (place, &machine) in circle.iter().enumerate() {
            let others = (1..count).map(|step| circle[(place + step) % count]);
            let apart = others.filter(|&other| ring.are_apart(machine, other));
            let is_neighbour_by_name = |&other: &usize| {
                // Among so few, the first and the last could be partners only by having more copies than the others.
                let are_ends = count <= 4 && machine.abs_diff(other) == count - 1;
                is_unlabelled(machine) && is_unlabelled(other) && (machine.abs_diff(other) == 1 || are_ends)
            };
            of_machine[machine] = nearest(apart.clone().filter(|other| !is_neighbour_by_name(other)));
            if of_machine[machine].is_empty() {
                of_machine[machine] = nearest(apart);
            }
        }
        Self { of_machine }
    }

    /// The machines that a machine gives its second copies to.
    pub fn of(&self, machine: usize) -> &[usize] {
        &self.of_machine[machine]
    }

    /// A machine of a small rack is chosen by more machines than it chooses itself.
    pub fn are(&self, a: usize, b: usize) -> bool {
        self.of(a).contains(&b) || self.of(b).contains(&a)
    }
}

/// The ordinary machines, with those of each rack at even distances.
fn circle(ring: &Ring, is_unlabelled: impl Fn(usize) -> bool) -> Vec<usize> {
    let (unlabelled, labelled): (Vec<_>, Vec<_>) = (0..ring.machines()).partition(|&it| is_unlabelled(it));
    let halves = unlabelled.chunks(unlabelled.len().div_ceil(2).max(1));
    let racks = labelled.chunk_by(|&a, &b| ring.machines[a].rack == ring.machines[b].rack);
    let mut angles = Vec::new();
    for rack in halves.chain(racks) {
        let angle = |place: usize| (place as f64 + 0.5) / rack.len() as f64;
        angles.extend(rack.iter().enumerate().map(|(place, &machine)| (angle(place), machine)));
    }
    angles.sort_by(|a, b| a.0.total_cmp(&b.0));
    angles.into_iter().map(|(_, machine)| machine).collect()
}

/// The first few and the last few, in order.
fn nearest(mut machines: impl DoubleEndedIterator<Item = usize>) -> Vec<usize> {
    let mut nearest = Vec::from_iter(machines.by_ref().take(REACH));
    let behind = Vec::from_iter(machines.rev().take(REACH));
    nearest.extend(behind.into_iter().rev());
    nearest
}
