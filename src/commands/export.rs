//! `export`: has the nodes write results to a shared folder or an object store.
//!
//! Jobs that have not ended are waited for. Unless one table is to hold them all, those that end are exported while the
//! rest still run.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use phantom_api::{
    BatchId, ErrorKind, ExportRequest, JobId, JobState, JobStatus, MAX_BATCH_JOBS, ON_SEVERAL_SNAPSHOTS,
};
use phantom_client::{Client, fresh_key};
use serde_json::json;

use super::download::Replace;
use crate::console::Console;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("jobs").required(true))]
pub struct Args {
    /// The jobs' ids, as `jobs` shows them
    #[arg(value_name = "ID", group = "jobs")]
    ids: Vec<JobId>,
    /// Every job of this batch
    #[arg(long, value_name = "ID", group = "jobs")]
    batch: Option<BatchId>,
    /// A folder that all nodes and coordinators share, or an s3://, gs:// or abfss:// prefix; each result goes to DIR/<name>/
    #[arg(long, value_name = "DIR")]
    to: String,
    /// Vertex properties to add, separated by commas
    #[arg(long, value_name = "COLUMNS")]
    with: Vec<String>,
    /// Write one table into DIR, with a row for every vertex and the columns of all the jobs
    #[arg(long)]
    join: bool,
    #[command(flatten)]
    replace: Replace,
}

impl Args {
    pub async fn run(mut self, client: &Client, console: &Console) -> Result<()> {
        phantom_publish::output::check_destination(&self.to)?;
        self.to = phantom_store::of(&self.to).absolute(&self.to)?;
        let (wanted, removed) = self.wanted(client).await?;
        let without_removed = |consequence: &str| match self.batch.filter(|_| removed > 0) {
            Some(batch) => Err(ErrorKind::NotFound.because(format!(
                "{removed} jobs of batch {batch} have been removed, so {consequence}; \
                 to export only the others, give their ids"
            ))),
            None => Ok(()),
        };
        if self.join {
            without_removed("the table would lack their columns")?;
        }
        let mut by_batch = BTreeMap::<BatchId, Vec<JobStatus>>::new();
        for job in &wanted {
            by_batch.entry(job.batch).or_default().push(job.clone());
        }

        let bar = console.progress("Exporting", 1000);
        let send = async |jobs: &[JobStatus], before: usize, check_only: bool| {
            let share = jobs.len() as f64;
            let Self { to, with, join, .. } = &self;
            let request = ExportRequest {
                key: fresh_key(),
                jobs: jobs.iter().map(|job| job.id).collect(),
                to: to.clone(),
                with: phantom_api::column_list::split(with),
                join: *join,
                replace: self.replace.replace,
                check_only,
                submitted_at: jobs.first().map(|job| job.submitted_at),
                ..Default::default()
            };
            let watch = |progress: f64, waiting: Option<String>| {
                bar.set_position((1000.0 * (before as f64 + progress * share) / wanted.len() as f64) as u64);
                bar.set_message(waiting.unwrap_or_default());
            };
            client.export(&request, watch).await
        };
        // The jobs are exported as they end, and none may be if a later one would be refused for want of the flag, or by
        // a later batch's table. The check also leaves word that the tables are awaited.
        if !self.replace.replace || wanted.iter().any(|job| !job.state.has_ended()) {
            for jobs in wanted.chunks(MAX_BATCH_JOBS) {
                match send(jobs, 0, true).await {
                    Err(error) if self.replace.replace && !error.message.contains(phantom_publish::LATER) => {
                    }
                    outcome => outcome?,
                }
            }
        }
        let export = async |jobs: &[JobStatus], before: usize| send(jobs, before, false).await;
        let mut ended = Vec::new();
        for mut pending in by_batch.into_values() {
            while !pending.is_empty() {
                let jobs = next_to_end(client, &mut pending).await?;
                // After a rerun, the jobs of a batch may be on several snapshots. Only the leader knows which are where.
                let mut parts = vec![jobs];
                while let Some(mut jobs) = parts.pop() {
                    match if self.join { Ok(()) } else { export(&jobs, ended.len()).await } {
                        Err(error) if error.message == ON_SEVERAL_SNAPSHOTS && jobs.len() > 1 => {
                            parts.extend([jobs.split_off(jobs.len() / 2), jobs]);
                        }
                        outcome => outcome.map(|()| ended.extend(jobs))?,
                    }
                }
            }
        }
        if self.join {
            export(&wanted, 0).await?;
        }
        drop(bar);
        without_removed(
            "any table under their names is not from this export, though the others were written",
        )?;
        self.report(ended, console)
    }

    /// The jobs to export, each once, and how many of the batch's have been removed.
    async fn wanted(&self, client: &Client) -> Result<(Vec<JobStatus>, u64)> {
        let (mut jobs, removed) = match self.batch {
            Some(batch) => client.batch(batch).await.map(|batch| (batch.jobs, batch.removed))?,
            None => (Vec::new(), 0),
        };
        let mut names = BTreeMap::new();
        for &id in &self.ids {
            let job = client.job(id).await?;
            match names.insert(job.name.clone(), id) {
                None => jobs.push(job),
                Some(other) if other == id || self.join => jobs.extend((other != id).then_some(job)),
                Some(other) => {
                    let reason = format!(
                        "jobs {other} and {id} are both named {:?}, and would share a folder",
                        job.name
                    );
                    bail!(ErrorKind::Invalid.because(reason));
                }
            }
        }
        Ok((jobs, removed))
    }

    fn report(&self, ended: Vec<JobStatus>, console: &Console) -> Result<()> {
        let (done, others): (Vec<_>, Vec<_>) = ended.into_iter().partition(|job| job.state == JobState::Done);
        if let Some(JobStatus { name, state, error, .. }) = others.first() {
            bail!(ErrorKind::Conflict.because(format!(
                "{} results were exported, and {} jobs have none; the first is {name:?}: {}",
                done.len(),
                others.len(),
                error.clone().unwrap_or_else(|| state.to_string())
            )));
        }
        let ids: Vec<_> = done.iter().map(|job| job.id).collect();
        let shape = if self.join { " as one table" } else { "" };
        let text = format!("Exported {} results{shape} to {}.", ids.len(), self.to);
        console.answer(&json!({ "jobs": ids, "to": self.to }), text);
        Ok(())
    }
}

/// Waits until some of a batch's `pending` jobs have ended, and takes those out.
async fn next_to_end(client: &Client, pending: &mut Vec<JobStatus>) -> Result<Vec<JobStatus>> {
    let id = pending[0].batch;
    let mut batch = client.batch(id).await?;
    client.check_identity(&pending[0]).await?;
    let mut ids = BTreeSet::from_iter(pending.iter().map(|job| job.id));
    loop {
        let mut listed: Vec<_> = batch.jobs.iter().filter(|job| ids.contains(&job.id)).cloned().collect();
        ensure!(
            listed.len() == pending.len(),
            ErrorKind::NotFound.because(format!("a job of batch {id} has been removed"))
        );
        listed.retain(|job| job.state.has_ended() && ids.remove(&job.id));
        if !listed.is_empty() {
            pending.retain(|job| ids.contains(&job.id));
            return Ok(listed);
        }
        batch = client.batch_after(&batch, batch.ended()).await?;
    }
}
