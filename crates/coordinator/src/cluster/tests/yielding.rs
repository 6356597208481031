//! Work that cannot save at once: loads, exports, and passes that are slow to. It yields, and it ends all the same.

use super::holdups::assert_starts_in_time;
use super::waits::{PROMISED, TIME_TO_KEEP, large, need, small, with_room, with_room_for_one_large_job};
use super::working::{ENDLESS, Working};
use super::*;

/// There is room for one large job, and a result to export.
fn with_a_result() -> Working {
    let mut working = with_room_for_one_large_job();
    working.submit("g", vec![(small(0, "exporter"), 1)], 0);
    working.work(2);
    working
}

fn search(number: usize, user: &str) -> Value {
    json!({"user": user, "algorithm": "bfs", "sources": [number]})
}

fn ends_within(working: &mut Working, errand: usize, seconds: u64) -> bool {
    working.seconds_until(seconds, |working| working.errands[errand].has_ended).is_some()
}

/// Has one user after another come with a short job that needs all the memory. Returns how long each waited.
fn visit_until_it_ends(working: &mut Working, errand: usize) -> Vec<u64> {
    let mut waits = Vec::new();
    while !working.errands[errand].has_ended {
        assert!(waits.len() < 50, "it does not end");
        let job = working.submit("g", vec![(large(waits.len(), "visitor"), 1)], 0);
        waits.push(working.seconds_until_done(job, 1000).unwrap());
    }
    waits
}

#[test]
fn an_export_goes_on_from_the_files_that_it_has_staged_and_no_visitor_waits_long() {
    let mut working = with_a_result();
    let export = working.begin_export("exporter", 60, 10);
    let waits = visit_until_it_ends(&mut working, export);
    assert!(waits.len() > 10 && waits.iter().all(|&wait| wait <= PROMISED), "{waits:?}");
}

#[test]
fn so_does_a_load_from_what_it_has_read() {
    let mut working = with_a_result();
    let load = working.begin_load("loader", 600, 10);
    let waits = visit_until_it_ends(&mut working, load);
    assert!(waits.len() > 10 && waits.iter().all(|&wait| wait <= PROMISED), "{waits:?}");
}

#[test]
fn the_operators_load_is_left_to_end_if_it_can_keep_nothing() {
    let mut working = with_a_result();
    let load = working.begin_load_of(None, 0, 500);
    let job = working.submit("g", vec![(large(0, "visitor"), 1)], 0);
    assert!(working.seconds_until_done(job, 502).is_some());
    assert_eq!(working.errands[load].attempts, 1);
}

/// See `journal/bugs/operators-load-blocks-jobs.md`.
#[test]
#[should_panic = "the job has had no turn"]
fn a_job_that_does_not_fit_beside_the_operators_load_gets_a_turn() {
    let mut working = with_a_result();
    working.begin_load_of(None, 0, 1000);
    let job = working.submit("g", vec![(large(0, "visitor"), 1)], 0);
    assert!(working.seconds_until_done(job, PROMISED + TIME_TO_KEEP).is_some(), "the job has had no turn");
}

#[test]
fn what_fits_runs_beside_a_users_load_that_a_larger_job_waits_for() {
    let mut working = with_a_result();
    working.begin_load("loader", 0, 500);
    let larger = working.submit("g", vec![(large(0, "visitor"), 1)], 0);
    working.work(100);
    let smaller = working.submit("g", vec![(search(1, "analyst"), 1)], 0);
    assert!(working.seconds_until_done(smaller, 2).is_some());
    assert!(working.seconds_until_done(larger, PROMISED + TIME_TO_KEEP - 100).is_some());
}

#[test]
fn a_users_load_or_an_export_that_keeps_nothing_has_twice_the_time_in_each_turn_and_so_ends() {
    for is_load in [false, true] {
        let mut working = with_a_result();
        let errand = if is_load {
            working.begin_load("loader", 0, 500)
        } else {
            working.begin_export("exporter", 1, 500)
        };
        let waits = visit_until_it_ends(&mut working, errand);
        let most = (0..).map(|turn| PROMISED + (TIME_TO_KEEP << turn));
        assert!(waits.len() == 3 && waits.iter().zip(most).all(|(&wait, most)| wait <= most), "{waits:?}");
    }
}

