//! When waiting work is *overdue*. Overdue work goes before all else, the earliest deadline first.
//!
//! Nothing here asks why work waits, so a new reason to wait cannot starve anything. Each user has a *line* for her jobs,
//! one for her loads and one for her exports. Serving one deadline of a line puts off its others, so nobody gains by
//! submitting more.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use phantom_protocol::RunId;

use super::decision::{Candidate, Decision};
use super::forecast::Forecasts;
use super::queue::{Queue, User};
use super::{exports, loads};
use crate::view::View;
use crate::work::Load;

/// In milliseconds, the patience of a line that has nothing running, while anything [long](Forecasts::is_long_for) runs.
const PATIENCE: u64 = 30_000;
/// The same for a pass that has had a turn already.
const PATIENCE_TO_RESUME: u64 = 2 * 60_000;
/// The patience of any line. Until then, work that keeps to its forecasts runs in the order that ends it soonest.
const LONGEST_PATIENCE: u64 = 5 * 60_000;
/// An overdue job or pass lets no more than so many passes of its own batch go first.
const MOST_LET_AHEAD: usize = 4;
/// How many of a user's batches have deadlines. There are several because the oldest may be unable to run at all.
const BATCHES_A_USER: usize = 8;
/// Loads and exports are in no catalogue. Their clients ask a new leader again within about this time.
const ASKING_AGAIN: Duration = Duration::from_secs(2);
/// Deadlines are brought up to date no more often than this.
const REVIEW: Duration = Duration::from_millis(200);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Line {
    Jobs(User),
    Loads(User),
    Exports(User),
}

/// When a line was last served. All times here are in milliseconds since 1970, as in the catalogue.
#[derive(Clone, Copy, Default)]
struct Served {
    ran_at: u64,
    /// When it last started anything that was overdue.
    had_turn_at: u64,
}

#[derive(Clone)]
struct Waiter {
    lines: Vec<Line>,
    since: u64,
    /// Set once it has passed, and kept until one of its lines starts something.
    deadline: Option<u64>,
    /// The latest attempt when it was first found to lack room.
    passed_after: Option<RunId>,
    /// How many passes of its batch's longest chains have started ahead of it while it was overdue.
    let_ahead: usize,
}

#[derive(Default)]
pub struct Deadlines {
    waiters: BTreeMap<Candidate, Waiter>,
    served: BTreeMap<Line, Served>,
    reviewed_at: Option<Duration>,
    /// Set if this leader has found jobs that were open for longer than anybody's patience.
    awaits_clients_until: Duration,
}

impl Deadlines {
    /// Finds what waits now, and which of that is overdue.
    pub fn review(&mut self, view: View, queue: &Queue, forecasts: &Forecasts) {
        if self.reviewed_at.is_some_and(|at| view.cx.now() < at + REVIEW) {
            return;
        }
        let is_first_look = self.reviewed_at.replace(view.cx.now()).is_none();
        if is_first_look {
            self.take_over(view);
        }
        let now = view.cx.timestamp();
        for attempt in view.runs.attempts().filter(|attempt| view.mount_holding_up(attempt).is_none()) {
            for line in Candidate::of(&attempt.work).iter().flat_map(|work| lines_of(view, work)) {
                self.served.entry(line).or_default().ran_at = now;
            }
        }
        self.served.retain(|_, served| now < served.ran_at + LONGEST_PATIENCE || is_first_look);
        let ring = view.members.ring().nodes();
        let mut earlier = std::mem::take(&mut self.waiters);
        for candidate in waiting(view, queue) {
            let mut waiter = earlier.remove(&candidate).unwrap_or_else(|| Waiter {
                lines: Vec::new(),
                since: self.waits_since(view, &candidate, is_first_look),
                deadline: None,
                passed_after: None,
                let_ahead: 0,
            });
            waiter.lines = lines_of(view, &candidate);
            let after = |moment: fn(&Served) -> u64, patience| {
                let moments = waiter.lines.iter().map(|line| self.served.get(line).map_or(0, moment));
                Some(moments.min()?.max(waiter.since) + patience).filter(|&deadline| deadline <= now)
            };
            let patience =
                if matches!(candidate, Candidate::Pass(_)) { PATIENCE_TO_RESUME } else { PATIENCE };
            let sooner = after(|served| served.ran_at, patience);
            let later = after(|served| served.had_turn_at, LONGEST_PATIENCE);
            // A new leader does not know what has been long.
            let applies = |_: &u64| {
                later.is_some() || is_first_look || forecasts.is_any_long_for(view, ring, &candidate)
            };
            waiter.deadline = waiter.deadline.or_else(|| sooner.filter(applies)).or(later);
            self.waiters.insert(candidate, waiter);
        }
    }

    /// Goes on from the times in the catalogue, so that changes of leader do not make a wait endless. Those are by other
    /// leaders' clocks, and one that is wrong only makes a deadline early, or as late as if this leader counted from zero.
    fn take_over(&mut self, view: View) {
        let now = view.cx.timestamp();
        for job in view.tables.jobs.open() {
            let served = self.served.entry(Line::Jobs(job.line.user.clone())).or_default();
            served.ran_at = served.ran_at.max(job.turn_at.unwrap_or(0).min(now));
            served.had_turn_at = served.ran_at;
            if job.started_at.is_some_and(|at| at + LONGEST_PATIENCE <= now) {
                self.awaits_clients_until = view.cx.now() + ASKING_AGAIN;
            }
        }
    }

