//! Batches that are submitted while their snapshot loads, and loads that lose a machine.

use super::*;

impl Rig {
    /// A cluster on which the snapshot `h` has begun to load.
    fn loading(nodes: usize) -> Self {
        let mut rig = Self::new(nodes, None);
        rig.loads_hang = true;
        rig.begin(&payments()).unwrap();
        rig
    }

    fn latest_load(&self) -> (RunId, BTreeMap<usize, Load>) {
        self.loads.last_key_value().map(|(&run, orders)| (run, orders.clone())).expect("a load has begun")
    }

    fn store_topology(&mut self, nodes: impl IntoIterator<Item = usize>) {
        let (run, orders) = self.latest_load();
        for node in nodes {
            self.tell(node, Report::Run(run, Event::TopologyStored(None, self.summary(&orders[&node]))));
        }
    }

    fn end_load(&mut self, nodes: impl IntoIterator<Item = usize>) {
        let (run, orders) = self.latest_load();
        for node in nodes {
            let report = self.finish_load(run, &orders[&node]);
            self.tell(node, report);
        }
    }
}

fn payments() -> Request {
    let mut request = load_request("second", "h", 1000, None).load;
    request.source =
        serde_json::from_value(json!({"generated": {"model": "payments", "edges": 1000}})).unwrap();
    Request::new(request)
}

fn filtered(filter: &str) -> Value {
    json!({"name": filter.replace(|letter: char| !letter.is_alphabetic(), ""), "algorithm": "cc", "where": filter})
}

#[test]
fn a_job_starts_on_the_topology_and_is_done_only_when_every_node_has_ended_the_load() {
    let mut rig = Rig::loading(3);
    rig.submit_to("h", vec![lone(0, "ann")], 1);
    rig.store_topology(0..2);
    assert_eq!(rig.job(1).state, JobState::Queued);
    rig.store_topology([2]);
    assert_eq!(rig.running(), [1]);

    rig.finish();
    rig.end_load(0..2);
    assert_eq!(rig.job(1).state, JobState::Running);
    assert!(rig.cluster.view().tables.snapshots.named("h").is_err());
    rig.end_load([2]);
    assert_eq!(rig.job(1).state, JobState::Done);
    rig.hand_over();
    assert_eq!(rig.job(1).state, JobState::Done);
}

#[test]
fn a_pass_that_has_stored_its_answers_leaves_its_memory_to_the_next_while_the_load_goes_on() {
    let rank =
        |number: usize| json!({"name": format!("r{number}"), "algorithm": "pagerank", "sources": [number]});
    let search = json!({"name": "search", "algorithm": "betweenness", "samples": 16});
    let mut rig = Rig::new(3, Some(512 << 20));
    rig.loads_hang = true;
    rig.begin(&payments()).unwrap();
    rig.submit_to("h", (0..16).map(rank).chain([search]).collect(), 1);
    let (run, orders) = rig.latest_load();
    for (&node, order) in &orders {
        rig.tell(node, Report::Run(run, Event::TopologyStored(Some(1 << 20), rig.summary(order))));
    }
    let before = rig.running().len();
    assert!((1..17).contains(&before));
    rig.tell(0, Report::Run(rig.pass().0, Event::Computed));
    rig.finish();
    assert_eq!(rig.running().len(), 17);
}

#[test]
fn a_job_whose_column_is_not_stored_waits_and_holds_up_no_other() {
    let mut rig = Rig::loading(3);
    rig.submit_to("h", vec![filtered("risk > 0.5"), lone(0, "ann")], 1);
    rig.store_topology(0..3);
    assert_eq!(rig.running(), [2]);
    rig.finish();
    rig.end_load(0..3);
    assert_eq!(rig.running(), [1]);
}

#[test]
fn a_job_with_a_filter_starts_once_every_node_has_stored_the_vertex_table() {
    let mut rig = Rig::loading(3);
    rig.submit_to("h", vec![filtered("risk > 0.5")], 1);
    rig.store_topology(0..3);
    let (run, _) = rig.latest_load();
    for node in 0..3 {
        assert!(rig.running().is_empty());
        rig.tell(node, Report::Run(run, Event::ColumnsStored));
    }
    assert_eq!(rig.running(), [1]);
}