#[test]
fn a_users_load_that_has_no_end_starves_nobody_even_with_endless_jobs_on_its_preview() {
    for has_early_job in [false, true] {
        let mut working = with_a_result();
        working.begin_load("greedy", 0, 1_000_000);
        if has_early_job {
            working.submit("load0", vec![(search(0, "greedy"), ENDLESS)], 0);
            working.work(5);
            assert_eq!(working.rig.passes.len(), 1);
        }
        let job = working.submit("g", vec![(large(0, "analyst"), 1)], 0);
        let waited = working.seconds_until_done(job, PROMISED + TIME_TO_KEEP);
        assert!(waited.is_some(), "{:?}", working.rig.job(job).waiting);
    }
}

#[test]
fn a_load_that_keeps_nothing_ends_beside_an_endless_job_that_needs_all_the_memory() {
    let mut working = with_a_result();
    working.submit("g", vec![(large(0, "greedy"), ENDLESS)], 0);
    let load = working.begin_load("loader", 0, 300);
    working.work(400);
    let job = working.submit("g", vec![(large(1, "analyst"), 1)], 0);
    // The load is in its second turn, and so has twice the time.
    assert_eq!(working.errands[load].attempts, 2);
    assert!(working.seconds_until_done(job, PROMISED + 2 * TIME_TO_KEEP).is_some());
    assert!(ends_within(&mut working, load, 2000));
}

#[test]
fn a_load_yields_to_another_user_but_never_to_the_jobs_that_await_it() {
    for visitors in [0, 1] {
        let mut working = with_a_result();
        let load = working.begin_load("loader", 100, 105);
        let early = working.submit("load0", vec![(small(0, "loader"), 1), (large(0, "other"), 1)], 0);
        for _ in 0..visitors {
            let job = working.submit("g", vec![(large(1, "analyst"), 1)], 0);
            assert_starts_in_time(&mut working, job);
        }
        assert!(working.seconds_until_done(early, 300).is_some());
        assert_eq!(working.errands[load].attempts, 1 + visitors);
    }
}

#[test]
fn loads_whose_mount_hangs_say_so_and_keep_no_memory_from_jobs_or_from_their_owners_other_loads() {
    for user in [None, Some("loader")] {
        let mut working = with_a_result();
        let hung = Vec::from_iter((0..10).map(|_| working.begin_load_of(user, 5, 5)));
        hung.iter().for_each(|&load| working.errands[load].hangs = true);
        working.work(60);
        let reasons = working.rig.cluster.load_statuses().into_iter().map(|load| load.waiting);
        assert_eq!(reasons.flatten().filter(|reason| reason.contains("/mnt")).count(), hung.len());
        for night in 0..3 {
            let sound = working.begin_load_of(user, 5, 5);
            assert!(ends_within(&mut working, sound, 15));
            let job = working.submit("g", vec![(large(night, "analyst"), 1)], 0);
            assert!(working.seconds_until_done(job, 10).is_some());
            working.work(100);
        }
        hung.iter().for_each(|&load| working.errands[load].hangs = false);
        assert!(hung.iter().all(|&load| ends_within(&mut working, load, 200)));
    }
}

#[test]
fn a_sound_load_waits_only_seconds_for_each_load_that_hangs_before_its_first_rows() {
    for user in [None, Some("loader")] {
        for count in [1, 6] {
            let mut working = with_a_result();
            for _ in 0..count {
                let hung = working.begin_load_of(user, 5, 5);
                working.errands[hung].first_read = u64::MAX;
            }
            working.work(2);
            let sound = working.begin_load_of(user, 5, 5);
            assert!(ends_within(&mut working, sound, 11 * count + 15), "behind {count} of {user:?}");
        }
    }
}

