//! The algorithms that follow amounts and times.

use phantom_algorithms::Cadence;
use phantom_engine::Copies;
use serde_json::{Value, json};

use crate::rig::{Rig, Shape};
use crate::{SHAPES, USUAL, layers, pass, path, skewed};

/// Each job as it is, with a filter of its vertices, and with filters of both its vertices and its rows.
fn with_filters(jobs: impl IntoIterator<Item = Value>) -> Vec<Value> {
    let variants = |job: Value| {
        let mut variants = [job.clone(), job.clone(), job];
        variants[1]["where"] = json!("bucket < 7");
        variants[2]["where"] = json!("bucket < 9");
        variants[2]["edge_where"] = json!("amount >= 30");
        variants
    };
    jobs.into_iter().flat_map(variants).collect()
}

fn searches() -> Vec<Value> {
    let reach = |mut job: Value| {
        job["algorithm"] = json!("temporal_reach");
        job["time"] = json!("ts");
        job["missing_sources"] = json!("skip");
        job
    };
    with_filters([
        json!({"algorithm": "sssp", "sources": [0], "weight": "amount / 7"}),
        json!({"algorithm": "sssp", "sources": [1, 50, 700], "missing_sources": "skip", "weight": "amount * ts"}),
        // Paths of equal weight abound, and half of the rows weigh nothing.
        json!({"algorithm": "sssp", "sources": [0, 50], "missing_sources": "skip", "weight": "amount % 2", "paths": true}),
        reach(json!({"sources": [0], "paths": true})),
        reach(json!({"sources": [1, 40, 900], "direction": "in", "paths": true, "max_depth": 2})),
        reach(json!({"sources": [1, 41, 300], "paths": true, "max_depth": 3, "stop_where": "bucket < 3"})),
        reach(json!({"sources": [1, 40, 900], "ties": true})),
        reach(json!({"sources": [1, 77], "ties": true, "direction": "in", "max_depth": 4})),
        reach(json!({"sources": [0], "max_depth": 0, "paths": true})),
    ])
}

fn rings() -> Vec<Value> {
    let some = Vec::from_iter((0..3000).step_by(7));
    let jobs = [
        json!({"max_length": 2, "members": true}),
        json!({"max_length": 3}),
        json!({"max_length": 5, "window": 150}),
        json!({"max_length": 6, "window": 200, "members": true}),
        json!({"max_length": 4, "window": 0, "ties": true, "members": true}),
        json!({"max_length": 10, "window": 100, "ties": true, "members": true, "sources": some}),
        json!({"max_length": 7, "members": true, "sources": [3, 90, 91, 400, 401, 402]}),
        json!({"max_length": 8, "window": 400, "paths": true, "sources": [91]}),
        json!({"max_length": 8, "paths": true, "sources": [402], "time": null}),
    ];
    with_filters(jobs.map(|mut job| {
        job["algorithm"] = json!("cycles");
        job["missing_sources"] = json!("skip");
        job.as_object_mut().unwrap().entry("time").or_insert(json!("ts"));
        job
    }))
}

fn communities() -> Vec<Value> {
    let by_filter = json!({"algorithm": "leiden", "edge_where": "ts < 500"});
    with_filters([json!({"algorithm": "leiden", "weight": "amount * amount / 3"})])
        .into_iter()
        .chain([by_filter])
        .collect()
}

async fn all_are_right(edges: &[(i64, i64)], shapes: &[Shape], jobs: Vec<Value>) {
    for &shape in shapes {
        let rig = Rig::with_payments(edges, shape);
        for job in &jobs {
            rig.check(&pass([job.clone()]), Cadence::Adaptive, None).await;
        }
    }
}

#[tokio::test]
async fn distances_and_arrival_times_are_the_same_on_every_layout() {
    all_are_right(&skewed(20_000, 100_000), &SHAPES, searches()).await;
    all_are_right(&layers(6, 200), &[USUAL], searches()).await;
    all_are_right(&path(2), &[USUAL], searches()).await;
}

#[tokio::test]
async fn cycles_in_time_order_and_their_members_are_the_same_on_every_layout() {
    all_are_right(&skewed(3000, 9000), &SHAPES[..4], rings()).await;
    let even = Vec::from_iter((0..6000).map(|edge: i64| (edge % 1000, (edge * edge / 7 + edge) % 997)));
    all_are_right(&even, &SHAPES[4..], rings()).await;
}

