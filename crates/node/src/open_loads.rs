//! What a node keeps of each load from one attempt to the next, and from one leader to the next.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use phantom_ingest::{Identity, Saved};
use phantom_protocol::{Awaited, RunId, Term};

use crate::local_graph::LocalGraph;

/// How long a new leader has to be asked for a load again, and to plan it.
const RESUMED_WITHIN: Duration = Duration::from_secs(120);

/// The loads that have not ended.
#[derive(Default)]
pub struct OpenLoads {
    /// By the number that all attempts at each share.
    open: Mutex<BTreeMap<RunId, Arc<OpenLoad>>>,
    /// Those of earlier leaders, by their numbers.
    left: Mutex<BTreeMap<RunId, Arc<OpenLoad>>>,
}

/// What outlasts one attempt at a load.
#[derive(Default)]
pub struct OpenLoad {
    plan: OnceLock<Identity>,
    pub saved: Saved,
    /// What its scratch files hold, with those of the saved work.
    pub scratch_bytes: Arc<AtomicU64>,
    pub awaited: Mutex<Option<Awaited>>,
    /// The layout that the running attempt has built. Jobs may need it before the load ends.
    pub layout: Mutex<Weak<LocalGraph>>,
}

impl OpenLoads {
    pub fn of(&self, load: RunId) -> Arc<OpenLoad> {
        self.open.lock().entry(load).or_default().clone()
    }

    /// The same for an attempt that begins. The first takes over what an earlier leader's load of that `plan` has saved.
    pub fn resume(&self, load: RunId, plan: Identity) -> Arc<OpenLoad> {
        let own = self.of(load);
        let left = self.left.lock().extract_if(.., |_, left| left.plan.get() == Some(&plan)).last();
        // An attempt that hangs in a read never lets go of its work.
        match (own.plan.set(plan), left.filter(|(_, left)| left.saved.is_idle())) {
            (Ok(()), Some((_, left))) => {
                *left.awaited.lock() = own.awaited.lock().take();
                self.open.lock().insert(load, left.clone());
                left
            }
            _ => own,
        }
    }

    pub fn remove(&self, load: RunId) -> Option<Arc<OpenLoad>> {
        self.open.lock().remove(&load)
    }

    /// The layouts that the running attempts have built.
    pub fn layouts(&self) -> Vec<Arc<LocalGraph>> {
        self.open.lock().values().filter_map(|load| load.layout.lock().upgrade()).collect()
    }

    /// Keeps the loads of a leader that has been lost for the next one.
    pub fn leave(&self) {
        let open = std::mem::take(&mut *self.open.lock());
        self.left.lock().extend(open);
    }

    /// Frees those that the leader of this `term` does not resume in time. Its own have gone on without this node.
    pub async fn expire_left(&self, term: Term) {
        self.left.lock().retain(|load, _| load.term() < term);
        tokio::time::sleep(RESUMED_WITHIN).await;
        self.left.lock().clear();
    }

    /// Frees the saved work that no attempt is using, because the node is short of memory.
    pub fn shed(&self) {
        self.open.lock().values().for_each(|load| load.saved.discard());
        self.left.lock().values().for_each(|load| load.saved.discard());
    }
}
