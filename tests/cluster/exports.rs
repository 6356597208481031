//! The nodes write results to a shared folder: whole, through faults, and touching nothing that is not Phantom's.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use phantom_format::jobs::Id;
use phantom_harness::{Command, Process};
use phantom_reference::solve;
use serde_json::{Value as Json, json};

use crate::fixture::{Fixture, eventually, files_under};
use crate::samples::Sample;

fn jobs() -> Vec<Json> {
    vec![
        json!({"name": "ranks", "algorithm": "pagerank"}),
        json!({"name": "parts", "algorithm": "cc", "where": "risk > 0.6"}),
        json!({"name": "dense", "algorithm": "kcore", "k": 4}),
        json!({"name": "nobody", "algorithm": "kcore", "where": "age > 1000"}),
    ]
}

fn with_string_ids() -> Sample {
    Sample::skewed(3000, 12_000).renamed(|id| Id::Text(format!("account-{id}")))
}

/// A cluster on which batch 1 has computed [`jobs`].
fn after_a_night(sample: &Sample, flags: &str) -> Result<Fixture> {
    let fixture = Fixture::start(&format!("--nodes 4 --threads 2 {flags}"))?;
    fixture.load("g", sample, "")?;
    fixture.submit("g", &jobs())?.arg("--wait").succeed()?;
    Ok(fixture)
}

fn export(fixture: &Fixture, words: &str) -> Command {
    fixture.command(&format!("export {words}")).path("--to", fixture.path("out"))
}

fn name(path: &Path) -> &str {
    path.file_name().and_then(|name| name.to_str()).unwrap_or_default()
}

/// Every file below the destination, with the number that changes when it is written anew.
fn inodes(fixture: &Fixture) -> Result<Vec<(PathBuf, u64)>> {
    let files = files_under(&fixture.path("out"))?.into_iter();
    Ok(files.filter_map(|file| Some((file.clone(), fs::metadata(file).ok()?.ino()))).collect())
}

fn check(fixture: &Fixture, sample: &Sample, jobs: &[Json]) -> Result<()> {
    for job in jobs {
        let folder = fixture.path("out").join(job["name"].as_str().context("no name")?);
        solve(&sample.reference(), &serde_json::from_value(job.clone())?)?.check_folder(&folder)?;
        ensure!(folder.join("_SUCCESS").exists());
    }
    Ok(())
}

/// Freezes a node, and runs `fault` once the others have staged files. The export must then end by itself.
fn export_through(fixture: &Fixture, fault: impl FnOnce(&Process) -> Result<()>) -> Result<Process> {
    let frozen = fixture.cluster.status()?.nodes.remove(2);
    frozen.signal("STOP")?;
    let mut running = export(fixture, "--batch 1").spawn()?;
    let faulted = eventually(|| {
        let files = files_under(&fixture.path("out"))?;
        ensure!(files.iter().any(|file| name(file).starts_with(".staged-") && file.extension().is_none()));
        Ok(())
    })
    .and_then(|()| fault(&frozen));
    if faulted.is_err() {
        running.kill()?;
    }
    let status = running.wait()?;
    faulted?;
    ensure!(status.success(), "the export ended with {status}");
    Ok(frozen)
}

#[test]
fn exported_results_equal_the_reference_and_a_second_export_rewrites_only_what_is_damaged() -> Result<()> {
    for sample in [Sample::skewed(3000, 12_000), with_string_ids()] {
        let fixture = after_a_night(&sample, "--memory 96MiB")?;
        fixture.command("rm --graph g").succeed()?;
        export(&fixture, "--batch 1").succeed()?;
        check(&fixture, &sample, &jobs())?;
        let first = inodes(&fixture)?;
        ensure!(first.iter().all(|(file, _)| !name(file).starts_with('.')), "{first:?}");

        export(&fixture, "1 2 3 4").succeed()?;
        ensure!(inodes(&fixture)? == first);

        let parts = || first.iter().filter(|(file, _)| name(file).starts_with("part-"));
        fs::write(&parts().next().context("no part")?.0, "torn")?;
        export(&fixture, "--batch 1").succeed()?;
        check(&fixture, &sample, &jobs())?;
        let second = inodes(&fixture)?;
        ensure!(parts().skip(1).all(|part| second.contains(part)));
    }
    Ok(())
}

