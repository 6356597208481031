//! Predicts a node's memory before anything runs, from the same sums that admit work.
//!
//! Admission goes by the census of a layout. Where that layout has been built before, its census is used here too.
//! Otherwise the peak is predicted for a power-law graph, and the limit is a bound for any graph.

use std::collections::BTreeMap;

use phantom_algorithms::{Copies, Registry};
use phantom_api::{ErrorKind, Estimate, EstimateRequest, Graph, JobId, MAX_BATCH_JOBS, Result};
use phantom_format::jobs::{Job, Target, UsedResult};
use phantom_ingest::Source;
use phantom_layout::{Census, Fullest, Mirroring};
use phantom_protocol::ShardSize;
use phantom_protocol::memory::{FILTER_WINDOW, PROCESS, SHARDS_FOR_ONE_AT_ONCE, Shares};
use serde_json::{Value, json};

use crate::admission::{rehearse, shorten};
use crate::tables::records::SnapshotRecord;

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

/// What else a load on several nodes holds at its peak for each such edge. Fitted to the runs in `journal/estimate.md`.
const PASSING_EDGE: u64 = 3;

/// And for each vertex that those edges name. On many nodes that is nearly one for each end.
const SAVED_GHOST: u64 = 8;
/// What a load keeps beside those for a later attempt: an edge that has reached its block, and the final number of a ghost.
const HELD_EDGE: u64 = 5;
const LOCATED_GHOST: u64 = 4;

/// The memory that a load must have for each vertex of a node, if its table of keys has just grown.
const LOADED_VERTEX: u64 = 112;

/// What a vertex's key takes as stored and as decoded. A layout that is built from a quick disk may hold all of them so.
const ARRIVING_KEY: u64 = 18;

/// Placement by community gives a node less than so many times its share of the vertices, and of the edges.
const MOST_SHARES: f64 = 2.1;

/// What a blob takes in the table that locates it on a node's disk, and how much of such a table the slack covers.
const LOCATED_BLOB: u64 = 64;
const TABLE_IN_SLACK: u64 = 4 << 20;

/// What a row of another snapshot's result takes while it is joined, beside its values: its id or the offset of that, as stored, as
/// decoded and as filtered, and its key as listed, as sent and as received.
const JOINED_ROW: u64 = 80;

/// What is known of a snapshot that has been loaded.
pub(crate) struct Stored {
    pub graph: Graph,
    /// By shard. There are no links if an earlier build loaded it.
    pub vertices: Vec<u64>,
    pub links: Vec<u64>,
    /// The most blobs that one shard has.
    pub most_pieces: u64,
    /// The most that the string ids of one shard take.
    pub id_bytes: u64,
    /// The fullest node's census on the ring as it is, and each shard's rank there.
    pub counted: Option<(Census, Vec<u32>)>,
    /// By shard. It is empty unless the rows of its edge columns were counted.
    pub row_ends: Vec<u64>,
    pub has_edge_columns: bool,
    /// The results of earlier jobs that the request uses.
    pub results: BTreeMap<JobId, UsedResult>,
}

/// Tells a job what its footprint needs to know of its snapshot. Every job that is queued or estimated has come through here.
pub(crate) fn fit(job: &mut Job, graph: &Graph, has_edge_columns: bool, algorithms: Registry) {
    job.reads_stored_rows = algorithms.needs_stored_rows(job, has_edge_columns);
    job.lacks_rows = !has_edge_columns && graph.input_rows() > graph.edges;
    let density = (100 * graph.rows).div_ceil(graph.edges.max(1));
    job.rows_per_hundred_edges = algorithms.edge_query(job).map(|_| density.max(100));
}

/// The most that a node holds while it joins one shard of a result of this snapshot, which has so many columns.
pub(crate) fn joined_shard(snapshot: &SnapshotRecord, columns: usize) -> u64 {
    let rows = snapshot.shape.shards.iter().map(|&ShardSize(vertices, _)| u64::from(vertices)).max();
    // Values are held as stored, as decoded, as sent and as received. A column that names vertices is as long as the ids.
    let values = (4 * size_of::<u64>() * columns) as u64;
    rows.unwrap_or(0) * (JOINED_ROW + values) + 4 * snapshot.id_bytes
}

