//! Taking a pass, or some of its lanes, from the group that runs it.

use super::answers::three_lanes;
use super::*;
use crate::ids::{LayoutId, PassId};

fn pass_and_layout(rig: &Rig) -> (PassId, LayoutId) {
    (rig.cluster.passes.iter().next().unwrap().record.id, LayoutId(rig.pass().1[&0].layout))
}

#[test]
fn a_pass_that_is_moved_first_saves_its_progress() {
    let mut rig = three_lanes();
    rig.checkpoint(5, 0..4);
    rig.wait(2);
    let (run, _) = rig.pass();
    let (pass, layout) = pass_and_layout(&rig);
    rig.decide(Decision::MovePass(pass, layout));
    assert_eq!((rig.pass().0, rig.asked_to_save.clone()), (run, vec![run; 4]));

    rig.checkpoint(9, 0..4);
    assert_eq!(rig.pass().1[&0].resume, Some(run.checkpoint(9)));
    assert_eq!((rig.job(1).resumed_from, rig.job(1).moves), (vec![9], 1));
    rig.checkpoint(12, 0..4);
    assert_eq!(rig.job(1).resumed_from, [9]);
}

#[test]
fn a_move_asks_again_if_its_checkpoint_does_not_come() {
    let mut rig = three_lanes();
    rig.wait(2);
    let (run, _) = rig.pass();
    let (pass, layout) = pass_and_layout(&rig);
    rig.decide(Decision::MovePass(pass, layout));
    rig.checkpoint(5, 0..3);
    rig.asked_to_save.clear();
    rig.wait(1);
    assert_eq!(rig.asked_to_save, [run; 4]);
}

#[test]
fn a_pass_that_has_just_saved_is_moved_at_once() {
    let mut rig = three_lanes();
    rig.wait(2);
    rig.checkpoint(5, 0..4);
    let (pass, layout) = pass_and_layout(&rig);
    rig.decide(Decision::MovePass(pass, layout));
    assert_eq!((rig.job(1).resumed_from, rig.asked_to_save.len()), (vec![5], 0));
}

#[test]
fn a_pass_goes_on_where_it_is_if_its_destination_has_gone() {
    let mut rig = three_lanes();
    rig.wait(2);
    let (pass, _) = pass_and_layout(&rig);
    rig.decide(Decision::MovePass(pass, LayoutId(RunId(0))));
    rig.checkpoint(5, 0..4);
    assert_eq!((rig.running(), rig.job(1).resumed_from), (vec![1, 2, 3], vec![]));
}

#[test]
fn a_lane_that_is_taken_back_runs_elsewhere_and_its_first_answer_does_not_count() {
    let mut rig = three_lanes();
    let (run, orders) = rig.pass();
    rig.decide(Decision::TakeBack(pass_and_layout(&rig).0, vec![1]));
    assert_eq!((rig.passes.len(), rig.pass().1[&0].withdrawn), (2, LaneSet::from_iter([1])));

    orders.iter().for_each(|(&node, order)| rig.finish_on(node, run, order));
    assert_eq!(rig.running(), [2]);
    rig.finish();
    assert_eq!((rig.job(2).state, rig.job(2).moves), (JobState::Done, 1));
}

/// Takes the second of three lanes from a pass that has saved at superstep 5, and returns that checkpoint.
fn take_back_after_checkpoint(rig: &mut Rig) -> Object {
    let checkpoint = rig.pass().0.checkpoint(5);
    rig.checkpoint(5, 0..4);
    rig.decide(Decision::TakeBack(pass_and_layout(rig).0, vec![1]));
    checkpoint
}

#[test]
fn a_lane_that_is_taken_back_keeps_its_checkpoint_for_as_long_as_it_needs_it() {
    let mut rig = three_lanes();
    let checkpoint = take_back_after_checkpoint(&mut rig);
    let second = rig.passes.last_key_value().unwrap().1[&0].clone();
    assert_eq!((second.resume, second.withdrawn), (Some(checkpoint), LaneSet::from_iter([0, 2])));

    let is_stored = |rig: &Rig| rig.disks.iter().any(|disk| disk.contains_key(&(checkpoint, 0)));
    rig.finish();
    rig.hand_over();
    assert_eq!((rig.running(), rig.job(2).resumed_from, is_stored(&rig)), (vec![2], vec![5, 5], true));
    rig.checkpoint(9, 0..4);
    assert!(!is_stored(&rig));
}

#[test]
fn a_new_leader_leaves_a_lane_that_was_taken_back_in_the_pass_that_has_its_latest_checkpoint() {
    let mut rig = three_lanes();
    take_back_after_checkpoint(&mut rig);
    rig.passes.pop_first();
    rig.checkpoint(9, 0..4);
    rig.hand_over();
    assert_eq!([1, 2, 3].map(|id| rig.job(id).resumed_from), [vec![5], vec![5, 9], vec![5]]);
}

#[test]
fn the_supersteps_before_a_checkpoint_that_two_passes_share_are_counted_once() {
    let mut rig = three_lanes();
    take_back_after_checkpoint(&mut rig);
    for supersteps in [12, 8] {
        rig.report.supersteps = supersteps;
        rig.finish();
    }
    assert_eq!(rig.cluster.batch_report(api::BatchId(1)).unwrap().cost.supersteps, 12 + 3);
    assert_eq!(rig.cluster.job_report(JobId(2)).unwrap().cost.supersteps, 8);
}

#[test]
fn a_pass_that_does_not_fit_at_its_destination_goes_on_elsewhere() {
    let mut rig = Rig::new(4, Some(4 << 30));
    rig.held_builds = Some(Vec::new());
    rig.submit_to("g", vec![lone(0, "a")], 2);
    // The group of the last two nodes turns out to have room for nothing.
    for (node, mut report) in rig.held_builds.take().unwrap() {
        if let (2.., Report::Run(_, Event::Built(census, _))) = (node, &mut report) {
            census.vertices = 1 << 30;
        }
        rig.tell(node, report);
    }
    rig.finish();
    rig.submit(vec![lone(1, "a")]);
    let cramped = rig.cluster.runs.layouts().find(|it| it.censuses.most.vertices == 1 << 30).unwrap().id;
    rig.checkpoint(5, rig.pass().1.into_keys());
    rig.decide(Decision::MovePass(pass_and_layout(&rig).0, cramped));
    assert_eq!((rig.running(), rig.job(2).resumed_from), (vec![2], vec![5]));
}
