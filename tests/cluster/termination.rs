//! Processes that are told to stop.

use anyhow::{Context, Result, ensure};
use serde_json::json;

use crate::fixture::{Fixture, eventually};
use crate::samples::Sample;

#[test]
fn a_pass_loses_nothing_when_its_leader_or_one_of_its_nodes_is_told_to_stop() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 1")?;
    fixture.load("g", &Sample::skewed(1000, 5000), "")?;
    let job = json!({"name": "ranks", "algorithm": "pagerank", "iterations": 1_000_000_000});
    fixture.submit("g", &[job])?.words("--checkpoint-every 1000000000").succeed()?;
    let status = fixture.cluster.status()?;
    for process in [&status.coordinators[0], &status.nodes[0]] {
        fixture.await_job("ranks", |job| job.state == "running")?;
        // An attempt that has only just begun is not worth saving.
        std::thread::sleep(std::time::Duration::from_secs(2));
        let before = fixture.job("ranks")?;
        process.signal("TERM")?;
        eventually(|| (!process.is_alive()).then_some(()).context("it is still alive"))?;
        fixture.cluster.up()?;
        let after = fixture.await_job("ranks", |job| job.resumed_from.len() > before.resumed_from.len())?;
        ensure!(after.resumed_from.last() >= Some(&before.superstep), "{before:?} became {after:?}");
    }
    Ok(())
}
