//! A slow node gets no work and no new copy, keeps the copies that it has, and is used when nothing else will do.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

impl Rig {
    pub(super) fn slow_down(&mut self, node: usize) {
        self.cores[node] = 1;
        self.wait(4);
    }

    fn members_of_pass(&self) -> Vec<usize> {
        self.pass().1.into_keys().collect()
    }

    fn slow_nodes(&self) -> Vec<usize> {
        let nodes = self.cluster.status().nodes;
        assert!(nodes.iter().all(|node| node.state == api::ProcessState::Up));
        (0..nodes.len()).filter(|&node| nodes[node].slow.is_some()).collect()
    }
}

#[test]
fn a_pass_resumes_without_a_slow_node_which_works_again_once_it_has_recovered() {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![lone(0, "a")]);
    rig.checkpoint(3, 0..4);
    rig.slow_down(1);
    assert_eq!(rig.slow_nodes(), [1]);
    assert_eq!(rig.members_of_pass(), [0, 2, 3]);
    assert_eq!(rig.job(1).resumed_from, [3]);
    for route in rig.pass().1.values().flat_map(|pass| &pass.routes) {
        assert!(!stores_on(route, 1));
        assert_ne!(route.sources[0], address(1));
    }
    rig.finish();

    rig.cores[1] = 8;
    rig.wait(20);
    assert!(rig.slow_nodes().is_empty());
    rig.submit(vec![lone(1, "a")]);
    assert_eq!(rig.members_of_pass(), [0, 1, 2, 3]);
}

#[test]
fn young_work_is_not_thrown_away_for_a_node_that_has_cost_it_nothing_yet() {
    for is_a_load in [true, false] {
        let mut rig = Rig::new(8, None);
        rig.loads_hang = true;
        match is_a_load {
            true => rig.begin(&load_request("k", "h", 1000, None)).unwrap(),
            false => _ = rig.submit_to("g", vec![lone(0, "a")], 1),
        }
        let first = rig.cluster.runs.attempts().next().unwrap().run;
        rig.wait(12);
        rig.slow_down(3);
        assert_eq!(rig.slow_nodes(), [3]);
        rig.cores[3] = 8;
        rig.wait(30);
        assert!(rig.cluster.runs.get(first).is_some());
    }
}

#[test]
fn a_verdict_that_the_latest_measurement_contradicts_shuns_nobody_even_for_free() {
    let mut rig = Rig::new(8, None);
    rig.submit_to("g", vec![lone(0, "a")], 1);
    rig.wait(60);
    rig.slow_down(3);
    rig.cores[3] = 8;
    rig.wait(3);
    rig.finish();
    rig.wait(2);
    assert_eq!(rig.slow_nodes(), [3]);
    assert!(!rig.cluster.members.shuns_nodes());
}

#[test]
fn a_slow_node_is_not_shunned_while_the_next_slowest_is_hardly_faster() {
    for (next_slowest, is_shunned) in [(5, false), (12, true)] {
        let mut rig = Rig::new(12, None);
        rig.cores.fill(16);
        (rig.cores[3], rig.cores[7]) = (4, next_slowest);
        rig.wait(10);
        assert_eq!(rig.slow_nodes(), [3]);
        assert_eq!(rig.cluster.members.shuns_nodes(), is_shunned);
    }
}

#[test]
fn a_node_that_turns_slow_has_its_passes_save_once_and_is_then_soon_shunned() {
    let mut rig = Rig::new(8, None);
    rig.submit_to("g", vec![lone(0, "a")], 1);
    rig.wait(200);
    rig.slow_down(3);
    assert_eq!(rig.asked_to_save, [rig.pass().0; 8]);
    rig.checkpoint(9, 0..8);
    rig.wait(5);
    assert!(!rig.members_of_pass().contains(&3));
    assert_eq!((rig.job(1).resumed_from, rig.asked_to_save.len()), (vec![9], 8));
}

#[test]
fn a_slow_nodes_copies_count_and_stay_where_they_are_until_it_fails() {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![lone(0, "a")]);
    rig.finish();
    let disks = rig.disks.clone();
    rig.slow_down(1);
    rig.wait(60);
    assert_eq!(rig.disks, disks);
    assert_eq!(rig.cluster.status().under_replicated, 0);

    rig.kill(1);
    rig.wait(30);
    assert_eq!(rig.cluster.status().under_replicated, 0);
}

