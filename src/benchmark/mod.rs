//! Times a night of jobs on a local cluster, and verifies its answers.
//!
//! The timer covers `load` and `submit --wait`: from input files to every output stored on two machines.
//! Every cost is read from the kernel, so a mistake in Phantom's own counters cannot improve a figure.
//!
//! `workload` prepares the graph and the jobs, `network` counts bytes, and `failure` loses a machine on the way.

mod failure;
mod network;
mod workload;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, bail};
use phantom_format::jobs::Job;
use phantom_harness::{Cluster, Process};
use phantom_reference::{Archive, Graph, Source, check_each, solve};
use serde::Serialize;

pub use failure::Failure;
pub use network::isolate;
pub use workload::{Input, Jobs, Mix};

/// One run of the benchmark.
pub struct Bench {
    /// The `phantom` binary to measure, which may be another commit's.
    pub binary: PathBuf,
    /// The graph.
    pub input: Input,
    /// The batch.
    pub jobs: Jobs,
    /// Flags for `up`.
    pub up: String,
    /// Flags for `load`.
    pub load: String,
    /// Flags for `submit`.
    pub submit: String,
    /// Whether to submit the batch while the graph loads. All that happens until the load ends counts as the load.
    pub is_early: bool,
    /// A machine to lose during the batch.
    pub failure: Option<Failure>,
    /// Whether to check every answer against the reference afterwards.
    pub verify: bool,
    /// A folder in which the reference keeps its answers from one run to the next.
    pub answers: Option<PathBuf>,
}

/// What a run cost.
#[derive(Debug, Serialize)]
pub struct Figures {
    /// Phantom's own report on the batch, for the split of its memory and its count of mirrors.
    pub report: serde_json::Value,
    /// What `estimate` said before the batch ran. It speaks of one job at a time.
    pub estimate: serde_json::Value,
    /// How many jobs ran. All were done.
    pub jobs: usize,
    /// Whether every answer was checked. A wrong answer gives no figures at all.
    pub verified: bool,
    /// The time to a snapshot on two machines.
    pub load_seconds: f64,
    /// The time from the load's end to the last output on two machines.
    pub batch_seconds: f64,
    /// The time from the loss of a machine until jobs ran again. That machine's costs are in no figure.
    pub recovery_seconds: Option<f64>,
    /// The main figure, load included.
    pub jobs_per_hour: f64,
    /// The cluster's processor time, load included.
    pub core_seconds_a_job: f64,
    /// Its processor time from the load's end to done, for all jobs.
    pub batch_core_seconds: f64,
    /// The sum of the processes' peak resident memory, when the load had ended.
    pub load_memory_bytes: u64,
    /// The same when the batch had ended, so load included.
    pub peak_memory_bytes: u64,
    /// The largest of the nodes' peaks.
    pub largest_node_bytes: u64,
    /// Bytes on the network during the load, headers included.
    pub load_network_bytes: u64,
    /// Bytes on the network from the load's end to done.
    pub batch_network_bytes: u64,
    /// False if other programs' loopback traffic was counted too.
    pub private_network: bool,
}

