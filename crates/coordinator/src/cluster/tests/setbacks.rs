//! A node that is involved whenever the same work is interrupted is left out, whatever its heartbeats and probes say.

use super::*;

fn lost(peer: usize) -> Fault {
    Fault::Network(Some(address(peer)), "it did not answer".into())
}

fn one_job_running() -> Rig {
    let mut rig = Rig::new(5, None);
    rig.submit_to("g", vec![lone(0, "a")], 1);
    rig
}

fn members(rig: &Rig) -> Vec<usize> {
    rig.pass().1.into_keys().collect()
}

#[test]
fn a_node_whose_connections_stop_a_pass_again_and_again_is_left_out_for_a_while() {
    // It may be the one that is lost, the one that loses the others, or both if it can open no file.
    for pairs in [[(0, 2), (0, 2), (0, 2)], [(2, 0), (2, 1), (2, 3)], [(2, 2), (2, 2), (2, 2)]] {
        let mut rig = one_job_running();
        for (reporter, peer) in pairs {
            assert_eq!(members(&rig), [0, 1, 2, 3, 4]);
            rig.fail(reporter, lost(peer));
            rig.tell(reporter, Report::Probed(address(peer), true));
            rig.wait(1);
        }
        assert_eq!(members(&rig), [0, 1, 3, 4]);
        assert!(rig.cluster.status().nodes[2].left_out.as_ref().unwrap().contains("it did not answer"));
        rig.wait(20);
        assert_eq!(rig.cluster.status().nodes[2].left_out, None);
        rig.finish();
    }
}

#[test]
fn faults_with_checkpoints_between_them_leave_nobody_out() {
    let mut rig = one_job_running();
    for superstep in 1..10 {
        rig.fail(0, lost(2));
        rig.wait(1);
        rig.checkpoint(superstep, 0..5);
    }
    assert_eq!(members(&rig).len(), 5);
}

#[test]
fn faults_on_a_starved_host_leave_nobody_out() {
    let mut rig = one_job_running();
    rig.hush(1..3, 4);
    rig.hush(0..0, 1);
    for _ in 0..10 {
        rig.fail(0, lost(2));
        rig.wait(1);
    }
    assert_eq!(members(&rig).len(), 5);
}

#[test]
fn the_node_that_is_first_to_notice_the_deaths_of_others_is_not_left_out() {
    let mut rig = one_job_running();
    for dead in 1..5 {
        rig.fail(0, lost(dead));
        rig.kill(dead);
        rig.start(dead);
        rig.wait(1);
    }
    assert_eq!(members(&rig).len(), 5);
}

#[test]
fn a_load_gets_past_a_node_that_fails_again_and_again_although_it_commits_other_work() {
    let mut rig = Rig::new(4, None);
    rig.loads_hang = true;
    rig.begin(&load_request("second", "h", 1000, None)).unwrap();
    for number in 0..8 {
        rig.submit_to("g", vec![lone(number, "a")], 1);
        rig.wait(1);
        rig.finish();
        rig.kill(3);
        rig.start(3);
        rig.wait(20);
    }
    assert_eq!(rig.loads.len(), 4, "three attempts are interrupted, and the fourth is not");
}

#[test]
fn a_rack_whose_sessions_broke_under_work_is_probed_and_sits_out_although_it_is_the_larger() {
    let mut rig = Rig::new(7, None);
    rig.label(&[0, 0, 1, 1, 1, 1, 1]);
    rig.wait(10);
    rig.submit_to("g", vec![lone(0, "a")], 1);
    rig.finish();
    rig.submit_to("g", vec![lone(1, "a")], 1);
    (2..7).for_each(|node| rig.kill(node));
    let mut probes = Vec::new();
    for node in 2..7 {
        rig.sessions[node] = SessionId(100 + node as u64);
        rig.cluster.hello(rig.sessions[node], Hello::Node(rig.hello(node)));
        let orders = rig.cluster.reconcile().orders.into_iter();
        probes.extend(orders.filter(|(_, order)| matches!(order, Order::Probe(_))));
    }
    for (session, order) in probes {
        let Order::Probe(peer) = order else { unreachable!() };
        assert!(rig.sessions[..2].contains(&session));
        rig.act(|cluster| cluster.hear(session, Report::Probed(peer, false)));
    }
    assert_eq!(rig.left_out(), ["n2", "n3", "n4", "n5", "n6"]);
}

/// Has each attempt at a job meet a fault at once, for so long. Returns how many there were.
fn fail_every_attempt(rig: &mut Rig, seconds: u32, fault: &Fault) -> usize {
    let fails = |_: &u32| {
        rig.tick_after(Duration::from_millis(250));
        let member = rig.passes.values().flat_map(BTreeMap::keys).next().copied();
        member.map(|member| rig.fail(member, fault.clone())).is_some()
    };
    (0..4 * seconds).filter(fails).count()
}

#[test]
fn work_that_meets_faults_of_the_network_for_no_known_cause_rests_ever_longer_and_then_fails_with_the_fault()
{
    for fault in [Fault::Network(None, "it did not answer".into()), lost(1)] {
        let mut rig = Rig::new(2, None);
        rig.submit_to("g", vec![lone(0, "a")], 1);
        let at_first = fail_every_attempt(&mut rig, 60, &fault);
        assert!((8..16).contains(&at_first), "{at_first} attempts");
        assert!(rig.job(1).waiting.unwrap().contains("it did not answer"));
        assert_eq!(at_first + fail_every_attempt(&mut rig, 600, &fault), 32);
        assert_eq!((rig.job(1).state, rig.job(1).error.unwrap()), (JobState::Failed, fault.to_string()));
    }
}

#[test]
fn faults_of_the_network_that_deaths_explain_never_fail_a_job() {
    let mut rig = one_job_running();
    for _ in 0..40 {
        let members = members(&rig);
        rig.fail(members[0], lost(members[1]));
        rig.kill(members[1]);
        rig.start(members[1]);
        rig.wait(1);
    }
    assert_eq!(rig.running(), [1]);
}
