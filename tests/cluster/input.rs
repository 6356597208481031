//! Input that one process could read by itself, and that several must agree on.

use std::fs;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde_json::Value as Json;

use crate::fixture::{Fixture, eventually};

/// Starts the last node again where it sees the folder `own` in the place of `input`, as another machine might.
fn give_own_copies(fixture: &Fixture) -> Result<()> {
    const SCRIPT: &str = r#"mount --bind "$0/own" "$0/input" && exec "$@""#;
    let node = fixture.cluster.status()?.nodes.pop().context("there is no node")?;
    node.signal("KILL")?;
    eventually(|| (!node.is_alive()).then_some(()).context("it is still alive"))?;
    let mut command = Command::new("unshare");
    command
        .args(["--mount", "--map-root-user", "sh", "-c", SCRIPT])
        .arg(fixture.path(""))
        .args(&node.command);
    command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    eventually(|| {
        let nodes = fixture.cluster.status()?.nodes;
        let is_back = nodes.iter().any(|it| it.id == node.id && it.pid != node.pid && it.state == "up");
        is_back.then_some(()).context("the node is not back")
    })
}

/// Writes a file and the other machine's copy of it, which have one age and may differ in the row in their middle.
fn write_both(fixture: &Fixture, name: &str, rows_around: usize, middles: [&str; 2]) -> Result<()> {
    let around = format!("1,2,{:59}\n", "").repeat(rows_around);
    for (folder, middle) in ["input", "own"].into_iter().zip(middles) {
        let path = fixture.write(&format!("{folder}/{name}"), format!("{around}{middle},\n{around}"))?;
        fs::File::open(path)?.set_modified(std::time::UNIX_EPOCH)?;
    }
    Ok(())
}

#[test]
fn a_machines_own_copies_are_read_only_if_they_are_the_same_throughout() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    // Both nodes read some of a large file. Each small one is read by one node alone.
    for (table, other) in [("same", "3,4"), ("stale", "1,2")] {
        write_both(&fixture, &format!("{table}-large"), 140_000, ["3,4", other])?;
        write_both(&fixture, &format!("{table}-small/a"), 1000, ["3,4", other])?;
        write_both(&fixture, &format!("{table}-small/b"), 1000, ["3,4", other])?;
    }
    give_own_copies(&fixture)?;
    let load = |name: &str| {
        fixture.command(&format!("load {name}")).path("--edges", fixture.path(&format!("input/{name}")))
    };
    for size in ["large", "small"] {
        let graph: Json = load(&format!("same-{size}")).json()?;
        ensure!(graph["edges"] == 2, "{graph}");
        let run = load(&format!("stale-{size}")).run()?;
        // When the large file is tried again in one piece, it may fall to the node that has the planned copy.
        if run.status.success() {
            let graphs: Vec<Json> = fixture.command("graphs").json()?;
            let is_as_planned = graphs.iter().all(|graph| graph["edges"] == 2);
            ensure!(size == "large" && is_as_planned, "the {size} copy was read");
        } else {
            ensure!(run.stderr.contains("copies of it differ"), "{}", run.stderr);
        }
    }
    Ok(())
}

#[test]
fn a_long_quoted_field_whose_lines_look_like_rows_may_lie_across_two_splits() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    // Rows have 1 KiB, so the field lies across the first cut, at 8 MiB, and between the samples. Were its lines rows, they
    // would be edges in one table, and a repeated id in the other.
    let table = |header: &str| {
        let row = |id| format!("{id:9},1,{:1011}\n", "");
        let field = format!("1,2,\"{}\"\n", "3,4,x\n".repeat(20_000));
        format!(
            "{header}\n{}{field}{}",
            String::from_iter((10..8100).map(row)),
            String::from_iter((8100..45_000).map(row))
        )
    };
    let edges = fixture.write("edges.csv", table("src,dst,note"))?;
    let vertices = fixture.write("vertices.csv", table("id,n,note"))?;
    let few_edges = fixture.write("few.csv", "src,dst\n1,2\n")?;
    let graph: Json = fixture.command("load e").path("--edges", edges).json()?;
    ensure!(graph["edges"] == 44_991 && graph["vertices"] == 44_992, "{graph}");
    let graph: Json =
        fixture.command("load v").path("--edges", few_edges).path("--vertices", vertices).json()?;
    ensure!(graph["edges"] == 1 && graph["vertices"] == 44_992, "{graph}");

    let bad = fixture.write("bad.csv", table("src,dst,note") + "1,2\n")?;
    fixture.command("load bad").path("--edges", bad).fail(&["bad.csv, line 64993", "expected 3 fields"])?;
    Ok(())
}
