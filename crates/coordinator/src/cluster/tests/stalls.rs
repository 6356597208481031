//! Attempts whose members say that they stand still.

use phantom_runtime::progress::{Awaited, PATIENCE, Standstill};

use super::*;

const MEMBERS: Option<Awaited> = Some(Awaited::Members);

fn computing() -> Rig {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![lone(0, "a")]);
    rig
}

/// The first members of the pass say what they have awaited for so long. Returns whether that has ended the attempt.
fn stand_still(rig: &mut Rig, time: Duration, waits: &[Option<Awaited>]) -> bool {
    let (run, members) = rig.pass();
    for (&node, awaited) in members.keys().zip(waits) {
        let standstill = Standstill { time, awaited: awaited.clone(), stuck_for: time };
        rig.tell(node, Report::Run(run, Event::Still(Some(standstill))));
    }
    rig.wait(3);
    rig.cluster.runs.get(run).is_none()
}

#[test]
fn a_pass_goes_on_without_the_member_that_waits_for_nothing() {
    let mut rig = computing();
    assert!(!stand_still(&mut rig, PATIENCE / 2, &[MEMBERS, None, MEMBERS, MEMBERS]));
    assert!(stand_still(&mut rig, PATIENCE, &[MEMBERS, None, MEMBERS, MEMBERS]));
    assert_eq!(Vec::from_iter(rig.pass().1.into_keys()), [0, 2, 3]);
    let status = rig.cluster.status();
    assert!(status.nodes[1].left_out.as_ref().unwrap().contains("no progress") && status.stalled.is_empty());
}

#[test]
fn a_pass_is_not_stalled_while_one_member_advances_or_has_not_been_heard_lately() {
    let mut rig = computing();
    assert!(!stand_still(&mut rig, 100 * PATIENCE, &[None, MEMBERS, MEMBERS]));
    assert!(rig.cluster.status().stalled.is_empty());
    rig.wait(20);
    let run = rig.pass().0;
    let standstill = Standstill { time: 100 * PATIENCE, awaited: None, stuck_for: 100 * PATIENCE };
    rig.tell(3, Report::Run(run, Event::Still(Some(standstill))));
    rig.wait(3);
    assert_eq!(rig.pass().0, run);
}

#[test]
fn a_wait_that_is_judged_elsewhere_is_only_shown_until_it_ends() {
    let mut rig = computing();
    let peer = Some(Awaited::Peer(address(3).to_string()));
    for (awaited, shown) in
        [(Some(Awaited::Disk), "its disk".into()), (peer, rig.cluster.status().nodes[3].process.id.clone())]
    {
        assert!(!stand_still(&mut rig, 100 * PATIENCE, &[MEMBERS, MEMBERS, awaited, MEMBERS]));
        let status = rig.cluster.status();
        let [stalled] = &status.stalled[..] else { panic!("{status:?}") };
        assert_eq!((&stalled.node, &stalled.waits_for), (&status.nodes[2].process.id, &Some(shown)));
    }
    rig.tell(2, Report::Run(rig.pass().0, Event::Still(None)));
    assert!(rig.cluster.status().stalled.is_empty());
}

#[test]
fn members_that_wait_for_each_other_are_stopped_much_later_and_nobody_is_blamed() {
    let mut rig = computing();
    assert!(!stand_still(&mut rig, 9 * PATIENCE, &[MEMBERS; 4]));
    assert!(stand_still(&mut rig, 10 * PATIENCE, &[MEMBERS; 4]));
    assert_eq!(rig.pass().1.len(), 4);
}

#[test]
fn work_that_keeps_stalling_gets_twice_as_long_each_time_and_then_fails_with_the_reason() {
    let mut rig = computing();
    for stalls in 0..5 {
        let patience = 10 * PATIENCE * (1 << stalls);
        assert!(!stand_still(&mut rig, patience - Duration::from_secs(1), &[MEMBERS; 4]));
        assert!(stand_still(&mut rig, patience, &[MEMBERS; 4]));
    }
    let job = rig.job(1);
    assert!(job.state == JobState::Failed && format!("{job:?}").contains("waited for each other"), "{job:?}");
}
