//! Policy for an interrupted pass on one layout: whether it resumes as it is, narrower, in parts or afresh.

use super::decision::{Decision, Grant, Obstacle, Verdict, Wait};
use super::lanes::Room;
use super::narrowing::{self, Narrower};
use super::portions::Share;
use super::waits::{
    enlarge, free_memory, may_fit_with_reserve, try_other_nodes, wait_for_a_place, wait_for_memory,
    wait_for_nodes, wait_for_running_passes,
};
use super::{layouts, leeway};
use crate::effort::Demand;
use crate::runs::Layout;
use crate::view::View;
use crate::work::Pass;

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
pub fn resume(view: View, pass: &Pass, layout: &Layout, share: Share) -> Result<Decision, Verdict> {
    let record = &pass.record;
    let room = Room::beside(view, layout);
    let lanes: Vec<_> = record.lanes.iter().collect();
    let mut grant = grant_to_resume(&room, pass);
    if record.checkpoint.is_none() && pass.jobs().any(|job| view.members.crashes().has_overrun(job)) {
        grant = leeway::after_overrun(&room, &lanes);
    } else if record.checkpoint.is_none() && grant.bytes <= room.bytes {
        let demands = record.open_lanes().map(|(_, job)| Demand::new(job, view.algorithms));
        grant = share.room(room, grant, demands).grant(&lanes);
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
    let first = || pass.jobs().next().expect("a pass has a job");
    if !fits && record.checkpoint.is_some() && may_fit_with_reserve(view, layout, first(), grant) {
        return Ok(Decision::RecallNodes(pass.jobs().collect()));
    }
    wait_for_running_passes(view, layout, pass.jobs(), fits)?;
    if !fits && record.checkpoint.is_some() && narrower.is_none() {
        try_other_nodes(view, layout, first(), grant)?;
    }

    let is_reachable = |checkpoint| view.replication.is_reachable(checkpoint, view.members.roster());
    let is_stranded = record.checkpoint.is_some_and(|checkpoint| !is_reachable(checkpoint));
    let hides_a_suspect = hides_a_suspect(view, pass);
    if (is_stranded || !fits || hides_a_suspect) && !view.members.bypassed().is_empty() {
        // The silent machine will soon have spoken or failed, and only then is the pass worth taking apart.
        return Err(Obstacle::Imminent.into());
    }
    if record.checkpoint.is_some_and(|checkpoint| view.may_soon_be_reachable(checkpoint)) {
        return Err(Obstacle::Own(Wait::for_time(
            "the holders of its checkpoint may only be restarting, or briefly cut off",
        ))
        .into());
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
        // Progress can be made again, so it is not worth waiting longer for a checkpoint's holders. But they may return
        // before the pass could start afresh.
        let afresh = room.grant(&lanes);
        wait_for_memory(view, layout, if afresh.bytes <= room.bytes { afresh } else { grant })?;
        return Ok(Decision::DropCheckpoint(record.id));
    }
    let kept = room.kept_by_long_work(grant, &Vec::from_iter(record.open_lanes().map(|(_, job)| job)));
    wait_for_memory(view, layout, Grant { bytes: grant.bytes + kept, ..grant })?;
    let free = free_memory(view, layout).saturating_sub(kept);
    Ok(Decision::ResumePass(record.id, room.with_spare_memory(grant, &lanes, free, true)))
}

/// Whether a pass's jobs must run apart, to show which is at fault. A pass that has a checkpoint first runs alone as it
/// is, since its jobs would never share again.
fn hides_a_suspect(view: View, pass: &Pass) -> bool {
    let crashes = view.members.crashes();
    let is_worth_it =
        |job| crashes.is_isolated(job) && (pass.record.checkpoint.is_none() || crashes.blames_pass_of(job));
    pass.record.lanes_at_work(view.algorithms) > 1 && pass.jobs().any(is_worth_it)
}
