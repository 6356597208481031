//! Numbers the distinct keys of one section of edges, for all of a node's threads at once.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use phantom_bsp::{Buckets, Result};

use super::{Ends, batch_size, batches_in_hand};
use crate::budget::Portion;
use crate::ids::{IdTable, KeyTable};
use crate::loader::Loader;
use crate::source::Table;

/// A section's ghosts are counted in 32 bits, with those of the batches that are in hand when it is full.
const MOST_KEYS: usize = 1 << 31;

/// A string of this many bytes takes as much memory as a key does, with the room that each has to grow.
const STRING_BYTES_A_KEY: usize = 24;

/// How long a thread with nothing else to do waits before it tries a table again.
const PAUSE: Duration = Duration::from_micros(50);

pub struct Dictionary {
    /// By hash shard. A key's count is how many of the section's edges it has.
    tables: Vec<Mutex<IdTable>>,
    /// With so many more as would take the memory that their strings do.
    keys: AtomicUsize,
    most_keys: usize,
    /// The table at which the next call of `encode` begins. Threads that began at the same one would queue behind each other.
    first_table: AtomicUsize,
}

impl Dictionary {
    /// An empty dictionary for about so many `keys`.
    pub fn new(loader: &Loader, keys: usize) -> Self {
        let shards = loader.shards.count();
        let memory = loader.budget.of(Portion::Vertices);
        // Growing costs more than starting too large. Without a vertex table, though, there is nothing to go by.
        let keys = keys.min(loader.source.rows_of(Table::Vertices) as usize).min(MOST_KEYS);
        let if_grown = KeyTable::keys_within(memory).clamp(1, MOST_KEYS);
        // Tables that are full before they grow hold more, and a key that two sections have travels twice.
        let if_planned =
            if loader.source.has_text_ids() { 0 } else { KeyTable::planned_keys_within(memory) / 8 * 7 };
        let in_hand = 4 * batch_size(loader) * batches_in_hand(loader) * loader.workers.threads();
        let (most_keys, room) = match keys.min(if_planned) {
            planned if planned > if_grown + in_hand => (planned - in_hand, planned),
            _ => (if_grown, keys.min(if_grown)),
        };
        // The hash gives some shards a little more than others.
        let capacity = room / shards + 4 * (room / shards).isqrt();
        let tables =
            IdTable::several(loader, shards, capacity, &loader.workers).into_iter().map(Mutex::new).collect();
        Self { tables, keys: AtomicUsize::new(0), most_keys, first_table: AtomicUsize::new(0) }
    }

    /// Whether the section should end. The batches that threads have in hand still fit.
    pub fn is_full(&self) -> bool {
        self.keys.load(Relaxed) >= self.most_keys
    }

    /// Returns the ghost of each of `keys`, and counts so many `edges` for each time that it occurs.
    /// If ids are strings, those are hash keys, and `strings` has the id of each. Otherwise it is empty.
    ///
    /// While another thread keeps a table, this one does other work `meanwhile`, for as long as that returns true.
    pub fn encode(
        &self,
        loader: &Loader,
        (keys, strings): (&[i64], &[&[u8]]),
        edges: u32,
        mut meanwhile: impl FnMut() -> Result<bool>,
    ) -> Result<Ends> {
        let shards = self.tables.len();
        let hash_shards = Vec::from_iter(keys.iter().map(|&key| loader.hash_shard(key) as u32));
        let by_shard = Buckets::new(shards, &hash_shards, keys.iter().copied());
        let strings = Buckets::new(shards, &hash_shards[..strings.len()], strings.iter().copied());
        let size = |table: &IdTable| table.len() + table.string_bytes() / STRING_BYTES_A_KEY;
        let mut numbers = vec![0; keys.len()];
        let mut new_keys = 0;
        let mut add = |shard: usize, table: &mut IdTable| {
            let numbers = &mut numbers[by_shard.start(shard)..];
            let before = size(table);
            let strings = strings.get(shard);
            table.add(
                by_shard.get(shard),
                |i| strings[i],
                |i, ghost| {
                    ghost.add(edges);
                    numbers[i] = ghost.ordinal();
                },
            );
            new_keys += size(table) - before;
            loader.check_shard_size(table.len())
        };

        let first = self.first_table.fetch_add(shards / loader.workers.threads() + 1, Relaxed);
        let mut busy = Vec::from_iter((0..shards).map(|turn| (first + turn) % shards));
        for attempt in 0.. {
            for shard in std::mem::take(&mut busy) {
                match self.tables[shard].try_lock() {
                    Some(mut table) => add(shard, &mut table)?,
                    None => busy.push(shard),
                }
            }
            if busy.is_empty() {
                break;
            }
            // A thread that slept on the lock could be handed it, and would keep it until its core had been woken.
            if attempt > 0 && !meanwhile()? {
                std::thread::sleep(PAUSE);
            }
        }
        self.keys.fetch_add(new_keys, Relaxed);

        let mut cursors = Vec::from_iter((0..shards).map(|shard| by_shard.start(shard)));
        let number = |&shard: &u32| {
            let cursor = &mut cursors[shard as usize];
            *cursor += 1;
            numbers[*cursor - 1]
        };
        Ok(Ends { numbers: hash_shards.iter().map(number).collect(), shards: hash_shards })
    }

    /// By hash shard.
    pub fn into_tables(self) -> impl Iterator<Item = IdTable> {
        self.tables.into_iter().map(Mutex::into_inner)
    }
}
