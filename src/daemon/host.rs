//! What the operating system says of this host.

use anyhow::{Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const FEWEST_FILES: u64 = 1024;

pub fn name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Four fifths of a machine's memory. The rest is for the kernel's buffers and cache.
pub fn spare_part_of(memory: u64) -> u64 {
    memory / 5 * 4
}

/// That part of the host's memory, or of the container's.
pub fn spare_memory() -> u64 {
    let info = rustix::system::sysinfo();
    let files = ["/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"];
    let limits = files.into_iter().filter_map(|file| std::fs::read_to_string(file).ok()?.trim().parse().ok());
    spare_part_of(limits.fold(info.totalram * u64::from(info.mem_unit), u64::min))
}

pub fn random() -> u64 {
    getrandom::u64().expect("the operating system has randomness")
}

pub fn raise_file_limit() -> Result<()> {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    // Some systems refuse their own maximum; what matters is the limit that results.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let limit = descriptors();
    ensure!(
        limit >= FEWEST_FILES,
        "only {limit} files may be open; raise that with `ulimit -n {FEWEST_FILES}`"
    );
    Ok(())
}

/// How many connections that have not authenticated each port may have, in a process with this much memory.
///
/// The two ports then hold at most four times as many connections that are not members': a quarter of the
/// descriptors, and at 100 KiB each a twentieth of the memory.
pub fn max_strangers(memory: u64) -> usize {
    (memory / (8 << 20)).min(descriptors() / 16).clamp(16, 1024) as usize
}

/// With how many other nodes a node may have links. Two that dial each other at once have two, so links then take at
/// most half of the descriptors.
pub fn most_peers() -> usize {
    (descriptors() / 4) as usize
}

fn descriptors() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}
