//! Vertices that are linked to each other end up together, if the graph has any such groups.

use std::collections::{BTreeSet, HashMap};

use phantom_format::columns::Value;
use phantom_format::graph::{Piece, decode_column};
use phantom_ingest::{NotPlaced, ShardSummary, Summary};
use tempfile::tempdir;

use crate::common::{Cluster, SMALL, Snapshot, csv};
use crate::{edge_files, lines};

const VERTICES: u64 = 40_000;

pub fn random(number: u64) -> u64 {
    let mixed = (number ^ number >> 31).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 8
}

/// Each vertex has 15 edges to others that `pick` draws. Ids say nothing of the vertices' numbers.
pub fn graph(pick: impl Fn(u64, u64) -> u64) -> Vec<(i64, i64)> {
    let edge = |row| (row % VERTICES, pick(row % VERTICES, random(row)));
    (0..15 * VERTICES).map(edge).map(|(from, to)| (random(!from) as i64, random(!to) as i64)).collect()
}

/// Half of the edges stay in a town of 50, and three in ten more in its region of 400.
pub fn towns() -> Vec<(i64, i64)> {
    graph(|vertex, luck| {
        let size = [50, 50, 50, 50, 50, 400, 400, 400, VERTICES, VERTICES][(luck % 10) as usize];
        vertex / size * size + luck / 10 % size
    })
}

/// The share of edges within a node, and the share whose ends are also near each other in one shard.
pub fn locality(snapshot: &Snapshot, nodes: usize, edges: &[(i64, i64)]) -> (f64, f64) {
    let mut places = HashMap::new();
    for (shard, keys) in snapshot.placement().into_iter().enumerate() {
        places.extend(keys.into_iter().zip(0usize..).map(|(key, index)| (key, (shard, index))));
    }
    let share = |test: &dyn Fn((usize, usize), (usize, usize)) -> bool| {
        edges.iter().filter(|(from, to)| test(places[from], places[to])).count() as f64 / edges.len() as f64
    };
    let node_of = |shard: usize| shard * nodes / snapshot.summary.shards.len();
    (share(&|a, b| node_of(a.0) == node_of(b.0)), share(&|a, b| a.0 == b.0 && a.1.abs_diff(b.1) < 1500))
}

/// Each shard against the mean, with half for its vertices and half for its links.
pub fn shares_of_weight(snapshot: &Snapshot) -> Vec<f64> {
    let Summary { shards, vertices, .. } = &snapshot.summary;
    let links: u64 = shards.iter().map(|shard| shard.links).sum();
    let share =
        |it: &ShardSummary| f64::from(it.vertices) / *vertices as f64 + it.links as f64 / links as f64;
    shards.iter().map(|shard| share(shard) * shards.len() as f64 / 2.0).collect()
}

#[tokio::test]
async fn regions_of_towns_are_found_and_packed_into_even_shards() {
    let edges = towns();
    let (_folder, source) = edge_files(&edges);
    let snapshot = Cluster { nodes: 4, shards: 8, ..SMALL }.load(&source).await.unwrap();
    snapshot.assert_is(&[], &edges);
    // Towns alone would give 0.65 and 0.57, and a hash 0.25 and 0.06.
    let (on_a_node, side_by_side) = locality(&snapshot, 4, &edges);
    assert!(on_a_node > 0.78 && side_by_side > 0.7, "{on_a_node}, {side_by_side}");
    assert!(
        snapshot.summary.shards.iter().all(|shard| shard.vertices.abs_diff(5000) < 100),
        "{:?}",
        snapshot.summary
    );
}

#[tokio::test]
async fn a_mesh_is_cut_into_patches() {
    let steps = [1, 199, 200, 201];
    let edges = graph(|vertex, luck| (vertex + steps[luck as usize % 4]) % VERTICES);
    let (_folder, source) = edge_files(&edges);
    let snapshot = Cluster { nodes: 4, shards: 8, ..SMALL }.load(&source).await.unwrap();
    snapshot.assert_is(&[], &edges);
    let (on_a_node, _) = locality(&snapshot, 4, &edges);
    assert!(on_a_node > 0.85, "{on_a_node}");
}

/// Each vertex of a 200 by 200 torus has edges to others within three steps of it.
fn smooth() -> Vec<(i64, i64)> {
    graph(|vertex, luck| (vertex / 200 + 197 + luck % 7) % 200 * 200 + (vertex + 197 + luck / 7 % 7) % 200)
}

