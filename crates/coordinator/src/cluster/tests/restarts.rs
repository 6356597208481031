//! Work goes on during a rolling restart.

use super::*;

const NODES: usize = 24;
/// Longer than a restart, which takes one.
const SECONDS_TO_BUILD: u64 = 4;

/// Nodes that take their time to build a layout, and that save when they are asked to.
struct Night {
    rig: Rig,
    building_since: BTreeMap<RunId, Duration>,
    computed_at: Duration,
    longest_stall: Duration,
}

impl Night {
    fn new() -> Self {
        let mut rig = Rig::new(NODES, None);
        rig.submit_to("g", vec![lone(0, "a")], 1);
        rig.wait(5);
        rig.held_builds = Some(Vec::new());
        Self { computed_at: rig.now, rig, building_since: BTreeMap::new(), longest_stall: Duration::ZERO }
    }

    fn wait_a_second(&mut self) {
        let rig = &mut self.rig;
        rig.wait(1);
        let is_built = |(_, report): &mut (usize, Report)| {
            let Report::Run(run, _) = report else { unreachable!() };
            (rig.now - *self.building_since.entry(*run).or_insert(rig.now)).as_secs() >= SECONDS_TO_BUILD
        };
        for (node, report) in Vec::from_iter(rig.held_builds.as_mut().unwrap().extract_if(.., is_built)) {
            rig.tell(node, report);
        }
        let was_asked = !std::mem::take(&mut rig.asked_to_save).is_empty();
        self.longest_stall = self.longest_stall.max(rig.now - self.computed_at);
        let running = rig.cluster.view().running_passes().map(|(_, attempt)| attempt.run).next();
        if let Some(run) = running {
            self.computed_at = rig.now;
            if was_asked {
                rig.passes.retain(|&other, _| other == run);
                rig.checkpoint(rig.now.as_secs(), rig.pass().1.into_keys());
            }
        }
    }

    fn is_up(&self, node: usize) -> bool {
        self.rig.cluster.status().nodes[node].state == api::ProcessState::Up
    }

    fn stop(&mut self, node: usize) {
        self.rig.tell(node, Report::Leaving);
        while self.is_up(node) {
            self.wait_a_second();
        }
    }

    fn restart(&mut self, node: usize) {
        self.stop(node);
        self.wait_a_second();
        self.rig.ready.clear();
        self.rig.start(node);
    }

    /// Returns the node.
    fn restart_until_one_is_held_back(&mut self) -> usize {
        let is_held_back = |&node: &usize| {
            self.restart(node);
            !self.is_up(node)
        };
        (0..NODES).find(is_held_back).expect("no node was held back")
    }
}

#[test]
fn a_pass_has_turns_and_keeps_them_while_each_node_is_restarted_as_soon_as_the_last_is_up() {
    let mut night = Night::new();
    for node in (0..NODES).map(|place| place * 7 % NODES) {
        night.restart(node);
        for _ in 0..30 {
            if !night.is_up(node) {
                assert!(!night.rig.ready.contains(&node), "a supervisor would go on");
                night.wait_a_second();
            }
        }
        assert!(night.is_up(node));
    }
    assert!(night.longest_stall <= Duration::from_secs(15), "{:?}", night.longest_stall);
    let resumed_from = night.rig.job(1).resumed_from;
    assert!(resumed_from.len() >= 3 && resumed_from.is_sorted_by(|a, b| a < b), "{resumed_from:?}");
}

#[test]
fn a_node_that_is_held_back_says_why_and_is_up_as_soon_as_the_work_has_ended() {
    let mut night = Night::new();
    let node = night.restart_until_one_is_held_back();
    assert!(night.rig.cluster.status().nodes[node].left_out.as_ref().unwrap().contains("has had a turn"));
    night.rig.act(|cluster| cluster.cancel(JobId(1))).unwrap();
    night.wait_a_second();
    assert!(night.is_up(node));
    for node in 0..NODES {
        night.restart(node);
        assert!(night.is_up(node), "an idle cluster holds nobody back");
    }
}

