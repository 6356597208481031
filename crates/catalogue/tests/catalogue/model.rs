//! Coordinators that are cut off, killed and restarted at random, over a store that may come back in any state it ever had.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use parking_lot::Mutex;
use phantom_catalogue::store::Swap;
use phantom_catalogue::{Backup, Catalogue, Change, Contents, Error, Memory, Store};
use tokio::task::JoinHandle;
use tokio::time::sleep;

const PATIENCE: Duration = Duration::from_secs(3);
const COORDINATORS: usize = 3;
const EVENTS: usize = 40;
const SEEDS: u64 = 300;

#[derive(Default)]
struct World {
    random: u64,
    store: Memory,
    /// Every state that the store has had.
    past: Vec<Memory>,
    /// For each coordinator, how many more calls reach the store.
    calls_until_cut: [Option<u64>; COORDINATORS],
    acknowledged: BTreeSet<String>,
    /// Acknowledged writes that the store had, and that a coordinator took from it.
    replaced: BTreeSet<String>,
    rescues: usize,
    /// Whether writes are long and compacted, cut swaps may arrive late, and coordinators act as if nodes were calling.
    is_rough: bool,
    delayed: Vec<Swap>,
    /// The terms that began with contents which no leader ever had.
    mixtures: usize,
}

impl World {
    fn below(&mut self, limit: u64) -> u64 {
        self.random = self.random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.random >> 33) % limit
    }

    fn names(&self) -> BTreeSet<String> {
        let contents = Catalogue::new(self.store.clone()).peek().now_or_never().unwrap();
        contents.unwrap().into_keys().collect()
    }

    fn swap(&mut self, swap: Swap) -> Option<Result<Option<Bytes>, Error>> {
        // Only a swap that discards records can take a name away, since no coordinator here deletes one.
        let before = swap.discard_below.map(|_| self.names());
        let reply = self.store.swap(swap).now_or_never();
        if let Some(before) = before {
            self.replaced.extend(&(&before - &self.names()) & &self.acknowledged);
        }
        self.past.push(self.store.copy());
        reply
    }
}

/// One coordinator's way to the store.
struct Link(Arc<Mutex<World>>, usize);

impl Link {
    fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut World) -> Option<Result<T, Error>>,
    ) -> BoxFuture<'_, Result<T, Error>> {
        let mut world = self.0.lock();
        match &mut world.calls_until_cut[self.1] {
            Some(0) => return ready(Err(Error::new("cut off"))).boxed(),
            Some(left) => *left -= 1,
            None => {}
        }
        let reply = call(&mut world).unwrap();
        let is_lost = world.calls_until_cut[self.1] == Some(0) && world.below(2) == 0;
        ready(if is_lost { Err(Error::new("the reply was lost")) } else { reply }).boxed()
    }
}

impl Store for Link {
    fn head(&self) -> BoxFuture<'_, Result<Option<Bytes>, Error>> {
        self.call(|world| world.store.head().now_or_never())
    }

    fn records(&self, numbers: Range<u64>) -> BoxFuture<'_, Result<Vec<Bytes>, Error>> {
        self.call(|world| world.store.records(numbers).now_or_never())
    }

    fn swap(&self, swap: Swap) -> BoxFuture<'_, Result<Option<Bytes>, Error>> {
        let mut world = self.0.lock();
        if world.is_rough && world.calls_until_cut[self.1] == Some(0) && world.below(50) == 0 {
            world.delayed.push(swap.clone());
        }
        drop(world);
        self.call(|world| world.swap(swap))
    }
}

/// Bytes that do not compress, so that a write has two records.
static BALLAST: LazyLock<Bytes> = LazyLock::new(|| {
    let mut world = World::default();
    (0..270_000).map(|_| world.below(256) as u8).collect()
});

/// Tells a set of names from any other.
fn sum_of(contents: &Contents) -> Bytes {
    contents.keys().filter_map(|name| name.parse().ok()).fold(0, u64::wrapping_add).to_string().into()
}

/// Starts a process that writes a few names in each term, or else disowns the term and exits.
fn start(world: &Arc<Mutex<World>>, index: usize, may_disown: bool) -> JoinHandle<()> {
    let seed = world.lock().below(u64::MAX);
    let (world, rescued) = (world.clone(), world.clone());
    let catalogue = Catalogue::new(Link(world.clone(), index)).with_seed(seed);
    let catalogue = catalogue.with_rescue(move |_| rescued.lock().rescues += 1);
    let is_rough = world.lock().is_rough;
    let catalogue = catalogue.with_witnesses(move || is_rough);
    tokio::spawn(async move {
        loop {
            let (leader, mut contents) = catalogue.campaign(&index.to_string(), PATIENCE).await;
            world.lock().mixtures +=
                usize::from(contents.get("sum").is_some_and(|sum| *sum != sum_of(&contents)));
            if is_rough && world.lock().below(5) == 0 {
                let spent_term = leader.term() + world.lock().below(3);
                let _ = leader.recover(Vec::new(), spent_term).await;
                continue;
            }
            if may_disown && world.lock().below(5) == 0 {
                return drop(leader.disown().await);
            }
            for _ in 0..3 {
                let name = world.lock().below(u64::MAX).to_string();
                contents.insert(name.clone(), Bytes::new());
                let mut changes = vec![Change::Put(name.clone(), Bytes::new())];
                changes.extend(is_rough.then(|| Change::Put("sum".into(), sum_of(&contents))));
                if is_rough && world.lock().below(2) == 0 {
                    changes.push(Change::Put("ballast".into(), BALLAST.clone()));
                }
                if leader.write(changes).await.is_ok() {
                    world.lock().acknowledged.insert(name);
                }
                sleep(PATIENCE / 2).await;
            }
            leader.deposed().await;
        }
    })
}

