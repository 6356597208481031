//! Jobs that are split into pieces, which are added up exactly once.

use std::collections::BTreeSet;

use phantom_format::jobs::{Id, Job, Share};

use super::*;
use crate::queries::reports;
use crate::tables::MOST_PIECES;

pub(super) fn sum_over(name: &str, sources: u64) -> Value {
    json!({"name": name, "algorithm": "tally", "sources": Vec::from_iter(0..sources)})
}

/// Submits jobs, and splits each so many ways before any can start.
pub(super) fn submit_split(rig: &mut Rig, jobs: Vec<Value>, ways: u32) {
    let submission = rig.submission(jobs);
    rig.act(|cluster| {
        let batch = cluster.submit(submission).unwrap();
        let jobs = cluster.tables.jobs.batch(batch).unwrap().jobs.clone();
        (jobs.start.0..jobs.end.0)
            .for_each(|id| cluster.carry_out(Decision::SplitJob(JobId(id), Share::WHOLE, ways)));
    });
}

/// Job 1 in ten pieces, of which a first pass has eight and a second has two.
fn ten_pieces() -> Rig {
    let mut rig = Rig::new(4, None);
    submit_split(&mut rig, vec![sum_over("split", 100)], 10);
    assert_eq!(Vec::from_iter(rig.passes.values().map(|orders| orders[&0].jobs.len())), [8, 2]);
    rig
}

/// The shares that the running passes have yet to answer.
fn running_shares(rig: &Rig) -> Vec<Share> {
    let orders = rig.passes.values().filter_map(|orders| orders.values().next());
    let open = |order: &Pass| {
        let lanes = order.jobs.iter().enumerate().filter(|&(lane, _)| !order.withdrawn.contains(lane));
        Vec::from_iter(lanes.map(|(_, job)| job.share))
    };
    let mut shares: Vec<_> = orders.flat_map(open).collect();
    shares.sort();
    shares
}

/// Finishes every pass, and notes which share each output was computed from.
fn finish_all(rig: &mut Rig, computed: &mut BTreeMap<Object, Share>) {
    while !rig.passes.is_empty() {
        note_outputs(rig, computed);
        rig.finish();
    }
}

fn note_outputs(rig: &Rig, computed: &mut BTreeMap<Object, Share>) {
    let (run, orders) = rig.pass();
    let jobs = orders.values().next().unwrap().jobs.iter();
    computed.extend(jobs.enumerate().map(|(lane, job)| (run.output(lane), job.share)));
}

/// Has these nodes do their parts of the oldest sum, and returns its terms.
fn add_up_on(rig: &mut Rig, nodes: impl Fn(usize) -> bool) -> Vec<Object> {
    let (run, orders) =
        rig.sums.first_key_value().map(|(&run, orders)| (run, orders.clone())).expect("a sum is running");
    for (&node, order) in orders.iter().filter(|&(&node, _)| nodes(node)) {
        rig.store(run.output(0), 1, &order.routes);
        rig.tell(node, Report::Run(run, Event::Summed));
    }
    if rig.cluster.runs.get(run).is_none() {
        rig.sums.remove(&run);
    }
    orders.values().next().unwrap().terms.to_vec()
}

fn assert_has_each_source_once(terms: &[Object], computed: &BTreeMap<Object, Share>) {
    for source in 0..100 {
        assert_eq!(terms.iter().filter(|term| computed[term].contains(source)).count(), 1, "source {source}");
    }
}

fn outputs_on_disks(rig: &Rig) -> usize {
    let objects = rig.disks.iter().flat_map(|disk| disk.keys()).map(|&(object, _)| object);
    objects.filter(|object| object.kind == Kind::Output).collect::<BTreeSet<_>>().len()
}

#[test]
fn a_split_job_is_done_only_when_its_sum_is_stored_and_then_keeps_nothing_else() {
    let mut rig = ten_pieces();
    let mut computed = BTreeMap::new();
    finish_all(&mut rig, &mut computed);
    add_up_on(&mut rig, |node| node != 3);
    assert_eq!((rig.job(1).state, rig.job(1).stored_on.len()), (JobState::Running, 0));
    assert_has_each_source_once(&add_up_on(&mut rig, |node| node == 3), &computed);

    let job = rig.job(1);
    assert_eq!((job.state, job.pieces, job.rows, job.stored_on.len()), (JobState::Done, 10, Some(4), 4));
    assert_eq!((job.resumed_from, outputs_on_disks(&rig)), (vec![], 1));
}

#[test]
fn a_new_leader_runs_only_the_pieces_that_have_no_output_each_from_its_own_checkpoint() {
    let mut rig = ten_pieces();
    let mut computed = BTreeMap::new();
    note_outputs(&rig, &mut computed);
    rig.checkpoint(5, 0..4);
    rig.answer(0, 0..4);
    rig.answer(1, 0..3);
    rig.hand_over();
    assert_eq!(running_shares(&rig), Share::WHOLE.split(10)[1..]);
    assert_eq!(rig.job(1).resumed_from, [5, 5, 5, 5, 5, 5, 5, 0, 0]);

    finish_all(&mut rig, &mut computed);
    assert_has_each_source_once(&add_up_on(&mut rig, |_| true), &computed);
}

