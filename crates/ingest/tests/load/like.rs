//! A load keeps an earlier snapshot's placement while that is good, and is right whatever it is given.

use std::collections::HashMap;

use phantom_format::columns::Value;
use phantom_format::graph::{Piece, ShardId, decode_column};
use phantom_ingest::NotKept;

use crate::common::{Cluster, SMALL, Snapshot, csv};
use crate::edge_files;
use crate::placement::{graph, locality, towns};

const FOUR: Cluster = Cluster { nodes: 4, ..SMALL };

/// The same graph, in which one account in so many has been replaced by a new one.
fn renewed(edges: &[(i64, i64)], one_in: i64, night: i64) -> Vec<(i64, i64)> {
    let renew = |id: i64| if id % one_in == night { id + (one_in << 57) } else { id };
    edges.iter().map(|&(source, target)| (renew(source), renew(target))).collect()
}

async fn load(cluster: Cluster, edges: &[(i64, i64)], earlier: Option<&Snapshot>) -> Snapshot {
    let (_folder, source) = edge_files(edges);
    let snapshot = cluster.load_like(&source, earlier).await.unwrap();
    snapshot.assert_is(&[], edges);
    snapshot
}

fn age(snapshot: &Snapshot) -> u32 {
    snapshot.summary.placement.as_ref().expect("it is placed").age
}

#[tokio::test]
async fn new_vertices_join_their_neighbours_night_after_night() {
    let mut edges = towns();
    let mut snapshot = load(FOUR, &edges, None).await;
    let (on_a_node, side_by_side) = locality(&snapshot, 4, &edges);
    for night in 0..5 {
        edges = renewed(&edges, 20, night);
        snapshot = load(FOUR, &edges, Some(&snapshot)).await;
        assert_eq!((age(&snapshot), snapshot.summary.not_kept), (night as u32 + 1, None));
    }
    // A quarter of the vertices are new by now. In their hash shards they would cost a third of both.
    let kept = locality(&snapshot, 4, &edges);
    assert!(
        kept.0 > 0.98 * on_a_node && kept.1 > 0.95 * side_by_side,
        "{kept:?}, {on_a_node}, {side_by_side}"
    );
}

#[tokio::test]
async fn a_kept_placement_does_not_depend_on_the_threads() {
    let earlier = load(FOUR, &towns(), None).await;
    let edges = renewed(&towns(), 10, 0);
    let alone = load(Cluster { threads: 0, ..FOUR }, &edges, Some(&earlier)).await;
    assert!(age(&alone) == 1 && alone.placement() == load(FOUR, &edges, Some(&earlier)).await.placement());
}

#[tokio::test]
async fn a_placement_that_no_longer_suits_is_searched_for_again() {
    let mut earlier = load(FOUR, &towns(), None).await;
    let regrouped = graph(|vertex, luck| vertex % 800 + luck % 50 * 800);
    let first_node = &earlier.placement()[0];
    let busier = towns().into_iter().filter(|(source, _)| first_node[..2000].contains(source));
    let lopsided = [towns(), Vec::from_iter(busier).repeat(4)].concat();
    for (edges, reason) in [
        (regrouped, NotKept::Decayed),
        (renewed(&towns(), 3, 0), NotKept::Unlike),
        (lopsided, NotKept::Uneven),
    ] {
        let snapshot = load(FOUR, &edges, Some(&earlier)).await;
        assert_eq!((age(&snapshot), snapshot.summary.not_kept), (0, Some(reason)));
        assert!(snapshot.placement() == load(FOUR, &edges, None).await.placement());
    }

    let cramped =
        load(Cluster { memory: Some(256 << 10), threads: 0, ..FOUR }, &towns()[..300], Some(&earlier)).await;
    assert_eq!(cramped.summary.not_kept, Some(NotKept::NoRoom));
    earlier.segments[0].pieces.remove(&(ShardId(5), Piece::KEYS));
    let snapshot = load(FOUR, &towns(), Some(&earlier)).await;
    assert_eq!((age(&snapshot), snapshot.summary.not_kept), (0, Some(NotKept::Unreadable)));
}

#[tokio::test]
async fn string_ids_keep_their_places_though_their_keys_shift() {
    let load = async |extra: &[&str], earlier: Option<&Snapshot>| {
        let folder = tempfile::tempdir().unwrap();
        let lines = towns().into_iter().map(|(source, target)| format!("n{source},n{target}"));
        let lines = Vec::from_iter(lines.chain(extra.iter().map(|&line| line.to_owned())));
        FOUR.load_like(&csv(folder.path(), &lines, None), earlier).await.unwrap()
    };
    let places = |snapshot: &Snapshot| {
        let mut places = HashMap::new();
        for shard in snapshot.shards() {
            let ids = decode_column(&snapshot.pieces[&(shard, Piece::IDS)]).unwrap();
            for (id, key) in ids.iter().zip(snapshot.keys(shard)) {
                let Value::String(id) = id else { panic!("an id is missing") };
                places.insert(id.to_vec(), (shard, key));
            }
        }
        places
    };
    let earlier = load(&[], None).await;
    let later = load(&["a,b"], Some(&earlier)).await;
    let [before, after] = [&earlier, &later].map(places);
    assert_eq!(age(&later), 1);
    assert!(before.iter().all(|(id, &(_, key))| after[id].1 == key + 2));
    assert!(before.iter().filter(|&(id, &(shard, _))| after[id].0 != shard).count() < before.len() / 50);
}
