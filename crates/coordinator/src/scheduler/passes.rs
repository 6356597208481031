//! Policy for passes on one layout: whether an interrupted one resumes as it is, and which jobs form a new one.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use phantom_api::JobId;
use phantom_protocol::memory::mebibytes;

use super::decision::{Decision, Grant, Lack, Need, Obstacle, Verdict, Wait};
use super::lanes::{Lanes, Room};
use super::leeway::{self, LEEWAY};
use super::measurements::Measurements;
use super::narrowing::{self, Narrower};
use super::portions::Share;
use super::queue::{Queue, Queued, came_together};
use super::{layouts, slots};
use crate::effort::{Demand, MANY_SWEEPS};
use crate::runs::{Layout, Work, memory};
use crate::view::View;
use crate::work::Pass;

/// To start beside others, a pass runs with this many times fewer lanes at most.
const NARROWING: usize = 2;

/// How pressing a new pass is.
#[derive(Clone, Copy)]
pub struct Urgency {
    /// Then it takes any free slot.
    pub is_overdue: bool,
    /// Whether running work may keep its memory for long. Then the pass makes do with what is free.
    pub is_beside_long_work: bool,
}

/// Whether a pass could go on as it is on this layout, if nothing else ran there.
pub fn fits(view: View, pass: &Pass, layout: &Layout) -> bool {
    let room = Room::beside(view, layout);
    grant_to_resume(&room, pass).bytes <= room.bytes
}

fn grant_to_resume(room: &Room, pass: &Pass) -> Grant {
    match pass.record.saved_width() {
        Some(width) => narrowing::grant(room, &pass.record, width, width),
        None => room.grant(&Vec::from_iter(pass.record.lanes.iter())),
    }
}

