//! How much one pass takes, when a job is split, and what idle machines do once nothing waits.

use phantom_format::pass::Step;

use super::groups::pageranks;
use super::*;

/// A job whose answer is a sum over so many sources. Eight run at once.
fn sum(number: u64, sources: u64) -> Value {
    json!({"name": format!("s{number}"), "algorithm": "turns", "sources": Vec::from_iter(number..number + sources)})
}

/// A job of so many sweeps that shares no pass, and cannot be split.
fn alone(number: u64, sweeps: f64) -> Value {
    json!({"name": format!("a{number}"), "algorithm": "tally", "team": number, "length": sweeps})
}

impl Rig {
    fn pieces_of(&self, job: u64) -> usize {
        self.cluster.tables.jobs[JobId(job)].split.as_ref().map_or(1, |split| split.pieces().len())
    }

    /// Lets a sum over eight sources take ten seconds on the whole ring, this much of which is spent at barriers.
    fn measure_sums(&mut self, waiting: f64) {
        self.submit_to("large", vec![sum(1000, 8)], 1);
        self.wait(10);
        let micros = |share: f64| (share * 1e5) as u64;
        let step = Step {
            supersteps: 1,
            nodes: 1,
            compute_micros: micros(1.0 - waiting),
            barrier_micros: micros(waiting),
            ..Step::default()
        };
        self.report = PassReport { supersteps: 100, timeline: vec![step; 100], ..PassReport::default() };
        self.finish();
    }

    /// Finishes every pass but those that have one of these jobs.
    fn finish_all_but(&mut self, names: &[&str]) {
        let is_spared = |order: &Pass| {
            let mut open = order.jobs.iter().enumerate().filter(|&(lane, _)| !order.withdrawn.contains(lane));
            open.any(|(_, job)| names.contains(&&*job.name))
        };
        while let Some((&run, _)) = self.passes.iter().find(|(_, members)| !members.values().any(is_spared)) {
            let members = self.passes.remove(&run).unwrap();
            members.iter().for_each(|(&node, order)| self.finish_on(node, run, order));
        }
    }
}

#[test]
fn the_sources_of_one_long_job_run_in_every_group_and_a_short_job_stays_whole() {
    let mut rig = Rig::with_large_snapshot(4, None);
    rig.submit_to("large", vec![sum(0, 1024)], 4);
    assert_eq!(rig.busy_groups().len(), 4);
    assert!((12..=32).contains(&rig.pieces_of(1)), "{}", rig.pieces_of(1));

    let mut rig = Rig::new(4, None);
    rig.submit_to("g", vec![sum(0, 16)], 4);
    assert_eq!(rig.pieces_of(1), 1);
}

#[test]
fn in_one_group_a_job_is_split_only_if_its_pieces_can_fill_each_others_waits() {
    let pieces = |waiting| {
        let mut rig = Rig::with_large_snapshot(4, None);
        rig.measure_sums(waiting);
        rig.submit_to("large", vec![sum(0, 256)], 1);
        rig.pieces_of(2)
    };
    assert_eq!(pieces(0.01), 1);
    assert!(pieces(0.9) >= 3);
}

#[test]
fn a_pass_takes_a_small_part_of_what_is_left_and_never_less_than_a_turn() {
    let first_pass = |jobs| {
        let mut rig = Rig::with_large_snapshot(2, None);
        rig.submit_to("large", (0..jobs).map(|number| sum(number, 4)).collect(), 1);
        rig.lanes()[0].len()
    };
    assert!((10..=16).contains(&first_pass(64)), "{}", first_pass(64));
    assert_eq!(first_pass(6), 2);
}

#[test]
fn a_pass_that_is_far_longer_than_expected_gives_half_its_jobs_to_idle_cores() {
    for has_checkpoint in [false, true] {
        let mut rig = Rig::new(2, None);
        rig.submit_to("g", (0..4).map(|number| sum(number, 8)).collect(), 1);
        rig.wait(30);
        assert_eq!(rig.lanes(), [["s0", "s1", "s2", "s3"]]);
        if has_checkpoint {
            rig.checkpoint(5, 0..2);
        }
        rig.stay_busy(0.1);
        assert_eq!((rig.pass().1[&0].withdrawn, rig.passes.len()), (LaneSet::from_iter([2, 3]), 2));
        assert_eq!(rig.job(4).resumed_from, [if has_checkpoint { 5 } else { 0 }]);
    }
}

