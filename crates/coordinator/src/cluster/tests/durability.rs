//! Nothing is confirmed until all that is needed to read it would survive any one machine or rack.

use std::collections::BTreeSet;

use super::*;
use crate::tables::records::Record;

impl Rig {
    /// Whether the disks of these nodes have every shard of an object in two racks. Without labels each is a rack.
    fn has_twice(&self, object: Object, nodes: Range<usize>) -> bool {
        let copies = self.copies_on(nodes);
        (0..self.cluster.graphs()[0].shards).all(|shard| {
            let holders = copies.get(&(object, shard)).into_iter().flatten();
            BTreeSet::from_iter(holders.map(|node| self.racks.get(*node).unwrap_or(node))).len() > 1
        })
    }

    pub(super) fn release_repairs(&mut self) {
        for (node, task) in self.held_repairs.take().unwrap() {
            let listing = self.obey(node, Order::Repair(task)).unwrap();
            self.tell(node, listing);
        }
        self.wait(1);
    }

    /// Replaces `g` by a load that has stored everything, and has yet to end.
    fn store_snapshot(&mut self) -> (RunId, BTreeMap<usize, Load>) {
        self.act(|cluster| cluster.remove_graph("g", None)).unwrap();
        self.loads_hang = true;
        self.load("second");
        let (run, orders) = self.loads.pop_last().unwrap();
        for (&node, order) in &orders {
            self.finish_load(run, order);
            self.tell(node, Report::Run(run, Event::TopologyStored(None, self.summary(order))));
            self.tell(node, Report::Run(run, Event::AllStored(self.summary(order))));
        }
        (run, orders)
    }

    fn end_stored_load(&mut self, run: RunId, orders: &BTreeMap<usize, Load>) {
        for (&node, order) in orders {
            self.tell(node, Report::Run(run, Event::Loaded(Some(census()), self.summary(order))));
        }
    }

    /// A node finds that one of its shards of an object is damaged.
    fn spoil(&mut self, node: usize, object: Object) {
        let copy = *self.disks[node].keys().find(|(other, _)| *other == object).unwrap();
        self.disks[node].remove(&copy);
        self.tell(node, Report::Spoilt([object].into()));
        self.tell(node, Report::Damage);
    }
}

/// Three machines of one rack are up, and node 3, which is the other rack, has long been down.
fn before_the_second_rack() -> Rig {
    let mut rig = Rig::new(4, None);
    rig.label(&[0, 0, 0, 1]);
    rig.wait(5);
    rig.kill(3);
    rig.disks[3].clear();
    rig.wait(70);
    rig
}

#[test]
fn a_job_is_not_done_while_the_ids_of_its_snapshot_have_one_copy() {
    let mut rig = Rig::new(4, None);
    let ids = rig.cluster.tables.snapshots.named("g").unwrap().id().ids();
    rig.held_repairs = Some(Vec::new());
    rig.kill(3);
    rig.submit(vec![lone(0, "a")]);
    rig.wait(1);
    rig.finish();
    rig.wait(5);
    assert_eq!(rig.job(1).state, JobState::Running);
    rig.release_repairs();
    assert!(rig.job(1).state == JobState::Done && rig.has_twice(ids, 0..3));
}

#[test]
fn only_the_ids_are_copied_for_a_job_that_ends_without_a_silent_machine() {
    let mut rig = Rig::new(4, None);
    let snapshot = rig.cluster.tables.snapshots.named("g").unwrap().id();
    rig.submit(vec![lone(0, "a")]);
    assert_eq!(rig.hush(3..4, 3), 4);
    let (run, orders) = rig.passes.pop_last().unwrap();
    orders.iter().for_each(|(&node, order)| rig.finish_on(node, run, order));
    assert_eq!(rig.job(1).state, JobState::Done);
    assert!(rig.has_twice(snapshot.ids(), 0..3) && !rig.has_twice(snapshot.body(), 0..3));
}

#[test]
fn a_silent_machines_ids_do_not_count_again_when_another_fault_interrupts_the_work_without_it() {
    let mut rig = Rig::new(4, None);
    let ids = rig.cluster.tables.snapshots.named("g").unwrap().id().ids();
    let is_durable = |rig: &Rig| rig.cluster.replication.is_durable(ids, &rig.cluster.members);
    let silent = rig.cluster.members.ring().nodes()[3];
    rig.cluster.members.bypass(vec![silent]);
    rig.kill(0);
    rig.start(0);
    rig.hush(3..4, 2);
    assert!(!is_durable(&rig) || rig.has_twice(ids, 0..3));
    rig.hush(0..0, 2);
    assert!(is_durable(&rig));
}

