//! Away is not gone: what may return is deleted only on request, or by the write that commits its equal.

use api::ErrorKind::Conflict;

use super::*;

const PARTNERS: [usize; 2] = [0, 3];
const OTHERS: [usize; 4] = [1, 2, 4, 5];

/// Job 2 has used the result of job 1, and both are done.
fn two_results() -> Rig {
    let mut rig = Rig::new(6, None);
    rig.submit(vec![json!({"name": "cores", "algorithm": "kcore"})]);
    rig.finish();
    rig.submit(vec![json!({"name": "inner", "algorithm": "cc", "uses": {"c": 1}, "where": "c.core > 1"})]);
    rig.finish();
    rig
}

impl Rig {
    pub(super) fn switch_partners_off(&mut self) {
        PARTNERS.into_iter().for_each(|node| self.kill(node));
        self.wait(10);
    }

    pub(super) fn switch_partners_on(&mut self) {
        PARTNERS.into_iter().for_each(|node| self.start(node));
        self.wait(30);
    }

    fn is_on_a_disk(&self, object: Object) -> bool {
        self.disks.iter().flat_map(Disk::keys).any(|&(stored, _)| stored == object)
    }

    fn id_of_g(&self) -> RunId {
        self.cluster.tables.snapshots.named("g").unwrap().id()
    }
}

#[test]
fn a_rerun_that_gives_no_result_leaves_the_job_its_former_one() {
    let mishaps: [fn(&mut Rig); 4] = [
        |rig| rig.act(|cluster| cluster.cancel(JobId(1))).unwrap(),
        |rig| rig.fail(1, Fault::Input("it is bad".into())),
        |rig| {
            rig.change_leader();
            OTHERS.into_iter().for_each(|node| rig.start(node));
            rig.switch_partners_on();
            rig.act(|cluster| cluster.cancel(JobId(1))).unwrap();
        },
        |rig| {
            rig.act(|cluster| cluster.give_up_nodes(&[])).unwrap();
            rig.act(|cluster| cluster.cancel(JobId(1))).unwrap();
        },
    ];
    for mishap in mishaps {
        let mut rig = two_results();
        rig.act(|cluster| cluster.remove_job(JobId(2))).unwrap();
        rig.switch_partners_off();
        rig.load("second");
        let first_end = rig.job(1).ended_at;
        rig.act(|cluster| cluster.rerun_if(JobId(1), first_end)).unwrap();
        assert_eq!(rig.running(), [1]);
        mishap(&mut rig);
        rig.act(|cluster| cluster.rerun_if(JobId(1), first_end)).unwrap();
        assert_eq!(rig.job(1).state, JobState::Done);

        rig.hand_over();
        rig.wait(30);
        assert_eq!(rig.job(1).error, None);
        let summaries = crate::queries::batches::page(rig.cluster.view(), None, JobId(0));
        assert_eq!(summaries.batches[0].last_ended_at, first_end);
        rig.cluster.manifest(JobId(1), &["core"], &[]).unwrap();
        rig.cluster.job_report(JobId(1)).unwrap();
    }
}

#[test]
fn a_rerun_whose_input_was_removed_says_so_and_loses_nothing() {
    let mut rig = two_results();
    rig.act(|cluster| cluster.remove_job(JobId(1))).unwrap();
    rig.switch_partners_off();
    rig.load("second");
    rig.act(|cluster| cluster.rerun(JobId(2))).unwrap();
    assert!(rig.job(2).error.unwrap().contains("job 1, which has been removed"));
    assert!(rig.job(2).rerun_failed);
    rig.switch_partners_on();
    assert!(!rig.job(2).rerun_failed);
    rig.cluster.manifest(JobId(2), &["component"], &[]).unwrap();
}

#[test]
fn a_former_result_is_deleted_by_the_commit_of_the_new_one_and_no_sooner() {
    let mut rig = two_results();
    rig.act(|cluster| cluster.remove_job(JobId(2))).unwrap();
    let former = [rig.cluster.tables.jobs[JobId(1)].output().unwrap().0, rig.id_of_g().ids()];
    rig.switch_partners_off();
    rig.load("second");
    rig.act(|cluster| cluster.rerun(JobId(1))).unwrap();
    rig.switch_partners_on();
    assert_eq!(former.map(|object| rig.is_on_a_disk(object)), [true; 2]);
    rig.finish();
    assert_eq!(former.map(|object| rig.is_on_a_disk(object)), [false; 2]);
    assert_eq!(rig.catalogue.keys().filter(|name| name.starts_with("report/")).count(), 1);
}

