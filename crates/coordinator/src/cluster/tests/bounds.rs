//! What one user's jobs make the leader keep and write is bounded by their quota.

use phantom_api::{ErrorKind, QuotaChange, Resource};

use super::*;

fn search(source: u64) -> Value {
    let filter = format!("id <> 0 -- {}", "x".repeat(100_000));
    json!({"name": format!("from-{source}"), "algorithm": "bfs", "sources": [source], "where": filter})
}

fn refusal(rig: &mut Rig, submission: Submission) -> ErrorKind {
    rig.act(|cluster| cluster.submit(submission)).unwrap_err().kind
}

/// The bytes of the records that `event` has written.
fn bytes_written(rig: &mut Rig, event: impl FnOnce(&mut Rig)) -> usize {
    let before = rig.catalogue.clone();
    event(rig);
    let written = rig.catalogue.iter().filter(|&(name, value)| before.get(name) != Some(value));
    written.map(|(_, value)| value.len()).sum()
}

fn restart(rig: &mut Rig) {
    rig.change_leader();
    (0..2).for_each(|node| rig.start(node));
}

#[test]
fn a_passs_lanes_are_written_once_and_its_latest_checkpoint_is_resumed() {
    let mut rig = Rig::new(2, None);
    rig.submit(vec![search(1), search(2)]);
    assert!(bytes_written(&mut rig, |rig| rig.checkpoint(1, 0..2)) > 200_000);
    assert!(bytes_written(&mut rig, |rig| rig.checkpoint(2, 0..2)) < 1000);
    let cancel = |rig: &mut Rig| rig.act(|cluster| cluster.cancel(JobId(1))).unwrap();
    assert!(bytes_written(&mut rig, cancel) < 101_000, "only the job's own record is written");

    restart(&mut rig);
    assert_eq!(rig.running(), [2]);
    assert_eq!(rig.job(2).resumed_from, [2]);
    rig.finish();
    assert_eq!(rig.job(1).state, JobState::Cancelled);
    assert!(!rig.catalogue.keys().any(|name| name.starts_with("pass/") || name.starts_with("checkpoint/")));
}

#[test]
fn sampled_sources_count_against_the_quota_as_far_as_the_snapshot_has_them() {
    let mut rig = Rig::new(2, None);
    let sampling = |name| json!({"name": name, "user": "eve", "algorithm": "betweenness", "samples": u64::MAX, "seed": 1});
    let used = |rig: &Rig| rig.cluster.quota(Some("eve")).used[&Resource::JobBytes];
    let vertices = rig.cluster.tables.snapshots.named("g").unwrap().shape.vertices();
    let one_job = sampling("a").to_string().len() as u64 + 24 * vertices;
    let change = QuotaChange { user: None, limits: [(Resource::JobBytes, Some(2 * one_job - 1))].into() };
    rig.act(|cluster| cluster.set_quota(&change));

    let both = rig.submission(vec![sampling("a"), sampling("b")]);
    assert_eq!(refusal(&mut rig, both), ErrorKind::OverQuota);
    rig.submit(vec![sampling("a")]);
    assert_eq!(used(&rig), one_job);
    restart(&mut rig);
    assert_eq!(used(&rig), one_job);
}

#[test]
fn a_reason_that_a_node_gives_is_cut_short() {
    let mut rig = Rig::new(2, None);
    rig.submit(vec![lone(0, "eve")]);
    let (run, _) = rig.passes.pop_first().unwrap();
    for node in 0..2 {
        let answers = vec![(0, Err(format!("the source {} is unknown", "x".repeat(1 << 20))))];
        rig.tell(node, Report::Run(run, Event::Finished(answers, Default::default(), Default::default())));
    }
    assert!(rig.job(1).error.unwrap().len() < 3000);
}

#[test]
fn a_batch_with_no_job_is_refused_because_nothing_would_ever_remove_it() {
    let mut rig = Rig::new(2, None);
    let empty = rig.submission(Vec::new());
    assert_eq!(refusal(&mut rig, empty), ErrorKind::Invalid);
}

#[test]
fn a_key_does_not_join_a_batch_that_has_lost_a_job() {
    let mut rig = Rig::new(2, None);
    let submission = rig.submission(vec![lone(0, "a"), lone(1, "a")]);
    rig.act(|cluster| cluster.submit(submission.clone())).unwrap();
    rig.finish();
    rig.act(|cluster| cluster.remove_job(JobId(1))).unwrap();
    assert_eq!(refusal(&mut rig, submission), ErrorKind::Conflict);
}

#[test]
fn a_snapshot_whose_columns_names_would_swell_the_catalogue_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let file = |name: &str, text: String| {
        let path = folder.path().join(name);
        std::fs::write(&path, text).unwrap();
        path
    };
    let edges = file("edges.csv", "src,dst\n1,2\n".into());
    let vertices = file("vertices.csv", format!("id,{}\n1,1\n", "c".repeat(2 << 20)));
    let source = json!({"files": {"edges": [edges], "vertices": [vertices]}});
    let error = crate::source::plan(serde_json::from_value(source).unwrap()).err().unwrap();
    assert!(error.contains("names of the vertices' columns"), "{error}");
}

#[test]
fn the_jobs_of_a_pass_whose_order_is_too_long_to_send_run_one_by_one() {
    let mut rig = Rig::new(2, None);
    let job = |source: u64| json!({"name": source.to_string(), "algorithm": "tally", "sources": [source]});
    rig.submit(vec![job(1), job(2)]);
    let (run, orders) = rig.pass();
    assert_eq!(orders[&0].jobs.len(), 2);
    let order = Order::Pass(run, orders[&0].clone());
    let refusal = |kind: std::io::ErrorKind| crate::leader::refusal_of(&order, &kind.into());
    assert!(refusal(std::io::ErrorKind::BrokenPipe).is_none());
    rig.tell(0, refusal(std::io::ErrorKind::FileTooLarge).unwrap());
    for _ in 0..2 {
        rig.wait(1);
        assert_eq!(rig.pass().1[&0].jobs.len(), 1);
        rig.finish();
    }
    assert!(rig.cluster.job_statuses().iter().all(|job| job.state == JobState::Done));
}

#[test]
fn jobs_with_long_filters_share_a_pass_only_as_far_as_its_orders_to_all_members_stay_small() {
    let job = |number: usize| {
        let filter = format!("id IN ({number}{})", ",1".repeat(500_000));
        json!({"name": number.to_string(), "algorithm": "cc", "where": filter})
    };
    let mut rig = Rig::new(8, None);
    rig.submit_to("g", (0..8).map(job).collect(), 1);
    assert_eq!(rig.pass().1[&0].jobs.len(), 2);
}
