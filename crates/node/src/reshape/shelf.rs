//! What a node has made on demand. Each thing is made once, however many ask for it, and stays for as long as there is [room](super::room).
//!
//! Whoever holds a thing's [`Making`] has *pinned* it. The others go in the order of their last use, and are made again if they are wanted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use phantom_protocol::{Fault, RunId};
use phantom_runtime::memory::Precedence;
use phantom_runtime::progress::{self, Awaited};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::Derived;
use super::batch::Lists;
use super::grid::Grid;
use super::room::{Kept, Lane, Room};
use crate::context::Context;

/// How long a thing is kept that nobody uses. The names of a result are seldom read twice.
const LONGEST_IDLE: Duration = Duration::from_secs(12 * 3600);
const LONGEST_IDLE_OF_RESULT: Duration = Duration::from_secs(300);
/// While the shelf has more than one part in so many of its room, a snapshot's things go once none has been used for so long.
const BRIEF_IDLE: Duration = Duration::from_secs(5);
const AT_LEISURE_ONE_IN: u64 = 3;
/// Work is given up once nobody has asked for it for so long. A client that has lost patience asks again sooner.
const LONGEST_UNWANTED: Duration = Duration::from_secs(60);
/// For how long the shelf counts as crowded after something had to make way that had been used within as long.
const CROWDED_FOR: Duration = Duration::from_secs(60);

/// One thing on the shelf.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Item {
    pub snapshot: RunId,
    pub derived: Derived,
    pub stage: Stage,
    /// Its shard, or for a relay the group of its sources.
    pub number: u32,
}

/// How far some rows have come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// They are those of one source, by shard or else by the group in a grid.
    Scattered(Option<Grid>),
    /// The same with no grid, but only for the shards of some [pieces](super::batch::pieces_of), since the shelf is crowded.
    Partly(u8),
    /// They are those of one group for this other, by its shards.
    Relayed(Grid, u32),
    /// They are all those of one shard.
    Gathered,
}

