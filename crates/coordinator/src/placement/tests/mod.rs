//! Replicas and assignments are spread over machines, and move little when the nodes change.

mod racks;
mod splits;

use std::collections::{BTreeMap, BTreeSet};

use phantom_api::Process;

use super::*;

/// Node `i` is on machine `i % machines`.
fn ring(nodes: impl IntoIterator<Item = usize>, machines: usize) -> Ring {
    let process =
        |i| Process { id: format!("n{i}"), machine: format!("m{}", i % machines), ..Process::default() };
    let processes = Vec::from_iter(nodes.into_iter().map(|i| (NodeId(i), process(i))));
    Ring::new(processes.iter().map(|(node, process)| (*node, process)))
}

fn fresh(nodes: usize, machines: usize) -> ByShard {
    let ring = ring(0..nodes, machines);
    replicas(&vec![Vec::new(); shard_count(&ring)], &ring, 2)
}

fn counts<'a>(nodes: impl IntoIterator<Item = &'a NodeId>) -> BTreeMap<NodeId, usize> {
    let mut counts = BTreeMap::new();
    nodes.into_iter().for_each(|&node| *counts.entry(node).or_default() += 1);
    counts
}

fn moved(before: &ByShard, after: &ByShard) -> usize {
    before.iter().zip(after).map(|(was, is)| is.iter().filter(|node| !was.contains(node)).count()).sum()
}

const SHAPES: [(usize, usize); 7] = [(2, 2), (3, 3), (8, 8), (8, 2), (16, 16), (256, 64), (1000, 50)];

#[test]
fn copies_are_on_different_machines_and_evenly_spread() {
    for (nodes, machines) in SHAPES {
        let replicas = fresh(nodes, machines);
        assert!(
            replicas
                .iter()
                .all(|replicas| replicas.len() == 2 && replicas[0].0 % machines != replicas[1].0 % machines)
        );
        let fullest = *counts(replicas.iter().flatten()).values().max().unwrap();
        assert!(fullest <= 2 * replicas.len() / nodes + 1, "{nodes} nodes: one holds {fullest}");
    }
}

#[test]
fn a_machine_shares_copies_with_at_most_four_others() {
    let replicas = fresh(256, 64);
    for machine in 0..64 {
        let shared = replicas.iter().filter(|replicas| replicas.iter().any(|node| node.0 % 64 == machine));
        assert!(shared.flatten().map(|node| node.0 % 64).collect::<BTreeSet<_>>().len() <= 1 + 4);
    }
}

#[test]
fn a_machine_sends_half_of_its_second_copies_to_each_of_two_partners() {
    let mut links = BTreeMap::new();
    for replicas in fresh(16, 16) {
        *links.entry((replicas[0].0, replicas[1].0)).or_insert(0) += 1;
    }
    assert!(links.values().all(|&shards| shards == 4), "{links:?}");
}

#[test]
fn a_dead_machines_work_spreads_evenly_over_nodes_that_hold_it() {
    for (nodes, machines) in SHAPES {
        let whole = ring(0..nodes, machines);
        let held = replicas(&vec![Vec::new(); shard_count(&whole).next_multiple_of(nodes)], &whole, 2);
        let survivors = ring((0..nodes).filter(|i| i % machines != 1), machines);
        let assignment = assign(&held, &survivors);
        let busiest = *counts(&assignment).values().max().unwrap();
        assert_eq!(busiest, held.len().div_ceil(survivors.nodes().len()), "{nodes} nodes");
        assert!(
            assignment.iter().zip(&held).all(|(node, held)| held.contains(node) && node.0 % machines != 1)
        );
    }
}

#[test]
fn the_busiest_node_has_little_more_than_the_mean_before_and_after_a_loss_at_any_size() {
    let one_a_machine = [2, 5, 8, 16, 24, 32, 64, 100, 255, 256, 300, 1000].map(|nodes| (nodes, nodes));
    for (nodes, machines) in one_a_machine.into_iter().chain([(256, 16), (256, 64), (1000, 50)]) {
        let held = fresh(nodes, machines);
        for lost in [0..0, 1..2] {
            let survivors = ring((0..nodes).filter(|i| !lost.contains(&(i % machines))), machines);
            let assignment = assign(&held, &survivors);
            let busiest = *counts(&assignment).values().max().unwrap();
            let excess = (busiest * survivors.nodes().len()) as f64 / held.len() as f64 - 1.0;
            println!(
                "{nodes} on {machines}, {} lost: {} shards, {:.1}%",
                lost.len(),
                held.len(),
                excess * 100.0
            );
            assert!(excess <= if machines >= 64 { 0.035 } else { 0.1 }, "{nodes} on {machines}: {excess}");
            // The room that a whole machine's shards need is further away than its partners can always pass them.
            let fetched = assignment.iter().zip(&held).filter(|(node, held)| !held.contains(node)).count();
            let seats = seats(held.len(), nodes);
            if seats <= survivors.nodes().len() {
                // Spares fetch the lost seats, and no other shard moves.
                let moved = assignment.iter().zip(&held).filter(|(node, held)| **node != held[0]);
                assert!(moved.clone().all(|(_, held)| !survivors.contains(held[0])), "{nodes} on {machines}");
                assert!(fetched <= moved.count() && assignment.chunk_by(|a, b| a == b).count() == seats);
            } else {
                assert!(
                    fetched <= if nodes == machines { 0 } else { held.len() / 200 },
                    "{nodes} on {machines}"
                );
            }
        }
    }
}

