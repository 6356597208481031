use super::*;

fn on_machine(machine: &str) -> Process {
    Process { machine: machine.into(), ..Process::default() }
}

/// Two nodes on each of four machines. Returns the nodes that are sent something.
fn supply(keepers: &mut Keepers, now: Duration) -> Vec<u64> {
    let machines = ["a", "a", "b", "b", "c", "c", "d", "d"].map(on_machine);
    keepers.review(now, |_| true, (0..).map(SessionId).zip(&machines));
    keepers.supply(&Tail::default(), false, now).into_iter().map(|(session, ..)| session.0).collect()
}

#[test]
fn a_write_waits_for_two_machines_and_keepers_that_fail_or_fall_silent_are_replaced() {
    let mut keepers = Keepers::default();
    let stamp = RunId(1);
    keepers.note_commit(stamp);
    assert_eq!(supply(&mut keepers, Duration::ZERO), [0, 2, 4]);
    keepers.hear(SessionId(0), true, Duration::ZERO);
    keepers.hear(SessionId(2), false, Duration::ZERO);
    // What follows a failure has a gap before it.
    keepers.hear(SessionId(2), true, Duration::ZERO);
    assert_eq!(supply(&mut keepers, PATIENCE / 2), [3]);
    assert_eq!(supply(&mut keepers, PATIENCE), [5]);
    assert!(!keepers.have(stamp, 2));
    keepers.hear(SessionId(5), true, PATIENCE);
    assert!(keepers.have(stamp, 2));

    keepers.hear(SessionId(4), true, PATIENCE);
    keepers.note_commit(RunId(2));
    assert_eq!(supply(&mut keepers, PATIENCE), [0, 3, 5]);
}

#[test]
fn keepers_without_room_for_a_base_count_only_if_no_other_machine_has_room() {
    let mut keepers = Keepers::default();
    let stamp = RunId(1);
    keepers.note_commit(stamp);
    assert_eq!(supply(&mut keepers, Duration::ZERO), [0, 2, 4]);
    for session in [0, 2, 4].map(SessionId) {
        keepers.note_lack_of_base(session);
        keepers.hear(session, true, Duration::ZERO);
    }
    assert_eq!(supply(&mut keepers, Duration::ZERO), [6]);
    assert!(!keepers.have(stamp, 2) && !keepers.have_a_copy(stamp));

    keepers.hear(SessionId(6), false, Duration::ZERO);
    assert_eq!(supply(&mut keepers, Duration::ZERO), [7]);
    keepers.note_lack_of_base(SessionId(7));
    keepers.hear(SessionId(7), true, Duration::ZERO);
    assert!(supply(&mut keepers, Duration::ZERO).is_empty() && keepers.have(stamp, 2));
}

fn fail_all(keepers: &mut Keepers) -> usize {
    let mut failures = 0;
    while let sessions = supply(keepers, Duration::ZERO)
        && !sessions.is_empty()
    {
        failures += sessions.len();
        sessions.into_iter().for_each(|session| keepers.hear(SessionId(session), false, Duration::ZERO));
    }
    failures
}

#[test]
fn a_write_goes_without_a_keeper_only_once_every_node_has_failed_since_its_commit() {
    let mut keepers = Keepers::default();
    keepers.note_commit(RunId(1));
    fail_all(&mut keepers);
    assert!(keepers.have(RunId(1), 2));
    keepers.note_commit(RunId(2));
    assert!(!keepers.have_a_copy(RunId(2)));
    assert_eq!(fail_all(&mut keepers), 8);
    assert!(keepers.have(RunId(2), 2));
}

#[test]
fn a_stream_of_writes_that_no_disk_takes_holds_up_none_of_them_for_ever() {
    let mut keepers = Keepers::default();
    for stamp in 1..10 {
        keepers.note_commit(RunId(stamp));
        let sessions = supply(&mut keepers, Duration::ZERO);
        sessions.into_iter().for_each(|session| keepers.hear(SessionId(session), false, Duration::ZERO));
    }
    supply(&mut keepers, Duration::ZERO);
    assert!(keepers.have(RunId(1), 2) && !keepers.have_a_copy(RunId(9)));
}

#[tokio::test(start_paused = true)]
async fn a_keeper_that_never_catches_up_counts_for_a_write_once_it_has_all_of_that() {
    use phantom_catalogue::{Catalogue, Change, Memory};

    let (leader, _) = Catalogue::new(Memory::default()).campaign("leader", Duration::ZERO).await;
    let mut keepers = Keepers::default();
    let machine = on_machine("a");
    keepers.review(Duration::ZERO, |_| true, [(SessionId(0), &machine)].into_iter());
    let mut has_first = Vec::new();
    // Each write takes three parts, and only one part is sent between two of them.
    for stamp in 1..=4 {
        let put = |number| Change::Put(format!("{stamp} {number}"), vec![0; PART_BYTES].into());
        leader.write((0..3).map(put).collect()).await.unwrap();
        keepers.note_commit(RunId(stamp));
        assert_eq!(keepers.supply(leader.tail(), false, Duration::ZERO).len(), 1);
        keepers.hear(SessionId(0), true, Duration::ZERO);
        has_first.push(keepers.have_a_copy(RunId(1)));
    }
    assert_eq!(has_first, [false, false, true, true]);
    assert!(!keepers.have_a_copy(RunId(2)));
}

