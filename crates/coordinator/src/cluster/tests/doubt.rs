//! What a leader leaves alone until the nodes have had their say on the age of its catalogue.

use std::sync::Arc;

use api::{ErrorKind, ExportRequest};

use phantom_catalogue::{Catalogue, Memory};
use phantom_runtime::Workers;

use super::*;
use crate::ids::ExportKey;
use crate::leader::Leadership;

/// Four machines, all down, and a leader on a catalogue that has forgotten the end of a job. Node 0 has stored its share of that
/// job's output, but was down before the commit. A user's snapshot is called `theirs`.
fn on_old_catalogue() -> Rig {
    let mut rig = Rig::new(4, None);
    rig.begin(&load_request("theirs", "theirs", 1000, Some("a"))).unwrap();
    rig.submit(vec![lone(0, "a")]);
    rig.finish();
    rig.submit(vec![lone(1, "a")]);
    let old = rig.catalogue.clone();
    let old_stamp = rig.stamps[0];
    rig.finish();
    rig.stamps[0] = old_stamp;
    rig.sessions.fill(SessionId(0));
    rig.lead_on(old, 2, config());
    rig
}

impl Rig {
    pub(super) fn start_with_empty_disk(&mut self, node: usize) {
        self.disks[node].clear();
        self.stamps[node] = None;
        self.start(node);
    }

    fn begin_export_of(&mut self, job: u64) -> Result<bool, &'static str> {
        let request = ExportRequest { jobs: vec![JobId(job)], to: "/out".into(), ..Default::default() };
        let subject = crate::queries::results::export_subject(self.cluster.view(), &request).unwrap();
        let plan = Arc::new(crate::export_plan::plan(&request, subject, config().algorithms).unwrap());
        self.act(|cluster| cluster.begin_export(&ExportKey("key".into()), &request, plan))
    }

    fn latest_stamp(&self) -> Option<RunId> {
        self.cluster.tables.root.latest_stamp()
    }
}

#[test]
fn a_load_on_empty_disks_waits_for_the_other_nodes_or_the_operator() {
    let mut rig = on_old_catalogue();
    let stamp = rig.latest_stamp();
    (0..2).for_each(|node| rig.start_with_empty_disk(node));
    rig.begin(&load_request("second", "h", 1000, None)).unwrap();
    rig.wait(50);
    assert_eq!((rig.latest_stamp(), &rig.stamps[..2]), (stamp, &[None, None][..]));
    let loads = crate::queries::snapshots::loads(rig.cluster.view(), rig.cluster.scheduler());
    assert!(loads[0].waiting.as_ref().unwrap().contains("has not gone back"));
    rig.wait(200);
    assert!(rig.cluster.tables.snapshots.named("h").is_err());
    rig.act(Cluster::accept_loss).unwrap();
    assert!(rig.cluster.tables.snapshots.named("h").is_ok());
}

#[test]
fn a_load_takes_no_name_from_a_user_while_no_node_is_up() {
    let mut rig = on_old_catalogue();
    let outcome = rig.begin(&load_request("second", "theirs", 1000, None));
    assert_eq!(outcome.map_err(|error| error.kind), Err(ErrorKind::Unavailable));
    assert!(rig.cluster.tables.snapshots.namesakes("theirs").any(|it| it.may_be_taken_for_operators()));
}

#[test]
fn a_leaders_own_writes_give_empty_disks_no_stamp() {
    let mut rig = on_old_catalogue();
    rig.cluster.note_store(true);
    (0..2).for_each(|node| rig.start_with_empty_disk(node));
    rig.act(|cluster| cluster.cx.write(Change::Delete("record".into())));
    rig.wait(50);
    assert_eq!(rig.stamps[..2], [None, None]);
}

#[test]
fn one_machine_that_missed_the_same_writes_lets_no_id_be_given_out_again() {
    for is_shared in [true, false] {
        let mut rig = on_old_catalogue();
        rig.cluster.note_store(is_shared);
        rig.rejoin(0..1);
        rig.wait(100);
        assert!(rig.cluster.check(Access::Write).is_err(), "with a shared store: {is_shared}");
    }
}

#[test]
fn one_machine_that_missed_a_commit_keeps_its_copies_of_the_output() {
    let mut rig = on_old_catalogue();
    let disks = rig.disks.clone();
    rig.rejoin(0..1);
    rig.wait(100);
    assert_eq!(rig.disks, disks);
}

/// An export begins by withdrawing the tables of jobs that have failed, which may have been run again since.
#[test]
fn no_export_withdraws_a_table_while_no_node_is_up() {
    let mut rig = on_old_catalogue();
    rig.wait(100);
    rig.act(|cluster| cluster.cancel(JobId(2))).unwrap();
    assert!(rig.begin_export_of(2).is_err());
}

#[test]
fn the_last_machine_of_many_exports_its_results_and_takes_writes_under_a_new_leader() {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![lone(0, "a")]);
    rig.finish();
    rig.disks[0] = rig.disks.iter().flat_map(Disk::clone).collect();
    for node in 1..4 {
        rig.kill(node);
        rig.wait(30);
    }
    rig.change_leader();
    rig.rejoin(0..1);
    rig.wait(100);
    assert_eq!(rig.begin_export_of(1), Ok(true));
    assert!(rig.cluster.check(Access::Write).is_ok());
}

#[test]
fn if_the_others_went_together_it_does_so_only_on_the_operators_word() {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![lone(0, "a")]);
    rig.finish();
    rig.disks[0] = rig.disks.iter().flat_map(Disk::clone).collect();
    (1..4).for_each(|node| rig.kill(node));
    rig.wait(10);
    rig.change_leader();
    rig.rejoin(0..1);
    rig.wait(100);
    assert!(rig.cluster.status().waiting.is_some() && rig.cluster.check(Access::Write).is_err());
    rig.act(Cluster::accept_loss).unwrap();
    rig.wait(10);
    assert_eq!(rig.begin_export_of(1), Ok(true));
    assert!(rig.cluster.check(Access::Write).is_ok());
}

