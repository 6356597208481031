//! Which attempts must stop for a need to be met.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::decision::{Lack, Need};
use super::slots;
use crate::runs::{Attempt, Work};
use crate::view::View;
use crate::work::Pass;

/// As few attempts as must stop for a need to be met. There are none if stopping attempts would not meet it.
///
/// Those of the least `reluctance` are the first to go, and within that those of the users who have most passes, then
/// those that have had their turn, and then the oldest.
pub fn choose<'a>(
    view: View<'a>,
    need: &Need,
    reluctance: impl Fn(&Attempt) -> Reluctance,
    has_its_turn: impl Fn(&Attempt) -> bool,
) -> Vec<&'a Attempt> {
    let users_of = |pass: &Pass| BTreeSet::from_iter(pass.jobs().map(|job| &view.tables.jobs[job].line.user));
    let mut passes_by_user = BTreeMap::<_, usize>::new();
    for user in view.running_passes().flat_map(|(pass, _)| users_of(pass)) {
        *passes_by_user.entry(user).or_default() += 1;
    }
    let mut victims = in_the_way(view, need);
    if !is_met_without(view, need, &victims) {
        return Vec::new();
    }
    victims.sort_by_cached_key(|&attempt| {
        let users = attempt.pass().into_iter().flat_map(|(id, _)| users_of(&view.passes[id]));
        let passes = users.map(|user| passes_by_user[user]).min();
        (reluctance(attempt), Reverse(passes), has_its_turn(attempt), attempt.run)
    });
    for position in (0..victims.len()).rev() {
        let spared = victims.remove(position);
        if !is_met_without(view, need, &victims) {
            victims.insert(position, spared);
        }
    }
    victims
}

/// How much it costs to stop an attempt, the least first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reluctance {
    /// It is going anyway.
    Going,
    /// A pass, which is expected to save soon.
    Quick,
    /// It would lose work, or has been slow to save.
    Slow,
    /// It has been promised a long turn.
    Protected,
}

/// The passes, loads and exports that run on any of a need's nodes. A layout or a sum is soon over, and is waited for.
pub fn in_the_way<'a>(view: View<'a>, need: &Need) -> Vec<&'a Attempt> {
    let yields = |attempt: &&Attempt| !matches!(attempt.work, Work::Layout(_) | Work::Sum(_));
    view.runs.attempts().filter(yields).filter(|attempt| attempt.group.overlaps(&need.nodes)).collect()
}

/// Whether a need would be met if the `leaving` attempts ended, and the layouts that no other uses were dropped.
pub fn is_met_without(view: View, need: &Need, leaving: &[&Attempt]) -> bool {
    let mut staying = in_the_way(view, need);
    staying.retain(|attempt| leaving.iter().all(|other| other.run != attempt.run));
    let mut passes = staying.iter().filter_map(|attempt| Some(&view.passes[attempt.pass()?.0]));
    match need.lack {
        Lack::Solitude => passes.next().is_none(),
        Lack::Place => {
            let is_isolated = |job| view.members.crashes().is_isolated(job);
            !passes.any(|pass| pass.jobs().any(is_isolated))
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
