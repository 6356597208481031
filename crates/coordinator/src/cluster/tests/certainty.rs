//! Nothing is called safe, whole or gone on a guess.

use super::*;
use crate::queries::presence::Presence;

impl Rig {
    pub(super) fn set_snapshot_aside(&mut self) {
        let (_, record) = self.catalogue.iter_mut().find(|(name, _)| name.starts_with("snapshot/")).unwrap();
        *record = b"{"[..].into();
    }

    fn losses_of_all(&self) -> Value {
        json!(crate::queries::losses::losses(self.cluster.view(), &[]).unwrap())
    }

    fn cut(&mut self, from: Range<usize>, to: Range<usize>, is_cut: bool) {
        for node in from {
            to.clone().for_each(|other| self.tell(node, Report::Probed(address(other), !is_cut)));
        }
    }

    fn is_up(&self, node: usize) -> bool {
        self.cluster.members.roster().node_of(self.sessions[node]).is_some()
    }
}

#[test]
fn a_node_that_was_never_heard_is_not_drained_while_the_catalogue_may_not_list_all_that_it_has() {
    let mut rig = Rig::new(6, None);
    let holders = rig.copies_on(0..6).pop_first().unwrap().1;
    rig.set_snapshot_aside();
    rig.disks[holders[1]].clear();
    rig.change_leader();
    (0..6).filter(|&node| node != holders[0]).for_each(|node| rig.start(node));
    rig.wait(100);
    assert_eq!(rig.drain(holders[0]).unwrap_err().kind, api::ErrorKind::Refused);
}

#[test]
fn give_up_warns_of_what_the_catalogue_does_not_list() {
    let mut rig = Rig::new(6, None);
    let holders = rig.copies_on(0..6).pop_first().unwrap().1;
    rig.set_snapshot_aside();
    rig.hand_over();
    rig.wait(30);
    holders.iter().for_each(|&node| rig.kill(node));
    rig.wait(100);
    assert_eq!(rig.losses_of_all()["may_lose_unlisted"], true);
    rig.start(holders[0]);
    rig.wait(100);
    assert_eq!(rig.losses_of_all()["may_lose_unlisted"], false);
}

#[test]
fn a_drained_host_stays_out_when_a_new_one_has_the_same_name_by_default() {
    let mut rig = Rig::new(5, None);
    let hello = |rig: &Rig, node: usize| NodeHello {
        process: rig.hello(3).process,
        spare_name: Some(format!("n3-{node}")),
        ..rig.hello(node)
    };
    (3..5).for_each(|node| rig.kill(node));
    rig.greet(3, hello(&rig, 3));
    rig.drain(3).unwrap();
    rig.wait(30);
    rig.stamps[4] = None;
    rig.disks[4].clear();
    rig.greet(4, hello(&rig, 4));
    rig.greet(3, hello(&rig, 3));
    assert_eq!([3, 4].map(|node| rig.is_up(node)), [false, true]);
}

#[test]
fn a_drained_folder_stays_out_while_its_successor_of_the_same_name_is_down() {
    // A spot node gets no vote, so its joining need bring no new stamp.
    for spots in [0..0, 3..4] {
        let mut rig = Rig::new(4, None);
        rig.spots = spots;
        rig.hand_over();
        rig.wait(5);
        rig.drain(3).unwrap();
        rig.wait(5);
        let drained = rig.hello(3);
        rig.stamps[3] = None;
        for _ in 0..2 {
            rig.start(3);
            assert!(rig.is_up(3));
            rig.kill(3);
        }
        rig.greet(3, drained);
        assert!(!rig.is_up(3));
    }
}

#[test]
fn what_a_node_could_not_read_when_its_drain_ended_is_not_gone() {
    let mut rig = Rig::new(3, None);
    let snapshot = rig.cluster.tables.snapshots.iter().next().unwrap().id();
    let unread = rig.disks[0].clone();
    rig.withholding = 0..1;
    for node in 0..3 {
        rig.disks[node].retain(|copy, _| !unread.contains_key(copy));
        rig.tell(node, Report::Damage);
    }
    rig.drain(0).unwrap();
    rig.wait(100);
    rig.change_leader();
    (1..3).for_each(|node| rig.start(node));
    rig.wait(100);
    assert_eq!(rig.cluster.status().given_up, ["n0"]);
    assert_eq!(rig.cluster.view().presence_of(snapshot), Presence::Overdue);
}

#[test]
fn a_new_leader_does_not_take_an_absent_disk_for_an_average_one() {
    let mut rig = Rig::new(4, None);
    let report = |rig: &mut Rig, node: usize| {
        let free_space = Some(phantom_storage::FreeSpace { device: 0, bytes: [10, 10, 10, 900][node] });
        rig.tell(node, Report::Heartbeat(Vitals { free_space, ..rig.vitals(node) }));
    };
    (0..4).for_each(|node| report(&mut rig, node));
    rig.submit(vec![lone(0, "a")]);
    rig.change_leader();
    for node in 0..3 {
        rig.start(node);
        report(&mut rig, node);
    }
    let room = rig.cluster.members.roster().free_disk_bytes().unwrap();
    assert!((930..1400).contains(&room), "{room}");
}

