//! A catalogue with a record that cannot be read.

use super::*;

impl Rig {
    /// A new leader takes over, the nodes join it, and they have time to delete garbage.
    fn restart(&mut self) {
        self.change_leader();
        (0..self.disks.len()).for_each(|node| self.start(node));
        self.wait(30);
    }
}

/// Jobs 1 and 2 are done and share an output, job 3 is done, and job 4 has a checkpoint.
fn with_every_kind_of_record() -> Rig {
    let mut rig = Rig::new(2, None);
    rig.submit(vec![json!({"name": "a", "algorithm": "cc"}), json!({"name": "b", "algorithm": "cc"})]);
    rig.finish();
    rig.submit(vec![lone(0, "a")]);
    rig.finish();
    rig.submit(vec![lone(1, "a")]);
    rig.checkpoint(5, 0..2);
    rig.act(|cluster| cluster.put_token(api::Token { user: "ann".into(), hash: "00".into() }));
    rig
}

#[test]
fn whichever_record_is_unreadable_it_is_reported_and_no_result_is_lost() {
    for name in with_every_kind_of_record().catalogue.into_keys() {
        let mut rig = with_every_kind_of_record();
        let sound = rig.catalogue.insert(name.clone(), "{\"id\":".into()).unwrap();
        rig.restart();
        assert!(rig.cluster.status().set_aside.iter().any(|it| it.record == name), "{name}");
        rig.restart();
        assert!(rig.catalogue[&format!("set-aside/{name}")].ends_with(b"{\"id\":"), "{name}");
        (1..=3).for_each(|id| {
            _ = (rig.cluster.job_report(JobId(id)), rig.cluster.batch_report(api::BatchId(id)))
        });

        // The root has been written anew, and with the old one the catalogue would have gone back.
        if !name.starts_with("cluster/") {
            rig.catalogue.insert(name.clone(), sound);
        }
        rig.restart();
        rig.finish();
        assert!(rig.cluster.status().set_aside.is_empty(), "{name}");
        assert!(
            (1..=4).all(|job| rig.job(job).stored_on.len() == 2 && rig.job(job).error.is_none()),
            "{name}"
        );
    }
}

#[test]
fn an_old_root_that_is_put_back_is_noticed_and_costs_no_copy() {
    let mut rig = with_every_kind_of_record();
    let name = rig.catalogue.keys().find(|name| name.starts_with("cluster/")).unwrap().clone();
    let sound = rig.catalogue.insert(name.clone(), "{\"id\":".into()).unwrap();
    rig.restart();
    let copies = rig.copies_on(0..2);
    rig.catalogue.insert(name, sound);
    rig.restart();
    assert!(rig.cluster.check_history().unwrap_err().message.contains("gone back"));
    assert_eq!(rig.copies_on(0..2), copies);
}

#[test]
fn the_rest_is_served_and_removing_it_spares_what_the_unreadable_job_shares() {
    let mut rig = with_every_kind_of_record();
    let sound = rig.catalogue.insert("job/1".into(), "?".into()).unwrap();
    rig.restart();
    rig.finish();
    assert_eq!(rig.job(4).resumed_from, [5]);
    (2..=4).for_each(|job| rig.act(|cluster| cluster.remove_job(JobId(job))).unwrap());
    rig.act(|cluster| cluster.remove_graph("g", None)).unwrap();
    rig.restart();

    rig.catalogue.insert("job/1".into(), sound);
    rig.restart();
    assert_eq!((rig.job(1).stored_on.len(), rig.job(1).error), (2, None));
    assert!(rig.cluster.job_report(JobId(1)).is_ok());
}

#[test]
fn what_only_an_unreadable_record_refers_to_outlives_every_disk_that_had_it() {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![lone(0, "a")]);
    rig.finish();
    let name = rig.catalogue.keys().find(|name| name.starts_with("snapshot/")).unwrap().clone();
    let sound = rig.catalogue.insert(name.clone(), "?".into()).unwrap();
    rig.restart();
    rig.act(|cluster| cluster.drain("n3")).unwrap();
    rig.wait(30);
    assert_eq!(rig.cluster.status().nodes.len(), 3);
    rig.disks.pop();
    rig.sessions.pop();
    for node in 0..3 {
        rig.kill(node);
        rig.disks[node].clear();
        rig.start(node);
        assert!(rig.cluster.status().under_replicated > 0);
        rig.wait(30);
        assert_eq!(rig.cluster.status().under_replicated, 0);
    }

    rig.catalogue.insert(name, sound);
    rig.restart();
    assert_eq!((rig.job(1).stored_on.len(), rig.cluster.status().under_replicated), (3, 0));
}

#[test]
fn a_rotten_pack_is_kept_while_an_unreadable_record_may_refer_to_it() {
    let mut rig = Rig::new(2, None);
    rig.submit(vec![lone(0, "a")]);
    rig.finish();
    rig.catalogue.insert("job/1".into(), "?".into());
    (0..2).for_each(|node| rig.rot_outputs(node));
    rig.restart();
    assert!(rig.rotten_packs.values().all(|packs| packs == &[7]));
}

#[test]
fn what_is_stored_after_a_record_was_set_aside_is_still_deleted() {
    let mut rig = with_every_kind_of_record();
    rig.catalogue.insert("job/1".into(), "?".into());
    rig.restart();
    let output = rig.pass().0.output(0);
    rig.finish();
    rig.restart();
    rig.act(|cluster| cluster.remove_job(JobId(4))).unwrap();
    assert!(rig.disks.iter().flatten().all(|((object, _), _)| *object != output));
}
