//! Whole racks fail, and spot machines. A seed that fails here replays with `--racks --replay` or `--rack-lost --replay`.

use phantom_simulation::{Tally, rack_lost_for_good, rack_storm};
use rayon::prelude::*;

#[test]
fn no_job_fails_while_racks_and_spot_machines_come_and_go() {
    let run = |seed| rack_storm(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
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
        rack_lost_for_good(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    });
}
