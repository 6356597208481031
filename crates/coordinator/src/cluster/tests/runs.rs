//! Attempts and layouts on part of the cluster: each counts only where it is, and can end alone.

use std::sync::Arc;

use phantom_protocol::Build;

use super::*;
use crate::ids::NodeId;
use crate::runs::{Group, Launch, LayoutProgress, Progress, Work};

impl Rig {
    /// Lays the snapshot out once more, on two of the nodes.
    fn lay_out_on(&mut self, nodes: [usize; 2]) {
        self.act(|Cluster { tables, members, replication, runs, cx, .. }| {
            let snapshot = tables.snapshots.named("g").unwrap().shape.clone();
            let assignment: Vec<_> =
                (0..snapshot.shards.len()).map(|shard| NodeId(nodes[shard % 2])).collect();
            let launch = Launch {
                work: Work::Layout(snapshot.id),
                group: Arc::new(Group::new(&assignment, members)),
                inputs: Vec::new(),
                replicas: replication.replicas(snapshot.id, members),
                memory: 1,
                progress: Progress::Layout(LayoutProgress::default()),
            };
            let order =
                |run, peers, routes| Order::Build(run, Build { snapshot: snapshot.clone(), peers, routes });
            runs.start(launch, order, members, cx);
        });
    }

    fn free_memory(&self, node: usize) -> u64 {
        self.cluster.runs.ledger().free(&[NodeId(node)], self.cluster.members.roster())
    }
}

#[test]
fn a_layout_takes_memory_only_on_its_members_and_outlives_the_failure_of_others() {
    let mut rig = Rig::new(4, Some(1 << 30));
    let before = rig.free_memory(0);
    rig.lay_out_on([0, 1]);
    assert_eq!([rig.free_memory(0), rig.free_memory(2)], [before - census().bytes, before]);

    rig.kill(3);
    let layouts: Vec<_> = rig.cluster.runs.layouts().map(|layout| layout.group.nodes()).collect();
    assert_eq!(layouts, [[NodeId(0), NodeId(1)]]);
    assert_eq!([rig.free_memory(0), rig.free_memory(2)], [before, before + census().bytes]);
}

#[test]
fn however_attempts_end_all_their_memory_is_given_back() {
    let mut rig = Rig::new(4, Some(1 << 30));
    let idle = rig.free_memory(0) + census().bytes;
    rig.submit((0..3).map(|number| lone(number, "a")).collect());
    rig.finish();
    rig.hush(3..4, 2);
    rig.act(|cluster| cluster.cancel(JobId(2))).unwrap();
    rig.hush(0..0, 1);
    rig.fail(0, Fault::Network(None, "the connection was reset".into()));
    rig.wait(1);
    rig.finish();
    rig.act(|cluster| cluster.remove_graph("g", None)).unwrap();
    assert!((0..4).all(|node| rig.free_memory(node) == idle));
}
