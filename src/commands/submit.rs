//! `submit`: queues a batch, and with `--wait` or `--out` follows it to its end.
//!
//! Each result is downloaded as soon as its job is done, while the rest of the batch runs.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::value_parser;
use futures::StreamExt;
use futures::channel::mpsc;
use phantom_api::{Batch, ErrorKind, JobId, JobState, JobStatus, Submission};
use phantom_client::{Client, fresh_key};
use phantom_io::tables::output::{self, Origin};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;

use super::batch_file::{BatchFile, has_no_result};
use super::download::{destination, download, in_folder, is_of_another, label};
use crate::console::Console;

const DOWNLOADS_AT_ONCE: usize = 8;

const LOAD_POLL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    /// The snapshot's name; it may still be loading
    graph: String,
    /// A JSON Lines file, one job a line
    #[arg(value_name = "JOBS.jsonl")]
    file: PathBuf,
    /// The user who loaded the snapshot, if that was neither you nor the operator
    #[arg(long, value_name = "USER")]
    loaded_by: Option<String>,
    /// Return when every job has ended, and succeed only if all are done
    #[arg(long)]
    wait: bool,
    /// Wait, and download each result to DIR/<name>/; DIR may be s3://BUCKET/PREFIX
    #[arg(long, value_name = "DIR", value_parser = destination)]
    out: Option<PathBuf>,
    /// Supersteps between checkpoints [default: adapts to their cost]
    #[arg(long, value_name = "STEPS", value_parser = value_parser!(u64).range(1..))]
    checkpoint_every: Option<u64>,
    /// Run the jobs one by one, with nothing reused
    #[arg(long)]
    no_sharing: bool,
    /// How many groups of nodes each hold the graph and run their own passes [default: whatever ends soonest]
    #[arg(long, value_name = "N")]
    groups: Option<std::num::NonZeroU32>,
    /// Any text; submitting again with the same key joins the first batch instead of running another
    #[arg(long)]
    key: Option<String>,
    /// If there is no such snapshot yet, wait this long for its load to begin, such as 1m
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    await_load: Option<Duration>,
}

impl Args {
    pub async fn run(self, client: &Client, console: &Console) -> Result<()> {
        let file = BatchFile::read(&self.file)?;
        let is_chosen_key = self.key.is_some();
        let key = self.key.unwrap_or_else(fresh_key);
        let jobs = file.jobs();
        let Self { graph, loaded_by, checkpoint_every, no_sharing, groups, .. } = self;
        let submission =
            Submission { key, graph, loaded_by, jobs, checkpoint_every, no_sharing, groups, user: None };
        if let Some(out) = &self.out {
            in_folder(out, output::create_parent).await?;
            // This comes before the batch is queued, so that nothing stale remains wherever the command stops.
            match is_chosen_key {
                true => withdraw_other_runs(client, &submission, out, &file).await?,
                false => withdraw_all(out, file.names().map(|name| (name, |_: &Origin| true))).await?,
            }
        }
        let mut batch = submit(client, &submission, self.await_load.unwrap_or_default()).await?;
        let waits = self.wait || self.out.is_some();
        if waits {
            console.note(format!("Queued batch {}; it goes on if this command is stopped.", batch.id));
            if let Some(out) = self.out.as_ref().filter(|_| is_chosen_key) {
                let tests = batch.jobs.iter().map(|job| (job.name.as_str(), is_of_another(job)));
                withdraw_all(out, tests).await?;
            }
            batch = follow(client, batch, self.out.as_deref(), console).await?;
            warn_of_unconverged_jobs(&batch, console);
        }
        let unfailed = batch.jobs.iter().filter(|job| !has_no_result(job)).count();
        let id = batch.id;
        let total = batch.jobs.len();
        let text = if waits {
            format!("{unfailed} of {total} jobs are done. See `phantom report --batch {id}`.")
        } else {
            format!("Queued {unfailed} of {total} jobs as batch {id}. See `phantom jobs --batch {id}`.")
        };
        console.answer(&batch, text);
        if !waits {
            // Only jobs that were refused count. Whether any other has failed yet depends on how long the reply took.
            batch.jobs.retain(|job| !has_no_result(job) || job.ended_at == Some(job.submitted_at));
        }
        file.report_failures(&batch)
    }
}

fn warn_of_unconverged_jobs(batch: &Batch, console: &Console) {
    for JobStatus { id, name, .. } in batch.jobs.iter().filter(|job| job.converged == Some(false)) {
        console.note(format!(
            "warning: job {id}, {name:?}, did not converge: it ran out of iterations before it reached its tolerance; \
             raise `iterations`"
        ));
    }
}

