//! Both holders of something are away. A seed that fails here replays with `--replay` and `--away`.

use phantom_simulation::{Tally, away_storm};
use rayon::prelude::*;

#[test]
fn what_was_confirmed_is_back_with_its_disks_whatever_the_operator_did_meanwhile() {
    let run = |seed| away_storm(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    let tally = (0..16).into_par_iter().map(run).reduce(Tally::default, Tally::merge);
    for event in ["snapshots loaded again while away", "results rerun while away", "exports checked"] {
        assert!(tally.get(event) > 0, "{tally}");
    }
}
