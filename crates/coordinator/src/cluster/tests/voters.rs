//! When a leader with a shared store answers and writes, as machines come and go.

use super::*;

/// A leader with a shared store, which has had these nodes for a while.
pub(super) fn shared(nodes: usize, describe: fn(usize, &mut Process)) -> Rig {
    let mut rig = Rig::new(nodes, None);
    rig.describe = describe;
    rig.fail_over(0..nodes);
    rig.wait(3);
    rig
}

fn in_two_racks(node: usize, process: &mut Process) {
    process.rack = Some(if node < 2 { "small" } else { "large" }.into());
}

impl Rig {
    fn fail_over(&mut self, survivors: Range<usize>) {
        self.sessions.fill(SessionId(0));
        self.change_leader();
        self.cluster.note_store(true);
        self.rejoin(survivors);
    }

    fn is_acknowledged(&self) -> bool {
        self.cluster.history.visible() <= self.cluster.history.acknowledged()
    }

    fn write(&mut self) {
        self.cluster.check(Access::Write).unwrap();
        self.act(Cluster::stamp);
    }
}

#[test]
fn a_write_is_acknowledged_once_most_machines_have_its_stamp() {
    let mut rig = shared(8, |_, _| {});
    rig.silent = 0..4;
    rig.write();
    assert!(!rig.is_acknowledged());
    rig.tell(0, Report::Witnessed(rig.cluster.tables.root.latest_stamp().unwrap()));
    assert!(rig.is_acknowledged());
}

#[test]
fn spot_machines_never_vote() {
    let mut rig = shared(7, |node, process| process.spot = node >= 2);
    assert_eq!(rig.cluster.status().voters, ["n0", "n1"]);
    rig.silent = 2..7;
    rig.write();
    assert!(rig.is_acknowledged());
    rig.silent = 0..0;
    rig.leases.clear();
    rig.fail_over(1..7);
    rig.wait(100);
    assert!(rig.cluster.check(Access::Read).is_err());
}

#[test]
fn a_leader_that_loses_either_of_two_racks_reads_on_and_writes_once_the_leases_have_ended() {
    for lost in [0..2, 2..7] {
        let mut rig = shared(7, in_two_racks);
        lost.clone().for_each(|node| rig.kill(node));
        rig.wait(10);
        assert!(rig.cluster.check(Access::Read).is_ok() && rig.is_acknowledged());
        rig.write();
        rig.wait(5);
        assert!(!rig.is_acknowledged() && rig.cluster.status().waiting.unwrap().contains("leases"));
        rig.wait(10);
        assert!(rig.is_acknowledged());
        assert_eq!((rig.cluster.status().voters.len(), rig.cluster.status().waiting), (7 - lost.len(), None));

        lost.for_each(|node| rig.start(node));
        assert_eq!(rig.cluster.status().voters.len(), 7);
    }
}

#[test]
fn a_successor_goes_on_with_one_of_two_racks_only_if_it_took_over_while_their_leases_ran() {
    for (survivors, delay, goes_on) in [(0..2, 5, true), (2..7, 5, true), (2..7, 16, false)] {
        let mut rig = shared(7, in_two_racks);
        rig.now += Duration::from_secs(delay);
        rig.fail_over(0..0);
        rig.wait(30);
        rig.rejoin(survivors);
        rig.wait(30);
        assert_eq!(rig.cluster.check(Access::Write).is_ok() && rig.is_acknowledged(), goes_on);
    }
}

#[test]
fn the_voters_shrink_as_machines_fail_one_by_one_but_not_as_the_cluster_is_shut_down() {
    for (pause, voters) in [(30, 1), (1, 5)] {
        let mut rig = shared(5, |_, _| {});
        for node in 1..5 {
            rig.kill(node);
            rig.wait(pause);
        }
        assert_eq!(
            (rig.cluster.status().voters.len(), rig.cluster.check(Access::Write).is_ok()),
            (voters, voters == 1)
        );
    }
}

#[test]
fn four_of_five_suffice_after_a_power_cut_though_one_had_just_missed_a_write() {
    let mut rig = shared(5, |_, _| {});
    rig.kill(0);
    rig.write();
    rig.wait(1);
    assert!(rig.is_acknowledged());
    rig.leases.clear();
    rig.fail_over(0..4);
    rig.wait(30);
    assert!(rig.cluster.check(Access::Write).is_ok());
}

#[test]
fn four_of_five_suffice_after_a_power_cut_though_two_were_restarting() {
    let mut rig = shared(5, |_, _| {});
    for node in 0..2 {
        rig.kill(node);
        rig.write();
    }
    rig.wait(1);
    assert!(rig.is_acknowledged());
    rig.leases.clear();
    rig.fail_over(0..4);
    rig.wait(30);
    assert!(rig.cluster.check(Access::Write).is_ok());
}

#[test]
fn a_bare_majority_waits_for_a_restart_only_briefly_and_only_if_that_helps_after_a_power_cut() {
    for (machines, left, at_first) in [(3, 2, 2), (4, 3, 3), (5, 3, 5)] {
        let mut rig = shared(machines, |_, _| {});
        (left..machines).for_each(|node| rig.kill(node));
        rig.write();
        assert!(rig.is_acknowledged());
        rig.wait(1);
        assert_eq!(rig.cluster.status().voters.len(), at_first);
        rig.wait(2);
        assert_eq!(rig.cluster.status().voters.len(), left);
    }
}

