//! A small machine that joins makes no work fail.

use phantom_protocol::memory::Shares;

use super::*;

const LARGE: u64 = 4 << 30;

/// Three large machines, and a fourth that has so many bytes for work.
fn with_a_small_machine(work: u64) -> Rig {
    let mut rig = Rig::new(4, Some(LARGE));
    rig.kill(3);
    rig.memory = Some(Shares::limit_for(work));
    rig.start(3);
    rig.wait(10);
    rig
}

fn members<T>(runs: &BTreeMap<RunId, BTreeMap<usize, T>>) -> Vec<usize> {
    runs.values().last().into_iter().flat_map(|orders| orders.keys().copied()).collect()
}

#[test]
fn a_job_runs_without_a_machine_that_has_no_room_for_it_or_for_its_layout() {
    for work in [1, census().bytes + 1] {
        let mut rig = with_a_small_machine(work);
        rig.submit_to("g", vec![lone(0, "ann")], 0);
        rig.wait(1);
        assert_eq!(members(&rig.passes), [0, 1, 2], "{:?}", rig.job(1));
        rig.finish();
        assert_eq!(rig.job(1).state, JobState::Done);
    }
}

#[test]
fn a_job_that_overruns_fails_only_once_the_large_machines_have_stopped_it_too() {
    let mut rig = with_a_small_machine(LARGE / 4);
    rig.submit_to("g", vec![lone(0, "ann")], 0);
    for nodes in [4, 4, 3] {
        rig.wait(40);
        assert_eq!(members(&rig.passes).len(), nodes, "{:?}", rig.job(1));
        rig.fail(0, Fault::OutOfMemory("too much".into()));
    }
    assert_eq!(rig.job(1).state, JobState::Failed);
}

#[test]
fn a_job_that_no_machine_has_room_for_costs_the_others_no_layout() {
    let mut rig = with_a_small_machine(LARGE / 4);
    rig.census.vertices = 1 << 30;
    rig.submit_to("g", vec![lone(0, "ann")], 0);
    rig.wait(1);
    assert_eq!(rig.job(1).state, JobState::Failed);
    let layouts = rig.cluster.runs.layouts().map(|layout| layout.group.nodes().len());
    assert_eq!(Vec::from_iter(layouts), [4]);
}

#[test]
fn a_load_that_does_not_fit_on_a_small_machine_is_tried_without_it() {
    let mut rig = with_a_small_machine(1 << 20);
    rig.loads_hang = true;
    rig.begin(&load_request("second", "h", 1000, None)).unwrap();
    assert_eq!(members(&rig.loads), [0, 1, 2, 3]);
    let run = *rig.loads.keys().last().unwrap();
    rig.tell(3, Report::Run(run, Event::Failed(Fault::NoRoom("too little".into()))));
    rig.wait(1);
    assert_eq!(members(&rig.loads), [0, 1, 2]);
}

#[test]
fn a_job_that_fits_nowhere_fails_although_the_smallest_machine_is_given_no_shard() {
    let mut rig = Rig::new(40, Some(LARGE));
    rig.spots = 2..40;
    rig.hand_over();
    rig.wait(70);
    rig.begin(&load_request("second", "h", 1000, None)).unwrap();
    rig.submit_to("h", vec![lone(0, "ann")], 1);
    rig.wait(1);
    let idle = (0..40).find(|node| !members(&rig.passes).contains(node)).unwrap();
    rig.finish();
    rig.kill(idle);
    rig.memory = Some(LARGE / 2);
    rig.start(idle);
    rig.wait(70);
    rig.act(|cluster| cluster.runs.drop_layouts_where(|_| true, cluster.members.roster(), &mut cluster.cx));
    rig.census.vertices = 1 << 30;
    rig.submit_to("h", vec![lone(1, "ann")], 1);
    rig.wait(1);
    assert_eq!(rig.job(2).state, JobState::Failed);
}

#[test]
fn a_job_with_more_edges_than_a_groups_nodes_can_number_runs_on_the_whole_ring() {
    let mut rig = Rig::new(4, None);
    rig.submit_to("g", vec![lone(0, "ann")], 2);
    let (run, orders) = rig.pass();
    assert_eq!(orders.len(), 2);
    rig.tell(members(&rig.passes)[0], Report::Run(run, Event::Failed(Fault::NoRoom("too many".into()))));
    rig.wait(60);
    assert_eq!(members(&rig.passes), [0, 1, 2, 3], "{:?}", rig.job(1));
}
