//! The example's binary starts a cluster that runs its own algorithm beside the standard ones.

use anyhow::Result;
use phantom_harness::Cluster;
use serde_json::{Value, json};

#[test]
fn an_algorithm_from_another_crate_runs_beside_the_standard_ones() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let edges = folder.path().join("edges.csv");
    let jobs = folder.path().join("jobs.jsonl");
    std::fs::write(&edges, "src,dst\n1,2\n2,3\n3,4\n9,4\n")?;
    let lines = [
        json!({"name": "near", "algorithm": "origin", "max_hops": 1}),
        json!({"name": "far", "algorithm": "origin"}),
        json!({"name": "filtered", "algorithm": "origin", "where": "id > 1"}),
        json!({"name": "standard", "algorithm": "cc"}),
    ];
    std::fs::write(&jobs, lines.map(|line| format!("{line}\n")).concat())?;

    let binary = env!("CARGO_BIN_EXE_own-algorithm");
    let cluster = Cluster::start(binary, folder.path().join("cluster"), "--nodes 2 --threads 1")?;
    cluster.command("load payments").path("--edges", &edges).succeed()?;
    cluster.command("submit payments --wait").arg(&jobs).succeed()?;

    let jobs = cluster.jobs()?;
    let id =
        |name: &str| jobs.iter().find(|job| job.name == name).map(|job| job.id).expect("it was submitted");
    let origins = |name: &str| -> Result<Vec<[i64; 2]>> {
        let rows: Vec<Value> = cluster.command(&format!("result {} --top 10", id(name))).json()?;
        let mut rows: Vec<_> =
            rows.iter().map(|row| ["id", "origin"].map(|it| row[it].as_i64().unwrap())).collect();
        rows.sort();
        Ok(rows)
    };
    assert_eq!(origins("near")?, [[1, 1], [2, 1], [3, 2], [4, 3], [9, 9]]);
    assert_eq!(origins("far")?, [[1, 1], [2, 1], [3, 1], [4, 1], [9, 9]]);
    assert_eq!(origins("filtered")?, [[2, 2], [3, 2], [4, 2], [9, 9]]);
    // It is written for one job, so each of its jobs has a pass to itself.
    let report: Value = cluster.command(&format!("report {}", id("far"))).json()?;
    assert_eq!(report["jobs_in_pass"], 1);
    Ok(())
}
