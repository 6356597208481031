//! Every checkpoint is progress: a pass that is stopped at the first that it makes, again and again, still ends.

use super::*;

/// Resumes a pass from the first checkpoint of each attempt until one makes none, on two rigs in turn.
async fn ends_although_stopped_at_every_checkpoint(rigs: [&Rig; 2], jobs: &[Job]) {
    ends_although_stopped_from(1, rigs, jobs).await;
}

/// The same, for a pass that is first stopped after so many supersteps.
async fn ends_although_stopped_from(first: u64, rigs: [&Rig; 2], jobs: &[Job]) {
    let (whole, mut saved) = rigs[0].check(jobs, Cadence::Every(first), None).await;
    let most = 20 + 5 * whole.supersteps as usize;
    let Some((_, mut checkpoint)) = saved.pop_first() else { return };
    drop(saved);
    for rig in rigs.into_iter().cycle().take(most) {
        let Some(next) = rig.next_checkpoint(jobs, &checkpoint).await else {
            rig.check(jobs, Cadence::Adaptive, Some(&checkpoint)).await;
            return;
        };
        checkpoint = next;
    }
    panic!("{jobs:?} takes {} supersteps, and has not ended in {most} attempts", whole.supersteps);
}

/// By this superstep a thin search has left its levels for a tail.
const IN_A_TAIL: u64 = 20;

const TWO_NODES: Shape = Shape { nodes: 2, threads: 1, ..USUAL };

#[tokio::test]
async fn a_pass_of_any_algorithm_ends_although_it_is_stopped_at_every_checkpoint() {
    let edges = skewed(300, 900);
    let rigs = [Rig::new(&edges, TWO_NODES), Rig::new(&edges, USUAL)];
    for jobs in passes() {
        ends_although_stopped_at_every_checkpoint(rigs.each_ref(), &jobs).await;
    }
}

#[tokio::test]
async fn a_search_gets_past_a_heavy_level_although_it_is_stopped_at_every_checkpoint() {
    let rig = Rig::new(&skewed(30_000, 200_000), TWO_NODES);
    for job in [json!({"algorithm": "bfs", "sources": [0], "direction": "both"}), json!({"algorithm": "cc"})]
    {
        ends_although_stopped_at_every_checkpoint([&rig; 2], &pass([job])).await;
    }
}

#[tokio::test]
async fn a_long_cascade_of_core_numbers_ends_although_it_is_stopped_at_every_checkpoint() {
    let clique = (100..120).flat_map(|v| (100..v).map(move |w| (v, w)));
    let rig = Rig::new(&Vec::from_iter(path(101).into_iter().chain(clique)), TWO_NODES);
    ends_although_stopped_at_every_checkpoint([&rig; 2], &pass([json!({"algorithm": "kcore"})])).await;
}

#[tokio::test]
async fn tails_end_although_they_are_stopped_at_every_checkpoint_and_lose_their_room() {
    let edges = layers(4, 100);
    let roomy = Rig::placed(&edges, Shape { spare_bytes: rig::MORE_THAN_ASKED, ..TWO_NODES });
    let jobs = pass([json!({"algorithm": "betweenness", "sources": [0, 1, 2, 3]})]);
    ends_although_stopped_from(IN_A_TAIL, [&roomy, &Rig::placed(&edges, TWO_NODES)], &jobs).await;
}

#[tokio::test]
async fn a_tail_too_long_for_one_superstep_ends_although_it_is_stopped_at_every_checkpoint() {
    // Each node has more vertices than a tail visits between two barriers.
    let rig = Rig::placed(&path(540_000), TWO_NODES);
    let jobs = pass([json!({"algorithm": "betweenness", "sources": [0]})]);
    ends_although_stopped_from(IN_A_TAIL, [&rig; 2], &jobs).await;
}
