//! `jobs`, `cancel`, `rerun` and `rm`: list jobs, and act on those that are named or on a whole batch.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use phantom_api::{BatchId, ErrorKind, JobId, JobState, JobStatus, Mention};
use phantom_client::Client;
use serde_json::json;

use crate::console::{Console, table};
use crate::units::{count, time};

/// Each call waits for the catalogue, and calls that wait together share one write. This is half of a user's
/// default quota of requests.
const CALLS_AT_ONCE: usize = 32;

#[derive(clap::Args)]
pub struct List {
    /// Only these jobs
    #[arg(value_name = "ID", conflicts_with = "batch")]
    ids: Vec<JobId>,
    /// Only this batch's jobs
    #[arg(long, value_name = "ID")]
    batch: Option<BatchId>,
    /// Only this user's jobs
    #[arg(long)]
    user: Option<String>,
}

impl List {
    pub async fn run(self, client: &Client, console: &Console) -> Result<()> {
        let mut jobs = match self.batch {
            Some(batch) => client.jobs_of(batch).await?,
            None if self.ids.is_empty() => client.jobs().await?,
            None => for_each_job(&self.ids, |id| client.job(id)).await?,
        };
        jobs.retain(|job| self.user.is_none() || job.user == self.user);
        console.answer(&jobs, describe(&jobs));
        Ok(())
    }
}

pub fn describe(jobs: &[JobStatus]) -> String {
    let row = |job: &JobStatus| {
        let seconds =
            job.started_at.zip(job.ended_at).map(|(start, end)| end.saturating_sub(start) as f64 / 1e3);
        let resumed = job.resumed_from.last().map(|superstep| format!("resumed from superstep {superstep}"));
        let progress = job.progress.map(|share| format!("{:.1}% done", 100.0 * share));
        [
            job.id.to_string(),
            job.name.clone(),
            job.user.clone().unwrap_or_default(),
            job.algorithm.clone(),
            job.state.to_string(),
            job.superstep.to_string(),
            job.rows.map(count).unwrap_or_default(),
            seconds.map(time).unwrap_or_default(),
            job.error.clone().or(job.waiting.clone()).or(progress).or(resumed).unwrap_or_default(),
        ]
    };
    table(["ID", "NAME", "USER", "ALGORITHM", "STATE", "SUPERSTEP", "ROWS", "TIME", ""], jobs.iter().map(row))
}

#[derive(clap::Args)]
#[group(required = true)]
pub struct Selection {
    /// The jobs' ids, as `jobs` shows them
    #[arg(value_name = "ID", value_parser = parse_id)]
    ids: Vec<JobId>,
    /// Every job of this batch
    #[arg(long, value_name = "ID")]
    batch: Option<BatchId>,
}

fn parse_id(text: &str) -> Result<JobId, &'static str> {
    text.parse()
        .or(Err("expected a job's number, as `phantom jobs` shows it; `rm --graph NAME` removes a snapshot"))
}

#[derive(clap::Args)]
pub struct Cancel {
    #[command(flatten)]
    jobs: Selection,
    /// The load of this snapshot, as `loads` shows it
    #[arg(long, value_name = "NAME", group = "Selection")]
    load: Option<String>,
    /// Whose it is, if its name alone means another: a user, or .operator
    #[arg(long, value_name = "USER", requires = "load")]
    loaded_by: Option<String>,
}

impl Cancel {
    pub async fn run(self, client: &Client, console: &Console) -> Result<()> {
        let (mut ids, _) = self.jobs.resolve(client, |job| !job.state.has_ended()).await?;
        // The last in the queue go first, or each cancellation would start a job that is about to be cancelled.
        ids.reverse();
        let mut jobs = for_each_job(&ids, |id| client.cancel(id)).await?;
        jobs.reverse();
        let mut text = describe(&jobs);
        if let Some(name) = &self.load {
            client.cancel_load(Mention { name, loaded_by: self.loaded_by.as_deref() }).await?;
            text = format!("Cancelled the load of {name}.");
        }
        console.answer(&jobs, text);
        Ok(())
    }
}

