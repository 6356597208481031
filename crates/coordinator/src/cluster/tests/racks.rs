//! Copies follow the labels of racks, and spot machines keep none.

use super::*;

impl Rig {
    /// Restarts the nodes one by one, in these racks.
    pub(super) fn label(&mut self, racks: &[usize]) {
        self.racks = racks.to_vec();
        for node in 0..racks.len() {
            self.kill(node);
            self.start(node);
        }
    }

    /// For each shard of each object, the nodes among these that have it on their disks.
    pub(super) fn copies_on(&self, nodes: Range<usize>) -> BTreeMap<(Object, u32), Vec<usize>> {
        let mut copies = BTreeMap::<_, Vec<_>>::new();
        for node in nodes {
            self.disks[node].keys().for_each(|&copy| copies.entry(copy).or_default().push(node));
        }
        copies
    }

    pub(super) fn spans_racks(&self) -> bool {
        let copies = self.copies_on(0..self.racks.len());
        copies.values().all(|nodes| nodes.len() == 2 && self.racks[nodes[0]] != self.racks[nodes[1]])
    }
}

#[test]
fn a_cluster_that_gains_labels_moves_its_copies_and_never_has_fewer() {
    let mut rig = Rig::new(8, None);
    rig.submit(vec![lone(0, "a"), lone(1, "a")]);
    rig.finish();
    rig.checkpoint(3, 0..8);
    let stored = rig.copies_on(0..8).len();
    rig.label(&[0, 1, 2, 0, 1, 2, 2, 2]);
    let status = rig.cluster.status();
    assert!(status.under_replicated > 0);
    assert_eq!(status.racks_with_both_copies, ["r0", "r1", "r2"]);

    for _ in 0..100 {
        rig.tick_after(Duration::from_millis(100));
        let copies = rig.copies_on(0..8);
        assert!(copies.len() == stored && copies.values().all(|nodes| nodes.len() >= 2));
    }
    assert!(rig.spans_racks());
    let status = rig.cluster.status();
    assert_eq!((status.under_replicated, status.racks_with_both_copies), (0, Vec::new()));
}

#[test]
fn status_names_the_last_rack_and_a_running_pass_stores_in_two_as_soon_as_there_are_two() {
    let mut rig = Rig::new(6, None);
    rig.label(&[0, 0, 0, 1, 1, 1]);
    rig.wait(5);
    (3..6).for_each(|node| rig.kill(node));
    rig.wait(5);
    let status = rig.cluster.status();
    assert_eq!((status.under_replicated, status.racks_with_both_copies), (0, vec!["r0".to_owned()]));

    rig.submit(vec![lone(0, "a")]);
    (3..6).for_each(|node| rig.start(node));
    rig.wait(1);
    let in_first_rack = |replica: &&Address| (0..3).any(|node| **replica == address(node));
    for route in rig.pass().1.values().flat_map(|order| &order.routes) {
        assert_eq!(route.replicas().unwrap().iter().filter(in_first_rack).count(), 1);
    }
    rig.finish();
    rig.wait(5);
    assert!(rig.spans_racks());
}

#[test]
fn spot_nodes_compute_but_keep_nothing_and_are_forgotten_when_they_have_gone() {
    let mut rig = Rig::new(6, None);
    rig.spots = 3..6;
    rig.label(&[0, 0, 1, 2, 2, 2]);
    rig.wait(10);
    rig.submit_to("g", vec![lone(0, "a")], 1);
    assert_eq!(rig.pass().1.len(), 6);
    rig.finish();
    assert_eq!(*rig.job(1).stored_on, ["m0", "m1", "m2"]);
    assert!(rig.copies_on(3..6).is_empty() && rig.spans_racks());

    (3..6).for_each(|node| rig.kill(node));
    assert_eq!(rig.cluster.status().under_replicated, 0);
    rig.change_leader();
    (0..3).for_each(|node| rig.start(node));
    assert!(rig.cluster.is_assembled(), "a new leader does not wait for them");
    rig.wait(70);
    assert_eq!(rig.cluster.status().nodes.len(), 3);
}

