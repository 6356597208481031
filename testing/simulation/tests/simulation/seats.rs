//! On 32 nodes, of which the last is a spare, only a node that is new to its seat builds a part of a layout.

use std::time::Duration;

use phantom_simulation::Blow::{self, Kill, NewLeader, Pause, PauseThenKill, PowerLoss, Restart};
use phantom_simulation::{builders_after, spare_storm};
use rayon::prelude::*;

const SPARE: usize = 31;

fn builders(blows: &[Blow], groups: u32, seed: u64) -> Vec<Vec<usize>> {
    builders_after(blows, groups, seed).unwrap_or_else(|error| panic!("{blows:?}, seed {seed}: {error:#}"))
}

#[test]
fn a_node_that_restarts_takes_its_own_seat_back() {
    assert_eq!(builders(&[Restart(5), Restart(0)], 1, 0), [[5], [0]]);
}

#[test]
fn a_node_that_restarts_takes_its_own_seat_back_in_one_of_several_groups() {
    assert_eq!(builders(&[Restart(5), NewLeader], 2, 1), [vec![5], vec![]]);
}

#[test]
fn a_spare_takes_a_lost_seat_and_keeps_it_under_a_new_leader() {
    for seed in 0..2 {
        let builders = builders(&[Kill(7), NewLeader, Restart(SPARE)], 1, seed);
        assert_eq!(builders, [vec![SPARE], vec![], vec![SPARE]]);
    }
}

#[test]
fn a_spare_takes_the_seat_of_a_machine_that_falls_silent() {
    assert_eq!(builders(&[PowerLoss(12)], 1, 2), [[SPARE]]);
}

#[test]
fn a_spare_takes_a_lost_seat_in_one_of_several_groups_and_keeps_it_under_a_new_leader() {
    assert_eq!(builders(&[Kill(7), NewLeader], 2, 5), [vec![SPARE], vec![]]);
}

#[test]
fn a_spare_prepares_the_seat_of_a_silent_node_and_has_it_ready_if_that_is_lost_later() {
    assert_eq!(builders(&[Pause(9), Kill(9)], 1, 6), [vec![SPARE], vec![]]);
}

#[test]
fn a_spare_builds_a_seat_once_whether_or_not_it_has_finished_preparing_it() {
    [300, 700, 1100].into_par_iter().for_each(|millis| {
        assert_eq!(builders(&[PauseThenKill(9, Duration::from_millis(millis))], 1, 4), [[SPARE]]);
    });
}

#[test]
fn with_no_spare_left_the_others_lay_the_snapshot_out_anew() {
    let builders = builders(&[Kill(7), Kill(20)], 1, 3);
    assert_eq!(Vec::from_iter(builders.iter().map(Vec::len)), [1, 30]);
}

#[test]
fn every_promise_holds_through_storms_on_clusters_with_a_spare() {
    (0..12).into_par_iter().for_each(|seed| {
        spare_storm(seed).unwrap_or_else(|error| panic!("seed {seed} --spares: {error:#}"));
    });
}