#[test]
fn an_idle_group_takes_over_a_long_pass_from_a_group_that_has_several_and_leaves_a_short_one() {
    for (sweeps, moves) in [(1000.0, 1), (1.0, 0)] {
        let mut rig = Rig::with_large_snapshot(4, None);
        let mut jobs: Vec<_> = (0..4).map(|number| alone(number, sweeps)).collect();
        jobs.iter_mut().skip(1).step_by(2).for_each(|job| job["algorithm"] = "turns".into());
        rig.submit_to("large", jobs, 2);
        rig.finish_all_but(&["a0", "a2"]);
        rig.wait(1);
        assert_eq!((1..=4).map(|job| rig.job(job).moves).sum::<u32>(), moves);
        assert_eq!(rig.busy_groups().len(), 1 + moves as usize);
    }
}

#[test]
fn the_last_long_pass_of_a_night_is_taken_over_from_its_checkpoint_by_all_machines() {
    let mut rig = Rig::with_large_snapshot(8, None);
    rig.submit_to("large", [alone(0, 200.0)].into_iter().chain(pageranks(500)).collect(), 0);
    assert!(rig.busy_groups().len() >= 4);
    let is_it = |members: &BTreeMap<usize, Pass>| members.values().any(|order| order.jobs[0].name == "a0");
    let (run, members) = rig.passes.clone().into_iter().find(|(_, members)| is_it(members)).unwrap();
    rig.wait(1);
    rig.finish_all_but(&["a0"]);
    assert!(rig.asked_to_save.contains(&run));
    rig.checkpoint(7, members.keys().copied());
    assert_eq!((rig.pass().1.len(), rig.pass().1[&0].resume), (8, Some(run.checkpoint(7))));
}

#[test]
fn a_pass_is_moved_to_a_larger_group_that_is_idle_only_if_that_is_much_quicker() {
    let moves = |nodes| {
        let mut rig = Rig::with_links(nodes, 1e11);
        rig.measure_sums(0.0);
        rig.submit_to("large", vec![alone(1, 1000.0), alone(0, 1000.0)], 2);
        assert_eq!(rig.pass_on(0).1[&0].jobs[0].name, "a0");
        rig.act(|cluster| cluster.cancel(JobId(3))).unwrap();
        rig.job(4).moves
    };
    assert_eq!([3, 7].map(moves), [1, 0]);
}

#[test]
fn a_job_of_rows_is_not_moved_although_another_as_long_is() {
    let moves = |job: &dyn Fn(u64) -> Value| {
        let mut rig = Rig::with_links(3, 1e11);
        rig.measure_sums(0.0);
        rig.submit_to("large", vec![job(1), job(0)], 2);
        assert_eq!(rig.pass_on(0).1[&0].jobs[0].name, "a0");
        rig.act(|cluster| cluster.cancel(JobId(3))).unwrap();
        rig.job(4).moves
    };
    let rows = |number: u64| {
        let frames =
            Value::from_iter((0..8).map(|at| (at.to_string(), json!({"of": "pair", "window": number}))));
        json!({"name": format!("a{number}"), "algorithm": "rows", "time": "src", "frames": frames})
    };
    assert_eq!([moves(&|number| alone(number, 72.0)), moves(&rows)], [1, 0]);
}

#[test]
fn a_job_is_taken_back_only_a_few_times() {
    let mut rig = Rig::with_large_snapshot(2, None);
    rig.move_to_one_host("127.0.0.1:");
    rig.report.bytes_sent = 1_000_000;
    rig.submit_to("large", (0..64).map(|number| sum(number, 8)).collect(), 1);
    for _ in 0..5 {
        rig.wait(30);
        rig.stay_busy(0.1);
        rig.finish_all_but(&["s63"]);
    }
    assert_eq!(rig.job(64).moves, 3);
}
