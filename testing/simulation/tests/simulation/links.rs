//! The promises, while the way between some nodes half works.

use std::time::Duration;

use phantom_simulation::{LinkFault, Resets, batches_despite, changes_of_leader};
use rayon::prelude::*;

fn run_seeds(fault: LinkFault) {
    (0..8).into_par_iter().for_each(|seed| {
        batches_despite(fault, seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    });
}

#[test]
fn outputs_are_on_two_machines_while_an_address_leads_to_another_node() {
    run_seeds(LinkFault::StaleAddress);
}

#[test]
fn jobs_end_while_a_link_loses_every_large_packet() {
    run_seeds(LinkFault::LargePacketsLost);
}

#[test]
fn jobs_end_while_a_node_can_open_no_connection() {
    run_seeds(LinkFault::NoDescriptors);
}

#[test]
fn jobs_end_while_a_node_answers_calls_on_old_connections_and_can_open_none_for_work() {
    run_seeds(LinkFault::NoDescriptorsForWork);
}

#[test]
fn a_leader_that_is_cut_off_from_both_copies_of_a_shard_gives_way() {
    run_seeds(LinkFault::LeaderCutFromPartners);
}

#[test]
fn a_leader_that_reaches_only_the_catalogue_gives_way() {
    run_seeds(LinkFault::LeaderCutFromAll);
}

#[test]
fn a_leader_whose_sessions_keep_being_reset_gives_way_once() {
    (0..4).into_par_iter().for_each(|seed| {
        let changes = changes_of_leader(Resets::OfOneCoordinator, Duration::from_secs(120), seed).unwrap();
        assert!(matches!(changes[..], [only] if only < Duration::from_secs(30)), "seed {seed}: {changes:?}");
    });
}

#[test]
fn the_lead_stops_going_round_if_the_sessions_of_every_leader_are_reset() {
    let lasting = Duration::from_secs(600);
    (0..2).into_par_iter().for_each(|seed| {
        let changes = changes_of_leader(Resets::OfEveryCoordinator, lasting, seed).unwrap();
        let late = changes.iter().filter(|&&after| after > lasting / 2).count();
        assert!(late <= 6, "seed {seed}: {changes:?}");
    });
}

#[test]
fn questions_are_answered_while_neither_side_of_a_cut_has_every_shard() {
    for seed in 0..4 {
        phantom_simulation::questions_across_a_cut(seed)
            .unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}
