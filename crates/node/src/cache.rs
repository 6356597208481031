//! Columns and filters' verdicts that later passes are likely to want again, up to a number of bytes.
//!
//! Entries belong to a snapshot, and go with it. All of them can be computed again from the disk.
//!
//! What is made of the edges is too large for the bytes that are set aside. It is kept in a second, *spare* tier, in memory that the
//! coordinator may give to work at any time. The node then [empties](Cache::clear) the cache.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use phantom_format::graph::{Piece, Ranking};
use phantom_protocol::{CutBlob, RunId};
use phantom_storage::Object;

/// What is cached for a snapshot. A key that begins with a number is of that shard.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Key {
    /// A decoded piece.
    Column(u32, Piece),
    /// A decoded piece of the segment with this place.
    Source(u32, usize, Piece),
    /// The rows of all segments together.
    MergedRows(u32),
    /// The index of the vertices' keys or string ids, whichever this piece holds.
    IdIndex(u32, Piece),
    /// A decoded part of an output.
    Result(u32, Object),
    /// The same, as it is stored.
    StoredResult(u32, Object),
    /// The best rows of such a part.
    Leading(u32, Object, Ranking),
    /// A blob that was made for a client.
    Cut(u32, CutBlob),
    /// The blob with this number, of those that were made for a client with the ids that an output names.
    Names(u32, Object, usize),
    /// Which vertices are in each chunk.
    Order(u32),
    /// The vertices that pass the filter with this digest.
    Verdicts(u32, [u8; 32]),
    /// The rows at each of its vertices.
    Timelines(u32),
    /// The numbering of the edges of the layout with this digest.
    EdgeOrder([u8; 32]),
    /// The same with the self-loops.
    RowOrder([u8; 32]),
    /// The numbers beside that layout's lists.
    EdgeNumbers([u8; 32]),
    /// Copies of the rows that the peers of that layout hold of its blocks.
    Copies([u8; 32]),
    /// A counter of the bytes that those would have saved.
    ValuesReceived([u8; 32]),
    /// A counter of the jobs that have aggregated its rows.
    Sweeps,
    /// What is left of that layout by the filters with the second digest.
    Derived([u8; 32], [u8; 32]),
}

/// The spare tier may take one in so many bytes of the node's memory, or so many times what is set aside if that has no limit.
const SPARE_ONE_IN: u64 = 4;
const SPARE_IF_UNLIMITED: u64 = 8;

/// Each tier evicts what was used longest ago.
pub struct Cache {
    limit: u64,
    spare_limit: u64,
    set_aside: Mutex<State>,
    spare: Mutex<State>,
}

/// An empty value still takes so many bytes for its key.
const KEY_BYTES: u64 = 256;

#[derive(Default)]
struct State {
    entries: BTreeMap<(RunId, Key), Entry>,
    /// The entries' keys, by when they were last used.
    by_use: BTreeMap<u64, (RunId, Key)>,
    /// What is [shared](Cache::share) for as long as anyone holds it.
    in_use: BTreeMap<(RunId, Key), Weak<dyn Any + Send + Sync>>,
    /// Counts uses, and so serves as their clock.
    uses: u64,
    bytes: u64,
}

struct Entry {
    value: Arc<dyn Any + Send + Sync>,
    bytes: u64,
    used: u64,
}

impl Cache {
    /// So many bytes are set aside for it, of a node with so much `memory`.
    pub fn new(limit: u64, memory: Option<u64>) -> Self {
        let spare_limit = memory.map_or(SPARE_IF_UNLIMITED * limit, |memory| memory / SPARE_ONE_IN);
        Self { limit, spare_limit, set_aside: Mutex::default(), spare: Mutex::default() }
    }

    /// The most that the spare tier holds.
    pub fn spare_bytes(&self) -> u64 {
        self.spare_limit
    }

