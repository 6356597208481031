//! A disk that is a real folder.

use std::fs::{self, TryLockError};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use phantom_runtime::private;
use rustix::fs::{AtFlags, Dir, Mode, OFlags};

use super::{DeviceWrites, Disk, File, FreeSpace};

/// A real folder, locked against other processes.
///
/// Every file is reached through the handle that holds the lock, and never by its path. The path may come to lead
/// elsewhere, or nowhere, and what lies there is not this process's to change.
pub struct Folder {
    path: PathBuf,
    handle: fs::File,
    /// Where Linux describes its block device, if it has one.
    device: PathBuf,
}

/// What has been mounted over a [`Folder`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cover {
    /// A folder that a node has used.
    Used,
    /// An empty folder, or a disk on which the folder has yet to be made.
    Blank,
}

impl Folder {
    /// Opens the folder, making it if need be, and makes it and its files private to their owner.
    pub fn open(path: impl Into<PathBuf>) -> io::Result<Self> {
        let path = std::path::absolute(path.into())?;
        let new_folders = path.ancestors().take_while(|folder| !folder.exists()).count();
        private::create_folder(&path)?;
        // A new folder survives a power loss only once its parent has been synced.
        for parent in path.ancestors().skip(1).take(new_folders) {
            fs::File::open(parent)?.sync_all()?;
        }
        let handle = fs::File::open(&path)?;
        handle.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => {
                io::Error::other(format!("another process is using {}", path.display()))
            }
            TryLockError::Error(error) => error,
        })?;
        // Some file systems have no modes, and the data must still be served from them.
        if let Err(error) = private::restrict_with_entries(&path) {
            tracing::warn!(folder = %path.display(), %error, "cannot make the folder private");
        }
        let number = handle.metadata()?.dev() as rustix::fs::Dev;
        let device =
            format!("/sys/dev/block/{}:{}", rustix::fs::major(number), rustix::fs::minor(number)).into();
        Ok(Self { path, handle, device })
    }

    /// What a mount has put in this folder's place, if a node could start on it. A folder that was renamed or unmounted
    /// has no cover.
    pub fn cover(&self) -> Option<Cover> {
        self.check_place().err()?;
        // The kernel knows the handle's path, which only a mount can make lead elsewhere.
        let held = fs::read_link(format!("/proc/self/fd/{}", self.handle.as_raw_fd())).ok()?;
        let resolve =
            |part: &Path| Some(fs::canonicalize(part).ok()?.join(self.path.strip_prefix(part).ok()?));
        if self.path.ancestors().find_map(resolve)? != held {
            return None;
        }
        if self.path.join(crate::values::FILE).is_file() {
            return Some(Cover::Used);
        }
        let is_blank = match fs::read_dir(&self.path) {
            Ok(mut entries) => {
                entries.all(|entry| entry.is_ok_and(|entry| entry.file_name() == "lost+found"))
            }
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        };
        is_blank.then_some(Cover::Blank)
    }

    /// Opens the folder to which this one's path leads now.
    pub fn open_cover(&self) -> io::Result<Self> {
        Self::open(&self.path)
    }

    fn file(&self, name: &str, flags: OFlags) -> io::Result<Box<dyn File>> {
        let file = rustix::fs::openat(&self.handle, name, flags | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR)?;
        Ok(Box::new(RealFile(Arc::new(file.into()))))
    }
}

impl Disk for Folder {
    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.file(name, OFlags::RDWR | OFlags::CREATE | OFlags::TRUNC)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.file(name, OFlags::RDWR)
    }

    fn open_to_read(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.file(name, OFlags::RDONLY)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let entries = Dir::read_from(&self.handle)?;
        let names = entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into()));
        let mut names = names.collect::<io::Result<Vec<String>>>()?;
        names.retain(|name| name != "." && name != "..");
        names.sort();
        Ok(names)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        Ok(rustix::fs::renameat(&self.handle, from, &self.handle, to)?)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(&self.handle, name, AtFlags::empty())?)
    }

    fn check_place(&self) -> io::Result<()> {
        let held = self.handle.metadata()?;
        match fs::metadata(&self.path) {
            Ok(found) if (found.dev(), found.ino()) == (held.dev(), held.ino()) => Ok(()),
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Err(io::Error::other(format!(
                "{} is no longer the folder that the process opened: put that back, or restart the process",
                self.path.display()
            ))),
        }
    }

    fn sync(&self) -> io::Result<()> {
        self.handle.sync_all()
    }

    fn device_writes(&self) -> Option<DeviceWrites> {
        let field = |file, place| {
            fs::read_to_string(self.device.join(file)).ok()?.split_whitespace().nth(place)?.parse().ok()
        };
        Some(DeviceWrites { ended: field("stat", 4)?, under_way: field("inflight", 1)? })
    }

    fn free_space(&self) -> Option<FreeSpace> {
        let device = self.handle.metadata().ok()?.dev();
        // Some file systems have no size, and say that it is zero.
        let blocks = rustix::fs::fstatvfs(&self.handle).ok().filter(|blocks| blocks.f_blocks > 0)?;
        Some(FreeSpace { device, bytes: blocks.f_bavail.saturating_mul(blocks.f_frsize) })
    }
}

/// Shared with the thread that is writing it back, if there is one.
struct RealFile(Arc<fs::File>);

impl File for RealFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    #[cfg(target_os = "linux")]
    fn drop_cached(&self) {
        _ = rustix::fs::fadvise(&*self.0, 0, None, rustix::fs::Advice::DontNeed);
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    /// Without this, Linux keeps gigabytes of dirty pages and leaves the disk idle until the fsync. The call that
    /// starts write-back blocks while the disk's queue is full, so it runs on another thread. There is one of those at a
    /// time, since the disk is busy while it runs.
    #[cfg(target_os = "linux")]
    fn start_write_back(&self) {
        use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
        static IS_UNDER_WAY: AtomicBool = AtomicBool::new(false);
        fn catch_up(file: Arc<fs::File>) {
            let size = |file: &fs::File| file.metadata().map_or(0, |metadata| metadata.len());
            phantom_runtime::background::run(move || {
                let started = size(&file);
                // SAFETY: the call takes no pointer, and `file` keeps the descriptor open. Without a
                // WAIT flag it does not consume a write error, so the fsync still reports any.
                unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
                // The next call waits its turn, so the log is written in between.
                if started < size(&file) { catch_up(file) } else { IS_UNDER_WAY.store(false, Relaxed) }
            });
        }
        if !IS_UNDER_WAY.swap(true, Relaxed) {
            catch_up(self.0.clone());
        }
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }
}