#[test]
fn a_split_job_shows_its_least_advanced_piece() {
    let mut rig = ten_pieces();
    rig.checkpoint(5, 0..4);
    assert_eq!((rig.job(1).superstep, rig.job(1).checkpointed_superstep), (0, None));
    let first = rig.passes.pop_first().unwrap();
    rig.checkpoint(9, 0..4);
    assert_eq!((rig.job(1).superstep, rig.job(1).checkpointed_superstep), (5, Some(5)));
    rig.passes.extend([first]);
    rig.finish();
    assert_eq!((rig.job(1).superstep, rig.job(1).checkpointed_superstep), (9, Some(9)));
}

#[test]
fn a_sum_that_is_interrupted_starts_again_from_the_same_pieces() {
    let mut rig = ten_pieces();
    finish_all(&mut rig, &mut BTreeMap::new());
    let terms = add_up_on(&mut rig, |node| node != 3);
    rig.hand_over();
    assert_eq!(add_up_on(&mut rig, |node| node != 3), terms);
    rig.kill(3);
    rig.wait(1);
    assert_eq!((rig.passes.len(), rig.job(1).state), (0, JobState::Running));
    assert_eq!(add_up_on(&mut rig, |_| true), terms);
    assert_eq!(*rig.job(1).stored_on, ["m0", "m1", "m2"]);
}

#[test]
fn a_piece_whose_output_is_lost_is_computed_again_and_no_other() {
    let mut rig = ten_pieces();
    let mut computed = BTreeMap::new();
    let lost = rig.pass().0.output(2);
    finish_all(&mut rig, &mut computed);
    rig.disks.iter_mut().for_each(|disk| disk.retain(|&copy, _| copy != (lost, 0)));
    rig.hand_over();
    assert_eq!((running_shares(&rig), rig.sums.len()), (vec![computed[&lost]], 0));

    finish_all(&mut rig, &mut computed);
    let terms = add_up_on(&mut rig, |_| true);
    assert!(!terms.contains(&lost));
    assert_has_each_source_once(&terms, &computed);
}

#[test]
fn a_piece_that_is_taken_back_and_split_again_still_counts_each_source_once() {
    let mut rig = ten_pieces();
    let mut computed = BTreeMap::new();
    let (run, orders) = rig.pass();
    note_outputs(&rig, &mut computed);
    rig.act(|cluster| {
        let pass = cluster.passes.iter().next().unwrap().record.id;
        cluster.carry_out(Decision::TakeBack(pass, vec![3]));
        cluster.carry_out(Decision::SplitJob(JobId(1), orders[&0].jobs[3].share, 4));
    });
    // The first attempt answers the lane that it has lost, before it hears of that.
    orders.iter().for_each(|(&node, order)| rig.finish_on(node, run, order));
    finish_all(&mut rig, &mut computed);
    assert_has_each_source_once(&add_up_on(&mut rig, |_| true), &computed);
    assert_eq!(rig.job(1).pieces, 13);
}

#[test]
fn a_job_that_is_cancelled_or_fails_leaves_no_piece_running_or_stored() {
    for is_cancelled in [true, false] {
        let mut rig = ten_pieces();
        let (run, _) = rig.pass();
        rig.answer(0, 0..4);
        if is_cancelled {
            rig.act(|cluster| cluster.cancel(JobId(1))).unwrap();
        }
        for node in 0..4 {
            let answers =
                vec![(1, Err("a source is unknown".into())), (2, Err("a source is unknown".into()))];
            rig.tell(
                node,
                Report::Run(run, Event::Answered(answers, Default::default(), Default::default())),
            );
        }
        assert_eq!(rig.job(1).state, if is_cancelled { JobState::Cancelled } else { JobState::Failed });
        assert_eq!((rig.passes.len(), outputs_on_disks(&rig)), (0, 0));
        assert!(rig.catalogue.keys().all(|name| !name.starts_with("report/")));
    }
}

#[test]
fn twins_share_their_pieces_and_either_can_end_without_the_other() {
    let mut rig = Rig::new(4, None);
    submit_split(&mut rig, vec![sum_over("a", 100), sum_over("b", 100)], 2);
    assert_eq!(running_shares(&rig).len(), 2);
    rig.finish();
    add_up_on(&mut rig, |_| true);
    assert_eq!((rig.running(), outputs_on_disks(&rig)), (vec![2], 3));
    rig.act(|cluster| cluster.cancel(JobId(2))).unwrap();
    assert_eq!((rig.sums.len(), outputs_on_disks(&rig)), (0, 1));
}

