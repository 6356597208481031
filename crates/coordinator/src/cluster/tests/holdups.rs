//! Waits that the rule of [`waits`](super::waits) once missed.

use super::waits::{
    LONGEST_PATIENCE, PATIENCE_TO_RESUME, PROMISED, TIME_TO_KEEP, endless, large, need, small, with_room,
    with_room_for_one_large_job,
};
use super::working::{ENDLESS, Working};
use super::*;

pub(super) fn assert_starts_in_time(working: &mut Working, job: u64) {
    assert_starts_within(working, job, PROMISED);
}

fn assert_starts_within(working: &mut Working, job: u64, seconds: u64) {
    let waited = working.seconds_until(seconds, |working| working.rig.job(job).started_at.is_some());
    assert!(waited.is_some(), "the turn is late: {:?}", working.rig.job(job).waiting);
}

/// Ann and Bob have endless jobs, 1 and 2, which have suspended each other many times. Ann's has just been suspended.
fn after_many_suspensions() -> Working {
    let mut working = with_room_for_one_large_job();
    working.submit("g", vec![(large(0, "ann"), ENDLESS)], 0);
    working.submit("g", vec![(large(1, "bob"), ENDLESS)], 0);
    let is_due =
        |working: &mut Working| working.rig.job(2).resumed_from.len() >= 24 && working.rig.running() == [2];
    working.seconds_until(10_000, is_due).unwrap();
    working
}

#[test]
fn one_users_passes_in_groups_of_every_size_leave_another_user_a_turn() {
    let mut working = Working::new(Rig::new(32, None));
    let sizes = [1, 2, 4, 8, 16, 32];
    let graph = |groups| if groups == 2 { "g".into() } else { format!("own{groups}") };
    for groups in sizes.into_iter().filter(|&groups| groups != 2) {
        working.rig.begin(&load_request(&graph(groups), &graph(groups), 1000, None)).unwrap();
    }
    let mut numbers = 1..;
    let mut stack = |working: &mut Working, groups: u32, count| {
        for number in numbers.by_ref().take(count) {
            working.submit(&graph(groups), vec![(small(number, "greedy"), ENDLESS)], groups);
        }
    };
    // A group that stands with a free slot keeps the scheduler looking at this user's jobs.
    stack(&mut working, 32, 1);
    for groups in sizes {
        stack(&mut working, groups, 3 * groups as usize + 1);
        working.work(4);
        for job in working.rig.cluster.job_statuses().into_iter().filter(|job| job.state == JobState::Queued)
        {
            working.rig.act(|cluster| cluster.cancel(job.id)).unwrap();
        }
    }
    stack(&mut working, 2, 3);
    let job = working.submit("g", vec![(small(0, "analyst"), 1)], 0);
    working.work(10);
    assert_eq!(working.rig.job(job).state, JobState::Queued, "every slot should be taken");
    assert!(working.seconds_until_done(job, PROMISED - 10).is_some());
}

#[test]
fn the_short_jobs_of_a_user_who_keeps_overtaking_another_in_their_batch_do_not_put_off_her_turn() {
    let mut working = with_room(2, need(large(0, "a")) + need(small(0, "a")) / 2);
    working.submit("g", vec![(small(0, "researcher"), ENDLESS)], 0);
    let mut jobs = vec![(large(0, "analyst"), 1)];
    jobs.extend((1..200).map(|number| (small(number, "researcher"), 10)));
    working.submit("g", jobs, 0);
    assert_eq!(working.rig.job(2).state, JobState::Queued);
    // The short jobs that have been let past her end first.
    assert_starts_within(&mut working, 2, PROMISED + 10);
}

#[test]
fn a_user_whose_only_pass_is_suspended_gets_a_turn_for_a_new_job() {
    let mut working = after_many_suspensions();
    let job = working.submit("g", vec![(large(2, "ann"), 1)], 0);
    assert_starts_in_time(&mut working, job);
}

#[test]
fn a_pass_that_has_always_saved_in_time_gets_no_longer_for_that_than_any_other() {
    let mut working = after_many_suspensions();
    working.saves_nothing = true;
    let job = working.submit("g", vec![(large(2, "analyst"), 1)], 0);
    assert!(working.seconds_until_done(job, PROMISED + TIME_TO_KEEP).is_some());
}

#[test]
fn a_pass_that_never_saves_ends_all_the_same() {
    let mut working = with_room_for_one_large_job();
    working.saves_nothing = true;
    working.submit("g", vec![(large(0, "ann"), 400)], 0);
    working.submit("g", vec![(large(1, "bob"), ENDLESS)], 0);
    assert!(working.seconds_until_done(1, 2000).is_some());
}