/// The sum of the counts of the fullest of so many nodes, whichever shards it is given.
fn of_largest_shards(by_shard: &[u64], nodes: usize) -> u64 {
    let mut sorted = by_shard.to_vec();
    sorted.sort_unstable();
    sorted.iter().rev().take(sorted.len().div_ceil(nodes)).sum()
}

impl Stored {
    /// Makes a job what it would be in the queue.
    fn fit(&self, job: &mut Job, algorithms: Registry) {
        fit(job, &self.graph, self.has_edge_columns, algorithms);
        let result = |target: &Target| match *target {
            Target::Id(id) => self.results.get(&JobId(id)).cloned(),
            Target::Name(_) => None,
        };
        job.bind(job.uses.values().filter_map(result).collect());
    }

    /// What one of so many nodes holds of ids and properties, as stored and as decoded, while it finds a job's vertices.
    fn for_looking_up(&self, job: &Job, nodes: usize, algorithms: Registry) -> u64 {
        let may_read_ids = job.sources.is_some()
            || job.used.iter().any(|used| used.snapshot.is_some())
            || job.params.contains_key("samples")
            || job.filters().any(|filter| filter.to_lowercase().contains("id"))
            || algorithms.measures(job).iter().any(|measure| measure.text.contains("id"));
        let at_once = self.vertices.len().div_ceil(nodes).div_ceil(SHARDS_FOR_ONE_AT_ONCE) as u64;
        let ids = if may_read_ids { self.id_bytes } else { 0 };
        let properties = if algorithms.reads_columns(job) { self.most_properties_at_once() } else { 0 };
        // A result that is not keyed by vertex has ids in its rows, so those of all the node's shards are held.
        let held =
            if algorithms.is_by_vertex(&job.algorithm) { 0 } else { self.vertices.len().div_ceil(nodes) };
        2 * (ids + properties) * at_once + self.id_bytes * held as u64
    }

    /// What one of so many nodes needs beyond its slack to locate its blobs. Each shard has two copies.
    fn for_locating(&self, nodes: usize) -> u64 {
        let shards = self.vertices.len();
        let held = (2 * shards.div_ceil(nodes)).min(shards) as u64;
        (held * self.most_pieces * LOCATED_BLOB).saturating_sub(TABLE_IN_SLACK)
    }

    /// The most of one shard's properties that filters hold, whichever columns they name.
    fn most_properties_at_once(&self) -> u64 {
        let columns = self.graph.columns.len();
        let largest_shard = self.vertices.iter().copied().max().unwrap_or(0);
        let chunks = FILTER_WINDOW + phantom_ingest::largest_chunk(columns);
        if columns == 0 { 0 } else { (largest_shard * record_bytes(&self.graph)).min(chunks as u64) }
    }

    /// The fullest of so many nodes, whichever shards it is given.
    fn fullest(&self, nodes: usize) -> Fullest {
        let largest = |by_shard| of_largest_shards(by_shard, nodes);
        self.with(largest(&self.vertices), largest(&self.links), nodes)
    }

    /// The fullest node, if each shard has the given rank.
    fn fullest_among(&self, ranks: &[u32], nodes: usize) -> Fullest {
        let largest = |by_shard: &[u64]| {
            let mut by_rank = vec![0; nodes];
            by_shard.iter().zip(ranks).for_each(|(count, &rank)| by_rank[rank as usize] += count);
            by_rank.into_iter().max().unwrap_or(0)
        };
        self.with(largest(&self.vertices), largest(&self.links), nodes)
    }

    fn with(&self, vertices: u64, links: u64, nodes: usize) -> Fullest {
        let edge_ends = match self.links.iter().sum::<u64>() {
            0 => fullest_of_any(&self.graph, nodes).edge_ends,
            all => (2.0 * self.graph.edges as f64 * links as f64 / all as f64) as u64,
        };
        Fullest { vertices, edge_ends }
    }
}

