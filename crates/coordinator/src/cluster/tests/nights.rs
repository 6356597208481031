//! Work that keeps to its forecast is planned for its end, and turns for other work keep to their budget.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::crowd::try_seeds;
use super::waits::{PROMISED, endless, large, need, small, with_room, with_room_for_one_large_job};
use super::working::{ENDLESS, PART_BYTES, Working};
use super::*;

fn suspensions(working: &Working) -> u64 {
    let batches = std::collections::BTreeSet::from_iter(
        working.rig.cluster.job_statuses().into_iter().map(|job| job.batch),
    );
    batches.into_iter().map(|batch| working.rig.cluster.batch_report(batch).unwrap().suspensions).sum()
}

/// Runs jobs in batches of so many, until all are done. Returns the seconds that it took.
fn night(working: &mut Working, jobs: &[(Value, u64)], batch: usize) -> u64 {
    jobs.chunks(batch).for_each(|batch| _ = working.submit("g", batch.to_vec(), 1));
    let seconds = working.seconds_until(100_000, |working| working.rig.passes.is_empty()).unwrap();
    assert!(working.rig.cluster.job_statuses().iter().all(|job| job.state == JobState::Done));
    seconds
}

/// A job of each of 40 users, of which none takes more than so many seconds, and a cluster with room for a few.
fn random_night(seed: u64, longest: u64) -> (Working, Vec<(Value, u64)>) {
    let mut random = SmallRng::seed_from_u64(seed);
    let working = with_room(2, need(large(0, "a")) * [2, 3, 5].choose(&mut random).unwrap() / 2);
    let job = |number| {
        let kind = *[small, small, large].choose(&mut random).unwrap();
        (kind(number, &format!("user{number}")), random.random_range(1..=longest))
    };
    (working, (0..40).map(job).collect())
}

#[test]
fn a_batch_never_suspends_its_own_passes_while_they_keep_to_their_forecasts() {
    try_seeds(|seed| {
        let (mut working, jobs) = random_night(seed, 280);
        night(&mut working, &jobs, jobs.len());
        (suspensions(&working) == 0).then_some(()).ok_or("a pass was suspended".into())
    });
}

#[test]
fn forty_users_batches_end_about_as_soon_as_one_batch_of_all_their_jobs() {
    // The jobs' lengths are not known beforehand, so any one night may be lucky in its order.
    let [one, forty] = [40, 1].map(|batch| {
        let seconds = (0..24).map(|seed| {
            let (mut working, jobs) = random_night(seed, 55);
            let seconds = night(&mut working, &jobs, batch);
            assert_eq!(suspensions(&working), 0);
            seconds
        });
        seconds.sum::<u64>()
    });
    assert!(forty * 100 <= one * 105, "{forty} s against {one} s");
}

#[test]
fn a_night_leaves_no_room_unused_for_the_sake_of_turns() {
    for length in [3, 25] {
        let mut working = with_room(2, need(small(0, "user39")) * 9 / 2);
        let jobs = Vec::from_iter((0..40).map(|number| (small(number, &format!("user{number}")), length)));
        let seconds = night(&mut working, &jobs, 40);
        // Three have a slot at once, and a fourth fits once those have run for three seconds.
        assert!(seconds <= if length > 3 { 10 * length + 3 } else { 14 * length }, "{seconds} s");
        assert_eq!(suspensions(&working), 0);
    }
}

#[test]
fn a_night_of_jobs_that_each_take_one_long_superstep_throws_nothing_away() {
    const SUPERSTEP: u64 = 70;
    for (users, batch) in [(4, 20), (20, 20), (20, 1)] {
        let mut working = with_room_for_one_large_job();
        working.pace = SUPERSTEP;
        let jobs =
            Vec::from_iter((0..20).map(|number| (large(number, &format!("user{}", number % users)), 1)));
        let seconds = night(&mut working, &jobs, batch);
        assert!(seconds <= 20 * (SUPERSTEP + 1), "{users} users in batches of {batch} took {seconds} s");
    }
}