#[test]
fn requests_for_ever_other_numbers_of_groups_hold_up_no_other_user() {
    const BUILDING: u64 = 3;
    for groups in 0..3 {
        let mut working = with_room(6, need(large(0, "a")));
        working.rig.held_builds = Some(Vec::new());
        for number in 0..70 {
            working.submit("g", vec![endless(number, "greedy")], [2, 3, 6][number % 3]);
        }
        let job = working.submit("g", vec![(small(0, "analyst"), 1)], groups);
        // The oldest job decides how the ring is divided, and it is cancelled before its groups stand.
        for second in 1..=PROMISED + BUILDING {
            working.rig.act(|cluster| cluster.cancel(JobId(second))).unwrap();
            if second % BUILDING == 0 {
                let built = working.rig.held_builds.replace(Vec::new()).unwrap();
                built.into_iter().for_each(|(node, report)| working.rig.tell(node, report));
            }
            working.work(1);
        }
        assert_eq!(working.rig.job(job).state, JobState::Done, "it asked for {groups} groups");
    }
}

#[test]
fn a_job_gets_a_turn_beside_a_long_load() {
    let mut working = with_room_for_one_large_job();
    working.rig.loads_hang = true;
    working.rig.begin(&load_request("second", "h", 1000, Some("greedy"))).unwrap();
    let job = working.submit("g", vec![(large(0, "analyst"), 1)], 0);
    assert_starts_in_time(&mut working, job);
}

#[test]
fn a_load_gets_a_turn_beside_another_users_long_load() {
    let mut working = Working::new(Rig::new(2, None));
    working.rig.loads_hang = true;
    working.rig.begin(&load_request("second", "h", 1000, Some("greedy"))).unwrap();
    working.rig.begin(&load_request("third", "i", 1000, Some("analyst"))).unwrap();
    working.work(PROMISED);
    assert!(working.rig.loads.len() > 1, "the turn is late");
}

#[test]
fn a_job_gets_a_turn_beside_a_long_export() {
    let mut working = with_room_for_one_large_job();
    working.submit("g", vec![(small(0, "greedy"), 1)], 0);
    working.work(2);
    working.export();
    let job = working.submit("g", vec![(large(0, "analyst"), 1)], 0);
    assert_starts_within(&mut working, job, PROMISED + TIME_TO_KEEP);
}

#[test]
fn a_user_whose_pass_has_often_been_suspended_gets_a_turn_in_time() {
    let mut working = after_many_suspensions();
    let waited = working.seconds_until(PATIENCE_TO_RESUME + 5, |working| working.rig.running() == [1]);
    assert!(waited.is_some(), "the turn is late");
}

#[test]
fn a_job_gets_a_turn_beside_a_pass_that_does_not_save() {
    let mut working = with_room_for_one_large_job();
    working.saves_nothing = true;
    working.submit("g", vec![(large(0, "greedy"), ENDLESS)], 0);
    let job = working.submit("g", vec![(large(1, "analyst"), 1)], 0);
    assert_starts_within(&mut working, job, PROMISED + TIME_TO_KEEP);
}

#[test]
fn two_passes_that_are_slow_to_save_take_turns_as_often_as_the_budget_allows() {
    let mut working = with_room_for_one_large_job();
    working.saving = 15;
    working.submit("g", vec![(large(0, "ann"), ENDLESS)], 0);
    working.submit("g", vec![(large(1, "bob"), ENDLESS)], 0);
    for (job, turns) in [2, 1].repeat(10).into_iter().zip(1..) {
        working.seconds_until(2000, |working| working.rig.running() == [job]).unwrap();
        // Until both passes have been timed, restoring is expected to take as long as saving.
        assert!(
            working.rig.now.as_secs() <= 20 * ((15 + 1) * turns + 2 * 15),
            "turn {turns} at {:?}",
            working.rig.now
        );
    }
}

#[test]
fn leaders_that_keep_changing_put_off_no_turn() {
    let mut working = with_room_for_one_large_job();
    working.submit("g", vec![(small(0, "analyst"), 1)], 0);
    working.work(2);
    working.submit("g", vec![(large(0, "greedy"), ENDLESS)], 0);
    let job = working.submit("g", vec![(large(1, "analyst"), 1)], 0);
    let export = working.begin_export("exporter", 1, 1);
    let load = working.begin_load("loader", 1, 1);
    for _ in 0..4 {
        working.work(15);
        working.hand_over();
    }
    assert_eq!(working.rig.job(job).state, JobState::Done);
    // Loads and exports are in no catalogue, so a leader waits for them only once jobs have been open for long.
    for _ in 0..(LONGEST_PATIENCE - 60) / 15 + 1 {
        working.work(15);
        working.hand_over();
    }
    assert!(working.errands[export].has_ended && working.errands[load].has_ended);
}

/// Three users' passes have waited for minutes behind the operator's load, which has `left` seconds to go.
fn with_overdue_passes(left: u64) -> Working {
    let mut working = with_room_for_one_large_job();
    for (number, user) in ["ann", "bob", "eve"].into_iter().enumerate() {
        working.submit("g", vec![(large(number, user), ENDLESS)], 0);
    }
    working.work(100);
    let load = working.begin_load_of(None, 0, 400);
    working.seconds_until(3 * PROMISED, |working| working.errands[load].attempts == 1).unwrap();
    working.work(399 - left);
    working
}

