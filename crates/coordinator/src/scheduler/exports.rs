//! Policy for exports: when an attempt starts, which node writes each shard, and with how much memory.
//!
//! An export needs no layout and little memory, so it runs beside the passes and takes no slot.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use phantom_api::{Error, ErrorKind};
use phantom_protocol::{ExportPlan, Fault, ShardSize};
use phantom_store::Outage;

use super::decision::{Decision, Lack, Need, Obstacle, Verdict, Wait};
use super::layouts;
use crate::ids::{ExportKey, NodeId};
use crate::queries::presence::Presence;
use crate::replication::Survey;
use crate::runs::{Work, memory};
use crate::view::View;
use crate::work::Export;

/// After so many attempts that staged nothing, an export is given up. Fewer show that its destination is at fault.
const FRUITLESS_ATTEMPTS: u32 = 10;
const REFUSED_ATTEMPTS: u32 = 3;

/// An export that cannot run is given up when its client has not asked for so long.
const ABANDONED: Duration = Duration::from_secs(60);

const MIB: u64 = 1 << 20;

pub enum Step {
    /// Each shard is written by its node of the `assignment`, which has `memory` for so many files at once.
    Start {
        assignment: Vec<NodeId>,
        writers: usize,
        memory: u64,
    },
    /// Something must be done first.
    MakeRoom(Decision),
    /// With what running work would have to give up, if that would help.
    Wait(String, Option<Need>),
    Fail(Error),
}

/// The exports that have files to stage, and no attempt.
pub fn waiting(view: View<'_>) -> impl Iterator<Item = &ExportKey> {
    let prepared = view.exports.iter().filter(|(_, export)| export.is_prepared).map(|(key, _)| key);
    prepared.filter(move |&key| {
        view.exports.staging_outcome(key).is_none()
            && view.runs.attempt_at(&Work::Export(key.clone())).is_none()
    })
}

/// Starts one of those that is overdue.
pub(super) fn start(view: View, key: &ExportKey) -> Result<Decision, Verdict> {
    match next_step(view, view.exports.get(key).expect("a candidate is open")) {
        Step::Start { assignment, writers, memory } => {
            Ok(Decision::StartExport { export: key.clone(), assignment, writers, memory })
        }
        Step::MakeRoom(decision) => Err(decision.into()),
        Step::Wait(reason, need) => Err(Obstacle::Own(Wait { reason, need }).into()),
        // The cluster fails it before the next round.
        Step::Fail(error) => Err(Obstacle::Own(Wait::for_time(error.message)).into()),
    }
}

/// What to do about an export that has files to stage, and no attempt.
pub fn next_step(view: View, export: &Export) -> Step {
    match try_to_start(view, export) {
        // One that was suspended would have ended without its client.
        step @ Step::Wait(_, Some(_)) if export.was_suspended => step,
        // Its client may only be away too. It repeats a request that gets this kind of error, which begins the export again.
        Step::Wait(reason, _) if view.cx.now() > export.asked_at + ABANDONED => {
            Step::Fail(ErrorKind::Unavailable.because(format!("the export was given up, because {reason}")))
        }
        step => step,
    }
}