#[tokio::test]
async fn any_run_of_shards_is_a_good_part() {
    let edges = smooth();
    let (_folder, source) = edge_files(&edges);
    let snapshot = Cluster { nodes: 8, shards: 64, threads: 1, ..SMALL }.load(&source).await.unwrap();
    // Cutting the torus into k squares would cut 0.017 sqrt(k) of the edges.
    for nodes in [2, 3, 5, 8, 13, 32] {
        let cut = 1.0 - locality(&snapshot, nodes, &edges).0;
        assert!(cut < 1.7 * 0.017 * (nodes as f64).sqrt(), "{nodes} nodes cut {cut}");
    }
}

/// Hubs' edges are merged by their mirrors, so it is the few other edges that must not be cut.
#[tokio::test]
async fn edges_to_hubs_neither_hide_locality_nor_outvote_it() {
    let local = Vec::from_iter(smooth().into_iter().take(6 * VERTICES as usize));
    // Hubs serve every 20th vertex, wherever it is. Following them would cut the fewest edges.
    let to_hubs = graph(|vertex, luck| VERTICES + vertex % 20 * 8 + luck % 8);
    let (_folder, source) = edge_files(&[&local[..], &to_hubs].concat());
    let snapshot = Cluster { nodes: 4, shards: 8, ..SMALL }.load(&source).await.unwrap();
    let (on_a_node, _) = locality(&snapshot, 4, &local);
    assert!(on_a_node > 0.9, "{on_a_node}");
}

#[tokio::test]
async fn repeated_edges_do_not_thin_out_the_sample() {
    let distinct = Vec::from_iter(smooth().into_iter().take(5 * VERTICES as usize));
    let (_folder, source) = edge_files(&distinct.repeat(12));
    let snapshot = Cluster { nodes: 4, shards: 8, ..SMALL }.load(&source).await.unwrap();
    let (on_a_node, _) = locality(&snapshot, 4, &distinct);
    assert!(on_a_node > 0.94, "{on_a_node}");
}

#[tokio::test]
async fn stars_and_tiny_components_need_few_messages_and_fill_even_shards() {
    let star = |leaf: u64| (leaf, VERTICES + leaf % 16);
    let pair = |vertex: u64| (2 * VERTICES + 2 * vertex, 2 * VERTICES + 2 * vertex + 1);
    let numbered = (0..VERTICES).map(star).chain((0..VERTICES / 2).map(pair));
    let edges = Vec::from_iter(numbered.map(|(from, to)| (random(from) as i64, random(to) as i64)));
    let (_folder, source) = edge_files(&edges);
    let snapshot = Cluster { nodes: 4, shards: 8, ..SMALL }.load(&source).await.unwrap();
    snapshot.assert_is(&[], &edges);
    // A target needs one message from each other node that has sources of its. A hash would make 15,000.
    let shards = snapshot.placement().into_iter().enumerate();
    let nodes: HashMap<_, _> =
        shards.flat_map(|(shard, keys)| keys.into_iter().map(move |key| (key, shard / 2))).collect();
    let cut = edges.iter().filter(|(from, to)| nodes[from] != nodes[to]);
    let messages = BTreeSet::from_iter(cut.map(|(from, to)| (nodes[from], to))).len();
    assert!(messages < 150, "{messages}");
    assert!(
        snapshot.summary.shards.iter().all(|shard| shard.vertices.abs_diff(10_000) < 1000),
        "{:?}",
        snapshot.summary
    );
}

#[tokio::test]
async fn the_placement_depends_neither_on_threads_nor_on_the_order_of_the_input() {
    let mut edges = towns();
    let mut placements = Vec::new();
    for threads in [0, 4] {
        let (_folder, source) = edge_files(&edges);
        placements.push(Cluster { threads, ..SMALL }.load(&source).await.unwrap().placement());
        edges.reverse();
    }
    assert!(placements[0] == placements[1]);
}

#[tokio::test]
async fn any_cluster_can_move_vertices() {
    let edges = towns();
    let (_folder, source) = edge_files(&edges);
    for (nodes, shards, threads) in [(1, 1, 1), (1, 5, 4), (7, 3, 1), (40, 160, 1)] {
        let snapshot = Cluster { nodes, shards, threads, ..SMALL }.load(&source).await.unwrap();
        snapshot.assert_is(&[], &edges);
        assert!(snapshot.summary.by_community && !snapshot.is_placed_by_hash(&[], &edges));
    }
}

#[tokio::test]
async fn vertices_stay_in_their_hash_shards_without_communities_or_without_room_to_look() {
    let random = graph(|_, luck| luck % VERTICES);
    for (edges, memory, reason) in
        [(random, None, NotPlaced::NoGain), (towns(), Some(5 << 19), NotPlaced::NoRoom)]
    {
        let (_folder, source) = edge_files(&edges);
        let snapshot = Cluster { memory, ..SMALL }.load(&source).await.unwrap();
        snapshot.assert_is(&[], &edges);
        assert!(!snapshot.summary.by_community && snapshot.is_placed_by_hash(&[], &edges));
        assert_eq!(snapshot.summary.not_placed, Some(reason));
    }
}

