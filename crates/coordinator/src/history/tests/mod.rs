mod model;

use std::cmp::Ordering::{Equal, Greater, Less};

use self::model::{Store, World};
use super::*;

#[test]
fn no_confirmed_write_is_forgotten_whatever_the_store_the_leaders_the_links_and_one_disk_do() {
    check_model(Store::Shared);
}

#[test]
fn no_confirmed_write_is_forgotten_when_the_embedded_store_goes_back_with_its_machine() {
    check_model(Store::Embedded);
}

#[test]
fn no_confirmed_write_is_forgotten_when_an_old_keeper_gives_the_embedded_store_back() {
    check_model(Store::Recovering);
}

#[test]
fn no_restore_brings_a_token_back_or_gives_an_id_out_again() {
    for store in [Store::Shared, Store::Embedded] {
        let restores = explore(store, 1500, World::step_with_restores);
        assert!(restores > 1000);
    }
}

fn check_model(store: Store) {
    explore(store, 6000, World::step);
}

/// Returns how many backups were restored.
fn explore(store: Store, seeds: u64, step: fn(&mut World)) -> u64 {
    let mut restores = 0;
    let seeds = std::env::var("SEEDS").map_or(seeds, |seeds| seeds.parse().expect("SEEDS is a number"));
    let mut writes = 0;
    let mut despite_absences = 0;
    for seed in 0..seeds {
        let run = || {
            let mut world = World::new(seed, store);
            (0..80).for_each(|_| step(&mut world));
            world
        };
        let world = std::panic::catch_unwind(run).unwrap_or_else(|_| panic!("seed {seed}"));
        restores += world.operator.map_or(0, |operator| operator.restores);
        writes += world.confirmed.len() as u64;
        despite_absences += world.answers_despite_absences as u64;
    }
    println!("{writes} writes were confirmed, and {despite_absences} answers given while a node was away");
    assert!(writes > 2 * seeds && despite_absences > seeds, "a leader that only waits would pass too");
    restores
}

/// Each word is a node: its rack, its machine and a digit. The rack `-` is none.
fn voters(nodes: &str) -> Voters {
    let voter = |node: &str| Voter {
        node: node.into(),
        machine: node[..2].into(),
        rack: Some(node[..1].to_owned()).filter(|rack| rack != "-"),
    };
    Voters::new(nodes.split(' ').map(voter))
}

#[test]
fn a_machine_has_one_vote_however_many_nodes_it_runs() {
    let set = voters("-a0 -a1 -a2 -a3 -a4 -a5 -a6 -b0");
    assert_eq!(set.share_of(|node| node.starts_with("-a")), Equal);
    assert_eq!(set.share_of(|node| node == "-a0" || node == "-b0"), Greater);
}

#[test]
fn no_rack_has_a_majority_and_either_of_two_has_half() {
    let two = voters("xa0 xb0 xc0 xd0 xe0 yf0 yg0");
    assert_eq!(two.share_of(|node| node.starts_with('x')), Equal);
    let three = voters("xa0 xb0 xc0 xd0 xe0 yf0 zg0");
    assert_eq!(three.share_of(|node| node.starts_with('x')), Equal);
    assert_eq!(three.share_of(|node| node.starts_with('y')), Less);
    assert_eq!(voters("xa0 xb0 xc0").share_of(|node| node != "xa0"), Greater);
}

#[test]
fn voters_have_slack_if_a_majority_would_outlast_one_more_rack_or_machine() {
    let has_slack_without_the_first = |nodes: &str| voters(nodes).has_slack(|node| node != &nodes[..3]);
    assert!(has_slack_without_the_first("-a0 -b0 -c0 -d0 -e0"));
    assert!(has_slack_without_the_first("xa0 xb0 xc0 xd0 xe0"));
    assert!(has_slack_without_the_first("xa0 xb0 xc0 yd0 ye0 yf0 zg0 zh0 zi0"));
    assert!(!has_slack_without_the_first("-a0 -b0 -c0 -d0"));
    assert!(!has_slack_without_the_first("xa0 xb0 xc0 xd0 ye0 yf0 yg0 yh0"));
}

#[test]
fn a_new_leader_needs_a_majority_and_one_more_after_a_power_cut_or_half_with_a_lease() {
    let fewest = |machines: u8, testimony| {
        let nodes = Vec::from_iter((0..machines).map(|machine| format!("-{}0", char::from(b'a' + machine))));
        let set = voters(&nodes.join(" "));
        let heard = |count| nodes[..count].iter().map(|node: &String| (node.clone(), testimony)).collect();
        (0..=nodes.len()).find(|&count| set.rule_out_a_loss(&heard(count), |_| true))
    };
    let sizes = [1, 2, 3, 4, 5, 8];
    assert_eq!(sizes.map(|size| fewest(size, Testimony::Leased)), [1, 1, 2, 2, 3, 4].map(Some));
    assert_eq!(sizes.map(|size| fewest(size, Testimony::Current)), [1, 2, 2, 3, 3, 5].map(Some));
    assert_eq!(sizes.map(|size| fewest(size, Testimony::Restarted)), [1, 2, 3, 4, 4, 6].map(Some));
    assert_eq!(sizes.map(|size| fewest(size, Testimony::Blank)), [None; 6]);
}

fn listed(nodes: &str) -> Vec<Voter> {
    voters(nodes).iter().cloned().collect()
}

#[test]
fn half_that_has_ended_a_step_acknowledges_nothing_until_that_is_committed() {
    let lease = Duration::from_secs(16);
    let mut quorum = Quorum::new(
        VotersRecord { sets: vec![listed("-a0 -b0"), listed("-a0")], ..Default::default() },
        Some(RunId(1)),
    );
    quorum.hear("-a0", RunId(1), Duration::ZERO);
    assert!(!quorum.try_to_end_step(lease / 2, lease) && quorum.try_to_end_step(lease, lease));
    quorum.note_listed(RunId(3));
    quorum.hear("-a0", RunId(2), lease);
    assert_eq!(quorum.acknowledged(), None);
    quorum.hear("-a0", RunId(3), lease);
    assert_eq!(quorum.acknowledged(), Some(RunId(3)));
}

#[test]
fn a_leader_replaces_a_set_that_it_has_proposed_but_not_one_that_it_has_inherited() {
    let mut quorum = Quorum::new(
        VotersRecord { sets: vec![listed("-a0 -b0"), listed("-b0 -c0")], ..Default::default() },
        None,
    );
    quorum.begin_step(voters("-b0 -d0"));
    quorum.begin_step(voters("-b0"));
    assert_eq!(quorum.record().sets, ["-a0 -b0", "-b0 -c0", "-b0"].map(listed));
}
