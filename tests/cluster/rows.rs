//! The nodes pick a few rows of a result: the leading ones, those of some vertices, or a path.

use anyhow::{Context, Result, ensure};
use phantom_format::jobs::Id;
use serde_json::{Value as Json, json};

use crate::fixture::Fixture;
use crate::samples::Sample;

fn rows(fixture: &Fixture, words: &str) -> Result<Vec<Json>> {
    fixture.command(&format!("result {words}")).json()
}

/// Every row, in the order of the leading ones. So many are picked by the client, from the whole result.
fn all_rows(fixture: &Fixture, job: usize) -> Result<Vec<Json>> {
    rows(fixture, &format!("{job} --top 1000000 --with risk,region"))
}

fn bare(id: &Json) -> String {
    id.as_str().map_or_else(|| id.to_string(), str::to_owned)
}

fn after_a_night(rename: fn(i64) -> Id, flags: &str) -> Result<Fixture> {
    let fixture = Fixture::start(&format!("--nodes 4 --threads 1 {flags}"))?;
    fixture.load("g", &Sample::skewed(3000, 6000).renamed(rename), "")?;
    let jobs = [
        json!({"algorithm": "bfs", "sources": [rename(0)], "paths": true}),
        json!({"algorithm": "pagerank"}),
        json!({"algorithm": "cc", "where": "risk > 0.5"}),
        json!({"algorithm": "kcore", "k": 3}),
        json!({"algorithm": "kcore", "where": "age > 1000"}),
    ];
    fixture.submit("g", &jobs)?.arg("--wait").succeed()?;
    Ok(fixture)
}

/// Checks each way of picking against the whole result of a job.
fn check_picks(fixture: &Fixture, job: usize, all: &[Json], stranger: &str) -> Result<()> {
    let picked = |words: String| rows(fixture, &format!("{job} --with risk,region {words}"));
    for count in [0, 7, 10_000] {
        ensure!(
            picked(format!("--top {count}"))? == all[..count.min(all.len())],
            "the top {count} of job {job}"
        );
    }
    let some: Vec<_> = all.iter().rev().step_by(97).cloned().collect();
    let ids: Vec<_> = some.iter().chain(&some).map(|row| bare(&row["id"])).chain([stranger.into()]).collect();
    ensure!(picked(format!("--ids {}", ids.join(",")))? == some, "some rows of job {job}");

    if let Some(farthest) = all.last().filter(|row| row.get("parent").is_some()) {
        let parent_of = |row: &&Json| all.iter().find(|other| other["id"] == row["parent"]);
        let mut path: Vec<_> = std::iter::successors(Some(farthest), parent_of).cloned().collect();
        path.reverse();
        ensure!(path.len() > 3 && picked(format!("--path-to {}", bare(&farthest["id"])))? == path);
    }
    Ok(())
}

#[test]
fn picked_rows_are_those_of_the_whole_result() -> Result<()> {
    let negative: fn(i64) -> Id = |id| Id::Int(-id);
    for (rename, stranger) in [(negative, "5"), (|id| Id::Text(format!("account-{id}")), "nobody")] {
        let fixture = after_a_night(rename, "--memory 96MiB")?;
        (1..=5).try_for_each(|job| check_picks(&fixture, job, &all_rows(&fixture, job)?, stranger))?;
        fixture.command("rm --graph g").succeed()?;
        ensure!(rows(&fixture, "3 --top 2")?.len() == 2);
    }
    Ok(())
}

#[test]
fn rows_are_picked_past_a_frozen_node_and_a_dead_one() -> Result<()> {
    let fixture = after_a_night(|id| Id::Text(format!("account-{id}")), "--failure-timeout 30s")?;
    let search = all_rows(&fixture, 1)?;
    let components = all_rows(&fixture, 3)?;
    let node = fixture.cluster.status()?.nodes.remove(1);
    for signal in ["STOP", "KILL"] {
        node.signal(signal)?;
        check_picks(&fixture, 1, &search, "nobody")?;
        ensure!(rows(&fixture, "3 --top 7 --with risk,region")? == components[..7]);
    }
    Ok(())
}

#[test]
fn a_path_longer_than_one_answer_is_followed_to_its_source() -> Result<()> {
    let length = phantom_api::MAX_ROWS as i64 + 50;
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    fixture.load("g", &Sample::new([], (0..length).map(|id| (id, id + 1))), "")?;
    fixture
        .submit("g", &[json!({"algorithm": "bfs", "sources": [0], "paths": true})])?
        .arg("--wait")
        .succeed()?;
    let path = rows(&fixture, &format!("1 --path-to {length}"))?;
    ensure!(path.iter().map(|row| row["id"].as_i64()).eq((0..=length).map(Some)));
    Ok(())
}

