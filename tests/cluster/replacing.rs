//! No command deletes a table unless it is asked to, and none deletes a later batch's.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use phantom_harness::Command;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::fixture::{Fixture, files_under};

fn start() -> Result<Fixture> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    fixture.command("load g").path("--edges", fixture.write("edges.csv", "1,2\n")?).succeed()?;
    Ok(fixture)
}

/// Submits `parts`, and `near`, which fails unless `source` is 1 or 2.
fn night(fixture: &Fixture, source: u64) -> Result<Command> {
    let near = json!({"name": "near", "algorithm": "bfs", "sources": [source]});
    Ok(fixture.submit("g", &[json!({"name": "parts", "algorithm": "cc"}), near])?.arg("--wait"))
}

/// Ends a command with the folder `out`, and without the variable that tests otherwise have.
fn into(fixture: &Fixture, command: Command, below: &str) -> Command {
    command.env("PHANTOM_REPLACE", "0").arg(fixture.path("out").join(below))
}

fn contents(fixture: &Fixture) -> Result<BTreeMap<PathBuf, Vec<u8>>> {
    files_under(&fixture.path("out"))?.into_iter().map(|file| Ok((file.clone(), fs::read(file)?))).collect()
}

#[test]
fn without_the_flag_a_command_that_would_delete_a_table_neither_submits_nor_writes() -> Result<()> {
    let fixture = start()?;
    night(&fixture, 1)?.succeed()?;
    night(&fixture, 2)?.words("--key second").succeed()?;
    night(&fixture, 77)?.fail(&[])?;
    into(&fixture, fixture.command("export 2 --to"), "").succeed()?;
    let before = contents(&fixture)?;
    for (command, below) in [
        (night(&fixture, 2)?.words("--out"), ""),
        (night(&fixture, 2)?.words("--key new --out"), ""),
        (night(&fixture, 2)?.words("--key second --out"), ""),
        (fixture.command("export --batch 2 --to"), ""),
        (fixture.command("export --batch 3 --to"), ""),
        (fixture.command("export 1 4 --to"), ""),
        (fixture.command("export 4 --join --to"), "near"),
        (fixture.command("result --batch 2 --out"), ""),
        (fixture.command("result --batch 3 --out"), ""),
        (fixture.command("result 4 --out"), "near"),
        (fixture.command("result 6 --out"), "near"),
    ] {
        into(&fixture, command, below).fail(&["--replace"])?;
        ensure!(contents(&fixture)? == before && !fixture.path("out/parts").exists());
        ensure!(fixture.cluster.jobs()?.len() == 6);
    }
    into(&fixture, fixture.command("export --batch 2 --replace --to"), "").succeed()?;
    ensure!(before.keys().all(|file| file.ends_with("_SUCCESS") || !file.exists()));
    Ok(())
}

#[test]
fn a_retry_needs_no_flag() -> Result<()> {
    let fixture = start()?;
    for _ in 0..2 {
        into(&fixture, night(&fixture, 1)?.words("--key night --out"), "").succeed()?;
    }
    for words in ["result --batch 1 --out", "export --batch 1 --to", "export --batch 1 --join --to"] {
        into(&fixture, fixture.command(words), "").succeed()?;
        let before = contents(&fixture)?;
        into(&fixture, fixture.command(words), "").succeed()?;
        ensure!(contents(&fixture)? == before);
        fs::remove_dir_all(fixture.path("out"))?;
    }
    Ok(())
}

#[test]
fn an_earlier_batch_leaves_a_later_table_even_with_the_flag() -> Result<()> {
    let fixture = start()?;
    night(&fixture, 77)?.words("--key first").fail(&[])?;
    into(&fixture, night(&fixture, 1)?.arg("--out"), "").succeed()?;
    let before = contents(&fixture)?;
    for command in [
        night(&fixture, 77)?.words("--key first --replace --out"),
        fixture.command("result --batch 1 --replace --out"),
        fixture.command("export --batch 1 --replace --to"),
    ] {
        into(&fixture, command, "").fail(&["a later batch"])?;
        ensure!(contents(&fixture)? == before);
    }
    Ok(())
}

