//! Repair gets past what it cannot mend, and past a cut, and no round of it grows with what is kept.

use phantom_runtime::memory::{CountingAllocator, allocations_of_this_thread};

use super::*;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

#[test]
fn a_snapshot_that_is_beyond_repair_does_not_keep_a_later_one_at_a_single_copy() {
    let mut rig = Rig::new(4, None);
    let body = |rig: &Rig, name| rig.cluster.tables.snapshots.named(name).unwrap().id().body();
    rig.begin(&load_request("second", "h", 1000, None)).unwrap();
    let old = body(&rig, "g");
    for node in 0..4 {
        rig.disks[node]
            .iter_mut()
            .filter(|((object, _), _)| *object == old)
            .for_each(|(_, pieces)| *pieces = 1);
        rig.tell(node, Report::Damage);
    }
    rig.wait(10);
    rig.kill(0);
    rig.wait(10);
    rig.kill(1);
    assert!(!rig.cluster.replication.is_missing(body(&rig, "h")));
}

#[test]
fn the_last_copy_of_a_shard_is_fetched_from_a_node_that_sits_out_for_a_cut() {
    let mut rig = Rig::new(5, None);
    rig.kill(0);
    rig.tell(2, Report::Probed(address(1), false));
    rig.submit(vec![lone(0, "a")]);
    rig.tasks.clear();
    rig.wait(5);
    assert_eq!(rig.cluster.status().nodes[1].left_out.as_deref(), Some("it is cut off from n2"));
    assert_eq!((rig.running(), rig.cluster.status().under_replicated), (vec![1], 0));
}

/// The most allocations that any one event has made.
#[derive(Default)]
struct Heaviest(u64);

impl Heaviest {
    /// Applies an event. Returns its orders, which nobody carries out.
    fn weigh(&mut self, rig: &mut Rig, event: impl FnOnce(&mut Cluster)) -> Vec<(SessionId, Order)> {
        rig.now += Duration::from_millis(100);
        let before = allocations_of_this_thread();
        rig.cluster.advance(rig.now);
        event(&mut rig.cluster);
        let effects = rig.cluster.reconcile();
        self.0 = self.0.max(allocations_of_this_thread() - before);
        effects.orders.into_iter().chain(effects.after_commit).collect()
    }
}

#[test]
fn no_event_looks_at_every_shard_of_every_kept_result() {
    const NODES: usize = 16;
    const RESULTS: u64 = 4000;
    let mut rig = Rig::new(NODES, None);
    let snapshot = rig.cluster.tables.snapshots.named("g").unwrap().id();
    let holders = rig.cluster.replication.snapshot_holders(snapshot);
    for output in (1..=RESULTS).map(|number| RunId(snapshot.0 + 1000 + number).output(0)) {
        rig.cluster.replication.add(output, snapshot, &holders);
        for (shard, nodes) in (0..).zip(&holders) {
            nodes.iter().for_each(|node| _ = rig.disks[node.0].insert((output, shard), 1));
        }
    }

    let mut heaviest = Heaviest::default();
    let dead = rig.sessions[0];
    heaviest.weigh(&mut rig, |cluster| cluster.goodbye(dead));
    let mut ticks = 0..2000;
    let mut under_replicated = 1;
    while under_replicated > 0 {
        ticks.next().expect("the copies are rebuilt");
        rig.sessions.iter().for_each(|&it| rig.cluster.hear(it, Report::Heartbeat(Vitals::default())));
        for (session, order) in heaviest.weigh(&mut rig, Cluster::tick) {
            let node = rig.sessions.iter().position(|&open| open == session).unwrap();
            if let Some(report) = rig.obey(node, order) {
                heaviest.weigh(&mut rig, |cluster| cluster.hear(session, report));
            }
        }
        heaviest.weigh(&mut rig, |cluster| under_replicated = cluster.status().under_replicated);
    }
    let shards = RESULTS * holders.len() as u64;
    assert!(heaviest.0 < shards / 10, "{} allocations in one event, with {shards} shards kept", heaviest.0);
}

#[test]
fn what_is_beyond_repair_does_not_starve_a_result_that_only_a_later_round_reaches() {
    for rounds in [1, 2, 4] {
        let mut rig = Rig::new(4, None);
        let old = rig.cluster.tables.snapshots.named("g").unwrap().id();
        for node in 0..4 {
            let rotten = rig.disks[node].iter_mut().filter(|((object, _), _)| *object == old.body());
            rotten.for_each(|(_, pieces)| *pieces = 1);
            rig.tell(node, Report::Damage);
        }
        // Results that are lost stay unsettled, and take several rounds to get past.
        let lost = (0..rounds * 30_000).map(|lane| old.output(lane));
        lost.for_each(|output| rig.cluster.replication.add(output, old, &[]));
        rig.wait(3);

        let sound = old.output(rounds * 15_000 + 15_000);
        let replicas = rig.cluster.replication.replicas(old, &rig.cluster.members);
        let single: Vec<_> = replicas.iter().map(|nodes| vec![nodes[0]]).collect();
        (0..).zip(&single).for_each(|(shard, nodes)| _ = rig.disks[nodes[0].0].insert((sound, shard), 1));
        rig.cluster.replication.add(sound, old, &single);
        rig.wait(15);
        let copies = rig.disks.iter().flat_map(|disk| disk.keys()).filter(|(object, _)| *object == sound);
        assert_eq!(copies.count(), 2 * single.len(), "behind {rounds} rounds of lost results");
    }
}
