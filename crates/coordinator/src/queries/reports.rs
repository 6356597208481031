//! What passes cost, by job and by batch.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use phantom_api::{
    BatchId, BatchReport, BatchTimeline, Cost, ErrorKind, JobId, JobReport, Result, Superstep,
};
use phantom_protocol::Step;
use phantom_storage::Object;

use super::results;
use crate::activity::Activity;
use crate::runs::{Attempt, PassProgress};
use crate::tables::records::{ActivityRecord, GroupReport, JobRecord, ReportRecord};
use crate::view::View;

pub fn of_job(view: View, id: JobId) -> Result<JobReport> {
    let job = view.tables.jobs.job(id)?;
    let (_, answer) = results::output_of(job)?;
    let reports: Option<Vec<_>> = job.runs().into_iter().map(|run| view.tables.jobs.report(run)).collect();
    let unreadable = || {
        ErrorKind::NotFound.because(format!("the report of job {id} cannot be read; see `phantom status`"))
    };
    let reports = reports.ok_or_else(unreadable)?;
    // A job that was split has several passes. It is shown the last to end, with what all of them add up to.
    let report = reports.iter().max_by_key(|report| report.ended_at).ok_or_else(unreadable)?;
    let first_start = reports.iter().map(|report| report.started_at).min().unwrap_or(report.started_at);
    let cost = Cost {
        seconds: report.cost.seconds + (report.started_at - first_start) as f64 / 1e3,
        supersteps: supersteps_of(reports.iter().copied()),
        bytes_sent: reports.iter().map(|report| report.cost.bytes_sent).sum(),
        ..report.cost.clone()
    };
    Ok(JobReport {
        id,
        name: job.line.name.clone(),
        wait_seconds: wait_of(view, job).unwrap_or_default(),
        cost,
        compute_seconds: reports.iter().map(|report| report.compute_seconds).sum(),
        checkpoints: reports.iter().map(|report| report.checkpoints).sum(),
        jobs_in_pass: report.jobs,
        sources: answer.sampled.iter().map(|id| serde_json::json!(id)).collect(),
        skipped_sources: answer.skipped.iter().map(|id| serde_json::json!(id)).collect(),
        iterations: answer.iterations,
        converged: answer.converged,
        timeline: report.timeline.clone(),
    })
}

pub fn of_batch(view: View, activity: &Activity, id: BatchId) -> Result<BatchReport> {
    let batch = view.tables.jobs.batch(id)?;
    let jobs = view.tables.jobs.of_batch(batch);
    let runs = jobs.clone().flat_map(JobRecord::runs);
    let passes: BTreeMap<_, _> = runs.filter_map(|run| Some((run, view.tables.jobs.report(run)?))).collect();
    let costs = || passes.values().map(|pass| &pass.cost);
    let most = |of: fn(&Cost) -> u64| costs().map(of).max().unwrap_or(0);

    let states = passes.values().map(|pass| (pass.started_at..=pass.ended_at, pass.cost.state_bytes));
    let ActivityRecord { busy, timeline, suspensions, checkpoint_bytes, bytes_sent } =
        activity.of_batch(view, batch);
    // A group that replaced a broken one did not work beside it.
    let layouts: BTreeMap<_, _> = passes.values().map(|pass| (pass.group.layout, &pass.cost)).collect();
    let most_at_once = passes.values().map(|pass| pass.group.among.max(1)).max().unwrap_or(0);
    let groups = most_at_once.min((layouts.len() as u32).max(groups_at_work(&timeline)));
    let in_all_groups = |of: fn(&Cost) -> u64| {
        let mut figures: Vec<_> = layouts.values().map(|cost| of(cost)).collect();
        figures.sort_unstable();
        figures.iter().rev().take(groups as usize).sum()
    };
    let ended_at = view.tables.jobs.end_of(batch, view.cx.timestamp());
    let message_bytes = passes.values().map(|pass| pass.cost.bytes_sent + pass.group.forming_bytes).sum();
    // A node of a group holds neither copy of most of what it stores.
    let remote_copies = view.members.copies() as u64 - u64::from(groups <= 1);
    let outputs = BTreeMap::from_iter(
        jobs.clone()
            .filter_map(|job| results::output_of(job).ok())
            .map(|(object, answer)| (object, answer.bytes)),
    );
    let stored = remote_copies * (outputs.values().sum::<u64>() + checkpoint_bytes);
    let mut waits: Vec<_> = jobs.clone().filter_map(|job| wait_of(view, job)).collect();
    waits.sort_by(f64::total_cmp);
    let percentile = |rank: usize| waits.get((waits.len() * rank).div_ceil(100).saturating_sub(1)).copied();
    Ok(BatchReport {
        id,
        jobs: jobs.clone().count() as u32,
        done: jobs.filter(|job| job.output().is_some()).count() as u32,
        passes: passes.len() as u32,
        groups,
        cost: Cost {
            seconds: ended_at.saturating_sub(batch.submitted_at + batch.idle.unwrap_or(0)) as f64 / 1e3,
            supersteps: supersteps_of(passes.values().copied()),
            bytes_sent: bytes_sent.max(message_bytes + stored),
            mirrors: in_all_groups(|cost| cost.mirrors),
            phantoms: in_all_groups(|cost| cost.phantoms),
            graph_bytes: in_all_groups(|cost| cost.graph_bytes),
            state_bytes: peak_of(states),
            buffer_bytes: most(|cost| cost.buffer_bytes) * u64::from(groups),
        },
        message_bytes,
        median_wait_seconds: percentile(50).unwrap_or_default(),
        p99_wait_seconds: percentile(99).unwrap_or_default(),
        busy,
        suspensions,
        checkpoint_bytes,
        timeline,
    })
}

