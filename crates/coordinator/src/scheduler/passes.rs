//! Policy for a new pass on one layout: which jobs form it, and how wide it runs.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use phantom_algorithms::MOST_JOBS;

use super::decision::{Decision, Grant, Obstacle, Verdict};
use super::lanes::{Lanes, Room};
use super::measurements::Measurements;
use super::portions::{NARROWING, Share};
use super::queue::{Queue, Queued, came_together};
use super::waits::{
    enlarge, free_memory, may_fit_with_reserve, shortfall, try_other_nodes, wait_for_a_place,
    wait_for_memory, wait_for_nodes, wait_for_running_passes,
};
use super::{layouts, leeway, slots};
use crate::effort::MANY_SWEEPS;
use crate::runs::Layout;
use crate::view::View;

/// A new pass chooses among so many jobs that could join it, and looks past so many kinds that could not.
const MOST_ASKED: usize = 2 * MOST_JOBS;

/// How pressing a new pass is.
#[derive(Clone, Copy)]
pub struct Urgency {
    /// Then it takes any free slot.
    pub is_overdue: bool,
    /// Whether running work may keep its memory for long. Then the pass makes do with what is free.
    pub is_beside_long_work: bool,
}

/// Forms a pass around its first job.
pub fn form(
    view: View,
    queue: &Queue,
    first: &Queued,
    layout: &Layout,
    urgency: Urgency,
    share: Share,
) -> Result<Decision, Verdict> {
    let room = Room::beside(view, layout);
    let alone = room.grant(&[&first.job]);
    let admitted = admit(view, first, layout, alone)?;
    wait_for_a_place(view, layout)?;
    let is_cramped = admitted.bytes < alone.bytes;
    if is_cramped || view.members.crashes().has_overrun(first.id) {
        let grant = if is_cramped { admitted } else { leeway::after_overrun(&room, &[&first.job]) };
        wait_for_memory(view, layout, grant)?;
        return Ok(Decision::StartPass(Lanes::fill(first, &[], &room, 1).into_pass(), grant));
    }
    // A job that is alone in the queue, or would wait long, may be just as urgent as an express.
    let is_one_of_many = !urgency.is_beside_long_work && queue.len_on(first.snapshot) > 1;
    let kept = if is_one_of_many { room.kept_for_an_express().min(room.bytes - alone.bytes) } else { 0 };
    let kept = kept.max(room.kept_by_long_work(alone, &[&first.job]));
    let room = room.reduced_to(room.bytes - kept);
    let free = free_memory(view, layout).saturating_sub(kept);
    let wait_for = |grant: Grant| wait_for_memory(view, layout, Grant { bytes: grant.bytes + kept, ..grant });
    // A pass that is alone leaves the cores idle while it sends and waits, and a narrower one can use them.
    // So does the end of the snapshot's load, which mostly sends and stores.
    let is_beside_only_its_load =
        view.runs.get(first.snapshot).is_some() && view.computing_passes().next().is_none();
    let may_narrow = is_beside_only_its_load || slots::has_idle_slot_on(view, layout.group.nodes());
    let narrowest = || room.grant_at(&[&first.job], (alone.width.min(first.demand.lanes) / NARROWING).max(1));
    if alone.bytes <= free || !(may_narrow || share.may_crowd()) || narrowest().bytes > free {
        wait_for(alone)?;
    }

    let mut companions = companions(view, queue, share.measured, first);
    let mut lanes = Lanes::fill(first, &companions, &room, usize::MAX);
    // A very long job must keep neither the lane that another user's job waits for, nor a slot that was given to that user.
    let may_shut_out = |other: &mut &Queued| {
        other.job.user != first.job.user
            && other.question != first.question
            && other.demand.sweeps.max(first.demand.sweeps) > MANY_SWEEPS
    };
    if (lanes.may_take_turns() || !slots::has_slot_on(view, layout.group.nodes(), true))
        && companions.extract_if(.., may_shut_out).count() > 0
    {
        lanes = Lanes::fill(first, &companions, &room, usize::MAX);
    }
    // Each halving costs more than the last, so there is only one.
    let least_turn = lanes.turn().div_ceil(NARROWING);
    let room = share.room(room, lanes.grant(), lanes.demands());
    let portion = |room: &Room, is_beside_others: bool| {
        let full = Lanes::fill(first, &companions, room, usize::MAX);
        let most = share.lanes(&full, is_beside_others || can_overlap(view, layout, &full));
        (full.cut(&companions, room, most), most)
    };
    let (mut lanes, most) = portion(&room, false);
    let others_wait = queue.len_on(first.snapshot) > lanes.count_jobs();
    if lanes.grant().bytes > free {
        if let Some(superseded) = layouts::superseded_by(view, layout) {
            return Ok(Decision::DropLayout(superseded));
        }
        let (mut narrow, _) = portion(&room.reduced_to(free), true);
        let Grant { bytes, copies, .. } = narrow.grant();
        if !(may_narrow
            && bytes <= free
            && copies == alone.copies
            && narrow.turn() >= least_turn.min(lanes.turn()))
        {
            // Each pass reads all the edges, so a full one a little later beats a thin one now.
            match urgency.is_beside_long_work {
                true => wait_for(alone)?,
                false => wait_for(lanes.grant()).map_err(|verdict| shared(view, verdict, &lanes))?,
            }
            // A thin pass for a user's turn takes no jobs that would only wait for its few lanes.
            if urgency.is_overdue {
                narrow = Lanes::fill(first, &companions, &room.reduced_to(free), narrow.turn());
            }
        }
        lanes = narrow;
    }
    if !urgency.is_overdue && slots::is_extravagant(view, layout, first.batch, lanes.grant().bytes) {
        return Err(Obstacle::Width(lanes.firsts()).into());
    }
    let pieces = share.pieces(first.demand, most).min(view.most_ways_to_split(first.id, &first.job) as usize);
    if pieces > 1 && first.options.sharing && !view.members.crashes().is_isolated(first.id) {
        return Ok(Decision::SplitJob(first.id, first.job.share, pieces as u32));
    }
    let grant = room.with_spare_memory(lanes.grant(), &lanes.jobs(), free, others_wait);
    Ok(Decision::StartPass(lanes.into_pass(), grant))
}

