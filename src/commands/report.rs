//! `report`: what a batch or one job cost, and for a job, where each superstep's time went.

use anyhow::{Context, Result};
use phantom_api::{BatchId, BatchReport, Cost, JobId, JobReport, Superstep};
use phantom_client::Client;

use crate::console::{Console, table};
use crate::units::{count, size, time};

/// Of a longer timeline, the text shows the slowest supersteps.
const MOST_SUPERSTEPS_LISTED: usize = 24;

#[derive(clap::Args)]
pub struct Args {
    /// A job's id [default: report on the latest batch]
    id: Option<JobId>,
    /// A batch's id
    #[arg(long, value_name = "ID", conflicts_with = "id")]
    batch: Option<BatchId>,
}

impl Args {
    pub async fn run(self, client: &Client, console: &Console) -> Result<()> {
        if let Some(id) = self.id {
            let report = client.job_report(id).await?;
            console.answer(&report, describe_job(&report));
            return Ok(());
        }
        let batch = match self.batch {
            Some(batch) => batch,
            None => client.jobs().await?.last().context("there is no job yet; see `phantom submit`")?.batch,
        };
        let report = client.batch_report(batch).await?;
        console.answer(&report, describe_batch(&report));
        Ok(())
    }
}

pub fn describe_batch(report: &BatchReport) -> String {
    let BatchReport { id, jobs, done, passes, groups, cost, .. } = report;
    let median = time(report.median_wait_seconds);
    let slowest = time(report.p99_wait_seconds);
    let busy = report.busy.map_or("not known".into(), |busy| format!("{:.0}%", 100.0 * busy));
    format!(
        "Batch {id}: {done} of {jobs} jobs done, in {passes} passes\n{}  groups       {groups}\n  busy         {busy}\n  checkpoints  {}, {} suspensions\n  wait         median {median}, slowest 1% {slowest}\n",
        describe_cost(cost),
        size(report.checkpoint_bytes),
        report.suspensions,
    )
}

fn describe_job(report: &JobReport) -> String {
    let JobReport { id, name, jobs_in_pass, cost, .. } = report;
    let shared =
        if *jobs_in_pass > 1 { format!(", in a pass of {jobs_in_pass} jobs") } else { String::new() };
    let mut text = format!("Job {id}, {name:?}{shared}\n{}", describe_cost(cost));
    text += &format!("  compute      {}\n", time(report.compute_seconds));
    text += &format!("  checkpoints  {}\n", count(report.checkpoints));
    text += &format!("  wait         {}\n", time(report.wait_seconds));
    if let Some(iterations) = report.iterations {
        text += &format!("  iterations   {}\n", count(iterations));
    }
    if let Some(converged) = report.converged {
        text += &format!("  converged    {}\n", if converged { "yes" } else { "no" });
    }
    if !report.skipped_sources.is_empty() {
        text += &format!("  skipped      {}\n", serde_json::Value::from(report.skipped_sources.clone()));
    }
    if !report.sources.is_empty() {
        text += &format!("  sources      {}\n", serde_json::Value::from(report.sources.clone()));
    }
    text + "\n" + &describe_timeline(&report.timeline)
}

fn describe_cost(cost: &Cost) -> String {
    let [graph, state, buffers] = [cost.graph_bytes, cost.state_bytes, cost.buffer_bytes].map(size);
    [
        ("time", time(cost.seconds)),
        ("supersteps", count(cost.supersteps)),
        ("copies", format!("{} mirrors, {} phantoms", count(cost.mirrors), count(cost.phantoms))),
        ("sent", size(cost.bytes_sent)),
        ("peak memory", format!("graph {graph}, state {state}, buffers {buffers}")),
    ]
    .map(|(name, value)| format!("  {name:13}{value}\n"))
    .concat()
}

/// A table of the slowest supersteps, in their own order, each with a bar of where its time went.
fn describe_timeline(timeline: &[Superstep]) -> String {
    let total = |step: &Superstep| step.compute + step.transfer + step.barrier;
    // Each entry, with the number of its first superstep. One entry may stand for several.
    let mut steps = Vec::new();
    let mut first = 0;
    for step in timeline {
        steps.push((first, step));
        first += step.supersteps;
    }
    steps.sort_by(|(_, a), (_, b)| total(b).total_cmp(&total(a)));
    let longest = steps.first().map_or(0.0, |(_, step)| total(step));
    steps.truncate(MOST_SUPERSTEPS_LISTED);
    steps.sort_by_key(|(number, _)| *number);

    let row = |&(number, step): &(u64, &Superstep)| {
        let phases = [(step.compute, "█"), (step.transfer, "▒"), (step.barrier, "░")];
        let bar =
            phases.map(|(seconds, mark)| mark.repeat((seconds / longest * 30.0).round() as usize)).concat();
        let [compute, transfer, barrier] = phases.map(|(seconds, _)| time(seconds));
        let name = match step.supersteps {
            ..=1 => number.to_string(),
            several => format!("{number}-{}", number + several - 1),
        };
        let spilled = format!("{} of {}", size(step.spilled_bytes), size(step.received_bytes));
        [name, compute, transfer, barrier, spilled, step.last_node.clone(), bar]
    };
    let text = table(
        ["SUPERSTEP", "█ COMPUTE", "▒ TRANSFER", "░ BARRIER", "SPILLED", "LAST NODE", ""],
        steps.iter().map(row),
    );
    match timeline.len() - steps.len() {
        0 => text,
        left_out => format!("{text}{left_out} quicker rows are left out; --json has them."),
    }
}
