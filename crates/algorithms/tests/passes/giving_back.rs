//! A pass gives back the memory that it turns out not to need.

use super::*;

/// What a pass is granted, and what it then says that it needs. All nodes must agree. It also gives the most that any has held.
async fn grants(rig: &Rig, jobs: &[Job]) -> (Vec<u64>, u64) {
    rig.check(jobs, Cadence::Adaptive, None).await;
    let outcomes = rig.run(jobs, Cadence::Every(u64::MAX), None, &Arc::default()).await;
    let grants = [&[rig.budget(jobs).bytes], &outcomes[0].needs[..]].concat();
    outcomes.iter().for_each(|outcome| assert_eq!(outcome.needs, grants[1..]));
    (grants, outcomes.iter().map(|outcome| outcome.report.state_bytes).max().unwrap())
}

fn roomy_rig() -> Rig {
    Rig::new(&skewed(90_000, 300_000), Shape { nodes: 2, width: 16, spare_bytes: PLENTY, ..USUAL })
}

#[tokio::test]
async fn ranks_of_small_graphs_give_back_half_of_their_memory() {
    let job = |lane| json!({"algorithm": "pagerank", "iterations": 7, "where": format!("id % 16 = {lane} OR id < 1")});
    let (grants, held) = grants(&roomy_rig(), &pass((0..16).map(job))).await;
    assert!((held..grants[0] / 2).contains(&grants[1]), "{held} of {grants:?}");
}

#[tokio::test]
async fn ranks_give_back_more_when_most_of_their_lanes_have_ended() {
    let job = |lane: u64| json!({"algorithm": "pagerank", "iterations": if lane == 0 { 9 } else { 2 }, "where": format!("id % 16 = {lane} OR id < 80000")});
    let (grants, _) = grants(&roomy_rig(), &pass((0..16).map(job))).await;
    assert!(2 * grants[grants.len() - 1] < grants[0], "{grants:?}");
}

#[tokio::test]
async fn searches_of_a_small_graph_give_back_half_of_their_memory() {
    let job = json!({"algorithm": "betweenness", "samples": 16, "where": "bucket < 1"});
    let (grants, held) = grants(&roomy_rig(), &pass([job])).await;
    assert!((held..grants[0] / 2).contains(&grants[1]), "{held} of {grants:?}");
}
