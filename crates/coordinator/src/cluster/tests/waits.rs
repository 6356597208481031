//! Every wait ends: each reason to wait that has starved somebody. [`crowd`](super::crowd) has them all at once.

use phantom_protocol::memory::Shares;

use super::working::{ENDLESS, SAVING, Working};
use super::*;

/// The seconds within which the earliest deadline gets its room from work that has just begun and will never end. That work
/// shows itself to be long in a minute. The rig takes a second to hear the request, and one to run the job.
pub(super) const PROMISED: u64 = 60 + SAVING + 2;

/// The seconds after which work is overdue at the latest, and after which a suspended pass is beside long work.
pub(super) const LONGEST_PATIENCE: u64 = 300;
pub(super) const PATIENCE_TO_RESUME: u64 = 120;
/// The seconds that work has to keep what it has done, the first time that it is asked.
pub(super) const TIME_TO_KEEP: u64 = 120;

/// Each of these is told from others of its kind by its `number`. This one shares no pass, and needs little memory.
pub(super) fn small(number: usize, user: &str) -> Value {
    lone(number, user)
}

pub(super) fn large(number: usize, user: &str) -> Value {
    json!({"user": user, "algorithm": "betweenness", "samples": 16, "seed": number})
}

pub(super) fn ranks(number: usize, user: &str, iterations: u64) -> Value {
    json!({"user": user, "algorithm": "pagerank", "iterations": iterations, "sources": [number]})
}

pub(super) fn endless(number: usize, user: &str) -> (Value, u64) {
    (ranks(number, user, 1_000_000_000), ENDLESS)
}

pub(super) fn short_search() -> Value {
    json!({"user": "analyst", "algorithm": "bfs", "sources": [1], "max_depth": 3})
}

pub(super) fn need(mut line: Value) -> u64 {
    line["name"] = "any".into();
    let job = phantom_format::jobs::parse_job(&line).unwrap();
    config().algorithms.memory(&[&job], &census(), Default::default())
}

/// A cluster with so many bytes for passes beside one layout.
pub(super) fn with_room(nodes: usize, bytes: u64) -> Working {
    Working::new(Rig::new(nodes, Some(Shares::limit_for(census().bytes + bytes))))
}

pub(super) fn with_room_for_one_large_job() -> Working {
    with_room(2, need(large(0, "a")))
}

#[test]
fn endless_jobs_leave_room_for_a_short_search_however_they_fill_the_memory() {
    let search = short_search();
    let one = need(endless(0, "greedy").0);
    for halves in 2..6 {
        let mut working = with_room(2, need(search.clone()) + one * halves / 2);
        working.submit("g", (0..60).map(|number| endless(number, "greedy")).collect(), 1);
        // By the last look, passes have been suspended and resumed.
        for seconds in [10, 400] {
            working.work(seconds);
            let job = working.submit("g", vec![(search.clone(), 1)], 0);
            assert!(
                working.seconds_until_done(job, 2).is_some(),
                "the search has waited in {halves} halves, after {seconds} s"
            );
        }
    }
}

/// An open bug: see `journal/bugs/short-first-job-takes-room-of-search.md`.
#[test]
#[should_panic = "the search has waited"]
fn so_do_those_that_join_the_pass_of_a_short_job() {
    let search = short_search();
    let one = need(endless(0, "greedy").0);
    for eighths in 8..24 {
        let mut working = with_room(2, need(search.clone()) + one * eighths / 8);
        working.submit("g", (60..74).map(|number| (ranks(number, "greedy", 200), 2)).collect(), 1);
        working.submit("g", (0..60).map(|number| endless(number, "greedy")).collect(), 1);
        working.work(20);
        let job = working.submit("g", vec![(search.clone(), 1)], 0);
        assert!(working.seconds_until_done(job, 2).is_some(), "the search has waited in {eighths} eighths");
    }
}

#[test]
fn a_long_job_does_not_starve_another_user_of_its_batch_on_one_host() {
    let mut working = Working::new(Rig::new(1, None));
    let mut jobs = Vec::from_iter((0..8).map(|number| endless(number, "researcher")));
    jobs.push((large(0, "analyst"), 1));
    let job = working.submit("g", jobs, 0);
    assert!(working.seconds_until_done(job, PROMISED).is_some());
}

