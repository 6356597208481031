//! Copies on disks that hang do not count, and no job fails for a machine that runs but cannot be used.

use phantom_api::ProcessState;
use phantom_protocol::DiskState;

use super::*;

pub(super) const READ_ONLY: &str = "the disk failed: Read-only file system (os error 30)";
pub(super) const FULL: &str = "the disk is full";

impl Rig {
    /// These disks stall together, and then hang.
    fn hang(&mut self, nodes: impl IntoIterator<Item = usize>) {
        let nodes = Vec::from_iter(nodes);
        for node in nodes.clone() {
            self.tell(node, Report::Heartbeat(Vitals { disk: DiskState::Stalling, ..self.vitals(node) }));
        }
        self.hung = nodes;
    }

    /// For so many seconds, whatever would store on one node meets this fault. Returns how many attempts did.
    pub(super) fn refuse_writes(&mut self, node: usize, reason: &str, seconds: u32) -> usize {
        let mut attempts = 0;
        for _ in 0..seconds {
            let stores_there =
                |attempt: &&crate::runs::Attempt| attempt.nodes().iter().any(|id| id.0 == node);
            let runs = Vec::from_iter(self.cluster.runs.attempts().filter(stores_there).map(|it| it.run));
            for run in runs {
                attempts += 1;
                self.tell(node, Report::Run(run, Event::Failed(Fault::Disk(address(node), reason.into()))));
            }
            self.wait(1);
        }
        attempts
    }

    /// For so many seconds, every attempt fills the disks of all its nodes.
    fn fill_every_disk(&mut self, seconds: u32) {
        for _ in 0..seconds {
            let attempts = Vec::from_iter(self.cluster.runs.attempts().map(|it| (it.run, it.nodes())));
            for (run, nodes) in attempts {
                for node in nodes.into_iter().map(|id| id.0) {
                    self.tell(node, Report::Run(run, Event::Failed(Fault::Disk(address(node), FULL.into()))));
                }
            }
            self.wait(1);
        }
    }

    fn under_replicated(&self) -> u64 {
        self.cluster.status().under_replicated
    }
}

fn one_job_done(nodes: usize) -> Rig {
    let mut rig = Rig::new(nodes, None);
    rig.submit(vec![json!({"name": "cores", "algorithm": "kcore"})]);
    rig.finish();
    rig.wait(1);
    rig
}

#[test]
fn while_most_disks_hang_their_copies_do_not_count_and_jobs_wait() {
    let mut rig = one_job_done(3);
    rig.submit(vec![lone(0, "a")]);
    rig.hang(0..2);
    rig.wait(300);
    let status = rig.cluster.status();
    assert!(status.nodes.iter().all(|node| node.state == ProcessState::Up && node.failures == 0));
    assert!(status.under_replicated > 0);
    assert_eq!((rig.job(1).stored_on.to_vec(), rig.job(1).error), (vec!["m2".to_owned()], None));
    assert_eq!(rig.job(2).state, JobState::Queued);
    let copies = BTreeMap::from_iter(rig.disks.iter().flatten());
    assert_eq!(rig.disks[2].len(), copies.len(), "the sound disk has saved all that could be read");

    rig.hung.clear();
    rig.wait(10);
    rig.finish();
    assert_eq!((rig.job(2).state, rig.under_replicated()), (JobState::Done, 0));
}

#[test]
fn while_most_disks_hang_the_sound_ones_get_two_copies_before_any_that_must_come_from_the_others() {
    let mut rig = one_job_done(5);
    rig.tasks.clear();
    rig.hang(0..3);
    rig.wait(30);
    assert_eq!((rig.job(1).stored_on.to_vec(), rig.under_replicated()), (vec!["m3".into(), "m4".into()], 0));
    let is_hung = |holder: &Address| (0..3).any(|node| address(node) == *holder);
    for task in &rig.tasks {
        assert!(task.fetch.is_sorted_by_key(|want| want.holders.iter().any(is_hung)));
        assert!(task.drop.is_empty());
    }
}

