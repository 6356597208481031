//! A load inherits the segments that have the rows of unchanged files, and makes the graph that reading them would.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use phantom_format::columns::{Column, Kind, Value};
use phantom_format::graph::{
    Piece, RowIndex, Topology, decode_column, decode_edge_column, decode_starts, holder,
};
use phantom_ingest::{NotKept, Saved, Source};
use phantom_tables::Input;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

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
    let mut row_ends = vec![0; ids.len()];
    for shard in snapshot.shards() {
        let piece = |piece| &snapshot.pieces[&(shard, piece)];
        let topology = Topology::decode_with_loops(piece(Piece::TOPOLOGY).clone()).unwrap();
        let links = snapshot.shards().map(|other| topology.link_count(other) as u64).sum::<u64>();
        assert_eq!(snapshot.summary.shards[shard.index()].links, links);
        for other in snapshot.shards() {
            let theirs =
                Topology::decode_with_loops(snapshot.pieces[&(other, Piece::TOPOLOGY)].clone()).unwrap();
            let [mut here, mut there] = [Vec::new(), Vec::new()];
            topology.links(other, |near, far, way| here.push((near, far, way)));
            theirs.links(shard, |near, far, way| there.push((far, near, way.reversed())));
            assert!(shard == other || here == there, "both shards have the same block");
        }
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
                [shard, other].iter().for_each(|end| row_ends[end.index()] += span.rows.len() as u64);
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
    let self_loops = rows.iter().filter(|row| row.0 == row.1).count();
    let edges = BTreeSet::from_iter(
        rows.iter().filter(|row| row.0 != row.1).map(|&(source, target, _)| (source, target, 0)),
    );
    let summary = &snapshot.summary;
    let counts = [edges.len(), rows.len() - edges.len() - self_loops, self_loops].map(|count| count as u64);
    assert_eq!([summary.edges, summary.repeated_edges, summary.self_loops], counts);
    assert!(summary.shards.iter().map(|shard| shard.row_ends).eq(row_ends));
    stored.sort_unstable();
    rows.sort_unstable();
    assert!(stored == if input.edge_columns.is_empty() { Vec::from_iter(edges) } else { rows });
}

