//! A slow node gets no work and no new copy, keeps the copies that it has, and is used when nothing else will do.

use super::*;

impl Rig {
    fn slow_down(&mut self, node: usize) {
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
        assert!(!route.replicas.contains(&address(1)));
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

#[test]
fn a_snapshot_that_fits_only_with_the_slow_node_uses_it_at_once_and_only_for_as_long_as_it_must() {
    let job = || vec![json!({"name": "components", "algorithm": "cc"})];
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
    let mut rig = loaded_within(limits.find(is_enough).unwrap());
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

        // One that stays slow is left out within a minute, and interrupts nothing when it returns.
        rig.slow_down(1);
        rig.wait(62);
        let second = runs(&rig);
        assert_eq!(rig.cluster.runs.get(second[0]).unwrap().group.nodes().len(), 7);
        rig.cores[1] = 8;
        rig.wait(60);
        assert_eq!((rig.slow_nodes(), runs(&rig)), (vec![], second));
    }
}
