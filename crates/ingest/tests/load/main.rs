//! A distributed load builds exactly the shards that one machine would.

mod checks;
mod columns;
mod common;
mod copies;
mod following;
mod hosting;
mod inheriting;
mod like;
mod lookup;
mod numbered;
mod placement;
mod resuming;
mod rows;
mod sharing;

use std::collections::BTreeSet;

use common::{Cluster, SMALL, csv};
use phantom_format::columns::Value;
use phantom_format::graph::{Piece, decode_column};
use phantom_ingest::{Error, Source};
use tempfile::{TempDir, tempdir};

/// A skewed multigraph with repeats, reverse edges and self-loops.
fn skewed(edges: usize, vertices: u64) -> Vec<(i64, i64)> {
    let mut state = 1u64;
    let mut vertex = move || {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (((state >> 40) % vertices) >> ((state >> 33) % 8)) as i64 - 5
    };
    (0..edges).map(|_| (vertex(), vertex())).collect()
}

fn lines(edges: &[(i64, i64)]) -> Vec<String> {
    edges.iter().map(|(source, target)| format!("{source},{target}")).collect()
}

fn edge_files(edges: &[(i64, i64)]) -> (TempDir, Source) {
    let folder = tempdir().unwrap();
    let source = csv(folder.path(), &lines(edges), None);
    (folder, source)
}

async fn check(clusters: &[Cluster], edges: &[(i64, i64)]) {
    let (_folder, source) = edge_files(edges);
    for cluster in clusters {
        cluster.load(&source).await.unwrap().assert_is(&[], edges);
    }
}

#[tokio::test]
async fn shards_are_the_same_whatever_the_nodes_and_threads() {
    let shapes = [(1, 1, 1), (1, 5, 4), (3, 8, 0), (4, 32, 2), (7, 3, 1), (40, 160, 1)];
    let clusters = shapes.map(|(nodes, shards, threads)| Cluster { nodes, shards, threads, ..SMALL });
    check(&clusters, &skewed(150_000, 20_000)).await;
}

#[tokio::test]
async fn awkward_graphs_load() {
    let hostile = [i64::MIN, i64::MAX, -1, 0, 1 << 32, i64::MIN + 1];
    let clique: Vec<_> = hostile.iter().flat_map(|&source| hostile.map(|target| (source, target))).collect();
    for edges in [&[][..], &[(7, 7)], &[(1, 2)], &clique] {
        check(&[SMALL], edges).await;
    }
}

#[tokio::test]
async fn blocks_and_questions_may_be_larger_than_a_batch() {
    let wide = |key: i64| key.wrapping_mul(0x2545_f491_4f6c_dd1d);
    let edges: Vec<_> = (0..400_000).map(|i| (wide(i), wide(i * 7 % 399_989))).collect();
    check(&[Cluster { nodes: 2, shards: 2, ..SMALL }], &edges).await;
}

#[tokio::test]
async fn edges_beyond_the_memory_limit_wait_on_disk() {
    check(&[Cluster { memory: Some(300_000), ..SMALL }], &skewed(400_000, 5000)).await;
}

#[tokio::test]
async fn one_pair_may_be_most_of_the_input() {
    let mut edges = skewed(1000, 100);
    edges.extend(std::iter::repeat_n((3, 4), 1_200_000));
    check(&[Cluster { memory: Some(300_000), ..SMALL }], &edges).await;
}

#[tokio::test]
async fn vertices_beyond_the_memory_limit_are_refused() {
    let (_folder, source) = edge_files(&skewed(100_000, 1 << 24));
    let outcome = Cluster { memory: Some(300_000), ..SMALL }.load(&source).await;
    assert!(matches!(outcome, Err(Error::Memory(_))));
}