#[test]
fn ids_do_not_count_on_a_machine_that_is_shown_as_down_because_others_cannot_reach_it() {
    let mut rig = Rig::new(4, None);
    let ids = rig.cluster.tables.snapshots.named("g").unwrap().id().ids();
    rig.held_repairs = Some(Vec::new());
    (0..3).for_each(|node| rig.tell(node, Report::Probed(address(3), false)));
    assert_eq!(rig.cluster.status().nodes[3].state, api::ProcessState::Down);
    rig.submit(vec![lone(0, "a")]);
    rig.wait(1);
    rig.finish();
    assert_eq!(rig.job(1).state, JobState::Running);
    rig.release_repairs();
    assert!(rig.job(1).state == JobState::Done && rig.has_twice(ids, 0..3));
}

#[test]
fn a_job_whose_ids_are_lost_while_its_commit_is_held_does_not_hang() {
    let mut rig = Rig::new(2, None);
    let ids = rig.cluster.tables.snapshots.named("g").unwrap().id().ids();
    rig.submit(vec![lone(0, "a")]);
    (0..2).for_each(|node| rig.spoil(node, ids));
    rig.finish();
    rig.wait(100);
    assert_eq!(rig.job(1).state, JobState::Failed);
}

#[test]
fn a_load_and_its_early_job_are_confirmed_in_a_rack_that_has_come_up_meanwhile() {
    let mut rig = before_the_second_rack();
    let (snapshot, orders) = rig.store_snapshot();
    rig.start(3);
    rig.submit(vec![lone(0, "a")]);
    rig.end_stored_load(snapshot, &orders);
    assert!(rig.has_twice(snapshot.body(), 0..4) && rig.has_twice(snapshot.ids(), 0..4));
    assert!(rig.loads.is_empty(), "its input is not read again");
    rig.wait(1);
    let output = rig.pass().0.output(0);
    rig.finish();
    assert!(rig.job(1).state == JobState::Done && rig.has_twice(output, 0..4));
}

#[test]
fn a_sum_is_confirmed_in_a_rack_that_has_come_up_meanwhile() {
    let mut rig = before_the_second_rack();
    pieces::submit_split(&mut rig, vec![pieces::sum_over("split", 100)], 2);
    while !rig.passes.is_empty() {
        rig.finish();
    }
    assert_eq!(rig.sums.len(), 1);
    rig.start(3);
    rig.finish_sums();
    assert_ne!(rig.job(1).state, JobState::Done, "the ids are still in one rack");
    rig.tick_after(Duration::from_millis(100));
    assert!(rig.job(1).state == JobState::Done && rig.job(1).stored_on.contains(&"m3".into()));
}

#[test]
fn a_copy_that_was_found_damaged_before_its_commit_is_made_again_first() {
    let mut rig = Rig::new(2, None);
    let (snapshot, orders) = rig.store_snapshot();
    rig.spoil(0, snapshot.body());
    rig.wait(1);
    rig.end_stored_load(snapshot, &orders);
    assert!(rig.has_twice(snapshot.body(), 0..2));

    rig.submit(vec![lone(0, "a")]);
    let (run, orders) = rig.pass();
    rig.finish_on(0, run, &orders[&0]);
    rig.spoil(1, run.output(0));
    rig.finish_on(1, run, &orders[&1]);
    assert_eq!(rig.job(1).state, JobState::Running);
    rig.finish();
    assert!(rig.job(1).state == JobState::Done && rig.has_twice(run.output(0), 0..2));
}

#[test]
fn origins_that_are_lost_are_written_off_but_not_those_that_are_away_with_their_snapshot() {
    let mut rig = Rig::new(4, None);
    let id = rig.cluster.tables.snapshots.named("g").unwrap().id();
    let stored = rig.catalogue.get_mut(&rig.cluster.tables.snapshots[id].name()).unwrap();
    let mut record: Value = serde_json::from_slice(stored).unwrap();
    record["origin_pieces"] = json!(vec![1; rig.cluster.graphs()[0].shards as usize]);
    *stored = serde_json::to_vec(&record).unwrap().into();
    for disk in &mut rig.disks {
        disk.extend(Vec::from_iter(disk.keys().map(|&(_, shard)| ((id.origins(), shard), 1))));
    }
    rig.hand_over();
    let holders = rig.copies_on(0..4).remove(&(id.origins(), 0)).unwrap();
    holders.iter().for_each(|&node| rig.kill(node));
    rig.wait(100);
    assert!(rig.cluster.replication.lists(id.origins()));

    rig.disks[holders[0]].remove(&(id.origins(), 0));
    rig.start(holders[0]);
    rig.wait(30);
    assert!(rig.cluster.replication.lists(id.origins()), "the other holder may return");
    assert_eq!(rig.cluster.status().under_replicated, 0);
    rig.act(|cluster| cluster.give_up_nodes(&[])).unwrap();
    rig.wait(30);
    assert_eq!(rig.cluster.status().under_replicated, 0);
    rig.hand_over();
    assert!(!rig.cluster.replication.lists(id.origins()));
}
