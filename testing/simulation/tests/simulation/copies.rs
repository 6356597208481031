//! An operator changes the machines between batches. A seed that fails here replays with `--replay` and `--operator`.

use phantom_simulation::{
    Tally, node_is_ready_on_another_folder, operator_storm, partners_are_drained_on_other_folders,
};
use rayon::prelude::*;

#[test]
fn what_is_confirmed_can_lose_any_machine_or_rack_while_machines_boot_fill_up_and_leave() {
    let run = |seed| operator_storm(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    let tally = (0..16).into_par_iter().map(run).reduce(Tally::default, Tally::merge);
    for event in ["loads that a rack joined", "faults: racks filled", "nodes drained", "nodes given up"] {
        assert!(tally.get(event) > 0, "{tally}");
    }
}

fn on_blank_and_old_folders(scenario: fn(bool, u64) -> anyhow::Result<()>) {
    (0..8).into_par_iter().for_each(|seed| {
        scenario(seed % 2 == 0, seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    });
}

#[test]
fn no_node_is_called_drained_while_its_own_disk_is_needed() {
    on_blank_and_old_folders(partners_are_drained_on_other_folders);
}

#[test]
fn no_node_is_ready_before_what_its_own_disk_had_has_two_copies() {
    on_blank_and_old_folders(node_is_ready_on_another_folder);
}