/// The fullest node of any graph with these counts. It may also have a vertex with an edge to and from every other.
fn fullest_of_any(graph: &Graph, nodes: usize) -> Fullest {
    let most_of = |count: u64| ((count as f64 * MOST_SHARES / nodes as f64).ceil() as u64).min(count);
    Fullest {
        vertices: most_of(graph.vertices),
        edge_ends: most_of(2 * graph.edges) + graph.edges.min(2 * graph.vertices),
    }
}

/// Bounds one node's layout of a snapshot.
fn layout_at_most(graph: &Graph, nodes: usize, fullest: Fullest) -> phantom_layout::Estimate {
    let mirroring = graph.mirroring.parse().unwrap_or_default();
    let layout = phantom_layout::estimate_at_most(graph.vertices, graph.edges, nodes, mirroring, fullest);
    if mirroring == Mirroring::FullRecords { layout.with_records(record_bytes(graph)) } else { layout }
}

/// The most that a vertex's properties take on average. Stored numbers are compressed, and take eight bytes once read.
fn record_bytes(graph: &Graph) -> u64 {
    (graph.bytes - graph.edge_column_bytes) / graph.vertices.max(1) + 8 * (graph.columns.len() as u64 + 1)
}

/// Predicts one node's layout of a snapshot.
pub(crate) fn layout(graph: &Graph, nodes: usize) -> phantom_layout::Estimate {
    phantom_layout::estimate_stored(
        graph.vertices,
        graph.edges,
        graph.bytes - graph.edge_column_bytes,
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

/// The job in a line of a batch, if its costs can be asked for.
pub(crate) fn checked_job(line: &Value, algorithms: Registry) -> Result<Job> {
    let check = |job| rehearse(&job, algorithms).and_then(|()| algorithms.check(&job)).map(|()| job);
    let job = phantom_format::jobs::parse_job(line).and_then(check);
    job.map_err(|reason| ErrorKind::Invalid.because(shorten(format!("job {}: {reason}", line["name"]))))
}

/// Predicts a node's peak memory from counts alone.
pub fn estimate(request: EstimateRequest, algorithms: Registry) -> Result<Estimate> {
    estimate_on(request, None, 0, algorithms)
}

/// As [`estimate`], with a snapshot and a cluster to supply what the request leaves out.
pub(crate) fn estimate_on(
    request: EstimateRequest,
    snapshot: Option<Stored>,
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
    let mut graph = snapshot.as_ref().map(|stored| stored.graph.clone()).unwrap_or_default();
    (graph.vertices, graph.edges) = (vertices.unwrap_or(graph.vertices), edges.unwrap_or(graph.edges));
    if graph.vertices.max(graph.edges) > 1 << 48 {
        return Err(invalid("a graph has at most 2^48 vertices and edges".into()));
    }
    if let Some(mode) = mirroring {
        graph.mirroring = mode.parse::<Mirroring>().map_err(invalid)?.to_string();
    }
    if jobs.is_empty() {
        jobs.extend(["cc", "kcore", "pagerank"].map(|name| json!({"name": name, "algorithm": name})));
        jobs.extend(
            ["bfs", "betweenness"].map(|name| json!({"name": name, "algorithm": name, "sources": [0]})),
        );
    }

    let figures = |graph: &Graph| (graph.vertices, graph.edges, graph.mirroring.clone());
    let stored = snapshot.as_ref().filter(|stored| figures(&stored.graph) == figures(&graph));
    let Layouts { usual, most } = Layouts::of(&graph, stored, nodes, up);
    let mut reserved = 0;
    let mut most_reserved = 0;
    for line in &jobs {
        let mut job = checked_job(line, algorithms)?;
        if let Some(snapshot) = &snapshot {
            snapshot.fit(&mut job, algorithms);
        }
        let inputs = stored.map_or(0, |stored| stored.for_looking_up(&job, nodes, algorithms));
        reserved = reserved.max(algorithms.memory(&[&job], &usual.census, Copies::Stored)).max(inputs);
        most_reserved =
            most_reserved.max(algorithms.memory(&[&job], &most.census, Copies::Stored)).max(inputs);
    }
    let table = stored.map_or(0, |stored| stored.for_locating(nodes));
    let limit = |layout: phantom_layout::Estimate, reserved| {
        Shares::limit_for(table + layout.build_peak.max(layout.census.bytes + reserved))
    };
    let limit_bytes = limit(most, most_reserved);
    let phantom_layout::Estimate { census, build_peak } = usual;
    let state_bytes = (reserved as f64 * TOUCHED) as u64;
    let buffer_bytes = if nodes > 1 { (Shares::of(None).buffers / 2).min(census.bytes / 4) } else { 0 };
    let moving = if graph.by_community { MOVED_VERTEX * census.vertices + MOVED_ROWS } else { 0 };
    let read = graph.edges / nodes as u64;
    let ghosts = graph.vertices as f64 * -(-2.0 * read as f64 / graph.vertices.max(1) as f64).exp_m1();
    let of_edges = (SAVED_EDGE + PASSING_EDGE + HELD_EDGE) * read;
    let saved = if nodes > 1 { of_edges + (SAVED_GHOST + LOCATED_GHOST) * ghosts as u64 } else { 0 };
    // Rows with columns are held by their reader and by their block, and are on disk before the layout is built.
    let row_bytes = SAVED_EDGE + 8 * graph.edge_columns.len() as u64;
    let rows = if graph.edge_columns.is_empty() { 0 } else { row_bytes * graph.rows / nodes as u64 };
    let saved = saved.max(if nodes > 1 { rows } else { 0 });
    let load_bytes =
        PROCESS + ((build_peak as f64 * BUILT) as u64 + saved).max(2 * rows) + moving + buffer_bytes;
    Ok(Estimate {
        nodes: nodes as u32,
        graph_bytes: census.bytes,
        state_bytes,
        buffer_bytes,
        load_bytes,
        peak_bytes: load_bytes.max(PROCESS + census.bytes + state_bytes + buffer_bytes),
        limit_bytes,
        usual_limit_bytes: limit(usual, reserved).min(limit_bytes),
    })
}

/// The fullest node's layout, as it is expected to be and at its worst. The two are the same if it has been counted.
struct Layouts {
    usual: phantom_layout::Estimate,
    most: phantom_layout::Estimate,
}

impl Layouts {
    /// For so many `nodes`, in a cluster of which so many are `up`.
    fn of(graph: &Graph, stored: Option<&Stored>, nodes: usize, up: usize) -> Self {
        let usual = layout(graph, nodes);
        // A node has whole shards, so any more nodes than those stay idle.
        let nodes_in_use = stored.map_or(nodes, |stored| nodes.min(stored.vertices.len().max(1)));
        // A layout is admitted on its prediction, even if it turns out to be smaller.
        let admitted = |most: phantom_layout::Estimate| phantom_layout::Estimate {
            build_peak: (most.build_peak + ARRIVING_KEY * most.census.vertices)
                .max(layout(graph, nodes_in_use).build_peak),
            ..most
        };
        let most = match stored {
            Some(stored @ Stored { counted: Some((census, ranks)), .. }) if nodes == up => {
                let fullest = stored.fullest_among(ranks, nodes_in_use);
                let build_peak = phantom_layout::build_peak_of(census, graph.vertices, nodes_in_use, fullest);
                let counted = admitted(phantom_layout::Estimate { census: *census, build_peak });
                return Self { usual: counted, most: counted };
            }
            Some(stored) => {
                let mut most = layout_at_most(graph, nodes_in_use, stored.fullest(nodes_in_use));
                most.census.row_ends = of_largest_shards(&stored.row_ends, nodes_in_use);
                most
            }
            None => {
                let fullest = fullest_of_any(graph, nodes);
                let mut most = layout_at_most(graph, nodes, fullest);
                // The graph has yet to be loaded, and a load checks its fullest node by these same sums.
                let edges = graph.edges.max(fullest.edge_ends.saturating_mul(nodes as u64).min(1 << 60) / 2);
                let checked = layout(&Graph { edges, by_community: true, ..graph.clone() }, nodes).build_peak;
                let tables = LOADED_VERTEX * graph.vertices.div_ceil(nodes as u64);
                most.build_peak = most.build_peak.max(checked).max(tables);
                most
            }
        };
        Self { usual, most: admitted(most) }
    }
}