#[test]
fn no_job_is_done_on_the_strength_of_a_part_whose_disk_has_hung_since() {
    let mut rig = Rig::new(3, None);
    rig.submit_to("g", vec![lone(0, "a")], 1);
    let (run, orders) = rig.pass();
    (0..2).for_each(|node| rig.finish_on(node, run, &orders[&node]));
    rig.hang(0..2);
    rig.wait(1);
    rig.finish_on(2, run, &orders[&2]);
    assert_eq!(rig.job(1).state, JobState::Queued);
}

#[test]
fn no_drain_ends_on_the_strength_of_copies_on_disks_that_hang() {
    let mut rig = one_job_done(3);
    rig.kill(2);
    rig.wait(10);
    rig.hang(0..2);
    rig.wait(1);
    assert!(rig.act(|cluster| cluster.drain("n2")).is_err());
}

#[test]
fn jobs_wait_for_both_holders_while_those_call_with_disks_that_hang_and_fail_once_they_have_gone() {
    let mut rig = one_job_done(6);
    let partners = [0, 3];
    rig.hang(partners);
    let dependent = json!({"name": "inner", "algorithm": "cc", "uses": {"c": 1}, "where": "c.core > 1"});
    rig.submit(vec![lone(0, "a"), dependent]);
    for _ in 0..100 {
        rig.wait(2);
        partners
            .into_iter()
            .for_each(|node| rig.greet(node, NodeHello { is_disk_hung: true, ..rig.hello(node) }));
    }
    assert_eq!([2, 3].map(|id| rig.job(id).state), [JobState::Queued; 2]);
    for _ in 0..crate::LONGEST_ABSENCE.as_secs() / 30 {
        rig.tick_after(Duration::from_secs(30));
        partners
            .into_iter()
            .for_each(|node| rig.greet(node, NodeHello { is_disk_hung: true, ..rig.hello(node) }));
    }
    assert_eq!([2, 3].map(|id| rig.job(id).state), [JobState::Queued; 2]);
    rig.wait(70);
    assert_eq!([2, 3].map(|id| rig.job(id).state), [JobState::Failed; 2]);
}

#[test]
fn jobs_and_loads_wait_while_one_disk_of_three_cannot_store_and_another_machine_is_cut_off() {
    for reason in [READ_ONLY, FULL] {
        let mut rig = Rig::new(3, None);
        rig.loads_hang = true;
        rig.tell(2, Report::Probed(address(1), false));
        rig.submit(vec![lone(0, "a")]);
        rig.begin(&load_request("second", "h", 1000, None)).unwrap();
        let attempts = rig.refuse_writes(0, reason, 600);
        assert_eq!(rig.job(1).state, JobState::Queued);
        assert!(rig.job(1).waiting.unwrap().contains(reason));
        assert_eq!(rig.cluster.loads.iter().count(), 1);
        assert!((16..100).contains(&attempts), "{attempts} attempts");

        rig.tell(2, Report::Probed(address(1), true));
        rig.wait(1);
        rig.finish();
        assert_eq!(*rig.job(1).stored_on, ["m1", "m2"]);
    }
}

#[test]
fn a_job_waits_for_a_failing_disk_that_nothing_can_replace_and_goes_on_when_it_recovers() {
    let mut rig = Rig::new(2, None);
    rig.submit(vec![lone(0, "a")]);
    rig.refuse_writes(0, READ_ONLY, 600);
    rig.wait(35);
    rig.finish();
    assert_eq!(rig.job(1).state, JobState::Done);
}

#[test]
fn a_draining_node_works_in_place_of_a_disk_that_cannot_store() {
    let mut rig = Rig::new(3, None);
    rig.held_repairs = Some(Vec::new());
    rig.act(|cluster| cluster.drain("n2")).unwrap();
    rig.submit(vec![lone(0, "a")]);
    rig.refuse_writes(0, FULL, 10);
    rig.finish();
    assert_eq!(*rig.job(1).stored_on, ["m1", "m2"]);
}

