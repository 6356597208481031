//! The tables that locate blobs in packs, and the cache that keeps the recently used ones in memory.

use std::sync::Arc;

use lru::LruCache;

use crate::pack::{self, PackId};
use crate::{BlobId, Extent, Object};

/// How much the cache holds unless it is given more.
const DEFAULT_BYTES: usize = 1 << 20;
/// So many tables are kept whatever their size, or a pass would read a snapshot's table again for every piece.
const LEAST_TABLES: usize = 8;

/// One pack's blobs in order of id. A blob has the same position each time that the table is read.
pub(crate) struct SortedTable {
    pub entries: Vec<(BlobId, Extent)>,
    /// The size of all that was written to the pack, including blobs that were written to it twice.
    pub written_bytes: u64,
}

impl SortedTable {
    pub fn new(mut entries: pack::Table) -> Self {
        let written_bytes = entries.iter().fold(0, |sum: u64, (_, extent)| sum.saturating_add(extent.size));
        entries.sort_unstable_by_key(|&(id, extent)| (id, std::cmp::Reverse(extent.offset)));
        entries.dedup_by_key(|&mut (id, _)| id);
        entries.shrink_to_fit();
        Self { entries, written_bytes }
    }

    pub fn position(&self, id: BlobId) -> Option<usize> {
        self.entries.binary_search_by_key(&id, |&(id, _)| id).ok()
    }

    /// The positions of the pieces of one shard.
    pub fn positions(&self, object: Object, shard: u32) -> std::ops::Range<usize> {
        let ids = object.blobs_of(shard);
        let start = self.entries.partition_point(|(id, _)| id < ids.start());
        start..self.entries.partition_point(|(id, _)| id <= ids.end())
    }

    fn memory(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.entries[..])
    }
}

/// Evicts the table that was used longest ago.
pub(crate) struct TableCache {
    tables: LruCache<u64, Arc<SortedTable>>,
    bytes: usize,
    limit: usize,
}

impl Default for TableCache {
    fn default() -> Self {
        Self { tables: LruCache::unbounded(), bytes: 0, limit: DEFAULT_BYTES }
    }
}

impl TableCache {
    pub fn set_limit(&mut self, bytes: usize) {
        self.limit = bytes;
    }

    pub fn get(&mut self, pack: PackId) -> Option<Arc<SortedTable>> {
        self.tables.get(&pack.0).cloned()
    }

    pub fn insert(&mut self, pack: PackId, table: Arc<SortedTable>) {
        self.remove(pack);
        self.bytes += table.memory();
        self.tables.put(pack.0, table);
        while self.bytes > self.limit
            && self.tables.len() > LEAST_TABLES
            && let Some((_, evicted)) = self.tables.pop_lru()
        {
            self.bytes -= evicted.memory();
        }
    }

    pub fn remove(&mut self, pack: PackId) {
        self.bytes -= self.tables.pop(&pack.0).map_or(0, |table| table.memory());
    }

    pub fn clear(&mut self) {
        self.tables.clear();
        self.bytes = 0;
    }
}
