//! Each user has a share of a batch, which remembers what has been removed of it, and is charged for what it stores.

use super::*;
use crate::queries::{batches, jobs};

#[test]
fn a_batch_remembers_whose_removed_jobs_had_no_result_until_it_is_gone_itself() {
    let mut rig = Rig::new(2, None);
    let bad = json!({"name": "bad", "user": "ann", "algorithm": "unknown"});
    let batch = rig.submit_to("g", vec![bad, lone(0, "ann"), lone(1, "ann"), lone(2, "bob")], 0);
    while !rig.running().is_empty() {
        rig.finish();
    }
    [1, 2].into_iter().for_each(|id| rig.act(|cluster| cluster.remove_job(JobId(id))).unwrap());
    rig.hand_over();
    let view = rig.cluster.view();
    let share = |user| jobs::batch_status(view, rig.cluster.scheduler(), batch, user);
    for (user, kept, removed, unanswered) in [(None, 2, 2, 1), (Some("ann"), 1, 2, 1), (Some("bob"), 1, 0, 0)]
    {
        assert_eq!(share(user).map(|batch| (batch.jobs.len(), batch.removed)), Ok((kept, removed)));
        assert_eq!(batches::page(view, user, JobId(0)).batches[0].removed_without_result, unanswered);
    }
    assert_eq!(share(Some("eve")).unwrap_err().kind, api::ErrorKind::Forbidden);

    [3, 4].into_iter().for_each(|id| rig.act(|cluster| cluster.remove_job(JobId(id))).unwrap());
    assert!(!rig.catalogue.keys().any(|name| name.starts_with("removals/")));
}

/// An open bug: see `journal/bugs/upgrade-blames-user-for-anothers-removed-job.md`.
#[test]
#[should_panic = "it counts as bob's"]
fn a_job_that_an_earlier_release_removed_counts_only_as_its_owners() {
    let mut rig = Rig::new(2, None);
    let bad = json!({"name": "bad", "user": "ann", "algorithm": "unknown"});
    rig.submit_to("g", vec![bad, lone(0, "bob")], 0);
    rig.act(|cluster| cluster.remove_job(JobId(1))).unwrap();
    rig.catalogue.retain(|name, _| !name.starts_with("removals/"));
    rig.hand_over();
    let page = batches::page(rig.cluster.view(), Some("bob"), JobId(0));
    assert_eq!(page.batches[0].removed, 0, "it counts as bob's");
}

#[test]
fn a_job_that_is_rerun_has_waited_only_since_then() {
    let mut rig = Rig::new(2, None);
    rig.submit_to("g", vec![lone(0, "ann")], 0);
    rig.act(|cluster| cluster.cancel(JobId(1))).unwrap();
    rig.kill(1);
    rig.wait(100);
    rig.act(|cluster| cluster.rerun(JobId(1))).unwrap();
    let page = batches::page(rig.cluster.view(), None, JobId(0));
    assert_eq!(page.batches[0].queued_since, Some(rig.cluster.cx.timestamp()));
}

#[test]
fn a_result_counts_at_the_bytes_that_its_nodes_stored() {
    let mut rig = Rig::new(2, None);
    rig.submit_to("g", vec![lone(0, "ann")], 1);
    let (run, orders) = rig.pass();
    for (node, order) in orders {
        rig.store_answers(run, &order, [0]);
        let answers = [(0, Ok(Answer { rows: 1, bytes: 250, ..Answer::default() }))].into_iter().collect();
        rig.tell(node, Report::Run(run, Event::Finished(answers, PassReport::default(), rig.version(run))));
    }
    rig.hand_over();
    let stored = |rig: &Rig| rig.cluster.quota(Some("ann")).used[&api::Resource::StoredBytes];
    assert_eq!(stored(&rig), 500);
    rig.act(|cluster| cluster.remove_job(JobId(1))).unwrap();
    assert_eq!(stored(&rig), 0);
}