#[test]
fn each_overdue_pass_delays_a_visitor_by_one_turn_at_most() {
    for left in (1..=60).step_by(7) {
        let mut working = with_overdue_passes(left);
        let job = working.submit("g", vec![(large(3, "visitor"), 1)], 0);
        assert_starts_within(&mut working, job, left + 3 * PROMISED);
    }
}

#[test]
fn a_user_with_many_suspended_passes_and_batches_delays_a_visitor_by_one_turn_at_most() {
    let mut working = with_room_for_one_large_job();
    for number in 0..10 {
        working.submit("g", vec![(large(number, "greedy"), ENDLESS)], 0);
    }
    working.work(10 * LONGEST_PATIENCE);
    assert!(working.rig.cluster.passes.iter().count() > 5);
    for number in 10..30 {
        working.work(37);
        let job = working.submit("g", vec![(large(number, "visitor"), 1)], 0);
        assert_starts_within(&mut working, job, 30 + PROMISED);
    }
}

/// Cancels each of these jobs whose turn is over.
fn leave_after_a_turn(rig: &mut Rig, visits: &mut Vec<u64>) {
    let has_had_its_turn = |job: &mut u64| rig.job(*job).started_at.is_some() && rig.running() != [*job];
    for job in Vec::from_iter(visits.extract_if(.., has_had_its_turn)) {
        rig.act(|cluster| cluster.cancel(JobId(job))).unwrap();
    }
}

#[test]
fn a_suspended_pass_gets_its_turns_although_newcomers_never_stop_coming() {
    // They come more quickly than they can be served, just as quickly, and more slowly.
    for interval in [20, 40, PROMISED, 100] {
        let mut working = with_room_for_one_large_job();
        working.submit("g", vec![(large(0, "patient"), ENDLESS)], 0);
        let mut visits = Vec::new();
        for number in 1..=3000 / interval as usize {
            visits.push(working.submit("g", vec![(large(number, &format!("visitor{number}")), ENDLESS)], 0));
            working.work(interval);
            leave_after_a_turn(&mut working.rig, &mut visits);
        }
        let turns = working.rig.job(1).resumed_from;
        assert!(turns.len() >= 2 && turns.is_sorted_by(|a, b| a < b), "every {interval} s: {turns:?}");
    }
}

#[test]
fn a_flood_of_newcomers_delays_a_suspended_pass_only_by_those_with_an_earlier_deadline() {
    for interval in [3, 6, 22] {
        let mut working = with_room_for_one_large_job();
        working.submit("g", vec![(large(0, "patient"), ENDLESS)], 0);
        // It is suspended after one turn. A newcomer's deadline is 30 s away.
        let ahead = (PROMISED + PATIENCE_TO_RESUME - 30) / interval + 1;
        let mut visits = Vec::new();
        let has_resumed = (1..=(ahead + 1) * PROMISED / interval).any(|number| {
            // A longer line would only slow the test down.
            if visits.len() < ahead as usize + 5 {
                let job = large(number as usize, &format!("visitor{number}"));
                visits.push(working.submit("g", vec![(job, ENDLESS)], 0));
            }
            working.work(interval);
            leave_after_a_turn(&mut working.rig, &mut visits);
            !working.rig.job(1).resumed_from.is_empty()
        });
        assert!(has_resumed, "every {interval} s");
    }
}

#[test]
fn a_visitor_waits_only_half_a_minute_beside_a_job_that_says_that_it_has_no_end() {
    for head_start in [0, 10, 1000] {
        let mut working = with_room_for_one_large_job();
        working.submit("g", vec![endless(0, "greedy")], 0);
        working.work(head_start);
        let job = working.submit("g", vec![(large(0, "visitor"), 1)], 0);
        assert_eq!(working.rig.job(job).state, JobState::Queued);
        assert_starts_within(&mut working, job, PROMISED - 30);
    }
}

/// An open bug: see `journal/bugs/night-crawls-beside-endless-jobs.md`.
#[test]
#[should_panic = "the night has had less than a quarter of the time"]
fn a_night_of_short_jobs_has_its_share_beside_endless_ones_that_leave_no_room() {
    const JOBS: u64 = 30;
    const SECONDS_EACH: u64 = 2;
    let mut working = with_room_for_one_large_job();
    working.submit("g", (0..4).map(|number| (large(number, "greedy"), ENDLESS)).collect(), 0);
    working.work(10);
    let night = (1..=JOBS).map(|number| (large(100 + number as usize, "night"), SECONDS_EACH));
    working.submit("g", night.collect(), 0);
    let seconds = working.seconds_until(10_000, |working| working.rig.done() == JOBS as usize).unwrap();
    let bound = PROMISED + 4 * JOBS * (SECONDS_EACH + 1);
    assert!(seconds <= bound, "the night has had less than a quarter of the time: it took {seconds} s");
}
