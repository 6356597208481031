//! The scheduler: decides what runs next. It changes nothing but its own queue.
//!
//! In each [`Round`] the cluster asks for one [`Decision`], carries it out, and asks again until there is none. The
//! scheduler reads the other parts through a [`View`], and goes through the waiting *candidates* in this order: those
//! that have waited long enough to have [`claims`], the holder of the [reservation], loads, interrupted passes, and then
//! each user's oldest job, with users taking turns. For each it consults a policy, which is a pure function that gives a decision or an obstacle:
//!
//! - [`loads`]: when a load starts, and with how much memory;
//! - [`grouping`]: which of the [`divisions`] of the ring a snapshot's work runs on. The answer is kept as a [`plan`];
//! - [`dispatch`]: which pass runs next and in which group, given the [`outlook`]. It also lets quick jobs, *expresses*,
//!   in ahead of all this;
//! - [`passes`]: whether a pass resumes, and which jobs form a new one, using [`lanes`], [`leeway`], [`portions`] and [`slots`];
//! - [`layouts`]: which layouts are built and dropped.
//!
//! When no candidate is left, idle machines may [`help`] the passes that still run.
//!
//! What work will take is known from [`drafts`] of its passes, and from [`measurements`] of those that have ended.
//!
//! [`exports`] take no turn until they have a claim, so the cluster consults that policy by itself before each round.
//!
//! Obstacles are kept until the next round, so that clients can be told why their work waits.

mod ages;
mod claims;
mod decision;
mod dispatch;
mod divisions;
mod drafts;
pub mod exports;
mod grouping;
mod help;
mod inheritance;
mod lanes;
mod layouts;
pub mod leeway;
mod loads;
mod measurements;
mod narrowing;
mod outlook;
mod passes;
mod plan;
mod portions;
mod queue;
mod reasons;
mod reservation;
mod round;
mod slots;
mod suspension;
mod turns;
mod victims;

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use phantom_api::{BatchId, JobId};
use phantom_format::jobs::Job;
use phantom_protocol::RunId;

use self::ages::Ages;
use self::claims::Claims;
use self::decision::{Candidate, Lack, Obstacle, Verdict, Wait};
pub use self::decision::{Decision, Grant, NewPass};
use self::dispatch::Dispatcher;
use self::measurements::Shape;
use self::outlook::Outlook;
use self::passes::Priority;
use self::plan::{Plan, Plans};
use self::queue::{Queue, Queued, User};
use self::reservation::{Reservation, Ruling};
pub use self::round::Round;
use self::suspension::Suspensions;
use crate::effort::Demand;
use crate::ids::ExportKey;
use crate::runs::{Attempt, Work};
use crate::tables::records::{BatchRecord, JobRecord};
use crate::view::View;

/// Once a round has passed over so many candidates, each further job stands for all its user's jobs of its algorithm.
const PASSED_OVER: usize = 32;

#[derive(Default)]
pub struct Scheduler {
    queue: Queue,
    plans: Plans,
    ages: Ages,
    claims: Claims,
    reservation: Option<Reservation>,
    suspensions: Suspensions,
    /// Whether a layout has been dropped that other work waits to use, and the work that is first in line has yet to start.
    is_contested: bool,
    /// Why the latest round passed over these candidates.
    reasons: BTreeMap<Candidate, String>,
    /// Why it started nothing on these snapshots.
    snapshot_reasons: BTreeMap<RunId, String>,
}

/// By snapshot, how its groups and its queue stand. It holds until the next decision.
type Outlooks = BTreeMap<RunId, OnceCell<Outlook>>;

/// How a round goes on after an obstacle.
enum Next {
    Candidate,
    End(Option<Decision>),
}

impl Scheduler {
    pub fn enqueue(&mut self, record: &JobRecord, batch: &BatchRecord, job: Job, demand: Demand) {
        let is_new = job.share.is_whole() && record.moves == 0;
        self.queue.push(record, batch, job, demand);
        self.plans.note_arrival(record.snapshot, is_new);
    }

    /// Rules out groups of so many nodes or fewer, for as long as the snapshot has work.
    pub fn require_larger_groups(&mut self, snapshot: RunId, nodes: usize) {
        self.plans.require_larger_groups(snapshot, nodes);
    }

    /// Takes all of a job's pieces out of the queue.
    pub fn dequeue(&mut self, record: &JobRecord) {
        while let Some(share) = self.queue.get(record).map(|queued| queued.job.share) {
            self.queue.remove(record, share);
        }
    }

