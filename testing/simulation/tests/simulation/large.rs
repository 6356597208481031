//! What faults cost among many machines.

use std::time::Duration;

use phantom_simulation::{
    batch_across_a_wide_cut, dials_for_each_pair, dials_of_nodes_without_a_leader, layouts_outlive_a_leader,
};

#[test]
fn no_node_builds_a_layout_for_a_new_leader() {
    for (seed, groups) in [(0, 1), (1, 1), (2, 2)] {
        layouts_outlive_a_leader(seed, groups).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}

#[test]
fn a_cut_between_two_large_racks_holds_a_batch_up_for_one_survey() {
    for seed in 0..2 {
        batch_across_a_wide_cut(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}

/// One is for calls, and a half for the link of the mesh that the two share.
#[test]
fn a_night_with_filters_dials_one_and_a_half_times_for_each_pair() {
    for nodes in [8, 32] {
        let dials = dials_for_each_pair(nodes, 0).unwrap();
        assert!((0.5..=1.5).contains(&dials), "{dials} dials for each pair of {nodes} nodes");
    }
}

#[test]
fn nodes_that_wait_for_a_leader_do_not_keep_dialling_the_standbys() {
    let dials = dials_of_nodes_without_a_leader(Duration::from_secs(120)).unwrap();
    assert!(dials <= 3, "{dials} dials from each node to each coordinator");
}
