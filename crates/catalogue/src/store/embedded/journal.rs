//! The embedded store's state in memory, and the two journal files that make it durable. All calls block.
//!
//! The disk is often shared with nodes, which may take its last byte. Each file therefore has a *reserve* beyond its
//! entries, which is written in advance. On a full disk the journal opens and goes on within that, so that the removals
//! which free the disk can be committed. If there is no reserve, or it is used up, the copies are compacted where they lie,
//! one after the other. If there is no room to replace a lost copy, the journal goes on in the other until there is.

use std::io;
use std::sync::Arc;

use phantom_storage::Disk;
use phantom_storage::disk::File;
use tracing::warn;

use super::entry::{Entry, HEADER_BYTES, Recovered, recover, seal};
use crate::store::memory::State;
use crate::store::{Error, Space, Swap};

/// The two copies. A swap is acknowledged only once it is synced in both, unless a full disk has left only one.
pub(super) const COPIES: [&str; 2] = ["first.journal", "second.journal"];
const DRAFTS: [&str; 2] = ["journal.draft", "journal.second-draft"];
const SEAL_BYTES: u64 = HEADER_BYTES as u64;
const BLOCK_BYTES: u64 = 4096;

/// The reserve of a real journal, which holds some thousands of removals.
pub(super) const RESERVE_BYTES: u64 = 1 << 20;
/// Once only one part in this many of the reserve is left, a write that does not fit compacts the copies in place.
const SCRAPS: u64 = 16;

pub(super) struct Journal {
    disk: Arc<dyn Disk>,
    /// How much room each copy keeps beyond its entries while the disk has any.
    reserve: u64,
    /// All that is durable, and nothing else.
    pub state: State,
    /// The serial number of the latest entry that was attempted, whether or not it reached the disk.
    serial: u64,
    /// Absent after a failed write, because what the files then hold is unknown.
    files: Option<OpenFiles>,
}

struct OpenFiles {
    copies: Vec<Box<dyn File>>,
    /// Where the entries end.
    end: u64,
    /// Where the reserve ends, and the seal is.
    limit: u64,
}

impl OpenFiles {
    fn spare(&self) -> u64 {
        self.limit - self.end
    }

    /// Makes sure of so much room, and takes a quarter more so that this is seldom needed. The copies grow a block at a
    /// time, so that they share the last of a disk, and what they have gained is kept if it fails.
    fn make_spare(&mut self, bytes: u64) -> io::Result<()> {
        if self.spare() >= bytes {
            return Ok(());
        }
        let limit = self.end + bytes + self.spare() / 4;
        while self.limit < limit {
            // The seal stays where it is until the next entry has a new one.
            let size = self.limit + SEAL_BYTES;
            let step = (BLOCK_BYTES - size % BLOCK_BYTES).min(limit - self.limit);
            let zeros = &[0; BLOCK_BYTES as usize][..step as usize];
            self.copies.iter().try_for_each(|copy| copy.write_at(size, zeros))?;
            self.limit += step;
        }
        Ok(())
    }

    /// Fills the reserve with zeros, and seals the entry with this serial number.
    fn clear_reserve(&self, serial: u64) -> io::Result<()> {
        let mut rest = vec![0; self.spare() as usize];
        rest.extend(seal(serial));
        self.write_durably(self.end, &rest)
    }

    fn write_durably(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.copies.iter().try_for_each(|copy| copy.write_at(offset, bytes))?;
        self.copies.iter().try_for_each(|copy| copy.sync())
    }
}

