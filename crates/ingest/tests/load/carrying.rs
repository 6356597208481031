//! A load takes the rows of unchanged files from an earlier snapshot, and makes the graph that reading them would.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use phantom_format::columns::{Column, Kind, Value};
use phantom_format::graph::{
    Piece, RowIndex, Topology, decode_column, decode_edge_column, decode_starts, holder,
};
use phantom_ingest::{EARLIER_IS_UNREADABLE, Error, NotKept, Saved, Source};
use phantom_tables::Input;

use crate::common::{Cluster, SMALL, Snapshot};
use crate::placement::{graph, towns};

/// A source, a target and an amount.
type Row = (i64, i64, i64);

/// Has pairs that other days have too, and pairs, self-loops and accounts that only it has.
fn day(day: i64) -> Vec<Row> {
    let common = (0..2000).map(|row| (row * 7 % 90, (row * row + day) % 97, row));
    let own =
        [(1000 + day, 1, 1), (1, 1000 + day, 2), (2000 + day, 2000 + day, 3), (999 + day, 999 + day, 4)];
    common.chain(own).collect()
}

fn write(path: &Path, hour: i64, rows: &[Row]) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    let line =
        |(source, target, amount): &Row| format!("{source},{target},{amount},{}\n", hour + amount % 24);
    fs::write(path, format!("src,dst,amount,hour\n{}", String::from_iter(rows.iter().map(line)))).unwrap();
}

fn plan(folder: &Path, filter: Option<&str>, input: &Input) -> Source {
    let edges = vec![folder.display().to_string()];
    Source::Files(Input { edges, edge_filter: filter.map(String::from), ..input.clone() }.plan().unwrap())
}

fn with_amounts() -> Input {
    Input { edge_columns: vec!["amount".into()], ..Input::default() }
}

fn integers(column: &Column) -> Vec<i64> {
    let integer = |value| match value {
        Value::Int(number) => number,
        Value::String(digits) => str::from_utf8(digits).unwrap().parse().unwrap(),
        other => panic!("{other:?}"),
    };
    column.iter().map(integer).collect()
}

/// Checks a snapshot's vertices, rows and counts against the `rows` that its filter keeps.
fn assert_has(snapshot: &Snapshot, input: &Input, mut rows: Vec<Row>) {
    if input.undirected {
        rows.extend(rows.clone().into_iter().map(|(source, target, amount)| (target, source, amount)));
    }
    let ids = Vec::from_iter(snapshot.shards().map(|shard| match input.string_ids {
        true => integers(&decode_column(&snapshot.pieces[&(shard, Piece::IDS)]).unwrap()),
        false => snapshot.keys(shard),
    }));
    let mut vertices = ids.concat();
    vertices.sort_unstable();
    assert_eq!(vertices, Vec::from_iter(BTreeSet::from_iter(rows.iter().flat_map(|row| [row.0, row.1]))));

    let mut stored = Vec::new();
    for shard in snapshot.shards() {
        let piece = |piece| &snapshot.pieces[&(shard, piece)];
        let topology = Topology::decode(piece(Piece::TOPOLOGY).clone()).unwrap();
        for other in snapshot.shards().filter(|&other| holder(shard, other) == shard) {
            let mut edges = Vec::new();
            topology.edges(other, |here, there, leaves| {
                let (here, there) = (ids[shard.index()][here as usize], ids[other.index()][there as usize]);
                edges.push(if leaves { (here, there, 0) } else { (there, here, 0) });
            });
            if input.edge_columns.is_empty() {
                stored.extend(edges);
                continue;
            }
            let index = RowIndex::decode(piece(Piece::ROW_INDEX)).unwrap();
            for span in index.spans(other) {
                let count = index.rows_of(span.chunk);
                let starts = decode_starts(piece(Piece::row_starts(span.chunk, 1)), count).unwrap();
                let amounts =
                    decode_edge_column(piece(Piece::edge_column(span.chunk, 0, 1)), Kind::Int, count);
                let amounts = integers(&amounts.unwrap());
                for (edge, rows) in span.rows_by_edge(&starts).unwrap() {
                    let (source, target, _) = edges[edge as usize];
                    stored.extend(amounts[rows].iter().map(|&amount| (source, target, amount)));
                }
            }
        }
    }
    let self_loops = rows.extract_if(.., |row| row.0 == row.1).count();
    let edges = BTreeSet::from_iter(rows.iter().map(|&(source, target, _)| (source, target, 0)));
    let summary = &snapshot.summary;
    let counts = [edges.len(), rows.len() - edges.len(), self_loops].map(|count| count as u64);
    assert_eq!([summary.edges, summary.repeated_edges, summary.self_loops], counts);
    stored.sort_unstable();
    rows.sort_unstable();
    assert!(stored == if input.edge_columns.is_empty() { Vec::from_iter(edges) } else { rows });
}

#[tokio::test]
async fn a_sliding_window_reads_only_its_new_day_on_any_number_of_nodes() {
    let undirected = Input { undirected: true, string_ids: true, ..Input::default() };
    let all = Input { undirected: true, string_ids: true, ..with_amounts() };
    let spilling = Cluster { memory: Some(4 << 20), threads: 0, ..SMALL };
    let clusters =
        [SMALL, SMALL, spilling, Cluster { nodes: 5, shards: 21, ..SMALL }, Cluster { nodes: 1, ..SMALL }];
    for input in [Input::default(), with_amounts(), undirected, all] {
        let folder = tempfile::tempdir().unwrap();
        (0..9).for_each(|number| write(&folder.path().join(format!("day={number}/0.csv")), 0, &day(number)));
        let mut earlier = None;
        for (night, cluster) in (0..).zip(clusters) {
            let filter = format!("day BETWEEN {night} AND {} AND amount <> 50", night + 3);
            let source = plan(folder.path(), Some(&filter), &input);
            let snapshot = cluster.load_like(&source, earlier.as_ref()).await.unwrap();
            assert_eq!(snapshot.carried, if night == 0 { 0 } else { 3 });
            assert_has(
                &snapshot,
                &input,
                (night..night + 4).flat_map(day).filter(|row| row.2 != 50).collect(),
            );
            earlier = Some(snapshot);
        }
    }
}

