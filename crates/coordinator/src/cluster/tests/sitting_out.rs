//! A node that sits out loses its work and keeps its copies, and only those that can be relied on count.

use super::*;

impl Rig {
    /// A node's disk refuses to store the answer of a new job, which then ends without it.
    fn fill_disk(&mut self, node: usize) {
        self.full.push(node);
        self.submit_to("g", vec![lone(0, "a")], 1);
        self.fail(node, Fault::Disk(address(node), "the disk is full".into()));
        self.wait(3);
        self.finish();
        self.wait(3);
    }

    pub(super) fn left_out(&self) -> Vec<String> {
        let nodes = self.cluster.status().nodes.into_iter();
        nodes.filter(|node| node.left_out.is_some()).map(|node| node.process.id).collect()
    }
}

#[test]
fn a_rack_that_cannot_store_keeps_its_copies_and_holds_up_no_commit_and_status_says_what_it_lacks() {
    let mut rig = Rig::new(4, None);
    rig.label(&[0, 0, 0, 1]);
    rig.wait(10);
    let held = rig.disks[3].clone();
    // The other rack has spare copies, as after an outage.
    rig.disks[0].extend(held.clone());
    rig.cluster.replication.request_all_listings();
    rig.fill_disk(3);
    assert_eq!(rig.disks[3], held);
    assert_eq!(rig.job(1).state, JobState::Done);
    assert_eq!(rig.cluster.status().under_replicated, u64::from(rig.cluster.graphs()[0].shards));
    rig.wait(30);
    assert!(rig.spans_racks() && rig.cluster.status().under_replicated == 0);
}

#[test]
fn a_full_disk_is_not_emptied_onto_the_others() {
    let mut rig = Rig::new(6, None);
    rig.fill_disk(0);
    assert!(rig.tasks.iter().all(|task| task.fetch.is_empty() && task.drop.is_empty()));
    assert_eq!(rig.cluster.status().under_replicated, 0);
}

#[test]
fn copies_that_a_restart_would_lose_do_not_count_but_can_be_read() {
    for nodes in [2, 3] {
        let mut rig = Rig::new(nodes, None);
        rig.submit(vec![lone(0, "a")]);
        rig.finish();
        rig.endangered = 0..1;
        rig.tell(0, Report::Damage);
        rig.wait(100);
        assert_eq!(rig.cluster.status().under_replicated == 0, nodes == 3);
        assert!(rig.copies_on(1..nodes).values().all(|holders| holders.len() == nodes - 1));
        assert!(rig.cluster.manifest(JobId(1), &[], &[]).unwrap().parts[0].output.holders.len() == 2);
        rig.endangered = 0..0;
        rig.wait(30);
        assert_eq!((rig.cluster.status().under_replicated, rig.left_out()), (0, Vec::new()));
    }
}

#[test]
fn one_nodes_word_makes_its_whole_machine_a_spot_machine() {
    let mut rig = Rig::new(4, None);
    rig.spots = 3..4;
    rig.describe = |node, process| process.machine = format!("m{}", node.min(2));
    rig.label(&[0; 4]);
    rig.wait(10);
    rig.submit(vec![lone(0, "a")]);
    rig.finish();
    assert_eq!(*rig.job(1).stored_on, ["m0", "m1"]);
    assert!(rig.copies_on(2..4).is_empty());
}

#[test]
fn a_cut_leaves_out_no_machine_that_storing_needs_and_no_more_than_it_must() {
    for (cut_off, left_out) in [(0..3, &["n3", "n4", "n5", "n6"][..]), (0..1, &["n0"])] {
        let mut rig = Rig::new(7, None);
        rig.spots = 3..7;
        rig.label(&[0; 7]);
        rig.wait(10);
        for ordinary in cut_off {
            (3..7).for_each(|spot| rig.tell(spot, Report::Probed(address(ordinary), false)));
        }
        assert_eq!(rig.left_out(), left_out);
    }
}

#[test]
fn all_spot_nodes_try_the_last_ordinary_machines_as_soon_as_one_has_found_a_cut() {
    let mut rig = Rig::new(7, None);
    rig.spots = 3..7;
    rig.label(&[0; 7]);
    rig.cluster.hear(rig.sessions[3], Report::Probed(address(0), false));
    let orders = rig.cluster.reconcile().orders.into_iter();
    assert_eq!(orders.filter(|(_, order)| matches!(order, Order::Probe(_))).count(), 4 * 2);
}

