//! How many groups the scheduler forms, when a batch leaves that to it.

use phantom_format::pass::Step;
use phantom_generate::{Model, Night, Spec};

use super::groups::{GIB, pageranks};
use super::*;

impl Rig {
    /// A cluster with the snapshot `large`, whose links have been measured for a job that was then cancelled.
    pub(super) fn with_links(nodes: usize, bytes_a_second: f64) -> Self {
        let mut rig = Self::with_large_snapshot(nodes, None);
        rig.link_speed = Some(bytes_a_second);
        rig.submit_to("large", pageranks(1), 1);
        rig.wait(1);
        rig.act(|cluster| cluster.cancel(JobId(1))).unwrap();
        rig
    }

    /// The sizes of the groups of the snapshot `large` that stand, or none if there is only its first layout.
    fn group_sizes(&self) -> Vec<usize> {
        let groups = self.cluster.runs.layouts().map(|layout| &layout.group);
        let mut sizes: Vec<_> =
            groups.filter(|group| !group.spans_ring()).map(|group| group.nodes().len()).collect();
        sizes.sort_unstable();
        sizes
    }

    /// Lets one PageRank of 20 iterations run over all nodes, with so many bytes and microseconds at
    /// each barrier.
    fn measure(&mut self, bytes_sent: u64, barrier_micros: u64) {
        self.submit_to("large", pageranks(1), 1);
        self.wait(4 + (20 * barrier_micros / 1_000_000) as u32);
        let step =
            Step { supersteps: 1, nodes: 1, compute_micros: 100_000, barrier_micros, ..Step::default() };
        self.report =
            PassReport { supersteps: 20, bytes_sent, timeline: vec![step; 20], ..PassReport::default() };
        self.finish_all();
    }
}

#[test]
fn a_long_batch_with_memory_to_spare_runs_on_every_machine_apart() {
    let mut rig = Rig::with_large_snapshot(8, None);
    rig.submit_to("large", pageranks(400), 0);
    assert_eq!(rig.busy_groups(), (0..8).map(|node| vec![node]).collect());
}

#[test]
fn a_shorter_batch_forms_fewer_groups_and_one_job_none() {
    let groups = |jobs| {
        let mut rig = Rig::with_large_snapshot(64, None);
        rig.submit_to("large", pageranks(jobs), 0);
        rig.group_sizes().len()
    };
    assert_eq!(groups(1), 0);
    assert!(1 < groups(60) && 2 * groups(60) < groups(500), "{} and {}", groups(60), groups(500));
}

#[test]
fn a_job_that_is_most_of_its_batch_keeps_the_groups_large() {
    let mut rig = Rig::with_large_snapshot(8, None);
    let mut jobs = pageranks(400);
    jobs.push(json!({"name": "long", "algorithm": "pagerank", "iterations": 100_000}));
    rig.submit_to("large", jobs, 0);
    assert!(rig.group_sizes().len() <= 2, "{:?}", rig.group_sizes());
}

#[test]
fn tighter_memory_gives_larger_groups_and_in_the_end_one() {
    let size = |memory: u64| {
        let mut rig = Rig::with_large_snapshot(16, Some(memory));
        rig.submit_to("large", pageranks(500), 0);
        rig.busy_groups().first().unwrap().len()
    };
    assert!(size(64 * GIB) < size(8 * GIB));
    assert!((2..=8).contains(&size(8 * GIB)), "{}", size(8 * GIB));
    assert_eq!(size(3 * GIB / 2), 16);
}

#[test]
fn nodes_on_one_host_form_no_groups_unless_they_are_asked_to() {
    for host in ["127.0.0.1:", "one-host:"] {
        let mut rig = Rig::with_large_snapshot(8, None);
        rig.move_to_one_host(host);
        rig.submit_to("large", pageranks(400), 0);
        assert_eq!(rig.busy_groups(), [Vec::from_iter(0..8)].into());
        rig.finish_all();
        rig.submit_to("large", pageranks(400), 4);
        assert_eq!(rig.group_sizes(), [2; 4]);
    }
}

#[test]
fn of_many_nodes_on_one_host_only_enough_to_fill_its_cores_and_hold_the_graph_run_a_batch() {
    let nodes_at_work = |memory, groups| {
        let mut rig = Rig::with_large_snapshot(96, memory);
        (rig.cores, rig.host_cores) = (vec![1; 96], 8);
        rig.move_to_one_host("127.0.0.1:");
        rig.submit_to("large", pageranks(40), groups);
        Vec::from_iter(rig.busy_groups().iter().map(Vec::len))
    };
    assert!(matches!(nodes_at_work(None, 0)[..], [8 | 16]), "{:?}", nodes_at_work(None, 0));
    assert!(matches!(nodes_at_work(Some(GIB), 0)[..], [32..=96]), "{:?}", nodes_at_work(Some(GIB), 0));
    assert!(matches!(nodes_at_work(None, 1)[..], [90..=96]));
}

#[test]
fn links_that_are_measured_to_be_fast_are_not_worth_avoiding() {
    let groups = |link_speed| {
        let mut rig = Rig::with_links(8, link_speed);
        rig.submit_to("large", pageranks(100), 0);
        rig.group_sizes().len()
    };
    assert_eq!(groups(1e11), 0);
    assert!(groups(1e8) >= 4);
}

