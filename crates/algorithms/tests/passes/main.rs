//! Whole passes, checked against the reference.

mod aggregates;
mod betweenness;
mod cores;
mod deep;
mod giving_back;
mod leiden;
mod miri;
mod money;
mod narrowing;
mod progress;
mod ranks;
mod resuming;
mod rig;
mod searches;
mod sharing;
mod structure;
mod windows;

use std::sync::Arc;

use parking_lot::Mutex;
use phantom_algorithms::{Cadence, Copies, Registry};
use phantom_format::jobs::Job;
use phantom_layout::Mirroring;
use phantom_transport::Routing;
use rig::{PLENTY, Rig, Saved, Shape, Withdrawal};
use serde_json::{Value, json};

const fn shape(nodes: usize, threads: usize, mirroring: Mirroring, copies: Copies) -> Shape {
    Shape { nodes, threads, mirroring, copies, routing: Routing::Auto, width: usize::MAX, spare_bytes: 0 }
}

const USUAL: Shape = shape(4, 2, Mirroring::Partial, Copies::Stored);

/// Its rows are of unequal lengths.
const GRID: Shape = Shape { nodes: 7, routing: Routing::Grid, ..USUAL };

const SHAPES: [Shape; 7] = [
    shape(1, 4, Mirroring::Partial, Copies::Stored),
    Shape { spare_bytes: PLENTY, ..shape(2, 3, Mirroring::Partial, Copies::Stored) },
    shape(5, 1, Mirroring::Partial, Copies::Stored),
    shape(3, 2, Mirroring::Partial, Copies::Streamed),
    shape(3, 2, Mirroring::Full, Copies::Stored),
    shape(3, 2, Mirroring::None, Copies::Stored),
    GRID,
];

/// A power-law graph with many pairs of opposite edges.
fn skewed(vertices: u32, edges: usize) -> Vec<(i64, i64)> {
    let mut state = 7u64;
    let mut vertex = || {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (((state >> 11) as f64 / (1u64 << 53) as f64).powi(4) * f64::from(vertices)) as i64
    };
    let pairs = (0..edges).map(|i| (i % 5 == 0, vertex(), vertex()));
    pairs.flat_map(|(mutual, a, b)| [(a, b), if mutual { (b, a) } else { (a, b) }]).collect()
}

fn path(vertices: i64) -> Vec<(i64, i64)> {
    (1..vertices).map(|v| (v - 1, v)).collect()
}

/// Layers of `width` vertices, each linked to most of the next, so that shortest paths multiply unevenly.
fn layers(width: i64, depth: i64) -> Vec<(i64, i64)> {
    let edges = (0..width * depth).flat_map(|v| (0..width).map(move |w| (v, (v / width + 1) * width + w)));
    edges.filter(|(v, w)| (v * 7 + w * w) % 11 != 3).collect()
}

fn pass(jobs: impl IntoIterator<Item = Value>) -> Vec<Job> {
    let mut pass: Vec<Job> = Vec::new();
    for mut job in jobs {
        job["name"] = json!(format!("job-{}", pass.len()));
        let job = serde_json::from_value(job).expect("a job");
        assert_eq!(Registry::standard().check(&job), Ok(()));
        assert!(
            Registry::standard().width(&job) == 1
                || Registry::standard().can_share(&Vec::from_iter(&pass), &job),
            "{job:?} joins its pass"
        );
        pass.push(job);
    }
    pass
}

