//! Which passes are suspended to meet a need, and when.
//!
//! A pass first has its *turn*. Then it is asked for a checkpoint, and is stopped once it has committed one that is
//! later than where it began. So each turn takes it forward, and it ends however often it is suspended.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use phantom_protocol::RunId;

use super::decision::{Decision, Lack, Need};
use super::slots;
use crate::ids::PassId;
use crate::runs::Attempt;
use crate::view::View;
use crate::work::Pass;

/// How long an attempt runs before it may be suspended, unless many wait.
pub const TURN: Duration = Duration::from_secs(20);
/// However many wait.
pub const SHORTEST_TURN: Duration = Duration::from_secs(2);
/// A member gives up a checkpoint if its routes change while it saves, so the request is repeated.
const ASK_AGAIN: Duration = Duration::from_secs(1);
/// A request that has not been repeated for so long is no longer meant.
const LAPSE: Duration = Duration::from_secs(5);
/// A pass that has not saved by then is stopped all the same, and keeps the checkpoint that it had. This doubles each
/// time that it happens, so that even one that cannot save ends.
const TIME_TO_SAVE: Duration = Duration::from_secs(2 * 60);

pub type Running<'a> = (&'a Pass, &'a Attempt);

/// When an attempt was asked for a checkpoint.
struct Request {
    first: Duration,
    latest: Duration,
}

#[derive(Default)]
pub struct Suspensions {
    requests: BTreeMap<RunId, Request>,
    /// How often each pass has been stopped without having saved.
    overruns: BTreeMap<PassId, u32>,
    /// How long the pass that was suspended last took to save.
    pub latest_save: Duration,
}

impl Suspensions {
    /// As few passes as must stop for a need to be met. There are none if stopping passes would not meet it.
    pub fn victims<'a>(&self, view: View<'a>, need: &Need, turn: Duration) -> Vec<Running<'a>> {
        let users_of =
            |pass: &Pass| BTreeSet::from_iter(pass.jobs().map(|job| &view.tables.jobs[job].line.user));
        let mut passes_by_user = BTreeMap::<_, usize>::new();
        for user in view.running_passes().flat_map(|(pass, _)| users_of(pass)) {
            *passes_by_user.entry(user).or_default() += 1;
        }
        let mut victims = in_the_way(view, need);
        if !is_met_without(view, need, &victims) {
            return Vec::new();
        }
        // The first to go are those that are going anyway, then those of the users who have most, and then the oldest.
        victims.sort_by_cached_key(|&(pass, attempt)| {
            let is_going = !attempt.is_computing() || self.requests.contains_key(&attempt.run);
            let passes = users_of(pass).iter().map(|user| passes_by_user[user]).min();
            (!is_going, Reverse(passes), has_its_turn(view, attempt, turn), attempt.run)
        });
        for position in (0..victims.len()).rev() {
            let spared = victims.remove(position);
            if !is_met_without(view, need, &victims) {
                victims.insert(position, spared);
            }
        }
        victims
    }

    /// The next step towards suspending all of these passes, unless that is to wait.
    pub fn next_step(&mut self, view: View, victims: &[Running], turn: Duration) -> Option<Decision> {
        let now = view.cx.now();
        self.requests.retain(|_, request| now < request.latest + LAPSE);
        self.overruns.retain(|&id, _| view.passes.get(id).is_some());
        let is_express = |attempt: &Attempt| attempt.pass().is_some_and(|(_, progress)| progress.is_express);
        let (early, due): (Vec<Running>, Vec<_>) =
            victims.iter().partition(|(_, attempt)| has_its_turn(view, attempt, turn));
        // A hedge lasts seconds, and the memory that it holds is about to be freed. So is that of an express.
        if !view.members.bypassed().is_empty() || early.iter().any(|(_, attempt)| !is_express(attempt)) {
            return None;
        }
        due.into_iter().find_map(|victim| self.suspend(victim, now))
    }

    fn suspend(&mut self, (pass, attempt): Running, now: Duration) -> Option<Decision> {
        let (id, progress) = attempt.pass()?;
        let asked_at = self.requests.get(&attempt.run).map(|request| request.first);
        let began_at = progress.resumed_from.map_or(0, |checkpoint| checkpoint.number);
        let has_saved = pass.record.checkpoint.is_some_and(|checkpoint| {
            let is_recent =
                checkpoint.number >= progress.reached || asked_at.is_some_and(|at| pass.saved_at >= at);
            checkpoint.number > began_at && is_recent
        });
        let saving_for = now - asked_at.unwrap_or(now);
        // One that only stores its outputs would have to compute them again.
        let overruns = self.overruns.entry(id).or_default();
        let has_overrun = saving_for >= TIME_TO_SAVE * (1 << (*overruns).min(10));
        if (has_saved && progress.is_computing) || has_overrun {
            *overruns += u32::from(has_overrun);
            self.requests.remove(&attempt.run);
            self.latest_save = saving_for;
            return Some(Decision::Suspend(id, attempt.run));
        }
        if self.requests.get(&attempt.run).is_some_and(|request| now < request.latest + ASK_AGAIN) {
            return None;
        }
        self.requests.insert(attempt.run, Request { first: asked_at.unwrap_or(now), latest: now });
        Some(Decision::AskToSave(id))
    }
}

fn has_its_turn(view: View, attempt: &Attempt, turn: Duration) -> bool {
    view.cx.now() < attempt.started_at + turn
}

/// The passes that run on any of a need's nodes.
pub fn in_the_way<'a>(view: View<'a>, need: &Need) -> Vec<Running<'a>> {
    view.running_passes().filter(|(_, attempt)| attempt.group.overlaps(&need.nodes)).collect()
}

/// Whether a need would be met if the `leaving` passes ended, and the layouts that no other uses were dropped.
pub fn is_met_without(view: View, need: &Need, leaving: &[Running]) -> bool {
    let mut staying = in_the_way(view, need);
    staying.retain(|(_, attempt)| leaving.iter().all(|(_, other)| other.run != attempt.run));
    match need.lack {
        Lack::Solitude => staying.is_empty(),
        Lack::Place => {
            let is_isolated = |job| view.members.crashes().is_isolated(job);
            !staying.iter().any(|(pass, _)| pass.jobs().any(is_isolated))
                && slots::has_place(&need.nodes, staying.iter().map(|&(_, attempt)| attempt))
        }
        Lack::Memory(bytes) => {
            let mut ledger = view.runs.ledger().clone();
            leaving.iter().for_each(|(_, attempt)| ledger.release(&attempt.group, attempt.memory));
            for layout in view.runs.layouts().filter(|layout| Some(layout.id) != need.layout) {
                if !staying.iter().any(|(_, attempt)| attempt.layout() == Some(layout.id)) {
                    ledger.release(&layout.group, layout.memory());
                }
            }
            ledger.free(&need.nodes, view.members.roster()) >= bytes
        }
    }
}
