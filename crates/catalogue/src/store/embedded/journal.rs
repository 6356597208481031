//! The embedded store's state in memory, and the two journal files that make it durable. All calls block.

use std::io;
use std::sync::Arc;

use phantom_storage::Disk;
use phantom_storage::disk::File;
use tracing::warn;

use super::entry::{Entry, recover};
use crate::store::memory::State;
use crate::store::{Error, Swap};

/// The two copies. A swap is acknowledged only once it is synced in both.
pub(super) const COPIES: [&str; 2] = ["first.journal", "second.journal"];
const DRAFT: &str = "journal.draft";

pub(super) struct Journal {
    disk: Arc<dyn Disk>,
    /// All that is durable, and nothing else.
    pub state: State,
    /// The serial number of the latest entry that was attempted, whether or not it reached the disk.
    serial: u64,
    /// Absent after a failed write, because what the files then hold is unknown.
    files: Option<OpenFiles>,
}

struct OpenFiles {
    copies: Vec<Box<dyn File>>,
    size: u64,
}

impl Journal {
    /// Reads the journal, or starts one from `initial` if the disk has none.
    ///
    /// Both copies are then written anew. That mends a damaged copy. It also makes all that was read durable:
    /// after a failed fsync Linux keeps the pages that it could not write, and no later fsync would save them.
    pub fn open(disk: Arc<dyn Disk>, initial: impl FnOnce() -> Result<State, Error>) -> Result<Self, Error> {
        let copies = read_copies(&*disk).map_err(Error::new)?;
        let mut journal = Self { disk, state: State::default(), serial: 0, files: None };
        if copies.is_empty() {
            journal.state = initial()?;
        } else {
            let recovered = recover(&copies)?;
            if copies.len() < COPIES.len() || copies[0] != copies[1] {
                warn!("the catalogue's two copies differ, after damage or a crash; writing both again");
            }
            journal.serial = recovered.last_serial;
            for entry in recovered.entries {
                journal.state.head = entry.head;
                journal.state.records.extend(entry.records);
            }
        }
        journal.files = Some(journal.rewrite(&journal.state.clone()).map_err(Error::new)?);
        Ok(journal)
    }

    /// Applies a swap durably, if the head is as it expects.
    pub fn swap(&mut self, swap: Swap) -> io::Result<()> {
        if self.state.head != swap.expected {
            return Ok(());
        }
        let files = match self.files.take() {
            Some(files) if swap.discard_below.is_none() => self.append(files, &swap)?,
            _ => {
                let mut next = self.state.clone();
                next.apply(swap.clone());
                self.rewrite(&next)?
            }
        };
        self.files = Some(files);
        self.state.apply(swap);
        Ok(())
    }

    fn append(&mut self, mut files: OpenFiles, swap: &Swap) -> io::Result<OpenFiles> {
        self.serial += 1;
        let entry = Entry { head: Some(swap.head.clone()), records: Vec::from_iter(swap.record.clone()) };
        let bytes = entry.encode(self.serial);
        files.copies.iter().try_for_each(|copy| copy.write_at(files.size, &bytes))?;
        files.copies.iter().try_for_each(|copy| copy.sync())?;
        files.size += bytes.len() as u64;
        Ok(files)
    }

    /// Replaces each copy in turn, atomically, with a journal of one entry.
    fn rewrite(&mut self, state: &State) -> io::Result<OpenFiles> {
        self.serial += 1;
        let entry = Entry { head: state.head.clone(), records: Vec::from_iter(state.records.clone()) };
        let bytes = entry.encode(self.serial);
        let mut copies = Vec::new();
        for name in COPIES {
            let file = self.disk.create(DRAFT)?;
            file.write_at(0, &bytes)?;
            file.sync()?;
            self.disk.rename(DRAFT, name)?;
            self.disk.sync()?;
            copies.push(file);
        }
        Ok(OpenFiles { copies, size: bytes.len() as u64 })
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
