//! Metrics, retention, configuration and `up`.

use std::fs;
use std::net::TcpListener;

use anyhow::{Context, Result, ensure};
use phantom_harness::{Command, Etcd, eventually};
use serde_json::Value;
use tempfile::TempDir;

use crate::site::{BINARY, Site};

#[test]
fn metrics_count_jobs_and_show_a_dead_node() -> Result<()> {
    let site = Site::start("")?;
    let shows = |line: &str| {
        let metrics = site.send(Some(&site.bob), "GET", "/metrics", "")?.body;
        ensure!(metrics.lines().any(|shown| shown == line), "no {line:?} in {metrics}");
        Ok(())
    };
    shows("phantom_leader 1.0")?;
    shows(r#"phantom_jobs{state="done"} 1.0"#)?;
    shows(r#"phantom_node_up{node="node-0",machine="machine-0"} 1.0"#)?;
    site.cluster.status()?.nodes[0].signal("KILL")?;
    eventually(|| shows(r#"phantom_node_up{node="node-0",machine="machine-0"} 0.0"#))
}

#[test]
fn retention_removes_old_results_and_spares_running_jobs() -> Result<()> {
    let site = Site::start("--keep-results 5s")?;
    fs::write(
        site.path("long.jsonl"),
        r#"{"name": "long", "algorithm": "pagerank", "iterations": 1000000000}"#,
    )?;
    site.cluster.command("submit g").arg(site.path("long.jsonl")).succeed()?;
    site.cluster.command("submit g --wait").arg(site.path("jobs.jsonl")).succeed()?;
    eventually(|| {
        let names: Vec<_> = site.cluster.jobs()?.into_iter().map(|job| job.name).collect();
        ensure!(names == ["long"], "{names:?}");
        Ok(())
    })
}

#[test]
fn a_misspelt_setting_is_named_with_its_file() -> Result<()> {
    let folder = TempDir::new()?;
    fs::write(folder.path().join("node.toml"), "treads = 4")?;
    let node = Command::new(BINARY, "node").path("--config", folder.path().join("node.toml"));
    node.fail(&["node.toml", "treads"]).map(drop)
}

#[test]
fn up_starts_only_what_is_missing_and_can_add_nodes() -> Result<()> {
    let site = Site::start("")?;
    let before = site.cluster.status()?.nodes;
    before[0].signal("KILL")?;
    eventually(|| if before[0].is_alive() { anyhow::bail!("still alive") } else { Ok(()) })?;
    Command::new(BINARY, "up --nodes 3").path("--dir", site.cluster.dir()).succeed()?;

    let after = site.cluster.status()?.nodes;
    assert_eq!(after.iter().filter(|node| node.state == "up" && node.is_alive()).count(), 3);
    assert_eq!(after[1].pid, before[1].pid);
    Ok(())
}

#[test]
fn up_moves_to_another_port_when_its_old_one_was_taken() -> Result<()> {
    let site = Site::start("")?;
    site.cluster.down()?;
    let _squatter = TcpListener::bind(site.url.trim_start_matches("http://"))?;
    site.cluster.up()?;
    assert_eq!(site.cluster.jobs()?[0].state, "done");
    Ok(())
}

#[test]
fn a_request_that_repeats_a_field_is_refused_and_one_path_needs_no_list() -> Result<()> {
    let site = Site::start("")?;
    let post = |path, body: &str| site.send(Some(&site.operator), "POST", path, body);
    let job = r#"{"name": "a", "algorithm": "cc", "where": "id > 1", "where": "id < 3"}"#;
    let answer = post("/v1/batches", &format!(r#"{{"key": "k", "graph": "g", "jobs": [{job}]}}"#))?;
    assert!(answer.status == 400 && answer.body.contains("`where` is given twice"), "{answer:?}");

    let files = serde_json::json!({"edges": site.path("open/edges.csv"), "vertices": null});
    let load = serde_json::json!({"key": "k", "name": "h", "source": {"files": files}});
    assert_eq!(post("/v1/graphs?wait=60", &load.to_string())?.json()?["graph"]["edges"], 2);
    Ok(())
}

#[test]
fn with_json_a_failure_is_one_json_value_too() -> Result<()> {
    let site = Site::start("")?;
    site.cluster.down()?;
    let run = site.cluster.command("jobs --json").fail(&["cannot reach", "phantom up"])?;
    assert_eq!(serde_json::from_str::<Value>(&run.stdout)?["error"]["kind"], "unavailable");
    Ok(())
}

#[test]
fn any_one_coordinators_url_is_enough_even_when_it_dies() -> Result<()> {
    let folder = TempDir::new()?;
    let etcd = Etcd::start(folder.path())?;
    let mut site = Site::start(&format!("--coordinators 2 --etcd {}", etcd.urls().join(",")))?;
    let status: Value = site.cluster.command("status").json()?;
    let leader = usize::from(status["coordinators"][1]["leader"] == true);
    let url = |which: usize| serde_json::from_value(status["coordinators"][which]["url"].clone());

    site.url = url(1 - leader)?;
    site.command(&site.ann, "jobs").succeed()?;

    site.url = url(leader)?;
    fs::write(
        site.path("long.jsonl"),
        r#"{"name": "long", "algorithm": "pagerank", "iterations": 1000000000}"#,
    )?;
    let waiting = site.command(&site.ann, "submit g --wait").arg(site.path("long.jsonl"));
    let waiting = std::thread::spawn(|| waiting.fail(&["long.jsonl, line 1", "cancelled"]));
    let id = eventually(|| Ok(site.cluster.jobs()?.get(1).context("not yet queued")?.id))?;
    site.cluster.status()?.coordinators[leader].signal("KILL")?;
    site.cluster.command(&format!("cancel {id}")).succeed()?;
    waiting.join().expect("it does not panic")?;
    assert_eq!(site.cluster.jobs()?.len(), 2);
    Ok(())
}

#[test]
fn up_says_at_once_that_etcd_is_not_there() -> Result<()> {
    let folder = TempDir::new()?;
    let up = Command::new(BINARY, "up --nodes 2 --etcd http://127.0.0.1:1").path("--dir", folder.path());
    up.fail(&["127.0.0.1:1", "start etcd"]).map(drop)
}

#[test]
fn a_cluster_that_outgrows_one_machine_keeps_two_copies() -> Result<()> {
    let site = Site::start("--nodes 1")?;
    Command::new(BINARY, "up --nodes 2").path("--dir", site.cluster.dir()).succeed()?;
    eventually(|| {
        let machines = site.cluster.jobs()?.remove(0).stored_on;
        let status = site.cluster.status()?;
        ensure!(machines.len() == 2 && status.under_replicated == 0, "{machines:?}");
        Ok(())
    })?;
    site.cluster.status()?.nodes[0].signal("KILL")?;
    site.cluster.download(site.cluster.jobs()?[0].id, &site.path("out"))
}
