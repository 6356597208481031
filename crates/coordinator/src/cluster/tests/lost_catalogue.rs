//! What the nodes' word does to a catalogue that is blank, old or restored.

use std::collections::BTreeSet;

use phantom_protocol::{ClusterId, Milestones};

use super::history::restored;
use super::*;

const IN_2027: u64 = 1_800_000_000_000;

impl Rig {
    /// Every process restarts, the coordinator on this catalogue.
    pub(super) fn cut_power(&mut self, catalogue: Contents, term: u64, config: Config) {
        self.sessions.fill(SessionId(0));
        self.leases.clear();
        self.lead_on(catalogue, term, config);
    }

    fn call_from_cluster_of(&mut self, node: usize, first_use: u64) {
        let milestones = Milestones { first_use: Some(first_use), ..Milestones::default() };
        let stamp = Some(RunId(9));
        self.greet(node, NodeHello { cluster: Some(ClusterId(77)), stamp, milestones, ..self.hello(node) });
    }

    pub(super) fn issue_token(&mut self, user: &str, hash: &str) {
        self.act(|cluster| {
            cluster.put_token(api::Token { user: user.into(), hash: hash.into() });
            cluster.stamp();
        });
    }
}

/// A blank catalogue, which so many of five machines have joined with empty disks.
fn begun_anew(machines: usize) -> Rig {
    let mut rig = Rig::new(5, None);
    rig.cut_power(Contents::new(), 1, Config { seed: 2, started_at: IN_2027, ..config() });
    (0..machines).for_each(|node| rig.start_with_empty_disk(node));
    rig.wait(10);
    rig
}

#[test]
fn one_new_node_is_a_new_cluster_until_one_of_an_older_cluster_calls() {
    for restarts in [false, true] {
        let mut rig = begun_anew(1);
        if restarts {
            rig.change_leader();
            rig.rejoin(0..1);
            rig.wait(10);
        }
        assert!(rig.cluster.check(Access::Write).is_ok() && rig.cluster.status().waiting.is_none());
        for _ in 0..4 {
            rig.call_from_cluster_of(4, Milestones::LONG_AGO);
            assert!(rig.cluster.check(Access::Read).is_err());
            rig.wait(2);
        }
        assert!(rig.cluster.history().is_adopted());
    }
}

#[test]
fn a_node_that_was_lost_with_the_catalogue_makes_no_cluster_before_running_nodes_can_have_called() {
    let mut rig = Rig::new(3, None);
    rig.cut_power(Contents::new(), 1, Config { seed: 2, ..config() });
    rig.start_with_empty_disk(0);
    for _ in 0..2 {
        for _ in 0..config().failure_timeout.as_secs() {
            rig.wait(1);
            assert!(rig.cluster.check(Access::Read).is_err());
        }
        rig.change_leader();
        rig.rejoin(0..1);
    }
}

#[test]
fn nor_does_a_whole_rack() {
    for (address, seconds) in [("127.0.0.1:1", 0), ("head:1", config().failure_timeout.as_secs() as u32)] {
        for survivor_calls in [false, true] {
            let mut rig = Rig::new(5, None);
            let founding_wait = crate::founding_wait(&address.into(), config().failure_timeout);
            rig.cut_power(Contents::new(), 1, Config { seed: 2, founding_wait, ..config() });
            (0..3).for_each(|node| rig.start_with_empty_disk(node));
            rig.wait(seconds);
            assert!(!rig.cluster.is_assembled() && rig.cluster.check(Access::Read).is_err());
            if survivor_calls {
                rig.leases.insert(4, Duration::ZERO);
                rig.call_from_cluster_of(4, Milestones::LONG_AGO);
            }
            rig.wait(2);
            assert!(rig.cluster.is_assembled());
            assert_eq!(rig.cluster.check(Access::Write).is_err(), survivor_calls);
        }
    }
}

#[test]
fn one_machine_that_has_outlived_its_leader_is_no_stray_to_an_unused_catalogue() {
    for has_restarted in [false, true] {
        let mut rig = begun_anew(2);
        rig.leases.extend((!has_restarted).then_some((4, Duration::ZERO)));
        rig.call_from_cluster_of(4, Milestones::LONG_AGO);
        assert_eq!(rig.cluster.check(Access::Read).is_ok(), has_restarted);
    }
}