#[tokio::test]
async fn the_origins_of_all_take_few_supersteps_unless_their_cycles_are_near_hubs() {
    let rings = (0..42_000).map(|v: i64| (v, v / 7 * 7 + (v + 1) % 7));
    let star = (50_001..70_000).flat_map(|leaf| [(50_000, leaf), (leaf, 50_000)]);
    let pass = pass([json!({"algorithm": "cycles", "max_length": 7, "members": true})]);
    let (report, _) =
        Rig::new(&Vec::from_iter(rings.chain(star)), USUAL).check(&pass, Cadence::Adaptive, None).await;
    assert!(report.supersteps < 2000, "{} supersteps", report.supersteps);
}

/// Three hubs reach each other through many sources. The first is the only pivot of its batch, and the others pass on their paths in turns.
#[tokio::test]
async fn origins_are_right_where_the_paths_of_many_sources_meet_at_hubs() {
    let spokes = Vec::from_iter((3..4500).flat_map(|leaf| [(leaf % 3, leaf), (leaf, (leaf + 1) % 3)]));
    let job = |sources: Value| json!({"algorithm": "cycles", "max_length": 6, "time": "ts", "window": 500, "members": true, "sources": sources});
    all_are_right(&spokes, &SHAPES[..2], vec![job(Value::Null), job(Value::from_iter((3..4500).step_by(2)))])
        .await;
}

/// Some vertices find their own origins, and those near the hubs are told theirs.
#[tokio::test]
async fn origins_without_times_are_right_and_resume_on_another_layout() {
    let triangle = |v: i64| (v, v / 3 * 3 + (v + 1) % 3);
    let edges = Vec::from_iter(skewed(3000, 9000).into_iter().chain((0..12_000).map(triangle)));
    let rigs = [USUAL, SHAPES[1]].map(|shape| Rig::new(&edges, shape));
    for (sources, filter) in
        [(None, None), (None, Some("bucket < 9")), (Some(Vec::from_iter((0..3000).step_by(7))), None)]
    {
        let job = json!({"algorithm": "cycles", "max_length": 5, "members": true, "sources": sources, "where": filter});
        let pass = pass([job]);
        let supersteps = rigs[0].check(&pass, Cadence::Adaptive, None).await.0.supersteps;
        let (_, saved) = rigs[0].check(&pass, Cadence::Every(supersteps.div_ceil(4)), None).await;
        for checkpoint in saved.values() {
            rigs[1].check(&pass, Cadence::Adaptive, Some(checkpoint)).await;
        }
    }
}

/// Each layer pays all of the next, and the last the first. So most vertices are on some shortest cycle, and many sources meet at each.
#[tokio::test]
async fn origins_and_the_cycle_via_a_member_are_right_where_many_cycles_cross() {
    let layer = |src: i64| (0..12).map(move |dst| (src, dst * 5 + (src + 1) % 5));
    let edges = Vec::from_iter((0..60).flat_map(layer));
    let questions = [json!({}), json!({"time": "ts"}), json!({"time": "ts", "window": 300, "ties": true})];
    let mut jobs = Vec::new();
    for mut job in questions {
        job["algorithm"] = json!("cycles");
        job["max_length"] = json!(6);
        job["members"] = json!(true);
        jobs.push(job.clone());
        job["members"] = json!(false);
        job["paths"] = json!(true);
        job["via"] = json!(true);
        for via in (1..60).step_by(7) {
            job["sources"] = json!([30, via]);
            jobs.push(job.clone());
        }
    }
    all_are_right(&edges, &SHAPES[..3], jobs).await;
}

/// Hubs that only receive cost nothing, so batches have grown large when they come to the dense part.
#[tokio::test]
async fn a_batch_that_outgrows_its_room_is_done_again_and_loses_no_cycle() {
    let sinks = (0..700 * 40).map(|leaf| (10_000 + leaf, leaf / 40));
    let dense = (0..12_000).map(|edge: i64| (1000 + edge % 1500, 1000 + (edge * edge / 7 + edge) % 1499));
    let job = json!({"algorithm": "cycles", "time": "ts", "max_length": 8, "members": true});
    all_are_right(&Vec::from_iter(sinks.chain(dense)), &SHAPES[..2], vec![job]).await;
}

#[tokio::test]
async fn cycles_from_every_vertex_take_few_supersteps_and_resume_in_any() {
    let ring = |v: i64| (v, v / 7 * 7 + (v + 1) % 7);
    let edges = Vec::from_iter(skewed(40_000, 60_000).into_iter().chain((0..42_000).map(ring)));
    let rigs = [USUAL, SHAPES[1]].map(|shape| Rig::new(&edges, shape));
    for (max_length, filter) in [(3, None), (6, Some("bucket < 9")), (7, None), (10, Some("bucket < 9"))] {
        let pass = pass([json!({"algorithm": "cycles", "max_length": max_length, "where": filter})]);
        let supersteps = rigs[0].check(&pass, Cadence::Adaptive, None).await.0.supersteps;
        assert!(supersteps < 200 * max_length, "{supersteps} supersteps for cycles of up to {max_length}");
        let (_, saved) = rigs[0].check(&pass, Cadence::Every(supersteps.div_ceil(40)), None).await;
        for checkpoint in saved.values().rev().take(4) {
            rigs[1].check(&pass, Cadence::Adaptive, Some(checkpoint)).await;
        }
    }
}

