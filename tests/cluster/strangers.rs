//! No job's answer, checkpoint or completion depends on who shares its pass.

use anyhow::{Result, ensure};
use serde_json::{Value as Json, json};

use crate::fixture::Fixture;
use crate::samples::Sample;

fn endless(name: &str) -> Json {
    json!({"name": name, "algorithm": "pagerank", "iterations": 1u64 << 40})
}

fn with(mut job: Json, fields: Json) -> Json {
    job.as_object_mut()
        .into_iter()
        .for_each(|job| job.extend(fields.as_object().cloned().unwrap_or_default()));
    job
}

/// Kills a node, and checks that a job goes on from a checkpoint no earlier than its present one.
fn check_resumes(fixture: &Fixture, name: &str) -> Result<()> {
    let saved = fixture.await_job(name, |job| job.checkpointed_superstep.is_some())?.checkpointed_superstep;
    fixture.cluster.status()?.nodes[0].signal("KILL")?;
    let job = fixture.await_job(name, |job| !job.resumed_from.is_empty())?;
    let again = fixture.await_job(name, |later| later.checkpointed_superstep > job.checkpointed_superstep)?;
    ensure!(
        again.resumed_from.iter().all(|&at| Some(at) >= saved),
        "it had saved {saved:?}, but is {again:?}"
    );
    let down = fixture.cluster.status()?.nodes.iter().filter(|node| node.state != "up").count();
    ensure!(down == 1, "one node was killed, and {down} are down");
    Ok(())
}

#[test]
fn a_filter_that_fails_on_one_node_fails_its_job_before_it_runs_and_no_other() -> Result<()> {
    let fixture = Fixture::start("--nodes 4 --threads 1")?;
    let day = |vertex| if vertex == 77 { "03/01/2023" } else { "2023-01-05" };
    let vertices: String = (0..1000).map(|vertex| format!("{vertex},{}\n", day(vertex))).collect();
    let edges: String = (0..5000).map(|edge| format!("{},{}\n", edge % 1000, edge * 7 % 997)).collect();
    let load =
        fixture.command("load g").path("--edges", fixture.write("edges.csv", format!("src,dst\n{edges}"))?);
    load.path("--vertices", fixture.write("vertices.csv", format!("id,day\n{vertices}"))?).succeed()?;

    let dated = with(endless("dated"), json!({"where": "day >= '2022-09-01'"}));
    let plain = with(endless("plain"), json!({"where": "id > 1"}));
    fixture.submit("g", &[dated, plain])?.words("--checkpoint-every 20 --groups 1").succeed()?;
    let reason = fixture.await_job("dated", |job| job.state == "failed")?.error.unwrap_or_default();
    ensure!(reason.contains("03/01/2023"), "{reason}");
    check_resumes(&fixture, "plain")
}

#[test]
fn a_job_keeps_its_checkpoint_when_another_in_its_pass_is_cancelled_and_its_input_removed() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 1")?;
    fixture.load("g", &Sample::skewed(1000, 5000), "")?;
    fixture.submit("g", &[json!({"name": "cores", "algorithm": "kcore"})])?.arg("--wait").succeed()?;
    let cores = fixture.job("cores")?.id;
    let inner = with(endless("inner"), json!({"uses": {"c": cores}, "where": "c.core >= 2"}));
    fixture.submit("g", &[endless("plain"), inner])?.words("--checkpoint-every 20 --groups 1").succeed()?;

    let inner = fixture.await_job("inner", |job| job.checkpointed_superstep.is_some())?.id;
    fixture.command(&format!("cancel {inner}")).succeed()?;
    fixture.command(&format!("rm {cores}")).succeed()?;
    check_resumes(&fixture, "plain")
}

#[test]
fn a_submission_that_does_not_wait_fails_only_for_jobs_that_were_refused() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    fixture.load("g", &Sample::skewed(100, 500), "")?;
    let lost = [json!({"name": "lost", "algorithm": "bfs", "sources": [4_040_404_040u64]})];
    fixture.submit("g", &lost)?.words("--key once --wait").fail(&["4040404040"])?;
    fixture.submit("g", &lost)?.words("--key once").succeed()?;
    let misspelt = [json!({"algorithm": "cc", "where": "no_such_column > 1"})];
    fixture.submit("g", &misspelt)?.fail(&["no_such_column"])?;
    Ok(())
}