/// Starts the next attempt at a pass.
pub fn resume(
    view: View,
    measured: &Measurements,
    pass: &Pass,
    layout: &Layout,
    share: Share,
) -> Result<Decision, Verdict> {
    let record = &pass.record;
    let room = Room::beside(view, layout);
    let lanes: Vec<_> = record.lanes.iter().collect();
    let mut grant = grant_to_resume(&room, pass);
    if record.checkpoint.is_none() && pass.jobs().any(|job| view.members.crashes().has_overrun(job)) {
        grant = leeway::after_overrun(&room, &lanes);
    } else if record.checkpoint.is_none() && grant.bytes <= room.bytes {
        let demands = record.open_lanes().map(|(_, job)| Demand::new(job, view.algorithms));
        let effort = measured.effort(demands).at_width(grant.width);
        grant = share.room(room, grant.bytes, &lanes[0].algorithm, effort, measured).grant(&lanes);
    }
    let can_narrow = view.algorithms.can_narrow(&lanes);
    let too_wide = record.saved_width().filter(|_| grant.bytes > room.bytes);
    let narrower = too_wide.filter(|_| can_narrow).and_then(|width| narrowing::to_fit(&room, record, width));
    let has_no_better_place =
        layout.group.spans_ring() && !layouts::is_outgrown(view, layout) && !view.members.expects_nodes();
    let afresh_alone = || record.open_lanes().map(|(_, job)| room.grant(&[job]));
    if let Some(width) = too_wide.filter(|_| narrower.is_none() && has_no_better_place) {
        let least = narrowing::grant(&room, record, width, 1);
        // A job that overran a second time would fail, so it starts again if that takes less memory.
        let is_safer_afresh = pass.jobs().any(|job| view.members.crashes().is_isolated(job))
            && afresh_alone().any(|alone| alone.bytes < least.bytes);
        // What is reserved for reading a checkpoint allows for state that fills every lane and does not compress.
        let only_lacks_that =
            can_narrow && afresh_alone().all(|alone| leeway::cut_to_fit(&room, alone).is_some());
        if !is_safer_afresh && (only_lacks_that || leeway::cut_to_fit(&room, least).is_some()) {
            grant = Grant { bytes: room.bytes, ..least };
        }
    }
    let fits = grant.bytes <= room.bytes;
    if !fits && record.checkpoint.is_some() && !layout.group.spans_ring() {
        return Ok(enlarge(layout));
    }
    if !fits && record.checkpoint.is_some() && may_fit_with_slow_nodes(view, layout, grant) {
        return Ok(Decision::RecallSlowNodes(pass.jobs().collect()));
    }
    wait_for_running_passes(view, layout, pass.jobs(), fits)?;

    let is_reachable = |checkpoint| view.replication.is_reachable(checkpoint, view.members.roster());
    let is_stranded = record.checkpoint.is_some_and(|checkpoint| !is_reachable(checkpoint));
    let hides_a_suspect = hides_a_suspect(view, pass);
    if (is_stranded || !fits || hides_a_suspect) && view.runs.is_stalled(&Work::Pass(record.id)) {
        // The silent machine will soon have spoken or failed, and only then is the pass worth taking apart.
        return Err(Obstacle::Imminent.into());
    }
    // Passes are never joined again, so one is not made much thinner for want of nodes that may be about to return.
    let is_mild = narrower.as_ref().is_some_and(|narrower| narrower.is_mild(record));
    if !fits && record.checkpoint.is_some() && view.members.expects_nodes() && (is_stranded || !is_mild) {
        return Err(wait_for_nodes(view, layout, grant));
    }
    let can_divide = can_narrow && record.checkpoint.is_some() && !is_stranded;
    if hides_a_suspect && can_divide {
        let others = record.open_lanes().map(|(lane, _)| lane).skip(1);
        return Ok(Decision::DividePass(record.id, others.collect()));
    }
    match narrower.filter(|_| can_divide) {
        Some(Narrower::Without(lanes)) => return Ok(Decision::DividePass(record.id, lanes)),
        Some(Narrower::Whole(narrow)) => grant = narrow,
        None if !fits || hides_a_suspect => {
            // The checkpoint may be of use again by the time that any of the jobs could start without it.
            let smallest = afresh_alone().min_by_key(|alone| alone.bytes);
            let first_start = record.checkpoint.and(smallest).and_then(|it| leeway::cut_to_fit(&room, it));
            if let Some(grant) = first_start {
                wait_for_a_place(view, layout)?;
                wait_for_memory(view, layout, grant)?;
            }
            return Ok(Decision::SplitPass(record.id));
        }
        None => {}
    }
    wait_for_a_place(view, layout)?;
    if is_stranded {
        // Progress can be made again, so it is not worth waiting for a checkpoint's holders. But they may return
        // before the pass could start afresh.
        let afresh = room.grant(&lanes);
        wait_for_memory(view, layout, if afresh.bytes <= room.bytes { afresh } else { grant })?;
        return Ok(Decision::DropCheckpoint(record.id));
    }
    wait_for_memory(view, layout, grant)?;
    Ok(Decision::ResumePass(
        record.id,
        room.with_spare_memory(grant, &lanes, free_memory(view, layout), true),
    ))
}

