//! The leader asks for checkpoints when it expects a pass to be interrupted, and only then.

use super::*;

fn one_long_pass() -> Rig {
    let mut rig = Rig::new(6, None);
    rig.submit_to("g", vec![lone(0, "a")], 1);
    rig
}

/// For so many seconds, the nodes save whenever they are asked, and never by themselves. Returns how often they did.
fn save_when_asked(rig: &mut Rig, seconds: u32) -> u64 {
    let mut saves = 0;
    for _ in 0..seconds {
        rig.wait(1);
        if !std::mem::take(&mut rig.asked_to_save).is_empty() {
            rig.wait(1);
            rig.checkpoint(rig.now.as_secs(), rig.pass().1.into_keys());
            saves += 1;
        }
    }
    saves
}

#[test]
fn a_pass_gets_further_between_any_two_restarts_of_a_node_or_the_leader() {
    for restarts_leader in [false, true] {
        let mut rig = one_long_pass();
        assert_eq!(save_when_asked(&mut rig, 12), 0, "nothing has failed");
        for node in 0..6 {
            if restarts_leader {
                rig.hand_over();
            } else {
                rig.kill(node);
                rig.start(node);
            }
            save_when_asked(&mut rig, 10);
        }
        let resumed_from = rig.job(1).resumed_from;
        assert!(resumed_from[1..].is_sorted_by(|a, b| a < b) && resumed_from.len() == 6, "{resumed_from:?}");
    }
}

#[test]
fn checkpoints_become_rare_again_when_faults_stop() {
    let mut rig = one_long_pass();
    rig.wait(12);
    rig.kill(0);
    let soon_after = save_when_asked(&mut rig, 60);
    save_when_asked(&mut rig, 600);
    assert!(soon_after >= 5 && save_when_asked(&mut rig, 60) <= 2, "{soon_after}");
}

#[test]
fn a_node_that_is_told_to_stop_is_let_go_once_its_pass_has_saved() {
    let mut rig = one_long_pass();
    let is_up = |rig: &Rig, node: usize| rig.cluster.status().nodes[node].state == api::ProcessState::Up;
    rig.wait(5);
    rig.tell(2, Report::Leaving);
    rig.wait(1);
    assert!(is_up(&rig, 2) && !rig.asked_to_save.is_empty());
    rig.checkpoint(9, 0..6);
    rig.wait(1);
    assert_eq!((is_up(&rig, 2), rig.job(1).resumed_from), (false, vec![9]));

    rig.start(2);
    rig.wait(1);
    assert!(is_up(&rig, 2));
    rig.finish();
    rig.tell(2, Report::Leaving);
    assert!(!is_up(&rig, 2), "an idle node has nothing to hand over");
}

#[test]
fn a_node_that_is_told_to_stop_stays_for_the_checkpoints_of_other_groups() {
    let mut rig = Rig::new(6, None);
    rig.submit_to("g", vec![lone(0, "a"), lone(1, "a")], 2);
    rig.finish();
    rig.wait(5);
    let members = Vec::from_iter(rig.pass().1.into_keys());
    let idle = (0..6).find(|node| !members.contains(node)).unwrap();
    [idle, members[0]].into_iter().for_each(|node| rig.tell(node, Report::Leaving));
    assert_eq!(rig.hush(0..0, 1), 6);
    rig.checkpoint(9, members);
    assert_eq!(rig.hush(0..0, 1), 4);
}

#[test]
fn a_checkpoint_that_new_routes_have_voided_is_asked_for_again() {
    let mut rig = Rig::new(6, None);
    rig.submit_to("g", vec![lone(0, "a"), lone(1, "a")], 2);
    rig.finish();
    rig.wait(5);
    let (run, members) = rig.pass();
    rig.act(Cluster::ask_all_to_save);
    rig.asked_to_save.clear();
    rig.kill((0..6).find(|node| !members.contains_key(node)).unwrap());
    rig.wait(1);
    assert!(rig.asked_to_save.contains(&run));
}

#[test]
fn a_new_leader_does_not_take_turns_for_faults() {
    let mut working = waits::with_room_for_one_large_job();
    for (number, user) in ["ann", "bob"].into_iter().enumerate() {
        working.submit("g", vec![(waits::large(number, user), working::ENDLESS)], 0);
    }
    working.work(900);
    let mut rig = working.rig;
    assert!(!rig.job(1).resumed_from.is_empty());
    rig.act(|cluster| cluster.cancel(JobId(2))).unwrap();
    rig.hand_over();
    rig.asked_to_save.clear();
    assert_eq!(save_when_asked(&mut rig, 600), 0);
}

#[test]
fn stops_that_are_announced_do_not_make_checkpoints_more_frequent() {
    let mut rig = one_long_pass();
    rig.wait(12);
    rig.tell(2, Report::Leaving);
    assert_eq!(save_when_asked(&mut rig, 60), 1);
}

#[test]
fn a_pass_that_fills_the_memory_saves_and_goes_on_with_the_many_nodes_that_have_joined() {
    let line = json!({"name": "ranks", "algorithm": "pagerank", "iterations": 1_000_000});
    let mut rig = waits::with_room(6, waits::need(line.clone())).rig;
    for node in [1, 2, 5] {
        rig.kill(node);
        rig.wait(100);
    }
    rig.submit_to("g", vec![line], 1);
    rig.wait(5);
    assert_eq!(rig.pass().1.len(), 3);
    [1, 2, 5].into_iter().for_each(|node| rig.start(node));
    assert_eq!(save_when_asked(&mut rig, 10), 1);
    assert_eq!((rig.pass().1.len(), rig.job(1).moves), (6, 1));
    assert!(matches!(rig.job(1).resumed_from[..], [(1..)]));
}
