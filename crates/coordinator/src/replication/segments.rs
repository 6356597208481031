//! The objects of segments, which several snapshots may list. One stays for as long as any of them does, and lies beside the newest.

use phantom_protocol::RunId;
use phantom_storage::Object;

use super::Replication;
use crate::ids::NodeId;
use crate::tables::records::SnapshotRecord;

impl Replication {
    /// Notes that a snapshot lists its segments. Those that are new are whole at their `holders`.
    pub(super) fn hold_segments<'a>(
        &mut self,
        record: &SnapshotRecord,
        holders: impl Fn(Object) -> &'a [Vec<NodeId>],
    ) {
        for (object, pieces) in record.segments().flat_map(|segment| segment.series()) {
            self.segment_listers.entry(object).or_default().insert(record.id());
            if self.lists(object) {
                self.inventory.unsettle(object);
            } else {
                self.inventory.insert(object, RunId(object.run), pieces.into(), None, holders(object));
            }
        }
    }

    /// Notes that a snapshot no longer lists an object of a segment. If none does it returns true, and the caller must discard it.
    pub fn release_segment(&mut self, object: Object, snapshot: RunId) -> bool {
        let Some(listers) = self.segment_listers.get_mut(&object) else { return false };
        listers.remove(&snapshot);
        self.inventory.unsettle(object);
        listers.is_empty() && self.segment_listers.remove(&object).is_some()
    }

    /// Panics unless the segments that are kept and repaired are just those which these snapshots list.
    pub fn check_segments<'a>(&self, snapshots: impl Iterator<Item = &'a SnapshotRecord>) {
        let mut listings = 0;
        for snapshot in snapshots {
            for object in snapshot.segments().flat_map(|segment| Vec::from_iter(segment.objects())) {
                assert!(
                    self.lists(object) && self.listers(object).any(|it| it == snapshot.id()),
                    "{object:?} is not held"
                );
                listings += 1;
            }
        }
        let held = self.segment_listers.values().map(|listers| listers.len().max(1));
        assert_eq!(held.sum::<usize>(), listings, "a segment has outlived its snapshots");
    }

    /// The snapshots that list an object of a segment, oldest first.
    pub fn listers(&self, object: Object) -> impl DoubleEndedIterator<Item = RunId> {
        self.segment_listers.get(&object).into_iter().flatten().copied()
    }
}
