//! A commit credits the copies that their holders have synced, whatever was planned.

use phantom_storage::ReplicaSet;

use super::*;

impl Rig {
    /// Checks that each shard of an object is on two disks, and that the leader knows of just those.
    pub(super) fn assert_credits_only_the_disks(&self, object: Object) {
        let roster = self.cluster.members.roster();
        for (shard, holders) in (0..).zip(self.cluster.replication.holders(object).unwrap()) {
            let on_disks =
                (0..self.disks.len()).filter(|&node| self.disks[node].contains_key(&(object, shard)));
            let mut credited = roster.addresses(&holders);
            credited.sort();
            assert_eq!(credited, Vec::from_iter(on_disks.map(address)), "shard {shard} of {object}");
            assert_eq!(credited.len(), 2, "shard {shard} of {object}");
        }
    }

    /// Has the first member of the oldest pass leave out the second replica of a shard.
    fn shorten_a_route_of_the_pass(&mut self) {
        let (_, members) = self.passes.iter_mut().next().unwrap();
        shorten(&mut members.values_mut().next().unwrap().routes);
    }
}

fn shorten(routes: &mut [Route]) {
    routes[0].replicas = ReplicaSet::new(routes[0].replicas().unwrap()[..1].to_vec(), 1);
}

#[test]
fn an_answer_that_lacks_a_copy_is_stored_again_before_its_job_is_done() {
    let mut rig = Rig::new(4, None);
    rig.submit_to("g", vec![lone(0, "ann")], 1);
    rig.shorten_a_route_of_the_pass();
    let (run, orders) = rig.pass();
    orders.iter().for_each(|(&node, order)| rig.finish_on(node, run, order));
    assert_eq!(rig.job(1).state, JobState::Running);
    rig.finish();
    assert_eq!(rig.job(1).state, JobState::Done);
    rig.assert_credits_only_the_disks(run.output(0));
}

#[test]
fn a_checkpoint_that_lacks_a_copy_does_not_replace_the_last_one() {
    let mut rig = Rig::new(4, None);
    rig.submit_to("g", vec![lone(0, "ann")], 1);
    rig.checkpoint(3, 0..4);
    rig.shorten_a_route_of_the_pass();
    rig.checkpoint(6, 0..4);
    assert_eq!(rig.job(1).checkpointed_superstep, Some(3));
    rig.checkpoint(9, 0..4);
    assert_eq!(rig.job(1).checkpointed_superstep, Some(9));
    rig.assert_credits_only_the_disks(rig.pass().0.checkpoint(9));
}

#[test]
fn copies_that_were_synced_by_earlier_routes_do_not_count() {
    let mut rig = Rig::new(4, None);
    rig.submit_to("g", vec![lone(0, "ann")], 1);
    let (run, orders) = rig.pass();
    rig.act(|cluster| cluster.runs.invalidate_routes_where(|_| true, &mut cluster.cx));
    let latest = rig.versions.insert(run, RouteVersion::default()).unwrap();
    for (node, order) in orders {
        let answers = rig.store_answers(run, &order, [0]);
        rig.tell(node, Report::Run(run, Event::Finished(answers, PassReport::default(), latest)));
    }
    assert_eq!(rig.job(1).state, JobState::Running);
}

#[test]
fn a_load_that_lacks_a_copy_or_a_piece_is_not_committed() {
    for lacks_copy in [true, false] {
        let mut rig = Rig::new(4, None);
        rig.loads_hang = true;
        rig.begin(&load_request("second", "h", 1000, None)).unwrap();
        let (run, orders) = rig.loads.pop_last().unwrap();
        for (node, mut order) in orders {
            rig.store(run.ids(), 0b11, &order.routes);
            if lacks_copy && node == 0 {
                shorten(&mut order.routes);
            }
            rig.store(run.body(), if lacks_copy || node > 0 { 0b11 } else { 0b01 }, &order.routes);
            rig.tell(node, Report::Run(run, Event::Loaded(Some(census()), rig.summary(&order))));
        }
        assert!(rig.cluster.view().tables.snapshots.named("h").is_err());
        assert!(rig.loads.keys().any(|&later| later > run), "it is tried again");
    }
}
