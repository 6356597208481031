//! Columns and filters' verdicts that later passes are likely to want again, up to a number of bytes.
//!
//! Entries belong to a snapshot, and go with it. All of them can be computed again from the disk.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use phantom_format::graph::Piece;
use phantom_protocol::{CutBlob, RunId};
use phantom_storage::Object;

/// What is cached for a snapshot. A key that begins with a number is of that shard.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Key {
    /// A decoded piece.
    Column(u32, Piece),
    /// The vertices' keys.
    Keys(u32),
    /// A decoded part of an output.
    Result(u32, Object),
    /// A blob that was made for a client.
    Cut(u32, CutBlob),
    /// Which vertices are in each chunk.
    Order(u32),
    /// The vertices that pass the filter with this digest.
    Verdicts(u32, [u8; 32]),
    /// The numbering of the edges of the layout with this digest.
    EdgeOrder([u8; 32]),
    /// The numbers beside that layout's lists.
    EdgeNumbers([u8; 32]),
    /// What is left of that layout by the filters with the second digest.
    Derived([u8; 32], [u8; 32]),
}

/// Evicts what was used longest ago.
pub struct Cache {
    limit: u64,
    state: Mutex<State>,
}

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
    pub fn new(limit: u64) -> Self {
        Self { limit, state: Mutex::default() }
    }

    pub fn get<T: Send + Sync + 'static>(&self, snapshot: RunId, key: Key) -> Option<Arc<T>> {
        let key = (snapshot, key);
        let mut state = self.state.lock();
        let Some(Entry { value, bytes, .. }) = state.remove(&key) else {
            return state.in_use.get(&key)?.upgrade()?.downcast().ok();
        };
        state.insert(key, value.clone(), bytes);
        value.downcast().ok()
    }

    pub fn put<T: Send + Sync + 'static>(&self, snapshot: RunId, key: Key, value: Arc<T>, bytes: usize) {
        // An empty value still takes room for its key.
        let bytes = bytes as u64 + 256;
        if bytes > self.limit {
            return;
        }
        let key = (snapshot, key);
        let mut state = self.state.lock();
        state.remove(&key);
        while state.bytes + bytes > self.limit {
            let oldest = state.by_use.values().next().expect("bytes are held").clone();
            state.remove(&oldest);
        }
        state.insert(key, value, bytes);
    }

    /// As [`put`](Self::put), but the value is also found for as long as anyone holds it, however large it is.
    pub fn share<T: Send + Sync + 'static>(&self, snapshot: RunId, key: Key, value: Arc<T>, bytes: usize) {
        self.put(snapshot, key.clone(), value.clone(), bytes);
        let weak: Weak<T> = Arc::downgrade(&value);
        let in_use = &mut self.state.lock().in_use;
        in_use.retain(|_, other| other.strong_count() > 0);
        in_use.insert((snapshot, key), weak);
    }

    /// Drops everything, because the node is short of memory.
    pub fn clear(&self) {
        *self.state.lock() = State::default();
    }

    /// Drops all that belongs to a snapshot.
    pub fn forget(&self, snapshot: RunId) {
        let mut state = self.state.lock();
        let keys: Vec<_> = state.entries.keys().filter(|(of, _)| *of == snapshot).cloned().collect();
        for key in &keys {
            state.remove(key);
        }
    }
}

impl State {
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
        let cache = Cache::new(3000);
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
    fn what_is_too_large_to_keep_is_shared_while_it_is_held() {
        let cache = Cache::new(3000);
        let held = Arc::new(1);
        cache.share(RunId(1), Key::Order(0), held.clone(), 5000);
        assert!(cache.get::<i32>(RunId(1), Key::Order(0)).is_some());
        drop(held);
        assert!(cache.get::<i32>(RunId(1), Key::Order(0)).is_none());
    }
}
