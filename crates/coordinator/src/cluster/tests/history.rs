//! A catalogue that has gone back.

use super::*;

/// A cluster with one job done, and its catalogue as it was while that job ran.
fn job_done_since_backup() -> (Rig, Contents) {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![lone(0, "a")]);
    let backup = rig.catalogue.clone();
    rig.finish();
    (rig, backup)
}

impl Rig {
    pub(super) fn lead_on(&mut self, catalogue: Contents, term: u64, config: Config) {
        self.cluster = Cluster::restore(config, Term(term), &catalogue, self.now).unwrap();
        (self.catalogue, self.term) = (catalogue, term);
    }

    /// Leads on an old catalogue with `--abandon-term 1`. The first leader finds the loss, and the next has given it up.
    pub(super) fn abandon_first_term(&mut self, old: Contents, config: Config) {
        let config = Config { abandoned_term: 1, ..config };
        self.lead_on(old, 2, config.clone());
        self.rejoin(0..1);
        let abandonment = self.cluster.history().abandonment(&self.cluster.tables.root);
        let Some(Change::Put(name, value)) = abandonment else { panic!("nothing is given up") };
        self.catalogue.insert(name, value);
        self.lead_on(self.catalogue.clone(), 3, config);
    }

    /// Starts nodes that remember which cluster they belong to.
    pub(super) fn rejoin(&mut self, nodes: Range<usize>) {
        let cluster = Some(self.cluster.tables.root.cluster());
        nodes.for_each(|node| self.greet(node, NodeHello { cluster, ..self.hello(node) }));
    }
}

#[test]
fn a_leader_on_an_old_catalogue_deletes_nothing_and_the_right_one_carries_on() {
    let (mut rig, backup) = job_done_since_backup();
    let disks = rig.disks.clone();
    let right = rig.catalogue.clone();
    rig.lead_on(backup, 2, config());
    // The first to arrive was not told of the commit.
    rig.stamps[0] = None;
    rig.rejoin(0..4);
    rig.wait(30);
    assert_eq!(rig.disks, disks);
    assert!(rig.cluster.check_history().unwrap_err().message.contains("--abandon-term 1"));

    rig.lead_on(right, 2, config());
    rig.rejoin(0..4);
    assert_eq!(rig.job(1).stored_on.len(), 4);
}

#[test]
fn an_old_catalogue_cannot_catch_up_by_writing() {
    let mut rig = Rig::new(4, None);
    let backup = rig.catalogue.clone();
    rig.change_leader();
    rig.rejoin(0..4);
    rig.submit(vec![lone(0, "a")]);
    rig.lead_on(backup, 2, Config { seed: 1 << 20, ..config() });
    (0..10).for_each(|number| rig.submit(vec![lone(number, "b")]));
    rig.rejoin(0..4);
    assert!(rig.cluster.check_history().is_err());
}

#[test]
fn what_an_old_catalogue_has_forgotten_goes_at_the_operators_word_which_later_leaders_keep() {
    let (mut rig, backup) = job_done_since_backup();
    rig.abandon_first_term(backup, config());
    rig.rejoin(0..3);
    rig.change_leader();
    rig.rejoin(0..4);
    rig.wait(30);
    assert!(rig.cluster.check_history().is_ok());
    assert!(rig.disks.iter().flatten().all(|((object, _), _)| object.kind == Kind::Snapshot));
}

#[test]
fn the_ids_of_an_abandoned_term_are_not_given_out_again() {
    let mut rig = Rig::new(4, None);
    let old = rig.catalogue.clone();
    rig.submit(vec![lone(0, "a")]);
    rig.abandon_first_term(old, Config { started_at: 1_800_000_000_000, ..config() });
    rig.rejoin(0..4);
    rig.submit(vec![lone(1, "a")]);
    let job = rig.cluster.job_statuses().remove(0);
    assert!(job.id.0 > 1 && job.batch.0 > 1);
}

