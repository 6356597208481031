//! Exports whose nodes are still writing.

use std::sync::Arc;

use api::{ErrorKind, ExportRequest};
use phantom_protocol::ExportFile;

use super::*;
use crate::ids::ExportKey;
use crate::runs::Work;

const FILE: ExportFile = ExportFile { table: 0, shard: 0 };

fn one_file_unstaged() -> (Rig, ExportKey) {
    let mut rig = Rig::new(2, None);
    rig.submit(vec![lone(0, "a")]);
    rig.finish();
    let key = export_one_file(&mut rig);
    (rig, key)
}

pub(super) fn export_one_file(rig: &mut Rig) -> ExportKey {
    export_as(rig, ExportRequest::default())
}

fn export_as(rig: &mut Rig, request: ExportRequest) -> ExportKey {
    let key = ExportKey("key".into());
    let request = ExportRequest { jobs: vec![JobId(1)], to: "/out".into(), ..request };
    let subject = crate::queries::results::export_subject(rig.cluster.view(), &request).unwrap();
    let plan = Arc::new(crate::export_plan::plan(&request, subject, config().algorithms).unwrap());
    rig.act(|cluster| cluster.begin_export(&key, &request, plan)).unwrap();
    rig.act(|cluster| cluster.note_export_prepared(&key, vec![FILE]));
    key
}

/// A cluster with one result, of which a node has come back with a limit that leaves nothing for work.
fn with_a_tiny_node() -> Rig {
    let mut rig = Rig::new(2, None);
    rig.submit(vec![lone(0, "a")]);
    rig.finish();
    rig.kill(1);
    rig.memory = Some(24 << 20);
    rig.start(1);
    rig.wait(10);
    rig
}

#[test]
fn an_export_is_not_started_on_a_node_that_has_no_memory_to_promise() {
    let mut rig = with_a_tiny_node();
    let key = export_one_file(&mut rig);
    rig.wait(1);
    let writers = rig.cluster.runs.attempt_at(&Work::Export(key)).unwrap().group.nodes();
    assert_eq!(writers, [rig.cluster.members.roster().named("n0").unwrap()]);

    let mut rig = with_a_tiny_node();
    rig.kill(0);
    rig.start(0);
    rig.wait(10);
    let key = export_one_file(&mut rig);
    rig.wait(1);
    assert!(rig.cluster.runs.attempt_at(&Work::Export(key.clone())).is_none());
    let refusal = rig.cluster.exports.staging_outcome(&key).unwrap().unwrap_err();
    assert!(refusal.message.contains("the limit is 24 MiB; raise --memory"), "{refusal}");
}

#[test]
fn an_export_does_not_wait_for_memory_that_an_idle_node_lacks() {
    let mut rig = with_a_tiny_node();
    let key = export_one_file(&mut rig);
    rig.wait(1);
    assert_eq!(rig.cluster.exports.get(&key).unwrap().waiting, None);
    for _ in 0..60 {
        if let Some(attempt) = rig.cluster.runs.attempt_at(&Work::Export(key.clone())) {
            let fault = Fault::OutOfMemory("the limit is 24 MiB".into());
            rig.tell(1, Report::Run(attempt.run, Event::Failed(fault)));
        }
        rig.act(|cluster| cluster.follow_export(&key));
        rig.wait(1);
    }
    let refusal = rig.cluster.exports.staging_outcome(&key).unwrap().unwrap_err();
    assert!(refusal.message.contains("24 MiB"), "{refusal}");
}

#[test]
fn an_export_waits_five_minutes_for_a_destination_that_its_nodes_cannot_reach() {
    let (mut rig, key) = one_file_unstaged();
    for second in 0..320 {
        assert!(second > 290 || rig.cluster.exports.staging_outcome(&key).is_none(), "after {second} s");
        if let Some(attempt) = rig.cluster.runs.attempt_at(&Work::Export(key.clone())) {
            let fault = Fault::Network(None, "S3 answered SlowDown".into());
            rig.tell(0, Report::Run(attempt.run, Event::Failed(fault)));
        }
        rig.act(|cluster| cluster.follow_export(&key));
        rig.wait(1);
    }
    assert_eq!(rig.cluster.exports.staging_outcome(&key).unwrap().unwrap_err().kind, ErrorKind::Refused);
}

