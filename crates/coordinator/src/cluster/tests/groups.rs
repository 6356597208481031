//! Groups that a batch asks for: how they share it, and what a failure costs them.

use std::collections::BTreeSet;

use super::*;

pub(super) const GIB: u64 = 1 << 30;

pub(super) fn pageranks(count: usize) -> Vec<Value> {
    let job = |number| json!({"name": format!("p{number}"), "algorithm": "pagerank", "sources": [number]});
    (0..count).map(job).collect()
}

impl Rig {
    /// A cluster whose snapshot `large` takes long enough to be worth planning for.
    pub(super) fn with_large_snapshot(nodes: usize, memory: Option<u64>) -> Self {
        let mut rig = Self::new(nodes, memory);
        rig.edges = 1_000_000_000;
        rig.begin(&load_request("large", "large", 1000, None)).unwrap();
        rig
    }

    /// The members of each group that is running a pass.
    pub(super) fn busy_groups(&self) -> BTreeSet<Vec<usize>> {
        self.passes.values().map(|members| members.keys().copied().collect()).collect()
    }

    pub(super) fn pass_on(&self, node: usize) -> (RunId, BTreeMap<usize, Pass>) {
        let mut passes = self.passes.iter().filter(|(_, members)| members.contains_key(&node));
        passes.next().map(|(&run, members)| (run, members.clone())).expect("the node is running a pass")
    }

    pub(super) fn finish_all(&mut self) {
        while !self.passes.is_empty() {
            self.finish();
        }
    }

    pub(super) fn done(&self) -> usize {
        self.cluster.job_statuses().iter().filter(|job| job.state == JobState::Done).count()
    }
}

fn stores_on(members: &BTreeMap<usize, Pass>, node: usize) -> bool {
    members.values().flat_map(|pass| &pass.routes).any(|route| super::stores_on(route, node))
}

#[test]
fn a_wide_pass_is_split_to_fill_the_groups() {
    let mut rig = Rig::with_large_snapshot(4, None);
    rig.submit_to("large", pageranks(16), 4);
    assert_eq!(rig.busy_groups().len(), 4);
    assert_eq!(rig.running().len(), 16);
}

#[test]
fn the_longest_job_of_a_batch_starts_first_although_it_was_submitted_last() {
    let mut rig = Rig::with_large_snapshot(4, None);
    let mut jobs: Vec<_> = (0..20).map(|number| lone(number, "ann")).collect();
    jobs.push(json!({"name": "long", "user": "ann", "algorithm": "pagerank", "iterations": 500}));
    rig.submit_to("large", jobs, 2);
    assert_eq!(rig.pass().1.first_key_value().unwrap().1.jobs[0].name, "long");
}

#[test]
fn a_batch_without_sharing_does_not_wait_for_another_users_groups_to_run_out_of_work() {
    let mut rig = Rig::with_large_snapshot(4, None);
    rig.submit_to("large", (0..40).map(|number| lone(number, "ann")).collect(), 4);
    let jobs = vec![lone(100, "bob"), lone(101, "bob")];
    let submission = Submission { graph: "large".into(), no_sharing: true, ..rig.submission(jobs) };
    rig.act(|cluster| cluster.submit(submission)).unwrap();
    rig.finish();
    assert_eq!(rig.running().into_iter().filter(|&job| job > 40).count(), 1);
}

#[test]
fn another_users_batch_does_not_wait_for_the_end_of_the_night() {
    let mut rig = Rig::with_large_snapshot(4, None);
    rig.submit_to("large", (0..40).map(|number| lone(number, "ann")).collect(), 4);
    rig.submit_to("large", vec![lone(100, "bob")], 0);
    rig.finish();
    assert_eq!(rig.job(41).state, JobState::Running);
}

