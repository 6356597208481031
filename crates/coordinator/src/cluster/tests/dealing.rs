//! Which pass starts next, where and beside what, and when the work is expected to end.

use phantom_algorithms::Footprint;
use phantom_protocol::memory::Shares;

use super::groups::pageranks;
use super::*;

fn wide(number: usize) -> Value {
    json!({"name": format!("w{number}"), "algorithm": "betweenness", "samples": 64, "seed": number})
}

fn needs(width: usize) -> Footprint {
    let job = phantom_format::jobs::parse_job(&wide(0)).unwrap();
    config().algorithms.footprint(&[&job], &census(), Default::default(), width)
}

/// One of many jobs of equal length that share no pass.
fn equal(number: usize, iterations: u64) -> Value {
    let filter = format!("id > {number}");
    json!({"name": format!("e{number}"), "algorithm": "communities", "iterations": iterations, "where": filter})
}

impl Rig {
    /// The first member of the latest pass says how busy its cores are.
    fn report_busy(&mut self, share: f64) {
        let (&run, members) = self.passes.last_key_value().unwrap();
        self.tell(*members.keys().next().unwrap(), Report::Run(run, Event::Busy(share)));
    }

    /// It says so for long enough to be believed, and the scheduler has time to act.
    pub(super) fn stay_busy(&mut self, share: f64) {
        (0..10).for_each(|_| self.report_busy(share));
        self.wait(1);
    }

    /// Restarts every node at this address, followed by its number.
    pub(super) fn move_to_one_host(&mut self, prefix: &str) {
        for node in 0..self.sessions.len() {
            self.kill(node);
            self.greet(node, NodeHello { address: format!("{prefix}{node}").into(), ..self.hello(node) });
        }
        self.wait(1);
    }

    /// The names of the jobs in each running pass, the oldest pass first.
    pub(super) fn lanes(&self) -> Vec<Vec<String>> {
        let orders = self.passes.values().map(|members| members.values().next().unwrap());
        orders.map(|order| order.jobs.iter().map(|job| job.name.clone()).collect()).collect()
    }

    fn seconds_left(&self) -> Option<f64> {
        self.cluster.status().expected_finish.map(|time| time as f64 / 1e3 - self.now.as_secs_f64())
    }

    /// Lets the layouts that are being built on these nodes be ready.
    pub(super) fn release_builds(&mut self, nodes: Range<usize>) {
        let held = self.held_builds.as_mut().unwrap();
        for (node, report) in Vec::from_iter(held.extract_if(.., |(node, _)| nodes.contains(node))) {
            self.tell(node, report);
        }
    }
}

#[test]
fn passes_are_added_one_at_a_time_while_the_cores_are_idle_and_up_to_a_limit() {
    let mut rig = Rig::new(2, None);
    rig.submit_to("g", (0..20).map(|number| equal(number, 1)).collect(), 1);
    rig.stay_busy(0.95);
    assert_eq!(rig.passes.len(), 3);
    rig.stay_busy(0.3);
    assert_eq!(rig.passes.len(), 4);
    (0..20).for_each(|_| rig.stay_busy(0.3));
    assert_eq!(rig.passes.len(), 6);
}

#[test]
fn on_one_host_a_second_wide_pass_starts_only_if_the_cores_are_idle_or_it_is_another_users() {
    let passes_at = |busy| {
        let mut rig = Rig::with_large_snapshot(2, None);
        rig.move_to_one_host("127.0.0.1:");
        rig.submit_to("large", (0..4).map(wide).collect(), 1);
        assert_eq!(rig.lanes(), [["w0", "w1", "w2", "w3"]]);
        rig.stay_busy(busy);
        let before = rig.passes.len();
        let mut another = wide(9);
        another["user"] = "bob".into();
        rig.submit_to("large", vec![another], 1);
        assert_eq!(rig.job(5).state, JobState::Running);
        before
    };
    assert_eq!([0.6, 0.3].map(passes_at), [1, 2]);
}

#[test]
fn wide_passes_on_several_machines_fill_each_others_waits_from_the_start() {
    let mut rig = Rig::new(2, None);
    rig.submit_to("g", (0..8).map(wide).collect(), 1);
    assert_eq!(rig.passes.len(), 3);
}

#[test]
fn one_short_lull_starts_no_pass() {
    let mut rig = Rig::new(2, None);
    rig.submit_to("g", (0..20).map(|number| equal(number, 1)).collect(), 1);
    rig.report_busy(0.6);
    rig.wait(1);
    assert_eq!(rig.passes.len(), 3);
}

#[test]
fn an_algorithm_that_has_not_been_tried_starts_early_however_short_it_seems() {
    let mut rig = Rig::with_large_snapshot(2, None);
    let mut jobs: Vec<_> = (0..20).map(|number| equal(number, 100)).collect();
    jobs.push(json!({"name": "unknown", "algorithm": "tally"}));
    rig.submit_to("large", jobs, 1);
    assert_eq!(rig.lanes()[1], ["unknown"]);
}

