//! `submit`: queues a batch, and with `--wait` or `--out` follows it to its end.
//!
//! Each result is downloaded as soon as its job is done, while the rest of the batch runs.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::value_parser;
use futures::channel::mpsc;
use futures::future::OptionFuture;
use futures::{StreamExt, stream};
use phantom_api::{Batch, ErrorKind, JobState, JobStatus, Submission};
use phantom_client::{Client, fresh_key};

use super::batch_file::{BatchFile, is_unsuccessful};
use super::download::{Replace, destination, download, on_own_thread};
use super::job_folders::{FOLDERS_AT_ONCE, JobFolders};
use crate::console::Console;

const LOAD_POLL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    /// The snapshot's name; it may still be loading
    graph: String,
    /// A JSON Lines file, one job a line
    #[arg(value_name = "JOBS.jsonl")]
    file: PathBuf,
    /// Whose snapshot it is: a user, or .operator [default: your own, or else the operator's]
    #[arg(long, value_name = "USER")]
    loaded_by: Option<String>,
    /// Return when every job has ended, and succeed only if all are done
    #[arg(long)]
    wait: bool,
    /// Wait, and download each result to DIR/<name>/; DIR may be an s3://, gs:// or abfss:// prefix
    #[arg(long, value_name = "DIR", value_parser = destination)]
    out: Option<PathBuf>,
    #[command(flatten)]
    replace: Replace,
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
    /// Run only on a load that is running, or that succeeds within this time before or after now, such as 1m
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    await_load: Option<Duration>,
}

