//! The verdicts, on machines whose speeds the test decides.

use std::collections::BTreeMap;
use std::time::Duration;

use phantom_protocol::{Resource, Speed, Vitals};
use phantom_transport::Address;

use super::{Health, Peer};
use crate::ids::NodeId;

const TICK: Duration = Duration::from_millis(100);
const RESOURCES: [Resource; 3] = [Resource::Processor, Resource::Link, Resource::Disk];

fn healthy(resource: Resource) -> f64 {
    match resource {
        Resource::Processor => 8.0,
        Resource::Link => 400e6,
        Resource::Disk => 200e6,
    }
}

struct Rig {
    health: Health,
    now: Duration,
    machines: Vec<String>,
    addresses: Vec<Address>,
    /// Speeds as shares of the healthy one, where they differ from it.
    speeds: BTreeMap<(usize, Resource), Speed>,
    /// What the next measurements of the first node's processor find instead, the last first.
    flukes: Vec<Option<f64>>,
    /// Whether every node's vitals make all its resources suspect.
    is_busy: bool,
    /// How long the first node takes to answer, and the answers that it has yet to give, each with its time.
    delay: Duration,
    late_answers: Vec<(Duration, Resource, u64, Speed)>,
    measurements: usize,
    /// How many of those took all that a link has.
    filled_links: usize,
    /// When any node became slow or well.
    changes: Vec<Duration>,
}

impl Rig {
    fn new(nodes: usize) -> Self {
        Self {
            health: Health::default(),
            now: Duration::ZERO,
            machines: (0..nodes).map(|node| format!("m{node}")).collect(),
            addresses: (0..nodes).map(|node| Address::new(&format!("host{node}"), 1)).collect(),
            speeds: BTreeMap::new(),
            flukes: Vec::new(),
            is_busy: true,
            delay: Duration::ZERO,
            late_answers: Vec::new(),
            measurements: 0,
            filled_links: 0,
            changes: Vec::new(),
        }
    }

    fn set(&mut self, node: usize, resource: Resource, share: f64) {
        self.speeds.insert((node, resource), Speed::exactly(share));
    }

    fn slow(&self) -> Vec<usize> {
        (0..self.machines.len()).filter(|&node| self.health.finding(NodeId(node)).is_some()).collect()
    }

    fn vitals(&self) -> Vitals {
        let idle = Vitals { cores: 8, seconds: 1.0, ..Vitals::default() };
        let busy =
            Vitals { was_stalled: true, received: 20_000_000, synced: 1_000_000, disk_wait: 0.9, ..idle };
        if self.is_busy { busy } else { idle }
    }

    fn wait(&mut self, seconds: f64) {
        for _ in 0..(seconds * 10.0).round() as u32 {
            self.now += TICK;
            if self.now.subsec_millis() == 0 {
                (0..self.machines.len())
                    .for_each(|node| self.health.note_vitals(NodeId(node), self.vitals(), self.now));
            }
            let before = self.slow();
            self.tick();
            if self.slow() != before {
                self.changes.push(self.now);
            }
        }
    }

    fn tick(&mut self) {
        let peer =
            |node| Peer { id: NodeId(node), machine: &self.machines[node], address: &self.addresses[node] };
        let peers: Vec<_> = (0..self.machines.len()).map(peer).collect();
        for (node, order) in self.health.tick(&peers, self.now) {
            let share = self.speeds.get(&(node.0, order.resource)).copied().unwrap_or(Speed::exactly(1.0));
            let may_be_fluke = node.0 == 0 && order.resource == Resource::Processor;
            let fluke = may_be_fluke.then(|| self.flukes.pop()).flatten().flatten();
            let share = fluke.map_or(share, Speed::exactly);
            let healthy = healthy(order.resource);
            let speed = Speed { at_least: share.at_least * healthy, at_most: share.at_most * healthy };
            if node.0 == 0 && !self.delay.is_zero() {
                self.late_answers.push((self.now + self.delay, order.resource, order.round, speed));
            } else {
                self.health.note_speed(node, order.resource, order.round, Some(speed));
            }
            self.measurements += 1;
            self.filled_links += usize::from(order.resource == Resource::Link && order.enough.is_none());
        }
        for (_, resource, round, speed) in self.late_answers.extract_if(.., |(due, ..)| *due <= self.now) {
            self.health.note_speed(NodeId(0), resource, round, Some(speed));
        }
    }
}

