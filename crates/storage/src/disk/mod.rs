//! The few things that storage asks of a file system. All calls block.

mod folder;
mod memory;

use std::io;

pub use folder::{Cover, Folder};
pub use memory::{Fault, MemoryDisk};
use serde::{Deserialize, Serialize};

/// The room that is left on a file system.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FreeSpace {
    /// Tells the file system from the others of its host, since several nodes may share one.
    pub device: u64,
    /// How much more it can take.
    pub bytes: u64,
}

/// The kernel's count of a block device's writes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DeviceWrites {
    /// Since it was attached.
    pub ended: u64,
    /// Those that it has been given and has yet to end.
    pub under_way: u64,
}

/// One flat folder of files. A name survives a power loss only after [`Disk::sync`].
pub trait Disk: Send + Sync + 'static {
    /// Makes an empty file, in place of any of that name.
    fn create(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Opens a file that exists.
    fn open(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Opens a file that will only be read, which a disk that takes no writes still allows.
    fn open_to_read(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.open(name)
    }
    /// The names of all files, in order.
    fn list(&self) -> io::Result<Vec<String>>;
    /// Renames a file atomically.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Deletes a file. Whoever has it open can still use it.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Makes all creations, renamings and removals so far durable.
    fn sync(&self) -> io::Result<()>;
    /// Fails if a process that started now would not find this folder, as when a disk has been mounted over it.
    fn check_place(&self) -> io::Result<()> {
        Ok(())
    }
    /// What the device beneath has written, for whomever, if that is known. Unlike the other calls, this never blocks.
    fn device_writes(&self) -> Option<DeviceWrites> {
        None
    }
    /// How much room is left, if the disk can say.
    fn free_space(&self) -> Option<FreeSpace> {
        None
    }
}

/// An open file. Its contents survive a power loss only after [`File::sync`].
pub trait File: Send + Sync {
    /// Its length in bytes.
    fn size(&self) -> io::Result<u64>;
    /// Fills `buffer` from `offset`.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Hints that the cache may hold wrong bytes, so that the next reads go to the device.
    fn drop_cached(&self) {}
    /// Writes all of `bytes` at `offset`.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Hints that a sync will follow, so that the disk can get to work meanwhile.
    fn start_write_back(&self) {}
    /// Makes the contents durable. After a failure they may be lost for good, whatever a second call says.
    fn sync(&self) -> io::Result<()>;
}
