//! One value for each vertex.

use std::cell::Cell;
use std::sync::Arc;

use bytemuck::Pod;

use crate::cells::Cells;
use crate::checkpoint::{Owner, Persist};
use crate::engine::Engine;
use crate::meter::Charge;
use crate::shard::Shard;
use crate::vertex::{Context, PassId, Vertex};

/// One value of plain data for each vertex, zero at first. A clone is another name for the same values.
#[derive(Clone)]
pub struct Field<T>(Arc<Column<T>>);

struct Column<T> {
    values: Cells<T>,
    pass: PassId,
    _charge: Charge,
}

impl<T: Pod + Send + Sync> Field<T> {
    pub(crate) fn new(engine: &Engine, charge: Charge) -> Self {
        let context = &engine.context;
        let values = Cells::pooled(context.masters(), context.masters(), &context.workers, &context.pool);
        Self(engine.containers.track(Column { values, pass: context.pass, _charge: charge }))
    }

    /// Says which jobs need it.
    pub(crate) fn assign(&self, engine: &Engine, owner: Owner) {
        engine.containers.assign(&self.0, owner);
    }

    /// The vertex's value.
    #[inline(always)]
    pub fn get(&self, v: Vertex) -> T {
        self.cell(v).get()
    }

    /// Replaces the vertex's value.
    #[inline(always)]
    pub fn set(&self, v: Vertex, value: T) {
        self.cell(v).set(value);
    }

    /// Replaces the vertex's value with a function of it.
    #[inline(always)]
    pub fn update(&self, v: Vertex, change: impl FnOnce(T) -> T) {
        self.set(v, change(self.get(v)));
    }

    #[inline(always)]
    fn cell<'a>(&'a self, v: Vertex<'a>) -> &'a Cell<T> {
        // SAFETY: the column has a value for every master of its pass, and this one is lent to this thread.
        unsafe { self.0.values.share().get_unchecked(v.place_in(self.0.pass)) }
    }

    pub(crate) fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// This thread's view of all masters' values.
    ///
    /// # Safety
    /// The caller must have borrowed the engine of the context's pass, and keep its threads' writes apart.
    pub(crate) unsafe fn share(&self, context: &Context) -> &[Cell<T>] {
        assert!(context.pass == self.0.pass, "a container is used only in the pass that made it");
        // SAFETY: by the caller's promise.
        unsafe { self.0.values.share() }
    }
}

impl<T: Pod + Send + Sync> Persist for Column<T> {
    fn size(&self) -> usize {
        self.values.len() * size_of::<T>()
    }

    fn save(&self, shard: Shard, out: &mut Vec<u8>) {
        // SAFETY: a pass saves only its own containers.
        unsafe { shard.save(&self.values, out) }
    }

    fn restore(&self, shard: Shard, saved: &mut &[u8]) -> Option<()> {
        // SAFETY: as in `save`.
        unsafe { shard.restore(&self.values, saved) }
    }
}
