//! What happens when a candidate lacks room that running work holds.
//!
//! Other work is let past it for as long as it would have to wait anyhow. Then nothing more starts, until what is in its way
//! has ended or, if that is [long](Forecasts::is_long_for) and the candidate is overdue, has been [suspended](super::suspension).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use phantom_protocol::RunId;

use super::decision::{Candidate, Decision, Lack, Need};
use super::forecast::{Forecasts, takes_turns};
use super::slots;
use super::suspension::{self, Suspensions};
use crate::runs::Attempt;
use crate::view::View;

/// An attempt that has not kept its work so long after it was asked may take much longer.
const QUICK_SAVE: Duration = Duration::from_secs(10);

/// A candidate that lacks room.
pub struct Lacking<'a> {
    pub candidate: &'a Candidate,
    pub need: &'a Need,
    /// Attempts that began after this one have been let past it, and are no reason to let more past.
    pub passed_after: RunId,
    pub is_overdue: bool,
}

/// What that means for other work.
pub enum Ruling {
    /// It may use what is free.
    Backfill,
    /// The room will soon be there, and nothing else may take it.
    Hold,
    Do(Decision),
}

pub fn rule(view: View, lacking: Lacking, forecasts: &Forecasts, suspensions: &mut Suspensions) -> Ruling {
    let Lacking { candidate, need, passed_after, is_overdue } = lacking;
    let is_asked = |attempt: &Attempt| suspensions.asked_for(view, attempt).is_some();
    let is_long = |attempt: &Attempt| is_asked(attempt) || forecasts.is_long_for(view, attempt, candidate);
    let is_ready = |it: &Attempt| is_long(it) && (is_asked(it) || suspension::may_yield(view, it));
    let is_later =
        |attempt: &Attempt| attempt.run > passed_after && !suspension::is_left_to_end(view, attempt);
    let is_leaving =
        |attempt: &Attempt| is_later(attempt) && !is_long(attempt) && !forecasts.is_long(attempt);
    let without = |goes: &dyn Fn(&Attempt) -> bool| {
        let mut attempts = in_the_way(view, need);
        attempts.retain(|attempt| goes(attempt));
        is_met_without(view, need, &attempts).then_some(attempts)
    };
    if without(&is_leaving).is_some() {
        return Ruling::Hold;
    }
    if !is_overdue || without(&|attempt| !is_long(attempt)).is_some() {
        return Ruling::Backfill;
    }
    let may_go = |it: &Attempt| is_ready(it) || is_leaving(it) || (is_later(it) && is_long(it));
    let Some(mut victims) = without(&may_go) else { return Ruling::Backfill };

    // As few go as must: first those that are going anyway, then passes of the users who have most, and the oldest of those.
    let passes = passes_of_users(view);
    let fewest = |attempt: &Attempt| users_of(view, attempt).into_iter().map(|user| passes[user]).min();
    victims
        .sort_by_cached_key(|&it| (is_long(it) && !is_asked(it), Reverse(fewest(it)), !is_ready(it), it.run));
    for position in (0..victims.len()).rev() {
        let spared = victims.remove(position);
        if !is_met_without(view, need, &victims) {
            victims.insert(position, spared);
        }
    }
    let are_ready = victims.iter().all(|victim| is_ready(victim));
    let is_slow = |it: &Attempt| !is_later(it) && suspensions.asked_for(view, it) >= Some(QUICK_SAVE);
    let otherwise =
        if victims.iter().any(|victim| is_slow(victim)) { Ruling::Backfill } else { Ruling::Hold };
    victims.retain(|victim| is_long(victim));
    if !suspensions.affords(view, &victims) {
        return Ruling::Backfill;
    }
    // Nothing is stopped long before its room can be used. A node that is waited for may be back within seconds.
    let may_begin = are_ready && !view.members.awaits_silent_nodes();
    victims.retain(|victim| may_begin || suspensions.asked_for(view, victim).is_some());
    victims.into_iter().find_map(|victim| suspensions.next_step(view, victim)).map_or(otherwise, Ruling::Do)
}

/// What a candidate's [`passed_after`](Lacking::passed_after) is if it begins to lack room now.
pub fn latest_run(view: View) -> RunId {
    view.runs.attempts().last().map_or(RunId(0), |attempt| attempt.run)
}

/// The passes, loads and exports that run on any of a need's nodes.
fn in_the_way<'a>(view: View<'a>, need: &Need) -> Vec<&'a Attempt> {
    view.runs
        .attempts()
        .filter(|attempt| takes_turns(attempt) && attempt.group.overlaps(&need.nodes))
        .collect()
}

/// Whether a need would be met if the `leaving` attempts ended, and the layouts that no other uses were dropped.
fn is_met_without(view: View, need: &Need, leaving: &[&Attempt]) -> bool {
    let mut staying = in_the_way(view, need);
    staying.retain(|attempt| leaving.iter().all(|other| other.run != attempt.run));
    let mut passes = staying.iter().filter_map(|attempt| Some(&view.passes[attempt.pass()?.0]));
    match need.lack {
        Lack::Solitude => passes.next().is_none(),
        Lack::Place => {
            let must_run_alone = |job| view.members.crashes().must_run_alone(job);
            !passes.any(|pass| pass.jobs().any(must_run_alone))
                && slots::has_place(&need.nodes, staying.iter().copied())
        }
        Lack::Memory(bytes) => {
            let mut ledger = view.runs.ledger().clone();
            leaving.iter().for_each(|attempt| ledger.release(&attempt.group, attempt.memory));
            for layout in view.runs.layouts().filter(|layout| Some(layout.id) != need.layout) {
                if !staying.iter().any(|attempt| attempt.layout() == Some(layout.id)) {
                    ledger.release(&layout.group, layout.memory());
                }
            }
            ledger.free(&need.nodes, view.members.roster()) >= bytes
        }
    }
}

fn passes_of_users(view: View<'_>) -> BTreeMap<&Option<String>, usize> {
    let mut passes = BTreeMap::new();
    for user in view.runs.attempts().flat_map(|attempt| users_of(view, attempt)) {
        *passes.entry(user).or_default() += 1;
    }
    passes
}

fn users_of<'a>(view: View<'a>, attempt: &Attempt) -> BTreeSet<&'a Option<String>> {
    let jobs = attempt.pass().into_iter().flat_map(|(id, _)| view.passes[id].jobs());
    jobs.map(|job| &view.tables.jobs[job].line.user).collect()
}