#[test]
fn a_node_that_is_held_back_is_joining_and_computes_and_is_up_after_one_short_turn() {
    let mut night = Night::new();
    let node = night.restart_until_one_is_held_back();
    let mut has_computed = false;
    // Its part of the layout, a turn as long as that and the restart, and a checkpoint, each to the next second.
    for _ in 0..(SECONDS_TO_BUILD + 1) + (SECONDS_TO_BUILD + 3) + 2 {
        if !night.is_up(node) {
            assert_eq!(night.rig.cluster.status().nodes[node].state, api::ProcessState::Joining);
            has_computed |= night.rig.passes.values().any(|members| members.contains_key(&node));
            night.wait_a_second();
        }
    }
    assert!(night.is_up(node) && has_computed);
}

#[test]
fn no_node_is_held_back_for_long_though_the_work_gets_nowhere() {
    let mut night = Night::new();
    let node = night.restart_until_one_is_held_back();
    night.rig.wait(61);
    assert!(night.is_up(node));
}

#[test]
fn nodes_that_were_stopped_together_are_not_held_back() {
    let mut night = Night::new();
    (0..3).for_each(|node| night.stop(node));
    night.rig.wait(10);
    (0..3).for_each(|node| night.rig.start(node));
    assert!((0..NODES).all(|node| night.is_up(node)));
}

/// Whether any of eight nodes that are restarted in turn is held back, if something else is committed after each restart or not.
fn holds_one_back(commits: bool) -> bool {
    let mut night = Night::new();
    (0..8).any(|node| {
        night.restart(node);
        let is_held_back = !night.is_up(node);
        if commits && !is_held_back {
            let name = format!("tiny{node}");
            night.rig.begin(&load_request(&name, &name, 1000, None)).unwrap();
            assert!(night.rig.cluster.tables.snapshots.named(name.as_str()).is_ok());
        }
        is_held_back
    })
}

#[test]
fn a_large_job_is_given_a_turn_although_small_work_ends_between_the_stops() {
    assert!(holds_one_back(false));
    assert!(holds_one_back(true), "the large job is given no turn");
}

/// A pass of `rows` saves nothing, as this one does.
#[test]
fn a_pass_that_cannot_save_gets_the_time_to_end_while_nodes_are_restarted_in_turn() {
    const NEEDED: Duration = Duration::from_secs(30);
    let mut rig = Rig::new(4, None);
    rig.submit_to("g", vec![lone(0, "a")], 1);
    let mut longest = Duration::ZERO;
    let mut wait_a_second = |rig: &mut Rig| {
        rig.wait(1);
        let ages = rig.cluster.view().running_passes().map(|(_, attempt)| rig.now - attempt.started_at);
        longest = ages.fold(longest, Duration::max);
    };
    for node in (0..4).cycle().take(20) {
        (0..2).for_each(|_| wait_a_second(&mut rig));
        assert_eq!(rig.running(), [1]);
        rig.tell(node, Report::Leaving);
        // The node waits in vain for the pass to save.
        (0..5).for_each(|_| wait_a_second(&mut rig));
        rig.kill(node);
        wait_a_second(&mut rig);
        rig.start(node);
        for _ in 0..60 {
            if rig.cluster.status().nodes[node].state != api::ProcessState::Up {
                wait_a_second(&mut rig);
            }
        }
    }
    assert!(longest >= NEEDED, "no turn is long enough: the longest took {longest:?}");
}

/// Whether a job starts within a minute in which two nodes of 24 keep restarting, so that one is always away.
fn starts_beside_two_restarting_nodes(is_announced: bool) -> bool {
    let mut rig = Rig::new(NODES, None);
    let stop = |rig: &mut Rig, node| {
        if is_announced {
            rig.tell(node, Report::Leaving);
        }
        rig.kill(node);
    };
    stop(&mut rig, 2);
    rig.submit_to("g", vec![lone(0, "a")], 1);
    [(2, 8), (8, 2)].into_iter().cycle().take(30).any(|(away, up)| {
        rig.wait(2);
        let has_started = !rig.passes.is_empty();
        stop(&mut rig, up);
        rig.start(away);
        has_started
    })
}

#[test]
fn two_nodes_that_keep_restarting_do_not_hold_up_the_others() {
    assert!(starts_beside_two_restarting_nodes(false));
    assert!(starts_beside_two_restarting_nodes(true), "the job never starts");
}