/// Lets the jobs that came with the first of a pass wait with it.
fn shared(view: View, verdict: Verdict, lanes: &Lanes) -> Verdict {
    let Verdict::Wait(Obstacle::Own(wait)) = verdict else { return verdict };
    let jobs = lanes.firsts();
    let together = jobs.iter().copied().filter(|&job| came_together(view, jobs[0], job));
    Obstacle::Shared(wait, together.collect()).into()
}

/// Fails unless a job that needs this much `alone` could start on a layout, if enough memory were free. Says what it would
/// be granted, which is less only if it has [`leeway`].
fn admit(view: View, first: &Queued, layout: &Layout, alone: Grant) -> Result<Grant, Verdict> {
    let room = Room::beside(view, layout);
    let fits = alone.bytes <= room.bytes;
    if !fits && !layout.group.spans_ring() {
        return Err(enlarge(layout).into());
    }
    wait_for_running_passes(view, layout, [first.id].into_iter(), fits)?;
    if !fits && may_fit_with_reserve(view, layout, first.id, alone) {
        return Err(Decision::RecallNodes(vec![first.id]).into());
    }
    if !fits {
        try_other_nodes(view, layout, first.id, alone)?;
    }
    if !fits && view.members.expects_nodes() {
        return Err(wait_for_nodes(view, layout, alone));
    }
    leeway::cut_to_fit(&room, alone).filter(|_| fits || leeway::has_fitted(view, first, layout)).ok_or_else(
        || {
            let reason = format!("the job does not fit: {}", shortfall(view, layout, alone));
            Decision::FailJob(first.id, reason).into()
        },
    )
}