#[test]
fn other_input_takes_the_name_of_a_snapshot_only_once_that_cannot_return() {
    let endings: [fn(&mut Rig); 3] = [
        |rig| rig.act(|cluster| cluster.give_up_nodes(&[])).unwrap(),
        |rig| rig.act(|cluster| cluster.remove_graph("g", None)).unwrap(),
        |rig| {
            for node in PARTNERS {
                rig.disks[node].clear();
                rig.stamps[node] = None;
            }
            rig.switch_partners_on();
        },
    ];
    for ending in endings {
        let mut rig = Rig::new(6, None);
        let other = load_request("second", "g", 2000, None);
        rig.switch_partners_off();
        for pause in [Duration::ZERO, 2 * crate::LONGEST_ABSENCE] {
            rig.tick_after(pause);
            let refusal = rig.ask_for_load(&other).unwrap_err();
            assert!(refusal.kind == Conflict && refusal.message.contains("give-up"), "{refusal}");
        }
        ending(&mut rig);
        rig.ask_for_load(&other).unwrap();
        assert!(matches!(rig.cluster.load_status(&other), Ok(Some(api::Load::Done { .. }))));
    }
}

#[test]
fn a_snapshot_that_returns_while_the_same_is_loaded_fails_neither_that_load_nor_its_batch() {
    let mut rig = two_results();
    let first = rig.id_of_g();
    let request = load_request("second", "g", 1000, None);
    rig.switch_partners_off();
    rig.loads_hang = true;
    rig.ask_for_load(&request).unwrap();
    rig.submit(vec![lone(0, "a")]);
    rig.switch_partners_on();
    rig.loads_hang = false;
    rig.kill(5);
    rig.start(5);
    rig.wait(30);
    assert_eq!(rig.ask_for_load(&request).unwrap().unwrap().name, "g");
    assert_eq!(rig.running(), [3]);
    assert_eq!(rig.id_of_g(), first, "its results keep their columns");
    let runs = rig.disks.iter().flat_map(Disk::keys).filter(|(object, _)| object.kind != Kind::Output);
    assert!(runs.into_iter().all(|(object, _)| object.run == first.0), "the second copy is swept away");
}

#[test]
fn giving_up_counts_on_no_machine_that_only_may_have_a_copy() {
    let mut rig = two_results();
    rig.kill(5);
    rig.wait(30);
    let (output, _) = rig.cluster.tables.jobs[JobId(1)].output().unwrap();
    let holders = rig.cluster.replication.holders(output).unwrap().remove(0);
    rig.change_leader();
    (0..5).filter(|&node| holders.iter().all(|holder| holder.0 != node)).for_each(|node| rig.start(node));
    rig.wait(100);
    let names = Vec::from_iter(holders.iter().map(|holder| format!("m{}", holder.0)));
    let losses = crate::queries::losses::losses(rig.cluster.view(), &names).unwrap();
    assert_eq!((&losses.snapshots[..], losses.results), (&["g".to_owned()][..], 2));
    assert_eq!(json!(losses)["unless_on"], json!(["m5"]));
}

#[test]
fn a_checkpoint_is_waited_for_while_its_holders_may_only_be_restarting() {
    for (absence, resumed_from) in [(2, 7), (10, 0)] {
        let mut rig = Rig::new(4, None);
        rig.submit_to("g", vec![lone(0, "a")], 1);
        rig.checkpoint(7, 0..4);
        rig.kill(0);
        rig.disks[0].retain(|(object, _), _| object.kind != Kind::Checkpoint);
        rig.start(0);
        rig.kill(2);
        rig.wait(absence);
        rig.start(2);
        rig.wait(2);
        assert_eq!(rig.job(1).resumed_from, [resumed_from]);
    }
}

