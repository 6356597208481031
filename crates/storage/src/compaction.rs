//! Deletes blobs, gives their space back, and merges small packs.
//!
//! Packs are immutable, so all of this is one operation: the live blobs of some packs are copied to a new one, which
//! is made durable before the old ones are removed. A crash in between leaves two copies, and the later one counts.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use crate::error::is_exhaustion;
use crate::index::Summary;
use crate::pack::{Draft, PackId, room_for_table};
use crate::pack_store::PackStore;
use crate::slices::COPIED_AT_ONCE;
use crate::table::SortedTable;
use crate::{BlobId, Error, Object, Result};

/// Small packs are left alone until there are this many, so that each merge is worth its fsync.
const PACKS_TO_MERGE: usize = 32;
/// A pack of outputs is small while it is under both of these.
const SMALL_BYTES: u64 = 1 << 20;
const SMALL_BLOBS: usize = 1024;
/// A merged pack is full once it has reached either of these. Its table is read whole to find one blob.
const MERGED_BYTES: u64 = 16 << 20;
const MERGED_BLOBS: usize = 2048;

/// Snapshots and checkpoints are deleted whole and keep their own files, so only outputs are merged.
fn is_small(pack: &Summary) -> bool {
    pack.holds_outputs()
        && pack.live_bytes < SMALL_BYTES
        && pack.live_blobs < SMALL_BLOBS
        && pack.withheld.is_empty()
}

impl PackStore {
    /// Deletes every (object, shard) that `keep` rejects.
    pub fn retain(&self, keep: impl Fn(Object, u32) -> bool) -> Result<()> {
        let stocks: Vec<_> = self.index.lock().packs().map(|(_, summary)| summary.stock.clone()).collect();
        let holdings = stocks.iter().flat_map(|stock| stock.holdings());
        let rejected = holdings.filter(|held| !keep(held.object, held.shard));
        self.remove_blobs(&rejected.map(|held| held.object).collect(), &keep)
    }

    /// Deletes whole objects, in a time that does not depend on what else is stored.
    pub fn delete(&self, objects: &BTreeSet<Object>) -> Result<()> {
        self.remove_blobs(objects, |object, _| !objects.contains(&object))
    }

    /// Deletes what `keep` rejects. All of it that is durable must belong to `objects`.
    fn remove_blobs(&self, objects: &BTreeSet<Object>, keep: impl Fn(Object, u32) -> bool) -> Result<()> {
        let _compacting = self.compacting.lock();
        self.index.lock().retain_unreadable(&keep);
        let mut packs = BTreeSet::new();
        for &object in objects {
            packs.extend(self.index.lock().packs_of(object).map(|(pack, _)| pack));
        }
        for pack in packs {
            if !self.kill_whole(pack, &keep)
                && let Some(table) = self.table(pack)?
            {
                self.index.lock().kill(pack, &table, |id| !keep(id.object, id.shard));
            }
        }
        self.drop_dead_drafts();
        self.collect_garbage()
    }

    /// Kills all of a pack if `keep` rejects all of it, and says whether it did. That needs no room for its table.
    fn kill_whole(&self, pack: PackId, keep: impl Fn(Object, u32) -> bool) -> bool {
        let mut index = self.index.lock();
        let is_rejected = index.summary(pack).is_some_and(|summary| {
            summary.withheld.is_empty() && summary.stock.holdings().all(|held| !keep(held.object, held.shard))
        });
        if is_rejected {
            index.kill_all(pack);
        }
        is_rejected
    }

    /// Rewrites each pack whose table has rotted on the disk but is still in the cache. Its blobs can be read for
    /// now, and all of them would be lost at the next start.
    pub fn scrub_tables(&self) -> Result<()> {
        self.packs_where(|_| true).into_iter().for_each(|pack| _ = self.condemn_if_rotten(pack));
        let were_endangered = !self.packs_where(Summary::is_endangered).is_empty();
        let _tables = self.hold_endangered_tables();
        let compacting = self.compacting.lock();
        let collected = self.collect_garbage();
        drop(compacting);
        // That ends at its first failure, which must not keep the other packs in danger.
        let rescued = self.rescue_condemned();
        if were_endangered {
            self.changed.notify_one();
        }
        collected.and(rescued)
    }

    /// Fails if some blobs that count would not be found after a restart, and that cannot be mended.
    pub fn rescue_condemned(&self) -> Result<()> {
        let _tables = self.hold_endangered_tables();
        let condemned = self.packs_where(Summary::is_endangered);
        condemned.into_iter().map(|pack| self.rescue(pack)).fold(Ok(()), Result::and)
    }

    /// Making room for a rewrite empties the cache, which may have the only sound copies of these.
    fn hold_endangered_tables(&self) -> Vec<Arc<SortedTable>> {
        let endangered = self.packs_where(Summary::is_endangered);
        endangered.into_iter().filter_map(|pack| self.tables.lock().get(pack)).collect()
    }

    /// The same for one pack. After a success, a restart would find all of its blobs that still count.
    pub fn scrub_table(&self, pack: PackId) -> Result<()> {
        if !self.condemn_if_rotten(pack)? {
            return Ok(());
        }
        self.rescue(pack)
    }

    fn condemn_if_rotten(&self, pack: PackId) -> io::Result<bool> {
        match pack.check_table(&*self.disk) {
            Ok(()) => Ok(false),
            Err(error) if is_exhaustion(&error) => Err(error),
            Err(_) => {
                self.index.lock().set_condemned(pack, true);
                Ok(true)
            }
        }
    }

