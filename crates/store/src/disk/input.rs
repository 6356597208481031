//! Reads an input file on a disk, only within its root and only in the version that was planned.

use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::time::Duration;
use std::{fs, io};

use bytes::Bytes;
use phantom_runtime::memory::is_overdue;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

use crate::Ranges;
use crate::error::refusal;
use crate::file::{CHANGED, File, OUTSIDE};
use crate::stamp::Stamp;

pub struct Input {
    open: fs::File,
    len: u64,
    stamp: Option<Stamp>,
}

impl Input {
    pub fn open(file: &File) -> io::Result<Self> {
        let input = Self { open: open_confined(file)?, len: file.len, stamp: file.stamp };
        input.check().map(|()| input)
    }

    fn check(&self) -> io::Result<()> {
        let metadata = self.open.metadata()?;
        let is_same = metadata.len() == self.len && self.stamp.is_none_or(|stamp| stamp.matches(&metadata));
        if is_same { Ok(()) } else { Err(io::Error::other(CHANGED)) }
    }
}

impl Ranges for Input {
    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let outcome = self.open.read_exact_at(&mut bytes, range.start);
        // A write changes the stamp before it changes any byte, so this look comes after the read.
        self.check()?;
        match outcome {
            // The mount gives fewer bytes than it says that the file has.
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Err(refusal(error)),
            outcome => outcome.map(|()| bytes.into()),
        }
    }

    fn is_remote(&self) -> bool {
        false
    }
}

/// The kernel says where the open file lies, so no link that comes or goes meanwhile can mislead the check.
pub fn open_confined(file: &File) -> io::Result<fs::File> {
    let open = open_regular(&file.path)?;
    if let Some(root) = &file.root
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
