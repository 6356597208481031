//! BFS and components: what their supersteps cost, and their answers where levels are thin and heavy by turns.

use super::*;

/// The vertices of the core of [`rough`].
const CORE: i64 = 3000;

/// A dense core, with chains that leave it and may return, a broom that widens again, and islands.
fn rough() -> Vec<(i64, i64)> {
    let mut edges = skewed(CORE as u32, 30_000);
    let mut next = CORE;
    for chain in 0..12 {
        let end = next + 5 + 9 * chain;
        edges.push((chain * 17, next));
        edges.extend((next..end).map(|v| (v, v + 1)));
        edges.extend((chain % 2 == 0).then_some((end, chain * 200)));
        next = end + 1;
    }
    edges.extend((0..1500).flat_map(|i| [(next - 1, next + i), (next + i, next + (i * 7) % 1500)]));
    next += 1500;
    edges.extend((next..next + 900).filter(|v| v % 30 != 0 && v % 97 != 0).map(|v| (v + 1, v)));
    // A loop is dropped, but leaves its vertex.
    edges.extend((0..next + 900).map(|v| (v, v)));
    edges
}

fn grid(width: i64, height: i64) -> Vec<(i64, i64)> {
    let across = (0..width * height).filter(|v| v % width != 0).map(|v| (v - 1, v));
    across.chain((width..width * height).map(|v| (v - width, v))).collect()
}

fn bfs(source: i64, direction: &str) -> Value {
    json!({"algorithm": "bfs", "sources": [source], "direction": direction})
}

fn within(mut job: Value, tenths: usize) -> Value {
    job["where"] = json!(format!("bucket < {tenths}"));
    job
}

fn components(count: usize) -> Vec<Job> {
    let padded = |i: usize| format!("bucket < {}{}", "0".repeat(i / 10), 10 - i % 10);
    pass((0..count).map(|i| json!({"algorithm": "cc", "where": padded(i)})))
}

/// Searches of every direction, reach and filter, from the core, the chains and the islands.
fn mixed_searches(count: usize) -> Vec<Job> {
    pass((0..count).map(|i| {
        let mut job =
            bfs([0, CORE + 3, 2999, CORE + 550, 5500][i % 5] + i as i64 / 5, ["out", "both", "in"][i % 3]);
        job["max_depth"] = json!((i % 4 == 3).then_some(i / 2));
        if i % 7 < 3 { within(job, 9) } else { job }
    }))
}

#[tokio::test]
async fn searches_of_a_rough_graph_are_right_in_any_number_on_every_layout() {
    let edges = rough();
    for shape in SHAPES {
        for rig in [Rig::new(&edges, shape), Rig::placed(&edges, shape)] {
            for count in [1, 5, 13, 30, 64] {
                rig.check(&mixed_searches(count), Cadence::Adaptive, None).await;
                rig.check(&components(count), Cadence::Adaptive, None).await;
            }
        }
    }
}

#[tokio::test]
async fn searches_resume_on_another_layout_while_their_distances_are_still_being_corrected() {
    for edges in [rough(), grid(60, 100)] {
        let after = [SHAPES[0], SHAPES[3], SHAPES[5]].map(|shape| Rig::placed(&edges, shape));
        for pass in [mixed_searches(12), components(4)] {
            for shape in [USUAL, SHAPES[0]] {
                let (_, saved) = Rig::placed(&edges, shape).check(&pass, Cadence::Every(1), None).await;
                for (checkpoint, rig) in saved.values().zip(after.iter().cycle()) {
                    rig.check(&pass, Cadence::Adaptive, Some(checkpoint)).await;
                }
            }
        }
    }
}

#[tokio::test]
async fn deep_searches_take_a_barrier_to_cross_between_nodes_and_not_for_each_level_or_job() {
    let edges = grid(4, 1500);
    let pass = pass((0..64).map(|i| bfs(i * 90, ["out", "both", "in"][i as usize % 3])));
    for shape in SHAPES {
        let supersteps = Rig::placed(&edges, shape).check(&pass, Cadence::Adaptive, None).await.0.supersteps;
        assert!(supersteps < 40, "{supersteps} supersteps on {shape:?}");
    }
}

#[tokio::test]
async fn a_deep_search_that_first_finds_longer_ways_takes_far_fewer_supersteps_than_it_has_levels() {
    const DEPTH: i64 = 1200;
    let back = (9..4 * DEPTH).step_by(3).map(|v| (v, v - 9));
    let shortcuts = (0..4 * DEPTH - 31).step_by(97).map(|v| (v, v + 31));
    let edges: Vec<_> = layers(4, DEPTH).into_iter().chain(back).chain(shortcuts).collect();
    for job in [
        bfs(0, "out"),
        json!({"algorithm": "bfs", "sources": [4000, 4700], "direction": "in"}),
        within(bfs(0, "both"), 9),
        json!({"algorithm": "bfs", "sources": [0], "max_depth": 700}),
        json!({"algorithm": "bfs", "sources": [0], "paths": true}),
    ] {
        let pass = pass([job]);
        for shape in SHAPES {
            let (report, _) = Rig::placed(&edges, shape).check(&pass, Cadence::Adaptive, None).await;
            assert!(report.supersteps < 50, "{} supersteps for {pass:?} on {shape:?}", report.supersteps);
        }
    }
}

