//! Policy for where a pass runs: on the whole ring, or in which of its snapshot's groups.
//!
//! Groups take passes from one queue as they have [slots](super::slots), the least busy group first and the long passes
//! of a batch first. A group takes no more than its fair share, and a pass that is longer than a share is divided.

use std::cell::OnceCell;
use std::time::Duration;

use phantom_api::JobId;
use phantom_protocol::RunId;

use super::decision::{Candidate, Decision, Lack, Obstacle, Verdict, Wait};
use super::forecast::{ENDLESS, Forecasts};
use super::measurements::Shape;
use super::outlook::{Offer, Outlook};
use super::passes::{self, Urgency};
use super::plan::Plan;
use super::portions::Share;
use super::queue::{Queue, Queued, came_together};
use super::waits::wait_out_rest;
use super::{growth, layouts, resuming, slots};
use crate::runs::{Attempt, Layout, Work};
use crate::view::View;
use crate::work::Pass;

/// How long a batch waits for the number of groups that it asked for. The jobs before it may never end.
const PATIENCE_FOR_GROUPS: Duration = Duration::from_secs(52);
/// A job is held back for a less busy group that has yet to form, or whose work may have no end, only if that is expected to
/// be free within so many seconds.
const PATIENCE_FOR_A_GROUP: f64 = 60.0;

/// Places one snapshot's passes, for as long as nothing changes.
pub struct Dispatcher<'a> {
    pub view: View<'a>,
    pub queue: &'a Queue,
    pub snapshot: RunId,
    pub plan: &'a Plan,
    pub forecasts: &'a Forecasts,
    /// Overdue work waits neither for a slot, nor for room for the groups that it asked for.
    pub is_overdue: bool,
    /// Worked out at most once, however many jobs are tried.
    pub outlook: &'a OnceCell<Outlook>,
}

/// Where a snapshot's passes can run now.
enum Place<'a> {
    Ring(&'a Layout),
    Groups,
}

impl<'a> Dispatcher<'a> {
    /// Resumes a pass where it was being moved to, or else in the least busy group that has room for it.
    pub fn resume(&self, pass: &Pass) -> Result<Decision, Verdict> {
        wait_out_rest(self.view, Work::Pass(pass.record.id))?;
        let destination = self.view.runs.layouts_of(self.snapshot).find(|it| pass.destination == Some(it.id));
        // Groups that were formed for another batch would be more than this one asked for.
        let is_allowed = |layout: &&Layout| {
            pass.record.options.groups.is_none_or(|count| {
                self.plan.satisfies(Some(count.get() as usize))
                    && self.plan.groups().iter().any(|nodes| nodes == layout.group.nodes())
            })
        };
        if let Some(layout) = destination.filter(is_allowed) {
            layouts::check_storage(self.view, self.snapshot)?;
            // Any other decision would leave the pass its destination, and so could be made again for ever.
            if let Ok(decision @ Decision::ResumePass(..)) = self.resume_on(layout, pass) {
                return Ok(decision);
            }
        }
        match self.place(pass.jobs().next().expect("a pass has a job"))? {
            Place::Ring(layout) => self.resume_on(layout, pass).map_err(|it| self.or_regrow(layout, it)),
            Place::Groups
                if self.offers().all(|(offer, _)| offer.backlog > self.outlook().next_formed_in) =>
            {
                Err(Obstacle::Own(Wait::for_time("it waits for a group that is being formed")).into())
            }
            Place::Groups => {
                // A group that is too small for the pass would have all groups made larger, so that is the last resort.
                let layouts = self.offers().map(|(_, layout)| layout);
                let (roomy, cramped): (Vec<_>, _) =
                    layouts.partition(|it| resuming::fits(self.view, pass, it));
                let layouts = if roomy.is_empty() { cramped } else { roomy };
                first_to_accept(layouts.into_iter().map(|layout| self.resume_on(layout, pass)))
            }
        }
    }

    /// Forms a pass around a job.
    pub fn form(&self, job: &Queued) -> Result<Decision, Verdict> {
        match self.place(job.id)? {
            Place::Ring(_)
                if !self.is_overdue && !slots::has_slot_beside_groups(self.view, &job.job.user) =>
            {
                Err(Obstacle::Width(vec![job.id]).into())
            }
            Place::Ring(layout) => self
                .form_on(layout, job, self.share_of(layout, &job.job.algorithm))
                .map_err(|it| self.or_regrow(layout, it)),
            Place::Groups => self.form_in_a_group(job),
        }
    }

