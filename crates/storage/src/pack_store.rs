//! The packs on one disk. All calls block; [`Store`](crate::Store) wraps them for async code.
//!
//! This module writes blobs into packs and finds them again. [`compaction`](crate::compaction) deletes and merges.
//! No disk is touched while the index is locked, because the thread that serves sockets reads the index.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use phantom_runtime::memory;
use tokio::sync::Notify;
use tracing::warn;

use crate::error::{is_exhaustion, is_over_limit};
use crate::extent::{is_damage, is_out_of_reach};
use crate::index::Index;
use crate::pack::{Draft, Leftovers, PackId};
use crate::scratch::{self, PROBE_FILE};
use crate::table::{SortedTable, TableCache};
use crate::{BlobId, Disk, Error, Extent, Kind, Object, Result, Slice, values};

/// Packs whose numbers differ by so many wait for each other's tables.
const TABLE_TURNS: usize = 64;
/// No process makes and deletes so many packs after the last one that it keeps.
const MOST_NUMBERS_UNUSED: u64 = 1_000_000;

pub(crate) struct PackStore {
    pub disk: Arc<dyn Disk>,
    pub index: Mutex<Index>,
    pub tables: Mutex<TableCache>,
    /// One is held while a table is read from the disk.
    table_turns: [Mutex<()>; TABLE_TURNS],
    /// Notified when blobs cease to count, or count again, without any order.
    pub changed: Notify,
    groups: Mutex<BTreeMap<Object, Arc<Group>>>,
    next_pack: AtomicU64,
    pub leftovers: Leftovers,
    /// Held while a pack enters the index, so that two packs with the same blob see each other.
    pub adding: Mutex<()>,
    /// Held while blobs are deleted or copied, so that a copy cannot bring back what was deleted.
    pub compacting: Mutex<()>,
}

/// Where a live blob lies.
struct Place {
    pack: PackId,
    table: Arc<SortedTable>,
    position: usize,
}

/// The blobs of two packs whose higher copy fails its check, each with whether both were written with the same bytes.
type Doubts = BTreeMap<BlobId, bool>;

/// Blobs that share packs. Whoever writes while one pack is being sealed shares the next one's fsync.
#[derive(Default)]
struct Group {
    draft: Mutex<Option<Draft>>,
    sealing: Mutex<()>,
    /// Why a draft was last lost. It is kept to tell the other writers who had blobs in it.
    failure: Mutex<Option<Error>>,
}

/// The outputs of one pass share a group. Any other object has its own, so that deleting it frees whole files.
fn group_of(id: BlobId) -> Object {
    if id.object.kind == Kind::Output { Object { number: 0, ..id.object } } else { id.object }
}

/// Whether a file is one that a node may leave unfinished. The folder may hold other drafts, which are not ours to delete.
/// A draft is numbered on from the `last` pack.
fn is_own_draft(name: &str, last: Option<PackId>) -> bool {
    let is_in_reach =
        |draft: PackId| draft.0.saturating_sub(last.map_or(0, |pack| pack.0)) < MOST_NUMBERS_UNUSED;
    name == PROBE_FILE || PackId::of_draft_file(name).is_some_and(is_in_reach) || scratch::is_spill_file(name)
}

/// Fails if no node has used the folder, and yet a file in it is named like a draft. A start would delete that.
pub(crate) fn check_for_lookalikes(disk: &dyn Disk) -> Result<()> {
    let names = disk.list()?;
    let is_used = names.iter().any(|name| name == values::FILE || PackId::of_file(name).is_some());
    match names.iter().find(|name| !is_used && is_own_draft(name, None)) {
        None => Ok(()),
        Some(name) => Err(Error::Unsupported(format!(
            "no node has used this folder, but {name} in it is named like a file that a node deletes; nothing \
             was changed: move the file elsewhere, or give the node a folder of its own"
        ))),
    }
}