#[test]
fn a_node_that_slept_through_many_leaders_accuses_nobody() {
    let (mut rig, _) = job_done_since_backup();
    for number in 1..50 {
        rig.change_leader();
        rig.rejoin(0..3);
        rig.submit(vec![lone(number, "a")]);
    }
    rig.rejoin(3..4);
    assert!(rig.cluster.check_history().is_ok());
}

/// The contents as a restore in this term leaves them.
pub(super) fn restored(mut backup: Contents, term: u64) -> Contents {
    backup.insert("restored".into(), term.to_string().into());
    assert_eq!(phantom_catalogue::restored_in_term(&backup), Some(term));
    backup
}

#[test]
fn a_restored_backup_keeps_the_outputs_that_it_does_not_list_until_the_operator_abandons_them() {
    let (mut rig, backup) = job_done_since_backup();
    let disks = rig.disks.clone();
    rig.lead_on(restored(backup, 50), 51, config());
    rig.rejoin(0..4);
    rig.wait(30);
    assert!(rig.cluster.check_history().is_ok());
    assert_eq!(rig.disks, disks);

    rig.submit(vec![lone(1, "a")]);
    let ids: Vec<_> = rig.cluster.job_statuses().iter().map(|job| job.id.0).collect();
    assert_eq!(ids, [1, 500_001], "ids that the backup has forgotten are not given out again");

    // A flag that was left over from an earlier loss does not cover this one.
    rig.lead_on(rig.catalogue.clone(), 52, Config { abandoned_term: 49, ..config() });
    rig.rejoin(0..4);
    rig.wait(30);
    assert_eq!(rig.disks, disks);

    rig.lead_on(rig.catalogue.clone(), 53, Config { abandoned_term: 50, ..config() });
    rig.rejoin(0..4);
    rig.wait(30);
    assert!(rig.disks.iter().flatten().all(|((object, _), _)| object.kind == Kind::Snapshot));
}

#[test]
fn a_restore_goes_on_from_the_ids_in_the_store_if_those_are_ahead_of_its_term() {
    let (mut rig, mut backup) = job_done_since_backup();
    rig.lead_on(restored(backup.clone(), 50), 51, config());
    rig.rejoin(0..4);
    let unknown = |name: usize| json!({"name": name.to_string(), "algorithm": "none"});
    (0..3).for_each(|_| rig.submit((0..8000).map(unknown).collect()));
    crate::prepare_restore(&mut backup, &rig.catalogue);
    rig.lead_on(restored(backup, 52), 53, config());
    rig.rejoin(0..4);
    rig.submit(vec![lone(1, "a")]);
    assert_eq!(rig.cluster.job_statuses().last().unwrap().id, JobId(524_001));
}

#[test]
fn a_rotten_pack_may_hold_what_a_restored_backup_does_not_list_and_is_kept_as_long() {
    let (mut rig, backup) = job_done_since_backup();
    (0..4).for_each(|node| rig.rot_outputs(node));
    rig.lead_on(restored(backup, 50), 51, config());
    rig.rejoin(0..4);
    rig.wait(60);
    assert!(rig.rotten_packs.values().all(|packs| packs == &[7]));

    rig.lead_on(rig.catalogue.clone(), 52, Config { abandoned_term: 50, ..config() });
    rig.rejoin(0..4);
    rig.wait(60);
    assert!(rig.rotten_packs.values().all(Vec::is_empty));
}

#[test]
fn a_rotten_pack_is_kept_while_a_node_may_yet_show_that_the_catalogue_has_gone_back() {
    let mut rig = Rig::new(4, None);
    let backup = rig.catalogue.clone();
    rig.submit(vec![lone(0, "a")]);
    rig.finish();
    // These two have all that the old catalogue lists, but no stamp.
    let everything: BTreeMap<_, _> = rig.disks.iter().flatten().map(|(&copy, &bits)| (copy, bits)).collect();
    for node in 0..2 {
        rig.disks[node] = everything.clone();
        rig.stamps[node] = None;
        rig.rot_outputs(node);
    }
    rig.sessions.fill(SessionId(0));
    rig.lead_on(backup, 2, config());
    rig.rejoin(0..2);
    rig.wait(23);
    assert!(rig.cluster.members.is_assembled() && rig.cluster.check(Access::Write).is_err());
    assert!(rig.rotten_packs.values().all(|packs| packs == &[7]));
}

