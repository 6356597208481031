//! What k-cores and core numbers cost, when their jobs end, and how their bands resume.

use std::sync::Arc;

use phantom_algorithms::{Cadence, PassReport};
use phantom_format::jobs::Job;
use serde_json::{Value, json};

use crate::rig::{PLENTY, Rig, Shape, Withdrawal};
use crate::{SHAPES, USUAL, pass, path, skewed};

const ONE_NODE: Shape = SHAPES[0];

fn k_core(k: u64) -> Value {
    json!({"algorithm": "kcore", "k": k})
}

fn numbers() -> Value {
    json!({"algorithm": "kcore"})
}

/// Gives a job a filter that keeps so many tenths. Each `spelling` is another filter to the engine.
fn filtered(mut job: Value, tenths: usize, spelling: usize) -> Value {
    job["where"] = json!(format!("bucket < {}{tenths}", "0".repeat(spelling)));
    job
}

async fn cost(rig: &Rig, jobs: impl IntoIterator<Item = Value>) -> PassReport {
    rig.check(&pass(jobs), Cadence::Adaptive, None).await.0
}

/// A clique for every core number up to the highest, on negative ids.
fn cliques(highest: i64) -> Vec<(i64, i64)> {
    let clique = |k: i64| (0..=k).flat_map(move |a| (0..a).map(move |b| (-k * 1000 - a, -k * 1000 - b)));
    (1..=highest).flat_map(clique).collect()
}

/// Vertices that are all in the 4-core, on ids from a million.
fn ring(vertices: i64) -> impl Iterator<Item = (i64, i64)> {
    (0..vertices).flat_map(move |v| [1, 2].map(|step| (1_000_000 + v, 1_000_000 + (v + step) % vertices)))
}

/// The supersteps that had ended when each job did.
async fn ends(rig: &Rig, jobs: &[Job]) -> Vec<u64> {
    let outcomes = rig.run(jobs, Cadence::Adaptive, None, &Arc::default()).await;
    outcomes[0].answers.values().map(|&(superstep, _)| superstep).collect()
}

#[tokio::test]
async fn k_cores_cost_nothing_beside_the_core_numbers_of_their_filter() {
    let rig = Rig::new(&skewed(5000, 100_000), ONE_NODE);
    let alone = cost(&rig, [filtered(numbers(), 8, 0)]).await.work;
    let jobs = (1..30).map(k_core).chain([numbers()]);
    let together = cost(&rig, jobs.map(|job| filtered(job, 8, 0))).await.work;
    assert!(together < alone * 11 / 10, "{together} and {alone}");
}

#[tokio::test]
async fn a_thin_superstep_does_not_look_at_the_vertices_that_remain() {
    // Hashing cuts the path at most of its edges.
    let edges: Vec<_> = path(1000).into_iter().chain(ring(100_000)).collect();
    let report = cost(&Rig::new(&edges, USUAL), [k_core(2)]).await;
    assert!(report.supersteps > 200 && report.work < 1000 * 40 + 100_000 / 8, "{report:?}");
}

#[tokio::test]
async fn a_core_does_not_look_at_the_vertices_that_lower_ones_removed() {
    let work = async |edges: Vec<(i64, i64)>| cost(&Rig::new(&edges, ONE_NODE), [numbers()]).await.work;
    let apart = work(cliques(100)).await + work(ring(200_000).collect()).await;
    let together = work(cliques(100).into_iter().chain(ring(200_000)).collect()).await;
    assert!(together < apart + 200_000 / 8, "{together} and {apart}");
}

#[tokio::test]
async fn the_rows_of_a_vertex_with_no_neighbour_left_are_not_read() {
    let report = cost(&Rig::new(&path(100_000), ONE_NODE), [filtered(k_core(1), 5, 0)]).await;
    assert!(report.work < 100_000 / 8, "{report:?}");
}

#[tokio::test]
async fn a_k_above_most_degrees_does_not_have_every_vertex_tell_its_neighbours() {
    let edges: Vec<_> = ring(50_000).chain(cliques(12)).collect();
    for shape in [ONE_NODE, USUAL] {
        let report = cost(&Rig::new(&edges, shape), [k_core(5)]).await;
        assert!(report.work < 50_000 / 8, "{report:?}");
        // Here they have enough neighbours in the snapshot, and not in the job's graph.
        let report = cost(&Rig::new(&edges, shape), [filtered(k_core(4), 6, 0)]).await;
        assert!(report.work < 50_000 / 8, "{report:?}");
    }
}

