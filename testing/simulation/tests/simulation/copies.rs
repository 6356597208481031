//! An operator changes the machines between batches. A seed that fails here replays with `--replay` and `--operator`.

use phantom_simulation::{Tally, operator_storm};
use rayon::prelude::*;

#[test]
fn what_is_confirmed_can_lose_any_machine_or_rack_while_machines_boot_fill_up_and_leave() {
    let run = |seed| operator_storm(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    let tally = (0..16).into_par_iter().map(run).reduce(Tally::default, Tally::merge);
    for event in ["loads that a rack joined", "faults: racks filled", "nodes drained", "nodes given up"] {
        assert!(tally.get(event) > 0, "{tally}");
    }
}