#[test]
fn removing_a_snapshot_after_a_restore_spares_the_ids_of_results_that_are_not_listed() {
    let mut rig = Rig::new(4, None);
    let older = rig.catalogue.clone();
    rig.submit(vec![lone(0, "a")]);
    rig.finish();
    rig.act(|cluster| cluster.remove_graph("g", None)).unwrap();
    let disks = rig.disks.clone();
    rig.lead_on(restored(older, 50), 51, config());
    rig.rejoin(0..4);
    rig.act(|cluster| cluster.remove_graph("g", None)).unwrap();
    for _ in 0..2 {
        rig.wait(30);
        assert_eq!((&rig.disks, rig.cluster.status().under_replicated), (&disks, 0));
        rig.hand_over();
    }
    rig.lead_on(rig.catalogue.clone(), 60, Config { abandoned_term: 50, ..config() });
    rig.rejoin(0..4);
    rig.wait(30);
    assert!(rig.disks.iter().all(Disk::is_empty));
}

fn with_unreadable_root(mut contents: Contents) -> Contents {
    let (_, root) = contents.iter_mut().find(|(name, _)| name.starts_with("cluster/")).unwrap();
    *root = "?".into();
    contents
}

#[test]
fn an_unreadable_root_deletes_nothing_unasked_even_if_the_catalogue_is_also_old() {
    let (mut rig, backup) = job_done_since_backup();
    let disks = rig.disks.clone();
    let cluster = rig.root()["cluster"].clone();
    rig.lead_on(with_unreadable_root(backup), 2, Config { seed: 77, ..config() });
    for _ in 0..2 {
        rig.rejoin(0..4);
        rig.wait(30);
        assert!(rig.cluster.check_history().is_ok());
        assert_eq!((&rig.disks, &rig.root()["cluster"]), (&disks, &cluster));
        rig.change_leader();
    }
    rig.lead_on(rig.catalogue.clone(), 5, Config { abandoned_term: 1, ..config() });
    rig.rejoin(0..4);
    rig.wait(30);
    assert_ne!(rig.disks, disks);
}

#[test]
fn an_unreadable_root_gives_out_no_id_again() {
    let (mut rig, _) = job_done_since_backup();
    // A million jobs have been removed since, and have left no record.
    rig.act(|cluster| cluster.tables.root.draw_ids(1_000_000, &mut cluster.cx));
    let last = JobId(rig.root()["jobs"].as_u64().unwrap());
    let in_2027 = Config { started_at: 1_800_000_000_000, ..config() };
    rig.lead_on(with_unreadable_root(rig.catalogue.clone()), 2, in_2027);
    rig.rejoin(0..4);
    rig.submit(vec![lone(0, "a")]);
    assert!(rig.cluster.job_statuses().iter().map(|job| job.id).max() > Some(last));
}

#[test]
fn a_backup_may_replace_its_own_clusters_catalogue_or_one_that_no_node_has_joined() {
    let (mut rig, backup) = job_done_since_backup();
    assert!(!crate::is_of_another_cluster(&backup, &with_unreadable_root(rig.catalogue.clone())));
    rig.lead_on(Contents::new(), 1, Config { seed: 77, ..config() });
    rig.act(|_| ());
    assert!(!crate::is_of_another_cluster(&backup, &rig.catalogue));
    assert!(crate::is_of_another_cluster(&rig.catalogue, &backup));
}

#[test]
fn a_write_that_would_push_others_out_of_the_tail_draws_a_stamp_so_that_keepers_get_it() {
    let mut rig = Rig::new(2, None);
    rig.cluster.note_store(true);
    let mut draws_stamp = |change: Change| {
        let before = rig.cluster.tables.root.latest_stamp();
        rig.act(|cluster| cluster.cx.write(change));
        rig.cluster.tables.root.latest_stamp() > before
    };
    let put = || Change::Put("record".into(), vec![0; 600_000].into());
    assert_eq!([put(), put(), put()].map(&mut draws_stamp), [false, true, false]);
    assert!(draws_stamp(Change::Delete("record".into())));
}

