//! Work that waits for memory: it neither blocks later work nor starves, and it keeps its checkpoint.

use phantom_protocol::memory::Shares;

use super::*;

fn large(user: &str) -> Value {
    json!({"name": "large", "user": user, "algorithm": "betweenness", "samples": 16})
}

fn need(line: &Value) -> u64 {
    let job = phantom_format::jobs::parse_job(line).unwrap();
    config().algorithms.memory(&[&job], &census(), Default::default())
}

/// The large job fits with nothing beside it. Two small ones fit together.
fn tight(nodes: usize) -> Rig {
    assert!(need(&large("a")) > 2 * need(&lone(0, "a")));
    Rig::new(nodes, Some(Shares::limit_for(census().bytes + need(&large("a")))))
}

/// Job 1 runs, the large job 2 waits for it, and job 3 has been backfilled.
fn backfilled() -> Rig {
    let mut rig = tight(2);
    rig.submit(vec![lone(0, "ann")]);
    rig.submit(vec![large("eve")]);
    rig.submit(vec![lone(1, "bob")]);
    rig.wait(4);
    assert_eq!(rig.running(), [1, 3]);
    assert!(rig.job(2).waiting.unwrap().contains("of memory"));
    rig
}

#[test]
fn a_stream_of_small_jobs_does_not_starve_a_large_one() {
    let mut rig = backfilled();
    rig.submit((2..20).map(|number| lone(number, "bob")).collect());
    while !rig.running().contains(&2) {
        rig.finish();
        rig.wait(4);
    }
    assert_eq!(rig.job(10).state, JobState::Queued);
}

#[test]
fn a_backfilled_job_that_does_not_end_makes_room_and_resumes_from_its_checkpoint() {
    let mut rig = backfilled();
    rig.finish();
    rig.checkpoint(5, 0..2);
    rig.submit(vec![lone(2, "cat")]);
    assert!(rig.job(4).waiting.unwrap().contains("job 2"));
    rig.act(|cluster| cluster.cancel(JobId(4))).unwrap();
    rig.wait(55);
    assert_eq!(rig.running(), [3]);
    rig.wait(3);
    assert_eq!(rig.running(), [2]);
    rig.finish();
    assert_eq!((rig.running(), rig.job(3).resumed_from), (vec![3], vec![5]));
}

#[test]
fn an_earlier_job_that_neither_ends_nor_saves_makes_room_all_the_same() {
    let mut rig = backfilled();
    // They are long after a minute, and then have two to save.
    rig.wait(170);
    assert_eq!(rig.running(), [1, 3]);
    rig.wait(10);
    assert_eq!(rig.running(), [2]);
}

#[test]
fn a_load_that_waits_for_memory_does_not_hold_up_jobs() {
    let mut rig =
        Rig::new(2, Some(Shares::limit_for(census().bytes + need(&large("a")) + need(&lone(0, "a")))));
    rig.submit(vec![large("ann")]);
    rig.begin(&load_request("k", "h", 1000, None)).unwrap();
    rig.submit(vec![lone(0, "bob")]);
    rig.wait(4);
    assert!(rig.cluster.load_statuses()[0].waiting.as_ref().unwrap().contains("memory"));
    assert_eq!(rig.running(), [1, 2]);
}

#[test]
fn users_loads_leave_room_for_jobs_and_can_be_seen_and_cancelled() {
    let mut rig = tight(2);
    rig.loads_hang = true;
    let request = load_request("k1", "h", 1000, Some("eve"));
    rig.begin(&request).unwrap();
    rig.begin(&load_request("k2", "i", 1000, Some("mallory"))).unwrap();
    rig.submit(vec![lone(0, "bob")]);
    assert_eq!(rig.running(), [1]);
    let running = |rig: &Rig| {
        let loads = rig.cluster.load_statuses().into_iter();
        loads.filter(|load| load.waiting.is_none()).map(|load| load.name).collect::<Vec<_>>()
    };
    assert_eq!(running(&rig), ["h"]);

    assert!(rig.act(|cluster| cluster.cancel_load("h", Some("bob"))).is_err());
    rig.act(|cluster| cluster.cancel_load("h", Some("eve"))).unwrap();
    assert!(rig.cluster.load_status(&request).unwrap_err().message.contains("cancelled"));
    assert_eq!(running(&rig), ["i"]);

    rig.act(|cluster| cluster.put_token(api::Token { user: "mallory".into(), hash: "00".into() }));
    rig.act(|cluster| cluster.revoke_token("mallory")).unwrap();
    assert!(rig.cluster.load_statuses().is_empty());
}

