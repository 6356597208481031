//! What is committed, and what survives a failure.

use super::*;

fn one_job_running() -> Rig {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![lone(0, "a")]);
    rig
}

#[test]
fn a_job_is_done_only_when_every_member_has_stored_its_parts() {
    let mut rig = one_job_running();
    let (run, orders) = rig.pass();
    [0, 1, 2, 2].iter().for_each(|&node| rig.finish_on(node, run, &orders[&node]));
    assert_eq!(rig.job(1).state, JobState::Running);
    rig.finish_on(3, run, &orders[&3]);
    assert_eq!((rig.job(1).state, rig.job(1).stored_on.len()), (JobState::Done, 4));
}

#[test]
fn reports_from_an_ended_epoch_commit_nothing() {
    let mut rig = one_job_running();
    let (run, orders) = rig.pass();
    rig.finish_on(3, run, &orders[&3]);
    rig.kill(3);
    rig.wait(1);
    (0..3).for_each(|node| rig.finish_on(node, run, &orders[&node]));
    assert_eq!((rig.job(1).state, rig.job(1).resumed_from), (JobState::Running, vec![0]));
}

#[test]
fn a_pass_resumes_from_its_last_whole_checkpoint() {
    let mut rig = one_job_running();
    rig.checkpoint(5, 0..4);
    rig.checkpoint(9, 0..3);
    rig.kill(3);
    rig.wait(1);
    assert_eq!(rig.pass().1.keys().copied().collect::<Vec<_>>(), [0, 1, 2]);
    assert_eq!(rig.pass().1[&0].resume.map(|checkpoint| checkpoint.number), Some(5));
    assert_eq!(rig.job(1).resumed_from, [5]);
}

#[test]
fn a_new_leader_resumes_from_the_catalogue_and_runs_a_repeated_submission_once() {
    let mut rig = Rig::new(4, None);
    let submission = rig.submission(vec![lone(0, "a")]);
    let batch = rig.act(|cluster| cluster.submit(submission.clone())).unwrap();
    rig.checkpoint(5, 0..4);
    rig.change_leader();
    (0..4).for_each(|node| rig.start(node));
    assert_eq!(rig.act(|cluster| cluster.submit(submission)).unwrap(), batch);
    assert_eq!((rig.running(), rig.job(1).resumed_from), (vec![1], vec![5]));
}

#[test]
fn a_key_that_is_used_again_for_other_jobs_is_refused() {
    let mut rig = Rig::new(4, None);
    let first = rig.submission(vec![json!({"name": "a", "algorithm": "kcore", "k": 2})]);
    rig.act(|cluster| cluster.submit(first.clone())).unwrap();
    for other in [
        Submission { jobs: vec![json!({"name": "a", "algorithm": "kcore", "k": 3})], ..first.clone() },
        Submission { jobs: vec![first.jobs[0].clone(), lone(0, "b")], ..first.clone() },
        Submission { graph: "h".into(), ..first.clone() },
    ] {
        assert_eq!(rig.act(|cluster| cluster.submit(other)).unwrap_err().kind, api::ErrorKind::Conflict);
    }
}

#[test]
fn a_count_of_rows_beyond_32_bits_is_added_up_and_kept() {
    let mut rig = one_job_running();
    let (run, orders) = rig.pass();
    for (&node, order) in &orders {
        rig.store(run.output(0), 1, &order.routes);
        let answers = vec![(0, Ok(Answer { rows: 3_000_000_000, ..Answer::default() }))];
        rig.tell(
            node,
            Report::Run(run, Event::Finished(answers, Default::default(), RouteVersion::default())),
        );
    }
    rig.change_leader();
    (0..4).for_each(|node| rig.start(node));
    assert_eq!(rig.job(1).rows, Some(12_000_000_000));
    assert_eq!(rig.cluster.manifest(JobId(1), &[], &[]).unwrap().rows, 12_000_000_000);
}

#[test]
fn a_lost_checkpoint_is_not_waited_for() {
    let mut rig = one_job_running();
    rig.checkpoint(5, 0..4);
    let checkpoint = rig.pass().0.checkpoint(5);
    rig.change_leader();
    rig.disks.iter_mut().for_each(|disk| disk.retain(|&copy, _| copy != (checkpoint, 0)));
    (0..4).for_each(|node| rig.start(node));
    assert_eq!((rig.pass().1[&0].resume, rig.job(1).resumed_from), (None, vec![0]));
}

#[test]
fn a_checkpoint_that_a_node_refuses_is_dropped_and_its_pass_starts_again() {
    let mut rig = one_job_running();
    rig.checkpoint(5, 0..4);
    rig.change_leader();
    (0..4).for_each(|node| rig.start(node));
    rig.fail(2, Fault::RefusedCheckpoint("another build wrote it".into()));
    rig.wait(1);
    assert_eq!(rig.pass().1[&0].resume, None);
    assert_eq!(rig.job(1).resumed_from, [5, 0]);
}

