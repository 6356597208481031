//! What outlasts a restore into an empty store, and a second coordinator of an embedded catalogue.

use super::history::restored;
use super::*;

#[test]
fn a_restore_honours_no_token_that_was_revoked_after_its_voters_had_left() {
    for machines in 3..6 {
        let mut rig = Rig::new(machines, None);
        rig.issue_token("eve", "hers");
        let backup = rig.catalogue.clone();
        for node in 1..machines {
            rig.kill(node);
            rig.wait(60);
        }
        rig.issue_token("eve", "replacement");
        assert_eq!(rig.cluster.history().acknowledged(), rig.cluster.tables.root.latest_stamp());

        rig.cut_power(restored(backup, 50), 51, config());
        for _ in 0..2 {
            rig.rejoin(1..machines);
            rig.wait(60);
            assert!(rig.cluster.check(Access::Read).unwrap_err().message.contains("start 1 more"));
            rig.cut_power(rig.catalogue.clone(), rig.term + 1, config());
        }
        rig.rejoin(0..machines);
        assert!(
            rig.cluster.check(Access::Read).is_ok() && rig.cluster.tables.tokens.user_with("hers").is_none()
        );
    }
}

#[test]
fn nodes_that_were_given_up_since_the_backup_stand_in_for_none_that_a_restore_awaits() {
    let mut rig = Rig::new(5, None);
    rig.issue_token("eve", "hers");
    let backup = rig.catalogue.clone();
    for node in 1..5 {
        rig.kill(node);
        rig.wait(60);
        if node == 1 {
            rig.act(|cluster| cluster.give_up_nodes(&["n1".into()])).unwrap();
        }
    }
    rig.issue_token("eve", "replacement");
    rig.cut_power(restored(backup, 50), 51, config());
    rig.rejoin(1..5);
    rig.wait(60);
    assert!(rig.cluster.check(Access::Read).unwrap_err().message.contains("start 1 more"));
}

#[test]
fn nor_does_one_that_was_drained_while_it_was_down() {
    let mut rig = Rig::new(5, None);
    rig.issue_token("eve", "hers");
    let backup = rig.catalogue.clone();
    rig.kill(4);
    rig.wait(60);
    rig.drain(4).unwrap();
    lose_all_but_the_last(&mut rig, 4);
    rig.cut_power(restored(backup, 50), 51, config());
    rig.rejoin(0..3);
    rig.rejoin(4..5);
    rig.wait(60);
    assert!(rig.cluster.check(Access::Read).unwrap_err().message.contains("start 1 more"));
}

#[test]
fn one_that_the_backup_has_given_up_is_awaited_since_it_may_have_returned() {
    let mut rig = Rig::new(5, None);
    rig.issue_token("eve", "hers");
    rig.kill(4);
    rig.wait(60);
    rig.act(|cluster| cluster.give_up_nodes(&["n4".into()])).unwrap();
    let backup = rig.catalogue.clone();
    rig.rejoin(4..5);
    lose_all_but_the_last(&mut rig, 5);
    rig.cut_power(restored(backup, 50), 51, config());
    rig.rejoin(0..4);
    rig.wait(60);
    assert!(rig.cluster.check(Access::Read).unwrap_err().message.contains("start 1 more"));
}

#[test]
fn a_node_that_has_been_drained_and_emptied_since_stands_in_for_none() {
    let mut rig = Rig::new(5, None);
    rig.issue_token("eve", "hers");
    let backup = rig.catalogue.clone();
    rig.act(|cluster| cluster.drain("n4")).unwrap();
    lose_all_but_the_last(&mut rig, 4);
    rig.cut_power(restored(backup, 50), 51, config());
    rig.rejoin(0..3);
    rig.start_with_empty_disk(4);
    rig.wait(60);
    // It has been welcomed, and knows the cluster's id when it calls again.
    rig.rejoin(4..5);
    rig.wait(60);
    assert!(rig.cluster.check(Access::Read).unwrap_err().message.contains("start 1 more"));
}

#[test]
fn a_backup_with_grants_and_no_token_awaits_them_too() {
    let mut rig = Rig::new(4, None);
    rig.grant("*", "eve", &[]);
    let backup = rig.catalogue.clone();
    lose_all_but_the_last(&mut rig, 4);
    rig.cut_power(restored(backup, 50), 51, config());
    rig.rejoin(0..3);
    rig.wait(60);
    assert!(rig.cluster.check(Access::Read).unwrap_err().message.contains("start 1 more"));
}

/// Leaves the last of so many `nodes` as the only witness of what follows.
fn lose_all_but_the_last(rig: &mut Rig, nodes: usize) {
    rig.wait(60);
    for node in 0..nodes - 1 {
        rig.kill(node);
        rig.wait(60);
    }
}

