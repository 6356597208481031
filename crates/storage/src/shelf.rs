//! The packs on one disk. All calls block; [`Store`](crate::Store) is its asynchronous face.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tracing::warn;

use crate::extent::{EIO, is_damage};
use crate::index::Index;
use crate::pack::{Draft, PackId};
use crate::{BlobId, Disk, Error, Kind, Object, Result};

pub(crate) struct Shelf {
    disk: Arc<dyn Disk>,
    pub index: Mutex<Index>,
    pub damage: Notify,
    groups: Mutex<BTreeMap<Object, Arc<Group>>>,
    next_pack: AtomicU64,
    collecting: Mutex<()>,
}

/// Blobs that share packs. Whoever writes while one pack is being sealed shares the next one's fsync.
#[derive(Default)]
struct Group {
    draft: Mutex<Option<Draft>>,
    sealing: Mutex<()>,
    /// Why a draft was last lost, to tell the other writers who had blobs in it.
    failure: Mutex<Option<Error>>,
}

/// The outputs of one pass are written together; anything else is alone, so that deleting it frees files.
fn group_of(id: BlobId) -> Object {
    if id.object.kind == Kind::Output { Object { number: 0, ..id.object } } else { id.object }
}

impl Shelf {
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let names = disk.list()?;
        for leftover in names.iter().filter(|name| name.ends_with(".draft")) {
            disk.remove(leftover)?;
        }
        let mut packs: Vec<_> = names.iter().filter_map(|name| PackId::of_file(name)).collect();
        packs.sort();
        let mut index = Index::default();
        for &pack in &packs {
            match pack.read_table(&*disk) {
                Ok(table) => index.add(pack, table),
                // A loose cable gives the same error as a bad sector, and the next start may read it.
                Err(error) if error.raw_os_error() == Some(EIO) => {
                    warn!(file = pack.file(), %error, "doing without a pack that cannot be read");
                }
                // Only a pack that is certainly in this build's format can be known to be damaged.
                Err(error) if is_damage(&error) && pack.version(&*disk) != Some(crate::pack::VERSION) => {
                    warn!(file = pack.file(), %error, "leaving alone a file that is not a pack of this format");
                }
                Err(error) if is_damage(&error) => {
                    warn!(file = pack.file(), %error, "deleting a pack whose table is damaged");
                    disk.remove(&pack.file())?;
                }
                Err(error) => return Err(error),
            }
        }
        // The last process may have died between renaming a pack and making its name durable.
        if !packs.is_empty() {
            disk.sync()?;
        }
        Ok(Self {
            disk,
            index: Mutex::new(index),
            damage: Notify::new(),
            groups: Mutex::default(),
            next_pack: AtomicU64::new(packs.last().map_or(0, |pack| pack.0.wrapping_add(1))),
            collecting: Mutex::default(),
        })
    }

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

    /// Succeeds only if the index holds every blob, so it needs no memory of who wrote what: a write
    /// that was lost to a restart, or to another writer's failed fsync, is simply not there.
    pub fn sync(&self, ids: &[BlobId]) -> Result<()> {
        // One blob that is gone must not keep the others from being saved.
        ids.iter().map(|&id| self.sync_one(id)).fold(Ok(()), Result::and)
    }

    fn sync_one(&self, id: BlobId) -> Result<()> {
        let is_durable = || self.index.lock().place(id).is_some();
        if is_durable() {
            return Ok(());
        }
        let group = self.group(group_of(id));
        let _sealing = group.sealing.lock();
        let draft = if is_durable() { None } else { group.draft.lock().take() };
        if let Some(draft) = draft {
            self.publish(draft).map_err(|e| group.fail(e))?;
        }
        if is_durable() { Ok(()) } else { Err(group.failure.lock().clone().unwrap_or(Error::Missing(id))) }
    }

    pub fn read(&self, id: BlobId) -> Result<Bytes> {
        loop {
            let place = self.index.lock().place(id).ok_or(Error::Missing(id))?;
            let error = match self.disk.open(&place.pack.file()).and_then(|file| place.extent.read(&*file)) {
                Ok(bytes) => return Ok(bytes),
                Err(error) if is_damage(&error) => error,
                Err(error) => return Err(error.into()),
            };
            let mut index = self.index.lock();
            // Otherwise it was moved or deleted while we read.
            if index.place(id) == Some(place) {
                warn!(%id, file = place.pack.file(), %error, "dropping a damaged blob");
                index.forget(id);
                self.damage.notify_one();
                return Err(Error::Damaged(id));
            }
        }
    }

    pub fn retain(&self, keep: impl Fn(Object, u32) -> bool) -> Result<()> {
        self.index.lock().retain(keep);
        let groups: Vec<_> = self.groups.lock().values().cloned().collect();
        for group in groups {
            group.draft.lock().take_if(|draft| !draft.blobs().any(|id| self.index.lock().has_begun(id)));
        }
        self.groups.lock().retain(|_, group| Arc::strong_count(group) > 1 || group.draft.lock().is_some());
        self.collect_garbage()
    }

    /// Rewrites each pack whose table has rotted. Its blobs can still be read, through the index, but
    /// all of them would be lost at the next start.
    pub fn scrub_tables(&self) -> Result<()> {
        let packs = self.index.lock().packs();
        for pack in packs {
            if pack.read_table(&*self.disk).is_err_and(|error| is_damage(&error)) {
                self.index.lock().condemn(pack);
            }
        }
        self.collect_garbage()
    }

    fn collect_garbage(&self) -> Result<()> {
        let _collecting = self.collecting.lock();
        let mut packs = self.index.lock().wasteful_packs();
        // Empty ones first: on a full disk they make the room for rewriting the others.
        packs.sort_by_key(|(_, survivors)| survivors.len());
        for (pack, survivors) in packs {
            if !survivors.is_empty() {
                self.rewrite(&survivors)?;
            }
            match self.disk.remove(&pack.file()) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error.into()),
                _ => self.index.lock().remove_pack(pack),
            }
        }
        Ok(())
    }

    fn rewrite(&self, ids: &[BlobId]) -> Result<()> {
        let mut draft = self.new_draft()?;
        for &id in ids {
            match self.read(id) {
                Ok(bytes) => draft.append(id, &bytes)?,
                Err(Error::Missing(_) | Error::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(self.publish(draft)?)
    }

    fn new_draft(&self) -> io::Result<Draft> {
        Draft::create(&self.disk, PackId(self.next_pack.fetch_add(1, Relaxed)))
    }

    fn publish(&self, draft: Draft) -> io::Result<()> {
        let (pack, table) = draft.seal()?;
        self.index.lock().add(pack, table);
        Ok(())
    }

    fn group(&self, key: Object) -> Arc<Group> {
        self.groups.lock().entry(key).or_default().clone()
    }
}

impl Group {
    fn fail(&self, error: io::Error) -> Error {
        self.failure.lock().insert(error.into()).clone()
    }
}
