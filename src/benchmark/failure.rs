//! Losing a machine in the middle of a batch.

use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use phantom_harness::{Cluster, JobStatus, Process};

const POLL: Duration = Duration::from_millis(50);

/// When and how a machine is lost.
#[derive(Clone, Copy)]
pub struct Failure {
    /// How long after the batch is submitted.
    pub after: Duration,
    /// Whether its connections stay open, so that only the failure timeout reveals the loss.
    pub silently: bool,
    /// Whether nodes with empty disks take its place at once.
    pub spare: bool,
}

impl Failure {
    /// Kills or freezes the `victims`, and returns the seconds until jobs were running without them.
    pub(crate) fn inject(self, cluster: &Cluster, victims: &[&Process]) -> Result<f64> {
        let signal = |signal| victims.iter().try_for_each(|node| node.signal(signal));
        sleep(self.after);
        let is_busy = cluster.jobs()?.iter().any(|job| job.state == "running");
        ensure!(is_busy, "no job was running when the machine was to be lost");
        let lost_at = Instant::now();
        signal(if self.silently { "STOP" } else { "KILL" })?;

        if self.spare {
            victims.iter().copied().try_for_each(replace)?;
        }

        let is_waiting = |jobs: Vec<JobStatus>| {
            jobs.iter().all(|job| job.resumed_from.is_empty())
                && jobs.iter().any(|job| job.state == "queued" || job.state == "running")
        };
        while is_waiting(cluster.jobs()?) {
            sleep(POLL);
        }
        let seconds = lost_at.elapsed().as_secs_f64();
        if self.silently {
            // Its connections must stay open until it has been evicted, which may be well after that.
            let is_unnoticed =
                |node: &Process| node.state == "up" && victims.iter().any(|it| it.pid == node.pid);
            while cluster.status()?.nodes.iter().any(is_unnoticed) {
                sleep(POLL);
            }
            signal("KILL")?;
        }
        Ok(seconds)
    }
}

/// Starts a node with an empty disk in place of one that was killed.
fn replace(node: &Process) -> Result<()> {
    while node.is_alive() {
        sleep(POLL / 10);
    }
    // Deleting takes time that a real spare would not need. The old folder goes with the cluster's.
    std::fs::rename(&node.dir, node.dir.with_extension("lost"))?;
    Command::new(&node.command[0])
        .args(&node.command[1..])
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()?;
    Ok(())
}