/// Submits a batch, and tries again for so much `patience` while the cluster has not heard of its snapshot.
async fn submit(client: &Client, submission: &Submission, patience: Duration) -> Result<Batch> {
    let start = Instant::now();
    loop {
        match client.submit(submission).await {
            Err(error) if error.kind == ErrorKind::NotFound && start.elapsed() < patience => {
                tokio::time::sleep(LOAD_POLL.max(start.elapsed() / 10)).await;
            }
            outcome => return Ok(outcome?),
        }
    }
}

/// A submission with a key may be a repeat, and the tables in `out` the only copies of its batch's results. So this removes
/// only those that are sure to be another batch's. The rest are judged once the batch has been accepted.
async fn withdraw_other_runs(
    client: &Client,
    submission: &Submission,
    out: &Path,
    file: &BatchFile,
) -> Result<()> {
    let (note_doubt, doubts) = std::sync::mpsc::channel();
    let is_on_another_snapshot = |name| {
        let graph = Some(submission.graph.clone());
        let note_doubt = note_doubt.clone();
        (name, move |origin: &Origin| origin.graph != graph || note_doubt.send(origin.job).is_err())
    };
    withdraw_all(out, file.names().map(is_on_another_snapshot)).await?;
    let doubtful = BTreeSet::from_iter(doubts.try_iter().flatten());
    if doubtful.is_empty()
        || !client.submit(submission).await.is_err_and(|error| error.kind == ErrorKind::NotFound)
    {
        return Ok(());
    }
    // The cluster knows neither the snapshot nor the key, so any job that it does know is another batch's.
    let mut known = BTreeSet::new();
    for (id, submitted_at) in doubtful {
        if client.job(JobId(id)).await.is_ok_and(|job| job.submitted_at == submitted_at) {
            known.insert((id, submitted_at));
        }
    }
    let known = Arc::new(known);
    let is_known = move |origin: &Origin| origin.job.is_some_and(|job| known.contains(&job));
    withdraw_all(out, file.names().map(|name| (name, is_known.clone()))).await
}

/// Removes the table under each job's name, if that job's test says that it is stale.
async fn withdraw_all(
    out: &Path,
    tests: impl IntoIterator<Item = (&str, impl Fn(&Origin) -> bool + Send + 'static)>,
) -> Result<()> {
    let clearings = tests.into_iter().map(async |(name, is_stale)| {
        let folder = out.join(name);
        in_folder(&folder, move |folder| output::withdraw(folder, is_stale)).await?;
        // A job without a result has no folder. This fails, as it should, if the folder holds anything.
        let _ = std::fs::remove_dir(folder);
        Ok(())
    });
    // One folder that cannot be cleared does not leave the others stale.
    let outcomes: Vec<_> = futures::stream::iter(clearings).buffered(DOWNLOADS_AT_ONCE).collect().await;
    outcomes.into_iter().collect()
}

/// Waits for a batch behind a progress bar, downloading each result to `out` as soon as it is done.
pub async fn follow(client: &Client, batch: Batch, out: Option<&Path>, console: &Console) -> Result<Batch> {
    let bar = console.progress("Running", batch.jobs.len() as u64);
    let (send_done, done) = mpsc::unbounded();
    let bar = &bar;
    let mut sent = BTreeSet::new();
    let waiting = client.wait(batch, move |batch| {
        bar.set_position(batch.ended() as u64);
        // A job that cannot start says why.
        let obstacle =
            batch.jobs.iter().filter(|job| !job.state.has_ended()).find_map(|job| job.error.clone());
        bar.set_message(
            obstacle.unwrap_or_else(|| format!("{} of {} jobs", batch.ended(), batch.jobs.len())),
        );
        for job in &batch.jobs {
            if job.state.has_ended() && sent.insert(job.id) {
                // The receiver outlives this closure.
                let _ = send_done.unbounded_send(job.clone());
            }
        }
    });
    let fetch = async |job: JobStatus| match out {
        Some(out) if job.state == JobState::Done => download_job(client, &job, out).await,
        Some(out) => withdraw_all(out, [(job.name.as_str(), is_of_another(&job))]).await,
        None => Ok(()),
    };
    let downloads = done.map(fetch).buffer_unordered(DOWNLOADS_AT_ONCE).collect::<Vec<_>>();
    // One download that fails stops neither the others nor the wait.
    let (batch, downloads) = tokio::join!(waiting, downloads);
    let batch = batch?;
    downloads.into_iter().collect::<Result<()>>()?;
    Ok(batch)
}

/// Downloads a result to its folder in `out`. Decoding takes more time than fetching, so it gets a thread.
async fn download_job(client: &Client, job: &JobStatus, out: &Path) -> Result<()> {
    let client = client.clone();
    let id = job.id;
    let folder = out.join(&job.name);
    let label = label(job, &Default::default());
    let runtime = Handle::current();
    let thread = spawn_blocking(move || runtime.block_on(download(&client, id, &[], &folder, &label)));
    let outcome = thread.await.expect("a download does not panic");
    outcome.map(drop).with_context(|| format!("cannot download {:?}; try `phantom result {id}`", job.name))
}