    pub fn get<T: Send + Sync + 'static>(&self, snapshot: RunId, key: Key) -> Option<Arc<T>> {
        let key = (snapshot, key);
        [&self.set_aside, &self.spare].into_iter().find_map(|tier| tier.lock().get(&key))?.downcast().ok()
    }

    pub fn put<T: Send + Sync + 'static>(&self, snapshot: RunId, key: Key, value: Arc<T>, bytes: usize) {
        self.set_aside.lock().put((snapshot, key), value, bytes, self.limit, |_| true);
    }

    /// A number that starts at 0, and does so again whenever it has been dropped.
    pub fn counter(&self, snapshot: RunId, key: Key) -> Arc<AtomicU64> {
        self.get(snapshot, key.clone()).unwrap_or_else(|| {
            let counter = Arc::default();
            self.share(snapshot, key, Arc::clone(&counter), 0);
            counter
        })
    }

    /// As [`put`](Self::put), in the spare tier. The value is also found for as long as anyone holds it, however large it is.
    pub fn share<T: Send + Sync + 'static>(&self, snapshot: RunId, key: Key, value: Arc<T>, bytes: usize) {
        let weak: Weak<T> = Arc::downgrade(&value);
        let mut spare = self.spare.lock();
        spare.put((snapshot, key.clone()), value, bytes, self.spare_limit, |_| true);
        spare.in_use.retain(|_, other| other.strong_count() > 0);
        spare.in_use.insert((snapshot, key), weak);
    }

    /// For one of many values that are read in turn, each of which would evict the next to be wanted. So it goes in the spare tier only
    /// if nothing of its own snapshot has to make room.
    pub fn offer<T: Send + Sync + 'static>(&self, snapshot: RunId, key: Key, value: Arc<T>, bytes: usize) {
        // Work that finds the memory nearly full does without what would make it quicker.
        if phantom_runtime::memory::has_to_spare(bytes + self.spare_limit as usize) {
            self.spare.lock().put((snapshot, key), value, bytes, self.spare_limit, |of| of != snapshot);
        }
    }

    /// Drops everything, because the node is short of memory.
    pub fn clear(&self) {
        for tier in [&self.set_aside, &self.spare] {
            *tier.lock() = State::default();
        }
    }

    /// Drops all that belongs to a snapshot.
    pub fn forget(&self, snapshot: RunId) {
        for tier in [&self.set_aside, &self.spare] {
            let mut state = tier.lock();
            let keys: Vec<_> = state.entries.keys().filter(|(of, _)| *of == snapshot).cloned().collect();
            for key in &keys {
                state.remove(key);
            }
        }
    }
}

impl State {
    fn get(&mut self, key: &(RunId, Key)) -> Option<Arc<dyn Any + Send + Sync>> {
        let Some(Entry { value, bytes, .. }) = self.remove(key) else {
            return self.in_use.get(key)?.upgrade();
        };
        self.insert(key.clone(), value.clone(), bytes);
        Some(value)
    }

    /// Adds a value if it fits a limit, once the oldest entries have gone for as long as their snapshots `may_yield`.
    fn put(
        &mut self,
        key: (RunId, Key),
        value: Arc<dyn Any + Send + Sync>,
        bytes: usize,
        limit: u64,
        may_yield: impl Fn(RunId) -> bool,
    ) {
        let bytes = bytes as u64 + KEY_BYTES;
        if bytes > limit {
            return;
        }
        self.remove(&key);
        while self.bytes + bytes > limit {
            let oldest = self.by_use.values().next().expect("bytes are held").clone();
            if !may_yield(oldest.0) {
                return;
            }
            self.remove(&oldest);
        }
        self.insert(key, value, bytes);
    }

    fn insert(&mut self, key: (RunId, Key), value: Arc<dyn Any + Send + Sync>, bytes: u64) {
        self.uses += 1;
        self.bytes += bytes;
        self.by_use.insert(self.uses, key.clone());
        self.entries.insert(key, Entry { value, bytes, used: self.uses });
    }

    fn remove(&mut self, key: &(RunId, Key)) -> Option<Entry> {
        let entry = self.entries.remove(key)?;
        self.by_use.remove(&entry.used);
        self.bytes -= entry.bytes;
        Some(entry)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_was_used_longest_ago_makes_room() {
        let cache = Cache::new(3000, None);
        let key = |name: &str| Key::Order(name.as_bytes()[0].into());
        cache.put(RunId(1), key("a"), Arc::new(1), 1000);
        cache.put(RunId(1), key("b"), Arc::new(2), 1000);
        cache.get::<i32>(RunId(1), key("a"));
        cache.put(RunId(1), key("c"), Arc::new(3), 1000);
        cache.put(RunId(1), key("huge"), Arc::new(4), 5000);
        let kept = ["a", "b", "c", "huge"].map(|name| cache.get::<i32>(RunId(1), key(name)).is_some());
        assert_eq!(kept, [true, false, true, false]);
    }

    #[test]
    fn a_scan_that_does_not_fit_keeps_its_start_until_another_snapshot_is_scanned() {
        let cache = Cache::new(1000, None);
        for snapshot in [RunId(1), RunId(2)] {
            (0..4).for_each(|at| cache.offer(snapshot, Key::Order(at), Arc::new(at), 3000));
            let kept = [0, 1, 2, 3].map(|at| cache.get::<u32>(snapshot, Key::Order(at)).is_some());
            assert_eq!(kept, [true, true, false, false]);
        }
    }

    #[test]
    fn what_is_too_large_to_keep_is_shared_while_it_is_held() {
        let cache = Cache::new(3000, None);
        let held = Arc::new(1);
        cache.share(RunId(1), Key::Order(0), held.clone(), 50_000);
        assert!(cache.get::<i32>(RunId(1), Key::Order(0)).is_some());
        drop(held);
        assert!(cache.get::<i32>(RunId(1), Key::Order(0)).is_none());
    }
}
