//! How long each piece of work has waited, whatever for. Work that has run out of patience has a *claim*.
//!
//! Nothing here asks why work waits, so a new reason to wait cannot starve anything. The [`claims`](super::claims) are
//! served ahead of all else.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use phantom_api::BatchId;

use super::decision::{Candidate, Decision};
use super::inheritance::Inheritance;
use super::queue::{Queue, User};
use super::suspension::{SHORTEST_TURN, TURN};
use super::{exports, loads};
use crate::ids::PassId;
use crate::runs::Work;
use crate::view::View;
use crate::work::{Load, Pass};

/// That of an export, a load, and a user who has nothing running, however often they have waited before.
/// With a [`TURN`] it is well under a minute.
const PATIENCE: Duration = Duration::from_secs(30);
/// What is promised, apart from the time to save.
const MINUTE: Duration = Duration::from_secs(60);
/// That of an interrupted pass whose users all have another running.
const PATIENCE_OF_A_FURTHER_PASS: Duration = Duration::from_secs(5 * 60);
/// That of the oldest job of a user who has a pass.
const PATIENCE_OF_A_FURTHER_JOB: Duration = Duration::from_secs(30 * 60);
/// A first turn goes before a further one, unless that is so much later already.
const HEAD_START: Duration = Duration::from_secs(2 * 60);
/// Even then the further one gives way to first turns that can still be in time, until those have taken so long. That is
/// more than any line takes that is served in time.
const GIVING_WAY: Duration = Duration::from_secs(2 * 60);
/// A line of users that has not moved for so long has its claims early, if it is too long to be served after [`PATIENCE`].
const STANDSTILL: Duration = Duration::from_secs(10);
/// A checkpoint is expected to take at least this long.
pub const USUAL_SAVE: Duration = Duration::from_secs(2);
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
    /// Whether anything has been suspended for it.
    pub has_made_room: bool,
    /// Since when other work has been let past its claim.
    pub backfilled_since: Option<Duration>,
    /// How long it had waited under earlier leaders. Of that, `waited` counts no more than makes it late.
    inherited: Duration,
    /// Whether it has its claim early, because so many wait with it.
    is_hurried: bool,
    /// The least that the first turns take which have begun before it although it was more urgent.
    given_way: Duration,
    waited: Duration,
    patience: Duration,
}

impl Age {
    /// How much longer it may wait while others have their turns.
    pub fn slack(&self) -> Duration {
        (self.patience + TURN).saturating_sub(self.waited)
    }

    /// Whether it is promised a turn within a minute.
    pub fn is_promised(&self) -> bool {
        self.patience == PATIENCE
    }

    /// Whether it waits for a first turn, and would have that in time if room were made now, after a `save`.
    pub fn is_at_stake(&self, save: Duration) -> bool {
        self.time_left(save).is_some()
    }

    /// Within how long its first turn must begin, if that is at stake.
    pub fn time_left(&self, save: Duration) -> Option<Duration> {
        (MINUTE + save).checked_sub(self.waited).filter(|_| self.is_first)
    }

    fn urgency(&self) -> Duration {
        let head_start = if self.is_first { HEAD_START } else { Duration::ZERO };
        (self.waited + head_start).saturating_sub(self.patience)
    }
}

#[derive(Default)]
pub struct Ages {
    waiters: BTreeMap<Waiter, Age>,
    reviewed_at: Duration,
    inheritance: Option<Inheritance>,
}

