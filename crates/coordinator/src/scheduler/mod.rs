//! The scheduler: decides what runs next. It changes nothing but its own queue.
//!
//! In each [`Round`] the cluster asks for one [`Decision`], carries it out, and asks again until there is none. The
//! scheduler reads the other parts through a [`View`], and goes through the waiting *candidates* in their [`order`], which
//! begins with those whose [`deadlines`] have passed. For each it consults a policy, which is a pure function that gives a
//! decision or an obstacle:
//!
//! - [`loads`]: when a load starts, and with how much memory;
//! - [`grouping`]: which of the [`divisions`] of the ring a snapshot's work runs on. The answer is kept as a [`plan`];
//! - [`dispatch`]: which pass runs next and in which group, given the [`outlook`] and the longest [`chains`]. It also lets quick jobs, *expresses*,
//!   in ahead of all this;
//! - [`passes`] and [`resuming`]: which jobs form a new pass, and how an interrupted one goes on, using [`lanes`], [`leeway`],
//!   [`portions`], [`slots`] and [`waits`];
//! - [`layouts`]: which layouts are built and dropped, and [`refits`]: on which nodes, if some are too small.
//!
//! If the obstacle is running work, [`room`] says what may start meanwhile, and whether there is to be a [`suspension`].
//! When no candidate is left, idle machines may [`help`] the passes that still run. After much [`growth`] of the ring, all of them move.
//!
//! What work will take is known from [`drafts`] of its passes, and from [`measurements`] of those that have ended and
//! the [`routines`] of earlier nights. Running work has a [`forecast`], and all of it an expected [`finish`]. Its [`weights`] in groups
//! of each size choose the division, and also say what a batch would take on an [`imagined`] cluster.
//!
//! [`exports`] take no turn until they are overdue, so the cluster consults that policy by itself before each round. So it
//! does [`seats`], which mends layouts.
//!
//! Obstacles are kept until the next round, so that clients can be told why their work waits.

mod chains;
mod deadlines;
mod decision;
mod dispatch;
mod divisions;
mod drafts;
pub mod exports;
mod finish;
mod forecast;
mod grouping;
mod growth;
mod help;
mod imagined;
mod lanes;
mod layouts;
pub mod leeway;
mod loads;
mod measurements;
mod narrowing;
mod order;
mod outlook;
mod passes;
mod plan;
mod portions;
mod queue;
mod reasons;
mod refits;
mod resuming;
mod room;
mod round;
mod routines;
pub mod seats;
mod slots;
mod suspension;
mod waits;
mod weights;

use phantom_api::JobId;
use phantom_format::jobs::Job;
use phantom_protocol::RunId;

use self::deadlines::Deadlines;
use self::decision::Candidate;
pub use self::decision::{Decision, Grant, NewPass};
use self::forecast::Forecasts;
pub use self::imagined::{ImaginedBatch, ImaginedRing, Member};
pub use self::measurements::{Measurements, OUTPUT_BYTES_A_VERTEX, Shape};
use self::order::Search;
use self::plan::{Plan, Plans};
use self::queue::{Queue, Queued};
use self::reasons::Reasons;
pub use self::round::Round;
use self::suspension::Suspensions;
use crate::effort::Demand;
use crate::runs::{Attempt, Work};
use crate::tables::records::{BatchRecord, JobRecord};
use crate::view::View;

#[derive(Default)]
pub struct Scheduler {
    queue: Queue,
    plans: Plans,
    deadlines: Deadlines,
    suspensions: Suspensions,
    /// The first candidate that has found too little room without being overdue, and the latest attempt at that time.
    first_in_line: Option<(Candidate, RunId)>,
    /// Whether the latest round has kept what is free for overdue work.
    is_holding: bool,
    reasons: Reasons,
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
            (&Work::Layout(snapshot), _) if !attempt.is_mending() => {
                let (shape, measured) = (shape(snapshot), self.plans.measurements(snapshot));
                // One over the whole ring may have been taken from the load, in no time.
                if !attempt.group.spans_ring() || seconds > measured.seconds_to_form(shape) {
                    measured.note_build(shape, seconds);
                }
            }
            (_, Some((id, progress))) if !progress.is_express && progress.resumed_from.is_none() => {
                let record = &view.passes[id].record;
                let (algorithm, shape) = (&record.lanes[0].algorithm, shape(record.snapshot));
                self.plans.measurements(record.snapshot).note_pass(algorithm, shape, progress, seconds);
                self.plans.routines.note_pass(algorithm, shape, progress, progress.overlap(seconds));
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
        plans
            .map(|(snapshot, plan)| finish::seconds_left(view, &self.queue, snapshot, plan))
            .reduce(|sum, seconds| sum + seconds)
    }

