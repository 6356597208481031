//! Longer turns for work that has been stopped with nothing saved.
//!
//! Work that saves something in each turn ends however short its turns are. Any other ends only in a turn that is long
//! enough. So a *fruitless* turn, and nothing else, earns work a turn of twice the length, in which it is *protected*
//! until it has saved.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::runs::{Attempt, Progress, Work};
use crate::view::View;

/// The protection that one fruitless turn earns is at most twice this, however long it was left alone before.
const FIRST_STEP: Duration = Duration::from_secs(2 * 60);
/// So many times work is stopped for somebody's first turn, protected or not.
const STOPS_FOR_NEWCOMERS: u32 = 3;

#[derive(Default)]
pub struct Turns(BTreeMap<Work, History>);

#[derive(Default)]
struct History {
    /// For how long from its start an attempt is protected.
    protection: Duration,
    /// How many of its fruitless turns were ended for somebody's first.
    stops_for_newcomers: u32,
    /// The most of a load that any attempt has done.
    furthest: f64,
}

impl Turns {
    /// Whether an attempt goes on until it has saved, although a claim is late for its first turn or for a further one.
    pub fn protects(&self, view: View, attempt: &Attempt, is_for_newcomer: bool) -> bool {
        self.0.get(&attempt.work).is_some_and(|history| {
            view.cx.now() < attempt.started_at + history.protection
                && (!is_for_newcomer || history.stops_for_newcomers >= STOPS_FOR_NEWCOMERS)
                && !has_staged(view, attempt)
        })
    }

    /// Notes that an attempt is stopped, and not because it has saved a checkpoint.
    pub fn note_stop(&mut self, view: View, attempt: &Attempt, is_for_newcomer: bool) {
        self.0.retain(|work, _| is_open(view, work));
        let history = self.0.entry(attempt.work.clone()).or_default();
        let is_fruitful = match &attempt.progress {
            // What a load has read is kept. Once it has been stopped in a later step, it must get through all in one turn.
            Progress::Load(load) => {
                let furthest = history.furthest;
                history.furthest = furthest.max(load.fraction);
                load.fraction > furthest && history.protection.is_zero()
            }
            _ => has_staged(view, attempt),
        };
        if !is_fruitful {
            let length = (view.cx.now() - attempt.started_at).min(history.protection.max(FIRST_STEP));
            history.protection = history.protection.max(2 * length);
            history.stops_for_newcomers += u32::from(is_for_newcomer);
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