#[test]
fn a_lone_node_starts_a_pass_of_unknown_length_before_a_longer_one_that_is_dense() {
    for (nodes, first) in [(1, "search"), (2, "ranks")] {
        let mut rig = Rig::with_large_snapshot(nodes, None);
        let ranks = json!({"name": "ranks", "algorithm": "pagerank", "iterations": 1000});
        let search = json!({"name": "search", "algorithm": "betweenness", "samples": 16});
        rig.submit_to("large", vec![ranks, search], 1);
        assert_eq!(rig.lanes()[0], [first]);
    }
}

#[test]
fn a_smaller_pass_of_the_batch_takes_the_memory_that_is_too_little_for_the_next_job() {
    let job = phantom_format::jobs::parse_job(&equal(0, 1)).unwrap();
    let need = config().algorithms.memory(&[&job], &census(), Default::default());
    let mut rig = Rig::new(2, Some(Shares::limit_for(census().bytes + need * 19 / 10)));
    rig.submit_to("g", vec![equal(0, 1), equal(1, 1), json!({"name": "small", "algorithm": "tally"})], 1);
    assert_eq!(rig.lanes(), [["e0"], ["small"]]);
    rig.finish();
    assert_eq!(rig.job(2).state, JobState::Running);
}

#[test]
fn a_pass_of_half_the_width_but_no_less_takes_idle_cores_and_the_memory_that_a_wide_one_leaves() {
    let widths = |room_for_width, busy| {
        let room = needs(16).total() + needs(room_for_width).total() * 5 / 4;
        let mut rig = Rig::new(2, Some(Shares::limit_for(census().bytes + room)));
        rig.submit_to("g", (0..8).map(wide).collect(), 1);
        rig.stay_busy(busy);
        Vec::from_iter(rig.passes.values().map(|members| members[&0].width))
    };
    assert_eq!(widths(8, 0.3), [16, 8]);
    assert_eq!(widths(8, 0.95), [16]);
    assert_eq!(widths(2, 0.3), [16]);
}

#[test]
fn no_thin_pass_starts_beside_work_that_will_soon_end_whoever_it_is_for() {
    let passes = |batches: usize, busy| {
        let rank = |number: usize| {
            let user = format!("user{number}");
            json!({"name": format!("r{number}"), "user": user, "algorithm": "pagerank", "sources": [number], "iterations": 10_000})
        };
        let jobs =
            Vec::from_iter((0..16).map(|number| phantom_format::jobs::parse_job(&rank(number)).unwrap()));
        let jobs = Vec::from_iter(&jobs);
        let bytes = |jobs| config().algorithms.memory(jobs, &census(), Default::default());
        let room = bytes(&jobs[..8]) + bytes(&jobs[8..9]) * 9 / 8;
        let mut rig = Rig::new(2, Some(Shares::limit_for(census().bytes + room)));
        rig.submit_to("g", (0..if batches == 1 { 16 } else { 8 }).map(rank).collect(), 1);
        if batches > 1 {
            rig.submit_to("g", (8..16).map(rank).collect(), 1);
        }
        rig.wait(40);
        rig.stay_busy(busy);
        rig.passes.len()
    };
    assert_eq!([passes(1, 0.3), passes(1, 0.95), passes(2, 0.3), passes(2, 0.95)], [1; 4]);
}

#[test]
fn memory_that_only_buys_speed_is_granted_unless_other_work_waits_for_it() {
    let spare = |jobs, room| {
        let mut rig = Rig::new(2, Some(Shares::limit_for(census().bytes + room * needs(16).total())));
        rig.submit_to("g", (0..jobs).map(wide).collect(), 1);
        let order = &rig.pass().1[&0];
        let jobs = Vec::from_iter(order.jobs.iter());
        order.memory - config().algorithms.footprint(&jobs, &census(), order.copies, 16).total()
    };
    assert_eq!([spare(1, 4), spare(8, 4), spare(8, 40)], [needs(16).optional, 0, needs(16).optional]);
}

#[test]
fn passes_are_not_cut_where_only_one_fits_at_a_time() {
    let job =
        |seed| json!({"name": format!("w{seed}"), "algorithm": "betweenness", "samples": 9, "seed": seed});
    let first_pass = |room| {
        let mut rig = Rig::new(15, Some(Shares::limit_for(census().bytes + room)));
        rig.submit_to("g", (0..12).map(job).collect(), 1);
        rig.lanes()[0].len()
    };
    assert_eq!(first_pass(needs(16).total() * 3 / 2), 12);
    assert!(first_pass(needs(16).total() * 10) < 8);
}