impl Args {
    pub async fn run(self, client: &Client, console: &Console) -> Result<()> {
        let start = Instant::now();
        let file = BatchFile::read(&self.file)?;
        let may_be_repeat = self.key.is_some();
        let key = self.key.unwrap_or_else(fresh_key);
        let jobs = file.jobs();
        let Self { graph, loaded_by, checkpoint_every, no_sharing, groups, .. } = self;
        let submission = Submission {
            key,
            graph,
            loaded_by,
            loaded_within: self.await_load.map(millis),
            jobs,
            checkpoint_every,
            no_sharing,
            groups,
            repeat_only: false,
            user: None,
        };
        let folders = self.out.as_deref().map(|parent| JobFolders { parent, replace: self.replace });
        if let Some(folders) = folders
            && let Err(refusal) = folders.prepare(file.names()).await
        {
            if !may_be_repeat {
                return Err(refusal);
            }
            // No new batch could be saved there, but the tables may be those of this command's first try.
            match client.submit(&Submission { repeat_only: true, ..submission.clone() }).await {
                Err(error) if error.kind == ErrorKind::NotFound => return Err(refusal),
                first => _ = first?,
            }
        }
        let has_tables = OptionFuture::from(folders.map(|it| it.may_hold_tables(file.names()))).await;
        // This process may be killed as soon as the batch is accepted, so earlier tables go aside before that. A batch that is
        // refused must move nothing, so the leader is first asked whether it would be.
        let submit = async |submission: &Submission| -> Result<Batch> {
            let accepted = async { Ok(client.submit(submission).await?) };
            let Some(folders) = folders.filter(|_| has_tables == Some(true)) else { return accepted.await };
            match client.submit(&Submission { repeat_only: true, ..submission.clone() }).await {
                Err(error) if error.message == phantom_api::NO_REPEAT => {
                    folders.empty_pending(accepted, file.names(), console).await
                }
                outcome => Ok(outcome?),
            }
        };
        let mut batch = match (submit(&submission).await, self.await_load) {
            (Err(error), Some(patience)) if may_await_load(&error) && !patience.is_zero() => {
                let accepted = await_load(submit, submission, start, patience);
                match folders.filter(|_| !may_be_repeat) {
                    Some(folders) => folders.empty_pending(accepted, file.names(), console).await?,
                    None => accepted.await?,
                }
            }
            (outcome, _) => outcome?,
        };
        let waits = self.wait || self.out.is_some();
        if waits {
            if let Some(folders) = folders {
                folders.empty(&batch.jobs, may_be_repeat, console).await?;
            }
            console.note(format!("Queued batch {}; it goes on if this command is stopped.", batch.id));
            batch = follow(client, batch, folders, console).await?;
            warn_of_unconverged_jobs(&batch, console);
        }
        let unfailed = batch.jobs.iter().filter(|job| !is_unsuccessful(job)).count();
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
            batch.jobs.retain(|job| !is_unsuccessful(job) || job.ended_at == Some(job.submitted_at));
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

/// Whether a batch that is refused so may be accepted once a load has begun.
fn may_await_load(error: &anyhow::Error) -> bool {
    let Some(error) = error.downcast_ref::<phantom_api::Error>() else { return false };
    let says = |words| error.message.contains(words);
    match error.kind {
        ErrorKind::NotFound => !says(phantom_api::BATCH_REMOVED),
        ErrorKind::Conflict => says(phantom_api::NOT_YOURS) || says(phantom_api::NOT_LOADED_LATELY),
        _ => false,
    }
}

/// Submits a batch until a load has begun, or has succeeded since `patience` before the `start`. The last try is sent
/// `patience` after that start or later, however long the cluster took over the others.
async fn await_load(
    submit: impl AsyncFn(&Submission) -> Result<Batch>,
    mut submission: Submission,
    start: Instant,
    patience: Duration,
) -> Result<Batch> {
    loop {
        let waited = start.elapsed();
        submission.loaded_within = Some(millis(patience.saturating_add(waited)));
        match submit(&submission).await {
            Err(error) if may_await_load(&error) && waited < patience => {
                let left = patience.saturating_sub(start.elapsed());
                tokio::time::sleep(LOAD_POLL.max(waited / 10).min(left)).await;
            }
            outcome => return outcome,
        }
    }
}

fn millis(time: Duration) -> u64 {
    time.as_millis().try_into().unwrap_or(u64::MAX)
}

/// Waits for a batch behind a progress bar, downloading each result to `out` as soon as it is done.
pub async fn follow(
    client: &Client,
    batch: Batch,
    out: Option<JobFolders<'_>>,
    console: &Console,
) -> Result<Batch> {
    let bar = console.progress("Running", batch.jobs.len() as u64);
    let (send_done, done) = mpsc::unbounded();
    let bar = &bar;
    let mut first_endings = BTreeMap::new();
    let sent = &mut first_endings;
    let mut told = None;
    let waiting = client.wait(batch, move |batch| {
        bar.set_position(batch.ended() as u64);
        // A job that cannot start says why.
        let obstacle =
            batch.jobs.iter().filter(|job| !job.state.has_ended()).find_map(|job| job.error.clone());
        // A script's log has no bar, and a wait for machines may last hours.
        if bar.is_hidden() && obstacle != told {
            obstacle.iter().for_each(|obstacle| console.note(format!("waiting: {obstacle}")));
            told = obstacle.clone();
        }
        bar.set_message(
            obstacle.unwrap_or_else(|| format!("{} of {} jobs", batch.ended(), batch.jobs.len())),
        );
        for job in &batch.jobs {
            if job.state.has_ended() && !sent.contains_key(&job.id) {
                sent.insert(job.id, job.state);
                // The receiver outlives this closure.
                let _ = send_done.unbounded_send(job.clone());
            }
        }
    });
    let fetch = async |job: JobStatus| match out {
        Some(out) if job.state == JobState::Done => {
            download_job(client, &job, out).await?;
            out.forget_earlier(&job).await
        }
        Some(out) => out.withdraw(&job).await,
        None => Ok(()),
    };
    let first_try = async |job: JobStatus| {
        let outcome = fetch(job.clone()).await;
        if is_lost(&outcome) {
            console.note(format!(
                "waiting: {:?} cannot be downloaded for now: its copies are lost or down",
                job.name
            ));
        }
        (job.id, outcome)
    };
    let downloads = done.map(first_try).buffer_unordered(FOLDERS_AT_ONCE).collect::<BTreeMap<_, _>>();
    // One download that fails stops neither the others nor the wait.
    let (batch, mut downloads) = tokio::join!(waiting, downloads);
    let mut batch = batch?;
    // A job that had no result may have been rerun since, and a copy that was out of reach may be back.
    let has_changed = |job: &&JobStatus| {
        first_endings[&job.id] != job.state || (is_lost(&downloads[&job.id]) && job.error.is_none())
    };
    let late = stream::iter(batch.jobs.iter().filter(has_changed))
        .map(async |job| (job.id, fetch(job.clone()).await));
    let late = late.buffer_unordered(FOLDERS_AT_ONCE).collect::<Vec<_>>().await;
    downloads.extend(late);
    let cleared = OptionFuture::from(out.map(|out| out.stop_awaiting(&batch.jobs))).await;
    downloads.into_values().chain(cleared).collect::<Result<()>>()?;
    // A result that is in its folder has been delivered, whatever has become of the cluster's copies.
    for job in batch.jobs.iter_mut().filter(|job| out.is_some() && job.state == JobState::Done) {
        job.rerun_failed = false;
        if job.error.take().is_some() {
            console.note(format!(
                "warning: {:?} is downloaded, but the cluster's copies were lost or down",
                job.name
            ));
        }
    }
    Ok(batch)
}

/// Whether a download has failed because no copy of some part was in reach.
fn is_lost(download: &Result<()>) -> bool {
    let error = download.as_ref().err().and_then(|error| error.downcast_ref::<phantom_api::Error>());
    error.is_some_and(|error| error.kind == ErrorKind::Lost)
}

/// Downloads a result to its folder in `out`.
async fn download_job(client: &Client, job: &JobStatus, out: JobFolders<'_>) -> Result<()> {
    let client = client.clone();
    let id = job.id;
    let own_job = job.clone();
    let folder = out.parent.join(&job.name);
    let replace = out.replace;
    let outcome = on_own_thread(async move || download(&client, &own_job, &[], &folder, replace).await).await;
    outcome.map(drop).with_context(|| format!("cannot download {:?}; try `phantom result {id}`", job.name))
}
