//! A disk in memory, for tests and simulation. It can fail in each of the ways that POSIX allows.
//!
//! Each file, and the folder's list of names, exists twice: as the kernel's cache has it, and as it is durable. A sync
//! copies the first to the second, and a simulated power loss keeps the second and a random part of the rest.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};

use super::{Disk, File, FreeSpace};

/// A way for a [`MemoryDisk`] to misbehave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Files can be neither made nor lengthened.
    Full,
    /// The same, and it says that no byte is free.
    VisiblyFull,
    /// It takes every write, but says that only this many bytes are free.
    NearlyFull(u64),
    /// An fsync fails and, as on Linux, forgets the writes that it could not save.
    FailedSync,
    /// Reading a file fails.
    FailedRead,
    /// Each read has another bit flipped, starting with this one. The files are sound.
    WrongReads(usize),
    /// Each read has its first bit flipped, until the cache is dropped.
    WrongCache,
    /// Each read has its first bit flipped, as by a stuck wire. The files are sound.
    StuckBit,
    /// Nothing can be changed, and no file can be opened for writing.
    ReadOnly,
    /// No file can be found, though all are still there.
    Absent,
    /// The device has gone, and every call says so.
    Detached,
    /// Another disk has been mounted over it, which the next process will find instead.
    Covered,
    /// This many more changes succeed, and then every call fails as if the machine had stopped.
    StopAfter(u64),
}

/// A disk for tests and simulation. Clones share their contents.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    names: Names,
    durable_names: Names,
    fault: Option<Fault>,
}

type Names = BTreeMap<String, Arc<Mutex<Contents>>>;

#[derive(Clone, Default)]
struct Contents {
    cached: Vec<u8>,
    durable: Vec<u8>,
}

impl MemoryDisk {
    /// Starts a fault, or ends it, and returns the one before.
    pub fn set_fault(&self, fault: Option<Fault>) -> Option<Fault> {
        std::mem::replace(&mut self.0.lock().fault, fault)
    }

    /// Whether a [`Fault::StopAfter`] has run out.
    pub fn has_stopped(&self) -> bool {
        self.0.lock().fault == Some(Fault::StopAfter(0))
    }

    /// A separate disk holding what this one would after a power loss. `seed` picks which unsynced changes
    /// survive: with 0 none do, and otherwise perhaps the names, and some sectors of the writes.
    pub fn after_power_loss(&self, mut seed: u64) -> Self {
        const SECTOR: usize = 512;
        let mut survives = move || {
            seed = seed.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
            seed & 1 == 1
        };
        let state = self.0.lock();
        let names = if survives() { &state.names } else { &state.durable_names };
        let mut survivor = |contents: &Contents| {
            let mut durable = contents.durable.clone();
            for (i, sector) in contents.cached.chunks(SECTOR).enumerate().filter(|_| survives()) {
                overwrite(&mut durable, i * SECTOR, sector);
            }
            Arc::new(Mutex::new(Contents { cached: durable.clone(), durable }))
        };
        let names: Names = names.iter().map(|(name, file)| (name.clone(), survivor(&file.lock()))).collect();
        Self(Arc::new(Mutex::new(State { durable_names: names.clone(), names, fault: None })))
    }

    /// Flips one bit, counting through all files in order and wrapping around.
    pub fn rot(&self, bit: u64) {
        let mut byte = (bit / 8 % self.used().max(1)) as usize;
        for file in self.0.lock().names.values() {
            let Contents { cached, durable } = &mut *file.lock();
            if byte < cached.len() {
                let copies = [cached.get_mut(byte), durable.get_mut(byte)];
                return copies.into_iter().flatten().for_each(|byte| *byte ^= 1 << (bit % 8));
            }
            byte -= cached.len();
        }
    }

    /// The total size of all files.
    pub fn used(&self) -> u64 {
        self.0.lock().names.values().map(|file| file.lock().cached.len() as u64).sum()
    }

    fn for_reading(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.0.lock();
        match state.fault {
            Some(Fault::StopAfter(0)) => Err(io::Error::other("the machine has stopped")),
            Some(Fault::Absent) => Err(io::ErrorKind::NotFound.into()),
            Some(Fault::Detached) => Err(io::Error::from_raw_os_error(libc::ENODEV)),
            _ => Ok(state),
        }
    }