#[test]
fn the_long_passes_of_a_batch_start_first_unless_they_are_a_tiny_part_of_it() {
    let first_passes = |short_jobs: usize| {
        let mut rig = Rig::with_large_snapshot(4, None);
        let short = (2..2 + short_jobs).map(|number| equal(number, 20));
        rig.submit_to("large", short.chain([equal(0, 200), equal(1, 100)]).collect(), 1);
        rig.lanes().concat()
    };
    assert_eq!(first_passes(20), ["e0", "e1", "e2"]);
    assert_eq!(first_passes(400), ["e0", "e2", "e3"]);
}

#[test]
fn a_filter_is_expected_to_shorten_its_job() {
    let mut rig = Rig::with_large_snapshot(4, None);
    let whole = json!({"name": "whole", "algorithm": "communities", "iterations": 80});
    rig.submit_to("large", vec![equal(0, 100), whole], 1);
    assert_eq!(rig.lanes()[0], ["whole"]);
}

#[test]
fn a_job_whose_filter_turns_out_to_keep_much_starts_before_one_whose_filter_keeps_little() {
    let mut rig = Rig::with_large_snapshot(2, None);
    for (number, kept) in [(0, 1), (1, 1), (2, 100)] {
        rig.submit_to("large", vec![equal(number, 1)], 1);
        rig.tell(0, Report::Run(rig.pass().0, Event::Selected(vec![kept], 100)));
        rig.act(|cluster| cluster.cancel(JobId(number as u64 + 1))).unwrap();
    }
    rig.submit_to("large", (0..3).map(|number| equal(number, 50)).collect(), 1);
    assert_eq!(rig.lanes()[0], ["e2"]);
}

#[test]
fn jobs_of_like_length_share_a_pass() {
    let mut rig = Rig::with_large_snapshot(2, None);
    let job = |number: u64| json!({"name": number.to_string(), "algorithm": "tally", "sources": [number], "length": 3 - number % 2});
    rig.submit_to("large", (0..16).map(job).collect(), 1);
    assert_eq!(rig.lanes()[0], ["0", "2", "4", "6", "8", "10", "12", "14"]);
}

#[test]
fn the_group_that_is_ready_first_takes_only_its_share_unless_the_others_are_minutes_away() {
    let jobs_taken = |link_speed| {
        let mut rig = Rig::with_links(4, link_speed);
        rig.held_builds = Some(Vec::new());
        rig.submit_to("large", pageranks(192), 0);
        rig.release_builds(0..1);
        (0..8).for_each(|_| rig.stay_busy(0.1));
        assert_eq!(rig.busy_groups(), [vec![0]].into());
        rig.running().len()
    };
    assert!((48..=80).contains(&jobs_taken(2e8)), "{}", jobs_taken(2e8));
    assert!(jobs_taken(1e7) > 80, "{}", jobs_taken(1e7));
}

#[test]
fn the_expected_finish_counts_the_time_to_fetch_and_lay_out_the_graph() {
    let mut rig = Rig::with_large_snapshot(4, None);
    rig.held_builds = Some(Vec::new());
    rig.submit_to("large", vec![json!({"name": "short", "algorithm": "tally"})], 4);
    assert!((18.0..26.0).contains(&rig.seconds_left().unwrap()), "{:?}", rig.seconds_left());
}

#[test]
fn a_batchs_last_job_starts_although_every_group_runs_an_endless_pass_of_that_batch() {
    for iterations in 1..=12 {
        let mut rig = Rig::new(4, None);
        let last = json!({"name": "last", "algorithm": "pagerank", "iterations": iterations, "uses": {"f": "first"}});
        let first = json!({"name": "first", "algorithm": "cc"});
        rig.submit_to("g", vec![equal(0, 1_000_000_000), equal(1, 4_000_000_000), first, last], 2);
        let (run, members) = rig.passes.pop_last().unwrap();
        members.iter().for_each(|(&node, order)| rig.finish_on(node, run, order));
        assert_eq!(rig.running(), [1, 2, 4]);
    }
}

#[test]
fn a_job_is_not_held_back_for_a_less_busy_group_whose_passes_may_never_end() {
    let mut rig = Rig::new(4, None);
    let endless = (1..4).map(|number| equal(number, 1_000_000_000));
    rig.submit_to(
        "g",
        [equal(0, 9_000_000_000)].into_iter().chain(endless).chain([equal(4, 1)]).collect(),
        2,
    );
    assert_eq!(rig.running(), [1, 2, 3, 4, 5]);
}