fn full() -> io::Error {
    io::ErrorKind::StorageFull.into()
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

impl Journal {
    /// Reads the journal, or starts one from `initial` if the disk has none.
    ///
    /// Both copies are then written anew. That mends a damaged copy. It also makes all that was read durable:
    /// after a failed fsync Linux keeps the pages that it could not write, and no later fsync would save them.
    pub fn open(
        disk: Arc<dyn Disk>,
        reserve: u64,
        initial: impl FnOnce() -> Result<State, Error>,
    ) -> Result<Self, Error> {
        let copies = read_copies(&*disk).map_err(Error::new)?;
        let mut journal = Self { disk, reserve, state: State::default(), serial: 0, files: None };
        if copies.is_empty() {
            journal.state = initial()?;
            journal.files = Some(journal.rewrite(&journal.state.clone()).map_err(Error::new)?);
            return Ok(journal);
        }
        let Recovered { entries, last_serial, bytes } = recover(&copies)?;
        if copies.len() < COPIES.len() || !copies.iter().all(|copy| copy.starts_with(&bytes)) {
            warn!("the catalogue's two copies differ, after damage or a crash; writing both again");
        }
        drop(copies);
        journal.serial = last_serial;
        for entry in entries {
            journal.state.head = entry.head;
            journal.state.records.extend(entry.records);
        }
        let files = match journal.draft(&journal.state.clone()) {
            Err(error) if is_full(&error) => journal.open_in_place(&bytes),
            drafts => drafts.and_then(|drafts| journal.adopt(drafts)),
        };
        journal.files = Some(files.map_err(Error::new)?);
        Ok(journal)
    }

    /// Applies a swap durably, if the head is as it expects.
    pub fn swap(&mut self, swap: Swap) -> io::Result<()> {
        if self.state.head != swap.expected {
            return Ok(());
        }
        if self.files.is_some() && swap.discard_below.is_none() {
            self.append_or_squeeze(&swap)?;
        } else {
            let mut next = self.state.clone();
            next.apply(swap.clone());
            match self.draft(&next) {
                // The discarded records stay in the files until those are next written anew.
                Err(error) if is_full(&error) && self.files.is_some() => self.append_or_squeeze(&swap)?,
                // The failed write may have reached the files, so they are read again.
                Err(error) if is_full(&error) => {
                    let gone = || Err(Error::new(error));
                    *self = Self::open(self.disk.clone(), self.reserve, gone).map_err(io::Error::other)?;
                    return self.swap(swap);
                }
                drafts => self.files = Some(self.adopt(drafts?)?),
            }
        }
        self.state.apply(swap);
        Ok(())
    }

    /// Replaces all that the journal holds, durably.
    pub fn replace(&mut self, state: &State) -> io::Result<()> {
        self.files = Some(self.rewrite(state)?);
        self.state = state.clone();
        Ok(())
    }

    /// Fills the reserve up again if the disk allows, and says how much room there is.
    pub fn space(&mut self) -> Space {
        let has_room =
            |bytes: u64| self.disk.free_space().is_none_or(|free| free.bytes >= 2 * (bytes + self.reserve));
        if self.files.as_ref().is_some_and(|files| files.copies.len() < COPIES.len() && has_room(files.end))
            && let Ok(drafts) = self.draft(&self.state)
        {
            self.files = self.adopt(drafts).ok();
        }
        if self.files.as_ref().is_some_and(|files| files.copies.len() < COPIES.len()) {
            // No new work is taken or started on one copy.
            return Space::Reserve { is_low: true };
        }
        if let Some(files) = &mut self.files
            && files.make_spare(self.reserve).is_err_and(|error| is_full(&error))
        {
            if files.spare() < self.reserve / SCRAPS {
                return Space::Scraps(files.spare());
            }
            // The largest record is a quarter of the reserve, and needs twice its size.
            return Space::Reserve { is_low: files.spare() < self.reserve / 8 * 5 };
        }
        self.disk.free_space().map_or(Space::Unbounded, |free| Space::Disk(free.bytes))
    }

    fn append_or_squeeze(&mut self, swap: &Swap) -> io::Result<()> {
        let outcome = self.append(swap);
        let is_cramped = self.files.as_ref().is_some_and(|files| files.spare() < self.reserve / SCRAPS);
        if !is_cramped || !outcome.as_ref().is_err_and(is_full) {
            return outcome;
        }
        let mut next = self.state.clone();
        next.apply(swap.clone());
        self.squeeze(&next)
    }

    /// Writes a journal of one entry over each open copy in turn, which needs no new space. The other is whole meanwhile.
    /// If the entry does not fit, nothing has changed.
    fn squeeze(&mut self, state: &State) -> io::Result<()> {
        let entry = Entry { head: state.head.clone(), records: Vec::from_iter(state.records.clone()) };
        let bytes = entry.encode(self.serial + 1);
        let end = bytes.len() as u64;
        let fits = |files: &mut OpenFiles| files.copies.len() == COPIES.len() && end <= files.limit;
        let files = OpenFiles { end, ..self.files.take_if(fits).ok_or_else(full)? };
        self.serial += 1;
        for copy in &files.copies {
            copy.write_at(0, &bytes)?;
            copy.sync()?;
        }
        files.clear_reserve(self.serial)?;
        self.files = Some(files);
        Ok(())
    }

    fn append(&mut self, swap: &Swap) -> io::Result<()> {
        let entry = Entry { head: Some(swap.head.clone()), records: Vec::from_iter(swap.record.clone()) };
        let bytes = entry.encode(self.serial + 1);
        let size = bytes.len() as u64;
        let mut files = self.files.take().expect("the files are open");
        match files.make_spare(size + self.reserve) {
            Ok(()) => {}
            Err(error) if !is_full(&error) => return Err(error),
            // No entry may take more than half of what is left, so large ones cannot leave removals without room.
            Err(_) if 2 * size <= files.spare() => {}
            Err(error) => {
                self.files = Some(files);
                return Err(error);
            }
        }
        self.serial += 1;
        files.write_durably(files.end, &bytes)?;
        files.write_durably(files.limit, &seal(self.serial))?;
        files.end += size;
        self.files = Some(files);
        Ok(())
    }

    fn rewrite(&mut self, state: &State) -> io::Result<OpenFiles> {
        let drafts = self.draft(state)?;
        self.adopt(drafts)
    }

    /// Writes two copies of a journal of one entry under other names. If that fails, nothing has changed.
    fn draft(&self, state: &State) -> io::Result<OpenFiles> {
        let entry = Entry { head: state.head.clone(), records: Vec::from_iter(state.records.clone()) };
        let mut bytes = entry.encode(self.serial + 1);
        let end = bytes.len() as u64;
        let limit = end + self.reserve;
        bytes.resize(limit as usize, 0);
        bytes.extend(seal(self.serial + 1));
        let write = || {
            let copies = DRAFTS.iter().map(|name| self.disk.create(name)).collect::<io::Result<_>>()?;
            let files = OpenFiles { copies, end, limit };
            files.write_durably(0, &bytes).map(|()| files)
        };
        write().inspect_err(|_| DRAFTS.iter().for_each(|name| _ = self.disk.remove(name)))
    }

    /// Replaces each copy in turn, atomically, with its draft.
    fn adopt(&mut self, drafts: OpenFiles) -> io::Result<OpenFiles> {
        self.files = None;
        self.serial += 1;
        for (draft, name) in DRAFTS.into_iter().zip(COPIES) {
            self.disk.rename(draft, name)?;
            self.disk.sync()?;
        }
        Ok(drafts)
    }

    /// Opens the journal on a full disk, given the entries that were read.
    fn open_in_place(&mut self, bytes: &[u8]) -> io::Result<OpenFiles> {
        let is_whole = |name: &str| read_file(&*self.disk, name).is_ok_and(|copy| copy.starts_with(bytes));
        // The copies may hold different journals, and the one that was read need not be durable yet.
        let whole = COPIES.into_iter().find(|name| is_whole(name));
        let mut names = COPIES;
        names.sort_by_key(|&name| Some(name) != whole);
        let serial = self.serial;
        match (self.open_copies(&names, bytes), whole) {
            // After a compaction that has failed, it is not known which journal the copies hold.
            (Err(error), Some(whole)) if is_full(&error) && self.serial == serial => {
                warn!(
                    "the disk has no room for the catalogue's second copy, so only removals are taken until it has"
                );
                self.open_copies(&[whole], bytes)
            }
            (files, _) => files,
        }
    }

    fn open_copies(&mut self, names: &[&str], bytes: &[u8]) -> io::Result<OpenFiles> {
        let mut files = self.overwrite(names, bytes)?;
        // The journal of an earlier build has no seal, and may have no room for one.
        let room = files.limit;
        files.limit = room.max(files.end);
        match files.clear_reserve(self.serial) {
            Err(error) if is_full(&error) => {
                self.files = Some(OpenFiles { limit: room, ..files });
                self.squeeze(&self.state.clone())?;
                Ok(self.files.take().expect("the files are open"))
            }
            outcome => outcome.map(|()| files),
        }
    }

    /// Writes the entries that were read over each of these copies in turn, which needs no new space unless one is missing. It
    /// changes no byte that was read, so a crash meanwhile loses nothing. The limit is short of the end if no seal fits.
    fn overwrite(&self, names: &[&str], bytes: &[u8]) -> io::Result<OpenFiles> {
        let open = |name: &&str| match self.disk.open(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => self.disk.create(name),
            file => file,
        };
        let copies = names.iter().map(open).collect::<io::Result<Vec<_>>>()?;
        self.disk.sync()?;
        let mut shortest = u64::MAX;
        for copy in &copies {
            copy.write_at(0, bytes)?;
            copy.sync()?;
            shortest = shortest.min(copy.size()?);
        }
        Ok(OpenFiles { copies, end: bytes.len() as u64, limit: shortest.saturating_sub(SEAL_BYTES) })
    }
}

/// The bytes of each copy that can be read. Fails if there are copies, but none can be.
fn read_copies(disk: &dyn Disk) -> io::Result<Vec<Vec<u8>>> {
    let mut copies = Vec::new();
    let mut failure = None;
    for name in COPIES {
        match read_file(disk, name) {
            Ok(bytes) => copies.push(bytes),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => failure = Some(error),
        }
    }
    match failure {
        Some(error) if copies.is_empty() => Err(error),
        _ => Ok(copies),
    }
}

fn read_file(disk: &dyn Disk, name: &str) -> io::Result<Vec<u8>> {
    let file = disk.open(name)?;
    let mut bytes = vec![0; file.size()? as usize];
    file.read_at(0, &mut bytes)?;
    Ok(bytes)
}