#[test]
fn only_a_few_jobs_of_its_owner_spare_a_load_the_placement() {
    let mut rig = Rig::loading(3);
    rig.grant("h", "ann", &[]);
    let mut is_little_after = |user: Option<&str>, iterations: u32| {
        let job = json!({"name": "ranks", "user": "ann", "algorithm": "pagerank", "iterations": iterations});
        let submission =
            Submission { graph: "h".into(), user: user.map(String::from), ..rig.submission(vec![job]) };
        rig.act(|cluster| cluster.submit(submission)).unwrap();
        rig.cluster.view().loads.named("h").unwrap().awaited.as_ref().unwrap().is_little_work
    };
    assert!(!is_little_after(Some("ann"), 20));
    assert!(is_little_after(None, 20));
    assert!(!is_little_after(Some("ann"), 2000));
}

#[test]
fn a_snapshot_keeps_one_layout_whether_its_jobs_began_before_the_load_ended_or_after() {
    for begins_early in [true, false] {
        let mut rig = Rig::loading(3);
        rig.submit_to("h", vec![lone(0, "ann")], 1);
        rig.store_topology(if begins_early { 0..3 } else { 0..0 });
        rig.end_load(0..3);
        let (run, _) = rig.latest_load();
        let layouts = Vec::from_iter(rig.cluster.view().runs.layouts_of(run).map(|layout| layout.id.0));
        assert_eq!(layouts, [rig.pass().1[&0].layout]);
        assert_eq!(layouts == [run], !begins_early);
    }
}

#[test]
fn what_ran_on_an_attempt_that_lost_a_machine_runs_again_on_the_next() {
    let mut rig = Rig::loading(3);
    rig.submit_to("h", vec![lone(0, "ann")], 1);
    rig.store_topology(0..3);
    rig.finish();
    let (first, _) = rig.latest_load();
    rig.kill(2);
    rig.wait(10);
    assert_ne!(rig.latest_load().0, first);

    rig.end_load(0..2);
    assert_eq!(rig.running(), [1]);
    rig.finish();
    assert_eq!(rig.job(1).state, JobState::Done);
}

#[test]
fn the_survivors_keep_their_splits_and_shards_and_share_those_of_a_lost_machine() {
    let mut rig = Rig::new(16, None);
    rig.loads_hang = true;
    rig.begin(&load_request("second", "h", 1 << 30, None)).unwrap();
    let (_, before) = rig.latest_load();
    rig.kill(5);
    rig.wait(10);
    let (_, after) = rig.latest_load();

    let mut taken_over = Vec::new();
    for (node, order) in &after {
        let earlier = &before[node];
        assert_eq!((order.load, order.peers.ranks.len()), (earlier.load, earlier.peers.ranks.len()));
        assert!(earlier.splits.iter().all(|split| order.splits.contains(split)));
        assert!(order.splits.len() - earlier.splits.len() <= before[&5].splits.len().div_ceil(15));
        taken_over.extend(order.splits.iter().filter(|split| !earlier.splits.contains(split)).copied());
    }
    taken_over.sort_unstable();
    let lost = &before[&5];
    assert!(taken_over.is_sorted_by(|a, b| a < b) && taken_over.iter().all(|it| lost.splits.contains(it)));

    // Each split is one survivor's alone, or else two have it and both know that.
    let mut listed = vec![[0, 0]; lost.source.split_count()];
    for order in after.values() {
        order.splits.iter().for_each(|&split| listed[split][0] += 1);
        order.shared_splits.iter().for_each(|&split| listed[split][1] += 1);
    }
    assert!(listed.iter().all(|counts| [[1, 0], [2, 2]].contains(counts)));
}

