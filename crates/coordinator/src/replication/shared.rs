//! The objects that several snapshots and loads may list, which are those of stored splits. One stays for as long as any of them does.

use phantom_protocol::{RunId, StoredSplit};
use phantom_storage::Object;

use super::Replication;
use crate::ids::NodeId;
use crate::membership::Membership;
use crate::placement::{self, Split};
use crate::steps;

/// Stands for the snapshot of a shared object, whose one shard lies beside those of none.
pub(super) const NO_SNAPSHOT: RunId = RunId(u64::MAX);

/// What is known of a shared object, beside where its copies are.
pub(super) struct Shared {
    /// How many snapshots and loads list it.
    pub listers: u32,
    bytes: u64,
    /// Where it belongs on the present ring, once someone has asked.
    pub replicas: Option<Vec<NodeId>>,
}

impl Replication {
    /// Notes that one more snapshot or load lists a split's object.
    pub fn hold(&mut self, split: &StoredSplit) {
        let unlisted = Shared { listers: 0, bytes: split.bytes, replicas: None };
        self.shared.entry(split.object()).or_insert(unlisted).listers += 1;
        if !self.lists(split.object()) {
            self.inventory.insert(split.object(), NO_SNAPSHOT, [split.pieces].into(), Some(split.bytes), &[]);
        }
    }

    /// Undoes that. If nothing lists the object any more it returns true, and the caller must discard it.
    pub fn release(&mut self, split: &StoredSplit) -> bool {
        let shared = self.shared.get_mut(&split.object()).expect("it was held");
        shared.listers -= 1;
        shared.listers == 0 && self.shared.remove(&split.object()).is_some()
    }

    /// Notes that a split which is held is whole at these `nodes` too.
    pub fn add_copies(&mut self, split: &StoredSplit, nodes: &[NodeId]) {
        let mut holders = self.split_holders(split);
        if nodes.iter().any(|node| !holders.contains(node)) {
            holders.retain(|node| !nodes.contains(node));
            holders.extend(nodes.iter().filter(|node| self.workers.contains_key(node)));
            self.inventory.insert(
                split.object(),
                NO_SNAPSHOT,
                [split.pieces].into(),
                Some(split.bytes),
                &[holders],
            );
        }
    }

    /// The nodes with a whole copy of a split.
    pub fn split_holders(&self, split: &StoredSplit) -> Vec<NodeId> {
        self.inventory.get(split.object()).map(|entry| entry.arrangement.whole().concat()).unwrap_or_default()
    }

    /// Where a split belongs. All are placed together after the ring has changed. One that has been stored since then stays
    /// where it is, so that a load does not have them all placed again for each of its thousands.
    pub fn split_replicas(&mut self, object: Object, members: &Membership) -> Vec<NodeId> {
        if let Some(known) = &self.shared[&object].replicas {
            return known.clone();
        }
        let ring = members.storing_ring();
        let copies = members.copies().min(ring.machines());
        let holders = |object| self.holders(object).expect("it is held").concat();
        let own = holders(object);
        let is_in_place =
            own.len() == copies && own.iter().all(|&node| ring.contains(node)) && members.are_spread(&own);
        if is_in_place && !self.must_place_splits {
            return own;
        }
        let splits =
            self.shared.iter().map(|(&it, shared)| Split { bytes: shared.bytes, holders: holders(it) });
        let splits = Vec::from_iter(splits);
        let room = self.room.get_or_insert_with(|| members.roster().disk_room());
        let placed = placement::split_replicas(&splits, ring, copies, room);
        self.shared.values_mut().zip(placed).for_each(|(shared, replicas)| shared.replicas = Some(replicas));
        self.must_place_splits = false;
        self.split_replicas(object, members)
    }

    /// Every object that the jobs on a snapshot may need. Those that it lacks are not listed.
    pub fn objects_of(&self, snapshot: RunId) -> impl Iterator<Item = Object> {
        let needed = self.snapshots.get(&snapshot).map(|sharding| sharding.needed.iter().copied());
        steps::counted(needed.into_iter().flatten())
    }

    /// Those of them that are [missing](Self::is_missing). It takes no step for the others.
    pub fn missing_of(&self, snapshot: RunId) -> impl Iterator<Item = Object> {
        let needed = self.snapshots.get(&snapshot).map_or(&[][..], |sharding| &sharding.needed);
        let range = needed.first().zip(needed.last()).map(|(&first, &last)| first..=last);
        let missing = range.into_iter().flat_map(|range| self.inventory.missing(range));
        missing.filter(|object| needed.binary_search(object).is_ok())
    }

    /// Whether any split is missing.
    pub fn lacks_any_split(&self) -> bool {
        self.inventory.missing(..).any(StoredSplit::names)
    }
}