/// Two racks of two, of which the second sits out. The snapshot `h` has been loaded since.
fn loaded_during_a_cut() -> Rig {
    let mut rig = Rig::new(4, None);
    rig.label(&[0, 0, 1, 1]);
    rig.wait(10);
    rig.cut(0..2, 2..4, true);
    rig.wait(10);
    rig.begin(&load_request("second", "h", 1000, None)).unwrap();
    rig.wait(10);
    rig
}

#[test]
fn what_is_stored_in_one_rack_while_the_other_is_cut_off_counts_as_under_replicated() {
    let mut rig = loaded_during_a_cut();
    assert!(rig.cluster.status().under_replicated > 0);
    rig.cut(0..2, 2..4, false);
    rig.wait(30);
    assert_eq!(rig.cluster.status().under_replicated, 0);
}

#[test]
fn the_side_of_a_cut_works_that_has_what_the_jobs_need() {
    let mut rig = loaded_during_a_cut();
    rig.cut(2..4, 0..2, true);
    rig.cut(0..2, 2..4, false);
    rig.submit_to("h", vec![lone(0, "a")], 1);
    rig.wait(30);
    assert_eq!(Vec::from_iter(rig.pass().1.into_keys()), [0, 1]);
}

/// Job 1 has ended on `h` too, and the sides have then changed places.
fn stranded_result() -> Rig {
    let mut rig = loaded_during_a_cut();
    rig.submit_to("h", vec![lone(0, "a")], 1);
    rig.finish();
    rig.cut(2..4, 0..2, true);
    rig.cut(0..2, 2..4, false);
    rig.wait(10);
    assert_eq!(rig.left_out(), ["n0", "n1"]);
    rig
}

#[test]
fn rows_are_read_on_the_side_of_a_cut_that_has_them() {
    let rig = stranded_result();
    for (graph, side) in [("h", 0..2), ("g", 2..4)] {
        let (_, routes, _) = crate::edges::locate(rig.cluster.view(), graph.into(), None).unwrap();
        let side = Vec::from_iter(side.map(address));
        assert!(routes.iter().all(|route| !route.sources.is_empty()), "{graph}");
        assert!(routes.iter().flat_map(|route| &route.sources).all(|it| side.contains(it)), "{graph}");
    }
}

#[test]
fn an_export_that_does_not_end_keeps_no_job_waiting_on_the_other_side_of_a_cut() {
    let mut rig = stranded_result();
    rig.held_repairs = Some(Vec::new());
    rig.begin(&load_request("later", "i", 1000, None)).unwrap();
    rig.wait(10);
    super::exports::export_one_file(&mut rig);
    rig.wait(10);
    assert_eq!(rig.left_out(), ["n2", "n3"]);
    rig.submit_to("i", vec![lone(0, "b")], 1);
    rig.wait(10);
    assert_eq!(rig.left_out(), ["n0", "n1"]);
    assert_eq!(rig.job(2).state, JobState::Running);
}

#[test]
fn the_side_of_a_cut_works_that_has_what_an_export_needs() {
    let mut rig = stranded_result();
    let key = super::exports::export_one_file(&mut rig);
    rig.wait(10);
    assert_eq!(rig.left_out(), ["n2", "n3"]);
    assert!(rig.cluster.runs.attempt_at(&crate::runs::Work::Export(key)).is_some());
}

#[test]
fn copies_in_one_rack_are_under_replicated_though_both_racks_use_the_same_names_of_machines() {
    let mut rig = Rig::new(4, None);
    rig.describe = |node, process| process.machine = format!("slot{}", node % 2);
    rig.label(&[0, 0, 1, 1]);
    rig.wait(30);
    assert_eq!(rig.cluster.status().under_replicated == 0, rig.spans_racks());
}

#[test]
fn a_new_node_is_refused_if_its_machine_is_up_in_another_rack() {
    let mut rig = Rig::new(4, None);
    rig.label(&[0, 0, 1, 1]);
    for (machine, is_refused) in [("m0", true), ("m2", false)] {
        let mut hello = rig.hello(3);
        hello.process = Process { id: "new".into(), machine: machine.into(), ..hello.process };
        let objection = rig.cluster.members.objection_to(&hello, rig.cluster.tables.root.cluster());
        assert_eq!(objection.is_some(), is_refused);
    }
}

#[test]
fn the_others_do_not_sit_out_for_a_last_copy_that_none_of_them_can_reach() {
    let mut rig = loaded_during_a_cut();
    rig.held_repairs = Some(Vec::new());
    rig.kill(1);
    rig.submit_to("h", vec![lone(0, "a")], 1);
    rig.wait(30);
    assert_eq!(rig.cluster.members.too_few_machines(), None);
}

