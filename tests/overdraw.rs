//! A job that takes far more memory than its estimate is stopped at the limit, and harms nobody else.
//!
//! No standard algorithm does that, so this program is also a `phantom` command that has one which does.

use std::hint::black_box;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use libtest_mimic::{Arguments, Trial};
use phantom::engine::{self, Direction, Graph, Key, Min, Output};
use phantom::{Algorithm, Registry};
use phantom_harness::Cluster;
use serde::Deserialize;
use serde_json::json;

const LIMIT_MIB: u64 = 96;
/// The name under which this program is the command.
const COMMAND: &str = "hoarding-phantom";

/// Takes a mebibyte in each superstep that the engine knows nothing of, on the node of one vertex.
#[derive(Deserialize)]
struct Hoard {
    mebibytes: u64,
}

impl Algorithm for Hoard {
    fn columns(&self) -> &'static [&'static str] {
        &["key"]
    }

    async fn run(&self, graph: &mut Graph) -> engine::Result<Output> {
        let vertices = graph.vertices();
        let mailbox = graph.mailbox();
        let hoard = std::sync::Mutex::new(Vec::new());
        for _ in 0..self.mebibytes {
            graph.vertex_map(&vertices, |v| {
                mailbox.send(v, Min(v.key()));
                if v.key() == 1 {
                    hoard.lock().unwrap().push(black_box(vec![1u8; 1 << 20]));
                }
            });
            graph.edge_map(Direction::Out, &mailbox, &vertices).await?;
            graph.for_each_received(&mailbox, |_, _| {});
        }
        Ok(graph.output(&vertices, |v| Key(v.key())))
    }
}

fn only_the_job_that_overdraws_fails_and_no_node_passes_its_limit() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let command = folder.path().join(COMMAND);
    std::fs::copy(std::env::current_exe()?, &command)?;
    let flags = format!("--nodes 3 --threads 2 --memory {LIMIT_MIB}MiB");
    let cluster = Cluster::start(command, folder.path().join("cluster"), &flags)?;

    let edges = folder.path().join("edges.csv");
    std::fs::write(&edges, (1..1000).map(|id| format!("{id},{}\n", id + 1)).collect::<String>())?;
    cluster.command("load g").path("--edges", &edges).succeed()?;
    let jobs = [
        json!({"name": "modest", "algorithm": "hoard", "mebibytes": LIMIT_MIB / 2}),
        json!({"name": "greedy", "algorithm": "hoard", "mebibytes": LIMIT_MIB * 4}),
        json!({"name": "bystander", "algorithm": "bfs", "sources": [1]}),
    ];
    let batch = folder.path().join("jobs.jsonl");
    std::fs::write(&batch, jobs.map(|job| format!("{job}\n")).concat())?;
    let run = cluster.command("submit g --wait").arg(&batch).run()?;

    let jobs = cluster.jobs()?;
    let states: Vec<_> = jobs.iter().map(|job| job.state.as_str()).collect();
    ensure!(states == ["done", "failed", "done"], "{jobs:?}\n{}", run.stderr);
    let error = jobs[1].error.as_ref().context("no reason is given")?;
    ensure!(error.contains(&format!("the limit is {LIMIT_MIB} MiB; raise --memory")), "{error}");
    for node in cluster.status()?.nodes {
        let peak = node.peak_memory()?;
        ensure!(
            node.state == "up" && peak <= LIMIT_MIB << 20,
            "{} is {} after {peak} bytes",
            node.id,
            node.state
        );
    }
    Ok(())
}

fn main() -> ExitCode {
    if std::env::current_exe().is_ok_and(|path| path.ends_with(COMMAND)) {
        return phantom::main(Registry::standard().with::<Hoard>("hoard"));
    }
    let test = Trial::test("only_the_job_that_overdraws_fails_and_no_node_passes_its_limit", || {
        Ok(only_the_job_that_overdraws_fails_and_no_node_passes_its_limit()?)
    });
    libtest_mimic::run(&Arguments::from_args(), vec![test]).exit_code()
}
