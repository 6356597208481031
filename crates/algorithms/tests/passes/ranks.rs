//! PageRank's message slots round coarsely, and its small lanes have compact copies. These are the graphs on which those could
//! do the most harm.

use phantom_algorithms::{Cadence, Stop};
use phantom_format::jobs::Job;
use serde_json::json;

use crate::rig::{Rig, Shape, Withdrawal};
use crate::{SHAPES, USUAL, pass, skewed};

#[tokio::test]
async fn ranks_are_right_where_no_error_spreads_or_dies_away() {
    // Paths of 32 vertices, some of which lose rank to a side, so that no two have the same numbers.
    let paths = (0..40_000).filter(|v| v % 32 != 31).map(|v| (v, v + 1));
    let leaks = (0..40_000).filter(|v| v * v % 1009 < 40).map(|v| (v, v * 7919 % 40_000));
    let edges = Vec::from_iter(paths.chain(leaks));
    for shape in [SHAPES[2], SHAPES[3], SHAPES[4]] {
        let rig = Rig::new(&edges, shape);
        for jobs in [&[(0.999, 20)][..], &[(0.999, 30)], &[(0.85, 30), (0.85, 3), (0.3, 20)]] {
            let rank = |&(damping, iterations): &(f64, u64)| json!({"algorithm": "pagerank", "damping": damping, "iterations": iterations});
            rig.check(&pass(jobs.iter().map(rank)), Cadence::Adaptive, None).await;
        }
    }
}

#[tokio::test]
async fn ranks_are_right_where_the_errors_of_many_tiny_shares_meet_again() {
    // Along each path, rank is split 2,000 ways and gathered, over and over. The source keeps nearly all to itself.
    const WIDTH: i64 = 2000;
    let mut edges = vec![(-1, -2), (-2, -2)];
    edges.extend((3..60_000).flat_map(|v| [(-1, -v), (-v, -2)]));
    for waist in (0..40).map(|i| i * (WIDTH + 1)) {
        edges.extend((waist / (WIDTH + 1) % 8 == 0).then_some((-1, waist)));
        edges.extend((waist + 1..=waist + WIDTH).flat_map(|v| [(waist, v), (v, waist + WIDTH + 1)]));
    }
    for shape in [SHAPES[2], SHAPES[5]] {
        let job = json!({"algorithm": "pagerank", "damping": 0.99, "sources": [-1], "iterations": 15});
        Rig::new(&edges, shape).check(&pass([job]), Cadence::Adaptive, None).await;
    }
}

#[tokio::test]
async fn a_rank_takes_few_bits_on_the_wire() {
    // Short edges mix slowly, so values keep on changing.
    let near = (0..60_000).flat_map(|v| [1, 2 + v % 5, 9 + v % 11].map(|step| (v, (v + step) % 60_000)));
    let rig = Rig::new(&Vec::from_iter(near.chain(skewed(60_000, 60_000))), USUAL);
    // The longer walk has numbers of 64 bits.
    for (iterations, bits) in [(20, 19), (31, 26)] {
        let job = json!({"algorithm": "pagerank", "sources": [0], "iterations": iterations});
        let (report, _) = rig.check(&pass([job]), Cadence::Adaptive, None).await;
        assert!(
            8 * report.bytes_sent < bits * report.work,
            "{} bytes for {}",
            report.bytes_sent,
            report.work
        );
    }
}

#[tokio::test]
async fn ranks_that_leave_while_others_are_settled_are_right_through_withdrawals_and_checkpoints() {
    // Each node has several batches of slots for each peer, or none could leave early.
    let edges = (0..300_000).map(|edge: i64| (edge % 100_000, edge * edge % 99_991));
    let edges = Vec::from_iter(edges.chain(skewed(100_000, 20_000)));
    let job = |lane: u64| json!({"algorithm": "pagerank", "iterations": 7 - lane % 2 * 2, "where": format!("id % 16 = {lane} OR id < 90000")});
    let jobs = pass((0..9).map(job));
    for shape in [SHAPES[1], SHAPES[3]] {
        let mut rig = Rig::new(&edges, shape);
        rig.withdrawal = Withdrawal { from_superstep: 2, jobs: 0b100 };
        let (_, saved) = rig.check(&jobs, Cadence::Every(2), None).await;
        rig.check(&jobs, Cadence::Adaptive, Some(&saved[&2])).await;
    }
}

