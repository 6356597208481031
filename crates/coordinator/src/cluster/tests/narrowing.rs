//! A pass that is taken apart, or that no longer fits, leaves each of its jobs its checkpoint.

use phantom_protocol::memory::Shares;

use super::waits::{PATIENCE_TO_RESUME, PROMISED, endless, need, short_search, with_room};
use super::*;

const JOBS: u64 = 8;

fn rank(number: u64) -> Value {
    json!({"name": format!("j{number}"), "algorithm": "pagerank", "sources": [number], "iterations": 100_000})
}

/// Eight jobs fill the memory of four nodes in one pass, and have saved at superstep 5.
fn full_pass() -> (Rig, Object) {
    let jobs = Vec::from_iter((0..JOBS).map(|job| phantom_format::jobs::parse_job(&rank(job)).unwrap()));
    let footprint = config().algorithms.footprint(&Vec::from_iter(&jobs), &census(), Default::default(), 16);
    let mut rig = Rig::new(4, Some(Shares::limit_for(census().bytes + footprint.total() * 5 / 4)));
    rig.submit_to("g", (0..JOBS).map(rank).collect(), 1);
    assert_eq!((rig.passes.len(), rig.running().len()), (1, JOBS as usize));
    let checkpoint = rig.pass().0.checkpoint(5);
    rig.checkpoint(5, 0..4);
    (rig, checkpoint)
}

impl Rig {
    fn has_a_copy_of(&self, object: Object) -> bool {
        self.disks[..3].iter().any(|disk| disk.keys().any(|&(stored, _)| stored == object))
    }

    /// Ends one pass after another, and checks that each of the jobs has only ever resumed from this checkpoint.
    fn finish_all_from(&mut self, checkpoint: Object) {
        while !self.passes.is_empty() {
            assert_eq!(self.pass().1[&0].resume, Some(checkpoint));
            assert!(self.has_a_copy_of(checkpoint));
            self.finish();
        }
        for job in self.cluster.job_statuses() {
            assert_eq!((job.state, job.resumed_from.iter().min()), (JobState::Done, Some(&5)), "{job:?}");
        }
        assert!(!self.has_a_copy_of(checkpoint));
    }
}

#[test]
fn jobs_that_no_longer_fit_together_go_on_from_their_checkpoint_half_at_a_time_and_wait_for_no_node() {
    let (mut rig, checkpoint) = full_pass();
    rig.census.vertices = rig.census.vertices * 3 / 2;
    rig.kill(3);
    rig.wait(1);
    assert_eq!(rig.pass().1[&0].withdrawn, LaneSet::from_iter(4..8));
    rig.finish_all_from(checkpoint);
}

#[test]
fn a_pass_that_would_be_much_thinner_first_waits_for_the_node_and_then_keeps_its_checkpoint() {
    let (mut rig, checkpoint) = full_pass();
    rig.census.vertices *= 3;
    rig.kill(3);
    rig.wait(30);
    assert!(rig.passes.is_empty());
    rig.wait(40);
    assert!(rig.pass().1[&0].withdrawn.0.count_ones() > 4);
    rig.finish_all_from(checkpoint);
}

#[test]
fn jobs_that_wait_their_turn_keep_the_checkpoint_through_later_ones_of_the_others_and_a_new_leader() {
    let (mut rig, checkpoint) = full_pass();
    rig.census.vertices = rig.census.vertices * 3 / 2;
    rig.kill(3);
    rig.wait(1);
    rig.checkpoint(9, 0..3);
    rig.change_leader();
    (0..3).for_each(|node| rig.start(node));
    rig.wait(10);
    while !rig.passes.is_empty() {
        assert!(rig.pass().1[&0].resume != Some(checkpoint) || rig.has_a_copy_of(checkpoint));
        rig.finish();
    }
    let last_resumes = (1..=JOBS).map(|job| *rig.job(job).resumed_from.last().unwrap());
    assert_eq!(Vec::from_iter(last_resumes), [9, 9, 9, 9, 5, 5, 5, 5]);
    assert!(!rig.has_a_copy_of(checkpoint));
}

#[test]
fn the_jobs_of_a_pass_that_reached_the_memory_limit_each_go_on_alone_from_its_checkpoint() {
    let (mut rig, checkpoint) = full_pass();
    rig.fail(0, Fault::OutOfMemory("too much".into()));
    assert_eq!((rig.passes.len(), rig.pass().1[&0].withdrawn.0.count_ones()), (1, 7));
    rig.finish_all_from(checkpoint);
}