#[test]
fn a_keeper_that_dies_midway_does_not_hide_that_another_has_had_the_stamp() {
    let stamp = RunId(1);
    let whole = Progress { steps: 3, stamp: Some(stamp) };
    // Writes without a stamp have followed, and this one has been sent some of them too.
    let midway = Progress { steps: 5, stamp: None };
    for answers in [[whole, midway], [midway, whole]] {
        let mut keepers = Keepers::default();
        keepers.note_commit(stamp);
        assert_eq!(supply(&mut keepers, Duration::ZERO), [0, 2, 4]);
        for (session, progress) in [0, 2].map(SessionId).into_iter().zip(answers) {
            keepers.keepers.get_mut(&session).unwrap().unanswered = [(progress, 0)].into();
            keepers.hear(session, true, Duration::ZERO);
        }
        keepers.review(Duration::ZERO, |session| session == SessionId(4), std::iter::empty());
        assert!(keepers.have_a_copy(stamp));
        assert_eq!(keepers.kept.steps, 5);
    }
}

#[test]
fn a_keeper_that_has_given_up_its_base_is_sent_another_and_counts_again_if_it_takes_that() {
    let mut keepers = Keepers::default();
    let machine = on_machine("a");
    keepers.note_commit(RunId(1));
    keepers.review(Duration::ZERO, |_| true, [(SessionId(0), &machine)].into_iter());
    let mut parts_sent = |now, has_room: bool| {
        let parts = keepers.supply(&Tail::default(), true, now).len();
        for _ in 0..parts {
            if !has_room {
                keepers.note_lack_of_base(SessionId(0));
            }
            keepers.hear(SessionId(0), true, now);
        }
        (parts, keepers.keepers[&SessionId(0)].lacks_base)
    };
    assert_eq!(parts_sent(Duration::ZERO, false), (2, true));
    assert_eq!(parts_sent(BASE_RETRY / 2, true), (0, true));
    assert_eq!(parts_sent(BASE_RETRY, false), (1, true));
    assert_eq!(parts_sent(2 * BASE_RETRY, true), (1, false));
    assert_eq!(parts_sent(4 * BASE_RETRY, true), (0, false));
}

#[test]
fn a_write_waits_for_a_keeper_in_a_second_rack_which_gets_one_even_if_it_comes_last() {
    let in_rack = |(machine, rack): (&str, &str)| Process { rack: Some(rack.into()), ..on_machine(machine) };
    let nodes = [("a", "x"), ("b", "x"), ("c", "x"), ("d", "x"), ("e", "y")].map(in_rack);
    for first_up in [4, 5] {
        let mut keepers = Keepers::default();
        let stamp = RunId(1);
        keepers.note_commit(stamp);
        for up in [first_up, 5] {
            keepers.review(Duration::ZERO, |_| true, (0..).map(SessionId).zip(&nodes[..up]));
        }
        assert_eq!(keepers.supply(&Tail::default(), false, Duration::ZERO).len(), 8 - first_up);
        (0..4).for_each(|session| keepers.hear(SessionId(session), true, Duration::ZERO));
        assert!(!keepers.have(stamp, 2));
        keepers.hear(SessionId(4), true, Duration::ZERO);
        assert!(keepers.have(stamp, 2));
    }
}

#[test]
fn a_keeper_beside_the_embedded_store_is_not_enough_however_slow_the_others_are() {
    let mut keepers = Keepers::default();
    let host = Voter::of(&on_machine("a"));
    keepers.note_commit(RunId(1));
    supply(&mut keepers, Duration::ZERO);
    keepers.hear(SessionId(0), true, Duration::ZERO);
    (1..9).for_each(|turn| drop(supply(&mut keepers, turn * PATIENCE)));
    assert!(keepers.have_a_copy(RunId(1)) && !keepers.have_apart_from(&host, RunId(1)));
    keepers.hear(SessionId(2), true, 9 * PATIENCE);
    assert!(keepers.have_apart_from(&host, RunId(1)));
}