#[test]
fn one_machine_that_missed_the_same_writes_and_a_new_one_do_not_end_the_wait() {
    let mut rig = on_old_catalogue();
    rig.rejoin(0..1);
    rig.start_with_empty_disk(1);
    rig.wait(100);
    assert!(rig.cluster.check(Access::Read).unwrap_err().message.contains("start more of n2, n3;"));
}

/// A leader on a blank catalogue, in the place of one that these machines knew.
fn on_blank_catalogue(machines: usize) -> Rig {
    let mut rig = Rig::new(machines, None);
    rig.sessions.fill(SessionId(0));
    rig.lead_on(Contents::new(), 1, Config { seed: 2, ..config() });
    rig
}

impl Rig {
    fn start_as_stranger(&mut self, node: usize) {
        self.greet(
            node,
            NodeHello { cluster: Some(phantom_protocol::ClusterId(77)), leased_at: None, ..self.hello(node) },
        );
    }
}

#[test]
fn a_blank_catalogue_answers_nobody_while_most_nodes_belong_to_another() {
    let mut rig = on_blank_catalogue(5);
    assert!(rig.cluster.check(Access::Status).is_ok(), "a new cluster answers before it has nodes");
    rig.start_as_stranger(0);
    assert!(rig.cluster.check(Access::Read).unwrap_err().message.contains("restore a backup"));
    assert!(rig.cluster.check(Access::Read).is_err());

    // Some machines have lost their disks together with the catalogue.
    (3..5).for_each(|node| rig.start_with_empty_disk(node));
    (0..3).for_each(|node| rig.start_as_stranger(node));
    assert!(rig.cluster.check(Access::Read).is_err());

    rig.start_with_empty_disk(0);
    assert!(rig.cluster.check(Access::Read).is_err(), "two machines are no stray");
    rig.start_with_empty_disk(1);
    assert!(rig.cluster.check(Access::Read).is_ok());
}

#[tokio::test]
async fn a_leader_says_whether_its_catalogue_is_lost_while_an_event_holds_its_state() {
    let catalogue = Catalogue::new(Memory::default());
    let (leader, contents) = catalogue.campaign("leader", Duration::from_secs(600)).await;
    let workers = Workers::inline();
    let now = tokio::time::Instant::now();
    let (leadership, _term) =
        Leadership::take(config(), leader, contents, now, Default::default(), &workers).await.unwrap();
    let is_lost = || {
        let (answer, answered) = std::sync::mpsc::channel();
        let asked = leadership.clone();
        leadership.peek(|_| {
            std::thread::spawn(move || answer.send(asked.check_not_lost().is_err()));
            answered.recv_timeout(Duration::from_secs(60)).expect("it waits for the state")
        })
    };
    assert!(!is_lost());
    let stranger = NodeHello { cluster: Some(phantom_protocol::ClusterId(77)), ..Rig::new(2, None).hello(0) };
    leadership.act(|cluster| cluster.hello(SessionId(1), Hello::Node(stranger)));
    assert!(is_lost());
}

#[test]
fn a_stray_node_stops_no_cluster_whether_or_not_that_has_data() {
    let mut rig = on_blank_catalogue(5);
    rig.start_as_stranger(0);
    (3..5).for_each(|node| rig.start_with_empty_disk(node));
    rig.start_as_stranger(0);
    assert!(rig.cluster.check(Access::Read).is_ok());
    rig.wait(10);
    rig.load("first");
    rig.start_as_stranger(0);
    assert!(rig.cluster.check(Access::Read).is_ok());
}

#[test]
fn no_backup_is_given_of_a_catalogue_that_no_node_has_vouched_for() {
    for mut rig in [on_blank_catalogue(4), on_old_catalogue()] {
        rig.wait(100);
        assert!(rig.cluster.check(Access::Read).is_err());
    }
}

#[test]
fn a_backup_may_replace_only_one_of_its_own_past_or_of_what_was_given_up() {
    let mut rig = Rig::new(2, None);
    let old = rig.catalogue.clone();
    rig.submit(vec![lone(0, "a")]);
    let good = rig.catalogue.clone();
    let mut blank = on_blank_catalogue(2);
    blank.start_with_empty_disk(0);
    rig.abandon_first_term(old.clone(), config());
    rig.rejoin(0..2);
    assert!(crate::has_forgotten(&old, &good) && crate::has_forgotten(&blank.catalogue, &good));
    assert!(!crate::has_forgotten(&good, &old) && !crate::has_forgotten(&good, &good));
    assert!(!crate::has_forgotten(&rig.catalogue, &good));
}

#[test]
fn a_new_cluster_goes_on_once_the_strays_that_outnumbered_it_have_been_stopped() {
    let mut rig = on_blank_catalogue(5);
    rig.start_as_stranger(0);
    rig.wait(100);
    assert!(rig.cluster.check(Access::Read).is_err(), "it has no machine of its own");
    (3..5).for_each(|node| rig.start_with_empty_disk(node));
    for _ in 0..4 {
        (0..3).for_each(|node| rig.start_as_stranger(node));
        rig.wait(20);
        assert!(rig.cluster.check(Access::Read).is_err());
    }
    rig.wait(20);
    assert!(rig.cluster.check(Access::Read).is_ok());
}

#[test]
fn a_blank_catalogue_is_not_listed_before_any_node_has_called() {
    let mut rig = on_blank_catalogue(4);
    rig.wait(100);
    assert!(rig.cluster.check(Access::Read).is_err(), "it is listed");
}
