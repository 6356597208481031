//! How wide a pass runs, and which jobs are put together.

use phantom_protocol::memory::Shares;

use super::*;

fn betweenness() -> Value {
    json!({"name": "b", "algorithm": "betweenness", "samples": 16})
}

/// The least `--memory` with which the job runs at a width.
fn limit_at(width: usize) -> u64 {
    let job = phantom_format::jobs::parse_job(&betweenness()).unwrap();
    let footprint = config().algorithms.footprint(&[&job], &census(), Default::default(), width);
    Shares::limit_for(census().bytes + footprint.total())
}

fn width(rig: &Rig) -> usize {
    rig.pass().1[&0].width
}

/// A job that just fits at width 8 takes a checkpoint, and then a node is lost. The new layout leaves
/// each of the other nodes `more` vertices than it had.
fn after_a_lost_node(more: u64) -> Rig {
    after_a_lost_node_at(8, more)
}

fn after_a_lost_node_at(width: usize, more: u64) -> Rig {
    let mut rig = Rig::new(3, Some(limit_at(width)));
    rig.submit(vec![betweenness()]);
    rig.checkpoint(5, 0..3);
    rig.census.vertices += more;
    rig.kill(2);
    rig.wait(600);
    rig
}

#[test]
fn a_job_runs_narrower_as_memory_shrinks_and_is_refused_only_below_one_source_at_a_time() {
    for expected in [8, 4, 1] {
        let mut rig = Rig::new(2, Some(limit_at(expected)));
        rig.submit(vec![betweenness()]);
        assert_eq!(width(&rig), expected);
    }
    let mut rig = Rig::new(2, Some(limit_at(1) - (1 << 20)));
    rig.submit(vec![betweenness()]);
    assert!(rig.job(1).error.unwrap().contains(&format!("needs {} MiB", limit_at(1) >> 20)));
}

#[test]
fn a_pass_resumes_at_the_width_of_its_checkpoint_although_it_could_now_be_wider() {
    let mut rig = Rig::new(3, Some(limit_at(4)));
    rig.submit(vec![betweenness()]);
    rig.checkpoint(5, 0..3);
    rig.census.vertices /= 4;
    rig.kill(2);
    rig.wait(60);
    assert_eq!((rig.job(1).resumed_from, width(&rig)), (vec![5], 4));
}

#[test]
fn a_job_whose_width_no_longer_fits_goes_on_from_its_checkpoint_in_fewer_lanes() {
    let rig = after_a_lost_node(census().vertices / 2);
    let order = &rig.pass().1[&0];
    assert_eq!((rig.job(1).resumed_from, order.width, order.breadth), (vec![5], 8, 2));
}

#[test]
fn a_job_that_just_fits_one_lane_is_tried_from_its_checkpoint_and_starts_again_only_if_it_overruns() {
    let mut rig = after_a_lost_node_at(16, census().vertices * 3);
    assert_eq!((rig.job(1).resumed_from, rig.pass().1[&0].breadth), (vec![5], 1));
    rig.fail(0, Fault::OutOfMemory("too much".into()));
    rig.wait(1);
    assert_eq!((rig.job(1).resumed_from, width(&rig)), (vec![5, 0], 1));
    rig.finish();
    assert_eq!(rig.job(1).state, JobState::Done);
}

#[test]
fn a_job_whose_footprint_was_too_low_runs_again_in_fewer_lanes() {
    let mut rig = Rig::new(2, Some(limit_at(16)));
    rig.submit(vec![betweenness()]);
    assert_eq!(width(&rig), 16);
    rig.fail(0, Fault::OutOfMemory("too much".into()));
    rig.wait(1);
    assert_eq!(width(&rig), 8);
    rig.finish();
    assert_eq!(rig.job(1).state, JobState::Done);
}

#[test]
fn a_job_that_has_been_answered_does_not_count_the_later_supersteps_of_its_pass() {
    let search = |depth: u64| json!({"name": format!("j{depth}"), "algorithm": "bfs", "sources": [0], "max_depth": depth});
    let mut rig = Rig::new(2, None);
    rig.submit_to("g", vec![search(30), search(20)], 1);
    let lane = rig.lanes()[0].iter().position(|name| name == "j20").unwrap();
    for event in [Event::Reached(2), Event::LaneEnded(lane, 20), Event::Reached(25)] {
        rig.tell(0, Report::Run(rig.pass().0, event));
    }
    assert_eq!([rig.job(1).superstep, rig.job(2).superstep], [25, 20]);
    rig.answer(lane, 0..2);
    assert_eq!((rig.job(2).state, rig.job(2).superstep), (JobState::Done, 20));
}

