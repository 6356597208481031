//! What a batch's report says of where its time went.

use phantom_api::{BatchReport, SpanState};

use super::*;

impl Rig {
    /// Lets seconds pass in which each of these nodes keeps so many cores busy.
    fn compute(&mut self, seconds: u32, nodes: Range<usize>, cores: f64) {
        for _ in 0..seconds {
            self.wait(1);
            nodes
                .clone()
                .for_each(|node| self.tell(node, Report::Processor { used: cores, sent: 1000, period: 1.0 }));
        }
    }
}

/// For each group, the state and the length of each of its passes.
fn passes(report: &BatchReport) -> Vec<Vec<(SpanState, f64)>> {
    let of_group = |group: &api::GroupTimeline| {
        let passes = group.spans.iter().filter(|span| span.work == "communities");
        passes.map(|span| (span.state, (span.end - span.start).round())).collect()
    };
    report.timeline.groups.iter().map(of_group).collect()
}

#[test]
fn busy_counts_only_the_batchs_time_and_idle_nodes_too() {
    let mut rig = Rig::new(4, None);
    rig.compute(5, 0..4, 8.0);
    let batch = rig.submit_to("g", vec![lone(0, "ann")], 1);
    rig.compute(2, 0..4, 8.0);
    rig.compute(8, 0..1, 4.0);
    rig.finish();
    rig.compute(5, 0..4, 8.0);

    let report = rig.cluster.batch_report(batch).unwrap();
    assert_eq!(report.busy, Some(0.3));
    assert_eq!(report.timeline.busy.first(), Some(&Some(1.0)));
    assert_eq!(report.timeline.busy.last(), Some(&Some(0.125)));
}

#[test]
fn a_batch_counts_all_that_is_sent_while_it_runs_alone_even_by_attempts_that_are_lost() {
    let mut rig = Rig::new(4, None);
    rig.compute(5, 0..4, 8.0);
    rig.report.bytes_sent = 10;
    let first = rig.submit_to("g", vec![lone(0, "ann")], 1);
    rig.compute(2, 0..4, 8.0);
    rig.kill(3);
    rig.compute(10, 0..3, 8.0);
    let second = rig.submit_to("g", vec![lone(1, "bob")], 1);
    rig.compute(5, 0..3, 8.0);
    rig.finish_all();
    let [first, second] = [first, second].map(|batch| rig.cluster.batch_report(batch).unwrap());
    assert!((35_000..=38_000).contains(&first.cost.bytes_sent), "{}", first.cost.bytes_sent);
    assert_eq!((second.cost.bytes_sent, second.message_bytes), (30, 30));
}

#[test]
fn a_timeline_shows_a_tail_while_it_runs_and_outlives_its_leader() {
    let mut rig = Rig::new(4, None);
    let batch = rig.submit_to("g", vec![lone(0, "ann"), lone(1, "ann")], 2);
    rig.compute(2, 0..4, 8.0);
    rig.finish();
    rig.compute(7, 2..4, 8.0);
    let running = rig.cluster.batch_report(batch).unwrap();
    let mut so_far = passes(&running).concat();
    so_far.sort_by_key(|&(state, _)| state);
    assert_eq!(so_far, [(SpanState::Complete, 2.0), (SpanState::Running, 9.0)]);
    for group in &running.timeline.groups {
        assert_eq!((group.nodes, group.spans[0].work.as_str(), group.spans.len()), (2, "layout", 2));
    }

    rig.finish();
    let ended = rig.cluster.batch_report(batch).unwrap();
    rig.change_leader();
    let restored = rig.cluster.batch_report(batch).unwrap();
    assert!(passes(&ended).concat().contains(&(SpanState::Complete, 9.0)));
    assert_eq!((restored.busy, restored.timeline), (ended.busy, ended.timeline));
}

#[test]
fn an_attempt_that_a_failure_stopped_stays_in_the_timeline() {
    let mut rig = Rig::new(4, None);
    let batch = rig.submit_to("g", vec![lone(0, "ann")], 1);
    rig.wait(3);
    rig.kill(3);
    rig.wait(5);
    rig.finish();
    let report = rig.cluster.batch_report(batch).unwrap();
    assert_eq!(passes(&report), [[(SpanState::Stopped, 3.0)], [(SpanState::Complete, 5.0)]]);
}
