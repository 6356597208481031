//! One node's durable state, behind an async interface.
//!
//! The store moves each blocking call to a thread that may block, be it of the pack store or of a scratch file. It is thus the
//! one place that can [free](Store::give_up_waiting) all who wait for a disk that hangs. It also fences writers: once it
//! has seen an epoch, it refuses writes and syncs on behalf of any earlier one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use phantom_runtime::memory::room_for_task;
use phantom_runtime::{ExtraThread, Workers};
use tokio::sync::watch;

use crate::arrivals::Arrivals;
use crate::index::Summary;
use crate::pack::PackId;
use crate::pack_store::{PackStore, check_for_lookalikes};
use crate::scrub::Part;
use crate::sending::{Room, SendLimit};
use crate::slices::COPIED_AT_ONCE;
use crate::spares::Spares;
use crate::tail::{Note, Scrubbed, Tail, TailRoom};
use crate::values::Values;
use crate::version::{FIRST_OWN_PACK, TRIES_AT_VALUES, open_values};
use crate::withheld::Withheld;
use crate::{BlobId, Disk, Error, Holding, Object, Result, Scratch, Slice, Stock};

const EPOCH: &str = "epoch";
/// What a scrub counts for a smaller blob, which costs as much to open and read. Tiny outputs would otherwise keep a
/// core busy.
const LEAST_READ: usize = 16 << 10;
/// A copy of a store is synced after about this many blobs. Each may keep a file open until then.
const BLOBS_PER_SYNC: usize = 256;
/// How often the scrub tries to list some blobs of a pack before it leaves the rest to its next round.
const TRIES_AT_A_PART: usize = 3;
const RETRIES_OF_A_COPY: usize = 5;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);

/// For how long a read is waited for on a disk that hangs.
const LAST_READ: Duration = Duration::from_secs(5);

/// One node's blobs and small values. Clones share them.
///
/// A blob is [written](Self::write), and exists once it has been [synced](Self::sync): only then can it
/// be read or does it count in the inventory. A blob that fails its checksum does not count until it passes.
#[derive(Clone)]
pub struct Store {
    inner: Arc<Inner>,
    workers: Workers,
}

struct Inner {
    pack_store: PackStore,
    /// Absent until the disk has delivered them.
    values: Mutex<Option<Values>>,
    tries_at_values: AtomicU32,
    tail: Mutex<Tail>,
    epoch: AtomicU64,
    scratch: Scratch,
    spares: Spares,
    send_limit: Mutex<Option<SendLimit>>,
    /// The values as they are on the disk. Their own lock is held during a write, which may hang.
    numbers: Mutex<BTreeMap<String, u64>>,
    /// Whether calls fail instead of waiting for the disk.
    is_given_up: watch::Sender<bool>,
    /// Whether a read has been given up too, and none has returned since.
    has_stuck_read: AtomicBool,
    /// Loads and passes spill on their drivers' threads, and nothing can free those. These stand in for them.
    relief: Mutex<Vec<ExtraThread>>,
}

impl Inner {
    /// Calls `change` on the values, after reading them if that has not succeeded yet.
    fn with_values(&self, change: impl FnOnce(&mut Values) -> std::io::Result<()>) -> Result<()> {
        let mut values = self.values.lock();
        if values.is_none() {
            *values = open_values(&*self.pack_store.disk, &self.tries_at_values)?;
        }
        let values = values.as_mut().ok_or_else(|| Error::Disk("the file `values` cannot be read".into()))?;
        let changed = change(values);
        self.epoch.fetch_max(values.number(EPOCH).unwrap_or(0), SeqCst);
        *self.numbers.lock() = values.numbers();
        Ok(changed?)
    }
}

