//! Leiden's communities, which must be the same on every layout and after every resume.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use phantom_algorithms::Cadence;
use phantom_format::jobs::Job;
use serde_json::json;

use crate::rig::{Checkpoint, Rig, Shape};
use crate::{SHAPES, USUAL, pass, path, skewed};

/// The stored answer of a job, by shard.
async fn answer(rig: &Rig, job: &[Job], resume: Option<&Checkpoint>) -> BTreeMap<usize, Bytes> {
    let outcomes = rig.run(job, Cadence::Adaptive, resume, &Arc::default()).await;
    let of_nodes = outcomes.iter().map(|outcome| outcome.answers[&0].1.clone().expect("an answer").parts);
    let by_shard = |(rank, parts)| (rank..).step_by(rig.shape.nodes).zip(parts);
    of_nodes.enumerate().flat_map(by_shard).collect()
}

async fn is_right_and_the_same_on_every_layout(edges: &[(i64, i64)], filter: Option<&str>) {
    let started = filter.map(|_| (None, Some("bucket")));
    for (weight, start) in [(None, None), (Some("amount"), None)].into_iter().chain(started) {
        let job = pass([
            json!({"algorithm": "leiden", "seed": 5, "where": filter, "weight": weight, "start": start}),
        ]);
        let rig = if weight.is_some() { Rig::with_payments } else { Rig::new };
        let first = rig(edges, SHAPES[0]);
        first.check(&job, Cadence::Adaptive, None).await;
        let expected = answer(&first, &job, None).await;
        // With some memory to spare, a later level is gathered that is not small.
        let roomier = filter.map(|_| Shape { spare_bytes: 3 << 20, ..SHAPES[2] });
        for shape in SHAPES[1..].iter().copied().chain(roomier) {
            assert!(
                answer(&rig(edges, shape), &job, None).await == expected,
                "{weight:?} differs on {shape:?}"
            );
        }
    }
}

#[tokio::test]
async fn communities_are_the_same_on_every_layout() {
    // It has communities, so few iterations find them, and is too large to be copied to every node.
    let near =
        skewed(150, 90_000).into_iter().zip(0..).map(|((a, b), i)| (a + i / 400 * 140, b + i / 400 * 140));
    is_right_and_the_same_on_every_layout(&Vec::from_iter(near), Some("bucket < 9")).await;
}

#[tokio::test]
async fn communities_around_hubs_are_the_same_on_every_layout() {
    let spokes = (2..80_000).flat_map(|v| [(v % 2, v), (v, v / 3 * 3)]).filter(|(a, b)| a != b);
    is_right_and_the_same_on_every_layout(&Vec::from_iter(spokes), None).await;
}

#[tokio::test]
async fn communities_of_tiny_graphs_are_the_same_on_every_layout() {
    is_right_and_the_same_on_every_layout(&[(0, 1)], None).await;
    is_right_and_the_same_on_every_layout(&path(200), Some("bucket < 8")).await;
}

#[tokio::test]
async fn every_checkpoint_of_leiden_resumes_to_the_same_communities_on_another_layout() {
    // One is searched several times, and the other has levels that no node holds whole.
    for (edges, start) in [(path(60), None), (path(40_000), None), (path(60), Some("bucket"))] {
        let job = pass([json!({"algorithm": "leiden", "resolution": 0.5, "start": start})]);
        let before = Rig::new(&edges, USUAL);
        let after = Rig::new(&edges, SHAPES[1]);
        let expected = answer(&before, &job, None).await;
        let (whole, saved) = before.check(&job, Cadence::Every(1), None).await;
        assert_eq!(saved.len() as u64, whole.supersteps - 1);
        for (superstep, checkpoint) in &saved {
            assert!(answer(&after, &job, Some(checkpoint)).await == expected, "it differs after {superstep}");
        }
    }
}

#[tokio::test]
async fn a_hub_that_sees_only_its_heaviest_links_is_not_chased_from_one_community_to_the_next() {
    let spokes = (1..200_000).map(|v| (v, 0)).chain((1..200_000).step_by(3).map(|v| (v, v + 1)));
    let rig = Rig::with_payments(&Vec::from_iter(spokes), USUAL);
    let bytes_an_iteration = async |weight: &str| {
        let job = pass([json!({"algorithm": "leiden", "weight": weight})]);
        let (report, _) = rig.check(&job, Cadence::Adaptive, None).await;
        report.bytes_sent / (report.supersteps - 5)
    };
    // If all weigh the same it sees none, and never moves.
    let equal = bytes_an_iteration("1 + 0 * ts").await;
    let nearly_equal = bytes_an_iteration("1000000 + ts").await;
    assert!(nearly_equal < 3 * equal, "{nearly_equal} bytes against {equal}");
}