    fn form_in_a_group(&self, job: &Queued) -> Result<Decision, Verdict> {
        let outlook = self.outlook();
        let is_busy = slots::busy_users(self.view).contains(&job.job.user);
        let is_willing = |(offer, layout): &(Offer, &Layout)| {
            let has_slot = slots::has_slot_on(self.view, layout.group.nodes(), is_busy);
            self.view.members.are_in_ring(layout.group.nodes())
                && (self.is_overdue || (has_slot && !self.has_its_share(*offer, layout, job)))
        };
        let takers =
            outlook.offers.iter().filter(|offer| offer.is_idle && offer.backlog < outlook.share).count();
        // Towards the end, groups that have nothing to do are better used than left to wait for the busy ones.
        let seconds = outlook.share.min(outlook.queued / takers as f64);
        let outcomes = self.offers().filter(is_willing).map(|(_, layout)| {
            let share =
                Share { seconds, has_peers: true, takers, ..self.share_of(layout, &job.job.algorithm) };
            self.form_on(layout, job, share)
        });
        first_to_accept(outcomes.chain([Err(Obstacle::Width(vec![job.id]).into())]))
    }

    /// Whether a group should leave this job to another, which has less to do and will soon have room.
    fn has_its_share(&self, offer: Offer, layout: &Layout, job: &Queued) -> bool {
        let view = self.view;
        let mut beside =
            view.computing_passes().filter(|(_, attempt)| attempt.group.overlaps(layout.group.nodes()));
        // A night is dealt for its own end, and that must not keep a later batch from its turn.
        let serves_its_night =
            beside.clone().flat_map(|(pass, _)| pass.jobs()).any(|other| came_together(view, other, job.id));
        let Outlook { offers, share, queued_turns, .. } = self.outlook();
        let least = offers[0].backlog;
        // On one host passes have no waits to fill. So the last ones go to whichever group is really free first.
        let takes_one_at_a_time =
            *queued_turns < 2 * offers.len() && view.members.roster().share_a_host(layout.group.nodes());
        // The first group to be formed would otherwise take all the long passes of one algorithm, which cannot be divided later.
        let is_one_of_several = !job.demand.is_sum
            && self.outlook().unlike(&job.job.algorithm) > 0.0
            && beside.any(|(pass, _)| pass.record.lanes[0].algorithm == job.job.algorithm);
        let is_for_the_next = is_one_of_several && self.outlook().next_formed_in <= PATIENCE_FOR_A_GROUP;
        let is_worth_the_wait =
            least <= PATIENCE_FOR_A_GROUP || (offers[0].layout.is_some() && *share < ENDLESS);
        serves_its_night
            && is_worth_the_wait
            && (takes_one_at_a_time || is_for_the_next || offer.backlog > least.max(*share))
    }

    fn share_of<'b>(&'b self, layout: &Layout, algorithm: &'b str) -> Share<'b> {
        let shape = Shape::of(self.view, self.snapshot, layout.group.nodes());
        Share {
            measured: &self.plan.measured,
            algorithm,
            shape,
            seconds: self.outlook().share,
            fair: self.outlook().share,
            unlike: self.outlook().unlike(algorithm),
            has_peers: false,
            takers: 1,
        }
    }

    fn resume_on(&self, layout: &Layout, pass: &Pass) -> Result<Decision, Verdict> {
        resuming::resume(self.view, pass, layout, self.share_of(layout, &pass.record.lanes[0].algorithm))
    }

    fn form_on(&self, layout: &Layout, job: &Queued, share: Share) -> Result<Decision, Verdict> {
        let Self { view, queue, forecasts, is_overdue, .. } = *self;
        // On a large graph a thin pass is long itself, so each would let the rest of its night start another.
        let is_of_its_night = |attempt: &Attempt| {
            attempt
                .pass()
                .is_some_and(|(id, _)| view.passes[id].jobs().any(|it| came_together(view, it, job.id)))
        };
        let is_beside_long_work = view.runs.attempts().any(|attempt| {
            forecasts.is_long_for(view, attempt, &Candidate::Job(job.id))
                && attempt.group.overlaps(layout.group.nodes())
                && (is_overdue || !is_of_its_night(attempt))
        });
        passes::form(view, queue, job, layout, Urgency { is_overdue, is_beside_long_work }, share)
    }

