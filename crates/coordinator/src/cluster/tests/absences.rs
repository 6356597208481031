//! Nothing is concluded from nodes that have not been heard yet, and a drain holds nothing up.

use phantom_api::{ErrorKind, ProcessState};

use super::*;

fn one_job_done(nodes: usize) -> Rig {
    let mut rig = Rig::new(nodes, None);
    rig.submit(vec![json!({"name": "cores", "algorithm": "kcore"})]);
    rig.finish();
    rig
}

#[test]
fn a_new_leader_calls_nothing_lost_while_nodes_may_still_follow_the_last() {
    for early in 0..3 {
        let mut rig = one_job_done(4);
        rig.change_leader();
        let (first, rest) = PARTNERS_FIRST.split_at(early);
        first.iter().for_each(|&node| rig.start(node));
        rig.wait(20);
        assert_eq!(rig.cluster.manifest(JobId(1), &[], &[]).unwrap_err().kind, ErrorKind::Unavailable);
        assert_eq!((rig.job(1).error, rig.cluster.graphs()[0].lost), (None, false));
        rest.iter().for_each(|&node| rig.start(node));
        rig.cluster.manifest(JobId(1), &[], &[]).unwrap();
    }
}

#[test]
fn a_new_leader_tells_of_a_loss_in_the_end() {
    let mut rig = one_job_done(4);
    rig.change_leader();
    PARTNERS_FIRST[..2].iter().for_each(|&node| rig.start(node));
    rig.wait(70);
    assert_eq!(rig.cluster.manifest(JobId(1), &[], &[]).unwrap_err().kind, ErrorKind::Lost);
}

#[test]
fn no_job_fails_however_late_most_machines_boot() {
    for early in 0..3 {
        let mut rig = one_job_done(6);
        let dependent = json!({"name": "inner", "algorithm": "cc", "uses": {"c": 1}, "where": "c.core > 1"});
        rig.submit(vec![lone(0, "a"), dependent]);
        rig.change_leader();
        (0..early).for_each(|node| rig.start(node));
        rig.wait(200);
        (early..6).for_each(|node| rig.start(node));
        rig.wait(2);
        assert_eq!(rig.running(), [2, 3]);
    }
}

#[test]
fn a_load_waits_however_late_most_machines_boot_and_is_refused_once_they_are_known_to_have_failed() {
    for early in 0..2 {
        let mut rig = one_job_done(6);
        rig.change_leader();
        (0..early).for_each(|node| rig.start(node));
        let request = load_request("second", "h", 1000, None);
        rig.begin(&request).unwrap();
        rig.wait(200);
        assert!(rig.cluster.load_statuses()[0].waiting.as_ref().unwrap().contains("too few machines"));
        (early..6).for_each(|node| rig.start(node));
        rig.wait(2);
        assert!(rig.cluster.load_status(&request).is_ok() && rig.cluster.load_statuses().is_empty());

        (early..6).for_each(|node| rig.kill(node));
        let request = load_request("third", "i", 1000, None);
        rig.begin(&request).unwrap();
        rig.wait(200);
        assert_eq!(rig.cluster.load_status(&request).unwrap_err().kind, ErrorKind::Refused);
    }
}

#[test]
fn a_load_waits_for_the_second_of_two_machines_however_late_it_boots() {
    let mut rig = one_job_done(2);
    rig.change_leader();
    rig.start(0);
    let request = load_request("second", "h", 1000, None);
    rig.begin(&request).unwrap();
    rig.wait(200);
    rig.start(1);
    rig.wait(2);
    assert!(rig.cluster.load_status(&request).is_ok() && rig.cluster.load_statuses().is_empty());
}

#[test]
fn the_drain_of_a_node_that_dies_ends_once_its_copies_are_rebuilt() {
    let mut rig = one_job_done(4);
    rig.act(|cluster| cluster.drain("n3")).unwrap();
    rig.kill(3);
    rig.wait(70);
    assert_eq!((rig.cluster.status().nodes.len(), rig.cluster.status().under_replicated), (3, 0));
}

#[test]
fn a_draining_node_that_dies_with_the_last_copy_of_something_is_not_forgotten() {
    let mut rig = one_job_done(4);
    rig.act(|cluster| cluster.drain("n3")).unwrap();
    PARTNERS_FIRST[2..].iter().for_each(|&node| rig.kill(node));
    rig.wait(200);
    assert_eq!(rig.cluster.status().nodes.len(), 4);
}