#[tokio::test]
async fn a_sliding_window_reads_only_its_new_day_on_any_number_of_nodes() {
    let undirected = Input { undirected: true, string_ids: true, ..Input::default() };
    let all = Input { undirected: true, string_ids: true, ..with_amounts() };
    let spilling = Cluster { memory: Some(4 << 20), threads: 0, ..SMALL };
    let clusters = [SMALL, SMALL, spilling, Cluster { nodes: 5, ..SMALL }, Cluster { nodes: 1, ..SMALL }];
    for input in [Input::default(), with_amounts(), undirected, all] {
        let folder = tempfile::tempdir().unwrap();
        (0..9).for_each(|number| write(&folder.path().join(format!("day={number}/0.csv")), 0, &day(number)));
        let mut earlier = None;
        for (night, cluster) in (0..).zip(clusters) {
            let filter = format!("day BETWEEN {night} AND {} AND amount <> 50", night + 3);
            let source = plan(folder.path(), Some(&filter), &input);
            let snapshot = cluster.load_like(&source, earlier.as_ref()).await.unwrap();
            // On the fourth night only a quarter of the first segment is alive, so that day is read too.
            assert_eq!(snapshot.inherited, [0, 3, 3, 2, 3][night as usize], "night {night}");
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
async fn a_table_of_many_files_gains_each_new_one_without_reading_its_neighbours() {
    for input in [Input::default(), with_amounts()] {
        let folder = tempfile::tempdir().unwrap();
        let rows = |file: i64| day(file).split_off(1990);
        let path = |file: i64| folder.path().join(format!("day={file:03}/0.csv"));
        let mut files = BTreeSet::new();
        let mut earlier = None;
        // In the end there are more origins than a byte can number.
        for (night, added) in
            [0..300, 300..301, 301..401, 401..402, 402..502, 502..503].into_iter().enumerate()
        {
            added.clone().for_each(|file| write(&path(file), 0, &rows(file)));
            files.extend(added.clone());
            let snapshot =
                SMALL.load_like(&plan(folder.path(), None, &input), earlier.as_ref()).await.unwrap();
            let read = snapshot.segments.last().unwrap().rows;
            assert_eq!(read as usize, added.flat_map(rows).count(), "night {night}");
            earlier = Some(snapshot);
        }
        for file in [7, 350, 500] {
            files.remove(&file);
            fs::remove_file(path(file)).unwrap();
        }
        let snapshot = SMALL.load_like(&plan(folder.path(), None, &input), earlier.as_ref()).await.unwrap();
        assert!(snapshot.inherited > 256);
        assert_has(&snapshot, &input, files.into_iter().flat_map(rows).collect());
    }
}

#[tokio::test]
async fn a_file_is_read_again_if_it_or_what_is_asked_of_it_has_changed() {
    let folder = tempfile::tempdir().unwrap();
    let path = |number: i64| folder.path().join(format!("{number}.csv"));
    (0..4).for_each(|number| write(&path(number), 24 * number, &day(number)));
    let mut earlier = None;
    // A file is read again on the night that the filter cuts through it, and on the next.
    for (hour, input, inherited) in [
        (0, Input::default(), 0),
        (5, Input::default(), 3),
        (30, Input::default(), 2),
        (30, Input::default(), 4),
        // The first file gives no row, and all else in its segment is dead.
        (24, Input::default(), 2),
        (24, with_amounts(), 0),
        (24, Input { undirected: true, ..with_amounts() }, 0),
        (0, Input::default(), 0),
    ] {
        let source = plan(folder.path(), Some(&format!("hour >= {hour}")), &input);
        let snapshot = SMALL.load_like(&source, earlier.as_ref()).await.unwrap();
        assert_eq!(snapshot.inherited, inherited, "from hour {hour}");
        let kept = |number| day(number).into_iter().filter(move |row| 24 * number + row.2 % 24 >= hour);
        assert_has(&snapshot, &input, (0..4).flat_map(kept).collect());
        earlier = Some(snapshot);
    }
    write(&path(1), 0, &day(7)[100..]);
    fs::remove_file(path(2)).unwrap();
    let snapshot =
        SMALL.load_like(&plan(folder.path(), None, &Input::default()), earlier.as_ref()).await.unwrap();
    assert_eq!(snapshot.inherited, 2);
    assert_has(&snapshot, &Input::default(), [&day(0), &day(7)[100..], &day(3)].concat());
}

#[tokio::test]
async fn inherited_rows_take_part_in_judging_a_placement() {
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
        for (new, age) in [(&towns[..900], 0), (&towns[900..2000], 1)] {
            write(&folder.path().join("0.csv"), 0, new);
            let snapshot =
                cluster.load_like(&plan(folder.path(), None, &input), earlier.as_ref()).await.unwrap();
            assert_eq!(snapshot.inherited, if earlier.is_some() { 2 } else { 0 });
            assert_has(&snapshot, &input, [new, &towns, &towns[..towns.len() - 70_000]].concat());
            assert_eq!(snapshot.summary.placement.as_ref().unwrap().age, age);
            earlier = Some(snapshot);
        }
        write(&folder.path().join("0.csv"), 0, &regrouped);
        let outcome = cluster.load_like(&plan(folder.path(), None, &input), earlier.as_ref()).await;
        assert_eq!(outcome.err(), Some(NotKept::Decayed.into()));
    }
}

#[tokio::test]
async fn a_graph_that_was_left_unplaced_for_a_short_night_is_placed_for_a_long_one() {
    let folder = tempfile::tempdir().unwrap();
    write(&folder.path().join("0.csv"), 0, &Vec::from_iter(towns().iter().map(|it| (it.0, it.1, 0))));
    let hurried = Cluster { hurried: SMALL.nodes, ..SMALL };
    let source = plan(folder.path(), None, &Input::default());
    let first = hurried.load(&source).await.unwrap();
    let second = hurried.load_like(&source, Some(&first)).await.unwrap();
    assert_eq!((second.summary.by_community, second.inherited), (false, 1));
    assert_eq!(SMALL.load_like(&source, Some(&second)).await.err(), Some(NotKept::Unplaced.into()));
}

/// Accounts come and go in waves, so shards shrink and grow. Half of the rows are among a few pairs, which many files have.
fn random_file(random: &mut SmallRng, wave: i64) -> Vec<Row> {
    let accounts = random.random_range(1..1500);
    let row = |amount| {
        let [source, step] = [random.random_range(0..accounts), random.random_range(0..9)];
        match random.random_range(0..4) {
            0 | 1 => (source % 40, step, amount),
            2 => (100 * wave + source, 100 * wave + source + step, amount),
            _ => (100 * wave + source, step, amount),
        }
    };
    (0..3 * accounts).map(row).collect()
}

#[tokio::test]
async fn thirty_nights_of_additions_corrections_and_removals_equal_their_input() {
    let strings = Input { string_ids: true, ..with_amounts() };
    for (seed, input) in (0..).zip([Input::default(), with_amounts(), strings]) {
        let random = &mut SmallRng::seed_from_u64(seed);
        let cluster = Cluster { shards: random.random_range(3..9), ..SMALL };
        let folder = tempfile::tempdir().unwrap();
        let path = |file: i64| folder.path().join(format!("{file}.csv"));
        let mut files = BTreeMap::new();
        let mut earlier = None;
        let [mut moves, mut dead_rows, mut most_segments] = [0; 3];
        for night in 0..30 {
            let added = 10 * night..10 * night + if night == 0 { 8 } else { random.random_range(0..3) };
            let corrected = Vec::from_iter(files.keys().copied().filter(|_| random.random_ratio(1, 25)));
            for file in added.chain(corrected) {
                files.insert(file, random_file(random, file));
                write(&path(file), 0, &files[&file]);
            }
            for (file, _) in files.extract_if(1.., |_, _| night > 0 && random.random_ratio(1, 15)) {
                fs::remove_file(path(file)).unwrap();
            }
            let source = plan(folder.path(), None, &input);
            let snapshot = cluster.load_like(&source, earlier.as_ref()).await.unwrap();
            assert_has(&snapshot, &input, files.values().flatten().copied().collect());
            for shard in snapshot.shards().filter(|_| snapshot.inherited > 0) {
                for block in snapshot.edits(shard).0.concat() {
                    moves += block.moves[0].0.len().min(block.moves[1].0.len());
                    dead_rows += block.dead_rows.len();
                }
            }
            most_segments = most_segments.max(snapshot.segments.len());
            earlier = Some(snapshot);
        }
        assert!(moves > 0 && most_segments > 4 && (dead_rows > 0) != input.edge_columns.is_empty());
    }
}

#[tokio::test]
async fn an_attempt_that_fails_while_it_inherits_leaves_nothing_of_that_to_the_next() {
    let folder = tempfile::tempdir().unwrap();
    let path = |number: i64| folder.path().join(format!("{number}.csv"));
    (0..3).for_each(|number| write(&path(number), 0, &day(number)));
    let input = with_amounts();
    let mut earlier = SMALL.load(&plan(folder.path(), None, &input)).await.unwrap();
    write(&path(3), 0, &day(3));
    let source = plan(folder.path(), None, &input);
    let last = earlier.shards().last().unwrap();
    for piece in [Piece::KEYS, Piece::TOPOLOGY, Piece::origins(0)] {
        let dealt = |rank| ((rank..source.split_count()).step_by(3).collect(), Saved::default());
        let parts = Vec::from_iter((0..3).map(dealt));
        let bytes = earlier.segments[0].pieces.remove(&(last, piece)).unwrap();
        let error = SMALL.run(&source, &parts, Some(&earlier)).await.unwrap_err();
        assert_eq!(error, NotKept::Unreadable.into());
        earlier.segments[0].pieces.insert((last, piece), bytes);
        for earlier in [Some(&earlier), Some(&earlier), None, Some(&earlier)] {
            let snapshot = SMALL.run(&source, &parts, earlier).await.unwrap();
            assert_has(&snapshot, &input, (0..4).flat_map(day).collect());
        }
    }
}
