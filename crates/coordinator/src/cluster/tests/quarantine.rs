//! A quarantine that outlasts its cause costs no copy and no job, and a node that stays bad keeps no work from ending.

use super::outages::{FULL, READ_ONLY};
use super::slow::{job, just_enough_memory};
use super::*;
use crate::ids::NodeId;

/// The node that is a rack of its own, or whose memory is needed.
const LAST: usize = 3;

impl Rig {
    fn restart_last(&mut self) {
        self.kill(LAST);
        self.start(LAST);
        self.wait(1);
    }

    /// Has the last node's disk fail for a moment, so often that it has just been quarantined for four minutes.
    fn quarantine_last(&mut self, reason: &str) {
        for _ in 0..5 {
            while !self.left_out().is_empty() {
                self.tick_after(Duration::from_secs(1));
            }
            self.act(|cluster| cluster.on_disk_fault(&address(LAST), reason));
        }
    }

    /// The members of the oldest pass store its answer, and stay ready to do so again by other routes.
    fn store_answer(&mut self) {
        let (run, orders) = self.pass();
        orders.iter().for_each(|(&node, order)| self.finish_on(node, run, order));
    }

    /// Has the only pass store its answer, and once more if the leader asks for that. Returns whether the last node has it.
    fn finish_job(&mut self, id: u64) -> bool {
        self.store_answer();
        if self.job(id).state != JobState::Done {
            self.wait(1);
            self.store_answer();
        }
        assert_eq!(self.job(id).state, JobState::Done);
        self.job(id).stored_on.contains(&format!("m{LAST}"))
    }

    /// If the oldest pass stores on the last node, a member reports that it cannot.
    fn hinder(&mut self, fault: Fault) {
        let run = self.pass().0;
        if self.cluster.runs.get(run).unwrap().nodes().contains(&NodeId(LAST)) {
            self.tell(0, Report::Run(run, Event::Hindered(fault, self.version(run))));
        }
    }
}

fn two_racks() -> Rig {
    let mut rig = Rig::new(4, None);
    rig.label(&[0, 0, 0, 1]);
    rig.wait(10);
    rig
}

/// So many passes are running, and the second rack has refused them so often that its rest has a minute to go.
fn rack_at_rest(passes: usize) -> Rig {
    let mut rig = two_racks();
    rig.quarantine_last(FULL);
    rig.submit_to("g", (0..passes).map(|number| lone(number, "a")).collect(), 1);
    for _ in 0..5 {
        while rig.cluster.members.standing(NodeId(LAST)) != crate::membership::Standing::StoresOnly {
            rig.wait(1);
        }
        rig.wait(1);
        rig.hinder(Fault::Disk(address(LAST), FULL.into()));
    }
    rig.wait(1);
    rig.held_repairs = Some(Vec::new());
    rig
}

#[test]
fn a_quarantined_rack_that_is_sound_again_gets_its_copy_of_each_result_and_load_and_no_work() {
    let causes: [fn(&mut Rig); 3] = [
        |rig| rig.quarantine_last(FULL),
        |rig| rig.quarantine_last(READ_ONLY),
        |rig| (0..20).for_each(|_| rig.restart_last()),
    ];
    for cause in causes {
        let mut rig = two_racks();
        rig.submit_to("g", vec![lone(0, "a")], 1);
        cause(&mut rig);
        rig.wait(1);
        assert!(rig.finish_job(1));
        rig.wait(3);
        rig.submit_to("g", vec![lone(1, "a")], 1);
        assert!(!rig.pass().1.contains_key(&LAST));
        rig.held_repairs = Some(Vec::new());
        rig.finish();
        rig.loads_hang = true;
        rig.begin(&load_request("second", "h", 1000, None)).unwrap();
        let (run, orders) = rig.loads.pop_last().unwrap();
        for (node, order) in orders {
            assert_ne!(node, LAST);
            rig.tell(node, Report::Run(run, Event::AllStored(rig.summary(&order))));
            let loaded = rig.finish_load(run, &order);
            rig.tell(node, loaded);
        }
        assert_eq!((rig.job(2).state, rig.cluster.graphs().len()), (JobState::Done, 2));
        assert_eq!(rig.left_out(), ["n3"]);
        assert_eq!(rig.disks[LAST].len(), rig.copies_on(0..4).len());
    }
}