/// Forms a pass around its first job.
pub fn form(
    view: View,
    queue: &Queue,
    measured: &Measurements,
    first: &Queued,
    layout: &Layout,
    urgency: Urgency,
    share: Share,
) -> Result<Decision, Verdict> {
    let room = Room::beside(view, layout);
    let alone = room.grant(&[&first.job]);
    let admitted = admit(view, first, layout, alone)?;
    wait_for_a_place(view, layout)?;
    if admitted.bytes < alone.bytes {
        wait_for_memory(view, layout, admitted)?;
        return Ok(Decision::StartPass(Lanes::fill(first, &[], &room, 1).into_pass(), admitted));
    }
    if view.members.crashes().has_overrun(first.id) {
        let grant = leeway::after_overrun(&room, &[&first.job]);
        wait_for_memory(view, layout, grant)?;
        return Ok(Decision::StartPass(Lanes::fill(first, &[], &room, 1).into_pass(), grant));
    }
    // A job that is alone in the queue, or would wait long, may be just as urgent as an express.
    let is_one_of_many = !urgency.is_beside_long_work && queue.len_on(first.snapshot) > 1;
    let kept = if is_one_of_many { room.kept_for_an_express().min(room.bytes - alone.bytes) } else { 0 };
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

    let mut companions = companions(view, queue, measured, first);
    let mut lanes = Lanes::fill(first, &companions, &room, usize::MAX);
    // A very long job must keep neither the lane that another user's job waits for, nor a slot that was given to that user.
    let may_shut_out = |other: &mut &Queued| {
        other.job.user != first.job.user
            && other.question != first.question
            && other.demand.sweeps.max(first.demand.sweeps) > MANY_SWEEPS
    };
    if (lanes.count() > lanes.breadth() || !slots::has_slot_on(view, layout.group.nodes(), true))
        && companions.extract_if(.., may_shut_out).count() > 0
    {
        lanes = Lanes::fill(first, &companions, &room, usize::MAX);
    }
    let effort = measured.effort(lanes.demands());
    let room = share.room(room, lanes.grant().bytes, &first.job.algorithm, effort, measured);
    let portion = |room: &Room, is_beside_others: bool| {
        let full = Lanes::fill(first, &companions, room, usize::MAX);
        let most = share.lanes(first, &full, measured, is_beside_others || can_overlap(view, layout, &full));
        (full.cut(&companions, room, most), most)
    };
    let (mut lanes, most) = portion(&room, false);
    let others_wait = queue.len_on(first.snapshot) > lanes.count_jobs();
    if lanes.grant().bytes > free {
        if let Some(superseded) = layouts::superseded_by(view, layout) {
            return Ok(Decision::DropLayout(superseded));
        }
        let (narrow, _) = portion(&room.reduced_to(free), true);
        let Grant { bytes, copies, .. } = narrow.grant();
        if !(may_narrow
            && bytes <= free
            && copies == alone.copies
            && NARROWING * narrow.breadth() >= lanes.breadth())
        {
            // Each pass reads all the edges, so a full one a little later beats a thin one now.
            match urgency.is_beside_long_work {
                true => wait_for(alone)?,
                false => wait_for(lanes.grant()).map_err(|verdict| shared(view, verdict, &lanes))?,
            }
        }
        lanes = narrow;
    }
    if !urgency.is_overdue && slots::is_extravagant(view, layout, first.batch, lanes.grant().bytes) {
        return Err(Obstacle::Width(lanes.firsts()).into());
    }
    let pieces =
        share.pieces(first, most, measured).min(view.most_ways_to_split(first.id, &first.job) as usize);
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
    if !fits && may_fit_with_slow_nodes(view, layout, alone) {
        return Err(Decision::RecallSlowNodes(vec![first.id]).into());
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

/// Whether a pass that is too large for the ring comes near enough to fitting for the shunned nodes to be worth a try.
/// A job that is far too large must not bring them back for everyone.
fn may_fit_with_slow_nodes(view: View, layout: &Layout, grant: Grant) -> bool {
    let roster = view.members.roster();
    let nodes = layout.group.nodes();
    let share = nodes.len() as f64 / (nodes.len() + roster.shunned().count()) as f64;
    share < 1.0
        && (layout.memory() + grant.bytes) as f64 * share <= memory::budget(nodes, roster) as f64 * LEEWAY
}

fn enlarge(layout: &Layout) -> Decision {
    Decision::EnlargeGroups(layout.snapshot, layout.group.nodes().len())
}

/// The queued jobs that may join `first` in a pass. Those with its own filter go before the rest, because they walk the
/// very same edges. Then the longest go first, so that the lanes of a pass end together and the short ones are left to
/// fill other passes. Among equals everyone's first job comes before anyone's second.
fn companions<'a>(view: View, queue: &'a Queue, measured: &Measurements, first: &Queued) -> Vec<&'a Queued> {
    let may_join = |other: &&Queued| may_join(view, first, other);
    let users = queue.in_turn(&slots::busy_users(view)).into_iter();
    let mut ranked: Vec<_> = users.flat_map(|(_, jobs)| jobs.front().filter(may_join).enumerate()).collect();
    ranked.sort_by_cached_key(|&(position, other)| {
        let has_other_filter = other.demand.filter != first.demand.filter;
        // The bits of numbers that are not negative sort as the numbers do.
        (has_other_filter, Reverse(measured.sweeps(other.demand).to_bits()), position)
    });
    ranked.into_iter().map(|(_, queued)| queued).filter(|other| can_share(view, first, other)).collect()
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
    other.question == first.question || view.algorithms.can_share(&[&first.job], &other.job)
}

