//! Nodes that are killed under a job, and nodes that crash under it.

use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde_json::json;

use crate::fixture::{Fixture, eventually};
use crate::samples::Sample;

/// Signals a node while the job `endless` runs, starts it again, and returns the job's state after that.
fn strike(fixture: &Fixture, node: usize, signal: &str) -> Result<String> {
    fixture.await_job("endless", |job| job.state == "running")?;
    restart(fixture, node, signal)?;
    Ok(fixture.job("endless")?.state)
}

fn restart(fixture: &Fixture, node: usize, signal: &str) -> Result<()> {
    let victim = fixture.cluster.status()?.nodes.remove(node);
    victim.signal(signal)?;
    eventually(|| (!victim.is_alive()).then_some(()).context("it is still alive"))?;
    let (program, flags) = victim.command.split_first().context("no command")?;
    Command::new(program).args(flags).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    eventually(|| {
        let successor = fixture.cluster.status()?.nodes.remove(node);
        (successor.pid != victim.pid && successor.state == "up").then_some(()).context("it is not back")
    })
}

#[test]
fn a_job_outlasts_any_number_of_kills_but_fails_at_the_third_crash() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let sample = Sample::skewed(1000, 5000);
    fixture.load("g", &sample, "")?;
    let endless = json!({"name": "endless", "algorithm": "pagerank", "iterations": 1u64 << 40});
    fixture.submit("g", &[endless])?.words("--checkpoint-every 1000000000000").succeed()?;

    for (round, signal) in ["KILL", "TERM", "KILL", "KILL", "ABRT", "SEGV"].into_iter().enumerate() {
        ensure!(strike(&fixture, round % 2, signal)? != "failed", "it failed in round {round}");
    }
    ensure!(strike(&fixture, 0, "ABRT")? == "failed");
    let reason = fixture.job("endless")?.error.unwrap_or_default();
    ensure!(reason.contains("crashed nodes 3 times") && reason.contains("aborted"), "{reason}");
    fixture.check("g", &sample.reference(), &[json!({"algorithm": "cc"})], "")
}

#[test]
fn a_node_says_in_its_log_file_why_it_ended_wherever_its_stderr_leads() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let log = || std::fs::read_to_string(fixture.cluster.dir().join("logs/node-0.log"));
    // After the first round, the node is one whose stderr leads nowhere.
    for signal in ["KILL", "SEGV", "ABRT"] {
        restart(&fixture, 0, signal)?;
        ensure!(signal == "KILL" || log()?.contains(&format!("fatal: SIG{signal}")), "{}", log()?);
    }

    // A second process cannot have the same folder, and says so in both places.
    let command = fixture.cluster.status()?.nodes.remove(0).command;
    let stderr = String::from_utf8(Command::new(&command[0]).args(&command[1..]).output()?.stderr)?;
    ensure!(stderr.contains("cannot take") && log()?.contains("cannot take"), "{stderr}");
    Ok(())
}

#[test]
fn a_node_that_is_told_to_stop_has_its_pass_save_first() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 1")?;
    fixture.load("g", &Sample::skewed(1000, 5000), "")?;
    let endless = json!({"name": "endless", "algorithm": "pagerank", "iterations": 1u64 << 40});
    fixture.submit("g", &[endless])?.words("--groups 1 --checkpoint-every 1000000000000").succeed()?;
    fixture.await_job("endless", |job| job.superstep > 0)?;
    // Less than a second's work is not worth saving.
    std::thread::sleep(std::time::Duration::from_millis(1500));
    let reached = fixture.job("endless")?.superstep;
    restart(&fixture, 1, "TERM")?;
    let job = fixture.await_job("endless", |job| !job.resumed_from.is_empty())?;
    ensure!(job.resumed_from[0] >= reached, "it had reached {reached}: {job:?}");
    Ok(())
}

#[test]
fn the_first_process_of_a_container_obeys_sigterm() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let status = fixture.cluster.status()?;
    fixture.cluster.down()?;
    for process in [&status.nodes[0], &status.coordinators[0]] {
        let log = fixture.cluster.dir().join(format!("logs/{}.log", process.id));
        std::fs::write(&log, "")?;
        let namespace = ["--map-root-user", "--pid", "--kill-child", "--mount-proc"];
        let mut container = Command::new("unshare").args(namespace).args(&process.command).spawn()?;
        let outcome = (|| {
            eventually(|| {
                std::fs::read_to_string(&log)?.contains("listening").then_some(()).context("it is starting")
            })?;
            let pid = std::fs::read_to_string(format!("/proc/{0}/task/{0}/children", container.id()))?;
            phantom_harness::Process { pid: pid.trim().parse()?, ..process.clone() }.signal("TERM")?;
            eventually(|| container.try_wait()?.with_context(|| format!("{} still runs", process.id)))
        })();
        container.kill()?;
        ensure!(outcome?.code() == Some(128 + 15));
    }
    Ok(())
}
