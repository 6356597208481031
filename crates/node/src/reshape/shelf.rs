//! What a node has made of each snapshot's columns, in a scratch file. Each thing is made once, however many ask for it.

use std::collections::BTreeMap;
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
    /// They have just come, or the disk did not take them.
    InMemory(Bytes),
}

/// One source's part of a column. By destination, it has encoded columns with how many rows each holds.
pub type Scattered = Vec<Vec<(usize, Kept)>>;

/// The outcome of some work that goes on for as long as a clone of this exists, whether or not it is polled.
pub type Making<T> = Shared<BoxFuture<'static, Result<Arc<T>, Fault>>>;

/// Some work, and whether it has failed for a reason that may pass.
pub struct Product<T> {
    pub outcome: Making<T>,
    has_setback: Arc<AtomicBool>,
}

/// The two kinds have files of their own. What is scattered is of no use once all have pulled it, so it is the first to go.
#[derive(Default)]
pub struct Shelves {
    pub scattered: Rack<Scattered>,
    pub gathered: Rack<Vec<Kept>>,
}

/// A shelf for each snapshot, with when it was last used.
#[derive(Default)]
pub struct Rack<T>(Mutex<BTreeMap<RunId, Used<T>>>);

type Used<T> = (Arc<Shelf<T>>, Instant);

#[derive(Default)]
pub struct Shelf<T> {
    pub file: Arc<ShelfFile>,
    products: Mutex<BTreeMap<ShardColumn, Product<T>>>,
}

#[derive(Default)]
pub struct ShelfFile {
    spill: Mutex<Option<Arc<Spill>>>,
    has_overflowed: AtomicBool,
}

impl Shelves {
    pub fn forget(&self, snapshot: RunId) {
        self.scattered.0.lock().remove(&snapshot);
        self.gathered.0.lock().remove(&snapshot);
    }

    fn drop_idle(&self, free_bytes: u64) {
        let has_overflowed = self.scattered.has_overflowed() || self.gathered.has_overflowed();
        self.scattered.drop_idle(has_overflowed || self.size() > free_bytes / 4);
        self.gathered.drop_idle(self.gathered.has_overflowed() || self.gathered.size() > free_bytes / 4);
    }

    fn size(&self) -> u64 {
        self.scattered.size() + self.gathered.size()
    }

    /// Whether a `file` may grow on a disk with so many `free_bytes`. It may be on no shelf.
    fn have_room_for(&self, file: &ShelfFile, free_bytes: u64) -> bool {
        self.size().max(file.size()) < free_bytes
    }

    /// Drops those that hold columns in memory, because the node is short of it.
    pub fn shed(&self) {
        self.scattered.shed();
        self.gathered.shed();
    }
}

impl<T: Default> Rack<T> {
    pub fn of(&self, snapshot: RunId) -> Arc<Shelf<T>> {
        let mut shelves = self.0.lock();
        let shelf = shelves.remove(&snapshot).map(|(shelf, _)| shelf).unwrap_or_default();
        shelves.insert(snapshot, (shelf.clone(), Instant::now()));
        shelf
    }

    fn size(&self) -> u64 {
        self.0.lock().values().map(|(shelf, _)| shelf.file.size()).sum()
    }

    fn has_overflowed(&self) -> bool {
        self.0.lock().values().any(|(shelf, _)| shelf.file.has_overflowed.load(Relaxed))
    }

    fn drop_idle(&self, is_short: bool) {
        self.0.lock().retain(|_, (shelf, used_at)| {
            if shelf.products.lock().values().any(|product| product.outcome.strong_count() > Some(1)) {
                // Somebody waits, and that may last until just before the next look.
                *used_at = Instant::now() + TIDY_INTERVAL;
            }
            used_at.elapsed() < if is_short { TIDY_INTERVAL } else { LONGEST_IDLE }
        });
    }