/// The outcome of some work that goes on for as long as a clone of this exists, whether or not it is polled.
#[derive(Clone)]
pub struct Making(Shared<BoxFuture<'static, Result<Arc<Lists>, Fault>>>);

impl IntoFuture for Making {
    type Output = Result<Arc<Lists>, Fault>;
    type IntoFuture = BoxFuture<'static, Self::Output>;

    fn into_future(self) -> Self::IntoFuture {
        progress::wait_for(Awaited::OtherWork, self.0).boxed()
    }
}

pub struct Product {
    pub outcome: Making,
    /// Whether it has failed for a reason that may pass.
    has_setback: Arc<AtomicBool>,
    used_at: Instant,
}

pub struct Shelf {
    pub room: Room,
    products: Mutex<BTreeMap<Item, Product>>,
    /// By snapshot, for what is gathered and for the rest, which is of no use once all have pulled it.
    lanes: Mutex<BTreeMap<(RunId, bool), Arc<Lane>>>,
    crowded_at: Mutex<Option<Instant>>,
}

impl Shelf {
    pub fn new(memory: Option<u64>) -> Self {
        let room = Room::new(memory);
        Self { room, products: Mutex::default(), lanes: Mutex::default(), crowded_at: Mutex::default() }
    }

    pub fn lane(&self, item: Item) -> Arc<Lane> {
        self.lanes.lock().entry((item.snapshot, item.stage == Stage::Gathered)).or_default().clone()
    }

    /// What is being made, or has had a lasting outcome.
    pub fn find(&self, wanted: Item) -> Option<Making> {
        self.products.lock().get_mut(&wanted).and_then(Product::unless_set_back)
    }

    /// If that is lacking, `make` gives a product for each of some `items` that is lacking. The wanted one is among them, and all count as used.
    pub fn find_or_make(
        &self,
        wanted: Item,
        items: impl IntoIterator<Item = Item>,
        make: impl FnOnce(&[Item]) -> Vec<Product>,
    ) -> Making {
        let mut products = self.products.lock();
        let is_lacking = |item: &Item| products.get_mut(item).and_then(Product::unless_set_back).is_none();
        let lacking = Vec::from_iter(items.into_iter().filter(is_lacking));
        if lacking.contains(&wanted) {
            products.extend(lacking.iter().copied().zip(make(&lacking)));
        }
        products[&wanted].outcome.clone()
    }

    /// Drops the things of some snapshots, pinned or not.
    pub fn forget(&self, is_gone: impl Fn(RunId) -> bool) {
        self.products.lock().retain(|item, _| !is_gone(item.snapshot));
        self.lanes.lock().retain(|&(snapshot, _), _| !is_gone(snapshot));
    }

    /// Whether room has lately been short, so that nothing should be made before it is wanted.
    pub fn is_crowded(&self) -> bool {
        self.crowded_at.lock().is_some_and(|at| at.elapsed() < CROWDED_FOR)
    }

    /// Drops things of which some part `is_in_the_way`, until there `is_room` or all that are left are pinned. Says whether there is.
    pub fn make_way(&self, is_room: impl Fn() -> bool, is_in_the_way: impl Fn(&Kept) -> bool) -> bool {
        if is_room() {
            return true;
        }
        let crowd = || *self.crowded_at.lock() = Some(Instant::now());
        let may_go = |_, used_at: Instant, lists: &Lists| {
            let goes = lists.iter().flatten().any(|batch| is_in_the_way(&batch.kept));
            if goes && used_at.elapsed() < CROWDED_FOR {
                crowd();
            }
            goes
        };
        let is_room = self.drop_until(is_room, may_go);
        if !is_room {
            crowd();
        }
        is_room
    }

    /// Drops what is in memory and not pinned, because the node is short of it.
    pub fn shed(&self) {
        self.drop_until(
            || false,
            |_, _, lists| lists.iter().flatten().any(|batch| batch.kept.is_in_memory()),
        );
    }

    fn drop_until(&self, is_room: impl Fn() -> bool, may_go: impl Fn(Item, Instant, &Lists) -> bool) -> bool {
        let mut products = self.products.lock();
        let unpinned = products.iter().filter(|(_, product)| !product.is_pinned());
        let mut by_age = Vec::from_iter(unpinned.map(|(&item, product)| (product.used_at, item)));
        by_age.sort_unstable();
        for (used_at, item) in by_age {
            if is_room() {
                return true;
            }
            if matches!(products[&item].made(), Some(Ok(lists)) if may_go(item, used_at, &lists)) {
                products.remove(&item);
            }
        }
        is_room()
    }

    /// Takes a new measure of the disk, and drops what is idle or in the way of other files.
    pub fn tidy(&self, free_bytes: Option<u64>) {
        free_bytes.inspect(|&bytes| self.room.note_free_bytes(bytes));
        let mut in_use = BTreeSet::new();
        self.products.lock().retain(|item, product| {
            if product.is_pinned() {
                product.used_at = Instant::now();
            }
            in_use.extend((product.used_at.elapsed() < BRIEF_IDLE).then_some(item.snapshot));
            let longest = match item.derived {
                _ if product.made().is_none() => LONGEST_UNWANTED,
                Derived::Column(_) | Derived::Ids => LONGEST_IDLE,
                Derived::Questions(_) | Derived::Names(_) => LONGEST_IDLE_OF_RESULT,
            };
            product.used_at.elapsed() < longest
        });
        let is_at_leisure = || self.room.on_disk() <= self.room.most_on_disk() / AT_LEISURE_ONE_IN;
        if !is_at_leisure() {
            self.drop_until(is_at_leisure, |item, _, _| !in_use.contains(&item.snapshot));
            self.make_way(|| self.room.has_disk_for(0), |kept| !kept.is_in_memory());
        }
    }
}

impl Product {
    fn unless_set_back(&mut self) -> Option<Making> {
        self.used_at = Instant::now();
        (!self.has_setback.load(Relaxed)).then(|| self.outcome.clone())
    }

    fn is_pinned(&self) -> bool {
        self.outcome.0.strong_count() > Some(1)
    }

    fn made(&self) -> Option<Result<Arc<Lists>, Fault>> {
        tokio::task::unconstrained(self.outcome.0.clone()).now_or_never()
    }
}

/// Begins `work` on a driver, once it has its `input` and one of the `turns`.
pub fn make<I: Send, F: Future<Output = Result<Lists, Fault>> + Send + 'static>(
    node: &Context,
    turns: &Arc<Semaphore>,
    input: impl Future<Output = Result<I, Fault>> + Send + 'static,
    work: impl FnOnce(I) -> F + Send + 'static,
) -> Product {
    let workers = node.workers.clone();
    let address = node.config.address.clone();
    let turns = turns.clone();
    let making = async move {
        let work = work(input.await?);
        let _turn = turns.acquire().await;
        let made = workers.watched_for_all(workers.drive_in_spare_memory(Precedence::ForRun, work)).await;
        let made = made.map_err(|stalled| {
            Fault::Stalled(Some(address.clone()), format!("at {address} the making of a column {stalled}"))
        })?;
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
    Product { outcome: Making(outcome.boxed().shared()), has_setback, used_at: Instant::now() }
}