#[test]
fn a_restore_that_an_earlier_release_has_led_on_replaces_no_newer_backup() {
    let mut rig = Rig::new(2, None);
    let old = rig.catalogue.clone();
    rig.submit(vec![lone(0, "a")]);
    let newer = rig.catalogue.clone();
    rig.cut_power(restored(old, 50), 51, config());
    rig.rejoin(0..2);
    rig.wait(5);
    rig.submit(vec![lone(0, "b")]);
    let mut root = rig.root();
    root["history"].as_object_mut().unwrap().remove("skipped").unwrap();
    rig.catalogue.insert(format!("cluster/{}", root["cluster"]), root.to_string().into()).unwrap();
    let mut its_backup = rig.catalogue.clone();
    rig.hand_over();
    assert!(crate::has_forgotten(&rig.catalogue, &newer));

    crate::prepare_restore(&mut its_backup, &Contents::new());
    rig.cut_power(restored(its_backup, 60), 61, config());
    assert!(crate::has_forgotten(&rig.catalogue, &newer));
}

#[test]
fn a_restore_waits_for_a_dead_machine_only_if_it_has_tokens_and_lacks_the_last_voters() {
    for (has_token, voters_change, is_store_empty, goes_on) in [
        (false, true, true, true),
        (true, false, true, true),
        (true, true, false, true),
        (true, true, true, false),
    ] {
        let mut rig = Rig::new(5, None);
        if has_token {
            rig.issue_token("eve", "hers");
        }
        let mut backup = rig.catalogue.clone();
        if voters_change {
            rig.kill(4);
        }
        rig.wait(60);
        if !is_store_empty {
            crate::prepare_restore(&mut backup, &rig.catalogue);
        }
        rig.cut_power(restored(backup, 50), 51, config());
        rig.rejoin(0..4);
        rig.wait(60);
        assert_eq!(rig.cluster.check(Access::Write).is_ok(), goes_on);
        rig.act(Cluster::accept_loss).unwrap();
        assert!(rig.cluster.check(Access::Write).is_ok());
    }
}

#[test]
fn a_restore_into_an_empty_store_brings_back_no_drained_node_and_keeps_out_no_heir_of_its_name() {
    let mut rig = Rig::new(4, None);
    let backup = rig.catalogue.clone();
    rig.act(|cluster| cluster.drain("n3")).unwrap();
    rig.wait(60);
    let drained_at = rig.stamps[3];
    rig.start_with_empty_disk(3);
    rig.wait(5);
    let heir = rig.hello(3);

    rig.cut_power(restored(backup, 50), 51, config());
    rig.rejoin(0..3);
    rig.stamps[3] = drained_at;
    for _ in 0..2 {
        rig.greet(3, NodeHello { drained_at, ..rig.hello(3) });
        rig.wait(60);
        assert_eq!(rig.cluster.status().drained, ["n3"]);
        rig.act(|cluster| cluster.drain("n3")).unwrap();
    }
    rig.greet(3, heir);
    rig.wait(60);
    assert_eq!(rig.cluster.status().voters.len(), 4);
}

/// The last node has been drained while it was down, and a backup from before that has been restored into an empty store.
fn restored_after_a_dead_nodes_drain() -> Rig {
    let mut rig = Rig::new(4, None);
    let backup = rig.catalogue.clone();
    rig.kill(3);
    rig.wait(60);
    rig.act(|cluster| cluster.drain("n3")).unwrap();
    rig.wait(60);
    assert_eq!(rig.cluster.status().drained, ["n3"]);
    rig.cut_power(restored(backup, 50), 51, config());
    rig
}

#[test]
fn nor_one_that_has_been_down_since_before_its_drain() {
    for order in [[0, 1, 2, 3], [3, 0, 1, 2]] {
        let mut rig = restored_after_a_dead_nodes_drain();
        order.into_iter().for_each(|node| rig.rejoin(node..node + 1));
        rig.wait(60);
        assert_eq!(rig.cluster.status().drained, ["n3"], "it has joined again");
    }
}

#[test]
fn even_if_it_calls_only_a_later_leader_but_its_emptied_folder_stays() {
    for is_emptied in [false, true] {
        let mut rig = restored_after_a_dead_nodes_drain();
        rig.rejoin(0..3);
        rig.wait(60);
        rig.change_leader();
        rig.rejoin(0..3);
        if is_emptied {
            rig.start_with_empty_disk(3)
        } else {
            rig.rejoin(3..4)
        }
        rig.wait(60);
        rig.hand_over();
        rig.wait(60);
        assert_eq!(rig.cluster.status().nodes.len(), 3 + usize::from(is_emptied));
    }
}

