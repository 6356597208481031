//! Every row with edge columns is stored once, at its own edge as both of its shards see it.

use std::path::Path;

use phantom_format::columns::{Kind, Value};
use phantom_format::graph::{Piece, RowIndex, Topology, decode_edge_column, decode_starts, holder};
use phantom_ingest::{Saved, Source};
use phantom_tables::Input;

use crate::common::{Cluster, SMALL, Snapshot};

/// A source, a target, and the row's number in the input.
pub type Row = (i64, i64, i64);

/// Communities with edges both ways and self-loops, and one pair that has a third of all rows.
pub fn rows(count: i64) -> Vec<Row> {
    let row = |row: i64| {
        let source = row * 7919 % 3001;
        let (source, target) =
            if row % 3 == 0 { (5, 6) } else { (source, source / 40 * 40 + row * row % 997 % 43) };
        if row % 11 == 0 { (target, source, row) } else { (source, target, row) }
    };
    (0..count).map(row).collect()
}

pub fn source(folder: &Path, rows: &[Row]) -> Source {
    for (file, rows) in rows.chunks(rows.len().div_ceil(5)).enumerate() {
        let lines =
            rows.iter().map(|(source, target, number)| format!("{source},{target},x,{number},n{number}\n"));
        let text = format!("src,dst,unused,number,name\n{}", String::from_iter(lines));
        std::fs::write(folder.join(format!("{file}.csv")), text).unwrap();
    }
    let edge_columns = vec!["name".into(), "number".into()];
    let input = Input { edges: vec![folder.display().to_string()], edge_columns, ..Input::default() };
    Source::Files(input.plan().unwrap())
}

/// The rows that leave each shard's vertices, or those that enter them, each read through that shard's own topology.
fn stored_rows(snapshot: &Snapshot, leaving: bool) -> Vec<Row> {
    let keys = snapshot.placement();
    let mut rows = Vec::new();
    for shard in snapshot.shards() {
        let topology =
            Topology::decode_with_loops(snapshot.pieces[&(shard, Piece::TOPOLOGY)].clone()).unwrap();
        for other in snapshot.shards() {
            let mut edges = Vec::new();
            topology.edges(other, |here, there, leaves| {
                let ends = (keys[shard.index()][here as usize], keys[other.index()][there as usize]);
                edges.push((
                    if leaves { ends } else { (ends.1, ends.0) },
                    leaves == leaving || other == shard,
                ));
            });
            let holder = holder(shard, other);
            let piece = |piece| &snapshot.pieces[&(holder, piece)];
            let index = RowIndex::decode(piece(Piece::ROW_INDEX)).unwrap();
            for span in index.spans(if holder == shard { other } else { shard }) {
                let count = index.rows_of(span.chunk);
                let column = |number, kind| {
                    decode_edge_column(piece(Piece::edge_column(span.chunk, number, 2)), kind, count)
                };
                let names = column(0, Kind::Text).unwrap();
                let numbers = column(1, Kind::Int).unwrap();
                let starts = decode_starts(piece(Piece::row_starts(span.chunk, 2)), count).unwrap();
                for (edge, own_rows) in span.rows_by_edge(&starts).unwrap() {
                    let ((source, target), is_wanted) = edges[edge as usize];
                    for row in own_rows.filter(|_| is_wanted) {
                        let Value::Int(number) = numbers.get(row) else { panic!("a number is missing") };
                        assert_eq!(names.get(row), Value::String(format!("n{number}").as_bytes()));
                        rows.push((source, target, number));
                    }
                }
            }
        }
    }
    rows.sort_unstable_by_key(|&(.., number)| number);
    rows
}

pub fn assert_has(snapshot: &Snapshot, rows: &[Row]) {
    snapshot.assert_is(&[], &Vec::from_iter(rows.iter().map(|&(source, target, _)| (source, target))));
    assert!(snapshot.summary.self_loops > 0);
    assert!(stored_rows(snapshot, true) == rows && stored_rows(snapshot, false) == rows);
    for (shard, summary) in snapshot.shards().zip(&snapshot.summary.shards) {
        let pieces = (0..summary.row_pieces).map(|number| Piece(Piece::ROW_INDEX.0 + number));
        let bytes: usize = pieces.map(|piece| snapshot.pieces[&(shard, piece)].len()).sum();
        assert_eq!(summary.row_bytes, bytes as u64);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_are_read_from_either_end_however_little_memory_sorted_them() {
    let folder = tempfile::tempdir().unwrap();
    let rows = rows(300_000);
    let source = source(folder.path(), &rows);
    for cluster in [
        SMALL,
        Cluster { nodes: 1, shards: 1, memory: Some(8 << 20), ..SMALL },
        Cluster { memory: Some(4 << 20), ..SMALL },
        Cluster { nodes: 4, shards: 3, threads: 0, ..SMALL },
    ] {
        assert_has(&cluster.load(&source).await.unwrap(), &rows);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_attempt_has_the_columns_of_the_rows_that_were_saved() {
    let folder = tempfile::tempdir().unwrap();
    let rows = rows(20_000);
    let source = source(folder.path(), &rows);
    let dealt = |rank| ((rank..source.split_count()).step_by(3).collect(), Saved::default());
    let parts = [0, 1, 2].map(dealt);
    Cluster { full_disk: Some((1, Piece::ROW_INDEX)), ..SMALL }.attempt(&source, &parts).await.unwrap_err();
    assert!(parts[0].1.memory() > 0, "the rows that were read are kept");
    assert_has(&SMALL.attempt(&source, &parts).await.unwrap(), &rows);
}