#[test]
fn after_a_loss_most_shards_stay_with_their_nodes_and_in_runs() {
    for nodes in [16, 128, 300] {
        let held = fresh(nodes, nodes);
        let before = assign(&held, &ring(0..nodes, nodes));
        for lost in [1, nodes / 3, nodes - 1] {
            let survivors = ring((0..nodes).filter(|&i| i != lost), nodes);
            for held in [held.clone(), replicas(&held, &survivors, 2)] {
                let after = assign(&held, &survivors);
                let moved = before.iter().zip(&after).filter(|(was, is)| was != is).count();
                let runs = after.chunk_by(|a, b| a == b).count();
                println!(
                    "{nodes} nodes without {lost}: {moved} of {} shards move, in {runs} runs",
                    held.len()
                );
                assert!(
                    moved * 5 <= held.len() && runs * 3 <= nodes * 5,
                    "{nodes}: {moved} moved, {runs} runs"
                );
            }
        }
    }
}

#[test]
fn a_node_that_holds_nothing_computes_even_if_the_others_could_share_all_shards() {
    let assignment = assign(&fresh(8, 8), &ring(0..9, 9));
    assert_eq!(counts(&assignment).len(), 9);
    assert_eq!(counts(&assignment).values().max(), Some(&8));
}

#[test]
fn a_large_ring_leaves_spares_that_keep_copies() {
    for (nodes, spares) in [(16, 0), (32, 1), (128, 2), (300, 5)] {
        let held = fresh(nodes, nodes);
        let whole = ring(0..nodes, nodes);
        assert_eq!(counts(&assign(&held, &whole)).len(), nodes - spares);
        assert_eq!(counts(held.iter().flatten()).len(), nodes);
        assert_eq!(moved(&held, &replicas(&held, &whole, 2)), 0, "repair has nothing to do after a load");
    }
}

#[test]
fn only_a_dead_nodes_copies_move() {
    let before = fresh(16, 16);
    let after = replicas(&before, &ring((0..16).filter(|&i| i != 5), 16), 2);
    assert_eq!(moved(&before, &after), counts(before.iter().flatten())[&NodeId(5)]);
    assert!(after.iter().all(|replicas| replicas.len() == 2 && !replicas.contains(&NodeId(5))));
}

#[test]
fn a_new_node_takes_its_share_and_nothing_else_moves() {
    let before = fresh(8, 9);
    let after = replicas(&before, &ring(0..9, 9), 2);
    let taken = counts(after.iter().flatten())[&NodeId(8)];
    assert!(taken >= 13, "it took {taken} of 128 copies");
    assert_eq!(moved(&before, &after), taken);
}

#[test]
fn a_node_that_holds_nothing_still_computes_on_shards_when_the_others_are_full() {
    let assignment = assign(&fresh(4, 8), &ring(0..8, 8));
    assert!(counts(&assignment).values().all(|&assigned| assigned == 4));
}

#[test]
#[ignore = "prints the table in journal/placement-of-copies.md"]
fn placement_figures() {
    for (nodes, machines) in [(16, 16), (64, 64), (300, 300), (1000, 50)] {
        let held = fresh(nodes, machines);
        let pair = |a: usize, b: usize| (a.min(b), a.max(b));
        let on_ring: BTreeSet<_> =
            held.iter().map(|it| pair(it[0].0 % machines, it[1].0 % machines)).collect();
        let anywhere =
            |shard: usize| 1 + phantom_format::graph::shard_of(shard as i64, machines as u32 - 1).0 as usize;
        let scattered: BTreeSet<_> = (0..held.len())
            .map(|shard| pair(shard % machines, (shard + anywhere(shard)) % machines))
            .collect();

        let survivors = ring((0..nodes).filter(|i| i % machines != 1), machines);
        let promoted =
            held.iter().map(|replicas| replicas.iter().find(|node| survivors.contains(**node)).unwrap());
        let busiest = |counts: BTreeMap<NodeId, usize>| counts.into_values().max().unwrap();
        println!(
            "{nodes} nodes, {machines} machines, {} shards: of {} pairs {} are fatal on the ring and {} if scattered; \
             after a failure the busiest node owns {} by promotion and {} by matching",
            held.len(),
            machines * (machines - 1) / 2,
            on_ring.len(),
            scattered.len(),
            busiest(counts(promoted)),
            busiest(counts(&assign(&held, &survivors))),
        );
    }
}
