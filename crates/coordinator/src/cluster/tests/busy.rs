//! Load puts no node out, and a fault of many nodes costs one epoch and one layout.

use std::collections::BTreeSet;

use super::*;

const NODES: usize = 300;
const RACK: Range<usize> = 270..NODES;

fn one_job_running() -> Rig {
    let mut rig = Rig::new(NODES, None);
    rig.submit_to("g", vec![lone(0, "a")], 1);
    rig.wait(1);
    rig
}

impl Rig {
    fn lag(&mut self, node: usize) {
        self.tell(node, Report::Heartbeat(Vitals { lag: Duration::from_secs(3), ..self.vitals(node) }));
    }

    /// The probes that the leader orders after an event, which are left unanswered.
    fn probes_after(&mut self, event: impl FnOnce(&mut Cluster)) -> Vec<(usize, usize)> {
        self.unanswered_probes = Some(Vec::new());
        self.act(event);
        self.unanswered_probes.replace(Vec::new()).unwrap()
    }

    fn epochs(&self) -> u64 {
        self.cluster.status().epoch - Term(1).first_epoch().0
    }

    /// How many layouts have been ordered since [`Self::held_builds`] was set.
    fn builds(&self) -> usize {
        let run =
            |(_, report): &(usize, Report)| if let Report::Run(run, _) = report { Some(*run) } else { None };
        BTreeSet::from_iter(self.held_builds.iter().flatten().map(run)).len()
    }
}

#[test]
fn a_hundred_failed_probes_of_nodes_that_lag_put_nobody_out_and_start_no_survey() {
    let mut rig = one_job_running();
    let run = rig.pass().0;
    for from in 0..100 {
        let to = from + 100;
        rig.lag([from, to][from % 2]);
        let session = rig.sessions[from];
        assert_eq!(rig.probes_after(|it| it.hear(session, Report::Probed(address(to), false))), []);
    }
    rig.wait(20);
    assert_eq!((rig.left_out().len(), rig.epochs(), rig.pass().0), (0, 0, run));
}

#[test]
fn a_probe_of_a_node_that_the_leader_does_not_hear_either_finds_no_cut() {
    let mut rig = Rig::new(8, None);
    rig.hush(3..4, 5);
    rig.tell(0, Report::Probed(address(3), false));
    rig.hush(0..0, 1);
    // This one began during the pause.
    rig.tell(1, Report::Probed(address(3), false));
    assert_eq!(rig.left_out().len(), 0);
}

#[test]
fn young_work_waits_for_a_peer_that_is_behind() {
    for is_behind in [false, true] {
        let mut rig = Rig::new(6, None);
        rig.submit_to("g", vec![lone(0, "a")], 1);
        rig.wait(9);
        if is_behind {
            rig.lag(2);
        }
        assert_eq!(rig.bears(0, 2, 8), is_behind);
    }
}

#[test]
fn a_node_that_is_both_behind_and_cut_off_goes_when_it_has_caught_up_or_after_a_minute() {
    for (lags_for, goes_after) in [(5, 12), (1000, 64)] {
        let mut rig = Rig::new(6, None);
        rig.lag(2);
        rig.tell(0, Report::Probed(address(2), false));
        let has_gone = |&second: &u32| {
            rig.unanswered_probes = Some(Vec::new());
            rig.wait(1);
            if second < lags_for {
                rig.lag(2);
            }
            assert_eq!(rig.unanswered_probes.take().unwrap(), [(0, 2)]);
            rig.tell(0, Report::Probed(address(2), false));
            rig.left_out() == ["n2"]
        };
        assert_eq!((1..100).find(has_gone), Some(goes_after));
    }
}

#[test]
fn a_node_that_is_behind_is_tried_by_few_at_a_time_and_by_all_in_turn() {
    let mut rig = Rig::new(NODES, None);
    (1..NODES).for_each(|from| rig.tell(from, Report::Probed(address(0), false)));
    rig.lag(0);
    let rounds = Vec::from_iter((0..75).map(|_| rig.probes_after(|it| it.members.probe_cuts(&mut it.cx))));
    assert_eq!(rounds.iter().map(Vec::len).max(), Some(4));
    assert_eq!(BTreeSet::from_iter(rounds.concat()).len(), NODES - 1);
}

