//! Many nights leave a node as they found it. `benchmarks/soak.py` runs a whole year, and measures time too.

use std::fs;

use anyhow::{Result, ensure};
use phantom_harness::Process;
use serde_json::{Value as Json, json};

use crate::fixture::{Fixture, eventually};

const NIGHTS: usize = 25;
const JOBS: usize = 200;
const LIMIT_MIB: u64 = 80;

fn start() -> Result<Fixture> {
    let fixture = Fixture::start(&format!("--nodes 3 --threads 2 --memory {LIMIT_MIB}MiB"))?;
    fixture.command("load g --model payments --edges 2e4").succeed()?;
    Ok(fixture)
}

/// Runs one night, and returns its batch's id.
fn night(fixture: &Fixture) -> Result<Json> {
    let job = |n| json!({"algorithm": "cc", "where": format!("age_days > {n}")});
    let batch: Json = fixture.submit("g", &(0..JOBS).map(job).collect::<Vec<_>>())?.arg("--wait").json()?;
    Ok(batch["id"].clone())
}

/// How many `task`s or `fd`s a process has.
fn count(process: &Process, what: &str) -> Result<usize> {
    Ok(fs::read_dir(format!("/proc/{}/{what}", process.pid))?.count())
}

fn packs(node: &Process) -> Result<usize> {
    let files = fs::read_dir(node.dir.join("data"))?.flatten();
    Ok(files.filter(|file| file.path().extension().is_some_and(|it| it == "pack")).count())
}

/// Waits until the nodes have tidied up, and checks what they are left with.
fn ensure_settled(fixture: &Fixture, most_packs: usize) -> Result<()> {
    eventually(|| {
        for node in fixture.cluster.status()?.nodes {
            let peak = node.peak_memory()? >> 20;
            ensure!(peak < LIMIT_MIB, "{} reached {peak} MiB", node.id);
            // An index with an entry for each blob would take several times this.
            let allocated = node.allocated_memory >> 10;
            ensure!((1..4096).contains(&allocated), "{} has {allocated} KiB allocated", node.id);
            let packs = packs(&node)?;
            ensure!(packs <= most_packs, "{} has {packs} packs", node.id);
            let descriptors = count(&node, "fd")?;
            ensure!(descriptors < 48, "{} has {descriptors} descriptors", node.id);
        }
        Ok(())
    })
}

#[test]
fn kept_results_cost_a_node_next_to_no_memory_and_few_files() -> Result<()> {
    let fixture = start()?;
    for _ in 0..NIGHTS {
        night(&fixture)?;
    }
    ensure_settled(&fixture, 32 + 4 * NIGHTS)?;
    let first = &fixture.cluster.jobs()?[0];
    fixture.cluster.download(first.id, &fixture.path("first"))?;
    Ok(())
}

#[test]
fn removing_each_nights_results_takes_few_threads_and_leaves_nothing() -> Result<()> {
    let fixture = start()?;
    let nodes = fixture.cluster.status()?.nodes;
    let packs_of_snapshot = nodes.iter().try_fold(0, |most, node| anyhow::Ok(most.max(packs(node)?)))?;
    for _ in 0..NIGHTS / 2 {
        fixture.command(&format!("rm --batch {}", night(&fixture)?)).succeed()?;
        for node in &nodes {
            let threads = count(node, "task")?;
            ensure!(threads < 32, "{} has {threads} threads", node.id);
        }
    }
    ensure_settled(&fixture, packs_of_snapshot)
}
