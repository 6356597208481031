//! Work that must wait for running work holds a reservation, and smaller work is backfilled around it.
//!
//! There is one reservation, held by the first candidate that did not fit. While the attempts that were running
//! when it was made keep the holder from starting anyway, later work may use what memory is left. Once only later
//! work is in its way nothing more starts, and what has not ended after a grace period is suspended. An attempt that
//! keeps the holder waiting for a whole time slice is suspended too, so nobody waits for ever.

use std::time::Duration;

use super::decision::{Candidate, Decision, Need};
use crate::runs::Attempt;
use crate::view::View;
use crate::work::Pass;

/// Most waits are over by then, and backfilling would only lengthen them.
const BACKFILL_AFTER: Duration = Duration::from_secs(3);
/// How long backfilled passes may go on once they alone are in the holder's way.
const GRACE: Duration = Duration::from_secs(30);
/// How long a pass may keep the holder waiting. It doubles each time that the pass is suspended, so that even one
/// that takes no checkpoints ends.
const TIME_SLICE: Duration = Duration::from_secs(30 * 60);

pub struct Reservation {
    pub holder: Candidate,
    since: Duration,
    /// Since when only backfilled work has been in its way.
    draining_since: Option<Duration>,
}

/// What a reservation means for other work.
pub enum Ruling {
    Backfill,
    StartNothing,
    Preempt(Decision),
}

impl Reservation {
    pub fn new(holder: Candidate, now: Duration) -> Self {
        Self { holder, since: now, draining_since: None }
    }

    /// Whether later work may have been let past the holder.
    pub fn is_overdue(&self, now: Duration) -> bool {
        now >= self.since + BACKFILL_AFTER
    }

    /// Rules on other work, given what the holder still lacks.
    pub fn rule(&mut self, view: View, need: &Need) -> Ruling {
        let now = view.cx.now();
        let is_senior = |(pass, attempt): &(&Pass, &Attempt)| {
            attempt.started_at <= self.since
                && now < self.since + TIME_SLICE * (1 << pass.suspensions.min(10))
        };
        let in_the_way = view.running_passes().filter(|(_, attempt)| attempt.group.overlaps(&need.nodes));
        let (seniors, juniors): (Vec<_>, Vec<_>) = in_the_way.partition(is_senior);
        if !is_met_without(view, need, &seniors, &juniors) {
            self.draining_since = None;
            return if self.is_overdue(now) { Ruling::Backfill } else { Ruling::StartNothing };
        }
        let is_grace_over = now >= *self.draining_since.get_or_insert(now) + GRACE;
        // A hedge lasts seconds, and the memory that it holds is about to be freed.
        let is_hedging = !view.members.bypassed().is_empty();
        match juniors.iter().rfind(|(_, attempt)| attempt.is_computing()) {
            Some((pass, youngest)) if is_grace_over && !is_hedging => {
                Ruling::Preempt(Decision::Suspend(pass.record.id, youngest.run))
            }
            _ => Ruling::StartNothing,
        }
    }
}

/// Whether a need would be met if the `juniors` ended, and the layouts that the `seniors` do not use were dropped.
fn is_met_without(
    view: View,
    need: &Need,
    seniors: &[(&Pass, &Attempt)],
    juniors: &[(&Pass, &Attempt)],
) -> bool {
    let Some(bytes) = need.bytes else { return seniors.is_empty() };
    let mut ledger = view.runs.ledger().clone();
    juniors.iter().for_each(|(_, attempt)| ledger.release(&attempt.group, attempt.memory));
    for layout in view.runs.layouts().filter(|layout| Some(layout.id) != need.layout) {
        if !seniors.iter().any(|(_, attempt)| attempt.layout() == Some(layout.id)) {
            ledger.release(&layout.group, layout.memory());
        }
    }
    ledger.free(&need.nodes, view.members.roster()) >= bytes
}
