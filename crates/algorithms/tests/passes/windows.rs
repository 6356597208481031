//! Jobs whose `edge_where`s differ share a pass, and PageRank takes weights.

use phantom_algorithms::{Cadence, Registry};
use phantom_format::jobs::Job;
use serde_json::{Value, json};

use crate::rig::Rig;
use crate::{SHAPES, USUAL, layers, pass, path, skewed};

/// So many jobs, each with a window of its own. Some have none, and some also filter their vertices.
fn with_windows(count: usize, job: impl Fn(usize) -> Value) -> Vec<Job> {
    pass((0..count).map(|number| {
        let mut job = job(number);
        let start = number * 37 % 400;
        if number % 7 != 3 {
            job["edge_where"] =
                json!(format!("ts BETWEEN {start} AND {}", start + [500, 60, 900, 200][number % 4]));
        }
        if number % 3 == 1 {
            job["where"] = json!(format!("bucket < {}", 5 + number % 5));
        }
        job
    }))
}

/// A pass of each shared algorithm.
fn passes(lanes: usize) -> Vec<Vec<Job>> {
    let search = |number: usize| {
        let direction = ["both", "out", "in"][number % 3];
        let depth = [None, Some(3), None, Some(2), None][number % 5];
        json!({"algorithm": "bfs", "sources": [0], "direction": direction, "max_depth": depth, "paths": number % 11 == 6})
    };
    let ranks = |lanes: usize, job: Value| with_windows(lanes, |_| job.clone());
    vec![
        with_windows(lanes, search),
        with_windows(lanes, |_| json!({"algorithm": "cc"})),
        with_windows(
            lanes.min(40),
            |number| json!({"algorithm": "kcore", "k": (number % 5 > 0).then_some(number % 5)}),
        ),
        with_windows(
            lanes.min(16),
            |number| json!({"algorithm": "pagerank", "iterations": 20 - 12 * number.min(1)}),
        ),
        ranks(lanes.min(3), json!({"algorithm": "pagerank", "direction": "in", "iterations": 3})),
        ranks(lanes.min(8), json!({"algorithm": "pagerank", "tolerance": 1e-3})),
    ]
}

fn weighted_passes() -> Vec<Vec<Job>> {
    let mut passes = Vec::new();
    for (weight, window, direction) in [
        ("amount / 3", None, "out"),
        ("amount > 90", Some("ts < 500"), "out"),
        ("amount * 1e305", Some("ts < 800"), "in"),
        ("amount * 1e-320", None, "out"),
        ("amount * 1e305", Some("ts < 300"), "both"),
    ] {
        let job = |(filter, sources): (Option<&str>, Option<[i64; 1]>)| {
            json!({"algorithm": "pagerank", "weight": weight, "edge_where": window, "direction": direction,
                   "where": filter, "sources": sources, "iterations": 8})
        };
        let lanes = [(Some("bucket < 7"), None), (None, None), (None, Some([0]))];
        passes.push(pass(lanes.into_iter().take(if direction == "both" { 1 } else { 3 }).map(job)));
    }
    passes
}

/// Passes of weighted PageRanks that each have a window of their own.
fn weighted_windows() -> Vec<Vec<Job>> {
    let ranks = |(lanes, weight, direction)| {
        with_windows(lanes, |number| {
            let iterations = if number == 0 { 12 } else { 6 };
            json!({"algorithm": "pagerank", "weight": weight, "direction": direction, "iterations": iterations})
        })
    };
    [
        (8, "amount", "out"),
        (3, "amount > 90", "in"),
        (2, "amount * 1e305", "out"),
        (5, "amount * 1e-320", "out"),
    ]
    .map(ranks)
    .into()
}

#[tokio::test]
async fn weighted_ranks_share_a_pass_whatever_their_windows() {
    for jobs in weighted_windows() {
        let jobs = Vec::from_iter(&jobs);
        assert!(Registry::standard().can_share(&jobs[1..], jobs[0]));
    }
    all_are_right(&skewed(5000, 30_000), &SHAPES, &weighted_windows()).await;
    let spokes = Vec::from_iter((2..40_000).flat_map(|v| [(0, v), (v, v % 7 / 6)]));
    all_are_right(&spokes, &SHAPES[1..2], &weighted_windows()[..2]).await;
}

async fn all_are_right(edges: &[(i64, i64)], shapes: &[crate::Shape], passes: &[Vec<Job>]) {
    for &shape in shapes {
        let rig = Rig::with_payments(edges, shape);
        for jobs in passes {
            rig.check(jobs, Cadence::Adaptive, None).await;
        }
    }
}

#[tokio::test]
async fn each_job_of_a_pass_sees_only_its_own_window_on_every_layout() {
    all_are_right(&skewed(20_000, 100_000), &SHAPES, &passes(9)).await;
}

#[tokio::test]
async fn masks_of_every_width_give_the_same_answers() {
    all_are_right(&skewed(8000, 60_000), &[USUAL], &[1, 2, 20, 64].map(passes).concat()).await;
}

#[tokio::test]
async fn a_window_may_keep_either_one_of_two_twins() {
    let both_ways =
        |edges: Vec<(i64, i64)>| Vec::from_iter(edges.into_iter().flat_map(|(a, b)| [(a, b), (b, a)]));
    for edges in [skewed(3000, 9000), layers(6, 100), path(2)] {
        all_are_right(&both_ways(edges), &SHAPES[..3], &passes(5)).await;
    }
}

#[tokio::test]
async fn ranks_are_shared_by_weights_of_any_size_on_every_layout() {
    all_are_right(&skewed(5000, 30_000), &SHAPES, &weighted_passes()).await;
}

#[tokio::test]
async fn the_row_of_a_hub_keeps_its_masks_and_weights_when_threads_share_it() {
    let spokes = (2..80_000).flat_map(|v| [(0, v), (v, v % 7 / 6)]);
    let edges = Vec::from_iter(spokes.chain(skewed(80_000, 30_000)));
    all_are_right(&edges, &SHAPES[1..2], &[passes(2), weighted_passes()].concat()).await;
}

#[tokio::test]
async fn a_pass_with_windows_or_weights_resumes_on_another_layout() {
    let edges = skewed(5000, 20_000);
    let before = Rig::with_payments(&edges, USUAL);
    let after = Rig::with_payments(&edges, SHAPES[4]);
    let mut resumed = 0;
    for jobs in [passes(6), weighted_passes(), weighted_windows()].concat() {
        let (_, saved) = before.check(&jobs, Cadence::Every(1), None).await;
        for checkpoint in saved.values().step_by(1 + saved.len() / 4) {
            after.check(&jobs, Cadence::Adaptive, Some(checkpoint)).await;
            resumed += 1;
        }
    }
    assert!(resumed > 25, "{resumed}");
}
