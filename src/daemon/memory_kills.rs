//! What the kernel says of the processes that it has killed for their memory, and of how near this one is to that.

use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

/// The inode of the namespace in which processes have the ids that the kernel's log gives them.
const HOSTS_PID_NAMESPACE: u64 = 0xEFFF_FFFC;

/// Which boot of the machine this is.
pub fn boot() -> String {
    read("/proc/sys/kernel/random/boot_id").trim().into()
}

/// How many processes of the whole host have been killed in this boot.
pub fn on_host() -> Option<u64> {
    figure(&read("/proc/vmstat"), "oom_kill")
}

/// This process's id, if the kernel's log would give the same.
pub fn id_in_log() -> Option<u32> {
    let namespace = fs::metadata("/proc/self/ns/pid").ok()?;
    (namespace.ino() == HOSTS_PID_NAMESPACE).then(std::process::id)
}

/// The ids of the killed processes that the kernel's log still names, the latest last. Few users may read it.
pub fn victims() -> Vec<u32> {
    let mut victims = Vec::new();
    let log = File::options().read(true).custom_flags(libc::O_NONBLOCK).open("/dev/kmsg");
    let Ok(mut log) = log else { return victims };
    let mut record = [0; 8192];
    loop {
        match log.read(&mut record) {
            Ok(length @ 1..) => victims.extend(victim_in(&String::from_utf8_lossy(&record[..length]))),
            // Records were overwritten before they could be read.
            Err(error) if error.kind() == ErrorKind::BrokenPipe => victims.clear(),
            _ => return victims,
        }
    }
}

fn victim_in(record: &str) -> Option<u32> {
    // Programs can write to the log too, but not with the kernel's priorities.
    let is_kernels = record.split(',').next()?.parse::<u32>().ok()? < 8;
    let (_, rest) = record.split_once(": Killed process ").filter(|_| is_kernels)?;
    rest.split(' ').next()?.parse().ok()
}

/// The bytes that this process has in memory.
pub fn resident() -> u64 {
    figure(&read("/proc/self/status"), "VmRSS:").unwrap_or(0) << 10
}

/// How many more bytes processes can take before the host or a `cgroup` has none left.
pub fn headroom(cgroup: Option<&Cgroup>) -> u64 {
    let host = read("/proc/meminfo");
    let swap = figure(&host, "SwapFree:").unwrap_or(0);
    let on_host = figure(&host, "MemAvailable:").map_or(u64::MAX, |available| (available + swap) << 10);
    on_host.min(cgroup.and_then(Cgroup::headroom).unwrap_or(u64::MAX))
}

/// The control group that accounts for this process's memory, in either version of those.
pub struct Cgroup {
    mount: PathBuf,
    folder: PathBuf,
}

impl Cgroup {
    pub fn own() -> Option<Self> {
        Self::find(&read("/proc/self/cgroup"), Path::new("/sys/fs/cgroup"))
    }

    fn find(memberships: &str, root: &Path) -> Option<Self> {
        let path_after = |mark| memberships.lines().find_map(|line| Some(line.split_once(mark)?.1));
        let (mount, path) = match path_after(":memory:/") {
            Some(path) => (root.join("memory"), path),
            None => (root.to_owned(), path_after("0::/")?),
        };
        // A container may have its own group mounted as the root.
        let folder = Some(mount.join(path)).filter(|folder| folder.exists()).unwrap_or_else(|| mount.clone());
        Some(Self { mount, folder })
    }

    /// A number that no later group of the same name has, and how many of the group's processes have been killed.
    pub fn kills(&self) -> Option<(u64, u64)> {
        let count = |file| figure(&read(self.folder.join(file)), "oom_kill");
        let kills = count("memory.events").or_else(|| count("memory.oom_control"))?;
        Some((fs::metadata(&self.folder).ok()?.ino(), kills))
    }

    /// The bytes of its processes that the kernel cannot take back.
    pub fn held(&self) -> Option<u64> {
        held_in(&self.folder)
    }

    fn headroom(&self) -> Option<u64> {
        let under_limit = |folder: &Path| {
            let limit = |file| read(folder.join(file)).trim().parse::<u64>().ok();
            // The first version writes the lack of a limit as a number near 2^63.
            let limit = limit("memory.max").or_else(|| limit("memory.limit_in_bytes"));
            Some(limit.filter(|&bytes| bytes < 1 << 62)?.saturating_sub(held_in(folder)?))
        };
        self.folder
            .ancestors()
            .take_while(|folder| folder.starts_with(&self.mount))
            .filter_map(under_limit)
            .min()
    }
}

fn held_in(cgroup: &Path) -> Option<u64> {
    let figures = read(cgroup.join("memory.stat"));
    let sum = |own, shared| Some(figure(&figures, own)? + figure(&figures, shared).unwrap_or(0));
    sum("anon", "shmem").or_else(|| sum("total_rss", "total_shmem"))
}

fn read(file: impl AsRef<Path>) -> String {
    fs::read_to_string(file).unwrap_or_default()
}

/// The number on the line that begins with the word `name`.
fn figure(text: &str, name: &str) -> Option<u64> {
    let mut lines = text.lines().map(str::split_whitespace);
    lines.find_map(|mut words| (words.next()? == name).then(|| words.next()?.parse().ok())?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_kernels_own_line_names_a_victim() {
        let line = "812,5,-;Memory cgroup out of memory: Killed process 4321 (phantom) total-vm:9kB";
        assert_eq!([3, 11].map(|priority| victim_in(&format!("{priority},{line}"))), [Some(4321), None]);
    }

    #[test]
    fn a_group_of_either_version_gives_its_kills_and_the_room_under_the_tightest_limit_above_it() {
        let second = [
            ("a/memory.max", "1000\n"),
            ("a/memory.stat", "anon 600\nfile 390\nshmem 100\n"),
            ("a/b/memory.max", "max\n"),
            ("a/b/memory.stat", "anon 50\n"),
            ("a/b/memory.events", "oom 7\noom_kill 2\n"),
        ];
        let first = [
            ("memory/a/memory.limit_in_bytes", "1000\n"),
            ("memory/a/memory.stat", "rss 0\ntotal_rss 700\n"),
            ("memory/a/b/memory.limit_in_bytes", "9223372036854771712\n"),
            ("memory/a/b/memory.stat", "total_rss 50\n"),
            ("memory/a/b/memory.oom_control", "oom_kill_disable 0\noom_kill 2\n"),
        ];
        for (memberships, files) in [("0::/a/b\n", second), ("4:memory:/a/b\n0::/\n", first)] {
            let root = tempfile::tempdir().unwrap();
            for (name, text) in files {
                let path = root.path().join(name);
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                fs::write(path, text).unwrap();
            }
            let group = Cgroup::find(memberships, root.path()).unwrap();
            assert_eq!((group.kills().unwrap().1, group.held(), group.headroom()), (2, Some(50), Some(300)));
        }
    }
}
