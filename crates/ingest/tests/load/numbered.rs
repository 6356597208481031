//! An attempt that goes on from the stored ids of another sends only what was lost.

use phantom_format::graph::{Piece, ShardId};
use phantom_ingest::{Error, Saved, Source};

use crate::common::{Cluster, SMALL, Snapshot, csv};
use crate::placement::towns;
use crate::{edge_files, lines, rows, skewed};

const FIVE: Cluster = Cluster { nodes: 5, shards: 20, ..SMALL };

type Parts = Vec<(Vec<usize>, Saved)>;

fn dealt(source: &Source) -> Parts {
    (0..5).map(|rank| ((rank..source.split_count()).step_by(5).collect(), Saved::default())).collect()
}

/// Loses the last node. The first reads its splits, and each of the others builds one of its shards.
async fn lose_one(
    cluster: Cluster,
    source: &Source,
    parts: &mut Parts,
    first: &Snapshot,
) -> Result<Snapshot, Error> {
    let (splits, _) = parts.pop().unwrap();
    parts[0].0.extend(splits);
    parts[0].0.sort_unstable();
    let nodes = parts.len();
    let ranks = (0..)
        .zip(cluster.ranks())
        .map(|(shard, rank)| if (rank as usize) < nodes { rank } else { shard % nodes as u32 });
    Cluster { nodes, ..cluster }.resume(source, parts, &Vec::from_iter(ranks), first).await
}

fn sent(snapshot: &Snapshot) -> u64 {
    snapshot.bytes_sent.iter().sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn the_next_attempts_have_the_same_shards_whatever_was_kept() {
    let small = skewed(300, 200);
    for (edges, prefix) in [(towns(), ""), (towns(), "n"), (small.clone(), ""), (small, "n")] {
        let folder = tempfile::tempdir().unwrap();
        let lines =
            Vec::from_iter(edges.iter().map(|(source, target)| format!("{prefix}{source},{prefix}{target}")));
        let rows =
            Vec::from_iter((edges[0].0..edges[0].0 + 200).map(|id| format!("{prefix}{id},{}", id % 7)));
        let source = csv(folder.path(), &lines, Some(("id,x", &rows)));
        let plenty = (None, u64::MAX);
        let between: [(_, fn(&Saved)); 6] = [
            (plenty, |_| {}),
            (plenty, Saved::trim),
            (plenty, Saved::discard),
            ((Some(2 << 20), u64::MAX), |_| {}),
            ((Some(8 << 20), u64::MAX), Saved::spill),
            ((None, 4 * edges.len() as u64), Saved::spill),
        ];
        for ((memory, free_disk), pause) in between {
            let cluster = Cluster { memory, free_disk, ..FIVE };
            let mut parts = dealt(&source);
            let mut earlier = cluster.attempt(&source, &parts).await.unwrap();
            for _ in 0..2 {
                parts.iter().skip(1).for_each(|(_, saved)| pause(saved));
                let later = lose_one(cluster, &source, &mut parts, &earlier).await.unwrap();
                let topology = |it: &Snapshot| {
                    Vec::from_iter(
                        it.pieces.clone().into_iter().filter(|((_, piece), _)| *piece <= Piece::TOPOLOGY),
                    )
                };
                assert!(topology(&later) == topology(&earlier), "{prefix:?} {memory:?} {free_disk}");
                let counts = |it: &Snapshot| {
                    (
                        it.summary.edges,
                        it.summary.self_loops,
                        it.summary.placement.clone(),
                        it.summary.tallies.clone(),
                    )
                };
                assert_eq!(counts(&later), counts(&earlier));
                earlier = later;
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_row_is_stored_once_and_only_the_lost_shards_are_sent_theirs() {
    let folder = tempfile::tempdir().unwrap();
    let rows = rows::rows(150_000);
    let source = rows::source(folder.path(), &rows);
    let mut parts = dealt(&source);
    let first = FIVE.attempt(&source, &parts).await.unwrap();
    let again = FIVE.resume(&source, &parts, &FIVE.ranks(), &first).await.unwrap();
    rows::assert_has(&again, &rows);
    assert!(sent(&again) < sent(&first) / 8, "{} of {}", sent(&again), sent(&first));
    for file in 0..4 {
        std::fs::remove_file(folder.path().join(format!("{file}.csv"))).unwrap();
    }
    rows::assert_has(&lose_one(FIVE, &source, &mut parts, &again).await.unwrap(), &rows);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_attempt_that_stops_while_it_packs_leaves_every_row_for_the_next() {
    let folder = tempfile::tempdir().unwrap();
    let rows = rows::rows(150_000);
    let source = rows::source(folder.path(), &rows);
    let mut parts = dealt(&source);
    let first = FIVE.attempt(&source, &parts).await.unwrap();
    parts[1].1.trim();
    let failing = Cluster { full_disk: Some((1, Piece::row_starts(0, 2))), ..FIVE };
    failing.resume(&source, &parts, &FIVE.ranks(), &first).await.unwrap_err();
    rows::assert_has(&lose_one(FIVE, &source, &mut parts, &first).await.unwrap(), &rows);
}

#[tokio::test(flavor = "multi_thread")]
async fn without_the_ids_of_one_shard_the_vertices_are_numbered_anew() {
    let edges = towns();
    let (_folder, source) = edge_files(&edges);
    let mut parts = dealt(&source);
    let mut first = FIVE.attempt(&source, &parts).await.unwrap();
    first.pieces.remove(&(ShardId(7), Piece::KEYS));
    lose_one(FIVE, &source, &mut parts, &first).await.unwrap().assert_is(&[], &edges);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_was_kept_under_another_numbering_is_not_used() {
    let edges = towns();
    let (_folder, source) = edge_files(&edges);
    let mut parts = dealt(&source);
    FIVE.attempt(&source, &parts).await.unwrap();
    let other = Cluster { nodes: 2, ..FIVE }.load(&source).await.unwrap();
    let resumed = lose_one(FIVE, &source, &mut parts, &other).await.unwrap();
    assert!(resumed.placement() == other.placement());
    resumed.assert_is(&[], &edges);
}

#[tokio::test(flavor = "multi_thread")]
async fn edges_that_the_stored_ids_are_not_of_are_refused() {
    let edges = skewed(1000, 300);
    let (_folder, source) = edge_files(&edges);
    let first = FIVE.attempt(&source, &dealt(&source)).await.unwrap();
    let mut renamed = edges.clone();
    renamed[0].0 = 5000;
    for changed in [&renamed[..], &edges[1..]] {
        let folder = tempfile::tempdir().unwrap();
        let source = csv(folder.path(), &lines(changed), None);
        let error = FIVE.resume(&source, &dealt(&source), &FIVE.ranks(), &first).await.unwrap_err();
        assert!(error.to_string().contains("the input changed"), "{error}");
    }
}
