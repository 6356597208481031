//! Opens an input file on a disk, if it is a plain one and lies within its root.

use std::os::fd::AsRawFd;
use std::time::Duration;
use std::{fs, io};

use phantom_runtime::memory::is_overdue;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

/// Why a file is not read further.
pub const CHANGED: &str = "it changed during the load; load it again once it has been written";
/// Why a user's load does not read a file at all.
pub const OUTSIDE: &str = "a link there leads out of the roots that users may load from";

/// The kernel says where the open file lies, so no link that comes or goes meanwhile can mislead the check.
pub fn open_confined(path: &str, root: Option<&str>) -> io::Result<fs::File> {
    let open = open_regular(path)?;
    if let Some(root) = root
        && !fs::read_link(format!("/proc/self/fd/{}", open.as_raw_fd()))?.starts_with(fs::canonicalize(root)?)
    {
        return Err(io::Error::other(OUTSIDE));
    }
    Ok(open)
}

/// Opens an input file. Opening a FIFO that has been put in its place would block, and pass for a mount that hangs.
pub fn open_regular(path: &str) -> io::Result<fs::File> {
    let file = loop {
        match rustix::fs::open(path, OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()) {
            // Another process has a lease on it, which the kernel has begun to break.
            Err(Errno::WOULDBLOCK) if !is_overdue() => std::thread::sleep(Duration::from_millis(20)),
            Err(Errno::INTR) => {}
            opened => break fs::File::from(opened?),
        }
    };
    if !file.metadata()?.is_file() {
        return Err(io::Error::other(CHANGED));
    }
    rustix::fs::fcntl_setfl(&file, OFlags::empty())?;
    Ok(file)
}
