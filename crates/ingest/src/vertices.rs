//! The vertices that a node's shards know of, within the memory that is set aside for them.

use parking_lot::{RwLock, RwLockReadGuard};

use crate::error::Result;
use crate::interner::{Keys, Seen};
use crate::loader::Loader;

/// One table of keys for each slot.
pub struct Vertices<'a> {
    loader: &'a Loader,
    tables: Vec<RwLock<Keys>>,
}

impl<'a> Vertices<'a> {
    pub fn new(loader: &'a Loader) -> Self {
        Self { loader, tables: loader.owned.iter().map(|_| RwLock::default()).collect() }
    }

    /// [`Keys::add`] on one slot's table.
    #[inline]
    pub fn add(&self, slot: usize, keys: &[i64], visit: impl FnMut(usize, &mut Seen)) -> Result<()> {
        let mut table = self.tables[slot].write();
        let before = table.memory();
        table.add(keys, visit);
        self.loader.charge(before, table.memory())
    }

    pub fn table(&self, slot: usize) -> RwLockReadGuard<'_, Keys> {
        self.tables[slot].read()
    }

    /// Empties one slot's table, and returns what it held.
    pub fn take(&self, slot: usize) -> Keys {
        let empty = Keys::default();
        let after = empty.memory();
        let table = std::mem::replace(&mut *self.tables[slot].write(), empty);
        self.loader.refund(table.memory() - after);
        table
    }
}

impl Drop for Vertices<'_> {
    fn drop(&mut self) {
        (0..self.tables.len()).for_each(|slot| drop(self.take(slot)));
    }
}