    /// The next thing to do, or `None` when the round is over.
    pub fn decide(&mut self, view: View, round: &mut Round) -> Option<Decision> {
        let is_new = !std::mem::replace(&mut round.has_begun, true);
        if is_new {
            self.reasons = Reasons::default();
            self.is_holding = false;
            self.plans.review(view, &self.queue);
            self.suspensions.review(view);
        }
        let forecasts = Forecasts::new(view, &self.plans, &self.suspensions);
        if is_new {
            self.deadlines.review(view, &self.queue, &forecasts);
            let grow = |(snapshot, plan)| growth::decide(view, &self.queue, snapshot, plan);
            if let Some(decision) = self.plans.in_force().find_map(grow) {
                return Some(decision);
            }
        }
        if self.first_in_line.as_ref().is_some_and(|(first, _)| !self.is_waiting(view, first)) {
            self.first_in_line = None;
        }
        // Expresses pass everything. But work for which room is kept gets the first look whenever none of them runs, so that
        // they cannot starve it.
        let mut search = Search::new(self, view, round, &forecasts);
        if let Some(decision) =
            search.among_the_overdue().break_value().or_else(|| search.first_in_line().break_value())
        {
            return decision.or_else(|| slots::has_no_express(view).then(|| self.start_express(view))?);
        }
        self.start_express(view).or_else(|| {
            let decision = Search::new(self, view, round, &forecasts).among_the_rest().break_value();
            decision.unwrap_or_else(|| self.help(view))
        })
    }

    /// Whether an export must leave the memory that is free to overdue work.
    pub fn holds_exports(&self) -> bool {
        self.is_holding
    }

    /// Whether an attempt has been asked to keep its work, so that it can be suspended.
    #[cfg(test)]
    pub fn is_suspending(&self, view: View, run: RunId) -> bool {
        view.runs.get(run).is_some_and(|attempt| self.suspensions.asked_for(view, attempt).is_some())
    }

    fn start_express(&mut self, view: View) -> Option<Decision> {
        let decision = dispatch::express(view, &self.queue).filter(|it| !loads::is_premature(view, it))?;
        self.note_decision(view, &decision, None, false);
        Some(decision)
    }

    fn help(&self, view: View) -> Option<Decision> {
        let is_drained = |snapshot| {
            self.queue.len_on(snapshot) == 0
                && view.waiting_passes().all(|pass| pass.record.snapshot != snapshot)
        };
        let mut plans = self.plans.in_force().filter(|&(snapshot, _)| is_drained(snapshot));
        // What is idle is first for work that waits for memory.
        plans.find_map(|(snapshot, plan)| {
            self.first_in_line.is_none().then(|| help::decide(view, snapshot, plan))?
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

    /// Ends the waits of all that a decision starts. A new pass costs the candidate's user a turn, whoever is in it.
    fn note_decision(
        &mut self,
        view: View,
        decision: &Decision,
        candidate: Option<&Candidate>,
        is_overdue: bool,
    ) {
        self.deadlines.note(view, decision, candidate.filter(|_| is_overdue));
        if is_overdue && !decision.started().is_empty() {
            // This was not let past the first in line, who may also be of a batch that now has its one pass.
            self.first_in_line = None;
        }
        let Decision::StartPass(pass, _) = decision else { return };
        if let Some(&Candidate::Job(id)) = candidate {
            self.queue.take_turn(&view.tables.jobs[id].line.user);
            // It may have further pieces, which have yet to wait.
            self.first_in_line.take_if(|(first, _)| *first == Candidate::Job(id));
        }
        for (lane, jobs) in pass.lanes.iter().zip(&pass.jobs_by_lane) {
            for &job in jobs {
                self.queue.remove(&view.tables.jobs[job], lane.share);
            }
        }
    }
}
