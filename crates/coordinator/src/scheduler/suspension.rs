//! The one way to take memory from running work, and the budget for it.
//!
//! An attempt is asked to keep what it has done, and is stopped once it has: a pass at a checkpoint that is later than where
//! it began, an export when it has staged a file, and a load while it reads. So each turn takes it forward.
//!
//! The budget earns a [`SHARE`] of the time for which the cluster works. A suspension is paid for beforehand by its
//! expected cost, and the difference is settled when its saving and its restoring have been timed.

use std::collections::BTreeMap;
use std::time::Duration;

use phantom_ingest::EDGES_READ;
use phantom_protocol::RunId;

use super::decision::Decision;
use crate::runs::{Attempt, Progress, Work};
use crate::view::View;

/// The most of the cluster's time that saving and restoring for turns may take.
pub const SHARE: f64 = 0.05;
/// The budget holds no more seconds than this, unless a suspension waits for more.
const MOST_CREDIT: f64 = 30.0;
/// Until its saving has been timed, work is expected to send this part of its memory each way, in at least so many seconds.
pub const SAVED_PART: f64 = 0.25;
const LEAST_SECONDS: f64 = 0.25;

/// How long an attempt runs before it may be suspended.
const TURN: Duration = Duration::from_secs(30);
/// An attempt that has kept nothing so long after it was asked is stopped anyway. Its next one has twice the time.
const TIME_TO_KEEP: Duration = Duration::from_secs(2 * 60);
/// A member gives up a checkpoint if its routes change while it saves, so the request is repeated.
const ASK_AGAIN: Duration = Duration::from_secs(1);
/// A request that has not been repeated for so long is no longer meant.
const LAPSE: Duration = Duration::from_secs(5);

struct Request {
    first: Duration,
    latest: Option<Duration>,
    /// When a pass began to store the checkpoint that answers it. Another may begin as soon as that is stored.
    storing_since: Option<Duration>,
}

/// What is known of work that has been suspended.
#[derive(Clone, Copy)]
struct History {
    /// In seconds, as they were last timed or else as they are expected.
    saving: f64,
    restoring: f64,
    /// Whether its next restoring has been paid for, and has yet to be timed.
    is_restoring_owed: bool,
    time_to_keep: Duration,
    /// The most of a load that any attempt has done.
    furthest: Option<f64>,
}

impl History {
    /// After how long a checkpoint that has not been stored may have been given up.
    fn slow_save(self) -> Duration {
        LAPSE + Duration::from_secs_f64(2.0 * self.saving)
    }
}

#[derive(Default)]
pub struct Suspensions {
    requests: BTreeMap<RunId, Request>,
    histories: BTreeMap<Work, History>,
    /// The memory and the history of the pass that was timed last.
    latest: Option<(u64, History)>,
    /// In seconds of the whole cluster. It is negative after a suspension that cost more than was expected.
    credit: f64,
    earned_until: Duration,
    was_working: bool,
    /// Whether a suspension has waited for credit since the last review.
    is_saving_up: bool,
}

impl Suspensions {
    /// Earns credit for the time that has passed, and settles the restorings that have ended.
    pub fn review(&mut self, view: View) {
        let now = view.cx.now();
        let elapsed = now - std::mem::replace(&mut self.earned_until, now);
        if std::mem::replace(&mut self.was_working, view.runs.attempts().next().is_some()) {
            let most = if std::mem::take(&mut self.is_saving_up) { f64::INFINITY } else { MOST_CREDIT };
            self.credit = (self.credit + SHARE * elapsed.as_secs_f64()).min(most.max(self.credit));
        }
        self.requests.retain(|&run, request| {
            view.runs.get(run).is_some() && now < request.latest.unwrap_or(request.first) + LAPSE
        });
        self.histories.retain(|work, _| is_open(view, work));
        for attempt in view.runs.attempts() {
            if let Some(history) = self.histories.get_mut(&attempt.work).filter(|it| it.is_restoring_owed)
                && let Some(at) = attempt.pass().and_then(|(_, progress)| progress.first_reached_at)
                && !self.requests.contains_key(&attempt.run)
            {
                let seconds = (at - attempt.started_at).as_secs_f64();
                self.credit -= (seconds - history.restoring) * part_of_cluster(view, attempt);
                history.restoring = seconds;
                history.is_restoring_owed = false;
                self.latest = Some((attempt.memory, *history));
            }
        }
    }

    /// The seconds that an attempt is expected to take to save, and later to restore.
    pub fn cost(&self, view: View, attempt: &Attempt) -> f64 {
        let history = self.history(view, attempt);
        history.saving + history.restoring
    }

    /// For how long an attempt has been asked to keep its work, if it has.
    pub fn asked_for(&self, view: View, attempt: &Attempt) -> Option<Duration> {
        self.requests.get(&attempt.run).map(|request| view.cx.now() - request.first)
    }

    /// Whether the budget allows suspending all of these. If not, it saves up until it does.
    pub fn affords(&mut self, view: View, victims: &[&Attempt]) -> bool {
        let unpaid = victims.iter().filter(|victim| !self.requests.contains_key(&victim.run));
        let cost: f64 = unpaid.map(|victim| self.cost(view, victim) * part_of_cluster(view, victim)).sum();
        // Later deadlines must not spend what an earlier one saves up.
        self.is_saving_up |= cost > self.credit.max(0.0);
        cost == 0.0 || !self.is_saving_up
    }

