//! Where copies are, as nodes come and go.

use phantom_protocol::ClusterId;

use super::*;

fn one_job_done(nodes: usize) -> Rig {
    let mut rig = Rig::new(nodes, None);
    rig.submit(vec![lone(0, "a")]);
    rig.finish();
    rig
}

/// Asserts that these nodes have exactly two copies of each shard of the ids, the body and the output.
fn assert_two_copies(rig: &Rig, nodes: impl IntoIterator<Item = usize>) {
    let mut copies = BTreeMap::<_, usize>::new();
    nodes
        .into_iter()
        .flat_map(|node| rig.disks[node].keys())
        .for_each(|copy| *copies.entry(copy).or_default() += 1);
    assert_eq!(copies.len(), 3 * rig.cluster.graphs()[0].shards as usize);
    assert!(copies.values().all(|&count| count == 2), "{copies:?}");
    assert_eq!(rig.cluster.status().under_replicated, 0);
}

#[test]
fn a_dead_nodes_copies_are_rebuilt_and_the_spares_dropped_when_it_returns() {
    let mut rig = one_job_done(6);
    rig.kill(5);
    assert_eq!(rig.cluster.status().under_replicated as usize, rig.disks[5].len());
    rig.wait(1);
    assert_two_copies(&rig, 0..5);
    rig.start(5);
    rig.wait(1);
    assert_two_copies(&rig, 0..6);
}

#[test]
fn a_missing_copy_does_not_wait_behind_hundreds_of_spare_ones() {
    let mut rig = Rig::new(6, None);
    rig.submit((0..100).map(|number| lone(number, "a")).collect());
    (0..100).for_each(|_| rig.finish());
    rig.kill(5);
    rig.wait(2);
    rig.start(5);
    rig.kill(2);
    rig.wait(10);
    assert!(rig.tasks.iter().all(|task| task.fetch.is_empty() || task.drop.len() < 100));
    assert!(rig.tasks.iter().any(|task| !task.fetch.is_empty() && !task.drop.is_empty()));
    assert_eq!(rig.cluster.status().under_replicated, 0);
}

#[test]
fn a_node_with_an_old_disk_is_credited_only_with_what_it_has() {
    let mut rig = Rig::new(2, None);
    let old = rig.disks[1].clone();
    rig.submit(vec![lone(0, "a")]);
    rig.finish();
    rig.kill(1);
    rig.disks[1] = old;
    rig.start(1);
    assert_eq!(*rig.job(1).stored_on, ["m0"]);
    rig.wait(1);
    assert_two_copies(&rig, 0..2);
}

#[test]
fn a_pack_with_a_rotten_table_is_discarded_only_once_nothing_lacks_a_copy() {
    let mut rig = one_job_done(2);
    let sound = rig.disks[0].clone();
    for node in 0..2 {
        rig.rot_outputs(node);
        rig.tell(node, Report::Damage);
    }
    rig.wait(60);
    assert!(rig.rotten_packs.values().all(|packs| packs == &[7]));

    rig.disks[0] = sound;
    rig.rotten_packs.remove(&0);
    rig.tell(0, Report::Damage);
    rig.wait(30);
    assert_two_copies(&rig, 0..2);
    assert!(rig.rotten_packs[&1].is_empty());
}

#[test]
fn a_pack_with_a_rotten_table_is_not_discarded_on_the_strength_of_old_listings() {
    let mut rig = one_job_done(3);
    // The pack may hold spare copies of what the others have lost, and have yet to list.
    (0..2).for_each(|node| rig.disks[node].retain(|(object, _), _| object.kind != Kind::Output));
    rig.rotten_packs.insert(2, vec![7]);
    rig.tell(2, Report::Damage);
    rig.wait(60);
    assert_eq!(rig.rotten_packs[&2], [7]);
}

