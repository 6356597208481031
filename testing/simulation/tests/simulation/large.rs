//! What faults cost among many machines.

use phantom_simulation::{batch_across_a_wide_cut, layouts_outlive_a_leader};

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