#[test]
fn a_drain_that_the_restored_catalogue_knows_of_costs_no_other_node_that_was_down() {
    for can_read_the_store in [false, true] {
        let mut rig = Rig::new(5, None);
        let mut backup = rig.catalogue.clone();
        rig.kill(4);
        rig.wait(60);
        rig.act(|cluster| cluster.drain("n3")).unwrap();
        rig.wait(60);
        match can_read_the_store {
            true => crate::prepare_restore(&mut backup, &rig.catalogue),
            false => backup = rig.catalogue.clone(),
        }
        rig.cut_power(restored(backup, 50), 51, config());
        rig.rejoin(0..5);
        rig.wait(60);
        assert_eq!(rig.cluster.status().drained, ["n3"]);
    }
}

#[test]
fn a_node_that_was_drained_before_a_restore_is_released_only_once_it_has_called() {
    let mut rig = Rig::new(4, None);
    rig.act(|cluster| cluster.drain("n3")).unwrap();
    rig.wait(60);
    rig.cut_power(restored(rig.catalogue.clone(), 50), 51, config());
    rig.rejoin(0..3);
    rig.wait(60);
    assert_eq!(rig.act(|cluster| cluster.drain("n3")).unwrap_err().kind, api::ErrorKind::Refused);
    rig.rejoin(3..4);
    rig.act(|cluster| cluster.drain("n3")).unwrap();
}

#[test]
fn a_restore_honours_no_token_of_a_release_that_recorded_no_revocation() {
    let mut rig = Rig::new(3, None);
    rig.issue_token("eve", "hers");
    rig.issue_token("bob", "his");
    let mut root = rig.root();
    root["history"].as_object_mut().unwrap().remove("revocation").unwrap();
    rig.catalogue.insert(format!("cluster/{}", root["cluster"]), root.to_string().into()).unwrap();
    let backup = rig.catalogue.clone();
    rig.catalogue.remove("token/eve").unwrap();
    rig.hand_over();
    rig.wait(5);
    assert!(rig.cluster.tables.tokens.has_user("bob"));

    rig.cut_power(restored(backup, 50), 51, config());
    rig.rejoin(0..3);
    assert!(!rig.cluster.tables.tokens.has_user("eve"));
}

impl Rig {
    /// A coordinator with this lock leads a `catalogue`, under the usual machine's name and path, and so many `nodes` call it.
    fn lead_with_lock(&mut self, lock: &str, catalogue: Contents, nodes: usize) {
        self.sessions.fill(SessionId(0));
        self.lead_on(catalogue, self.term + 1, Config { lock: Some(lock.into()), ..config() });
        self.act(|cluster| cluster.note_store(false));
        self.rejoin(0..nodes);
    }
}

#[test]
fn half_with_a_lease_vouches_for_a_restart_but_not_for_a_clone_however_often_that_restarts() {
    for (locks, goes_on) in [(&["original"][..], true), (&["clone"], false), (&["clone", "clone"], false)] {
        let mut rig = Rig::new(2, None);
        rig.lead_with_lock("original", rig.catalogue.clone(), 2);
        rig.wait(60);
        locks.iter().for_each(|lock| rig.lead_with_lock(lock, rig.catalogue.clone(), 1));
        rig.wait(60);
        assert_eq!(rig.cluster.check(Access::Read).is_ok(), goes_on, "{locks:?}");
    }
}

#[test]
fn nor_for_the_original_once_they_have_followed_a_clone() {
    let mut rig = Rig::new(2, None);
    rig.lead_with_lock("original", rig.catalogue.clone(), 2);
    rig.wait(60);
    let original = rig.catalogue.clone();
    rig.lead_with_lock("clone", original.clone(), 2);
    rig.wait(60);
    assert!(rig.cluster.check(Access::Write).is_ok());
    rig.lead_with_lock("original", original, 1);
    rig.wait(60);
    assert!(rig.cluster.check(Access::Read).is_err());
}

#[test]
fn word_of_a_successor_holds_up_reads_only_if_most_voters_are_gone() {
    for is_sound in [false, true] {
        let mut rig = Rig::new(3, None);
        let cluster = rig.cluster.tables.root.cluster();
        for (node, waits) in [(0, false), (1, true)] {
            rig.kill(node);
            rig.act(|leader| leader.hello(SessionId(99), Hello::Successor(cluster, is_sound)));
            let history = rig.cluster.history();
            assert_eq!(history.stamp_of_lost_touch() > history.acknowledged(), waits);
            assert_eq!(history.check_in_touch(rig.now).is_err(), waits);
            assert_eq!(history.check_not_replaced().is_err(), waits && is_sound);
        }
        rig.start(1);
        assert!(rig.cluster.history().check_not_replaced().is_ok());
    }
}

#[test]
fn a_leader_that_has_been_paused_is_out_of_touch_before_its_next_event() {
    let mut rig = Rig::new(3, None);
    rig.wait(60);
    assert!(rig.cluster.history().check_in_touch(rig.now).is_ok());
    assert!(rig.cluster.history().check_in_touch(rig.now + Duration::from_secs(10)).is_err());
}
