//! Who gets the seat of a node that is lost. The simulation checks that the others then build nothing.

use super::*;

/// So many nodes have two spares, which are the last.
const NODES: usize = 100;
const SPARES: Range<usize> = 98..100;

impl Rig {
    fn with_spares(unsaved_seconds: u32) -> Self {
        let mut rig = Self::new(NODES, None);
        rig.submit_to("g", vec![lone(0, "a")], 1);
        rig.wait(unsaved_seconds);
        rig
    }

    /// For each shard, the node that the pass computes on it.
    fn owners(&self) -> Vec<usize> {
        let orders = self.pass().1;
        let owners =
            orders.iter().flat_map(|(&node, order)| order.routes.iter().map(move |it| (it.shard, node)));
        BTreeMap::from_iter(owners).into_values().collect()
    }

    /// The nodes that have lost shards since, each with who has those now.
    fn changes_since(&self, owners: &[usize]) -> Vec<(usize, usize)> {
        let mut changes =
            Vec::from_iter(owners.iter().copied().zip(self.owners()).filter(|(was, is)| was != is));
        changes.dedup();
        changes
    }
}

#[test]
fn two_nodes_that_are_lost_together_give_their_seats_to_the_two_spares_and_are_spares_when_they_return() {
    let mut rig = Rig::with_spares(1);
    let owners = rig.owners();
    rig.kill(3);
    rig.kill(4);
    rig.wait(1);
    let changes = rig.changes_since(&owners);
    assert!(matches!(changes[..], [(3, a), (4, b)] if a + b == SPARES.sum::<usize>()), "{changes:?}");

    let (run, owners) = (rig.pass().0, rig.owners());
    rig.start(3);
    rig.wait(10);
    assert_eq!(rig.pass().0, run);
    rig.kill(70);
    rig.wait(1);
    assert_eq!(rig.changes_since(&owners), [(70, 3)]);
}

#[test]
fn a_second_loss_while_a_layout_is_being_mended_moves_no_other_seat() {
    let mut rig = Rig::with_spares(1);
    let owners = rig.owners();
    rig.held_builds = Some(Vec::new());
    rig.kill(3);
    rig.wait(1);
    rig.held_builds = None;
    rig.kill(40);
    rig.wait(1);
    assert!(matches!(rig.changes_since(&owners)[..], [(3, _), (40, _)]));
}

#[test]
fn the_seat_of_a_node_that_was_told_to_stop_is_kept_for_a_few_seconds_only() {
    for returns in [true, false] {
        let mut rig = Rig::with_spares(0);
        let owners = rig.owners();
        rig.tell(3, Report::Leaving);
        rig.kill(3);
        rig.wait(3);
        assert!(rig.passes.is_empty());
        if returns {
            rig.start(3);
        }
        rig.wait(3);
        assert_eq!(rig.changes_since(&owners).len(), usize::from(!returns));
    }
}

#[test]
fn a_spare_with_less_memory_takes_no_seat_but_a_share_of_a_new_layout() {
    let mut rig = Rig::new(32, Some(4 << 30));
    rig.kill(31);
    rig.memory = Some(2 << 30);
    rig.start(31);
    rig.submit_to("g", vec![lone(0, "a")], 1);
    rig.wait(1);
    rig.kill(3);
    rig.wait(1);
    assert!(rig.cluster.runs.latest_mending().is_none() && rig.running() == [1]);
}

#[test]
fn a_spare_prepares_the_seat_of_a_silent_node_while_the_pass_waits_and_is_then_given_it() {
    let mut rig = Rig::with_spares(40);
    let (run, owners) = (rig.pass().0, rig.owners());
    rig.hush(3..4, 20);
    let [(spare, 3)] = rig.prepared[..] else { panic!("{:?}", rig.prepared) };
    assert_eq!(rig.pass().0, run);
    rig.hush(3..4, 14);
    assert_eq!((rig.changes_since(&owners), rig.prepared.len()), (vec![(3, spare)], 1));
}

#[test]
fn a_spare_is_free_for_another_seat_once_the_silent_node_has_spoken() {
    let mut rig = Rig::with_spares(100);
    let run = rig.pass().0;
    for node in 0..3 {
        rig.hush(node..node + 1, 26);
        rig.hush(0..0, 1);
    }
    assert_eq!(
        (Vec::from_iter(rig.prepared.iter().map(|&(_, rank)| rank)), rig.pass().0),
        (vec![0, 1, 2], run)
    );
}

#[test]
fn a_slow_node_is_shunned_at_a_loss_only_if_a_spare_is_left_for_its_seat() {
    for lost in [3..4, 3..5] {
        let mut rig = Rig::new(NODES, None);
        rig.edges = 50_000_000_000;
        rig.begin(&load_request("large", "large", 1000, None)).unwrap();
        rig.submit_to("large", vec![lone(0, "a")], 1);
        rig.wait(100);
        let owners = rig.owners();
        rig.cores[50] = 1;
        rig.wait(4);
        rig.held_builds = Some(Vec::new());
        for node in lost.clone() {
            rig.cluster.goodbye(rig.sessions[node]);
        }
        rig.tick_after(Duration::from_secs(1));
        rig.wait(2);
        assert_eq!(rig.cluster.members.shuns_nodes(), lost.len() == 1);
        rig.release_builds(0..NODES);
        assert_eq!(rig.changes_since(&owners).len(), 2);
    }
}
