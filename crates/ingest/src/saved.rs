//! What an attempt at a load leaves in a node's memory, so that the next one need not start over.
//!
//! The edges that the node has read stay, and so does a placement that was found. After the loss of a machine, the
//! others therefore read only its splits, and repeat only the phases that move data between nodes.

use std::sync::Arc;

use futures::lock::{Mutex, OwnedMutexGuard};
use phantom_tables::Notes;

use crate::edges::Edges;
use crate::loader::Loader;
use crate::placement::backup::Backup;

/// A load's progress when it has read its edges. Next to nothing is saved of what comes after.
pub const EDGES_READ: f64 = 0.4;

/// One node's saved work for one load. Clones are the same work, and one attempt at a time has it.
#[derive(Clone, Default)]
pub struct Saved {
    work: Arc<Mutex<Option<SavedWork>>>,
    /// These outlast an attempt too, so that a later one reads the same versions of the files.
    pub(crate) notes: Notes,
}

pub(crate) struct SavedWork {
    pub edges: Edges,
    pub placement: Backup,
    /// How many splits the input had. It has fewer once it is [uncut](crate::Source::uncut).
    split_count: usize,
}

impl Saved {
    /// Frees the memory, unless an attempt is using it. Nothing is lost that cannot be done again.
    pub fn discard(&self) {
        if let Some(mut work) = self.work.try_lock() {
            *work = None;
        }
    }

    /// Whether no attempt is using it.
    pub fn is_idle(&self) -> bool {
        self.work.try_lock().is_some()
    }

    /// About how much memory it takes, unless an attempt is using it.
    pub fn memory(&self) -> u64 {
        let memory = |work: &SavedWork| work.edges.memory() + work.placement.memory();
        self.work.try_lock().and_then(|work| work.as_ref().map(memory)).unwrap_or(0) as u64
    }

    /// Moves most of it to disk, unless an attempt is using it. It blocks.
    pub fn spill(&self) {
        if let Some(mut work) = self.work.try_lock() {
            work.iter_mut().for_each(|work| work.edges.forget_carried());
            work.take_if(|work| work.edges.spill().is_err());
        }
    }

    /// Waits until the last attempt has let go, and leaves only work that `loader` can go on from.
    pub(crate) async fn resume(self, loader: &Loader) -> OwnedMutexGuard<Option<SavedWork>> {
        let mut guard = self.work.lock_owned().await;
        let split_count = loader.source.split_count();
        guard.take_if(|work| work.split_count != split_count);
        let work = guard.get_or_insert_with(|| SavedWork {
            edges: Edges::new(loader),
            placement: Backup::default(),
            split_count,
        });
        work.edges.forget_carried();
        if !work.edges.has_shards_of(loader) {
            work.placement = Backup::default();
        }
        if !work.edges.can_be_resumed_by(loader) {
            work.edges = Edges::new(loader);
        }
        guard
    }
}