    /// Where a job should run, or else the next step towards a layout for it.
    fn place(&self, job: JobId) -> Result<Place<'a>, Verdict> {
        let Self { view, snapshot, plan, .. } = *self;
        layouts::check_storage(view, snapshot)?;
        let batch = view.tables.jobs.batch_of(&view.tables.jobs[job]);
        let options = batch.options;
        // Under a leader whose clock is behind the last one's, the batch may seem to come from the future.
        let has_patience =
            view.cx.timestamp().abs_diff(batch.submitted_at) < PATIENCE_FOR_GROUPS.as_millis() as u64;
        if has_patience && !plan.satisfies(options.groups.map(|groups| groups.get() as usize)) {
            let reason = "older jobs on its snapshot run in another number of groups; it joins them unless they end soon";
            return Err(Obstacle::Own(Wait::for_time(reason)).into());
        }
        if !plan.has_groups() {
            let nearly_whole = layouts::nearly_whole(view, snapshot, &plan.measured);
            let layout = nearly_whole.map_or_else(|| layouts::whole(view, snapshot), Ok)?;
            return self.step_to_new_nodes(layout, job).map_or(Ok(Place::Ring(layout)), Err);
        }
        let ring = layouts::over_ring(view, snapshot);
        match (layouts::form_groups(view, snapshot, plan.groups(), plan.starts_together()), ring) {
            // Running work leaves no room to form a group, and may go on for ever.
            (Err(Verdict::Wait(Obstacle::Snapshot(wait))), Some(ring)) => {
                match options.groups.is_none() || self.is_overdue {
                    true => Ok(Place::Ring(ring)),
                    false => Err(Obstacle::Own(wait).into()),
                }
            }
            (outcome, _) => outcome.map(|()| Place::Groups),
        }
    }

    /// The next step towards a layout with the nodes that have joined since this one, if the waiting work wins its time back.
    fn step_to_new_nodes(&self, layout: &Layout, job: JobId) -> Option<Verdict> {
        let Self { view, snapshot, plan, forecasts, .. } = *self;
        (layouts::is_outgrown(view, layout) && !growth::is_growing(view)).then_some(())?;
        let Outlook { offers, queued, .. } = self.outlook();
        let shape = offers[0].shape;
        let saving = queued * (shape.nodes as f64 / layout.group.nodes().len() as f64 - 1.0);
        let may_drain = || !forecasts.is_any_long_for(view, layout.group.nodes(), &Candidate::Job(job));
        let step = (saving > plan.measured.seconds_to_form(shape)).then(|| layouts::regrow(view, snapshot));
        step.filter(|step| match step {
            Verdict::Do(decision) => {
                matches!(decision, Decision::BuildLayout { .. } | Decision::DropLayout(_))
            }
            Verdict::Wait(obstacle) => obstacle.need().is_some() && may_drain(),
        })
    }

    /// Work that needs the nodes which a layout lacks waits until no pass runs. The layout must then go.
    fn or_regrow(&self, layout: &Layout, verdict: Verdict) -> Verdict {
        let Verdict::Wait(obstacle) = &verdict else { return verdict };
        let is_spent = obstacle.need().is_some_and(|need| need.lack == Lack::Solitude)
            && layouts::is_outgrown(self.view, layout)
            && !self.view.runs.is_in_use(layout.id);
        if is_spent { Decision::DropLayout(layout.id).into() } else { verdict }
    }

    pub(super) fn outlook(&self) -> &'a Outlook {
        self.outlook.get_or_init(|| Outlook::new(self.view, self.queue, self.snapshot, self.plan))
    }

    /// The groups that are formed, the least busy first.
    pub(super) fn offers(&self) -> impl Iterator<Item = (Offer, &'a Layout)> {
        self.outlook().offers.iter().filter_map(|&offer| Some((offer, self.view.runs.layout(offer.layout?))))
    }
}

/// The first outcome that is not a reason to wait, or else the first reason.
fn first_to_accept(outcomes: impl Iterator<Item = Result<Decision, Verdict>>) -> Result<Decision, Verdict> {
    let mut first_obstacle = None;
    for outcome in outcomes {
        match outcome {
            Err(Verdict::Wait(obstacle)) => first_obstacle = first_obstacle.or(Some(obstacle)),
            decided => return decided,
        }
    }
    Err(first_obstacle.expect("a group is ready").into())
}

/// Starts the oldest express that has a slot, on the least busy layout that stands. It waits for no plan or turn.
pub fn express(view: View, queue: &Queue) -> Option<Decision> {
    let passes_on = |layout: &Layout| {
        view.computing_passes().filter(|(_, attempt)| attempt.group.overlaps(layout.group.nodes())).count()
    };
    queue.expresses().filter(|queued| slots::has_express_slot(view, &queued.job.user)).find_map(|queued| {
        layouts::check_storage(view, queued.snapshot).ok()?;
        let mut layouts: Vec<_> = view.runs.layouts_of(queued.snapshot).collect();
        layouts.sort_by_cached_key(|layout| passes_on(layout));
        layouts.into_iter().find_map(|layout| passes::form_express(view, queue, queued, layout))
    })
}
