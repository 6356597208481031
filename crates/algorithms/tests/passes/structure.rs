//! Strong components, cycles, triangles and convergence, each on a case that is made to be hard for it.

use phantom_algorithms::Cadence;
use serde_json::{Value, json};

use crate::rig::Rig;
use crate::{SHAPES, USUAL, pass, skewed};

#[tokio::test]
async fn a_chain_of_strong_components_takes_few_rounds_and_resumes_in_any() {
    // Each of 200 triangles has an edge to the next, so trimming removes nothing.
    let triangles = (0..600).step_by(3).flat_map(|v| [(v, v + 1), (v + 1, v + 2), (v + 2, v), (v, v + 3)]);
    let edges: Vec<_> = triangles.collect();
    let pass = pass([json!({"algorithm": "scc"})]);
    let (report, saved) = Rig::new(&edges, USUAL).check(&pass, Cadence::Every(37), None).await;
    assert!(report.supersteps < 200 * 5, "{} supersteps", report.supersteps);
    let after = Rig::new(&edges, SHAPES[1]);
    for parts in saved.values() {
        after.check(&pass, Cadence::Adaptive, Some(parts)).await;
    }
}

#[tokio::test]
async fn a_giant_strong_component_is_taken_without_counting_its_edges_even_beside_a_hub_on_no_cycle() {
    let giant = skewed(5000, 100_000);
    let sink = (0..5000).map(|v| (v, -1));
    let rig = Rig::new(&Vec::from_iter(giant.into_iter().chain(sink)), USUAL);
    let bytes = async |job: Value| rig.check(&pass([job]), Cadence::Adaptive, None).await.0.bytes_sent;
    let counting = bytes(json!({"algorithm": "degree", "where": "bucket < 10"})).await;
    let components = bytes(json!({"algorithm": "scc"})).await;
    assert!(components < counting, "{components} against {counting}");
}

#[tokio::test]
async fn cycles_of_every_length_are_found_and_longer_ones_are_not() {
    // Rings of 2 to 12 vertices, beside and through a sparse graph in which few edges go both ways.
    let ring = |n: i64| {
        let vertex = move |i: i64| if i == 0 && n % 2 == 0 { n } else { 20_000 + n * 12 + i };
        (0..2 + n % 11).map(move |i| (vertex(i), vertex((i + 1) % (2 + n % 11))))
    };
    let sparse = (0..20_000i64).map(|i| (i * 7919 % 9001, (i * i / 3 + i / 7) % 9001));
    let edges: Vec<_> = (0..900).flat_map(ring).chain(sparse).collect();
    let before = Rig::new(&edges, USUAL);
    let after = Rig::new(&edges, SHAPES[1]);
    for max_length in [2, 3, 7, 10] {
        for sources in [Value::Null, json!(Vec::from_iter((0..900).step_by(2)))] {
            let pass = pass([json!({"algorithm": "cycles", "max_length": max_length, "sources": sources})]);
            for parts in before.check(&pass, Cadence::Every(499), None).await.1.values() {
                after.check(&pass, Cadence::Adaptive, Some(parts)).await;
            }
        }
    }
}

#[tokio::test]
async fn triangles_of_a_dense_graph_are_right_after_resuming_from_any_share_on_any_layout() {
    let edges = skewed(500, 40_000);
    let pass = pass([json!({"algorithm": "triangles"})]);
    let (_, saved) = Rig::new(&edges, USUAL).check(&pass, Cadence::Every(1), None).await;
    assert_eq!(saved.len(), 3);
    for rig in SHAPES.map(|shape| Rig::new(&edges, shape)) {
        for parts in saved.values() {
            rig.check(&pass, Cadence::Adaptive, Some(parts)).await;
        }
    }
}

#[tokio::test]
async fn triangles_at_hubs_that_several_threads_share_are_counted_once() {
    let spokes = (3..40_000).flat_map(|v| [(0, v), (v, 1), (v % 3, v), (v, v + 1)]);
    let edges = Vec::from_iter(spokes.chain([(0, 1), (1, 0), (1, 2), (2, 0)]));
    for rig in SHAPES.map(|shape| Rig::new(&edges, shape)) {
        for filter in [None, Some("bucket < 7")] {
            rig.check(&pass([json!({"algorithm": "triangles", "where": filter})]), Cadence::Adaptive, None)
                .await;
        }
    }
}

#[tokio::test]
async fn a_tolerance_below_the_noise_of_32_bits_stops_at_the_same_iteration_as_the_reference() {
    let rig = Rig::new(&skewed(5000, 30_000), USUAL);
    for tolerance in [1e-10, 1e-12, 1e-13] {
        let job = json!({"algorithm": "pagerank", "damping": 0.4, "iterations": 30, "tolerance": tolerance});
        rig.check(&pass([job]), Cadence::Adaptive, None).await;
    }
}

#[tokio::test]
async fn a_tolerance_alone_has_a_thousand_iterations_to_be_reached_in_and_then_fails() {
    let jobs = pass([
        json!({"algorithm": "pagerank", "tolerance": 1e-9}),
        json!({"algorithm": "pagerank", "tolerance": 0}),
        json!({"algorithm": "pagerank", "tolerance": 1e-9, "iterations": 20}),
        json!({"algorithm": "pagerank", "tolerance": 2, "iterations": 1}),
    ]);
    let rig = Rig::new(&crate::path(200), crate::Shape { nodes: 2, threads: 1, ..USUAL });
    rig.check(&jobs, Cadence::Adaptive, None).await;
    let mut outcome = rig.run(&jobs, Cadence::Adaptive, None, &Default::default()).await.remove(0);
    let reason = outcome.answers.remove(&1).unwrap().1.unwrap_err();
    assert!(reason.contains("iteration 1000 still changed the ranks by"), "{reason}");
    let answers = outcome.answers.into_values().map(|(_, answer)| answer.unwrap());
    let ends = Vec::from_iter(answers.map(|it| (it.iterations.unwrap(), it.converged.unwrap())));
    assert!(matches!(ends[..], [(21..1000, true), (20, false), (1, true)]), "{ends:?}");
}