impl Store {
    /// Opens whatever is on the disk, leaving out anything unfinished or unreadable. A folder in another
    /// format is refused with [`Error::Unsupported`].
    pub async fn open(disk: Arc<dyn Disk>, workers: Workers) -> Result<Self> {
        let scratch = Scratch::new(disk.clone()).closed_by(workers.clone());
        let open = move || -> Result<Inner> {
            check_for_lookalikes(&*disk)?;
            let tries_at_values = AtomicU32::new(0);
            let values = open_values(&*disk, &tries_at_values)?;
            let pack_store = PackStore::open(disk.clone())?;
            let numbers = values.as_ref().map(Values::numbers).unwrap_or_default();
            let epoch = AtomicU64::new(numbers.get(EPOCH).copied().unwrap_or(0));
            Ok(Inner {
                pack_store,
                numbers: Mutex::new(numbers),
                values: Mutex::new(values),
                tries_at_values,
                tail: Mutex::default(),
                epoch,
                scratch,
                spares: Spares::default(),
                send_limit: Mutex::default(),
                is_given_up: watch::Sender::new(false),
                has_stuck_read: AtomicBool::new(false),
                relief: Mutex::default(),
            })
        };
        #[expect(
            clippy::disallowed_methods,
            reason = "a node that cannot open its disk has nothing else to do"
        )]
        let inner = workers.blocking(open).await?;
        Ok(Self { inner: Arc::new(inner), workers })
    }

    /// Hands blobs to the disk without waiting for it, unless `epoch` is over.
    pub async fn write(&self, epoch: u64, blobs: Vec<(BlobId, Bytes)>) -> Result<()> {
        self.fence(epoch)?;
        self.change(move |inner| blobs.iter().try_for_each(|(id, bytes)| inner.pack_store.write(*id, bytes)))
            .await
    }

    /// Succeeds only if all of these blobs will survive a power loss, and `epoch` is not over.
    pub async fn sync(&self, epoch: u64, ids: Vec<BlobId>) -> Result<()> {
        self.change(move |inner| inner.pack_store.sync(&ids)).await?;
        self.fence(epoch)
    }

    /// Reads a blob and checks it.
    pub async fn get(&self, id: BlobId) -> Result<Bytes> {
        Ok(self.slice(id, 0, usize::MAX).await?.bytes)
    }

    /// Reads up to `most` bytes of a blob. The slice at 0 comes only if the whole blob is sound. The others are not checked, so
    /// their reader must compare the checksum of them all.
    pub async fn slice(&self, id: BlobId, offset: u64, most: usize) -> Result<Slice> {
        self.look(move |inner| inner.pack_store.read(id, offset, most)).await
    }

    /// Checks a blob in little memory, and returns its size.
    pub async fn check(&self, id: BlobId) -> Result<u64> {
        Ok(self.slice(id, 0, 0).await?.size)
    }

    /// As [`get`](Self::get). The thread that reads the disk cannot be stopped at the memory limit, so the caller makes room for it.
    pub(crate) async fn get_with_room(&self, id: BlobId) -> Result<Bytes> {
        let room = room_for_task(async { self.size(id).await.unwrap_or(0) as usize }).await;
        self.look(move |inner| {
            let _room = room;
            Ok(inner.pack_store.read(id, 0, usize::MAX)?.bytes)
        })
        .await
    }

    /// The size of a blob that is here.
    pub async fn size(&self, id: BlobId) -> Result<u64> {
        self.look(move |inner| inner.pack_store.size(id)).await
    }

    /// As [`get`](Self::get), for a blob that is to be sent to another node. It first waits for room within the
    /// [limit](Self::set_send_limit), which the caller [fills](Room::fill) with what it sends.
    pub async fn get_to_send(&self, id: BlobId) -> Result<(Bytes, Room)> {
        let limit = self.inner.send_limit.lock().clone();
        let room = match limit {
            Some(limit) => limit.reserve(self.size(id).await?).await,
            None => Room::default(),
        };
        Ok((self.get(id).await?, room))
    }

    /// The same for a [`slice`](Self::slice). It is shorter than was asked for if it would not fit within the limit.
    pub(crate) async fn slice_to_send(&self, id: BlobId, offset: u64, most: usize) -> Result<Slice> {
        let Some(limit) = self.inner.send_limit.lock().clone() else {
            return self.slice(id, offset, most).await;
        };
        let mut length = self.size(id).await?.saturating_sub(offset).min(most as u64);
        if !limit.holds(length) || (offset > 0 && !limit.holds(most as u64)) {
            length = length.min(COPIED_AT_ONCE as u64);
        }
        let room = limit.reserve(length).await;
        let slice = self.slice(id, offset, length as usize).await?;
        Ok(Slice { bytes: room.fill(slice.bytes), ..slice })
    }

    /// Lets the blobs that are on their way to other nodes take this much memory.
    pub fn set_send_limit(&self, bytes: u64) {
        *self.inner.send_limit.lock() = Some(SendLimit::new(bytes));
    }

    /// The pieces that are here of one shard, in order.
    pub async fn pieces(&self, object: Object, shard: u32) -> Result<Vec<u64>> {
        self.look(move |inner| Ok(inner.pack_store.pieces(object, shard)?)).await
    }

    /// All that is here. It touches no disk, but takes a millisecond for every few thousand objects.
    pub fn stock(&self) -> Stock {
        let index = self.inner.pack_store.index.lock();
        let parts = index.stocks();
        let is_withholding = index.packs().any(|(_, pack)| pack.withheld.is_expected_back());
        let rotten_packs = index.packs().filter(|(_, pack)| pack.withheld.has_rotten_table());
        let rotten_packs = rotten_packs.map(|(pack, _)| pack.0).collect();
        let is_endangered = index.packs().any(|(_, pack)| pack.is_endangered());
        drop(index);
        let mut stock = Stock::sum(parts.iter().map(|part| &**part));
        stock.is_withholding = is_withholding;
        stock.rotten_packs = rotten_packs;
        stock.is_endangered = is_endangered;
        stock
    }

    /// Deletes whole objects, as [`retain`](Self::retain) would but without looking at the others.
    pub async fn delete(&self, objects: BTreeSet<Object>) -> Result<()> {
        self.change(move |inner| inner.pack_store.delete(&objects)).await
    }

    /// Gives another store, durably, every blob here that it lacks, and raises its numbers to these. What cannot be read is
    /// tried for a few seconds, and is then left [withheld](Self::withholds_anything).
    pub async fn copy_to(&self, other: &Store) -> Result<()> {
        for _ in 0..RETRIES_OF_A_COPY {
            let generation = self.inner.pack_store.index.lock().generation();
            self.copy_readable(other).await?;
            if self.stock().is_withholding {
                tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
                self.retry_unreadable().await?;
            } else if generation == self.inner.pack_store.index.lock().generation() {
                return Ok(());
            }
        }
        self.copy_readable(other).await
    }

    /// Whether the disk has something that cannot be read, be it expected back or not.
    pub fn withholds_anything(&self) -> bool {
        !self.inner.pack_store.packs_where(|pack| !pack.withheld.is_empty()).is_empty()
    }

    async fn copy_readable(&self, other: &Store) -> Result<()> {
        let numbers = self.inner.numbers.lock().clone();
        for (name, number) in numbers {
            other.raise(&name, number).await?;
        }
        let mut written = Vec::new();
        for Holding { object, shard, .. } in Vec::from_iter(self.stock().holdings()) {
            let mut arrivals = Arrivals::new(other.clone(), other.epoch());
            let there = other.pieces(object, shard).await?;
            for piece in self.pieces(object, shard).await? {
                let id = object.blob(shard, piece);
                if there.binary_search(&piece).is_ok() {
                    continue;
                }
                match self.copy_blob(id, other, &mut arrivals).await {
                    Ok(()) => written.push(id),
                    Err(Error::Missing(_) | Error::Damaged(_)) => {}
                    Err(error) => return Err(error),
                }
            }
            arrivals.publish().await?;
            if written.len() >= BLOBS_PER_SYNC {
                other.sync(other.epoch(), std::mem::take(&mut written)).await?;
            }
        }
        other.sync(other.epoch(), written).await
    }

    async fn copy_blob(&self, id: BlobId, other: &Store, arrivals: &mut Arrivals) -> Result<()> {
        let mut slice = self.slice(id, 0, COPIED_AT_ONCE).await?;
        if slice.next().is_none() {
            return other.write(other.epoch(), vec![(id, slice.bytes)]).await;
        }
        while let Some(offset) = slice.next() {
            arrivals.write(id, slice).await?;
            slice = self.slice(id, offset, COPIED_AT_ONCE).await?;
        }
        match arrivals.write(id, slice).await {
            // A blob that is still sound must not be left behind.
            Err(Error::Damaged(_)) => self.check(id).await.and(Err(Error::unsteady(id))),
            outcome => outcome,
        }
    }

    /// Merges small packs, if they have become many. Call it now and then.
    pub async fn compact(&self) -> Result<()> {
        self.change(|inner| inner.pack_store.merge_small_packs()).await
    }

    /// Lets the tables that locate blobs take this much memory. The rest are read when they are needed.
    pub fn set_cache_limit(&self, bytes: usize) {
        self.inner.pack_store.tables.lock().set_limit(bytes);
    }

    /// Drops the cached tables, because the node is short of memory.
    pub fn clear_cache(&self) {
        self.inner.pack_store.tables.lock().clear();
    }

    /// Deletes every (object, shard) that `keep` rejects, synced or not. One that shared a file with
    /// others may reappear after a restart, to be deleted again.
    pub async fn retain(&self, keep: impl Fn(Object, u32) -> bool + Send + 'static) -> Result<()> {
        self.change(move |inner| inner.pack_store.retain(keep)).await
    }

    /// Reads every blob once, no faster than the given rate, and returns those that were damaged or unreadable.
    pub async fn scrub(&self, bytes_per_second: u64) -> Vec<BlobId> {
        if let Err(error) = self.change(|inner| inner.pack_store.scrub_tables()).await {
            tracing::warn!(%error, "cannot rewrite a pack");
        }
        let start = tokio::time::Instant::now();
        let mut damaged = Vec::new();
        let mut read = 0;
        for pack in self.inner.pack_store.packs_where(|_| true) {
            let mut next = Some(0);
            while let Some(from) = next {
                let part = self.part_to_scrub(pack, from).await;
                next = part.next;
                for (id, place) in part.blobs {
                    match self.look(move |inner| inner.pack_store.scrub_blob(pack, id, place)).await {
                        Ok(size) => read += (size as usize).max(LEAST_READ),
                        Err(Error::Damaged(id)) => damaged.push(id),
                        Err(_) => {}
                    }
                    let due = Duration::from_secs_f64(read as f64 / bytes_per_second as f64);
                    tokio::time::sleep_until(start + due).await;
                }
            }
        }
        damaged
    }

    /// A table that keeps failing has its pack rewritten, which checks the blobs, or withheld.
    async fn part_to_scrub(&self, pack: PackId, from: u64) -> Part {
        for _ in 0..TRIES_AT_A_PART {
            if let Ok(part) = self.change(move |inner| inner.pack_store.part_to_scrub(pack, from)).await {
                return part;
            }
            tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
            if let Err(error) = self.change(move |inner| inner.pack_store.scrub_table(pack)).await {
                tracing::warn!(%error, "cannot rewrite a pack");
            }
        }
        Part::default()
    }

    /// Fails if the scrub has found a rotten table that the disk does not let it mend. Its blobs can be read only until a restart.
    pub async fn rescue_rotten_tables(&self) -> Result<()> {
        if self.inner.pack_store.packs_where(Summary::is_endangered).is_empty() {
            return Ok(());
        }
        self.change_packs(PackStore::rescue_condemned).await
    }

    /// Tries again to read what the disk has failed to, so that it counts again. Says whether some is still expected back.
    pub async fn retry_unreadable(&self) -> Result<bool> {
        self.change(|inner| Ok(inner.pack_store.retry_withheld(Withheld::is_expected_back)?)).await
    }

    /// The same for what has been delivered wrong too often to be expected back.
    pub async fn retry_rotten(&self) -> Result<()> {
        self.change(|inner| Ok(inner.pack_store.retry_withheld(Withheld::is_rotten).map(drop)?)).await
    }

    /// Deletes [rotten packs](Stock::rotten_packs). The caller must know that all data has its copies without them.
    pub async fn discard(&self, packs: Vec<u64>) -> Result<()> {
        let first_own = self.number(FIRST_OWN_PACK);
        let is_own = move |pack: PackId| first_own.is_some_and(|first| pack.0 >= first);
        let mut packs = packs.into_iter().map(PackId);
        self.change(move |inner| Ok(packs.try_for_each(|pack| inner.pack_store.discard(pack, is_own(pack)))?))
            .await
    }

    /// While this is set, every call that needs the disk fails, and so do those that are waiting for it. Other nodes
    /// would otherwise wait for as long as the disk hangs. Reads are still tried, unless one of them hangs too: a disk that
    /// only takes no writes may have the last copy of something.
    pub fn give_up_waiting(&self, is_given_up: bool) {
        self.inner.has_stuck_read.fetch_and(is_given_up, SeqCst);
        if self.inner.is_given_up.send_if_modified(|was| std::mem::replace(was, is_given_up) != is_given_up) {
            *self.inner.relief.lock() = if is_given_up { self.workers.relieve_drivers() } else { Vec::new() };
        }
    }

    /// Waits until a blob has failed to be read, or can be read again, which makes the last inventory out of date.
    pub async fn damaged(&self) {
        self.inner.pack_store.changed.notified().await;
    }

    /// The objects of which a blob has failed to be read since the last call.
    pub fn take_spoilt(&self) -> BTreeSet<Object> {
        std::mem::take(&mut self.inner.pack_store.index.lock().spoilt)
    }

    /// Reads the numbers, if the disk failed to deliver them at the start. Until this succeeds, none is known.
    pub async fn read_numbers(&self) -> Result<()> {
        if !self.inner.numbers.lock().is_empty() {
            return Ok(());
        }
        self.change(|inner| inner.with_values(|_| Ok(()))).await
    }

    /// The same, for as long as it takes to give up on numbers that keep failing their checksums.
    pub async fn read_numbers_patiently(&self) -> Result<()> {
        for _ in 1..TRIES_AT_VALUES {
            if self.read_numbers().await.is_ok() {
                break;
            }
            tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
        }
        self.read_numbers().await
    }

    /// One of a few named numbers, unless it was never set or has been damaged.
    pub fn number(&self, name: &str) -> Option<u64> {
        self.inner.numbers.lock().get(name).copied()
    }

    /// Sets a number durably, unless it is higher already.
    pub async fn raise(&self, name: &str, number: u64) -> Result<()> {
        if self.number(name) >= Some(number) {
            return Ok(());
        }
        let name = name.to_owned();
        self.change(move |inner| inner.with_values(|values| values.raise(&name, number))).await
    }

    /// Removes some numbers durably, all or none.
    pub async fn remove_numbers(&self, names: &'static [&str]) -> Result<()> {
        self.change(move |inner| inner.with_values(|values| values.remove(names))).await
    }

    /// Adds notes durably to a series of which only a base and the latest are kept. Says whether the disk lacks the base,
    /// or some of the notes since.
    pub async fn extend_tail(&self, notes: Vec<Note>) -> Result<bool> {
        self.change(move |inner| {
            let mut tail = inner.tail.lock();
            tail.keep(&*inner.pack_store.disk, notes)?;
            Ok(tail.lacks_base())
        })
        .await
    }

    /// What the tail can still take.
    pub async fn tail_room(&self) -> Result<TailRoom> {
        self.change(move |inner| Ok(inner.tail.lock().room(&*inner.pack_store.disk))).await
    }

    /// A few megabytes of those notes, the oldest first. `age` counts back from the latest such part, as far as any is kept, and
    /// then goes through the base.
    pub async fn tail(&self, age: usize) -> Result<Option<Vec<Bytes>>> {
        self.change(move |inner| Ok(inner.tail.lock().read(&*inner.pack_store.disk, age)?)).await
    }

    /// Reads the base and the notes since, at about this speed. Says whether they have newly been found damaged, and need another base.
    pub async fn scrub_tail(&self, bytes_per_second: u64) -> Result<bool> {
        let mut piece = 0;
        loop {
            match self
                .change(move |inner| Ok(inner.tail.lock().scrub(&*inner.pack_store.disk, piece)?))
                .await?
            {
                Scrubbed::Sound(bytes) => {
                    tokio::time::sleep(Duration::from_secs_f64(bytes as f64 / bytes_per_second as f64)).await
                }
                last => return Ok(last == Scrubbed::Spoilt),
            }
            piece += 1;
        }
    }

    /// The highest epoch that this node has seen.
    pub fn epoch(&self) -> u64 {
        self.inner.epoch.load(SeqCst)
    }

    /// Refuses writers of earlier epochs from now on, and after a restart too if this succeeds.
    pub async fn raise_epoch(&self, epoch: u64) -> Result<()> {
        self.inner.epoch.fetch_max(epoch, SeqCst);
        self.raise(EPOCH, self.epoch()).await
    }

    /// Temporary space on the same disk. Call it from a driver, or through [`writing`](Self::writing) and [`reading`](Self::reading).
    pub fn scratch(&self) -> Scratch {
        self.inner.scratch.clone()
    }

    /// Fails if a restart would not find this store, or those pieces of a shard that count once it has returned.
    pub(crate) async fn check_lasting(&self, object: Object, shard: u32) -> Result<()> {
        self.change_packs(move |store| {
            store.disk.check_place()?;
            let packs = Vec::from_iter(store.index.lock().packs_of_shard(object, shard));
            packs.into_iter().try_for_each(|pack| store.scrub_table(pack))
        })
        .await
    }

    pub(crate) fn spares(&self) -> &Spares {
        &self.inner.spares
    }

    pub(crate) fn workers(&self) -> &Workers {
        &self.workers
    }

    /// Makes a call that writes to the disk.
    pub(crate) async fn change_packs(
        &self,
        call: impl FnOnce(&PackStore) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        self.change(move |inner| call(&inner.pack_store)).await
    }

    /// Fails if `epoch` is older than the highest that this node has seen.
    pub(crate) fn fence(&self, epoch: u64) -> Result<()> {
        let highest = self.epoch();
        if epoch < highest { Err(Error::Fenced { epoch, highest }) } else { Ok(()) }
    }

    async fn change<T: Send + 'static>(
        &self,
        call: impl FnOnce(&Inner) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let inner = self.inner.clone();
        self.writing(move || call(&inner)).await?
    }

    async fn look<T: Send + 'static>(
        &self,
        call: impl FnOnce(&Inner) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let inner = self.inner.clone();
        self.reading(move || call(&inner)).await?
    }

    /// Makes a `call` that may write to the disk. It fails only if the disk has been [given up](Self::give_up_waiting).
    #[expect(clippy::disallowed_methods, reason = "this is the way to the disk")]
    pub async fn writing<T: Send + 'static>(&self, call: impl FnOnce() -> T + Send + 'static) -> Result<T> {
        let mut is_given_up = self.inner.is_given_up.subscribe();
        tokio::select! {
            biased;
            _ = is_given_up.wait_for(|&is_given_up| is_given_up) => Err(hangs()),
            outcome = self.workers.writing(call) => Ok(outcome),
        }
    }

    /// The same for a call that changes nothing, or that only needs one of the disk's threads.
    #[expect(clippy::disallowed_methods, reason = "this is the way to the disk")]
    pub async fn reading<T: Send + 'static>(&self, call: impl FnOnce() -> T + Send + 'static) -> Result<T> {
        if self.inner.has_stuck_read.load(SeqCst) {
            return Err(hangs());
        }
        let inner = self.inner.clone();
        let mut is_given_up = self.inner.is_given_up.subscribe();
        let give_up = async {
            while is_given_up.wait_for(|&is_given_up| is_given_up).await.is_ok()
                && !self.inner.has_stuck_read.load(SeqCst)
            {
                tokio::time::sleep(LAST_READ).await;
                self.inner.has_stuck_read.store(*is_given_up.borrow(), SeqCst);
            }
        };
        let caller = Arc::new(());
        let has_caller = Arc::downgrade(&caller);
        let read = move || {
            // One whose caller has gone while it waited for a thread would only hold up the others.
            let outcome = (has_caller.strong_count() > 0).then(call);
            inner.has_stuck_read.store(false, SeqCst);
            outcome
        };
        tokio::select! {
            biased;
            outcome = self.workers.blocking(read) => Ok(outcome.expect("its caller is here")),
            () = give_up => Err(hangs()),
        }
    }
}

fn hangs() -> Error {
    Error::Unreachable("its disk hangs".into())
}