#[test]
fn a_machine_that_is_stopped_for_seconds_at_a_time_is_found_but_not_one_that_only_answers_late() {
    for (seconds, share, slow) in [(4, 0.02, vec![0]), (14, 0.02, vec![0]), (4, 1.0, vec![])] {
        let mut rig = Rig::new(5);
        rig.delay = Duration::from_secs(seconds);
        rig.set(0, Resource::Processor, share);
        rig.wait(60.0);
        assert_eq!(rig.slow(), slow);
    }
}

#[test]
fn a_machine_that_slows_down_under_load_is_found_within_seconds_and_taken_back_when_it_recovers() {
    for resource in RESOURCES {
        let mut rig = Rig::new(16);
        rig.wait(20.0);
        rig.set(5, resource, 0.125);
        rig.wait(5.0);
        assert_eq!(rig.slow(), [5]);
        assert_eq!(rig.health.finding(NodeId(5)).unwrap().resource, resource);
        rig.wait(60.0);
        rig.set(5, resource, 1.0);
        rig.wait(12.0);
        assert!(rig.slow().is_empty());
        assert_eq!(rig.changes.len(), 2);
    }
}

#[test]
fn an_idle_cluster_measures_nothing_until_a_check_up_finds_what_no_vitals_show() {
    let mut rig = Rig::new(16);
    rig.is_busy = false;
    rig.set(3, Resource::Link, 0.06);
    rig.set(9, Resource::Disk, 0.05);
    rig.wait(600.0);
    assert_eq!(rig.measurements, 0);
    rig.health.request_check_up();
    rig.wait(1.5);
    assert_eq!(rig.slow(), [3, 9]);
}

#[test]
fn a_slow_link_is_found_although_it_held_up_the_first_measurement_of_all_the_others() {
    let mut rig = Rig::new(5);
    (0..5).for_each(|node| rig.set(node, Resource::Link, 0.05));
    rig.wait(1.1);
    (1..5).for_each(|node| rig.set(node, Resource::Link, 1.0));
    rig.wait(10.0);
    assert_eq!(rig.slow(), [0]);
}

#[test]
fn machines_that_differ_by_a_factor_of_three_are_all_well() {
    let mut rig = Rig::new(16);
    for resource in RESOURCES {
        (0..4).for_each(|node| rig.set(node, resource, 0.34));
    }
    rig.wait(120.0);
    assert_eq!(rig.changes, []);
}

#[test]
fn when_all_or_most_slow_down_together_none_is_blamed() {
    for affected in [9, 16] {
        let mut rig = Rig::new(16);
        rig.wait(20.0);
        for resource in RESOURCES {
            (0..affected).for_each(|node| rig.set(node, resource, 0.02));
        }
        rig.wait(120.0);
        assert_eq!(rig.changes, [], "{affected}");
    }
}

#[test]
fn a_slow_machine_is_taken_back_once_the_others_are_no_faster() {
    let mut rig = Rig::new(8);
    rig.set(0, Resource::Link, 0.05);
    rig.wait(10.0);
    assert_eq!(rig.slow(), [0]);
    rig.is_busy = false;
    (0..8).for_each(|node| rig.set(node, Resource::Link, 0.05));
    rig.wait(180.0);
    assert!(rig.slow().is_empty());
}

#[test]
fn a_machine_whose_own_work_hides_its_speed_is_given_the_benefit_of_the_doubt() {
    let mut rig = Rig::new(8);
    rig.speeds.insert((2, Resource::Disk), Speed { at_least: 0.0, at_most: 0.5 });
    rig.wait(120.0);
    assert_eq!(rig.changes, []);
}

#[test]
fn nodes_that_share_a_link_are_not_blamed_for_each_others_traffic() {
    let mut rig = Rig::new(12);
    for node in 0..5 {
        rig.machines[node] = "crowded".into();
        rig.set(node, Resource::Link, 0.1);
    }
    rig.wait(60.0);
    assert_eq!(rig.changes, []);
}

#[test]
fn a_hiccup_changes_nothing() {
    let mut rig = Rig::new(8);
    for _ in 0..50 {
        rig.set(1, Resource::Processor, 0.01);
        rig.wait(0.8);
        rig.set(1, Resource::Processor, 1.0);
        rig.wait(1.5);
    }
    assert_eq!(rig.changes, []);
}

