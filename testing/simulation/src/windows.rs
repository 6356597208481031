//! Jobs of every kind that name the edge columns `amount` and `ts`.

use anyhow::Result;
use phantom_format::jobs::Job;
use phantom_generate::Spec;
use serde_json::{Value, json};

/// Each is a `where` and an `edge_where`.
const FILTERS: [[Option<&str>; 2]; 5] = [
    [None, None],
    [None, Some("ts < TIMESTAMP '2026-03-16 00:00:00'")],
    [Some("risk > 0.2"), Some("ts < TIMESTAMP '2026-03-16 00:00:00'")],
    [Some("risk > 0.2"), Some("amount >= 20")],
    [None, Some("src < dst OR amount > 100")],
];

/// A pool of the jobs that masks let share a pass, one of those that derive a layout, and one of those that read values.
pub(crate) fn pools(_: &Spec) -> Result<Vec<Vec<Job>>> {
    let flagged = "risk > 0.9";
    let masked = vec![
        json!({"algorithm": "bfs", "sources_where": flagged, "direction": "both", "paths": true}),
        json!({"algorithm": "cc"}),
        json!({"algorithm": "kcore"}),
        json!({"algorithm": "pagerank", "iterations": 9}),
    ];
    let derived = vec![
        json!({"algorithm": "betweenness", "samples": 5}),
        json!({"algorithm": "scc"}),
        json!({"algorithm": "triangles"}),
    ];
    let valued = vec![
        json!({"algorithm": "pagerank", "weight": "amount", "iterations": 9}),
        json!({"algorithm": "sssp", "sources_where": flagged, "weight": "amount"}),
        json!({"algorithm": "temporal_reach", "sources_where": flagged, "time": "ts"}),
        json!({"algorithm": "degree", "weight": "amount"}),
    ];
    let with_filters = |mut job: Value| {
        job["name"] = json!("");
        FILTERS.map(|[of_vertices, of_edges]| {
            job["where"] = json!(of_vertices);
            job["edge_where"] = json!(of_edges);
            Ok(serde_json::from_value(job.clone())?)
        })
    };
    // The first is there twice, so that its jobs often meet in one batch.
    let pools = [masked.clone(), masked, derived, valued];
    pools.into_iter().map(|jobs| jobs.into_iter().flat_map(with_filters).collect()).collect()
}

/// `leiden` with and without weights, so often that each is repeated, and two other jobs that read every row.
pub(crate) fn community_pools(_: &Spec) -> Result<Vec<Vec<Job>>> {
    let plain = json!({"name": "", "algorithm": "leiden"});
    let jobs = [
        plain.clone(),
        plain,
        json!({"name": "", "algorithm": "leiden", "weight": "amount", "where": "risk > 0.02", "seed": 1}),
        json!({"name": "", "algorithm": "aggregate", "values": {"paid": "sum(amount * other.risk)"}}),
        json!({"name": "", "algorithm": "cycles", "max_length": 4, "time": "ts", "window": 864_000}),
    ];
    Ok(vec![jobs.into_iter().map(serde_json::from_value).collect::<Result<_, _>>()?])
}