#[test]
fn a_slow_node_can_be_drained() {
    let mut rig = Rig::new(4, None);
    rig.slow_down(1);
    rig.act(|cluster| cluster.drain("n1")).unwrap();
    rig.wait(30);
    assert_eq!(rig.cluster.status().nodes.len(), 3);
    assert_eq!(rig.cluster.status().under_replicated, 0);
}

#[test]
fn clients_are_sent_to_the_other_copy_first() {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![lone(0, "a")]);
    rig.finish();
    rig.slow_down(1);
    let manifest = crate::queries::results::manifest(rig.cluster.view(), JobId(1), &[], &[], None).unwrap();
    let at = |position: usize| manifest.parts.iter().any(|part| part.output.holders[position] == "url1");
    assert!(!at(0) && at(1));
}

#[test]
fn a_slow_node_works_when_too_few_machines_would_be_left() {
    let mut rig = Rig::new(3, None);
    rig.slow_down(1);
    rig.kill(2);
    rig.wait(1);
    rig.submit(vec![lone(0, "a")]);
    assert_eq!(rig.members_of_pass(), [0, 1]);
}

pub(super) fn job() -> Vec<Value> {
    vec![json!({"name": "components", "algorithm": "cc"})]
}

/// Four nodes, with so little memory that [`job`] needs them all.
pub(super) fn just_enough_memory() -> Rig {
    let loaded_within = |limit: u64| {
        let mut rig = Rig::new(4, Some(limit));
        rig.act(|cluster| cluster.remove_graph("g", None)).unwrap();
        rig.edges = 400_000_000;
        rig.load("second");
        rig
    };
    let is_enough = |&limit: &u64| {
        let mut rig = loaded_within(limit);
        rig.change_leader();
        (0..4).for_each(|node| rig.start(node));
        rig.submit(job());
        !rig.running().is_empty()
    };
    let mut limits = std::iter::successors(Some(512 << 20), |limit| Some(limit + limit / 10));
    loaded_within(limits.find(is_enough).unwrap())
}

#[test]
fn a_snapshot_that_fits_only_with_the_slow_node_uses_it_at_once_and_only_for_as_long_as_it_must() {
    let mut rig = just_enough_memory();
    rig.slow_down(1);
    assert!(rig.cluster.members.shuns_nodes());

    rig.submit(job());
    assert_eq!(rig.members_of_pass(), [0, 1, 2, 3]);
    rig.wait(30);
    assert_eq!(rig.job(1).resumed_from, [0u64; 0]);
    rig.finish();
    rig.wait(2);
    assert!(rig.cluster.members.shuns_nodes());
}

#[test]
fn a_job_that_runs_out_of_memory_without_the_slow_node_is_tried_with_it() {
    let mut rig = Rig::new(4, None);
    rig.slow_down(1);
    rig.submit(vec![lone(0, "a")]);
    while rig.members_of_pass().len() == 3 {
        rig.fail(0, Fault::OutOfMemory("the limit was reached".into()));
        rig.wait(1);
    }
    rig.finish();
    assert_eq!(rig.job(1).state, JobState::Done);
}

#[test]
fn a_long_load_and_a_long_pass_outlast_machines_that_are_each_slow_for_a_moment() {
    for is_a_load in [true, false] {
        let mut rig = Rig::new(8, None);
        rig.loads_hang = true;
        match is_a_load {
            true => rig.begin(&load_request("k", "h", 1000, None)).unwrap(),
            false => _ = rig.submit_to("g", vec![lone(0, "a")], 1),
        }
        let runs = |rig: &Rig| Vec::from_iter(rig.cluster.runs.attempts().map(|attempt| attempt.run));
        let first = runs(&rig);
        for node in [3, 6] {
            rig.wait(140);
            rig.slow_down(node);
            rig.wait(11);
            assert_eq!(rig.slow_nodes(), [node]);
            rig.cores[node] = 8;
        }
        rig.wait(140);
        assert_eq!(runs(&rig), first);

        // One that stays at an eighth of the speed has cost more than the work that is unsaved after 4/3 of those 450 s.
        // It is left out then, and interrupts nothing when it returns.
        rig.slow_down(1);
        rig.wait(590);
        assert_eq!(runs(&rig), first);
        rig.wait(25);
        let second = runs(&rig);
        assert_eq!(rig.cluster.runs.get(second[0]).unwrap().group.nodes().len(), 7);
        rig.cores[1] = 8;
        rig.wait(60);
        assert_eq!((rig.slow_nodes(), runs(&rig)), (vec![], second));
    }
}

