//! The order in which waiting work is considered, and what one candidate's obstacle means for those behind it.
//!
//! First comes what is overdue, the earliest deadline first. Then come the candidate that is first in line for memory,
//! loads and interrupted passes. Last come the users' oldest jobs, with users taking turns, and ahead of each job any pass that
//! must start early for the work to end soonest.
//!
//! In a long night every user is overdue, and their deadlines say nothing of what will end it soonest. So in each of those
//! places the stalled [chains](super::chains) of a candidate's own batch go before it.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow::{self, Break, Continue};

use phantom_api::{BatchId, JobId};
use phantom_protocol::RunId;

use super::decision::{Candidate, Decision, Lack, Obstacle, Verdict};
use super::dispatch::Dispatcher;
use super::forecast::Forecasts;
use super::outlook::Outlook;
use super::queue::Queued;
use super::room::{self, Lacking, Ruling};
use super::{Round, Scheduler, exports, loads, slots};
use crate::runs::Work;
use crate::view::View;

/// Once a round has passed over so many candidates, each further job stands for all its user's jobs of its algorithm.
const PASSED_OVER: usize = 32;
/// Once it has tried so many, each stands for everybody's later jobs too, which have their deadlines. An older one is still
/// tried, since the later ones may be waiting for it.
const MOST_VAIN_TRIES: usize = 48;

/// The search for one decision. It ends with that, or with none if nothing may start.
pub struct Search<'a> {
    scheduler: &'a mut Scheduler,
    view: View<'a>,
    round: &'a mut Round,
    forecasts: &'a Forecasts,
    /// By snapshot, how its groups and its queue stand.
    outlooks: BTreeMap<RunId, OnceCell<Outlook>>,
}

type End = ControlFlow<Option<Decision>>;

impl<'a> Search<'a> {
    pub fn new(
        scheduler: &'a mut Scheduler,
        view: View<'a>,
        round: &'a mut Round,
        forecasts: &'a Forecasts,
    ) -> Self {
        Self { scheduler, view, round, forecasts, outlooks: BTreeMap::new() }
    }

    pub fn among_the_overdue(&mut self) -> End {
        let view = self.view;
        let taken = view.batches_with_their_one_pass();
        for candidate in self.scheduler.deadlines.overdue() {
            let must_follow = matches!(candidate, Candidate::Job(id)
                if self.scheduler.queued(view, id).is_some_and(|job| taken.contains(&job.batch)));
            if must_follow
                || self.round.overdue.contains(&candidate)
                || !self.scheduler.is_waiting(view, &candidate)
            {
                continue;
            }
            if self.scheduler.deadlines.may_let_ahead(&candidate)
                && !self.forecasts.is_any_long_for(view, view.members.ring().nodes(), &candidate)
                && let Break(decision) = self.chains_ahead_of(&candidate)
            {
                if decision.as_ref().is_some_and(|it| !it.started().is_empty()) {
                    self.scheduler.deadlines.note_let_ahead(&candidate);
                }
                return Break(decision);
            }
            if let Some(need) = self.consider(&candidate, true)?.need() {
                let is_loading = view.runs.attempts().any(|attempt| matches!(attempt.work, Work::Load(_)));
                self.round.awaits_a_load |= is_loading && matches!(need.lack, Lack::Memory(_));
                let passed_after = self.scheduler.deadlines.passed_after(&candidate, room::latest_run(view));
                self.make_room(Lacking { candidate: &candidate, need, passed_after, is_overdue: true })?;
            }
            self.round.overdue.insert(candidate);
        }
        Continue(())
    }

    pub fn first_in_line(&mut self) -> End {
        let first = self.scheduler.first_in_line.as_ref().map(|(candidate, _)| candidate.clone());
        first.map_or(Continue(()), |it| self.after_its_chains(it))
    }

    pub fn among_the_rest(&mut self) -> End {
        while let Some(candidate) = self.next_candidate() {
            match candidate {
                Candidate::Pass(_) => self.after_its_chains(candidate)?,
                _ => self.in_turn(candidate)?,
            }
        }
        Continue(())
    }

    fn after_its_chains(&mut self, candidate: Candidate) -> End {
        if !self.round.passed_over.contains(&candidate) {
            self.chains_ahead_of(&candidate)?;
        }
        if self.round.passed_over.contains(&candidate) { Continue(()) } else { self.in_turn(candidate) }
    }

