//! Counting the cluster's bytes, and nobody else's.

use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::{env, fs};

use anyhow::{Context, Result};

/// Set for a process that [`isolate`] started.
const PRIVATE: &str = "PHANTOM_BENCH_PRIVATE_NETWORK";

/// Starts this process afresh in a network namespace of its own, whose loopback carries only its traffic.
/// Returns if that has been done, or if this user may not make one.
pub fn isolate() -> Result<()> {
    let unshare = |flags: &[&str]| {
        let mut command = Command::new("unshare");
        command.args(flags).args(["sh", "-c", r#"ip link set lo up && exec "$@""#, "sh"]).env(PRIVATE, "1");
        command
    };
    let works = |flags: &&[&str]| {
        unshare(flags).arg("true").stderr(Stdio::null()).status().is_ok_and(|end| end.success())
    };
    if !is_private()
        && let Some(flags) = [&["--net"][..], &["--net", "--map-root-user"]].into_iter().find(works)
    {
        let error = unshare(flags).arg(env::current_exe()?).args(env::args_os().skip(1)).exec();
        return Err(error).context("cannot enter a network namespace");
    }
    Ok(())
}

pub fn is_private() -> bool {
    env::var_os(PRIVATE).is_some()
}

/// How many bytes loopback has carried.
pub fn bytes() -> Result<u64> {
    let table = fs::read_to_string("/proc/self/net/dev")?;
    let received =
        table.lines().find_map(|line| line.trim_start().strip_prefix("lo:")?.split_whitespace().next());
    Ok(received.context("the kernel lists no loopback device")?.parse()?)
}
