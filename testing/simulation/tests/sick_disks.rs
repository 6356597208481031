//! Disks that are read-only, hung, absent, unreadable or late, in simulation.

use phantom_simulation::{
    Sickness, every_disk_sickens, jobs_while_no_disk_can_be_read, one_disk_sickens, sick_storm,
};
use rayon::prelude::*;

fn check(sickness: Sickness) {
    let one = (0..16).into_par_iter().map(|seed| (seed, "one disk", one_disk_sickens(sickness, seed)));
    let all = (0..4).into_par_iter().map(|seed| (seed, "all disks", every_disk_sickens(sickness, seed)));
    let describe = |(seed, which, outcome): (u64, &str, anyhow::Result<()>)| {
        outcome.err().map(|error| format!("{which}, seed {seed}: {error:#}"))
    };
    let failures: Vec<_> = one.chain(all).filter_map(describe).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn disks_that_go_read_only_cost_only_time() {
    check(Sickness::ReadOnly);
}

#[test]
fn disks_that_hang_cost_only_time() {
    check(Sickness::Hung);
}

#[test]
fn disks_that_are_away_for_a_while_cost_only_time() {
    check(Sickness::Absent);
}

#[test]
fn disks_that_fail_every_read_for_a_while_cost_only_time() {
    check(Sickness::Unreadable);
}

#[test]
fn jobs_wait_while_no_disk_can_be_read() {
    let run =
        |seed| jobs_while_no_disk_can_be_read(seed).err().map(|error| format!("seed {seed}: {error:#}"));
    let failures: Vec<_> = (0..8).into_par_iter().filter_map(run).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn disks_that_are_mounted_late_cost_only_time() {
    check(Sickness::Late);
}

#[test]
fn every_promise_holds_through_storms_with_sick_disks() {
    let run = |seed| sick_storm(seed).err().map(|error| format!("seed {seed}, --sick: {error:#}"));
    let failures: Vec<_> = (0..24).into_par_iter().filter_map(run).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