#[test]
fn a_draining_node_works_while_the_others_are_too_few_and_leaves_afterwards() {
    let mut rig = one_job_done(3);
    rig.act(|cluster| cluster.drain("n2")).unwrap();
    rig.kill(1);
    rig.submit(vec![lone(0, "a")]);
    rig.wait(2);
    rig.finish();
    let status = rig.cluster.status();
    assert_eq!((status.nodes[2].state, status.under_replicated), (ProcessState::Draining, 0));
    rig.start(1);
    rig.wait(10);
    assert_eq!(rig.cluster.status().nodes.len(), 2);
}

#[test]
fn the_lead_is_offered_only_for_nodes_that_are_needed_and_that_call_a_standby_but_not_the_leader() {
    let offers = |dead: Range<usize>, callers: &[&str], is_refused: bool| {
        let mut rig = one_job_done(4);
        let standby = SessionId(1000);
        let process = Process { id: "standby".into(), ..Process::default() };
        rig.act(|cluster| cluster.hello(standby, Hello::Standby(process)));
        PARTNERS_FIRST[dead].iter().for_each(|&node| rig.kill(node));
        (0..30).any(|_| {
            let report = Report::Callers(callers.iter().map(|&name| name.into()).collect());
            rig.act(|cluster| cluster.hear(standby, report));
            if is_refused {
                rig.greet(0, NodeHello { epoch: Term(9).first_epoch(), ..rig.hello(0) });
            }
            rig.wait(1);
            rig.cluster.should_offer_lead()
        })
    };
    assert!(offers(0..2, &["n0"], false));
    assert!(!offers(0..1, &["n0"], false));
    assert!(!offers(0..4, &["stranger"], false));
    assert!(!offers(0..2, &["n0"], true));
}

#[test]
fn a_leader_that_hears_no_standby_offers_the_lead_for_a_shard_and_its_successor_only_for_most_machines() {
    for (dead, offers, successor_offers) in [(1, false, false), (2, true, false), (3, true, true)] {
        let mut rig = one_job_done(5);
        let process = Process { id: "standby".into(), ..Process::default() };
        rig.act(|cluster| cluster.hello(SessionId(1000), Hello::Standby(process)));
        rig.act(|cluster| cluster.goodbye(SessionId(1000)));
        // The first two are partners.
        let (dead, alive) = [0, 2, 1, 3, 4].split_at(dead);
        dead.iter().for_each(|&node| rig.kill(node));
        rig.wait(20);
        assert_eq!(rig.cluster.should_offer_lead(), offers);
        rig.change_leader();
        alive.iter().for_each(|&node| rig.start(node));
        rig.wait(100);
        assert_eq!(rig.cluster.should_offer_lead(), successor_offers);
    }
}

#[test]
fn a_leader_offers_the_lead_if_the_sessions_of_most_machines_keep_breaking() {
    let offers = |flapping: usize, seconds_apart: u32, crash: Option<&str>| {
        let mut rig = with_standby(5);
        (0..8).any(|_| {
            for node in 0..flapping {
                rig.kill(node);
                rig.greet(node, NodeHello { crash: crash.map(Into::into), ..rig.hello(node) });
            }
            rig.wait(seconds_apart);
            rig.cluster.keeps_losing_sessions() || rig.cluster.should_offer_lead()
        })
    };
    assert!(offers(3, 1, None));
    assert!(!offers(2, 1, None));
    assert!(!offers(5, 20, None));
    assert!(!offers(5, 1, Some("it aborted")));
}

/// Its leader has a standby.
fn with_standby(nodes: usize) -> Rig {
    let mut rig = one_job_done(nodes);
    let process = Process { id: "standby".into(), ..Process::default() };
    rig.act(|cluster| cluster.hello(SessionId(1000), Hello::Standby(process)));
    rig
}

#[test]
fn machines_that_are_dead_do_not_keep_a_leader_whose_sessions_break_from_offering_the_lead() {
    for (flapping, offers) in [(2, true), (1, false)] {
        let mut rig = with_standby(5);
        rig.kill(3);
        rig.kill(4);
        rig.wait(70);
        for _ in 0..8 {
            for node in 0..flapping {
                rig.kill(node);
                rig.start(node);
            }
            rig.wait(1);
        }
        assert_eq!(rig.cluster.keeps_losing_sessions(), offers);
    }
}

