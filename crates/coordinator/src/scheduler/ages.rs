//! How long each piece of work has waited, whatever for. Work that has run out of patience has a *claim*.
//!
//! Nothing here asks why work waits, so a new reason to wait cannot starve anything. The [`claims`](super::claims) are
//! served ahead of all else.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use phantom_api::BatchId;

use super::decision::{Candidate, Decision};
use super::queue::{Queue, User};
use super::suspension::TURN;
use super::{exports, loads};
use crate::runs::Work;
use crate::view::View;
use crate::work::Pass;

/// That of an export, a load, and a user who has nothing running. With a [`TURN`] it is well under a minute.
const PATIENCE: Duration = Duration::from_secs(30);
/// That of an interrupted pass whose users all have another running.
const PATIENCE_OF_A_FURTHER_PASS: Duration = Duration::from_secs(5 * 60);
/// That of the oldest job of a user who has a pass.
const PATIENCE_OF_A_FURTHER_JOB: Duration = Duration::from_secs(30 * 60);
/// A checkpoint may lack some of a pass's work, which short turns would then repeat for ever. So a pass's patience
/// doubles after so many suspensions, and the turns of the pass that it alternates with grow.
const SUSPENSIONS_TO_DOUBLE: u32 = 8;
/// A first turn goes before a further one, unless that is so much later already.
const HEAD_START: Duration = Duration::from_secs(2 * 60);
/// How many of a user's batches age. There are several because the oldest may be unable to run at all.
const BATCHES_A_USER: usize = 8;
/// Ages are brought up to date no more often than this.
const REVIEW: Duration = Duration::from_millis(200);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Waiter {
    /// A user who has nothing running, with the jobs that they have in a batch in which they have no pass.
    User(User, BatchId),
    Work(Candidate),
}

#[derive(Clone)]
pub struct Age {
    /// What is to start for it.
    pub candidate: Candidate,
    /// Whether it waits for a first turn, as opposed to a further one.
    pub is_first: bool,
    /// Whether a pass has been suspended for it.
    pub has_made_room: bool,
    /// When it joined the line.
    since: Duration,
    waited: Duration,
    patience: Duration,
}

impl Age {
    /// How much longer it may wait while others have their turns.
    pub fn slack(&self) -> Duration {
        (self.patience + TURN).saturating_sub(self.waited)
    }

    fn urgency(&self) -> Duration {
        self.waited.saturating_sub(self.patience) + if self.is_first { HEAD_START } else { Duration::ZERO }
    }
}

#[derive(Default)]
pub struct Ages {
    waiters: BTreeMap<Waiter, Age>,
    reviewed_at: Duration,
}

impl Ages {
    /// Finds what waits now, and adds the time that has passed to what waited before.
    pub fn review(&mut self, view: View, queue: &Queue) {
        let now = view.cx.now();
        if now < self.reviewed_at + REVIEW {
            return;
        }
        let elapsed = now - std::mem::replace(&mut self.reviewed_at, now);
        // While the first layout is built, or the cluster recovers, everybody waits and nobody is starved.
        let is_working = view.runs.attempts().any(|it| matches!(it.work, Work::Pass(_) | Work::Export(_)));
        // A load is never suspended, so one that follows another leaves the passes some time in between.
        let is_loading = view.runs.attempts().any(|it| matches!(it.work, Work::Load(_)));
        let earlier = std::mem::take(&mut self.waiters);
        for (waiter, candidate, patience) in waiting(view, queue) {
            let is_first = match waiter {
                Waiter::Work(Candidate::Job(_) | Candidate::Pass(_)) => false,
                Waiter::Work(Candidate::Load(_) | Candidate::Export(_)) | Waiter::User(..) => true,
            };
            let mut age = Age {
                candidate,
                is_first,
                has_made_room: false,
                since: now,
                waited: Duration::ZERO,
                patience,
            };
            if let Some(earlier) = earlier.get(&waiter) {
                let ages = is_working && !(is_loading && matches!(age.candidate, Candidate::Load(_)));
                age.waited = earlier.waited + if ages { elapsed } else { Duration::ZERO };
                age.has_made_room = earlier.has_made_room;
                age.since = earlier.since;
            }
            self.waiters.insert(waiter, age);
        }
    }

    /// What has run out of patience, the most urgent first.
    pub fn claims(&self) -> Vec<(Waiter, Age)> {
        let due = self.waiters.iter().filter(|(_, age)| age.waited >= age.patience);
        let mut claims: Vec<_> = due.map(|(waiter, age)| (waiter.clone(), age.clone())).collect();
        claims.sort_by_key(|(_, age)| std::cmp::Reverse(age.urgency()));
        claims
    }

