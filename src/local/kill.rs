//! Kills processes, and waits for those that are able to exit.

use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Result, ensure};
use rustix::process::{Pid, Signal, kill_process};

use crate::daemon::pid_file;

/// A process whose disk hangs cannot exit, but will never run again. It is waited for so long, in case the disk is only busy.
const DISK_PATIENCE: Duration = Duration::from_secs(20);
const PATIENCE: Duration = Duration::from_secs(60);

/// Kills those that are `running`, until none is left but for any that wait for a disk.
pub fn all(mut running: impl FnMut() -> Vec<Pid>) -> Result<()> {
    let start = Instant::now();
    loop {
        let pids = running();
        let is_stuck =
            |pid| start.elapsed() > DISK_PATIENCE && pid_file::is_being_killed(pid) && awaits_disk(pid);
        let Some(pid) = pids.iter().find(|&&pid| !is_stuck(pid)) else { return Ok(()) };
        ensure!(start.elapsed() < PATIENCE, "process {pid} will not stop; is it another user's?");
        // A process may end by itself first; one that does not end is caught above.
        for &pid in &pids {
            let _ = kill_process(pid, Signal::KILL);
        }
        thread::sleep(Duration::from_millis(10));
    }
}

/// Whether one of its threads is in a sleep that no signal ends. Only Linux can tell.
fn awaits_disk(pid: Pid) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let mut statuses = threads.filter_map(|thread| fs::read_to_string(thread.path().join("status")).ok());
    statuses.any(|status| status.contains("\nState:\tD"))
}
