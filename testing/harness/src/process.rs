//! A node or a coordinator, as `status` and the kernel describe it.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::Deserialize;

use crate::Command;

/// The unit of times in `/proc`, which Linux fixes whatever its own tick.
const TICKS_A_SECOND: f64 = 100.0;

/// One entry of `status --json`.
#[derive(Clone, Debug, Deserialize)]
pub struct Process {
    /// Its name.
    pub id: String,
    /// Its failure domain.
    pub machine: String,
    /// The rack of that machine, if it has one.
    #[serde(default)]
    pub rack: Option<String>,
    /// `up` when it is serving.
    pub state: String,
    /// Why work is being kept from a node.
    #[serde(default)]
    pub slow: Option<String>,
    /// Its process id.
    pub pid: u32,
    /// What a node has allocated, by its own count.
    #[serde(default)]
    pub allocated_memory: u64,
    /// Its folder.
    pub dir: PathBuf,
    /// The argv that starts it again.
    pub command: Vec<String>,
}

impl Process {
    /// Sends it a signal, such as `KILL`, `STOP` or `CONT`.
    pub fn signal(&self, signal: &str) -> Result<()> {
        Command::new("sh", "-c").arg(format!("kill -{signal} {}", self.pid)).succeed().map(drop)
    }

    /// Whether it has yet to exit. A zombie has exited.
    pub fn is_alive(&self) -> bool {
        self.stat().is_ok_and(|fields| fields[0] != "Z")
    }

    /// The most memory that it has had resident, in bytes.
    pub fn peak_memory(&self) -> Result<u64> {
        let status = self.read("status")?;
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
        Ok(peak.with_context(|| format!("{} has exited", self.id))?.trim().parse::<u64>()? * 1024)
    }

    /// The processor time that it has used, the kernel's on its behalf included.
    pub fn core_seconds(&self) -> Result<f64> {
        let fields = self.stat()?;
        let user = fields[11].parse::<f64>()?;
        let system = fields[12].parse::<f64>()?;
        Ok((user + system) / TICKS_A_SECOND)
    }

    /// The fields that follow the program's name, which may itself hold spaces.
    fn stat(&self) -> Result<Vec<String>> {
        let stat = self.read("stat")?;
        let (_, fields) = stat.rsplit_once(')').context("malformed /proc/PID/stat")?;
        Ok(fields.split_whitespace().map(str::to_owned).collect())
    }

    fn read(&self, file: &str) -> Result<String> {
        fs::read_to_string(format!("/proc/{}/{file}", self.pid))
            .with_context(|| format!("{} has exited", self.id))
    }
}
