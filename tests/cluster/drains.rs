//! Nodes that have been drained stay out until the operator brings them back.

use anyhow::{Context, Result, ensure};

use crate::fixture::{Fixture, eventually};
use crate::samples::Sample;

#[test]
fn up_brings_a_drained_node_back_only_once_its_folder_is_empty() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 1")?;
    fixture.load("g", &Sample::skewed(100, 500), "")?;
    let node = fixture.cluster.status()?.nodes.remove(2);
    fixture.command("drain --wait").arg(&node.id).succeed()?;
    eventually(|| (!node.is_alive()).then_some(()).context("it is still alive"))?;

    fixture.cluster.up()?;
    ensure!(fixture.cluster.status()?.nodes.len() == 2);
    ensure!(fixture.command("status").succeed()?.stdout.contains(&format!("Drained: {}.", node.id)));

    std::fs::remove_dir_all(&node.dir)?;
    fixture.cluster.up()?;
    ensure!(fixture.cluster.status()?.nodes.len() == 3);
    Ok(())
}