#[test]
fn a_command_that_is_stopped_while_it_sets_tables_aside_leaves_none_under_its_name() -> Result<()> {
    let fixture = start()?;
    let night = |iterations: u64| {
        let job =
            |number| json!({"name": format!("j{number}"), "algorithm": "pagerank", "iterations": iterations});
        anyhow::Ok(
            fixture.submit("g", &Vec::from_iter((0..100).map(job)))?.path("--out", fixture.path("out")),
        )
    };
    night(1)?.succeed()?;
    let mut stopped = night(1 << 40)?.spawn()?;
    while !fixture.path("out/.earlier-j0").exists() {
        ensure!(stopped.try_wait()?.is_none(), "the command has ended");
        std::thread::sleep(Duration::from_millis(1));
    }
    kill_process(Pid::from_child(&stopped), Signal::TERM)?;
    ensure!(!stopped.wait()?.success());
    ensure!((0..100).all(|number| !fixture.path(&format!("out/j{number}/_SUCCESS")).exists()));
    Ok(())
}

#[test]
fn a_command_that_is_killed_as_its_batch_is_accepted_leaves_no_table_under_its_name() -> Result<()> {
    let fixture = start()?;
    let job = |number| json!({"name": format!("j{number}"), "algorithm": "cc"});
    let jobs = Vec::from_iter((0..100).map(job));
    into(&fixture, fixture.submit("g", &jobs)?.arg("--out"), "").succeed()?;
    let endless =
        |number| json!({"name": format!("j{number}"), "algorithm": "pagerank", "iterations": 1u64 << 40});
    let command = fixture.submit("g", &Vec::from_iter((0..100).map(endless)))?;
    let mut killed = into(&fixture, command.words("--key second --replace --out"), "").spawn()?;
    while fixture.command("jobs --batch 2").succeed().is_err() {
        ensure!(killed.try_wait()?.is_none(), "the command has ended");
    }
    killed.kill()?;
    killed.wait()?;
    for number in 0..100 {
        ensure!(!fixture.path(&format!("out/j{number}/_SUCCESS")).exists());
        ensure!(fixture.path(&format!("out/.earlier-j{number}/_SUCCESS")).exists());
    }
    Ok(())
}

#[test]
fn an_earlier_batch_does_not_fill_the_folder_of_a_later_job_that_has_failed() -> Result<()> {
    let fixture = start()?;
    night(&fixture, 1)?.words("--key first").succeed()?;
    into(&fixture, night(&fixture, 77)?.arg("--out"), "").fail(&["no result"])?;
    for command in [
        night(&fixture, 1)?.words("--key first --out"),
        night(&fixture, 1)?.words("--key first --replace --out"),
        fixture.command("result --batch 1 --out"),
    ] {
        into(&fixture, command, "").fail(&["a later batch"])?;
        ensure!(!fixture.path("out/near").exists());
    }
    Ok(())
}

#[test]
fn a_batch_that_has_lost_a_job_is_not_downloaded_as_if_it_were_whole() -> Result<()> {
    let fixture = start()?;
    night(&fixture, 1)?.succeed()?;
    fixture.command("rm 1").succeed()?;
    into(&fixture, fixture.command("result --batch 1 --out"), "").fail(&["have been removed"])?;
    ensure!(fixture.path("out/near/_SUCCESS").exists());
    Ok(())
}

#[test]
fn a_later_table_refuses_an_earlier_batch_even_where_that_has_no_result() -> Result<()> {
    let fixture = start()?;
    for sources in [[77, 1], [1, 77]] {
        let job = |(name, source)| json!({"name": name, "algorithm": "bfs", "sources": [source]});
        let night = fixture.submit("g", &Vec::from_iter(["a", "b"].into_iter().zip(sources).map(job)))?;
        into(&fixture, night.words("--replace --out"), "").fail(&["no result"])?;
    }
    for words in ["result --batch 1 --out", "export --batch 1 --to", "export --batch 1 --replace --to"] {
        into(&fixture, fixture.command(words), "").fail(&["a later batch"])?;
        ensure!(!fixture.path("out/b/_SUCCESS").exists());
    }
    Ok(())
}

#[test]
fn a_later_table_refuses_the_export_of_an_earlier_batch_that_has_not_ended() -> Result<()> {
    let fixture = start()?;
    let endless = json!({"name": "parts", "algorithm": "pagerank", "iterations": 1u64 << 40});
    fixture.submit("g", &[endless, json!({"name": "near", "algorithm": "degree"})])?.succeed()?;
    into(&fixture, night(&fixture, 77)?.arg("--out"), "").fail(&["no result"])?;
    into(&fixture, fixture.command("export --batch 1 --replace --to"), "").fail(&["a later batch"])?;
    ensure!(!fixture.path("out/near").exists());
    Ok(())
}
