//! A load can be repeated, and a batch that awaits one is never answered from an old snapshot.

use api::ErrorKind::Conflict;

use super::*;
use crate::queries::snapshots;

impl Rig {
    /// Asks for a load as the service does. Returns the snapshot, if it is there already.
    pub(super) fn ask_for_load(&mut self, request: &Request) -> api::Result<Option<api::Graph>> {
        let planned = crate::source::plan(request.load.source.clone()).unwrap();
        let mirroring = request.load.mirroring.as_ref().map(|it| it.parse().unwrap()).unwrap_or_default();
        let graph = self.act(|cluster| cluster.take_load(request, planned, mirroring))?;
        self.wait(1);
        Ok(graph)
    }

    pub(super) fn submit_within(&mut self, seconds: u64, user: Option<&str>) -> api::Result<api::BatchId> {
        let submission = Submission {
            loaded_within: Some(seconds * 1000),
            user: user.map(String::from),
            ..self.submission(vec![lone(0, "ann")])
        };
        self.act(|cluster| cluster.submit(submission))
    }

    fn is_too_old_for(&mut self, seconds: u64) -> bool {
        self.submit_within(seconds, None).is_err_and(|error| error.message.contains(api::NOT_LOADED_LATELY))
    }
}

fn of_g(key: &str) -> Request {
    load_request(key, "g", 1000, None)
}

#[test]
fn the_same_load_succeeds_without_work_under_any_leader_and_another_is_refused() {
    let mut rig = Rig::new(2, None);
    let first = rig.cluster.graphs().remove(0);
    for key in ["second", "third"] {
        rig.loads_hang = true;
        assert_eq!(rig.ask_for_load(&of_g(key)).unwrap().unwrap().loaded_at, first.loaded_at);
        assert!(rig.loads.is_empty());
        let mirrored = Request::new(LoadRequest { mirroring: Some("full".into()), ..of_g("other").load });
        for other in [load_request("other", "g", 2000, None), mirrored] {
            assert_eq!(rig.ask_for_load(&other).unwrap_err().kind, Conflict);
        }
        rig.hand_over();
    }
}

#[test]
fn a_repeat_is_done_only_once_the_snapshot_is_on_two_machines_again() {
    let mut rig = Rig::new(2, None);
    let ticket = super::commands::ticket("", 0, crate::tables::Subject::Load);
    let request = Request { ticket: Some(ticket.clone()), ..of_g("second") };
    let graph = rig.ask_for_load(&request).unwrap().unwrap();
    // A command's first try, and the two places where a later one is answered.
    let are_done = |rig: &Rig| {
        let view = rig.cluster.view();
        let is_done = |load| matches!(load, api::Load::Done { .. });
        [
            is_done(snapshots::repeat_status(view, graph.clone())),
            is_done(snapshots::load_status(view, &request).unwrap().unwrap()),
            snapshots::ended_load(view, &request.load, &ticket).transpose().unwrap().is_some(),
        ]
    };
    assert_eq!(are_done(&rig), [true; 3]);
    rig.kill(1);
    rig.wait(10);
    assert_eq!(are_done(&rig), [false; 3]);
    rig.start(1);
    rig.wait(1);
    assert_eq!(are_done(&rig), [true; 3]);
}

#[test]
fn a_lost_snapshot_is_loaded_afresh() {
    let mut rig = Rig::new(4, None);
    rig.kill(0);
    rig.kill(2);
    assert!(rig.ask_for_load(&of_g("early")).unwrap_err().kind.is_passing());
    rig.wait(10);
    assert!(rig.ask_for_load(&of_g("second")).unwrap().is_none());
    assert!(!rig.cluster.graphs()[0].lost);
}

#[test]
fn a_repeat_that_waits_for_a_second_copy_loads_afresh_once_the_first_is_lost_too() {
    let mut rig = Rig::new(4, None);
    let ticket = super::commands::ticket("", 0, crate::tables::Subject::Load);
    let request = Request { ticket: Some(ticket), ..of_g("second") };
    rig.held_repairs = Some(Vec::new());
    rig.kill(0);
    let graph = rig.ask_for_load(&request).unwrap().unwrap();
    rig.kill(2);
    for _ in 0..10 {
        let status = snapshots::repeat_status(rig.cluster.view(), graph.clone());
        assert!(matches!(status, api::Load::Loading { .. }));
        rig.wait(1);
    }
    assert!(rig.ask_for_load(&request).unwrap().is_none());
    assert!(matches!(rig.cluster.load_status(&request), Ok(Some(api::Load::Done { graph })) if !graph.lost));
}

