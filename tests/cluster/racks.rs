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

#[test]
fn a_job_waits_for_its_input_until_that_returns_or_is_given_up() -> Result<()> {
    let fixture = Fixture::start("--nodes 4 --threads 1 --failure-timeout 1s")?;
    let sample = Sample::skewed(1000, 5000);
    fixture.load("g", &sample, "")?;
    let lose_partners_and_submit = |job: &serde_json::Value| {
        await_two_copies(&fixture)?;
        let nodes = fixture.cluster.status()?.nodes;
        kill(&[nodes[0].clone(), nodes[2].clone()])?;
        fixture.submit("g", std::slice::from_ref(job))?.succeed()?;
        let says_why = |error: &String| error.contains("up to 6h for machine-0, machine-2");
        fixture.await_job(job["name"].as_str().context("no name")?, |job| {
            job.error.as_ref().is_some_and(says_why)
        })
    };

    let first = json!({"name": "first", "algorithm": "cc"});
    lose_partners_and_submit(&first)?;
    // A node that is down is expected back for eight failure timeouts, whatever it holds.
    std::thread::sleep(std::time::Duration::from_secs(10));
    fixture.cluster.up()?;
    fixture.await_job("first", |job| job.state == "done")?;
    fixture.check_result("first", &sample.reference(), &first)?;

    lose_partners_and_submit(&json!({"name": "second", "algorithm": "kcore"}))?;
    fixture.command("give-up machine-1 --yes").fail(&["machine-1 names no node that has failed"])?;
    let losses: serde_json::Value = fixture.command("give-up").json()?;
    ensure!(
        (&losses["snapshots"], &losses["jobs"], &losses["given_up"])
            == (&json!(["g"]), &json!(1), &json!(false))
    );
    ensure!(fixture.cluster.status()?.nodes.len() == 4 && fixture.job("second")?.state == "queued");
    fixture.command("give-up machine-0 node-2 --yes").succeed()?;
    fixture.await_job("second", |job| job.state == "failed").map(drop)
}