/// Whether a pass will wait for links, and another with fewer lanes would fit beside it.
fn can_overlap(view: View, layout: &Layout, lanes: &Lanes) -> bool {
    let room = Room::beside(view, layout);
    let another = room.grant_at(&lanes.jobs()[..1], lanes.breadth().div_ceil(NARROWING).next_power_of_two());
    lanes.grant().bytes + another.bytes <= room.bytes
        && !view.members.roster().share_a_host(layout.group.nodes())
}

/// A pass for an express and one of each other user who waits, if it can start at once beside whatever is running.
pub fn form_express(view: View, queue: &Queue, job: &Queued, layout: &Layout) -> Option<Decision> {
    wait_for_running_passes(view, layout, [job.id].into_iter(), true).ok()?;
    let room = Room::beside(view, layout);
    let free = free_memory(view, layout);
    let alone = room.grant(&[&job.job]);
    let mut users = BTreeSet::from([&job.job.user]);
    let others = queue.expresses().filter(|other| {
        may_join(view, job, other)
            && slots::has_express_slot(view, &other.job.user)
            && users.insert(&other.job.user)
            && can_share(view, job, other)
    });
    (alone.bytes <= free).then(|| {
        let others = Vec::from_iter(others.take(alone.width));
        let lanes = Lanes::fill(job, &others, &room.reduced_to(free), alone.width);
        let grant = Grant { is_express: true, ..lanes.grant() };
        Decision::StartPass(lanes.into_pass(), grant)
    })
}

/// The queued jobs that may join `first` in a pass. Those with its own filter go before the rest, because they walk the
/// very same edges. Then the longest go first, so that the lanes of a pass end together and the short ones are left to
/// fill other passes. Among equals everyone's first job comes before anyone's second.
fn companions<'a>(view: View, queue: &'a Queue, measured: &Measurements, first: &Queued) -> Vec<&'a Queued> {
    let may_join = |other: &&Queued| {
        (!first.demand.is_solitary || other.question == first.question) && may_join(view, first, other)
    };
    let users = queue.in_turn(&slots::busy_users(view)).into_iter();
    let mut ranked: Vec<_> = users.flat_map(|(_, jobs)| jobs.front().filter(may_join).enumerate()).collect();
    ranked.sort_by_cached_key(|&(position, other)| {
        let has_other_filter = other.demand.filter != first.demand.filter;
        // The bits of numbers that are not negative sort as the numbers do.
        (has_other_filter, Reverse(measured.sweeps(other.demand).to_bits()), position)
    });
    let mut accepted = BTreeSet::from([first.question]);
    let mut refused = BTreeSet::new();
    let mut is_accepted = |other: &Queued| {
        // The algorithm reads both jobs' parameters for each answer, so it is asked no more often for a longer queue.
        let kin = other.demand.kin;
        let is_worth_asking = accepted.len() < MOST_ASKED
            && !refused.contains(&kin)
            && (refused.len() < MOST_ASKED || kin == first.demand.kin);
        if is_worth_asking && !accepted.contains(&other.question) {
            match can_share(view, first, other) {
                true => accepted.insert(other.question),
                false => refused.insert(kin),
            };
        }
        accepted.contains(&other.question)
    };
    ranked.into_iter().map(|(_, queued)| queued).filter(|other| is_accepted(other)).collect()
}

/// Whether nothing but their algorithm can keep two queued jobs from sharing a pass.
fn may_join(view: View, first: &Queued, other: &Queued) -> bool {
    let crashes = view.members.crashes();
    first.options.sharing
        && other.piece() != first.piece()
        && other.snapshot == first.snapshot
        && other.options == first.options
        && other.job.algorithm == first.job.algorithm
        && !crashes.is_isolated(first.id)
        && !crashes.is_isolated(other.id)
}

fn can_share(view: View, first: &Queued, other: &Queued) -> bool {
    other.question == first.question
        || (!other.demand.is_solitary && view.algorithms.can_share(&[&first.job], &other.job))
}