#[test]
fn reports_that_come_after_a_deposed_leader_has_ended_an_export_are_ignored() {
    for event in [Event::Staged(FILE), Event::Failed(Fault::Unreadable("gone".into()))] {
        let (mut rig, key) = one_file_unstaged();
        let work = Work::Export(key.clone());
        let run = rig.cluster.runs.attempt_at(&work).expect("the nodes are writing").run;

        rig.act(|cluster| cluster.end_export(&key, Err(ErrorKind::NotLeader.because("deposed"))));
        (0..2).for_each(|node| rig.tell(node, Report::Run(run, event.clone())));
        assert!(rig.cluster.runs.attempt_at(&work).is_none());
    }
}

#[test]
fn a_job_is_not_exported_in_the_place_of_another_that_had_its_id() {
    let mut rig = Rig::new(2, None);
    rig.submit(vec![lone(0, "a")]);
    rig.finish();
    let own = rig.cluster.job_statuses()[0].submitted_at;
    let refusal_for = |time| {
        let request = ExportRequest { jobs: vec![JobId(1)], submitted_at: Some(time), ..Default::default() };
        crate::queries::results::export_subject(rig.cluster.view(), &request).err().map(|error| error.kind)
    };
    assert_eq!(refusal_for(own), None);
    assert_eq!(refusal_for(own + 1), Some(ErrorKind::NotFound));
}

#[test]
fn an_export_ends_with_a_right_that_it_needs() {
    fn token(hash: &str) -> api::Token {
        api::Token { user: "ann".into(), hash: hash.into() }
    }
    let goes_on = |join, change: fn(&mut Rig)| {
        let mut rig = Rig::new(2, None);
        rig.act(|cluster| cluster.put_token(token("first")));
        rig.grant("g", "ann", &[]);
        rig.submit(vec![lone(0, "ann")]);
        rig.finish();
        let key = export_as(&mut rig, ExportRequest { user: Some("ann".into()), join, ..Default::default() });
        change(&mut rig);
        rig.wait(1);
        let is_written = rig.cluster.runs.attempt_at(&Work::Export(key.clone())).is_some();
        assert_eq!(is_written, rig.cluster.exports.staging_outcome(&key).is_none());
        is_written
    };
    assert!(!goes_on(true, |rig| rig.revoke(None, "g", "ann").unwrap()));
    assert!(goes_on(false, |rig| rig.revoke(None, "g", "ann").unwrap()));
    assert!(goes_on(true, |rig| rig.grant("g", "ann", &["risk"])));
    assert!(!goes_on(false, |rig| rig.act(|cluster| cluster.revoke_token("ann")).unwrap()));
    assert!(!goes_on(false, |rig| rig.act(|cluster| cluster.put_token(token("second")))));
}

#[test]
fn an_export_that_was_given_up_while_its_client_and_holders_were_away_begins_again() {
    let mut rig = Rig::new(2, None);
    rig.submit(vec![lone(0, "a")]);
    rig.finish();
    let key = export_one_file(&mut rig);
    (0..2).for_each(|node| rig.kill(node));
    rig.wait(70);
    let error = rig.cluster.exports.staging_outcome(&key).unwrap().unwrap_err();
    assert!(error.kind.is_passing(), "{error}");
    rig.act(|cluster| cluster.end_export(&key, Err(error)));
    (0..2).for_each(|node| rig.start(node));
    rig.wait(1);
    assert!(rig.cluster.follow_export(&key).is_none());
    export_one_file(&mut rig);
    assert!(rig.cluster.runs.attempt_at(&Work::Export(key)).is_some());
}
