//! Machines that reach the cluster, but not a load's input or an export's destination.

use std::collections::BTreeSet;
use std::sync::Arc;

use api::{ErrorKind, ExportRequest};
use phantom_protocol::{ExportFile, SilentMount};

use super::*;
use crate::ids::ExportKey;
use crate::queries::snapshots;
use crate::runs::Work;

/// A cluster in which a load of thirty files is running.
fn loading(nodes: usize) -> (Rig, Request) {
    let mut rig = Rig::new(nodes, None);
    rig.loads_hang = true;
    let request = begin_load(&mut rig, "night");
    (rig, request)
}

fn begin_load(rig: &mut Rig, name: &str) -> Request {
    let folder = tempfile::tempdir().unwrap();
    for file in 0..30 {
        std::fs::write(folder.path().join(format!("{file}.csv")), "src,dst\n1,2\n").unwrap();
    }
    let source = serde_json::from_value(json!({"files": {"edges": [folder.path()]}})).unwrap();
    let request = Request::new(LoadRequest { source, ..load_request(name, name, 1000, None).load });
    rig.begin(&request).unwrap();
    request
}

fn latest_attempt(rig: &Rig) -> RunId {
    *rig.loads.last_key_value().unwrap().0
}

/// The nodes that read in the latest attempt, which must read every file once.
fn readers(rig: &Rig) -> Vec<usize> {
    let orders = &rig.loads[&latest_attempt(rig)];
    let mut splits = Vec::from_iter(orders.values().flat_map(|order| order.splits.clone()));
    splits.sort();
    assert!(splits.into_iter().eq(0..30));
    assert!(orders.values().all(|order| order.may_read != order.splits.is_empty()));
    orders.iter().filter(|(_, order)| order.may_read).map(|(&node, _)| node).collect()
}

/// The last node is the first to pass on the error of this one.
fn fail_to_read(rig: &mut Rig, node: usize) {
    let fault = Fault::Inaccessible(address(node), "S3 gave no answer".into());
    rig.tell(rig.sessions.len() - 1, Report::Run(latest_attempt(rig), Event::Failed(fault)));
    rig.wait(1);
}

fn hold_up(rig: &mut Rig, node: usize, hangs: bool) {
    let mount = SilentMount { name: "s3://lake".into(), is_long_silent: hangs, hangs, is_at_start: false };
    rig.tell(node, Report::Run(latest_attempt(rig), Event::HeldUp(Some(mount))));
}

fn status(rig: &Rig, request: &Request) -> api::Result<api::Load> {
    snapshots::load_status(rig.cluster.view(), request).map(Option::unwrap)
}

#[test]
fn a_machine_that_cannot_get_at_the_input_stores_its_shards_and_the_others_read() {
    for nodes in [2, 3, 5] {
        let (mut rig, request) = loading(nodes);
        let first = rig.loads[&latest_attempt(&rig)].clone();
        fail_to_read(&mut rig, 0);
        assert_eq!(readers(&rig), Vec::from_iter(1..nodes));
        let Ok(api::Load::Loading { waiting: Some(why), .. }) = status(&rig, &request) else { panic!() };
        assert!(why.starts_with("m0 could not read"), "{why}");

        let run = latest_attempt(&rig);
        for (node, order) in rig.loads[&run].clone() {
            let replicas = |order: &Load| Vec::from_iter(order.routes.iter().map(|it| it.replicas.clone()));
            assert_eq!(replicas(&order), replicas(&first[&node]));
            let report = rig.finish_load(run, &order);
            rig.tell(node, report);
        }
        assert!(matches!(status(&rig, &request), Ok(api::Load::Done { .. })));
    }
}

#[test]
fn input_that_hangs_on_one_machine_is_read_by_the_others() {
    let (mut rig, _) = loading(3);
    hold_up(&mut rig, 1, false);
    rig.wait(50);
    assert_eq!(readers(&rig), [0, 1, 2]);
    hold_up(&mut rig, 1, true);
    rig.wait(31);
    assert_eq!(readers(&rig), [0, 2]);
}

