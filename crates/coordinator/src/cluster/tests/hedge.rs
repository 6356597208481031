//! Working on without a machine that is silent but has not failed.

use super::*;

/// A job runs on four nodes, of which the last has been silent for two seconds. Also returns its first attempt.
fn stalled(memory: Option<u64>) -> (Rig, RunId, BTreeMap<usize, Pass>) {
    let mut rig = Rig::new(4, memory);
    rig.submit(vec![lone(0, "a")]);
    let (run, orders) = rig.pass();
    assert_eq!(rig.hush(3..4, 2), 4);
    (rig, run, orders)
}

#[test]
fn the_others_start_again_at_once_and_the_eviction_does_not_interrupt_them() {
    let (mut rig, ..) = stalled(None);
    let (&second, orders) = rig.passes.last_key_value().unwrap();
    assert_eq!(orders.keys().copied().collect::<Vec<_>>(), [0, 1, 2]);
    assert_eq!(rig.hush(3..4, 7), 3);
    assert_eq!(rig.passes.keys().copied().collect::<Vec<_>>(), [second]);
    rig.finish();
    assert_eq!(rig.job(1).stored_on, ["m0", "m1", "m2"]);
}

#[test]
fn when_the_machine_speaks_the_first_attempt_goes_on_with_nothing_lost() {
    let (mut rig, first, orders) = stalled(None);
    rig.finish_on(0, first, &orders[&0]);
    rig.tell(0, Report::Damage);
    rig.hush(3..4, 1);
    rig.hush(0..0, 1);
    assert_eq!(rig.passes.keys().copied().collect::<Vec<_>>(), [first]);
    (1..4).for_each(|node| rig.finish_on(node, first, &orders[&node]));
    rig.wait(30);
    assert_eq!((rig.job(1).stored_on.len(), rig.cluster.status().under_replicated), (4, 0));
}

#[test]
fn a_job_that_was_finished_without_the_machine_is_not_finished_again() {
    let (mut rig, first, orders) = stalled(None);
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
fn what_is_set_aside_keeps_its_memory() {
    let job = phantom_format::jobs::parse_job(&lone(0, "a")).unwrap();
    let needed = census().bytes + config().algorithms.memory(&[&job], &census(), Default::default());
    let (mut rig, first, _) = stalled(Some(phantom_protocol::memory::Shares::limit_for(needed)));
    assert_eq!((rig.passes.len(), rig.running()), (1, vec![1]));
    rig.hush(3..4, 7);
    assert_ne!(rig.pass().0, first);
}

#[test]
fn after_one_false_alarm_a_silent_machine_is_simply_waited_for() {
    let (mut rig, ..) = stalled(None);
    rig.hush(0..0, 1);
    rig.hush(2..3, 5);
    assert_eq!(rig.passes.len(), 1);
}

#[test]
fn a_pass_that_would_not_fit_on_the_others_keeps_its_attempt_and_its_checkpoint() {
    let mut rig = Rig::new(4, Some(1 << 30));
    rig.submit(vec![lone(0, "a")]);
    rig.checkpoint(5, 0..4);
    let first = rig.pass().0;
    rig.census.vertices <<= 10;
    rig.hush(3..4, 3);
    rig.hush(0..0, 1);
    assert_eq!((rig.pass().0, rig.job(1).resumed_from), (first, vec![]));
}

#[test]
fn a_machine_that_was_worked_around_has_as_long_to_reconnect_as_any_other() {
    let (mut rig, ..) = stalled(None);
    assert_eq!(rig.hush(3..4, 7), 3);
    rig.wait(5);
    assert!(rig.cluster.members.is_in_flux());
    rig.wait(5);
    assert!(!rig.cluster.members.is_in_flux());
}

/// A job runs at width 16 on four nodes. While the last is silent, the others have room to run it only at width 8.
fn stalled_beside_a_narrower_attempt() -> Rig {
    let line = json!({"name": "b", "algorithm": "betweenness", "samples": 16});
    let job = phantom_format::jobs::parse_job(&line).unwrap();
    let fuller = Census { vertices: 16 * census().vertices, ..census() };
    let too_much = config().algorithms.footprint(&[&job], &fuller, Default::default(), 16).total();
    let mut rig = Rig::new(4, Some(phantom_protocol::memory::Shares::limit_for(too_much)));
    rig.submit(vec![line]);
    rig.census = fuller;
    rig.hush(3..4, 2);
    assert_eq!(Vec::from_iter(rig.passes.values().map(|orders| orders[&0].width)), [16, 8]);
    rig.census = census();
    rig
}

/// The superstep from which the oldest pass has resumed, and its width.
fn resumption(rig: &Rig) -> (Option<u64>, usize) {
    let order = &rig.pass().1[&0];
    (order.resume.map(|checkpoint| checkpoint.number), order.width)
}

#[test]
fn a_checkpoint_resumes_at_the_width_of_the_attempt_that_made_it_and_not_at_that_of_the_latest() {
    let mut rig = stalled_beside_a_narrower_attempt();
    rig.hush(0..0, 1);
    rig.checkpoint(5, 0..4);
    rig.kill(2);
    rig.wait(1);
    assert_eq!(resumption(&rig), (Some(5), 16));
}

#[test]
fn the_next_leader_knows_the_width_of_whichever_attempt_made_the_latest_checkpoint() {
    for (superstep, expected) in [(3, (Some(5), 8)), (7, (Some(7), 16))] {
        let mut rig = stalled_beside_a_narrower_attempt();
        let (first, orders) = rig.passes.pop_first().unwrap();
        rig.checkpoint(5, 0..3);
        rig.passes.insert(first, orders);
        rig.hush(0..0, 1);
        rig.checkpoint(superstep, 0..4);
        rig.hand_over();
        rig.wait(1);
        assert_eq!(resumption(&rig), expected);
    }
}

#[test]
fn an_attempt_that_refuses_its_checkpoint_does_not_cost_the_pass_a_later_one() {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![lone(0, "a")]);
    rig.checkpoint(5, 0..4);
    rig.hand_over();
    rig.wait(1);
    rig.hush(3..4, 2);
    let (first, orders) = rig.passes.pop_first().unwrap();
    rig.checkpoint(9, 0..3);
    rig.passes.insert(first, orders);
    rig.hush(0..0, 1);
    rig.fail(3, Fault::RefusedCheckpoint("it was written by another build".into()));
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
    for (racks, is_hedged) in [([0, 0, 1, 1, 2], true), ([0, 0, 1, 1, 1], false)] {
        let mut rig = Rig::new(5, None);
        rig.label(&racks);
        assert_eq!(attempts_after_two_fall_silent(&mut rig).contains(&vec![2, 3, 4]), is_hedged);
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