/// How long the nodes wait for the memory of a load that hangs with rows, before they start the next work.
const LETTING_GO: u64 = 20;
/// The same, if its mount has been silent for a minute by then.
const LETTING_GO_AFTER_A_HANG: u64 = 1;

fn begin_load_that_hangs_with_rows(working: &mut Working, user: Option<&str>) -> usize {
    let load = working.begin_load_of(user, 5, 5);
    working.errands[load].first_read = u64::MAX;
    working.errands[load].holds_rows = true;
    load
}

#[test]
fn other_work_gets_its_turn_in_time_behind_a_load_that_hangs_after_its_first_rows() {
    for user in [None, Some("loader")] {
        for is_load in [true, false] {
            let mut working = with_a_result();
            begin_load_that_hangs_with_rows(&mut working, user);
            working.work(2);
            let is_in_time = if is_load {
                let sound = working.begin_load_of(user, 1, 2);
                ends_within(&mut working, sound, PROMISED - LETTING_GO)
            } else {
                let job = working.submit("g", vec![(large(0, "analyst"), 1)], 0);
                working.seconds_until_done(job, PROMISED - LETTING_GO).is_some()
            };
            assert!(is_in_time, "behind a load of {user:?}; is it a load? {is_load}");
        }
    }
}

#[test]
fn so_it_does_if_that_load_has_yielded_before_and_its_mount_came_back_meanwhile() {
    let mut working = with_a_result();
    begin_load_that_hangs_with_rows(&mut working, None);
    let first = working.submit("g", vec![(large(0, "analyst"), 1)], 0);
    working.seconds_until_done(first, PROMISED).unwrap();
    working.seconds_until(PROMISED, |working| working.rig.cluster.runs.attempts().count() == 1).unwrap();
    let second = working.submit("g", vec![(large(1, "visitor"), 1)], 0);
    assert!(
        working.seconds_until_done(second, PROMISED - LETTING_GO_AFTER_A_HANG).is_some(),
        "a turn is late"
    );
}

#[test]
fn a_load_whose_mount_is_only_slow_ends_although_its_memory_is_always_wanted() {
    for (user, holds_rows) in
        [None, Some("loader")].into_iter().flat_map(|user| [(user, false), (user, true)])
    {
        let mut working = with_a_result();
        let slow = [(); 2].map(|()| working.begin_load_of(user, 5, 5));
        slow.iter().for_each(|&load| working.errands[load].first_read = 40);
        slow.iter().for_each(|&load| working.errands[load].holds_rows = holds_rows);
        let mut sound = working.begin_load_of(user, 5, 5);
        let have_ended = |working: &mut Working| {
            if working.errands[sound].has_ended {
                sound = working.begin_load_of(user, 5, 5);
            }
            slow.iter().all(|&load| working.errands[load].has_ended)
        };
        assert!(working.seconds_until(300, have_ended).is_some(), "{user:?}, with rows? {holds_rows}");
    }
}

#[test]
fn the_operators_load_is_not_protected_while_its_mount_hangs_although_jobs_may_run_on_its_preview() {
    let mut working = with_a_result();
    let load = working.begin_load_of(None, 70, 1000);
    let first = working.submit("g", vec![(large(0, "visitor"), 1)], 0);
    working.seconds_until_done(first, 100).unwrap();
    working.submit("load0", vec![(small(0, "early"), 1)], 0);
    working.work(100);
    assert!(working.rig.cluster.loads.iter().all(|load| load.preview.is_some()));
    working.errands[load].hangs = true;
    working.work(100);
    let job = working.submit("g", vec![(large(1, "early"), 1)], 0);
    assert!(working.seconds_until_done(job, 100).is_some());
}

