//! Working on without a machine that is silent but has not failed.

use super::*;

/// A job runs on four nodes, of which the last has been silent for two seconds. Also returns its first attempt.
fn bypassed(memory: Option<u64>) -> (Rig, RunId, BTreeMap<usize, Pass>) {
    let mut rig = Rig::new(4, memory);
    rig.submit(vec![lone(0, "a")]);
    let (run, orders) = rig.pass();
    assert_eq!(rig.hush(3..4, 2), 4);
    (rig, run, orders)
}

#[test]
fn the_others_start_again_at_once_and_the_eviction_does_not_interrupt_them() {
    let (mut rig, ..) = bypassed(None);
    let (&second, orders) = rig.passes.last_key_value().unwrap();
    assert_eq!(orders.keys().copied().collect::<Vec<_>>(), [0, 1, 2]);
    assert_eq!(rig.hush(3..4, 7), 3);
    assert_eq!(rig.passes.keys().copied().collect::<Vec<_>>(), [second]);
    rig.finish();
    assert_eq!(*rig.job(1).stored_on, ["m0", "m1", "m2"]);
}

#[test]
fn a_pause_of_under_a_quarter_of_the_price_restarts_nothing_and_a_longer_one_does() {
    for (unsaved, is_restarted) in [(4, true), (12, false)] {
        let mut rig = Rig::new(4, None);
        rig.submit(vec![lone(0, "a")]);
        let first = rig.pass().0;
        rig.wait(unsaved);
        rig.hush(3..4, 3);
        rig.hush(0..0, 1);
        assert_eq!((rig.passes.len(), rig.pass().0 != first), (1, is_restarted), "after {unsaved} s");
    }
}

#[test]
fn when_the_machine_speaks_the_second_attempt_goes_on_and_the_first_commits_nothing() {
    let (mut rig, first, orders) = bypassed(None);
    let (second, epoch) = (rig.pass().0, rig.cluster.status().epoch);
    rig.tell(0, Report::Damage);
    rig.hush(3..4, 1);
    rig.hush(0..0, 1);
    orders.iter().for_each(|(&node, order)| rig.finish_on(node, first, order));
    assert_eq!((rig.passes.keys().copied().collect(), rig.running()), (vec![second], vec![1]));
    rig.finish();
    rig.wait(30);
    let status = rig.cluster.status();
    assert_eq!((rig.job(1).state, status.under_replicated, status.epoch), (JobState::Done, 0, epoch));
}

#[test]
fn a_job_that_was_finished_without_the_machine_is_not_finished_again() {
    let (mut rig, first, orders) = bypassed(None);
    let (second, others) = rig.passes.pop_last().unwrap();
    others.iter().for_each(|(&node, order)| rig.finish_on(node, second, order));
    let output = |rig: &Rig| rig.cluster.manifest(JobId(1), &[], &[]).unwrap().parts.remove(0).output.name;
    let before = output(&rig);
    rig.hush(0..0, 1);
    assert!(rig.passes.is_empty());
    orders.iter().for_each(|(&node, order)| rig.finish_on(node, first, order));
    assert_eq!(output(&rig), before);
}

#[test]
fn the_others_start_again_although_they_have_the_memory_for_only_one_attempt() {
    let job = phantom_format::jobs::parse_job(&lone(0, "a")).unwrap();
    let needed = census().bytes + config().algorithms.memory(&[&job], &census(), Default::default());
    let (mut rig, first, _) = bypassed(Some(phantom_protocol::memory::Shares::limit_for(needed)));
    let second = rig.pass().0;
    assert_eq!((rig.passes.len(), rig.running(), second != first), (1, vec![1], true));
    rig.hush(3..4, 7);
    assert_eq!(rig.pass().0, second);
}

#[test]
fn after_one_false_alarm_a_silent_machine_is_simply_waited_for() {
    let (mut rig, ..) = bypassed(None);
    rig.hush(0..0, 1);
    let second = rig.pass().0;
    rig.hush(2..3, 5);
    assert_eq!(rig.passes.keys().copied().collect::<Vec<_>>(), [second]);
}

#[test]
fn a_pass_that_would_not_fit_on_the_others_goes_on_from_its_checkpoint_when_the_machine_speaks() {
    let mut rig = Rig::new(4, Some(1 << 30));
    rig.submit(vec![lone(0, "a")]);
    rig.checkpoint(5, 0..4);
    rig.census.vertices <<= 10;
    rig.hush(3..4, 3);
    rig.census = census();
    rig.hush(0..0, 1);
    assert_eq!((rig.pass().1.len(), rig.job(1).resumed_from), (4, vec![5]));
}

