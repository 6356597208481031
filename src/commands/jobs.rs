//! `jobs`, `cancel`, `rerun` and `rm`: list jobs, and act on those that are named or on a whole batch.

use anyhow::Result;
use phantom_api::{BatchId, JobId, JobStatus};
use phantom_client::Client;
use serde_json::json;

use crate::console::{Console, table};
use crate::units::{count, time};

#[derive(clap::Args)]
pub struct List {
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
            Some(batch) => client.batch(batch).await?.jobs,
            None => client.jobs().await?,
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
        [
            job.id.to_string(),
            job.name.clone(),
            job.user.clone().unwrap_or_default(),
            job.algorithm.clone(),
            job.state.to_string(),
            job.superstep.to_string(),
            job.rows.map(count).unwrap_or_default(),
            seconds.map(time).unwrap_or_default(),
            job.error.clone().or(job.waiting.clone()).or(resumed).unwrap_or_default(),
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
}

impl Cancel {
    pub async fn run(self, client: &Client, console: &Console) -> Result<()> {
        let mut jobs = Vec::new();
        for id in self.jobs.resolve(client, |job| !job.state.has_ended()).await? {
            jobs.push(client.cancel(id).await?);
        }
        let mut text = describe(&jobs);
        if let Some(name) = &self.load {
            client.cancel_load(name).await?;
            text = format!("Cancelled the load of {name}.");
        }
        console.answer(&jobs, text);
        Ok(())
    }
}

impl Selection {
    pub async fn rerun(self, client: &Client, console: &Console) -> Result<()> {
        let mut jobs = Vec::new();
        let lacks_result =
            |job: &JobStatus| job.state.has_ended() && (job.rows.is_none() || job.error.is_some());
        for id in self.resolve(client, lacks_result).await? {
            jobs.push(client.rerun(id).await?);
        }
        console.answer(&jobs, describe(&jobs));
        Ok(())
    }

    /// The jobs that were named, and those of the batch to which the command `applies`.
    async fn resolve(mut self, client: &Client, applies: impl Fn(&JobStatus) -> bool) -> Result<Vec<JobId>> {
        if let Some(batch) = self.batch {
            self.ids
                .extend(client.batch(batch).await?.jobs.iter().filter(|job| applies(job)).map(|job| job.id));
        }
        Ok(self.ids)
    }
}

#[derive(clap::Args)]
pub struct Remove {
    #[command(flatten)]
    jobs: Selection,
    /// A snapshot; results computed on it stay readable
    #[arg(long, value_name = "NAME", group = "Selection")]
    graph: Option<String>,
}

impl Remove {
    pub async fn run(self, client: &Client, console: &Console) -> Result<()> {
        let ids = self.jobs.resolve(client, |_| true).await?;
        let mut text = String::new();
        for &id in &ids {
            client.remove_job(id).await?;
            text += &format!("Removed job {id}.\n");
        }
        if let Some(graph) = &self.graph {
            client.remove_graph(graph).await?;
            text += &format!("Removed the snapshot {graph}.\n");
        }
        console.answer(&json!({ "jobs": ids, "graph": self.graph }), text);
        Ok(())
    }
}
