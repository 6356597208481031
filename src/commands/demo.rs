//! `demo`: the nightly batch in miniature, from nothing to verified answers.
//!
//! It starts a local cluster in a temporary folder and runs the other commands' code against it.

use std::path::Path;

use anyhow::{Context, Result};
use phantom_api::{BatchReport, Files, LoadRequest, Source, Submission};
use phantom_client::fresh_key;
use phantom_format::jobs::Job;
use phantom_generate::{Model, Spec};
use phantom_reference::{Graph, check_each, read_jobs, solve};
use phantom_tables::Input;
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use super::batch_file::BatchFile;
use super::job_folders::JobFolders;
use super::{generate, load, report, submit};
use crate::console::Console;
use crate::local::{Cluster, Shape};
use crate::units::{count, parse_count};

#[derive(clap::Args)]
pub struct Args {
    /// How many nodes
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u32).range(2..=1000))]
    nodes: u32,
    /// How many edges
    #[arg(long, value_name = "N", default_value = "1e6", value_parser = parse_count)]
    edges: u64,
}

impl Args {
    pub async fn run(self, console: &Console) -> Result<()> {
        let folder = tempfile::Builder::new().prefix("phantom-demo-").tempdir()?;
        let shape = Shape { nodes: Some(self.nodes), ..Shape::default() };
        let cluster_dir = folder.path().join("cluster");
        let interrupted = tokio::signal::ctrl_c();
        let mut terminated = signal(SignalKind::terminate())?;
        let night = async {
            let cluster = Cluster::start(&cluster_dir, shape, console).await?;
            self.run_night(&cluster, folder.path(), console).await
        };
        let outcome = tokio::select! {
            biased;
            _ = interrupted => Err(anyhow::anyhow!("interrupted")),
            _ = terminated.recv() => Err(anyhow::anyhow!("terminated")),
            outcome = night => outcome,
        };
        // The cluster's processes would outlive this one, so they are stopped even after a failure.
        let stopped = Cluster::open(&cluster_dir).and_then(|cluster| cluster.stop(console));
        let report = outcome?;
        stopped?;

        let verdict = format!("All {} answers match the single-machine reference.", report.done);
        let next = "To run your own graph, start with `phantom up --dir cluster --nodes 4`.";
        let text = format!("\n{}\n{verdict}\n{next}", report::describe_batch(&report));
        console.answer(&json!({ "verified": report.done, "report": report }), text);
        Ok(())
    }

    async fn run_night(&self, cluster: &Cluster, dir: &Path, console: &Console) -> Result<BatchReport> {
        let client = cluster.connect()?;
        console
            .note(format!("Started {} nodes, each a process with its own sockets and folder.", self.nodes));

        let input = dir.join("input");
        let results = dir.join("results");
        generate::write(&Spec::new(Model::Payments, self.edges), Default::default(), &input, console)?;
        console.note(format!("Generated {} payments, and a night of jobs.", count(self.edges)));

        let [edges, vertices] =
            ["edges", "vertices"].map(|table| vec![input.join(table).display().to_string()]);
        let tables = Input { edges: edges.clone(), vertices: vertices.clone(), ..Input::default() };
        let source = Source::Files(Files { edges, vertices, ..Files::default() });
        let request = LoadRequest {
            key: fresh_key(),
            name: "payments".into(),
            source,
            mirroring: None,
            like: None,
            user: None,
        };
        console.note(load::describe(&load::load(&client, &request, console).await?));

        let file = BatchFile::read(&input.join("jobs.jsonl"))?;
        let key = request.key;
        let graph = request.name;
        let jobs = file.jobs();
        let batch = client
            .submit(&Submission {
                key,
                graph,
                loaded_by: None,
                loaded_within: None,
                jobs,
                checkpoint_every: None,
                no_sharing: false,
                groups: None,
                repeat_only: false,
                user: None,
            })
            .await?;
        let folders = JobFolders { parent: &results, replace: Default::default() };
        let batch = submit::follow(&client, batch, Some(folders), console).await?;
        file.report_failures(&batch)?;
        console.note(format!(
            "Ran {} jobs, stored each result on two machines, and downloaded it.",
            batch.jobs.len()
        ));

        verify(tables, &read_jobs(&input.join("jobs.jsonl"))?, &results, console)?;
        Ok(client.batch_report(batch.id).await?)
    }
}

fn verify(tables: Input, jobs: &[Job], results: &Path, console: &Console) -> Result<()> {
    let bar = console.progress("Verifying", jobs.len() as u64);
    let graph = Graph::read(&phantom_reference::Source::Files(tables), jobs)?;
    let verdicts = check_each(&graph, jobs, |job| {
        bar.inc(1);
        solve(&graph, job)?
            .check_folder(&results.join(&job.name))
            .with_context(|| format!("job {:?} is wrong", job.name))
    });
    verdicts.into_iter().collect()
}
