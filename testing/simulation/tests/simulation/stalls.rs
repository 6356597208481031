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
    println!("{delays:?}");
    assert!(delays[delays.len() / 2] < Duration::from_secs(60), "{delays:?}");
}

#[test]
fn nothing_stalls_over_links_that_crawl() {
    for seed in 0..2 {
        let time = every_link_crawls(seed).unwrap();
        println!("{time:?}");
        assert!(time > 2 * PATIENCE, "it took only {time:?}");
    }
}
