//! Which machines share shards.
//!
//! A machine has few *partners*, so that most pairs of machines can fail together and lose nothing. They are its nearest
//! neighbours from other racks on a *circle*, round which each rack's machines are spread evenly. The loss of a rack
//! therefore leaves gaps at even distances, and the machines between them can share its work without fetching a shard.
//!
//! Without labels the racks are unknown. Machines with consecutive names are likely to share one, and so are those at an even
//! distance if names were dealt to zones in turn. So partners are nearly half the cluster apart, by an odd distance if they can be.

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
        // These come first in the ring. One rack says as little as no label.
        let unlabelled = ring.ordinary().iter().filter(|it| ring.racks() < 2 || !it.has_label).count();
        let circle = circle(ring, unlabelled);
        let mut of_machine = vec![Vec::new(); count];
        for (place, &machine) in circle.iter().enumerate() {
            let others = (1..count).map(|step| circle[(place + step) % count]);
            let apart = others.filter(|&other| ring.are_apart(machine, other));
            let seems_apart = |&other: &usize| {
                machine.max(other) >= unlabelled || is_safe_distance(machine.abs_diff(other), unlabelled)
            };
            of_machine[machine] = nearest(apart.clone().filter(seems_apart));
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

/// The longest odd step under half of so many names that visits them all, if there is one beyond the next name.
fn odd_stride(count: usize) -> Option<usize> {
    (count.is_multiple_of(2) && count >= 8).then(|| count / 2 - if count.is_multiple_of(4) { 1 } else { 2 })
}

/// Whether two of so many machines with no label are unlikely to share a rack, if their names are so far apart.
fn is_safe_distance(distance: usize, count: usize) -> bool {
    let shorter_way = distance.min(count - distance);
    match odd_stride(count) {
        Some(_) => distance % 2 == 1 && shorter_way >= count / 3 && 2 * distance != count,
        // Among so few, the first and the last could be partners only by having more copies than the others.
        None if count <= 4 => shorter_way > 1,
        None => distance > 1,
    }
}

/// The ordinary machines, with those of each rack at even distances, and likewise the first so many, which have no label.
fn circle(ring: &Ring, unlabelled: usize) -> Vec<usize> {
    let by_name = |place: usize| match odd_stride(unlabelled) {
        Some(stride) => place * stride % unlabelled,
        None => place / 2 + place % 2 * unlabelled.div_ceil(2),
    };
    let labelled = Vec::from_iter(unlabelled..ring.machines());
    let unlabelled = Vec::from_iter((0..unlabelled).map(by_name));
    let racks = labelled.chunk_by(|&a, &b| ring.machines[a].rack == ring.machines[b].rack);
    let mut angles = Vec::new();
    for rack in [&unlabelled[..]].into_iter().chain(racks) {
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