#[test]
fn two_loads_that_run_out_of_memory_whenever_they_meet_both_end() {
    let mut working = with_a_result();
    let loads = ["ann", "bob"].map(|user| working.begin_load(user, 0, 400));
    let have_ended = |working: &mut Working| {
        let rig = &mut working.rig;
        if let [_, later] = Vec::from_iter(rig.cluster.runs.attempts().map(|attempt| attempt.run))[..] {
            rig.tell(0, Report::Run(later, Event::Failed(Fault::OutOfMemory("too much".into()))));
        }
        loads.iter().all(|&load| working.errands[load].has_ended)
    };
    assert!(working.seconds_until(4000, have_ended).is_some());
}

#[test]
fn the_operators_load_does_not_fail_for_lack_of_the_memory_that_it_gave_up() {
    for fault in [Fault::NoRoom("too little".into()), Fault::OutOfMemory("too much".into())] {
        let mut working = with_a_result();
        let load = working.begin_load_of(None, 70, 30);
        let grant =
            |working: &Working| working.rig.loads.last_key_value().map(|(&run, it)| (run, it[&0].memory));
        let (_, needed) = grant(&working).unwrap();
        working.submit("g", vec![(large(0, "visitor"), 1)], 0);
        let has_ended = |working: &mut Working| {
            if let Some((run, _)) = grant(working).filter(|&(_, memory)| memory < needed) {
                working.rig.tell(0, Report::Run(run, Event::Failed(fault.clone())));
            }
            working.errands[load].has_ended
        };
        assert!(working.seconds_until(300, has_ended).is_some(), "{fault}");
    }
}

#[test]
fn however_a_user_times_her_jobs_the_operators_load_loses_only_the_time_of_her_turns() {
    const LENGTH: u64 = 1000;
    for pause in [0, 100, 400, 700] {
        let mut working = with_a_result();
        let load = working.begin_load_of(None, 200, LENGTH - 200);
        let deadline = working.rig.now + Duration::from_secs(LENGTH + LENGTH / 20);
        for number in 0.. {
            if ends_within(&mut working, load, pause) {
                break;
            }
            let job = working.submit("g", vec![(large(number, "visitor"), 1)], 0);
            working.seconds_until_done(job, LENGTH).unwrap();
        }
        assert!(working.rig.now < deadline, "with pauses of {pause} s it ended after {:?}", working.rig.now);
    }
}

#[test]
fn a_pass_that_has_lost_a_turn_goes_on_beside_the_operators_load_although_a_larger_job_waits_for_that() {
    let mut working = with_a_result();
    let load = working.begin_load_of(None, 70, 1000);
    // The load goes on in half of the memory, and soon can keep nothing more.
    let first = working.submit("g", vec![(large(0, "first"), 1)], 0);
    working.seconds_until_done(first, PROMISED).unwrap();
    working.work(130);
    let larger = working.submit("g", vec![(large(1, "bob"), 1)], 0);
    working.work(60);
    let slow = working.submit("g", vec![(small(0, "ann"), 400)], 0);
    working.work(10);
    assert_eq!(working.rig.running(), [slow]);
    let visit = working.submit("g", vec![(small(1, "visitor"), 1)], 0);
    working.seconds_until_done(visit, PROMISED).unwrap();

    assert!(working.seconds_until(PROMISED, |working| working.rig.running() == [slow]).is_some());
    assert!(!working.errands[load].has_ended);
    assert!(ends_within(&mut working, load, 1000));
    assert!(working.seconds_until_done(larger, 5).is_some());
}

#[test]
fn a_users_load_that_keeps_nothing_and_has_no_end_does_not_starve_the_operators() {
    let mut working = with_a_result();
    working.begin_load("greedy", 0, 1_000_000);
    working.work(10);
    let load = working.begin_load_of(None, 50, 50);
    assert!(ends_within(&mut working, load, 3600));
}

#[test]
fn a_load_or_an_export_gets_its_long_turn_among_passes_that_are_slow_to_save() {
    for is_load in [false, true] {
        let mut working = with_a_result();
        (working.saving, working.pace) = (25, 30);
        for user in ["ann", "bob"] {
            working.submit("g", vec![(large(user.as_bytes()[0].into(), user), ENDLESS)], 0);
        }
        let errand = if is_load {
            working.begin_load("loader", 0, 150)
        } else {
            working.begin_export("exporter", 1, 150)
        };
        // The budget must pay for a turn of Bob's and then for this one, at 25 s to save and as much to restore.
        assert!(ends_within(&mut working, errand, 2 * 20 * 50 + 150), "is it a load? {is_load}");
    }
}

