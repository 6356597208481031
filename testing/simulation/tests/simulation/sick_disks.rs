//! Disks that are read-only, hung, absent, unreadable or late, in simulation.

use phantom_simulation::{
    Sickness, every_disk_sickens, filters_beside_a_hung_disk, jobs_while_no_disk_can_be_read,
    jobs_while_too_few_disks_can_store, one_disk_sickens, repair_while_most_disks_hang, sick_storm,
    tables_rot_on_a_read_only_disk,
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

fn check_seeds(scenario: impl Fn(u64) -> anyhow::Result<()> + Sync) {
    let run = |seed| scenario(seed).err().map(|error| format!("seed {seed}: {error:#}"));
    let failures: Vec<_> = (0..3).into_par_iter().filter_map(run).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn no_job_is_done_on_a_folder_that_a_late_disk_hides() {
    check_seeds(|seed| jobs_while_too_few_disks_can_store(Sickness::Late, seed));
}

#[test]
fn jobs_wait_while_all_disks_but_one_are_read_only() {
    check_seeds(|seed| jobs_while_too_few_disks_can_store(Sickness::ReadOnly, seed));
}

#[test]
fn jobs_wait_and_copies_are_missing_while_all_disks_but_one_hang() {
    check_seeds(|seed| jobs_while_too_few_disks_can_store(Sickness::Hung, seed));
}

#[test]
fn filtered_jobs_in_groups_end_while_a_disk_hangs() {
    check_seeds(filters_beside_a_hung_disk);
}

#[test]
fn the_sound_disks_copy_each_others_shards_while_most_disks_hang() {
    check_seeds(repair_while_most_disks_hang);
}

#[test]
fn copies_whose_tables_have_rotted_and_cannot_be_mended_are_made_elsewhere() {
    check_seeds(tables_rot_on_a_read_only_disk);
}

#[test]
fn every_promise_holds_through_storms_with_sick_disks() {
    let run = |seed| sick_storm(seed).err().map(|error| format!("seed {seed}, --sick: {error:#}"));
    let failures: Vec<_> = (0..24).into_par_iter().filter_map(run).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
