//! Whole racks fail, and spot machines. A seed that fails here replays with `--replay` and `--restarts`, `--faltering`
//! or, if a rack boots late, `--racks` or `--rack-lost`.

use phantom_simulation::{
    Tally, faltering_rack, faltering_rack_is_repaired_at_once, rack_lost_for_good, rack_storm, restart_storm,
};
use rayon::prelude::*;

#[test]
fn no_job_fails_while_racks_and_spot_machines_come_and_go() {
    check_storms(false);
}

#[test]
fn no_job_fails_while_racks_come_and_go_after_one_has_booted_late() {
    check_storms(true);
}

fn check_storms(one_boots_late: bool) {
    let run =
        |seed| rack_storm(seed, one_boots_late).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    let tally = (0..40).into_par_iter().map(run).reduce(Tally::default, Tally::merge);
    for event in
        ["faults: racks struck", "faults: spot machines taken away", "resumed from a checkpoint: pagerank"]
    {
        assert!(tally.get(event) > 0, "{tally}");
    }
}

#[test]
fn everything_is_in_two_racks_before_and_after_one_is_lost_for_good() {
    (0..30).into_par_iter().for_each(|seed| {
        for is_late in [false, true] {
            rack_lost_for_good(seed, is_late)
                .unwrap_or_else(|error| panic!("seed {seed}, {is_late}: {error:#}"));
        }
    });
}

#[test]
fn a_batch_ends_although_restarts_never_stop() {
    let run = |seed| restart_storm(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    let tally = (0..12).into_par_iter().map(run).reduce(Tally::default, Tally::merge);
    assert!(tally.get("faults: restarts") > 3 * 12, "{tally}");
    for algorithm in ["pagerank", "betweenness"] {
        assert!(tally.get(&format!("resumed from a checkpoint: {algorithm}")) > 0, "{tally}");
    }
}

#[test]
fn work_ends_while_one_of_two_racks_keeps_failing_and_is_in_both_once_that_is_sound() {
    let run = |seed| faltering_rack(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    let tally = (0..12).into_par_iter().map(run).reduce(Tally::default, Tally::merge);
    assert!(tally.get("batches stored in a quarantined rack") > 0, "{tally}");
}

#[test]
fn a_restless_leader_splits_no_job_whose_load_has_been_stopped() {
    faltering_rack(163).unwrap();
}

/// Repair takes longer on long links: see `journal/bugs/sound-rack-left-out-of-commit.md`.
#[test]
#[should_panic = "is durable only in {Some(Rack(0))}"]
fn all_earlier_results_are_in_both_racks_six_seconds_after_that() {
    (0..12).for_each(|seed| _ = faltering_rack_is_repaired_at_once(seed).unwrap());
}