#[test]
fn a_short_search_starts_at_once_and_alone_in_the_middle_of_the_night() {
    for groups in [1, 4] {
        let mut rig = Rig::with_large_snapshot(4, None);
        let search = |number| json!({"name": format!("s{number}"), "algorithm": "bfs", "sources": [number], "max_depth": 2});
        let night = (0..40).map(|number| lone(number, "ann")).chain((0..10).map(|number| {
            let mut search = search(number);
            search["user"] = "ann".into();
            search
        }));
        rig.submit_to("large", night.collect(), groups);
        // Every slot is taken, and this user has had hers.
        let mut hers = search(99);
        hers["user"] = "ann".into();
        rig.submit_to("large", vec![hers], 0);
        assert_eq!(rig.job(51).state, JobState::Running);
        assert_eq!(rig.passes.last_key_value().unwrap().1.first_key_value().unwrap().1.jobs.len(), 1);
    }
}

#[test]
fn more_groups_than_nodes_are_as_many_as_there_can_be() {
    let mut rig = Rig::new(3, None);
    let batch = rig.submit_to("g", pageranks(48), 100);
    rig.finish_all();
    let report = rig.cluster.batch_report(batch).unwrap();
    assert_eq!((report.done, report.groups), (48, 3));
    assert_eq!(report.message_bytes, 3 * FETCHED_BYTES);
}

#[test]
fn a_group_has_worked_on_a_batch_although_its_only_pass_was_stopped() {
    let mut rig = Rig::new(2, None);
    let batch = rig.submit_to("g", vec![lone(0, "ann"), lone(1, "ann")], 2);
    rig.wait(2);
    rig.act(|cluster| cluster.cancel(JobId(2))).unwrap();
    rig.finish_all();
    let report = rig.cluster.batch_report(batch).unwrap();
    assert_eq!((report.done, report.groups), (1, 2));
}

#[test]
fn batches_that_ask_for_different_numbers_of_groups_each_get_theirs() {
    let mut rig = Rig::new(4, None);
    let asked = [4, 1, 2];
    let batches =
        asked.map(|groups| rig.submit_to("g", (0..12).map(|number| lone(number, "ann")).collect(), groups));
    rig.finish_all();
    assert_eq!(batches.map(|batch| rig.cluster.batch_report(batch).unwrap().groups), asked);
    assert_eq!(rig.done(), 36);
}

#[test]
fn a_lost_machine_interrupts_only_its_own_group() {
    let mut rig = Rig::new(6, None);
    rig.submit_to("g", pageranks(48), 3);
    let spared: Vec<_> =
        rig.passes.iter().filter(|(_, members)| !members.contains_key(&0)).map(|(&run, _)| run).collect();
    assert!(!spared.is_empty() && spared.iter().all(|run| stores_on(&rig.passes[run], 0)));
    rig.kill(0);
    rig.wait(1);
    assert!(spared.iter().all(|run| !stores_on(&rig.passes[run], 0)));
    rig.finish_all();
    assert_eq!(rig.done(), 48);
}

#[test]
fn an_output_that_was_stored_on_a_lost_machine_is_not_committed_until_it_is_stored_again() {
    let mut rig = Rig::new(4, None);
    rig.submit_to("g", pageranks(32), 2);
    let (run, members) = rig.pass_on(2);
    rig.finish_on(2, run, &members[&2]);
    rig.kill(0);
    // This report was already on its way.
    let late = Event::Finished(Vec::new(), Default::default(), RouteVersion::default());
    rig.tell(3, Report::Run(run, late));
    rig.wait(1);
    let members = rig.passes[&run].clone();
    rig.finish_on(3, run, &members[&3]);
    assert_eq!(rig.done(), 0);

    rig.finish_on(2, run, &members[&2]);
    let done = rig.cluster.job_statuses().into_iter().find(|job| job.state == JobState::Done).unwrap();
    assert_eq!(*done.stored_on, ["m1", "m2", "m3"]);
    let report = rig.cluster.job_report(done.id).unwrap();
    assert_eq!(report.jobs_in_pass as usize, members[&2].jobs.len());
}

#[test]
fn a_pass_resumes_from_its_checkpoint_in_another_group() {
    let mut rig = Rig::new(4, None);
    rig.submit_to("g", pageranks(1), 4);
    let (run, members) = rig.pass();
    let node = *members.keys().next().unwrap();
    rig.checkpoint(5, [node]);
    rig.kill(node);
    rig.passes.remove(&run);
    rig.wait(1);
    assert_eq!(rig.job(1).resumed_from, [5]);
    assert_eq!(rig.pass().1.len(), 1);
}