impl PackStore {
    /// Indexes the packs on the disk, and deletes unfinished drafts.
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let names = disk.list()?;
        let mut packs: Vec<_> = names.iter().filter_map(|name| PackId::of_file(name)).collect();
        packs.sort();
        for leftover in names.iter().filter(|name| is_own_draft(name, packs.last().copied())) {
            disk.remove(leftover)?;
        }
        let pack_store = Self {
            disk: disk.clone(),
            index: Mutex::default(),
            tables: Mutex::default(),
            table_turns: std::array::from_fn(|_| Mutex::default()),
            changed: Notify::new(),
            groups: Mutex::default(),
            next_pack: AtomicU64::new(packs.last().map_or(0, |pack| pack.0.wrapping_add(1))),
            leftovers: Leftovers::default(),
            adding: Mutex::default(),
            compacting: Mutex::default(),
        };
        for &pack in &packs {
            // Nothing else empties the cache until the store is open.
            if memory::check(0).is_err() {
                pack_store.tables.lock().clear();
            }
            let take_in = || pack_store.enter(pack, SortedTable::new(pack.read_table(&*disk)?), true);
            let mut outcome = take_in();
            if outcome.as_ref().is_err_and(is_exhaustion) {
                pack_store.tables.lock().clear();
                outcome = take_in();
            }
            match outcome {
                Ok(()) => {}
                // One user's wide snapshot must not keep the node from serving everything else.
                Err(error) if is_out_of_reach(&error) || is_damage(&error) || is_over_limit(&error) => {
                    warn!(file = pack.file(), %error, "skipping a pack that cannot be read");
                    let mut index = pack_store.index.lock();
                    index.add(pack, &SortedTable::new(Vec::new()));
                    index.withheld_mut(pack).expect("it was just added").add_table();
                }
                Err(error) => return Err(error),
            }
        }
        // The last process may have died between renaming a pack and making its name durable.
        if !packs.is_empty() {
            disk.sync()?;
        }
        Ok(pack_store)
    }

    /// Appends a blob to its group's draft. It is neither durable nor readable until it is synced.
    pub fn write(&self, id: BlobId, bytes: &[u8]) -> Result<()> {
        let group = self.group(group_of(id));
        let mut slot = group.draft.lock();
        // On failure the draft is dropped, which gives a full disk its space back.
        let mut draft = slot.take().map_or_else(|| self.new_draft(), Ok).map_err(|e| group.fail(e))?;
        draft.append(id, bytes).map_err(|e| group.fail(e))?;
        *slot = Some(draft);
        self.index.lock().begin(id);
        Ok(())
    }

    /// Makes blobs durable. It succeeds only if the index then holds every one, so it need not remember who wrote
    /// what: a write that was lost to a restart, or to another writer's failed fsync, is not in the index.
    pub fn sync(&self, ids: &[BlobId]) -> Result<()> {
        // One blob that is gone must not keep the others from being saved.
        let outcome = ids.iter().map(|&id| self.sync_one(id)).fold(Ok(()), Result::and);
        self.groups.lock().retain(|_, group| is_in_use(group) || group.failure.lock().is_some());
        outcome
    }

    fn sync_one(&self, id: BlobId) -> Result<()> {
        let is_durable = || self.is_stored(id);
        if is_durable()? {
            return Ok(());
        }
        let group = self.group(group_of(id));
        let _sealing = group.sealing.lock();
        let draft = if is_durable()? { None } else { group.draft.lock().take() };
        if let Some(draft) = draft {
            self.publish(draft).map_err(|e| group.fail(e))?;
        }
        if is_durable()? { Ok(()) } else { Err(group.failure.lock().clone().unwrap_or(Error::Missing(id))) }
    }

    /// Reads up to `most` bytes of a blob. If they are its first, it checks the whole. A blob that is damaged or cannot be read
    /// is [withheld](crate::withheld), so that repair replaces it.
    pub fn read(&self, id: BlobId, offset: u64, most: usize) -> Result<Slice> {
        loop {
            let Place { pack, table, position } = self.locate(id)?.ok_or(Error::Missing(id))?;
            let (_, extent) = table.entries[position];
            let file = self.disk.open_to_read(&pack.file());
            let error = match file.and_then(|file| extent.read_slice(&*file, offset, most)) {
                Ok(slice) => return Ok(slice),
                Err(error) if is_exhaustion(&error) => return Err(error.into()),
                Err(error) => error,
            };
            let mut index = self.index.lock();
            // Otherwise it was moved or deleted while we read.
            if index.is_live(pack, position) {
                index.kill(pack, &table, |other| other == id);
                index.withhold(pack, id);
                drop(index);
                self.changed.notify_one();
                warn!(%id, file = pack.file(), %error, "a blob cannot be read");
                return Err(Error::Damaged(id));
            }
        }
    }

    /// The live pieces of one shard, in order.
    pub fn pieces(&self, object: Object, shard: u32) -> io::Result<Vec<u64>> {
        let mut pieces = BTreeSet::new();
        self.search(object, shard, |pack, table| {
            let index = self.index.lock();
            let live = table.positions(object, shard).filter(|&position| index.is_live(pack, position));
            pieces.extend(live.map(|position| table.entries[position].0.piece));
            None::<()>
        })?;
        Ok(pieces.into_iter().collect())
    }

    pub fn size(&self, id: BlobId) -> Result<u64> {
        let Place { table, position, .. } = self.locate(id)?.ok_or(Error::Missing(id))?;
        Ok(table.entries[position].1.size)
    }

    pub fn is_stored(&self, id: BlobId) -> io::Result<bool> {
        Ok(self.locate(id)?.is_some())
    }

    fn locate(&self, id: BlobId) -> io::Result<Option<Place>> {
        self.search(id.object, id.shard, |pack, table| {
            let position =
                table.position(id).filter(|&position| self.index.lock().is_live(pack, position))?;
            Some(Place { pack, table, position })
        })
    }

    /// Calls `visit` on each pack that has part of a shard, until it returns a value. If blobs have moved to a new
    /// pack meanwhile, the search begins again.
    fn search<T>(
        &self,
        object: Object,
        shard: u32,
        mut visit: impl FnMut(PackId, Arc<SortedTable>) -> Option<T>,
    ) -> io::Result<Option<T>> {
        loop {
            let index = self.index.lock();
            let generation = index.generation();
            let packs: Vec<_> = index.packs_of_shard(object, shard).collect();
            drop(index);
            for pack in packs {
                if let Some(found) = self.table(pack)?.and_then(|table| visit(pack, table)) {
                    return Ok(Some(found));
                }
            }
            if self.index.lock().generation() == generation {
                return Ok(None);
            }
        }
    }

    /// A pack's table, from the cache or the disk. If it can no longer be read, the pack's blobs cease to count, as
    /// they would at the next start, and are rebuilt from their other copies.
    pub fn table(&self, pack: PackId) -> io::Result<Option<Arc<SortedTable>>> {
        if let Some(table) = self.tables.lock().get(pack) {
            return Ok(Some(table));
        }
        // A table can take megabytes, and every reader misses it at once when the cache is emptied for lack of memory.
        let turn = self.table_turns[pack.0 as usize % TABLE_TURNS].lock();
        if let Some(table) = self.tables.lock().get(pack) {
            return Ok(Some(table));
        }
        let error = match pack.read_table(&*self.disk) {
            Ok(entries) => {
                let table = Arc::new(SortedTable::new(entries));
                self.tables.lock().insert(pack, table.clone());
                return Ok(Some(table));
            }
            Err(error) if is_exhaustion(&error) => return Err(error),
            Err(error) => error,
        };
        drop(turn);
        let mut index = self.index.lock();
        let withholds_blobs = index.summary(pack).is_some_and(|summary| !summary.withheld.blobs.is_empty());
        // Otherwise it was deleted while we read, or its blobs are withheld already and can wait for the disk.
        if index.has_live_blobs(pack) || (withholds_blobs && is_damage(&error)) {
            index.withhold_all(pack);
            drop(index);
            self.changed.notify_one();
            warn!(file = pack.file(), %error, "a pack's table cannot be read");
        }
        Ok(None)
    }

    /// Drops the drafts that hold nothing but deleted blobs.
    pub fn drop_dead_drafts(&self) {
        let groups: Vec<_> = self.groups.lock().values().cloned().collect();
        for group in groups {
            group.draft.lock().take_if(|draft| !draft.blobs().any(|id| self.index.lock().is_listed(id)));
        }
        self.groups.lock().retain(|_, group| is_in_use(group));
    }

    pub fn new_draft(&self) -> io::Result<Draft> {
        Draft::create(&self.disk, self.fresh_pack(), self.leftovers.clone())
    }

    fn fresh_pack(&self) -> PackId {
        PackId(self.next_pack.fetch_add(1, Relaxed))
    }

    /// Makes a draft durable, and then readable.
    pub fn publish(&self, draft: Draft) -> io::Result<()> {
        // After a restart the highest pack with a blob is believed. That must not be one whose copy is dead, since no
        // scrub reads those.
        let is_overtaken = self.index.lock().highest_pack() > Some(draft.id());
        let mut pack = if is_overtaken { self.fresh_pack() } else { draft.id() };
        // Somebody may have put packs into the folder since it was listed, and a rename would replace them.
        while pack.exists(&*self.disk)? {
            pack = self.fresh_pack();
        }
        let entries = draft.seal(pack)?;
        // A file that the index does not know would never be deleted.
        self.add(pack, SortedTable::new(entries)).inspect_err(|_| drop(self.disk.remove(&pack.file())))
    }

    /// Enters a pack into the index, in place of any earlier copies of its blobs. A live copy in a higher pack, which was
    /// sealed at the same time, stays instead, because a restart would believe that one.
    pub fn add(&self, pack: PackId, table: SortedTable) -> io::Result<()> {
        self.enter(pack, table, false)
    }

    /// As [`Self::add`]. If the pack `was_found` on the disk, either of two copies may be one that no scrub has read. So the
    /// higher replaces the lower only if it is sound, and is withheld otherwise.
    pub fn enter(&self, pack: PackId, table: SortedTable, was_found: bool) -> io::Result<()> {
        let _adding = self.adding.lock();
        let mut overlapping = BTreeSet::new();
        for shard in table.entries.chunk_by(|(a, _), (b, _)| (a.object, a.shard) == (b.object, b.shard)) {
            let (id, _) = shard[0];
            overlapping.extend(self.index.lock().packs_of_shard(id.object, id.shard));
        }
        let mut others = Vec::new();
        for other in overlapping {
            others.extend(self.table(other)?.map(|table| (other, table)));
        }
        let mut doubts = Vec::new();
        for (other, other_table) in &others {
            doubts.push(if was_found {
                self.doubts(pack, &table, *other, other_table)
            } else {
                Doubts::new()
            });
        }
        let table = Arc::new(table);
        self.tables.lock().insert(pack, table.clone());
        let mut index = self.index.lock();
        index.add(pack, &table);
        for ((other, other_table), doubts) in others.iter().zip(doubts) {
            let stays_below = |id| doubts.get(&id) == Some(&true);
            if *other < pack {
                index.kill(*other, other_table, |id| table.position(id).is_some() && !stays_below(id));
                index.kill(pack, &table, |id| doubts.contains_key(&id));
            } else {
                let entries = other_table.entries.iter().enumerate();
                let live = entries.filter(|&(position, _)| index.is_live(*other, position));
                let live = BTreeSet::from_iter(live.map(|(_, &(id, _))| id));
                index.kill(pack, &table, |id| live.contains(&id) && !stays_below(id));
                index.kill(*other, other_table, |id| doubts.contains_key(&id));
            }
            for (&id, &is_same) in &doubts {
                index.withhold(pack.max(*other), id);
                if !is_same {
                    index.withhold(pack.min(*other), id);
                    index.withheld_mut(pack.min(*other)).into_iter().for_each(|it| it.mark_outdated(id));
                }
            }
        }
        Ok(())
    }

    /// Reads the higher copy of each blob that a `pack` has and that is live in an `other`.
    fn doubts(&self, pack: PackId, table: &SortedTable, other: PackId, other_table: &SortedTable) -> Doubts {
        let doubt = |(position, &(id, theirs)): (usize, &(BlobId, Extent))| {
            let (_, own) = table.entries[table.position(id)?];
            self.index.lock().is_live(other, position).then_some(())?;
            let (higher, extent) = if pack > other { (pack, own) } else { (other, theirs) };
            let file = self.disk.open_to_read(&higher.file());
            file.and_then(|file| extent.check(&*file)).err()?;
            Some((id, (own.size, own.checksum) == (theirs.size, theirs.checksum)))
        };
        let doubts = Doubts::from_iter(other_table.entries.iter().enumerate().filter_map(doubt));
        if !doubts.is_empty() {
            warn!(file = pack.max(other).file(), blobs = doubts.len(), "withholding damaged duplicates");
        }
        doubts
    }

    fn group(&self, key: Object) -> Arc<Group> {
        self.groups.lock().entry(key).or_default().clone()
    }
}