#[test]
fn a_new_leader_takes_no_write_until_half_of_the_machines_that_knew_the_catalogue_are_back() {
    let (mut rig, _) = job_done_since_backup();
    rig.change_leader();
    rig.stamps[0] = None;
    rig.start(0);
    rig.wait(100);
    assert!(rig.cluster.check(Access::Write).is_err());
    rig.rejoin(0..1);
    assert!(rig.cluster.check(Access::Write).is_err());
    rig.rejoin(1..2);
    assert!(rig.cluster.check(Access::Write).is_err());
    rig.rejoin(2..3);
    assert!(rig.cluster.check(Access::Write).is_ok());
}

#[test]
fn a_cluster_of_nothing_but_empty_disks_takes_writes_once_all_have_called() {
    let (mut rig, _) = job_done_since_backup();
    rig.change_leader();
    rig.stamps.fill(None);
    (0..2).for_each(|node| rig.start(node));
    rig.wait(200);
    assert!(rig.cluster.check(Access::Write).is_err());
    (2..4).for_each(|node| rig.start(node));
    assert!(rig.cluster.check(Access::Write).is_ok());
}

#[test]
fn no_token_is_called_wrong_while_the_nodes_may_show_that_etcd_has_forgotten_it() {
    let (mut rig, _) = job_done_since_backup();
    rig.change_leader();
    rig.cluster.note_store(true);
    rig.leases.clear();
    for machines in [0..0, 0..1, 1..3] {
        rig.rejoin(machines);
        assert!(rig.cluster.check(Access::Read).is_err());
        rig.wait(100);
        assert!(rig.cluster.check(Access::Read).is_err());
    }
    rig.rejoin(3..4);
    assert!(rig.cluster.check(Access::Read).is_ok());
}

#[test]
fn no_token_is_called_wrong_while_the_machines_that_have_it_may_still_follow_the_last_leader() {
    let mut rig = Rig::new(4, None);
    let process = Process { id: "other".into(), ..Process::default() };
    rig.act(|cluster| cluster.hello(SessionId(1000), Hello::Standby(process)));
    rig.change_leader();
    rig.cluster.note_store(true);
    rig.leases.clear();
    (0..2).for_each(|node| rig.start(node));
    rig.wait(100);
    assert!(rig.cluster.check(Access::Read).is_err());
    (2..4).for_each(|node| rig.start(node));
    assert!(rig.cluster.check(Access::Read).is_ok());
}

#[test]
fn an_old_catalogue_is_not_listed_while_the_only_machine_that_is_up_has_missed_the_same_writes() {
    let (mut rig, backup) = job_done_since_backup();
    rig.lead_on(backup, 2, config());
    rig.cluster.note_store(true);
    rig.stamps[0] = rig.cluster.tables.root.latest_stamp();
    rig.rejoin(0..1);
    rig.wait(100);
    assert!(rig.cluster.check(Access::Read).is_err(), "it is listed");
}

#[test]
fn a_large_batch_starts_only_once_it_is_acknowledged_and_a_small_one_at_once() {
    for (sources, starts_at_once) in [(10, true), (10_000, false)] {
        let mut rig = Rig::new(4, None);
        let search = |number: i64| {
            let sources = Vec::from_iter((0..sources).map(|source| i64::MAX - number - source));
            json!({"name": format!("search-{number}"), "algorithm": "bfs", "sources": sources})
        };
        let submission = rig.submission((0..30).map(search).collect());
        rig.silent = 0..4;
        rig.act(|cluster| cluster.submit(submission)).unwrap();
        assert_eq!(!rig.running().is_empty(), starts_at_once);

        rig.silent = 0..0;
        let stamp = rig.cluster.history().visible().unwrap();
        (0..4).for_each(|node| rig.tell(node, Report::Witnessed(stamp)));
        assert!(!rig.running().is_empty());
    }
}
