//! Passes that run in stages, on compact copies of the layout, or narrower than they could.

use super::*;

const fn eager(shape: Shape) -> Shape {
    Shape { copying: Copying::Eagerly, ..shape }
}

fn filtered_passes() -> impl Iterator<Item = Vec<Job>> {
    let tiny = |mut job: Value| {
        job["where"] = json!("bucket < 1");
        pass([job])
    };
    let alone = [
        json!({"algorithm": "pagerank"}),
        json!({"algorithm": "betweenness", "samples": 21}),
        json!({"algorithm": "bfs", "sources": [0], "direction": "both"}),
        json!({"algorithm": "cc"}),
        json!({"algorithm": "kcore"}),
    ];
    let empty = pass([json!({"algorithm": "kcore", "where": "bucket < 0"})]);
    let shared = passes().into_iter().filter(|pass| pass.iter().any(|job| job.filter.is_some()));
    shared.chain(alone.map(tiny)).chain([empty])
}

#[tokio::test]
async fn compact_copies_give_the_same_answers_on_every_layout() {
    let chains = (20_000..23_000).filter(|v| v % 70 != 69).map(|v| (v, v + 1));
    let edges: Vec<_> = skewed(20_000, 150_000).into_iter().chain(chains).collect();
    for shape in SHAPES {
        let rig = Rig::new(&edges, eager(shape));
        for pass in filtered_passes() {
            rig.check(&pass, Cadence::Adaptive, None).await;
        }
    }
}

#[tokio::test]
async fn a_checkpoint_of_any_stage_resumes_on_another_layout_with_a_copy_or_without() {
    let edges = skewed(1500, 9000);
    let copying = Rig::new(&edges, eager(USUAL));
    let cramped = Rig::new(&edges, SHAPES[4]);
    // A pass that resumes keeps the width of its checkpoint, whatever it is granted.
    let elsewhere = Rig::new(&edges, Shape { width: 1, ..eager(SHAPES[1]) });
    for pass in filtered_passes() {
        let (_, saved) = copying.check(&pass, Cadence::Every(3), None).await;
        for (&superstep, parts) in &saved {
            let (rest, _) = elsewhere.check(&pass, Cadence::Adaptive, Some(parts)).await;
            let run: u64 = rest.timeline.iter().map(|step| step.supersteps).sum();
            assert_eq!(superstep + run, rest.supersteps, "nothing before the checkpoint runs again");

            let (_, later) = cramped.check(&pass, Cadence::Every(2), Some(parts)).await;
            if let Some(parts) = later.values().next() {
                copying.check(&pass, Cadence::Adaptive, Some(parts)).await;
            }
        }
    }
}

#[tokio::test]
async fn every_pass_is_right_and_within_its_footprint_at_any_width() {
    let edges = skewed(5000, 40_000);
    for (width, shape) in [(1, SHAPES[0]), (4, USUAL), (8, SHAPES[4])] {
        for copying in [Copying::Never, Copying::WithinFootprint] {
            let rig = Rig::new(&edges, Shape { width, copying, ..shape });
            for pass in passes() {
                rig.check(&pass, Cadence::Adaptive, None).await;
            }
        }
    }
}

#[tokio::test]
async fn a_job_that_keeps_a_fifth_of_the_vertices_holds_under_half_of_the_state_with_its_copy() {
    let edges = skewed(50_000, 500_000);
    let pass = pass([json!({"algorithm": "betweenness", "samples": 16, "where": "bucket < 2"})]);
    for shape in [SHAPES[0], USUAL, SHAPES[4]] {
        let state = async |copying| {
            Rig::new(&edges, Shape { copying, ..shape })
                .check(&pass, Cadence::Adaptive, None)
                .await
                .0
                .state_bytes
        };
        let on_whole = state(Copying::Never).await;
        let on_copy = state(Copying::WithinFootprint).await;
        assert!(on_copy < on_whole / 2, "{on_copy} bytes against {on_whole} on {shape:?}");
    }
}

#[tokio::test]
async fn jobs_with_small_subgraphs_leave_those_with_large_ones_unless_barriers_are_slow() {
    let edges = skewed(50_000, 500_000);
    let rank = |(i, tenths): (usize, usize)| json!({"algorithm": "pagerank", "where": format!("bucket < {}{tenths}", "0".repeat(i))});
    let pass = pass([1, 10, 10, 1, 10, 1, 1, 10].into_iter().enumerate().map(rank));
    let mut rig = Rig::new(&edges, Shape { copying: Copying::WithinFootprint, ..SHAPES[0] });
    let (apart, _) = rig.check(&pass, Cadence::Adaptive, None).await;
    rig.barriers = 10.0;
    let (together, _) = rig.check(&pass, Cadence::Adaptive, None).await;
    assert_eq!(apart.supersteps, 2 * together.supersteps);
    assert!(apart.state_bytes < together.state_bytes * 6 / 10);
}

#[tokio::test]
async fn a_copy_that_does_not_fit_on_one_node_is_given_up_by_all() {
    // The vertices that the filter keeps have edges only among themselves. The planner takes the two ends of an edge to
    // be independent, and so expects a far smaller copy.
    let (kept, others): (Vec<i64>, Vec<i64>) = (0..30_000).partition(|&v| rig::bucket(v) < 1);
    let ring = |vertices: &[i64]| {
        let edges = (0..vertices.len()).flat_map(|v| (1..=20).map(move |step| (v, v + step)));
        Vec::from_iter(edges.map(|(v, w)| (vertices[v], vertices[w % vertices.len()])))
    };
    // Of five nodes, two have three shards and the rest have two.
    let mut rig = Rig::new(&[ring(&kept), ring(&others)].concat(), SHAPES[2]);
    let pass = pass([json!({"algorithm": "pagerank", "iterations": 5, "where": "bucket < 1"})]);
    let mut states = Vec::new();
    for bytes in (0..600_000).step_by(20_000) {
        rig.shape.copying = Copying::WithinBytes(bytes);
        states.push(rig.check(&pass, Cadence::Adaptive, None).await.0.state_bytes);
    }
    states.dedup();
    assert_eq!(states.len(), 2, "it runs either on the whole layout or on all the copies: {states:?}");
}
