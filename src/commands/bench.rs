//! `bench`: turns flags into a run of [`crate::benchmark`], and prints what it cost.

use std::path::PathBuf;
use std::time::Duration;

use crate::benchmark::{Bench, Failure, Figures, Input, Jobs, Mix};
use anyhow::{Context, Result};
use phantom_generate::{Model, Spec};

use super::load::MIRRORING;
use crate::console::Console;
use crate::units::{count, parse_count, parse_limit, size, time};

/// The defaults are the standard night.
#[derive(clap::Args)]
pub struct Args {
    /// Measure another build of phantom [default: this one]
    #[arg(long, value_name = "PATH")]
    binary: Option<PathBuf>,
    /// Where to make the folder for the input and the cluster, which is removed afterwards
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    scratch: PathBuf,
    /// Do not check the answers, which takes longer than computing them
    #[arg(long)]
    no_verify: bool,
    /// Keep the reference's answers here, so that later runs are verified sooner
    #[arg(long, value_name = "DIR")]
    answers: Option<PathBuf>,
    #[command(flatten)]
    graph: Generated,
    /// Load a folder that `generate` wrote, or any with edges/ in it, instead of generating a graph
    #[arg(long, value_name = "DIR", conflicts_with = "Generated", help_heading = "Graph")]
    data: Option<PathBuf>,
    #[command(flatten)]
    cluster: Cluster,
    #[command(flatten)]
    batch: Batch,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Graph")]
struct Generated {
    /// rmat, chung-lu, payments, geometric, hyperbolic, chains, rough or lifted
    #[arg(long, default_value = "payments")]
    model: Model,
    /// How many edges to draw
    #[arg(long, value_name = "N", value_parser = parse_count, default_value = "1e8")]
    edges: u64,
    /// Incompressible bytes to add to each vertex
    #[arg(long, value_name = "B", default_value_t = 256)]
    pad_bytes: u32,
    /// Another seed gives another graph and other jobs
    #[arg(long, value_name = "S", default_value_t = 0)]
    seed: u64,
    /// Generate the graph inside the cluster, with no input files
    #[arg(long)]
    in_cluster: bool,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
struct Cluster {
    /// How many nodes
    #[arg(long, value_name = "N", default_value_t = 8)]
    nodes: u32,
    /// How many pretend machines [default: one a node]
    #[arg(long, value_name = "M")]
    machines: Option<u32>,
    /// Threads a node
    #[arg(long, value_name = "T", default_value_t = 4)]
    threads: u32,
    /// Each node's memory limit
    #[arg(long, value_name = "SIZE", value_parser = parse_limit)]
    memory: Option<u64>,
    /// Encrypt all traffic, as a cluster does beyond loopback
    #[arg(long)]
    tls: bool,
    /// Which remote copies to keep
    #[arg(long, value_name = "MODE", value_parser = MIRRORING, default_value = "partial")]
    mirroring: String,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Batch")]
struct Batch {
    /// standard, distinct (every job has its own filter and sources) or five (each algorithm once)
    #[arg(long, default_value = "standard")]
    mix: Mix,
    /// A batch file to run instead
    #[arg(long, value_name = "JOBS.jsonl", conflicts_with = "mix")]
    jobs: Option<PathBuf>,
    /// Submit the batch while the graph loads
    #[arg(long)]
    early: bool,
    /// Run the jobs one by one, with nothing reused
    #[arg(long)]
    no_sharing: bool,
    /// How many groups of nodes each hold the graph [default: the scheduler's choice]
    #[arg(long, value_name = "N")]
    groups: Option<u32>,
    /// Supersteps between checkpoints [default: adapts to their cost]
    #[arg(long, value_name = "STEPS")]
    checkpoint_every: Option<u64>,
    /// Kill one machine's nodes this long after the batch is submitted
    #[arg(long, value_name = "SECONDS")]
    kill_after: Option<f64>,
    /// Let that machine fall silent, as in a power loss, instead of closing its connections
    #[arg(long, requires = "kill_after")]
    silently: bool,
    /// Start a spare machine with empty disks in its place
    #[arg(long, requires = "kill_after", conflicts_with = "silently")]
    spare: bool,
}

impl Args {
    pub fn run(self, console: &Console) -> Result<()> {
        crate::benchmark::isolate()?;
        let Generated { model, edges, pad_bytes, seed, in_cluster } = self.graph;
        let Cluster { nodes, machines, threads, memory, tls, mirroring } = self.cluster;
        let Batch { mix, jobs, early, no_sharing, groups, checkpoint_every, kill_after, silently, spare } =
            self.batch;
        let kill_after = kill_after.map(Duration::try_from_secs_f64).transpose().context("--kill-after")?;
        let spec = Spec { pad_bytes, seed, ..Spec::new(model, edges) };
        let generated = if in_cluster { Input::InCluster(spec) } else { Input::Parquet(spec) };
        let bench = Bench {
            binary: self.binary.map_or_else(std::env::current_exe, Ok)?,
            input: self.data.map_or(generated, Input::Folder),
            is_early: early,
            jobs: jobs.map_or(Jobs::Mix(mix), Jobs::File),
            up: flags([
                Some(format!("--nodes {nodes} --threads {threads}")),
                machines.map(|machines| format!("--machines {machines}")),
                memory.map(|bytes| format!("--memory {bytes}")),
                tls.then(|| "--tls".to_owned()),
            ]),
            load: format!("--mirroring {mirroring}"),
            submit: flags([
                no_sharing.then(|| "--no-sharing".to_owned()),
                groups.map(|groups| format!("--groups {groups}")),
                checkpoint_every.map(|steps| format!("--checkpoint-every {steps}")),
            ]),
            failure: kill_after.map(|after| Failure { after, silently, spare }),
            verify: !self.no_verify,
            answers: self.answers,
        };
        let scratch = tempfile::Builder::new().prefix("phantom-bench-").tempdir_in(&self.scratch);
        let scratch = scratch.with_context(|| format!("cannot write in {}", self.scratch.display()))?;
        let figures = bench.run(scratch.path(), |stage| console.note(stage))?;
        console.answer(&figures, describe(&figures));
        Ok(())
    }
}

fn flags(flags: impl IntoIterator<Item = Option<String>>) -> String {
    flags.into_iter().flatten().collect::<Vec<_>>().join(" ")
}

fn describe(figures: &Figures) -> String {
    let verdict = if figures.verified { "every answer verified" } else { "NOT VERIFIED" };
    let caveat = if figures.private_network { "" } else { ", with other programs' loopback traffic" };
    let recovery =
        figures.recovery_seconds.map(|seconds| format!(", running again {} after the loss", time(seconds)));
    [
        format!("jobs                {}, {verdict}", figures.jobs),
        format!(
            "time                {} to load, {} to run{}",
            time(figures.load_seconds),
            time(figures.batch_seconds),
            recovery.unwrap_or_default()
        ),
        format!("jobs per hour       {:.0}", figures.jobs_per_hour),
        format!("core-seconds a job  {:.3}", figures.core_seconds_a_job),
        format!(
            "peak memory         {} in all ({} after the load), {} on the largest node",
            size(figures.peak_memory_bytes),
            size(figures.load_memory_bytes),
            size(figures.largest_node_bytes),
        ),
        format!(
            "network bytes       {} to run, {} to load{caveat}",
            count(figures.batch_network_bytes),
            count(figures.load_network_bytes),
        ),
    ]
    .join("\n")
}