#[test]
fn a_job_resumes_from_its_checkpoint_whichever_two_machines_are_away_and_for_however_long() {
    for machines in 3..7 {
        let pairs = (0..machines).flat_map(|second| (0..second).map(move |first| [first, second]));
        for (pair, absence) in pairs.flat_map(|pair| [(pair, 2), (pair, 300)]) {
            let mut rig = Rig::new(machines, None);
            rig.submit_to("g", vec![lone(0, "a")], 1);
            rig.checkpoint(7, 0..machines);
            pair.into_iter().for_each(|node| rig.kill(node));
            rig.wait(absence);
            pair.into_iter().for_each(|node| rig.start(node));
            rig.wait(30);
            let resumed_from = rig.job(1).resumed_from;
            assert_eq!(resumed_from.iter().min(), Some(&7), "{pair:?} of {machines} for {absence} s");
        }
    }
}

#[test]
fn a_load_that_does_not_fit_without_a_machine_waits_a_while_for_it() {
    for returns in [true, false] {
        let mut rig = Rig::new(4, None);
        let request = load_request("second", "h", 1000, None);
        let run_short = |rig: &mut Rig| {
            let run = rig.cluster.runs.attempts().next().unwrap().run;
            rig.tell(0, Report::Run(run, Event::Failed(Fault::NoRoom("add nodes".into()))));
        };
        rig.kill(3);
        rig.loads_hang = true;
        rig.begin(&request).unwrap();
        run_short(&mut rig);
        rig.wait(30);
        assert!(rig.cluster.load_statuses()[0].waiting.as_ref().unwrap().contains("waits for the others"));
        if returns {
            rig.loads_hang = false;
            rig.start(3);
            rig.wait(2);
            assert!(matches!(rig.cluster.load_status(&request), Ok(Some(api::Load::Done { .. }))));
        } else {
            rig.wait(40);
            run_short(&mut rig);
            assert!(rig.cluster.load_status(&request).unwrap_err().message.contains("add nodes"));
        }
    }
}

#[test]
fn what_a_node_could_not_read_when_it_was_stopped_may_return_with_it() {
    let mut rig = Rig::new(6, None);
    for node in PARTNERS {
        rig.kill(node);
        rig.disks[node].clear();
    }
    rig.withholding = 0..4;
    rig.switch_partners_on();
    rig.switch_partners_off();
    // The nodes between them can read everything again.
    rig.withholding = 0..0;
    for node in [1, 2] {
        rig.kill(node);
        rig.start(node);
    }
    rig.wait(100);
    let refusal = rig.ask_for_load(&load_request("second", "g", 2000, None)).unwrap_err();
    assert!(refusal.kind == Conflict && refusal.message.contains("give-up"), "{refusal}");
}

#[test]
fn a_batch_can_be_repeated_by_its_key_on_the_equal_of_its_snapshot() {
    let mut rig = Rig::new(6, None);
    let submission = rig.submission(vec![lone(0, "a")]);
    let batch = rig.act(|cluster| cluster.submit(submission.clone())).unwrap();
    rig.finish();
    rig.switch_partners_off();
    rig.load("second");
    assert_eq!(rig.act(|cluster| cluster.submit(submission)).expect("the repeat is refused"), batch);
}

#[test]
fn a_load_that_has_taken_a_lost_snapshots_name_ends_although_that_returns() {
    let mut rig = Rig::new(6, None);
    let other = load_request("second", "g", 2000, None);
    rig.switch_partners_off();
    rig.act(|cluster| cluster.give_up_nodes(&[])).unwrap();
    rig.loads_hang = true;
    rig.ask_for_load(&other).unwrap();
    rig.switch_partners_on();
    rig.loads_hang = false;
    rig.kill(5);
    rig.start(5);
    rig.wait(30);
    rig.ask_for_load(&other).expect("the accepted load has failed");
    let names = Vec::from_iter(rig.cluster.tables.snapshots.listed().map(|snapshot| &snapshot.graph.name));
    assert_eq!(names, ["g-moved-1", "g"]);
}

#[test]
fn a_snapshot_that_was_loaded_again_while_it_was_away_keeps_its_columns_for_its_results() {
    let removals: [fn(&mut Cluster) -> api::Result<()>; 2] =
        [|it| it.remove_job(JobId(1)), |it| it.remove_graph("g", None)];
    for remove in removals {
        let mut rig = Rig::new(6, None);
        rig.submit(vec![lone(0, "a")]);
        rig.finish();
        let old = rig.cluster.tables.jobs[JobId(1)].snapshot;
        rig.switch_partners_off();
        rig.load("second");
        rig.switch_partners_on();
        assert_eq!(rig.cluster.graphs().len(), 1);
        crate::queries::results::stored(rig.cluster.view(), JobId(1), &[], &["risk".into()], None).unwrap();
        assert!(crate::queries::snapshots::graph_of_job(rig.cluster.view(), JobId(1), None).is_some());
        rig.act(remove).unwrap();
        rig.wait(2);
        assert!(!rig.disks.iter().flat_map(BTreeMap::keys).any(|(object, _)| *object == old.body()));
    }
}

