//! Where degrees are skewed, only the busy vertices are searched, and the others follow them.

use std::collections::{BTreeSet, HashMap};

use crate::common::{Cluster, SMALL, Snapshot};
use crate::edge_files;
use crate::placement::{locality, random, shares_of_weight};

const PEOPLE: u64 = 48_000;
const TOWN: u64 = 250;
const MERCHANTS: u64 = 40;

fn named(edges: impl Iterator<Item = (u64, u64)>) -> Vec<(i64, i64)> {
    edges.map(|(from, to)| (random(!from) as i64, random(!to) as i64)).collect()
}

/// Everybody pays twelve merchants, who are the first of their towns. One in four is in the town that `far` draws.
fn purchases(far: impl Fn(u64) -> u64) -> Vec<(i64, i64)> {
    named((0..12 * PEOPLE).map(|row| {
        let payer = row % PEOPLE;
        let luck = random(row);
        let town = if luck.is_multiple_of(4) { far(random(luck)) } else { payer / TOWN };
        (payer, town * TOWN + luck / 4 % MERCHANTS)
    }))
}

fn anywhere(luck: u64) -> u64 {
    luck % (PEOPLE / TOWN)
}

fn nodes_of(snapshot: &Snapshot, nodes: usize) -> HashMap<i64, usize> {
    let shards = snapshot.placement();
    let node = |shard| shard * nodes / snapshot.summary.shards.len();
    shards
        .into_iter()
        .enumerate()
        .flat_map(|(shard, keys)| keys.into_iter().map(move |key| (key, node(shard))))
        .collect()
}

#[tokio::test]
async fn customers_dead_ends_and_chains_stay_with_their_neighbours_in_even_shards() {
    let bought = purchases(anywhere);
    // A dead end's only neighbour is a customer, and a chain touches no merchant.
    let dead_ends = named((0..4000).map(|end| (end % 190 * TOWN + MERCHANTS + end / 190, PEOPLE + end)));
    let chains =
        named((2 * PEOPLE..2 * PEOPLE + 4000).filter(|link| link % 20 > 0).map(|link| (link - 1, link)));
    let mut edges = [&bought[..], &dead_ends, &chains].concat();
    let mut placements = Vec::new();
    for threads in [0, 4] {
        let (_folder, source) = edge_files(&edges);
        let snapshot = Cluster { nodes: 4, shards: 8, threads, ..SMALL }.load(&source).await.unwrap();
        snapshot.assert_is(&[], &edges);
        // Whole towns would give 0.81, and a hash 0.25.
        let together = [&bought, &dead_ends, &chains].map(|edges| locality(&snapshot, 4, edges));
        assert!(together[0].0 > 0.79 && together[0].1 > 0.7, "{together:.2?}");
        assert!(together[1].0 > 0.95 && together[2].0 > 0.95, "{together:.2?}");
        let shares = shares_of_weight(&snapshot);
        assert!(shares.iter().all(|share| (0.92..1.06).contains(share)), "{shares:.2?}");
        placements.push(snapshot.placement());
        edges.reverse();
    }
    assert!(placements[0] == placements[1]);
}

#[tokio::test]
async fn communities_that_have_no_busy_vertex_are_still_found() {
    let clubs = named(
        (0..6 * 3000).map(|row| (PEOPLE + row % 3000, PEOPLE + row % 3000 / 40 * 40 + random(row) % 40)),
    );
    let edges = [&purchases(anywhere)[..], &clubs].concat();
    let (_folder, source) = edge_files(&edges);
    let snapshot = Cluster { nodes: 4, shards: 8, ..SMALL }.load(&source).await.unwrap();
    let (on_a_node, _) = locality(&snapshot, 4, &clubs);
    assert!(on_a_node > 0.95, "{on_a_node}");
}

/// Half of the far purchases go to twelve towns, whose merchants then hear from nearly every node.
#[tokio::test]
async fn merchants_whom_all_pay_do_not_fill_a_few_nodes_links() {
    const NODES: usize = 48;
    let edges = purchases(|luck| if luck % 2 == 0 { luck / 2 % 12 } else { anywhere(luck / 2) });
    let (_folder, source) = edge_files(&edges);
    let snapshot =
        Cluster { nodes: NODES, shards: NODES as u32, threads: 1, ..SMALL }.load(&source).await.unwrap();
    let nodes = nodes_of(&snapshot, NODES);
    let slots = BTreeSet::from_iter(edges.iter().map(|(from, to)| (nodes[from], *to)));
    let mut received = [0; NODES];
    slots.iter().filter(|(from, to)| *from != nodes[to]).for_each(|(_, to)| received[nodes[to]] += 1);
    let fullest = (received.iter().max().unwrap() * NODES) as f64 / received.iter().sum::<usize>() as f64;
    // With no price on links it is 1.87.
    assert!(fullest < 1.3, "{fullest}: {received:?}");
}

#[tokio::test]
async fn towns_are_found_although_no_merchant_pays_another() {
    let merchants = BTreeSet::from_iter(purchases(anywhere).into_iter().map(|(_, to)| to));
    let edges = Vec::from_iter(purchases(anywhere).into_iter().filter(|(from, _)| !merchants.contains(from)));
    let (_folder, source) = edge_files(&edges);
    let snapshot = Cluster { nodes: 4, shards: 8, ..SMALL }.load(&source).await.unwrap();
    let (on_a_node, _) = locality(&snapshot, 4, &edges);
    assert!(on_a_node > 0.77, "{on_a_node}");
}