/// Every algorithm alone and in passes of every width, with a filter and without. Some sources are filtered out.
fn passes() -> Vec<Vec<Job>> {
    let filtered = |mut job: Value, i: usize| {
        if !i.is_multiple_of(3) {
            job["where"] = json!(format!("bucket < {}", 4 + i % 6));
        }
        job
    };
    let lanes = |count: usize, job: &dyn Fn(usize) -> Value| pass((0..count).map(|i| filtered(job(i), i)));
    let mut passes = Vec::new();
    for (count, direction) in [(1, "out"), (1, "both"), (7, "in"), (40, "both")] {
        let bfs = |i: usize| json!({"algorithm": "bfs", "sources": [i / 2 * 5, 0], "direction": direction, "max_depth": 9 - i % 10});
        passes.push(lanes(count, &bfs));
    }
    for (count, iterations) in [(1, 20), (3, 5), (7, 0), (16, 3), (1, 32), (2, 33)] {
        let sources = |i: usize| if i > 1 { json!([0, i / 2]) } else { Value::Null };
        let damping = |i: usize| 0.85 - i as f64 / 20.0;
        let rank = |i| json!({"algorithm": "pagerank", "iterations": iterations - iterations.min(i % 2 * i / 8), "damping": damping(i), "sources": sources(i)});
        passes.push(lanes(count, &rank));
    }
    // Jobs that share lanes, and lanes that outlast the others by enough to move to narrower state, the first twice over.
    for (count, shortest, more) in
        [(38, 4, [3, 5, 9, 1]), (20, 4, [9, 0, 5, 1]), (6, 32, [9, 0, 5, 1]), (3, 32, [9, 0, 5, 1])]
    {
        let iterations = |i: usize| shortest + more.get(i).unwrap_or(&0);
        let damping = |i: usize| [0.5, 0.0, 0.95, 0.85, 0.2][i % 5];
        let sources = |i: usize| if i % 3 == 2 { json!([0, i]) } else { Value::Null };
        let rank = |i| json!({"algorithm": "pagerank", "iterations": iterations(i), "damping": damping(i), "sources": sources(i)});
        passes.push(lanes(count, &rank));
    }
    passes.push(lanes(1, &|_| json!({"algorithm": "betweenness", "sources": [1]})));
    passes.push(lanes(3, &|i| json!({"algorithm": "betweenness", "sources": [0, i]})));
    passes.push(lanes(3, &|i| json!({"algorithm": "betweenness", "samples": 3, "seed": i})));
    passes.push(lanes(6, &|_| json!({"algorithm": "cc"})));
    passes.push(lanes(3, &|_| json!({"algorithm": "scc"})));
    passes.push(lanes(3, &|_| json!({"algorithm": "degree"})));
    for (count, direction) in [(1, "out"), (3, "in"), (9, "both")] {
        let bfs = |i: usize| json!({"algorithm": "bfs", "sources": [i * 5, 0], "direction": direction, "max_depth": 8 - i, "paths": true});
        passes.push(lanes(count, &bfs));
    }
    // The third tolerance is never reached.
    for (count, tolerance, iterations) in [(1, 1e-2, 30), (3, 1e-3, 30), (2, 1e-12, 4), (1, 1e-9, 30)] {
        let rank = |i| json!({"algorithm": "pagerank", "damping": 0.45, "tolerance": tolerance, "iterations": iterations, "sources": if i > 1 { json!([0]) } else { Value::Null }});
        passes.push(lanes(count, &rank));
    }
    passes.push(lanes(7, &|i| json!({"algorithm": "kcore", "k": 2 * i})));
    for i in [0, 1] {
        let alone = |jobs: &[Value]| pass(jobs.iter().map(|job| filtered(job.clone(), i)));
        let core = |k: Option<u32>| json!({"algorithm": "kcore", "k": k});
        passes.push(alone(&[json!({"algorithm": "cc"}), json!({"algorithm": "cc"})]));
        passes.push(alone(&[json!({"algorithm": "communities", "iterations": 3})]));
        passes.push(alone(&[json!({"algorithm": "triangles"})]));
        passes.push(alone(&[json!({"algorithm": "cycles", "max_length": 4 + i})]));
        passes.push(alone(&[json!({"algorithm": "cycles", "max_length": 2 + 8 * i, "sources": [0]})]));
        passes.push(alone(&[core(Some(3)), core(None)]));
        passes.push(alone(&[core(Some(12)), core(Some(2)), core(Some(0))]));
        passes.push(alone(&[core(Some(6))]));
    }
    passes
}

async fn every_pass_is_right(edges: &[(i64, i64)]) {
    for shape in SHAPES {
        let rig = Rig::new(edges, shape);
        for pass in passes() {
            rig.check(&pass, Cadence::Adaptive, None).await;
        }
    }
}

#[tokio::test]
async fn a_skewed_graph_gets_the_same_answers_on_every_layout() {
    every_pass_is_right(&skewed(20_000, 150_000)).await;
}

#[tokio::test]
async fn a_graph_of_fragments_gets_the_same_answers_on_every_layout() {
    let chains = (0..3000)
        .filter(|v| v % 70 != 69 && v % 501 != 3)
        .map(|v| if v % 3 == 0 { (v + 1, v) } else { (v, v + 1) });
    every_pass_is_right(&chains.collect::<Vec<_>>()).await;
    every_pass_is_right(&[(0, 1)]).await;
}