    /// Considers the next pass of each chain that is more pressing than a candidate. The first of those to lack room takes the
    /// place in line of any less pressing pass of its batch.
    fn chains_ahead_of(&mut self, candidate: &Candidate) -> End {
        let Some(snapshot) = candidate.snapshot(self.view) else { return Continue(()) };
        for head in self.dispatcher(snapshot, false).stalled_chains_ahead_of(candidate) {
            if self.round.passed_over.contains(&head) {
                continue;
            }
            let first = self.scheduler.first_in_line.clone().filter(|(first, _)| {
                first.snapshot(self.view) == Some(snapshot)
                    && self.dispatcher(snapshot, false).stalled_chains_ahead_of(first).contains(&head)
            });
            if first.is_some() {
                self.scheduler.first_in_line = None;
            }
            let end = self.in_turn(head);
            self.scheduler.first_in_line = self.scheduler.first_in_line.take().or(first);
            end?;
        }
        Continue(())
    }

    /// Considers a candidate that is not overdue. If it lacks room, it is first in line unless another is.
    fn in_turn(&mut self, candidate: Candidate) -> End {
        let obstacle = self.consider(&candidate, false)?;
        self.pass_over(&candidate, &obstacle)?;
        let first = &mut self.scheduler.first_in_line;
        let held = first.take_if(|(other, _)| *other == candidate);
        // A place is never taken by work that comes later, so there is nothing to wait in line for.
        let Some(need) = obstacle.need().filter(|need| first.is_none() && need.lack != Lack::Place) else {
            *first = first.take().or(held.filter(|_| matches!(obstacle, Obstacle::Building)));
            return Continue(());
        };
        let passed_after = held.map_or(room::latest_run(self.view), |(_, run)| run);
        *first = Some((candidate.clone(), passed_after));
        self.make_room(Lacking { candidate: &candidate, need, passed_after, is_overdue: false })
    }

    /// Ends the search with the candidate's next step, or says what keeps it from one.
    fn consider(
        &mut self,
        candidate: &Candidate,
        is_overdue: bool,
    ) -> ControlFlow<Option<Decision>, Obstacle> {
        let outcome = self.ask_policy(candidate, is_overdue);
        match self.round.settle(self.view, candidate, outcome) {
            Ok(decision) => {
                self.scheduler.note_decision(self.view, &decision, Some(candidate), is_overdue);
                Break(Some(decision))
            }
            Err(obstacle) => {
                self.scheduler.reasons.note(self.view, candidate, &obstacle);
                Continue(obstacle)
            }
        }
    }

    fn ask_policy(&mut self, candidate: &Candidate, is_overdue: bool) -> Result<Decision, Verdict> {
        let view = self.view;
        match candidate {
            Candidate::Load(key) => loads::start(view, &view.loads[key], is_overdue),
            Candidate::Export(key) => exports::start(view, key),
            _ if self.scheduler.deadlines.awaits_clients(view) => Err(Obstacle::Imminent.into()),
            Candidate::Pass(id) => {
                let pass = &view.passes[*id];
                self.dispatcher(pass.record.snapshot, is_overdue).resume(pass)
            }
            Candidate::Job(id) => {
                let dispatcher = self.dispatcher(view.tables.jobs[*id].snapshot, is_overdue);
                dispatcher.form(dispatcher.queue.get(&view.tables.jobs[*id]).expect("a candidate is queued"))
            }
        }
    }