#[tokio::test]
async fn little_memory_still_places_while_the_edges_wait_on_disk() {
    let edges = smooth();
    let (_folder, source) = edge_files(&edges);
    let snapshot = Cluster { memory: Some(4 << 20), ..SMALL }.load(&source).await.unwrap();
    snapshot.assert_is(&[], &edges);
    let (on_a_node, _) = locality(&snapshot, SMALL.nodes, &edges);
    assert!(on_a_node > 0.9, "{on_a_node}");
}

#[tokio::test]
async fn string_ids_and_properties_move_with_their_vertices() {
    let folder = tempdir().unwrap();
    let edges = towns();
    // Some vertices have no row, and some rows no edge. They are too wide for one window.
    let described = Vec::from_iter((5000..VERTICES + 5000).map(|vertex| random(!vertex) as i64));
    let name = |key: &i64| format!("v{key:020}");
    let rows = Vec::from_iter(described.iter().map(|key| format!("{},{}", name(key), name(key).repeat(20))));
    let edge_rows = Vec::from_iter(edges.iter().map(|(from, to)| format!("{},{}", name(from), name(to))));
    let source = csv(folder.path(), &edge_rows, Some(("id,again", &rows)));
    let snapshot = Cluster { memory: Some(48 << 20), ..SMALL }.load(&source).await.unwrap();

    let all = edges.iter().flat_map(|&(from, to)| [from, to]).chain(described.iter().copied());
    let sorted = Vec::from_iter(all.collect::<BTreeSet<_>>());
    let rank = |key: &i64| sorted.binary_search(key).unwrap() as i64;
    let described = BTreeSet::from_iter(described.iter().map(rank));
    let edges = Vec::from_iter(edges.iter().map(|(from, to)| (rank(from), rank(to))));
    snapshot.assert_is(&Vec::from_iter(described.iter().copied()), &edges);
    assert!(locality(&snapshot, SMALL.nodes, &edges).0 > 0.7);
    for shard in snapshot.shards() {
        let ids = decode_column(&snapshot.pieces[&(shard, Piece::IDS)]).unwrap();
        let again = snapshot.column(shard, 0);
        for (index, key) in snapshot.keys(shard).into_iter().enumerate() {
            let id = name(&sorted[key as usize]);
            let row = id.repeat(20);
            let row = if described.contains(&key) { Value::String(row.as_bytes()) } else { Value::Null };
            assert!((ids.get(index), again.get(index)) == (Value::String(id.as_bytes()), row), "vertex {id}");
        }
    }
}

#[tokio::test]
async fn a_repeated_vertex_id_is_found_after_a_move() {
    let folder = tempdir().unwrap();
    let edges = towns();
    let rows = vec![format!("{},1", edges[0].0); 2];
    let error = SMALL.load(&csv(folder.path(), &lines(&edges), Some(("id,x", &rows)))).await.unwrap_err();
    assert!(error.to_string().contains(&format!("id {} is repeated", edges[0].0)), "{error}");
}

#[tokio::test]
async fn only_a_sparse_graph_is_placed_for_a_short_night() {
    let is_placed = async |edges: &[(i64, i64)], hurried| {
        let (_folder, source) = edge_files(edges);
        Cluster { hurried, ..SMALL }.load(&source).await.unwrap().summary.by_community
    };
    assert!(!is_placed(&towns(), SMALL.nodes).await);
    assert!(is_placed(&towns(), SMALL.nodes - 1).await);
    let chain = Vec::from_iter((0..300_000).map(|link| (link, link + 1)));
    assert!(is_placed(&chain, SMALL.nodes).await);
}

/// Every vertex has most of its neighbours in the first half, so all would rather be there.
#[tokio::test]
async fn no_node_is_drained_by_those_that_have_the_popular_vertices() {
    let edges = graph(|vertex, luck| match luck % 5 {
        0..3 => luck / 5 % (VERTICES / 2),
        _ => vertex / 20 * 20 + luck / 5 % 20,
    });
    let (_folder, source) = edge_files(&edges);
    let snapshot = Cluster { nodes: 32, shards: 32, threads: 1, ..SMALL }.load(&source).await.unwrap();
    assert!(snapshot.summary.by_community);
    let shares = shares_of_weight(&snapshot);
    assert!(shares.iter().all(|share| (0.92..1.06).contains(share)), "{shares:.2?}");
}
