//! The objects that several snapshots and loads may list, which are stored splits. One stays for as long as any of them does.

use phantom_protocol::{RunId, StoredSplit};
use phantom_storage::Object;

use super::Replication;
use crate::ids::NodeId;
use crate::membership::Membership;
use crate::placement::{self, ByShard};

/// Stands for the snapshot of a shared object, whose one shard lies beside those of none.
pub(super) const NO_SNAPSHOT: RunId = RunId(u64::MAX);

impl Replication {
    /// Notes that one more snapshot or load lists a split.
    pub fn hold(&mut self, split: &StoredSplit) {
        *self.listers.entry(split.object()).or_default() += 1;
        if !self.lists(split.object()) {
            self.inventory.insert(split.object(), NO_SNAPSHOT, [split.pieces].into(), &[]);
        }
    }

    /// Undoes that. If nothing lists the split any more it returns true, and the caller must discard it.
    pub fn release(&mut self, split: &StoredSplit) -> bool {
        let listers = self.listers.remove(&split.object()).expect("it was held") - 1;
        self.listers.extend((listers > 0).then_some((split.object(), listers)));
        listers == 0
    }

    /// Notes that a split which is held is whole at these `nodes` too.
    pub fn add_copies(&mut self, split: &StoredSplit, nodes: &[NodeId]) {
        let mut holders = self.split_holders(split);
        if nodes.iter().any(|node| !holders.contains(node)) {
            holders.retain(|node| !nodes.contains(node));
            holders.extend(nodes.iter().filter(|node| self.workers.contains_key(node)));
            self.inventory.insert(split.object(), NO_SNAPSHOT, [split.pieces].into(), &[holders]);
        }
    }

    /// The nodes with a whole copy of a split.
    pub fn split_holders(&self, split: &StoredSplit) -> Vec<NodeId> {
        self.inventory.get(split.object()).map(|entry| entry.arrangement.whole().concat()).unwrap_or_default()
    }

    /// Where the one shard of a split's object belongs. Its copies stay where they are for as long as they are spread.
    pub fn split_replicas(&self, object: Object, members: &Membership) -> ByShard {
        let holders = self.holders(object).expect("it is held");
        placement::replicas(&holders, members.ring(), members.copies().min(members.ring().machines()))
    }

    /// Every object that the jobs on a snapshot may need. Those that it lacks are not listed.
    pub fn objects_of(&self, snapshot: RunId) -> impl Iterator<Item = Object> {
        let splits = self.snapshots.get(&snapshot).map_or(&[][..], |sharding| &sharding.splits);
        let series = snapshot.all_series().into_iter().filter(move |&object| object != snapshot.origins());
        series.chain(splits.iter().copied())
    }
}