#[test]
pub(super) fn endless_jobs_do_not_ride_into_the_slots_that_another_user_is_given() {
    let mut working = Working::new(Rig::new(2, None));
    working.submit("g", (0..300).map(|number| endless(number, "greedy")).collect(), 1);
    working.work(4);
    for number in 0..20 {
        let job = working.submit("g", vec![(ranks(number, "analyst", 50), 5)], 1);
        assert!(working.seconds_until_done(job, 10).is_some(), "job {number} has waited");
    }
}

#[test]
fn a_job_does_not_wait_within_a_pass_for_the_lane_of_another_users_endless_job() {
    let mut working = Working::new(Rig::new(1, None));
    let job = |user, length: f64| json!({"user": user, "algorithm": "turns", "length": length});
    let mut jobs = Vec::from_iter((0..8).map(|number| (job("greedy", 1e9 + number as f64), ENDLESS)));
    jobs.push((job("analyst", 1.0), 1));
    working.submit("g", jobs, 0);
    for order in working.rig.passes.values().map(|orders| &orders[&0]) {
        assert!(order.jobs.len() <= order.width);
    }
}

#[test]
fn a_pass_is_suspended_for_a_user_who_finds_every_slot_taken() {
    let mut working = Working::new(Rig::new(2, None));
    for number in 0..12 {
        working.submit("g", vec![(small(number, &format!("user{number}")), ENDLESS)], 1);
        working.work(4);
    }
    let job = working.submit("g", vec![(small(20, "analyst"), 1)], 1);
    assert_eq!(working.rig.job(job).state, JobState::Queued);
    assert!(working.seconds_until_done(job, PROMISED).is_some());
    assert_eq!(working.rig.running(), Vec::from_iter(1..=12));
}

#[test]
fn a_request_for_groups_that_cannot_be_formed_holds_up_no_other_job() {
    let edges = 50_000_000;
    let on = |nodes| phantom_layout::estimate(edges / 20, edges, nodes, Mirroring::Partial);
    // A node can hold the whole graph, but not beside its part of the layout over all four.
    let mut rig = Rig::new(4, Some(Shares::limit_for(on(1).build_peak + on(4).census.bytes)));
    rig.edges = edges;
    rig.begin(&load_request("second", "h", 1000, None)).unwrap();
    let mut working = Working::new(rig);
    working.submit("h", vec![endless(0, "researcher")], 1);
    let in_groups = working.submit("h", vec![(ranks(0, "tester", 5), 1)], 4);
    working.work(4);
    assert!(working.rig.job(in_groups).waiting.unwrap().contains("layout waits"));
    let job = working.submit("h", vec![(ranks(1, "analyst", 5), 1)], 0);
    assert!(working.seconds_until_done(job, 5).is_some());
    assert!(working.seconds_until_done(in_groups, PROMISED).is_some());
}

#[test]
fn a_job_that_must_run_alone_takes_turns_with_the_others() {
    let mut working = Working::new(Rig::new(2, None));
    working.submit("g", vec![(small(0, "greedy"), 500)], 0);
    working.rig.fail(0, Fault::OutOfMemory("too much".into()));
    let job = working.submit("g", vec![(small(1, "analyst"), 1)], 0);
    assert!(working.seconds_until_done(job, PROMISED).is_some());
    working.submit("g", vec![(small(2, "analyst"), ENDLESS)], 0);
    assert!(working.seconds_until_done(1, 1200).is_some());
}

#[test]
fn a_job_that_reached_the_limit_shuts_nobody_out_once_it_has_saved_alone() {
    let mut rig = Rig::new(2, None);
    rig.submit_to("g", vec![small(0, "ann")], 0);
    rig.fail(0, Fault::OutOfMemory("too much".into()));
    rig.submit_to("g", vec![small(1, "cy")], 0);
    assert_eq!(rig.running(), [1]);
    rig.checkpoint(3, 0..2);
    rig.wait(1);
    assert_eq!(rig.running(), [1, 2]);
}

