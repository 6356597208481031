//! Bad disks do not take turns to end a piece of work, while enough others are sound.

use phantom_storage::FreeSpace;

use super::outages::{FULL, READ_ONLY};
use super::*;

impl Rig {
    fn report_room(&mut self, nodes: Range<usize>, bytes: u64) {
        for node in nodes {
            let free_space = Some(FreeSpace { device: 0, bytes });
            self.tell(node, Report::Heartbeat(Vitals { free_space, ..self.vitals(node) }));
        }
    }

    /// After longer than the first quarantines, the attempt that is running meets one of the `bad` disks, if it stores on any.
    fn meet_one_of(&mut self, bad: Range<usize>, reason: &str) -> bool {
        (0..70).for_each(|_| self.tick_after(Duration::from_secs(1)));
        let attempt = self.cluster.runs.attempts().next().expect("the work has not been given up");
        let Some(node) = attempt.nodes().into_iter().map(|id| id.0).find(|node| bad.contains(node)) else {
            return false;
        };
        let fault = Fault::Disk(address(node), reason.into());
        self.tell(node, Report::Run(attempt.run, Event::Failed(fault)));
        self.wait(1);
        true
    }

    fn begin_long_load(&mut self) {
        self.loads_hang = true;
        self.begin(&load_request("second", "h", 1000, None)).unwrap();
    }
}

#[test]
fn a_load_or_a_job_comes_to_run_on_the_few_machines_that_have_room() {
    let starts: [fn(&mut Rig); 2] = [Rig::begin_long_load, |rig| {
        rig.submit_to("g", vec![lone(0, "a")], 1);
    }];
    for start in starts {
        let mut rig = Rig::new(15, None);
        rig.report_room(0..3, 1 << 40);
        rig.report_room(3..15, 1 << 30);
        start(&mut rig);
        assert!((0..6).any(|_| !rig.meet_one_of(3..15, FULL)));
        assert_eq!(rig.cluster.runs.attempts().next().unwrap().group.nodes().len(), 3);
    }
}

#[test]
fn the_next_attempt_leaves_out_every_disk_that_the_earlier_ones_have_met_and_no_sound_one() {
    for reason in [FULL, READ_ONLY] {
        let mut rig = Rig::new(8, None);
        rig.report_room(0..8, 1 << 30);
        rig.begin_long_load();
        assert!((0..3).all(|_| rig.meet_one_of(5..8, reason)));
        assert_eq!(rig.left_out(), ["n5", "n6", "n7"]);
        assert!(!rig.meet_one_of(5..8, reason));
        assert!(rig.left_out().is_empty());
    }
}

#[test]
fn a_small_disk_stays_if_it_has_far_more_room_than_the_full_ones() {
    let mut rig = Rig::new(8, None);
    rig.report_room(0..2, 1 << 40);
    rig.report_room(2..5, 1 << 30);
    rig.report_room(5..8, 1 << 20);
    rig.begin_long_load();
    assert!((0..6).any(|_| !rig.meet_one_of(5..8, FULL)));
    assert_eq!(rig.cluster.runs.attempts().next().unwrap().group.nodes().len(), 5);
}

#[test]
fn a_disk_that_was_full_earlier_is_used_again_if_too_few_others_are_left() {
    let mut rig = Rig::new(3, None);
    rig.begin_long_load();
    assert!(rig.meet_one_of(0..1, FULL));
    assert!(rig.meet_one_of(1..2, FULL));
    assert_eq!(rig.left_out(), ["n1"]);
}