/// Sixteen lanes, each on the vertices of its own filter. Some are personalised, end early, or answer a second job.
fn small_lanes(filter: impl Fn(usize) -> String, direction: &str) -> Vec<Job> {
    pass((0..16).flat_map(|lane| {
        let mut job = json!({"algorithm": "pagerank", "where": filter(lane), "direction": direction});
        job["iterations"] = json!(if lane % 5 == 1 { 3 } else { 7 + lane % 2 });
        if lane % 3 == 0 {
            job["sources"] = json!([0]);
        }
        let mut follower = job.clone();
        follower["damping"] = json!(0.5);
        [job].into_iter().chain((lane % 4 == 0).then_some(follower))
    }))
}

fn sixteenth(lane: usize) -> String {
    format!("id % 16 = {lane} OR id < 40")
}

#[tokio::test]
async fn small_lanes_take_a_fraction_of_the_memory_of_rows_and_are_right_on_any_layout() {
    // The hub's row is longer than a block.
    let edges = Vec::from_iter(skewed(90_000, 300_000).into_iter().chain((1..90_000).map(|v| (v, 0))));
    for (shape, direction) in SHAPES.into_iter().zip(["out", "in"].into_iter().cycle()) {
        let rig = Rig::new(&edges, Shape { width: 16, ..shape });
        let jobs = small_lanes(sixteenth, direction);
        let (report, _) = rig.check(&jobs, Cadence::Adaptive, None).await;
        assert!(2 * report.state_bytes < rig.reserved_state(&jobs), "{} on {shape:?}", report.state_bytes);
    }
}

#[tokio::test]
async fn more_small_lanes_than_the_width_step_together_and_resume_with_any_of_their_jobs() {
    let edges = skewed(20_000, 60_000);
    let jobs = small_lanes(sixteenth, "out");
    for width in [16, 8] {
        let (report, saved) =
            Rig::new(&edges, Shape { width, ..USUAL }).check(&jobs, Cadence::Every(1), None).await;
        assert_eq!(report.supersteps, 8);
        for (&superstep, shape) in saved.keys().zip(SHAPES.into_iter().cycle()) {
            let mut rig = Rig::new(&edges, Shape { width, ..shape });
            rig.narrowing.left_out = [0, 0b1011, 0xfff00][superstep as usize % 3];
            let (_, later) = rig.check(&jobs, Cadence::Every(1), Some(&saved[&superstep])).await;
            if let Some(later) = later.values().next() {
                rig.check(&jobs, Cadence::Adaptive, Some(later)).await;
            }
        }
    }
}

/// The first 40 vertices are in every lane, and have nearly all the edges.
fn dense_core() -> Vec<(i64, i64)> {
    let spokes = (0..40).flat_map(|hub| (0..3000).flat_map(move |v| [(hub, v), (v, hub)]));
    spokes.chain((3000..6000).map(|v| (v, v - 1))).collect()
}

#[tokio::test]
async fn few_vertices_with_more_edges_than_fit_in_copies_go_in_rows() {
    let jobs = small_lanes(sixteenth, "out");
    let rig = Rig::new(&dense_core(), Shape { width: 4, ..SHAPES[0] });
    assert!(rig.check(&jobs, Cadence::Adaptive, None).await.0.supersteps > 16);
}

#[tokio::test]
async fn copies_that_do_not_fit_when_the_pass_resumes_refuse_the_checkpoint() {
    let jobs = small_lanes(sixteenth, "out");
    let edges = dense_core();
    // Rows of so many message slots would take more than the edges do.
    let roomy = Rig::new(&edges, Shape { width: 8, nodes: 12, threads: 1, ..SHAPES[4] });
    let (report, saved) = roomy.check(&jobs, Cadence::Every(1), None).await;
    assert_eq!(report.supersteps, 8);
    let tight = Rig::new(&edges, Shape { width: 8, ..SHAPES[0] });
    let outcome = tight.try_run(&jobs, Cadence::Adaptive, saved.values().next(), &Default::default()).await;
    assert_eq!(outcome.err(), Some(Stop::ForeignCheckpoint));
}