#[test]
fn a_drain_waits_for_a_last_copy_that_is_withheld_but_not_for_ever_nor_for_another() {
    for (is_last, returns) in [(true, true), (true, false), (false, false)] {
        let mut rig = one_job_done(3);
        let sound = rig.disks[0].clone();
        rig.withholding = 0..1;
        for node in 0..if is_last { 3 } else { 1 } {
            rig.disks[node].retain(|(object, shard), _| {
                object.kind != Kind::Output || !sound.contains_key(&(*object, *shard))
            });
            rig.tell(node, Report::Damage);
        }
        rig.act(|cluster| cluster.drain("n0")).unwrap();
        rig.wait(30);
        assert_eq!(rig.cluster.status().nodes.len(), if is_last { 3 } else { 2 });
        if returns {
            rig.disks[0] = sound;
            rig.withholding = 0..0;
            rig.tell(0, Report::Damage);
        }
        rig.wait(70);
        assert_eq!(rig.cluster.status().nodes.len(), 2);
        assert_eq!(rig.cluster.status().under_replicated == 0, returns || !is_last);
        assert_eq!(rig.cluster.status().drained == ["n0"], returns || !is_last);
    }
}

#[test]
fn a_job_whose_snapshot_is_withheld_is_told_which_node_to_look_at_and_runs_once_it_is_back() {
    let mut rig = one_job_done(3);
    let sound = rig.disks.clone();
    rig.withholding = 0..3;
    for node in 0..3 {
        rig.disks[node].retain(|(object, _), _| object.kind == Kind::Output);
        rig.tell(node, Report::Damage);
    }
    rig.wait(1);
    rig.submit(vec![lone(1, "a")]);
    rig.wait(100);
    let error = rig.job(2).error.unwrap();
    assert!(error.contains("node n0 holds back data that it cannot read, and its log says why"), "{error}");
    assert!(rig.cluster.graphs()[0].may_return);

    rig.disks = sound;
    rig.withholding = 0..0;
    (0..3).for_each(|node| rig.tell(node, Report::Damage));
    rig.wait(10);
    assert!(!rig.cluster.graphs()[0].lost);
    rig.act(|cluster| cluster.rerun(JobId(2))).unwrap();
    rig.finish();
    assert_eq!(rig.job(2).state, JobState::Done);
}

#[test]
fn a_damaged_copy_is_made_whole() {
    let mut rig = one_job_done(4);
    let whole = rig.disks[2].clone();
    *rig.disks[2].values_mut().next().unwrap() -= 1;
    rig.tell(2, Report::Damage);
    rig.wait(1);
    assert_eq!(rig.disks[2], whole);
}

#[test]
fn a_drained_node_leaves_only_once_its_copies_are_elsewhere() {
    let mut rig = one_job_done(4);
    rig.act(|cluster| cluster.drain("n3")).unwrap();
    assert_eq!(rig.cluster.status().nodes.len(), 4);
    rig.wait(1);
    assert_eq!(rig.cluster.status().nodes.len(), 3);
    assert_two_copies(&rig, 0..3);
}

#[test]
fn a_node_that_is_down_is_forgotten_only_once_its_copies_are_rebuilt() {
    let mut rig = one_job_done(4);
    rig.kill(0);
    rig.kill(2);
    rig.wait(1);
    assert_eq!(rig.act(|cluster| cluster.drain("n0")).unwrap_err().kind, api::ErrorKind::Refused);
    rig.start(2);
    rig.wait(30);
    rig.act(|cluster| cluster.drain("n0")).unwrap();
    assert_two_copies(&rig, 1..4);
}

#[test]
fn when_both_holders_are_wiped_the_loss_is_told_and_a_reload_allows_a_rerun() {
    let mut rig = one_job_done(4);
    for node in [0, 2] {
        rig.kill(node);
        rig.disks[node].clear();
        rig.start(node);
    }
    rig.submit(vec![lone(1, "a")]);
    rig.wait(1);
    assert_eq!(rig.cluster.manifest(JobId(1), &[], &[]).unwrap_err().kind, api::ErrorKind::Lost);
    assert!(rig.job(2).state == JobState::Failed && rig.job(2).error.unwrap().contains("load g again"));
    rig.load("second");
    rig.act(|cluster| cluster.rerun(JobId(1))).unwrap();
    rig.finish();
    assert_two_copies(&rig, 0..4);
}

#[test]
fn a_result_keeps_its_snapshots_ids_until_it_is_removed() {
    let mut rig = one_job_done(4);
    rig.act(|cluster| cluster.remove_graph("g", None)).unwrap();
    rig.change_leader();
    (0..4).for_each(|node| rig.start(node));
    assert!(
        rig.cluster
            .manifest(JobId(1), &[], &[])
            .unwrap()
            .parts
            .iter()
            .all(|part| part.keys.holders.len() == 2)
    );
    rig.act(|cluster| cluster.remove_job(JobId(1))).unwrap();
    assert!(rig.disks.iter().all(Disk::is_empty));
    assert!(rig.catalogue.keys().all(|name| {
        ["cluster/", "coordinator/", "node/", "voters/"].iter().any(|kept| name.starts_with(kept))
    }));
}

