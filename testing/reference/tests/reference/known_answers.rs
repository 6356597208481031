//! Answers worked out by hand. `tests/peers/` compares the reference with igraph and NetworkX.

use phantom_format::jobs::Id;
use phantom_reference::{Answer, Archive, Cell, Graph, Value, solve};
use serde_json::json;

fn answer(graph: &Graph, mut job: serde_json::Value) -> anyhow::Result<Answer<'_>> {
    job["name"] = "job".into();
    solve(graph, &serde_json::from_value(job).unwrap())
}

fn cells(graph: &Graph, job: serde_json::Value) -> Vec<Cell> {
    answer(graph, job).unwrap().rows().flat_map(|(_, cells)| cells).collect()
}

#[test]
fn a_result_with_a_missing_extra_repeated_or_wrong_row_is_rejected() {
    let graph = Graph::from_edges(&[3], &[(1, 2)]);
    let answer = answer(&graph, json!({"algorithm": "bfs", "sources": [1]})).unwrap();
    let check =
        |rows: &[(i64, u64)]| answer.check(rows.iter().map(|&(id, n)| (Id::Int(id), vec![Cell::Count(n)])));
    check(&[(2, 1), (1, 0)]).unwrap();
    for (rows, complaint) in [
        (&[(1, 0)][..], "missing"),
        (&[(1, 0), (2, 1), (3, 1)], "no row"),
        (&[(1, 0), (2, 1), (4, 1)], "not a vertex"),
        (&[(1, 0), (2, 1), (2, 1)], "two rows"),
        (&[(1, 0), (2, 2)], "Count(2)"),
    ] {
        assert!(check(rows).unwrap_err().to_string().contains(complaint), "{complaint}");
    }
}

#[test]
fn ranks_are_checked_to_a_relative_tolerance() {
    let graph = Graph::from_edges(&(0..1000).collect::<Vec<_>>(), &[]);
    let answer = answer(&graph, json!({"algorithm": "pagerank"})).unwrap();
    let check = |rank| answer.check((0..1000).map(|id| (Id::Int(id), vec![Cell::Real(rank)])));
    assert!(check(0.001 * (1.0 + 0.9e-6)).is_ok());
    assert!(check(0.001 * (1.0 + 1.1e-6)).is_err());
    assert!(check(f64::NAN).is_err());
}

#[test]
fn betweenness_survives_path_counts_beyond_f64() {
    // A chain of diamonds: joint 3i, then 3i + 1 or 3i + 2, then the next joint. Each doubles the paths.
    let diamonds = 2000;
    let diamond = |i| [(i, i + 1), (i, i + 2), (i + 1, i + 3), (i + 2, i + 3)];
    let graph = Graph::from_edges(&[], &(0..diamonds).flat_map(|i| diamond(3 * i)).collect::<Vec<_>>());
    let score = |id: i64| match id % 3 {
        _ if id == 0 => 0.0,
        0 => (3 * diamonds - id) as f64,
        side => (3 * diamonds - (id - side) - 2) as f64 / 2.0,
    };
    let expected: Vec<_> = (0..=3 * diamonds).map(|id| Cell::Real(score(id))).collect();
    assert_eq!(cells(&graph, json!({"algorithm": "betweenness", "sources": [0]})), expected);
}

#[test]
fn a_neighbour_linked_both_ways_votes_twice_for_its_community() {
    let graph = Graph::from_edges(&[4], &[(1, 2), (2, 3), (3, 2)]);
    let labels = [2, 3, 2, 4].map(|id| Cell::Label(Id::Int(id)));
    assert_eq!(cells(&graph, json!({"algorithm": "communities", "iterations": 1})), labels);
}