#[test]
fn other_groups_store_elsewhere_as_soon_as_a_machine_falls_silent() {
    let mut rig = Rig::new(4, None);
    rig.submit_to("g", pageranks(64), 4);
    let (run, _) = rig.pass_on(1);
    rig.silent = 0..1;
    rig.wait(3);
    assert!(!stores_on(&rig.passes[&run], 0));

    rig.silent = 0..0;
    rig.wait(1);
    assert!(rig.passes.contains_key(&run), "the pause has cost another group its pass");
    rig.finish_all();
    assert_eq!(rig.done(), 64);
}

#[test]
fn a_full_disk_outside_a_group_costs_the_group_nothing_that_it_has_computed() {
    let mut rig = Rig::new(4, None);
    rig.submit_to("g", pageranks(1), 4);
    let (run, members) = rig.pass();
    let node = *members.keys().next().unwrap();
    let full = (node + 1) % 4;
    let fault = Fault::Disk(address(full), "it is full".into());
    rig.tell(node, Report::Run(run, Event::Hindered(fault, RouteVersion::default())));
    rig.wait(1);
    assert!(!stores_on(&rig.passes[&run], full));
    rig.finish();
    assert_eq!((rig.job(1).state, rig.job(1).resumed_from), (JobState::Done, vec![]));
}

#[test]
fn a_job_that_does_not_fit_in_a_group_gets_a_larger_one_instead_of_failing() {
    let mut rig = Rig::new(4, Some(GIB));
    rig.census = Census { vertices: 1 << 30, ..census() };
    rig.submit_to("g", pageranks(1), 4);
    assert_eq!(rig.busy_groups(), [Vec::from_iter(0..4)].into());
}

#[test]
fn an_endless_queue_in_one_group_does_not_shut_out_a_batch_that_asks_for_more() {
    let mut rig = Rig::new(4, None);
    rig.submit_to("g", (0..10).map(|number| lone(number, "ann")).collect(), 1);
    rig.submit_to("g", vec![lone(100, "bob")], 2);
    rig.wait(50);
    assert_eq!(rig.job(11).state, JobState::Queued);
    rig.wait(15);
    assert_eq!(rig.job(11).state, JobState::Running);
}

#[test]
fn a_fault_of_work_that_spans_the_ring_spares_the_groups() {
    let mut rig = Rig::with_large_snapshot(4, None);
    rig.submit_to("large", pageranks(4), 4);
    let in_groups: Vec<_> = rig.passes.keys().copied().collect();
    rig.submit_to("g", vec![lone(0, "bob")], 1);
    let (&spanning, _) = rig.passes.iter().find(|(_, members)| members.len() == 4).unwrap();
    let fault = Fault::Network(Some(address(3)), "it closed the connection".into());
    rig.tell(1, Report::Run(spanning, Event::Failed(fault)));
    assert_eq!(Vec::from_iter(rig.passes.keys().copied()), in_groups);
}

#[test]
fn an_earlier_batchs_groups_are_not_added_to_the_number_asked_for_when_a_silent_node_speaks() {
    let mut rig = Rig::new(6, None);
    rig.submit_to("g", pageranks(96), 6);
    rig.finish_all();
    rig.silent = 0..1;
    rig.submit_to("g", pageranks(96), 6);
    rig.wait(3);
    rig.finish_all();
    let batch = rig.submit_to("g", (0..60).map(|number| lone(number, "ann")).collect(), 5);
    rig.silent = 0..0;
    rig.wait(1);
    rig.finish_all();
    let report = rig.cluster.batch_report(batch).unwrap();
    assert_eq!((report.done, report.groups), (60, 5));
}