    /// Rewrites a condemned pack or, if the disk or the memory has no room for that, only its table.
    fn rescue(&self, pack: PackId) -> Result<()> {
        let _table = self.tables.lock().get(pack);
        let _compacting = self.compacting.lock();
        let Err(error) = self.reclaim(pack) else { return Ok(()) };
        // The cache may have a table whose fsync has failed, or a wrong page that a write would take to the disk.
        pack.drop_cached(&*self.disk);
        if pack.check_table(&*self.disk).is_err() {
            if !matches!(error, Error::Full | Error::OutOfMemory(_)) {
                return Err(error);
            }
            let Some(table) = self.table(pack)? else { return Ok(()) };
            pack.restore_table(&*self.disk, &table.entries)?;
        }
        self.index.lock().set_condemned(pack, false);
        Ok(())
    }

    /// Merges the small packs into few, if there are many.
    pub fn merge_small_packs(&self) -> Result<()> {
        while self.packs_where(is_small).len() >= PACKS_TO_MERGE {
            let _compacting = self.compacting.lock();
            self.replace(&self.next_merge())?;
        }
        Ok(())
    }

    /// The oldest small packs, as many as fill one.
    fn next_merge(&self) -> Vec<PackId> {
        let mut packs = Vec::new();
        let mut bytes = 0;
        let mut blobs = 0;
        for (pack, summary) in self.index.lock().packs().filter(|(_, summary)| is_small(summary)) {
            if bytes >= MERGED_BYTES || blobs >= MERGED_BLOBS {
                break;
            }
            packs.push(pack);
            bytes += summary.live_bytes;
            blobs += summary.live_blobs;
        }
        packs
    }

    pub fn collect_garbage(&self) -> Result<()> {
        let mut leftovers = std::mem::take(&mut *self.leftovers.lock());
        leftovers.retain(|name| self.remove_file(name).is_err());
        self.leftovers.lock().append(&mut leftovers);
        // Empty ones first: on a full disk they make the room for rewriting the others.
        self.replace(&self.packs_where(|pack| pack.live_blobs == 0))?;
        self.packs_where(Summary::is_wasteful).into_iter().try_for_each(|pack| self.replace(&[pack]))
    }

    /// Gives a pack's space back, if it is wasteful. The caller must hold the lock for compacting.
    pub fn reclaim(&self, pack: PackId) -> Result<()> {
        let is_wasteful = self.index.lock().summary(pack).is_some_and(Summary::is_wasteful);
        if is_wasteful { self.replace(&[pack]) } else { Ok(()) }
    }

    /// Copies the live blobs of some packs to one new pack, and removes them.
    fn replace(&self, packs: &[PackId]) -> Result<()> {
        let mut draft = None;
        for &pack in packs {
            let blobs = self.each_live_blob(pack)?;
            let count = self.index.lock().summary(pack).map_or(0, |pack| pack.live_blobs);
            let mut room = room_for_table(count)?;
            for id in blobs {
                room.fill(1);
                match self.copy(id, &mut draft) {
                    Ok(()) | Err(Error::Missing(_) | Error::Damaged(_)) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        if let Some(draft) = draft.filter(Draft::has_blobs) {
            self.publish(draft)?;
        }
        Ok(packs.iter().try_for_each(|&pack| self.remove_pack(pack))?)
    }

    /// Appends a blob to a draft, which is made if there is none yet.
    fn copy(&self, id: BlobId, draft: &mut Option<Draft>) -> Result<()> {
        let mut next = Some(0);
        while let Some(offset) = next {
            let slice = self.read(id, offset, COPIED_AT_ONCE)?;
            let open = draft.take().map_or_else(|| self.new_draft(), Ok)?;
            if !draft.insert(open).append_slice(id, &slice)? {
                // Unless the blob fails this check too, it still counts, and its pack must stay.
                self.read(id, 0, 0)?;
                return Err(Error::unsteady(id));
            }
            next = slice.next();
        }
        Ok(())
    }

    /// Removes a pack in which no blob lives, unless some are withheld.
    fn remove_pack(&self, pack: PackId) -> io::Result<()> {
        let index = self.index.lock();
        assert!(!index.has_live_blobs(pack), "a pack's blobs are copied before it is removed");
        if index.summary(pack).is_some_and(|summary| !summary.withheld.is_empty()) {
            return Ok(());
        }
        drop(index);
        self.remove_file(&pack.file())?;
        self.index.lock().remove(pack);
        self.tables.lock().remove(pack);
        Ok(())
    }

    pub fn remove_file(&self, name: &str) -> io::Result<()> {
        match self.disk.remove(name) {
            // If it is the whole folder that is away, the file will be back.
            Err(error) if error.kind() == io::ErrorKind::NotFound => self.disk.check_place(),
            removed => removed,
        }
    }

    pub fn live_blobs(&self, pack: PackId) -> io::Result<Vec<BlobId>> {
        Ok(self.each_live_blob(pack)?.collect())
    }

    /// It holds the pack's table, and no list beside it.
    fn each_live_blob(&self, pack: PackId) -> io::Result<impl Iterator<Item = BlobId>> {
        let has_any = self.index.lock().has_live_blobs(pack);
        let table = if has_any { self.table(pack)? } else { None };
        Ok(table.into_iter().flat_map(move |table| {
            let live =
                (0..table.entries.len()).filter(move |&position| self.index.lock().is_live(pack, position));
            live.map(move |position| table.entries[position].0)
        }))
    }

    pub fn packs_where(&self, is_wanted: impl Fn(&Summary) -> bool) -> Vec<PackId> {
        self.index.lock().packs().filter(|(_, summary)| is_wanted(summary)).map(|(pack, _)| pack).collect()
    }
}