#[test]
fn a_job_waits_for_the_last_copy_of_some_ids_while_its_holder_sits_out() {
    let mut rig = Rig::new(5, None);
    let ids = rig.cluster.tables.snapshots.named("g").unwrap().id().ids();
    rig.held_repairs = Some(Vec::new());
    rig.tell(3, Report::Probed(address(1), false));
    let only_there = *rig.disks[1].keys().find(|(object, _)| *object == ids).unwrap();
    for node in [0, 2, 3, 4] {
        rig.disks[node].remove(&only_there);
        rig.tell(node, Report::Damage);
    }
    rig.wait(1);
    for (node, _) in rig.held_repairs.replace(Vec::new()).unwrap() {
        rig.tell(node, Report::Stock(rig.stock(node), None));
    }
    rig.wait(70);
    rig.submit_to("g", vec![lone(0, "a")], 1);
    for _ in 0..20 {
        rig.fail(0, Fault::Unreadable("no node has it".into()));
        rig.wait(2);
    }
    assert_eq!(rig.running(), [1]);
}

#[test]
fn jobs_and_loads_outlast_disks_that_are_all_full_for_twenty_seconds() {
    for nodes in [2, 3, 6] {
        let mut rig = Rig::new(nodes, None);
        rig.loads_hang = true;
        rig.submit(vec![lone(0, "a")]);
        rig.begin(&load_request("second", "h", 1000, None)).unwrap();
        rig.fill_every_disk(20);
        assert!(rig.job(1).waiting.unwrap().contains(FULL));
        rig.wait(10);
        assert_eq!(rig.cluster.loads.iter().count(), 1);
        rig.finish();
        assert_eq!(rig.job(1).state, JobState::Done);
    }
}

#[test]
fn a_job_outlasts_many_disks_that_are_found_full_one_after_another() {
    let mut rig = Rig::new(12, None);
    rig.submit_to("g", vec![lone(0, "a")], 1);
    for node in 0..10 {
        assert_eq!(rig.refuse_writes(node, FULL, 1), 1);
    }
    rig.finish();
    assert_eq!(rig.job(1).state, JobState::Done);
}

#[test]
fn a_load_that_fills_every_disk_fails_although_another_machine_sits_out() {
    let mut rig = Rig::new(6, None);
    rig.loads_hang = true;
    rig.tell(2, Report::Probed(address(1), false));
    rig.begin(&load_request("second", "h", 1000, None)).unwrap();
    rig.fill_every_disk(120);
    assert_eq!(rig.cluster.loads.iter().count(), 0);
}

#[test]
fn a_job_that_fills_every_disk_fails_although_another_machine_sits_out() {
    let mut rig = Rig::new(6, None);
    rig.tell(2, Report::Probed(address(1), false));
    rig.submit_to("g", vec![lone(0, "a")], 1);
    rig.fill_every_disk(120);
    assert_eq!(rig.job(1).state, JobState::Failed);
}

#[test]
fn a_job_does_not_wait_for_a_disk_that_has_hung_since_before_its_snapshot_was_loaded() {
    let mut rig = Rig::new(6, None);
    rig.hang(5..6);
    rig.wait(10);
    rig.begin(&load_request("second", "h", 1000, None)).unwrap();
    (0..3).for_each(|node| rig.kill(node));
    rig.act(|cluster| cluster.stop_awaiting(&["m0", "m1", "m2"].map(String::from))).unwrap();
    rig.act(|cluster| cluster.give_up_nodes(&["m0", "m1", "m2"].map(String::from))).unwrap();
    rig.submit_to("h", vec![lone(0, "a")], 0);
    for _ in 0..40 {
        rig.wait(2);
        rig.greet(5, NodeHello { is_disk_hung: true, ..rig.hello(5) });
    }
    assert_eq!(rig.job(1).state, JobState::Failed);
}

#[test]
fn a_new_leader_lets_in_nodes_whose_disks_hang_only_while_most_do() {
    for (hung, up) in [(1, 2), (2, 3), (3, 3)] {
        let mut rig = one_job_done(3);
        rig.hang(0..hung);
        rig.change_leader();
        for _ in 0..10 {
            for node in 0..3 {
                if rig.cluster.members.roster().at(&address(node)).is_none() {
                    rig.greet(node, NodeHello { is_disk_hung: node < hung, ..rig.hello(node) });
                }
            }
            assert!(rig.cluster.members.roster().up().count() <= up);
            assert_eq!(rig.cluster.members.ring().nodes().len(), 3 - hung);
            rig.wait(2);
        }
        assert_eq!(rig.cluster.members.roster().up().count(), up);
    }
}
