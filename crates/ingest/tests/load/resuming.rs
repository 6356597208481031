//! An attempt that follows the loss of a node goes on from what the others have saved.

use phantom_format::graph::Piece;
use phantom_ingest::{Error, Saved, Source};
use phantom_tables::Input;

use crate::common::{Cluster, SMALL, csv};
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
async fn the_survivors_keep_edges_with_string_ids_too() {
    let folder = tempfile::tempdir().unwrap();
    let lines =
        Vec::from_iter(skewed(100_000, 3000).iter().map(|(source, target)| format!("n{source},n{target}")));
    let source = csv(folder.path(), &lines, None);
    let [before, after] = attempts();
    let first = SMALL.attempt(&source, &before).await.unwrap();
    for file in [0, 1, 3, 4] {
        std::fs::remove_file(folder.path().join(format!("edges/{file}.csv"))).unwrap();
    }
    assert!(SURVIVORS.attempt(&source, &after).await.unwrap().pieces == first.pieces);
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
async fn edges_in_memory_are_not_kept_either_if_the_disk_could_not_take_them_beside_the_shards() {
    let (folder, source) = edge_files(&skewed(100_000, 3000));
    let [before, after] = attempts();
    Cluster { free_disk: 1 << 16, ..SMALL }.attempt(&source, &before).await.unwrap();
    std::fs::remove_file(folder.path().join("edges/0.csv")).unwrap();
    assert!(SURVIVORS.attempt(&source, &after).await.is_err());
}

#[tokio::test]
async fn edges_that_would_crowd_the_shards_are_still_kept_until_the_vertices_are_placed() {
    let edges = towns();
    let (folder, source) = edge_files(&edges);
    let tight = |cluster| Cluster { free_disk: 4 * edges.len() as u64, ..cluster };
    let [before, after] = attempts();
    let failing = Cluster { full_disk: Some((2, Piece::KEYS)), ..tight(SMALL) };
    assert!(failing.attempt(&source, &before).await.is_err());
    std::fs::remove_file(folder.path().join("edges/0.csv")).unwrap();
    tight(SURVIVORS).attempt(&source, &after).await.unwrap().assert_is(&[], &edges);
    assert!(tight(SURVIVORS).attempt(&source, &after).await.is_err(), "they are not kept beside the shards");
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

#[tokio::test]
async fn a_doubt_that_only_reading_raises_fails_every_attempt() {
    let folder = tempfile::tempdir().unwrap();
    let mut rows = vec!["x,1,2".to_owned(); 5];
    rows[0] += "\n# 1 fan,3,4";
    for (file, row) in rows.iter().enumerate() {
        std::fs::write(folder.path().join(format!("{file}.csv")), format!("note,src,dst\n{row}")).unwrap();
    }
    let input = Input { edges: vec![folder.path().display().to_string()], ..Input::default() };
    let source = Source::Files(input.plan().unwrap());
    let [before, after] = attempts();
    for (cluster, parts) in [(SMALL, before), (SURVIVORS, after)] {
        let refusal = cluster.attempt(&source, &parts).await.err().unwrap().to_string();
        assert!(refusal.contains("\"# 1 fan,3,4\" may be a comment or a row"), "{refusal}");
    }
}

#[tokio::test]
async fn a_later_attempt_does_not_add_the_edges_of_a_file_that_has_been_replaced() {
    let (folder, source) = edge_files(&skewed(1000, 300));
    let [before, after] = attempts();
    SMALL.attempt(&source, &before).await.unwrap();
    let path = folder.path().join("edges/2.csv");
    let draft = folder.path().join("draft");
    std::fs::write(&draft, std::fs::read_to_string(&path).unwrap().replace('1', "2")).unwrap();
    std::fs::rename(draft, path).unwrap();
    let Err(Error::Input(error)) = SURVIVORS.attempt(&source, &after).await else { panic!() };
    assert!(error.contains("2.csv: it changed during the load"), "{error}");
}

#[tokio::test]
async fn a_node_that_cannot_open_a_file_is_named_and_the_others_can_read_its_share() {
    let edges = skewed(1000, 300);
    let (folder, source) = edge_files(&edges);
    let [before, mut after] = attempts();
    let path = folder.path().join("edges");
    let aside = folder.path().join("aside");
    // The first two nodes have read their files before the folder goes, and so do not miss it.
    after.push((Vec::new(), Saved::default()));
    SMALL.attempt(&source, &[before[0].clone(), before[1].clone(), after[2].clone()]).await.unwrap();
    std::fs::rename(&path, &aside).unwrap();
    let Err(Error::Inaccessible(node, _)) = SMALL.attempt(&source, &before).await else { panic!() };
    assert_eq!(node, "node2:1".to_owned().into());

    std::fs::rename(aside, path).unwrap();
    SMALL.attempt(&source, &after).await.unwrap().assert_is(&[], &edges);
}