    pub fn note_room_made(&mut self, waiter: &Waiter) {
        self.waiters.entry(waiter.clone()).and_modify(|age| age.has_made_room = true);
    }

    /// Ends the waits of all that a decision starts.
    ///
    /// A night is one batch of many users, most of whom have nothing running. They take turns in it anyway, and
    /// suspending its passes for each other would only slow it. So a pass that starts without a claim, for a user
    /// who stood in its batch's line, starts afresh the waits of those behind her. Whom it overtakes goes on ageing.
    pub fn note_start(&mut self, view: View, decision: &Decision, is_claimed: bool) {
        let started = match decision {
            Decision::StartPass(pass, _) => {
                let jobs = pass.jobs_by_lane.iter().flatten().map(|&id| &view.tables.jobs[id]);
                let users: BTreeSet<_> = jobs.clone().map(|job| &job.line.user).collect();
                let batches: BTreeSet<_> =
                    jobs.clone().map(|job| job.batch).filter(|_| !is_claimed).collect();
                let ids: BTreeSet<_> = jobs.map(|job| job.id).collect();
                batches.into_iter().for_each(|batch| self.advance_line(batch, &users));
                return self.waiters.retain(|waiter, _| match waiter {
                    Waiter::User(user, _) => !users.contains(user),
                    Waiter::Work(Candidate::Job(id)) => !ids.contains(id),
                    Waiter::Work(_) => true,
                });
            }
            Decision::ResumePass(id, _) => Candidate::Pass(*id),
            Decision::StartLoad { load, .. } => Candidate::Load(load.clone()),
            Decision::StartExport { export, .. } => Candidate::Export(export.clone()),
            _ => return,
        };
        self.waiters.remove(&Waiter::Work(started));
    }

    fn advance_line(&mut self, batch: BatchId, served: &BTreeSet<&User>) {
        let places = served.iter().filter_map(|&user| self.waiters.get(&Waiter::User(user.clone(), batch)));
        let Some(foremost) = places.map(|age| age.since).min() else { return };
        for (waiter, age) in &mut self.waiters {
            if matches!(waiter, Waiter::User(_, other) if *other == batch) && age.since >= foremost {
                (age.waited, age.has_made_room) = (Duration::ZERO, false);
            }
        }
    }
}

/// Everything that waits, with what is to start for it and with its patience.
fn waiting(view: View, queue: &Queue) -> Vec<(Waiter, Candidate, Duration)> {
    let users_of = |pass: &Pass| Vec::from_iter(pass.jobs().map(|job| &view.tables.jobs[job].line.user));
    let running: BTreeSet<_> = view.running_passes().flat_map(|(pass, _)| users_of(pass)).collect();
    let suspended = view.waiting_passes().flat_map(Pass::jobs).map(|job| &view.tables.jobs[job]);
    let suspended: BTreeSet<_> = suspended.map(|job| (&job.line.user, job.batch)).collect();
    let work = |candidate: Candidate, patience| (Waiter::Work(candidate.clone()), candidate, patience);

    let loads = loads::waiting(view).into_iter().map(|load| Candidate::Load(load.key.clone()));
    let exports = exports::waiting(view).map(|key| Candidate::Export(key.clone()));
    let mut all: Vec<_> = loads.chain(exports).map(|candidate| work(candidate, PATIENCE)).collect();
    for pass in view.waiting_passes() {
        let is_further = users_of(pass).iter().all(|user| running.contains(user));
        let doubled = PATIENCE * (1 << (pass.suspensions / SUSPENSIONS_TO_DOUBLE).min(6));
        let patience = if is_further { doubled.max(PATIENCE_OF_A_FURTHER_PASS) } else { doubled };
        all.push(work(Candidate::Pass(pass.record.id), patience));
    }
    let taken = view.batches_with_their_one_pass();
    for (user, jobs) in queue.in_turn(&BTreeSet::new()) {
        let mut jobs = jobs.front().filter(|queued| !taken.contains(&queued.batch)).peekable();
        all.extend(jobs.peek().map(|oldest| work(Candidate::Job(oldest.id), PATIENCE_OF_A_FURTHER_JOB)));
        if !running.contains(user) {
            let jobs = jobs.filter(|queued| !suspended.contains(&(user, queued.batch)));
            let mut batches = BTreeSet::new();
            for first in jobs.filter(|queued| batches.insert(queued.batch)).take(BATCHES_A_USER) {
                all.push((Waiter::User(user.clone(), first.batch), Candidate::Job(first.id), PATIENCE));
            }
        }
    }
    all
}
