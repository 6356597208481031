//! Jobs wait for input that may come back, and for nothing else.

use super::*;

const HOUR: Duration = Duration::from_secs(3600);

/// Of six machines, `m0` and `m3` are partners, and are down. Job 1 is done, job 2 has a checkpoint, and job 3 uses job 1.
fn partners_away() -> Rig {
    let mut rig = Rig::new(6, None);
    rig.submit(vec![json!({"name": "cores", "algorithm": "kcore"})]);
    rig.finish();
    rig.submit(vec![lone(0, "a")]);
    rig.checkpoint(7, 0..6);
    [0, 3].into_iter().for_each(|node| rig.kill(node));
    rig.submit(vec![json!({"name": "inner", "algorithm": "cc", "uses": {"c": 1}, "where": "c.core > 1"})]);
    rig.wait(100);
    rig
}

fn states(rig: &Rig) -> [JobState; 2] {
    [2, 3].map(|id| rig.job(id).state)
}

fn losses(rig: &Rig, names: &[&str]) -> api::Result<api::Losses> {
    crate::queries::losses::losses(rig.cluster.view(), &Vec::from_iter(names.iter().map(|&it| it.into())))
}

#[test]
fn jobs_say_whom_they_wait_for_and_go_on_from_their_checkpoints_under_any_leader() {
    for changes_leader in [false, true] {
        let mut rig = partners_away();
        if changes_leader {
            rig.change_leader();
            [1, 2, 4, 5].into_iter().for_each(|node| rig.start(node));
        }
        rig.tick_after(5 * HOUR);
        rig.wait(100);
        assert_eq!(states(&rig), [JobState::Queued; 2]);
        for job in [2, 3].map(|id| rig.job(id)) {
            assert!(job.waiting.as_ref().unwrap().contains("up to 6h for m0, m3,"), "{job:?}");
        }
        assert_eq!(rig.job(2).checkpointed_superstep, Some(7));

        rig.start(3);
        rig.wait(2);
        assert_eq!((rig.running(), rig.job(2).resumed_from), (vec![2, 3], vec![7]));
    }
}

#[test]
fn jobs_fail_after_six_hours() {
    let mut rig = partners_away();
    rig.tick_after(6 * HOUR);
    rig.wait(2);
    assert_eq!(states(&rig), [JobState::Failed; 2]);
    assert!(rig.job(2).error.unwrap().ends_with("unless one returns, load g again"));
}

#[test]
fn jobs_fail_once_every_holder_is_given_up_and_the_operator_is_told_so_first() {
    let mut rig = partners_away();
    assert_eq!(losses(&rig, &["m1"]).unwrap_err().kind, api::ErrorKind::NotFound);
    assert_eq!(
        losses(&rig, &["m0"]).unwrap(),
        api::Losses { nodes: vec!["n0".into()], ..Default::default() }
    );
    let all = losses(&rig, &[]).unwrap();
    assert_eq!(
        (all.nodes.len(), &*all.snapshots[0], all.results, all.jobs, all.batches.len()),
        (2, "g", 1, 2, 3)
    );

    rig.act(|cluster| cluster.give_up_nodes(&["m0".into()])).unwrap();
    rig.wait(100);
    assert_eq!(states(&rig), [JobState::Queued; 2]);
    rig.act(|cluster| cluster.give_up_nodes(&["n3".into()])).unwrap();
    rig.wait(2);
    assert_eq!(states(&rig), [JobState::Failed; 2]);

    rig.start(0);
    rig.wait(2);
    assert!(!rig.cluster.graphs()[0].lost && rig.job(1).error.is_none(), "nothing was deleted");
}

#[test]
fn no_job_waits_for_holders_that_came_back_blank_or_for_a_machine_that_never_had_the_shard() {
    let mut rig = partners_away();
    rig.kill(5);
    for node in [0, 3] {
        rig.disks[node].clear();
        rig.stamps[node] = None;
        rig.start(node);
    }
    rig.wait(70);
    assert_eq!(states(&rig), [JobState::Failed; 2]);
    assert!(rig.job(2).error.unwrap().contains("m0, m3 came back with blank folders"));
}

#[test]
fn waiting_jobs_go_on_with_a_snapshot_that_is_loaded_again_only_if_its_input_is_the_same() {
    for (edges, state) in [(1000, JobState::Running), (2000, JobState::Failed)] {
        let mut rig = partners_away();
        if state == JobState::Failed {
            assert!(rig.begin(&load_request("second", "g", edges, None)).is_err());
            assert_eq!(rig.job(2).state, JobState::Queued);
            rig.act(|cluster| cluster.give_up_nodes(&[])).unwrap();
        }
        rig.begin(&load_request("second", "g", edges, None)).unwrap();
        assert_eq!(rig.job(2).state, state);
        rig.change_leader();
        [1, 2, 4, 5].into_iter().for_each(|node| rig.start(node));
        rig.wait(20);
        assert_eq!(rig.job(2).state, state);
        assert!(rig.passes.values().flatten().all(|(_, order)| order.resume.is_none()));
    }
}

#[test]
fn removing_a_snapshot_that_is_away_ends_its_jobs_and_a_rerun_waits_like_a_new_job() {
    let mut rig = partners_away();
    rig.act(|cluster| cluster.cancel(JobId(2))).unwrap();
    rig.act(|cluster| cluster.rerun(JobId(2))).unwrap();
    rig.wait(100);
    assert_eq!(states(&rig), [JobState::Queued; 2]);
    rig.act(|cluster| cluster.remove_graph("g", None)).unwrap();
    assert_eq!(states(&rig), [JobState::Failed; 2]);
    assert!(!rig.job(2).error.unwrap().contains("wait"));
}

#[test]
fn a_reload_computes_again_the_lost_results_that_jobs_wait_for_and_gives_up_no_other() {
    let cores_of =
        |job: u64| json!({"name": "a", "algorithm": "kcore", "uses": {"c": job}, "where": "c.core > 1"});
    for is_first_removed in [false, true] {
        let mut rig = Rig::new(6, None);
        for job in [json!({"name": "cores", "algorithm": "kcore"}), cores_of(1), lone(0, "a")] {
            rig.submit(vec![job]);
            rig.finish();
        }
        if is_first_removed {
            rig.act(|cluster| cluster.remove_job(JobId(1))).unwrap();
        }
        [0, 3].into_iter().for_each(|node| rig.kill(node));
        rig.submit(vec![cores_of(2)]);
        rig.wait(100);
        rig.load("second");
        assert_eq!(rig.job(3).state, JobState::Done, "nobody waits for it");
        if is_first_removed {
            assert_eq!(rig.job(2).state, JobState::Done, "it could not be computed again");
            continue;
        }
        for job in [1, 2, 4] {
            rig.wait(2);
            assert_eq!(rig.running(), [job]);
            rig.finish();
        }
        assert_eq!(rig.job(4).state, JobState::Done);
    }
}