/// A blank catalogue that other hosts can reach, which two of four machines have joined with empty disks an hour ago.
fn begun_anew_across_hosts(racks: &[usize]) -> Rig {
    let mut rig = Rig::new(4, None);
    rig.racks = racks.into();
    let config = Config { seed: 2, started_at: IN_2027, is_beyond_loopback: true, ..config() };
    rig.cut_power(Contents::new(), 1, config);
    rig.ready.clear();
    (0..2).for_each(|node| rig.start_with_empty_disk(node));
    rig.wait(3600);
    rig
}

fn adopts_the_catalogue_of(rig: &mut Rig, node: usize) -> bool {
    for _ in 0..4 {
        rig.call_from_cluster_of(node, Milestones::LONG_AGO);
        rig.wait(2);
    }
    rig.cluster.history().is_adopted()
}

#[test]
fn blank_machines_wait_for_the_others_however_late_they_boot_and_whatever_racks_they_name() {
    for racks in [&[][..], &[0, 0, 1, 1], &[0, 1, 0, 1]] {
        let mut rig = begun_anew_across_hosts(racks);
        assert!(rig.cluster.check(Access::Read).unwrap_err().message.contains("`phantom catalogue init`"));
        assert!(rig.act(Cluster::accept_loss).is_err() && rig.ready.is_empty());
        assert!(adopts_the_catalogue_of(&mut rig, 2));
    }
}

#[test]
fn the_wait_for_the_operator_is_told_at_once_and_ends_once_running_nodes_can_have_called() {
    let mut rig = Rig::new(2, None);
    let founding_wait = Duration::from_secs(9);
    rig.cut_power(
        Contents::new(),
        1,
        Config { seed: 2, is_beyond_loopback: true, founding_wait, ..config() },
    );
    rig.ready.clear();
    for node in 0..2 {
        assert!(rig.cluster.is_assembled() && rig.cluster.status().waiting.unwrap() == api::AWAITS_INIT);
        rig.start_with_empty_disk(node);
    }
    assert!(rig.act(Cluster::init_catalogue).unwrap_err().kind.is_passing());
    rig.wait(10);
    rig.act(Cluster::init_catalogue).unwrap();
    rig.wait(1);
    assert!(rig.cluster.check(Access::Write).is_ok() && rig.ready == [0, 1]);
}

#[test]
fn a_command_that_is_refused_is_no_first_use() {
    let mut rig = begun_anew(1);
    let command = api::Command { caller: String::new(), key: "key".into(), timing: None };
    let ticket = crate::tables::Ticket::new(&command, crate::tables::Subject::Removal, &());
    let stamp = rig.stamps[0];
    assert!(rig.act(|cluster| cluster.once(Some(&ticket), |it| it.remove_graph("monday", None))).is_err());
    assert!(rig.stamps[0] > stamp && adopts_the_catalogue_of(&mut rig, 4));
}

#[test]
fn a_survivor_that_has_rebooted_is_a_stray_only_once_the_operator_has_called_the_cluster_new() {
    for is_new in [false, true] {
        let mut rig = begun_anew_across_hosts(&[]);
        if is_new {
            rig.act(Cluster::init_catalogue).unwrap();
        }
        assert_eq!(adopts_the_catalogue_of(&mut rig, 2), !is_new);
        assert_eq!(rig.act(Cluster::init_catalogue).is_ok(), is_new);
    }
}

#[test]
fn half_with_a_lease_cannot_vouch_for_an_embedded_catalogue_that_they_have_given_back() {
    for was_given_back in [false, true] {
        let mut rig = Rig::new(2, None);
        rig.wait(3);
        if was_given_back && let Some(Change::Put(name, value)) = rig.cluster.history().mark_as_recovering() {
            rig.catalogue.insert(name, value);
        }
        rig.sessions.fill(SessionId(0));
        rig.change_leader();
        rig.rejoin(0..1);
        rig.wait(60);
        assert_eq!(rig.cluster.check(Access::Read).is_err(), was_given_back);
    }
}