#[test]
fn a_rack_that_falls_silent_over_three_seconds_costs_one_epoch_and_one_layout() {
    let mut rig = Rig::new(NODES, None);
    rig.label(&Vec::from_iter((0..NODES).map(|node| node / RACK.len())));
    rig.submit_to("g", vec![lone(0, "a")], 1);
    rig.wait(1);
    let before = rig.epochs();
    rig.held_builds = Some(Vec::new());
    for last in RACK {
        rig.silent = RACK.start..last + 1;
        rig.tick_after(Duration::from_millis(100));
    }
    rig.wait(15);
    assert!(rig.epochs() <= before + 1, "{} epochs", rig.epochs() - before);
    assert_eq!((rig.cluster.members.ring().nodes().len(), rig.builds()), (RACK.start, 1));
}

#[test]
fn a_rack_that_is_cut_from_its_peers_costs_one_epoch_and_one_layout_and_none_as_it_heals() {
    let mut rig = one_job_running();
    rig.held_builds = Some(Vec::new());
    let is_cut = |(from, to): (usize, usize)| RACK.contains(&from) != RACK.contains(&to);
    let session = rig.sessions[0];
    let survey = rig.probes_after(|it| it.hear(session, Report::Probed(address(RACK.start), false)));
    let (failing, passing): (Vec<_>, Vec<_>) = survey.into_iter().partition(|&link| is_cut(link));
    passing.into_iter().for_each(|(from, to)| rig.tell(from, Report::Probed(address(to), true)));
    rig.wait(7);
    for some in failing.chunks(10) {
        rig.tick_after(Duration::from_millis(100));
        some.iter().for_each(|&(from, to)| rig.tell(from, Report::Probed(address(to), false)));
    }
    rig.wait(1);
    assert_eq!((rig.cluster.members.ring().nodes().len(), rig.epochs(), rig.builds()), (RACK.start, 1, 1));

    rig.tell(0, Report::Probed(address(RACK.start), true));
    failing.into_iter().for_each(|(from, to)| rig.tell(from, Report::Probed(address(to), true)));
    assert_eq!((rig.cluster.members.ring().nodes().len(), rig.epochs()), (NODES, 1));
}

#[test]
fn the_last_links_of_a_node_to_heal_put_no_other_out() {
    let mut rig = Rig::new(8, None);
    rig.unanswered_probes = Some(Vec::new());
    (1..8).for_each(|to| rig.tell(0, Report::Probed(address(to), false)));
    for to in 1..8 {
        assert_eq!(rig.left_out(), ["n0"]);
        rig.tell(0, Report::Probed(address(to), true));
    }
}

#[test]
fn nodes_that_return_one_by_one_get_one_layout() {
    let mut rig = Rig::new(NODES, None);
    RACK.for_each(|node| rig.kill(node));
    let mut layouts = BTreeSet::new();
    let mut run_a_job = |rig: &mut Rig| {
        rig.submit_to("g", vec![lone(0, "a")], 1);
        rig.wait(2);
        let members = rig.pass().1;
        layouts.insert(members[&0].layout);
        rig.finish();
        members.len()
    };
    let at_first = run_a_job(&mut rig);
    let mut at_last = 0;
    for some in Vec::from_iter(RACK).chunks(6) {
        some.iter().for_each(|&node| rig.start(node));
        at_last = run_a_job(&mut rig);
    }
    assert!(at_last > at_first);
    assert_eq!(layouts.len(), 2);
}

#[test]
fn a_few_late_machines_among_many_are_no_strain() {
    for (late, is_strain) in [(3, false), (30, true)] {
        let mut rig = Rig::new(NODES, None);
        rig.hush(0..late, 4);
        rig.hush(0..0, 1);
        assert_eq!(rig.cluster.members.is_strained(), is_strain);
    }
}
