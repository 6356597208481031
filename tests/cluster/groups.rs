//! Groups of nodes that each hold the graph give the same answers as one, and fail apart.

use anyhow::{Result, ensure};
use phantom_format::jobs::Id;
use serde_json::{Value as Json, json};

use crate::fixture::{Fixture, eventually};
use crate::samples::Sample;

const FILTERS: &[Option<&str>] = &[None, Some("risk >= 0.25"), Some("age > 1000")];

#[test]
fn any_number_of_groups_agrees_with_the_reference() -> Result<()> {
    let fixture = Fixture::start("--nodes 6 --threads 1")?;
    let sample = Sample::skewed(3000, 30_000);
    fixture.load("g", &sample, "")?;
    for groups in [2, 6, 1, 4] {
        fixture.check("g", &sample.reference(), &sample.jobs(FILTERS), &format!("--groups {groups}"))?;
        let report: Json = fixture.command("report").json()?;
        ensure!(report["groups"] == groups, "{report}");
        ensure!(report["message_bytes"].as_u64() > Some(0), "{report}");
        ensure!(report["bytes_sent"].as_u64() > report["message_bytes"].as_u64(), "{report}");
    }
    Ok(())
}

#[test]
fn groups_find_string_ids_on_the_nodes_that_store_them() -> Result<()> {
    let fixture = Fixture::start("--nodes 5 --threads 1")?;
    let sample = Sample::skewed(2000, 10_000).renamed(|id| Id::Text(format!("account-{id}")));
    fixture.load("g", &sample, "")?;
    fixture.check("g", &sample.reference(), &sample.jobs(&[None, Some("id >= 'account-1'")]), "--groups 5")
}

#[test]
fn no_groups_at_all_are_refused() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    fixture.load("g", &Sample::grid(3), "")?;
    let run = fixture.submit("g", &[json!({"algorithm": "cc"})])?.words("--groups 0").run()?;
    ensure!(!run.status.success() && fixture.cluster.jobs()?.is_empty(), "{}", run.stderr);
    Ok(())
}

#[test]
fn a_killed_node_interrupts_one_group_and_the_others_go_on_checkpointing() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 1")?;
    fixture.load("g", &Sample::skewed(20_000, 200_000), "")?;
    let endless = |damping| json!({"algorithm": "pagerank", "iterations": 1_000_000_000, "damping": damping});
    for damping in [0.5, 0.6, 0.7] {
        fixture.submit("g", &[endless(damping)])?.words("--groups 3 --checkpoint-every 20").succeed()?;
        eventually(|| {
            let jobs = fixture.cluster.jobs()?;
            ensure!(jobs.iter().all(|job| job.checkpointed_superstep.is_some()), "{jobs:?}");
            Ok(())
        })?;
    }
    fixture.cluster.status()?.nodes[0].signal("KILL")?;
    let before = eventually(|| {
        let jobs = fixture.cluster.jobs()?;
        ensure!(jobs.iter().any(|job| !job.resumed_from.is_empty()), "{jobs:?}");
        Ok(jobs)
    })?;
    let after = eventually(|| {
        let jobs = fixture.cluster.jobs()?;
        let mut pairs = jobs.iter().zip(&before);
        ensure!(pairs.all(|(now, then)| now.checkpointed_superstep > Some(then.superstep)), "{jobs:?}");
        Ok(jobs)
    })?;
    let resumed: Vec<_> = after.iter().flat_map(|job| &job.resumed_from).collect();
    ensure!(matches!(resumed[..], [&superstep] if superstep > 0), "{after:?}");
    Ok(())
}
