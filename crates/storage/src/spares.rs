//! Spare copies that are about to be dropped.
//!
//! A node drops a copy once the replicas have read theirs back. Between the two it may wait for its disk for so long
//! that another leader comes, takes this copy for a replica, and has one of the others dropped on the strength of it.
//! So reading a copy back for another node calls off its drop, and so does the end of the task that wanted it dropped.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::Object;

type Shards = Mutex<BTreeSet<(Object, u32)>>;

/// All of one store's drops that are under way.
#[derive(Default)]
pub(crate) struct Spares(Mutex<Vec<Weak<Shards>>>);

/// One task's leave to drop some shards, which ends when this is dropped.
pub(crate) struct Leave(Arc<Shards>);

impl Spares {
    /// It must be called before the other copies are verified.
    pub fn begin_drop(&self, shards: BTreeSet<(Object, u32)>) -> Leave {
        let shards = Arc::new(Mutex::new(shards));
        let mut drops = self.0.lock();
        drops.retain(|shards| shards.strong_count() > 0);
        drops.push(Arc::downgrade(&shards));
        Leave(shards)
    }

    /// It must be called before the shard is read back.
    pub fn call_off(&self, object: Object, shard: u32) {
        for shards in self.0.lock().iter().filter_map(Weak::upgrade) {
            shards.lock().remove(&(object, shard));
        }
    }
}

impl Leave {
    /// A test of whether a shard may still be dropped.
    pub fn covers(&self) -> impl Fn(Object, u32) -> bool + use<> {
        let shards = Arc::downgrade(&self.0);
        move |object, shard| shards.upgrade().is_some_and(|shards| shards.lock().contains(&(object, shard)))
    }
}
