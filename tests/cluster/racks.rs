//! Whole racks that are lost, or only away.

use anyhow::{Context, Result, ensure};
use phantom_harness::{Command, Process};
use serde_json::json;

use crate::fixture::{BINARY, Fixture, eventually};
use crate::samples::Sample;

fn kill(nodes: &[Process]) -> Result<()> {
    nodes.iter().try_for_each(|node| node.signal("STOP"))?;
    nodes.iter().try_for_each(|node| node.signal("KILL"))?;
    eventually(|| nodes.iter().all(|node| !node.is_alive()).then_some(()).context("one is still alive"))
}

fn await_two_copies(fixture: &Fixture) -> Result<()> {
    eventually(|| {
        (fixture.cluster.status()?.under_replicated == 0).then_some(()).context("copies are missing")
    })
}

#[test]
fn a_cluster_that_is_given_racks_then_survives_the_loss_of_any() -> Result<()> {
    // Without labels, the first machine is a partner of the fourth.
    let fixture = Fixture::start("--nodes 7 --threads 1")?;
    let sample = Sample::skewed(1000, 5000);
    let job = json!({"name": "parts", "algorithm": "cc"});
    fixture.load("g", &sample, "")?;
    fixture.submit("g", std::slice::from_ref(&job))?.arg("--wait").succeed()?;

    let up = |racks: &str| {
        Command::new(BINARY, &format!("up --racks {racks}")).path("--dir", fixture.cluster.dir())
    };
    ensure!(up("8").run()?.stderr.contains("8 racks need as many machines"));
    up("2").succeed()?;
    for (rack, size) in [("rack-0", 4), ("rack-1", 3)] {
        await_two_copies(&fixture)?;
        ensure!(!fixture.command("status").succeed()?.stdout.contains("both copies"));
        let mut nodes = fixture.cluster.status()?.nodes;
        nodes.retain(|node| node.rack.as_deref() == Some(rack));
        ensure!(nodes.len() == size, "{nodes:?}");
        kill(&nodes)?;
        nodes.iter().try_for_each(|node| std::fs::remove_dir_all(&node.dir))?;

        fixture.check_result("parts", &sample.reference(), &job)?;
        fixture.check("g", &sample.reference(), &[json!({"algorithm": "pagerank"})], "")?;
        ensure!(fixture.command("status").succeed()?.stdout.contains("holds both copies"));
        await_two_copies(&fixture)?;
        fixture.cluster.up()?;
    }
    Ok(())
}
