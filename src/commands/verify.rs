//! `verify`: checks downloaded results against the single-machine reference, which reads the graph itself.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use phantom_format::jobs::Job;
use phantom_reference::{Graph, Used, check_each, prove, read_jobs, solve_using};
use serde::Serialize;

use super::source_flags::SourceFlags;
use crate::console::Console;

/// The graph is named as it was for `load`. No cluster is needed.
#[derive(clap::Args)]
pub struct Args {
    /// The batch that was run
    #[arg(value_name = "JOBS.jsonl")]
    file: PathBuf,
    /// The folder that `submit --out` wrote, with each result in DIR/<name>/
    #[arg(long, value_name = "DIR")]
    results: PathBuf,
    /// Where the result of an earlier job was downloaded, for jobs that use it by its id; may be repeated
    #[arg(long, value_name = "ID=DIR", value_parser = parse_used)]
    used: Vec<(u64, PathBuf)>,
    /// Hold only the subgraph of the `where` that all the jobs share, for a graph too large to hold whole
    #[arg(long)]
    subgraph: bool,
    /// Prove bfs and cc in one sweep that holds no edges, and kcore if its subgraph has up to 20 million
    #[arg(long, conflicts_with = "subgraph")]
    conditions: bool,
    #[command(flatten)]
    source: SourceFlags,
}

fn parse_used(text: &str) -> Result<(u64, PathBuf), &'static str> {
    let parsed = text.split_once('=').and_then(|(id, folder)| Some((id.parse().ok()?, folder.into())));
    parsed.ok_or("expected a job's id and a folder, such as 1234=results/cores")
}

#[derive(Serialize)]
struct Verdict {
    name: String,
    error: Option<String>,
}

impl Args {
    pub fn run(self, console: &Console) -> Result<()> {
        let jobs = read_jobs(&self.file)?;
        let standard = if self.conditions { "meet their conditions" } else { "equal the reference's" };
        let outcomes = if self.conditions {
            prove(&self.source.for_reference()?, &jobs, &self.results)?
        } else {
            self.compare(&jobs, console)?
        };
        let errors = outcomes.into_iter().map(|outcome| outcome.err().map(|error| format!("{error:#}")));
        let verdicts: Vec<_> =
            jobs.into_iter().zip(errors).map(|(job, error)| Verdict { name: job.name, error }).collect();
        let complaint =
            |Verdict { name, error }: &Verdict| Some(format!("\n  job {name:?}: {}", error.as_ref()?));
        let wrong: Vec<_> = verdicts.iter().filter_map(complaint).collect();
        let right = verdicts.len() - wrong.len();
        let all = verdicts.len();
        console.answer(&verdicts, format!("{right} of {all} results {standard}."));
        ensure!(wrong.is_empty(), "{} results could not be confirmed{}", wrong.len(), wrong.concat());
        Ok(())
    }

    fn compare(self, jobs: &[Job], console: &Console) -> Result<Vec<Result<()>>> {
        let read = if self.subgraph { Graph::read_subgraph } else { Graph::read };
        let graph = read(&self.source.for_reference()?, jobs)?;
        let bar = console.progress("Verifying", jobs.len() as u64);
        let earlier = self.used.into_iter().collect();
        Ok(check_each(&graph, jobs, |job| {
            bar.inc(1);
            let used = Used::read(&graph, job, &self.results, &earlier)?;
            solve_using(&graph, job, &used)?.check_folder(&self.results.join(&job.name))
        }))
    }
}
