//! Predicts a node's memory before anything runs, from the same sums that admit work.

use phantom_algorithms::{Copies, Registry};
use phantom_api::{ErrorKind, Estimate, EstimateRequest, Graph, MAX_BATCH_JOBS, Result};
use phantom_ingest::Source;
use phantom_protocol::memory::{PROCESS, Shares};
use serde_json::json;

use crate::admission::{rehearse, shorten};

/// How much of its reservation a job makes resident. The rest is room for a checkpoint's copy, and pages of
/// vertices that never take part. Fitted to the runs in `journal/estimate.md`.
const TOUCHED: f64 = 0.35;

/// The same for building a layout, whose reservation allows for every thread's worst moment at once.
const BUILT: f64 = 0.85;

/// What a load holds besides when it moves vertices to their communities: for each, and for rows on their way.
const MOVED_VERTEX: u64 = 64;
const MOVED_ROWS: u64 = 12 << 20;

/// What a node keeps of each edge that it has read until the load ends, in case another node is lost.
const SAVED_EDGE: u64 = 6;

/// Predicts one node's layout of a snapshot.
pub(crate) fn layout(graph: &Graph, nodes: usize) -> phantom_layout::Estimate {
    phantom_layout::estimate_stored(
        graph.vertices,
        graph.edges,
        graph.bytes,
        nodes,
        graph.mirroring.parse().unwrap_or_default(),
        graph.by_community,
    )
}

/// Memory with which a node can load its share of `source` without spilling, whatever the graph's shape.
pub(crate) fn ample_for_load(source: &Source, nodes: usize) -> u64 {
    (source.rows() / nodes as u64).saturating_mul(256).saturating_add(1 << 30)
}

/// Memory with which the steps of a load can overlap, and a layout fits however its vertices are placed.
pub(crate) fn roomy_for_load(source: &Source, nodes: usize) -> u64 {
    ample_for_load(source, nodes) / 4
}

/// Predicts a node's peak memory from counts alone.
pub fn estimate(request: EstimateRequest, algorithms: Registry) -> Result<Estimate> {
    estimate_on(request, None, 0, algorithms)
}

/// As [`estimate`], with a snapshot and a cluster to supply what the request leaves out.
pub(crate) fn estimate_on(
    request: EstimateRequest,
    snapshot: Option<Graph>,
    up: usize,
    algorithms: Registry,
) -> Result<Estimate> {
    let invalid = |reason: String| ErrorKind::Invalid.because(shorten(reason));
    let EstimateRequest { vertices, edges, nodes, mirroring, mut jobs, .. } = request;
    let nodes = nodes.map_or(up, |nodes| nodes as usize);
    if nodes == 0 || (snapshot.is_none() && vertices.and(edges).is_none()) {
        return Err(invalid("name a snapshot, or give the numbers of vertices, edges and nodes".into()));
    }
    if jobs.len() > MAX_BATCH_JOBS {
        return Err(invalid(format!("an estimate covers at most {MAX_BATCH_JOBS} jobs")));
    }
    let mut graph = snapshot.unwrap_or_default();
    (graph.vertices, graph.edges) = (vertices.unwrap_or(graph.vertices), edges.unwrap_or(graph.edges));
    if graph.vertices.max(graph.edges) > 1 << 48 {
        return Err(invalid("a graph has at most 2^48 vertices and edges".into()));
    }
    if let Some(mode) = mirroring {
        graph.mirroring = mode.parse::<phantom_layout::Mirroring>().map_err(invalid)?.to_string();
    }
    if jobs.is_empty() {
        jobs.extend(["cc", "kcore", "pagerank"].map(|name| json!({"name": name, "algorithm": name})));
        jobs.extend(
            ["bfs", "betweenness"].map(|name| json!({"name": name, "algorithm": name, "sources": [0]})),
        );
    }

    let phantom_layout::Estimate { census, build_peak } = layout(&graph, nodes);
    let mut reserved = 0;
    for line in &jobs {
        let check = |job| rehearse(&job, algorithms).and_then(|()| algorithms.check(&job)).map(|()| job);
        let job = phantom_format::jobs::parse_job(line).and_then(check);
        let job = job.map_err(|reason| invalid(format!("job {}: {reason}", line["name"])))?;
        reserved = reserved.max(algorithms.memory(&[&job], &census, Copies::Stored));
    }
    let state_bytes = (reserved as f64 * TOUCHED) as u64;
    let buffer_bytes = if nodes > 1 { (Shares::of(None).buffers / 2).min(census.bytes / 4) } else { 0 };
    let moving = if graph.by_community { MOVED_VERTEX * census.vertices + MOVED_ROWS } else { 0 };
    let saved = if nodes > 1 { SAVED_EDGE * graph.edges / nodes as u64 } else { 0 };
    let load_bytes = PROCESS + (build_peak as f64 * BUILT) as u64 + moving + saved + buffer_bytes;
    Ok(Estimate {
        nodes: nodes as u32,
        graph_bytes: census.bytes,
        state_bytes,
        buffer_bytes,
        load_bytes,
        peak_bytes: load_bytes.max(PROCESS + census.bytes + state_bytes + buffer_bytes),
        limit_bytes: Shares::limit_for(build_peak.max(census.bytes + reserved)),
    })
}
