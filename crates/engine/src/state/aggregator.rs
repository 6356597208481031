//! One value for the whole graph, which vertices can read.

use std::cell::UnsafeCell;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::checkpoint::Persist;
use crate::engine::Engine;
use crate::merge::Merge;
use crate::meter::Charge;
use crate::shard::{Shard, take};
use crate::vertex::{PassId, Vertex};

/// The result of the last [`aggregate`](crate::Graph::aggregate), as in Pregel.
///
/// Only vertices can read it, so it cannot steer the program. That is why it need not be kept for a replay, as the
/// result of every [`reduce`](crate::Graph::reduce) must, and a loop may aggregate without end.
pub struct Aggregator<M>(Arc<Total<M>>);

struct Total<M> {
    /// Written only by the engine, while no closure of a program runs.
    value: UnsafeCell<M>,
    pass: PassId,
    /// Every shard of a checkpoint holds the value, and they are restored in parallel.
    restoring: Mutex<()>,
    _charge: Charge,
}

// SAFETY: `value` is guarded as it says.
unsafe impl<M: Send + Sync> Sync for Total<M> {}

impl<M: Merge> Aggregator<M> {
    pub(crate) fn new(engine: &Engine, value: M, charge: Charge) -> Self {
        let total = Total {
            value: UnsafeCell::new(value),
            pass: engine.context.pass,
            restoring: Mutex::new(()),
            _charge: charge,
        };
        Self(engine.containers.track(total))
    }

    /// The value. It is the same for every vertex.
    #[inline]
    pub fn get(&self, v: Vertex) -> M {
        v.place_in(self.0.pass);
        // SAFETY: a program's closure is running in this pass, so nothing writes the value.
        unsafe { *self.0.value.get() }
    }

    pub(crate) fn set(&self, engine: &mut Engine, value: M) {
        assert!(engine.context.pass == self.0.pass, "a container is used only in the pass that made it");
        // SAFETY: the engine is borrowed, so no vertex is lent.
        unsafe { *self.0.value.get() = value };
    }
}

impl<M: Merge> Persist for Total<M> {
    fn size(&self) -> usize {
        size_of::<M>()
    }

    fn save(&self, _: Shard, out: &mut Vec<u8>) {
        // SAFETY: nothing writes the value while a checkpoint is saved.
        out.extend_from_slice(bytemuck::bytes_of(unsafe { &*self.value.get() }));
    }

    fn restore(&self, _: Shard, saved: &mut &[u8]) -> Option<()> {
        let value = take(saved)?;
        let _turn = self.restoring.lock();
        // SAFETY: no closure of a program runs, and the threads that restore take turns.
        unsafe { *self.value.get() = value };
        Some(())
    }
}