#[test]
fn a_pass_whose_checkpoint_is_too_wide_for_one_group_resumes_in_another_and_dissolves_none() {
    let job =
        |seed| json!({"name": format!("b{seed}"), "algorithm": "betweenness", "samples": 16, "seed": seed});
    let mut limits_tried = 0;
    for limit in std::iter::successors(Some(4 * GIB), |limit| Some(limit + limit / 10)).take(25) {
        let mut rig = Rig::with_large_snapshot(8, Some(limit));
        rig.submit_to("large", (0..3).map(job).collect(), 3);
        if rig.busy_groups() != BTreeSet::from([vec![0, 1], vec![2, 3, 4], vec![5, 6, 7]]) {
            continue;
        }
        let (small_run, small) = rig.pass_on(0);
        let (run, lost) = rig.pass_on(7);
        let saved_pieces = lost[&7].jobs.len();
        limits_tried += 1;
        let others = std::mem::replace(&mut rig.passes, BTreeMap::from([(run, lost)]));
        rig.checkpoint(5, 5..8);
        rig.passes = others;
        rig.passes.retain(|&other, _| other != run && other != small_run);
        small.iter().for_each(|(&node, order)| rig.finish_on(node, small_run, order));
        let layouts = Vec::from_iter([small[&0].layout, rig.pass_on(2).1[&2].layout]);

        // The group may also run pieces that have no checkpoint.
        let unsaved = rig.passes.values().filter_map(|members| members.get(&7)).map(|order| order.jobs.len());
        let expected = [vec![0; unsaved.sum()], vec![5; saved_pieces]].concat();
        rig.kill(7);
        rig.wait(2);
        rig.finish_all();
        let mut resumed: Vec<_> = (1..=3).flat_map(|id| rig.job(id).resumed_from).collect();
        resumed.sort_unstable();
        assert_eq!(resumed, expected);
        let stands = |&id: &RunId| rig.cluster.runs.layouts().any(|layout| layout.id.0 == id);
        assert!(layouts.iter().all(stands), "with {limit} bytes");
    }
    assert!(limits_tried > 0);
}

/// The first batch asks for two groups, and has a pass in each. A later one has had four groups formed beside them.
fn two_groups_beside_four() -> Rig {
    let mut rig = Rig::new(4, None);
    rig.submit_to("g", (0..2).map(|number| lone(number, "ann")).collect(), 2);
    rig.submit_to("g", (2..10).map(|number| lone(number, "bob")).collect(), 4);
    rig.wait(2);
    assert_eq!(rig.cluster.runs.layouts().filter(|layout| !layout.group.spans_ring()).count(), 6);
    rig
}

#[test]
fn a_pass_is_not_moved_into_the_groups_of_a_batch_that_asked_for_more() {
    let mut rig = two_groups_beside_four();
    let pass = rig.cluster.passes.iter().find(|pass| pass.jobs().eq([JobId(1)])).unwrap().record.id;
    let lone_node = rig.passes.values().find(|members| members.len() == 1).unwrap();
    let destination = crate::ids::LayoutId(lone_node.values().next().unwrap().layout);
    rig.decide(Decision::MovePass(pass, destination));
    rig.checkpoint(5, rig.pass().1.into_keys());
    rig.wait(2);
    let has_it =
        |members: &&BTreeMap<usize, Pass>| members.values().any(|pass| pass.jobs[0].name == rig.job(1).name);
    assert_eq!((rig.job(1).moves, rig.passes.values().find(has_it).unwrap().len()), (1, 2));
}

#[test]
fn a_batchs_report_does_not_count_the_groups_that_a_later_batch_has_formed() {
    let mut rig = two_groups_beside_four();
    let (run, _) = rig.pass();
    rig.finish();
    assert_eq!(rig.cluster.tables.jobs.report(run).unwrap().group.among, 2);
}

#[test]
fn the_free_slots_of_one_snapshots_groups_start_no_passes_on_anothers_ring() {
    let mut rig = Rig::with_large_snapshot(8, None);
    rig.submit_to("large", vec![lone(0, "bob")], 8);
    rig.submit_to("g", (0..30).map(|number| lone(number, "ann")).collect(), 1);
    assert_eq!(rig.passes.values().filter(|members| members.len() == 8).count(), 3);
}