    /// Takes in how many of one member's `vertices` each lane of a pass has kept.
    pub fn note_kept(&mut self, snapshot: RunId, attempt: &Attempt, kept: &[u64], vertices: u64) {
        let Some((_, progress)) = attempt.pass() else { return };
        for (&lane, demand) in &progress.demands {
            if let Some((filter, &kept)) = demand.filter.zip(kept.get(lane)) {
                self.plans.measurements(snapshot).note_kept(filter, kept, vertices);
            }
        }
    }

    /// Takes in what an attempt has cost, just before it is finished.
    pub fn note_cost(&mut self, view: View, attempt: &Attempt) {
        let shape = |snapshot| Shape::of(view, snapshot, attempt.group.nodes());
        let seconds = (view.cx.now() - attempt.started_at).as_secs_f64();
        match (&attempt.work, attempt.pass()) {
            // One over the whole ring may have been taken from the load, in no time.
            (&Work::Layout(snapshot), _) if !attempt.group.spans_ring() => {
                self.plans.measurements(snapshot).note_build(shape(snapshot), seconds);
            }
            (_, Some((id, progress))) if !progress.is_express && progress.resumed_from.is_none() => {
                let record = &view.passes[id].record;
                let measured = self.plans.measurements(record.snapshot);
                measured.note_pass(&record.lanes[0].algorithm, shape(record.snapshot), progress, seconds);
            }
            _ => {}
        }
    }

    /// Into how many groups the ring is divided for a snapshot's work.
    pub fn planned_groups(&self, snapshot: RunId) -> usize {
        self.plans.in_force().find(|&(other, _)| other == snapshot).map_or(1, |(_, plan)| plan.groups().len())
    }

    /// In how many seconds the work that is queued or running is expected to end, if there is any.
    pub fn seconds_left(&self, view: View) -> Option<f64> {
        let has_nodes =
            |plan: &Plan| plan.groups().iter().flatten().all(|&node| view.members.ring().contains(node));
        let plans = self
            .plans
            .in_force()
            .filter(|(snapshot, plan)| has_nodes(plan) && view.tables.snapshots.get(*snapshot).is_some());
        let outlooks = plans.map(|(snapshot, plan)| Outlook::new(view, &self.queue, snapshot, plan));
        outlooks.map(|outlook| outlook.seconds_left).reduce(|sum, seconds| sum + seconds)
    }

    /// The next thing to do, or `None` when the round is over.
    pub fn decide(&mut self, view: View, round: &mut Round) -> Option<Decision> {
        if !std::mem::replace(&mut round.has_begun, true) {
            self.reasons.clear();
            self.snapshot_reasons.clear();
            self.plans.review(view, &self.queue);
            self.is_contested &= self.plans.in_force().next().is_some();
            self.ages.review(view, &self.queue, self.is_contested);
            self.ages.hurry(view, self.suspensions.latest_save);
            self.claims.holds_exports = false;
            self.claims.backfill = None;
        }
        if self.reservation.as_ref().is_some_and(|reservation| !self.is_waiting(view, &reservation.holder)) {
            self.reservation = None;
        }
        // Expresses go first, except past work that has waited long. That gets the first look whenever none of them
        // runs, so that they cannot starve it.
        if let Next::End(decision) = self.serve_claims(view, round) {
            return decision.or_else(|| slots::has_no_express(view).then(|| self.start_express(view))?);
        }
        if !self.reservation.as_ref().is_some_and(|held| held.is_overdue(view.cx.now())) {
            return self.start_express(view).or_else(|| self.decide_in_turn(view, round));
        }
        self.decide_in_turn(view, round)
            .or_else(|| slots::has_no_express(view).then(|| self.start_express(view))?)
    }

    /// Whether an export must leave the memory that is free to work that has a claim.
    pub fn holds_export(&self, key: &ExportKey) -> bool {
        self.claims.holds_exports || self.would_outstay(&Candidate::Export(key.clone()))
    }

    fn start_express(&mut self, view: View) -> Option<Decision> {
        let decision = dispatch::express(view, &self.queue).filter(|it| !loads::is_premature(view, it))?;
        self.ages.note_start(view, &decision);
        self.take_jobs(view, &decision, None);
        Some(decision)
    }

    fn decide_in_turn(&mut self, view: View, round: &mut Round) -> Option<Decision> {
        let mut outlooks = Outlooks::new();
        loop {
            let Some(candidate) = self.next_candidate(view, round) else { return self.help(view) };
            let outcome = self.consider(view, &candidate, false, &mut outlooks);
            match round.settle(view, &self.queue, &mut self.is_contested, &candidate, false, outcome) {
                Ok(decision) => {
                    self.ages.note_start(view, &decision);
                    self.take_jobs(view, &decision, Some(&candidate));
                    return Some(decision);
                }
                Err(obstacle) => match self.pass_over(view, round, candidate, obstacle) {
                    Next::Candidate => {}
                    Next::End(decision) => return decision,
                },
            }
        }
    }