#[test]
fn the_operators_reload_of_a_users_lost_snapshot_runs_her_jobs() {
    let mut rig = Rig::new(6, None);
    rig.begin(&load_request("hers", "h", 1000, Some("ann"))).unwrap();
    let submission =
        Submission { graph: "h".into(), user: Some("ann".into()), ..rig.submission(vec![lone(0, "ann")]) };
    rig.act(|cluster| cluster.submit(submission)).unwrap();
    rig.switch_partners_off();
    rig.ask_for_load(&load_request("again", "h", 1000, None)).unwrap();
    assert_eq!(rig.running(), [1]);
}

#[test]
fn the_operator_can_repeat_and_use_the_reload_of_a_users_snapshot() {
    for is_still_loading in [false, true] {
        let mut rig = Rig::new(6, None);
        rig.begin(&load_request("hers", "h", 1000, Some("ann"))).unwrap();
        rig.switch_partners_off();
        rig.loads_hang = is_still_loading;
        for key in ["again", "repeat"] {
            rig.ask_for_load(&load_request(key, "h", 1000, None)).unwrap();
        }
        let submission = Submission { graph: "h".into(), ..rig.submission(vec![lone(0, "a")]) };
        rig.act(|cluster| cluster.submit(submission)).unwrap();
        assert_eq!(rig.cluster.graphs().len(), 2);
    }
}

#[test]
fn a_repeated_load_whose_input_changes_with_the_leader_displaces_no_snapshot_that_may_return() {
    let (file, first) = super::upgrades::some_file();
    let repeat = Request::new(LoadRequest { key: "repeat".into(), ..first.load.clone() });
    let mut rig = Rig::new(6, None);
    rig.begin(&first).unwrap();
    rig.switch_partners_off();
    rig.loads_hang = true;
    rig.ask_for_load(&repeat).unwrap();
    std::fs::write(file.path(), "src,dst\n1,2\n2,3\n").unwrap();
    rig.hand_over();
    assert!(rig.ask_for_load(&repeat).unwrap_err().message.contains("from other files"));
}

#[test]
fn a_reload_reruns_the_lost_result_that_a_job_on_another_snapshot_uses() {
    let mut rig = Rig::new(6, None);
    rig.submit(vec![json!({"name": "monday", "algorithm": "cc"})]);
    rig.finish();
    rig.begin(&load_request("tuesday", "h", 2000, None)).unwrap();
    rig.switch_partners_off();
    rig.submit_to(
        "h",
        vec![json!({"name": "tuesday", "algorithm": "cc", "uses": {"m": 1}, "where": "m.component > 0"})],
        0,
    );
    rig.load("second");
    rig.wait(1);
    assert_eq!(rig.running(), [1]);
}

#[test]
fn give_up_counts_the_former_result_of_a_job_that_is_being_rerun() {
    let mut rig = two_results();
    rig.switch_partners_off();
    rig.load("second");
    rig.act(|cluster| cluster.rerun(JobId(1))).unwrap();
    assert_eq!(crate::queries::losses::losses(rig.cluster.view(), &[]).unwrap().results, 2);
}

#[test]
fn a_new_leader_takes_the_operators_reload_only_once_it_knows_that_the_users_snapshot_is_lost() {
    let mut rig = Rig::new(6, None);
    rig.begin(&load_request("hers", "h", 1000, Some("ann"))).unwrap();
    rig.change_leader();
    OTHERS.into_iter().for_each(|node| rig.start(node));
    let request = load_request("again", "h", 1000, None);
    let tries = (0..600).position(|_| {
        rig.tick_after(Duration::from_millis(100));
        rig.ask_for_load(&request).is_ok()
    });
    assert!(tries > Some(0), "{tries:?}");
    rig.wait(60);
    let namesakes = rig.cluster.tables.snapshots.namesakes("h");
    assert_eq!(Vec::from_iter(namesakes.map(|it| it.graph.user.as_deref())), [Some("ann")]);
}
