//! Searches of deep graphs that are well placed, which turn from levels to cascades.

use phantom_algorithms::Cadence;
use serde_json::{Value, json};

use crate::rig::Rig;
use crate::{SHAPES, USUAL, layers, pass};

const DEPTH: i64 = 1200;

/// More shortest paths than an `f64` can count. Edges lead back and skip layers too, so that not all are on such paths,
/// and a vertex may first be reached by a longer way.
fn strip() -> Vec<(i64, i64)> {
    let back = (9..4 * DEPTH).step_by(3).map(|v| (v, v - 9));
    let shortcuts = (0..4 * DEPTH - 31).step_by(97).map(|v| (v, v + 31));
    layers(4, DEPTH).into_iter().chain(back).chain(shortcuts).collect()
}

fn searches() -> [Value; 2] {
    [
        json!({"algorithm": "betweenness", "sources": [0]}),
        json!({"algorithm": "betweenness", "sources": [0], "where": "bucket < 9"}),
    ]
}

#[tokio::test]
async fn a_deep_search_takes_far_fewer_supersteps_than_it_has_levels() {
    let edges = strip();
    // One node has no barrier to save, and goes level by level.
    let alone = Rig::placed(&edges, SHAPES[0]);
    for job in searches() {
        let pass = pass([job]);
        let levels = alone.check(&pass, Cadence::Adaptive, None).await.0.supersteps;
        for shape in &SHAPES[1..] {
            let supersteps =
                Rig::placed(&edges, *shape).check(&pass, Cadence::Adaptive, None).await.0.supersteps;
            assert!(supersteps * 5 < levels, "{supersteps} of {levels} for {pass:?} on {shape:?}");
        }
    }
}

#[tokio::test]
async fn cascades_resume_on_another_layout_even_one_that_would_not_have_chosen_them() {
    let edges = strip();
    let before = Rig::placed(&edges, USUAL);
    let after = [Rig::placed(&edges, SHAPES[0]), Rig::placed(&edges, SHAPES[3])];
    // The last source is too near the end to be deep, so its task goes on by levels beside the others.
    let betweenness = json!({"algorithm": "betweenness", "sources": [0, 801, 4790]});
    let bfs = [0, 5].map(|source| json!({"algorithm": "bfs", "sources": [source]}));
    for pass in [pass([betweenness]), pass(bfs)] {
        let (report, saved) = before.check(&pass, Cadence::Every(7), None).await;
        assert!(report.supersteps < DEPTH as u64 / 2, "{} supersteps", report.supersteps);
        for (parts, rig) in saved.values().zip(after.iter().cycle()) {
            rig.check(&pass, Cadence::Adaptive, Some(parts)).await;
        }
    }
}
