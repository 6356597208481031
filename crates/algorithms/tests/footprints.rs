//! What passes take by the kernel's count, against what is reserved for them. The count is the process's, so the tests take
//! turns.

#![cfg(all(target_os = "linux", target_env = "gnu"))]

#[allow(dead_code, reason = "the other tests of passes use the rest")]
#[path = "passes/rig.rs"]
mod rig;

use std::sync::Arc;

use phantom_algorithms::{Cadence, Copies, Registry};
use phantom_format::jobs::Job;
use phantom_layout::Mirroring;
use phantom_runtime::{Workers, memory};
use phantom_transport::Routing;
use serde_json::json;
use tokio::sync::{Mutex, MutexGuard};

use self::rig::{Checkpoint, PLENTY, Rig, Shape};

const ONE_NODE: Shape = Shape {
    nodes: 1,
    threads: 1,
    mirroring: Mirroring::Partial,
    copies: Copies::Stored,
    routing: Routing::Auto,
    width: 16,
    spare_bytes: 0,
};

async fn take_turn() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::const_new(());
    let turn = TURN.lock().await;
    memory::tune_heap(1, 0);
    turn
}

/// By how much the resident memory rises at most while some work runs.
async fn growth_during(work: impl Future) -> u64 {
    Workers::new(1).release_memory();
    std::fs::write("/proc/self/clear_refs", "5").expect("the peak can be reset");
    let before = memory::usage().resident;
    work.await;
    // The kernel takes the peak from counters that lag, so it may be just below an exact reading from which nothing grew.
    memory::usage().peak_resident.max(before) - before
}

