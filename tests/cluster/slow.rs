//! A node that is up but far slower than its peers is named, worked around, and taken back.

use std::cell::Cell;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::fixture::{Fixture, eventually};
use crate::samples::Sample;

/// Waits until exactly these nodes are slow for want of a processor, and all are up.
fn await_slow(fixture: &Fixture, expected: &[&str]) -> Result<()> {
    eventually(|| {
        let nodes = fixture.cluster.status()?.nodes;
        let slow: Vec<_> = nodes.iter().filter(|node| node.slow.is_some()).collect();
        ensure!(nodes.iter().all(|node| node.state == "up"), "{nodes:?}");
        ensure!(slow.iter().map(|node| &node.id).eq(expected), "{slow:?}");
        ensure!(
            slow.iter().all(|node| node.slow.as_ref().is_some_and(|why| why.contains("processor"))),
            "{slow:?}"
        );
        Ok(())
    })
}

fn sample() -> Sample {
    Sample::new([], (0..5000).map(|vertex| (vertex, vertex * 7 % 1000)))
}

fn pin(pid: u32, cores: &str) -> Result<()> {
    let output = Command::new("taskset").args(["--all-tasks", "-pc", cores, &pid.to_string()]).output()?;
    ensure!(output.status.success(), "{output:?}");
    Ok(())
}

#[test]
fn a_node_that_is_held_to_one_core_gets_no_work_until_it_is_let_go() -> Result<()> {
    let fixture = Fixture::start("--nodes 4 --machines 4 --threads 4")?;
    fixture.load("g", &sample(), "")?;
    let node = fixture.cluster.status()?.nodes.remove(1);
    let status = std::fs::read_to_string("/proc/self/status")?;
    let allowed = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"));
    let allowed = allowed.context("no affinity")?.trim();

    pin(node.pid, allowed.split(['-', ',']).next().context("no core")?)?;
    await_slow(&fixture, &[&node.id])?;
    assert!(fixture.command("status").run()?.stdout.contains("is slow: its processor gives it"));
    fixture.check("g", &sample().reference(), &[json!({"algorithm": "pagerank"})], "")?;

    pin(node.pid, allowed)?;
    await_slow(&fixture, &[])?;
    fixture.check("g", &sample().reference(), &[json!({"algorithm": "cc"})], "")
}

#[test]
fn a_node_that_is_stopped_most_of_the_time_is_named_and_its_job_goes_on_without_it() -> Result<()> {
    let fixture = Fixture::start("--nodes 4 --machines 4 --threads 1")?;
    fixture.load("g", &sample(), "")?;
    let node = fixture.cluster.status()?.nodes.remove(2);
    let pid = Pid::from_raw(node.pid as i32).context("no pid")?;
    // On an idle host a thousand supersteps are over before enough measurements can have been made.
    let job = json!({"algorithm": "pagerank", "iterations": 10_000});
    let is_over = AtomicBool::new(false);
    let start = Instant::now();
    let await_move = || {
        // A job that has no checkpoint yet resumes from 0, however far it had come.
        let furthest = Cell::new(0);
        let named_at = Cell::new(None);
        let is_named =
            || fixture.cluster.status().is_ok_and(|status| status.nodes.iter().any(|it| it.slow.is_some()));
        fixture.await_job("j0", |job| {
            named_at.set(named_at.get().or_else(|| is_named().then(Instant::now)));
            let reached = job.resumed_from.first().copied().unwrap_or(job.superstep);
            furthest.set(reached.max(furthest.get()));
            !job.resumed_from.is_empty() || job.state == "done"
        })?;
        anyhow::Ok((
            furthest.get(),
            start.elapsed(),
            named_at.get().map_or(Duration::ZERO, |at| at.elapsed()),
        ))
    };
    let (superstep, moved_after, named_for) = scope(|threads| {
        threads.spawn(|| {
            while !is_over.load(Relaxed) && kill_process(pid, Signal::STOP).is_ok() {
                sleep(Duration::from_millis(190));
                let _ = kill_process(pid, Signal::CONT);
                sleep(Duration::from_millis(10));
            }
        });
        let moved = threads.spawn(await_move);
        let outcome = fixture.check("g", &sample().reference(), &[job], "");
        let outcome = outcome.and_then(|()| await_slow(&fixture, &[&node.id]));
        let times = moved.join().expect("waiting does not panic");
        is_over.store(true, Relaxed);
        outcome.and(times)
    })?;
    assert!(!fixture.job("j0")?.resumed_from.is_empty(), "the job ended on the slow node");
    // On a busy host measurements take longer, but so do supersteps. On an idle one they take 5 s, and the node may have been in
    // a respite of as long when its stops began.
    let was_prompt = moved_after < Duration::from_secs(12) && named_for < Duration::from_secs(5);
    assert!(
        superstep < 1000 || was_prompt,
        "moved after {moved_after:?}, {named_for:?} after the node was named, at superstep {superstep}"
    );
    await_slow(&fixture, &[])
}
