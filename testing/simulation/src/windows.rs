//! Jobs of every kind that name the edge columns `amount` and `ts`.

use anyhow::Result;
use phantom_format::jobs::{Isolated, Job};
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

/// Questions about a few accounts, which run on their neighbourhoods unless they are to take checkpoints.
pub(crate) fn account_pools(spec: &Spec) -> Result<Vec<Vec<Job>>> {
    let night = spec.night(phantom_generate::Night::Standard)?;
    let sources = Vec::from_iter(night.iter().flat_map(|job| job.sources.iter().flatten()));
    let questions = [
        json!({"algorithm": "bfs", "max_depth": 2, "paths": true, "stop_where": "risk > 0.7"}),
        json!({"algorithm": "temporal_reach", "time": "ts", "max_depth": 2, "paths": true}),
        json!({"algorithm": "cycles", "time": "ts", "max_length": 4, "window": 864_000, "members": true}),
        json!({"algorithm": "degree", "weight": "amount"}),
        json!({"algorithm": "aggregate", "direction": "both", "values": {"paid": "sum(amount * other.risk)"}}),
    ];
    let mut sources = sources.iter().cycle();
    let mut jobs =
        vec![json!({"name": "", "algorithm": "scc", "where": "risk > 0.9", "edge_where": "amount >= 5"})];
    for mut job in questions {
        job["name"] = json!("");
        job["missing_sources"] = json!("skip");
        for [of_vertices, of_edges] in FILTERS {
            job["sources"] = json!([sources.next()]);
            job["where"] = json!(of_vertices);
            job["edge_where"] = json!(of_edges);
            jobs.push(job.clone());
        }
    }
    Ok(vec![jobs.into_iter().map(serde_json::from_value).collect::<Result<_, _>>()?])
}

/// A job of `rows` with every kind of frame.
pub(crate) fn features() -> Value {
    let frame = |of: &str| json!({"of": of, "window": 864_000});
    json!({
        "name": "features", "algorithm": "rows", "time": "ts", "keep": ["amount"],
        "frames": {"p": {"of": "pair"}, "r": frame("reverse"), "a": frame("src_out"), "b": frame("src_in"),
                   "c": {"of": "dst_out"}, "d": frame("dst_in")},
        "values": {"seen": "count(*) OVER p", "answer": "last(amount) OVER r", "paid": "sum(amount) OVER a",
                   "since": "ts - max(ts) OVER b", "large": "count(*) FILTER (WHERE amount > 20) OVER c",
                   "usual": "avg(amount) OVER d", "risk": "other.risk - self.risk"},
    })
}

/// Jobs of `rows`, and others that they wait for or run beside.
pub(crate) fn row_pools(_: &Spec) -> Result<Vec<Vec<Job>>> {
    let mut jobs = vec![
        json!({"name": "cores", "algorithm": "kcore"}),
        json!({"name": "", "algorithm": "pagerank", "iterations": 9}),
        json!({"name": "", "algorithm": "rows", "rows_where": "amount < 0"}),
        json!({"name": "", "algorithm": "rows", "uses": {"c": "cores"}, "rows_where": "self.c.core < other.c.core"}),
    ];
    for (number, [of_vertices, of_edges]) in FILTERS.into_iter().enumerate() {
        let mut job = features();
        job["name"] = json!("");
        job["where"] = json!(of_vertices);
        job["edge_where"] = json!(of_edges);
        job["rows_where"] = json!((number % 2 == 1).then_some("ts >= TIMESTAMP '2026-03-14 00:00:00'"));
        jobs.push(job);
    }
    Ok(vec![jobs.into_iter().map(serde_json::from_value).collect::<Result<_, _>>()?])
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

/// The jobs of [`pools`] and [`account_pools`], of which most drop their isolated vertices.
pub(crate) fn isolating_pools(spec: &Spec) -> Result<Vec<Vec<Job>>> {
    let mut pools = [pools(spec)?, account_pools(spec)?].concat();
    for (number, job) in pools.iter_mut().flatten().enumerate() {
        job.isolated = Some(if number % 4 == 3 { Isolated::Keep } else { Isolated::Drop });
        // So few rows pass that many vertices have none.
        job.edge_where = job.edge_where.take().map(|filter| format!("({filter}) AND amount > 80"));
    }
    Ok(pools)
}
