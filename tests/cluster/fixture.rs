//! A cluster in a temporary folder, and the steps that most tests share.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use phantom_format::jobs::Job;
pub use phantom_harness::eventually;
use phantom_harness::{Cluster, Command, JobStatus};
use phantom_reference::{Graph, Used, solve, solve_using};
use serde_json::Value as Json;
use tempfile::TempDir;

use crate::samples::Sample;

pub const BINARY: &str = env!("CARGO_BIN_EXE_phantom");

pub struct Fixture {
    // Declared first, so that it stops before its folder is removed.
    pub cluster: Cluster,
    folder: TempDir,
}

impl Fixture {
    pub fn start(flags: &str) -> Result<Self> {
        let folder = TempDir::new()?;
        Ok(Self { cluster: Cluster::start(BINARY, folder.path().join("cluster"), flags)?, folder })
    }

    pub fn command(&self, words: &str) -> Command {
        self.cluster.command(words)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn write(&self, name: &str, contents: impl AsRef<[u8]>) -> Result<PathBuf> {
        let path = self.path(name);
        fs::create_dir_all(path.parent().context("no parent")?)?;
        fs::write(&path, contents)?;
        Ok(path)
    }

    /// Loads `sample` as `graph`, and returns what `load --json` printed.
    pub fn load(&self, graph: &str, sample: &Sample, flags: &str) -> Result<Json> {
        let edges = self.write(&format!("{graph}-edges.csv"), sample.edges_csv())?;
        let mut load = self.command(&format!("load {graph} {flags}")).path("--edges", edges);
        if !sample.listed.is_empty() {
            let vertices = self.write(&format!("{graph}-vertices.csv"), sample.vertices_csv())?;
            load = load.path("--vertices", vertices);
        }
        load.json()
    }

    /// The command that submits `jobs`. Those without a name are called `j0`, `j1` and so on, by line.
    pub fn submit(&self, graph: &str, jobs: &[Json]) -> Result<Command> {
        let lines: String = named(jobs).map(|job| format!("{job}\n")).collect();
        Ok(self.command(&format!("submit {graph}")).arg(self.write("jobs.jsonl", lines)?))
    }

    /// Runs `jobs`, and checks that each gives the reference's answer, or fails where the reference does.
    pub fn check(&self, graph: &str, reference: &Graph, jobs: &[Json], flags: &str) -> Result<()> {
        let out = TempDir::new_in(self.folder.path())?;
        let run = self.submit(graph, jobs)?.words(flags).arg("--wait").path("--out", &out).run()?;
        let statuses = self.cluster.jobs()?;
        let first = statuses.len().checked_sub(jobs.len()).with_context(|| run.stderr.clone())?;
        let statuses = &statuses[first..];
        for (line, status) in named(jobs).zip(statuses) {
            let job: Job = serde_json::from_value(line.clone())?;
            let folder = out.path().join(&job.name);
            let expected = || {
                solve_using(reference, &job, &Used::read(reference, &job, out.path(), &Default::default())?)
            };
            let verdict = || match (expected(), status.state.as_str()) {
                (Ok(answer), "done") => answer.check_folder(&folder),
                (Err(_), "failed") if !folder.exists() => Ok(()),
                (Ok(_), _) => bail!("it should be done, but is {status:?}"),
                (Err(reason), _) => bail!("it should fail ({reason:#}), but is {status:?}"),
            };
            verdict().with_context(|| format!("{line} on {graph}; submit said: {}", run.stderr))?;
        }
        let all_done = statuses.iter().all(|status| status.state == "done");
        ensure!(run.status.success() == all_done, "submit ended with {}: {}", run.status, run.stderr);
        Ok(())
    }

    /// Loads the edges and the vertices in `tables` as `graph`, with some edge `columns`. It then runs `jobs` with each of some `flags`, and has
    /// `verify` check them.
    pub fn load_and_verify(
        &self,
        graph: &str,
        [edges, vertices]: &[PathBuf; 2],
        columns: &str,
        jobs: &[Json],
        flags: [&str; 2],
    ) -> Result<()> {
        let with_tables = |words: &str| {
            self.command(words).words(columns).path("--edges", edges).path("--vertices", vertices)
        };
        with_tables(&format!("load {graph}")).succeed()?;
        for flags in flags {
            self.submit(graph, jobs)?.words(flags).path("--out", self.path(graph)).succeed()?;
            with_tables("verify")
                .arg(self.path("jobs.jsonl"))
                .path("--results", self.path(graph))
                .succeed()?;
        }
        Ok(())
    }

    /// The latest job called `name`.
    pub fn job(&self, name: &str) -> Result<JobStatus> {
        let job = self.cluster.jobs()?.into_iter().rfind(|job| job.name == name);
        job.with_context(|| format!("there is no job {name}"))
    }

    /// Waits until the job called `name` is `ready`.
    pub fn await_job(&self, name: &str, ready: impl Fn(&JobStatus) -> bool) -> Result<JobStatus> {
        eventually(|| self.job(name).and_then(|job| if ready(&job) { Ok(job) } else { bail!("{job:?}") }))
    }

    /// Downloads the result of `job`, which was submitted as `name`, and checks it.
    pub fn check_result(&self, name: &str, reference: &Graph, job: &Json) -> Result<()> {
        let out = TempDir::new_in(self.folder.path())?;
        self.cluster.download(self.job(name)?.id, &out.path().join(name))?;
        let job = named(std::slice::from_ref(job)).next().context("no job")?;
        solve(reference, &serde_json::from_value(job)?)?.check_folder(&out.path().join(name))
    }

    pub fn graph_names(&self) -> Result<Vec<String>> {
        let graphs: Vec<Json> = self.command("graphs").json()?;
        Ok(graphs.iter().filter_map(|graph| Some(graph["name"].as_str()?.to_owned())).collect())
    }
}

/// Every file in a folder or below it, in order.
pub fn files_under(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        files.extend(if path.is_dir() { files_under(&path)? } else { vec![path] });
    }
    files.sort();
    Ok(files)
}

fn named(jobs: &[Json]) -> impl Iterator<Item = Json> {
    jobs.iter().cloned().enumerate().map(|(line, mut job)| {
        if job["name"].is_null() {
            job["name"] = format!("j{line}").into();
        }
        job
    })
}
