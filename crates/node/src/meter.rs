//! A disk that keeps account of what is written to it, and of how long that is waited for. Every call is also
//! shown to the [`Watchdog`].

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use phantom_runtime::progress::{self, Awaited};
use phantom_storage::disk::{DeviceWrites, File};
use phantom_storage::{Disk, FreeSpace};
use tokio::time::Instant;

use crate::watchdog::{Call, Watchdog};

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
    /// For how long at least one call that writes has been under way.
    pub wait: Duration,
}

/// A moment, and how much had been settled by then.
#[derive(Clone, Copy)]
pub struct Mark {
    pub at: Instant,
    pub settled: u64,
}

#[derive(Default)]
struct Meter(Mutex<State>, Watchdog);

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
    fn begin(&self) -> Call<'_> {
        let Totals { written, settled, .. } = self.0.lock().totals;
        self.1.begin(written - settled)
    }

    fn watch<T>(&self, call: impl FnOnce() -> T) -> T {
        let _call = self.begin();
        let _wait = progress::blocked_on(Awaited::Disk);
        call()
    }

    /// Also counts the call as a wait for the disk to write.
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
        let outcome = self.watch(call);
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

    /// When the oldest call that writes and is still under way began.
    pub fn oldest_call(&self) -> Option<Mark> {
        self.meter.0.lock().calls.values().next().copied()
    }

    pub fn watchdog(&self) -> &Watchdog {
        &self.meter.1
    }

    /// Has the watchdog count a call from before it has been handed to a thread.
    pub fn begin_call(&self) -> Call<'_> {
        self.meter.begin()
    }

    fn wrap(&self, file: Box<dyn File>) -> Box<dyn File> {
        Box::new(MeteredFile { file: Some(file), unsynced: AtomicU64::new(0), meter: self.meter.clone() })
    }
}

impl Disk for MeteredDisk {
    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(self.wrap(self.meter.time(|| self.disk.create(name))?))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(self.wrap(self.meter.watch(|| self.disk.open(name))?))
    }

    fn open_to_read(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(self.wrap(self.meter.watch(|| self.disk.open_to_read(name))?))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.meter.watch(|| self.disk.list())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.meter.time(|| self.disk.rename(from, to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.meter.watch(|| self.disk.remove(name))
    }

    fn sync(&self) -> io::Result<()> {
        self.meter.time(|| self.disk.sync())
    }

    fn check_place(&self) -> io::Result<()> {
        self.meter.watch(|| self.disk.check_place())
    }

    fn device_writes(&self) -> Option<DeviceWrites> {
        self.disk.device_writes()
    }

    fn free_space(&self) -> Option<FreeSpace> {
        self.disk.free_space()
    }
}

struct MeteredFile {
    /// Until it is closed.
    file: Option<Box<dyn File>>,
    unsynced: AtomicU64,
    meter: Arc<Meter>,
}

impl MeteredFile {
    fn file(&self) -> &dyn File {
        self.file.as_deref().expect("it is open")
    }
}

impl File for MeteredFile {
    fn size(&self) -> io::Result<u64> {
        self.meter.watch(|| self.file().size())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.meter.watch(|| self.file().read_at(offset, buffer))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.meter.0.lock().totals.written += bytes.len() as u64;
        self.unsynced.fetch_add(bytes.len() as u64, Relaxed);
        self.meter.time(|| self.file().write_at(offset, bytes))
    }

    fn drop_cached(&self) {
        self.meter.watch(|| self.file().drop_cached());
    }

    fn start_write_back(&self) {
        self.file().start_write_back();
    }

    fn sync(&self) -> io::Result<()> {
        let bytes = self.unsynced.swap(0, Relaxed);
        let outcome = self.meter.time(|| self.file().sync());
        let totals = &mut self.meter.0.lock().totals;
        totals.synced += bytes;
        totals.settled += bytes;
        outcome
    }
}

impl Drop for MeteredFile {
    fn drop(&mut self) {
        // Closing a file that has no name frees its blocks, which may wait for the disk.
        let file = self.file.take();
        self.meter.watch(|| drop(file));
        self.meter.0.lock().totals.settled += self.unsynced.load(Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use phantom_protocol::DiskState;

    use super::*;

    /// A disk and a file on which each call lasts until a minute's ticks have passed.
    #[derive(Clone, Default)]
    struct Stuck {
        meter: Arc<std::sync::OnceLock<Arc<Meter>>>,
        verdicts: Arc<Mutex<Vec<DiskState>>>,
    }

    impl Stuck {
        fn hang<T>(&self, value: T) -> io::Result<T> {
            let watchdog = &self.meter.get().expect("it is metered").1;
            self.verdicts.lock().extend((0..60).map(|_| watchdog.tick(Duration::from_secs(1))).max());
            Ok(value)
        }
    }

    impl Disk for Stuck {
        fn create(&self, _: &str) -> io::Result<Box<dyn File>> {
            self.hang::<Box<dyn File>>(Box::new(self.clone()))
        }
        fn open(&self, _: &str) -> io::Result<Box<dyn File>> {
            self.hang::<Box<dyn File>>(Box::new(self.clone()))
        }
        fn list(&self) -> io::Result<Vec<String>> {
            self.hang(Vec::new())
        }
        fn rename(&self, _: &str, _: &str) -> io::Result<()> {
            self.hang(())
        }
        fn remove(&self, _: &str) -> io::Result<()> {
            self.hang(())
        }
        fn sync(&self) -> io::Result<()> {
            self.hang(())
        }
    }

    impl File for Stuck {
        fn size(&self) -> io::Result<u64> {
            self.hang(0)
        }
        fn read_at(&self, _: u64, _: &mut [u8]) -> io::Result<()> {
            self.hang(())
        }
        fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
            self.hang(())
        }
        fn sync(&self) -> io::Result<()> {
            self.hang(())
        }
    }

    #[test]
    fn every_kind_of_call_has_a_deadline() -> io::Result<()> {
        let stuck = Stuck::default();
        let disk = MeteredDisk::new(Arc::new(stuck.clone()));
        stuck.meter.get_or_init(|| disk.meter.clone());
        let file = disk.create("")?;
        disk.open("")?;
        disk.open_to_read("")?;
        disk.list()?;
        disk.rename("", "")?;
        disk.remove("")?;
        disk.sync()?;
        file.size()?;
        file.read_at(0, &mut [])?;
        file.write_at(0, &[])?;
        file.sync()?;
        assert_eq!(*stuck.verdicts.lock(), [DiskState::Hung; 11]);
        Ok(())
    }
}