#[test]
fn input_that_most_machines_wait_for_gets_no_second_attempt() {
    let (mut rig, request) = loading(5);
    (0..3).for_each(|node| hold_up(&mut rig, node, false));
    hold_up(&mut rig, 0, true);
    rig.wait(60);
    assert!(rig.cluster.runs.get(latest_attempt(&rig)).is_some());
    fail_to_read(&mut rig, 0);
    assert_eq!((status(&rig, &request).unwrap_err().kind, rig.loads.len()), (ErrorKind::Invalid, 1));
}

#[test]
fn a_machine_on_which_the_input_still_hangs_after_an_outage_is_left_out() {
    let (mut rig, _) = loading(3);
    for hangs in [false, true] {
        (0..3).for_each(|node| hold_up(&mut rig, node, hangs));
    }
    let run = latest_attempt(&rig);
    (0..2).for_each(|node| rig.tell(node, Report::Run(run, Event::HeldUp(None))));
    hold_up(&mut rig, 2, true);
    rig.wait(31);
    assert_eq!(readers(&rig), [0, 1]);
}

#[test]
fn a_machine_that_was_left_out_is_tried_again_if_the_others_fail() {
    let (mut rig, request) = loading(2);
    rig.wait(60);
    hold_up(&mut rig, 0, true);
    rig.wait(31);
    fail_to_read(&mut rig, 1);
    assert_eq!(readers(&rig), [0]);
    fail_to_read(&mut rig, 0);
    assert_eq!((status(&rig, &request).unwrap_err().kind, rig.loads.len()), (ErrorKind::Invalid, 3));
}

#[test]
fn a_load_with_other_readers_is_not_put_off_by_each_later_load_that_hangs() {
    let (mut rig, request) = loading(3);
    hold_up(&mut rig, 1, true);
    rig.wait(20);
    begin_load(&mut rig, "later");
    hold_up(&mut rig, 1, true);
    rig.wait(11);
    assert!(rig.cluster.runs.attempt_at(&Work::Load(request.load.key.as_str().into())).is_some());
}

#[test]
fn machines_that_fail_at_once_are_all_left_out_unless_they_are_most() {
    let (mut rig, request) = loading(10);
    (0..5).for_each(|node| fail_to_read(&mut rig, node));
    assert_eq!(readers(&rig), [5, 6, 7, 8, 9]);
    fail_to_read(&mut rig, 5);
    assert_eq!(status(&rig, &request).unwrap_err().kind, ErrorKind::Invalid);
}

#[test]
fn input_that_nobody_can_read_fails_its_load_in_three_long_attempts_and_costs_other_work_no_machine() {
    let (mut rig, request) = loading(10);
    for node in 0..3 {
        rig.wait(120);
        fail_to_read(&mut rig, node);
    }
    assert_eq!((status(&rig, &request).unwrap_err().kind, rig.loads.len()), (ErrorKind::Invalid, 3));
    begin_load(&mut rig, "other");
    assert_eq!(readers(&rig).len(), 10);
    rig.submit_to("g", vec![lone(0, "a")], 1);
    rig.wait(1);
    assert_eq!(rig.pass().1.len(), 10);
}

#[test]
fn machines_that_slowly_lose_the_input_in_turn_are_all_left_out_while_the_others_read_it() {
    let (mut rig, _) = loading(10);
    for node in 0..4 {
        hold_up(&mut rig, node, false);
        rig.wait(50);
        fail_to_read(&mut rig, node);
    }
    assert_eq!(readers(&rig), [4, 5, 6, 7, 8, 9]);
}

