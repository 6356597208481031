//! When and how the [`victims`] of a need are suspended.
//!
//! A pass first has its *turn*. Then it is asked for a checkpoint, and is stopped once it has committed one that is
//! later than where it began. So each turn takes it forward, and it ends however often it is suspended.
//!
//! A load, an export, and a pass that shows no sign of saving go on until the claim is late, and are then stopped with
//! whatever they have kept. If that is nothing, their [`turns`](super::turns) grow.

use std::collections::BTreeMap;
use std::time::Duration;

use phantom_protocol::RunId;

use super::ages::Age;
use super::decision::{Decision, Need};
use super::turns::Turns;
use super::victims::{self, Reluctance};
use crate::runs::{Attempt, Work};
use crate::view::View;

/// How long an attempt runs before it may be suspended, unless many wait.
pub const TURN: Duration = Duration::from_secs(20);
/// However many wait, unless [less](Pressure::first_turn) gives them all a first turn in time.
pub const SHORTEST_TURN: Duration = Duration::from_secs(2);
/// A member gives up a checkpoint if its routes change while it saves, so the request is repeated.
const ASK_AGAIN: Duration = Duration::from_secs(1);
/// A request that has not been repeated for so long is no longer meant.
const LAPSE: Duration = Duration::from_secs(5);
/// How long a pass has to show that it is on its way to a checkpoint. One that takes longer to save is *slow*.
const TIME_TO_ANSWER: Duration = Duration::from_secs(8);
/// A pass that has not saved by then is stopped whatever it shows, unless it is protected.
const TIME_TO_SAVE: Duration = Duration::from_secs(2 * 60);
/// The members agree on a checkpoint at a barrier, and the engine may put it off for a few more.
const SUPERSTEPS_TO_SAVE: u64 = 4;
/// Cores that work for less than this share of the time compute no superstep.
const IDLE: f64 = 0.02;

/// How hard a waiting piece of work presses on those in its way.
#[derive(Clone, Copy)]
pub struct Pressure {
    /// How long they may run before they are suspended.
    pub turn: Duration,
    /// How long a pass may run that has just begun, if that must be less for a line of users to be served in time.
    pub first_turn: Option<Duration>,
    /// Whether it, or a claim behind it, can wait no longer.
    pub is_late: bool,
    /// Whether this is the last moment to give it its first turn in time. Nothing else is worth another's unsaved work.
    pub is_for_newcomer: bool,
    /// Since when other work has been let past it, which is therefore never a reason to let more past.
    pub backfilled_since: Option<Duration>,
}

impl Pressure {
    /// That of work which has no claim.
    pub const GENTLE: Self =
        Self { turn: TURN, first_turn: None, is_late: false, is_for_newcomer: false, backfilled_since: None };

    fn precedes_backfill(self, attempt: &Attempt) -> bool {
        self.backfilled_since.is_none_or(|since| attempt.started_at < since)
    }

    fn leaves_its_turn(self, view: View, attempt: &Attempt) -> bool {
        let is_first = attempt.pass().is_some_and(|(_, it)| it.resumed_from.is_none() && !it.is_express);
        view.cx.now() < attempt.started_at + self.first_turn.filter(|_| is_first).unwrap_or(self.turn)
    }
}

/// What to do next about a need's victims.
pub enum Step {
    Do(Decision),
    /// The room will soon be there, and nothing else may take it.
    Hold,
    /// A victim will go on for a while, so other work may as well use what is free.
    Backfill,
}

/// When an attempt was asked for a checkpoint, and which superstep it had reached.
struct Request {
    first: Duration,
    latest: Duration,
    reached: u64,
}

#[derive(Default)]
pub struct Suspensions {
    requests: BTreeMap<RunId, Request>,
    turns: Turns,
    /// How long the pass that was last suspended at a checkpoint took to save it.
    pub latest_save: Duration,
}

