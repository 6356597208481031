//! Commands whose requests arrive more than once.

use phantom_catalogue::Room;

use super::*;
use crate::tables::{Subject, Ticket};

fn ticket(caller: &str, key: usize, subject: Subject) -> Ticket {
    Ticket::new(&api::Command { caller: caller.into(), key: key.to_string() }, subject, &())
}

fn remove(rig: &mut Rig, ticket: &Ticket, name: &str) -> api::Result<()> {
    rig.act(|cluster| cluster.once(Some(ticket), |cluster| cluster.remove_graph(name, None)))
}

/// So many commands that change nothing.
fn flood(rig: &mut Rig, caller: &str, keys: Range<usize>, subject: Subject) {
    for key in keys {
        rig.act(|cluster| cluster.once(Some(&ticket(caller, key, subject)), |_| Ok(()))).unwrap();
    }
}

fn receipts(rig: &Rig) -> usize {
    rig.catalogue.keys().filter(|name| name.starts_with("receipt/")).count()
}

#[test]
fn a_repeated_removal_spares_the_next_snapshot_whatever_else_is_asked_meanwhile() {
    let mut rig = Rig::new(3, None);
    let removal = ticket("", 0, Subject::Removal);
    remove(&mut rig, &removal, "g").unwrap();
    rig.load("second");
    flood(&mut rig, "eve", 0..300, Subject::Removal);
    flood(&mut rig, "", 0..300, Subject::Submission);
    assert_eq!(receipts(&rig), 1 + 2 * 256);
    rig.hand_over();
    remove(&mut rig, &removal, "g").unwrap();
    assert_eq!(rig.cluster.graphs().len(), 1);
}

#[test]
fn a_load_that_was_cancelled_is_not_begun_again_by_the_next_leader() {
    let mut rig = Rig::new(3, None);
    rig.loads_hang = true;
    let request =
        Request { ticket: Some(ticket("", 0, Subject::Load)), ..load_request("k", "h", 1000, None) };
    rig.begin(&request).unwrap();
    rig.act(|cluster| cluster.cancel_load("h", None)).unwrap();
    rig.hand_over();
    assert!(rig.begin(&request).unwrap_err().message.contains("cancelled"));
}

#[test]
fn a_failure_after_which_the_client_tries_again_is_not_remembered() {
    let mut rig = Rig::new(3, None);
    let removal = ticket("", 0, Subject::Removal);
    rig.act(|cluster| cluster.once(Some(&removal), |_| Err(api::ErrorKind::Busy.because("wait"))))
        .unwrap_err();
    remove(&mut rig, &removal, "g").unwrap();
    assert!(rig.cluster.graphs().is_empty());
}

#[test]
fn a_full_store_takes_removals_but_no_refusals_and_few_receipts() {
    let mut rig = Rig::new(3, None);
    rig.cluster.note_room(Room { bytes: 0, is_exhausted: true });
    let before = rig.catalogue.clone();
    for key in 1..100 {
        remove(&mut rig, &ticket("", key, Subject::Removal), "unknown").unwrap_err();
    }
    assert_eq!(rig.catalogue, before);
    remove(&mut rig, &ticket("", 0, Subject::Removal), "g").unwrap();
    flood(&mut rig, "eve", 0..100, Subject::Removal);
    assert_eq!(receipts(&rig), 1 + 32);
}

#[test]
fn receipts_go_with_their_job_or_after_a_day() {
    let mut rig = Rig::new(3, None);
    let submission = json!({"key": "k", "graph": "g", "jobs": [lone(0, "ann")]});
    rig.act(|cluster| cluster.submit(serde_json::from_value(submission).unwrap())).unwrap();
    let job = Subject::Job(JobId(1));
    rig.act(|cluster| cluster.once(Some(&ticket("ann", 0, job)), |cluster| cluster.cancel(JobId(1))))
        .unwrap();
    assert_eq!(receipts(&rig), 1);
    rig.act(|cluster| cluster.once(Some(&ticket("ann", 1, job)), |cluster| cluster.remove_job(JobId(1))))
        .unwrap();
    assert_eq!(receipts(&rig), 0);

    flood(&mut rig, "ann", 0..4, Subject::Removal);
    rig.now += Duration::from_secs(25 * 3600);
    flood(&mut rig, "bob", 0..2, Subject::Removal);
    assert_eq!(receipts(&rig), 2);
}
