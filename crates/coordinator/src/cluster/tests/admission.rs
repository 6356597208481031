//! A job is held to one rule, whether it is submitted, rerun or found in the catalogue of an earlier release.

use api::ErrorKind::Forbidden;

use super::*;

fn reading(name: &str, job: u64) -> Value {
    json!({"name": name, "user": "ann", "algorithm": "cc", "uses": {"c": job}, "where": "c.core > 1"})
}

/// Job 1 is a result of Bob's, and job 2 is one that the operator has Ann make of it.
fn ann_reads_bobs_result() -> Rig {
    let mut rig = Rig::new(2, None);
    rig.grant("g", "ann", &[]);
    rig.submit(vec![json!({"name": "cores", "user": "bob", "algorithm": "kcore"})]);
    rig.finish();
    rig.submit(vec![reading("inner", 1)]);
    rig
}

impl Rig {
    fn store_record(&mut self, name: &str, record: &Value) {
        self.catalogue.insert(name.into(), record.to_string().into_bytes().into());
    }
}

#[test]
fn a_user_cannot_rerun_a_job_that_uses_anothers_result_and_the_operator_still_can() {
    let mut rig = ann_reads_bobs_result();
    rig.act(|cluster| cluster.cancel(JobId(2))).unwrap();
    assert_eq!(rig.act(|cluster| cluster.rerun_as(JobId(2), None, Some("ann"))).unwrap_err().kind, Forbidden);
    assert_eq!(rig.job(2).state, JobState::Cancelled);
    rig.act(|cluster| cluster.rerun(JobId(2))).unwrap();
    assert_eq!(rig.running(), [2]);
}

#[test]
fn such_a_rerun_that_an_earlier_release_took_fails() {
    let mut rig = ann_reads_bobs_result();
    let mut job: Value = serde_json::from_slice(&rig.catalogue["job/2"]).unwrap();
    job["needs_grant"] = true.into();
    rig.store_record("job/2", &job);
    rig.hand_over();
    assert_eq!(rig.job(2).state, JobState::Failed);
}

#[test]
fn a_job_from_before_grants_needs_one_unless_the_operator_is_known_to_have_submitted_it() {
    let mut rig = Rig::new(2, None);
    rig.submit(vec![lone(0, "ann")]);
    rig.submit(vec![lone(1, "ann"), lone(1, "bob")]);
    rig.submit(vec![lone(2, "ann")]);
    let receipt = |key: &str, caller: &str, batch: &str| json!({"key": key, "caller": caller, "subject": "submission", "number": 0, "uptime": 0, "outcome": {"Ok": batch}});
    rig.store_record("receipt/a", &receipt("a", "", "3"));
    rig.store_record("token/ann", &json!({"user": "ann", "hash": "00"}));
    rig.hand_over();
    rig.hand_over();
    assert!(rig.failed().is_empty());
    rig.revoke(None, "*", "ann").unwrap();
    assert_eq!(rig.failed(), [1]);

    // A release in between has upgraded her token, and has left her job as it was.
    rig.submit(vec![lone(3, "ann")]);
    rig.store_record("receipt/b", &receipt("b", "ann", "4"));
    rig.hand_over();
    assert_eq!(rig.failed(), [1, 5]);
}

#[test]
fn the_names_of_a_used_results_columns_are_not_kept_or_sent_for_each_job() {
    let mut rig = Rig::new(2, None);
    let values = BTreeMap::from_iter((0..32).map(|number| (format!("v{number:0198}"), "count(*)")));
    rig.submit(vec![json!({"name": "wide", "algorithm": "aggregate", "values": values})]);
    rig.finish();
    let uses = BTreeMap::from_iter((0..16).map(|number| (format!("u{number}"), 1)));
    let search = |source: u64| json!({"name": source.to_string(), "algorithm": "bfs", "sources": [source], "uses": uses});
    rig.submit((0..200).map(search).collect());
    let (_, orders) = rig.pass();
    assert!(json!(orders[&0].jobs).to_string().len() < 1 << 20);
    rig.checkpoint(1, orders.into_keys());
    assert!(rig.catalogue.values().map(|record| record.len()).sum::<usize>() < 2 << 20);

    rig.hand_over();
    rig.wait(2);
    assert!(rig.failed().is_empty());
    assert_eq!(rig.pass().1[&0].jobs[0].used[0].columns.len(), 32);
}
