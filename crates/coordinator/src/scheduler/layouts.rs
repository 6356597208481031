//! Policy for layouts: when one is built, and when one is dropped.
//!
//! A snapshot has a layout over the whole ring, or one for each of its groups. They are built when the snapshot has
//! work, and kept while their groups are whole and memory allows.

use std::collections::BTreeSet;

use phantom_protocol::RunId;
use phantom_protocol::memory::mebibytes;

use super::decision::{Decision, Lack, Need, Obstacle, Verdict, Wait};
use super::measurements::{Measurements, Shape};
use super::refits::ring_for;
use super::seats;
use crate::ids::{LayoutId, NodeId};
use crate::placement::Ring;
use crate::queries::presence::Presence;
use crate::runs::misfits::{Misfit, Refit};
use crate::runs::{Layout, Work, memory};
use crate::view::View;
use crate::{placement, sizing};

/// How many snapshots keep layouts that no pass uses, when memory is not what limits them.
const IDLE_SNAPSHOTS: usize = 2;

/// A layout that would take so many seconds to replace is not dropped for want of one node in so many.
const SECONDS_WORTH_SAVING: f64 = 5.0;
const MISSING_ONE_IN: usize = 8;

/// Fails unless a snapshot can be read, and outputs can be stored.
pub fn check_storage(view: View, snapshot: RunId) -> Result<(), Verdict> {
    let loss = || view.describe_loss(snapshot);
    match (view.members.obstacle_to_storing(false), view.presence_of(snapshot)) {
        (Some(few), Presence::Here) => Err(wait(few)),
        (Some(few), _) => Err(wait(format!("{few}; {}", loss()))),
        (None, Presence::Here) => Ok(()),
        (None, Presence::Imminent | Presence::Away) => Err(wait(loss())),
        (None, Presence::Overdue | Presence::Gone) => Err(fail_unless_nodes_return(view, snapshot, loss())),
    }
}

/// The snapshot's layout over the whole ring, or else the next step towards one.
pub fn whole(view: View<'_>, snapshot: RunId) -> Result<&Layout, Verdict> {
    if view.runs.builds_of(snapshot).any(|attempt| attempt.group.spans_ring()) {
        return Err(Obstacle::Building.into());
    }
    let is_spent =
        |it: &&Layout| it.group.spans_ring() && is_outgrown(view, it) && !view.runs.is_in_use(it.id);
    match view.runs.layouts_of(snapshot).find(is_spent) {
        Some(spent) => Err(Decision::DropLayout(spent.id).into()),
        None => over_ring(view, snapshot).ok_or_else(|| build_whole(view, snapshot)),
    }
}

/// The snapshot's latest layout over the whole ring. An earlier one stands while passes run on it, if nodes have joined.
pub fn over_ring(view: View<'_>, snapshot: RunId) -> Option<&Layout> {
    view.runs.layouts_of(snapshot).filter(|layout| layout.group.spans_ring()).last()
}

/// The snapshot's layout over the ring, if it lacks only a few of the ring's nodes and would be slow to replace. Among many
/// machines one often comes back while a layout is being built.
pub fn nearly_whole<'a>(view: View<'a>, snapshot: RunId, measured: &Measurements) -> Option<&'a Layout> {
    let ring = view.members.ring().nodes();
    let layout = over_ring(view, snapshot).filter(|layout| is_outgrown(view, layout))?;
    let missing = Vec::from_iter(ring.iter().filter(|&&node| !layout.group.overlaps(&[node])));
    // A node is recalled only for work that has run out of memory without it.
    let will_do = missing.len() * MISSING_ONE_IN <= ring.len()
        && !missing.iter().any(|&&node| view.members.may_have_been_recalled(node))
        && !view.runs.builds_of(snapshot).any(|attempt| attempt.group.spans_ring())
        && measured.seconds_to_form(Shape::of(view, snapshot, ring)) > SECONDS_WORTH_SAVING;
    will_do.then_some(layout)
}

/// The next step towards a layout that takes in the nodes which have joined, beside one that is still in use.
pub fn regrow(view: View, snapshot: RunId) -> Verdict {
    match whole(view, snapshot) {
        Ok(_) => build_whole(view, snapshot),
        Err(verdict) => verdict,
    }
}

/// Takes the next step towards a layout for each of these groups. It succeeds once passes can start in one of them or,
/// if they are to start `together`, once none is being formed.
pub fn form_groups(
    view: View,
    snapshot: RunId,
    groups: &[Vec<NodeId>],
    together: bool,
) -> Result<(), Verdict> {
    let mut is_any_ready = false;
    let mut is_any_forming = false;
    let mut obstacle = None;
    for nodes in groups {
        if view.runs.layouts_of(snapshot).any(|layout| layout.group.nodes() == nodes) {
            is_any_ready = true;
        } else if view.runs.builds_of(snapshot).any(|attempt| attempt.group.nodes() == nodes) {
            is_any_forming = true;
        } else {
            match build(view, snapshot, nodes, view.members.ring()) {
                Verdict::Do(decision) => return Err(decision.into()),
                Verdict::Wait(reason) => obstacle = obstacle.or(Some(reason)),
            }
        }
    }
    match obstacle {
        _ if is_any_forming && (together || !is_any_ready) => Err(Obstacle::Building.into()),
        Some(obstacle) if !is_any_ready => Err(obstacle.into()),
        _ => Ok(()),
    }
}

