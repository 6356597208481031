//! Loading, generating and keeping snapshots.

use std::fs;

use anyhow::Result;
use phantom_harness::Command;
use phantom_reference::Graph;
use serde_json::{Value as Json, json};

use crate::fixture::{BINARY, Fixture};
use crate::samples::Sample;

#[test]
fn load_counts_repeated_edges_and_self_loops() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let sample = Sample::new([1, 9], [(1, 2), (1, 2), (1, 2), (2, 1), (5, 5)]);
    let loaded = fixture.load("g", &sample, "")?;
    let counts = ["vertices", "edges", "repeated_edges", "self_loops"].map(|count| loaded[count].as_u64());
    assert_eq!(counts, [4, 2, 2, 1].map(Some), "{loaded}");
    fixture.check("g", &sample.reference(), &[json!({"algorithm": "cc", "where": "age IS NULL"})], "")
}

#[test]
fn every_dialect_of_text_gives_the_same_graph() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    fixture.write("folder/a.csv", "src,dst\n1,2\n")?;
    fixture.write("folder/b.csv", "src,dst\n2,-3\n7,1\n")?;
    let inputs = [
        fixture.path("folder"),
        fixture.write("bare.csv", "1,2\n2,-3\n7,1")?,
        fixture.write("windows.csv", "src,dst\r\n1,2\r\n2,-3\r\n7,1\r\n")?,
        fixture.write("columns.csv", "note,dst,src\n\"a, b\",2,1\n,-3,2\nc,1,7\n")?,
        fixture.write("tabs.tsv", "src\tdst\n1\t2\n2\t-3\n7\t1\n")?,
        fixture.write("snap.txt", "# Directed graph\n# FromNodeId\tToNodeId\n1\t2\n2\t-3\n7\t1\n")?,
        fixture.write("spaces.txt", "1 2 0.5\n# a remark\n2  -3 0.25\n\n7 1 1\n")?,
    ];
    let reference = Graph::from_edges(&[], &[(1, 2), (2, -3), (7, 1)]);
    for input in inputs {
        let name = input.file_stem().unwrap().to_str().unwrap();
        fixture.command(&format!("load {name}")).path("--edges", &input).succeed()?;
        fixture.check(name, &reference, &[json!({"algorithm": "pagerank"})], "")?;
    }
    Ok(())
}

#[test]
fn a_snapshot_is_never_overwritten() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let sample = Sample::skewed(100, 300);
    fixture.load("payments", &sample, "")?;
    let other = fixture.write("other.csv", "1,2\n")?;
    fixture.command("load payments").path("--edges", other).fail(&["payments"])?;
    fixture.check("payments", &sample.reference(), &[json!({"algorithm": "kcore"})], "")
}

#[test]
fn down_then_up_loses_nothing() -> Result<()> {
    let fixture = Fixture::start("--nodes 4 --machines 2 --threads 1")?;
    let sample = Sample::skewed(500, 3000);
    let reference = sample.reference();
    let job = json!({"name": "ranks", "algorithm": "pagerank"});
    fixture.load("g", &sample, "")?;
    fixture.check("g", &reference, std::slice::from_ref(&job), "")?;
    let before = fixture.cluster.status()?;
    let jobs = fixture.cluster.jobs()?;

    fixture.cluster.down()?;
    assert!(before.processes().all(|process| !process.is_alive()));
    fixture.command("status").fail(&[])?;
    fs::remove_file(fixture.path("g-edges.csv"))?;
    fixture.cluster.up()?;

    assert_eq!(fixture.cluster.status()?.under_replicated, 0);
    assert_eq!(fixture.cluster.jobs()?, jobs);
    fixture.check_result("ranks", &reference, &job)?;
    fixture.check("g", &reference, &sample.jobs(&[Some("risk > 0")]), "")
}

#[test]
fn a_queued_batch_survives_down_and_up() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let sample = Sample::skewed(500, 3000);
    let job = json!({"name": "long", "algorithm": "pagerank", "iterations": 5000});
    fixture.load("g", &sample, "")?;
    fixture.submit("g", std::slice::from_ref(&job))?.succeed()?;
    fixture.cluster.down()?;
    fixture.cluster.up()?;
    fixture.await_job("long", |job| job.state == "done")?;
    fixture.check_result("long", &sample.reference(), &job)
}

/// The night that `generate` writes is right on the files that it writes, and on the same graph when
/// it is generated inside a cluster of another size.
fn generated_night_verifies(model: &str) -> Result<()> {
    let graph = format!("--model {model} --pad-bytes 16 --seed 5");
    let from_files = Fixture::start("--nodes 3")?;
    let in_cluster = Fixture::start("--nodes 2")?;
    let data = from_files.path("data");
    let edges = data.join("edges");
    let vertices = data.join("vertices");
    let night = data.join("jobs.jsonl");
    Command::new(BINARY, "generate --edges 50000").words(&graph).path("--out", &data).succeed()?;
    let jobs: Vec<Json> = fs::read_to_string(&night)?.lines().map(str::parse).collect::<Result<_, _>>()?;
    assert_eq!(jobs.len(), 200);

    from_files.command("load g").path("--edges", &edges).path("--vertices", &vertices).succeed()?;
    in_cluster.command("load g --edges 50000").words(&graph).succeed()?;
    for fixture in [&from_files, &in_cluster] {
        let out = fixture.path("out");
        fixture.command("submit g --wait").arg(&night).path("--out", &out).succeed()?;
        let verify = Command::new(BINARY, "verify").arg(&night).path("--results", &out);
        verify.path("--edges", &edges).path("--vertices", &vertices).succeed()?;
    }
    Ok(())
}

#[test]
fn the_payments_night_verifies() -> Result<()> {
    generated_night_verifies("payments")
}

#[test]
fn the_rmat_night_verifies() -> Result<()> {
    generated_night_verifies("rmat")
}

#[test]
fn the_chung_lu_night_verifies() -> Result<()> {
    generated_night_verifies("chung-lu")
}

#[test]
fn id_in_a_filter_is_the_vertexs_id_if_the_load_has_given_up_another_column_of_that_name() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let edges = fixture.write("edges.csv", "src,dst\n1,2\n2,3\n")?;
    let vertices = fixture.write("vertices.csv", "id,account,age\n3,1,10\n2,2,20\n1,3,30\n")?;
    let load = |words| fixture.command(words).path("--edges", &edges).path("--vertices", &vertices);
    let graph: serde_json::Value = load("load unsettled --id account").json()?;
    assert!(graph["warnings"].to_string().contains("`id` was left out"), "{graph}");
    load("load g --id account --type id=text").succeed()?;

    let job = json!({"algorithm": "bfs", "sources_where": "id = 1", "where": "id < 3"});
    fixture.submit("g", &[job])?.arg("--wait").succeed()?;
    let rows: serde_json::Value = fixture.command("result 1 --top 9 --with age").json()?;
    assert_eq!(rows, json!([{"id": 1, "distance": 0, "age": 10}, {"id": 2, "distance": 1, "age": 20}]));
    Ok(())
}
