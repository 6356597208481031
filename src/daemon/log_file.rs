//! A log file that cannot fill its disk.
//!
//! A full log is copied to `NAME.1` and then emptied. Renaming it would be cheaper, but the process
//! also has it open as its stderr, and a panic's message must land in the current log.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

pub struct LogFile {
    file: File,
    path: PathBuf,
    most_bytes: u64,
}

impl LogFile {
    pub fn open(path: &Path, most_bytes: u64) -> anyhow::Result<Self> {
        Ok(Self { file: crate::files::append_privately(path)?, path: path.to_owned(), most_bytes })
    }

    /// Makes this file the process's stderr, and returns the former one unless that was this file already. A panic, a
    /// failed allocation and a fatal signal all say why only there.
    pub fn replace_stderr(&self) -> io::Result<Option<File>> {
        let former = File::from(io::stderr().as_fd().try_clone_to_owned()?);
        let identity = |file: &File| file.metadata().map(|metadata| (metadata.dev(), metadata.ino()));
        let is_another = identity(&former)? != identity(&self.file)?;
        // SAFETY: both descriptors are open, and stderr is replaced in one step, so it is never closed.
        if unsafe { libc::dup2(self.file.as_raw_fd(), libc::STDERR_FILENO) } < 0 {
            return Err(io::Error::last_os_error());
        }
        Ok(is_another.then_some(former))
    }

    fn rotate_if_full(&self) -> io::Result<()> {
        // A pipe or a terminal has no length, and so is never full.
        if self.file.metadata()?.len() >= self.most_bytes {
            // If the old lines cannot be kept, the newest matter more.
            let _ = fs::copy(&self.path, self.path.with_added_extension("1"));
            self.file.set_len(0)?;
        }
        Ok(())
    }
}

impl Write for LogFile {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        // A log that cannot be emptied is still written to.
        let _ = self.rotate_if_full();
        self.file.write(line)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_keeps_its_latest_lines_in_two_files_of_bounded_size() {
        let folder = tempfile::tempdir().unwrap();
        let mut log = LogFile::open(&folder.path().join("n.log"), 8).unwrap();
        for line in 100..107 {
            log.write_all(format!("{line}\n").as_bytes()).unwrap();
        }
        let read = |name| fs::read_to_string(folder.path().join(name)).unwrap();
        assert_eq!([read("n.log.1"), read("n.log")], ["104\n105\n", "106\n"]);
    }
}
