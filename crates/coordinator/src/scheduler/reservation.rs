//! Work that must wait for running work holds a reservation, and smaller work is backfilled around it.
//!
//! There is one reservation, held by the first candidate that did not fit. While the attempts that were running
//! when it was made keep the holder from starting anyway, later work may use what memory is left. Once only later
//! work is in its way nothing more starts, and what has not ended after a grace period is suspended. This only keeps
//! memory in use without costing the holder its place. It is [`claims`](super::claims) that end every wait.

use std::time::Duration;

use super::decision::{Candidate, Decision, Need};
use super::suspension::{Pressure, Step, Suspensions};
use super::victims;
use crate::view::View;

/// Most waits are over by then, and backfilling would only lengthen them.
const BACKFILL_AFTER: Duration = Duration::from_secs(3);
/// How long backfilled passes may go on once they alone are in the holder's way.
const GRACE: Duration = Duration::from_secs(30);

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

    /// Counts what runs now as earlier work. A pass that had a claim to start was not let past the holder as a favour.
    pub fn give_way(&mut self, now: Duration) {
        *self = Self::new(self.holder.clone(), now);
    }

    /// Rules on other work, given what the holder still lacks.
    pub fn rule(&mut self, view: View, need: &Need, suspensions: &mut Suspensions) -> Ruling {
        let now = view.cx.now();
        let mut juniors = victims::in_the_way(view, need);
        juniors.retain(|attempt| attempt.pass().is_some() && attempt.started_at > self.since);
        if !victims::is_met_without(view, need, &juniors) {
            self.draining_since = None;
            return if self.is_overdue(now) { Ruling::Backfill } else { Ruling::StartNothing };
        }
        let is_grace_over = now >= *self.draining_since.get_or_insert(now) + GRACE;
        let youngest = juniors.into_iter().rfind(|attempt| is_grace_over && attempt.is_computing());
        match suspensions.next_step(view, youngest.as_slice(), Pressure::GENTLE) {
            Step::Do(decision) => Ruling::Preempt(decision),
            Step::Hold | Step::Backfill => Ruling::StartNothing,
        }
    }
}
