//! Rot, full disks, absences and a second coordinator make the cluster forget nothing.

use std::fmt::Debug;

use phantom_simulation::{
    batch_is_confirmed_without_a_tail, batches_outgrow_the_reserve, members_of_the_store_diverge,
    new_leader_confirms_a_batch_without_a_tail, new_leader_removes_on_full_disks,
    removals_outgrow_the_reserve, replaced_coordinator_answers, rerun_is_confirmed_without_a_tail,
    store_forgets_while_disks_are_full, store_is_emptied, tail_rots,
    witnesses_of_an_unanswered_batch_return_late,
};

fn check<T: PartialEq<U> + Debug, U: Debug>(scenario: fn(u64) -> anyhow::Result<T>, expected: U) {
    for seed in 0..8 {
        let outcome = scenario(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
        assert_eq!(outcome, expected, "seed {seed}");
    }
}

#[test]
fn a_batch_that_is_taken_after_a_tail_has_rotted_outlives_the_coordinators_machine() {
    check(tail_rots, ["job", "later"]);
}

#[test]
fn a_batch_that_is_taken_while_every_disk_is_full_is_given_back() {
    check(store_forgets_while_disks_are_full, ["job", "later"]);
}

#[test]
fn full_disks_take_only_the_batches_that_they_can_give_back() {
    check(batches_outgrow_the_reserve, [""; 0]);
}

#[test]
fn a_batch_that_no_keeper_has_taken_is_not_confirmed() {
    check(batch_is_confirmed_without_a_tail, false);
}

#[test]
fn nor_does_the_next_leader_confirm_it() {
    check(new_leader_confirms_a_batch_without_a_tail, false);
}

#[test]
fn nor_is_a_repeated_rerun_confirmed_behind_a_write_that_no_keeper_has() {
    check(rerun_is_confirmed_without_a_tail, false);
}

#[test]
fn a_new_leaders_removal_on_full_disks_is_given_back() {
    check(new_leader_removes_on_full_disks, ["large", "small"]);
}

#[test]
fn so_are_any_number_of_removals() {
    check(removals_outgrow_the_reserve, ["job"]);
}

#[test]
fn a_removal_that_no_keeper_has_is_carried_out_but_not_confirmed() {
    check(phantom_simulation::removal_is_confirmed_without_a_tail, false);
}

#[test]
fn what_is_confirmed_while_the_other_rack_is_full_outlasts_the_stores_rack() {
    check(phantom_simulation::other_rack_is_full, ["small"]);
}

#[test]
fn writes_wait_for_no_rack_that_has_room_on_one_machine_or_whose_disks_fail() {
    check(phantom_simulation::batch_is_confirmed_beside_an_ailing_rack, true);
}

#[test]
fn a_write_that_was_never_acknowledged_stops_no_coordinator() {
    check(witnesses_of_an_unanswered_batch_return_late, ["job", "later"]);
}

#[test]
fn a_store_that_is_emptied_under_running_coordinators_gets_the_catalogue_back() {
    check(store_is_emptied, ["job", "later"]);
}

#[test]
fn a_cluster_becomes_whole_though_the_members_of_its_store_differ() {
    check(members_of_the_store_diverge, ["job", "later"]);
}

#[test]
fn a_coordinator_that_has_been_replaced_lists_nothing() {
    check(replaced_coordinator_answers, false);
}
