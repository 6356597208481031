//! One node's share of an index from ids to the places of their vertices.

use bytemuck::{Pod, Zeroable};
use parking_lot::Mutex;
use phantom_format::columns::{Column, Value};
use phantom_format::uuids;
use phantom_runtime::Workers;

/// The index is in so many lists, which are filled and sorted side by side.
const LISTS: usize = 64;

/// Stands for an id, so that no long one travels: an integer and its hash, or 128 bits of a string's hash. The first word is
/// evenly spread. The spellings of one UUID differ only in their [`SPELLING`], so they meet.
pub type Key = [u64; 2];

/// Those bits of a key's last word.
const SPELLING: u64 = u32::MAX as u64;

/// Where a vertex is.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
pub struct Place {
    pub shard: u32,
    pub index: u32,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Entry {
    key: Key,
    place: Place,
}

pub fn keys_of(ids: &Column) -> Vec<Key> {
    let hash =
        |id: &[u8]| -> Key { bytemuck::pod_read_unaligned(&blake3::hash(id).as_bytes()[..size_of::<Key>()]) };
    let key = |id| match id {
        Value::Int(id) => {
            let stir = |word: u64| (word ^ word >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            [stir(stir(id as u64)), id as u64]
        }
        Value::String(id) => match uuids::usual_spelling(id).filter(|usual| usual != id) {
            Some(usual) => {
                let [first, last] = hash(&usual);
                [first, last & !SPELLING | hash(id)[1] & SPELLING]
            }
            None => hash(id),
        },
        Value::Null | Value::Float(_) => unreachable!("ids are integers or strings"),
    };
    ids.iter().map(key).collect()
}

/// For each of so many nodes, the positions of the keys that hash to it.
pub fn rows_by_owner(keys: &[Key], nodes: usize) -> Vec<Vec<u32>> {
    let mut rows = vec![Vec::new(); nodes];
    for (key, row) in keys.iter().zip(0..) {
        rows[(((key[0] >> 32) * nodes as u64) >> 32) as usize].push(row);
    }
    rows
}

fn list_of(key: &Key) -> usize {
    (key[0] >> 26) as usize % LISTS
}

/// An index that is being filled.
pub struct Unsorted([Mutex<Vec<Entry>>; LISTS]);

impl Unsorted {
    pub fn new() -> Self {
        Self(std::array::from_fn(|_| Mutex::default()))
    }

    /// Some entries as a message.
    pub fn pack(entries: impl Iterator<Item = (Key, Place)>) -> Vec<u8> {
        let mut entries = Vec::from_iter(entries.map(|(key, place)| Entry { key, place }));
        entries.sort_unstable_by_key(|entry| list_of(&entry.key));
        bytemuck::cast_slice(&entries).to_vec()
    }

    /// Adds what was [packed](Self::pack).
    pub fn add(&self, packed: &[u8]) {
        let entries: Vec<Entry> = bytemuck::pod_collect_to_vec(packed);
        for entries in entries.chunk_by(|a, b| list_of(&a.key) == list_of(&b.key)) {
            self.0[list_of(&entries[0].key)].lock().extend(entries);
        }
    }

    pub fn sorted(self, workers: &Workers) -> Index {
        Index(workers.map(self.0, |list| {
            let mut list = list.into_inner();
            list.sort_unstable_by_key(|entry| entry.key);
            list.shrink_to_fit();
            list
        }))
    }
}

/// Lists of entries, each in order of key.
pub struct Index(Vec<Vec<Entry>>);

impl Index {
    /// Where the vertex with this `key` is. If there is none, the error has one whose id is the same UUID in another spelling, if any.
    pub fn find(&self, key: &Key) -> Result<Place, Option<Place>> {
        let list = &self.0[list_of(key)];
        let is_alike = |entry: &&Entry| entry.key[0] == key[0] && (entry.key[1] ^ key[1]) & !SPELLING == 0;
        match list.binary_search_by_key(key, |entry| entry.key) {
            Ok(at) => Ok(list[at].place),
            Err(at) => {
                Err(list[at.saturating_sub(1)..].iter().take(2).find(is_alike).map(|entry| entry.place))
            }
        }
    }
}