async fn a_hub_too_large_for_one_thread_is_right_on(shape: Shape) {
    let spokes = (2..300_000).flat_map(|v| [(0, v), (v, v % 7 / 6)]);
    let rig = Rig::new(&Vec::from_iter(spokes.chain(skewed(300_000, 300_000))), shape);
    for pass in passes().iter().filter(|pass| pass.len() <= 3) {
        rig.check(pass, Cadence::Adaptive, None).await;
    }
}

#[tokio::test]
async fn a_hub_is_split_among_threads_without_changing_answers_on_one_node() {
    a_hub_too_large_for_one_thread_is_right_on(SHAPES[0]).await;
}

#[tokio::test]
async fn a_hub_is_split_among_threads_without_changing_answers_on_two_nodes() {
    a_hub_too_large_for_one_thread_is_right_on(SHAPES[1]).await;
}

#[tokio::test]
async fn a_hub_is_split_among_threads_without_changing_answers_when_its_mirrors_stream() {
    a_hub_too_large_for_one_thread_is_right_on(shape(2, 2, Mirroring::Full, Copies::Streamed)).await;
}

#[tokio::test]
async fn every_checkpoint_resumes_to_the_right_answer_on_another_layout() {
    let edges: Vec<_> = skewed(1500, 6000).into_iter().chain(path(1600).into_iter().skip(1560)).collect();
    let before = Rig::new(&edges, USUAL);
    let after = Rig::new(&edges, SHAPES[4]);
    let mut resumed = 0;
    for pass in passes() {
        let (whole, saved) = before.check(&pass, Cadence::Every(1), None).await;
        if pass[0].algorithm == "cc" {
            // Joining pieces across nodes changes nothing that a checkpoint holds, so the last is made just before it.
            let last = saved.len() as u64;
            assert!(saved.keys().copied().eq(1..=last), "{:?}", saved.keys());
            assert!(last > 0 && whole.supersteps - last <= 20, "{last} of {}", whole.supersteps);
        } else {
            assert_eq!(saved.len() as u64, whole.supersteps.saturating_sub(1));
        }
        for (superstep, parts) in saved {
            let (rest, _) = after.check(&pass, Cadence::Adaptive, Some(&parts)).await;
            let run: u64 = rest.timeline.iter().map(|step| step.supersteps).sum();
            assert_eq!(superstep + run, rest.supersteps, "nothing before the checkpoint runs again");
            resumed += 1;
        }
    }
    assert!(resumed > 200);
}

#[tokio::test]
async fn components_of_a_long_path_take_logarithmically_many_supersteps() {
    let (report, _) = Rig::new(&path(100_000), USUAL)
        .check(&pass([json!({"algorithm": "cc"})]), Cadence::Adaptive, None)
        .await;
    assert!(report.supersteps < 100, "{} supersteps", report.supersteps);
}

#[tokio::test]
async fn betweenness_is_right_at_every_size_of_path_count() {
    // Counts that 32 bits hold exactly, hold rounded, or cannot hold; and searches too deep for so many roundings.
    for (width, depth) in [(3, 16), (12, 14), (40, 15), (7, 29), (3, 300)] {
        let rig = Rig::new(&layers(width, depth), shape(2, 1, Mirroring::Partial, Copies::Stored));
        for sources in [1, 3, 21] {
            let job = json!({"algorithm": "betweenness", "sources": Vec::from_iter(0..sources)});
            rig.check(&pass([job]), Cadence::Adaptive, None).await;
        }
    }
}

#[tokio::test]
async fn a_deep_search_resumes_across_its_changes_of_number_format() {
    let edges = layers(4, 40);
    let before = Rig::new(&edges, SHAPES[1]);
    let after = Rig::new(&edges, SHAPES[3]);
    let betweenness = json!({"algorithm": "betweenness", "sources": Vec::from_iter(0..10)});
    for pass in [pass([betweenness]), pass([json!({"algorithm": "bfs", "sources": [0]})])] {
        for parts in before.check(&pass, Cadence::Every(11), None).await.1.values() {
            after.check(&pass, Cadence::Adaptive, Some(parts)).await;
        }
    }
}

