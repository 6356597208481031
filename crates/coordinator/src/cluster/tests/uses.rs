//! Jobs that use other jobs' results, through failures and past the limits of access.

use super::*;

fn reading(name: &str, used: impl Into<Value>) -> Value {
    json!({"name": name, "algorithm": "cc", "uses": {"c": used.into()}, "where": "c.core > 1"})
}

/// A cluster in which job 1 is done.
fn with_cores() -> Rig {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![json!({"name": "cores", "algorithm": "kcore", "user": "ann"})]);
    rig.finish();
    rig
}

fn lose_output_of_cores(rig: &mut Rig) {
    for node in 0..4 {
        rig.disks[node].retain(|&(object, _), _| object.kind != Kind::Output);
        rig.tell(node, Report::Damage);
    }
    rig.wait(3);
}

#[test]
fn a_job_waits_for_what_it_uses_through_a_change_of_leader() {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![reading("inner", "cores"), json!({"name": "cores", "algorithm": "kcore"})]);
    rig.change_leader();
    (0..4).for_each(|node| rig.start(node));
    assert_eq!(rig.running(), [2]);
    assert!(rig.job(1).waiting.unwrap().contains("waits for job 2"));

    let (cores, _) = rig.pass();
    rig.finish();
    rig.checkpoint(3, 0..4);
    rig.change_leader();
    (0..4).for_each(|node| rig.start(node));
    assert_eq!((rig.running(), rig.job(1).resumed_from), (vec![1], vec![3]));
    assert_eq!(rig.pass().1[&0].jobs[0].used[0].run, cores.0);
    assert_eq!(rig.act(|cluster| cluster.remove_job(JobId(2))).unwrap_err().kind, api::ErrorKind::Conflict);
    rig.finish();
    rig.act(|cluster| cluster.remove_job(JobId(2))).unwrap();
}

#[test]
fn the_same_text_on_different_results_takes_different_lanes() {
    let mut rig = with_cores();
    rig.submit(vec![json!({"name": "cores", "algorithm": "kcore", "where": "id > 0"})]);
    rig.finish();
    rig.submit(vec![reading("a", 1), reading("b", 2), reading("again", 1)]);
    let lanes: Vec<_> = rig.passes.values().flat_map(|orders| orders[&0].jobs.to_vec()).collect();
    assert_eq!((rig.running(), lanes.len()), (vec![3, 4, 5], 2));
    assert_ne!(lanes[0].filter, lanes[1].filter);
}

#[test]
fn a_failure_runs_down_the_longest_chain() {
    let mut rig = Rig::new(4, None);
    let link =
        |n: usize| json!({"name": n.to_string(), "algorithm": "cc", "uses": {"u": (n + 1).to_string()}});
    let last = api::MAX_BATCH_JOBS - 1;
    rig.submit((0..last).map(link).chain([json!({"name": last.to_string(), "algorithm": "cc"})]).collect());
    rig.act(|cluster| cluster.cancel(JobId(last as u64 + 1))).unwrap();
    assert_eq!(rig.job(1).state, JobState::Failed);
}

#[test]
fn a_user_cannot_use_the_result_of_another_even_by_a_rerun() {
    let mut rig = with_cores();
    for user in ["bob", "ann"] {
        rig.grant("g", user, &[]);
        let submission = Submission { user: Some(user.into()), ..rig.submission(vec![reading(user, 1)]) };
        rig.act(|cluster| cluster.submit(submission)).unwrap();
    }
    assert!(rig.job(2).error.unwrap().contains("no job 1 whose result you may read"));
    rig.act(|cluster| cluster.rerun(JobId(2))).unwrap();
    assert_eq!((rig.job(2).state, rig.running()), (JobState::Failed, vec![3]));
}

#[test]
fn a_lost_result_fails_its_user_and_not_the_rest_of_its_pass() {
    let mut rig = with_cores();
    rig.submit(vec![reading("inner", 1), json!({"name": "plain", "algorithm": "cc", "where": "id > 0"})]);
    assert_eq!(rig.pass().1[&0].jobs.len(), 2);
    lose_output_of_cores(&mut rig);
    rig.fail(0, Fault::Unreadable("the blob is missing".into()));
    rig.wait(3);
    assert!(rig.job(2).error.unwrap().contains("whose result is lost"));
    assert_eq!((rig.running(), rig.pass().1[&0].jobs.len()), (vec![3], 1));
}

#[test]
fn a_job_follows_the_rerun_of_a_lost_result() {
    let mut rig = with_cores();
    rig.submit(vec![reading("inner", 1)]);
    lose_output_of_cores(&mut rig);
    rig.act(|cluster| cluster.rerun(JobId(1))).unwrap();
    rig.fail(0, Fault::Unreadable("the blob is missing".into()));
    rig.wait(3);
    assert_eq!(rig.running(), [1]);
    let (cores, _) = rig.pass();
    rig.finish();
    assert_eq!((rig.running(), rig.pass().1[&0].jobs[0].used[0].run), (vec![2], cores.0));
}

#[test]
fn a_job_that_is_rerun_on_a_reloaded_snapshot_still_reads_the_result_that_it_uses() {
    let mut rig = with_cores();
    rig.submit(vec![reading("inner", 1)]);
    rig.act(|cluster| cluster.cancel(JobId(2))).unwrap();
    rig.act(|cluster| cluster.remove_graph("g", None)).unwrap();
    rig.load("second");
    for job in [1, 2] {
        rig.act(|cluster| cluster.rerun(JobId(job))).unwrap();
    }
    rig.wait(1);
    assert_eq!(rig.job(2).error, None);
}

#[test]
fn a_lost_machine_stops_no_other_groups_pass_that_has_read_another_snapshots_result() {
    let mut rig = Rig::new(6, None);
    rig.submit(vec![json!({"name": "cores", "algorithm": "kcore"})]);
    rig.finish();
    rig.begin(&load_request("second", "h", 1000, None)).unwrap();
    let job = |number| {
        let mut job = lone(number, "ann");
        job["uses"] = json!({"c": 1});
        job["where"] = "c.core > 1".into();
        job
    };
    rig.submit_to("h", (0..3).map(job).collect(), 3);
    let mut passes = rig.passes.clone();
    assert_eq!(passes.len(), 3);
    for (&run, orders) in &passes {
        orders.keys().for_each(|&node| rig.tell(node, Report::Run(run, Event::Reached(1))));
    }
    rig.kill(0);
    rig.wait(10);
    passes.retain(|run, _| rig.cluster.runs.get(*run).is_some());
    assert_eq!(passes.len(), 2);
}
