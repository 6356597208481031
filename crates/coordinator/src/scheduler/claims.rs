//! The rule by which every wait ends: whatever waits [ages](super::ages), and then other work is
//! [suspended](super::suspension) for it.
//!
//! A claim is considered ahead of all other work, and none of the policies that only make a batch quicker applies to it.
//! What it can still lack is a [`Need`](super::decision::Need). Nothing else starts while room is made for that,
//! unless what is in the way will go on for a while anyhow.

use std::collections::BTreeSet;
use std::time::Duration;

use super::ages::{Age, USUAL_SAVE, Waiter};
use super::decision::{Candidate, Decision, Obstacle, Wait};
use super::suspension::{Pressure, SHORTEST_TURN, Step, TURN};
use super::{Next, Outlooks, Round, Scheduler};
use crate::runs::Work;
use crate::view::View;

/// Further turns are given so seldom that saving for them takes about this small a part of the time.
const TIMES_THE_SAVE: u32 = 10;
const LONGEST_PAUSE: Duration = Duration::from_secs(5 * 60);
/// Within so long, all who are promised a further turn should have had one.
const ROUND: Duration = Duration::from_secs(50);
/// For that promise, saving may take about this large a part of the time. With more, hardly anything would get done.
const LEAST_TIMES_THE_SAVE: u32 = 3;
/// Short turns are planned to end so long before they must, since stopping and starting passes takes time too.
const MARGIN: Duration = Duration::from_secs(4);

/// What the claims mean for other work.
#[derive(Default)]
pub struct Claims {
    /// The claim for which the latest round kept everything else from starting.
    pub first: Option<Candidate>,
    /// Whether an export must have a claim of its own to start.
    pub holds_exports: bool,
    /// If the latest round has let other work past claims, for how long protected work holds up every one of those anyway.
    pub backfill: Option<Duration>,
    /// Until then nothing is suspended to give anything a further turn.
    paused_until: Duration,
}

impl Scheduler {
    /// Takes the next step for the most urgent claim that can be helped. Other candidates follow only if there is none.
    pub(super) fn serve_claims(&mut self, view: View, round: &mut Round) -> Next {
        let mut claims = self.ages.claims(self.suspensions.latest_save);
        claims.retain(|(waiter, age)| !round.claims.contains(waiter) && self.may_claim(view, age));
        self.claims.first = None;
        let mut outlooks = Outlooks::new();
        for (position, (waiter, age)) in claims.iter().enumerate() {
            let candidate = &age.candidate;
            let later = &claims[position + 1..];
            let outcome = self.consider(view, candidate, true, &mut outlooks);
            let obstacle =
                match round.settle(view, &self.queue, &mut self.is_contested, candidate, true, outcome) {
                    Ok(decision) => {
                        self.note_claimed(view, &decision, age, later);
                        self.ages.note_precedence(age);
                        return Next::End(Some(decision));
                    }
                    Err(obstacle) => obstacle,
                };
            match obstacle {
                // The room that was made must still be there when its layout is ready.
                Obstacle::Building if age.has_made_room => self.hold_for(candidate),
                Obstacle::Own(Wait { reason, need: Some(need) })
                | Obstacle::Snapshot(Wait { reason, need: Some(need) }) => {
                    let save = self.suspensions.latest_save;
                    let first_turn = short_turn(view, &claims[position..], save);
                    let pressure = Pressure { first_turn, ..pressure(age, later, save) };
                    let victims = self.suspensions.victims(view, &need, pressure);
                    if victims.is_empty() {
                        round.claims.insert(waiter.clone());
                        continue;
                    }
                    self.reasons.insert(candidate.clone(), reason);
                    let decision = match self.suspensions.next_step(view, &victims, pressure) {
                        Step::Do(decision) => Some(decision),
                        Step::Hold if pressure.is_late => {
                            let newcomers = later.iter().filter(|(_, age)| age.is_first).count();
                            self.suspensions.ask_ahead(view, &need, pressure, newcomers)
                        }
                        Step::Hold => None,
                        Step::Backfill => {
                            let held_up = self.suspensions.protected_for(view, &victims, age);
                            self.claims.backfill = self.claims.backfill.into_iter().chain([held_up]).min();
                            self.ages.note_backfill(waiter, view.cx.now());
                            round.claims.insert(waiter.clone());
                            continue;
                        }
                    };
                    self.hold_for(candidate);
                    if let Some(Decision::Suspend(run)) = decision {
                        self.ages.note_room_made(waiter);
                        // A load takes its preview with it, on which the round may have planned.
                        if view.loads.previewed_as(run).is_some() {
                            *round = Round::default();
                        }
                    }
                    return Next::End(decision);
                }
                _ => drop(round.claims.insert(waiter.clone())),
            }
        }
        if self.claims.first.is_some() { Next::End(None) } else { Next::Candidate }
    }

