//! The vertices of a node's shards: one key table for each, charged to the load's budget as it grows.

use parking_lot::{RwLock, RwLockReadGuard};
use phantom_bsp::Result;

use crate::key_table::{KeyEntry, KeyTable};
use crate::loader::Loader;

pub struct Vertices<'a> {
    loader: &'a Loader,
    /// By local shard.
    tables: Vec<RwLock<KeyTable>>,
}

impl<'a> Vertices<'a> {
    pub fn new(loader: &'a Loader) -> Self {
        Self { loader, tables: loader.for_each_local() }
    }

    /// [`KeyTable::add`] on one shard's table. Fails if the shard or the node now has too many vertices.
    #[inline]
    pub fn add(&self, local: usize, keys: &[i64], visit: impl FnMut(usize, &mut KeyEntry)) -> Result<()> {
        let mut table = self.tables[local].write();
        let before = table.memory();
        table.add(keys, visit);
        self.loader.budget.resize_vertex_table(before, table.memory())?;
        self.loader.check_shard_size(table.len())
    }

    pub fn table(&self, local: usize) -> RwLockReadGuard<'_, KeyTable> {
        self.tables[local].read()
    }

    /// Empties one shard's table, and returns what it held.
    pub fn take(&self, local: usize) -> KeyTable {
        let empty = KeyTable::default();
        let bytes_left = empty.memory();
        let table = std::mem::replace(&mut *self.tables[local].write(), empty);
        self.loader.budget.free_vertex_bytes(table.memory() - bytes_left);
        table
    }
}

impl Drop for Vertices<'_> {
    fn drop(&mut self) {
        for local in 0..self.tables.len() {
            self.take(local);
        }
    }
}