#[test]
fn a_later_night_replaces_an_earlier_one_and_a_failed_job_leaves_no_table() -> Result<()> {
    let sample = Sample::skewed(3000, 12_000);
    let fixture = after_a_night(&sample, "")?;
    export(&fixture, "--batch 1").succeed()?;
    let notes = fixture.write("out/ranks/notes.txt", "mine")?;

    let later = [
        json!({"name": "ranks", "algorithm": "pagerank", "where": "risk > 0.5"}),
        json!({"name": "parts", "algorithm": "bfs", "sources": [-1]}),
    ];
    fixture.submit("g", &later)?.succeed()?;
    export(&fixture, "--batch 2").fail(&["1 results were exported", "parts"])?;
    check(&fixture, &sample, &later[..1])?;
    ensure!(notes.exists() && files_under(&fixture.path("out/parts"))?.is_empty());

    // A download and an export also replace each other.
    fixture.command("result 5").path("--out", fixture.path("out/ranks")).succeed()?;
    ensure!(fixture.path("out/ranks/result.parquet").exists());
    check(&fixture, &sample, &later[..1])?;
    export(&fixture, "5").succeed()?;
    ensure!(!fixture.path("out/ranks/result.parquet").exists());
    check(&fixture, &sample, &later[..1])
}

#[test]
fn an_export_that_cannot_be_written_says_why_and_leaves_the_earlier_one() -> Result<()> {
    let fixture = after_a_night(&Sample::skewed(300, 1200), "")?;
    fixture.load("other", &Sample::grid(3), "")?;
    fixture.submit("g", &jobs()[..1])?.arg("--wait").succeed()?;
    fixture.submit("other", &[json!({"algorithm": "cc"})])?.arg("--wait").succeed()?;
    fixture.submit("g", &[json!({"name": "RISK", "algorithm": "kcore", "k": 1})])?.arg("--wait").succeed()?;
    export(&fixture, "1 2").succeed()?;
    fixture.write("out/dense/theirs.parquet", "not ours")?;
    fixture.write("out/nobody/_SUCCESS", "")?;
    fixture.write("out/nobody/part-0.csv", "not ours")?;
    let before = inodes(&fixture)?;

    for (words, clue) in [
        ("1 2 3 --with risk", "theirs.parquet"),
        ("4", "did not write"),
        ("1 --with height", "no column `height`"),
        ("1 --with risk,risk", "two columns"),
        ("1 5", "share a folder"),
        ("1 5 --join", "two columns called `ranks_rank`"),
        ("7 --join --with risk", "two columns"),
        ("1 6 --join", "one snapshot"),
        ("99", "no job 99"),
    ] {
        export(&fixture, words).fail(&[clue])?;
        ensure!(inodes(&fixture)? == before, "`export {words}` changed the destination");
    }
    let file = fixture.write("file", "")?;
    fixture.command("export 1").path("--to", file.join("below")).fail(&["cannot write"])?;
    fixture.command("rm --batch 1").succeed().map(drop)
}

#[test]
fn an_export_outlasts_a_killed_node_and_holds_on_to_its_results() -> Result<()> {
    let sample = with_string_ids();
    let fixture = after_a_night(&sample, "--failure-timeout 30s")?;
    export_through(&fixture, |frozen| {
        let files = files_under(&fixture.path("out"))?;
        ensure!(files.iter().all(|file| name(file).starts_with('.')), "{files:?}");
        fixture.command("rm 1").fail(&["being exported"])?;
        frozen.signal("KILL")
    })?;
    check(&fixture, &sample, &jobs())
}

#[test]
fn a_node_that_wakes_after_a_later_export_adds_nothing_to_it() -> Result<()> {
    let sample = Sample::skewed(3000, 12_000);
    let fixture = after_a_night(&sample, "--failure-timeout 4s")?;
    let frozen = export_through(&fixture, |_| Ok(()))?;
    check(&fixture, &sample, &jobs())?;

    let later = [json!({"name": "ranks", "algorithm": "pagerank", "damping": 0.5})];
    fixture.submit("g", &later)?.succeed()?;
    export(&fixture, "--batch 2").succeed()?;
    frozen.signal("CONT")?;
    eventually(|| {
        ensure!(fixture.cluster.status()?.nodes.iter().all(|node| node.state == "up"));
        Ok(())
    })?;
    check(&fixture, &sample, &later)
}

#[test]
fn a_new_leader_keeps_the_files_that_were_staged() -> Result<()> {
    let sample = Sample::skewed(3000, 12_000);
    let fixture = after_a_night(&sample, "--failure-timeout 30s")?;
    let mut staged = Vec::new();
    export_through(&fixture, |frozen| {
        staged = inodes(&fixture)?;
        staged.retain(|(file, _)| file.extension().is_none());
        let leader = fixture.cluster.status()?.coordinators.remove(0);
        leader.signal("KILL")?;
        frozen.signal("KILL")?;
        eventually(|| (!leader.is_alive() && !frozen.is_alive()).then_some(()).context("they are alive"))?;
        fixture.cluster.up()
    })?;
    check(&fixture, &sample, &jobs())?;
    let published = inodes(&fixture)?;
    ensure!(staged.iter().all(|(_, inode)| published.iter().any(|(_, other)| inode == other)));
    Ok(())
}

