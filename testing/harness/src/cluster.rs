//! A cluster of real processes on this host.

use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::Deserialize;

use crate::{Command, Process};

/// A cluster that `phantom up` started. Dropping it stops it, and leaves its folder.
pub struct Cluster {
    binary: PathBuf,
    dir: PathBuf,
    flags: String,
}

impl Cluster {
    /// Runs `up` in `dir` with `flags`, such as `--nodes 3 --threads 2`.
    pub fn start(binary: impl Into<PathBuf>, dir: impl Into<PathBuf>, flags: &str) -> Result<Self> {
        let cluster = Self { binary: binary.into(), dir: dir.into(), flags: flags.to_owned() };
        cluster.up()?;
        Ok(cluster)
    }

    /// Starts it again after [`Cluster::down`].
    pub fn up(&self) -> Result<()> {
        Command::new(&self.binary, "up").path("--dir", &self.dir).words(&self.flags).succeed().map(drop)
    }

    /// Stops it.
    pub fn down(&self) -> Result<()> {
        Command::new(&self.binary, "down").path("--dir", &self.dir).succeed().map(drop)
    }

    /// Its folder.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// A client command, with the operator's credential.
    pub fn command(&self, words: &str) -> Command {
        Command::new(&self.binary, words).env("PHANTOM_CLUSTER", &self.dir)
    }

    /// `status --json`.
    pub fn status(&self) -> Result<Status> {
        self.command("status").json()
    }

    /// `jobs --json`.
    pub fn jobs(&self) -> Result<Vec<JobStatus>> {
        self.command("jobs").json()
    }

    /// Downloads a job's result to `folder`.
    pub fn download(&self, job: u64, folder: &Path) -> Result<()> {
        self.command(&format!("result {job}")).path("--out", folder).succeed().map(drop)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if let Err(error) = self.down() {
            eprintln!("the cluster in {} may still be running: {error:#}", self.dir.display());
        }
    }
}

/// What `status --json` promises.
#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    /// The nodes.
    pub nodes: Vec<Process>,
    /// The coordinators.
    pub coordinators: Vec<Process>,
    /// How many things lack their second copy.
    pub under_replicated: u64,
}

impl Status {
    /// Nodes, then coordinators.
    pub fn processes(&self) -> impl Iterator<Item = &Process> {
        self.nodes.iter().chain(&self.coordinators)
    }
}

/// What `jobs --json` promises of each job.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct JobStatus {
    /// Its id.
    pub id: u64,
    /// Its name in its batch.
    pub name: String,
    /// `queued`, `running`, `done`, `failed` or `cancelled`.
    pub state: String,
    /// The superstep that it has reached.
    pub superstep: u64,
    /// The superstep of its last checkpoint.
    pub checkpointed_superstep: Option<u64>,
    /// The supersteps at which it restarted.
    pub resumed_from: Vec<u64>,
    /// The machines that hold its output.
    pub stored_on: Vec<String>,
    /// Why it failed.
    pub error: Option<String>,
}