#[test]
fn rows_that_cannot_be_picked_are_refused_with_the_reason() -> Result<()> {
    let fixture = after_a_night(Id::Int, "")?;
    for (words, clue) in [
        ("2 --path-to 1", "\"paths\": true"),
        ("1 --path-to -7", "did not reach -7"),
        ("1 --ids 1,ann", "ids here are integers"),
        ("1 --ids 1 --with height", "no column `height`"),
        ("1 --ids 1 --top 3", "cannot be used with"),
        ("1 --with risk", "required"),
    ] {
        fixture.command(&format!("result {words}")).fail(&[clue])?;
    }
    fixture.command("result 1 --ids").arg(vec!["1"; 10_001].join(",")).fail(&["at most 10000"])?;

    // Leading rows that are too wide for one answer are picked by the client instead.
    let notes: String = (0..6).map(|id| format!("{id},{}\n", "x".repeat(900_000))).collect();
    let vertices = fixture.write("wide.csv", format!("id,notes\n{notes}"))?;
    fixture
        .command("load wide")
        .path("--edges", fixture.write("edge.csv", "0,1\n")?)
        .path("--vertices", vertices)
        .succeed()?;
    fixture.submit("wide", &[json!({"algorithm": "cc"})])?.arg("--wait").succeed()?;
    fixture.command("result 6 --ids 0,1,2,3,4,5 --with notes").fail(&["more than 4 MiB"])?;
    let wide = rows(&fixture, "6 --top 6 --with notes")?;
    ensure!(wide.get(5).and_then(|row| row["notes"].as_str()).context("no notes")?.len() == 900_000);
    Ok(())
}

#[test]
fn rows_that_would_not_fit_in_memory_are_refused_before_they_are_gathered() -> Result<()> {
    const LIMIT_MIB: u64 = 128;
    let fixture = Fixture::start(&format!("--nodes 2 --threads 1 --memory {LIMIT_MIB}MiB"))?;
    // Every row names its component by one long id, and a few rows have all of a column's width.
    let path: String = (0..4000).map(|v| format!("v{v},v{}\n", v + 1)).collect();
    let edges = fixture.write("edges.csv", format!("src,dst\n{},v0\n{path}", "a".repeat(100_000)))?;
    let notes: String = (0..3).map(|v| format!("v{v},{}\n", "x".repeat(900_000))).collect();
    let vertices = fixture.write("vertices.csv", format!("id,notes\n{notes}"))?;
    fixture.command("load g").path("--edges", edges).path("--vertices", vertices).succeed()?;
    let jobs = [json!({"algorithm": "cc"}), json!({"algorithm": "degree"})];
    fixture.submit("g", &jobs)?.arg("--wait").succeed()?;

    let ids = Vec::from_iter((0..4000).map(|v| format!("v{v}"))).join(",");
    fixture.command("result 1 --ids").arg(&ids).fail(&["more than 4 MiB"])?;
    let uneven = rows(&fixture, &format!("2 --with notes --ids {ids}"))?;
    let widths = uneven.iter().map(|row| row["notes"].as_str().map_or(0, str::len));
    ensure!(widths.eq((0..4000).map(|v| if v < 3 { 900_000 } else { 0 })));
    for node in fixture.cluster.status()?.nodes {
        let peak = node.peak_memory()? >> 20;
        ensure!(peak < LIMIT_MIB, "{} reached {peak} MiB", node.id);
    }
    Ok(())
}

#[test]
fn a_column_that_is_wider_than_memory_is_refused_before_it_is_gathered() -> Result<()> {
    const LIMIT_MIB: u64 = 128;
    let fixture = Fixture::start(&format!("--nodes 2 --threads 1 --memory {LIMIT_MIB}MiB"))?;
    let load = "load wide --model chung-lu --edges 6000 --vertex-count 6000 --pad-bytes 150000";
    fixture.command(load).succeed()?;
    fixture.submit("wide", &[json!({"algorithm": "degree"})])?.arg("--wait").succeed()?;
    let ids = Vec::from_iter(rows(&fixture, "1 --top 6000")?.iter().map(|row| row["id"].to_string()));
    fixture.command("result 1 --with padding --ids").arg(ids.join(",")).fail(&["more than 4 MiB"])?;
    for node in fixture.cluster.status()?.nodes {
        let peak = node.peak_memory()? >> 20;
        ensure!(peak < LIMIT_MIB * 3 / 4, "{} reached {peak} MiB", node.id);
    }
    Ok(())
}