fn uniform(vertices: u64, edges: u64) -> Vec<(i64, i64)> {
    let mix = |x: u64| (x ^ x >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let scattered = |x: u64| ((mix(mix(x)) >> 32) % vertices) as i64;
    (0..edges).map(|edge| (scattered(2 * edge), scattered(2 * edge + 1))).collect()
}

/// A job of each algorithm, and of each kind that holds other containers.
fn every_kind_of_job() -> Vec<Job> {
    let sources = Vec::from_iter(0..16);
    let jobs = [
        json!({"algorithm": "cc"}),
        json!({"algorithm": "cc", "where": "bucket < 7"}),
        json!({"algorithm": "bfs", "sources": [0], "direction": "both"}),
        json!({"algorithm": "bfs", "sources": [0], "direction": "both", "paths": true}),
        json!({"algorithm": "kcore"}),
        json!({"algorithm": "kcore", "k": 2, "where": "bucket < 9"}),
        json!({"algorithm": "pagerank", "iterations": 3}),
        json!({"algorithm": "pagerank", "iterations": 3, "where": "bucket < 9"}),
        json!({"algorithm": "betweenness", "sources": [0]}),
        json!({"algorithm": "betweenness", "sources": sources}),
        json!({"algorithm": "communities", "iterations": 2}),
        // At this resolution it still contracts level after level, but ends after two iterations.
        json!({"algorithm": "leiden", "resolution": 0}),
        json!({"algorithm": "leiden", "resolution": 0, "start": "id", "edge_where": "ts < 0"}),
        json!({"algorithm": "scc"}),
        json!({"algorithm": "degree"}),
        json!({"algorithm": "triangles"}),
        json!({"algorithm": "cycles", "max_length": 3}),
        json!({"algorithm": "cycles", "max_length": 3, "sources": sources}),
        json!({"algorithm": "cycles", "max_length": 3, "sources": sources, "members": true}),
        json!({"algorithm": "cycles", "max_length": 3, "members": true}),
        json!({"algorithm": "bfs", "sources": [0], "direction": "both", "stop_where": "bucket < 2"}),
        json!({"algorithm": "pagerank", "iterations": 3, "direction": "in"}),
        json!({"algorithm": "pagerank", "iterations": 3, "direction": "both"}),
        json!({"algorithm": "aggregate", "direction": "both", "values": {"a": "avg(other.id)", "b": "max(other.id / self.id)"}}),
        json!({"algorithm": "summary", "by": "id", "values": {"a": "avg(id)", "b": "max(id / 7)"}}),
        json!({"algorithm": "summary", "by": "bucket", "one_row": true, "values": {"n": "count(*)"}}),
        json!({"algorithm": "pagerank", "iterations": 3, "weight": "amount"}),
        json!({"algorithm": "kcore", "k": 2, "edge_where": "ts < 500"}),
        json!({"algorithm": "sssp", "sources": [0], "weight": "amount"}),
        json!({"algorithm": "temporal_reach", "sources": sources, "time": "ts", "paths": true}),
        json!({"algorithm": "cycles", "max_length": 4, "time": "ts", "window": 300, "members": true}),
        json!({"algorithm": "leiden", "resolution": 0, "weight": "amount + 1", "where": "bucket < 9"}),
    ];
    let named = |mut job: serde_json::Value| {
        job["name"] = "measured".into();
        job["rows_per_hundred_edges"] = 175.into();
        serde_json::from_value(job).unwrap()
    };
    let jobs: Vec<Job> = jobs.into_iter().map(named).collect();
    // A job of `rows` has no program for the engine. `python/tests/test_rows_at_a_hub.py` holds it to its memory.
    let mut programs = Registry::standard().names().filter(|name| Registry::standard().is_by_vertex(name));
    assert!(programs.all(|name| jobs.iter().any(|job| job.algorithm == name)));
    jobs
}

/// Each of those jobs alone, and then a pass of several lanes for each algorithm that shares one.
fn every_kind_of_pass() -> Vec<Vec<Job>> {
    let alone = every_kind_of_job();
    let shared = ["cc", "bfs", "kcore", "pagerank"].map(|algorithm| {
        let job = alone.iter().find(|job| job.algorithm == algorithm).unwrap();
        Vec::from_iter(
            (2..10).map(|tenths| Job { filter: Some(format!("bucket < {tenths}")), ..job.clone() }),
        )
    });
    alone.into_iter().map(|job| vec![job]).chain(shared).collect()
}

/// What a pass takes at most, without its messages in flight and what a node would have written to its disk.
async fn taken_by(
    rig: &Rig,
    jobs: &[Job],
    cadence: Cadence,
    resume: Option<&Checkpoint>,
) -> (u64, Option<Checkpoint>) {
    let saved = Arc::default();
    let mut outcomes = Vec::new();
    let taken = growth_during(async { outcomes = rig.run(jobs, cadence, resume, &saved).await }).await;
    while Arc::strong_count(&saved) > 1 {
        tokio::task::yield_now().await;
    }
    let checkpoint = saved.lock().pop_first().map(|(_, checkpoint)| checkpoint);
    let in_flight: u64 = outcomes.iter().map(|outcome| outcome.report.buffer_bytes).sum();
    let answers = outcomes.iter().flat_map(|outcome| outcome.answers.values()).flat_map(|(_, answer)| answer);
    let answered: usize = answers.flat_map(|answer| &answer.parts).map(|part| part.len()).sum();
    let earlier_answers = (answered - answered / jobs.len()) as u64;
    let written = earlier_answers + checkpoint.as_ref().map_or(0, Checkpoint::bytes);
    (taken.saturating_sub(in_flight + written), checkpoint)
}

/// Runs every kind of pass from its start, and again from a checkpoint halfway, and measures both runs.
async fn assert_all_fit(edges: &[(i64, i64)], shape: Shape) {
    /// For the buffers of each node's thread and sockets, which have shares of their own.
    const BESIDE: u64 = 3 << 20;
    let _turn = take_turn().await;
    let rig = Rig::with_payments(edges, shape);
    let mut excesses = Vec::new();
    for jobs in every_kind_of_pass() {
        let reserved = shape.nodes as u64 * (rig.budget(&jobs).bytes + BESIDE);
        let never = Cadence::Every(u64::MAX);
        // This run also maps the job's code, which would otherwise count.
        let supersteps = rig.run(&jobs, never, None, &Arc::default()).await[0].report.supersteps;
        let (mut taken, checkpoint) = taken_by(&rig, &jobs, Cadence::Every(supersteps / 2 + 1), None).await;
        if let Some(checkpoint) = checkpoint {
            taken = taken.max(taken_by(&rig, &jobs, never, Some(&checkpoint)).await.0);
        }
        if taken > reserved {
            excesses.push(format!("{} like {:?} took {taken} bytes of {reserved}", jobs.len(), jobs[0]));
        }
    }
    assert!(excesses.is_empty(), "{excesses:#?}");
}

const THREE_NODES: Shape = Shape { nodes: 3, ..ONE_NODE };

#[tokio::test]
async fn every_algorithm_fits_on_a_graph_without_hubs() {
    assert_all_fit(&uniform(600_000, 1_800_000), Shape { spare_bytes: PLENTY, ..THREE_NODES }).await;
}

#[tokio::test]
async fn every_algorithm_fits_on_a_graph_of_tiny_components() {
    let triangles = (0..900_000).map(|v| (v, v / 3 * 3 + (v + 1) % 3));
    assert_all_fit(&Vec::from_iter(triangles), THREE_NODES).await;
}

#[tokio::test]
async fn every_algorithm_fits_with_streamed_copies_on_a_sparse_graph() {
    let shape = Shape { copies: Copies::Streamed, width: 2, ..THREE_NODES };
    assert_all_fit(&[uniform(700_000, 700_000), Vec::from_iter((0..16).map(|v| (v, v + 1)))].concat(), shape)
        .await;
}

#[tokio::test]
async fn every_algorithm_fits_on_a_star() {
    let spokes = (1..600_000).flat_map(|leaf| [(0, leaf), (leaf, 0)]);
    assert_all_fit(&Vec::from_iter(spokes), ONE_NODE).await;
}

#[tokio::test]
async fn every_algorithm_fits_without_mirrors_on_a_graph_of_a_few_hubs() {
    let spokes = (4..450_000).flat_map(|leaf| [(leaf % 4, leaf), (leaf, (leaf / 4) % 4)]);
    assert_all_fit(&Vec::from_iter(spokes), Shape { mirroring: Mirroring::None, ..THREE_NODES }).await;
}

#[tokio::test]
async fn a_table_is_reserved_for_the_edges_that_arrive_at_a_hub() {
    let _turn = take_turn().await;
    let edges = Vec::from_iter((1..30_000).map(|leaf| (leaf, 0)));
    let [plain, with_rows] =
        [Rig::new, Rig::with_payments].map(|rig| rig(&edges, Shape { nodes: 12, ..ONE_NODE }));
    for job in every_kind_of_job() {
        // The rig aggregates no stored rows, as `degree` would need if there were any.
        let rig = if Registry::standard().edge_query(&job).is_some() { &with_rows } else { &plain };
        rig.check(&[job], Cadence::Adaptive, None).await;
    }
}

#[tokio::test]
async fn betweenness_resumes_in_the_memory_that_was_reserved_for_it() {
    const VERTICES: i64 = 600_000;
    const RING: i64 = 200;
    let _turn = take_turn().await;
    // The other vertices are leaves of the ring, so each lane has every vertex in another level.
    let edges = Vec::from_iter((0..VERTICES).map(|v| (v % RING, if v < RING { (v + 1) % RING } else { v })));
    let rig = Rig::new(&edges, ONE_NODE);
    let sources = Vec::from_iter((0..16).map(|lane| 12 * lane));
    let job = json!({"name": "deep", "algorithm": "betweenness", "sources": sources});
    let jobs = [serde_json::from_value(job).unwrap()];

    let saved = Arc::default();
    rig.run(&jobs, Cadence::Every(RING as u64 - 1), None, &saved).await;
    while Arc::strong_count(&saved) > 1 {
        tokio::task::yield_now().await;
    }
    let (_, checkpoint) = saved.lock().pop_first().expect("there is a checkpoint");
    let taken = growth_during(rig.run(&jobs, Cadence::Every(u64::MAX), Some(&checkpoint), &saved)).await;
    let reserved = rig.budget(&jobs).bytes;
    assert!(taken <= reserved, "resuming took {taken} bytes, and {reserved} were reserved");
}

#[tokio::test]
async fn betweenness_takes_most_of_what_is_reserved_for_it_and_no_more_whenever_it_saves() {
    let _turn = take_turn().await;
    let rig = Rig::new(&uniform(400_000, 4_000_000), ONE_NODE);
    let job = json!({"name": "wide", "algorithm": "betweenness", "sources": Vec::from_iter(0..32)});
    let jobs = [serde_json::from_value(job).unwrap()];
    let supersteps =
        rig.run(&jobs, Cadence::Every(u64::MAX), None, &Arc::default()).await[0].report.supersteps;
    let mut most = 0;
    for superstep in supersteps / 2 + 1..supersteps {
        most = most.max(taken_by(&rig, &jobs, Cadence::Every(superstep), None).await.0);
    }
    let reserved = rig.budget(&jobs).bytes;
    assert!((reserved * 7 / 10..=reserved).contains(&most), "it took {most} bytes of {reserved}");
}

#[tokio::test]
async fn components_are_joined_in_their_footprint_when_the_search_misses_the_giant() {
    const VERTICES: u64 = 1_200_000;
    const NODES: usize = 12;
    /// For messages in flight, which have a share of their own. This is that of a node with a limit of 72 MiB.
    const BUFFERS: u64 = 9 << 19;
    let _turn = take_turn().await;
    let giant = uniform(VERTICES, 4 * VERTICES).into_iter();
    let largest_hub = (2..1000).map(|leaf| (-1, -leaf));
    let shape = Shape { nodes: NODES, mirroring: Mirroring::None, ..ONE_NODE };
    let rig = Rig::new(&Vec::from_iter(giant.chain(largest_hub)), shape);
    let jobs = [serde_json::from_value(json!({"name": "components", "algorithm": "cc"})).unwrap()];

    let taken = growth_during(rig.run(&jobs, Cadence::Every(u64::MAX), None, &Arc::default())).await;
    let reserved = NODES as u64 * (rig.budget(&jobs).bytes + BUFFERS);
    assert!(taken <= reserved, "the nodes took {taken} bytes, and {reserved} were reserved");
    rig.check(&jobs, Cadence::Adaptive, None).await;
}
