//! Jobs that drop their isolated vertices, whether they look only at their sources or at the whole graph.

use anyhow::{Context, Result};
use phantom_harness::Command;
use serde_json::{Value as Json, json};

use crate::fixture::{BINARY, Fixture};
use crate::questions::{ACCOUNTS, COLUMNS, HUB, NAMES, Name, bytes_sent, write_payments};
use crate::samples::noise;

/// Each is a `where` and an `edge_where`. The last keeps only rows that have no time.
const FILTERS: [[Option<&str>; 2]; 5] = [
    [None, None],
    [Some("score > 6"), None],
    [None, Some("ts < TIMESTAMP '2026-03-03 00:00:00'")],
    [Some("score > 2"), Some("amount > 800")],
    [None, Some("ts IS NULL")],
];

fn dropping(jobs: &[Json]) -> Vec<Json> {
    let filtered = |job: &Json| {
        FILTERS.map(|[of_vertices, of_edges]| {
            let mut job = job.clone();
            job["isolated"] = "drop".into();
            job["where"] = json!(of_vertices);
            job["edge_where"] = json!(of_edges);
            job
        })
    };
    jobs.iter().flat_map(filtered).collect()
}

fn questions(name: Name) -> Vec<Json> {
    let mut jobs = dropping(&[
        json!({"algorithm": "bfs", "max_depth": 1}),
        json!({"algorithm": "cycles", "time": "ts", "max_length": 2}),
        json!({"algorithm": "temporal_reach", "time": "ts", "max_depth": 1}),
        json!({"algorithm": "aggregate", "values": {"paid": "sum(amount)"}}),
    ]);
    for job in &mut jobs {
        job["sources"] = (0..12).map(|it| name(77 + 1100 * it)).chain([name(ACCOUNTS - 5)]).collect();
        job["missing_sources"] = "skip".into();
    }
    jobs
}

#[test]
fn jobs_that_drop_isolated_vertices_give_the_references_answers() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 1")?;
    for (graph, name) in NAMES {
        let mut jobs = dropping(&[
            json!({"algorithm": "cc"}),
            json!({"algorithm": "pagerank", "iterations": 3}),
            json!({"algorithm": "scc"}),
            json!({"algorithm": "degree", "sources": [name(HUB), name(HUB - 1)], "missing_sources": "skip"}),
            json!({"algorithm": "bfs", "sources_where": "score = 7", "max_depth": 1}),
        ]);
        jobs.extend([
            json!({"algorithm": "cc"}),
            json!({"algorithm": "pagerank", "iterations": 3}),
            json!({"algorithm": "triangles", "where": "town = 12", "edge_where": "amount > 800", "isolated": "drop"}),
            json!({"algorithm": "kcore", "edge_where": "src < dst AND amount > 800", "isolated": "drop"}),
        ]);
        jobs.extend(questions(name));
        let flags = ["--groups 1 --no-sharing", "--groups 1"];
        fixture.load_and_verify(graph, &write_payments(&fixture, name)?, COLUMNS, &jobs, flags)?;
    }
    Ok(())
}

#[test]
fn a_question_about_a_few_sources_looks_only_at_their_rows() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 1")?;
    let pair = |row: u64| format!("{},{},{row}\n", noise(2 * row) % 50_000, noise(2 * row + 1) % 50_000);
    let edges =
        fixture.write("edges.csv", format!("src,dst,t\n{}", String::from_iter((0..300_000).map(pair))))?;
    fixture.command("load g --edge-columns t").path("--edges", edges).succeed()?;
    let sent = |isolated: &str| {
        let job = json!({"algorithm": "temporal_reach", "time": "t", "max_depth": 1, "sources": [7, 8],
            "missing_sources": "skip", "where": "id > 5", "edge_where": "t > 1000", "isolated": isolated});
        fixture.submit("g", &[job])?.words("--wait --groups 1").succeed()?;
        Ok::<_, anyhow::Error>(bytes_sent(&fixture, 1)?[0])
    };
    sent("drop")?;
    // On the whole graph it would send a bit for each cut edge.
    let [dropping, keeping] = [sent("drop")?, sent("keep")?];
    assert!(dropping < keeping + 5000, "{dropping} bytes against {keeping}");
    Ok(())
}

#[test]
fn only_what_a_job_needs_can_fail_it() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let edges = fixture.write("edges.csv", format!("src,dst,n\n1,2,5\n2,3,7\n5,6,{}\n", i64::MAX))?;
    let vertices = fixture.write("vertices.csv", format!("id,x\n1,1\n9,{}\n", i64::MAX))?;
    fixture
        .command("load g --edge-columns n")
        .path("--edges", edges)
        .path("--vertices", vertices)
        .succeed()?;
    let paid = |source| json!({"algorithm": "aggregate", "values": {"n": "count(*)"}, "edge_where": "n + 1 > 0", "sources": [source]});
    let cases = [
        (paid(2), true),
        // Whether it is isolated depends on a row that the aggregate does not read.
        (paid(6), false),
        (json!({"algorithm": "cc", "edge_where": "n + 1 > 0"}), false),
        (json!({"algorithm": "cc", "edge_where": "n + 1 > 0", "where": "id < 6"}), true),
        (json!({"algorithm": "bfs", "sources_where": "x + 1 > 0"}), true),
        (json!({"algorithm": "summary", "by": "id", "values": {"x": "sum(x + 1)"}}), true),
    ];
    for flags in ["--wait", "--wait --no-sharing"] {
        for (mut job, succeeds) in cases.clone() {
            job["isolated"] = "drop".into();
            let command = fixture.submit("g", &[job])?.words(flags);
            if succeeds { command.succeed().map(drop)? } else { command.fail(&["overflow"]).map(drop)? }
        }
    }
    Ok(())
}

#[test]
fn an_estimate_allows_for_finding_the_isolated_vertices() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let limit = |isolated: &str| {
        let jobs = folder.path().join(isolated);
        std::fs::write(&jobs, json!({"name": "a", "algorithm": "cc", "isolated": isolated}).to_string())?;
        let estimate =
            Command::new(BINARY, "estimate --vertices 1e8 --edges 2e9 --nodes 8").path("--jobs", jobs);
        estimate.json::<Json>()?["state_bytes"].as_u64().context("no figure")
    };
    assert!(limit("drop")? > limit("keep")?);
    Ok(())
}
