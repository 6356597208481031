//! Copies span racks, however uneven, and stay off spot machines.

use super::*;

const RACKS: [&[usize]; 10] = [
    &[1, 1],
    &[2, 2],
    &[2, 1],
    &[7, 1],
    &[4, 4, 4, 4],
    &[3, 3, 2],
    &[10, 5, 3, 1],
    &[20, 20, 5],
    &[100, 100, 100],
    &[20; 15],
];

fn rack_of(sizes: &[usize]) -> Vec<usize> {
    sizes.iter().enumerate().flat_map(|(rack, &size)| std::iter::repeat_n(rack, size)).collect()
}

/// One node a machine, in racks of these sizes, and then so many spot nodes.
fn racked(sizes: &[usize], spots: usize, is_up: impl Fn(usize) -> bool) -> Ring {
    let racks = rack_of(sizes);
    let process = |i: usize| Process {
        id: format!("n{i}"),
        machine: format!("m{i}"),
        rack: racks.get(i).map(|rack| format!("r{rack}")),
        spot: i >= racks.len(),
        ..Process::default()
    };
    let up = (0..racks.len() + spots).filter(|&i| is_up(i));
    let processes = Vec::from_iter(up.map(|i| (NodeId(i), process(i))));
    Ring::new(processes.iter().map(|(node, process)| (*node, process)))
}

fn load(ring: &Ring) -> ByShard {
    replicas(&vec![Vec::new(); shard_count(ring)], ring, 2)
}

fn span(replicas: &ByShard, sizes: &[usize]) -> bool {
    let racks = rack_of(sizes);
    replicas.iter().all(|nodes| nodes.len() == 2 && racks[nodes[0].0] != racks[nodes[1].0])
}

/// The most copies on a node, over the least that is possible. The machines outside the largest rack have half or more.
fn imbalance(replicas: &ByShard, sizes: &[usize]) -> f64 {
    let machines: usize = sizes.iter().sum();
    let outside = machines - sizes.iter().max().unwrap();
    let least = (2 * replicas.len()).div_ceil(machines).max(replicas.len().div_ceil(outside));
    counts(replicas.iter().flatten()).into_values().max().unwrap() as f64 / least as f64
}

#[test]
fn copies_span_racks_of_any_sizes_and_then_stay_where_they_are() {
    for sizes in RACKS {
        let ring = racked(sizes, 0, |_| true);
        let held = load(&ring);
        assert!(span(&held, sizes), "{sizes:?}");
        println!("{sizes:?}: {}", imbalance(&held, sizes));
        assert!(imbalance(&held, sizes) <= 1.25, "{sizes:?}: {}", imbalance(&held, sizes));
        assert_eq!(moved(&held, &replicas(&held, &ring, 2)), 0, "{sizes:?}");
    }
}

#[test]
fn new_labels_move_one_copy_of_the_shards_that_need_it_and_no_other() {
    for sizes in RACKS {
        let machines = sizes.iter().sum();
        let racks = rack_of(sizes);
        let on_neighbours = |shard: usize| vec![NodeId(shard / 8), NodeId((shard / 8 + 1) % machines)];
        let before = Vec::from_iter((0..machines * 8).map(on_neighbours));
        let unlabelled = replicas(&before, &ring(0..machines, machines), 2);
        assert_eq!(moved(&before, &unlabelled), 0, "without labels, {sizes:?}");

        let ring = racked(sizes, 0, |_| true);
        let after = replicas(&before, &ring, 2);
        let confined = before.iter().filter(|nodes| racks[nodes[0].0] == racks[nodes[1].0]).count();
        assert!(span(&after, sizes), "{sizes:?}");
        assert_eq!(moved(&before, &after), confined, "{sizes:?}");
        assert!(imbalance(&after, sizes) <= 1.5, "{sizes:?}: {}", imbalance(&after, sizes));
        assert!(assign(&after, &ring).iter().zip(&before).all(|(node, held)| *node == held[0]), "{sizes:?}");
    }
}

