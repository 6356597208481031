//! Names and keys never come to stand for other data.

use api::ErrorKind::{Conflict, NotFound};

use super::*;

/// Two of four nodes have been down for long enough that the snapshot counts as lost.
fn snapshot_lost() -> Rig {
    let mut rig = Rig::new(4, None);
    rig.kill(0);
    rig.kill(2);
    rig.wait(10);
    assert!(rig.cluster.graphs()[0].lost);
    rig
}

#[test]
fn a_user_cannot_replace_a_lost_snapshot_of_the_operators() {
    let mut rig = snapshot_lost();
    rig.grant("g", "eve", &[]);
    assert_eq!(rig.begin(&load_request("k", "g", 1000, Some("eve"))).unwrap_err().kind, Conflict);
    rig.begin(&load_request("k", "g", 1000, None)).unwrap();
    assert!(!rig.cluster.graphs()[0].lost);
}

#[test]
fn a_snapshot_that_comes_back_during_the_load_of_its_replacement_stays() {
    let mut rig = snapshot_lost();
    rig.act(|cluster| cluster.give_up_nodes(&[])).unwrap();
    let request = load_request("k", "g", 10, None);
    rig.loads_hang = true;
    rig.begin(&request).unwrap();
    rig.start(0);
    rig.start(2);
    rig.loads_hang = false;
    rig.kill(3);
    rig.wait(1);
    assert!(matches!(rig.cluster.load_status(&request), Ok(Some(api::Load::Done { .. }))));
    let graphs = Vec::from_iter(rig.cluster.graphs().into_iter().map(|graph| (graph.name, graph.lost)));
    assert_eq!(graphs, [("g-moved-1".into(), false), ("g".into(), false)]);
    assert!(rig.cluster.load_status(&load_request("first", "g", 1000, None)).unwrap().is_some());
}

#[test]
fn a_job_is_rerun_only_on_the_data_that_it_was_submitted_to() {
    let mut rig = Rig::new(2, None);
    rig.submit(vec![lone(0, "a")]);
    rig.act(|cluster| cluster.cancel(JobId(1))).unwrap();
    for (edges, outcome) in [(2000, Err(Conflict)), (1000, Ok(()))] {
        rig.act(|cluster| cluster.remove_graph("g", None)).unwrap();
        rig.begin(&load_request("again", "g", edges, None)).unwrap();
        assert_eq!(rig.act(|cluster| cluster.rerun(JobId(1))).map_err(|error| error.kind), outcome);
    }
}

#[test]
fn a_batch_runs_on_another_users_snapshot_only_if_it_names_that_user() {
    for is_still_loading in [false, true] {
        let mut rig = Rig::new(2, None);
        rig.loads_hang = is_still_loading;
        rig.grant("*", "ann", &[]);
        rig.begin(&load_request("k", "night", 1000, Some("eve"))).unwrap();
        let mut submit = |graph: &str, user: Option<&str>, loaded_by: Option<&str>| {
            let submission = Submission {
                graph: graph.into(),
                user: user.map(String::from),
                loaded_by: loaded_by.map(String::from),
                ..rig.submission(vec![lone(0, user.unwrap_or("eve"))])
            };
            rig.act(|cluster| cluster.submit(submission)).map(drop).map_err(|error| error.kind)
        };
        for user in [None, Some("ann")] {
            assert_eq!(submit("night", user, None), Err(Conflict));
            assert_eq!(submit("night", user, Some("bob")), Err(NotFound));
            assert_eq!(submit("night", user, Some("eve")), Ok(()));
            assert_eq!(submit("g", user, None), Ok(()));
            assert_eq!(submit("g", user, Some("eve")), Err(NotFound));
        }
        assert_eq!(submit("night", Some("eve"), None), Ok(()));
    }
}

#[test]
fn after_a_change_of_leader_no_user_takes_over_the_jobs_that_await_anothers_load() {
    for is_cancelled in [false, true] {
        let mut rig = Rig::new(2, None);
        rig.loads_hang = true;
        let operators = load_request("operator", "night", 1000, None);
        rig.begin(&operators).unwrap();
        rig.submit_to("night", vec![lone(0, "ann")], 0);
        rig.hand_over();

        // She asks for the same input before the operator's command has asked again.
        rig.begin(&load_request("k", "night", 1000, Some("eve"))).unwrap();
        if is_cancelled {
            rig.act(|cluster| cluster.cancel_load("night", Some("eve"))).unwrap();
        }
        rig.loads_hang = false;
        rig.begin(&operators).unwrap();
        rig.wait(10);
        assert_eq!(rig.job(1).error, None);
        assert_eq!(rig.running(), [1]);
    }
}