#[test]
fn a_pass_takes_the_jobs_that_have_its_own_filter_before_older_ones() {
    let job = |number: usize| {
        let filter = if number.is_multiple_of(9) { "id > 1" } else { "id > 2" };
        json!({"name": format!("j{number}"), "algorithm": "tally", "where": filter, "sources": [number]})
    };
    let mut rig = Rig::new(2, None);
    rig.submit((0..10).map(job).collect());
    assert_eq!(rig.lanes()[0], ["j0", "j9", "j1", "j2", "j3", "j4", "j5", "j6"]);
}

#[test]
fn jobs_that_do_not_fit_side_by_side_take_turns_in_one_pass_as_wide_as_fits() {
    let rank =
        |number: usize| json!({"name": format!("j{number}"), "algorithm": "pagerank", "sources": [number]});
    let jobs = Vec::from_iter((0..12).map(|number| phantom_format::jobs::parse_job(&rank(number)).unwrap()));
    let footprint = config().algorithms.footprint(&Vec::from_iter(&jobs), &census(), Default::default(), 4);
    let mut rig = Rig::new(2, Some(Shares::limit_for(census().bytes + footprint.total() * 5 / 4)));
    rig.submit_to("g", (0..12).map(rank).collect(), 1);
    assert_eq!((rig.running().len(), width(&rig)), (12, 4));
}

#[test]
fn a_small_first_job_does_not_narrow_the_turns_of_those_that_join_it() {
    let job = |name: &str, user: &str, samples: u64, filter: &str| json!({"name": name, "user": user, "algorithm": "betweenness", "samples": samples, "where": filter});
    let mut rig = Rig::new(2, Some(limit_at(16) - (1 << 20)));
    rig.submit_to("g", vec![job("small", "ann", 1, "id > 1"), job("large", "bob", 12, "id > 1")], 1);
    assert_eq!((rig.running().len(), width(&rig)), (2, 8));
}

#[test]
fn a_pass_keeps_its_checkpoint_if_it_misses_the_room_of_a_new_layout_by_little() {
    let rig = after_a_lost_node(census().vertices / 10);
    assert_eq!((rig.job(1).resumed_from, width(&rig)), (vec![5], 8));
}

#[test]
fn a_job_that_overruns_the_memory_twice_after_it_was_narrowed_starts_again_instead_of_failing() {
    let mut rig = after_a_lost_node(census().vertices / 10);
    for _ in 0..2 {
        rig.fail(0, Fault::OutOfMemory("too much".into()));
        rig.wait(1);
    }
    assert_eq!((rig.job(1).resumed_from, width(&rig)), (vec![5, 5, 0], 4));
    rig.finish();
    assert_eq!(rig.job(1).state, JobState::Done);
}

#[test]
fn a_narrow_checkpoint_that_is_out_of_reach_is_kept_until_its_pass_has_the_room_to_start_wider() {
    let mut rig = Rig::new(2, Some(limit_at(16)));
    rig.submit_to("g", vec![lone(0, "ann")], 1);
    rig.checkpoint(1, 0..2);
    // Its cores are idle, so the next pass starts beside it with half of its lanes.
    (0..20).for_each(|_| rig.tell(0, Report::Run(rig.pass().0, Event::Busy(0.0))));
    rig.submit_to("g", vec![betweenness()], 1);
    rig.wait(5);
    let first = rig.passes.pop_first().unwrap();
    assert_eq!(width(&rig), 8);
    let checkpoint = rig.pass().0.checkpoint(5);
    rig.checkpoint(5, 0..2);
    rig.passes.extend([first]);

    let disks = rig.disks.clone();
    rig.disks.iter_mut().for_each(|disk| disk.retain(|&copy, _| copy != (checkpoint, 0)));
    rig.hand_over();
    assert_eq!(rig.running(), [1]);
    rig.disks = disks;
    rig.hand_over();
    assert_eq!((rig.running(), rig.job(2).resumed_from), (vec![1, 2], vec![5]));
}