    fn shed(&self) {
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

impl<T> Shelf<T> {
    /// What is being made, or has had a lasting outcome.
    pub fn find(&self, wanted: ShardColumn) -> Option<Making<T>> {
        self.products.lock().get(&wanted).and_then(Product::unless_set_back)
    }

    /// If that is lacking, `make` gives a product for each of the `shards` that lack the column. The wanted one is among them.
    pub fn find_or_make(
        &self,
        wanted: ShardColumn,
        shards: impl IntoIterator<Item = u32>,
        make: impl FnOnce(&[u32]) -> Vec<Product<T>>,
    ) -> Making<T> {
        let mut products = self.products.lock();
        let find = |shard| products.get(&ShardColumn { shard, ..wanted }).and_then(Product::unless_set_back);
        if let Some(making) = find(wanted.shard) {
            return making;
        }
        let lacking = Vec::from_iter(shards.into_iter().filter(|&shard| find(shard).is_none()));
        products.extend(lacking.iter().map(|&shard| ShardColumn { shard, ..wanted }).zip(make(&lacking)));
        products[&wanted].outcome.clone()
    }
}

impl<T> Product<T> {
    fn unless_set_back(&self) -> Option<Making<T>> {
        (!self.has_setback.load(Relaxed)).then(|| self.outcome.clone())
    }
}

/// Begins `work` on a driver, once it has its `input` and one of the `turns`.
pub fn make<I: Send, T: Send + Sync + 'static, F: Future<Output = Result<T, Fault>> + Send + 'static>(
    node: &Context,
    turns: &Arc<Semaphore>,
    input: impl Future<Output = Result<I, Fault>> + Send + 'static,
    work: impl FnOnce(I) -> F + Send + 'static,
) -> Product<T> {
    let workers = node.workers.clone();
    let address = node.config.address.clone();
    let turns = turns.clone();
    let making = async move {
        let work = work(input.await?);
        let _turn = turns.acquire().await;
        let made = workers.drive_in_spare_memory(Precedence::ForRun, work).await;
        made.unwrap_or_else(|error| Err(Fault::OutOfMemory(format!("at {address} {error}"))))
    };
    let has_setback = Arc::<AtomicBool>::default();
    let noted = has_setback.clone();
    let mut task = JoinSet::new();
    task.spawn(async move {
        let made = making.await;
        noted.store(!matches!(made, Ok(_) | Err(Fault::Input(_))), Relaxed);
        made.map(Arc::new)
    });
    let outcome = async move {
        let joined = task.join_next().await.expect("there is a task");
        joined.map_err(|error| Fault::Network(None, error.to_string()))?
    };
    Product { outcome: outcome.boxed().shared(), has_setback }
}

impl ShelfFile {
    /// Keeps some lists of bytes. All shelves together may take half of the disk's room at most, since outputs need it more.
    pub async fn keep<B: Into<Bytes> + Send + 'static>(
        self: &Arc<Self>,
        node: &Context,
        lists: Vec<B>,
    ) -> Vec<Kept> {
        let file = self.clone();
        let scratch = node.store.scratch();
        let has_room = node.reshaping.shelves.have_room_for(self, free_bytes(node));
        let lists = Vec::from_iter(lists.into_iter().map(B::into));
        let to_write = if has_room { lists.clone() } else { Vec::new() };
        let write = move || Vec::from_iter(to_write.iter().map(|bytes| file.append(&scratch, bytes)));
        // A disk that hangs takes nothing, like one that is full.
        let mut written = node.store.writing(write).await.unwrap_or_default().into_iter();
        let kept = |bytes| {
            written.next().flatten().unwrap_or_else(|| {
                self.has_overflowed.store(true, Relaxed);
                Kept::InMemory(bytes)
            })
        };
        lists.into_iter().map(kept).collect()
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
    pub fn in_memory(&self) -> Option<Bytes> {
        if let Self::InMemory(bytes) = self { Some(bytes.clone()) } else { None }
    }

    pub fn size(&self) -> usize {
        match self {
            Self::OnDisk(_, extent) => extent.size() as usize,
            Self::InMemory(bytes) => bytes.len(),
        }
    }
}

/// Reads back some of a snapshot's shelf. If that fails the shelf is dropped, so the next try makes everything again.
pub async fn read(node: &Context, snapshot: RunId, wanted: Vec<Kept>) -> Result<Vec<Bytes>, Fault> {
    if let Some(all) = wanted.iter().map(Kept::in_memory).collect() {
        return Ok(all);
    }
    let room = room_for_task(async { wanted.iter().map(Kept::size).sum() }).await;
    let read_one = |kept| match kept {
        Kept::OnDisk(spill, extent) => spill.read(extent),
        Kept::InMemory(bytes) => Ok(bytes),
    };
    let read_all = move || {
        let _room = room;
        wanted.into_iter().map(read_one).collect::<Result<_, _>>()
    };
    node.store.reading(read_all).await.map_err(|error| node.own_failure(error))?.map_err(|error| {
        node.reshaping.shelves.forget(snapshot);
        Fault::Unreadable(format!("a scratch file at {} cannot be read: {error}", node.config.address))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn nobody_waits_for_a_shelf_on_a_disk_that_has_been_given_up() {
        let gate = Arc::new(Semaphore::new(1));
        let workers = phantom_runtime::Workers::inline_behind(gate.clone());
        let disk = Arc::new(phantom_storage::MemoryDisk::default());
        let network = phantom_transport::Network::in_process();
        let node = &Context::open(crate::Config::for_tests(), network, disk, workers).await.unwrap();
        let file = Arc::<ShelfFile>::default();
        let earlier = file.keep(node, vec!["earlier"]).await;

        gate.forget_permits(1);
        let give_up = sleep(TIDY_INTERVAL).map(|()| node.store.give_up_waiting(true));
        let all =
            futures::future::join3(file.keep(node, vec!["later"]), read(node, RunId(1), earlier), give_up);
        let (later, earlier, ()) = tokio::time::timeout(LONGEST_IDLE, all).await.expect("they still wait");
        assert_eq!(read(node, RunId(1), later).await.unwrap(), ["later"]);
        assert_eq!(earlier.unwrap_err().culprit(), Some(&node.config.address));
    }

    /// An open bug: see `journal/bugs/wide-columns-outgrow-scratch.md`.
    #[tokio::test(start_paused = true)]
    #[should_panic = "the whole column is in memory"]
    async fn a_column_that_outgrows_its_scratch_room_does_not_pile_up_in_memory() {
        const CHUNKS: usize = 64;
        let disk = Arc::new(phantom_storage::MemoryDisk::default());
        let network = phantom_transport::Network::in_process();
        let workers = phantom_runtime::Workers::inline();
        let node = &Context::open(crate::Config::for_tests(), network, disk, workers).await.unwrap();
        *node.free_space.lock() = Some(phantom_storage::FreeSpace { device: 0, bytes: 1 << 20 });
        let file = Arc::<ShelfFile>::default();
        let mut column = Vec::new();
        for _ in 0..CHUNKS {
            column.extend(file.keep(node, vec![vec![0; 1 << 20]]).await);
        }
        let held = column.iter().filter_map(Kept::in_memory).count();
        assert!(held <= CHUNKS / 2, "the whole column is in memory: {held} chunks of {CHUNKS}");
    }

    #[test]
    fn the_columns_of_all_snapshots_share_one_half_of_the_disk() {
        let shelves = Shelves::default();
        let scratch = Scratch::new(Arc::new(phantom_storage::MemoryDisk::default()));
        let mut free_bytes = 1000;
        for snapshot in 0..4 {
            let file = shelves.gathered.of(RunId(snapshot)).file.clone();
            while shelves.have_room_for(&file, free_bytes) {
                free_bytes -= file.append(&scratch, &[0; 10]).unwrap().size() as u64;
            }
        }
        assert_eq!(free_bytes, 500);
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_disk_keeps_a_shelf_for_as_long_as_somebody_waits_for_its_column() {
        let shelves = Shelves::default();
        let shelf = shelves.gathered.of(RunId(1));
        shelf.file.has_overflowed.store(true, Relaxed);
        let making: Making<_> = std::future::pending().boxed().shared();
        shelf.products.lock().insert(
            ShardColumn { snapshot: RunId(1), shard: 0, column: 0 },
            Product { outcome: making.clone(), has_setback: Arc::default() },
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

    #[tokio::test(start_paused = true)]
    async fn a_disk_that_is_short_of_room_for_both_kinds_keeps_what_was_gathered() {
        let shelves = Shelves::default();
        let scratch = Scratch::new(Arc::new(phantom_storage::MemoryDisk::default()));
        shelves.scattered.of(RunId(1)).file.append(&scratch, &[0; 100]).unwrap();
        shelves.gathered.of(RunId(1)).file.append(&scratch, &[0; 100]).unwrap();
        sleep(2 * TIDY_INTERVAL).await;
        shelves.drop_idle(600);
        assert_eq!([shelves.scattered.size(), shelves.gathered.size()], [0, 100]);
        shelves.drop_idle(300);
        assert_eq!(shelves.size(), 0);
    }
}
