//! The scenarios on clusters that have run for up to a year. A seed that fails here replays with its scenario's flag.

use phantom_simulation::{
    FIRST_AGED_SEED, Tally, away_storm, crash_during_load, embedded_store_storm, faltering_rack,
    grouped_storm, members_of_the_store_diverge, night_storm, operator_storm, rack_storm, restless_storm,
    sick_storm, store_is_emptied, store_keeps_forgetting, storm,
};
use rayon::prelude::*;

fn check<T: Send>(seeds: u64, scenario: fn(u64) -> anyhow::Result<T>) -> Vec<T> {
    let run = |seed| scenario(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    (FIRST_AGED_SEED..FIRST_AGED_SEED + seeds).into_par_iter().map(run).collect()
}

#[test]
fn an_old_cluster_keeps_its_promises_in_a_storm() {
    let tallies = [storm, grouped_storm, restless_storm, sick_storm].map(|storm| check(8, storm));
    let tally = tallies.into_iter().flatten().fold(Tally::default(), Tally::merge);
    assert!(tally.get("clusters older than a day") > 0, "{tally}");
}

#[test]
fn and_while_it_loads() {
    check(8, crash_during_load);
    check(4, night_storm);
}

#[test]
fn and_while_machines_and_racks_come_and_go() {
    for scenario in [operator_storm, away_storm, faltering_rack, |seed| rack_storm(seed, true)] {
        check(4, scenario);
    }
}

#[test]
fn a_command_that_meets_a_blank_or_old_catalogue_takes_effect_once() {
    for scenario in [store_is_emptied, members_of_the_store_diverge] {
        check(12, scenario).iter().for_each(|jobs| assert_eq!(jobs, &["job", "later"]));
    }
    check(12, store_keeps_forgetting);
    check(24, embedded_store_storm);
}
