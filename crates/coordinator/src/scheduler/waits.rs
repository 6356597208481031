//! What a new pass and an interrupted one alike must wait for: memory, a place on their nodes, or more nodes.

use phantom_api::JobId;
use phantom_protocol::memory::mebibytes;

use super::decision::{Decision, Grant, Lack, Need, Obstacle, Verdict, Wait};
use super::leeway::LEEWAY;
use super::{layouts, slots};
use crate::runs::misfits::{Misfit, Refit};
use crate::runs::{Layout, Work, memory};
use crate::view::View;

/// Fails if these jobs cannot start beside the running passes, however much memory those leave.
pub fn wait_for_running_passes(
    view: View,
    layout: &Layout,
    mut jobs: impl Iterator<Item = JobId>,
    fits: bool,
) -> Result<(), Obstacle> {
    let must_run_alone = |job| view.members.crashes().must_run_alone(job);
    let until_idle = |reason| Err(for_solitude(layout, reason));
    let mut beside =
        view.running_passes().filter(|(_, attempt)| attempt.group.overlaps(layout.group.nodes()));
    if beside.clone().next().is_some() && jobs.any(must_run_alone) {
        return until_idle("nodes crashed or ran out of memory under it, so it waits to run alone");
    }
    if beside.any(|(pass, _)| pass.jobs().any(must_run_alone)) {
        let reason = "a job under which nodes crashed or ran out of memory is running alone";
        return Err(for_a_place(layout, reason));
    }
    if !fits && layout.group.spans_ring() && layouts::is_outgrown(view, layout) {
        return until_idle("it needs the nodes that have joined, which the running passes do not use");
    }
    Ok(())
}

/// Fails if a job that does not fit a layout over the ring may fit [on another floor](crate::runs::misfits).
pub fn try_other_nodes(view: View, layout: &Layout, job: JobId, grant: Grant) -> Result<(), Verdict> {
    let misfit = Misfit::new(layout.memory() + grant.bytes, layout.group.nodes(), view.members.roster());
    match Refit::after(view, job, misfit) {
        None => Ok(()),
        Some(_) if view.runs.is_in_use(layout.id) => {
            Err(for_solitude(layout, "it fits only on other nodes than the running passes use").into())
        }
        Some(refit) => Err(Decision::Refit(refit).into()),
    }
}

fn for_solitude(layout: &Layout, reason: &str) -> Obstacle {
    let need = Need { nodes: layout.group.nodes().to_vec(), lack: Lack::Solitude, layout: None };
    Obstacle::Own(Wait { reason: reason.into(), need: Some(need) })
}

/// Fails if any node of a layout has the most passes that it takes.
pub fn wait_for_a_place(view: View, layout: &Layout) -> Result<(), Obstacle> {
    match slots::has_place(layout.group.nodes(), view.runs.attempts()) {
        true => Ok(()),
        false => Err(for_a_place(layout, "its nodes run as many passes as they can")),
    }
}

pub fn for_a_place(layout: &Layout, reason: &str) -> Obstacle {
    let need = Need { nodes: layout.group.nodes().to_vec(), lack: Lack::Place, layout: None };
    Obstacle::Own(Wait { reason: reason.into(), need: Some(need) })
}

/// Fails unless the memory of a grant is free.
pub fn wait_for_memory(view: View, layout: &Layout, grant: Grant) -> Result<(), Verdict> {
    let nodes = layout.group.nodes();
    if layouts::make_room(view, nodes, grant.bytes, Some(layout.id))? {
        return Ok(());
    }
    let reason = format!(
        "it waits for {} of memory on each node, and running work leaves {}",
        mebibytes(grant.bytes),
        mebibytes(free_memory(view, layout))
    );
    let need = Need { nodes: nodes.to_vec(), lack: Lack::Memory(grant.bytes), layout: Some(layout.id) };
    Err(Obstacle::Own(Wait { reason, need: Some(need) }).into())
}

pub fn wait_for_nodes(view: View, layout: &Layout, grant: Grant) -> Verdict {
    Obstacle::Own(Wait::for_time(format!("it waits for more nodes: {}", shortfall(view, layout, grant))))
        .into()
}

pub fn free_memory(view: View, layout: &Layout) -> u64 {
    view.runs.ledger().free(layout.group.nodes(), view.members.roster())
}

pub fn shortfall(view: View, layout: &Layout, grant: Grant) -> String {
    memory::shortfall(layout.memory() + grant.bytes, layout.group.nodes(), view.members.roster())
}

/// Whether a pass that is too large for the ring comes near enough to fitting for the nodes in reserve to be worth a try.
/// A job that is far too large must not bring them back for everyone.
pub fn may_fit_with_reserve(view: View, layout: &Layout, job: JobId, grant: Grant) -> bool {
    let roster = view.members.roster();
    let nodes = layout.group.nodes();
    let share = nodes.len() as f64 / (nodes.len() + view.members.nodes_in_reserve(job)) as f64;
    share < 1.0
        && (layout.memory() + grant.bytes) as f64 * share <= memory::budget(nodes, roster) as f64 * LEEWAY
}

pub fn enlarge(layout: &Layout) -> Decision {
    Decision::EnlargeGroups(layout.snapshot, layout.group.nodes().len())
}

/// Has work wait that rests after faults of the network.
pub fn wait_out_rest(view: View, work: Work) -> Result<(), Verdict> {
    let reason = view.runs.rest_of(&work, view.cx.now());
    reason.map_or(Ok(()), |reason| Err(Obstacle::Own(Wait::for_time(reason)).into()))
}
