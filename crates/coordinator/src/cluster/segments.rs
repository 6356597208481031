//! What snapshots share of their edges: the life of a segment.
//!
//! A segment is deleted with the last snapshot that lists it. A load does not hold those that it is to inherit, since it can read
//! their files instead. So an attempt is stopped if one of them goes, and is committed only once all are durable.

use phantom_protocol::RunId;
use phantom_storage::Object;
use tracing::{info, warn};

use super::Cluster;
use crate::ids::LoadKey;
use crate::queries::presence::Presence;
use crate::replication::Survey;

impl Cluster {
    /// Whether all that a load's last attempt has inherited is still there.
    pub(super) fn has_inherited_segments(&self, key: &LoadKey) -> bool {
        let is_at_hand = |object| self.replication.is_reachable(object, self.members.roster());
        self.loads[key].offered.objects().all(is_at_hand)
    }

    /// Notes that a snapshot no longer lists its segments, and deletes those that none does.
    pub(super) fn release_segments(&mut self, id: RunId) {
        let record = &self.tables.snapshots[id];
        let may_be_shared = !record.origins.is_empty() || !record.inherited.is_empty();
        let objects = record.segments().flat_map(|segment| segment.series()).map(|(object, _)| object);
        for object in Vec::from_iter(objects) {
            if !self.replication.release_segment(object, id) {
                continue;
            }
            if may_be_shared && self.tables.may_be_unlisted(object) {
                // A snapshot that is set aside, or that only a newer backup has, may list it too.
                self.replication.unlist(object);
            } else {
                self.replication.discard(object, self.members.roster(), &mut self.cx);
            }
            self.stop_heirs_of(object);
        }
    }

    fn stop_heirs_of(&mut self, object: Object) {
        let heirs = self.loads.iter().filter(|load| load.offered.objects().any(|it| it == object));
        for run in Vec::from_iter(heirs.filter_map(|load| Some(self.view().attempt_at_load(load)?.run))) {
            info!(%run, "a load is tried again, because a segment that it was to inherit has gone");
            self.runs.stop(run, self.members.roster(), &mut self.cx);
            self.review_previews();
        }
    }

    /// Gives up the origins of each segment whose snapshots lack nothing else, once no holder is waited for. They only spare a later
    /// load some reading.
    pub(super) fn write_off_lost_origins(&mut self) {
        let view = self.view();
        let members = view.members;
        if members.doubt_about_catalogue().is_some()
            || members.expects_copies()
            || view.tables.room.is_exhausted
        {
            return;
        }
        let is_lost = |run: &RunId| {
            view.presence(&mut Survey::default(), [run.origins()]) > Presence::Away
                && !view.replication.listers(run.origins()).any(|id| view.replication.lacks_shards(id))
        };
        let segments = view.tables.snapshots.iter().flat_map(|snapshot| snapshot.shape.segments());
        let runs = std::collections::BTreeSet::from_iter(segments.map(|segment| segment.run));
        for run in Vec::from_iter(runs.into_iter().filter(is_lost)) {
            let Self { tables, replication, members, cx, .. } = self;
            for id in Vec::from_iter(replication.listers(run.origins())) {
                let snapshot = &tables.snapshots[id].graph.name;
                warn!(
                    snapshot,
                    "the origins of some rows are lost, so a load like this snapshot will read their files"
                );
                tables.snapshots.forget_origins(id, run, cx);
                replication.release_segment(run.origins(), id);
            }
            replication.discard(run.origins(), members.roster(), cx);
            self.stop_heirs_of(run.origins());
        }
    }
}
