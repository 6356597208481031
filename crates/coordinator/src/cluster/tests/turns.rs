//! Which jobs run, and when.

use super::*;

fn bfs(source: usize) -> Value {
    json!({"name": format!("bfs{source}"), "algorithm": "bfs", "sources": [source]})
}

#[test]
fn a_small_job_does_not_wait_behind_a_hundred_of_another_users() {
    let mut rig = Rig::new(2, None);
    rig.submit_to("g", (0..100).map(|number| lone(number, "greedy")).collect(), 1);
    rig.submit(vec![lone(200, "modest")]);
    rig.finish();
    assert!(rig.running().contains(&101));
}

#[test]
fn long_passes_do_not_shut_another_user_out() {
    let mut rig = Rig::new(2, None);
    rig.submit_to("g", (0..100).map(|number| lone(number, "greedy")).collect(), 1);
    rig.submit(vec![lone(200, "modest")]);
    rig.wait(5);
    assert_eq!((rig.running().len(), rig.running().last()), (4, Some(&101)));
}

#[test]
fn jobs_share_a_pass_and_identical_ones_a_lane() {
    let mut rig = Rig::new(2, None);
    rig.submit(vec![bfs(1), bfs(2), json!({"name": "again", "algorithm": "bfs", "sources": [1]})]);
    assert_eq!((rig.passes.len(), rig.pass().1[&0].jobs.len()), (1, 2));
    rig.finish();
    rig.act(|cluster| cluster.remove_job(JobId(1))).unwrap();
    assert_eq!(*rig.job(3).stored_on, ["m0", "m1"]);
}

#[test]
fn without_sharing_a_job_starts_only_when_the_last_is_done() {
    let mut rig = Rig::new(2, None);
    let submission = Submission { no_sharing: true, ..rig.submission(vec![bfs(1), bfs(2)]) };
    rig.act(|cluster| cluster.submit(submission)).unwrap();
    rig.tell(0, Report::Run(rig.pass().0, Event::Computed));
    rig.wait(5);
    assert_eq!(rig.running(), [1]);
    rig.finish();
    assert_eq!(rig.running(), [2]);
}

#[test]
fn the_next_pass_starts_while_the_last_is_stored() {
    let mut rig = Rig::new(2, None);
    rig.submit((0..10).map(|number| lone(number, "a")).collect());
    let before = rig.running().len();
    rig.tell(0, Report::Run(rig.pass().0, Event::Computed));
    assert_eq!(rig.running().len(), before + 1);
}

#[test]
fn passes_wait_for_memory_and_one_that_can_never_fit_is_refused_with_the_figure() {
    let job = phantom_format::jobs::parse_job(&lone(0, "a")).unwrap();
    let needed = census().bytes + config().algorithms.memory(&[&job], &census(), Default::default());
    let limit = phantom_protocol::memory::Shares::limit_for(needed);

    let mut rig = Rig::new(2, Some(limit));
    rig.submit(vec![lone(0, "a"), lone(1, "b")]);
    rig.wait(5);
    assert_eq!(rig.running(), [1]);
    rig.finish();
    assert_eq!(rig.running(), [2]);

    let mut rig = Rig::new(2, Some(limit - (1 << 20)));
    rig.submit(vec![lone(0, "a")]);
    assert_eq!(rig.job(1).state, JobState::Failed);
    assert!(rig.job(1).error.unwrap().contains(&format!("needs {} MiB", limit >> 20)));
}

#[test]
fn a_bad_job_fails_alone() {
    let mut rig = Rig::new(2, None);
    rig.submit(vec![json!({"name": "bad", "algorithm": "cc", "where": "no_such_column > 1"}), bfs(1)]);
    assert!(rig.job(1).error.unwrap().contains("no_such_column"));
    assert_eq!(rig.running(), [2]);
}

#[test]
fn jobs_with_huge_lists_of_sources_do_not_add_up_to_an_order_that_cannot_be_sent() {
    let mut rig = Rig::new(4, None);
    let job = |i| json!({"name": format!("j{i}"), "algorithm": "bfs", "sources": vec![i; 300_000]});
    rig.submit((0..2).map(job).collect());
    assert_eq!(rig.pass().1[&0].jobs.len(), 1);
}

#[test]
fn a_job_whose_sources_alone_would_overfill_the_nodes_is_refused() {
    let mut rig = Rig::new(4, Some(256 << 20));
    let job = |count| json!({"name": format!("j{count}"), "algorithm": "bfs", "sources": vec![0; count]});
    rig.submit(vec![job(1), job(1_000_000)]);
    rig.finish();
    assert_eq!([rig.job(1).state, rig.job(2).state], [JobState::Done, JobState::Failed]);
    assert!(rig.job(2).error.unwrap().contains("does not fit"));
}

#[test]
fn one_users_endless_passes_do_not_slow_the_others_to_a_trickle() {
    let mut rig = Rig::new(2, None);
    rig.submit((0..3).map(|number| lone(number, "greedy")).collect());
    rig.wait(4);
    for job in 4..10 {
        rig.submit(vec![lone(job as usize, "modest")]);
        assert_eq!(rig.running(), [1, 2, 3, job]);
        let (run, orders) = rig.passes.pop_last().unwrap();
        orders.iter().for_each(|(&node, order)| rig.finish_on(node, run, order));
    }
}

/// One user has as many endless passes as there can be, on each of eight nodes apart.
fn with_a_greedy_user_in_every_group() -> Rig {
    let mut rig = Rig::new(8, None);
    rig.submit_to("g", (0..60).map(|number| lone(number, "greedy")).collect(), 8);
    rig.wait(4);
    rig
}

#[test]
fn one_users_endless_passes_in_small_groups_do_not_keep_another_out_of_large_ones() {
    let mut rig = with_a_greedy_user_in_every_group();
    rig.begin(&load_request("second", "h", 1000, None)).unwrap();
    rig.wait(1);
    rig.submit_to("h", vec![lone(200, "modest")], 2);
    rig.wait(4);
    assert_eq!(rig.job(61).state, JobState::Running);
}

#[test]
fn a_user_with_one_long_pass_gets_another_in_the_end_if_someone_else_has_all_the_rest() {
    let mut rig = with_a_greedy_user_in_every_group();
    let greedy = rig.running().len();
    rig.submit_to("g", (100..103).map(|number| lone(number, "modest")).collect(), 8);
    rig.wait(10);
    assert_eq!(rig.running()[greedy..], [61]);
    rig.wait(60);
    assert_eq!(rig.running()[greedy..], [61, 62]);
}
