//! Tries that find no receipt, though their command may have had one.

use phantom_api::{ErrorKind, Moment, Timing};
use phantom_catalogue::Room;

use super::commands::{flood, remove};
use super::*;
use crate::admission::check_granted_batch;
use crate::queries::{jobs, snapshots};
use crate::tables::{Subject, Ticket};

/// What the leader tells a client.
fn now(rig: &mut Rig) -> Moment {
    rig.now += Duration::from_millis(1);
    rig.act(|cluster| Moment { uptime: cluster.cx.uptime(), ..cluster.cx.first_moment() })
}

/// A try of the operator's command `key`, which is sent now.
fn retry(rig: &mut Rig, key: &str, subject: Subject, since: Moment) -> Ticket {
    let sent_at = now(rig);
    let timing = Some(Timing { sent_at, in_doubt_since: since.covering(sent_at) });
    Ticket::new(&api::Command { caller: String::new(), key: key.into(), timing }, subject, &())
}

fn first_try(rig: &mut Rig, key: &str, subject: Subject) -> (Ticket, Moment) {
    let since = now(rig);
    (retry(rig, key, subject, since), since)
}

fn submit(rig: &mut Rig, ticket: &Ticket) -> api::Result<api::BatchId> {
    let submission = json!({"key": "k", "graph": "g", "jobs": [lone(0, "ann")]});
    let submission = serde_json::from_value(submission).unwrap();
    let snapshot = jobs::snapshot_for(rig.cluster.view(), &submission);
    let checked = check_granted_batch(submission, snapshot, &Default::default(), config().algorithms)?;
    rig.act(|cluster| cluster.accept_once(Some(ticket), checked))
}

fn remove_first_job(rig: &mut Rig) {
    rig.act(|cluster| cluster.cancel(JobId(1)).and_then(|()| cluster.remove_job(JobId(1)))).unwrap();
}

/// Whether a try takes effect, or how it is refused.
fn send(rig: &mut Rig, ticket: &Ticket) -> Result<bool, ErrorKind> {
    let mut is_taken = false;
    let change = |_: &mut Cluster| {
        is_taken = true;
        Ok(())
    };
    rig.act(|cluster| cluster.once(Some(ticket), change)).map_err(|error| error.kind)?;
    Ok(is_taken)
}

#[test]
fn a_late_submission_is_known_however_many_its_caller_has_made_since() {
    let mut rig = Rig::new(3, None);
    let (late, _) = first_try(&mut rig, "it", Subject::Submission);
    let batch = submit(&mut rig, &late).unwrap();
    flood(&mut rig, "", 0..300, Subject::Submission);
    assert_eq!(submit(&mut rig, &late), Ok(batch));
    remove_first_job(&mut rig);
    // The second flood outlasts the leader's memory of keys too.
    for keys in [300..600, 600..18_000] {
        flood(&mut rig, "", keys, Subject::Submission);
        assert_eq!(submit(&mut rig, &late).unwrap_err().kind, ErrorKind::Conflict);
    }
    rig.hand_over();
    assert_eq!(submit(&mut rig, &late).unwrap_err().kind, ErrorKind::Unavailable);
    assert!(rig.cluster.job_statuses().is_empty());
}

#[test]
fn a_removal_whose_refusal_only_the_last_leader_knew_spares_the_next_snapshot() {
    let mut rig = Rig::new(3, None);
    rig.act(|cluster| cluster.remove_graph("g", None)).unwrap();
    rig.cluster.note_room(Room { bytes: 1 << 19, is_exhausted: false });
    let (late, _) = first_try(&mut rig, "it", Subject::Removal);
    assert_eq!(remove(&mut rig, &late, "g").unwrap_err().kind, ErrorKind::NotFound);
    rig.load("second");
    rig.hand_over();
    let answer = remove(&mut rig, &late, "g");
    assert_eq!(rig.cluster.graphs().len(), 1, "the new snapshot is gone");
    assert_eq!(answer.unwrap_err().kind, ErrorKind::Unavailable);
}

#[test]
fn a_late_try_is_not_taken_when_its_term_is_lived_again_on_an_old_catalogue() {
    let mut rig = Rig::new(3, None);
    let old = rig.catalogue.clone();
    rig.hand_over();
    let (late, _) = first_try(&mut rig, "it", Subject::Administration);
    assert_eq!(send(&mut rig, &late), Ok(true));
    rig.catalogue = old;
    rig.term -= 1;
    rig.change_leader();
    assert_eq!(send(&mut rig, &late), Err(ErrorKind::Unavailable));
}

#[test]
fn a_client_that_still_waits_is_told_that_its_outcome_has_been_forgotten() {
    let floods = [(Subject::Submission, 300), (Subject::Job(JobId(1)), 8), (Subject::Administration, 4100)];
    for ((subject, count), leaders) in floods.into_iter().flat_map(|it| [(it, 0), (it, 2)]) {
        let mut rig = Rig::new(3, None);
        rig.submit(vec![lone(0, "ann")]);
        let (first, since) = first_try(&mut rig, "it", subject);
        assert_eq!(send(&mut rig, &first), Ok(true));
        flood(&mut rig, "", 0..count, subject);
        (0..leaders).for_each(|_| rig.hand_over());
        let again = retry(&mut rig, "it", subject, since);
        assert_eq!(send(&mut rig, &again), Err(ErrorKind::Conflict), "{subject:?}, {leaders}");
    }
}