impl Bench {
    /// Runs in the empty folder `scratch`, and tells `note` of each stage as it begins.
    pub fn run(&self, scratch: &Path, note: impl Fn(&str)) -> Result<Figures> {
        note("Preparing the input");
        let source = self.input.prepare(scratch)?;
        let jobs = self.jobs.list(&self.input)?;
        let batch_file = scratch.join("batch.jsonl");
        fs::write(&batch_file, phantom_format::jobs::format_batch(&jobs))?;

        let dir = scratch.join("cluster");
        note(&format!("Starting a cluster in {}", dir.display()));
        let cluster = &Cluster::start(&self.binary, dir, &self.up)?;
        let status = cluster.status()?;
        let is_victim = |node: &&Process| self.failure.is_some() && node.machine == status.nodes[0].machine;
        let (victims, nodes): (Vec<_>, Vec<_>) = status.nodes.iter().partition(is_victim);
        let processes: Vec<_> = nodes.iter().copied().chain(&status.coordinators).collect();

        note("Loading");
        let load = workload::load_from(&source, cluster.command("load night").words(&self.load));
        let submit = || cluster.command("submit night --wait").arg(&batch_file).words(&self.submit);
        let (load, estimate, batch, recovery_seconds) = std::thread::scope(|scope| {
            let early = self.is_early.then(|| scope.spawn(|| submit().words("--await-load 1m").succeed()));
            let load = Cost::of(|| load.succeed(), &processes)?;
            let estimate = || cluster.command("estimate night").path("--jobs", &batch_file).json();
            let beforehand = early.is_none().then(estimate);

            note(&format!("Running {} jobs, after a load of {:.2} s", jobs.len(), load.seconds));
            let failure = self.failure.map(|failure| scope.spawn(move || failure.inject(cluster, &victims)));
            let finish = || match early {
                Some(thread) => thread.join().expect("it does not panic"),
                None => submit().succeed(),
            };
            let batch = Cost::of(finish, &processes)?;
            let recovery = failure.map(|thread| thread.join().expect("it does not panic")).transpose()?;
            anyhow::Ok((load, beforehand.unwrap_or_else(estimate)?, batch, recovery))
        })?;

        let mut figures = Figures {
            report: cluster.command("report").json()?,
            estimate,
            jobs: jobs.len(),
            verified: false,
            load_seconds: load.seconds,
            batch_seconds: batch.seconds,
            recovery_seconds,
            jobs_per_hour: jobs.len() as f64 * 3600.0 / (load.seconds + batch.seconds),
            core_seconds_a_job: (load.core_seconds + batch.core_seconds) / jobs.len() as f64,
            batch_core_seconds: batch.core_seconds,
            load_memory_bytes: load.peaks.iter().sum(),
            peak_memory_bytes: batch.peaks.iter().sum(),
            largest_node_bytes: batch.peaks[..nodes.len()].iter().copied().max().unwrap_or(0),
            load_network_bytes: load.network_bytes,
            batch_network_bytes: batch.network_bytes,
            private_network: network::is_private(),
        };
        if self.verify {
            note(&format!("Verifying, after a batch of {:.2} s", batch.seconds));
            verify(cluster, &source, &jobs, scratch, self.answers.as_deref())?;
            figures.verified = true;
        }
        Ok(figures)
    }
}

/// What one command cost the cluster.
struct Cost {
    seconds: f64,
    core_seconds: f64,
    network_bytes: u64,
    /// Each process's peak memory since it started.
    peaks: Vec<u64>,
}

impl Cost {
    fn of<T>(command: impl FnOnce() -> Result<T>, processes: &[&Process]) -> Result<Self> {
        let core_seconds = || processes.iter().map(|process| process.core_seconds()).sum::<Result<f64>>();
        let cores_before = core_seconds()?;
        let bytes_before = network::bytes()?;
        let start = Instant::now();
        command()?;
        Ok(Self {
            seconds: start.elapsed().as_secs_f64(),
            core_seconds: core_seconds()? - cores_before,
            network_bytes: network::bytes()? - bytes_before,
            peaks: processes.iter().map(|process| process.peak_memory()).collect::<Result<_>>()?,
        })
    }
}

/// Downloads, checks and deletes each result in turn, since a whole night's would fill a small disk.
fn verify(
    cluster: &Cluster,
    source: &Source,
    jobs: &[Job],
    scratch: &Path,
    answers: Option<&Path>,
) -> Result<()> {
    let statuses = cluster.jobs()?;
    let graph = Graph::read(source, jobs)?;
    let archive = answers.map(|folder| Archive::open(&graph, folder)).transpose()?;
    let verdicts = check_each(&graph, jobs, |job| {
        let answer = archive.as_ref().map_or_else(|| solve(&graph, job), |archive| archive.solve(job))?;
        let status = statuses.iter().find(|status| status.name == job.name).context("it is not listed")?;
        let folder = tempfile::tempdir_in(scratch)?;
        cluster.download(status.id, folder.path())?;
        answer.check_folder(folder.path())
    });
    let complaint = |(job, verdict): (&Job, Result<()>)| Some(format!("{}: {:#}", job.name, verdict.err()?));
    match &jobs.iter().zip(verdicts).filter_map(complaint).collect::<Vec<_>>()[..] {
        [] => Ok(()),
        wrong => bail!("{} answers differ from the reference's:\n{}", wrong.len(), wrong.join("\n")),
    }
}
