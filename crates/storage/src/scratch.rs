//! Space for what does not fit in memory. It is never synced, and is gone after a restart.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;

use crate::disk::File;
use crate::{Disk, Extent};

/// Makes temporary files. Its calls and theirs block.
#[derive(Clone)]
pub struct Scratch {
    disk: Arc<dyn Disk>,
    next: Arc<AtomicU64>,
}

impl Scratch {
    /// Scratch space on a disk that has no other. A node takes its own from [`crate::Store::scratch`].
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, next: Arc::default() }
    }

    /// How many more bytes its disk can take, if that is known.
    pub fn free_bytes(&self) -> Option<u64> {
        self.disk.free_space().map(|free| free.bytes)
    }

    /// Makes an empty file.
    pub fn create(&self) -> io::Result<Spill> {
        let name = format!("scratch-{}.draft", self.next.fetch_add(1, Relaxed));
        let file = self.disk.create(&name)?;
        // Without a name, its space is freed however the process ends.
        self.disk.remove(&name)?;
        Ok(Spill { file, size: AtomicU64::new(0) })
    }
}

/// A temporary file that many threads can use at once. Dropping it frees its space.
pub struct Spill {
    file: Box<dyn File>,
    size: AtomicU64,
}

impl Spill {
    /// How many bytes have been written to it.
    pub fn size(&self) -> u64 {
        self.size.load(Relaxed)
    }

    /// Writes `bytes` and says where.
    pub fn append(&self, bytes: &[u8]) -> io::Result<Extent> {
        Extent::write(&*self.file, self.size.fetch_add(bytes.len() as u64, Relaxed), bytes)
    }

    /// Reads back, and checks, what one call to [`Self::append`] wrote.
    pub fn read(&self, extent: Extent) -> io::Result<Bytes> {
        extent.read(&*self.file)
    }
}
