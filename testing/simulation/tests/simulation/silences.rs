//! Long work waits for a silent node, and not for ever.

use std::time::Duration;

use phantom_simulation::Silence::{self, CutFromAll, CutFromOne, CutFromPeers, Paused};
use phantom_simulation::{
    Cost, Tally, UNSAVED, cost_of_silence, silence_beside_early_jobs, silent_node_is_drained,
};
use rayon::prelude::*;

/// Checks the cost of a silence in a load and in a pass, which it also gives without one.
fn check(silences: &[Silence], lasting: Duration, is_right: impl Fn(&Cost, &Cost) -> bool + Sync) {
    [(0, false), (1, true)].into_par_iter().for_each(|(seed, is_in_load)| {
        let cost = |silence, lasting| {
            cost_of_silence(silence, lasting, is_in_load, seed)
                .unwrap_or_else(|error| panic!("{silence:?}, seed {seed}: {error:#}"))
        };
        let usual = cost(Paused, Duration::ZERO);
        for &silence in silences {
            let cost = cost(silence, lasting);
            println!("{silence:?} for {lasting:?}, seed {seed}: {cost:?} against {usual:?}");
            assert!(is_right(&cost, &usual), "{silence:?}, seed {seed}: {cost:?} against {usual:?}");
        }
    });
}

/// Calls that have timed out are made again, and the work's pace varies a little.
const SLACK: Duration = Duration::from_secs(20);

#[test]
fn a_pause_of_12_s_restarts_nothing() {
    let lasting = Duration::from_secs(12);
    check(&[Paused], lasting, |cost, usual| cost.restarts == 0 && cost.taken < usual.taken + lasting + SLACK);
}

#[test]
fn a_cut_of_25_s_restarts_nothing() {
    let lasting = Duration::from_secs(25);
    check(&[CutFromPeers, CutFromOne, CutFromAll], lasting, |cost, usual| {
        cost.restarts == 0 && cost.taken < usual.taken + lasting + SLACK
    });
}

#[test]
fn work_ends_without_a_node_that_stays_silent_having_waited_no_longer_than_it_had_run() {
    // With one node fewer the work may take half as long again.
    check(&[Paused, CutFromPeers, CutFromOne, CutFromAll], Duration::MAX, |cost, usual| {
        cost.restarts > 0 && cost.taken < 2 * UNSAVED + usual.taken * 3 / 2 + SLACK
    });
}

#[test]
fn a_silent_node_can_be_drained_while_a_load_waits_for_it() {
    [Paused, CutFromPeers].into_par_iter().for_each(|silence| {
        silent_node_is_drained(silence, 0).unwrap_or_else(|error| panic!("{silence:?}: {error:#}"));
    });
}

/// A seed that fails here replays with `--replay` and `--silences`.
#[test]
fn each_commit_is_on_two_machines_although_its_batch_began_while_the_load_waited_for_nodes() {
    let run = |seed| silence_beside_early_jobs(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    let tally = (0..16).into_par_iter().map(run).reduce(Tally::default, Tally::merge);
    assert!(tally.get("batches that began while their load waited for a node") > 0, "{tally}");
    for kind in ["Snapshot", "Output", "Checkpoint"] {
        assert!(tally.get(&format!("commits compared with the disks: {kind}")) > 0, "{tally}");
    }
}