/// Whether a pass's jobs must run apart, to show which is at fault. A pass that has a checkpoint first runs alone as it
/// is, since its jobs would never share again.
fn hides_a_suspect(view: View, pass: &Pass) -> bool {
    let crashes = view.members.crashes();
    let is_worth_it =
        |job| crashes.is_isolated(job) && (pass.record.checkpoint.is_none() || crashes.blames_pass_of(job));
    pass.record.lanes_at_work(view.algorithms) > 1 && pass.jobs().any(is_worth_it)
}

/// Fails if these jobs cannot start beside the running passes, however much memory those leave.
fn wait_for_running_passes(
    view: View,
    layout: &Layout,
    mut jobs: impl Iterator<Item = JobId>,
    fits: bool,
) -> Result<(), Obstacle> {
    let is_isolated = |job| view.members.crashes().is_isolated(job);
    let until_idle = |reason: &str| {
        let need = Need { nodes: layout.group.nodes().to_vec(), lack: Lack::Solitude, layout: None };
        Err(Obstacle::Own(Wait { reason: reason.into(), need: Some(need) }))
    };
    let mut beside =
        view.running_passes().filter(|(_, attempt)| attempt.group.overlaps(layout.group.nodes()));
    if beside.clone().next().is_some() && jobs.any(is_isolated) {
        return until_idle("nodes crashed or ran out of memory under it, so it waits to run alone");
    }
    if beside.any(|(pass, _)| pass.jobs().any(is_isolated)) {
        let reason = "a job under which nodes crashed or ran out of memory is running alone";
        return Err(for_a_place(layout, reason));
    }
    if !fits && layout.group.spans_ring() && layouts::is_outgrown(view, layout) {
        return until_idle("it needs the nodes that have joined, which the running passes do not use");
    }
    Ok(())
}

/// Fails if any node of a layout has the most passes that it takes.
fn wait_for_a_place(view: View, layout: &Layout) -> Result<(), Obstacle> {
    match slots::has_place(layout.group.nodes(), view.runs.attempts()) {
        true => Ok(()),
        false => Err(for_a_place(layout, "its nodes run as many passes as they can")),
    }
}

fn for_a_place(layout: &Layout, reason: &str) -> Obstacle {
    let need = Need { nodes: layout.group.nodes().to_vec(), lack: Lack::Place, layout: None };
    Obstacle::Own(Wait { reason: reason.into(), need: Some(need) })
}

/// Fails unless the memory of a grant is free.
fn wait_for_memory(view: View, layout: &Layout, grant: Grant) -> Result<(), Verdict> {
    let nodes = layout.group.nodes();
    if layouts::make_room(view, nodes, grant.bytes, Some(layout.id))? {
        return Ok(());
    }
    let reason = format!(
        "it waits for {} of memory on each node, and running work leaves {}",
        mebibytes(grant.bytes),
        mebibytes(free_memory(view, layout))
    );
    let need = Need { nodes: nodes.to_vec(), lack: Lack::Memory(grant.bytes), layout: Some(layout.id) };
    Err(Obstacle::Own(Wait { reason, need: Some(need) }).into())
}

fn wait_for_nodes(view: View, layout: &Layout, grant: Grant) -> Verdict {
    Obstacle::Own(Wait::for_time(format!("it waits for more nodes: {}", shortfall(view, layout, grant))))
        .into()
}

fn free_memory(view: View, layout: &Layout) -> u64 {
    view.runs.ledger().free(layout.group.nodes(), view.members.roster())
}

fn shortfall(view: View, layout: &Layout, grant: Grant) -> String {
    memory::shortfall(layout.memory() + grant.bytes, layout.group.nodes(), view.members.roster())
}