#[test]
fn with_one_machine_left_jobs_wait_and_say_why() {
    let mut rig = Rig::new(2, None);
    rig.submit(vec![lone(0, "a")]);
    rig.kill(1);
    rig.wait(100);
    assert_eq!(rig.job(1).state, JobState::Queued);
    assert!(rig.job(1).error.unwrap().contains("too few machines"));
    rig.start(1);
    assert_eq!(rig.running(), [1]);
}

#[test]
fn one_end_of_a_cut_sits_out_until_a_probe_gets_through() {
    let mut rig = one_job_running();
    rig.tell(0, Report::Probed(address(2), false));
    rig.wait(1);
    assert_eq!(rig.pass().1.keys().copied().collect::<Vec<_>>(), [0, 1, 3]);
    rig.tell(0, Report::Probed(address(2), true));
    rig.finish();
    rig.submit(vec![lone(1, "a")]);
    assert_eq!(rig.pass().1.len(), 4);
}

#[test]
fn status_says_why_a_node_that_cannot_store_is_left_out_for_as_long_as_it_is() {
    let mut rig = one_job_running();
    rig.fail(0, Fault::Disk(address(1), "the disk is full".into()));
    let why = |rig: &Rig| rig.cluster.members.roster().statuses()[1].left_out.clone();
    assert_eq!(why(&rig).as_deref(), Some("it cannot store data: the disk is full"));
    rig.wait(20);
    assert_eq!(why(&rig), None);
}

#[test]
fn a_full_disk_is_avoided_and_only_full_disks_everywhere_fail_a_job() {
    let mut rig = one_job_running();
    rig.fail(0, Fault::Disk(address(1), "the disk is full".into()));
    rig.wait(1);
    let replicas = |rig: &Rig| {
        rig.pass()
            .1
            .into_values()
            .flat_map(|order| order.routes)
            .flat_map(|route| route.replicas().unwrap().to_vec())
    };
    assert!(replicas(&rig).all(|replica| replica != address(1)));
    rig.wait(1);
    for _ in 0..7 {
        assert_eq!(rig.job(1).error, None);
        let node = *rig.pass().1.keys().next().unwrap();
        let replica = replicas(&rig).next().unwrap();
        rig.fail(node, Fault::Disk(replica, "the disk is full".into()));
        rig.wait(2);
        for _ in 0..30 {
            if rig.job(1).state == JobState::Queued {
                rig.wait(1);
            }
        }
    }
    assert!(rig.job(1).error.unwrap().contains("the disk is full"));
}

#[test]
fn an_answer_that_was_stored_as_its_job_was_cancelled_is_dropped() {
    let mut rig = Rig::new(4, None);
    rig.submit(
        (0..2).map(|i| json!({"name": format!("j{i}"), "algorithm": "bfs", "sources": [i]})).collect(),
    );
    let (run, orders) = rig.pass();
    rig.act(|cluster| cluster.cancel(JobId(1))).unwrap();
    orders.iter().for_each(|(&node, order)| rig.finish_on(node, run, order));
    rig.wait(30);
    assert_eq!([rig.job(1).state, rig.job(2).state], [JobState::Cancelled, JobState::Done]);
    assert!(rig.disks.iter().flatten().all(|((object, _), _)| *object != run.output(0)));
}

#[test]
fn a_node_that_keeps_failing_sits_out_so_that_the_others_can_finish() {
    let mut rig = one_job_running();
    for _ in 0..3 {
        rig.kill(3);
        rig.start(3);
        rig.wait(1);
    }
    let (run, _) = rig.pass();
    rig.kill(3);
    rig.start(3);
    rig.wait(1);
    assert_eq!(rig.pass().0, run);
    rig.finish();
    rig.wait(60);
    rig.submit(vec![lone(1, "a")]);
    assert_eq!(rig.pass().1.len(), 4);
}

#[test]
fn a_node_that_gets_work_done_between_its_failures_is_not_left_out() {
    let mut rig = one_job_running();
    for superstep in 1..6 {
        rig.kill(3);
        rig.start(3);
        rig.wait(1);
        assert_eq!(rig.pass().1.len(), 4);
        rig.checkpoint(superstep, 0..4);
    }
}

#[test]
fn an_output_that_a_restored_catalogue_has_forgotten_is_not_taken_for_a_new_one() {
    let mut rig = Rig::new(4, None);
    let backup = rig.catalogue.clone();
    let mut output_in_term_two = |seed| {
        rig.cluster = Cluster::restore(Config { seed, ..config() }, Term(2), &backup, rig.now).unwrap();
        // No node shows that the catalogue is old.
        rig.stamps.fill(None);
        (0..4).for_each(|node| rig.start(node));
        rig.submit(vec![lone(0, "a")]);
        rig.finish();
        rig.cluster.manifest(JobId(1), &[], &[]).unwrap().parts.remove(0).output.name
    };
    assert_ne!(output_in_term_two(0x9e37_79b9_7f4a_7c15), output_in_term_two(0xbf58_476d_1ce4_e5b9));
}