    fn help(&self, view: View) -> Option<Decision> {
        let is_drained = |snapshot| !round::has_waiting_work(view, &self.queue, snapshot);
        let mut plans = self.plans.in_force().filter(|&(snapshot, _)| is_drained(snapshot));
        // Work that waits for memory has the first claim on what is idle.
        plans.find_map(|(snapshot, plan)| {
            self.reservation.is_none().then(|| help::decide(view, snapshot, plan))?
        })
    }

    fn is_waiting(&self, view: View, candidate: &Candidate) -> bool {
        match candidate {
            Candidate::Load(key) => {
                view.loads.get(key).is_some_and(|load| view.attempt_at_load(load).is_none())
            }
            Candidate::Pass(id) => {
                view.passes.get(*id).is_some() && view.runs.attempt_at(&Work::Pass(*id)).is_none()
            }
            Candidate::Job(id) => self.queued(view, *id).is_some(),
            Candidate::Export(key) => exports::waiting(view).any(|other| other == key),
        }
    }

    fn queued(&self, view: View, id: JobId) -> Option<&Queued> {
        self.queue.get(view.tables.jobs.job(id).ok()?)
    }

    fn next_candidate(&self, view: View, round: &Round) -> Option<Candidate> {
        let holder = self.reservation.iter().map(|reservation| reservation.holder.clone());
        let loads = loads::waiting(view).into_iter().map(|load| Candidate::Load(load.key.clone()));
        let passes = view.waiting_passes().filter(|pass| !round.snapshots.contains(&pass.record.snapshot));
        let passes = passes.map(|pass| Candidate::Pass(pass.record.id));
        let candidate =
            holder.chain(loads).chain(passes).find(|candidate| !round.passed_over.contains(candidate));
        candidate.or_else(|| self.next_job(view, round))
    }

    /// The oldest job that may be able to start, of the first user in turn who has one and for whom there is a slot.
    fn next_job(&self, view: View, round: &Round) -> Option<Candidate> {
        let taken = self.batches_in_progress(view);
        let is_eligible = |queued: &&Queued| {
            !round.snapshots.contains(&queued.snapshot)
                && !taken.contains(&queued.batch)
                && !round.passed_over.contains(&Candidate::Job(queued.id))
                && !round.kinds.contains(&kind(&queued.job))
        };
        let busy = slots::busy_users(view);
        let has_slot_for_the_busy = slots::has_slot(view, true);
        let has_slot_for_the_idle = slots::has_slot(view, false);
        let users = self.queue.in_turn(&busy).into_iter();
        let users =
            users.take_while(
                |(user, _)| if busy.contains(user) { has_slot_for_the_busy } else { has_slot_for_the_idle },
            );
        users.flat_map(|(_, jobs)| jobs.front()).find(is_eligible).map(|queued| Candidate::Job(queued.id))
    }

    /// The batches that run one job at a time, and have one in a pass or holding the reservation.
    fn batches_in_progress(&self, view: View) -> BTreeSet<BatchId> {
        let mut batches = view.batches_with_their_one_pass();
        if let Some(Reservation { holder: Candidate::Job(id), .. }) = &self.reservation {
            batches.extend(
                self.queued(view, *id).filter(|queued| !queued.options.sharing).map(|queued| queued.batch),
            );
        }
        batches
    }

    fn consider(
        &mut self,
        view: View,
        candidate: &Candidate,
        has_claim: bool,
        outlooks: &mut Outlooks,
    ) -> Result<Decision, Verdict> {
        if self.would_outstay(candidate) {
            return Err(Obstacle::Own(Wait::for_time(
                "it needs a long turn, after work that has waited longer",
            ))
            .into());
        }
        match candidate {
            Candidate::Load(key) => return loads::start(view, &view.loads[key], has_claim),
            Candidate::Export(key) => return exports::start(view, key),
            Candidate::Pass(_) | Candidate::Job(_) => {}
        }
        let snapshot = snapshot_of(view, candidate);
        let outlook = outlooks.entry(snapshot).or_insert_with(|| {
            self.plans.refresh(view, &self.queue, snapshot);
            OnceCell::new()
        });
        let dispatcher = Dispatcher {
            view,
            queue: &self.queue,
            snapshot,
            plan: self.plans.of(snapshot),
            has_claim,
            outlook,
        };
        match *candidate {
            Candidate::Load(_) | Candidate::Export(_) => unreachable!("those have been dealt with"),
            Candidate::Pass(id) => dispatcher.resume(&view.passes[id]),
            Candidate::Job(id) => {
                let is_overdue =
                    |held: &Reservation| held.holder == *candidate && held.is_overdue(view.cx.now());
                let is_overdue = has_claim || self.reservation.as_ref().is_some_and(is_overdue);
                let priority = if is_overdue { Priority::Overdue } else { Priority::Normal };
                dispatcher.form(self.queued(view, id).expect("a candidate is queued"), priority)
            }
        }
    }