/// Another layout of the same snapshot that takes memory on this one's nodes, and that no pass uses.
pub fn superseded_by(view: View, layout: &Layout) -> Option<LayoutId> {
    let mut idle = idle(view, layout.group.nodes(), Some(layout.id)).into_iter();
    idle.find(|other| other.snapshot == layout.snapshot).map(|other| other.id)
}

/// Whether nodes have joined since a layout was built, so that a new one would leave more room on each, and no more are about to.
pub fn is_outgrown(view: View, layout: &Layout) -> bool {
    layout.group.is_outgrown(view.members.ring()) && !view.members.gathers_returns()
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
    let snapshots: BTreeSet<_> = idle.iter().map(|layout| layout.snapshot).collect();
    match idle.first() {
        Some(oldest)
            if (!is_free || snapshots.len() > IDLE_SNAPSHOTS)
                && reclaimable(view, nodes, spared) >= bytes =>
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

fn build_whole(view: View, snapshot: RunId) -> Verdict {
    let ring = ring_for(view, snapshot);
    build(view, snapshot, ring.nodes(), &ring)
}

/// The next step towards a layout on these nodes of a ring.
fn build(view: View, snapshot: RunId, nodes: &[NodeId], ring: &Ring) -> Verdict {
    let roster = view.members.roster();
    let spans_ring = nodes == ring.nodes();
    let blocks = view.tables.snapshots[snapshot].shape.segments().map(|segment| segment.objects()[0]);
    if !blocks.chain([snapshot.body()]).all(|object| view.replication.is_reachable(object, roster)) {
        return wait("a shard is only on nodes that the others cannot reach");
    }
    if !view.members.are_in_ring(nodes) {
        return wait("a member of its group is silent");
    }
    if let Some(reason) = view.runs.rest_of(&Work::Layout(snapshot), view.cx.now()) {
        return wait(reason);
    }
    if let Some(obstacle) = seats::obstacle_to_building(view, snapshot, nodes) {
        return obstacle.into();
    }
    let stored = &view.tables.snapshots[snapshot];
    let memory = sizing::layout(&stored.graph, nodes.len()).build_peak;
    if memory > memory::budget(nodes, roster) {
        if !spans_ring {
            return Decision::EnlargeGroups(snapshot, nodes.len()).into();
        }
        let jobs = view.open_jobs_on(snapshot);
        if jobs.iter().any(|&job| view.members.nodes_in_reserve(job) > 0) {
            return Decision::RecallNodes(jobs).into();
        }
        let shortfall = memory::shortfall(memory, nodes, roster);
        let reason = format!("snapshot {} does not fit: {shortfall}", stored.graph.name);
        return match Refit::after_layout(view, snapshot, Misfit::new(memory, nodes, roster)) {
            Ok(refit) => Decision::Refit(refit).into(),
            Err(Some(job)) if !view.members.awaits_nodes() => Decision::FailJob(job, reason).into(),
            Err(_) => fail_unless_nodes_return(view, snapshot, reason),
        };
    }
    let is_replaced =
        |layout: &&Layout| layout.snapshot == snapshot && !layout.group.spans_ring() && !spans_ring;
    if let Some(replaced) = idle(view, nodes, None).into_iter().find(is_replaced) {
        return Decision::DropLayout(replaced.id).into();
    }
    match make_room(view, nodes, memory, None) {
        Err(eviction) => eviction.into(),
        Ok(true) => {
            let assignment = if spans_ring {
                placement::assign(&view.replication.snapshot_holders(snapshot), ring)
            } else {
                placement::assign_in_runs(stored.shape.shards.len(), nodes)
            };
            Decision::BuildLayout { snapshot, assignment, memory, spans_ring }.into()
        }
        Ok(false) => {
            let reason =
                format!("its snapshot's layout waits for {} of memory on each node", mebibytes(memory));
            let need = Need { nodes: nodes.to_vec(), lack: Lack::Memory(memory), layout: None };
            Obstacle::Snapshot(Wait { reason, need: Some(need) }).into()
        }
    }
}

fn wait(reason: impl Into<String>) -> Verdict {
    Obstacle::Snapshot(Wait::for_time(reason)).into()
}

fn fail_unless_nodes_return(view: View, snapshot: RunId, reason: String) -> Verdict {
    if view.members.awaits_nodes() { wait(reason) } else { Decision::FailJobsOn(snapshot, reason).into() }
}