/// Runs through random events, mends every link, and checks that a coordinator then leads.
async fn storm(seed: u64, is_sound: bool, is_rough: bool) -> Arc<Mutex<World>> {
    let world = Arc::new(Mutex::new(World {
        random: seed,
        is_rough,
        past: vec![Memory::default()],
        ..World::default()
    }));
    let below = |limit: usize| world.lock().below(limit as u64) as usize;
    let mut processes = Vec::from_iter((0..COORDINATORS).map(|index| start(&world, index, true)));
    for _ in 0..EVENTS {
        let index = below(COORDINATORS);
        match below(if is_sound { 12 } else { 20 }) {
            0..5 => world.lock().calls_until_cut[index] = None,
            5..10 => {
                let calls = below(5) as u64;
                world.lock().calls_until_cut[index] = Some(calls);
            }
            10..12 => std::mem::replace(&mut processes[index], start(&world, index, true)).abort(),
            12..19 => {
                let mut world = world.lock();
                let states = world.past.len() as u64;
                let state = world.below(states) as usize;
                world.store = world.past[state].copy();
            }
            _ => {
                // The operator gives these writes up, so they may go again.
                let names = world.lock().names();
                world.lock().acknowledged.retain(|name| !names.contains(name));
                let catalogue = Catalogue::new(world.lock().store.clone());
                let now = SystemTime::UNIX_EPOCH + Duration::from_secs(1_800_000_000 + below(1 << 20) as u64);
                catalogue.restore(Backup { term: 0, contents: Contents::new() }, now).await.unwrap();
            }
        }
        if is_rough && below(3) == 0 {
            let mut world = world.lock();
            std::mem::take(&mut world.delayed).into_iter().for_each(|swap| drop(world.swap(swap)));
        }
        sleep(Duration::from_millis([100, 1000, 5000, 16_000][below(4)])).await;
    }
    world.lock().calls_until_cut = Default::default();
    sleep(10 * PATIENCE).await;
    // A process that has seen a later catalogue stands by until it is restarted.
    for (index, process) in processes.iter_mut().enumerate() {
        if process.is_finished() || !is_sound {
            std::mem::replace(process, start(&world, index, false)).abort();
        }
    }
    sleep(10 * PATIENCE).await;
    let swaps = world.lock().past.len();
    sleep(PATIENCE).await;
    assert!(world.lock().past.len() > swaps, "nobody leads with seed {seed}");
    processes.iter().for_each(JoinHandle::abort);
    world
}

#[tokio::test(start_paused = true)]
async fn a_sound_store_loses_nothing_and_needs_no_rescue() {
    for seed in 0..SEEDS {
        let world = storm(seed, true, false).await;
        let world = world.lock();
        assert!(world.names().is_superset(&world.acknowledged), "seed {seed}");
        assert_eq!((world.replaced.len(), world.rescues), (0, 0), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_coordinator_takes_an_acknowledged_write_from_the_store_whatever_state_that_comes_back_in() {
    let mut failing = Vec::new();
    for seed in 0..SEEDS {
        if !storm(seed, false, false).await.lock().replaced.is_empty() {
            failing.push(seed);
        }
    }
    assert_eq!(failing, [0; 0], "these seeds replace writes");
}

#[tokio::test(start_paused = true)]
async fn nothing_is_replaced_or_mixed_with_long_writes_late_swaps_and_skipped_terms() {
    let mut failing = Vec::new();
    // In the last, a leader began twice to write back, over different logs and in the same term.
    for seed in (0..SEEDS).chain([2363]) {
        let is_sound = seed % 5 == 0;
        let world = storm(seed, is_sound, true).await;
        let world = world.lock();
        let has_lost = is_sound && (world.rescues > 0 || !world.names().is_superset(&world.acknowledged));
        if has_lost || !world.replaced.is_empty() || world.mixtures > 0 {
            failing.push((seed, has_lost, world.replaced.len(), world.mixtures));
        }
    }
    assert_eq!(failing, []);
}

#[tokio::test(start_paused = true)]
async fn a_leader_writes_back_over_a_rival_that_it_saw_lead_before_that_disowned_its_term() {
    let world = Arc::new(Mutex::new(World::default()));
    let _process = start(&world, 0, false);
    sleep(3 * PATIENCE).await;
    world.lock().calls_until_cut[0] = Some(0);
    let old = world.lock().past[0].copy();
    world.lock().store = old.clone();
    let (rival, _) = Catalogue::new(old).campaign("rival", PATIENCE).await;
    world.lock().calls_until_cut[0] = None;
    sleep(10 * PATIENCE).await;
    assert_eq!(world.lock().names().len(), 0);
    rival.disown().await.unwrap();
    sleep(10 * PATIENCE).await;
    let world = world.lock();
    assert_eq!((&world.names(), world.rescues), (&world.acknowledged, 1));
}
