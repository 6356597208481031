//! Waits that never end, and work that is only slow.

use std::time::Duration;

use phantom_runtime::progress::PATIENCE;
use phantom_simulation::{every_link_crawls, one_wait_freezes};
use rayon::prelude::*;

#[test]
fn work_ends_whichever_of_its_waits_is_frozen() {
    let run = |seed| one_wait_freezes(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    let mut delays: Vec<_> = (0..32).into_par_iter().map(run).collect();
    delays.sort_unstable();
    // One that is hidden by its run's exchange, or by other work on its node, is found much later.
    assert!(delays[delays.len() * 3 / 4] < Duration::from_secs(60), "{delays:?}");
}

#[test]
fn nothing_stalls_over_links_that_crawl() {
    for seed in 0..2 {
        let time = every_link_crawls(seed).unwrap();
        assert!(time > 2 * PATIENCE, "it took only {time:?}");
    }
}
