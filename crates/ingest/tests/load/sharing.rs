//! A split that two nodes have is read by exactly one of them, whatever earlier attempts did.

use phantom_ingest::{Saved, Source};
use phantom_tables::Input;
use tempfile::TempDir;

use crate::common::{Cluster, SMALL, Snapshot};
use crate::{lines, skewed};

const FILES: usize = 90;
const ROWS: usize = 180_000;

fn many_files() -> (TempDir, Source, Vec<(i64, i64)>) {
    let folder = tempfile::tempdir().unwrap();
    let edges = skewed(ROWS as _, 30_000);
    for (file, some) in edges.chunks(ROWS / FILES).enumerate() {
        std::fs::write(
            folder.path().join(format!("{file:02}.csv")),
            format!("src,dst\n{}\n", lines(some).join("\n")),
        )
        .unwrap();
    }
    let input = Input { edges: vec![folder.path().display().to_string()], ..Input::default() };
    (folder, Source::Files(input.plan().unwrap()), edges)
}

/// Every split is on two of three nodes.
fn overlapping(saved: &[Saved; 3]) -> Vec<(Vec<usize>, Saved)> {
    (0..3).map(|rank| ((0..FILES).filter(|split| split % 3 != rank).collect(), saved[rank].clone())).collect()
}

fn assert_each_row_once(snapshot: &Snapshot, edges: &[(i64, i64)]) {
    snapshot.assert_is(&[], edges);
    let summary = &snapshot.summary;
    assert_eq!(summary.edges + summary.repeated_edges + summary.self_loops, edges.len() as u64);
}

#[tokio::test]
async fn shared_splits_are_read_once_and_the_survivors_of_a_loss_keep_theirs() {
    for memory in [None, Some(1 << 21)] {
        let (folder, source, edges) = many_files();
        let saved = Default::default();
        let first = Cluster { memory, ..SMALL }.attempt(&source, &overlapping(&saved)).await;
        assert_each_row_once(&first.unwrap(), &edges);

        let survivors = Cluster { memory, nodes: 2, ..SMALL };
        let parts = [0, 1].map(|rank| (Vec::from_iter(0..FILES), saved[rank].clone()));
        assert_each_row_once(&survivors.attempt(&source, &parts).await.unwrap(), &edges);
        drop(folder);
        assert_each_row_once(&survivors.attempt(&source, &parts).await.unwrap(), &edges);
    }
}

#[tokio::test]
async fn a_split_that_two_nodes_opened_in_different_attempts_counts_once() {
    let (_folder, source, edges) = many_files();
    let saved = Default::default();
    for (splits, saved) in overlapping(&saved) {
        let others = (0..FILES).filter(|split| !splits.contains(split)).collect();
        Cluster { nodes: 2, ..SMALL }
            .attempt(&source, &[(splits, saved), (others, Saved::default())])
            .await
            .unwrap();
    }
    assert_each_row_once(&SMALL.attempt(&source, &overlapping(&saved)).await.unwrap(), &edges);
}