#[tokio::test]
async fn shortcuts_across_a_deep_graph_do_not_make_a_search_visit_it_many_times() {
    const VERTICES: i64 = 600_000;
    let shortcuts = (1..1200).map(|i| (i * 500, i * i * 7919 % VERTICES));
    let edges: Vec<_> = path(VERTICES).into_iter().chain(shortcuts).collect();
    let work = async |shape| {
        Rig::placed(&edges, shape).check(&pass([bfs(0, "both")]), Cadence::Adaptive, None).await.0.work
    };
    let once = work(SHAPES[0]).await;
    let spread = work(USUAL).await;
    assert!(spread < 3 * once, "{spread} against {once}");
}

#[tokio::test]
async fn a_thin_level_costs_what_its_frontier_costs_however_large_the_graph_and_the_other_searches() {
    const LENGTH: i64 = 400;
    let crowd = skewed(200_000, 400_000).into_iter().map(|(a, b)| (a + LENGTH, b + LENGTH));
    let edges: Vec<_> = path(LENGTH).into_iter().chain(crowd).collect();
    // On several nodes nearly every hop of the path crosses, and so takes a superstep.
    for shape in [SHAPES[0], USUAL] {
        let rig = Rig::new(&edges, shape);
        let work =
            async |jobs: &[Value]| rig.check(&pass(jobs.to_vec()), Cadence::Adaptive, None).await.0.work;
        let thin = work(&[bfs(0, "out")]).await;
        assert!((LENGTH as u64..10 * LENGTH as u64).contains(&thin), "{thin} on {shape:?}");
        let broad = work(&[bfs(LENGTH, "both")]).await;
        let together = work(&[bfs(0, "out"), bfs(LENGTH, "both")]).await;
        assert!(together < broad + broad / 20 + thin, "{together} against {broad} on {shape:?}");
    }
}

#[tokio::test]
async fn many_broad_searches_share_their_reading_of_the_edges() {
    let rig = Rig::new(&skewed(20_000, 400_000), SHAPES[0]);
    let work = async |count: i64| {
        rig.check(&pass((0..count).map(|i| bfs(100 + i, "both"))), Cadence::Adaptive, None).await.0.work
    };
    let alone = work(1).await;
    let together = work(64).await;
    assert!(together < 16 * alone, "{together} against {alone}");
}

#[tokio::test]
async fn a_short_search_is_answered_at_once_and_a_withdrawn_one_takes_no_more_supersteps() {
    let mut rig = Rig::new(&path(300), USUAL);
    let pass = pass([bfs(0, "out"), json!({"algorithm": "bfs", "sources": [5], "max_depth": 2})]);
    let answers = rig.run(&pass, Cadence::Adaptive, None, &Arc::default()).await.remove(0).answers;
    assert!(answers[&1].0 <= 2 && answers[&0].0 > 100, "{} and {}", answers[&1].0, answers[&0].0);
    rig.withdrawal = Withdrawal { from_superstep: 10, jobs: 0b01 };
    assert_eq!(rig.check(&pass, Cadence::Adaptive, None).await.0.supersteps, 11);
}

#[tokio::test]
async fn at_any_width_searches_and_components_are_right_and_short_searches_come_first() {
    let edges = rough();
    for width in [1, 4, 16] {
        let rig = Rig::new(&edges, Shape { width, ..USUAL });
        for pass in [mixed_searches(21), components(6)] {
            let (_, saved) = rig.check(&pass, Cadence::Every(37), None).await;
            let other = Rig::new(&edges, Shape { width, ..SHAPES[1] });
            for checkpoint in saved.values() {
                other.check(&pass, Cadence::Adaptive, Some(checkpoint)).await;
            }
        }
    }
    let rig = Rig::new(&path(300), Shape { width: 1, ..USUAL });
    let pass = pass([bfs(0, "out"), json!({"algorithm": "bfs", "sources": [5], "max_depth": 2})]);
    let answers = rig.run(&pass, Cadence::Adaptive, None, &Arc::default()).await.remove(0).answers;
    assert!(answers[&1].0 <= 2, "{}", answers[&1].0);
}

#[tokio::test]
async fn what_searches_reserve_on_several_nodes_is_within_a_fifth_of_what_they_hold() {
    let edges = skewed(60_000, 600_000);
    let pass = pass((0..64).map(|i| json!({"algorithm": "bfs", "sources": [i], "max_depth": 3})));
    // With no mirrors at all there are so many slots that the sets of 16 threads are two fifths of the reservation.
    for shape in [USUAL, SHAPES[3]] {
        let rig = Rig::new(&edges, shape);
        let reserved = rig.reserved_state(&pass);
        // A report counts only what checkpoints hold, and so not the word of lanes that each mirror has.
        let masks: u64 = rig.census().iter().map(|census| 8 * census.mirrors).sum();
        let used = rig.check(&pass, Cadence::Adaptive, None).await.0.state_bytes + masks;
        assert!(used > reserved / 5 * 4, "{used} bytes of {reserved} on {shape:?}");
    }
}

