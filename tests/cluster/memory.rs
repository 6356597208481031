//! `--memory` holds during a load, a batch and a recovery, by the operating system's count.

use anyhow::{Result, ensure};
use serde_json::{Value as Json, json};

use crate::fixture::Fixture;

const LIMIT_MIB: u64 = 112;

fn start(nodes: usize) -> Result<Fixture> {
    Fixture::start(&format!("--nodes {nodes} --threads 8 --memory {LIMIT_MIB}MiB"))
}

fn ensure_within_limit(fixture: &Fixture) -> Result<()> {
    for node in fixture.cluster.status()?.nodes {
        let peak = node.peak_memory()? >> 20;
        ensure!(peak < LIMIT_MIB, "{} reached {peak} MiB", node.id);
    }
    Ok(())
}

#[test]
fn properties_larger_than_memory_stream_to_disk() -> Result<()> {
    let fixture = start(2)?;
    let graph: Json =
        fixture.command("load wide --model payments --edges 2000000 --pad-bytes 4000").json()?;
    ensure!(graph["bytes"].as_u64() > Some(3 * (LIMIT_MIB << 20)));
    ensure_within_limit(&fixture)
}

#[test]
fn an_input_larger_than_memory_loads_if_its_distinct_edges_fit() -> Result<()> {
    let fixture = start(2)?;
    let graph: Json =
        fixture.command("load dense --model rmat --edges 60000000 --vertex-count 2048").json()?;
    ensure!(graph["repeated_edges"].as_u64() > Some(50_000_000));
    ensure_within_limit(&fixture)
}

#[test]
fn a_graph_that_cannot_fit_is_refused_with_the_figure() -> Result<()> {
    let fixture = start(2)?;
    let run = fixture.command("load big --model chung-lu --edges 50000000 --vertex-count 400000").run()?;
    ensure!(
        !run.status.success() && run.stderr.contains("MiB of memory on each of 2 nodes"),
        "{}",
        run.stderr
    );
    ensure_within_limit(&fixture)
}

#[test]
fn communities_are_looked_for_only_while_there_is_room() -> Result<()> {
    let fixture = start(4)?;
    let mut placed = Vec::new();
    for size in ["--edges 1.8e7", "--edges 1e7 --vertex-count 1.6e6"] {
        let graph: Json =
            fixture.command(&format!("load g --model payments {size} --pad-bytes 256")).json()?;
        placed.push(graph["by_community"] == true);
        fixture.command("rm --graph g").succeed()?;
    }
    ensure!(placed == [true, false], "{placed:?}");
    ensure_within_limit(&fixture)
}

/// Jobs with much state, and one whose filter reads a column that is larger than the limit.
fn heavy_jobs() -> Vec<Json> {
    let pagerank =
        |n: u32| json!({"algorithm": "pagerank", "iterations": 4, "where": format!("risk > 0.0{n}")});
    let others = [
        json!({"algorithm": "kcore"}),
        json!({"algorithm": "cc", "where": "padding IS NOT NULL"}),
        json!({"algorithm": "betweenness", "samples": 1}),
    ];
    (0..16).map(pagerank).chain(others).collect()
}

/// The survivors' largest peak over a load and a batch with constant checkpoints, in which a node dies.
fn peak_mib_with(limit_mib: u64) -> Result<u64> {
    let fixture = Fixture::start(&format!("--nodes 4 --threads 2 --memory {limit_mib}MiB"))?;
    fixture.command("load g --model payments --edges 8e6 --pad-bytes 1024").succeed()?;
    let mut nodes = fixture.cluster.status()?.nodes;
    let mut batch = fixture.submit("g", &heavy_jobs())?.words("--wait --checkpoint-every 1").spawn()?;
    fixture.await_job("j0", |job| job.checkpointed_superstep.is_some())?;
    nodes.remove(0).signal("KILL")?;
    assert!(batch.wait()?.success(), "{:?}", fixture.cluster.jobs()?);
    nodes.iter().try_fold(0, |peak, node| Ok(peak.max(node.peak_memory()? >> 20)))
}

#[test]
fn a_batch_that_would_take_more_stays_within_the_limit() -> Result<()> {
    let free = peak_mib_with(8192)?;
    let limited = peak_mib_with(128)?;
    ensure!(free > 128, "the batch takes only {free} MiB, and so tests nothing");
    ensure!(limited < 128, "a node reached {limited} MiB");
    Ok(())
}