#[test]
fn groups_are_formed_for_the_bytes_or_the_barriers_that_passes_turn_out_to_cost() {
    let groups = |bytes, barrier_micros| {
        let mut rig = Rig::with_large_snapshot(8, None);
        rig.measure(bytes, barrier_micros);
        rig.submit_to("large", pageranks(200), 0);
        rig.group_sizes().len()
    };
    assert_eq!(groups(1000, 10), 0);
    assert!(groups(4_000_000_000, 10) > 1);
    assert!(groups(1000, 2_000_000) > 1);
}

#[test]
fn a_night_that_turns_out_to_send_more_than_expected_is_divided_while_it_runs() {
    let mut rig = Rig::with_large_snapshot(8, None);
    rig.measure(1000, 10);
    rig.submit_to("large", pageranks(300), 0);
    rig.wait(60);
    assert!(rig.group_sizes().is_empty());
    rig.report.bytes_sent = 100_000_000_000;
    rig.finish();
    rig.wait(3);
    rig.finish();
    assert!(rig.group_sizes().len() > 1);
}

#[test]
fn the_survivors_of_a_group_that_are_too_few_to_hold_the_graph_are_put_to_work_in_another() {
    let night = |memory| {
        let mut rig = Rig::with_large_snapshot(16, Some(memory));
        rig.submit_to("large", pageranks(500), 5);
        rig
    };
    let mut limits = std::iter::successors(Some(2 * GIB), |limit| Some(limit + limit / 20));
    let limit = limits.find(|&limit| night(limit).group_sizes() == [4; 4]).unwrap();
    let mut rig = night(limit);
    rig.kill(0);
    for _ in 0..8 {
        rig.wait(1);
        rig.finish();
    }
    assert_eq!(rig.busy_groups().into_iter().flatten().count(), 15);
}

#[test]
fn the_survivors_of_a_group_form_another_although_the_work_that_is_left_seems_short() {
    let mut rig = Rig::with_large_snapshot(16, Some(4 * GIB));
    rig.submit_to("large", pageranks(400), 0);
    let sizes = rig.group_sizes();
    assert!(sizes.len() > 1);
    rig.kill(0);
    rig.wait(2);
    assert_eq!(rig.busy_groups().into_iter().flatten().count(), 15, "{sizes:?}");
}

#[test]
fn a_large_batch_is_divided_at_once_although_a_small_one_has_just_started() {
    let mut rig = Rig::with_large_snapshot(8, None);
    rig.submit_to("large", vec![lone(0, "ann")], 0);
    rig.submit_to("large", pageranks(400), 0);
    assert!(rig.group_sizes().len() > 1);
}

#[test]
fn more_groups_are_not_formed_once_forming_has_been_seen_to_take_long() {
    let groups = |seconds| {
        let mut rig = Rig::with_large_snapshot(8, None);
        rig.held_builds = Some(Vec::new());
        rig.submit_to("large", vec![lone(0, "ann")], 2);
        rig.wait(seconds);
        rig.release_builds(0..8);
        rig.held_builds = None;
        rig.act(|cluster| cluster.cancel(JobId(1))).unwrap();
        rig.submit_to("large", pageranks(400), 0);
        rig.group_sizes().len()
    };
    assert_eq!([5, 80, 110].map(groups), [8, 8, 2]);
}

#[test]
fn no_groups_are_formed_that_are_all_too_small_for_an_interrupted_passs_checkpoint() {
    for memory in [12, 16, 24] {
        let mut rig = Rig::with_large_snapshot(4, Some(memory * GIB));
        rig.submit_to("large", vec![json!({"name": "wide", "algorithm": "betweenness", "samples": 16})], 0);
        rig.checkpoint(5, 0..4);
        rig.held_builds = Some(Vec::new());
        rig.kill(3);
        rig.submit_to("large", pageranks(400), 0);
        rig.wait(2);
        rig.release_builds(0..3);
        assert_eq!(rig.job(1).resumed_from, [5], "with {memory} GiB");
    }
}

#[test]
fn a_small_night_runs_on_single_machines_only_if_its_graph_is_cut_badly() {
    let groups = |share_of_slots| {
        let mut rig = Rig::new(16, None);
        (rig.edges, rig.share_of_slots) = (300_000_000, share_of_slots);
        rig.begin(&load_request("large", "large", 1000, None)).unwrap();
        let jobs = Spec::new(Model::Payments, 1_000_000).night(Night::Standard).unwrap();
        rig.submit_to("large", jobs.iter().map(|job| json!(job)).collect(), 0);
        rig.group_sizes().len()
    };
    // These are the cuts of the payments graph and of Chung and Lu's.
    assert_eq!([0.54, 1.27].map(groups), [0, 16]);
}

#[test]
fn no_groups_are_formed_by_counts_alone_if_the_load_has_left_no_layout() {
    let mut rig = Rig::new(16, None);
    (rig.edges, rig.share_of_slots, rig.loads_hang) = (1_000_000_000, 0.01, true);
    rig.begin(&load_request("large", "large", 1000, None)).unwrap();
    rig.submit_to("large", pageranks(100), 0);
    let (run, orders) = rig.loads.pop_last().unwrap();
    for (node, order) in orders {
        rig.finish_load(run, &order);
        rig.tell(node, Report::Run(run, Event::Loaded(None, rig.summary(&order))));
    }
    assert_eq!(rig.busy_groups(), [Vec::from_iter(0..16)].into());
}
