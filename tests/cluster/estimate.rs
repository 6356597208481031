//! `estimate` knows from counts alone what the operating system will see.

use anyhow::{Context, Result};
use phantom_harness::Command;
use serde_json::{Value as Json, json};

use crate::fixture::{BINARY, Fixture};

fn estimate(figure: &str, counts: &str) -> Result<u64> {
    let estimate: Json = Command::new(BINARY, "estimate").words(counts).json()?;
    estimate[figure].as_u64().with_context(|| format!("no {figure} in {estimate}"))
}

/// The largest peak of a node that loads a graph and runs the five algorithms one by one.
fn peak(flags: &str) -> Result<u64> {
    let bench = "bench --mix five --no-sharing --no-verify --in-cluster --pad-bytes 0 --threads 2";
    let figures: Json = Command::new(BINARY, bench).words(flags).json()?;
    figures["largest_node_bytes"].as_u64().context("no peak")
}

#[test]
fn a_nodes_peak_is_predicted_within_a_fifth() -> Result<()> {
    let predicted = estimate("peak_bytes", "--vertices 1.5e6 --edges 3e7 --nodes 3")?;
    let measured = peak("--model chung-lu --edges 3e7 --nodes 3")?;
    assert!(predicted.abs_diff(measured) <= measured / 5, "predicted {predicted}, measured {measured}");
    Ok(())
}

#[test]
fn the_limit_that_it_advises_is_enough() -> Result<()> {
    let limit = estimate("limit_bytes", "--vertices 5e5 --edges 1e7 --nodes 3")?;
    assert!(peak(&format!("--model payments --edges 1e7 --nodes 3 --memory {limit}"))? <= limit);
    Ok(())
}

/// Edges between vertices that are drawn evenly, so that few of them share a message slot.
fn without_hubs(vertices: u64, edges: u64) -> String {
    let mix = |x: u64| (x ^ x >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let end = |number: u64| (mix(mix(number)) >> 32) % vertices;
    (0..edges).map(|edge| format!("{},{}\n", end(2 * edge), end(2 * edge + 1))).collect()
}

/// Starts the cluster again with the limit that is estimated for a job on the snapshot `g`, and runs that job.
fn run_in_estimated_limit(fixture: &Fixture, job: Json) -> Result<()> {
    let batch = fixture.write("batch.jsonl", job.to_string())?;
    let estimate: Json = fixture.command("estimate g").path("--jobs", batch).json()?;
    let limit = estimate["limit_bytes"].as_u64().context("no limit")?;

    let cluster = |words: &str| Command::new(BINARY, words).path("--dir", fixture.path("cluster"));
    cluster("down").succeed()?;
    cluster(&format!("up --memory {limit}")).succeed()?;
    fixture.submit("g", &[job])?.arg("--wait").succeed()?;
    assert_eq!(fixture.job("job")?.resumed_from, [0; 0]);
    for node in fixture.cluster.status()?.nodes {
        assert!(node.peak_memory()? <= limit);
    }
    Ok(())
}

#[test]
fn the_limit_for_a_snapshot_runs_its_job_without_hubs_and_with_many_threads() -> Result<()> {
    for (flags, algorithm) in [("--nodes 8 --threads 1", "cc"), ("--nodes 2 --threads 32", "triangles")] {
        let fixture = Fixture::start(&format!("{flags} --failure-timeout 60s"))?;
        let edges = fixture.write("edges.csv", without_hubs(1_000_000, 5_000_000))?;
        fixture.command("load g").path("--edges", edges).succeed()?;
        run_in_estimated_limit(&fixture, json!({"name": "job", "algorithm": algorithm}))?;
    }
    Ok(())
}

#[test]
fn the_limit_for_a_snapshot_runs_a_search_among_long_ids() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 4 --failure-timeout 60s")?;
    let id = |number: usize| format!("{number:01500}");
    let pairs =
        String::from_iter((0..60_000).map(|pair| format!("v{},v{}\n", id(2 * pair), id(2 * pair + 1))));
    fixture
        .command("load g")
        .path("--edges", fixture.write("edges.csv", format!("src,dst\n{pairs}"))?)
        .succeed()?;
    run_in_estimated_limit(
        &fixture,
        json!({"name": "job", "algorithm": "bfs", "sources": [format!("v{}", id(0))]}),
    )
}