#[test]
fn a_users_generated_graph_that_could_never_fit_is_refused_before_it_starts() {
    let mut rig = tight(2);
    let refusal = rig.begin(&load_request("k", "h", 10_000_000_000, Some("eve"))).unwrap_err();
    assert_eq!(refusal.kind, api::ErrorKind::Refused);
}

impl Rig {
    /// Kills node 2, so that the others have too much to hold for the large job to fit at any width.
    fn shrink(&mut self) {
        let job = phantom_format::jobs::parse_job(&large("a")).unwrap();
        let least = |census| config().algorithms.footprint(&[&job], &census, Default::default(), 1).total();
        while least(self.census) <= need(&large("a")) {
            self.census.vertices += census().vertices;
        }
        self.kill(2);
        self.wait(2);
    }

    fn grow(&mut self) {
        self.census = census();
        self.start(2);
        self.wait(1);
    }
}

#[test]
fn a_pass_that_does_not_fit_while_a_node_is_away_keeps_its_checkpoint() {
    let mut rig = tight(3);
    rig.submit(vec![large("a")]);
    rig.checkpoint(5, 0..3);
    rig.shrink();
    assert!(rig.job(1).error.unwrap().contains("more nodes"));
    rig.grow();
    assert_eq!(rig.job(1).resumed_from, [5]);
}

#[test]
fn a_job_that_fits_once_a_node_has_returned_waits_for_the_next_layout() {
    let mut rig = tight(3);
    rig.submit(vec![json!({"name": "long", "algorithm": "bfs", "sources": [1]})]);
    rig.shrink();
    rig.submit(vec![large("b")]);
    rig.grow();
    // The search is in a long superstep, so it is waited for.
    rig.tell(0, Report::Run(rig.pass().0, Event::Reached(1)));
    rig.wait(100);
    assert_eq!((rig.running(), rig.job(2).state), (vec![1], JobState::Queued));
    rig.finish();
    assert_eq!(rig.running(), [2]);
}

#[test]
fn jobs_that_share_a_checkpoint_wait_for_a_node_as_long_as_one_job_does() {
    let search = |source| json!({"name": format!("j{source}"), "algorithm": "bfs", "sources": [source]});
    let mut rig = tight(3);
    rig.submit(vec![search(1), search(2)]);
    rig.checkpoint(5, 0..3);
    rig.census.vertices = 1 << 30;
    rig.kill(2);
    rig.wait(60);
    rig.grow();
    assert_eq!([rig.job(1).resumed_from, rig.job(2).resumed_from], [[5], [5]]);
}

#[test]
fn an_idle_layout_is_not_dropped_for_a_job_that_would_not_fit_even_then() {
    let mut rig =
        Rig::new(2, Some(Shares::limit_for(2 * census().bytes + 2 * need(&large("a")) - (70 << 20))));
    rig.begin(&load_request("k", "h", 1000, None)).unwrap();
    rig.submit(vec![large("ann")]);
    rig.submit(vec![large("bob")]);
    // Ann's pass is in a long superstep, so it is waited for.
    rig.tell(0, Report::Run(rig.pass().0, Event::Reached(1)));
    rig.wait(60);
    assert_eq!((rig.running(), rig.cluster.runs.layouts().count()), (vec![1], 2));
}

#[test]
fn the_nodes_remember_a_failure_that_the_scheduler_has_decided() {
    let mut rig = tight(3);
    rig.shrink();
    rig.submit(vec![large("a")]);
    let submitted = rig.cluster.history().visible();
    assert_eq!(rig.job(1).state, JobState::Queued);
    rig.wait(100);
    assert_eq!(rig.job(1).state, JobState::Failed);
    assert!(rig.cluster.history().visible() > submitted);
}