#[tokio::test]
async fn high_core_numbers_are_right_on_every_layout_and_after_resuming() {
    let edges = skewed(800, 100_000);
    let rigs = SHAPES.map(|shape| Rig::new(&edges, shape));
    for filter in [None, Some("bucket < 8")] {
        let pass = pass([json!({"algorithm": "kcore", "where": filter})]);
        let (_, saved) = rigs[1].check(&pass, Cadence::Every(13), None).await;
        for rig in &rigs {
            rig.check(&pass, Cadence::Adaptive, None).await;
        }
        for (parts, rig) in saved.values().zip(rigs.iter().cycle()) {
            rig.check(&pass, Cadence::Adaptive, Some(parts)).await;
        }
    }
}

#[tokio::test]
async fn core_numbers_share_barriers_among_their_levels() {
    // Cliques of every size, each with a tail of 20 that peel one after another.
    let level = |k: i64| {
        let clique = (0..=k).flat_map(move |a| (0..a).map(move |b| (a, b)));
        let tail = (k + 1..k + 21).flat_map(move |a| (a + 1 - k..a).map(move |b| (a, b)));
        clique.chain(tail).map(move |(a, b)| (k * 1000 + a, k * 1000 + b))
    };
    let rig = Rig::new(&(2..60).flat_map(level).collect::<Vec<_>>(), USUAL);
    let (report, _) = rig.check(&pass([json!({"algorithm": "kcore"})]), Cadence::Adaptive, None).await;
    assert!(report.supersteps < 58 * 20 / 4, "{} supersteps", report.supersteps);
}

#[tokio::test]
async fn a_cascade_within_one_node_does_not_take_a_barrier_for_each_step() {
    let rig = Rig::new(&path(100_000), SHAPES[0]);
    let (report, _) = rig.check(&pass([json!({"algorithm": "kcore"})]), Cadence::Adaptive, None).await;
    assert!(report.supersteps < 50, "{} supersteps", report.supersteps);
}

#[tokio::test]
async fn a_long_cascade_at_a_low_level_leaves_high_core_numbers_right() {
    // The path is still peeling when the ceiling has risen as far as it may.
    let clique = (0..300).flat_map(|a| (0..a).map(move |b| (-1 - a, -1 - b)));
    let grid = (1000..2600).flat_map(|v| [(v, v + 1), (v, v + 40)]);
    let edges: Vec<_> =
        path(600).into_iter().chain(clique).chain(grid).chain([(-1, 0), (-2, 1000)]).collect();
    let pass = pass([json!({"algorithm": "kcore"})]);
    let before = Rig::new(&edges, USUAL);
    let after = Rig::new(&edges, SHAPES[0]);
    for parts in before.check(&pass, Cadence::Every(97), None).await.1.values() {
        after.check(&pass, Cadence::Adaptive, Some(parts)).await;
    }
}

#[tokio::test]
async fn a_search_may_be_deep_or_start_from_thousands_of_sources() {
    let bfs = |sources: Vec<i64>| json!({"algorithm": "bfs", "sources": sources});
    let pass = pass([bfs((300..5000).collect()), bfs(vec![4700]), bfs((0..5000).step_by(700).collect())]);
    Rig::new(&path(5000), USUAL).check(&pass, Cadence::Adaptive, None).await;
}

#[tokio::test]
async fn a_dense_graph_without_mirrors_stays_within_its_memory() {
    let rig = Rig::new(&skewed(2000, 400_000), SHAPES[5]);
    for pass in passes().iter().filter(|pass| pass.len() == 3) {
        rig.check(pass, Cadence::Adaptive, None).await;
    }
}

#[tokio::test]
async fn a_lane_is_not_sent_to_vertices_outside_its_subgraph() {
    let rig = Rig::new(&skewed(5000, 50_000), SHAPES[5]);
    let rank = |i: usize, tenths: usize| json!({"algorithm": "pagerank", "where": format!("bucket < {}{tenths}", "0".repeat(i))});
    let mut sent = Vec::new();
    for tenths in [10, 5] {
        let jobs = pass((0..4).map(|i| rank(i, tenths)));
        sent.push(rig.check(&jobs, Cadence::Adaptive, None).await.0.bytes_sent);
    }
    // Half of the vertices send half of the messages, and half of those are for the other half.
    assert!(sent[1] * 5 < sent[0] * 2, "{sent:?}");
}