#[test]
fn a_speed_that_hovers_about_the_threshold_changes_the_verdict_once() {
    let mut rig = Rig::new(8);
    for share in [0.25, 0.4].repeat(20) {
        rig.set(1, Resource::Processor, share);
        rig.wait(30.0);
    }
    assert_eq!(rig.changes.len(), 1);
}

#[test]
fn a_machine_that_fails_whenever_it_is_used_stays_out_twice_as_long_each_time() {
    let mut rig = Rig::new(8);
    while rig.changes.len() < 10 {
        rig.set(1, Resource::Disk, if rig.slow().is_empty() { 0.01 } else { 1.0 });
        rig.wait(0.1);
    }
    for (episode, changes) in rig.changes.chunks(2).enumerate() {
        assert!(changes[1] - changes[0] >= Duration::from_secs(10 << episode), "{:?}", rig.changes);
    }
}

#[test]
fn two_machines_cannot_tell_which_is_the_odd_one() {
    let mut rig = Rig::new(2);
    rig.set(0, Resource::Link, 0.01);
    rig.wait(60.0);
    assert_eq!(rig.measurements, 0);
}

#[test]
fn a_thousand_suspects_are_measured_a_few_at_a_time_and_the_slow_ones_are_found() {
    let mut rig = Rig::new(1000);
    (500..520).for_each(|node| rig.set(node, Resource::Link, 0.05));
    rig.wait(40.0);
    assert_eq!(rig.slow(), Vec::from_iter(500..520));
    assert!(rig.measurements < 40 * 3 * 60, "{}", rig.measurements);
}

#[test]
fn the_nodes_of_a_slow_machine_are_found_together_although_only_one_raises_a_suspicion() {
    for resource in RESOURCES {
        let mut rig = Rig::new(24);
        rig.is_busy = false;
        for node in 0..4 {
            rig.machines[node] = "crowded".into();
            rig.addresses[node] = Address::new("crowded", node as u16);
            rig.set(node, resource, 0.02);
        }
        // The last has a disk and cores of its own.
        if resource != Resource::Link {
            rig.set(3, resource, 1.0);
        }
        rig.wait(1.0);
        rig.health.watches[resource as usize].suspect(NodeId(0), rig.now);
        rig.wait(5.0);
        assert_eq!(rig.slow(), Vec::from_iter(0..if resource == Resource::Link { 4 } else { 3 }));
        rig.speeds.clear();
        rig.wait(30.0);
        assert!(rig.slow().is_empty());
    }
}

/// An idle cluster whose first four nodes share a machine. The first has been found slow in these resources.
fn one_slow_node_of_four(resources: &[Resource]) -> Rig {
    let mut rig = Rig::new(24);
    rig.is_busy = false;
    for node in 0..4 {
        rig.machines[node] = "crowded".into();
        rig.addresses[node] = Address::new("crowded", node as u16);
    }
    for &resource in resources {
        rig.set(0, resource, 0.02);
        rig.health.watches[resource as usize].suspect(NodeId(0), rig.now);
    }
    rig.wait(20.0);
    rig
}

#[test]
fn the_sound_nodes_beside_a_slow_one_are_not_measured_for_as_long_as_it_is_slow() {
    let mut rig = one_slow_node_of_four(&[Resource::Disk]);
    rig.measurements = 0;
    rig.wait(600.0);
    assert_eq!(rig.slow(), [0]);
    assert!(rig.measurements < 100, "{}", rig.measurements);
}

#[test]
fn a_node_whose_link_seems_slow_because_it_is_stopped_does_not_take_its_machine_with_it() {
    assert_eq!(one_slow_node_of_four(&[Resource::Processor, Resource::Link]).slow(), [0]);
}

#[test]
fn one_good_measurement_clears_a_disk_but_not_a_processor() {
    let is_found = |resource| {
        let mut verdict = super::verdict::Verdict::default();
        for (round, share) in (0..).zip([0.05, 0.05, 0.5, 0.05, 0.05]) {
            let typical = healthy(resource);
            verdict.weigh(resource, Speed::exactly(share * typical), typical, 3, TICK * round);
        }
        verdict.finding().is_some()
    };
    assert_eq!([Resource::Disk, Resource::Processor].map(is_found), [false, true]);
}

