//! A disk that keeps account of what is written to it, and of how long that is waited for.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use phantom_storage::disk::File;
use phantom_storage::{Disk, FreeSpace};
use tokio::time::Instant;

pub struct MeteredDisk {
    disk: Arc<dyn Disk>,
    meter: Arc<Meter>,
}

/// What a disk has done since the node started.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub written: u64,
    pub synced: u64,
    /// The bytes that were synced, or whose file was closed first. The rest of what was written may be in the queue.
    pub settled: u64,
    /// For how long at least one write or sync has been under way.
    pub wait: Duration,
}

/// A moment, and how much had been settled by then.
#[derive(Clone, Copy)]
pub struct Mark {
    pub at: Instant,
    pub settled: u64,
}

#[derive(Default)]
struct Meter(Mutex<State>);

#[derive(Default)]
struct State {
    totals: Totals,
    /// When each call that is under way began, the oldest first.
    calls: BTreeMap<u64, Mark>,
    calls_begun: u64,
    /// Since when there have been calls under way.
    busy_since: Option<Instant>,
}

impl Meter {
    fn time<T>(&self, call: impl FnOnce() -> T) -> T {
        let id = {
            let mut state = self.0.lock();
            let mark = Mark { at: Instant::now(), settled: state.totals.settled };
            state.calls_begun += 1;
            let id = state.calls_begun;
            state.calls.insert(id, mark);
            state.busy_since.get_or_insert(mark.at);
            id
        };
        let outcome = call();
        let mut state = self.0.lock();
        state.calls.remove(&id);
        if state.calls.is_empty()
            && let Some(since) = state.busy_since.take()
        {
            state.totals.wait += since.elapsed();
        }
        outcome
    }
}

impl MeteredDisk {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, meter: Arc::default() }
    }

    pub fn totals(&self) -> Totals {
        let state = self.meter.0.lock();
        let ongoing = state.busy_since.map_or(Duration::ZERO, |since| since.elapsed());
        Totals { wait: state.totals.wait + ongoing, ..state.totals }
    }

    pub fn mark(&self) -> Mark {
        Mark { at: Instant::now(), settled: self.totals().settled }
    }

    /// When the oldest write or sync that is still under way began.
    pub fn oldest_call(&self) -> Option<Mark> {
        self.meter.0.lock().calls.values().next().copied()
    }

    fn wrap(&self, file: Box<dyn File>) -> Box<dyn File> {
        Box::new(MeteredFile { file, unsynced: AtomicU64::new(0), meter: self.meter.clone() })
    }
}

impl Disk for MeteredDisk {
    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(self.wrap(self.disk.create(name)?))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(self.wrap(self.disk.open(name)?))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.meter.time(|| self.disk.sync())
    }

    fn free_space(&self) -> Option<FreeSpace> {
        self.disk.free_space()
    }
}

struct MeteredFile {
    file: Box<dyn File>,
    unsynced: AtomicU64,
    meter: Arc<Meter>,
}

impl File for MeteredFile {
    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.meter.0.lock().totals.written += bytes.len() as u64;
        self.unsynced.fetch_add(bytes.len() as u64, Relaxed);
        self.meter.time(|| self.file.write_at(offset, bytes))
    }

    fn start_write_back(&self) {
        self.file.start_write_back();
    }

    fn sync(&self) -> io::Result<()> {
        let bytes = self.unsynced.swap(0, Relaxed);
        let outcome = self.meter.time(|| self.file.sync());
        let totals = &mut self.meter.0.lock().totals;
        totals.synced += bytes;
        totals.settled += bytes;
        outcome
    }
}

impl Drop for MeteredFile {
    fn drop(&mut self) {
        self.meter.0.lock().totals.settled += self.unsynced.load(Relaxed);
    }
}