#[test]
fn a_leader_on_a_starved_host_keeps_the_lead_though_it_evicts_nodes_again_and_again() {
    for at_once in 1..=5 {
        let mut rig = with_standby(5);
        for first in (0..=5 - at_once).cycle().take(20) {
            let stalled = first..first + at_once;
            rig.silent = stalled.clone();
            while stalled
                .clone()
                .any(|node| rig.cluster.members.roster().node_of(rig.sessions[node]).is_some())
            {
                rig.wait(1);
            }
            rig.silent = 0..0;
            stalled.for_each(|node| rig.start(node));
            assert!(!rig.cluster.keeps_losing_sessions());
        }
    }
}

#[test]
fn a_successor_answers_nobody_for_as_long_as_a_leader_without_its_catalogue_keeps_the_nodes() {
    let mut rig = one_job_done(4);
    let process = Process { id: "other".into(), ..Process::default() };
    rig.act(|cluster| cluster.hello(SessionId(1000), Hello::Standby(process)));
    rig.change_leader();
    rig.wait(15);
    assert!(!rig.cluster.is_assembled());
    rig.wait(2);
    assert!(rig.cluster.is_assembled());
}

#[test]
fn a_leader_that_hears_no_standby_calls_nothing_lost_until_one_could_have_taken_over() {
    let mut rig = one_job_done(4);
    let process = Process { id: "standby".into(), ..Process::default() };
    rig.act(|cluster| cluster.hello(SessionId(1000), Hello::Standby(process)));
    rig.act(|cluster| cluster.goodbye(SessionId(1000)));
    (0..4).for_each(|node| rig.kill(node));
    for (seconds, kind) in [(25, ErrorKind::Unavailable), (10, ErrorKind::Lost)] {
        rig.wait(seconds);
        assert_eq!(rig.cluster.manifest(JobId(1), &[], &[]).unwrap_err().kind, kind);
    }
}

#[test]
fn status_describes_no_clone_of_a_coordinator_that_has_gone() {
    let mut rig = Rig::new(2, None);
    let standby = Process { id: "standby".into(), ..Process::default() };
    rig.act(|cluster| cluster.hello(SessionId(1000), Hello::Standby(standby)));
    let processes =
        |rig: &Rig| Vec::from_iter(rig.cluster.status().coordinators.into_iter().map(|it| it.process));
    let before = processes(&rig);
    for (session, original) in (1001..).map(SessionId).zip(&before) {
        let clone = Process { pid: 4242, url: "http://clone".into(), ..original.clone() };
        rig.act(|cluster| cluster.hello(session, Hello::Standby(clone)));
        rig.act(|cluster| cluster.goodbye(session));
        assert_eq!(processes(&rig), before);
    }
}

#[test]
fn machines_that_have_been_replaced_keep_no_job_of_a_later_leader_waiting() {
    // Earlier releases did not record it, and then the wait ends with that for any machine.
    for is_known in [true, false] {
        let mut rig = one_job_done(7);
        for node in 3..7 {
            rig.kill(node);
            rig.wait(30);
        }
        if !is_known {
            for (_, record) in rig.catalogue.iter_mut().filter(|(name, _)| name.starts_with("node/")) {
                *record = String::from_utf8_lossy(record).replace(",\"is_replaced\":true", "").into();
            }
        }
        let longest_absence = Duration::from_secs(100);
        rig.lead_on(rig.catalogue.clone(), 2, Config { longest_absence, ..config() });
        rig.disks.iter_mut().for_each(|disk| disk.retain(|(object, _), _| object.kind != Kind::Output));
        rig.rejoin(0..3);
        rig.wait(70);
        assert_eq!(
            [rig.cluster.members.awaits_nodes(), rig.cluster.members.may_be_booting()],
            [!is_known; 2]
        );
        rig.submit(vec![
            json!({"name": "inner", "algorithm": "cc", "uses": {"c": 1}, "where": "c.core > 1"}),
        ]);
        rig.wait(40);
        assert_eq!(rig.job(2).state, JobState::Failed);
    }
}
