//! A cut with many machines on each side is found by one round of probes, and the work goes on while it heals.

use super::*;

type IsCut<'a> = &'a dyn Fn(usize, usize) -> bool;

const NODES: usize = 48;

/// Has the nodes make the probes that the leader orders after an event, and no later ones. Returns how many.
fn probe_once(rig: &mut Rig, event: impl FnOnce(&mut Cluster), is_cut: IsCut) -> usize {
    event(&mut rig.cluster);
    let orders = rig.cluster.reconcile().orders.into_iter();
    let probes = Vec::from_iter(orders.filter_map(|(session, order)| {
        let Order::Probe(peer) = order else { return None };
        let from = rig.sessions.iter().position(|&it| it == session)?;
        Some((from, (0..NODES).find(|&to| address(to) == peer)?))
    }));
    for &(from, to) in &probes {
        rig.tell(from, Report::Probed(address(to), !is_cut(from, to)));
    }
    probes.len()
}

/// The ring, one round of probes after the first cut has been reported.
fn ring_after(rig: &mut Rig, (from, to): (usize, usize), is_cut: IsCut) -> Vec<usize> {
    let session = rig.sessions[from];
    let probes = probe_once(rig, |cluster| cluster.hear(session, Report::Probed(address(to), false)), is_cut);
    assert!(probes <= 2 * NODES, "{probes} probes");
    ring(rig)
}

fn ring(rig: &Rig) -> Vec<usize> {
    Vec::from_iter(rig.cluster.members.ring().nodes().iter().map(|node| node.0))
}

#[test]
fn the_smaller_side_of_a_cut_sits_out_whichever_end_finds_it_and_whatever_the_labels() {
    let is_few = |node: usize| node.is_multiple_of(3);
    let many = Vec::from_iter((0..NODES).filter(|&node| !is_few(node)));
    let both_ways = |from, to| is_few(from) != is_few(to);
    let one_way = |from, to| is_few(from) && !is_few(to);
    for (first, is_cut) in [((3, 4), &both_ways as IsCut), ((4, 3), &both_ways), ((3, 4), &one_way)] {
        assert_eq!(ring_after(&mut Rig::new(NODES, None), first, is_cut), many, "{first:?}");
    }
}

#[test]
fn one_cut_link_or_one_node_that_reaches_nobody_costs_one_node() {
    let link = |from, to| [(5, 9), (9, 5)].contains(&(from, to));
    assert_eq!(ring_after(&mut Rig::new(NODES, None), (5, 9), &link).len(), NODES - 1);
    for alone in [5, 9] {
        let ring = ring_after(&mut Rig::new(NODES, None), (5, 9), &|from, to| from == alone || to == alone);
        assert_eq!(ring, Vec::from_iter((0..NODES).filter(|&node| node != alone)));
    }
}

#[test]
fn the_side_that_works_is_not_interrupted_while_a_wide_cut_heals() {
    for first in [(0, 40), (40, 0)] {
        let mut rig = Rig::new(NODES, None);
        rig.label(&Vec::from_iter((0..NODES).map(|node| usize::from(node >= 28))));
        rig.wait(10);
        // The larger rack has a copy of everything.
        assert_eq!(ring_after(&mut rig, first, &|from, to| (from < 28) != (to < 28)), Vec::from_iter(0..28));
        rig.submit_to("g", vec![lone(0, "a")], 1);
        rig.wait(1);
        for _ in 0..2 {
            probe_once(&mut rig, |cluster| cluster.members.probe_cuts(&mut cluster.cx), &|_, _| false);
        }
        assert_eq!((ring(&rig).len(), rig.job(1).state), (NODES, JobState::Running));
        assert!(rig.job(1).resumed_from.is_empty(), "{first:?}");
    }
}

#[test]
fn a_late_probe_does_not_cost_the_checkpoint_that_the_working_side_has_made() {
    let mut rig = Rig::new(8, None);
    rig.label(&[0, 0, 0, 0, 1, 1, 1, 1]);
    rig.wait(30);
    rig.submit_to("g", vec![lone(0, "a")], 1);
    let cut = |rig: &mut Rig, (from, to)| rig.tell(from, Report::Probed(address(to), false));
    // One probe of the survey still gets through, so the first rack seems the smaller side.
    for link in [(0, 4), (0, 5), (0, 6), (0, 7), (1, 4), (2, 4), (3, 5), (3, 6)] {
        cut(&mut rig, link);
    }
    [3, 5, 6, 7].into_iter().for_each(|from| rig.tell(from, Report::Probed(address(4), true)));
    rig.wait(5);
    assert_eq!(ring(&rig), [4, 5, 6, 7]);
    rig.checkpoint(5, 4..8);
    assert_eq!(rig.job(1).checkpointed_superstep, Some(5));
    let restarts = rig.job(1).resumed_from.len();

    // Repair can bring nothing across the cut.
    rig.held_repairs = Some(Vec::new());
    cut(&mut rig, (3, 4));
    // The pass may wait for its members for a while, before it would do without them.
    rig.wait(120);
    assert_eq!(rig.job(1).state, JobState::Running);
    assert!(rig.job(1).resumed_from[restarts..].iter().all(|&superstep| superstep == 5), "it began anew");
    assert_eq!(ring(&rig), [4, 5, 6, 7]);
}

#[test]
fn a_query_can_read_every_shard_although_each_side_of_a_cut_has_both_copies_of_some() {
    let mut rig = Rig::new(NODES, None);
    let snapshot = rig.cluster.tables.snapshots.named("g").unwrap().id();
    let partners = rig.cluster.replication.snapshot_holders(snapshot)[0].clone();
    let is_few = |node: usize| partners.iter().any(|it| it.0 == node);
    let outsider = (0..NODES).find(|&node| !is_few(node)).unwrap();
    let ring = ring_after(&mut rig, (partners[0].0, outsider), &|from, to| is_few(from) != is_few(to));
    assert_eq!(ring.len(), NODES - 2);
    let routes = crate::queries::results::routes_on_either_side(rig.cluster.view(), &[snapshot.body()]);
    assert!(routes.iter().all(|route| !route.sources.is_empty()), "a shard has no source");
}