#[test]
fn the_expected_finish_follows_from_what_passes_have_taken() {
    for seconds in [3, 30] {
        let mut rig = Rig::with_large_snapshot(4, None);
        assert_eq!(rig.seconds_left(), None);
        rig.submit_to("large", (0..33).map(|number| equal(number, 10)).collect(), 1);
        rig.wait(seconds);
        rig.report.bytes_sent = 1_000_000;
        (0..3).for_each(|_| rig.finish());
        let left = rig.seconds_left().unwrap() / f64::from(10 * seconds);
        assert!((0.9..1.1).contains(&left), "{left}");
        rig.finish_all();
        assert_eq!(rig.seconds_left(), None);
    }
}

#[test]
fn a_short_search_starts_at_once_although_the_nights_passes_have_long_waited_for_memory() {
    let mut rig = Rig::new(2, Some(Shares::limit_for(census().bytes + 2 * needs(16).total() + (4 << 20))));
    rig.submit_to("g", (0..8).map(wide).collect(), 1);
    rig.stay_busy(0.1);
    rig.wait(5);
    rig.submit(vec![json!({"name": "now", "algorithm": "bfs", "sources": [1], "max_depth": 2})]);
    assert_eq!(rig.job(9).state, JobState::Running);
}

#[test]
fn a_stream_of_short_searches_does_not_starve_a_job_that_needs_all_the_memory() {
    let search =
        |user: &str| json!({"name": "now", "user": user, "algorithm": "bfs", "sources": [1], "max_depth": 2});
    let mut rig = Rig::new(2, Some(Shares::limit_for(census().bytes + needs(16).total())));
    rig.submit(vec![search("ann")]);
    rig.submit(vec![wide(0)]);
    rig.wait(5);
    for user in ["bob", "cat", "dan"] {
        rig.submit(vec![search(user)]);
        rig.finish();
    }
    assert_ne!(rig.job(2).state, JobState::Queued);
}

#[test]
fn the_last_passes_wait_for_a_machine_that_is_free_but_a_larger_group_takes_several_to_fill_its_waits() {
    let started = |nodes| {
        let mut rig = Rig::with_large_snapshot(nodes, None);
        let length = |team| if team == 0 { 40 } else { 1 };
        let job = |team| json!({"name": format!("t{team}"), "algorithm": "tally", "team": team, "length": length(team)});
        rig.submit_to("large", (0..7).map(job).collect(), 4);
        rig.passes.len()
    };
    assert_eq!([4, 8].map(started), [4, 7]);
}

#[test]
fn the_last_turn_is_cut_for_every_idle_group_although_the_others_have_far_longer_passes() {
    let mut rig = Rig::with_large_snapshot(8, None);
    rig.submit_to("large", (0..4).map(|number| equal(number, 500)).collect(), 8);
    rig.submit_to("large", pageranks(16), 8);
    assert_eq!(rig.busy_groups().len(), 8);
}

#[test]
fn the_expected_finish_of_a_long_job_follows_the_progress_that_it_reports() {
    let cycles = json!({"name": "rings", "algorithm": "cycles", "max_length": 4});
    let ranks = json!({"name": "ranks", "algorithm": "pagerank", "iterations": 97});
    for (job, quarter_done) in [(cycles, Event::Advanced(0.25)), (ranks, Event::Reached(25))] {
        let mut rig = Rig::new(2, None);
        rig.submit(vec![job]);
        rig.wait(20);
        rig.tell(0, Report::Run(rig.pass().0, quarter_done));
        assert!((55.0..65.0).contains(&rig.seconds_left().unwrap()), "{:?}", rig.seconds_left());
    }
}

#[test]
fn a_job_is_expected_to_take_as_long_as_it_did_on_the_last_night_although_its_filter_has_moved_on() {
    let mut rig = Rig::with_large_snapshot(4, None);
    let job =
        |night: u64| json!({"name": "rings", "algorithm": "triangles", "where": format!("id > {night}")});
    rig.submit_to("large", vec![job(1)], 1);
    assert!(rig.seconds_left().unwrap() < 50.0);
    rig.wait(200);
    rig.finish();
    rig.begin(&load_request("next", "next", 2000, None)).unwrap();
    rig.submit_to("next", vec![job(2)], 1);
    assert!((180.0..220.0).contains(&rig.seconds_left().unwrap()), "{:?}", rig.seconds_left());
}

#[test]
fn a_pass_takes_a_whole_round_of_sources_and_leaves_no_sliver_behind() {
    let sizes = |jobs: Vec<Value>| {
        let mut rig = Rig::with_large_snapshot(4, None);
        rig.submit_to("large", jobs, 1);
        Vec::from_iter(rig.lanes().iter().map(Vec::len))
    };
    let job =
        |seed| json!({"name": format!("w{seed}"), "algorithm": "betweenness", "samples": 8, "seed": seed});
    assert_eq!(sizes((0..14).map(job).collect()), [6, 8]);
    assert_eq!(sizes(pageranks(36)), [16, 20]);
}
