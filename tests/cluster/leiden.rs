//! `leiden` has no one right answer, but a job must give the same one wherever it runs and whatever befalls it.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use phantom_format::jobs::Id;
use serde_json::{Value as Json, json};

use crate::fixture::Fixture;
use crate::samples::Sample;

/// The flags of a cluster, and those of its loads.
const CLUSTERS: [(&str, &str); 3] = [
    ("--nodes 1 --threads 3", ""),
    ("--nodes 3 --threads 1 --memory 256MiB", "--mirroring none"),
    ("--nodes 2 --threads 2", "--mirroring full"),
];

/// Too large for its first levels to be copied to every node.
fn sample() -> Sample {
    Sample::skewed(14_000, 30_000)
}

/// Checks the result of a job, and gives its rows.
fn rows(fixture: &Fixture, sample: &Sample, job: &Json) -> Result<BTreeSet<String>> {
    let name = job["name"].as_str().expect("the job has a name");
    let id = fixture.await_job(name, |job| job.state == "done")?.id;
    fixture.check_result(name, &sample.reference(), job)?;
    let top: Vec<Json> = fixture.command(&format!("result {id} --top 100000")).json()?;
    ensure!(top.len() > 1000, "{top:?}");
    Ok(top.iter().map(Json::to_string).collect())
}

#[test]
fn a_job_gives_the_same_communities_on_any_cluster_and_another_seed_does_not() -> Result<()> {
    let jobs = [
        json!({"name": "whole", "algorithm": "leiden"}),
        json!({"name": "seeded", "algorithm": "leiden", "seed": 1}),
        json!({"name": "part", "algorithm": "leiden", "resolution": 2, "where": "risk > 0.5"}),
    ];
    let samples = [("ints", sample()), ("texts", sample().renamed(|id| Id::Text(format!("account-{id}"))))];
    let mut first = None;
    for (cluster, load) in CLUSTERS {
        let fixture = Fixture::start(cluster)?;
        let mut answers = Vec::new();
        for (graph, sample) in &samples {
            fixture.load(graph, sample, load)?;
            fixture.submit(graph, &jobs)?.words("--groups 1 --wait").succeed()?;
            for job in &jobs {
                answers.push(rows(&fixture, sample, job)?);
            }
        }
        ensure!(answers[0] != answers[1], "the seed changes nothing");
        ensure!(*first.get_or_insert_with(|| answers.clone()) == answers, "they differ on {cluster}");
    }
    Ok(())
}

#[test]
fn a_job_that_resumes_without_a_killed_node_gives_the_same_communities() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 1")?;
    let sample = sample();
    fixture.load("g", &sample, "")?;
    let [struck, calm] = ["struck", "calm"].map(|name| json!({"name": name, "algorithm": "leiden"}));
    let victim = fixture.cluster.status()?.nodes.remove(1);
    fixture.submit("g", std::slice::from_ref(&struck))?.words("--groups 1 --checkpoint-every 1").succeed()?;
    fixture.await_job("struck", |job| job.superstep >= 6)?;
    victim.signal("KILL")?;
    let after_the_kill = rows(&fixture, &sample, &struck)?;
    let status = fixture.job("struck")?;
    ensure!(status.resumed_from.iter().any(|&superstep| superstep > 0), "{status:?}");

    fixture.submit("g", std::slice::from_ref(&calm))?.succeed()?;
    ensure!(rows(&fixture, &sample, &calm)? == after_the_kill, "the kill changed the answer");
    Ok(())
}

#[test]
fn an_unknown_weight_or_a_negative_resolution_fails_that_job_alone() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let sample = Sample::skewed(30, 60);
    fixture.load("g", &sample, "")?;
    let jobs = [
        json!({"name": "weighted", "algorithm": "leiden", "weight": "amount"}),
        json!({"name": "negative", "algorithm": "leiden", "resolution": -1}),
        json!({"algorithm": "leiden", "resolution": 0}),
        json!({"algorithm": "leiden", "resolution": 1e300}),
        json!({"algorithm": "leiden", "where": "risk > 2"}),
    ];
    fixture.check("g", &sample.reference(), &jobs, "")?;
    ensure!(fixture.job("weighted")?.error.unwrap_or_default().contains("edge column"));
    ensure!(fixture.job("negative")?.error.unwrap_or_default().contains("0 or more"));
    Ok(())
}
