//! Clusters on a real etcd: one that an earlier build left, and one that must wait for its machines.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Child;

use anyhow::{Context, Result, ensure};
use phantom_harness::{Cluster, Command, Etcd, Process, eventually};
use serde_json::{Value as Json, json};
use tempfile::TempDir;

use crate::fixture::{BINARY, Fixture, files_under};
use crate::samples::Sample;

/// See `add_with_etcd.py` beside it.
const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/etcd-catalogue6.tgz");

/// Starts the fixture's cluster on an etcd that has these of its keys, and checks all that it had acknowledged.
fn check_opens_on(keys: &str) -> Result<()> {
    let root = TempDir::new()?;
    Command::new("tar", "-x").path("-f", FIXTURE).path("-C", &root).succeed()?;
    let etcd = Etcd::start(root.path().join("members"))?;
    let keys = root.path().join(keys);
    for file in files_under(&keys)? {
        let key = Path::new("/").join(file.strip_prefix(&keys)?);
        let put = Command::new("sh", "-c").arg(r#"etcdctl --endpoints "$0" put "$1" < "$2""#);
        put.arg(etcd.urls().join(",")).arg(key).arg(file).succeed()?;
    }
    let dir = root.path().join("cluster");
    let mut plan: Json = serde_json::from_slice(&fs::read(dir.join("cluster.json"))?)?;
    plan["etcd"] = json!(etcd.urls());
    fs::write(dir.join("cluster.json"), plan.to_string())?;

    let cluster = Cluster::start(BINARY, dir, "")?;
    ensure!(cluster.command("token list").json::<Vec<String>>()? == ["analyst"]);
    let results = root.path().join("results");
    for job in cluster.jobs()? {
        cluster.download(job.id, &results.join(job.name))?;
    }
    let input = root.path().join("input");
    let verify = cluster.command("verify").arg(input.join("jobs.jsonl")).path("--results", results);
    verify
        .path("--edges", input.join("edges.csv"))
        .path("--vertices", input.join("vertices.csv"))
        .succeed()?;
    cluster.command("submit g --wait").arg(input.join("jobs.jsonl")).succeed().map(drop)
}

#[test]
fn what_an_earlier_build_left_in_etcd_opens_whole() -> Result<()> {
    check_opens_on("etcd")
}

#[test]
fn the_tails_of_an_earlier_build_give_back_what_etcd_has_forgotten() -> Result<()> {
    check_opens_on("etcd-before-the-jobs")
}

/// Starts a process of a cluster that is down. The cluster's `down` ends it.
pub fn start(process: &Process) -> Result<Child> {
    let (binary, words) = process.command.split_first().context("it has a command")?;
    words.iter().fold(Command::new(binary, ""), Command::arg).spawn()
}

fn is_ready(url: &str) -> Result<bool> {
    let mut node = TcpStream::connect(url.trim_start_matches("http://"))?;
    node.write_all(b"GET /readyz HTTP/1.0\r\n\r\n")?;
    let mut answer = String::new();
    node.read_to_string(&mut answer)?;
    Ok(answer.split(' ').nth(1) == Some("200"))
}

#[test]
fn after_a_power_cut_a_leader_names_the_machines_that_it_waits_for_and_goes_on_at_the_operators_word()
-> Result<()> {
    let folder = TempDir::new()?;
    let etcd = Etcd::start(folder.path())?;
    let flags = format!("--nodes 3 --threads 1 --failure-timeout 2s --etcd {}", etcd.urls().join(","));
    let fixture = Fixture::start(&flags)?;
    let sample = Sample::skewed(100, 400);
    fixture.load("g", &sample, "")?;
    let processes = fixture.cluster.status()?;
    processes.coordinators.iter().try_for_each(|coordinator| coordinator.signal("KILL"))?;
    fixture.cluster.down()?;
    let _running = [&processes.coordinators[0], &processes.nodes[0], &processes.nodes[1]].map(start);

    eventually(|| {
        let status: Json = fixture.command("status").json()?;
        ensure!(
            status["waiting"].as_str().is_some_and(|why| why.contains("start more of node-2;")),
            "{status}"
        );
        ensure!(is_ready(status["nodes"][0]["url"].as_str().context("a node has a URL")?)?);
        Ok(())
    })?;
    let outcome: Json = fixture.command("catalogue accept-loss").json()?;
    assert_eq!(outcome["voters"], json!(["node-0", "node-1"]));
    fixture.check("g", &sample.reference(), &[json!({"name": "later", "algorithm": "cc"})], "")
}