#[test]
fn spot_nodes_do_not_make_up_for_a_second_machine() {
    let mut rig = Rig::new(4, None);
    rig.spots = 2..4;
    rig.label(&[0, 1, 2, 3]);
    rig.wait(10);
    rig.kill(1);
    rig.submit(vec![lone(0, "a")]);
    rig.wait(100);
    assert!(rig.job(1).error.unwrap().contains("too few machines"));
    rig.kill(0);
    rig.wait(100);
    (0..2).for_each(|node| rig.start(node));
    rig.wait(1);
    assert_eq!(rig.running(), [1]);
}

#[test]
fn hosts_that_share_a_machine_and_a_folder_all_join_and_keep_their_names() {
    let mut rig = Rig::new(4, None);
    let greet = |rig: &mut Rig, node: usize, host: usize| {
        let process = Process { id: "rack-node".into(), machine: "rack".into(), ..Process::default() };
        let spare_name = Some(format!("rack-node-{host}"));
        rig.greet(node, NodeHello { process, spare_name, ..rig.hello(node) });
    };
    let up = |rig: &Rig| {
        let nodes = rig.cluster.status().nodes.into_iter();
        Vec::from_iter(nodes.filter(|node| node.state == api::ProcessState::Up).map(|node| node.process.id))
    };
    (1..4).for_each(|node| rig.kill(node));
    greet(&mut rig, 1, 1);
    greet(&mut rig, 2, 2);
    greet(&mut rig, 3, 1);
    assert_eq!(up(&rig), ["n0", "rack-node", "rack-node-2"], "a clone is still turned away");
    (1..3).for_each(|node| rig.kill(node));
    greet(&mut rig, 2, 2);
    assert_eq!(up(&rig), ["n0", "rack-node-2"]);
}

#[test]
fn an_absent_nodes_name_goes_to_its_folder_on_another_host_but_not_to_a_new_one() {
    for (is_new, expected) in [(true, "n1-second"), (false, "n1")] {
        let mut rig = Rig::new(4, None);
        rig.kill(1);
        rig.greet(1, NodeHello { spare_name: Some("n1-first".into()), ..rig.hello(1) });
        rig.kill(1);
        rig.change_leader();
        let cluster = rig.hello(1).cluster.filter(|_| !is_new);
        let hello = NodeHello { spare_name: Some("n1-second".into()), cluster, ..rig.hello(1) };
        assert_eq!(rig.cluster.members.name_for(&hello), expected);
    }
}

#[test]
fn a_cut_between_two_large_racks_is_found_in_two_rounds() {
    let mut rig = Rig::new(20, None);
    let rack = |node: usize| node / 10;
    rig.label(&Vec::from_iter((0..20).map(rack)));
    rig.wait(10);
    let ring = |rig: &Rig| Vec::from_iter(rig.cluster.members.ring().nodes().iter().map(|node| node.0));
    assert_eq!(ring(&rig).len(), 20);
    for _ in 0..2 {
        // Each member of a run probes the first peer that it has lost, and then whomever the leader names.
        let members = ring(&rig);
        for &node in &members {
            if let Some(&peer) = members.iter().find(|&&peer| rack(peer) != rack(node)) {
                rig.cluster.hear(rig.sessions[node], Report::Probed(address(peer), false));
            }
        }
        for (session, order) in rig.cluster.reconcile().orders {
            let Order::Probe(target) = order else { continue };
            let node = rig.sessions.iter().position(|&it| it == session).unwrap();
            let peer = (0..20).find(|&peer| address(peer) == target).unwrap();
            rig.cluster.hear(session, Report::Probed(target, rack(node) == rack(peer)));
        }
    }
    let members = ring(&rig);
    assert!(members.iter().all(|&node| rack(node) == rack(members[0])), "the ring still spans the cut");
}