#[test]
fn a_catalogue_that_has_confirmed_nothing_may_be_replaced_and_its_nodes_join_another() {
    let old = Rig::new(5, None).catalogue;
    let mut rig = begun_anew(2);
    assert!(!crate::is_of_another_cluster(&old, &rig.catalogue));
    let hello = rig.hello(0);
    assert!(hello.stamp.is_some());
    rig.cut_power(old, 2, config());
    rig.greet(0, hello);
    assert!(rig.cluster.check_history().is_ok() && rig.cluster.members.roster().up().count() == 1);
}

#[test]
fn a_catalogue_that_has_confirmed_nothing_gives_way_once_another_clusters_nodes_keep_calling() {
    let mut rig = begun_anew(3);
    for seconds in [0, 2, 4, 6] {
        (3..5).for_each(|node| rig.call_from_cluster_of(node, Milestones::LONG_AGO));
        assert!(rig.cluster.check(Access::Read).is_err());
        assert_eq!(rig.cluster.history().is_adopted(), seconds == 6);
        rig.wait(2);
    }
}

#[test]
fn a_cluster_with_data_stops_for_two_machines_of_an_older_one_and_for_no_others() {
    for (machines, first_use, stops) in
        [(3..5, IN_2027 - 1, true), (3..4, IN_2027 - 1, false), (3..5, 2 * IN_2027, false)]
    {
        let mut rig = begun_anew(3);
        rig.load("first");
        for _ in 0..5 {
            machines.clone().for_each(|node| rig.call_from_cluster_of(node, first_use));
            rig.wait(2);
        }
        assert_eq!(
            [rig.cluster.check(Access::Read).is_err(), rig.cluster.status().waiting.is_some()],
            [stops; 2]
        );
        assert!(!rig.cluster.history().is_adopted());
    }
}

#[test]
fn nor_does_it_stop_for_a_younger_one_that_outnumbers_it() {
    let mut rig = begun_anew(2);
    rig.load("first");
    for _ in 0..5 {
        (2..5).for_each(|node| rig.call_from_cluster_of(node, 2 * IN_2027));
        rig.wait(2);
        assert!(rig.cluster.check(Access::Write).is_ok() && !rig.cluster.history().is_adopted());
    }
}

#[test]
fn no_saved_catalogue_has_the_name_of_one_with_other_writes() {
    let mut rig = Rig::new(2, None);
    let mut names = BTreeSet::from([crate::name_of_state(&rig.catalogue).unwrap()]);
    rig.submit(vec![lone(0, "a")]);
    assert!(names.insert(crate::name_of_state(&rig.catalogue).unwrap()));
    let mut rig = begun_anew(2);
    assert_eq!(crate::name_of_state(&rig.catalogue), None);
    rig.load("g");
    assert!(names.insert(crate::name_of_state(&rig.catalogue).unwrap()));
}

#[test]
fn a_root_from_before_the_first_use_was_noted_counts_as_used() {
    let mut rig = Rig::new(2, None);
    let mut root = rig.root();
    root.as_object_mut().unwrap().remove("first_use").unwrap();
    rig.catalogue.insert(format!("cluster/{}", root["cluster"]), root.to_string().into()).unwrap();
    assert!(crate::is_of_another_cluster(&begun_anew(2).catalogue, &rig.catalogue));
}

#[test]
fn a_restore_that_the_store_forgets_is_noticed_although_the_flag_was_left() {
    let mut rig = Rig::new(3, None);
    let old = rig.catalogue.clone();
    rig.submit(vec![lone(0, "a")]);
    rig.finish();
    let disks = rig.disks.clone();
    let with_flag = |seed| Config { abandoned_term: 50, seed, ..config() };
    rig.cut_power(restored(rig.catalogue.clone(), 50), 51, with_flag(1));
    rig.rejoin(0..3);
    rig.cut_power(old, 51, with_flag(1 << 20));
    rig.cluster.note_store(true);
    rig.rejoin(0..3);
    rig.wait(30);
    assert!(rig.cluster.check_history().is_err() && rig.disks == disks);
    assert!(rig.cluster.history().abandonment(&rig.cluster.tables.root).is_none());
}