#[tokio::test]
async fn a_file_is_read_again_if_it_or_what_is_asked_of_it_has_changed() {
    let folder = tempfile::tempdir().unwrap();
    let path = |number: i64| folder.path().join(format!("{number}.csv"));
    (0..4).for_each(|number| write(&path(number), 24 * number, &day(number)));
    let mut earlier = None;
    // A file is read again on the night that the filter cuts through it, and on the next.
    for (hour, input, carried) in [
        (0, Input::default(), 0),
        (5, Input::default(), 3),
        (30, Input::default(), 2),
        (30, Input::default(), 4),
        (24, Input::default(), 3),
        (24, with_amounts(), 0),
        (24, Input { undirected: true, ..with_amounts() }, 0),
        (0, Input::default(), 0),
    ] {
        let source = plan(folder.path(), Some(&format!("hour >= {hour}")), &input);
        let snapshot = SMALL.load_like(&source, earlier.as_ref()).await.unwrap();
        assert_eq!(snapshot.carried, carried, "from hour {hour}");
        let kept = |number| day(number).into_iter().filter(move |row| 24 * number + row.2 % 24 >= hour);
        assert_has(&snapshot, &input, (0..4).flat_map(kept).collect());
        earlier = Some(snapshot);
    }
    write(&path(1), 0, &day(7)[100..]);
    fs::remove_file(path(2)).unwrap();
    let snapshot =
        SMALL.load_like(&plan(folder.path(), None, &Input::default()), earlier.as_ref()).await.unwrap();
    assert_eq!(snapshot.carried, 2);
    assert_has(&snapshot, &Input::default(), [&day(0), &day(7)[100..], &day(3)].concat());
}

#[tokio::test]
async fn carried_rows_take_part_in_keeping_a_placement_and_in_a_new_search() {
    // So few shards have blocks of several chunks, and one pair has more rows than a chunk.
    let cluster = Cluster { nodes: 2, shards: 2, ..SMALL };
    let rows = |edges: &[(i64, i64)]| Vec::from_iter((0..).zip(edges).map(|(row, it)| (it.0, it.1, row)));
    let towns = rows(&[towns(), vec![towns()[0]; 70_000]].concat());
    let regrouped = rows(&graph(|vertex, luck| vertex % 800 + luck % 50 * 800));
    for input in [Input::default(), with_amounts()] {
        let folder = tempfile::tempdir().unwrap();
        write(&folder.path().join("1.csv"), 0, &towns);
        write(&folder.path().join("2.csv"), 0, &towns[..towns.len() - 70_000]);
        let mut earlier = None;
        for (new, age, not_kept) in
            [(&towns[..900], 0, None), (&towns[900..2000], 1, None), (&regrouped, 0, Some(NotKept::Decayed))]
        {
            write(&folder.path().join("0.csv"), 0, new);
            let snapshot =
                cluster.load_like(&plan(folder.path(), None, &input), earlier.as_ref()).await.unwrap();
            assert_eq!(snapshot.carried, if earlier.is_some() { 2 } else { 0 });
            assert_has(&snapshot, &input, [new, &towns, &towns[..towns.len() - 70_000]].concat());
            let summary = &snapshot.summary;
            assert_eq!((summary.placement.as_ref().unwrap().age, summary.not_kept), (age, not_kept));
            earlier = Some(snapshot);
        }
    }
}

#[tokio::test]
async fn an_attempt_that_fails_while_it_carries_leaves_nothing_of_that_to_the_next() {
    let folder = tempfile::tempdir().unwrap();
    let path = |number: i64| folder.path().join(format!("{number}.csv"));
    (0..3).for_each(|number| write(&path(number), 0, &day(number)));
    let input = with_amounts();
    let mut earlier = SMALL.load(&plan(folder.path(), None, &input)).await.unwrap();
    write(&path(3), 0, &day(3));
    let source = plan(folder.path(), None, &input);
    let last = earlier.shards().last().unwrap();
    for piece in
        [Piece::KEYS, Piece::TOPOLOGY, Piece::ROW_INDEX, Piece::edge_column(0, 0, 1), Piece::origins(0)]
    {
        let dealt = |rank| ((rank..source.split_count()).step_by(3).collect(), Saved::default());
        let parts = Vec::from_iter((0..3).map(dealt));
        let bytes =
            earlier.pieces.remove(&(last, piece)).or(earlier.origin_pieces.remove(&(last, piece))).unwrap();
        let error = SMALL.run(&source, &parts, Some(&earlier)).await.unwrap_err();
        assert_eq!(error, Error::Input(EARLIER_IS_UNREADABLE.into()));
        earlier.pieces.insert((last, piece), bytes);
        for earlier in [Some(&earlier), Some(&earlier), None, Some(&earlier)] {
            let snapshot = SMALL.run(&source, &parts, earlier).await.unwrap();
            assert_has(&snapshot, &input, (0..4).flat_map(day).collect());
        }
    }
}