#[test]
fn a_load_that_has_all_the_memory_gives_way_to_its_jobs_and_leaves_the_layout_to_them() {
    for (needed, starts_early) in [(None, false), (Some(1 << 20), true)] {
        let mut rig = Rig::new(3, Some(256 << 20));
        rig.loads_hang = true;
        rig.begin(&payments()).unwrap();
        rig.submit_to("h", vec![lone(0, "ann")], 1);
        let (run, orders) = rig.latest_load();
        for (&node, order) in &orders {
            assert!(rig.running().is_empty());
            rig.tell(node, Report::Run(run, Event::TopologyStored(needed, rig.summary(order))));
        }
        assert_eq!(rig.running() == [1], starts_early);

        // One node has built its part of a layout, because it had not heard of the jobs.
        rig.end_load([0]);
        for node in [1, 2] {
            rig.finish_load(run, &orders[&node]);
            rig.tell(node, Report::Run(run, Event::Loaded(None, None)));
        }
        assert_ne!(rig.pass().1[&0].layout, run);
        rig.finish();
        assert_eq!(rig.job(1).state, JobState::Done);
    }
}

#[test]
fn a_load_goes_on_without_a_silent_machine_once_waiting_has_cost_as_much_as_starting_again() {
    let mut rig = Rig::loading(4);
    let (first, _) = rig.latest_load();
    rig.wait(4);
    rig.hush(3..4, 3);
    assert_eq!(rig.latest_load().0, first);
    assert_eq!(rig.hush(3..4, 2), 4);
    let (second, orders) = rig.latest_load();
    assert_eq!(orders.keys().copied().collect::<Vec<_>>(), [0, 1, 2]);

    assert_eq!(rig.hush(3..4, 5), 3);
    assert_eq!(rig.latest_load().0, second);
    rig.end_load(0..3);
    assert!(rig.cluster.view().tables.snapshots.named("h").is_ok());
}

#[test]
fn a_machine_that_speaks_again_does_not_interrupt_the_load_that_went_on_without_it() {
    let mut rig = Rig::loading(4);
    rig.submit_to("h", vec![lone(0, "ann")], 1);
    rig.store_topology(0..4);
    rig.hush(3..4, 3);
    let (second, orders) = rig.latest_load();
    assert_eq!(orders.len(), 3);
    rig.hush(0..0, 1);
    assert_eq!(rig.latest_load().0, second);
    rig.end_load(0..3);
    rig.finish();
    assert_eq!(rig.job(1).state, JobState::Done);
}

#[test]
fn a_load_that_outgrows_its_estimate_gets_the_nodes_memory_before_it_fails() {
    let mut rig = Rig::new(3, Some(16 << 30));
    rig.loads_hang = true;
    rig.begin(&payments()).unwrap();
    rig.submit_to("h", vec![lone(0, "ann")], 1);
    for expected in [1 << 30..2 << 30, 8 << 30..16 << 30] {
        assert_eq!(rig.job(1).state, JobState::Queued);
        let (run, orders) = rig.latest_load();
        assert!(expected.contains(&orders[&0].memory.unwrap()), "{:?}", orders[&0].memory);
        rig.tell(0, Report::Run(run, Event::Failed(Fault::NoRoom("the ids are long".into()))));
        rig.wait(1);
    }
    assert_eq!(rig.job(1).state, JobState::Failed);
}

#[test]
fn a_short_pause_does_not_fail_a_load_that_needs_the_memory_of_every_machine() {
    let refuse = |rig: &mut Rig| {
        let fault = Fault::NoRoom("the graph needs more".into());
        rig.tell(0, Report::Run(rig.latest_load().0, Event::Failed(fault)));
    };
    let refused_while_silent = || {
        let mut rig = Rig::loading(4);
        rig.submit_to("h", vec![lone(0, "ann")], 1);
        rig.hush(3..4, 3);
        assert_eq!(rig.latest_load().1.len(), 3);
        refuse(&mut rig);
        rig
    };
    let mut rig = refused_while_silent();
    rig.hush(0..0, 1);
    refuse(&mut rig);
    assert_eq!(rig.latest_load().1.len(), 4);
    rig.end_load(0..4);
    rig.finish();
    assert_eq!(rig.job(1).state, JobState::Done);

    let mut rig = refused_while_silent();
    assert_eq!(rig.hush(3..4, 7), 3);
    refuse(&mut rig);
    assert_eq!(rig.job(1).state, JobState::Queued, "the machine may only be restarting");
    rig.hush(3..4, 66);
    refuse(&mut rig);
    assert_eq!(rig.job(1).state, JobState::Failed);
}