impl Selection {
    pub async fn rerun(self, client: &Client, console: &Console) -> Result<()> {
        let lacks_result =
            |job: &JobStatus| job.state.has_ended() && (job.rows.is_none() || job.error.is_some());
        let batch = self.batch;
        let named = BTreeSet::from_iter(self.ids.clone());
        // Only the leader knows which results have lost their snapshot's columns. It leaves the others as they are.
        let (ids, removed) = self.resolve(client, |job| job.state.has_ended()).await?;
        // A job that uses a failed one would fail again at once, so it is queued after that one.
        let mut pending = for_each_job(&ids, |id| client.job(id)).await?;
        let endings: BTreeMap<_, _> = pending.iter().map(|job| (job.id, job.ended_at)).collect();
        let whole = pending.iter().filter(|job| !lacks_result(job) && !named.contains(&job.id));
        let whole = BTreeSet::from_iter(whole.map(|job| (job.id, job.ended_at)));
        let mut jobs = Vec::new();
        while !pending.is_empty() {
            let ids: BTreeSet<_> = pending.iter().map(|job| job.id).collect();
            let ready = pending.extract_if(.., |job| !job.uses.iter().any(|used| ids.contains(used)));
            let ready: Vec<_> = ready.map(|job| job.id).collect();
            jobs.extend(for_each_job(&ready, |id| client.rerun(id, endings[&id])).await?);
        }
        jobs.retain(|job| !whole.contains(&(job.id, job.ended_at)));
        if let Some(batch) = batch.filter(|_| removed > 0) {
            bail!(ErrorKind::NotFound.because(format!(
                "{removed} jobs of batch {batch} have been removed, and must be submitted again; {} others were rerun",
                jobs.len()
            )));
        }
        console.answer(&jobs, describe(&jobs));
        // Only jobs that were refused count. Whether any other has failed yet depends on how long the reply took.
        let refused = jobs.iter().filter(|job| job.state == JobState::Failed && job.started_at.is_none());
        match refused.count() {
            0 => Ok(()),
            count => bail!("{count} of {} jobs were refused, and will give no result", jobs.len()),
        }
    }

    /// The jobs that were named and those of the batch to which the command `applies`, and how many that has had removed.
    async fn resolve(
        mut self,
        client: &Client,
        applies: impl Fn(&JobStatus) -> bool,
    ) -> Result<(Vec<JobId>, u64)> {
        let mut removed = 0;
        if let Some(batch) = self.batch {
            let batch = client.batch(batch).await?;
            self.ids.extend(batch.jobs.iter().filter(|job| applies(job)).map(|job| job.id));
            removed = batch.removed;
        }
        // A job that is named twice is acted on once.
        let mut seen = BTreeSet::new();
        self.ids.retain(|&id| seen.insert(id));
        Ok((self.ids, removed))
    }
}

/// Makes one call for each job, several at once, and returns their answers in order. It stops at a failure.
async fn for_each_job<T, F>(ids: &[JobId], call: impl Fn(JobId) -> F) -> Result<Vec<T>>
where
    F: Future<Output = phantom_api::Result<T>>,
{
    Ok(stream::iter(ids).map(|&id| call(id)).buffered(CALLS_AT_ONCE).try_collect().await?)
}

#[derive(clap::Args)]
pub struct Remove {
    #[command(flatten)]
    jobs: Selection,
    /// A snapshot; results computed on it stay readable
    #[arg(long, value_name = "NAME", group = "Selection")]
    graph: Option<String>,
    /// Whose it is, if its name alone means another: a user, or .operator
    #[arg(long, value_name = "USER", requires = "graph")]
    loaded_by: Option<String>,
}

impl Remove {
    pub async fn run(self, client: &Client, console: &Console) -> Result<()> {
        let (ids, _) = self.jobs.resolve(client, |_| true).await?;
        for_each_job(&ids, |id| client.remove_job(id)).await?;
        let mut text: String = ids.iter().map(|id| format!("Removed job {id}.\n")).collect();
        if let Some(graph) = &self.graph {
            client.remove_graph(Mention { name: graph, loaded_by: self.loaded_by.as_deref() }).await?;
            text += &format!("Removed the snapshot {graph}.\n");
        }
        console.answer(&json!({ "jobs": ids, "graph": self.graph }), text);
        Ok(())
    }
}