/// Four busy nodes on one host.
fn on_one_host() -> Rig {
    let mut rig = Rig::new(4);
    rig.addresses = (0..4).map(|port| Address::new("host", port)).collect();
    rig
}

#[test]
fn a_stopped_node_gains_no_respite_from_one_or_two_measurements_that_find_it_well() {
    const WELL: Option<f64> = Some(1.0);
    // The node has been sound for different times, so that its stops begin at every point of a respite.
    for sound_for in 0..15 {
        for flukes in [vec![WELL], vec![WELL, WELL], vec![WELL, None], vec![WELL, None, WELL]] {
            let mut rig = on_one_host();
            rig.wait(sound_for.into());
            rig.is_busy = false;
            rig.wait(10.0);
            rig.is_busy = true;
            rig.set(0, Resource::Processor, 0.05);
            rig.flukes = flukes.clone();
            rig.wait(6.0);
            assert_eq!(rig.slow(), [0], "{flukes:?} after {sound_for} s");
        }
    }
}

#[test]
fn sound_nodes_on_a_starved_host_are_not_blamed_and_still_get_their_respites() {
    let mut rig = on_one_host();
    // One measurement in five is low, two at a time.
    rig.flukes = (0..3000).map(|number| (number % 10 < 2).then_some(0.05)).collect();
    rig.wait(600.0);
    assert_eq!(rig.changes, []);

    rig.flukes = vec![None; 600];
    rig.wait(600.0);
    assert!(rig.flukes.len() > 300, "{} measurements", 600 - rig.flukes.len());
}

#[test]
fn what_a_load_leaves_of_the_links_is_not_taken_for_their_speed() {
    let mut rig = Rig::new(5);
    (0..5).for_each(|node| rig.set(node, Resource::Link, 0.1));
    rig.wait(20.0);
    assert_eq!(rig.health.link_speed(), None);
    (0..5).for_each(|node| rig.set(node, Resource::Link, 1.0));
    rig.health.request_check_up();
    rig.wait(2.0);
    assert_eq!(rig.health.link_speed(), Some(healthy(Resource::Link)));
}

#[test]
fn a_slow_link_is_charged_only_while_it_is_full_and_only_against_the_next_slowest() {
    let lost_in_100_s = |is_busy, next_slowest| {
        let mut rig = Rig::new(16);
        rig.set(0, Resource::Link, 0.05);
        rig.set(1, Resource::Link, next_slowest);
        rig.wait(10.0);
        assert_eq!(rig.slow(), [0]);
        rig.is_busy = is_busy;
        rig.wait(1.0);
        let before = rig.health.toll(NodeId(0)).unwrap().lost;
        rig.wait(100.0);
        (rig.health.toll(NodeId(0)).unwrap().lost - before).as_secs_f64().round()
    };
    assert_eq!(
        [lost_in_100_s(true, 1.0), lost_in_100_s(true, 0.25), lost_in_100_s(false, 1.0)],
        [95.0, 80.0, 0.0]
    );
}

#[test]
fn a_link_that_has_recovered_is_taken_back_while_its_own_traffic_blurs_its_speed() {
    let mut rig = Rig::new(16);
    rig.set(0, Resource::Link, 0.05);
    rig.wait(20.0);
    assert_eq!(rig.slow(), [0]);
    rig.speeds.insert((0, Resource::Link), Speed { at_least: 0.25, at_most: 0.5 });
    rig.wait(8.0);
    assert!(rig.slow().is_empty());
}

#[test]
fn one_doubtful_link_does_not_have_the_links_of_all_suspects_filled() {
    let mut rig = Rig::new(128);
    rig.speeds.insert((0, Resource::Link), Speed { at_least: 0.1, at_most: 0.5 });
    rig.wait(10.0);
    rig.filled_links = 0;
    rig.wait(100.0);
    // Each takes 0.4 s, so this is a hundredth of the links' time.
    assert!((1..320).contains(&rig.filled_links), "{}", rig.filled_links);
}

#[test]
fn links_that_carry_nothing_during_a_check_up_still_have_a_speed_to_plan_with() {
    let mut rig = Rig::new(8);
    (0..8).for_each(|node| rig.set(node, Resource::Link, 0.0));
    rig.health.request_check_up();
    rig.wait(10.0);
    assert!(rig.health.link_speed().unwrap() > 0.0);
}