fn exporting(nodes: usize) -> (Rig, ExportKey) {
    let mut rig = Rig::new(nodes, None);
    rig.submit_to("g", vec![lone(0, "a")], 1);
    rig.finish();
    let key = ExportKey("key".into());
    let request = ExportRequest { jobs: vec![JobId(1)], to: "/out".into(), ..Default::default() };
    let subject = crate::queries::results::export_subject(rig.cluster.view(), &request).unwrap();
    let plan = Arc::new(crate::export_plan::plan(&request, subject, config().algorithms).unwrap());
    let files = (0..plan.tables[0].folder.shards).map(|shard| ExportFile { table: 0, shard }).collect();
    rig.act(|cluster| cluster.begin_export(&key, &request, plan)).unwrap();
    rig.act(|cluster| cluster.note_export_prepared(&key, files));
    (rig, key)
}

/// The nodes that write in the attempt that is running, if one is.
fn writers(rig: &Rig, key: &ExportKey) -> BTreeSet<usize> {
    let Some(attempt) = rig.cluster.runs.attempt_at(&Work::Export(key.clone())) else { return [].into() };
    let id_of = |node| rig.cluster.members.roster().at(&address(node)).unwrap();
    (0..rig.sessions.len()).filter(|&node| attempt.group.overlaps(&[id_of(node)])).collect()
}

fn fail_to_write(rig: &mut Rig, key: &ExportKey, node: usize, fault: &Fault) {
    let run = rig.cluster.runs.attempt_at(&Work::Export(key.clone())).unwrap().run;
    rig.tell(node, Report::Run(run, Event::Failed(fault.clone())));
    rig.act(|cluster| cluster.follow_export(key));
    rig.wait(5);
}

#[test]
fn the_files_of_a_machine_that_cannot_write_to_the_destination_are_written_by_the_others() {
    for fault in [Fault::Input("it is not there".into()), Fault::Network(None, "S3 gave no answer".into())] {
        let (mut rig, key) = exporting(3);
        assert_eq!(writers(&rig, &key), [0, 1, 2].into());
        fail_to_write(&mut rig, &key, 1, &fault);
        assert_eq!(writers(&rig, &key), [0, 2].into());
    }
}

#[test]
fn a_machine_that_stays_cut_off_after_an_outage_of_the_destination_is_still_found() {
    let (mut rig, key) = exporting(3);
    let fault = Fault::Network(None, "S3 gave no answer".into());
    for node in [0, 1, 2] {
        fail_to_write(&mut rig, &key, node, &fault);
    }
    assert_eq!(writers(&rig, &key), [0, 1].into());
}

#[test]
fn a_machine_that_cannot_write_is_left_out_although_another_has_failed_before() {
    let (mut rig, key) = exporting(3);
    fail_to_write(&mut rig, &key, 0, &Fault::Network(None, "S3 is busy".into()));
    fail_to_write(&mut rig, &key, 1, &Fault::Input("S3 refused the credentials".into()));
    assert_eq!(writers(&rig, &key), [0, 2].into());
}

#[test]
fn machines_that_cannot_write_are_all_left_out_unless_they_are_most() {
    let (mut rig, key) = exporting(7);
    let fault = Fault::Input("it is not there".into());
    (0..3).for_each(|node| fail_to_write(&mut rig, &key, node, &fault));
    assert_eq!(writers(&rig, &key), [3, 4, 5, 6].into());
    fail_to_write(&mut rig, &key, 3, &fault);
    assert_eq!(rig.cluster.exports.staging_outcome(&key).unwrap().unwrap_err().kind, ErrorKind::Invalid);
}

#[test]
fn a_destination_that_is_slow_to_refuse_every_machine_fails_its_export_in_three_attempts() {
    let (mut rig, key) = exporting(10);
    for node in 0..3 {
        rig.wait(30);
        fail_to_write(&mut rig, &key, node, &Fault::Input("it is not there".into()));
    }
    assert_eq!(rig.cluster.exports.staging_outcome(&key).unwrap().unwrap_err().kind, ErrorKind::Invalid);
}