#[test]
fn a_batch_does_suspend_its_own_pass_that_has_no_end_or_has_far_outlasted_its_forecast() {
    for (greedy, promised) in
        [(endless(0, "greedy"), PROMISED), ((large(0, "greedy"), ENDLESS), 300 + PROMISED)]
    {
        let mut working = with_room_for_one_large_job();
        working.submit("g", vec![greedy, (large(1, "analyst"), 1)], 1);
        assert!(working.seconds_until_done(2, promised).is_some());
        let report = working.rig.cluster.batch_report(working.rig.job(1).batch).unwrap();
        assert_eq!((report.suspensions, report.checkpoint_bytes), (1, 2 * PART_BYTES));
    }
}

#[test]
fn turns_take_a_twentieth_of_the_time_however_many_wait_and_whatever_saving_takes() {
    for (saving, restoring) in [(2, 0), (2, 6), (10, 3), (25, 20)] {
        let mut working = with_room_for_one_large_job();
        (working.saving, working.restoring) = (saving, restoring);
        for number in 0..4 {
            working.submit("g", vec![(large(number, &format!("user{number}")), ENDLESS)], 1);
        }
        for minute in 1..=120 {
            working.work(60);
            // Each pass's first saving and restoring cost more than could be known, and are paid off afterwards.
            let unforeseen = if minute < 90 { 4 * (saving + restoring) } else { saving + restoring };
            assert!(
                working.overhead <= (3 * minute + unforeseen) as f64,
                "{} s in {minute} minutes, at {saving} and {restoring}",
                working.overhead
            );
        }
        assert!((1..=4).all(|job| working.rig.job(job).superstep > 0));
    }
}

#[test]
fn the_pass_that_needs_most_memory_starts_first_so_that_others_can_fill_what_it_leaves() {
    let ranks = json!({"name": "ranks", "algorithm": "pagerank", "iterations": 900});
    let paths = json!({"name": "paths", "algorithm": "betweenness", "samples": 16});
    let first = |times: u64| {
        let mut rig = Rig::with_large_snapshot(2, None);
        let census = rig.cluster.runs.layouts().last().unwrap().censuses.most;
        let job = phantom_format::jobs::parse_job(&paths).unwrap();
        let bytes = census.bytes + times * config().algorithms.memory(&[&job], &census, Default::default());
        rig.memory = Some(phantom_protocol::memory::Shares::limit_for(bytes));
        rig.hand_over();
        rig.submit_to("large", vec![ranks.clone(), paths.clone()], 1);
        rig.lanes()[0].clone()
    };
    assert_eq!([first(2), first(100)], [["paths"], ["ranks"]]);
}

#[test]
fn short_searches_that_wait_for_a_slot_share_the_next() {
    let mut rig = Rig::new(2, None);
    rig.submit_to("g", (0..3).map(|number| lone(number, "night")).collect(), 1);
    for number in 0..6 {
        let user = format!("user{number}");
        rig.submit(vec![
            json!({"name": user, "user": user, "algorithm": "bfs", "sources": [number], "max_depth": 2}),
        ]);
    }
    let (run, orders) = rig.passes.pop_last().unwrap();
    orders.iter().for_each(|(&node, order)| rig.finish_on(node, run, order));
    assert_eq!(rig.lanes().last().unwrap(), &["user2", "user3", "user4", "user5"]);
}

#[test]
fn nodes_that_join_in_mid_night_get_work_if_enough_of_it_is_left() {
    let members_of_the_next_pass = |jobs: usize, iterations: u64| {
        let mut rig = Rig::with_large_snapshot(4, None);
        (2..4).for_each(|node| {
            rig.kill(node);
            rig.wait(30);
        });
        let job = |number: usize| {
            let filter = format!("id > {number}");
            json!({"name": format!("j{number}"), "algorithm": "communities", "iterations": iterations, "where": filter})
        };
        rig.submit_to("large", (0..jobs).map(job).collect(), 1);
        rig.wait(1);
        (2..4).for_each(|node| rig.start(node));
        rig.wait(1);
        let running = JobId(rig.running()[0]);
        rig.act(|cluster| cluster.cancel(running)).unwrap();
        rig.wait(1);
        rig.passes.last_key_value().unwrap().1.len()
    };
    assert_eq!([members_of_the_next_pass(20, 100), members_of_the_next_pass(4, 1)], [4, 2]);
}