#[test]
fn a_job_that_does_not_fit_is_not_excused_by_the_pass_that_saved_and_made_room_for_it() {
    let mut working = Working::new(Rig::new(2, None));
    working.submit("g", vec![(small(0, "greedy"), ENDLESS)], 0);
    let greedy = *working.rig.passes.keys().next().unwrap();
    let other = working.submit("g", vec![(small(1, "analyst"), ENDLESS)], 0);
    working.rig.tell(0, Report::Run(greedy, Event::Failed(Fault::OutOfMemory("too much".into()))));
    for job in [other, 1] {
        assert!(working.seconds_until(600, |working| working.rig.running() == [job]).is_some());
    }
    working.rig.fail(0, Fault::OutOfMemory("too much".into()));
    assert_eq!(working.rig.job(1).state, JobState::Failed);
}

#[test]
fn a_pass_is_suspended_for_an_export() {
    let mut working = with_room_for_one_large_job();
    working.submit("g", vec![(small(0, "analyst"), 1)], 0);
    working.work(2);
    working.submit("g", vec![(large(0, "greedy"), ENDLESS)], 0);
    let export = working.export();
    assert!(!working.end_export(&export));
    assert!(working.seconds_until(PROMISED, |working| working.end_export(&export)).is_some());
    assert!(matches!(working.rig.job(2).resumed_from[..], [superstep] if superstep > 0));
}

#[test]
fn a_pass_is_suspended_for_a_load() {
    let mut working = with_room_for_one_large_job();
    working.submit("g", vec![(large(0, "greedy"), ENDLESS)], 0);
    working.rig.begin(&load_request("second", "h", 1000, Some("analyst"))).unwrap();
    let is_loaded = |working: &mut Working| {
        working.rig.cluster.tables.snapshots.named(Name { loader: Some("analyst"), text: "h" }).is_ok()
    };
    assert!(matches!(working.seconds_until(PROMISED, is_loaded), Some(1..)));
}

#[test]
fn two_endless_passes_that_take_turns_give_a_third_user_one_too() {
    let mut working = with_room_for_one_large_job();
    working.submit("g", vec![(large(0, "ann"), ENDLESS)], 0);
    working.submit("g", vec![(large(1, "bob"), ENDLESS)], 0);
    for number in 2..6 {
        working.work(300);
        let job = working.submit("g", vec![(large(number, "analyst"), 1)], 0);
        // At most one of the two has an earlier deadline.
        assert!(working.seconds_until_done(job, 2 * PROMISED).is_some());
    }
    assert!([1, 2].iter().all(|&job| working.rig.job(job).superstep > 400));
}

#[test]
fn users_who_come_together_get_their_turns_in_order_and_one_turn_apart() {
    let mut working = with_room_for_one_large_job();
    for number in 0..3 {
        working.submit("g", vec![(large(number, &format!("user{number}")), ENDLESS)], 0);
    }
    let jobs = (3..20).map(|number| (large(number, &format!("user{number}")), ENDLESS));
    working.submit("g", jobs.collect(), 0);
    for job in 1..=20 {
        assert!(working.seconds_until(PROMISED, |working| working.rig.running() == [job]).is_some(), "{job}");
    }
}

#[test]
fn a_users_further_job_gets_a_turn_beside_their_own_endless_one_in_the_end() {
    let mut working = with_room_for_one_large_job();
    working.submit("g", vec![(large(0, "ann"), ENDLESS)], 0);
    let job = working.submit("g", vec![(large(1, "ann"), 1)], 0);
    assert!(matches!(working.seconds_until_done(job, LONGEST_PATIENCE + 5), Some(LONGEST_PATIENCE..)));
}

#[test]
fn a_short_search_starts_at_once_on_a_snapshot_without_a_layout_although_its_user_has_no_slot() {
    for (field, sources) in [("sources", json!([0])), ("sources_where", json!("id = 0"))] {
        let mut rig = Rig::new(2, None);
        rig.begin(&load_request("second", "h", 1000, None)).unwrap();
        rig.hand_over();
        rig.submit_to("g", (0..6).map(|number| small(number, "ann")).collect(), 1);
        rig.wait(5);
        let search =
            json!({"name": "near", "user": "ann", "algorithm": "bfs", field: sources, "max_depth": 2});
        rig.submit_to("h", vec![search], 0);
        rig.wait(1);
        assert_eq!(rig.job(7).state, JobState::Running, "{field}");
    }
}