#[test]
fn the_last_machine_of_a_rack_sits_out_only_for_several_cuts_and_keeps_its_copies_then() {
    let mut rig = Rig::new(4, None);
    rig.label(&[0, 0, 0, 1]);
    rig.wait(10);
    let held = rig.disks[3].clone();
    for (from, left_out) in [(0, "n0"), (1, "n3")] {
        rig.tell(from, Report::Probed(address(3), false));
        rig.wait(30);
        assert_eq!(rig.disks[3], held);
        assert_eq!(rig.left_out(), [left_out]);
    }
}

#[test]
fn the_default_quota_counts_no_room_that_only_one_rack_has() {
    for (rooms, room) in [([10, 10, 500, 500], 20), ([10, 500, 10, 500], 510)] {
        let mut rig = Rig::new(4, None);
        rig.label(&[0, 0, 1, 1]);
        for (node, bytes) in rooms.into_iter().enumerate() {
            let free_space = Some(phantom_storage::FreeSpace { device: 0, bytes });
            rig.tell(node, Report::Heartbeat(Vitals { free_space, ..rig.vitals(node) }));
        }
        assert_eq!(crate::queries::users::room(rig.cluster.view()), Some(room), "one rack can be filled");
    }
}

#[test]
fn a_full_rack_fails_no_job_that_the_other_has_room_for() {
    let mut rig = Rig::new(4, None);
    rig.label(&[0, 0, 0, 1]);
    rig.wait(10);
    rig.submit((0..30).map(|number| lone(number, "ann")).collect());
    for (node, bytes) in [1 << 30, 1 << 30, 1 << 30, 0].into_iter().enumerate() {
        let free_space = Some(phantom_storage::FreeSpace { device: 0, bytes });
        rig.tell(node, Report::Heartbeat(Vitals { free_space, ..rig.vitals(node) }));
    }
    rig.finish();
    rig.wait(30);
    assert_eq!(rig.job(1).state, JobState::Done);
    assert_eq!(rig.cluster.job_statuses().into_iter().find_map(|job| job.error), None);
    rig.submit(vec![lone(0, "ann")]);
}

#[test]
fn the_room_for_copies_is_that_of_ordinary_machines_even_while_one_is_down() {
    for (rooms, total) in [([10, 10, 10, 900], 30), ([10, 20, 300, 0], 330)] {
        let mut rig = Rig::new(4, None);
        rig.spots = 3..4;
        rig.label(&[0; 4]);
        for (node, bytes) in rooms.into_iter().enumerate() {
            let free_space = Some(phantom_storage::FreeSpace { device: 0, bytes });
            rig.tell(node, Report::Heartbeat(Vitals { free_space, ..rig.vitals(node) }));
        }
        rig.kill(2);
        assert_eq!(rig.cluster.members.roster().free_disk_bytes(), Some(total));
    }
}

#[test]
fn no_commit_relies_on_a_disk_that_has_failed_and_its_copies_are_made_elsewhere() {
    let mut rig = Rig::new(4, None);
    rig.held_repairs = Some(Vec::new());
    rig.submit(vec![lone(0, "a")]);
    rig.fail(0, Fault::Disk(address(0), "the disk failed".into()));
    rig.wait(3);
    rig.finish();
    assert_eq!(rig.job(1).state, JobState::Running);
    rig.release_repairs();
    rig.wait(3);
    assert_eq!(rig.job(1).state, JobState::Done);
    assert!(rig.copies_on(1..4).values().all(|holders| holders.len() == 2));
}

#[test]
fn a_machine_stores_again_once_its_spot_node_has_long_been_gone() {
    let mut rig = Rig::new(3, None);
    rig.spots = 2..3;
    rig.describe = |node, process| process.machine = format!("m{}", node.min(1));
    rig.label(&[0; 3]);
    rig.wait(1);
    rig.kill(2);
    rig.wait(70);
    rig.submit(vec![lone(0, "a")]);
    rig.finish();
    assert_eq!(*rig.job(1).stored_on, ["m0", "m1"]);
}

