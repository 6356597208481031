//! What a load may take from the snapshot that `--like` names. Each attempt asks afresh, and nothing waits for that
//! snapshot or holds on to it, so its loss or removal costs only time.

use std::collections::BTreeMap;

use phantom_ingest::{Earlier, Identity};
use phantom_protocol::{RunId, ShardSize, StoredSplit};

use crate::tables::records::SnapshotRecord;
use crate::view::View;
use crate::work::Load;
use crate::{placement, rights};

/// The most that a stored key takes.
const KEY_BYTES: u64 = 10;

/// For the sake of a placement, the fullest node may have so many times the share that it would have of new shards.
const MOST_IMBALANCE: f64 = 1.1;

/// The snapshot that a load names, if its user may use all of that.
fn named<'a>(view: View<'a>, load: &Load) -> Option<&'a SnapshotRecord> {
    let (snapshot, rights) = rights::named(view, load.user.as_deref(), load.like.as_deref()?).ok()?;
    rights.is_all().then_some(snapshot)
}

/// The stored splits that a load may share with that snapshot.
pub fn splits(view: View, load: &Load) -> BTreeMap<Identity, StoredSplit> {
    let snapshot = named(view, load).filter(|_| !load.splits.distrusts_earlier);
    let splits = snapshot.into_iter().flat_map(|it| it.split_identities.iter().zip(&it.splits));
    splits.filter_map(|(&identity, &split)| Some((identity?, split))).collect()
}

/// The snapshot whose placement a load may keep, if it names one, or else why it cannot.
pub fn earlier(view: View, load: &Load) -> Option<Result<(RunId, Earlier), &'static str>> {
    load.like.is_some().then(|| {
        let snapshot = named(view, load).ok_or("there is no such snapshot, or you may not use all of it")?;
        if view.replication.is_missing(snapshot.id().ids()) {
            return Err("some of it is lost, or on nodes that are down");
        }
        if snapshot.shape.text_ids != load.source.has_text_ids() {
            return Err("its ids are of another type");
        }
        let record = snapshot.placement.clone().ok_or(match snapshot.graph.by_community {
            true => "an earlier release loaded it",
            false => "its vertices were not placed by community",
        })?;
        if !suits_ring(view, record.linked.len()) {
            return Err("it was divided for another number of nodes");
        }
        let vertices = snapshot.shape.shards.iter().map(|&ShardSize(vertices, _)| u64::from(vertices));
        let id_bytes = snapshot.id_bytes.max(KEY_BYTES * vertices.max().unwrap_or(0));
        Ok((snapshot.id(), Earlier { record, id_bytes }))
    })
}

/// How many shards a load must have to keep a placement, if it may.
pub fn shards(view: View, load: &Load) -> Option<usize> {
    earlier(view, load)?.ok().map(|(_, earlier)| earlier.record.linked.len())
}

/// Whether so many shards are about as good as those that a load would make now. A large ring is seldom the same twice.
fn suits_ring(view: View, shards: usize) -> bool {
    let ring = view.members.ring();
    let fitting = placement::shard_count(ring);
    let fullest = |shards: usize| shards.div_ceil(ring.nodes().len()) as f64 / shards as f64;
    2 * shards > fitting && shards <= 2 * fitting && fullest(shards) <= MOST_IMBALANCE * fullest(fitting)
}