#[tokio::test]
async fn a_sweep_over_damping_sends_no_more_than_one_of_its_jobs() {
    let rig = Rig::new(&skewed(5000, 50_000), USUAL);
    let rank = |i: usize| json!({"algorithm": "pagerank", "damping": 0.99 - i as f64 / 32.0, "iterations": 30 - i / 2});
    let (one, _) = rig.check(&pass([rank(0)]), Cadence::Adaptive, None).await;
    let (all, _) = rig.check(&pass((0..32).map(rank)), Cadence::Adaptive, None).await;
    assert!(all.bytes_sent < one.bytes_sent * 11 / 10, "{} and {}", all.bytes_sent, one.bytes_sent);
}

#[tokio::test]
async fn a_pass_that_never_waits_for_a_peer_can_still_be_stopped() {
    let rig = Rig::new(&path(10), SHAPES[0]);
    let saved = Arc::default();
    let endless = pass([json!({"algorithm": "pagerank", "iterations": u64::MAX})]);
    let has_begun = async {
        while Mutex::<Saved>::lock(&saved).is_empty() {
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        _ = rig.run(&endless, Cadence::Every(100), None, &saved) => unreachable!("the pass is endless"),
        () = has_begun => {}
    }
    let checkpoints = saved.lock().len();
    // The pass's keeper shares `saved`.
    while Arc::strong_count(&saved) > 1 {
        assert!(saved.lock().len() <= checkpoints + 1, "the pass goes on");
        tokio::task::yield_now().await;
    }
}

#[tokio::test]
async fn betweenness_survives_more_paths_than_f64_can_count() {
    let diamonds: Vec<_> = (0..1100 * 3)
        .step_by(3)
        .flat_map(|v| [(v, v + 1), (v, v + 2), (v + 1, v + 3), (v + 2, v + 3)])
        .collect();
    let job = json!({"algorithm": "betweenness", "sources": [0, 3000]});
    Rig::new(&diamonds, USUAL).check(&pass([job]), Cadence::Adaptive, None).await;
}

#[tokio::test]
async fn partial_mirroring_keeps_fewer_copies_and_sends_fewer_bytes_than_full() {
    let edges = skewed(50_000, 500_000);
    let pass = pass([json!({"algorithm": "pagerank"})]);
    let mut costs = Vec::new();
    for mirroring in [Mirroring::Partial, Mirroring::Full, Mirroring::None] {
        let rig = Rig::new(&edges, shape(6, 1, mirroring, Copies::Stored));
        let mirrors: u64 = rig.census().iter().map(|census| census.mirrors).sum();
        costs.push((mirrors, rig.check(&pass, Cadence::Adaptive, None).await.0.bytes_sent));
    }
    let [partial, full, none] = costs[..] else { unreachable!() };
    assert!(partial.0 < full.0 && none.0 == 0, "{costs:?}");
    assert!(partial.1 < full.1 && full.1 < none.1, "{costs:?}");
}

#[tokio::test]
async fn the_footprint_is_within_a_fifth_of_what_a_pass_holds() {
    // Every run checks that the footprint is not too low. This shows that the check would notice if it were a fifth
    // lower. One node has no mirrors, for which only the worst case can be reserved.
    let rig = Rig::new(&skewed(5000, 400_000), SHAPES[0]);
    let filter = |i: usize| format!("bucket < {}10", "0".repeat(i));
    let lanes = |count: usize, job: Value| {
        pass((0..count).map(|i| {
            let mut job = job.clone();
            job["where"] = json!(filter(i));
            job
        }))
    };
    for pass in [
        lanes(16, json!({"algorithm": "pagerank", "iterations": 2})),
        lanes(1, json!({"algorithm": "pagerank", "iterations": 40})),
        lanes(2, json!({"algorithm": "betweenness", "samples": 32})),
        lanes(8, json!({"algorithm": "kcore", "k": 5})),
        lanes(1, json!({"algorithm": "kcore"})),
        lanes(8, json!({"algorithm": "cc"})),
        lanes(8, json!({"algorithm": "bfs", "sources": [0], "max_depth": 3})),
        lanes(1, json!({"algorithm": "triangles"})),
        lanes(1, json!({"algorithm": "communities", "iterations": 1})),
    ] {
        let reserved = rig.reserved_state(&pass);
        let used = rig.check(&pass, Cadence::Adaptive, None).await.0.state_bytes;
        assert!(used > reserved / 5 * 4, "{used} bytes of {reserved} for {:?}", pass[0]);
    }
}