#[test]
fn a_lost_machines_copies_are_rebuilt_on_the_disks_that_have_room_for_them() {
    for are_full in [false, true] {
        let mut rig = Rig::new(8, None);
        let (_, stored) = rig.catalogue.iter_mut().find(|(name, _)| name.starts_with("snapshot/")).unwrap();
        let mut record: Value = serde_json::from_slice(stored).unwrap();
        record["graph"]["bytes"] = json!(1 << 30);
        *stored = serde_json::to_vec(&record).unwrap().into();
        rig.hand_over();
        for node in 0..8 {
            let bytes = if are_full && node < 5 { 1 << 20 } else { 1 << 30 };
            let free_space = Some(phantom_storage::FreeSpace { device: 0, bytes });
            rig.tell(node, Report::Heartbeat(Vitals { free_space, ..rig.vitals(node) }));
        }
        let before = rig.copies_on(0..5);
        rig.kill(7);
        rig.wait(30);
        assert_eq!(rig.copies_on(0..5) == before, are_full);
        assert_eq!(rig.cluster.status().under_replicated, 0);
    }
}

#[test]
fn nodes_that_share_a_disk_share_its_room() {
    let copies_on_small_disks = |devices: [u64; 3]| {
        let mut rig = Rig::new(5, None);
        rig.change_leader();
        for node in 0..5 {
            rig.greet(node, NodeHello { address: format!("host:{node}").into(), ..rig.hello(node) });
            let (device, bytes) = devices.get(node).map_or((9, 1 << 30), |&device| (device, 400));
            let free_space = Some(phantom_storage::FreeSpace { device, bytes });
            rig.tell(node, Report::Heartbeat(Vitals { free_space, ..rig.vitals(node) }));
        }
        let members = &rig.cluster.members;
        let nodes = members.ring().nodes();
        let held = vec![vec![nodes[4]]; 12];
        let mut room = members.roster().disk_room();
        let replicas = crate::placement::replicas_within(&held, members.ring(), 2, 100, &mut room);
        replicas.iter().flatten().filter(|node| nodes[..3].contains(node)).count()
    };
    assert!(copies_on_small_disks([0, 1, 2]) > 3);
    assert_eq!(copies_on_small_disks([0, 0, 0]), 3);
}

fn report_room(rig: &mut Rig, nodes: usize, bytes: u64) {
    for node in 0..nodes {
        let free_space = Some(phantom_storage::FreeSpace { device: 0, bytes });
        rig.tell(node, Report::Heartbeat(Vitals { free_space, ..rig.vitals(node) }));
    }
}

/// For ten minutes every attempt at a job meets a full disk. Between attempts each disk has so many bytes free.
fn job_on_disks_that_fill(nodes: usize, bytes: u64) -> Rig {
    let mut rig = Rig::new(nodes, None);
    rig.submit(vec![lone(0, "a")]);
    assert_eq!(rig.job(1).state, JobState::Running);
    report_room(&mut rig, nodes, bytes);
    for second in 0..600 {
        if !rig.passes.is_empty() {
            let members = Vec::from_iter(rig.pass().1.into_keys());
            let node = members[second % members.len()];
            rig.fail(node, Fault::Disk(address(node), "the disk is full".into()));
        }
        rig.wait(1);
    }
    rig
}

#[test]
fn a_job_waits_while_another_program_has_filled_every_disk() {
    for nodes in [2, 3, 12] {
        let mut rig = job_on_disks_that_fill(nodes, 0);
        assert_eq!(rig.job(1).state, JobState::Queued, "it has not waited for room");
        assert!(rig.job(1).error.unwrap().contains("the disk is full"));
        report_room(&mut rig, nodes, 1 << 30);
        rig.wait(1);
        rig.finish();
        rig.wait(30);
        assert_eq!(rig.job(1).state, JobState::Done);
    }
}

#[test]
fn a_job_that_itself_fills_every_disk_fails() {
    let rig = job_on_disks_that_fill(2, 1 << 30);
    assert_eq!(rig.job(1).state, JobState::Failed);
    assert!(rig.job(1).error.unwrap().contains("the disk is full"));
}