#[tokio::test]
async fn properties_follow_their_vertices_and_are_null_for_the_rest() {
    let folder = tempdir().unwrap();
    let edges = skewed(5000, 3000);
    let vertices: Vec<i64> = (0..2000).map(|i| i * 2).collect();
    let note = |id: i64| format!("n{id}").repeat(if id == 8 { 200_000 } else { 100 });
    let rows: Vec<_> = vertices.iter().map(|&id| format!("{id},{},{}", id * 3, note(id))).collect();
    let source = csv(folder.path(), &lines(&edges), Some(("id,triple,note", &rows)));
    let snapshot = Cluster { memory: Some(1 << 20), ..SMALL }.load(&source).await.unwrap();

    snapshot.assert_is(&vertices, &edges);
    for shard in snapshot.shards() {
        assert!(snapshot.summary.shards[shard.index()].chunks > 1, "columns come in chunks");
        let triples = snapshot.column(shard, 0);
        let notes = snapshot.column(shard, 1);
        for (index, key) in snapshot.keys(shard).into_iter().enumerate() {
            let note = note(key);
            let expected = match vertices.binary_search(&key) {
                Ok(_) => (Value::Int(key * 3), Value::String(note.as_bytes())),
                Err(_) => (Value::Null, Value::Null),
            };
            assert!((triples.get(index), notes.get(index)) == expected, "vertex {key}");
        }
    }
}

#[tokio::test]
async fn string_ids_get_their_rank_in_byte_order_as_key() {
    let name = |key: i64| format!("{}{key}", ["é", "Z", "a", &"long".repeat(40)][key.rem_euclid(4) as usize]);
    let folder = tempdir().unwrap();
    let edges = skewed(200_000, 30_000);
    let vertices = Vec::from_iter(25_000..35_000);
    let edge_rows: Vec<_> = edges.iter().map(|&(a, b)| format!("{},{}", name(a), name(b))).collect();
    let vertex_rows: Vec<_> = vertices.iter().map(|&key| format!("{},{}", name(key), name(key))).collect();
    let source = csv(folder.path(), &edge_rows, Some(("id,again", &vertex_rows)));

    let all = edges.iter().flat_map(|&(source, target)| [source, target]).chain(vertices.iter().copied());
    let sorted = Vec::from_iter(all.map(name).collect::<BTreeSet<_>>());
    let rank = |key: i64| sorted.binary_search(&name(key)).unwrap() as i64;
    let edges: Vec<_> = edges.iter().map(|&(source, target)| (rank(source), rank(target))).collect();
    let vertices: Vec<_> = vertices.into_iter().map(rank).collect();

    for cluster in [Cluster { memory: Some(4 << 20), ..SMALL }, Cluster { nodes: 9, shards: 7, ..SMALL }] {
        let snapshot = cluster.load(&source).await.unwrap();
        snapshot.assert_is(&vertices, &edges);
        let mut described = 0;
        for shard in snapshot.shards() {
            let ids = decode_column(&snapshot.pieces[&(shard, Piece::IDS)]).unwrap();
            let keys = snapshot.keys(shard);
            assert!(ids.iter().eq(keys.iter().map(|&key| Value::String(sorted[key as usize].as_bytes()))));
            described += snapshot.column(shard, 0).iter().zip(ids.iter()).filter(|(a, b)| a == b).count();
        }
        assert_eq!(described, vertices.len());
    }
}

#[tokio::test]
async fn a_repeated_vertex_id_is_named_on_every_node() {
    for (prefix, quoted) in [("", "id 17 "), ("v", "id \"v17\" ")] {
        let folder = tempdir().unwrap();
        let rows: Vec<_> = (0..100).chain([17]).map(|id| format!("{prefix}{id},1")).collect();
        let source = csv(folder.path(), &[format!("{prefix}1,{prefix}2")], Some(("id,x", &rows)));
        let Err(Error::Input(message)) = SMALL.load(&source).await else { panic!("the load must fail") };
        assert!(message.contains(quoted) && message.contains(".csv"), "{message}");
    }
}

#[tokio::test]
async fn a_malformed_line_on_one_node_ends_the_load_on_all() {
    let folder = tempdir().unwrap();
    let mut rows = lines(&skewed(1_000_000, 1000));
    rows[399_998] = "3".into();
    let outcome = SMALL.load(&csv(folder.path(), &rows, None)).await;
    let Err(Error::Input(message)) = outcome else { panic!("the load must fail") };
    assert!(message.contains("1.csv") && message.contains("200000"), "{message}");
}

#[tokio::test]
async fn a_failed_sink_ends_the_load_on_all_nodes() {
    let (_folder, source) = edge_files(&skewed(1000, 100));
    for piece in [Piece::KEYS, Piece::TOPOLOGY] {
        let outcome = Cluster { full_disk: Some((1, piece)), ..SMALL }.load(&source).await;
        assert_eq!(outcome.unwrap_err(), Error::Disk("the disk is full".into()));
    }
}
