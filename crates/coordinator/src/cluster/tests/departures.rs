//! A node leaves only when nothing depends on it, and the cluster remembers how it left.

use super::*;

impl Rig {
    pub(super) fn drain(&mut self, node: usize) -> api::Result<()> {
        self.act(|cluster| cluster.drain(&format!("n{node}")))
    }
}

#[test]
fn no_node_leaves_while_it_votes_however_many_are_drained_at_once() {
    let mut rig = voters::shared(8, |_, _| {});
    rig.act(|cluster| cluster.remove_graph("g", None)).unwrap();
    (3..8).for_each(|node| rig.drain(node).unwrap());
    for _ in 0..50 {
        rig.tick_after(Duration::from_millis(100));
        let status = rig.cluster.status();
        assert!(status.voters.iter().all(|voter| status.nodes.iter().any(|node| node.process.id == *voter)));
    }
    assert_eq!(rig.cluster.status().drained.len(), 5);
    rig.cluster.check(Access::Write).unwrap();
}

#[test]
fn a_drained_node_joins_again_only_with_a_blank_folder() {
    let mut rig = Rig::new(4, None);
    rig.drain(3).unwrap();
    rig.wait(5);
    rig.hand_over();
    rig.wait(30);
    assert!(rig.disks[3].is_empty());
    assert_eq!((rig.cluster.status().nodes.len(), rig.cluster.status().drained), (3, vec!["n3".into()]));
    rig.drain(3).expect("a drain may be repeated");

    rig.stamps[3] = None;
    rig.start(3);
    rig.wait(5);
    assert!(!rig.disks[3].is_empty() && rig.cluster.status().drained.is_empty());
}

#[test]
fn a_node_that_is_given_up_during_its_drain_is_not_called_drained_until_its_copies_are_elsewhere() {
    let mut rig = Rig::new(6, None);
    let holders = rig.copies_on(0..6).pop_first().unwrap().1;
    let name = format!("n{}", holders[0]);
    rig.drain(holders[0]).unwrap();
    holders.iter().for_each(|&node| rig.kill(node));
    rig.wait(100);
    rig.act(|cluster| cluster.give_up_nodes(&[])).unwrap();
    assert!(rig.cluster.status().given_up.contains(&name) && rig.cluster.status().drained.is_empty());
    assert_eq!(rig.drain(holders[0]).unwrap_err().kind, api::ErrorKind::Refused);

    rig.start(holders[0]);
    rig.wait(10);
    assert_eq!((rig.cluster.status().drained, rig.cluster.status().under_replicated), (vec![name], 0));
    rig.drain(holders[1]).unwrap();
    assert!(rig.cluster.status().given_up.is_empty());
}

#[test]
fn a_node_that_is_cut_off_leaves_once_the_others_have_its_copies_though_it_drops_none() {
    let mut rig = Rig::new(4, None);
    rig.tell(0, Report::Probed(address(3), false));
    let held = rig.disks[3].clone();
    rig.keeps_spares = 3..4;
    rig.drain(3).unwrap();
    rig.wait(10);
    assert_eq!(rig.cluster.status().drained, ["n3"]);
    let copies = rig.copies_on(0..3);
    assert!(held.keys().all(|copy| copies[copy].len() == 2));
}

#[test]
fn the_holders_of_what_is_kept_for_a_record_that_is_set_aside_are_not_drained_while_both_are_down() {
    let mut rig = Rig::new(6, None);
    let holders = rig.copies_on(0..6).pop_first().unwrap().1;
    let (_, record) = rig.catalogue.iter_mut().find(|(name, _)| name.starts_with("snapshot/")).unwrap();
    *record = b"{"[..].into();
    rig.hand_over();
    rig.wait(30);
    holders.iter().for_each(|&node| rig.kill(node));
    rig.wait(100);
    assert!(rig.cluster.status().under_replicated > 0);
    assert_eq!(rig.drain(holders[0]).unwrap_err().kind, api::ErrorKind::Refused);

    rig.change_leader();
    (0..6).filter(|node| !holders.contains(node)).for_each(|node| rig.start(node));
    rig.wait(100);
    assert!(rig.drain(holders[0]).unwrap_err().message.contains("set aside"));
    rig.start(holders[1]);
    rig.wait(30);
    assert!(rig.drain(holders[0]).unwrap_err().message.contains("set aside"));
    rig.start(holders[0]);
    rig.kill(holders[0]);
    rig.wait(30);
    rig.drain(holders[0]).unwrap();
}

#[test]
fn a_node_that_has_rejoined_since_its_drain_is_let_in_by_a_catalogue_that_does_not_know_that() {
    let mut rig = Rig::new(4, None);
    rig.drain(3).unwrap();
    rig.wait(5);
    let as_backed_up = rig.catalogue["node/n3"].clone();
    rig.stamps[3] = None;
    rig.start(3);
    rig.wait(5);
    rig.catalogue.insert("node/n3".into(), as_backed_up);
    rig.hand_over();
    rig.wait(5);
    assert_eq!((rig.cluster.status().nodes.len(), rig.cluster.status().drained.len()), (4, 0));
}

#[test]
fn a_drained_host_does_not_come_back_under_the_name_of_one_that_shares_its_machine() {
    let mut rig = Rig::new(4, None);
    rig.drain(3).unwrap();
    rig.wait(5);
    rig.kill(2);
    rig.greet(3, NodeHello { process: rig.hello(2).process, spare_name: Some("n3".into()), ..rig.hello(3) });
    assert_eq!(rig.hush(0..0, 1), 2);
}

/// Four nodes that store nothing yet, with a load that has run for two minutes.
fn in_long_load() -> Rig {
    let mut rig = Rig::new(4, None);
    rig.act(|cluster| cluster.remove_graph("g", None)).unwrap();
    rig.loads_hang = true;
    rig.load("long");
    rig.wait(120);
    rig
}

#[test]
fn a_load_goes_on_at_once_without_a_node_that_is_cut_off_and_drained() {
    let mut rig = in_long_load();
    rig.tell(0, Report::Probed(address(3), false));
    assert_eq!(rig.left_out(), ["n3"]);
    rig.drain(3).unwrap();
    rig.wait(5);
    assert_eq!(rig.cluster.status().drained, ["n3"]);
    assert_eq!(Vec::from_iter(rig.loads.pop_last().unwrap().1.into_keys()), [0, 1, 2]);
}

#[test]
fn a_silent_node_stays_for_as_long_as_a_load_waits_for_it() {
    let mut rig = in_long_load();
    rig.hush(3..4, 9);
    rig.drain(3).unwrap();
    rig.wait(15);
    assert_eq!((rig.cluster.status().nodes.len(), rig.loads.len()), (4, 1));
    rig.wait(100);
    assert_eq!((rig.cluster.status().drained, rig.loads.len()), (vec!["n3".into()], 2));
}

#[test]
fn a_silent_node_is_refused_a_drain_like_any_that_is_down() {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![lone(0, "a")]);
    rig.wait(120);
    rig.held_repairs = Some(Vec::new());
    rig.hush(3..4, 9);
    assert!(rig.drain(3).unwrap_err().message.contains("n3 is down"));
}

#[test]
fn a_new_node_does_not_get_the_id_of_one_that_has_left() {
    let mut rig = Rig::new(4, None);
    let id = rig.cluster.members.roster().named("n3").unwrap();
    rig.drain(3).unwrap();
    rig.wait(5);
    rig.start_with_empty_disk(3);
    assert_ne!(rig.cluster.members.roster().named("n3").unwrap(), id);
}
