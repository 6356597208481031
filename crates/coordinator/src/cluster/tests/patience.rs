//! Running work waits for a silent node until that has cost as much as giving it up would. Nothing else waits.

use super::*;

impl Rig {
    /// Six nodes that have an output, and a pass that has run unsaved for so long.
    fn with_unsaved_work(seconds: u32) -> Self {
        let mut rig = Self::new(6, None);
        rig.submit_to("g", vec![lone(0, "a")], 1);
        rig.finish();
        rig.submit_to("g", vec![lone(1, "a")], 1);
        rig.wait(seconds);
        rig
    }

    /// Whether the leader tells a node to go on waiting for a peer that has been silent for so long.
    pub fn bears(&mut self, node: usize, peer: usize, seconds: u32) -> bool {
        self.cluster
            .hear(self.sessions[node], Report::Silent(address(peer), Duration::from_secs(seconds.into())));
        let orders = self.cluster.reconcile().orders;
        let answer =
            |(_, order): (_, Order)| if let Order::Bear(is_borne) = order { Some(is_borne) } else { None };
        orders.into_iter().find_map(answer).unwrap()
    }

    /// Has a link be silent until the leader gives it up, and returns after how many seconds that was.
    fn seconds_borne(&mut self, node: usize, peer: usize) -> u32 {
        self.wait(7);
        let is_given_up = |&seconds: &u32| {
            self.wait(1);
            !self.bears(node, peer, seconds)
        };
        (8..1000).find(is_given_up).unwrap()
    }
}

#[test]
fn a_silent_node_is_down_and_its_copies_are_made_anew_while_its_pass_waits_and_then_goes_on() {
    let mut rig = Rig::with_unsaved_work(120);
    let (run, epoch) = (rig.pass().0, rig.cluster.status().epoch);
    let held = Vec::from_iter(rig.disks[2].keys().copied());
    assert_eq!(rig.hush(2..3, 9), 5);
    let manifest = crate::queries::results::manifest(rig.cluster.view(), JobId(1), &[], &[], None).unwrap();
    assert!(manifest.parts.iter().all(|part| part.output.holders[0] != "url2"));
    rig.wait(15);
    for part in held {
        assert_eq!(rig.disks.iter().filter(|disk| disk.contains_key(&part)).count(), 3, "{part:?}");
    }
    assert_eq!(rig.hush(0..0, 1), 6);
    assert_eq!((rig.pass().0, rig.cluster.status().epoch), (run, epoch));
    rig.finish();
    assert_eq!((rig.job(2).state, rig.job(2).resumed_from), (JobState::Done, vec![]));
}

#[test]
fn new_work_does_without_a_node_that_running_work_waits_for() {
    let mut rig = Rig::with_unsaved_work(120);
    rig.hush(2..3, 9);
    rig.loads_hang = true;
    rig.begin(&load_request("k", "h", 1000, None)).unwrap();
    assert_eq!(Vec::from_iter(rig.loads.values().flat_map(BTreeMap::keys).copied()), [0, 1, 3, 4, 5]);
    assert_eq!(rig.job(2).resumed_from, [0u64; 0]);
}

#[test]
fn a_node_that_is_known_to_be_dead_is_replaced_at_once_and_one_that_stays_unheard_in_32_s() {
    for is_killed in [true, false] {
        let mut rig = Rig::with_unsaved_work(600);
        if is_killed {
            rig.kill(2);
        } else {
            rig.hush(2..3, 31);
            assert_eq!(rig.job(2).resumed_from, [0u64; 0]);
        }
        rig.wait(2);
        assert_eq!(rig.job(2).resumed_from, [0]);
    }
}

#[test]
fn a_silent_link_is_borne_for_as_long_as_the_work_had_run_unsaved() {
    for (unsaved, borne) in [(2, 8..=8), (40, 40..=43), (300, 300..=303)] {
        let seconds = Rig::with_unsaved_work(unsaved).seconds_borne(0, 2);
        assert!(borne.contains(&seconds), "{seconds} s after {unsaved} s");
    }
}

#[test]
fn a_node_that_is_cut_off_is_down_at_once_and_loses_its_work_at_the_price() {
    let mut rig = Rig::with_unsaved_work(60);
    let run = rig.pass().0;
    rig.wait(8);
    rig.tell(0, Report::Probed(address(2), false));
    assert_eq!(rig.left_out(), ["n2"]);
    rig.wait(48);
    assert_eq!(rig.pass().0, run);
    rig.wait(10);
    assert_eq!(Vec::from_iter(rig.pass().1.into_keys()), [0, 1, 3, 4, 5]);
}

#[test]
fn the_silences_of_one_node_add_up_and_those_that_many_report_count_once() {
    let mut rig = Rig::with_unsaved_work(60);
    let is_given_up = |_: &u32| {
        rig.wait(22);
        ![0, 1, 3].into_iter().all(|node| rig.bears(node, 2, 20))
    };
    assert_eq!((1..20).find(is_given_up), Some(4));
}

#[test]
fn each_false_alarm_at_least_doubles_the_patience() {
    let mut rig = Rig::with_unsaved_work(1);
    let borne = [(0, 1), (2, 3), (4, 5), (1, 0)].map(|(node, peer)| {
        let seconds = rig.seconds_borne(node, peer);
        rig.fail(node, Fault::Network(Some(address(peer)), "it was silent".into()));
        rig.tell(node, Report::Probed(address(peer), true));
        rig.wait(1);
        seconds
    });
    // A tenth of the time that passes is forgotten.
    assert!(borne[0] == 8 && borne[2] >= 16 && borne[3] >= 29, "{borne:?}");
    assert!(borne.is_sorted(), "{borne:?}");

    // It does not last once the work is saved and the alarms are long past.
    rig.wait(10 * 4 * borne[3]);
    rig.checkpoint(1, 0..6);
    assert_eq!(rig.seconds_borne(2, 0), 8);
}

#[test]
fn a_link_that_stays_cut_is_waited_for_only_once_although_others_reach_both_ends() {
    let mut rig = Rig::with_unsaved_work(60);
    rig.seconds_borne(0, 2);
    rig.tell(2, Report::Probed(address(0), false));
    rig.fail(0, Fault::Network(Some(address(2)), "it was silent".into()));
    rig.tell(1, Report::Probed(address(2), true));
    rig.wait(1);
    assert_eq!((rig.pass().1.len(), rig.job(2).resumed_from), (5, vec![0]));
    assert_eq!(rig.seconds_borne(3, 4), 8);
}

#[test]
fn a_pass_does_not_wait_for_a_node_that_only_stores_for_it() {
    let mut rig = Rig::new(6, None);
    rig.submit_to("g", vec![lone(0, "a")], 3);
    rig.wait(120);
    let members = Vec::from_iter(rig.pass().1.into_keys());
    let outsider = (0..6).find(|node| !members.contains(node)).unwrap();
    assert!(rig.bears(members[0], members[1], 8));
    assert!(!rig.bears(members[0], outsider, 8));
}