#[test]
fn a_blank_node_is_ready_once_all_that_can_be_rebuilt_has_been() {
    for blank in [&PARTNERS_FIRST[..1], &PARTNERS_FIRST[..2]] {
        let mut rig = Rig::new(4, None);
        assert_eq!(std::mem::take(&mut rig.ready), [0, 1, 2, 3]);
        rig.held_repairs = Some(Vec::new());
        for &node in blank {
            rig.kill(node);
            rig.disks[node].clear();
            rig.stamps[node] = None;
            rig.start(node);
        }
        rig.wait(30);
        assert!(blank.len() == 2 || rig.ready.is_empty());
        rig.release_repairs();
        rig.wait(30);
        assert_eq!(rig.ready, blank);
    }
}

/// Has a node come back blank, and checks that it is ready only after its repair, whatever happens `meanwhile`.
fn check_readiness(mut rig: Rig, meanwhile: fn(&mut Rig)) {
    rig.held_repairs = Some(Vec::new());
    rig.kill(0);
    check_readiness_of_blank_node(rig, meanwhile);
}

fn check_readiness_of_blank_node(mut rig: Rig, meanwhile: fn(&mut Rig)) {
    rig.disks[0].clear();
    rig.stamps[0] = None;
    rig.ready.clear();
    rig.start_with_empty_disk(0);
    meanwhile(&mut rig);
    rig.wait(30);
    assert!(!rig.ready.contains(&0));
    rig.release_repairs();
    rig.wait(30);
    assert!(rig.ready.contains(&0));
}

#[test]
fn a_change_of_leader_makes_no_blank_node_ready() {
    check_readiness(Rig::new(4, None), |rig| {
        rig.change_leader();
        rig.rejoin(0..1);
        rig.wait(1);
        rig.rejoin(1..4);
    });
}

#[test]
fn that_a_node_awaits_repair_is_stamped_so_that_the_keepers_can_give_it_back() {
    let mut rig = Rig::new(4, None);
    rig.wait(30);
    rig.held_repairs = Some(Vec::new());
    rig.kill(0);
    let before = rig.cluster.tables.root.latest_stamp();
    rig.start_with_empty_disk(0);
    assert!(rig.cluster.tables.root.latest_stamp() > before);
}

#[test]
fn a_change_of_leader_makes_no_heir_of_a_node_that_was_given_up_ready() {
    let mut rig = Rig::new(4, None);
    rig.held_repairs = Some(Vec::new());
    rig.kill(0);
    rig.wait(60);
    rig.act(|cluster| cluster.give_up_nodes(&["n0".into()])).unwrap();
    check_readiness_of_blank_node(rig, |rig| {
        rig.change_leader();
        rig.rejoin(0..1);
        rig.wait(1);
        rig.rejoin(1..4);
    });
}

#[test]
fn a_blank_node_also_waits_for_what_the_catalogue_does_not_list_unless_that_is_lost() {
    let with_unlisted_snapshot = || {
        let mut rig = Rig::new(4, None);
        rig.set_snapshot_aside();
        rig.hand_over();
        rig.wait(30);
        rig
    };
    check_readiness(with_unlisted_snapshot(), |_| {});

    let mut rig = with_unlisted_snapshot();
    let partners = &PARTNERS_FIRST[..2];
    partners.iter().for_each(|&node| rig.kill(node));
    rig.ready.clear();
    partners.iter().for_each(|&node| rig.start_with_empty_disk(node));
    rig.wait(30);
    assert_eq!(rig.ready, partners);
}

#[test]
fn a_blank_node_is_not_ready_while_the_holder_of_what_it_lacks_is_away() {
    check_readiness(Rig::new(4, None), |rig| {
        rig.kill(PARTNERS_FIRST[1]);
        rig.wait(30);
        rig.start(PARTNERS_FIRST[1]);
    });
}

#[test]
fn a_node_that_has_its_data_does_not_wait_to_be_ready_for_holders_that_have_yet_to_start() {
    let mut rig = Rig::new(4, None);
    PARTNERS_FIRST[..3].iter().for_each(|&node| {
        rig.kill(node);
        rig.held_repairs = Some(Vec::new());
        rig.wait(30);
    });
    rig.ready.clear();
    rig.held_repairs = None;
    rig.kill(PARTNERS_FIRST[3]);
    PARTNERS_FIRST[2..].iter().for_each(|&node| rig.start(node));
    rig.wait(100);
    rig.kill(PARTNERS_FIRST[2]);
    rig.ready.clear();
    rig.start(PARTNERS_FIRST[2]);
    rig.wait(30);
    assert!(rig.cluster.replication.is_anything_missing());
    assert_eq!(rig.ready, [PARTNERS_FIRST[2]]);
}