#[test]
fn a_restore_by_a_slow_clock_gives_out_no_id_again() {
    let mut rig = Rig::new(3, None);
    rig.act(|cluster| cluster.tables.root.draw_ids(1_000_000, &mut cluster.cx));
    let backup = rig.catalogue.clone();
    rig.submit(vec![lone(0, "a")]);
    let forgotten = rig.cluster.job_statuses().remove(0);
    rig.cut_power(restored(backup, 2), 3, config());
    rig.rejoin(0..3);
    rig.submit(vec![lone(1, "a")]);
    let next = rig.cluster.job_statuses().remove(0);
    assert!(next.id > forgotten.id && next.batch > forgotten.batch);
}

#[test]
fn a_later_revocation_hides_none_that_a_restore_has_lost() {
    let mut rig = Rig::new(2, None);
    rig.issue_token("eve", "hers");
    rig.issue_token("bob", "first");
    let backup = rig.catalogue.clone();
    rig.kill(1);
    rig.issue_token("eve", "replacement");
    rig.cut_power(restored(backup, 50), 51, config());
    rig.rejoin(1..2);
    rig.wait(10);
    rig.act(Cluster::accept_loss).unwrap();
    rig.issue_token("bob", "second");
    rig.rejoin(0..1);
    assert_eq!(rig.cluster.tables.tokens.user_with("hers"), None);

    rig.issue_token("bob", "third");
    rig.change_leader();
    rig.rejoin(0..2);
    assert!(rig.cluster.tables.tokens.user_with("third").is_some());
}

#[test]
fn a_power_cut_may_kill_one_machine_unless_the_rest_could_hide_a_forgotten_write() {
    let goes_on = |machines: usize, host: &str, is_shared: bool| {
        let mut rig = Rig::new(machines, None);
        for survivors in [machines, machines - 1] {
            let process = Process { machine: host.into(), ..config().process };
            rig.cut_power(rig.catalogue.clone(), rig.term + 1, Config { process, ..config() });
            rig.cluster.note_store(is_shared);
            rig.rejoin(0..survivors);
            rig.wait(30);
        }
        let goes_on = rig.cluster.check(Access::Write).is_ok();
        let advice = format!(
            "start more of n{}; if they are gone for good, see `phantom catalogue accept-loss",
            machines - 1
        );
        assert!(goes_on || rig.cluster.status().waiting.unwrap().contains(&advice));
        goes_on
    };
    assert_eq!([2, 3, 4, 5].map(|machines| goes_on(machines, "apart", true)), [false, false, true, true]);
    assert_eq!([2, 3, 4, 5].map(|machines| goes_on(machines, "m0", false)), [false, false, true, true]);
    assert_eq!([2, 3, 4, 5].map(|machines| goes_on(machines, "apart", false)), [false, true, true, true]);
}

#[test]
fn giving_up_most_machines_lets_writes_go_on_without_them() {
    let mut rig = Rig::new(5, None);
    (1..5).for_each(|node| rig.kill(node));
    rig.wait(30);
    for (names, goes_on) in [(vec!["n1".to_owned()], false), (Vec::new(), true)] {
        rig.act(|cluster| cluster.stop_awaiting(&names)).unwrap();
        assert_eq!(rig.cluster.check(Access::Write).is_ok(), goes_on);
    }
}

#[test]
fn half_with_a_lease_cannot_vouch_for_an_embedded_catalogue_that_was_last_led_elsewhere() {
    for (machine, dir, goes_on) in [("m1", "/a", true), ("m0", "/a", false), ("m1", "/copy", false)] {
        let mut rig = Rig::new(2, None);
        for (machine, dir, nodes) in [("m1", "/a", 2), (machine, dir, 1)] {
            let process = Process { machine: machine.into(), dir: dir.into(), ..config().process };
            rig.sessions.fill(SessionId(0));
            rig.lead_on(rig.catalogue.clone(), rig.term + 1, Config { process, ..config() });
            rig.act(|cluster| cluster.note_store(false));
            rig.rejoin(0..nodes);
            rig.wait(60);
        }
        assert_eq!(rig.cluster.check(Access::Read).is_ok(), goes_on, "{machine} {dir}");
    }
}