    /// Whether work must not be let past a claim, because it could not be stopped again when that claim's room is there.
    pub(super) fn would_outstay(&self, candidate: &Candidate) -> bool {
        let Some(held_up) = self.claims.backfill else { return false };
        let work = match candidate {
            Candidate::Job(_) => return false,
            Candidate::Pass(id) => Work::Pass(*id),
            Candidate::Load(key) => Work::Load(key.clone()),
            Candidate::Export(key) => Work::Export(key.clone()),
        };
        self.suspensions.long_turn(&work) > held_up
    }

    fn may_claim(&self, view: View, age: &Age) -> bool {
        let is_next_in_its_batch = match age.candidate {
            Candidate::Job(id) => self.queued(view, id).is_some_and(|job| {
                job.options.sharing || !view.batches_with_their_one_pass().contains(&job.batch)
            }),
            _ => true,
        };
        is_next_in_its_batch
            && self.is_waiting(view, &age.candidate)
            && (age.is_first || age.has_made_room || view.cx.now() >= self.claims.paused_until)
    }

    fn hold_for(&mut self, candidate: &Candidate) {
        self.claims.first.get_or_insert_with(|| candidate.clone());
        self.claims.holds_exports = true;
    }

    fn note_claimed(&mut self, view: View, decision: &Decision, age: &Age, later: &[(Waiter, Age)]) {
        let begins_a_turn = decision.begins_a_turn();
        if begins_a_turn && age.is_first {
            self.ages.note_first_turn(age, later, self.suspensions.latest_save);
        }
        if begins_a_turn && !age.is_first && age.has_made_room {
            let pause = pause(self.suspensions.latest_save, self.ages.count_returning());
            self.claims.paused_until = view.cx.now() + pause;
        }
        if let Decision::StartPass(pass, _) = decision
            && !pass.options.sharing
        {
            // The holder may be of the same batch, which now has its one pass.
            self.reservation.take_if(|held| matches!(held.holder, Candidate::Job(_)));
        }
        if let (Decision::StartPass(..) | Decision::ResumePass(..), Some(held)) =
            (decision, &mut self.reservation)
        {
            held.give_way(view.cx.now());
        }
        self.ages.note_start(view, decision);
        self.take_jobs(view, decision, Some(&age.candidate));
    }
}

/// How hard a claim presses, if it and each of the `later` ones is to have its turn in time. Each turn ends with a `save`.
fn pressure(age: &Age, later: &[(Waiter, Age)], save: Duration) -> Pressure {
    let turns = later.iter().zip(1..).map(|((_, age), turns_before_it)| age.slack() / turns_before_it);
    // What is slow to save is slow to restore too, and would get little done in the usual turn.
    let longest = (save * TIMES_THE_SAVE).clamp(TURN, LONGEST_PAUSE);
    let turn = turns.min().map_or(longest, |turn| turn.saturating_sub(save)).clamp(SHORTEST_TURN, longest);
    let is_late = age.slack().is_zero();
    let turn = if is_late && age.is_promised() { SHORTEST_TURN } else { turn };
    Pressure {
        turn,
        first_turn: None,
        is_late: is_late || turn == SHORTEST_TURN,
        is_for_newcomer: is_late && age.is_at_stake(save),
        backfilled_since: age.backfilled_since,
    }
}

/// How long first turns may last, if a `line` of claims is in time only with less than the [`SHORTEST_TURN`]. Each ends with
/// a `save`. There is none if some would be late even then, since everybody's work would be cut up in vain.
fn short_turn(view: View, line: &[(Waiter, Age)], save: Duration) -> Option<Duration> {
    let save = if save.is_zero() { USUAL_SAVE } else { save };
    let side_by_side = view.running_passes().count().max(1);
    // One turn ends the wait of all of a user's batches.
    let mut users = BTreeSet::new();
    let line =
        line.iter().filter(|(waiter, _)| !matches!(waiter, Waiter::User(user, _) if !users.insert(user)));
    let mut turn = SHORTEST_TURN;
    for (position, (_, age)) in line.enumerate() {
        let Some(left) = age.time_left(save) else { continue };
        let turns_before_it = (position / side_by_side) as u32;
        let spare = left.checked_sub(save * turns_before_it)?;
        turn = turn.min(spare.saturating_sub(MARGIN) / (turns_before_it + 1));
    }
    (turn < SHORTEST_TURN).then_some(turn)
}

/// How long a further turn lasts at least, after a `save` that took so long, if so many are promised another.
fn pause(save: Duration, returning: usize) -> Duration {
    let thrifty = (save * TIMES_THE_SAVE).min(LONGEST_PAUSE);
    match ROUND / returning.max(1) as u32 {
        ROUND => thrifty.min(ROUND),
        share if share >= save * LEAST_TIMES_THE_SAVE => thrifty.min(share - save),
        _ => thrifty,
    }
}