impl Ages {
    /// Finds what waits now, and adds the time that has passed to what waited before.
    pub fn review(&mut self, view: View, queue: &Queue, is_contested: bool) {
        let now = view.cx.now();
        if now < self.reviewed_at + REVIEW {
            return;
        }
        let elapsed = now - std::mem::replace(&mut self.reviewed_at, now);
        // While the first layout is built, or the cluster recovers, everybody waits and nobody is starved. That is
        // not so while layouts are built in place of others that are wanted.
        let is_working =
            is_contested || view.runs.attempts().any(|it| !matches!(it.work, Work::Layout(_) | Work::Sum(_)));
        let inheritance = self.inheritance.get_or_insert_with(|| Inheritance::new(view));
        let mut earlier = std::mem::take(&mut self.waiters);
        for (waiter, candidate, patience) in waiting(view, queue) {
            let is_first = match &waiter {
                Waiter::User(..) => true,
                Waiter::Work(Candidate::Job(_) | Candidate::Pass(_)) => false,
                Waiter::Work(Candidate::Load(key)) => !view.loads[key].was_suspended,
                Waiter::Work(Candidate::Export(key)) => {
                    view.exports.get(key).is_some_and(|it| !it.was_suspended)
                }
            };
            let age = match earlier.remove(&waiter) {
                Some(age) => {
                    let waited = age.waited + if is_working { elapsed } else { Duration::ZERO };
                    Age { candidate, waited, patience, ..age }
                }
                None => {
                    let was_suspended =
                        matches!(candidate, Candidate::Load(_) | Candidate::Export(_)) && !is_first;
                    let inherited = if was_suspended {
                        Duration::ZERO
                    } else {
                        inheritance.of(view, &waiter, &candidate)
                    };
                    let waited = inherited.min(patience + TURN);
                    Age {
                        candidate,
                        is_first,
                        has_made_room: false,
                        backfilled_since: None,
                        is_hurried: false,
                        given_way: Duration::ZERO,
                        inherited,
                        waited,
                        patience,
                    }
                }
            };
            self.waiters.insert(waiter, age);
        }
    }

    /// Gives a long line of users their claims in time for each to have a turn, which ends with a `save`.
    pub fn hurry(&mut self, view: View, save: Duration) {
        let starts = view.running_passes().map(|(_, attempt)| attempt.started_at);
        if starts.clone().max().is_none_or(|latest| view.cx.now() < latest + STANDSTILL) {
            return;
        }
        let users = self.waiters.keys().filter_map(|waiter| match waiter {
            Waiter::User(user, _) => Some(user),
            Waiter::Work(_) => None,
        });
        let turns = BTreeSet::from_iter(users).len() / starts.count();
        let line = turn_and(save) * turns as u32;
        for (waiter, age) in &mut self.waiters {
            age.is_hurried |=
                matches!(waiter, Waiter::User(..)) && age.waited > Duration::ZERO && age.slack() <= line;
        }
    }

    /// How many are promised a further turn within a minute.
    pub fn count_returning(&self) -> usize {
        self.waiters.values().filter(|age| age.is_promised() && !age.is_first).count()
    }

    /// What has run out of patience, the most urgent first. But a first turn for which room has been made goes before
    /// those, or they would take that room. And while a first turn is at stake, further ones [give way](GIVING_WAY).
    pub fn claims(&self, save: Duration) -> Vec<(Waiter, Age)> {
        let due = self.waiters.iter().filter(|(_, age)| age.waited >= age.patience || age.is_hurried);
        let mut claims: Vec<_> = due.map(|(waiter, age)| (waiter.clone(), age.clone())).collect();
        let is_any_at_stake = claims.iter().any(|(_, age)| age.is_at_stake(save));
        claims.sort_by_key(|(_, age)| {
            let gives_way = is_any_at_stake && !age.is_first && age.given_way < GIVING_WAY;
            std::cmp::Reverse((age.is_first && age.has_made_room, !gives_way, age.urgency(), age.inherited))
        });
        claims
    }

    /// Notes that a first turn begins before the `later` claims, and ends with a `save`.
    pub fn note_first_turn(&mut self, served: &Age, later: &[(Waiter, Age)], save: Duration) {
        for (waiter, _) in later.iter().filter(|(_, age)| age.urgency() > served.urgency()) {
            self.waiters.entry(waiter.clone()).and_modify(|age| age.given_way += turn_and(save));
        }
    }

    pub fn note_room_made(&mut self, waiter: &Waiter) {
        self.waiters.entry(waiter.clone()).and_modify(|age| age.has_made_room = true);
    }

    pub fn note_backfill(&mut self, waiter: &Waiter, now: Duration) {
        self.waiters.entry(waiter.clone()).and_modify(|age| _ = age.backfilled_since.get_or_insert(now));
    }

