//! What a node has made of each snapshot's columns, in a scratch file. Each thing is made once, however many ask for it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use phantom_protocol::{Fault, RunId};
use phantom_runtime::memory::{Precedence, room_for_task};
use phantom_storage::{Extent, Scratch, Spill};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::ShardColumn;
use crate::context::Context;

/// A shelf that nobody has used for so long is dropped, and far sooner if the disk is short of room.
const LONGEST_IDLE: Duration = Duration::from_secs(12 * 3600);
const TIDY_INTERVAL: Duration = Duration::from_secs(5);

/// Some bytes on a shelf.
#[derive(Clone)]
pub enum Kept {
    OnDisk(Arc<Spill>, Extent),
    /// The disk did not take them.
    InMemory(Bytes),
}

/// One source's part of a column. By destination, it has encoded columns with how many rows each holds.
pub type Scattered = Vec<Vec<(usize, Kept)>>;

/// The outcome of some work that goes on for as long as a clone of this exists, whether or not it is polled.
pub type Making<T> = Shared<BoxFuture<'static, Result<Arc<T>, Fault>>>;

/// By snapshot, with when it was last used.
#[derive(Default)]
pub struct Shelves(Mutex<BTreeMap<RunId, (Arc<Shelf>, Instant)>>);

#[derive(Default)]
pub struct Shelf {
    pub file: Arc<ShelfFile>,
    pub scattered: Products<Scattered>,
    pub gathered: Products<Vec<Kept>>,
    /// The columns that the holders of all sources have been told to scatter.
    pub announced: Mutex<BTreeSet<usize>>,
}

#[derive(Default)]
pub struct ShelfFile {
    spill: Mutex<Option<Arc<Spill>>>,
    has_overflowed: AtomicBool,
}

/// Each comes with whether it has failed for a reason that may pass.
#[derive(Default)]
pub struct Products<T>(Mutex<BTreeMap<ShardColumn, (Making<T>, Setback)>>);

type Setback = Arc<AtomicBool>;

impl Shelves {
    pub fn of(&self, snapshot: RunId) -> Arc<Shelf> {
        let mut shelves = self.0.lock();
        let shelf = shelves.remove(&snapshot).map(|(shelf, _)| shelf).unwrap_or_default();
        shelves.insert(snapshot, (shelf.clone(), Instant::now()));
        shelf
    }

    pub fn forget(&self, snapshot: RunId) {
        self.0.lock().remove(&snapshot);
    }

    fn drop_idle(&self, free_bytes: u64) {
        let shelves = &mut *self.0.lock();
        let files = || shelves.values().map(|(shelf, _)| &shelf.file);
        let is_short = files().map(|file| file.size()).sum::<u64>() > free_bytes / 4
            || files().any(|file| file.has_overflowed.load(Relaxed));
        shelves.retain(|_, (shelf, used_at)| {
            if shelf.scattered.are_awaited() || shelf.gathered.are_awaited() {
                // The wait may last until just before the next look.
                *used_at = Instant::now() + TIDY_INTERVAL;
            }
            used_at.elapsed() < if is_short { TIDY_INTERVAL } else { LONGEST_IDLE }
        });
    }

    /// Whether a `file` may grow on a disk with so many `free_bytes`. Its shelf may have been dropped.
    fn have_room_for(&self, file: &ShelfFile, free_bytes: u64) -> bool {
        let taken: u64 = self.0.lock().values().map(|(shelf, _)| shelf.file.size()).sum();
        taken.max(file.size()) < free_bytes
    }

    /// Drops those that hold columns in memory, because the node is short of it.
    pub fn shed(&self) {
        self.0.lock().retain(|_, (shelf, _)| !shelf.file.has_overflowed.load(Relaxed));
    }
}

/// Drops the shelves that are idle, for as long as it is polled.
pub async fn tidy(node: &Context) {
    loop {
        sleep(TIDY_INTERVAL).await;
        node.reshaping.shelves.drop_idle(free_bytes(node));
    }
}

fn free_bytes(node: &Context) -> u64 {
    node.free_space.lock().map_or(u64::MAX, |free| free.bytes)
}