    fn dispatcher(&mut self, snapshot: RunId, is_overdue: bool) -> Dispatcher<'_> {
        let Self { view, forecasts, .. } = *self;
        let Scheduler { plans, queue, .. } = &mut *self.scheduler;
        let outlook = self.outlooks.entry(snapshot).or_insert_with(|| {
            plans.refresh(view, queue, snapshot);
            OnceCell::new()
        });
        Dispatcher { view, queue, snapshot, plan: plans.of(snapshot), forecasts, is_overdue, outlook }
    }

    fn make_room(&mut self, lacking: Lacking) -> End {
        let is_overdue = lacking.is_overdue;
        let decision = match room::rule(self.view, lacking, self.forecasts, &mut self.scheduler.suspensions) {
            Ruling::Backfill => return Continue(()),
            Ruling::Hold => None,
            Ruling::Do(decision) => Some(decision),
        };
        self.scheduler.is_holding |= is_overdue;
        if let Some(Decision::Suspend(_)) = decision {
            // Earlier deadlines have the first look at what is freed. A load also takes its preview with it.
            *self.round = Round::default();
        }
        Break(decision)
    }

    /// Leaves a candidate out of the rest of the round, with all that its obstacle also applies to.
    fn pass_over(&mut self, candidate: &Candidate, obstacle: &Obstacle) -> End {
        let Self { view, scheduler, round, .. } = self;
        round.vain_tries += 1;
        let mut pass_over_kinds = |jobs: &[JobId]| {
            for queued in jobs.iter().filter_map(|&id| scheduler.queued(*view, id)) {
                let kinds = round.kinds.entry(queued.job.algorithm.clone()).or_default();
                kinds.users.insert(queued.job.user.clone());
                kinds.batches.extend(matches!(obstacle, Obstacle::Width(_)).then_some(queued.batch));
                if round.vain_tries > MOST_VAIN_TRIES {
                    let first = kinds.snapshots.entry(queued.snapshot).or_insert(queued.id);
                    *first = queued.id.min(*first);
                }
            }
        };
        match (obstacle, candidate) {
            (Obstacle::Imminent, _) => return Break(None),
            (Obstacle::Building | Obstacle::Snapshot(_), _) => {
                round.snapshots.extend(candidate.snapshot(*view))
            }
            (Obstacle::Width(jobs), _) => pass_over_kinds(jobs),
            (Obstacle::Shared(_, jobs), _) if jobs.len() > 1 => {
                round.passed_over.extend(jobs.iter().copied().map(Candidate::Job));
                if round.passed_over.len() >= PASSED_OVER {
                    pass_over_kinds(jobs);
                }
            }
            (Obstacle::Own(_) | Obstacle::Shared(..), Candidate::Job(id))
                if round.passed_over.len() >= PASSED_OVER =>
            {
                pass_over_kinds(&[*id]);
            }
            (Obstacle::Own(_) | Obstacle::Shared(..), _) => {}
        }
        round.passed_over.insert(candidate.clone());
        Continue(())
    }

    fn next_candidate(&mut self) -> Option<Candidate> {
        let Self { view, round, .. } = self;
        let loads = loads::waiting(*view).into_iter().map(|load| Candidate::Load(load.key.clone()));
        let passes = view.waiting_passes().filter(|pass| !round.snapshots.contains(&pass.record.snapshot));
        let passes = passes.map(|pass| Candidate::Pass(pass.record.id));
        let candidate = loads.chain(passes).find(|it| !round.passed_over.contains(it));
        candidate.or_else(|| self.express_without_a_layout()).or_else(|| {
            let job = self.next_job()?;
            let snapshot = self.view.tables.jobs[job].snapshot;
            let mut longer = self.dispatcher(snapshot, false).must_start_before(job).into_iter();
            let longer = longer.find(|&other| !self.round.passed_over.contains(&Candidate::Job(other)));
            Some(Candidate::Job(longer.unwrap_or(job)))
        })
    }

    /// An express needs no slot, and neither does the layout that it waits for.
    fn express_without_a_layout(&self) -> Option<Candidate> {
        let waiting = self.scheduler.queue.expresses().filter(|queued| {
            self.view.runs.layouts_of(queued.snapshot).next().is_none()
                && !self.round.snapshots.contains(&queued.snapshot)
                && slots::has_express_slot(self.view, &queued.job.user)
        });
        waiting.map(|queued| Candidate::Job(queued.id)).find(|it| !self.round.passed_over.contains(it))
    }

    /// The oldest job that may be able to start, of the first user in turn who has one and for whom there is a slot.
    fn next_job(&self) -> Option<JobId> {
        let Self { view, ref scheduler, ref round, .. } = *self;
        let taken = self.batches_in_progress();
        let is_eligible = |queued: &&Queued| {
            !round.snapshots.contains(&queued.snapshot)
                && !round.passes_over_kind_of(queued)
                && !taken.contains(&queued.batch)
                && !round.passed_over.contains(&Candidate::Job(queued.id))
        };
        let busy = slots::busy_users(view);
        let has_slot_for_the_busy = slots::has_slot(view, true);
        let has_slot_for_the_idle = slots::has_slot(view, false);
        let has_slot = |user| if busy.contains(user) { has_slot_for_the_busy } else { has_slot_for_the_idle };
        let users = scheduler.queue.in_turn(&busy).into_iter().take_while(|&(user, _)| has_slot(user));
        users.flat_map(|(_, jobs)| jobs.front()).find(is_eligible).map(|queued| queued.id)
    }

    /// The batches that run one job at a time, and have one in a pass or first in line.
    fn batches_in_progress(&self) -> BTreeSet<BatchId> {
        let mut batches = self.view.batches_with_their_one_pass();
        if let Some((Candidate::Job(id), _)) = self.scheduler.first_in_line {
            let first = self.scheduler.queued(self.view, id);
            batches.extend(first.filter(|queued| !queued.options.sharing).map(|queued| queued.batch));
        }
        batches
    }
}