#[test]
fn a_rack_that_stays_bad_leaves_a_job_the_time_that_it_needs_to_store() {
    let troubles: [fn(&mut Rig); 4] = [
        Rig::restart_last,
        |rig| rig.hinder(Fault::Disk(address(LAST), FULL.into())),
        |rig| rig.hinder(Fault::Disk(address(LAST), READ_ONLY.into())),
        |rig| rig.hinder(Fault::Network(Some(address(LAST)), "it did not answer".into())),
    ];
    for trouble in troubles {
        let mut rig = two_racks();
        rig.submit_to("g", vec![lone(0, "a")], 1);
        for _ in 0..7 {
            while !rig.pass().1.contains_key(&LAST) {
                rig.wait(15);
                rig.fail(0, Fault::Network(None, "a connection was reset".into()));
                rig.wait(1);
            }
            rig.restart_last();
        }
        let run = rig.pass().0;
        rig.tell(0, Report::Run(run, Event::Computed));
        let versions = Vec::from_iter((0..80).map(|_| {
            trouble(&mut rig);
            rig.wait(1);
            rig.version(run)
        }));
        assert!(versions[0] != versions[79], "the rack is tried again");
        assert!(versions.windows(25).any(|window| window[0] == window[24]));
        assert_eq!(rig.pass().0, run);
        rig.store_answer();
        // Its commit tries the rack once more.
        if rig.job(1).state != JobState::Done {
            rig.wait(1);
            rig.tell(0, Report::Run(run, Event::Computed));
            trouble(&mut rig);
            rig.wait(1);
            rig.store_answer();
        }
        assert_eq!(rig.job(1).state, JobState::Done);
    }
}

#[test]
fn a_result_is_stored_in_a_rack_that_has_become_sound_during_a_long_rest() {
    let mut rig = rack_at_rest(1);
    assert!(rig.finish_job(1));
}

#[test]
fn so_is_a_snapshot() {
    let mut rig = rack_at_rest(1);
    rig.loads_hang = true;
    rig.act(|cluster| cluster.cancel(JobId(1))).unwrap();
    rig.act(|cluster| cluster.on_disk_fault(&address(LAST), FULL));
    rig.begin(&load_request("second", "h", 1000, None)).unwrap();
    let (run, orders) = rig.loads.pop_last().unwrap();
    rig.held_repairs = Some(Vec::new());
    for (node, order) in orders {
        rig.tell(node, Report::Run(run, Event::AllStored(rig.summary(&order))));
        let loaded = rig.finish_load(run, &order);
        rig.tell(node, loaded);
    }
    while rig.cluster.graphs().len() < 2 {
        rig.tick_after(Duration::from_millis(100));
    }
    assert!(rig.disks[LAST].keys().any(|(object, _)| *object == run.body()));
}

#[test]
fn a_commit_does_not_end_a_rest_that_other_work_is_using_to_store() {
    let mut rig = rack_at_rest(2);
    let (slow, orders) = rig.passes.pop_last().unwrap();
    orders.keys().for_each(|&node| rig.tell(node, Report::Run(slow, Event::Computed)));
    let version = rig.version(slow);
    rig.store_answer();
    rig.wait(5);
    assert_eq!((rig.job(1).state, rig.version(slow)), (JobState::Running, version));
    rig.act(|cluster| cluster.cancel(JobId(2))).unwrap();
    rig.wait(1);
    assert!(rig.finish_job(1));
}

#[test]
fn nothing_is_copied_again_and_again_for_a_rack_whose_disk_keeps_failing() {
    let mut rig = two_racks();
    rig.quarantine_last(READ_ONLY);
    for round in 0..20 {
        if round == 10 {
            rig.tasks.clear();
        }
        rig.wait(5);
        rig.act(|cluster| cluster.on_disk_fault(&address(LAST), READ_ONLY));
    }
    assert!(rig.tasks.iter().all(|task| task.fetch.is_empty()));
}

#[test]
fn a_job_that_needs_the_memory_of_a_quarantined_node_recalls_it() {
    let mut rig = just_enough_memory();
    rig.quarantine_last(FULL);
    for id in 1..=2 {
        rig.submit(job());
        rig.wait(70);
        rig.finish();
        assert_eq!(rig.job(id).state, JobState::Done);
        rig.act(|cluster| cluster.on_disk_fault(&address(LAST), FULL));
    }
}

#[test]
fn a_job_that_runs_out_of_memory_without_a_quarantined_node_is_tried_with_it() {
    let mut rig = Rig::new(4, None);
    rig.quarantine_last(FULL);
    rig.submit_to("g", vec![lone(0, "a")], 1);
    for _ in 0..20 {
        if !rig.pass().1.contains_key(&LAST) {
            rig.fail(0, Fault::OutOfMemory("the limit was reached".into()));
            rig.wait(1);
        }
    }
    rig.finish();
    assert_eq!(rig.job(1).state, JobState::Done);
}

#[test]
fn a_job_that_needs_a_node_whose_disk_stays_bad_tries_it_once_and_fails() {
    for reason in [FULL, READ_ONLY] {
        let mut rig = just_enough_memory();
        rig.quarantine_last(reason);
        rig.submit(job());
        assert_eq!(rig.refuse_writes(LAST, reason, 140), 1);
        assert_eq!(rig.job(1).state, JobState::Failed);
    }
}

#[test]
fn quarantines_are_forgotten_once_a_node_has_long_been_sound() {
    let mut rig = Rig::new(4, None);
    rig.quarantine_last(FULL);
    (0..1300).for_each(|_| rig.tick_after(Duration::from_secs(1)));
    rig.act(|cluster| cluster.on_disk_fault(&address(LAST), FULL));
    rig.wait(17);
    assert!(rig.left_out().is_empty());
}