    /// Notes that a claim is being served. What starts for it is no backfill to those that are not more urgent.
    pub fn note_precedence(&mut self, served: &Age) {
        let behind = self.waiters.values_mut().filter(|age| age.urgency() <= served.urgency());
        behind.for_each(|age| age.backfilled_since = None);
    }

    /// Ends the waits of all that a decision starts.
    pub fn note_start(&mut self, view: View, decision: &Decision) {
        let started = match decision {
            Decision::StartPass(pass, _) => {
                let jobs = pass.jobs_by_lane.iter().flatten().map(|&id| &view.tables.jobs[id]);
                let users: BTreeSet<_> = jobs.clone().map(|job| &job.line.user).collect();
                let ids: BTreeSet<_> = jobs.map(|job| job.id).collect();
                return self.waiters.retain(|waiter, _| match waiter {
                    Waiter::User(user, _) => !users.contains(user),
                    Waiter::Work(Candidate::Job(id)) => !ids.contains(id),
                    Waiter::Work(_) => true,
                });
            }
            Decision::SplitPass(id) => return self.pass_on_age(view, *id),
            Decision::ResumePass(id, _) => Candidate::Pass(*id),
            Decision::StartLoad { load, .. } => Candidate::Load(load.clone()),
            Decision::StartExport { export, .. } => Candidate::Export(export.clone()),
            _ => return,
        };
        self.waiters.remove(&Waiter::Work(started));
    }

    /// The jobs of a pass that is split have waited as long as it has, and any room that was made for it is theirs.
    fn pass_on_age(&mut self, view: View, id: PassId) {
        let Some(age) = self.waiters.remove(&Waiter::Work(Candidate::Pass(id))) else { return };
        for job in view.passes[id].jobs().map(|job| &view.tables.jobs[job]) {
            let heir = Age { candidate: Candidate::Job(job.id), is_first: true, ..age.clone() };
            self.waiters.entry(Waiter::User(job.line.user.clone(), job.batch)).or_insert(heir);
        }
    }
}

/// How long the shortest turn takes, with the `save` that ends it.
fn turn_and(save: Duration) -> Duration {
    SHORTEST_TURN + save.max(USUAL_SAVE)
}

/// Everything that waits, with what is to start for it and with its patience.
fn waiting(view: View, queue: &Queue) -> Vec<(Waiter, Candidate, Duration)> {
    let users_of = |pass: &Pass| Vec::from_iter(pass.jobs().map(|job| &view.tables.jobs[job].line.user));
    let running: BTreeSet<_> = view.running_passes().flat_map(|(pass, _)| users_of(pass)).collect();
    let suspended = view.waiting_passes().flat_map(Pass::jobs).map(|job| &view.tables.jobs[job]);
    let suspended: BTreeSet<_> = suspended.map(|job| (&job.line.user, job.batch)).collect();
    let work = |candidate: Candidate, patience| (Waiter::Work(candidate.clone()), candidate, patience);

    // One owner's loads wait for each other, and work on a preview for its load. Neither is kept waiting by others.
    let is_running = |load: &&Load| loads::is_under_way(view, load);
    let mut owners = BTreeSet::from_iter(view.loads.iter().filter(is_running).map(|load| &load.user));
    let is_loaded = |snapshot| view.loads.previewed_as(snapshot).is_none();

    let loads = loads::waiting(view).into_iter().filter(|load| owners.insert(&load.user));
    let loads = loads.map(|load| Candidate::Load(load.key.clone()));
    let exports = exports::waiting(view).map(|key| Candidate::Export(key.clone()));
    let mut all: Vec<_> = loads.chain(exports).map(|candidate| work(candidate, PATIENCE)).collect();
    for pass in view.waiting_passes().filter(|pass| is_loaded(pass.record.snapshot)) {
        let is_further = users_of(pass).iter().all(|user| running.contains(user));
        let patience = if is_further { PATIENCE_OF_A_FURTHER_PASS } else { PATIENCE };
        all.push(work(Candidate::Pass(pass.record.id), patience));
    }
    let taken = view.batches_with_their_one_pass();
    for (user, jobs) in queue.in_turn(&BTreeSet::new()) {
        let jobs = jobs.front().filter(|queued| !taken.contains(&queued.batch) && is_loaded(queued.snapshot));
        let mut jobs = jobs.peekable();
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