#[test]
fn machines_that_pause_in_turn_cannot_keep_a_load_from_ending() {
    let mut rig = Rig::loading(4);
    let (first, _) = rig.latest_load();
    for machine in (0..4).cycle().take(40) {
        rig.hush(machine..machine + 1, 2);
        rig.hush(0..0, 1);
    }
    assert_eq!(rig.loads.range(first..).count(), 2);
}

#[test]
fn jobs_take_the_layout_of_a_load_whose_shards_do_not_divide_evenly() {
    let mut rig = Rig::loading(8);
    rig.kill(5);
    rig.wait(10);
    rig.submit_to("h", vec![lone(0, "ann")], 1);
    let (run, orders) = rig.latest_load();
    rig.store_topology(orders.keys().copied());
    let layout = rig.cluster.view().runs.layouts_of(run).next().unwrap();
    assert_eq!(layout.group.peers(0), orders[&0].peers);
}

#[test]
fn on_one_node_a_night_of_ordinary_length_spares_a_load_the_placement() {
    for nodes in [1, 3] {
        let mut rig = Rig::loading(nodes);
        let job = json!({"name": "ranks", "user": "ann", "algorithm": "pagerank", "iterations": 800});
        rig.submit_to("h", vec![job], 1);
        let awaited = rig.cluster.view().loads.named("h").unwrap().awaited.clone().unwrap();
        assert_eq!(awaited.is_little_work, nodes == 1);
    }
}

#[test]
fn the_jobs_of_a_load_that_is_cancelled_fail_and_say_why() {
    let mut rig = Rig::loading(3);
    rig.submit_to("h", vec![lone(0, "ann"), filtered("risk > 0.5")], 1);
    rig.store_topology(0..3);
    rig.act(|cluster| cluster.cancel_load("h", None)).unwrap();
    assert!(rig.passes.is_empty());
    rig.hand_over();
    for id in [1, 2] {
        assert!(rig.job(id).error.is_some_and(|error| error.contains("was cancelled")));
    }
}

#[test]
fn under_a_new_leader_jobs_wait_for_the_same_input_and_run_on_no_other() {
    for (request, state) in
        [(payments(), JobState::Running), (load_request("other", "h", 9, None), JobState::Failed)]
    {
        let mut rig = Rig::loading(3);
        rig.submit_to("h", vec![lone(0, "ann")], 1);
        rig.store_topology(0..3);
        rig.hand_over();
        assert_eq!(rig.job(1).state, JobState::Queued);
        rig.begin(&request).unwrap();
        rig.wait(10);
        rig.end_load(0..3);
        rig.wait(300);
        assert_eq!(rig.job(1).state, state);
    }
}

/// A night on a large snapshot that has just stored its topology, and whose cut takes this share of the usual slots.
fn night_during_load(share_of_slots: f64, groups: u32) -> Rig {
    let mut rig = Rig::loading(16);
    rig.edges = 300_000_000;
    rig.share_of_slots = share_of_slots;
    rig.submit_to("h", super::groups::pageranks(48), groups);
    rig.held_builds = (groups > 0).then(Vec::new);
    rig.store_topology(0..16);
    rig
}

#[test]
fn a_batch_that_starts_during_its_load_forms_groups_only_if_the_loads_layout_has_a_large_cut() {
    let groups = |share_of_slots| night_during_load(share_of_slots, 0).busy_groups().len();
    assert_eq!([0.1, 2.0].map(groups), [1, 16]);
}

#[test]
fn a_short_search_starts_at_once_while_groups_that_began_to_form_during_the_load_are_not_ready() {
    let mut rig = night_during_load(1.0, 4);
    rig.end_load(0..16);
    rig.submit_to("h", vec![json!({"name": "now", "algorithm": "bfs", "sources": [1], "max_depth": 2})], 0);
    assert_eq!(rig.running(), [49]);
}

