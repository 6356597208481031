//! The promises, while the way between some nodes half works.

use phantom_simulation::{LinkFault, batches_despite};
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
