//! Work that must wait for memory holds a reservation, and smaller work is backfilled around it.
//!
//! There is one reservation, held by the first piece of work that did not fit. While the attempts that were
//! running when it was made keep it from starting anyway, later work may use what memory is left. Once only
//! later work is in its way nothing more starts, and what has not ended after a grace period is suspended.
//! An attempt that keeps the holder waiting for a whole time slice is suspended too, so nobody waits for ever.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use phantom_api::JobId;
use phantom_protocol::RunId;

use super::Cluster;
use super::passes::Pass;
use super::schedule::Next;

/// Most waits are over by then, and backfilling would only lengthen them.
const BACKFILL_AFTER: Duration = Duration::from_secs(3);
/// How long backfilled passes may go on once they alone are in the holder's way.
const GRACE: Duration = Duration::from_secs(30);
/// How long a pass may keep the holder waiting. It doubles each time that the pass is suspended, so that even
/// one that takes no checkpoints ends.
const TIME_SLICE: Duration = Duration::from_secs(30 * 60);

/// Work that can hold the reservation.
#[derive(Clone, PartialEq)]
pub enum Claimant {
    Job(JobId),
    /// A pass that was interrupted.
    Pass(RunId),
    /// By key.
    Load(String),
}

impl fmt::Display for Claimant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Job(id) => write!(f, "job {id}"),
            Self::Pass(_) => f.write_str("an interrupted pass"),
            Self::Load(_) => f.write_str("a load"),
        }
    }
}

#[derive(Clone, Copy)]
pub enum Need {
    /// So many bytes on each node, beside the layout of this snapshot.
    Memory(u64, Option<RunId>),
    /// That no pass is running.
    NoPasses,
}

pub struct Reservation {
    pub holder: Claimant,
    /// Whether the holder has asked again in this round of scheduling.
    pub renewed: bool,
    since: Duration,
    /// Since when only backfilled work has been in its way.
    draining_since: Option<Duration>,
}

impl Cluster {
    /// Notes that some work cannot start yet, and says whether later work may.
    pub(super) fn reserve(&mut self, claimant: Claimant, need: Need) -> Next {
        let now = self.now;
        let fresh = Reservation { holder: claimant.clone(), renewed: true, since: now, draining_since: None };
        let reservation = self.reservation.get_or_insert(fresh);
        if reservation.holder != claimant {
            return Next::Another;
        }
        reservation.renewed = true;
        let since = reservation.since;
        let is_senior = |pass: &Pass| {
            let has_had_its_turn = now >= since + TIME_SLICE * (1 << pass.suspensions.min(10));
            pass.attempt.as_ref().is_some_and(|attempt| attempt.started_at <= since && !has_had_its_turn)
        };
        let running = self.passes.values().filter(|pass| pass.attempt.is_some());
        let (seniors, juniors): (Vec<_>, Vec<_>) = running.partition(|pass| is_senior(pass));
        let fits = self.fits_beside(&seniors, need);
        let computing = juniors.into_iter().filter(|pass| pass.is_computing());
        let youngest = computing.max_by_key(|pass| pass.attempt.as_ref().map(|it| it.run));
        let youngest = youngest.map(|pass| pass.record.id);

        let reservation = self.reservation.as_mut().expect("it was just made");
        if !fits {
            reservation.draining_since = None;
            return if now < since + BACKFILL_AFTER { Next::Wait } else { Next::Another };
        }
        let is_due = now >= *reservation.draining_since.get_or_insert(now) + GRACE;
        if let Some(pass) = youngest.filter(|_| is_due && self.hedge.is_none()) {
            self.suspend(pass);
        }
        Next::Wait
    }

    /// Whether later work has been let past this claimant.
    pub(super) fn was_overtaken(&self, claimant: &Claimant) -> bool {
        self.reservation
            .as_ref()
            .is_some_and(|it| it.holder == *claimant && self.now >= it.since + BACKFILL_AFTER)
    }

    /// Whether a need would be met if these were the only passes.
    fn fits_beside(&self, passes: &[&Pass], need: Need) -> bool {
        let Need::Memory(bytes, snapshot) = need else { return passes.is_empty() };
        let used: BTreeSet<_> = passes.iter().map(|pass| pass.record.snapshot).chain(snapshot).collect();
        let layouts = used.iter().filter_map(|id| Some(self.snapshots[id].layout.as_ref()?.memory));
        let grants = passes.iter().filter_map(|pass| Some(pass.attempt.as_ref()?.grant.bytes));
        let loads = self.loads.values().map(|load| load.memory());
        self.budget().saturating_sub(layouts.chain(grants).chain(loads).sum()) >= bytes
    }
}