    /// Takes the jobs of a new pass from the queue. It costs the candidate's user a turn, whoever is in the pass.
    fn take_jobs(&mut self, view: View, decision: &Decision, candidate: Option<&Candidate>) {
        let Decision::StartPass(pass, _) = decision else { return };
        if let Some(&Candidate::Job(id)) = candidate {
            self.queue.take_turn(&view.tables.jobs[id].line.user);
            // If the job still waits, it has given its turn to others of its batch, and has not been passed over.
            self.reservation.take_if(|held| held.holder == Candidate::Job(id));
        }
        for (lane, jobs) in pass.lanes.iter().zip(&pass.jobs_by_lane) {
            for &job in jobs {
                self.queue.remove(&view.tables.jobs[job], lane.share);
            }
        }
    }

    /// Notes an obstacle, and gives or takes the reservation as that calls for.
    fn pass_over(&mut self, view: View, round: &mut Round, candidate: Candidate, obstacle: Obstacle) -> Next {
        let held = self.reservation.take_if(|reservation| reservation.holder == candidate);
        let need = match obstacle {
            // The memory that was freed for the holder must still be free when its layout is ready.
            Obstacle::Building if held.is_some() => {
                self.reservation = held;
                return Next::End(None);
            }
            // If the holder fell back each time that a layout was new, those before it would have built the next.
            Obstacle::Own(Wait { reason, need: None })
                if held.is_some() && self.is_contested && round.awaits_layouts =>
            {
                self.reservation = held;
                self.reasons.insert(candidate.clone(), reason);
                round.passed_over.insert(candidate);
                return Next::Candidate;
            }
            Obstacle::Imminent => return Next::End(None),
            Obstacle::Building => {
                round.snapshots.insert(snapshot_of(view, &candidate));
                None
            }
            Obstacle::Width(jobs) => {
                round.kinds.extend(jobs.into_iter().filter_map(|id| Some(kind(&self.queued(view, id)?.job))));
                None
            }
            Obstacle::Snapshot(Wait { reason, need }) => {
                round.snapshots.insert(snapshot_of(view, &candidate));
                self.snapshot_reasons.insert(snapshot_of(view, &candidate), reason);
                // A layout that is being built is for earlier work. As the holder, this would go first and drop it unused.
                need.filter(|_| {
                    held.is_some() || !view.runs.attempts().any(|it| matches!(it.work, Work::Layout(_)))
                })
            }
            Obstacle::Own(Wait { reason, need }) => {
                if let (Candidate::Job(id), true) = (&candidate, round.passed_over.len() >= PASSED_OVER) {
                    round.kinds.extend(self.queued(view, *id).map(|queued| kind(&queued.job)));
                }
                self.reasons.insert(candidate.clone(), reason);
                round.passed_over.insert(candidate.clone());
                need
            }
        };
        // A place is never taken by work that comes later, so there is nothing to reserve.
        let Some(need) = need.filter(|need| self.reservation.is_none() && need.lack != Lack::Place) else {
            return Next::Candidate;
        };
        let reservation = held.unwrap_or_else(|| Reservation::new(candidate.clone(), view.cx.now()));
        match self.reservation.insert(reservation).rule(view, &need, &mut self.suspensions) {
            Ruling::Backfill => {
                round.passed_over.insert(candidate);
                Next::Candidate
            }
            Ruling::StartNothing => Next::End(None),
            Ruling::Preempt(decision) => {
                // The holder is considered again before anything else can take what is freed.
                *round = Round::default();
                Next::End(Some(decision))
            }
        }
    }
}

fn kind(job: &Job) -> (User, String) {
    (job.user.clone(), job.algorithm.clone())
}

fn snapshot_of(view: View, candidate: &Candidate) -> RunId {
    match candidate {
        Candidate::Job(id) => view.tables.jobs[*id].snapshot,
        Candidate::Pass(id) => view.passes[*id].record.snapshot,
        Candidate::Load(_) | Candidate::Export(_) => unreachable!("those need no layout"),
    }
}