#[test]
fn a_stale_or_foreign_leader_deletes_nothing() {
    let mut rig = one_job_done(4);
    let unknown = |term| ((Term(term).first_run().output(0), 0), 1);
    (0..3).for_each(|node| rig.kill(node));
    rig.disks[0].extend([unknown(2)]);
    rig.start(0);
    rig.disks[1].extend([unknown(1)]);
    rig.greet(1, NodeHello { epoch: Term(2).first_epoch(), ..rig.hello(1) });
    rig.disks[2].extend([unknown(1)]);
    rig.greet(2, NodeHello { cluster: Some(ClusterId(99)), ..rig.hello(2) });
    rig.wait(30);
    assert!([2, 1, 1].iter().zip(&rig.disks).all(|(&term, disk)| disk.contains_key(&unknown(term).0)));
}

#[test]
fn nothing_is_called_lost_while_its_holders_may_only_be_reconnecting() {
    let mut rig = one_job_done(4);
    (0..4).for_each(|node| rig.kill(node));
    let verdicts = |rig: &Rig| {
        let refusal = rig.cluster.manifest(JobId(1), &[], &[]).unwrap_err().kind;
        (rig.job(1).error.is_some(), rig.cluster.graphs()[0].lost, refusal)
    };
    assert_eq!(verdicts(&rig), (false, false, api::ErrorKind::Unavailable));
    rig.wait(10);
    assert_eq!(verdicts(&rig), (true, true, api::ErrorKind::Lost));
}

/// Leaves only these pieces of the two copies of a shard of the snapshot, and submits a job.
fn job_on_a_rotten_shard(pieces: [u32; 2]) -> Rig {
    let mut rig = Rig::new(4, None);
    let copy = *rig.disks[0].keys().next_back().unwrap();
    let holders: Vec<_> = (0..4).filter(|&node| rig.disks[node].contains_key(&copy)).collect();
    holders.iter().zip(pieces).for_each(|(&node, pieces)| _ = rig.disks[node].insert(copy, pieces));
    holders.iter().for_each(|&node| rig.tell(node, Report::Damage));
    rig.now += Duration::from_millis(100);
    rig.act(Cluster::tick);
    rig.submit(vec![lone(0, "a")]);
    rig
}

#[test]
fn jobs_wait_for_copies_that_rotted_in_different_pieces_to_be_joined() {
    let mut rig = job_on_a_rotten_shard([0b01, 0b10]);
    assert_eq!((rig.job(1).state, rig.cluster.graphs()[0].lost), (JobState::Queued, false));
    rig.wait(1);
    rig.finish();
    assert_two_copies(&rig, 0..4);
}

#[test]
fn copies_that_rotted_in_the_same_piece_are_not_waited_for() {
    let mut rig = job_on_a_rotten_shard([0b01, 0b01]);
    rig.wait(1);
    assert!(rig.job(1).state == JobState::Failed && rig.job(1).error.unwrap().contains("load g again"));
}

#[test]
fn an_output_is_shown_on_machines_that_may_only_be_reconnecting_but_not_for_ever() {
    let mut rig = one_job_done(4);
    (1..4).for_each(|node| rig.kill(node));
    rig.wait(5);
    assert_eq!(rig.job(1).stored_on.len(), 4);
    rig.wait(5);
    assert_eq!(*rig.job(1).stored_on, ["m0"]);
}

#[test]
fn a_dead_machine_is_not_shown_once_its_copies_are_rebuilt() {
    let mut rig = one_job_done(4);
    rig.kill(3);
    rig.wait(1);
    assert_eq!(*rig.job(1).stored_on, ["m0", "m1", "m2"]);
}

#[test]
fn a_new_leader_answers_nobody_while_several_machines_may_still_follow_the_last() {
    let mut rig = one_job_done(4);
    rig.change_leader();
    rig.start(0);
    rig.wait(6);
    assert!(!rig.cluster.is_assembled());
    (1..3).for_each(|node| rig.start(node));
    rig.wait(2);
    assert!(rig.cluster.is_assembled());
}
