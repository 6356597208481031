//! Blobs that the disk has failed to read, and their return.
//!
//! A failed read shows nothing about the data: the device may be away for a moment, and so may the device that has the
//! other copy. Such a blob is *withheld*. It does not count as a copy, so repair makes another, but its file is kept
//! until the blob has been read after all, or has been written again, or has been deleted by order.

use std::collections::BTreeSet;
use std::io;

use tracing::info;

use crate::BlobId;
use crate::extent::is_damage;
use crate::pack::PackId;
use crate::pack_store::PackStore;
use crate::table::SortedTable;

/// What is withheld of one pack.
#[derive(Clone, Default)]
pub(crate) struct Withheld {
    /// Whether it is the table that cannot be read, and with it every blob.
    pub table: bool,
    pub blobs: BTreeSet<BlobId>,
}

impl Withheld {
    pub fn is_empty(&self) -> bool {
        !self.table && self.blobs.is_empty()
    }
}

impl PackStore {
    /// Tries again to read all that is withheld, and says whether some still is.
    pub fn retry_withheld(&self) -> io::Result<bool> {
        let packs = || self.packs_where(|pack| !pack.withheld.is_empty());
        for pack in packs() {
            let _compacting = self.compacting.lock();
            let withheld = self.index.lock().withheld_mut(pack).cloned().unwrap_or_default();
            if withheld.table { self.retry_table(pack)? } else { self.retry_blobs(pack, withheld.blobs)? }
        }
        Ok(!packs().is_empty())
    }

    /// Takes the pack in as a start would. Blobs that had been deleted reappear, and are deleted again.
    fn retry_table(&self, pack: PackId) -> io::Result<()> {
        if let Ok(entries) = pack.read_table(&*self.disk) {
            self.add(pack, SortedTable::new(entries))?;
            info!(file = pack.file(), "a pack can be read again");
            self.changed.notify_one();
        }
        Ok(())
    }

    fn retry_blobs(&self, pack: PackId, ids: BTreeSet<BlobId>) -> io::Result<()> {
        let Some(table) = self.table(pack)? else { return Ok(()) };
        let mut sound = Vec::new();
        for id in ids {
            let (_, extent) = table.entries[table.position(id).expect("it was withheld from this table")];
            let is_needless = self.is_stored(id)?
                || match self.disk.open_to_read(&pack.file()).and_then(|file| extent.check(&*file)) {
                    Ok(()) => {
                        sound.push(id);
                        false
                    }
                    Err(error) => is_damage(&error),
                };
            if is_needless {
                self.index.lock().withheld_mut(pack).map(|withheld| withheld.blobs.remove(&id));
            }
        }
        // Repair may have written some of them again while the others were read.
        let _adding = self.adding.lock();
        let mut revived = Vec::new();
        for id in sound {
            if !self.is_stored(id)? {
                revived.push(id);
            }
        }
        if !revived.is_empty() {
            self.index.lock().revive(pack, &table, &revived);
            info!(file = pack.file(), blobs = revived.len(), "blobs can be read again");
            self.changed.notify_one();
        }
        Ok(())
    }
}