#[test]
fn a_restore_over_a_store_that_can_be_read_forgets_no_drain() {
    let mut rig = Rig::new(4, None);
    let mut backup = rig.catalogue.clone();
    rig.act(|cluster| cluster.drain("n3")).unwrap();
    rig.wait(60);
    assert_eq!(rig.cluster.status().drained, ["n3"]);
    crate::prepare_restore(&mut backup, &rig.catalogue);
    rig.cut_power(restored(backup, 50), 51, config());
    rig.rejoin(0..4);
    assert_eq!(rig.cluster.status().drained, ["n3"]);
}

/// So a rule that made the leader wait in one case would stop the cluster in the other, where only one machine has failed.
#[test]
fn two_old_disks_and_a_dead_machine_look_as_if_nothing_had_been_written() {
    let greetings = [false, true].map(|writes| {
        let mut rig = Rig::new(5, None);
        let (catalogue, stamps, milestones) =
            (rig.catalogue.clone(), rig.stamps.clone(), rig.milestones.clone());
        rig.silent = 2..4;
        if writes {
            rig.issue_token("ann", "hers");
            assert!(rig.cluster.history().acknowledged() > stamps[0] && rig.stamps[2..4] == stamps[2..4]);
        }
        rig.stamps[..2].copy_from_slice(&stamps[..2]);
        rig.milestones = milestones;
        rig.silent = 0..0;
        rig.cut_power(catalogue, 9, config());
        rig.cluster.note_store(true);
        let greetings = format!("{:?}", Vec::from_iter((0..4).map(|node| rig.hello(node))));
        rig.rejoin(0..4);
        rig.wait(30);
        assert!(rig.cluster.check(Access::Write).is_ok() && !rig.cluster.tables.tokens.has_user("ann"));
        greetings
    });
    assert_eq!(greetings[0], greetings[1]);
}

#[test]
fn a_node_that_is_blank_beside_a_blank_catalogue_is_ready_only_if_no_older_one_calls() {
    for is_replacement in [false, true] {
        let mut rig = Rig::new(5, None);
        rig.cut_power(Contents::new(), 1, Config { seed: 2, started_at: IN_2027, ..config() });
        rig.ready.clear();
        rig.start_with_empty_disk(0);
        for _ in 0..15 {
            rig.wait(1);
            if is_replacement {
                rig.call_from_cluster_of(4, Milestones::LONG_AGO);
            }
        }
        assert_eq!(rig.ready.is_empty(), is_replacement);
    }
}

#[test]
fn a_blank_disk_completes_no_vote_for_the_catalogue_of_a_machine_that_it_may_have_gone_on_without() {
    for is_shared in [false, true] {
        let mut rig = Rig::new(2, None);
        let old = rig.catalogue.clone();
        rig.kill(1);
        rig.wait(60);
        rig.issue_token("ann", "hers");
        assert_eq!(rig.cluster.history().acknowledged(), rig.cluster.tables.root.latest_stamp());

        let process = Process { machine: "m0".into(), ..config().process };
        rig.cut_power(old, 9, Config { process, ..config() });
        rig.cluster.note_store(is_shared);
        rig.start_with_empty_disk(0);
        rig.rejoin(1..2);
        rig.wait(60);
        // It has been welcomed, and knows the cluster's id when it calls again.
        rig.rejoin(0..1);
        assert!(rig.cluster.check(Access::Read).unwrap_err().message.contains("n0 may have gone on alone"));
        let advice = rig.cluster.status().waiting.unwrap();
        assert!(
            advice.contains("start every other node") && advice.contains("`phantom catalogue accept-loss")
        );
        rig.act(Cluster::accept_loss).unwrap();
        assert!(rig.cluster.check(Access::Write).is_ok());
    }
}

#[test]
fn blank_disks_hold_up_no_embedded_catalogue_that_has_kept_its_own() {
    let mut rig = Rig::new(2, None);
    rig.cut_power(rig.catalogue.clone(), 2, config());
    rig.start_with_empty_disk(0);
    rig.rejoin(1..2);
    rig.wait(10);
    assert!(rig.cluster.check(Access::Write).is_ok());
}