#[test]
fn jobs_that_are_parted_to_find_the_one_that_crashes_nodes_keep_their_checkpoint() {
    let (mut rig, _) = full_pass();
    for _ in 0..50 {
        let Some(orders) = rig.passes.values().next() else { break };
        let (&node, order) = orders.first_key_value().unwrap();
        match order.withdrawn.contains(1) {
            true => rig.finish(),
            false => rig.crash(node),
        }
    }
    for job in (1..=JOBS).map(|job| rig.job(job)) {
        let expected = if job.id == JobId(2) { JobState::Failed } else { JobState::Done };
        assert_eq!((job.state, job.resumed_from.iter().min()), (expected, Some(&5)), "{job:?}");
    }
}

#[test]
fn jobs_whose_checkpoint_is_gone_start_again_at_once_although_their_pass_was_divided() {
    let (mut rig, checkpoint) = full_pass();
    rig.fail(0, Fault::OutOfMemory("too much".into()));
    rig.disks.iter_mut().for_each(|disk| disk.retain(|&(object, _), _| object != checkpoint));
    rig.hand_over();
    while !rig.passes.is_empty() {
        assert_eq!(rig.pass().1[&0].resume, None);
        rig.finish();
    }
    assert!((1..=JOBS).all(|job| rig.job(job).state == JobState::Done));
}

#[test]
fn a_pass_that_has_to_wait_anyway_keeps_a_checkpoint_that_is_out_of_reach_meanwhile() {
    let (mut rig, checkpoint) = full_pass();
    rig.census.vertices = rig.census.vertices * 3 / 2;
    rig.kill(3);
    rig.wait(1);
    // Of the two halves, the first saves a checkpoint of its own. It resumes from that, and leaves the second no room.
    rig.checkpoint(10, 0..3);
    let disks = rig.disks.clone();
    rig.disks.iter_mut().for_each(|disk| disk.retain(|&copy, _| copy != (checkpoint, 0)));
    rig.hand_over();
    assert_eq!(rig.running(), [1, 2, 3, 4]);

    rig.disks = disks;
    rig.hand_over();
    while !rig.passes.is_empty() {
        rig.finish();
    }
    assert_eq!((rig.job(JOBS).state, rig.job(JOBS).resumed_from), (JobState::Done, vec![5]));
}

#[test]
fn so_does_one_whose_jobs_no_longer_fit_together() {
    let (mut rig, checkpoint) = full_pass();
    rig.census.vertices = rig.census.vertices * 3 / 2;
    rig.kill(3);
    rig.wait(1);
    rig.checkpoint(10, 0..3);
    let disks = rig.disks.clone();
    rig.disks.iter_mut().for_each(|disk| disk.retain(|&copy, _| copy != (checkpoint, 0)));
    rig.census.vertices *= 2;
    rig.hand_over();
    assert!(rig.running().iter().all(|&job| job <= 4));

    rig.disks = disks;
    rig.hand_over();
    while !rig.passes.is_empty() {
        rig.finish();
    }
    assert_eq!((rig.job(JOBS).state, rig.job(JOBS).resumed_from), (JobState::Done, vec![5]));
}

#[test]
fn jobs_that_must_start_again_apart_keep_the_turn_that_their_pass_has_waited_for() {
    let jobs = [0, 1].map(|job| phantom_format::jobs::parse_job(&rank(job)).unwrap());
    let for_two =
        |census| config().algorithms.footprint(&jobs.each_ref(), &census, Default::default(), 16).total();
    let room = for_two(census()) + need(short_search());
    let mut working = with_room(2, room);
    working.submit("g", vec![endless(0, "greedy")], 1);
    working.submit("g", vec![endless(1, "analyst"), endless(2, "analyst")], 1);
    working.seconds_until(PROMISED, |working| working.rig.running() == [2, 3]).unwrap();
    let rig = &mut working.rig;
    let checkpoint = rig.pass().0.checkpoint(5);
    rig.checkpoint(5, 0..2);

    // The checkpoint is gone for good, and the two jobs no longer fit together.
    rig.disks.iter_mut().for_each(|disk| disk.retain(|&(object, _), _| object != checkpoint));
    rig.census.vertices += rig.census.vertices / 2;
    assert!(for_two(rig.census) > room);
    working.hand_over();
    working.work(1);
    assert_eq!(working.rig.running(), [1]);
    let waited = working.seconds_until(PATIENCE_TO_RESUME + 5, |working| working.rig.running().contains(&2));
    assert!(waited.is_some(), "the turn is late");
    assert_eq!(working.rig.job(2).resumed_from, [0]);
}