impl Suspensions {
    pub fn victims<'a>(&self, view: View<'a>, need: &Need, pressure: Pressure) -> Vec<&'a Attempt> {
        let reluctance = |attempt: &Attempt| match attempt.pass() {
            _ if self.has_saved(view, attempt) && self.requests.contains_key(&attempt.run) => {
                Reluctance::Going
            }
            _ if self.is_protected(view, attempt, pressure) => Reluctance::Protected,
            _ if self.is_slow(view, attempt) => Reluctance::Slow,
            _ if !attempt.is_computing() || self.requests.contains_key(&attempt.run) => Reluctance::Going,
            _ => Reluctance::Quick,
        };
        victims::choose(view, need, reluctance, |attempt| pressure.leaves_its_turn(view, attempt))
    }

    /// The next step towards suspending all of these attempts.
    pub fn next_step(&mut self, view: View, victims: &[&Attempt], pressure: Pressure) -> Step {
        self.requests.retain(|_, request| view.cx.now() < request.latest + LAPSE);
        // A hedge lasts seconds, and the memory that it holds is about to be freed.
        if !view.members.bypassed().is_empty() {
            return Step::Hold;
        }
        let (slow, quick): (Vec<&Attempt>, Vec<_>) =
            victims.iter().partition(|attempt| self.is_slow(view, attempt));
        let (passes, others): (Vec<&Attempt>, Vec<_>) =
            slow.iter().partition(|attempt| attempt.pass().is_some());
        // The slow ones go first, and loads last of those, so that nothing is stopped long before its room can be used.
        if !passes.is_empty() || others.iter().any(|attempt| !self.must_stop(view, attempt, pressure)) {
            let is_waited_for = |attempt: &&Attempt| {
                self.is_protected(view, attempt, pressure)
                    || (pressure.precedes_backfill(attempt) && !self.must_stop(view, attempt, pressure))
            };
            let wait = if slow.iter().any(is_waited_for) { Step::Backfill } else { Step::Hold };
            return passes.iter().find_map(|pass| self.suspend(view, pass, pressure)).map_or(wait, Step::Do);
        }
        // The memory of an express is about to be freed too.
        let is_express = |attempt: &Attempt| attempt.pass().is_some_and(|(_, progress)| progress.is_express);
        let (early, due): (Vec<&Attempt>, Vec<_>) =
            quick.iter().partition(|attempt| pressure.leaves_its_turn(view, attempt));
        if early.iter().any(|attempt| !is_express(attempt)) {
            return Step::Hold;
        }
        let mut due = others.into_iter().chain(due);
        due.find_map(|victim| self.suspend(view, victim, pressure)).map_or(Step::Hold, Step::Do)
    }

    /// Has up to so many more passes save, beside those that do already, so that a line of claims is served side by side.
    pub fn ask_ahead(
        &mut self,
        view: View,
        need: &Need,
        pressure: Pressure,
        most: usize,
    ) -> Option<Decision> {
        let mut passes = victims::in_the_way(view, need);
        passes.retain(|attempt| attempt.is_computing() && !pressure.leaves_its_turn(view, attempt));
        let (asked, unasked): (Vec<_>, Vec<_>) =
            passes.into_iter().partition(|attempt| self.requests.contains_key(&attempt.run));
        unasked.first().filter(|_| asked.len() <= most).and_then(|attempt| self.ask(view, attempt))
    }

    fn suspend(&mut self, view: View, attempt: &Attempt, pressure: Pressure) -> Option<Decision> {
        if self.has_saved(view, attempt) {
            self.latest_save = self.saving_for(view, attempt);
        } else if self.must_stop(view, attempt, pressure) {
            self.turns.note_stop(view, attempt, pressure.is_for_newcomer);
        } else {
            return self.ask(view, attempt);
        }
        self.requests.remove(&attempt.run);
        Some(Decision::Suspend(attempt.run))
    }

    fn ask(&mut self, view: View, attempt: &Attempt) -> Option<Decision> {
        let now = view.cx.now();
        let (id, progress) = attempt.pass()?;
        if self.requests.get(&attempt.run).is_some_and(|request| now < request.latest + ASK_AGAIN) {
            return None;
        }
        let first = Request { first: now, latest: now, reached: progress.reached };
        self.requests.entry(attempt.run).or_insert(first).latest = now;
        Some(Decision::AskToSave(id))
    }

    /// Whether an attempt at a pass can be stopped with next to no loss.
    fn has_saved(&self, view: View, attempt: &Attempt) -> bool {
        let Some((id, progress)) = attempt.pass() else { return false };
        let pass = &view.passes[id];
        let asked_at = self.requests.get(&attempt.run).map(|request| request.first);
        let began_at = progress.resumed_from.map_or(0, |checkpoint| checkpoint.number);
        // One that only stores its outputs would have to compute them again.
        progress.is_computing
            && pass.record.checkpoint.is_some_and(|checkpoint| {
                let is_recent =
                    checkpoint.number >= progress.reached || asked_at.is_some_and(|at| pass.saved_at >= at);
                checkpoint.number > began_at && is_recent
            })
    }

    /// Whether an attempt is to be stopped without a new checkpoint.
    fn must_stop(&self, view: View, attempt: &Attempt, pressure: Pressure) -> bool {
        let is_out_of_time = match attempt.pass() {
            Some(_) if self.saving_for(view, attempt) >= TIME_TO_SAVE => true,
            Some(_) => {
                pressure.is_late
                    && self.is_slow(view, attempt)
                    && !self.is_on_its_way(view, attempt, pressure)
            }
            None => pressure.is_late && !pressure.leaves_its_turn(view, attempt),
        };
        is_out_of_time && !self.is_protected(view, attempt, pressure)
    }

    /// Whether a pass stores a checkpoint or its outputs, or computes the few supersteps after which it can. The first
    /// superstep of a turn is given up for a newcomer, but only once: from then on it is known to be the time to save.
    fn is_on_its_way(&self, view: View, attempt: &Attempt, pressure: Pressure) -> bool {
        let Some((id, progress)) = attempt.pass() else { return false };
        let record = &view.passes[id].record;
        let saved = record.checkpoint.map_or(0, |checkpoint| checkpoint.number);
        let is_due_soon = self
            .requests
            .get(&attempt.run)
            .is_some_and(|request| progress.reached <= request.reached + SUPERSTEPS_TO_SAVE);
        let is_worth_saving = progress.reached > saved
            || !pressure.is_for_newcomer
            || self.turns.has_lost_a_turn(&attempt.work);
        let is_in_long_superstep = is_due_soon && is_worth_saving && progress.busy >= IDLE;
        // Nothing that is stored on a preview counts until its load has ended.
        view.loads.previewed_as(record.snapshot).is_none()
            && (!progress.is_computing || progress.saving > saved || is_in_long_superstep)
    }

    fn is_protected(&self, view: View, attempt: &Attempt, pressure: Pressure) -> bool {
        self.turns.protects(view, attempt, pressure.is_for_newcomer)
    }

    /// For how long an attempt at this work would be protected.
    pub fn long_turn(&self, work: &Work) -> Duration {
        self.turns.protection(work)
    }

    /// How much longer any of a claim's victims is protected from it, however late it gets.
    pub fn protected_for(&self, view: View, victims: &[&Attempt], claim: &Age) -> Duration {
        let is_for_newcomer = claim.is_at_stake(self.latest_save);
        let protected = victims.iter().filter(|victim| self.turns.protects(view, victim, is_for_newcomer));
        let left = |victim: &&Attempt| self.long_turn(&victim.work) - (view.cx.now() - victim.started_at);
        protected.map(left).max().unwrap_or_default()
    }

    fn is_slow(&self, view: View, attempt: &Attempt) -> bool {
        attempt.pass().is_none() || self.saving_for(view, attempt) >= TIME_TO_ANSWER
    }

    fn saving_for(&self, view: View, attempt: &Attempt) -> Duration {
        self.requests.get(&attempt.run).map_or(Duration::ZERO, |request| view.cx.now() - request.first)
    }
}