#[test]
fn a_repeat_whose_answer_was_lost_does_not_succeed_on_a_snapshot_that_has_been_lost_since() {
    let mut rig = Rig::new(4, None);
    let ticket = super::commands::ticket("", 0, crate::tables::Subject::Load);
    let request = Request { ticket: Some(ticket), ..of_g("second") };
    rig.ask_for_load(&request).unwrap().unwrap();
    rig.kill(0);
    rig.kill(2);
    rig.wait(10);
    assert!(matches!(rig.cluster.load_status(&request), Ok(Some(api::Load::Loading { .. }))));
    rig.start_with_empty_disk(0);
    rig.start_with_empty_disk(2);
    rig.wait(70);
    assert_eq!(rig.cluster.load_status(&request).unwrap_err().kind, api::ErrorKind::Lost);
}

#[test]
fn a_repeat_starts_the_batch_that_awaited_a_reload_under_the_last_leader() {
    let mut rig = Rig::new(4, None);
    rig.kill(0);
    rig.kill(2);
    rig.wait(10);
    rig.loads_hang = true;
    assert!(rig.ask_for_load(&of_g("reload")).unwrap().is_none());
    rig.submit_within(60, None).unwrap();
    rig.hand_over();
    rig.wait(1);
    assert!(rig.ask_for_load(&of_g("from the top")).unwrap().is_some());
    assert!(rig.cluster.load_statuses().is_empty());
    rig.finish();
    assert_eq!(rig.job(1).state, JobState::Done);
}

#[test]
fn a_repeat_follows_a_load_that_still_runs_and_is_cancelled_with_it() {
    let mut rig = Rig::new(2, None);
    rig.loads_hang = true;
    let requests = ["one", "two"].map(|key| load_request(key, "h", 1000, None));
    for request in &requests {
        assert!(rig.ask_for_load(request).unwrap().is_none());
        assert!(matches!(rig.cluster.load_status(request), Ok(Some(api::Load::Loading { .. }))));
    }
    assert_eq!(rig.cluster.load_statuses().len(), 1);
    assert_eq!(rig.ask_for_load(&load_request("three", "h", 2000, None)).unwrap_err().kind, Conflict);
    rig.grant("h", "eve", &[]);
    assert_eq!(rig.ask_for_load(&load_request("four", "h", 1000, Some("eve"))).unwrap_err().kind, Conflict);

    rig.act(|cluster| cluster.cancel_load("h", None)).unwrap();
    for request in &requests {
        assert!(rig.ask_for_load(request).unwrap_err().message.contains("cancelled"));
    }
}

#[test]
fn after_a_change_of_leader_the_repeat_may_be_the_one_that_loads() {
    let mut rig = Rig::new(2, None);
    rig.loads_hang = true;
    let [first, repeat] = ["one", "two"].map(|key| load_request(key, "h", 1000, None));
    rig.ask_for_load(&first).unwrap();
    rig.ask_for_load(&repeat).unwrap();
    rig.submit_to("h", vec![lone(0, "ann")], 0);
    rig.loads_hang = false;
    rig.hand_over();
    rig.ask_for_load(&repeat).unwrap();
    assert_eq!(rig.running(), [1]);
    assert_eq!(rig.ask_for_load(&first).unwrap().unwrap().name, "h");
}

#[test]
fn a_batch_that_awaits_a_load_takes_only_one_that_has_just_succeeded() {
    let mut rig = Rig::new(2, None);
    rig.submit_within(5, None).unwrap();
    rig.wait(10);
    assert!(rig.is_too_old_for(5));
    rig.ask_for_load(&load_request("changed", "g", 2000, None)).unwrap_err();
    assert!(rig.is_too_old_for(5));

    rig.ask_for_load(&of_g("second")).unwrap();
    rig.hand_over();
    rig.submit_within(5, None).unwrap();
}

#[test]
fn a_snapshot_ages_while_the_cluster_is_down_and_under_a_clock_that_is_behind() {
    let mut rig = Rig::new(2, None);
    rig.now += Duration::from_secs(24 * 3600);
    rig.hand_over();
    assert!(rig.is_too_old_for(3600));

    rig.ask_for_load(&of_g("second")).unwrap();
    rig.now = Duration::ZERO;
    rig.hand_over();
    rig.wait(10);
    assert!(rig.is_too_old_for(5));
}

#[test]
fn a_key_joins_a_batch_that_runs_but_does_not_bring_back_last_nights() {
    let mut rig = Rig::new(2, None);
    let submission = Submission { loaded_within: Some(5000), ..rig.submission(vec![lone(0, "ann")]) };
    let submit = |rig: &mut Rig| rig.act(|cluster| cluster.submit(submission.clone()));
    let batch = submit(&mut rig).unwrap();
    rig.wait(10);
    assert_eq!(submit(&mut rig), Ok(batch));
    rig.finish();
    rig.wait(10);
    assert_eq!(submit(&mut rig).unwrap_err().kind, Conflict);
    rig.ask_for_load(&of_g("second")).unwrap();
    assert_eq!(submit(&mut rig), Ok(batch));
}