#[tokio::test]
async fn a_few_hubs_are_landmarks_although_all_other_vertices_are_alike() {
    let spokes = Vec::from_iter((4..20_000).flat_map(|leaf| [(leaf % 4, leaf), (leaf, (leaf / 4) % 4)]));
    let pass = pass([json!({"algorithm": "cycles", "max_length": 3})]);
    let (report, _) = Rig::new(&spokes, SHAPES[0]).check(&pass, Cadence::Adaptive, None).await;
    assert!(report.supersteps < 500, "{}", report.supersteps);
}

/// Every cycle goes through all ten layers, and no vertex is a hub.
#[tokio::test]
async fn cycles_whose_balls_outgrow_their_room_are_left_to_landmarks() {
    let edge =
        |n: i64| (n % 12_000, (n % 12_000 / 1200 + 1) % 10 * 1200 + (n * n / 7 + n / 12_000 * 97) % 1200);
    let job = json!({"algorithm": "cycles", "max_length": 10});
    Rig::new(&Vec::from_iter((0..48_000).map(edge)), SHAPES[0])
        .check(&pass([job]), Cadence::Adaptive, None)
        .await;
}

#[tokio::test]
async fn cycles_within_a_window_go_slice_by_slice_if_memory_is_short_and_resume_in_any() {
    let edges = skewed(3000, 9000);
    let [scarce, roomy] = [Copies::Streamed, Copies::Stored]
        .map(|copies| Rig::with_payments(&edges, Shape { copies, ..USUAL }));
    let job = |window: Option<u64>| {
        pass([
            json!({"algorithm": "cycles", "max_length": 5, "time": "ts", "window": window, "members": true}),
        ])
    };
    assert!(scarce.budget(&job(Some(60))).bytes < scarce.budget(&job(None)).bytes);
    let (whole, _) = roomy.check(&job(Some(60)), Cadence::Adaptive, None).await;
    let (sliced, saved) = scarce.check(&job(Some(60)), Cadence::Every(5), None).await;
    assert!(sliced.supersteps > 3 * whole.supersteps, "{} against {}", sliced.supersteps, whole.supersteps);
    for checkpoint in saved.values() {
        roomy.check(&job(Some(60)), Cadence::Adaptive, Some(checkpoint)).await;
    }
}

#[tokio::test]
async fn weighted_communities_are_connected_and_as_good_as_the_references() {
    all_are_right(&skewed(3000, 9000), &SHAPES[..3], communities()).await;
}

#[tokio::test]
async fn a_hub_of_many_rows_changes_no_answer() {
    let spokes = (2..150_000).flat_map(|v| [(0, v), (v, v % 7 / 6)]);
    let edges = Vec::from_iter(spokes.chain(skewed(150_000, 50_000)));
    let ring = json!({"algorithm": "cycles", "time": "ts", "max_length": 3, "window": 1, "members": true});
    let jobs = searches().into_iter().step_by(3).take(3).chain([ring]).chain(communities().pop());
    all_are_right(&edges, &SHAPES[1..2], jobs.collect()).await;
}

#[tokio::test]
async fn every_checkpoint_of_a_job_with_edge_values_resumes_on_another_layout() {
    let edges = skewed(5000, 12_000);
    let before = Rig::with_payments(&edges, USUAL);
    let after = Rig::with_payments(&edges, SHAPES[4]);
    let mut resumed = 0;
    for job in [searches(), rings(), communities()].concat().into_iter().step_by(2) {
        let pass = pass([job]);
        let (_, saved) = before.check(&pass, Cadence::Every(1), None).await;
        for checkpoint in saved.values().step_by(1 + saved.len() / 5) {
            after.check(&pass, Cadence::Adaptive, Some(checkpoint)).await;
            resumed += 1;
        }
    }
    assert!(resumed > 40, "{resumed}");
}

#[tokio::test]
async fn the_parents_of_shortest_paths_resume_on_another_layout() {
    let edges = skewed(3000, 9000);
    let rigs = [USUAL, SHAPES[1]].map(|shape| Rig::with_payments(&edges, shape));
    let pass = pass([json!({"algorithm": "sssp", "sources": [0], "weight": "amount % 3", "paths": true})]);
    let (_, saved) = rigs[0].check(&pass, Cadence::Every(2), None).await;
    for checkpoint in saved.values() {
        rigs[1].check(&pass, Cadence::Adaptive, Some(checkpoint)).await;
    }
}