    fn for_changing(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.for_reading()?;
        state.check_writable()?;
        if let Some(Fault::StopAfter(changes)) = &mut state.fault {
            *changes = changes.saturating_sub(1);
        }
        Ok(state)
    }
}

impl State {
    fn check_writable(&self) -> io::Result<()> {
        if self.fault == Some(Fault::ReadOnly) {
            Err(io::ErrorKind::ReadOnlyFilesystem.into())
        } else {
            Ok(())
        }
    }

    fn check_room(&self) -> io::Result<()> {
        let is_full = matches!(self.fault, Some(Fault::Full | Fault::VisiblyFull));
        if is_full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn check_sync(&self) -> io::Result<()> {
        if self.fault == Some(Fault::FailedSync) { Err(io::Error::other("fsync failed")) } else { Ok(()) }
    }
}

impl Disk for MemoryDisk {
    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        let mut state = self.for_changing()?;
        state.check_room()?;
        let contents = Arc::<Mutex<Contents>>::default();
        state.names.insert(name.into(), contents.clone());
        Ok(Box::new(MemoryFile { disk: self.clone(), contents }))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.for_reading()?.check_writable()?;
        self.open_to_read(name)
    }

    fn open_to_read(&self, name: &str) -> io::Result<Box<dyn File>> {
        let contents = self.for_reading()?.names.get(name).ok_or(io::ErrorKind::NotFound)?.clone();
        Ok(Box::new(MemoryFile { disk: self.clone(), contents }))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.for_reading()?.names.keys().cloned().collect())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.for_changing()?;
        let contents = state.names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        state.names.insert(to.into(), contents);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.for_changing()?.names.remove(name).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    fn check_place(&self) -> io::Result<()> {
        let is_covered = self.for_reading()?.fault == Some(Fault::Covered);
        if is_covered { Err(io::Error::other("another disk has been mounted over it")) } else { Ok(()) }
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.for_changing()?;
        state.check_sync()?;
        state.durable_names = state.names.clone();
        Ok(())
    }

    fn free_space(&self) -> Option<FreeSpace> {
        let bytes = match self.0.lock().fault? {
            Fault::NearlyFull(bytes) => bytes,
            Fault::VisiblyFull => 0,
            _ => return None,
        };
        Some(FreeSpace { device: 0, bytes })
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    contents: Arc<Mutex<Contents>>,
}

impl File for MemoryFile {
    fn size(&self) -> io::Result<u64> {
        let _running = self.disk.for_reading()?;
        Ok(self.contents.lock().cached.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.disk.for_reading()?;
        if state.fault == Some(Fault::FailedRead) {
            return Err(io::Error::from_raw_os_error(crate::extent::EIO));
        }
        let contents = self.contents.lock();
        let bytes = contents.cached.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        match &mut state.fault {
            _ if buffer.is_empty() => {}
            Some(Fault::WrongReads(bit)) => {
                buffer[*bit / 8 % buffer.len()] ^= 1 << (*bit % 8);
                *bit += 1;
            }
            Some(Fault::WrongCache | Fault::StuckBit) => buffer[0] ^= 1,
            _ => {}
        }
        Ok(())
    }

    fn drop_cached(&self) {
        self.disk.0.lock().fault.take_if(|fault| *fault == Fault::WrongCache);
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let state = self.disk.for_changing()?;
        let mut contents = self.contents.lock();
        if offset as usize + bytes.len() > contents.cached.len() {
            state.check_room()?;
        }
        overwrite(&mut contents.cached, offset as usize, bytes);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let state = self.disk.for_changing()?;
        let Contents { cached, durable } = &mut *self.contents.lock();
        state.check_sync().inspect_err(|_| cached.clone_from(durable))?;
        durable.clone_from(cached);
        Ok(())
    }
}

fn overwrite(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    let end = offset + bytes.len();
    file.resize(file.len().max(end), 0);
    file[offset..end].copy_from_slice(bytes);
}
