//! The tables that locate blobs in packs, and the cache that keeps the recently used ones in memory.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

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
    /// Those that were in use when the cache was cleared. Reading one again would put it in memory twice.
    cleared: BTreeMap<u64, Weak<SortedTable>>,
    bytes: usize,
    limit: usize,
}

impl Default for TableCache {
    fn default() -> Self {
        Self { tables: LruCache::unbounded(), cleared: BTreeMap::new(), bytes: 0, limit: DEFAULT_BYTES }
    }
}

impl TableCache {
    pub fn set_limit(&mut self, bytes: usize) {
        self.limit = bytes;
    }

    pub fn get(&mut self, pack: PackId) -> Option<Arc<SortedTable>> {
        if let Some(table) = self.cleared.remove(&pack.0).and_then(|table| table.upgrade()) {
            self.insert(pack, table);
        }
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
        self.cleared.remove(&pack.0);
        self.bytes -= self.tables.pop(&pack.0).map_or(0, |table| table.memory());
    }

    pub fn clear(&mut self) {
        self.cleared.extend(self.tables.iter().map(|(&pack, table)| (pack, Arc::downgrade(table))));
        self.tables.clear();
        self.cleared.retain(|_, table| table.strong_count() > 0);
        self.bytes = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cleared_table_is_found_only_while_somebody_uses_it() {
        let mut cache = TableCache::default();
        let table = Arc::new(SortedTable::new(Vec::new()));
        cache.insert(PackId(0), table.clone());
        cache.clear();
        cache.clear();
        assert!(cache.get(PackId(0)).is_some_and(|found| Arc::ptr_eq(&found, &table)));
        cache.clear();
        drop(table);
        assert!(cache.get(PackId(0)).is_none());
    }
}