#[test]
fn an_export_whose_rows_all_name_a_long_id_interrupts_no_pass() -> Result<()> {
    let fixture =
        Fixture::start(&format!("--nodes 2 --threads 2 --memory {LIMIT_MIB}MiB --failure-timeout 60s"))?;
    // Every row names its component by one long id.
    let star: String = (1..20_000).map(|v| format!("v0,v{v}\n")).collect();
    let edges = fixture.write("edges.csv", format!("src,dst\n{},v0\n{star}", "a".repeat(100_000)))?;
    fixture.command("load wide").path("--edges", edges).succeed()?;
    fixture.submit("wide", &[json!({"algorithm": "cc"})])?.arg("--wait").succeed()?;
    fixture.command("load g --model rmat --edges 200000").succeed()?;
    let endless = json!({"name": "endless", "algorithm": "pagerank", "iterations": 1_000_000_000});
    fixture.submit("g", &[endless])?.succeed()?;
    fixture.await_job("endless", |job| job.superstep > 0)?;

    fixture.command("export 1").path("--to", fixture.path("out")).succeed()?;
    let job = fixture.job("endless")?;
    ensure!(job.resumed_from.is_empty(), "{job:?}");
    Ok(())
}

#[test]
fn a_table_of_very_many_columns_is_loaded_or_refused_within_the_limit() -> Result<()> {
    let fixture = start(3)?;
    let edges = fixture.write("edges.csv", "src,dst\n1,2\n")?;
    for columns in [12_000, 40_000] {
        let header = String::from_iter((0..columns).map(|column| format!(",c{column}")));
        let rows = String::from_iter((0..100).map(|id| format!("{id}{}\n", ",x".repeat(columns))));
        let vertices = fixture.write("vertices.csv", format!("id{header}\n{rows}"))?;
        let load = fixture.command(&format!("load g{columns}")).path("--edges", &edges);
        let run = load.path("--vertices", vertices).run()?;
        ensure!(run.status.success() || run.stderr.contains("raise --memory"), "{}", run.stderr);
    }
    ensure_within_limit(&fixture)
}

/// Runs a job whose filter reads a result under as many aliases as it may, beside an endless job of another snapshot.
/// Returns how many rows it has.
fn rows_with_all_aliases(edges: String, algorithm: &str, condition: &str) -> Result<Json> {
    let fixture =
        Fixture::start(&format!("--nodes 2 --threads 2 --memory {LIMIT_MIB}MiB --failure-timeout 60s"))?;
    fixture.command("load wide").path("--edges", fixture.write("edges.csv", edges)?).succeed()?;
    fixture.submit("wide", &[json!({"algorithm": algorithm})])?.arg("--wait").succeed()?;
    fixture.command("load g --model rmat --edges 200000").succeed()?;
    let endless = json!({"name": "endless", "algorithm": "pagerank", "iterations": 1_000_000_000});
    fixture.submit("g", &[endless])?.succeed()?;
    fixture.await_job("endless", |job| job.superstep > 0)?;

    let aliases = Vec::from_iter((0..16).map(|number| format!("u{number}")));
    let uses = Json::from_iter(aliases.iter().map(|alias| (alias, 1)));
    let filter = Vec::from_iter(aliases.iter().map(|alias| condition.replace('@', alias))).join(" AND ");
    let job = json!({"user": "reader", "algorithm": "degree", "uses": uses, "where": filter});
    let batch: Json = fixture.submit("wide", &[job])?.arg("--wait").json()?;
    let endless = fixture.job("endless")?;
    ensure!(endless.state != "failed", "{endless:?}");
    ensure_within_limit(&fixture)?;
    Ok(batch["jobs"][0]["rows"].clone())
}

#[test]
fn a_filter_on_a_result_whose_rows_all_name_a_long_id_stays_within_the_limit() -> Result<()> {
    let star: String = (1..20_000).map(|v| format!("v0,v{v}\n")).collect();
    let edges = format!("src,dst\n{},v0\nx,y\n{star}", "a".repeat(10_000));
    let rows = rows_with_all_aliases(edges, "cc", "@.component < 'b' AND @.component <> id")?;
    ensure!(rows == 20_000, "{rows}");
    Ok(())
}
