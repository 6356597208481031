//! Space for what does not fit in memory. It is never synced, and is gone after a restart.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use phantom_runtime::Workers;
use tokio::sync::watch;

use crate::disk::File;
use crate::{Disk, Error, Extent};

/// The file with which a node times its disk. The store deletes it when it opens, in case the node has not.
pub const PROBE_FILE: &str = "speed.draft";

fn spill_file(number: u64) -> String {
    format!("scratch-{number}.draft")
}

/// Whether this is exactly a name that a [`Spill`] has for a moment.
pub(crate) fn is_spill_file(name: &str) -> bool {
    let number = name.strip_prefix("scratch-").and_then(|rest| rest.strip_suffix(".draft")?.parse().ok());
    number.is_some_and(|number| spill_file(number) == name)
}

/// Makes temporary files. Its calls and theirs block.
#[derive(Clone)]
pub struct Scratch {
    disk: Arc<dyn Disk>,
    next: Arc<AtomicU64>,
    failures: Failures,
    /// The bytes in those of its files that still exist.
    held: Arc<AtomicU64>,
    closer: Workers,
}

/// The latest failure of any file of one scratch space.
#[derive(Clone, Default)]
struct Failures(watch::Sender<Option<Error>>);

impl Failures {
    fn note<T>(&self, outcome: io::Result<T>) -> io::Result<T> {
        outcome.inspect_err(|error| _ = self.0.send_replace(Some(error.into())))
    }
}

impl Scratch {
    /// Scratch space on a disk that has no other. A node takes its own from [`crate::Store::scratch`].
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        let closer = Workers::inline();
        Self { disk, next: Arc::default(), failures: Failures::default(), held: Arc::default(), closer }
    }

    /// Closing a file frees its blocks, which may wait for the disk. Any thread may drop one, even that which sends heartbeats.
    pub(crate) fn closed_by(self, closer: Workers) -> Self {
        Self { closer, ..self }
    }

    /// The same space, for work whose files count in `held` for as long as they exist.
    pub fn counted_in(self, held: Arc<AtomicU64>) -> Self {
        Self { held, ..self }
    }

    /// How many more bytes its disk can take, if that is known.
    pub fn free_bytes(&self) -> Option<u64> {
        self.disk.free_space().map(|free| free.bytes)
    }

    /// The first failure from now on of any of its files. Work that spans nodes passes its errors on to all of them, and
    /// this is how a node knows that the disk was its own.
    pub fn next_failure(&self) -> impl Future<Output = Error> + use<> {
        let failures = self.failures.clone();
        let mut latest = failures.0.subscribe();
        async move {
            let _ = latest.changed().await;
            failures.0.borrow().clone().expect("only failures are sent")
        }
    }

    /// Makes an empty file.
    pub fn create(&self) -> io::Result<Spill> {
        let name = spill_file(self.next.fetch_add(1, Relaxed));
        let file = self.failures.note(self.disk.create(&name))?;
        // Without a name, its space is freed however the process ends.
        self.failures.note(self.disk.remove(&name))?;
        Ok(Spill { file: Some(file), size: AtomicU64::new(0), scratch: self.clone() })
    }
}

/// A temporary file that many threads can use at once. Dropping it frees its space.
pub struct Spill {
    /// Until it is closed.
    file: Option<Box<dyn File>>,
    size: AtomicU64,
    scratch: Scratch,
}

impl Drop for Spill {
    fn drop(&mut self) {
        self.scratch.held.fetch_sub(self.size(), Relaxed);
        self.scratch.closer.close(self.file.take());
    }
}

impl Spill {
    /// How many bytes have been written to it.
    pub fn size(&self) -> u64 {
        self.size.load(Relaxed)
    }

    /// Writes `bytes` and says where.
    pub fn append(&self, bytes: &[u8]) -> io::Result<Extent> {
        self.scratch.held.fetch_add(bytes.len() as u64, Relaxed);
        let offset = self.size.fetch_add(bytes.len() as u64, Relaxed);
        self.scratch.failures.note(Extent::write(self.file(), offset, bytes))
    }

    /// Reads back, and checks, what one call to [`Self::append`] wrote.
    pub fn read(&self, extent: Extent) -> io::Result<Bytes> {
        self.scratch.failures.note(extent.read(self.file()))
    }

    fn file(&self) -> &dyn File {
        self.file.as_deref().expect("it is open")
    }
}