/// Runs a load or a pass, which goes at the pace of its member with the fewest cores and starts again with each attempt.
/// `weather` sets the cores for each second. Returns when it has had `work` core-seconds, or `limit` seconds have passed.
fn seconds_to_end(
    is_a_load: bool,
    work: usize,
    limit: usize,
    mut weather: impl FnMut(usize, &mut [usize]),
) -> usize {
    let mut rig = Rig::new(128, None);
    rig.loads_hang = true;
    match is_a_load {
        true => rig.begin(&load_request("k", "h", 1000, None)).unwrap(),
        false => _ = rig.submit_to("g", vec![lone(0, "a")], 1),
    }
    let mut done = BTreeMap::<RunId, usize>::new();
    let has_ended = |&second: &usize| {
        weather(second, &mut rig.cores);
        (0..2).for_each(|_| rig.tick_after(Duration::from_millis(500)));
        rig.cluster.runs.attempts().next().is_some_and(|attempt| {
            let done = done.entry(attempt.run).or_default();
            *done += attempt.group.nodes().iter().map(|node| rig.cores[node.0]).min().unwrap();
            *done >= work
        })
    };
    (0..limit).find(has_ended).unwrap_or(limit)
}

#[test]
fn work_ends_on_128_shared_machines_of_which_other_ones_are_slow_every_minute() {
    for (seed, (is_a_load, seconds)) in (0..).zip([(true, 400), (false, 100), (false, 200)].repeat(2)) {
        // Beside many that are nearly as slow, shunning gains nothing. Without them it always seems to, and never does.
        for (nearly_as_slow, most_percent) in [(32, 125), (0, 400)] {
            let mut random = SmallRng::seed_from_u64(seed);
            let mut slow_until = [0; 128];
            let weather = |second: usize, cores: &mut [usize]| {
                if second.is_multiple_of(30) {
                    slow_until[random.random_range(0..128)] = second + random.random_range(15..120);
                }
                for (node, cores) in cores.iter_mut().enumerate() {
                    let usual = if (node + second / 60 * 7) % 128 < nearly_as_slow { 3 } else { 8 };
                    *cores = if second < slow_until[node] { 2 } else { usual };
                }
            };
            let limit = seconds * most_percent / 100 + 20;
            let taken = seconds_to_end(is_a_load, 2 * seconds, limit, weather);
            println!("{seconds} s beside {nearly_as_slow}: {taken} s");
            assert!(taken < limit, "seed {seed}: {seconds} s of work beside {nearly_as_slow} have not ended");
        }
    }
}

/// Of twelve machines another is slow in each `turn`, and a layout takes `building` seconds. Returns when the first attempt at a
/// pass began that was left to run for a minute, if one was within ten.
fn seconds_thrown_away(turn: u64, building: u64) -> Option<u64> {
    let mut rig = Rig::new(12, None);
    rig.submit_to("g", vec![lone(0, "a")], 1);
    rig.held_builds = Some(Vec::new());
    let began_at = rig.now;
    (0..600).find_map(|second| {
        rig.cores.fill(8);
        rig.cores[(second / turn % 12) as usize] = 1;
        rig.wait(1);
        let attempt = rig.cluster.runs.attempts().next()?;
        let (started_at, is_pass) = (attempt.started_at, attempt.pass().is_some());
        let age = (rig.now - started_at).as_secs();
        if !is_pass && age >= building {
            for (node, built) in rig.held_builds.replace(Vec::new()).unwrap() {
                rig.tell(node, built);
            }
        }
        (is_pass && age >= 60).then(|| (started_at - began_at).as_secs())
    })
}

#[test]
fn a_pass_is_soon_left_to_run_while_slowness_wanders_however_long_its_layouts_take() {
    for turn in [3, 5, 7, 10, 20] {
        for building in [1, 4, 13, 40, 60] {
            let seconds = seconds_thrown_away(turn, building);
            let is_soon = seconds.is_some_and(|seconds| seconds <= 45 + 3 * building);
            assert!(is_soon, "{seconds:?} s, with turns of {turn} s and layouts of {building} s");
        }
    }
}

#[test]
fn work_ends_although_a_machine_all_but_stops_whenever_it_is_nearly_done() {
    for is_a_load in [true, false] {
        let weather = |second: usize, cores: &mut [usize]| {
            cores.fill(8);
            cores[second / 170] = if second % 170 < 70 { 8 } else { 1 };
        };
        assert!(seconds_to_end(is_a_load, 8 * 150, 600, weather) < 600);
    }
}

