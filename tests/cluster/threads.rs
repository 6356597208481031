//! A node's threads stay within the number in `docs/limits.md`, however much is asked of it at once.

use std::fs;

use anyhow::{Result, ensure};
use serde_json::{Value as Json, json};

use crate::fixture::Fixture;
use crate::samples::Sample;

const THREADS: usize = 1;
const MOST_THREADS: usize = 3 * THREADS + 8;

/// Each thread's name.
fn threads_of(pid: u32) -> Result<Vec<String>> {
    let threads = fs::read_dir(format!("/proc/{pid}/task"))?.flatten();
    Ok(threads.filter_map(|thread| fs::read_to_string(thread.path().join("comm")).ok()).collect())
}

#[test]
fn many_peers_passes_loads_and_downloads_at_once_take_few_threads() -> Result<()> {
    let fixture = &Fixture::start(&format!("--nodes 24 --threads {THREADS}"))?;
    let nodes = fixture.cluster.status()?.nodes;
    let sample = &Sample::skewed(3000, 30_000);
    let night = |groups: usize| {
        let graph = format!("g{groups}");
        fixture.load(&graph, sample, "")?;
        let job = |n: usize| {
            format!("{}\n", json!({"name": format!("j{n}"), "algorithm": "pagerank", "iterations": n}))
        };
        let jobs = fixture.write(&format!("{graph}.jsonl"), (1..25).map(job).collect::<String>())?;
        let flags = format!("submit {graph} --wait --groups {groups} --checkpoint-every 2");
        fixture.command(&flags).arg(jobs).path("--out", fixture.path(&graph)).succeed()
    };

    let mut most = Vec::new();
    std::thread::scope(|scope| {
        let nights = [1, 2, 3, 12].map(|groups| scope.spawn(move || night(groups)));
        while !nights.iter().all(|night| night.is_finished()) {
            for node in &nodes {
                most = std::cmp::max_by_key(std::mem::take(&mut most), threads_of(node.pid)?, Vec::len);
            }
            std::thread::sleep(std::time::Duration::from_millis(2));
        }
        nights.into_iter().try_for_each(|night| night.join().expect("a night does not panic").map(drop))
    })?;
    ensure!(most.len() <= MOST_THREADS, "a node had {} threads: {most:?}", most.len());

    let report: Json = fixture.command("report").json()?;
    ensure!(report["busy"].as_f64() > Some(0.0), "the nodes have reported no processor time: {report}");
    Ok(())
}
