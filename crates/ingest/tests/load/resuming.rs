//! An attempt that follows the loss of a node goes on from what the others have saved.

use phantom_ingest::{Saved, Source};

use crate::common::{Cluster, SMALL};
use crate::placement::towns;
use crate::{edge_files, skewed};

/// Five files on three nodes, and then on the two that are left.
fn attempts() -> [Vec<(Vec<usize>, Saved)>; 2] {
    let [first, second, lost] = std::array::from_fn(|_| Saved::default());
    let before = vec![(vec![0, 3], first.clone()), (vec![1, 4], second.clone()), (vec![2], lost)];
    [before, vec![(vec![0, 2, 3], first), (vec![1, 4], second)]]
}

const SURVIVORS: Cluster = Cluster { nodes: 2, ..SMALL };

#[tokio::test]
async fn the_survivors_read_only_the_lost_nodes_edges() {
    for memory in [None, Some(1 << 20)] {
        let edges = skewed(100_000, 3000);
        let (folder, source) = edge_files(&edges);
        assert_eq!(Source::split_count(&source), 5);
        let [before, after] = attempts();
        Cluster { memory, ..SMALL }.attempt(&source, &before).await.unwrap();
        for file in [0, 1, 3, 4] {
            std::fs::remove_file(folder.path().join(format!("edges/{file}.csv"))).unwrap();
        }
        Cluster { memory, ..SURVIVORS }.attempt(&source, &after).await.unwrap().assert_is(&[], &edges);
    }
}

#[tokio::test]
async fn edges_that_crowd_the_disk_are_not_kept_and_are_read_again() {
    let edges = towns();
    let (folder, source) = edge_files(&edges);
    let crowded = |cluster| Cluster { memory: Some(2 << 20), free_disk: 1 << 16, ..cluster };
    let [before, after] = attempts();
    crowded(SMALL).attempt(&source, &before).await.unwrap().assert_is(&[], &edges);
    crowded(SURVIVORS).attempt(&source, &after).await.unwrap().assert_is(&[], &edges);
    std::fs::remove_file(folder.path().join("edges/0.csv")).unwrap();
    assert!(crowded(SURVIVORS).attempt(&source, &after).await.is_err());
}

#[tokio::test]
async fn a_placement_outlasts_the_loss_of_a_node() {
    let edges = towns();
    let (_folder, source) = edge_files(&edges);
    let [before, after] = attempts();
    let first = SMALL.attempt(&source, &before).await.unwrap();
    let second = SURVIVORS.attempt(&source, &after).await.unwrap();
    second.assert_is(&[], &edges);
    assert!(second.summary.by_community && second.placement() == first.placement());
    // A search on two nodes cuts the graph in other places.
    assert!(SURVIVORS.load(&source).await.unwrap().placement() != first.placement());
}
