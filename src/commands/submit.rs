//! `submit`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::value_parser;
use futures::StreamExt;
use futures::channel::mpsc;
use phantom_api::{Batch, JobState, JobStatus, Submission};
use phantom_client::{Client, fresh_key};
use serde_json::Value;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;

use super::result::{clear, download, label};
use crate::console::Console;
use crate::files::read;

const DOWNLOADS_AT_ONCE: usize = 8;
const MOST_FAILURES_LISTED: usize = 50;

#[derive(clap::Args)]
pub struct Args {
    /// The snapshot's name
    graph: String,
    /// A JSON Lines file, one job a line
    #[arg(value_name = "JOBS.jsonl")]
    file: PathBuf,
    /// Return when every job has ended, and succeed only if all are done
    #[arg(long)]
    wait: bool,
    /// Wait, and download each result to DIR/<name>/; DIR may be s3://BUCKET/PREFIX
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Supersteps between checkpoints [default: adapts to their cost]
    #[arg(long, value_name = "STEPS", value_parser = value_parser!(u64).range(1..))]
    checkpoint_every: Option<u64>,
    /// Run the jobs one by one, with nothing reused
    #[arg(long)]
    no_sharing: bool,
    /// Any text; submitting again with the same key joins the first batch instead of running another
    #[arg(long)]
    key: Option<String>,
}

impl Args {
    pub async fn run(self, client: &Client, console: &Console) -> Result<()> {
        let file = BatchFile::read(&self.file)?;
        if let Some(out) = self.out.as_ref().filter(|out| !phantom_io::tables::is_s3(&out.to_string_lossy()))
        {
            phantom_runtime::private::create_folder(out)
                .with_context(|| format!("cannot create {}", out.display()))?;
        }
        if let Some(out) = &self.out {
            clear_earlier_results(out, &file).await?;
        }
        let (key, jobs) = (self.key.unwrap_or_else(fresh_key), file.jobs());
        let Self { graph, checkpoint_every, no_sharing, .. } = self;
        let mut batch = client.submit(&Submission { key, graph, jobs, checkpoint_every, no_sharing }).await?;
        let waits = self.wait || self.out.is_some();
        if waits {
            console.note(format!("Queued batch {}; it goes on if this command is stopped.", batch.id));
            batch = follow(client, batch, self.out.as_deref(), console).await?;
        }
        let good = batch.jobs.iter().filter(|job| !went_wrong(job)).count();
        let (id, total) = (batch.id, batch.jobs.len());
        let text = match waits {
            true => format!("{good} of {total} jobs are done. See `phantom report --batch {id}`."),
            false => format!("Queued {good} of {total} jobs as batch {id}. See `phantom jobs --batch {id}`."),
        };
        console.answer(&batch, text);
        file.blame(&batch)
    }
}

/// Removes what earlier runs left under the names of the batch's jobs. This comes before the batch is submitted, so
/// that nothing stale remains wherever the command stops.
async fn clear_earlier_results(out: &Path, file: &BatchFile) -> Result<()> {
    let names = file.lines.iter().filter_map(|(job, _)| job["name"].as_str());
    let clearings = names.map(async |name| {
        let folder = out.join(name);
        clear(&folder, None).await?;
        // A job without a result has no folder. This fails, as it should, if the folder holds the user's own files.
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
    let (bar, mut sent) = (&bar, BTreeSet::new());
    let waiting = client.wait(batch, move |batch| {
        bar.set_position(batch.ended() as u64);
        // A job that cannot start says why.
        let held = batch.jobs.iter().filter(|job| !job.state.has_ended()).find_map(|job| job.error.clone());
        bar.set_message(held.unwrap_or_else(|| format!("{} of {} jobs", batch.ended(), batch.jobs.len())));
        for job in batch.jobs.iter().filter(|job| job.state == JobState::Done && sent.insert(job.id)) {
            let _ = send_done.unbounded_send(job.clone());
        }
    });
    let fetch = async |job: JobStatus| {
        let (client, folder, runtime) = (client.clone(), out?.join(&job.name), Handle::current());
        let label = label(&job, &[], None);
        // Decoding takes more time than fetching, so each download gets a thread.
        let thread =
            spawn_blocking(move || runtime.block_on(download(&client, job.id, &[], &folder, &label)));
        let outcome = thread.await.expect("a download does not panic");
        outcome
            .with_context(|| format!("cannot download {:?}; try `phantom result {}`", job.name, job.id))
            .err()
    };
    let failures = done.map(fetch).buffer_unordered(DOWNLOADS_AT_ONCE).collect::<Vec<_>>();
    let (batch, failures) = tokio::join!(waiting, failures);
    failures.into_iter().flatten().next().map_or(Ok(batch?), Err)
}

fn went_wrong(job: &JobStatus) -> bool {
    matches!(job.state, JobState::Failed | JobState::Cancelled)
}

/// A batch file. The cluster judges each job; this remembers where they were, for messages.
pub struct BatchFile {
    name: String,
    /// Each job, and its line number.
    lines: Vec<(Value, usize)>,
}

impl BatchFile {
    pub fn read(path: &Path) -> Result<Self> {
        let (name, text) = (path.display().to_string(), read(path)?);
        let texts: Vec<_> = text.trim_start_matches('\u{feff}').lines().collect();
        let mut lines = Vec::new();
        for line in phantom_format::jobs::parse_batch(&name, &text)? {
            lines.push((serde_json::from_str(texts[line.number - 1])?, line.number));
        }
        ensure!(!lines.is_empty(), "{name} holds no job; write one JSON object a line");
        Ok(Self { name, lines })
    }

    pub fn jobs(&self) -> Vec<Value> {
        self.lines.iter().map(|(job, _)| job.clone()).collect()
    }

    /// Fails, naming the file, line and job, if any job failed or was cancelled.
    pub fn blame(&self, batch: &Batch) -> Result<()> {
        let describe = |job: &JobStatus| {
            let line =
                self.lines.iter().find(|(line, _)| line["name"] == job.name).map_or(0, |(_, number)| *number);
            let reason = job.error.clone().unwrap_or_else(|| job.state.to_string());
            format!("\n  {}, line {line}: job {:?}: {reason}", self.name, job.name)
        };
        let wrong: Vec<_> = batch.jobs.iter().filter(|job| went_wrong(job)).collect();
        if wrong.is_empty() {
            return Ok(());
        }
        let list: String = wrong.iter().take(MOST_FAILURES_LISTED).map(|job| describe(job)).collect();
        let (count, id) = (wrong.len(), batch.id);
        bail!(
            "{count} of {} jobs gave no result; `phantom jobs --batch {id}` lists all{list}",
            batch.jobs.len()
        )
    }
}