#[test]
fn a_machine_that_was_worked_around_has_as_long_to_reconnect_as_any_other() {
    let (mut rig, ..) = bypassed(None);
    assert_eq!(rig.hush(3..4, 7), 3);
    rig.wait(5);
    assert!(rig.cluster.members.is_in_flux());
    rig.wait(5);
    assert!(!rig.cluster.members.is_in_flux());
}

/// A job runs at width 16 on four nodes. While the last is silent, the others have room to run it only at width 8. Also returns
/// the first attempt.
fn bypassed_by_a_narrower_attempt() -> (Rig, RunId) {
    let line = json!({"name": "b", "algorithm": "betweenness", "samples": 16});
    let job = phantom_format::jobs::parse_job(&line).unwrap();
    let fuller = Census { vertices: 16 * census().vertices, ..census() };
    let too_much = config().algorithms.footprint(&[&job], &fuller, Default::default(), 16).total();
    let mut rig = Rig::new(4, Some(phantom_protocol::memory::Shares::limit_for(too_much)));
    rig.submit(vec![line]);
    let first = rig.pass().0;
    assert_eq!(resumption(&rig), (None, 16));
    rig.census = fuller;
    rig.hush(3..4, 2);
    assert_eq!(resumption(&rig), (None, 8));
    rig.census = census();
    (rig, first)
}

/// The superstep from which the oldest pass has resumed, and its width.
fn resumption(rig: &Rig) -> (Option<u64>, usize) {
    let order = &rig.pass().1[&0];
    (order.resume.map(|checkpoint| checkpoint.number), order.width)
}

#[test]
fn a_checkpoint_resumes_at_the_width_of_the_attempt_that_made_it_whatever_the_one_before_still_reports() {
    for (late, has_new_leader) in [(3, false), (7, false), (3, true), (7, true)] {
        let (mut rig, first) = bypassed_by_a_narrower_attempt();
        rig.checkpoint(5, 0..3);
        rig.hush(0..0, 1);
        let saved = Event::Checkpointed(late, LaneSet::default(), RouteVersion::default());
        (0..4).for_each(|node| rig.tell(node, Report::Run(first, saved.clone())));
        if has_new_leader {
            rig.hand_over();
        } else {
            rig.kill(2);
        }
        rig.wait(1);
        assert_eq!(resumption(&rig), (Some(5), 8));
    }
}

#[test]
fn an_attempt_that_refuses_its_checkpoint_does_not_cost_the_pass_a_later_one() {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![lone(0, "a")]);
    rig.checkpoint(5, 0..4);
    rig.hand_over();
    rig.wait(1);
    let first = rig.pass().0;
    rig.hush(3..4, 2);
    rig.checkpoint(9, 0..3);
    rig.hush(0..0, 1);
    let refusal = Fault::RefusedCheckpoint("it was written by another build".into());
    rig.tell(3, Report::Run(first, Event::Failed(refusal)));
    rig.kill(2);
    rig.wait(1);
    assert_eq!(resumption(&rig).0, Some(9));
}

/// The members of each attempt at a job, after the first two nodes have fallen silent, with their last heartbeats 0.7 s apart.
fn attempts_after_two_fall_silent(rig: &mut Rig) -> Vec<Vec<usize>> {
    rig.wait(70);
    rig.submit_to("g", vec![lone(0, "a")], 1);
    rig.silent = 0..1;
    rig.tick_after(Duration::from_millis(700));
    rig.hush(0..2, 2);
    rig.passes.values().map(|orders| orders.keys().copied().collect()).collect()
}

#[test]
fn the_others_start_again_without_a_silent_rack_if_they_have_two_racks_themselves() {
    for (racks, is_bypassed) in [([0, 0, 1, 1, 2], true), ([0, 0, 1, 1, 1], false)] {
        let mut rig = Rig::new(5, None);
        rig.label(&racks);
        assert_eq!(attempts_after_two_fall_silent(&mut rig).contains(&vec![2, 3, 4]), is_bypassed);
    }
}

#[test]
fn the_others_start_again_without_silent_spot_machines_of_any_racks() {
    let mut rig = Rig::new(5, None);
    rig.spots = 0..2;
    rig.label(&[0, 1, 2, 3, 4]);
    assert_eq!(attempts_after_two_fall_silent(&mut rig), [[2, 3, 4]]);
    rig.hush(0..0, 1);
    rig.finish();
    assert_eq!(rig.job(1).state, JobState::Done, "it does no harm if they speak after all");
}