#[test]
fn a_client_that_has_slept_until_its_receipt_left_no_trace_is_told_so_by_the_next_leader() {
    let mut rig = Rig::new(3, None);
    let (first, since) = first_try(&mut rig, "it", Subject::Removal);
    assert_eq!(send(&mut rig, &first), Ok(true));
    rig.now += Duration::from_secs(21 * 60);
    flood(&mut rig, "", 0..256, Subject::Removal);
    rig.hand_over();
    let again = retry(&mut rig, "it", Subject::Removal, since);
    assert_eq!(send(&mut rig, &again), Err(ErrorKind::Conflict));
}

#[test]
fn a_try_on_a_blank_catalogue_neither_fails_a_command_nor_lets_it_take_effect_twice() {
    for (was_taken, flooded, expected) in
        [(false, 0, Ok(true)), (true, 0, Ok(false)), (true, 300, Err(ErrorKind::Conflict))]
    {
        let mut rig = Rig::new(3, None);
        rig.now += Duration::from_secs(90 * 24 * 3600);
        rig.act(Cluster::stamp);
        let mut doubt = api::Doubt::default();
        let (first, since) = first_try(&mut rig, "it", Subject::Submission);
        doubt.note(since, rig.now, Some(ErrorKind::Unavailable));
        assert!(!was_taken || send(&mut rig, &first) == Ok(true));
        flood(&mut rig, "", 0..flooded, Subject::Submission);
        doubt.note(Moment { term: 0, uptime: 5 }, rig.now, Some(ErrorKind::Unavailable));
        rig.hand_over();
        let since = doubt.since(now(&mut rig), rig.now).unwrap();
        let again = retry(&mut rig, "it", Subject::Submission, since);
        assert_eq!(send(&mut rig, &again), expected);
    }
}

#[test]
fn other_commands_cast_no_doubt_on_one_whose_try_was_lost() {
    let mut rig = Rig::new(3, None);
    let since = now(&mut rig);
    flood(&mut rig, "", 0..2000, Subject::Submission);
    let again = retry(&mut rig, "in its term", Subject::Submission, since);
    assert_eq!(send(&mut rig, &again), Ok(true));

    let since = now(&mut rig);
    flood(&mut rig, "", 2000..2250, Subject::Submission);
    flood(&mut rig, "", 0..4200, Subject::Export);
    flood(&mut rig, "eve", 0..17_000, Subject::Submission);
    rig.hand_over();
    flood(&mut rig, "", 3000..5000, Subject::Submission);
    let again = retry(&mut rig, "in the next", Subject::Submission, since);
    assert_eq!(send(&mut rig, &again), Ok(true));
}

#[test]
fn a_load_that_has_waited_for_hours_is_begun_again_by_its_client_but_not_by_a_late_try() {
    let mut rig = Rig::new(3, None);
    rig.loads_hang = true;
    let request = |ticket| Request { ticket: Some(ticket), ..load_request("k", "h", 1000, None) };
    let (late, _) = first_try(&mut rig, "it", Subject::Load);
    rig.begin(&request(late.clone())).unwrap();
    rig.now += Duration::from_secs(30 * 3600);
    flood(&mut rig, "", 0..4200, Subject::Load);
    let last_answered = now(&mut rig);
    rig.hand_over();
    assert_eq!(rig.begin(&request(late)).unwrap_err().kind, ErrorKind::Unavailable);
    let again = retry(&mut rig, "it", Subject::Load, last_answered);
    rig.begin(&request(again)).unwrap();
    assert!(rig.cluster.loads.named("h").is_some());
}

#[test]
fn a_load_whose_receipt_has_gone_does_not_bring_back_its_snapshot() {
    let mut rig = Rig::new(3, None);
    let (late, _) = first_try(&mut rig, "it", Subject::Load);
    let request = Request { ticket: Some(late.clone()), ..load_request("k", "h", 1000, None) };
    let ended = |rig: &Rig| snapshots::ended_load(rig.cluster.view(), &request.load, &late);
    assert!(ended(&rig).is_none());
    rig.begin(&request).unwrap();
    flood(&mut rig, "", 0..4100, Subject::Load);
    assert_eq!(ended(&rig).unwrap().unwrap().name, "h");
    rig.act(|cluster| cluster.remove_graph("h", None)).unwrap();
    assert_eq!(rig.begin(&request).unwrap_err().kind, ErrorKind::Conflict);
    assert_eq!(ended(&rig).unwrap().unwrap_err().kind, ErrorKind::Conflict);
}

#[test]
fn a_caller_leaves_one_trace_for_each_kind_of_subject_and_for_a_day() {
    let mut rig = Rig::new(3, None);
    let traces = |rig: &Rig| rig.catalogue.keys().filter(|name| name.starts_with("receipt/gone-")).count();
    rig.submit((0..3).map(|number| lone(number, "ann")).collect());
    (1..=3).for_each(|id| flood(&mut rig, "eve", 0..20, Subject::Job(JobId(id))));
    flood(&mut rig, "eve", 0..300, Subject::Submission);
    rig.hand_over();
    flood(&mut rig, "eve", 300..600, Subject::Submission);
    assert_eq!(traces(&rig), 2);
    rig.now += Duration::from_secs(25 * 3600);
    flood(&mut rig, "bob", 0..200, Subject::Removal);
    assert_eq!(traces(&rig), 0);
}

#[test]
fn a_try_that_quotes_no_clock_brings_no_removed_batch_back_however_many_were_submitted_since() {
    let mut rig = Rig::new(2, None);
    let ticket = super::commands::ticket("", 0, Subject::Submission);
    submit(&mut rig, &ticket).unwrap();
    flood(&mut rig, "", 1..300, Subject::Submission);
    remove_first_job(&mut rig);
    flood(&mut rig, "", 300..600, Subject::Submission);
    rig.hand_over();
    assert!(submit(&mut rig, &ticket).unwrap_err().message.contains(api::BATCH_REMOVED));
}
