//! Aggregates, stops, skipped sources, ranks against the edges, and the members of cycles.

use phantom_algorithms::Cadence;
use phantom_format::jobs::Job;
use serde_json::{Value, json};

use crate::rig::{Rig, Shape};
use crate::{SHAPES, USUAL, pass, skewed};

fn passes() -> Vec<Vec<Job>> {
    let around = json!({
        "rows": "count(*)",
        "mean": "avg(other.id / other.bucket)",
        "least": "min(other.id / other.bucket)",
        "known": "count(other.id / other.bucket)",
        "own": "sum(self.bucket)",
        "gap": "max(abs(other.id - self.id) / self.bucket)",
        "alike": "sum(other.bucket = self.bucket OR other.id < 9)",
        "fees": "sum(other.id * 0.01) FILTER (WHERE other.bucket > self.bucket) - min(other.id * 0.01)",
        "spread": "stddev(other.id) / count(*)",
    });
    let within = json!({"size": "count(*)", "mean": "avg(1 / (id - 7))", "last": "max(id)", "first": "min(id)",
               "fees": "sum(id * 0.01)", "spread": "stddev(id)", "any": "max(id % 50 = 0)"});
    let mut passes = Vec::new();
    for filter in [Value::Null, json!("bucket < 7")] {
        let mut add = |jobs: &[Value]| {
            let filtered = |mut job: Value| {
                job["where"] = filter.clone();
                job
            };
            passes.push(pass(jobs.iter().cloned().map(filtered)));
        };
        for (direction, over) in [("out", "rows"), ("in", "rows"), ("both", "rows"), ("both", "neighbours")] {
            add(&[json!({"algorithm": "aggregate", "values": around, "direction": direction, "over": over})]);
        }
        for (by, one_row) in [("bucket", false), ("bucket", true), ("id", false)] {
            add(&[json!({"algorithm": "summary", "by": by, "values": within, "one_row": one_row})]);
        }
        add(&[
            json!({"algorithm": "aggregate", "values": {"vast": "sum(other.id * self.id * 9223372036854775807)"}}),
        ]);
        let search = |(stops, direction, paths): (u32, &str, bool)| {
            json!({"algorithm": "bfs", "sources": [0, 1, 2, -5], "missing_sources": "skip", "max_depth": 1 + stops,
                   "stop_where": format!("bucket < {stops}"), "direction": direction, "paths": paths})
        };
        add(&[(3, "out", false), (5, "in", true), (8, "both", true), (0, "out", true), (10, "out", false)]
            .map(search));
        for algorithm in ["bfs", "pagerank", "betweenness"] {
            let skipping =
                |sources| json!({"algorithm": algorithm, "sources": sources, "missing_sources": "skip"});
            add(&[
                json!({"algorithm": algorithm, "sources": [-5, 0]}),
                skipping([-5, 0]),
                skipping([-5, -6]),
            ]);
        }
        let backwards = |damping| json!({"algorithm": "pagerank", "direction": "in", "damping": damping, "iterations": 7});
        add(&[0.5, 0.85].map(backwards));
        add(&[json!({"algorithm": "pagerank", "direction": "both", "iterations": 3, "sources": [0]})]);
        add(&[json!({"algorithm": "pagerank", "direction": "both", "damping": 0.3, "tolerance": 1e-3})]);
        let sources = Vec::from_iter((0..600).step_by(7));
        add(&[
            json!({"algorithm": "cycles", "max_length": 5, "members": true, "sources": sources, "missing_sources": "skip"}),
        ]);
    }
    passes
}

async fn check_all(edges: &[(i64, i64)], shapes: &[Shape]) {
    for &shape in shapes {
        let rig = Rig::new(edges, shape);
        for pass in passes() {
            rig.check(&pass, Cadence::Adaptive, None).await;
        }
    }
}

#[tokio::test]
async fn they_are_right_on_every_layout() {
    check_all(&skewed(5000, 30_000), &SHAPES).await;
    check_all(&[(0, 1)], &SHAPES).await;
}

#[tokio::test]
async fn they_are_right_at_a_hub_that_spans_many_chunks() {
    let spokes = (2..100_000).flat_map(|v| [(0, v), (v, v % 7 / 6)]);
    check_all(&Vec::from_iter(spokes), &SHAPES[..2]).await;
}

#[tokio::test]
async fn every_checkpoint_of_theirs_resumes_on_another_layout() {
    let edges = skewed(1500, 6000);
    let (before, after) = (Rig::new(&edges, USUAL), Rig::new(&edges, SHAPES[4]));
    let mut resumed = 0;
    for pass in passes() {
        for checkpoint in before.check(&pass, Cadence::Every(1), None).await.1.values() {
            after.check(&pass, Cadence::Adaptive, Some(checkpoint)).await;
            resumed += 1;
        }
    }
    assert!(resumed > 100);
}

#[tokio::test]
async fn a_neighbours_value_travels_once_for_each_mirror_and_not_for_each_edge() {
    let edges = Vec::from_iter((0..300).flat_map(|a| (300..600).map(move |b| (a, b))));
    let job = json!({"algorithm": "aggregate", "values": {"gap": "avg(other.id / 7 - self.id / 3)"}});
    let (report, _) = Rig::new(&edges, USUAL).check(&pass([job]), Cadence::Adaptive, None).await;
    assert!(report.bytes_sent < edges.len() as u64, "{} bytes", report.bytes_sent);
}
