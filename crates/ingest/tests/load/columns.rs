//! The vertex table is stored as it was read, and its rows are tied to their vertices.

use phantom_format::columns::{Column, Value};
use phantom_format::graph::{
    Bundle, ChunkOrder, Piece, ShardId, SplitIndex, decode_destinations, decode_splits, read_column,
};
use phantom_ingest::Error;
use tempfile::tempdir;

use crate::common::{Cluster, SMALL, Snapshot, csv};
use crate::{lines, skewed};

const ROWS: i64 = 4000;

impl Snapshot {
    /// One property of a shard's vertices, put together as the format says. The input must have been decoded.
    pub fn column(&self, shard: ShardId, column: usize) -> Column {
        let mut parts = Vec::new();
        let mut destinations = Vec::new();
        for source in self.shards() {
            for (split, _) in decode_splits(&self.pieces[&(source, Piece::SPLITS)]).unwrap() {
                let index = SplitIndex::decode(&self.splits[&(split, 0)]).unwrap();
                for (_, piece) in
                    index.bundles.iter().zip(1..).filter(|(columns, _)| columns.contains(&column))
                {
                    let slabs = Bundle::slabs_of(column, &self.splits[&(split, piece)]).unwrap();
                    parts.extend(slabs.iter().map(|slab| Column::decode(&slab.bytes).unwrap()));
                }
            }
            let pieces = (0..).map_while(|number| self.pieces.get(&(source, Piece::destinations(number))));
            destinations.extend(pieces.flat_map(|piece| decode_destinations(piece).unwrap()));
        }
        let all = Column::concat(parts[0].kind(), &parts);
        assert_eq!(all.len(), destinations.len());
        let own =
            all.take((0..).zip(destinations).filter(|&(_, to)| to == shard.0).map(|(row, _)| Some(row)));
        read_column([&self.pieces[&(shard, Piece::ORDER)][..], &own.encode()]).unwrap()
    }
}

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

#[tokio::test]
async fn rows_far_wider_than_the_first_do_not_make_one_huge_chunk() {
    let note = |id| if id > 2 * ROWS - 200 { "n".repeat(400_000) } else { "n".repeat(30) };
    let snapshot = load(Cluster { memory: Some(16 << 20), ..SMALL }, note).await.unwrap();
    for shard in snapshot.shards() {
        let notes = snapshot.column(shard, 1);
        for indices in ChunkOrder::decode(&snapshot.pieces[&(shard, Piece::ORDER)]).unwrap().chunks() {
            assert!(notes.take(indices.into_iter().map(Some)).memory() < 2 << 20);
        }
    }
}

#[tokio::test]
async fn a_doubt_about_a_property_fails_the_load_though_the_topology_is_sound() {
    let note = |id| if id == 2 * (ROWS - 1) { "NULL".to_owned() } else { format!("n{id:05}").repeat(100) };
    let outcome = load(SMALL, note).await;
    assert!(matches!(outcome, Err(Error::Input(reason)) if reason.contains("`note` is NULL, which may")));
}
