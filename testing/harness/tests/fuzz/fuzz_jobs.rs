//! Whatever a user submits, parsing it gives an error or something that can run, and never a panic.

use phantom_filter::Filter;
use phantom_format::columns::{Column, Field, Kind, Value};
use phantom_format::jobs::{format_batch, parse_batch};
use phantom_harness::fuzz::fuzz;

#[test]
fn batches() {
    let examples = [
        r#"{"name": "a", "user": "eu", "algorithm": "bfs", "sources": [42, "x"], "max_depth": 3, "direction": "in"}"#,
        r#"{"name": "b", "algorithm": "pagerank", "damping": 0.85, "iterations": 20, "where": "risk >= 0.5"}"#,
        "{\"name\": \"c\", \"algorithm\": \"cc\"}\n\n{\"name\": \"d\", \"algorithm\": \"kcore\", \"k\": 3}\r\n",
        r#"{"name": "e", "algorithm": "betweenness", "samples": 4, "seed": 1, "x": [{"y": null}, "\u00e9"]}"#,
    ];
    fuzz(examples, |bytes| {
        let Ok(lines) = parse_batch("jobs.jsonl", &String::from_utf8_lossy(bytes)) else { return false };
        let jobs: Vec<_> = lines.into_iter().filter_map(|line| line.job.ok()).collect();
        if !jobs.is_empty() {
            let again = parse_batch("again.jsonl", &format_batch(&jobs)).unwrap();
            assert!(again.into_iter().map(|line| line.job.unwrap()).eq(jobs));
        }
        true
    });
}

#[test]
fn filters() {
    let nulls = |kind| Column::from_values(kind, [Value::Null; 3]);
    let columns = [
        ("n", Column::ints(vec![i64::MIN, 0, i64::MAX])),
        ("x", Column::floats(vec![f64::NAN, -0.0, 1e300])),
        ("s", Column::texts(["", "é", "it's"])),
        ("b", nulls(Kind::Bool)),
        ("d", nulls(Kind::Date)),
        ("t", nulls(Kind::Timestamp)),
    ];
    let fields = columns.each_ref().map(|(name, column)| Field::new(*name, column.kind()));
    let examples = [
        "x >= 0.5 AND (n < -3 OR NOT b)",
        "s IN ('a', 'it''s', NULL) or \"n\" not in (1, 2.5e3)",
        "n BETWEEN 1 AND x AND b IS NOT TRUE AND s IS NULL",
        "d <> '2024-02-29' OR t <= '2024-01-01T10:20:30.5+01:00'",
    ];
    fuzz(examples, |bytes| {
        let Ok(filter) = Filter::parse(&String::from_utf8_lossy(bytes)) else { return false };
        let column = |name: &str| &columns.iter().find(|(known, _)| *known == name).unwrap().1;
        let selected = filter.bind(&fields).and_then(|predicate| predicate.select(3, column));
        selected.map(|rows| assert_eq!(rows.len(), 3)).is_ok()
    });
}