    /// The next step towards suspending an attempt, unless that is to wait for it.
    pub fn next_step(&mut self, view: View, attempt: &Attempt) -> Option<Decision> {
        let now = view.cx.now();
        let part = part_of_cluster(view, attempt);
        let mut history = self.history(view, attempt);
        let request = self.requests.entry(attempt.run).or_insert_with(|| {
            self.credit -= (history.saving + history.restoring) * part;
            Request { first: now, latest: None, storing_since: None }
        });
        if let Some((id, progress)) = attempt.pass()
            && progress.saving > view.passes[id].record.checkpoint.map_or(0, |checkpoint| checkpoint.number)
        {
            request.storing_since.get_or_insert(progress.saving_since);
        }
        let time_to_keep = history.time_to_keep * if request.storing_since.is_some() { 2 } else { 1 };
        if !has_kept(view, attempt, request.first, history.furthest) {
            if now < request.first + time_to_keep {
                let is_due = request.latest.is_none_or(|at| now >= at + ASK_AGAIN);
                request.latest = if is_due { Some(now) } else { request.latest };
                // A pass that is asked while it saves begins another checkpoint at once, which nobody has paid for.
                let is_storing = request.storing_since.is_some()
                    && attempt.pass().is_some_and(|(_, it)| now < it.saving_since + history.slow_save());
                return attempt
                    .pass()
                    .filter(|_| is_due && !is_storing && can_keep(view, attempt))
                    .map(|(id, _)| Decision::AskToSave(id));
            }
            history.time_to_keep *= 2;
        } else if let Some((id, progress)) = attempt.pass() {
            let since = request.storing_since.unwrap_or(progress.saving_since);
            let seconds = view.passes[id].saved_at.saturating_sub(since).as_secs_f64();
            let restoring = match self.histories.contains_key(&attempt.work) {
                true => history.restoring,
                false => history.restoring.max(seconds),
            };
            self.credit -= (seconds + restoring - history.saving - history.restoring) * part;
            history = History { saving: seconds, restoring, is_restoring_owed: true, ..history };
            self.latest = Some((attempt.memory, history));
        }
        if let Progress::Load(load) = &attempt.progress {
            history.furthest = Some(load.fraction.max(history.furthest.unwrap_or(0.0)));
        }
        self.histories.insert(attempt.work.clone(), history);
        self.requests.remove(&attempt.run);
        Some(Decision::Suspend(attempt.run))
    }

    fn history(&self, view: View, attempt: &Attempt) -> History {
        self.histories.get(&attempt.work).copied().unwrap_or_else(|| {
            let link = view.members.roster().link_among(view.members.ring().nodes());
            let seconds = (SAVED_PART * attempt.memory as f64 / link.bytes_a_second).max(LEAST_SECONDS);
            // Work that is no smaller than the last is no quicker. How much slower is not known, since a part of the time is fixed.
            let like_latest = |time: fn(History) -> f64| {
                let scaled = |(memory, it)| time(it) * (attempt.memory as f64 / memory as f64).min(1.0);
                self.latest.map_or(0.0, scaled).max(seconds)
            };
            History {
                saving: like_latest(|history| history.saving),
                restoring: like_latest(|history| history.restoring),
                is_restoring_owed: false,
                time_to_keep: TIME_TO_KEEP,
                furthest: None,
            }
        })
    }
}

/// Whether an attempt has had its turn, and is not one that is left to end.
pub fn may_yield(view: View, attempt: &Attempt) -> bool {
    view.cx.now() >= attempt.started_at + TURN && !is_left_to_end(view, attempt)
}

/// The night waits for the operator's load, so neither that nor a pass on its preview is ever made to lose its work.
pub fn is_left_to_end(view: View, attempt: &Attempt) -> bool {
    let load = match &attempt.work {
        Work::Load(key) => view.loads.get(key),
        Work::Pass(id) => view.loads.previewed_as(view.passes[*id].record.snapshot),
        _ => None,
    };
    load.is_some_and(|load| load.user.is_none()) && !can_keep(view, attempt)
}

/// A load keeps only the edges that it has read, and nothing of what follows.
fn can_keep(view: View, attempt: &Attempt) -> bool {
    match (&attempt.work, &attempt.progress) {
        (Work::Load(_), Progress::Load(load)) => load.fraction < EDGES_READ,
        // Nothing that is stored on a preview counts until its load has ended.
        (Work::Pass(id), _) => view.loads.previewed_as(view.passes[*id].record.snapshot).is_none(),
        _ => true,
    }
}

/// Whether an attempt has got further than the last, and can be stopped with next to no loss.
fn has_kept(view: View, attempt: &Attempt, asked_at: Duration, furthest: Option<f64>) -> bool {
    match (&attempt.work, &attempt.progress) {
        (Work::Pass(id), Progress::Pass(progress)) => {
            let pass = &view.passes[*id];
            let began_at = progress.resumed_from.map_or(0, |checkpoint| checkpoint.number);
            // One that only stores its outputs would have to compute them again.
            progress.is_computing
                && pass.record.checkpoint.is_some_and(|checkpoint| {
                    checkpoint.number > began_at
                        && (checkpoint.number >= progress.reached || pass.saved_at >= asked_at)
                })
        }
        (Work::Export(key), _) => view.exports.get(key).is_some_and(|it| it.fruitless_attempts == 0),
        (_, Progress::Load(load)) => can_keep(view, attempt) && Some(load.fraction) > furthest,
        _ => false,
    }
}

fn part_of_cluster(view: View, attempt: &Attempt) -> f64 {
    (attempt.group.nodes().len() as f64 / view.members.ring().nodes().len() as f64).min(1.0)
}

fn is_open(view: View, work: &Work) -> bool {
    match work {
        Work::Pass(id) => view.passes.get(*id).is_some(),
        Work::Load(key) => view.loads.get(key).is_some(),
        Work::Export(key) => view.exports.get(key).is_some(),
        Work::Layout(_) | Work::Sum(_) => false,
    }
}