#[test]
fn filters_follow_three_valued_logic() {
    let risk = |id: &Id| match *id {
        Id::Int(id @ 1..=3) => Value::Float(id as f64 / 4.0),
        _ => Value::Null,
    };
    let graph = Graph::from_edges(&[1, 2, 3, 4], &[]).with_column("risk", risk);
    for (filter, expected) in [
        ("risk >= 0.5", &[2, 3][..]),
        ("NOT risk >= 0.5", &[1]),
        ("risk is null or id = 1", &[1, 4]),
        ("NOT (risk > 0.5 AND id < 4)", &[1, 2, 4]),
        ("id IN (1, NULL)", &[1]),
        ("id NOT IN (1, NULL)", &[]),
        ("id = 1 OR id = 2 AND risk > 1", &[1]),
        ("\"risk\" NOT BETWEEN 0.3 AND 0.5", &[1, 3]),
    ] {
        let answer = answer(&graph, json!({"algorithm": "cc", "where": filter})).unwrap();
        assert!(answer.rows().map(|(id, _)| id).eq(expected.iter().map(|&id| Id::Int(id))), "{filter}");
    }
}

#[test]
fn every_documented_way_to_write_a_time_or_a_number_is_understood() {
    // 2026-01-31 18:00 UTC.
    let graph = Graph::from_edges(&[1], &[]).with_column("at", |_| Value::Time(1_769_882_400_000_000));
    for filter in [
        "at = '2026-01-31 18:00'",
        "at = '2026-01-31T18:00:00.000Z'",
        "at = '2026-01-31 18:00Z'",
        "at = '2026-01-31 19:00+01'",
        "at = TIMESTAMP '2026-01-31 12:30:00-0530'",
        "at > DATE '2026-01-31'",
        "id > - 5 -- a comment",
        "id /* another */ = 1",
    ] {
        let job = serde_json::from_value(json!({"name": "a", "algorithm": "cc", "where": filter})).unwrap();
        assert_eq!(solve(&graph, &job).unwrap().rows().count(), 1, "{filter}");
    }
}

#[test]
fn a_bad_job_has_no_answer() {
    let graph = Graph::from_edges(&[], &[(1, 2)]);
    for job in [
        json!({"algorithm": "bfs"}),
        json!({"algorithm": "bfs", "sources": [3]}),
        json!({"algorithm": "bfs", "sources": [1], "where": "id = 2"}),
        json!({"algorithm": "bfs", "sources": [1], "max_depth": -1}),
        json!({"algorithm": "cc", "sources": [1]}),
        json!({"algorithm": "cc", "where": "colour = 1"}),
        json!({"algorithm": "cc", "where": "(".repeat(100_000)}),
        json!({"algorithm": "pagerank", "damping": 1}),
        json!({"algorithm": "betweenness", "sources": [1], "samples": 1}),
    ] {
        assert!(answer(&graph, job.clone()).is_err(), "{job}");
    }
}

#[test]
fn an_archived_answer_serves_only_the_same_question_on_the_same_graph() {
    let folder = tempfile::tempdir().unwrap();
    let graphs = [[(1, 2), (2, 3)], [(1, 3), (3, 2)]].map(|edges| Graph::from_edges(&[], &edges));
    let jobs = [
        json!({"name": "a", "algorithm": "bfs", "sources": [1]}),
        json!({"name": "a", "algorithm": "bfs", "sources": [3]}),
        json!({"name": "a", "algorithm": "bfs", "sources": [1], "max_depth": 1}),
        json!({"name": "a", "algorithm": "bfs", "sources": [1], "where": "id <> 2"}),
        json!({"name": "a", "algorithm": "pagerank", "sources": [1]}),
    ];
    for graph in graphs.iter().chain(&graphs) {
        let archive = Archive::open(graph, folder.path()).unwrap();
        for job in jobs.clone().map(|job| serde_json::from_value(job).unwrap()) {
            archive.solve(&job).unwrap().check(solve(graph, &job).unwrap().rows()).unwrap();
        }
    }
    assert_eq!(folder.path().read_dir().unwrap().count(), graphs.len() * jobs.len());
}