#[test]
fn a_pass_that_is_slow_to_restore_gets_on_although_a_user_keeps_coming() {
    let mut working = with_room_for_one_large_job();
    (working.saving, working.restoring) = (10, 28);
    let long = working.submit("g", vec![(large(0, "nightly"), 300)], 0);
    for number in 1.. {
        if working.rig.job(long).state == JobState::Done {
            break;
        }
        let job = working.submit("g", vec![(large(number, "visitor"), 1)], 0);
        let cost = working.saving + working.restoring;
        assert!(working.seconds_until_done(job, 20 * cost + working.saving).is_some());
    }
    assert!(working.rig.now.as_secs() < 300 * 3 / 2, "it ended after {:?}", working.rig.now);
}

#[test]
fn a_pass_whose_supersteps_take_seconds_is_not_stopped_just_before_it_saves() {
    let mut working = with_room_for_one_large_job();
    working.submit("g", vec![(large(0, "greedy"), ENDLESS)], 0);
    working.submit("g", vec![(large(1, "analyst"), ENDLESS)], 0);
    working.work(10);
    let rig = &mut working.rig;
    let (run, _) = rig.pass();
    for superstep in 11..24 {
        rig.wait(9);
        assert_eq!(rig.running(), [1]);
        rig.tell(0, Report::Run(run, Event::Reached(superstep)));
    }
    rig.checkpoint(23, 0..2);
    rig.wait(1);
    assert_eq!(rig.running(), [2]);
}

#[test]
fn an_export_that_was_suspended_ends_although_its_client_has_left() {
    let mut working = with_a_result();
    let export = working.export();
    working.submit("g", vec![(large(0, "greedy"), ENDLESS)], 0);
    working.seconds_until(PROMISED + TIME_TO_KEEP, |working| working.rig.running() == [2]).unwrap();
    working.work(PROMISED);
    assert!(working.end_export(&export));
}

#[test]
fn a_pass_is_suspended_before_a_load_is() {
    let mut working = with_room(2, need(large(0, "a")) * 5 / 2);
    let load = working.begin_load("loader", 0, 300);
    working.submit("g", vec![(large(0, "greedy"), ENDLESS)], 0);
    let job = working.submit("g", vec![(large(1, "analyst"), 1)], 0);
    assert_starts_in_time(&mut working, job);
    assert!(ends_within(&mut working, load, 300));
    assert_eq!(working.errands[load].attempts, 1);
}

#[test]
fn a_pass_that_is_storing_its_checkpoint_is_waited_for_and_what_fits_starts_meanwhile() {
    let mut working = with_room_for_one_large_job();
    working.saving = 100;
    working.submit("g", vec![(small(1, "greedy"), ENDLESS)], 0);
    let waiting = working.submit("g", vec![(large(1, "analyst"), 1)], 0);
    working.work(75);
    let job = working.submit("g", vec![(small(0, "visitor"), 1)], 1);
    assert!(working.seconds_until_done(job, 5).is_some());
    assert!(working.seconds_until_done(waiting, 100).is_some());
    assert!(matches!(working.rig.job(1).resumed_from[..], [superstep] if superstep >= 60));
}

#[test]
fn a_pass_in_a_long_superstep_has_two_minutes_to_come_to_its_end() {
    let mut working = with_room_for_one_large_job();
    working.submit("g", vec![(large(0, "greedy"), ENDLESS)], 0);
    working.submit("g", vec![(large(1, "analyst"), ENDLESS)], 0);
    working.work(10);
    let rig = &mut working.rig;
    rig.wait(165);
    assert_eq!(rig.running(), [1]);
    rig.wait(10);
    assert_eq!(rig.running(), [2]);
}
