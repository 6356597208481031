//! Policy for loads: when one starts, where its shards go, how much memory it gets, and which passes need not wait for its end.
//!
//! A load spills what does not fit, so it waits for at most half of the memory. Users' loads take no more than
//! that, and neither does one that has been suspended. Users' loads run side by side only when they are overdue, so that they seldom
//! shut jobs out. Only one that has not fitted in its part waits for all of it.
//!
//! A load whose mount hangs may never end, so nothing waits for it. It is suspended as soon as its memory is wanted.

use std::time::Duration;

use phantom_api::ErrorKind;
use phantom_protocol::RunId;

use super::decision::{Decision, Lack, Need, Obstacle, Verdict, Wait};
use super::layouts;
use super::waits::wait_out_rest;
use crate::runs::{Attempt, Work, memory};
use crate::view::View;
use crate::work::Load;
use crate::{like, placement, sizing};

/// Once a load has been suspended because its mount hangs, none of those that have hung there starts for so long.
const RETRY: Duration = Duration::from_secs(30);

/// The loads that are not running: the operator's first, and then the oldest. Those that have hung come last, and take turns.
pub fn waiting(view: View<'_>) -> Vec<&Load> {
    let mut loads: Vec<_> = view.loads.iter().filter(|load| view.attempt_at_load(load).is_none()).collect();
    loads.sort_by_key(|load| (load.hung_on.as_ref().map(|&(_, at)| at), load.user.is_some(), load.asked_at));
    loads
}

/// Whether a load is running, and can be expected to end.
pub fn is_under_way(view: View, load: &Load) -> bool {
    view.attempt_at_load(load).is_some_and(|attempt| view.mount_holding_up(attempt).is_none())
}

/// An attempt at a load whose mount hangs, if an `obstacle` is a lack of memory. Work on a `snapshot` that is the preview
/// of such a load cannot end anyway, so nothing is suspended for that.
pub fn hung_in_the_way(view: View, obstacle: &Obstacle, snapshot: Option<RunId>) -> Option<RunId> {
    let lacks_memory = matches!(obstacle.need(), Some(Need { lack: Lack::Memory(_), .. }));
    let own_load = snapshot.and_then(|snapshot| view.loads.previewed_as(snapshot));
    if !lacks_memory || own_load.is_some_and(|load| !is_under_way(view, load)) {
        return None;
    }
    view.runs.attempts().find(|attempt| view.mount_holding_up(attempt).is_some()).map(|attempt| attempt.run)
}

pub fn start(view: View, load: &Load, is_overdue: bool) -> Result<Decision, Verdict> {
    let members = view.members;
    if let Some(reason) = members.obstacle_to_storing(true) {
        let may_be_starting = members.is_forming() || members.may_be_booting();
        let has_enough_machines = members.too_few_machines().is_none();
        if has_enough_machines || may_be_starting || members.expects_nodes() || members.may_regain_a_machine()
        {
            return Err(Obstacle::Own(Wait::for_time(reason)).into());
        }
        return Ok(Decision::FailLoad(load.key.clone(), ErrorKind::Refused.because(reason)));
    }
    wait_out_rest(view, Work::Load(load.key.clone()))?;
    if load.outgrown_ring >= Some(members.ring().nodes().len()) && members.expects_nodes() {
        let reason = "it does not fit on the machines that are up, and waits for the others";
        return Err(Obstacle::Own(Wait::for_time(reason)).into());
    }
    // One that has other readers may well get through, so a stream of later loads must not put it off.
    let delaying = view.loads.iter().filter(|other| !load.has_other_readers || other.key == load.key);
    let mut hangs = delaying.filter_map(|other| other.hung_on.as_ref());
    if let Some((mount, _)) = &load.hung_on
        && hangs.any(|(other, at)| other == mount && view.cx.now() < *at + RETRY)
    {
        let reason = format!("it waits for {mount}, which hangs, and will be tried again");
        return Err(Obstacle::Own(Wait::for_time(reason)).into());
    }
    let is_ahead = |other: &Load| {
        other.user.is_some() && (!is_overdue || other.user == load.user) && is_under_way(view, other)
    };
    if load.user.is_some() && view.loads.iter().any(is_ahead) {
        return Err(Obstacle::Own(Wait::for_time("it waits for its turn, while another load runs")).into());
    }

    let ring = &load.ring(members);
    let nodes = ring.nodes();
    let budget = memory::budget(nodes, members.roster());
    let has_limit = memory::limit(nodes, members.roster()).is_some();
    let ample = match load.has_outgrown_estimate && has_limit {
        true => budget,
        false => sizing::ample_for_load(&load.source, nodes.len()),
    };
    let least = ample.min(if load.needs_all_memory { budget } else { budget / 2 });
    let most = if load.user.is_some() || load.was_suspended { least } else { ample };
    let bytes = layouts::reclaimable(view, nodes, None).clamp(least, most);
    if !layouts::make_room(view, nodes, bytes, None)? {
        let reason = "it waits for memory that running work holds".into();
        let need = Need { nodes: nodes.to_vec(), lack: Lack::Memory(least), layout: None };
        return Err(Obstacle::Own(Wait { reason, need: Some(need) }).into());
    }
    // What the nodes have saved fits only the last attempt's shards. They are kept unless the ring has outgrown them.
    let fitting = placement::shard_count(ring);
    let earlier =
        load.division.as_ref().map(|division| division.shards).filter(|&shards| 2 * shards > fitting);
    let shards = earlier.or_else(|| like::shards(view, load)).unwrap_or(fitting);
    let anew = || placement::replicas(&vec![Vec::new(); shards], ring, members.copies());
    // Lost copies of a snapshot that is all stored may go to any node, so all take part in that.
    let numbered = load.numbered.as_ref().filter(|it| it.replicas.len() == shards && load.stored.is_none());
    let staying = numbered.and_then(|it| placement::replicas_after(&it.replicas, ring, members.copies()));
    Ok(Decision::StartLoad {
        load: load.key.clone(),
        replicas: staying.or_else(|| like::replicas(view, load, shards, ring)).unwrap_or_else(anew),
        memory: has_limit.then_some(bytes),
    })
}

/// Whether a decision would start a pass whose filters read columns that a load has yet to store.
pub fn is_premature(view: View, decision: &Decision) -> bool {
    let Decision::StartPass(pass, _) = decision else { return false };
    let Some(load) = view.loads.previewed_as(pass.snapshot) else { return false };
    let has_columns = view.attempt_at_load(load).is_some_and(Attempt::has_stored_columns);
    pass.lanes.iter().any(|lane| {
        let reads_rows =
            lane.reads_stored_rows || lane.drops_isolated() || view.algorithms.edge_query(lane).is_some();
        view.algorithms.reads_columns(lane) && (reads_rows || !has_columns)
    })
}

/// Turns a decision that [is premature](is_premature) into a reason to wait.
pub fn unless_premature(view: View, outcome: Result<Decision, Verdict>) -> Result<Decision, Verdict> {
    match outcome {
        Ok(decision) | Err(Verdict::Do(decision)) if is_premature(view, &decision) => {
            Err(Obstacle::Own(Wait::for_time("the columns that its pass names are being loaded")).into())
        }
        outcome => outcome,
    }
}