#[test]
fn the_long_ids_that_pieces_have_sampled_are_charged_once_and_given_back() {
    let mut rig = Rig::new(2, None);
    let mut job = sum_over("split", 100);
    job["user"] = json!("ann");
    submit_split(&mut rig, vec![job], 2);
    let used = |rig: &Rig| rig.cluster.tables.jobs.quotas().used("ann", api::Resource::JobBytes);
    let before = used(&rig);
    while let Some((run, orders)) = rig.passes.pop_first() {
        for (node, order) in orders {
            let mut answers = rig.store_answers(run, &order, 0..order.jobs.len());
            for (lane, answer) in answers.iter_mut().filter(|_| node == 0) {
                let id = order.jobs[*lane].share.index.to_string().repeat(124);
                answer.as_mut().unwrap().sampled = vec![Id::Text(id)];
            }
            let finished = Event::Finished(answers, rig.report.clone(), Default::default());
            rig.tell(node, Report::Run(run, finished));
        }
    }
    assert_eq!(used(&rig), before + 200);
    add_up_on(&mut rig, |_| true);
    assert_eq!((rig.job(1).state, used(&rig)), (JobState::Done, before + 200));
    rig.act(|cluster| cluster.remove_job(JobId(1))).unwrap();
    assert_eq!(used(&rig), 0);
}

#[test]
fn the_report_of_a_split_job_has_all_its_passes_and_sampled_sources() {
    let mut rig = ten_pieces();
    rig.report.bytes_sent = 10;
    while let Some((run, orders)) = rig.passes.pop_first() {
        for (node, order) in orders {
            let mut answers = rig.store_answers(run, &order, 0..order.jobs.len());
            for (lane, answer) in answers.iter_mut().filter(|_| node == 0) {
                answer.as_mut().unwrap().sampled = vec![Id::Int(order.jobs[*lane].share.index.into())];
            }
            rig.tell(
                node,
                Report::Run(run, Event::Finished(answers, rig.report.clone(), Default::default())),
            );
        }
    }
    add_up_on(&mut rig, |_| true);
    rig.hand_over();
    let report = reports::of_job(rig.cluster.view(), JobId(1)).unwrap();
    assert_eq!((report.cost.bytes_sent, report.sources), (80, (0..10).map(|id| json!(id)).collect()));
    assert_eq!(rig.cluster.batch_report(api::BatchId(1)).unwrap().passes, 2);
    rig.act(|cluster| cluster.remove_job(JobId(1))).unwrap();
    assert!(rig.catalogue.keys().all(|name| !name.starts_with("report/")));
}

#[test]
fn pieces_that_have_read_different_results_are_never_added_up() {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![json!({"name": "cores", "algorithm": "kcore"})]);
    let cores = rig.pass().0.output(0);
    rig.finish();
    let mut job = sum_over("split", 100);
    job["uses"] = json!({"c": 1});
    job["where"] = json!("c.core > 1");
    submit_split(&mut rig, vec![job], 2);
    rig.answer(0, 0..4);

    for node in 0..4 {
        rig.disks[node].retain(|&(object, _), _| object != cores);
        rig.tell(node, Report::Damage);
    }
    rig.wait(3);
    rig.act(|cluster| cluster.rerun(JobId(1))).unwrap();
    rig.hand_over();
    rig.finish();
    assert_eq!(running_shares(&rig), [Share::WHOLE]);
}

#[test]
fn a_job_has_no_more_pieces_than_sources_or_than_the_limit() {
    let mut rig = Rig::new(4, None);
    let jobs = vec![sum_over("few", 3), sum_over("many", 10_000), lone(0, "a")];
    let parse = |job: &Value| serde_json::from_value::<Job>(job.clone()).unwrap();
    let parsed: Vec<_> = jobs.iter().map(parse).collect();
    rig.submit(jobs);
    let most = |rig: &Rig, id, job| rig.cluster.view().most_ways_to_split(JobId(id), job);
    assert_eq!(
        [most(&rig, 1, &parsed[0]), most(&rig, 2, &parsed[1]), most(&rig, 3, &parsed[2])],
        [3, MOST_PIECES as u32, 1]
    );

    submit_split(&mut rig, vec![sum_over("split", 10_000)], MOST_PIECES as u32 - 1);
    let piece = Job { share: Share::WHOLE.split(MOST_PIECES as u32 - 1)[0], ..parsed[1].clone() };
    assert_eq!(most(&rig, 4, &piece), 2);
}

#[test]
fn a_piece_that_cannot_be_read_fails_no_job_while_a_node_may_return() {
    let mut rig = ten_pieces();
    finish_all(&mut rig, &mut BTreeMap::new());
    rig.kill(3);
    for _ in 0..12 {
        rig.wait(2);
        let (run, _) = rig.sums.pop_last().expect("a sum is running");
        rig.tell(0, Report::Run(run, Event::Failed(Fault::Unreadable("its checksum is wrong".into()))));
    }
    assert_eq!(rig.job(1).state, JobState::Running);
}
