//! Waits that the rule of [`waits`](super::waits) once missed.

use super::waits::{PROMISED, endless, large, need, small, with_room, with_room_for_one_large_job};
use super::working::{ENDLESS, Working};
use super::*;

pub(super) fn assert_starts_in_time(working: &mut Working, job: u64) {
    let waited = working.seconds_until(PROMISED, |working| working.rig.job(job).started_at.is_some());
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
    assert_starts_in_time(&mut working, 2);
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
    assert!(working.seconds_until_done(job, PROMISED + 120).is_some());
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
    assert_starts_in_time(&mut working, job);
}

#[test]
fn the_last_of_a_batchs_users_gets_a_turn_in_time() {
    let mut working = with_room_for_one_large_job();
    let jobs = (0..30).map(|number| (small(number, &format!("user{number}")), 25));
    let last = working.submit("g", jobs.collect(), 0);
    assert_starts_in_time(&mut working, last);
}

#[test]
fn a_user_whose_pass_has_often_been_suspended_gets_a_turn_in_time() {
    let mut working = after_many_suspensions();
    let waited = working.seconds_until(PROMISED, |working| working.rig.running() == [1]);
    assert!(waited.is_some(), "the turn is late");
}

#[test]
fn a_job_gets_a_turn_beside_a_pass_that_does_not_save() {
    let mut working = with_room_for_one_large_job();
    working.saves_nothing = true;
    working.submit("g", vec![(large(0, "greedy"), ENDLESS)], 0);
    let job = working.submit("g", vec![(large(1, "analyst"), 1)], 0);
    assert_starts_in_time(&mut working, job);
}

