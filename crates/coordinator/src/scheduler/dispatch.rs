//! Policy for where a pass runs: on the whole ring, or in which of its snapshot's groups.
//!
//! A group that is idle takes the next pass, and a busy one takes another only if it would still end with the rest. Each
//! pass is kept short enough for that, which splits a wide one when there are groups to spare.

use std::cell::OnceCell;
use std::time::Duration;

use phantom_api::JobId;
use phantom_protocol::RunId;

use super::decision::{Decision, Obstacle, Verdict, Wait};
use super::passes::{self, Priority};
use super::plan::{Offer, Outlook, Plan};
use super::queue::{Queue, Queued};
use super::{layouts, slots};
use crate::runs::Layout;
use crate::view::View;
use crate::work::Pass;

/// How long a batch waits for the number of groups that it asked for. The jobs before it may never end.
const PATIENCE_FOR_GROUPS: Duration = Duration::from_secs(60);

/// Places one snapshot's passes, for as long as nothing changes.
pub struct Dispatcher<'a> {
    pub view: View<'a>,
    pub queue: &'a Queue,
    pub snapshot: RunId,
    pub plan: &'a Plan,
    /// Worked out at most once, however many jobs are tried.
    pub outlook: &'a OnceCell<Outlook>,
}

impl<'a> Dispatcher<'a> {
    /// Resumes a pass in the least busy group that has room for it, whichever it ran in before.
    pub fn resume(&self, pass: &Pass) -> Result<Decision, Verdict> {
        match self.whole_layout(pass.jobs().next().expect("a pass has a job"))? {
            Some(layout) => passes::resume(self.view, pass, layout),
            None if self.offers().all(|(offer, _)| offer.backlog > self.outlook().next_formed_in) => {
                Err(Obstacle::Own(Wait::for_time("it waits for a group that is being formed")).into())
            }
            None => first_to_accept(self.offers().map(|(_, layout)| passes::resume(self.view, pass, layout))),
        }
    }

    /// Forms a pass for the job whose turn it is, or for a job of its batch whose long pass must not start late.
    pub fn form(&self, job: &Queued, priority: Priority) -> Result<Decision, Verdict> {
        if let Some(layout) = self.whole_layout(job.id)? {
            return passes::form(self.view, self.queue, job, layout, priority, None);
        }
        if priority == Priority::Overdue {
            return self.form_in_a_group(job, priority);
        }
        let mut long =
            self.outlook().long.iter().filter_map(|&id| self.queue.get(&self.view.tables.jobs[id]));
        match long
            .find(|other| other.batch == job.batch)
            .map(|other| self.form_in_a_group(other, Priority::Normal))
        {
            Some(Ok(decision)) => Ok(decision),
            _ => self.form_in_a_group(job, Priority::Normal),
        }
    }

    fn form_in_a_group(&self, job: &Queued, priority: Priority) -> Result<Decision, Verdict> {
        let view = self.view;
        let is_busy = slots::busy_users(view).contains(&job.job.user);
        let is_willing = |(offer, layout): &(Offer, &Layout)| {
            let nodes = layout.group.nodes();
            let beside = view.computing_passes().filter(|(_, attempt)| attempt.group.overlaps(nodes));
            // A batch is planned for its own end, and that must not keep another batch from its turn.
            let serves_its_batch = beside
                .flat_map(|(pass, _)| pass.jobs())
                .any(|other| view.tables.jobs[other].batch == job.batch);
            let has_time =
                !serves_its_batch || offer.limit.rates.seconds_alone(job.sweeps) <= offer.limit.seconds;
            priority == Priority::Overdue || (has_time && slots::has_slot_on(view, nodes, is_busy))
        };
        let willing = self.offers().filter(is_willing);
        let outcomes = willing
            .map(|(offer, layout)| passes::form(view, self.queue, job, layout, priority, Some(offer.limit)));
        first_to_accept(outcomes.chain([Err(Obstacle::Width(vec![job.id]).into())]))
    }

    /// The layout over the whole ring if a job should run there, or `None` once it can run in groups.
    fn whole_layout(&self, job: JobId) -> Result<Option<&'a Layout>, Verdict> {
        let Self { view, snapshot, plan, .. } = *self;
        layouts::check_storage(view, snapshot)?;
        let batch = view.tables.jobs.batch_of(&view.tables.jobs[job]);
        let options = batch.options;
        let has_patience = view.cx.timestamp() < batch.submitted_at + PATIENCE_FOR_GROUPS.as_millis() as u64;
        if has_patience && !plan.satisfies(options.groups.map(|groups| groups.get() as usize)) {
            let reason = "older jobs on its snapshot run in another number of groups; it joins them unless they end soon";
            return Err(Obstacle::Own(Wait::for_time(reason)).into());
        }
        if !plan.has_groups() {
            return layouts::whole(view, snapshot).map(Some);
        }
        let standing = view.runs.layouts_of(snapshot).find(|layout| layout.group.spans_ring());
        match layouts::form_groups(view, snapshot, plan.groups(), plan.starts_together()) {
            // Running work leaves no room to form a group, and may go on for ever.
            Err(Verdict::Wait(Obstacle::Snapshot(_))) if standing.is_some() && options.groups.is_none() => {
                Ok(standing)
            }
            outcome => outcome.map(|()| None),
        }
    }

    fn outlook(&self) -> &'a Outlook {
        self.outlook.get_or_init(|| self.plan.outlook(self.view, self.queue, self.snapshot))
    }

    fn offers(&self) -> impl Iterator<Item = (Offer, &'a Layout)> {
        self.outlook().offers.iter().map(|&offer| (offer, self.view.runs.layout(offer.layout)))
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
        layouts.into_iter().find_map(|layout| passes::form_express(view, queued, layout))
    })
}
