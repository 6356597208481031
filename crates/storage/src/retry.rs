//! Reads [withheld](crate::withheld) blobs and tables again, and takes back those that are sound.

use std::collections::BTreeSet;
use std::io;

use tracing::{info, warn};

use crate::extent::is_damage;
use crate::pack::PackId;
use crate::pack_store::PackStore;
use crate::table::SortedTable;
use crate::withheld::Withheld;

impl PackStore {
    /// Tries again to read the withheld data that `is_due` picks, and says whether it picks some still.
    pub fn retry_withheld(&self, is_due: fn(&Withheld) -> bool) -> io::Result<bool> {
        let packs = || self.packs_where(|pack| is_due(&pack.withheld));
        let mut outcome = Ok(());
        for pack in packs() {
            let _compacting = self.compacting.lock();
            let withheld = self.withheld(pack);
            if withheld.is_empty() {
                continue;
            }
            pack.drop_cached(&*self.disk);
            let tried = if withheld.table {
                self.retry_table(pack).map(drop)
            } else {
                self.retry_blobs(pack, withheld)
            };
            // A table that has no room must not keep the other packs from being tried.
            outcome = outcome.and(tried);
            if self.withheld(pack).is_empty()
                && let Err(error) = self.reclaim(pack)
            {
                warn!(file = pack.file(), %error, "cannot rewrite a pack");
            }
        }
        outcome.map(|()| !packs().is_empty())
    }

    /// Deletes a pack whose table is rotten, on the word that nothing in it is needed. One that can be read after all is taken in.
    /// Unless it `is_own`, the file must itself show that it is a pack of this format.
    pub fn discard(&self, pack: PackId, is_own: bool) -> io::Result<()> {
        let _compacting = self.compacting.lock();
        pack.drop_cached(&*self.disk);
        if !self.withheld(pack).has_rotten_table() || !self.retry_table(pack)? {
            return Ok(());
        }
        if is_own || pack.has_this_format(&*self.disk) {
            warn!(file = pack.file(), "deleting a pack whose table is damaged");
            self.remove_file(&pack.file())?;
        } else {
            warn!(file = pack.file(), "leaving alone a file that is not a pack of this format");
        }
        self.index.lock().remove(pack);
        self.tables.lock().remove(pack);
        Ok(())
    }

    fn withheld(&self, pack: PackId) -> Withheld {
        self.index.lock().withheld_mut(pack).cloned().unwrap_or_default()
    }

    fn note_mismatch(&self, pack: PackId) {
        let mut index = self.index.lock();
        let Some(withheld) = index.withheld_mut(pack).filter(|withheld| withheld.is_expected_back()) else {
            return;
        };
        withheld.mismatches += 1;
        if withheld.is_rotten() {
            drop(index);
            warn!(file = pack.file(), "a pack keeps failing its checksums, and is kept until it is replaced");
            self.changed.notify_one();
        }
    }

    /// Takes the pack in as a start would. Blobs that had been deleted reappear, and are deleted again. Says whether the
    /// table was delivered wrong.
    fn retry_table(&self, pack: PackId) -> io::Result<bool> {
        match pack.read_table(&*self.disk) {
            Ok(entries) => {
                self.enter(pack, SortedTable::new(entries), true)?;
                info!(file = pack.file(), "a pack can be read again");
                self.changed.notify_one();
                Ok(false)
            }
            Err(error) if is_damage(&error) => {
                self.note_mismatch(pack);
                Ok(true)
            }
            Err(_) => Ok(false),
        }
    }

    fn retry_blobs(&self, pack: PackId, withheld: Withheld) -> io::Result<()> {
        let Some(table) = self.table(pack)? else { return Ok(()) };
        let mut sound = Vec::new();
        let mut wrong = BTreeSet::new();
        for id in withheld.blobs {
            // The copy that has replaced it may have rotted since.
            if self.read(id, 0, 0).is_ok() {
                self.index.lock().withheld_mut(pack).map(|withheld| withheld.blobs.remove(&id));
                continue;
            }
            if withheld.outdated.contains(&id) {
                wrong.insert(id);
                continue;
            }
            let (_, extent) = table.entries[table.position(id).expect("it was withheld from this table")];
            match self.disk.open_to_read(&pack.file()).and_then(|file| extent.check(&*file)) {
                Ok(()) => sound.push(id),
                Err(error) => wrong.extend(is_damage(&error).then_some(id)),
            }
        }
        if self.withheld(pack).blobs == wrong {
            self.note_mismatch(pack);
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
