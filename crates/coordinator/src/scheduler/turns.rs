//! Longer turns for work that has been stopped with nothing saved.
//!
//! Work that saves something in each turn ends however short its turns are. Any other ends only in a turn that is long
//! enough. So a *fruitless* turn, and nothing else, earns work a turn of twice the length, in which it is *protected*
//! until it has saved. The operator's load, which the night waits for, is then protected until it ends.

use std::collections::BTreeMap;
use std::time::Duration;

use phantom_ingest::EDGES_READ;

use crate::runs::{Attempt, Progress, Work};
use crate::view::View;

/// The protection that one fruitless turn earns is at most twice this, however long it was left alone before.
const FIRST_STEP: Duration = Duration::from_secs(2 * 60);
/// So many times work is stopped for somebody's first turn, protected or not.
const STOPS_FOR_NEWCOMERS: u32 = 3;
/// It is not stopped for that again once it has lost so much.
const LOSS_FOR_NEWCOMERS: Duration = Duration::from_secs(2 * 60);

#[derive(Default)]
pub struct Turns(BTreeMap<Work, History>);

#[derive(Default)]
struct History {
    /// For how long from its start an attempt is protected.
    protection: Duration,
    /// How many of its fruitless turns were ended for somebody's first, and how long those were together.
    stops_for_newcomers: u32,
    loss_for_newcomers: Duration,
    /// The most of a load that any attempt has done.
    furthest: f64,
}

impl Turns {
    /// Whether an attempt goes on until it has saved, although a claim is late for its first turn or for a further one.
    pub fn protects(&self, view: View, attempt: &Attempt, is_for_newcomer: bool) -> bool {
        self.0.get(&attempt.work).is_some_and(|history| {
            let has_given_enough = history.stops_for_newcomers >= STOPS_FOR_NEWCOMERS
                || history.loss_for_newcomers >= LOSS_FOR_NEWCOMERS;
            view.cx.now() - attempt.started_at < history.protection
                && (!is_for_newcomer || has_given_enough)
                && !has_staged(view, attempt)
        })
    }

    /// Whether an earlier attempt at this work was fruitless.
    pub fn has_lost_a_turn(&self, work: &Work) -> bool {
        !self.protection(work).is_zero()
    }

    /// For how long from its start an attempt at this work is protected.
    pub fn protection(&self, work: &Work) -> Duration {
        self.0.get(work).map_or(Duration::ZERO, |history| history.protection)
    }

    /// Notes that an attempt is stopped, and not because it has saved a checkpoint.
    pub fn note_stop(&mut self, view: View, attempt: &Attempt, is_for_newcomer: bool) {
        self.0.retain(|work, _| is_open(view, work));
        let history = self.0.entry(attempt.work.clone()).or_default();
        let load = if let Work::Load(key) = &attempt.work { view.loads.get(key) } else { None };
        let is_fruitful = match &attempt.progress {
            // Only the edges that a load has read are kept. It must get through the rest in one turn.
            Progress::Load(progress) => {
                let furthest = history.furthest;
                history.furthest = furthest.max(progress.fraction);
                progress.fraction > furthest && progress.fraction < EDGES_READ
            }
            _ => has_staged(view, attempt),
        };
        if is_fruitful {
            return;
        }
        let length = view.cx.now() - attempt.started_at;
        history.protection = match load {
            Some(load) if load.user.is_none() => Duration::MAX,
            _ => history.protection.max(2 * length.min(history.protection.max(FIRST_STEP))),
        };
        if is_for_newcomer {
            history.stops_for_newcomers += 1;
            history.loss_for_newcomers += length;
        }
    }
}

/// Whether an attempt at an export has staged a file, which the next attempt does not write again.
fn has_staged(view: View, attempt: &Attempt) -> bool {
    let Work::Export(key) = &attempt.work else { return false };
    view.exports.get(key).is_some_and(|export| export.fruitless_attempts == 0)
}

fn is_open(view: View, work: &Work) -> bool {
    match work {
        Work::Pass(id) => view.passes.get(*id).is_some(),
        Work::Load(key) => view.loads.get(key).is_some(),
        Work::Export(key) => view.exports.get(key).is_some(),
        Work::Layout(_) | Work::Sum(_) => false,
    }
}
