//! The bound on a layout holds for graphs of every shape, where the prediction is only for power laws.

use phantom_format::graph::build_shards;
use phantom_layout::{Assignment, Census, Fullest, Layout, Mirroring, estimate_at_most};
use phantom_runtime::Workers;

const SHARDS: u32 = 32;
const VERTICES: i64 = 40_000;

fn scrambled(number: i64) -> i64 {
    let mix = |x: u64| (x ^ x >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    mix(mix(number as u64)) as i64
}

fn uniform(vertices: i64, edges: i64) -> Vec<(i64, i64)> {
    let end = |number| (scrambled(number) >> 16).rem_euclid(vertices);
    (0..edges).map(|edge| (end(2 * edge), end(2 * edge + 1))).collect()
}

fn shapes() -> Vec<(&'static str, Vec<(i64, i64)>)> {
    let all = || 1..VERTICES;
    let skewed = |v: i64| v * v / VERTICES * v / VERTICES;
    vec![
        ("uniform", uniform(VERTICES, 4 * VERTICES)),
        ("dense", uniform(2000, 200_000)),
        ("power law", uniform(VERTICES, 4 * VERTICES).iter().map(|&(a, b)| (skewed(a), skewed(b))).collect()),
        ("band", all().flat_map(|v| (1..5).map(move |step| (v, v + step))).collect()),
        ("pairs with wide ids", all().map(|v| (scrambled(2 * v), scrambled(2 * v + 1))).collect()),
        ("inward star", all().map(|v| (v, 0)).collect()),
        ("outward star", all().map(|v| (0, v)).collect()),
        ("few targets", all().flat_map(|v| (0..3).map(move |hub| (v, -((v + hub) % 50)))).collect()),
    ]
}

#[test]
fn no_node_holds_more_than_the_bound_whatever_the_shape_of_the_graph() {
    let workers = Workers::new(1);
    let mut excesses = Vec::new();
    for (name, edges) in shapes() {
        for nodes in [1, 2, 5, 16] {
            for mode in [Mirroring::Partial, Mirroring::Full, Mirroring::None] {
                let shards = build_shards(&[], &edges, SHARDS);
                let sizes = shards.iter().map(|(keys, _)| keys.len() as u32).collect();
                let assignment = Assignment {
                    ranks: (0..SHARDS).map(|shard| shard % nodes as u32).collect(),
                    sizes,
                    nodes,
                };
                let mut held = Vec::from_iter((0..nodes).map(|_| Vec::new()));
                shards.into_iter().enumerate().for_each(|(number, shard)| held[number % nodes].push(shard));
                let build =
                    |(rank, held)| Layout::build(&assignment, rank, held, mode, &workers).unwrap().census();
                let censuses = Vec::from_iter(held.into_iter().enumerate().map(build));
                let over_all = |both: fn(u64, u64) -> u64| {
                    censuses.iter().fold(Census::default(), |all, &census| all.combine(census, both))
                };
                let total = over_all(|a, b| a + b);
                let most = over_all(u64::max);
                assert_eq!(total.edge_ends, 2 * total.edges);

                let fullest = Fullest { vertices: most.vertices, edge_ends: most.edge_ends };
                let bound = estimate_at_most(total.vertices, total.edges, nodes, mode, fullest).census;
                let reserved_for = |it: Census| {
                    [it.vertices, it.edges, it.hubs, it.mirrors, it.phantoms, it.slots, it.bytes]
                };
                if reserved_for(most).iter().zip(reserved_for(bound)).any(|(&real, bound)| real > bound) {
                    let figures = [most, bound].map(reserved_for);
                    excesses.push(format!("{name} on {nodes} nodes, {mode}: {figures:?}"));
                }
            }
        }
    }
    assert!(excesses.is_empty(), "{excesses:#?}");
}