#[test]
fn machines_that_are_slow_to_find_the_destination_gone_are_all_left_out_if_it_has_served_most() {
    let (mut rig, key) = exporting(10);
    let run = attempt_at_export(&rig, &key);
    let files = rig.cluster.exports.get(&key).unwrap().unstaged.clone();
    for (node, file) in (4..10).zip(files) {
        rig.tell(node, Report::Run(run, Event::Staged(file)));
    }
    for node in 0..4 {
        rig.wait(30);
        fail_to_write(&mut rig, &key, node, &Fault::Input("it is not there".into()));
    }
    assert!(rig.cluster.exports.staging_outcome(&key).is_none() && writers(&rig, &key).first() >= Some(&4));
}

fn attempt_at_export(rig: &Rig, key: &ExportKey) -> RunId {
    rig.cluster.runs.attempt_at(&Work::Export(key.clone())).unwrap().run
}

fn hold_up_writer(rig: &mut Rig, key: &ExportKey, node: usize, hangs: bool) {
    let mount = SilentMount { name: "/out".into(), is_long_silent: hangs, hangs, is_at_start: false };
    rig.tell(node, Report::Run(attempt_at_export(rig, key), Event::HeldUp(Some(mount))));
    rig.act(|cluster| cluster.follow_export(key));
    rig.wait(1);
}

#[test]
fn the_files_of_a_machine_on_which_alone_the_destination_hangs_are_written_by_the_others() {
    for recovery in [Event::HeldUp(None), Event::Exported] {
        let (mut rig, key) = exporting(3);
        (0..2).for_each(|node| hold_up_writer(&mut rig, &key, node, false));
        assert_eq!(writers(&rig, &key), [0, 1, 2].into());
        let first = attempt_at_export(&rig, &key);
        rig.tell(0, Report::Run(first, recovery));
        hold_up_writer(&mut rig, &key, 1, true);
        assert_eq!(writers(&rig, &key), [0, 2].into());

        // The call that hung returns.
        rig.tell(1, Report::Run(first, Event::Staged(ExportFile { table: 0, shard: 0 })));
        assert_eq!(rig.cluster.exports.get(&key).unwrap().progress(), 0.0);
    }
}

#[test]
fn a_destination_that_most_machines_wait_for_gets_no_second_attempt() {
    let (mut rig, key) = exporting(3);
    let first = attempt_at_export(&rig, &key);
    for hangs in [false, true] {
        (0..2).for_each(|node| hold_up_writer(&mut rig, &key, node, hangs));
    }
    assert_eq!(attempt_at_export(&rig, &key), first);
}

#[test]
fn a_destination_that_is_slow_for_one_machine_after_another_is_waited_for_in_the_end() {
    let (mut rig, key) = exporting(24);
    // It may be one large file, which takes over a minute to sync wherever it is written.
    (0..3).for_each(|node| hold_up_writer(&mut rig, &key, node, true));
    let last = attempt_at_export(&rig, &key);
    (3..13).for_each(|node| hold_up_writer(&mut rig, &key, node, true));
    assert_eq!((attempt_at_export(&rig, &key), writers(&rig, &key)), (last, (3..24).collect()));
}

#[test]
fn those_that_were_left_out_count_towards_most_of_the_machines() {
    let (mut rig, key) = exporting(4);
    (0..2).for_each(|node| hold_up_writer(&mut rig, &key, node, true));
    let last = attempt_at_export(&rig, &key);
    hold_up_writer(&mut rig, &key, 2, true);
    assert_eq!((attempt_at_export(&rig, &key), writers(&rig, &key)), (last, [2, 3].into()));
}

#[test]
fn an_attempt_that_ends_in_a_change_of_writers_does_not_count_towards_giving_up() {
    let (mut rig, key) = exporting(24);
    (0..3).for_each(|node| hold_up_writer(&mut rig, &key, node, true));
    assert_eq!(rig.cluster.exports.get(&key).unwrap().fruitless_attempts, 1);
}
