//! What betweenness costs, and when its jobs are answered.

use phantom_algorithms::PassReport;
use phantom_format::jobs::Share;

use super::*;

const CORE: i64 = 20_000;

fn from(sources: impl IntoIterator<Item = i64>) -> Value {
    json!({"algorithm": "betweenness", "sources": Vec::from_iter(sources)})
}

fn chain(vertices: std::ops::Range<i64>) -> impl Iterator<Item = (i64, i64)> {
    (vertices.start + 1..vertices.end).map(|v| (v - 1, v))
}

/// Every vertex of the core reaches most others in a few hops.
fn core() -> Vec<(i64, i64)> {
    let scattered = |v: i64, i: i64| ((v * 8 + i) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40;
    (0..CORE).flat_map(|v| (0..8).map(move |i| (v, scattered(v * v % 9973 + v, i) as i64 % CORE))).collect()
}

/// A chain of 300 leaves the core, another of 200 leads into it, and a third of 30 is on its own.
fn rough() -> Vec<(i64, i64)> {
    let chains = [0..300, 300..500, 500..530].map(|it| chain(CORE + it.start..CORE + it.end));
    core().into_iter().chain(chains.into_iter().flatten()).chain([(0, CORE), (CORE + 499, 1)]).collect()
}

async fn cost(rig: &Rig, jobs: impl IntoIterator<Item = Value>) -> PassReport {
    rig.check(&pass(jobs), Cadence::Adaptive, None).await.0
}

#[tokio::test]
async fn thin_levels_and_dead_ends_cost_only_what_they_reach() {
    for shape in [SHAPES[0], SHAPES[1], USUAL] {
        let plain = cost(&Rig::new(&core(), shape), [from([1, 2])]).await;
        let rig = Rig::new(&rough(), shape);
        let mixed = cost(&rig, [from([1, 2, CORE + 500, CORE + 520, CORE + 529])]).await;
        assert!(mixed.supersteps > 300);
        assert!(mixed.work < plain.work * 11 / 10, "{} and {} on {shape:?}", mixed.work, plain.work);
        assert!(cost(&rig, [from([CORE, CORE + 500])]).await.work < 3000);
    }
}

#[tokio::test]
async fn sources_share_their_dense_levels_however_far_from_the_core_they_start() {
    let rig = Rig::new(&rough(), SHAPES[0]);
    let one = cost(&rig, [from([1])]).await.work;
    let staggered = cost(&rig, [from((0..16).map(|i| CORE + 300 + 12 * i))]).await.work;
    assert!(staggered < 2 * one, "{staggered} and {one}");
}

#[tokio::test]
async fn more_sources_share_a_round_if_their_graphs_are_small_or_memory_is_spare() {
    let supersteps = async |spare_bytes, sources: i64, filter: Option<&str>| {
        let rig = Rig::new(&core(), Shape { spare_bytes, ..USUAL });
        let is_kept = |v: &i64| filter.is_none() || rig::bucket(*v) < 4;
        let mut job = from((0..).filter(is_kept).take(sources as usize));
        job["where"] = json!(filter);
        cost(&rig, [job]).await.supersteps
    };
    for (spare_bytes, filter) in [(rig::MORE_THAN_ASKED, None), (0, Some("bucket < 4"))] {
        let [few, many] =
            [supersteps(spare_bytes, 16, filter).await, supersteps(spare_bytes, 40, filter).await];
        assert!(2 * many < 3 * few, "{many} supersteps, and {few} for 16 sources");
    }
}

/// Each of 200 vertices on a ring has its own leaves, so sources on the ring share no level.
fn ring_with_leaves() -> Vec<(i64, i64)> {
    (0..CORE).map(|v| (v % 200, if v < 200 { (v + 1) % 200 } else { v })).collect()
}

#[tokio::test]
async fn a_round_that_does_not_fit_is_begun_again_in_fewer_lanes_from_any_superstep() {
    let edges = ring_with_leaves();
    let jobs = pass([from((0..14).map(|i| 14 * i)), from((0..10).map(|i| 5 + 20 * i))]);
    let roomy = Rig::new(&edges, Shape { spare_bytes: rig::MORE_THAN_ASKED, ..SHAPES[0] });
    let (one_round, of_roomy) = roomy.check(&jobs, Cadence::Every(37), None).await;
    let tight = [SHAPES[0], SHAPES[3]].map(|shape| Rig::new(&edges, shape));
    let (several, of_tight) = tight[0].check(&jobs, Cadence::Every(97), None).await;
    assert!(several.supersteps > 2 * one_round.supersteps);
    // Those of the roomy pass hold more than the others have room for, also when half of their sums have been added.
    for (checkpoint, rig) in of_roomy.values().chain(of_tight.values()).zip(tight.iter().cycle()) {
        rig.check(&jobs, Cadence::Adaptive, Some(checkpoint)).await;
    }
}

#[tokio::test]
async fn rounds_that_do_not_fit_end_although_the_pass_is_stopped_at_every_checkpoint() {
    let edges = Vec::from_iter((0..CORE).map(|v| (v % 24, if v < 24 { (v + 1) % 24 } else { v })));
    let jobs = pass([from(0..24)]);
    let rig = Rig::new(&edges, SHAPES[0]);
    let (whole, mut saved) = rig.check(&jobs, Cadence::Every(1), None).await;
    assert!(whole.supersteps > 3 * 24, "a round is given up");
    let mut checkpoint = saved.pop_first().unwrap().1;
    for _ in 0..2 * whole.supersteps {
        let Some(next) = rig.next_checkpoint(&jobs, &checkpoint).await else {
            rig.check(&jobs, Cadence::Adaptive, Some(&checkpoint)).await;
            return;
        };
        checkpoint = next;
    }
    panic!("the pass makes no progress");
}

#[tokio::test]
async fn a_checkpoint_that_is_made_while_one_node_lacks_room_resumes_with_room() {
    // Every lane reaches each layer in a step of its own, by more paths than a narrow number counts exactly.
    let edges = layers(150, 24);
    let jobs = pass([from((0..20).map(|layer| 150 * (layer % 10) + layer))]);
    let tight = Rig::placed(&edges, Shape { nodes: 2, ..SHAPES[5] });
    let roomy = Rig::placed(&edges, Shape { spare_bytes: rig::MORE_THAN_ASKED, ..SHAPES[0] });
    let (report, saved) = tight.check(&jobs, Cadence::Every(1), None).await;
    assert!(report.supersteps > 2 * 2 * 24, "{} supersteps", report.supersteps);
    for checkpoint in saved.values().take(40) {
        roomy.check(&jobs, Cadence::Adaptive, Some(checkpoint)).await;
    }
}

#[tokio::test]
async fn the_backward_pass_asks_for_numbers_only_if_memory_is_short_and_shortest_paths_are_many() {
    let costs = async |edges: &[(i64, i64)], shape: Shape| {
        let mut costs = Vec::new();
        for spare_bytes in [0, 100_000, PLENTY] {
            let report = cost(&Rig::new(edges, Shape { spare_bytes, ..shape }), [from(0..16)]).await;
            costs.push((report.work, report.bytes_sent));
        }
        <[_; 3]>::try_from(costs).unwrap()
    };
    let [none, _, plenty] = costs(&core(), USUAL).await;
    assert_eq!(none.0, plenty.0);

    let dense = Vec::from_iter(core().into_iter().map(|(from, to)| (from % 1500, to % 1500)));
    let [none, some, plenty] = costs(&dense, SHAPES[5]).await;
    assert!(plenty.0 < none.0 && some.0 <= none.0 && plenty.1 < none.1, "{none:?}, {some:?}, {plenty:?}");
}

#[tokio::test]
async fn numbers_travel_only_along_shortest_paths() {
    // Source and hubs reach everyone in two hops, so no edge of the core is on a shortest path.
    let hubs = (0..CORE).flat_map(|v| [(-1 - v % 16, -100), (-100, -200 - v % 4), (-200 - v % 4, v)]);
    let rig = Rig::new(&Vec::from_iter(hubs.chain(core())), SHAPES[5]);
    let cut_edges: u64 = rig.census().iter().map(|census| census.phantoms).sum();
    let sent = cost(&rig, [from(-16..0)]).await.bytes_sent;
    // A ninth of the edges carry 16 numbers each way. Sixteen bytes on each of the others would be more than all that.
    assert!(sent < 13 * cut_edges, "{sent} bytes on {cut_edges} edges");
}

#[tokio::test]
async fn hubs_with_more_members_than_one_thread_takes_are_summed_once_in_each_direction() {
    // Each hub pays some of the accounts and is paid by others, so lanes come to it at different levels.
    let accounts = |hub: i64, rest: i64| (0..8 * CORE).filter(move |v| v % (1 + hub * hub) == rest);
    let spokes =
        |hub| accounts(hub, 0).map(move |v| (-hub, v)).chain(accounts(hub, 1).map(move |v| (v, -hub)));
    let edges = Vec::from_iter((1..5).flat_map(spokes).chain(core()));
    let mut filtered = from([0]);
    filtered["where"] = json!("bucket < 7");
    let jobs = pass([from(-4..10), filtered]);
    for shape in [SHAPES[1], SHAPES[3], SHAPES[4]] {
        let rig = Rig::new(&edges, shape);
        let (report, saved) = rig.check(&jobs, Cadence::Every(1), None).await;
        // With no record of the forward pass, the targets ask.
        rig.check(&jobs, Cadence::Adaptive, Some(&saved[&(report.supersteps / 2)])).await;
    }
}

#[tokio::test]
async fn a_rough_graph_resumes_from_any_superstep_on_any_layout() {
    let edges = rough();
    let rigs = SHAPES.map(|shape| Rig::placed(&edges, shape));
    let mut filtered = from([0, CORE + 300]);
    filtered["where"] = json!("bucket < 10");
    let jobs = pass([from([1, 2, CORE + 470, CORE + 490, CORE + 510]), filtered, from(3..15)]);
    for before in [&rigs[1], &rigs[2]] {
        let (_, saved) = before.check(&jobs, Cadence::Every(5), None).await;
        for (checkpoint, after) in saved.values().step_by(saved.len().div_ceil(40)).zip(rigs.iter().cycle()) {
            after.check(&jobs, Cadence::Adaptive, Some(checkpoint)).await;
        }
    }
}

#[tokio::test]
async fn chains_beyond_a_dense_region_take_few_barriers_even_after_a_late_source() {
    let edges = rough();
    let report = cost(&Rig::placed(&edges, USUAL), [from([1, 2, CORE + 492])]).await;
    assert!(report.supersteps < 40, "{} supersteps", report.supersteps);
}

#[tokio::test]
async fn levels_that_stay_within_a_node_are_retraced_without_barriers() {
    // The source is 200 levels from the core, which is too dense for a tail.
    let edges =
        Vec::from_iter(chain(0..200).chain((200..CORE * 4).flat_map(|v| [(199, v), (v, v / 2 + 100)])));
    let report = cost(&Rig::placed(&edges, SHAPES[1]), [from([0])]).await;
    assert!((200..230).contains(&report.supersteps), "{} supersteps", report.supersteps);
}

#[tokio::test]
async fn a_step_that_stayed_within_a_node_may_cross_when_the_pass_resumes() {
    let edges = Vec::from_iter(chain(0..12).chain(chain(12..5000)));
    let jobs = pass([from([0])]);
    let (_, saved) = Rig::new(&edges, SHAPES[0]).check(&jobs, Cadence::Every(1), None).await;
    let after = Rig::new(&edges, USUAL);
    for checkpoint in saved.values() {
        after.check(&jobs, Cadence::Adaptive, Some(checkpoint)).await;
    }
}

#[tokio::test]
async fn a_tail_that_comes_to_a_dense_region_goes_back_to_levels() {
    let fan = (1000..200_000).flat_map(|v| [(999, v), (v, v / 2 + 500), (v, v + 1)]);
    let edges = Vec::from_iter(chain(0..1000).chain(fan));
    let report = cost(&Rig::placed(&edges, SHAPES[1]), [from([0, 900])]).await;
    assert!(report.supersteps > 1000, "{} supersteps", report.supersteps);
}

#[tokio::test]
async fn a_search_may_be_deeper_than_a_round_has_levels() {
    let report = cost(&Rig::new(&path(100_000), SHAPES[0]), [from([0, 5, 99_000])]).await;
    assert!(report.supersteps < 140_000, "{} supersteps", report.supersteps);
}

#[tokio::test]
async fn a_tail_that_needs_all_its_room_takes_it_from_the_record() {
    // The wide layers fill the record, and the narrow ones beyond them have too many paths for the levels.
    let narrow = layers(6, 500).into_iter().map(|(from, to)| (from + 400, to + 400));
    let rig = Rig::new(&Vec::from_iter(layers(100, 4).into_iter().chain(narrow)), SHAPES[5]);
    cost(&rig, [from(0..2)]).await;
}

#[tokio::test]
async fn a_tail_goes_on_from_its_checkpoint_and_does_not_begin_again() {
    // There are too many paths for the levels, and nearly every edge crosses between nodes.
    let rig = Rig::new(&layers(6, 600), Shape { nodes: 2, threads: 1, ..USUAL });
    let jobs = pass([from([0])]);
    let (whole, saved) = rig.check(&jobs, Cadence::Every(100), None).await;
    for (superstep, checkpoint) in &saved {
        let (resumed, _) = rig.check(&jobs, Cadence::Adaptive, Some(checkpoint)).await;
        let [resumed, whole] = [resumed.supersteps, whole.supersteps];
        assert!(resumed <= whole + 5, "{resumed} supersteps by way of {superstep}, and else {whole}");
    }
}

#[tokio::test]
async fn tails_resume_from_every_stage_on_any_layout_and_with_less_room() {
    let back = (9..2400).step_by(3).map(|v| (v, v - 9));
    let shortcuts = (0..2300).step_by(97).map(|v| (v, v + 31));
    let edges = Vec::from_iter(layers(4, 600).into_iter().chain(back).chain(shortcuts));
    let mut filtered = from([0]);
    filtered["where"] = json!("bucket < 9");
    let jobs = pass([from([0, 5, 801]), filtered]);
    let placed = SHAPES.map(|shape| Rig::placed(&edges, shape));
    let roomy = Rig::placed(&edges, Shape { nodes: 2, spare_bytes: rig::MORE_THAN_ASKED, ..USUAL });
    for spare_bytes in [0, rig::MORE_THAN_ASKED] {
        let before = Rig::placed(&edges, Shape { nodes: 3, spare_bytes, ..USUAL });
        let (_, saved) = before.check(&jobs, Cadence::Every(1), None).await;
        for (checkpoint, after) in saved.values().zip(placed.iter().chain([&roomy]).cycle()) {
            before.check(&jobs, Cadence::Adaptive, Some(checkpoint)).await;
            after.check(&jobs, Cadence::Adaptive, Some(checkpoint)).await;
        }
    }
}

#[tokio::test]
async fn roundings_do_not_add_up_with_depth() {
    // Nearly every edge crosses between nodes, and every level has inexact numbers to pass back.
    let rig = Rig::new(&layers(5, 330), Shape { spare_bytes: PLENTY, ..SHAPES[5] });
    cost(&rig, [from(0..3)]).await;
}

#[tokio::test]
async fn jobs_with_few_sources_are_answered_first_and_a_withdrawn_job_is_dropped() {
    let mut rig = Rig::new(&core(), USUAL);
    let jobs = pass([from(100..228), from(0..16), from(300..1500)]);
    rig.withdrawal = Withdrawal { from_superstep: 180, jobs: 0b100 };
    let outcome = &rig.run(&jobs, Cadence::Adaptive, None, &Arc::default()).await[0];
    let answered_at = |job: usize| outcome.answers[&job].0;
    assert!(answered_at(1) * 2 < answered_at(0), "{} and {}", answered_at(1), answered_at(0));
    assert!(!outcome.answers.contains_key(&2) && outcome.report.supersteps < 184);
}

#[tokio::test]
async fn checkpoints_do_not_grow_with_the_sources_that_have_ended() {
    let rig = Rig::new(&Vec::from_iter((0..30_000).map(|v| (v, v / 7))), Shape { width: 1, ..SHAPES[0] });
    let jobs = pass([json!({"algorithm": "betweenness", "samples": 30_000, "seed": 1})]);
    let (report, saved) = rig.check(&jobs, Cadence::Every(10_000), None).await;
    assert!(report.supersteps > 60_000);
    assert_eq!(saved.len() as u64, (report.supersteps - 1) / 10_000, "the history never outgrew its limit");
    rig.check(&jobs, Cadence::Adaptive, saved.values().last()).await;
}

#[tokio::test]
async fn a_share_runs_just_its_own_sources_on_any_layout() {
    let edges = path(500);
    let rigs = [Rig::new(&edges, SHAPES[0]), Rig::new(&edges, USUAL)];
    let answer = async |rig: &Rig, job: &Value, share: Share| {
        let jobs = [Job { share, ..pass([job.clone()]).remove(0) }];
        let mut outcomes = rig.run(&jobs, Cadence::Adaptive, None, &Arc::default()).await;
        outcomes[0].answers.remove(&0).unwrap().1.unwrap()
    };
    let sample = json!({"algorithm": "betweenness", "samples": 70, "seed": 3});
    let all = answer(&rigs[0], &sample, Share::WHOLE).await.sampled;
    for (index, share) in Share::WHOLE.split(3).into_iter().enumerate() {
        let own = Vec::from_iter(all.iter().copied().skip(index).step_by(3));
        for rig in &rigs {
            let piece = answer(rig, &sample, share).await;
            assert_eq!(piece.sampled, own);
            assert_eq!(piece.parts, answer(rig, &from(own.clone()), Share::WHOLE).await.parts);
        }
    }
    let empty = answer(&rigs[0], &from([7]), Share::WHOLE.split(2)[1]).await;
    assert_eq!(empty.parts, answer(&rigs[0], &from([499]), Share::WHOLE).await.parts);
}
