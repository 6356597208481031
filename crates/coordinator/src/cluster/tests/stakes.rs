//! What other work has at stake in a silent node should not decide how long a job waits for it.

use super::*;

/// Whether a job with 70 s unsaved is restarted by a pause of 12 s, just before which so many other jobs begin.
fn is_restarted_beside(newcomers: usize) -> bool {
    let mut rig = Rig::new(4, None);
    rig.submit_to("g", vec![lone(0, "a")], 1);
    rig.wait(70);
    for number in 1..=newcomers {
        rig.submit_to("g", vec![lone(number, &format!("user{number}"))], 1);
    }
    rig.wait(1);
    assert_eq!(rig.running().len(), 1 + newcomers);
    rig.hush(1..2, 12);
    rig.hush(0..0, 2);
    !rig.job(1).resumed_from.is_empty()
}

#[test]
fn a_short_pause_restarts_no_long_job_although_others_have_just_begun() {
    assert!(!is_restarted_beside(0));
    assert!(!is_restarted_beside(3), "a minute of work is thrown away");
}

/// Whether a job with 2 s unsaved goes on within 20 s of a cut being found, if another snapshot's has so many unsaved.
fn goes_on_beside(unsaved: u32) -> bool {
    let mut rig = Rig::new(4, None);
    rig.begin(&load_request("k", "h", 1000, None)).unwrap();
    rig.submit_to("g", vec![lone(0, "a")], 1);
    rig.wait(unsaved);
    rig.submit_to("h", vec![lone(1, "b")], 1);
    rig.wait(2);
    assert_eq!(rig.running(), [1, 2]);
    rig.tell(0, Report::Probed(address(2), false));
    assert_eq!(rig.left_out(), ["n2"]);
    rig.wait(20);
    let does_without_it =
        |orders: &BTreeMap<usize, Pass>| !orders.contains_key(&2) && orders[&0].jobs[0].name == "b1";
    rig.passes.values().any(does_without_it)
}

#[test]
fn work_with_seconds_unsaved_goes_on_without_a_node_that_long_work_waits_for() {
    assert!(goes_on_beside(0));
    assert!(goes_on_beside(300), "the short job still waits");
}

#[test]
fn passes_on_one_layout_part_ways_and_the_long_one_goes_on_when_the_node_is_back() {
    let mut rig = Rig::new(4, None);
    rig.submit_to("g", vec![lone(0, "a")], 1);
    let long = rig.pass().0;
    rig.wait(70);
    rig.submit_to("g", vec![lone(1, "b")], 1);
    rig.wait(1);
    rig.hush(1..2, 12);
    let members = |rig: &Rig| Vec::from_iter(rig.passes.values().map(BTreeMap::len));
    assert_eq!((rig.pass().0, members(&rig)), (long, vec![4, 3]));
    rig.hush(0..0, 2);
    assert_eq!((rig.pass().0, members(&rig)), (long, vec![4, 3]));
    (0..2).for_each(|_| rig.finish());
    assert_eq!(
        [1, 2].map(|id| (rig.job(id).state, rig.job(id).resumed_from.len())),
        [0, 1].map(|it| (JobState::Done, it))
    );
}

#[test]
fn a_job_that_is_submitted_meanwhile_does_not_wait_out_the_price_of_a_long_one() {
    let mut rig = Rig::new(4, None);
    rig.submit_to("g", vec![lone(0, "a")], 1);
    rig.wait(300);
    rig.tell(0, Report::Probed(address(2), false));
    rig.submit_to("g", vec![lone(1, "b")], 1);
    rig.wait(2);
    assert_eq!(Vec::from_iter(rig.passes.values().map(BTreeMap::len)), [4, 3]);
    assert_eq!(rig.job(1).resumed_from, [0u64; 0]);
}