#[test]
fn two_passes_that_are_slow_to_save_each_get_a_turn_within_a_minute_and_that_time() {
    let mut working = with_room_for_one_large_job();
    working.saving = 15;
    working.submit("g", vec![(large(0, "ann"), ENDLESS)], 0);
    working.submit("g", vec![(large(1, "bob"), ENDLESS)], 0);
    for job in [2, 1].repeat(10) {
        assert!(working.seconds_until(60 + 15, |working| working.rig.running() == [job]).is_some());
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
    assert!(working.errands[export].has_ended && working.errands[load].has_ended);
}

/// So many users have a job in one batch that needs all the memory. Says whether each gets a turn in time.
fn all_get_a_turn_in_time(users: usize) -> bool {
    let mut working = with_room_for_one_large_job();
    let jobs = (0..users).map(|number| (large(number, &format!("user{number}")), ENDLESS));
    let last = working.submit("g", jobs.collect(), 0);
    working.work(PROMISED);
    (1..=last).all(|job| working.rig.job(job).started_at.is_some())
}

#[test]
fn a_long_line_of_users_has_its_claims_early_enough_for_the_last() {
    assert!(all_get_a_turn_in_time(14));
}

#[test]
#[should_panic(expected = "the turn is late")]
fn so_has_one_whose_checkpoints_alone_take_more_than_a_minute() {
    // This is expected to fail. See journal/bugs/turns-that-no-minute-holds.md.
    assert!(all_get_a_turn_in_time(40), "the turn is late");
}

#[test]
fn a_line_has_shorter_turns_if_all_are_then_in_time() {
    (15..=18).for_each(|users| assert!(all_get_a_turn_in_time(users), "{users} users"));
}

/// So many users have an endless job that needs all the memory, and that saves in three tenths of a second. Returns how
/// many tenths each has run for after a minute.
fn turns_with_quick_checkpoints(users: usize) -> Vec<u64> {
    let mut rig = with_room_for_one_large_job().rig;
    let job = |number| {
        let mut job = large(number, &format!("user{number}"));
        job["name"] = format!("j{number}").into();
        job
    };
    rig.submit_to("g", (0..users).map(job).collect(), 1);
    let mut turns = vec![0; users];
    let mut saved_at = None;
    for tenth in 1..=600 {
        rig.tick_after(Duration::from_millis(100));
        turns[rig.running()[0] as usize - 1] += 1;
        if std::mem::take(&mut rig.asked_to_save).contains(&rig.pass().0) {
            saved_at.get_or_insert(tenth + 2);
        }
        if saved_at.take_if(|at| *at == tenth).is_some() {
            rig.checkpoint(tenth, 0..2);
        }
    }
    turns
}

#[test]
fn with_quick_checkpoints_a_hundred_users_have_a_turn_in_time() {
    for users in [30, 40, 100] {
        let turns = turns_with_quick_checkpoints(users);
        assert!(!turns.contains(&0), "{turns:?}");
    }
}

#[test]
fn turns_are_not_shortened_for_a_line_that_is_in_time_anyway_or_late_anyway() {
    for users in [5, 15, 300] {
        let turns = turns_with_quick_checkpoints(users);
        // The minute may end within a turn.
        assert!(turns.iter().filter(|turn| (1..20).contains(*turn)).count() <= 1, "{turns:?}");
    }
}

/// Three users' passes have waited for minutes behind the operator's load, which has `left` seconds to go. Saving takes 10 s.
fn with_overdue_passes(left: u64) -> Working {
    let mut working = with_room_for_one_large_job();
    working.saving = 10;
    for (number, user) in ["ann", "bob", "eve"].into_iter().enumerate() {
        working.submit("g", vec![(large(number, user), ENDLESS)], 0);
    }
    working.work(100);
    let load = working.begin_load_of(None, 0, 400);
    working.seconds_until(1000, |working| working.errands[load].attempts == 2).unwrap();
    working.work(399 - left);
    working
}

fn assert_a_visitor_starts_in_time(working: &mut Working) {
    let job = working.submit("g", vec![(large(3, "visitor"), 1)], 0);
    let waited = working.seconds_until(300, |working| working.rig.job(job).started_at.is_some()).unwrap();
    assert!(waited <= 60 + working.saving, "the turn is late: after {waited} s");
}

#[test]
fn room_that_is_made_for_a_first_turn_does_not_go_to_overdue_passes() {
    let mut working = with_overdue_passes(200);
    // This gives the load a preview, so that stopping it begins a new round.
    working.submit("load0", vec![(large(0, "early"), 5)], 0);
    assert_a_visitor_starts_in_time(&mut working);
}

#[test]
fn overdue_passes_leave_time_for_a_first_turn() {
    for left in 1..=60 {
        assert_a_visitor_starts_in_time(&mut with_overdue_passes(left));
    }
}

#[test]
fn so_they_do_for_several() {
    for left in 25..=45 {
        let mut working = with_overdue_passes(left);
        for number in 4..6 {
            working.submit("g", vec![(large(number, &format!("another{number}")), ENDLESS)], 0);
        }
        assert_a_visitor_starts_in_time(&mut working);
    }
}

#[test]
fn a_suspended_pass_gets_its_turns_although_newcomers_never_stop_coming() {
    // They come more quickly than they can be served, just as quickly, and more slowly.
    for interval in [3, 4, 6, 22] {
        let mut working = with_room_for_one_large_job();
        working.submit("g", vec![(large(0, "patient"), ENDLESS)], 0);
        let mut visits = Vec::new();
        for number in 1..=1000 / interval {
            visits.push(working.submit("g", vec![(large(number, &format!("visitor{number}")), ENDLESS)], 0));
            working.work(interval as u64);
            // Each leaves once its turn is over.
            let rig = &mut working.rig;
            let has_had_its_turn =
                |job: &mut u64| rig.job(*job).started_at.is_some() && rig.running() != [*job];
            for job in Vec::from_iter(visits.extract_if(.., has_had_its_turn)) {
                rig.act(|cluster| cluster.cancel(JobId(job))).unwrap();
            }
        }
        let turns = working.rig.job(1).resumed_from;
        assert!(turns.len() >= 2 && turns.is_sorted_by(|a, b| a < b), "every {interval} s: {turns:?}");
    }
}
