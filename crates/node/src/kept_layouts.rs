//! The layouts that a node had when its last session ended.
//!
//! A layout follows from its snapshot and its members alone, so one that the next leader orders again need not be built. That
//! leader has promised them no memory, so they are all dropped as soon as it starts any work here.

use std::sync::Arc;

use parking_lot::Mutex;
use phantom_protocol::RunId;

use crate::local_graph::LocalGraph;

#[derive(Default)]
pub struct KeptLayouts(Mutex<Vec<Arc<LocalGraph>>>);

impl KeptLayouts {
    pub fn keep(&self, graphs: impl Iterator<Item = Arc<LocalGraph>>) {
        self.0.lock().extend(graphs);
    }

    pub fn take_all(&self) -> Vec<Arc<LocalGraph>> {
        std::mem::take(&mut self.0.lock())
    }

    /// Drops those of a snapshot that is being deleted.
    pub fn forget(&self, snapshot: RunId) {
        self.0.lock().retain(|graph| graph.snapshot.id != snapshot);
    }
}
