//! Work that cannot save at once: loads, exports, and passes that are slow to. It yields, and it ends all the same.

use super::holdups::assert_starts_in_time;
use super::waits::{PROMISED, large, need, small, with_room, with_room_for_one_large_job};
use super::working::{ENDLESS, Working};
use super::*;

/// There is room for one large job, and a result to export.
fn with_a_result() -> Working {
    let mut working = with_room_for_one_large_job();
    working.submit("g", vec![(small(0, "exporter"), 1)], 0);
    working.work(2);
    working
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
fn a_load_or_an_export_that_keeps_nothing_yields_to_several_visitors_and_then_ends() {
    for is_load in [false, true] {
        let mut working = with_a_result();
        let errand = if is_load {
            working.begin_load("loader", 0, 500)
        } else {
            working.begin_export("exporter", 1, 500)
        };
        let waits = visit_until_it_ends(&mut working, errand);
        assert!(waits[..3].iter().all(|&wait| wait <= PROMISED), "{waits:?}");
    }
}

#[test]
fn a_load_that_keeps_nothing_ends_beside_an_endless_job_that_needs_all_the_memory() {
    let mut working = with_a_result();
    working.submit("g", vec![(large(0, "greedy"), ENDLESS)], 0);
    let load = working.begin_load("loader", 0, 300);
    working.work(400);
    let job = working.submit("g", vec![(large(1, "analyst"), 1)], 0);
    assert_starts_in_time(&mut working, job);
    assert!(ends_within(&mut working, load, 2000));
}

#[test]
fn an_export_that_was_suspended_ends_although_its_client_has_left() {
    let mut working = with_a_result();
    let export = working.export();
    working.submit("g", vec![(large(0, "greedy"), ENDLESS)], 0);
    working.seconds_until(PROMISED, |working| working.rig.running() == [2]).unwrap();
    working.work(40);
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
    working.work(45);
    let job = working.submit("g", vec![(small(0, "visitor"), 1)], 1);
    assert!(working.seconds_until_done(job, 5).is_some());
    assert!(working.seconds_until_done(waiting, 100).is_some());
    assert!(matches!(working.rig.job(1).resumed_from[..], [superstep] if superstep >= 30));
}

#[test]
fn a_pass_in_a_long_superstep_is_waited_for_unless_its_cores_are_idle() {
    for (busy, running) in [(1.0, 1), (0.0, 2)] {
        let mut working = with_room_for_one_large_job();
        working.submit("g", vec![(large(0, "greedy"), ENDLESS)], 0);
        working.submit("g", vec![(large(1, "analyst"), ENDLESS)], 0);
        working.work(10);
        let rig = &mut working.rig;
        (0..20).for_each(|_| rig.tell(0, Report::Run(rig.pass().0, Event::Busy(busy))));
        rig.wait(50);
        assert_eq!(rig.running(), [running]);
    }
}

#[test]
#[should_panic(expected = "a turn is late")]
fn a_load_that_keeps_nothing_ends_although_every_visitor_gets_a_turn_in_time() {
    // This is expected to fail. See journal/bugs/turns-that-no-minute-holds.md.
    let mut working = with_a_result();
    let load = working.begin_load("loader", 0, 500);
    assert!(visit_until_it_ends(&mut working, load).iter().all(|&wait| wait <= PROMISED), "a turn is late");
}
