//! Commands whose requests arrive more than once.

use phantom_catalogue::Room;

use super::*;
use crate::tables::{Subject, Ticket};

pub(super) fn ticket(caller: &str, key: usize, subject: Subject) -> Ticket {
    Ticket::new(&api::Command { caller: caller.into(), key: key.to_string(), timing: None }, subject, &())
}

pub(super) fn remove(rig: &mut Rig, ticket: &Ticket, name: &str) -> api::Result<()> {
    rig.act(|cluster| cluster.once(Some(ticket), |cluster| cluster.remove_graph(name, None)))
}

/// So many commands that change nothing.
pub(super) fn flood(rig: &mut Rig, caller: &str, keys: Range<usize>, subject: Subject) {
    for key in keys {
        rig.act(|cluster| cluster.once(Some(&ticket(caller, key, subject)), |_| Ok(()))).unwrap();
    }
}

/// This leaves out the few traces of receipts that have gone, whose bound has a test of its own.
fn receipts(rig: &Rig) -> usize {
    rig.catalogue.keys().filter(|name| name.starts_with("receipt/") && !name.contains("gone-")).count()
}

#[test]
fn a_repeated_removal_spares_the_next_snapshot_whatever_else_is_asked_meanwhile() {
    let mut rig = Rig::new(3, None);
    let removal = ticket("", 0, Subject::Removal);
    remove(&mut rig, &removal, "g").unwrap();
    rig.load("second");
    flood(&mut rig, "eve", 0..300, Subject::Removal);
    flood(&mut rig, "", 0..300, Subject::Submission);
    assert_eq!(receipts(&rig), 1 + 300 + 256);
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
    flood(&mut rig, "eve", 0..100, Subject::Submission);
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

#[test]
fn a_repeated_removal_spares_the_next_snapshot_however_much_its_caller_has_removed_since() {
    for room in [Room::UNBOUNDED, Room { bytes: 0, is_exhausted: false }] {
        let mut rig = Rig::new(3, None);
        rig.cluster.note_room(room);
        let removal = ticket("", 0, Subject::Removal);
        remove(&mut rig, &removal, "g").unwrap();
        rig.load("second");
        let mut further = (1..5000).map(|key| ticket("", key, Subject::Removal));
        let refusal = further.find_map(|it| rig.act(|cluster| cluster.once(Some(&it), |_| Ok(()))).err());
        rig.hand_over();
        remove(&mut rig, &removal, "g").unwrap();
        assert_eq!(rig.cluster.graphs().len(), 1);

        // The bound holds, since the caller waits until the oldest try can no longer arrive.
        assert_eq!((refusal.unwrap().kind, receipts(&rig)), (api::ErrorKind::Busy, 4096));
        rig.now += Duration::from_secs(21 * 60);
        flood(&mut rig, "", 5000..5010, Subject::Removal);
        assert_eq!(receipts(&rig), 4086);
    }
}

#[test]
fn another_callers_removals_neither_hold_back_a_removal_nor_push_out_its_receipt() {
    let mut rig = Rig::new(3, None);
    let removal = ticket("", 0, Subject::Removal);
    remove(&mut rig, &removal, "g").unwrap();
    rig.load("second");
    flood(&mut rig, "eve", 0..4096, Subject::Removal);
    flood(&mut rig, "", 1..2, Subject::Removal);
    rig.now += Duration::from_secs(21 * 60);
    flood(&mut rig, "eve", 4096..4100, Subject::Removal);
    remove(&mut rig, &removal, "g").unwrap();
    assert_eq!(rig.cluster.graphs().len(), 1);
}

#[test]
fn few_receipts_of_removals_are_kept_once_they_are_no_longer_recent() {
    for (room, most) in [(Room::UNBOUNDED, 256), (Room { bytes: 0, is_exhausted: true }, 32)] {
        let mut rig = Rig::new(3, None);
        rig.cluster.note_room(room);
        flood(&mut rig, "eve", 0..most + 8, Subject::Removal);
        rig.now += Duration::from_secs(21 * 60);
        flood(&mut rig, "eve", 1000..1020, Subject::Removal);
        assert_eq!(receipts(&rig), most);
    }
}

#[test]
fn a_users_receipts_do_not_grow_with_their_jobs() {
    let mut rig = Rig::new(3, None);
    rig.cluster.note_room(Room { bytes: 1 << 19, is_exhausted: false });
    let jobs = Vec::from_iter((0..1100).map(|name| json!({"name": name.to_string(), "algorithm": "none"})));
    let submission = json!({"key": "k", "graph": "g", "jobs": jobs});
    rig.act(|cluster| cluster.submit(serde_json::from_value(submission).unwrap())).unwrap();
    (1..=1100).for_each(|id| flood(&mut rig, "eve", 0..1, Subject::Job(JobId(id))));
    assert_eq!(receipts(&rig), 1024);
}

#[test]
fn neither_a_refusal_nor_an_export_spends_the_reserve_of_a_full_store() {
    let mut rig = Rig::new(3, None);
    flood(&mut rig, "", 0..100, Subject::Submission);
    rig.cluster.note_room(Room { bytes: 0, is_exhausted: true });
    let before = rig.catalogue.clone();
    let export = ticket("", 0, Subject::Export);
    rig.act(|cluster| cluster.settle(&export, Ok(())));
    let refusal = Err(api::ErrorKind::OverQuota.because("full"));
    rig.act(|cluster| cluster.settle(&ticket("", 100, Subject::Submission), refusal));
    assert!(rig.catalogue == before);
    assert!(rig.cluster.view().outcome_of(Some(&export)).is_some());
}

#[test]
fn neither_a_refusal_nor_an_export_forks_a_catalogue_whose_last_writes_may_be_on_absent_machines() {
    let mut rig = Rig::new(4, None);
    rig.change_leader();
    rig.cluster.note_store(true);
    rig.leases.clear();
    rig.rejoin(0..2);
    rig.wait(100);
    assert!(rig.cluster.check(Access::Write).is_err());
    let stamp = rig.cluster.tables.root.latest_stamp();
    let removal = ticket("", 0, Subject::Removal);
    remove(&mut rig, &removal, "forgotten").unwrap_err();
    rig.act(|cluster| cluster.settle(&ticket("", 0, Subject::Export), Ok(())));
    assert_eq!(rig.cluster.tables.root.latest_stamp(), stamp);
    assert!(rig.cluster.view().outcome_of(Some(&removal)).is_some());
}