#[test]
fn a_rerun_is_put_off_while_its_snapshot_loads() {
    let mut rig = Rig::loading(3);
    rig.submit_to("h", vec![lone(0, "ann")], 1);
    rig.act(|cluster| cluster.cancel(JobId(1))).unwrap();
    assert_eq!(rig.act(|cluster| cluster.rerun(JobId(1))).unwrap_err().kind, api::ErrorKind::Busy);
    rig.end_load(0..3);
    rig.act(|cluster| cluster.rerun(JobId(1))).unwrap();
    rig.wait(1);
    assert_eq!(rig.running(), [1]);
}

#[test]
fn a_new_leader_puts_a_rerun_off_for_as_long_as_the_load_may_be_asked_for_again() {
    let mut rig = Rig::loading(3);
    rig.submit_to("h", vec![lone(0, "ann")], 1);
    rig.act(|cluster| cluster.cancel(JobId(1))).unwrap();
    rig.hand_over();
    assert_eq!(rig.act(|cluster| cluster.rerun(JobId(1))).unwrap_err().kind, api::ErrorKind::Busy);
    rig.wait(310);
    assert_eq!(rig.act(|cluster| cluster.rerun(JobId(1))).unwrap_err().kind, api::ErrorKind::NotFound);
}

#[test]
fn jobs_that_use_a_cancelled_one_fail_at_once_even_while_their_snapshot_loads() {
    let mut rig = Rig::loading(3);
    let using =
        |name, used| json!({"name": name, "algorithm": "kcore", "uses": {"c": used}, "where": "c.core > 1"});
    let cores = json!({"name": "cores", "algorithm": "kcore"});
    rig.submit_to("h", vec![cores, using("inner", "cores"), using("innermost", "inner")], 1);
    assert_eq!(rig.job(3).state, JobState::Queued);
    rig.act(|cluster| cluster.cancel(JobId(1))).unwrap();
    assert_eq!([2, 3].map(|id| rig.job(id).state), [JobState::Failed; 2]);
    assert!(rig.job(2).error.unwrap().ends_with("which was cancelled"));
}

#[test]
fn only_the_loader_and_the_operator_are_told_why_an_awaited_load_failed() {
    for loader in [None, Some("ann")] {
        let mut rig = Rig::new(2, None);
        rig.loads_hang = true;
        rig.begin(&load_request("k", "h", 1000, loader)).unwrap();
        let jobs = vec![json!({"name": "own", "algorithm": "cc"}), lone(0, "ann"), lone(0, "eve")];
        let submission =
            Submission { graph: "h".into(), loaded_by: loader.map(String::from), ..rig.submission(jobs) };
        rig.act(|cluster| cluster.submit(submission)).unwrap();
        let fault = Fault::Input("/private/cards.csv, line 2: `n` is secret".into());
        rig.tell(0, Report::Run(rig.latest_load().0, Event::Failed(fault)));
        let is_told = |id| rig.job(id).error.unwrap().contains("/private");
        assert_eq!([1, 2, 3].map(is_told), [true, loader.is_some(), false]);
    }
}

#[test]
fn a_job_beside_its_load_stores_two_copies_although_the_load_waits_for_silent_nodes() {
    for silent in [1..2, 1..3] {
        let mut rig = Rig::loading(6);
        rig.store_topology(0..6);
        rig.wait(120);
        let load = rig.latest_load().0;
        rig.hush(silent.clone(), 10);
        rig.submit_to("h", vec![lone(0, "ann")], 0);
        rig.wait(1);
        let (run, orders) = rig.pass();
        assert!(orders.keys().all(|node| !silent.contains(node)));
        rig.finish();
        rig.hush(0..0, 1);
        assert_eq!(rig.latest_load().0, load);
        rig.end_load(0..6);
        assert_eq!(rig.job(1).state, JobState::Done);
        rig.assert_credits_only_the_disks(run.output(0));
    }
}