/// Sums up an attempt at a pass, as far as it has come.
pub fn of_attempt(
    view: View,
    attempt: &Attempt,
    progress: &PassProgress,
    group: GroupReport,
) -> ReportRecord {
    let report = &progress.report;
    let census = progress.censuses.total;
    let superstep = |step: &Step| {
        let last_node = attempt.group.nodes().get(step.last_node as usize);
        Superstep {
            supersteps: step.supersteps,
            compute: seconds(step.compute_micros),
            transfer: seconds(step.transfer_micros),
            barrier: seconds(step.barrier_micros),
            received_bytes: step.received_bytes,
            spilled_bytes: step.spilled_bytes,
            last_node: last_node
                .map(|&node| view.members.roster().process(node).id.clone())
                .unwrap_or_default(),
        }
    };
    ReportRecord {
        run: attempt.run,
        cost: Cost {
            seconds: (view.cx.now() - attempt.started_at).as_secs_f64(),
            supersteps: report.supersteps,
            mirrors: census.mirrors,
            phantoms: census.phantoms,
            bytes_sent: report.bytes_sent,
            graph_bytes: census.bytes,
            state_bytes: report.state_bytes,
            buffer_bytes: report.buffer_bytes,
        },
        compute_seconds: seconds(report.compute_micros),
        checkpoints: report.checkpoints,
        jobs: progress.jobs as u32,
        started_at: view.cx.timestamp_of(attempt.started_at),
        ended_at: view.cx.timestamp(),
        timeline: report.timeline.iter().map(superstep).collect(),
        group,
        resumed_from: progress.resumed_from,
    }
}

/// The supersteps of some attempts. Those before a checkpoint count once, however many of the attempts report them.
fn supersteps_of<'a>(reports: impl IntoIterator<Item = &'a ReportRecord>) -> u64 {
    let by_run: BTreeMap<_, _> = reports.into_iter().map(|report| (report.run.0, report)).collect();
    // By the attempt that saved a checkpoint, how many of its supersteps have been counted.
    let mut counted: BTreeMap<_, _> =
        by_run.iter().map(|(&run, report)| (run, report.cost.supersteps)).collect();
    let mut total = 0;
    for report in by_run.values() {
        total += report.cost.supersteps;
        if let Some(Object { run, number, .. }) = report.resumed_from {
            let counted = counted.entry(run).or_default();
            total -= number.min(*counted).min(report.cost.supersteps);
            *counted = number.max(*counted);
        }
    }
    total
}

/// The most groups that were between their first pass and their last at once. A pass that gave no answer is only in the `timeline`.
fn groups_at_work(timeline: &BatchTimeline) -> u32 {
    let millis = |seconds: f64| (seconds * 1e3).round() as u64;
    let at_work = timeline.groups.iter().filter_map(|group| {
        let passes = group.spans.iter().filter(|span| span.jobs > 0);
        let start = passes.clone().map(|span| millis(span.start)).min()?;
        let end = passes.map(|span| millis(span.end)).max()?;
        Some((start + 1..=end, 1))
    });
    peak_of(at_work) as u32
}

/// The most bytes that were held at any moment, given when each amount was held. A batch may have thousands of passes
/// and this runs under the leader's lock, so it is one sweep over their starts and ends.
fn peak_of(spans: impl Iterator<Item = (RangeInclusive<u64>, u64)>) -> u64 {
    let mut changes = BTreeMap::<u64, i128>::new();
    for (span, bytes) in spans.filter(|(span, _)| !span.is_empty()) {
        *changes.entry(*span.start()).or_default() += i128::from(bytes);
        *changes.entry(span.end() + 1).or_default() -= i128::from(bytes);
    }
    let held = changes.into_values().scan(0, |held, change| {
        *held += change;
        Some(*held as u64)
    });
    held.max().unwrap_or(0)
}

fn wait_of(view: View, job: &JobRecord) -> Option<f64> {
    let queued_at = job.rerun_at.unwrap_or(view.tables.jobs.batch_of(job).submitted_at);
    Some(job.started_at?.saturating_sub(queued_at) as f64 / 1e3)
}

fn seconds(micros: u64) -> f64 {
    micros as f64 / 1e6
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn passes_add_up_only_while_they_overlap() {
        assert_eq!(peak_of([(0..=5, 1), (5..=9, 2), (10..=10, 2)].into_iter()), 3);
        assert_eq!(peak_of((0..300_000).map(|start| (start..=start + 2, 1))), 3);
        assert_eq!(peak_of(std::iter::empty()), 0);
    }
}
