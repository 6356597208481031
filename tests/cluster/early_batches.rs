//! A batch that is submitted while its snapshot loads gives the same answers as one that waits.

use anyhow::{Result, ensure};
use phantom_format::jobs::Id;

use crate::fixture::{Fixture, eventually};
use crate::samples::Sample;

/// Holds a load up by stopping a node until the batch has been accepted, and then sends that node `signal`.
fn check_early_batch(sample: &Sample, signal: &str) -> Result<()> {
    let fixture = Fixture::start("--nodes 4 --threads 1 --failure-timeout 60s")?;
    let padding = "x".repeat(300);
    let vertices = String::from_iter(sample.vertices_csv().lines().map(|line| format!("{line},{padding}\n")));
    let load = fixture
        .command("load g")
        .path("--edges", fixture.write("edges.csv", sample.edges_csv())?)
        .path("--vertices", fixture.write("vertices.csv", vertices)?);
    let jobs = sample.jobs(&[None, Some("risk >= 0.25"), Some("id IS NOT NULL")]);
    let node = fixture.cluster.status()?.nodes.remove(0);
    node.signal("STOP")?;
    std::thread::scope(|scope| {
        let batch = scope.spawn(|| fixture.check("g", &sample.reference(), &jobs, "--await-load 1m"));
        let load = scope.spawn(|| load.succeed());
        let accepted = eventually(|| {
            ensure!(fixture.cluster.jobs()?.len() == jobs.len() && fixture.graph_names()?.is_empty());
            Ok(())
        });
        node.signal(signal)?;
        accepted?;
        load.join().expect("it does not panic")?;
        batch.join().expect("it does not panic")
    })
}

#[test]
fn a_batch_that_is_accepted_during_a_load_agrees_with_the_reference() -> Result<()> {
    check_early_batch(&Sample::skewed(3000, 30_000), "CONT")?;
    check_early_batch(&Sample::skewed(2000, 10_000).renamed(|id| Id::Text(format!("account-{id}"))), "CONT")
}

#[test]
fn a_batch_outlasts_a_node_that_is_killed_during_its_load() -> Result<()> {
    check_early_batch(&Sample::skewed(3000, 30_000), "KILL")
}