#[test]
fn a_lost_racks_work_is_shared_by_nodes_that_hold_it_and_its_copies_go_to_two_other_racks() {
    for sizes in [&[4, 4, 4, 4][..], &[100; 3], &[20; 15]] {
        let racks = rack_of(sizes);
        let held = load(&racked(sizes, 0, |_| true));
        let survivors = racked(sizes, 0, |i| racks[i] != 1);
        let assignment = assign(&held, &survivors);
        let busiest = counts(&assignment).into_values().max().unwrap();
        assert_eq!(busiest, held.len().div_ceil(survivors.nodes().len()), "{sizes:?}");
        assert!(assignment.iter().zip(&held).all(|(node, held)| held.contains(node)), "{sizes:?}");

        let repaired = replicas(&held, &survivors, 2);
        assert!(span(&repaired, sizes), "{sizes:?}");
        assert_eq!(moved(&held, &repaired), held.iter().flatten().filter(|node| racks[node.0] == 1).count());
    }
}

#[test]
fn the_last_rack_keeps_two_copies_and_gives_one_up_when_another_arrives() {
    let sizes = &[4, 4];
    let alone = replicas(&load(&racked(sizes, 0, |_| true)), &racked(sizes, 0, |i| i < 4), 2);
    assert!(alone.iter().all(|nodes| nodes.len() == 2 && nodes[0] != nodes[1]));
    let mut held = alone;
    for last in 4..8 {
        held = replicas(&held, &racked(sizes, 0, |i| i <= last), 2);
        assert!(span(&held, sizes), "with {last} up");
    }
    assert!(imbalance(&held, sizes) <= 1.5, "{:?}", counts(held.iter().flatten()));
}

#[test]
fn without_labels_no_run_of_a_third_of_the_names_has_both_copies_of_a_shard() {
    for machines in (4..40).chain([64, 300]) {
        let run = (machines / 3).max(2);
        for nodes in fresh(machines, machines) {
            assert!(nodes[0].0.abs_diff(nodes[1].0) >= run, "{nodes:?} of {machines}");
        }
    }
}

#[test]
fn without_labels_copies_span_two_or_four_zones_that_were_dealt_in_turn() {
    for machines in (8..40).step_by(2).chain([64, 300]) {
        for nodes in fresh(machines, machines) {
            let distance = nodes[0].0.abs_diff(nodes[1].0);
            assert!(distance % 2 == 1 && 2 * distance != machines, "{nodes:?} of {machines}");
        }
    }
}

#[test]
fn spot_nodes_compute_on_runs_of_shards_and_take_no_copy() {
    let held = load(&racked(&[2, 2], 0, |_| true));
    let ring = racked(&[2, 2], 4, |_| true);
    assert_eq!(load(&ring), held);
    assert_eq!(moved(&held, &replicas(&held, &ring, 2)), 0);
    assert_eq!(assign(&held, &ring), assign_in_runs(held.len(), ring.nodes()));
}

#[test]
fn groups_end_where_racks_do_if_they_stay_about_equal() {
    let lengths = |sizes: &[usize], spots, count| {
        let ring = racked(sizes, spots, |_| true);
        let groups = ring.cut(ring.nodes(), count);
        assert_eq!(groups.concat(), ring.nodes());
        Vec::from_iter(groups.iter().map(Vec::len))
    };
    assert_eq!(lengths(&[20, 17, 23], 0, 3), [20, 17, 23]);
    assert_eq!(lengths(&[9], 7, 2), [9, 7]);
    assert_eq!(lengths(&[14, 2], 0, 2), [8, 8]);
    assert_eq!(lengths(&[2, 1], 0, 3), [1, 1, 1]);
}

#[test]
fn a_load_gives_spares_no_shard_to_build_whatever_the_racks() {
    for sizes in [&[64, 64][..], &[16; 8], &[8; 4], &[100; 3], &[20; 15], &[90, 30, 8]] {
        let ring = racked(sizes, 0, |_| true);
        let held = load(&ring);
        let seated = &ring.nodes()[..seats(held.len(), ring.nodes().len())];
        let builders = Vec::from_iter(held.iter().map(|replicas| replicas[0]));
        assert!(seated.len() < ring.nodes().len(), "{sizes:?}");
        assert_eq!(builders, assign_in_runs(held.len(), seated), "{sizes:?}");
        assert_eq!(builders, assign(&held, &ring), "{sizes:?}");
    }
}
