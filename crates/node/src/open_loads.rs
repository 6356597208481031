//! What a node keeps of each load from one attempt to the next.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use phantom_ingest::Saved;
use phantom_protocol::{Awaited, RunId};

use crate::local_graph::LocalGraph;

/// The loads that have not ended, by the number that all attempts at each share.
#[derive(Default)]
pub struct OpenLoads(Mutex<BTreeMap<RunId, Arc<OpenLoad>>>);

/// What outlasts one attempt at a load.
#[derive(Default)]
pub struct OpenLoad {
    pub saved: Saved,
    /// What its scratch files hold, with those of the saved work.
    pub scratch_bytes: Arc<AtomicU64>,
    pub awaited: Mutex<Option<Awaited>>,
    /// The layout that the running attempt has built. Jobs may need it before the load ends.
    pub layout: Mutex<Weak<LocalGraph>>,
}

impl OpenLoads {
    pub fn of(&self, load: RunId) -> Arc<OpenLoad> {
        self.0.lock().entry(load).or_default().clone()
    }

    pub fn remove(&self, load: RunId) -> Option<Arc<OpenLoad>> {
        self.0.lock().remove(&load)
    }

    /// The layouts that the running attempts have built.
    pub fn layouts(&self) -> Vec<Arc<LocalGraph>> {
        self.0.lock().values().filter_map(|load| load.layout.lock().upgrade()).collect()
    }

    pub fn clear(&self) {
        self.0.lock().clear();
    }

    /// Frees the saved work that no attempt is using, because the node is short of memory.
    pub fn shed(&self) {
        self.0.lock().values().for_each(|load| load.saved.discard());
    }
}