#[test]
fn a_job_is_not_rerun_on_a_snapshot_that_another_user_loaded() {
    let mut rig = Rig::new(2, None);
    rig.submit(vec![lone(0, "a")]);
    rig.act(|cluster| cluster.cancel(JobId(1))).unwrap();
    rig.act(|cluster| cluster.remove_graph("g", None)).unwrap();
    rig.begin(&load_request("k", "g", 1000, Some("eve"))).unwrap();
    assert_eq!(rig.act(|cluster| cluster.rerun(JobId(1))).unwrap_err().kind, NotFound);
}

#[test]
fn a_batchs_key_does_not_follow_the_name_to_another_snapshot() {
    let mut rig = Rig::new(2, None);
    let submission = rig.submission(vec![lone(0, "a")]);
    rig.act(|cluster| cluster.submit(submission.clone())).unwrap();
    rig.finish();
    rig.act(|cluster| cluster.remove_graph("g", None)).unwrap();
    rig.load("second");
    assert_eq!(rig.act(|cluster| cluster.submit(submission)).unwrap_err().kind, Conflict);
}

#[test]
fn a_loads_key_stands_for_one_request_whether_that_is_running_or_done() {
    let mut rig = Rig::new(2, None);
    rig.loads_hang = true;
    rig.begin(&load_request("running", "h", 1000, None)).unwrap();
    for (key, name) in [("first", "g"), ("running", "h")] {
        assert!(rig.cluster.load_status(&load_request(key, name, 1000, None)).unwrap().is_some());
        for other in [load_request(key, "other", 1000, None), load_request(key, name, 2000, None)] {
            assert_eq!(rig.cluster.load_status(&other).unwrap_err().kind, Conflict);
        }
    }
}

#[test]
fn the_key_of_a_removed_snapshot_loads_again() {
    let mut rig = Rig::new(2, None);
    rig.submit(vec![lone(0, "a")]);
    rig.finish();
    rig.act(|cluster| cluster.remove_graph("g", None)).unwrap();
    rig.load("first");
    assert_eq!(rig.cluster.graphs().len(), 1);
}

#[test]
fn a_file_that_was_rewritten_at_the_same_size_is_another_input() {
    let file = tempfile::Builder::new().suffix(".csv").tempfile().unwrap();
    let fingerprint = |text: &str, seconds| {
        std::fs::write(file.path(), text).unwrap();
        file.as_file().set_modified(std::time::UNIX_EPOCH + Duration::from_secs(seconds)).unwrap();
        let files = api::Files { edges: vec![file.path().display().to_string()], ..Default::default() };
        crate::source::plan(api::Source::Files(files)).unwrap().fingerprint
    };
    assert_eq!(fingerprint("src,dst\n1,2\n", 1), fingerprint("src,dst\n1,2\n", 1));
    assert_ne!(fingerprint("src,dst\n1,2\n", 1), fingerprint("src,dst\n3,4\n", 2));
}

#[test]
fn a_repeated_rerun_succeeds_and_changes_nothing_whatever_became_of_the_first() {
    let mut rig = Rig::new(2, None);
    rig.submit(vec![lone(0, "analyst")]);
    let id = JobId(1);
    rig.act(|cluster| cluster.cancel(id)).unwrap();
    let first_end = rig.job(1).ended_at;
    let rerun = |rig: &mut Rig, ended_at| {
        rig.wait(1);
        rig.act(|cluster| cluster.rerun_if(id, ended_at)).unwrap();
        rig.job(1).state
    };
    assert_eq!(rerun(&mut rig, first_end), JobState::Running);
    assert_eq!(rerun(&mut rig, first_end), JobState::Running);
    rig.act(|cluster| cluster.cancel(id)).unwrap();
    assert_eq!(rerun(&mut rig, first_end), JobState::Cancelled);

    let second_end = rig.job(1).ended_at;
    assert_eq!(rerun(&mut rig, second_end), JobState::Running);
    rig.finish();
    assert_eq!(rerun(&mut rig, second_end), JobState::Done);
    assert_eq!(rerun(&mut rig, None), JobState::Done);
}