#[test]
fn a_leader_that_loses_most_machines_at_once_reads_on_and_says_which_its_writes_wait_for() {
    let mut rig = shared(5, |_, _| {});
    (2..5).for_each(|node| rig.kill(node));
    rig.wait(100);
    assert!(rig.cluster.check(Access::Read).is_ok() && rig.is_acknowledged());
    let refusal = rig.cluster.check(Access::Write).unwrap_err().message;
    assert!(refusal.contains("n2, n3, n4") && Some(refusal) == rig.cluster.status().waiting);
    rig.start(2);
    rig.write();
    assert!(rig.is_acknowledged());
}

#[test]
fn on_the_operators_word_a_leader_goes_on_with_the_nodes_that_it_has_and_gives_out_no_id_again() {
    let mut rig = shared(5, |_, _| {});
    let old = rig.catalogue.clone();
    (0..2).for_each(|node| rig.kill(node));
    rig.submit(vec![lone(0, "a")]);
    rig.sessions.fill(SessionId(0));
    rig.lead_on(old, 3, Config { started_at: 1_800_000_000_000, ..config() });
    rig.cluster.note_store(true);
    assert_eq!(rig.act(Cluster::accept_loss).unwrap_err().kind, api::ErrorKind::Refused);
    rig.rejoin(0..2);
    rig.wait(100);
    assert!(rig.cluster.check(Access::Read).unwrap_err().message.contains("accept-loss"));

    rig.act(Cluster::accept_loss).unwrap();
    rig.submit(vec![lone(1, "a")]);
    assert!(rig.is_acknowledged() && rig.cluster.job_statuses()[0].id > JobId(1));
    rig.rejoin(2..3);
    assert!(rig.cluster.check_history().unwrap_err().message.contains("--abandon-term"));
}

#[test]
fn a_catalogue_that_lists_no_voters_has_all_its_nodes_for_them() {
    let mut rig = shared(5, |_, _| {});
    rig.catalogue.remove("voters/all").unwrap();
    rig.fail_over(0..2);
    rig.wait(100);
    assert!(rig.cluster.check(Access::Read).is_err());
    rig.rejoin(2..3);
    assert!(rig.cluster.check(Access::Write).is_ok());
}

#[test]
fn with_the_embedded_store_one_machine_of_two_is_not_enough_after_a_power_cut() {
    let mut rig = Rig::new(2, None);
    rig.sessions.fill(SessionId(0));
    rig.change_leader();
    rig.leases.clear();
    rig.rejoin(0..1);
    rig.wait(100);
    assert!(rig.cluster.check(Access::Read).is_err());
    rig.rejoin(1..2);
    assert!(rig.cluster.check(Access::Write).is_ok());
}

#[test]
fn a_voter_that_is_back_before_a_step_has_ended_never_loses_its_vote() {
    let mut rig = shared(2, |_, _| {});
    rig.kill(0);
    rig.write();
    rig.wait(3);
    rig.silent = 0..1;
    rig.start(0);
    rig.tell(0, Report::Witnessed(rig.cluster.tables.root.latest_stamp().unwrap()));
    rig.kill(1);
    assert!(rig.is_acknowledged() && rig.cluster.check(Access::Write).is_ok());
}

#[test]
fn two_machines_of_four_read_on_and_write_once_a_third_is_back() {
    let mut rig = shared(4, |_, _| {});
    rig.wait(30);
    (2..4).for_each(|node| rig.kill(node));
    rig.wait(100);
    assert!(rig.cluster.check(Access::Read).is_ok() && rig.is_acknowledged());
    assert!(rig.cluster.check(Access::Write).unwrap_err().message.contains("n2, n3"));
    rig.start(2);
    rig.write();
    assert!(rig.is_acknowledged());
}

#[test]
fn four_voters_of_which_half_may_have_gone_on_are_all_awaited_after_a_power_cut() {
    let mut rig = Rig::new(4, None);
    assert!(!String::from_utf8_lossy(&rig.catalogue["voters/all"]).contains("indivisible"));
    rig.leases.clear();
    rig.fail_over(0..3);
    rig.wait(100);
    assert!(rig.cluster.check(Access::Read).is_err());
}

#[test]
fn the_lead_is_offered_for_voters_that_call_only_a_standby_although_no_shard_is_missing() {
    let mut rig = shared(5, |_, _| {});
    rig.act(|cluster| cluster.remove_graph("g", None)).unwrap();
    let process = Process { id: "standby".into(), ..Process::default() };
    rig.act(|cluster| cluster.hello(SessionId(1000), Hello::Standby(process)));
    (0..3).for_each(|node| rig.kill(node));
    for _ in 0..30 {
        rig.act(|cluster| cluster.hear(SessionId(1000), Report::Callers(vec!["n0".into()])));
        rig.wait(1);
    }
    assert!(rig.cluster.should_offer_lead());
}

#[test]
fn nodes_that_are_late_in_turn_among_many_change_the_voters_seldom() {
    let mut rig = shared(300, |_, _| {});
    let mut sets = vec![rig.cluster.status().voters];
    // Each second one more node falls behind with its stamps, and the one that has been so for ten seconds catches up.
    for second in 0..40usize {
        rig.silent = second.saturating_sub(10)..second;
        rig.write();
        for _ in 0..4 {
            rig.silent.clone().for_each(|node| rig.tell(node, Report::Heartbeat(rig.vitals(node))));
            rig.tick_after(Duration::from_millis(250));
            sets.push(rig.cluster.status().voters);
        }
        assert!(rig.is_acknowledged());
    }
    sets.dedup();
    assert!((2..=6).contains(&sets.len()), "{} sets of voters", sets.len());
}
