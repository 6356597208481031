//! Shards are dealt otherwise after a fault, so a layout may leave a little less room than the last one did.

use phantom_protocol::memory::{Shares, mebibytes};

use super::*;

fn rank(number: u64) -> Value {
    json!({"name": format!("j{number}"), "algorithm": "pagerank", "sources": [number], "iterations": 100_000})
}

fn between() -> Value {
    json!({"name": "between", "algorithm": "betweenness", "samples": 16})
}

/// The least limit that admits a job on a layout with this census.
fn least_for(job: &Value, census: Census) -> Option<u64> {
    let job = phantom_format::jobs::parse_job(job).unwrap();
    let footprint = config().algorithms.footprint(&[&job], &census, Default::default(), 1);
    Some(Shares::limit_for(census.bytes + footprint.total()))
}

/// Its layouts are smaller than the load's, on which the job would not fit.
fn with_just_the_room_for_a_rank() -> Rig {
    let smaller = Census { vertices: census().vertices * 9 / 10, ..census() };
    let mut rig = Rig::new(3, least_for(&rank(0), smaller));
    rig.census = smaller;
    rig.hand_over();
    rig
}

impl Rig {
    /// The next leader's layout has so many more vertices in a hundred on its fullest node.
    fn deal_otherwise(&mut self, percent: u64) {
        self.census.vertices += self.census.vertices * percent / 100;
        self.hand_over();
        self.wait(1);
    }

    fn assert_all_done(&mut self) {
        while !self.passes.is_empty() {
            self.finish();
        }
        for job in self.cluster.job_statuses() {
            assert_eq!(job.state, JobState::Done, "{:?}", job.error);
        }
    }
}

#[test]
fn a_job_that_has_just_fitted_still_fits_the_layout_of_the_next_leader() {
    let mut rig = with_just_the_room_for_a_rank();
    rig.submit_to("g", vec![rank(0)], 1);
    assert_eq!(rig.running(), [1]);
    rig.deal_otherwise(5);
    rig.assert_all_done();
}

#[test]
fn so_do_the_jobs_that_were_queued_behind_it_and_each_has_all_the_room() {
    let mut rig = with_just_the_room_for_a_rank();
    rig.submit_to("g", (0..3).map(rank).collect(), 1);
    rig.deal_otherwise(5);
    assert_eq!(rig.running(), [1]);
    assert_eq!(rig.pass().1[&0].memory, Shares::of(rig.memory).work - census().bytes);
    rig.assert_all_done();
}

#[test]
fn so_does_a_later_job_that_would_have_fitted_the_layout_of_the_load() {
    let mut rig = Rig::new(3, least_for(&rank(0), census()));
    rig.deal_otherwise(5);
    rig.submit_to("g", vec![rank(0)], 1);
    rig.assert_all_done();
}

#[test]
fn a_job_that_has_just_fitted_keeps_a_checkpoint_that_it_made_in_ample_memory() {
    let mut rig = Rig::new(3, None);
    rig.submit_to("g", vec![between()], 1);
    rig.checkpoint(5, 0..3);
    rig.memory = least_for(&between(), census());
    rig.deal_otherwise(0);
    rig.deal_otherwise(5);
    rig.assert_all_done();
    assert_eq!(rig.job(1).resumed_from, [5, 5]);
}

#[test]
fn a_job_that_has_just_fitted_keeps_its_checkpoint_although_a_node_has_once_stopped_it() {
    let mut rig = Rig::new(3, least_for(&rank(0), census()));
    rig.submit_to("g", vec![rank(0)], 1);
    rig.checkpoint(5, 0..3);
    rig.fail(0, Fault::OutOfMemory("too much".into()));
    rig.census.vertices += rig.census.vertices / 20;
    rig.kill(2);
    rig.start(2);
    rig.wait(10);
    rig.assert_all_done();
    assert_eq!(rig.job(1).resumed_from, [5, 5]);
}

#[test]
fn a_job_that_is_tried_in_too_little_room_fails_if_nodes_keep_having_to_stop_it() {
    let mut rig = Rig::new(3, least_for(&rank(0), census()));
    rig.submit_to("g", vec![rank(0)], 1);
    rig.deal_otherwise(5);
    rig.fail(0, Fault::OutOfMemory("too much".into()));
    rig.fail(0, Fault::OutOfMemory("too much".into()));
    let error = rig.job(1).error.unwrap();
    let needed = mebibytes(least_for(&rank(0), rig.census).unwrap());
    assert!(error.starts_with(&format!("the job does not fit: it needs {needed} of memory")), "{error}");
}

#[test]
fn so_does_one_that_has_a_checkpoint_and_it_is_told_the_figure_too() {
    let mut rig = Rig::new(3, least_for(&between(), census()));
    rig.submit_to("g", vec![between()], 1);
    rig.checkpoint(5, 0..3);
    rig.deal_otherwise(5);
    for _ in 0..2 {
        rig.fail(0, Fault::OutOfMemory("too much".into()));
    }
    assert!(rig.job(1).error.unwrap().starts_with("the job does not fit: it needs"));
}

#[test]
fn a_job_is_not_tried_in_far_too_little_room() {
    let mut rig = Rig::new(3, least_for(&rank(0), census()));
    rig.submit_to("g", vec![rank(0)], 1);
    rig.deal_otherwise(50);
    assert!(rig.job(1).error.unwrap().starts_with("the job does not fit: it needs"));
}

#[test]
fn a_job_that_has_never_fitted_is_refused_with_the_figure_however_little_it_lacks() {
    let mut rig = Rig::new(3, least_for(&rank(0), census()).map(|limit| limit - (1 << 20)));
    rig.submit_to("g", vec![rank(0)], 1);
    rig.wait(100);
    assert!(rig.job(1).error.unwrap().starts_with("the job does not fit: it needs"));
}