#[tokio::test]
async fn a_job_is_answered_while_another_is_still_being_peeled() {
    let rig = Rig::new(&path(1000), USUAL);
    let jobs = pass([k_core(1), filtered(k_core(3), 10, 0), filtered(numbers(), 5, 0), numbers()]);
    let ends = ends(&rig, &jobs).await;
    assert!(ends[..3].iter().all(|&end| end < 20) && ends[3] > 200, "{ends:?}");
}

#[tokio::test]
async fn the_lanes_of_withdrawn_jobs_stop() {
    let edges: Vec<_> = path(1000).into_iter().chain(cliques(20)).collect();
    let mut rig = Rig::new(&edges, USUAL);
    rig.withdrawal = Withdrawal { from_superstep: 4, jobs: 0b011 };
    let report = cost(&rig, [numbers(), filtered(k_core(2), 10, 0), k_core(15)]).await;
    assert!(report.supersteps < 30, "{} supersteps", report.supersteps);
}

#[tokio::test]
async fn spare_memory_buys_fewer_barriers_and_none_is_needed() {
    // Each clique has a tail of 20 that peel one after another.
    let tail = |k: i64| {
        (k + 1..k + 21).flat_map(move |a| (a + 1 - k..a).map(move |b| (-k * 1000 - a, -k * 1000 - b)))
    };
    let edges: Vec<_> = cliques(100).into_iter().chain((2..=100).flat_map(tail)).collect();
    let mut supersteps = Vec::new();
    for (width, spare_bytes) in [(1, 0), (64, 0), (64, PLENTY)] {
        let rig = Rig::new(&edges, Shape { width, spare_bytes, ..USUAL });
        supersteps.push(cost(&rig, [numbers()]).await.supersteps);
    }
    assert!(supersteps[1] * 3 < supersteps[0] && supersteps[2] < supersteps[1], "{supersteps:?}");
}

#[tokio::test]
async fn sixty_four_filters_are_counted_and_peeled_together() {
    let edges = skewed(3000, 100_000);
    let job = |i: usize| match i % 8 {
        0 => numbers(),
        1 => k_core([u64::from(u32::MAX) - 1, u32::MAX.into(), u64::MAX][i % 3]),
        _ => k_core(i as u64),
    };
    for shape in SHAPES {
        cost(&Rig::new(&edges, shape), (0..64).map(|i| filtered(job(i), 3 + i % 7, i))).await;
    }
}

#[tokio::test]
async fn bands_that_a_checkpoint_leaves_out_are_peeled_again_on_any_layout_and_any_number_of_times() {
    // Some core numbers do not fit in a byte.
    let clique = (0..290).flat_map(|a| (0..a).map(move |b| (a, b)));
    let edges: Vec<_> = skewed(700, 30_000).into_iter().chain(clique).collect();
    let cores = [k_core(9), k_core(40), k_core(280), numbers()];
    let jobs = pass(cores.into_iter().chain([filtered(k_core(5), 5, 0), filtered(numbers(), 8, 0)]));
    let rigs = SHAPES.map(|shape| Rig::new(&edges, shape));
    let (_, saved) = rigs[1].check(&jobs, Cadence::Every(1), None).await;
    assert!(saved.len() > 20, "{} checkpoints", saved.len());
    for (checkpoint, rig) in saved.values().zip(rigs.iter().cycle()) {
        let (_, later) = rig.check(&jobs, Cadence::Every(1), Some(checkpoint)).await;
        for checkpoint in later.values().step_by(3).take(2) {
            rigs[2].check(&jobs, Cadence::Adaptive, Some(checkpoint)).await;
        }
    }
}

#[tokio::test]
async fn the_leaves_of_hubs_on_other_nodes_go_in_a_few_supersteps() {
    let leaves = (100..400_000).flat_map(|leaf| (0..4).map(move |hub| (hub, leaf)));
    let rig = Rig::new(&Vec::from_iter(leaves), Shape { spare_bytes: 0, ..SHAPES[1] });
    let report = cost(&rig, [numbers()]).await;
    assert!(report.supersteps < 30, "{} supersteps", report.supersteps);
}