#[test]
fn a_joined_table_shares_its_folder_with_no_other_and_only_another_replaces_it() -> Result<()> {
    let fixture = after_a_night(&Sample::skewed(300, 1200), "")?;
    let result =
        |words: &str, to: &str| fixture.command(&format!("result {words}")).path("--out", fixture.path(to));
    export(&fixture, "1 2").succeed()?;
    let before = inodes(&fixture)?;
    export(&fixture, "1 2 --join").fail(&["read as part of the table"])?;
    result("1 --top 1", "out/ranks").fail(&["a few chosen rows"])?;
    ensure!(inodes(&fixture)? == before);

    fs::remove_dir_all(fixture.path("out"))?;
    for jobs in ["1 2", "1"] {
        export(&fixture, &format!("{jobs} --join")).succeed()?;
        let before = inodes(&fixture)?;
        export(&fixture, "1 2").fail(&["is a table"])?;
        result("1", "out/ranks").fail(&["is a table"])?;
        result("1 --top 1", "out").fail(&["joined export"])?;
        result("1", "out").fail(&["joined export"])?;
        ensure!(inodes(&fixture)? == before);
    }
    Ok(())
}

#[test]
fn a_batch_that_has_lost_a_job_is_not_exported_as_if_it_were_whole() -> Result<()> {
    let sample = Sample::skewed(300, 1200);
    let fixture = after_a_night(&sample, "")?;
    fixture.command("rm 1").succeed()?;
    export(&fixture, "--batch 1 --join").fail(&["1 jobs of batch 1 have been removed"])?;
    ensure!(!fixture.path("out").exists());
    export(&fixture, "--batch 1").fail(&["1 jobs of batch 1 have been removed"])?;
    check(&fixture, &sample, &jobs()[1..])
}

#[test]
fn a_failed_jobs_earlier_table_goes_even_if_the_export_is_refused_another_folder() -> Result<()> {
    let fixture = after_a_night(&Sample::skewed(300, 1200), "")?;
    export(&fixture, "2").succeed()?;
    fixture.write("out/ranks/theirs.parquet", "not ours")?;
    let later = [jobs().remove(0), json!({"name": "parts", "algorithm": "bfs", "sources": [-1]})];
    fixture.submit("g", &later)?.arg("--wait").fail(&[])?;
    export(&fixture, "--batch 2").fail(&["theirs.parquet"])?;
    ensure!(files_under(&fixture.path("out/parts"))?.is_empty());
    Ok(())
}

#[test]
fn a_batch_that_was_finished_on_a_reloaded_snapshot_is_exported() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1 --failure-timeout 60s")?;
    let load = || fixture.command("load g --model rmat --edges 1000").succeed();
    load()?;
    let jobs = [
        json!({"name": "early", "algorithm": "cc"}),
        json!({"name": "late", "algorithm": "degree"}),
        json!({"name": "reader", "algorithm": "cc", "uses": {"e": "early"}, "where": "e.id > 3"}),
    ];
    // No job can be done while one of the two nodes is frozen.
    let nodes = fixture.cluster.status()?.nodes;
    nodes[0].signal("STOP")?;
    fixture.submit("g", &jobs)?.succeed()?;
    fixture.command("cancel --batch 1").succeed()?;
    nodes[0].signal("CONT")?;
    fixture.command("rerun 1").succeed()?;
    fixture.await_job("early", |job| job.state == "done")?;

    fixture.command("rm --graph g").succeed()?;
    load()?;
    fixture.command("rerun --batch 1").succeed()?;
    fixture.await_job("late", |job| job.state == "done")?;
    // It reads a result of the first snapshot, which has the same vertices.
    let reader = fixture.await_job("reader", |job| job.state == "done")?.id;
    fixture
        .submit("g", &[json!({"name": "direct", "algorithm": "cc", "where": "id > 3"})])?
        .arg("--wait")
        .succeed()?;
    let rows = |id| fixture.command(&format!("result {id} --top 1000")).succeed().map(|run| run.stdout);
    ensure!(rows(reader)? == rows(fixture.job("direct")?.id)?);
    export(&fixture, "--batch 1").succeed()?;
    for name in ["early", "late", "reader"] {
        ensure!(fixture.path("out").join(name).join("_SUCCESS").exists(), "{name} has no table");
    }
    fixture.command("export --batch 1 --join").path("--to", fixture.path("joined")).succeed()?;
    ensure!(fixture.path("joined/_SUCCESS").exists());
    Ok(())
}
