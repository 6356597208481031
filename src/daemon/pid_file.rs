//! A file that holds a process's id and is locked for as long as it lives.
//!
//! The kernel releases the lock however the process ends, so a stale id is never taken for a living one.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use rustix::process::Pid;

/// Makes this process the holder until the returned file is closed.
pub fn claim(path: &Path) -> Result<File> {
    phantom_runtime::private::create_folder(path.parent().unwrap_or(path))?;
    crate::files::append_privately(path)?;
    let mut file = File::options().write(true).open(path)?;
    // A predecessor that was killed a moment ago may still be giving back its memory.
    for _ in 0..500 {
        if file.try_lock().is_ok() {
            // It is written over in place, which works on a full disk too.
            let line = format!("{}\n", std::process::id());
            file.write_all(line.as_bytes())?;
            file.set_len(line.len() as u64)?;
            return Ok(file);
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    bail!("it is already running as process {}; stop that one first", fs::read_to_string(path)?.trim())
}

/// Names a claimed file among those of all machines. A copy has another inode, and an image of its disk another boot. Only Linux can tell.
pub fn identity(file: &File) -> Option<String> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let metadata = file.metadata().ok()?;
    Some(format!("{} {} {}", boot.trim(), metadata.dev(), metadata.ino()))
}

/// The living process that holds the file, if any.
pub fn holder(path: &Path) -> Option<Pid> {
    File::open(path).ok()?.try_lock_shared().err()?;
    Pid::from_raw(fs::read_to_string(path).ok()?.trim().parse().ok().filter(|&pid| pid > 1)?)
}

/// Whether nobody holds the file, for certain. This needs no id, which means nothing in another pid namespace.
pub fn is_free(path: &Path) -> bool {
    File::open(path)
        .map_or_else(|error| error.kind() == ErrorKind::NotFound, |file| file.try_lock_shared().is_ok())
}

/// Whether a process has been sent `SIGKILL`. It keeps its lock and its sockets until it has freed its memory, so for
/// a while it looks alive in every other way. Only Linux can tell.
pub fn is_being_killed(pid: Pid) -> bool {
    let status = fs::read_to_string(format!("/proc/{}/status", pid.as_raw_pid())).unwrap_or_default();
    let pending = status.lines().find_map(|line| line.strip_prefix("ShdPnd:"));
    let pending = pending.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok()).unwrap_or(0);
    pending & (1 << (libc::SIGKILL - 1)) != 0
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_file_keeps_its_identity_for_the_next_holder_and_a_copy_at_its_path_has_another() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let [path, moved] = ["pid", "moved"].map(|name| folder.path().join(name));
        let first = identity(&claim(&path)?);
        assert!(first.is_some() && identity(&claim(&path)?) == first);
        fs::rename(&path, &moved)?;
        fs::copy(&moved, &path)?;
        assert_ne!(identity(&claim(&path)?), first);
        Ok(())
    }

    #[test]
    fn a_process_is_known_to_be_dying_from_the_moment_that_it_is_killed() -> Result<()> {
        let mut child = std::process::Command::new("sleep").arg("60").spawn()?;
        let pid = Pid::from_child(&child);
        let before = is_being_killed(pid);
        child.kill()?;
        let after = is_being_killed(pid);
        child.wait()?;
        assert!(!before && after);
        Ok(())
    }
}
