//! The rule by which every wait ends: whatever waits [ages](super::ages), and then passes are
//! [suspended](super::suspension) for it.
//!
//! A claim is considered ahead of all other work, and none of the policies that only make a batch quicker applies to it.
//! What it can still lack is a [`Need`](super::decision::Need). Nothing else starts while room is made for that.

use std::time::Duration;

use super::ages::{Age, Waiter};
use super::decision::{Candidate, Decision, Obstacle, Wait};
use super::suspension::{SHORTEST_TURN, TURN};
use super::{Next, Outlooks, Round, Scheduler};
use crate::runs::Work;
use crate::view::View;

/// Further turns are given so seldom that saving for them takes about this small a part of the time.
const TIMES_THE_SAVE: u32 = 10;
const LONGEST_PAUSE: Duration = Duration::from_secs(5 * 60);

/// What the claims mean for other work.
#[derive(Default)]
pub struct Claims {
    /// The claim for which the latest round kept everything else from starting.
    pub first: Option<Candidate>,
    /// Whether an export must have a claim of its own to start.
    pub holds_exports: bool,
    /// Until then no pass is suspended to give anything a further turn.
    paused_until: Duration,
}

impl Scheduler {
    /// Takes the next step for the most urgent claim that can be helped. Other candidates follow only if there is none.
    pub(super) fn serve_claims(&mut self, view: View, round: &mut Round) -> Next {
        let mut claims = self.ages.claims();
        claims.retain(|(waiter, age)| !round.claims.contains(waiter) && self.may_claim(view, age));
        self.claims.first = None;
        let mut outlooks = Outlooks::new();
        for (position, (waiter, age)) in claims.iter().enumerate() {
            let candidate = &age.candidate;
            let outcome = self.consider(view, candidate, true, &mut outlooks);
            let obstacle = match round.settle(view, candidate, true, outcome) {
                Ok(decision) => {
                    self.note_claimed(view, &decision, age);
                    return Next::End(Some(decision));
                }
                Err(obstacle) => obstacle,
            };
            match obstacle {
                // The room that was made must still be there when its layout is ready.
                Obstacle::Building if age.has_made_room => self.hold_for(candidate),
                Obstacle::Own(Wait { reason, need: Some(need) })
                | Obstacle::Snapshot(Wait { reason, need: Some(need) }) => {
                    let is_late = age.is_first && age.slack().is_zero();
                    let turn = if is_late { SHORTEST_TURN } else { turn_before(&claims[position + 1..]) };
                    let victims = self.suspensions.victims(view, &need, turn);
                    if !victims.is_empty() {
                        self.reasons.insert(candidate.clone(), reason);
                        self.hold_for(candidate);
                        let step = self.suspensions.next_step(view, &victims, turn);
                        if let Some(Decision::Suspend(..)) = step {
                            self.ages.note_room_made(waiter);
                        }
                        return Next::End(step);
                    }
                    // Loads and exports are waited for, so exports must not follow each other without a gap.
                    self.claims.holds_exports |=
                        view.runs.attempts().any(|it| matches!(it.work, Work::Export(_)));
                    round.claims.insert(waiter.clone());
                }
                _ => drop(round.claims.insert(waiter.clone())),
            }
        }
        if self.claims.first.is_some() { Next::End(None) } else { Next::Candidate }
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

    fn note_claimed(&mut self, view: View, decision: &Decision, age: &Age) {
        if matches!(decision, Decision::StartPass(..) | Decision::ResumePass(..))
            && !age.is_first
            && age.has_made_room
        {
            let pause = (self.suspensions.latest_save * TIMES_THE_SAVE).min(LONGEST_PAUSE);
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
        self.ages.note_start(view, decision, true);
        self.take_jobs(view, decision, Some(&age.candidate));
    }
}

/// How long a turn may be, if each of these `later` claims is to have its own in time.
fn turn_before(later: &[(Waiter, Age)]) -> Duration {
    let turns = later.iter().zip(1..).map(|((_, age), turns_before_it)| age.slack() / turns_before_it);
    turns.fold(TURN, Duration::min).max(SHORTEST_TURN)
}