impl<T: Send + Sync + 'static> Products<T> {
    fn are_awaited(&self) -> bool {
        self.0.lock().values().any(|(making, _)| making.strong_count() > Some(1))
    }

    /// Begins `work` on a driver when it gets one of the `turns`, unless it is under way or has had a lasting outcome.
    pub fn make<F: Future<Output = Result<T, Fault>> + Send + 'static>(
        &self,
        node: &Context,
        key: ShardColumn,
        turns: &Arc<Semaphore>,
        work: impl FnOnce() -> F,
    ) -> Making<T> {
        let mut products = self.0.lock();
        if let Some((making, _)) = products.get(&key).filter(|(_, setback)| !setback.load(Relaxed)) {
            return making.clone();
        }
        let workers = node.workers.clone();
        let address = node.config.address.clone();
        let turns = turns.clone();
        let work = work();
        let setback = Setback::default();
        let noted = setback.clone();
        let mut task = JoinSet::new();
        task.spawn(async move {
            let _turn = turns.acquire().await;
            let made = workers.drive_in_spare_memory(Precedence::ForRun, work).await;
            let made = made.unwrap_or_else(|error| Err(Fault::OutOfMemory(format!("at {address} {error}"))));
            noted.store(!matches!(made, Ok(_) | Err(Fault::Input(_))), Relaxed);
            made.map(Arc::new)
        });
        let outcome = async move {
            let joined = task.join_next().await.expect("there is a task");
            joined.map_err(|error| Fault::Network(None, error.to_string()))?
        };
        let making = outcome.boxed().shared();
        products.insert(key, (making.clone(), setback));
        making
    }
}

impl ShelfFile {
    /// Keeps some lists of bytes. All shelves together may take half of the disk's room at most, since outputs need it more.
    pub async fn keep(self: &Arc<Self>, node: &Context, lists: Vec<Vec<u8>>) -> Vec<Kept> {
        let file = self.clone();
        let scratch = node.store.scratch();
        let has_room = node.reshaping.shelves.have_room_for(self, free_bytes(node));
        let keep = move |bytes: Vec<u8>| {
            has_room.then(|| file.append(&scratch, &bytes)).flatten().unwrap_or_else(|| {
                file.has_overflowed.store(true, Relaxed);
                Kept::InMemory(bytes.into())
            })
        };
        node.workers.writing(move || lists.into_iter().map(keep).collect()).await
    }

    fn append(&self, scratch: &Scratch, bytes: &[u8]) -> Option<Kept> {
        // The lock is not held while the disk is called, since that may hang.
        if self.spill.lock().is_none() {
            let created = Arc::new(scratch.create().ok()?);
            self.spill.lock().get_or_insert(created);
        }
        let spill = self.spill.lock().clone()?;
        let extent = spill.append(bytes).ok()?;
        Some(Kept::OnDisk(spill, extent))
    }

    fn size(&self) -> u64 {
        self.spill.lock().as_ref().map_or(0, |spill| spill.size())
    }
}

impl Kept {
    pub fn size(&self) -> usize {
        match self {
            Self::OnDisk(_, extent) => extent.size() as usize,
            Self::InMemory(bytes) => bytes.len(),
        }
    }
}

/// Reads back some of a snapshot's shelf. If that fails the shelf is dropped, so the next try makes everything again.
pub async fn read(node: &Context, snapshot: RunId, wanted: Vec<Kept>) -> Result<Vec<Bytes>, Fault> {
    let room = room_for_task(async { wanted.iter().map(Kept::size).sum() }).await;
    let read_one = |kept| match kept {
        Kept::OnDisk(spill, extent) => spill.read(extent),
        Kept::InMemory(bytes) => Ok(bytes),
    };
    let read_all = move || {
        let _room = room;
        wanted.into_iter().map(read_one).collect::<Result<_, _>>()
    };
    node.workers.blocking(read_all).await.map_err(|error| {
        node.reshaping.shelves.forget(snapshot);
        Fault::Unreadable(format!("a scratch file at {} cannot be read: {error}", node.config.address))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_columns_of_all_snapshots_share_one_half_of_the_disk() {
        let shelves = Shelves::default();
        let scratch = Scratch::new(Arc::new(phantom_storage::MemoryDisk::default()));
        let mut free_bytes = 1000;
        for snapshot in 0..4 {
            let file = shelves.of(RunId(snapshot)).file.clone();
            while shelves.have_room_for(&file, free_bytes) {
                free_bytes -= file.append(&scratch, &[0; 10]).unwrap().size() as u64;
            }
        }
        assert_eq!(free_bytes, 500);
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_disk_keeps_a_shelf_for_as_long_as_somebody_waits_for_its_column() {
        let shelves = Shelves::default();
        let shelf = shelves.of(RunId(1));
        shelf.file.has_overflowed.store(true, Relaxed);
        let making: Making<_> = std::future::pending().boxed().shared();
        shelf.gathered.0.lock().insert(
            ShardColumn { snapshot: RunId(1), shard: 0, column: 0 },
            (making.clone(), Setback::default()),
        );
        let is_kept_for_long = async || {
            for _ in 0..3 {
                sleep(TIDY_INTERVAL).await;
                shelves.drop_idle(0);
            }
            Arc::strong_count(&shelf) > 1
        };
        assert!(is_kept_for_long().await);
        drop(making);
        assert!(!is_kept_for_long().await);
    }
}