#[tokio::test]
async fn the_checkpoints_of_a_deep_search_do_not_grow_with_its_supersteps() {
    let pass = pass([bfs(0, "out"), bfs(2999, "in")]);
    let (_, saved) = Rig::new(&path(3000), USUAL).check(&pass, Cadence::Every(1000), None).await;
    // A shard has 250 vertices, and each of the two searches at most 15 bits for each.
    let sizes: Vec<usize> = saved.values().map(|checkpoint| checkpoint.largest_part()).collect();
    assert!(sizes.len() >= 2 && sizes.iter().all(|&size| size < 1600), "{sizes:?}");
}

#[tokio::test]
async fn the_supersteps_of_components_do_not_multiply_with_their_jobs() {
    let mut ring = path(20_000);
    ring.push((19_999, 0));
    for edges in [ring, grid(150, 150)] {
        let rig = Rig::new(&edges, Shape { spare_bytes: rig::MORE_THAN_ASKED, ..USUAL });
        let alone = rig.check(&components(1), Cadence::Adaptive, None).await.0.supersteps;
        let together = rig.check(&components(40), Cadence::Adaptive, None).await.0.supersteps;
        assert!(alone < 70 && together < 2 * alone, "{alone} and {together}");
    }
}

#[tokio::test]
async fn short_rows_that_some_search_reads_to_their_end_are_swept_and_not_read_by_whole_groups() {
    const VERTICES: i64 = 100_000;
    let near = (0..12 * VERTICES).map(|i| (i / 12, (i / 12 + i * i % 499) % VERTICES));
    let far = (0..VERTICES).map(|v| (v, v * v * 7919 % 99_991));
    let edges: Vec<_> = near.chain(far).collect();
    let pass = pass((0..16).map(|i| json!({"algorithm": "bfs", "sources": [i * 6007], "max_depth": 5})));
    let work = Rig::placed(&edges, SHAPES[0]).check(&pass, Cadence::Adaptive, None).await.0.work;
    assert!(work < edges.len() as u64 * 3 / 2, "{work}");
}

#[tokio::test]
async fn no_node_runs_ahead_beyond_a_level_that_another_has_found_heavy() {
    // A shard has 1,000 vertices. The first has a path to a hub, and a way into some thin layers in the second.
    let broom = path(5).into_iter().chain((5..900).map(|leaf| (4, leaf)));
    let thin = layers(12, 19).into_iter().map(|(a, b)| (1000 + a, 1000 + b));
    let edges: Vec<_> = broom.chain(thin).chain([(999, 1000)]).chain((0..12_000).map(|v| (v, v))).collect();
    let rig = Rig::placed(&edges, USUAL);
    let work = async |sources: &[i64]| {
        let pass = pass([json!({"algorithm": "bfs", "sources": sources})]);
        rig.check(&pass, Cadence::Adaptive, None).await.0.work
    };
    let to_the_hub = work(&[0]).await;
    let through_the_layers = work(&[999]).await;
    let together = work(&[0, 999]).await;
    assert!(
        together < to_the_hub + through_the_layers * 5 / 4,
        "{together}, {to_the_hub}, {through_the_layers}"
    );
}

#[tokio::test]
async fn a_heavy_level_of_a_deep_search_does_not_read_all_the_distances_so_far() {
    // Two graphs have eight hubs in a row, each with a way through 3,000 leaves to the next. One has them at its far end.
    const LENGTH: i64 = 20_000;
    let work = async |first_hub: i64| {
        let leaves = (0..8 * 3000).map(|leaf| (first_hub + leaf / 3000, LENGTH + leaf));
        let fans = leaves.flat_map(|(hub, leaf)| [(hub, leaf), (leaf, hub + 1)]);
        let chain = path(LENGTH).into_iter().filter(|(v, _)| !(first_hub..first_hub + 8).contains(v));
        let rig = Rig::new(&Vec::from_iter(chain.chain(fans)), SHAPES[0]);
        rig.check(&pass([bfs(0, "out")]), Cadence::Adaptive, None).await.0.work
    };
    let near = work(1).await;
    let far = work(LENGTH - 10).await;
    assert!(far < near + near / 50, "{far} against {near}");
}

#[tokio::test]
async fn components_that_no_search_reaches_are_named_however_often_they_cross_between_nodes() {
    // The search takes the star. Beside it lies a band so sparse that it falls into long components of every size.
    let star = (1..100).map(|leaf| (-100, -leaf));
    let mut state = 3u64;
    let mut below = |bound: i64| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (state >> 33) as i64 % bound
    };
    let band = (0..200_000).map(|edge| (edge / 2, edge / 2 + 1 + below(30)));
    let edges = Vec::from_iter(band.chain(star));
    for shape in &SHAPES[1..4] {
        Rig::new(&edges, *shape).check(&components(8), Cadence::Adaptive, None).await;
    }
}