fn try_to_start(view: View, export: &Export) -> Step {
    let members = view.members;
    let may_heal = members.expects_nodes() || members.is_forming();
    let fault = export.last_fault.as_ref().map_or("its nodes failed".into(), Fault::to_string);
    let is_refused = matches!(export.last_fault, Some(Fault::Input(_)));
    let patience = if export.is_searching(view.cx.now()) { FRUITLESS_ATTEMPTS } else { REFUSED_ATTEMPTS };
    if is_refused && export.fruitless_attempts >= patience {
        return Step::Fail(ErrorKind::Invalid.because(fault));
    }
    // A fault of the network that names no node is the destination's.
    let may_pass = matches!(export.last_fault, Some(Fault::Network(None, _)))
        && export.faulty_since.is_some_and(|since| view.cx.now() < since + Outage::PATIENCE);
    if export.fruitless_attempts >= FRUITLESS_ATTEMPTS && !may_heal && !may_pass {
        return Step::Fail(ErrorKind::Refused.because(format!("the export makes no progress: {fault}")));
    }
    if view.cx.now() < export.not_before {
        return Step::Wait(format!("it will be tried again: {fault}"), None);
    }

    let objects = export.objects();
    if !objects.iter().all(|&object| view.replication.lists(object)) {
        return Step::Fail(
            ErrorKind::Conflict.because("a result or its snapshot was removed during the export"),
        );
    }
    let mut survey = Survey::default();
    let is_reachable = |&object: &_| survey.is_reachable(view.replication, object, members.roster());
    if !objects.iter().all(is_reachable) {
        let reason = "both copies of a part of a result or its snapshot are lost or down";
        return match view.presence(&mut survey, objects) > Presence::Away && !may_heal {
            true => Step::Fail(ErrorKind::Lost.because(reason)),
            false => Step::Wait(reason.into(), None),
        };
    }
    // Nodes that are too small for a writer are left out, if others are much larger.
    let budgets = members.ring().nodes().iter().map(|&node| memory::budget(&[node], members.roster()));
    let ring = members.ring_from((budgets.max().unwrap_or(0) / 2).min(2 * writer_bytes(&export.plan)));
    let nodes = ring.nodes();
    let Some(assignment) = assign(view, export, nodes) else {
        return Step::Wait("no node takes work".into(), None);
    };

    let roster = members.roster();
    // The estimate is generous, and a node stops an export that does not fit, so a tight limit is no reason to refuse.
    let each = writer_bytes(&export.plan).min(memory::budget(nodes, roster) / 2);
    // With nothing to promise, any number would run at once, and a node has no room even for what it cannot stop.
    if each == 0 {
        let shortfall = memory::shortfall(writer_bytes(&export.plan), nodes, roster);
        return Step::Fail(ErrorKind::Refused.because(format!("the export does not fit: {shortfall}")));
    }
    match layouts::make_room(view, nodes, each, None) {
        Err(decision) => Step::MakeRoom(decision),
        Ok(false) => {
            let need = Need { nodes: nodes.to_vec(), lack: Lack::Memory(each), layout: None };
            Step::Wait("it waits for memory that running work holds".into(), Some(need))
        }
        Ok(true) => {
            let threads = nodes.iter().map(|&node| roster.threads(node)).max().unwrap_or(1);
            let has_run_short = matches!(export.last_fault, Some(Fault::OutOfMemory(_)));
            let spare = if has_run_short { 0 } else { view.runs.ledger().free(nodes, roster) / 2 };
            let writers = (spare / each).clamp(1, threads.max(1) as u64);
            Step::Start { assignment, writers: writers as usize, memory: writers * each }
        }
    }
}

/// Gives each shard to the less busy of the nodes that hold it, or to any node if neither takes work and can write there.
fn assign(view: View, export: &Export, nodes: &[NodeId]) -> Option<Vec<NodeId>> {
    let writers = export.cut_off.usable(nodes, view.members);
    let is_writer = BTreeSet::from_iter(&writers);
    let mut shards_of = BTreeMap::<NodeId, usize>::new();
    let choose = |mut holders: Vec<NodeId>| {
        holders.retain(|node| is_writer.contains(node));
        let candidates = if holders.is_empty() { &writers } else { &holders };
        let node = *candidates.iter().min_by_key(|node| shards_of.get(node))?;
        *shards_of.entry(node).or_default() += 1;
        Some(node)
    };
    view.replication.holders(export.plan.snapshot.id.ids())?.into_iter().map(choose).collect()
}

/// About the most that writing one file takes: a shard's ids, one result, one encoded column, and buffers.
fn writer_bytes(plan: &ExportPlan) -> u64 {
    let vertices = plan.snapshot.shards.iter().map(|&ShardSize(vertices, _)| u64::from(vertices)).max();
    let vertex_bytes = if plan.snapshot.text_ids { 256 } else { 80 };
    let properties = if plan.properties.is_empty() { 0 } else { 16 * MIB };
    // A result that is in pieces is written a whole row group at a time.
    let has_pieces =
        plan.tables.iter().flat_map(|table| &table.results).any(|result| !result.pieces.is_empty());
    let groups = if has_pieces { 64 * MIB } else { 0 };
    let buffers = plan.tables.iter().map(|table| phantom_store::of(&table.folder.path).writer_bytes()).max();
    vertices.unwrap_or(0) * vertex_bytes + properties + groups + buffers.unwrap_or(0)
}