    fn waits_since(&self, view: View, candidate: &Candidate, is_first_look: bool) -> u64 {
        let now = view.cx.timestamp();
        let jobs = &view.tables.jobs;
        let since = |id| jobs[id].turn_at.unwrap_or(jobs.batch_of(&jobs[id]).submitted_at);
        match candidate {
            Candidate::Load(_) | Candidate::Export(_) if self.awaits_clients(view) => 0,
            _ if is_first_look => candidate.jobs(view).into_iter().map(since).fold(now, u64::min),
            _ => now,
        }
    }

    /// Whether passes must leave the memory to the loads and exports that may have waited under the last leader.
    pub fn awaits_clients(&self, view: View) -> bool {
        view.cx.now() < self.awaits_clients_until
    }

    /// The earliest deadline first.
    pub fn overdue(&self) -> Vec<Candidate> {
        let overdue =
            self.waiters.iter().filter_map(|(candidate, it)| Some((it.deadline?, it.since, candidate)));
        BTreeSet::from_iter(overdue).into_iter().map(|(.., candidate)| candidate.clone()).collect()
    }

    /// The attempt after which all have been let past an overdue candidate. The first call makes that the `latest`.
    pub fn passed_after(&mut self, candidate: &Candidate, latest: RunId) -> RunId {
        self.waiters.get_mut(candidate).map_or(latest, |waiter| *waiter.passed_after.get_or_insert(latest))
    }

    pub fn may_let_ahead(&self, candidate: &Candidate) -> bool {
        self.waiters.get(candidate).is_some_and(|waiter| waiter.let_ahead < MOST_LET_AHEAD)
    }

    pub fn note_let_ahead(&mut self, candidate: &Candidate) {
        self.waiters.get_mut(candidate).into_iter().for_each(|waiter| waiter.let_ahead += 1);
    }

    /// Takes in a decision, and the overdue candidate that it was made for, if any.
    pub fn note(&mut self, view: View, decision: &Decision, overdue: Option<&Candidate>) {
        if let Decision::SplitPass(id) = decision
            && let Some(waiter) = self.waiters.remove(&Candidate::Pass(*id))
        {
            // Any room that was made for the pass is its jobs'.
            self.waiters.extend(view.passes[*id].jobs().map(|job| (Candidate::Job(job), waiter.clone())));
        }
        let started = decision.started();
        let now = view.cx.timestamp();
        if let Some(served) = overdue.filter(|_| !started.is_empty()).and_then(|it| self.waiters.remove(it)) {
            served.lines.into_iter().for_each(|line| self.served.entry(line).or_default().had_turn_at = now);
            // What starts for an earlier deadline has not been let past the later ones.
            let later = self.waiters.values_mut().filter(|waiter| waiter.deadline >= served.deadline);
            later.for_each(|waiter| waiter.passed_after = None);
        }
        let lines = BTreeSet::from_iter(started.iter().flat_map(|work| lines_of(view, work)));
        started.iter().for_each(|work| drop(self.waiters.remove(work)));
        for waiter in self.waiters.values_mut().filter(|it| it.lines.iter().any(|line| lines.contains(line)))
        {
            waiter.deadline = None;
        }
        lines.into_iter().for_each(|line| self.served.entry(line).or_default().ran_at = now);
    }
}

fn lines_of(view: View, candidate: &Candidate) -> Vec<Line> {
    match candidate {
        Candidate::Load(key) => Vec::from_iter(view.loads.get(key).map(|it| Line::Loads(it.user.clone()))),
        Candidate::Export(key) => {
            Vec::from_iter(view.exports.get(key).map(|it| Line::Exports(it.user.clone())))
        }
        Candidate::Job(_) | Candidate::Pass(_) => {
            let users = candidate.jobs(view).into_iter().map(|job| &view.tables.jobs[job].line.user);
            BTreeSet::from_iter(users).into_iter().cloned().map(Line::Jobs).collect()
        }
    }
}

/// All that has a deadline. One owner's loads wait for each other, and work on a preview for its load, so those have none.
fn waiting(view: View, queue: &Queue) -> Vec<Candidate> {
    let is_running = |load: &&Load| loads::is_under_way(view, load);
    let mut owners = BTreeSet::from_iter(view.loads.iter().filter(is_running).map(|load| &load.user));
    let is_loaded = |snapshot| view.loads.previewed_as(snapshot).is_none();
    let loads = loads::waiting(view).into_iter().filter(|load| owners.insert(&load.user));
    let passes = view.waiting_passes().filter(|pass| is_loaded(pass.record.snapshot));

    let mut all = Vec::from_iter(loads.map(|load| Candidate::Load(load.key.clone())));
    all.extend(exports::waiting(view).map(|key| Candidate::Export(key.clone())));
    all.extend(passes.map(|pass| Candidate::Pass(pass.record.id)));
    let taken = view.batches_with_their_one_pass();
    for (_, jobs) in queue.in_turn(&BTreeSet::new()) {
        let mut batches = BTreeSet::new();
        let firsts = jobs.front().filter(|queued| batches.insert(queued.batch));
        let firsts = firsts.filter(|queued| !taken.contains(&queued.batch) && is_loaded(queued.snapshot));
        all.extend(firsts.take(BATCHES_A_USER).map(|queued| Candidate::Job(queued.id)));
    }
    all
}
