//! No job's answer, checkpoint or completion depends on who shares its pass.

use super::*;

/// Four nodes that run one pass, in which lane `n` is job `n + 1`.
pub fn three_lanes() -> Rig {
    let mut rig = Rig::new(4, None);
    rig.submit(
        (0..3).map(|i| json!({"name": format!("j{i}"), "algorithm": "tally", "sources": [i]})).collect(),
    );
    assert_eq!(rig.pass().1[&0].jobs.len(), 3);
    rig
}

fn lanes(lanes: &[usize]) -> LaneSet {
    lanes.iter().copied().collect()
}

fn withdrawn(rig: &Rig) -> LaneSet {
    let orders = rig.pass().1;
    let first = orders.values().next().unwrap().withdrawn;
    assert!(orders.values().all(|order| order.withdrawn == first));
    first
}

#[test]
fn a_job_is_done_when_every_member_has_stored_its_lane_and_the_pass_goes_on() {
    let mut rig = three_lanes();
    rig.answer(1, [0, 1, 2, 2]);
    assert_eq!((rig.running(), withdrawn(&rig)), (vec![1, 2, 3], lanes(&[])));
    rig.answer(1, [3]);
    assert_eq!((rig.running(), withdrawn(&rig)), (vec![1, 3], lanes(&[1])));
    assert_eq!((rig.job(2).state, rig.job(2).rows, rig.job(2).stored_on.len()), (JobState::Done, Some(4), 4));
}

#[test]
fn a_job_that_is_done_keeps_its_answer_and_its_report_when_its_pass_is_interrupted() {
    let mut rig = three_lanes();
    rig.report.supersteps = 7;
    rig.checkpoint(5, 0..4);
    rig.answer(0, 0..4);
    rig.hand_over();
    rig.wait(30);
    assert_eq!((rig.running(), withdrawn(&rig)), (vec![2, 3], lanes(&[0])));
    assert_eq!((rig.job(1).stored_on.len(), rig.job(1).resumed_from), (4, vec![]));
    let report = crate::queries::reports::of_job(rig.cluster.view(), JobId(1)).unwrap();
    assert_eq!((report.cost.supersteps, report.jobs_in_pass), (7, 3));
}

#[test]
fn a_checkpoint_waits_for_the_answers_that_came_before_it() {
    let mut rig = three_lanes();
    rig.answer(0, 0..3);
    rig.checkpoint_after(lanes(&[0]), 5, 0..4);
    assert_eq!(rig.job(2).checkpointed_superstep, None);
    rig.answer(0, [3]);
    assert_eq!(rig.job(2).checkpointed_superstep, Some(5));
}

#[test]
fn a_checkpoint_does_not_wait_for_the_answer_of_a_cancelled_job() {
    let mut rig = three_lanes();
    rig.checkpoint_after(lanes(&[0]), 5, 0..4);
    rig.act(|cluster| cluster.cancel(JobId(1))).unwrap();
    assert_eq!((rig.job(2).checkpointed_superstep, withdrawn(&rig)), (Some(5), lanes(&[0])));
}

#[test]
fn a_job_that_is_run_again_does_not_return_to_a_lane_that_its_checkpoint_has_dropped() {
    let mut rig = three_lanes();
    rig.checkpoint(2, 0..4);
    rig.act(|cluster| cluster.cancel(JobId(1))).unwrap();
    rig.checkpoint(5, 0..4);
    rig.act(|cluster| cluster.rerun(JobId(1))).unwrap();
    rig.hand_over();
    assert_eq!((rig.passes.len(), withdrawn(&rig)), (2, lanes(&[0])));
    assert_eq!((rig.job(1).resumed_from, rig.job(2).resumed_from), (vec![0], vec![5]));
}

#[test]
fn a_job_that_a_finished_pass_has_not_answered_runs_again() {
    let mut rig = three_lanes();
    let (run, orders) = rig.passes.pop_first().unwrap();
    for (node, order) in orders {
        rig.finish_on(node, run, &Pass { withdrawn: lanes(&[1]), ..order });
    }
    assert_eq!((rig.running(), rig.pass().1[&0].jobs.len()), (vec![2], 1));
}

#[test]
fn a_lane_fails_with_the_reason_of_the_member_that_knows_it() {
    let mut rig = three_lanes();
    let (run, _) = rig.pass();
    for (node, reason) in ["", "a date is badly written", "", ""].into_iter().enumerate() {
        let answers = vec![(0, Err(reason.to_owned()))];
        rig.tell(node, Report::Run(run, Event::Answered(answers, Default::default(), Default::default())));
    }
    assert_eq!((rig.job(1).error.unwrap().as_str(), rig.running()), ("a date is badly written", vec![2, 3]));
}

#[test]
fn removing_a_used_result_costs_no_other_job_its_checkpoint() {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![json!({"name": "cores", "algorithm": "kcore"})]);
    rig.finish();
    rig.submit(vec![
        json!({"name": "inner", "algorithm": "tally", "uses": {"c": 1}, "where": "c.core > 1"}),
        json!({"name": "plain", "algorithm": "tally", "where": "id > 0"}),
    ]);
    assert_eq!(rig.pass().1[&0].jobs.len(), 2);
    rig.checkpoint(5, 0..4);
    rig.act(|cluster| cluster.cancel(JobId(2))).unwrap();
    rig.act(|cluster| cluster.remove_job(JobId(1))).unwrap();
    rig.hand_over();
    assert_eq!(rig.job(3).resumed_from, [5]);
}

#[test]
fn a_job_with_a_checkpoint_no_longer_needs_the_result_that_it_uses() {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![
        json!({"name": "cores", "algorithm": "kcore"}),
        json!({"name": "inner", "algorithm": "tally", "uses": {"c": "cores"}, "where": "c.core > 1"}),
    ]);
    rig.finish();
    rig.checkpoint(5, 0..4);
    rig.disks.iter_mut().for_each(|disk| disk.retain(|&(object, _), _| object.kind != Kind::Output));
    rig.hand_over();
    assert_eq!((rig.running(), rig.job(2).resumed_from), (vec![2], vec![5]));
}
