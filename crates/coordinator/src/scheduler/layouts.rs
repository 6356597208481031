//! Policy for layouts: which one a snapshot's passes run on, when one is built, and when one is dropped.
//!
//! A snapshot has one layout, over the whole ring. It is built when the snapshot has work, and kept while its
//! group is whole and memory allows.

use phantom_protocol::RunId;
use phantom_protocol::memory::mebibytes;

use super::decision::{Decision, Need, Obstacle, Verdict, Wait};
use crate::ids::{LayoutId, NodeId};
use crate::runs::{Layout, Work, memory};
use crate::view::View;
use crate::{placement, sizing};

/// How many layouts that no pass uses are kept when memory is not what limits them.
const IDLE_LAYOUTS: usize = 2;

/// The layout on which a snapshot's next pass runs, or else the next step towards one.
pub fn choose(view: View<'_>, snapshot: RunId) -> Result<&Layout, Verdict> {
    let loss = || view.describe_loss(snapshot);
    match (view.members.too_few_machines(), view.replication.lacks_shards(snapshot)) {
        (Some(few), true) => return Err(wait(format!("{few}; {}", loss()))),
        (Some(few), false) => return Err(wait(few)),
        (None, true) if view.replication.is_mending(snapshot) => return Err(wait(loss())),
        (None, true) => return Err(fail_unless_nodes_return(view, snapshot, loss())),
        (None, false) => {}
    }
    if view.runs.attempt_at(&Work::Layout(snapshot)).is_some() {
        return Err(Obstacle::Building.into());
    }
    match view.runs.layouts_of(snapshot).next() {
        // Nodes that have joined are worth a new layout, but not worth interrupting a pass for.
        Some(layout) if is_outgrown(view, layout) && !view.runs.is_in_use(layout.id) => {
            Err(Decision::DropLayout(layout.id).into())
        }
        Some(layout) => Ok(layout),
        None => Err(build(view, snapshot)),
    }
}

/// Whether nodes have joined since a layout was built, so that a new one would leave more room on each.
pub fn is_outgrown(view: View, layout: &Layout) -> bool {
    layout.group.ring_size() < view.members.ring().nodes().len()
}

/// How many bytes each of `nodes` would have free if every idle layout but `spared` were dropped.
pub fn reclaimable(view: View, nodes: &[NodeId], spared: Option<LayoutId>) -> u64 {
    let mut ledger = view.runs.ledger().clone();
    idle(view, nodes, spared).iter().for_each(|layout| ledger.release(&layout.group, layout.memory()));
    ledger.free(nodes, view.members.roster())
}

/// Says whether `bytes` are free on each of `nodes`, unless an idle layout other than `spared` should be dropped
/// first. None is dropped in vain: other work would only build it again.
pub fn make_room(
    view: View,
    nodes: &[NodeId],
    bytes: u64,
    spared: Option<LayoutId>,
) -> Result<bool, Decision> {
    let is_free = view.runs.ledger().free(nodes, view.members.roster()) >= bytes;
    let idle = idle(view, nodes, spared);
    match idle.first() {
        Some(oldest)
            if idle.len() > IDLE_LAYOUTS || (!is_free && reclaimable(view, nodes, spared) >= bytes) =>
        {
            Err(Decision::DropLayout(oldest.id))
        }
        _ => Ok(is_free),
    }
}

/// The layouts on any of `nodes` that no pass uses, the longest unused first.
fn idle<'a>(view: View<'a>, nodes: &[NodeId], spared: Option<LayoutId>) -> Vec<&'a Layout> {
    let unused =
        view.runs.layouts().filter(|layout| Some(layout.id) != spared && !view.runs.is_in_use(layout.id));
    let mut idle: Vec<_> = unused.filter(|layout| layout.group.overlaps(nodes)).collect();
    idle.sort_by_key(|layout| layout.used_at);
    idle
}

fn build(view: View, snapshot: RunId) -> Verdict {
    let roster = view.members.roster();
    let ring = view.members.ring();
    if !view.replication.is_reachable(snapshot.body(), roster) {
        return wait("a shard is only on nodes that the others cannot reach");
    }
    let graph = &view.tables.snapshots[snapshot].graph;
    let estimate = sizing::layout(graph, ring.nodes().len());
    if let Err(too_large) = estimate.check() {
        return fail_unless_nodes_return(
            view,
            snapshot,
            format!("snapshot {} does not fit: {too_large}", graph.name),
        );
    }
    let memory = estimate.build_peak;
    if memory > memory::budget(ring.nodes(), roster) {
        let shortfall = memory::shortfall(memory, ring.nodes(), roster);
        return fail_unless_nodes_return(
            view,
            snapshot,
            format!("snapshot {} does not fit: {shortfall}", graph.name),
        );
    }
    match make_room(view, ring.nodes(), memory, None) {
        Err(eviction) => eviction.into(),
        Ok(true) => {
            let assignment = placement::assign(&view.replication.snapshot_holders(snapshot), ring);
            Decision::BuildLayout { snapshot, assignment, memory }.into()
        }
        Ok(false) => {
            let reason =
                format!("its snapshot's layout waits for {} of memory on each node", mebibytes(memory));
            let need = Need { nodes: ring.nodes().to_vec(), bytes: Some(memory), layout: None };
            Obstacle::Snapshot(Wait { reason, need: Some(need) }).into()
        }
    }
}

fn wait(reason: impl Into<String>) -> Verdict {
    Obstacle::Snapshot(Wait::for_time(reason)).into()
}

fn fail_unless_nodes_return(view: View, snapshot: RunId, reason: String) -> Verdict {
    if view.members.expects_nodes() { wait(reason) } else { Decision::FailJobsOn(snapshot, reason).into() }
}