/// Whether a writer is using a group, or has left blobs in it. Only the map's own reference is expected.
fn is_in_use(group: &Arc<Group>) -> bool {
    Arc::strong_count(group) > 1 || group.draft.lock().is_some()
}

impl Group {
    fn fail(&self, error: io::Error) -> Error {
        self.failure.lock().insert(error.into()).clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Kind, MemoryDisk};

    #[test]
    fn a_start_keeps_the_sound_one_of_two_copies_whichever_pack_is_higher() {
        let blobs = [0, 1].map(|piece| Object { kind: Kind::Output, run: 1, number: 0 }.blob(0, piece));
        for damaged in 0..2 {
            let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::default());
            for pack in [0, 1].map(PackId) {
                let mut draft = Draft::create(&disk, pack, Leftovers::default()).unwrap();
                blobs.iter().for_each(|&blob| draft.append(blob, b"twice").unwrap());
                draft.seal(pack).unwrap();
            }
            disk.open(&PackId(damaged).file()).unwrap().write_at(0, b"x").unwrap();
            for _restart in 0..2 {
                let store = PackStore::open(disk.clone()).unwrap();
                store.collect_garbage().unwrap();
                for blob in blobs {
                    assert_eq!(store.read(blob, 0, usize::MAX).unwrap().bytes, &b"twice"[..]);
                }
            }
        }
    }

    #[test]
    fn of_two_packs_that_are_sealed_at_once_the_higher_keeps_a_blob_that_both_have() {
        let store = PackStore::open(Arc::new(MemoryDisk::default())).unwrap();
        let blob = Object { kind: Kind::Output, run: 1, number: 0 }.blob(0, 0);
        let [lower, higher] = [(); 2].map(|()| {
            let mut draft = store.new_draft().unwrap();
            draft.append(blob, b"twice").unwrap();
            let pack = draft.id();
            (pack, draft.seal(pack).unwrap())
        });
        let live = [(lower.0, vec![]), (higher.0, vec![blob])];
        for (pack, entries) in [higher, lower] {
            store.add(pack, SortedTable::new(entries)).unwrap();
        }
        live.into_iter().for_each(|(pack, blobs)| assert_eq!(store.live_blobs(pack).unwrap(), blobs));
    }
}