#[test]
fn the_second_of_two_machines_is_tried_again_for_each_write_after_it_has_failed() {
    let machines = ["a", "b"].map(on_machine);
    let mut keepers = Keepers::default();
    for (stamp, is_tried) in [(1, true), (1, false), (2, true)] {
        keepers.note_commit(RunId(stamp));
        keepers.review(Duration::ZERO, |_| true, (0..).map(SessionId).zip(&machines));
        let supplies = keepers.supply(&Tail::default(), false, Duration::ZERO);
        assert_eq!(supplies.iter().any(|(session, _)| *session == SessionId(1)), is_tried);
        keepers.hear(SessionId(0), true, Duration::ZERO);
        keepers.hear(SessionId(1), false, Duration::ZERO);
    }
}

#[test]
fn a_keeper_whose_tail_has_rotted_is_sent_a_base_at_once_and_counts_only_when_it_has_that() {
    let mut keepers = Keepers::default();
    let host = Voter::of(&on_machine("a"));
    let machine = on_machine("b");
    let supply_and_keep = |keepers: &mut Keepers| {
        let parts = keepers.supply(&Tail::default(), true, Duration::ZERO);
        parts.iter().for_each(|(session, _)| keepers.hear(*session, true, Duration::ZERO));
        parts
    };
    keepers.note_commit(RunId(1));
    keepers.review(Duration::ZERO, |_| true, [(SessionId(0), &machine)].into_iter());
    supply_and_keep(&mut keepers);
    keepers.renew_base(SessionId(0));
    assert!(!keepers.have_apart_from(&host, RunId(1)));
    assert!(matches!(supply_and_keep(&mut keepers)[..], [(_, Part { content: Content::Base(_), .. })]));
    assert!(keepers.have_apart_from(&host, RunId(1)));
}

#[test]
fn a_keeper_that_has_failed_is_tried_again_as_soon_as_it_has_room() {
    let mut keepers = Keepers::default();
    keepers.note_commit(RunId(1));
    fail_all(&mut keepers);
    keepers.renew_base(SessionId(4));
    assert_eq!(supply(&mut keepers, Duration::ZERO), [4]);
}

#[tokio::test(start_paused = true)]
async fn a_keeper_that_carries_on_under_a_new_leader_is_sent_the_catalogue_and_not_its_history() {
    use phantom_catalogue::{Catalogue, Change, Memory};

    const JOB_BYTES: usize = 100_000;
    let (leader, _) = Catalogue::new(Memory::default()).campaign("leader", Duration::ZERO).await;
    for stamp in 1..=20 {
        let history = serde_json::json!({"closed": 0, "stamps": [{"start": 1, "end": stamp}]});
        let root = serde_json::json!({"cluster": 1, "batches": 0, "jobs": 0, "history": history});
        let job = Change::Put("job".into(), vec![stamp; JOB_BYTES].into());
        leader.write(vec![job, Change::Put("cluster/1".into(), root.to_string().into())]).await.unwrap();
    }
    let mut keepers = Keepers::default();
    let machine = on_machine("a");
    keepers.note_tail(SessionId(0), Some(RunId(20)));
    keepers.note_commit(RunId(20));
    keepers.review(Duration::ZERO, |_| true, [(SessionId(0), &machine)].into_iter());
    let mut bytes = 0;
    for (session, part) in keepers.supply(leader.tail(), true, Duration::ZERO) {
        assert!(!keepers.have_a_copy(RunId(20)));
        let (Content::Writes(stretch) | Content::Base(BasePart { stretch, .. })) = part.content;
        bytes += stretch.bytes();
        keepers.hear(session, true, Duration::ZERO);
    }
    assert!(keepers.have_a_copy(RunId(20)) && bytes < 4 * JOB_BYTES, "{bytes}");
}

#[test]
fn the_catalogue_is_in_custody_only_while_a_keeper_apart_from_its_host_has_a_base() {
    let machines = ["host", "other"].map(on_machine);
    let candidates = || (0..).map(SessionId).zip(&machines);
    let stamp = Some(RunId(1));
    for (has_room, custody) in [(true, Custody::Whole), (false, Custody::Lacking)] {
        let mut keepers = Keepers::default();
        keepers.outlast(Some(&Voter::of(&machines[0])), candidates());
        keepers.note_commit(RunId(1));
        keepers.review(Duration::ZERO, |_| true, candidates());
        keepers.renew_base(SessionId(1));
        keepers.supply(&Tail::default(), true, Duration::ZERO);
        for session in [0, 0, 1].map(SessionId) {
            keepers.hear(session, true, Duration::ZERO);
        }
        assert_eq!(keepers.custody(stamp, 2), Custody::Awaited);
        if !has_room {
            keepers.note_lack_of_base(SessionId(1));
        }
        keepers.hear(SessionId(1), true, Duration::ZERO);
        assert_eq!(keepers.custody(stamp, 2), custody);
        keepers.review(Duration::ZERO, |session| session.0 == 0, candidates().take(1));
        assert_eq!(keepers.custody(stamp, 2), Custody::Awaited);
    }
}
