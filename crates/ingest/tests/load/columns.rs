//! The columns that waiting jobs name are stored ahead of the rest.

use phantom_format::columns::Value;
use phantom_format::graph::Piece;
use phantom_ingest::Error;
use tempfile::tempdir;

use crate::common::{Cluster, SMALL, Snapshot, csv};
use crate::{lines, skewed};

const ROWS: i64 = 4000;

/// Loads a table of the even ids, with two narrow columns on either side of a `note`.
async fn load(cluster: Cluster, note: impl Fn(i64) -> String) -> Result<Snapshot, Error> {
    let folder = tempdir().unwrap();
    let ids = (0..ROWS).map(|row| 2 * row);
    let rows = Vec::from_iter(ids.map(|id| format!("{id},{},{},{}", 3 * id, note(id), -id)));
    let source = csv(folder.path(), &lines(&skewed(5000, 3000)), Some(("id,triple,note,negative", &rows)));
    let snapshot = cluster.load(&source).await?;
    for shard in snapshot.shards() {
        let columns = [0, 1, 2].map(|column| snapshot.column(shard, column));
        for (index, key) in snapshot.keys(shard).into_iter().enumerate() {
            let note = note(key);
            let expected = match key % 2 == 0 && (0..2 * ROWS).contains(&key) {
                true => [Value::Int(3 * key), Value::String(note.as_bytes()), Value::Int(-key)],
                false => [Value::Null; 3],
            };
            assert!(columns.each_ref().map(|column| column.get(index)) == expected, "vertex {key}");
        }
    }
    Ok(snapshot)
}

fn wide(id: i64) -> String {
    format!("n{id:05}").repeat(100)
}

#[tokio::test]
async fn named_columns_are_whole_before_any_other_is_stored_and_all_line_up() {
    // The widest column never goes first.
    let cases: [(&[usize], &[usize]); 4] = [(&[2], &[2]), (&[0, 2], &[0, 2]), (&[0, 1], &[0]), (&[], &[])];
    for (named, expected) in cases {
        for memory in [None, Some(1 << 20)] {
            let snapshot = load(Cluster { named: Some(named), memory, ..SMALL }, wide).await.unwrap();
            let (first, early) = snapshot.first.as_ref().unwrap();
            assert_eq!(first, expected);
            for shard in snapshot.shards() {
                let count = snapshot.summary.shards[shard.index()].pieces;
                assert!(early.contains(&(shard, Piece::ORDER)));
                assert!(memory.is_none() || count > Piece::chunk(2, 0, 3).0, "columns come in chunks");
                for column in 0..3 {
                    let mut chunks = Piece::of_column(column, 3, count).skip(1);
                    assert!(chunks.all(|piece| early.contains(&(shard, piece)) == first.contains(&column)));
                }
            }
        }
    }
}

#[tokio::test]
async fn a_table_is_read_once_if_the_named_columns_are_most_of_it() {
    let snapshot = load(Cluster { named: Some(&[0, 2]), ..SMALL }, |_| "n".into()).await.unwrap();
    assert!(snapshot.first.is_none());
}

#[tokio::test]
async fn rows_far_wider_than_the_first_do_not_make_one_huge_chunk() {
    // Each node samples the first of its files, and this is in the last.
    let note = |id| if id > 2 * ROWS - 200 { "n".repeat(400_000) } else { "n".repeat(30) };
    let cluster = Cluster { memory: Some(16 << 20), ..SMALL };
    let outcome = load(Cluster { named: Some(&[0]), ..cluster }, note).await;
    assert!(matches!(outcome, Err(Error::Memory(_))));
    load(cluster, note).await.unwrap();
}

#[tokio::test]
async fn a_doubt_about_a_property_fails_the_load_though_the_topology_was_stored_before_it_was_read() {
    for named in [None, Some(&[0][..])] {
        let note = |id| if id == 2 * (ROWS - 1) { "NULL".to_owned() } else { wide(id) };
        let outcome = load(Cluster { named, ..SMALL }, note).await;
        assert!(matches!(outcome, Err(Error::Input(reason)) if reason.contains("`note` is NULL, which may")));
    }
}