#[test]
fn a_machine_that_stays_slow_costs_little_more_than_twice_what_shunning_it_at_once_would() {
    for (is_a_load, slow_from) in [(true, 10), (true, 200), (false, 10), (false, 60)] {
        let weather = |second, cores: &mut [usize]| cores[5] = if second < slow_from { 8 } else { 1 };
        let limit = 400 + slow_from * 7 / 3 + 5;
        assert!(seconds_to_end(is_a_load, 8 * 400, limit, weather) < limit, "{slow_from}");
    }
}

#[test]
fn nodes_that_are_late_with_a_stamp_do_not_each_have_it_sent_to_all_again() {
    let mut rig = Rig::new(60, None);
    rig.wait(1);
    rig.act(Cluster::stamp);
    rig.cluster.stamp();
    let orders = rig.cluster.reconcile().after_commit;
    rig.cluster.note_sent(&orders);
    let stamp = rig.cluster.tables.root.latest_stamp().unwrap();
    let mut sent_again = 0;
    for node in 0..60 {
        // A third answer at once, and the others one by one after they have lost their votes.
        rig.now += Duration::from_millis(if node == 20 { 3000 } else { 1 });
        rig.cluster.advance(rig.now);
        rig.cluster.hear(rig.sessions[node], Report::Witnessed(stamp));
        rig.cluster.review_history();
        let orders = rig.cluster.reconcile().after_commit;
        sent_again += orders.iter().filter(|(_, order)| matches!(order, Order::Stamp(..))).count();
        let history = rig.cluster.history();
        assert!(history.acknowledged() < Some(stamp) || node >= 30, "after node {node}");
        assert_eq!(history.voters().len(), 60, "after node {node}");
    }
    // One step would drop those that are late, and the next takes all back.
    assert_eq!(sent_again, 2 * 60);
    rig.act(Cluster::stamp);
    assert_eq!(rig.cluster.history().voters().len(), 60);
    assert!(rig.cluster.history().acknowledged() >= Some(stamp));
}

#[test]
fn a_fault_does_not_make_the_leader_forget_what_shunning_has_thrown_away() {
    let mut rig = Rig::new(9, None);
    rig.submit_to("g", vec![lone(0, "a")], 1);
    rig.wait(60);
    rig.slow_down(1);
    rig.wait(90);
    assert!(!rig.members_of_pass().contains(&1));
    // One of these leaves no attempt running at the moment of a review.
    for superstep in 1..=10 {
        rig.fail(0, Fault::Network(Some(address(2)), "it was silent".into()));
        (0..11).for_each(|_| rig.tick_after(Duration::from_millis(100)));
        rig.checkpoint(superstep, rig.members_of_pass());
    }
    rig.slow_down(3);
    assert!(rig.slow_nodes().contains(&3) && rig.members_of_pass().contains(&3));
}

#[test]
fn a_pass_gets_its_answers_stored_although_its_replicas_are_slow_in_turn() {
    let mut rig = Rig::new(48, None);
    rig.submit_to("g", vec![lone(0, "a")], 48);
    let (run, members) = rig.pass();
    let member = *members.keys().next().unwrap();
    assert_eq!(members.len(), 1);
    rig.tell(member, Report::Run(run, Event::Computed));
    let replicas = |rig: &Rig| rig.cluster.runs.get(run).unwrap().replicas.clone();
    let mut quiet_turns = 0;
    let has_a_quiet_minute = (0..48).filter(|&node| node != member).any(|node| {
        let before = replicas(&rig);
        rig.cores.fill(8);
        rig.slow_down(node);
        quiet_turns = if replicas(&rig) == before { quiet_turns + 1 } else { 0 };
        quiet_turns == 15
    });
    assert!(has_a_quiet_minute);
}

/// Whether a machine of so many nodes is named, if it has little processor time and is heard only every 4 s.
fn is_named_while_it_stutters(nodes: usize) -> bool {
    let mut rig = Rig::new(6, None);
    if nodes == 2 {
        rig.describe = |node, process| process.machine = format!("m{}", node.max(1));
        rig.kill(0);
        rig.start(0);
    }
    rig.submit_to("g", vec![lone(0, "a")], 1);
    rig.wait(70);
    rig.cores[..nodes].fill(1);
    (0..30).any(|_| {
        rig.hush(0..nodes, 3);
        rig.hush(0..0, 1);
        rig.cluster.status().nodes[0].slow.is_some()
    })
}

#[test]
fn a_machine_that_stutters_is_named_however_many_nodes_it_has() {
    assert!(is_named_while_it_stutters(1));
    assert!(is_named_while_it_stutters(2), "the machine is never named");
}
