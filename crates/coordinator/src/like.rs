//! What a load may take from the snapshot that `--like` names. Each attempt asks afresh, and nothing waits for that
//! snapshot or holds on to it, so its loss or removal costs only time.

use std::collections::BTreeMap;
use std::sync::Arc;

use phantom_ingest::{Carry, Earlier, Identity, Origins};
use phantom_protocol::{Like, Peers, Route, RunId, ShardSize, StoredSplit};

use crate::queries::results;
use crate::tables::records::SnapshotRecord;
use crate::view::View;
use crate::work::{Load, NOT_PLACED, Offered};
use crate::{placement, rights};

/// The most that a stored key takes.
const KEY_BYTES: u64 = 10;

/// For the sake of a placement, the fullest node may have so many times the share that it would have of new shards.
const MOST_IMBALANCE: f64 = 1.1;

/// What the nodes of one attempt are told.
pub struct Offer {
    pub origins: Arc<Origins>,
    placement: Option<Earlier>,
    /// The snapshot and the routes of its shards, if anything may be taken from it.
    snapshot: Option<(RunId, Vec<Route>)>,
}

impl Offer {
    /// For an attempt with so many `shards`.
    pub fn new(view: View, load: &Load, shards: usize) -> (Self, Offered) {
        let fitting = |earlier: Earlier| match earlier.record.linked.len() == shards {
            true => Ok(earlier),
            false => Err("the load began without it"),
        };
        let placement = earlier(view, load).map(|earlier| earlier.and_then(fitting)).transpose();
        let carry = carry(view, load);
        let numbers =
            carry.iter().flat_map(|carry| &carry.origins).flatten().map(|&(number, _)| number as usize);
        let mut carried = Vec::from_iter(numbers.map(|number| &load.origins[number]));
        carried.sort_by_key(|origin| origin.splits.start);
        let offered = Offered {
            why_no_placement: placement.as_ref().err().copied(),
            carried: carried.iter().map(|origin| origin.splits.clone()).collect(),
            carried_bytes: carried.iter().map(|origin| origin.bytes).sum(),
            why_no_rows: load.offered.why_no_rows,
        };
        let placement = placement.ok().flatten();
        let snapshot = named(view, load).filter(|_| placement.is_some() || carry.is_some()).map(|snapshot| {
            let objects = snapshot.id().all_series().into_iter().filter(|&it| view.replication.lists(it));
            (snapshot.id(), results::routes(view, &Vec::from_iter(objects)))
        });
        let first_splits = load.origins.iter().map(|origin| origin.splits.start).collect();
        (Self { origins: Arc::new(Origins { first_splits, carry }), placement, snapshot }, offered)
    }

    pub fn to_node(&self, peers: &Peers) -> Option<Like> {
        let (snapshot, routes) = self.snapshot.as_ref()?;
        let readers = Carry::readers(routes.len(), &peers.ranks);
        let own = routes.iter().zip(readers).filter(|&(_, rank)| rank as usize == peers.rank);
        let routes = own.map(|(route, _)| route.clone()).collect();
        Some(Like { snapshot: *snapshot, earlier: self.placement.clone(), routes })
    }
}

/// The rows that a load can take from the snapshot that it names, if there are any.
fn carry(view: View, load: &Load) -> Option<Carry> {
    let snapshot = named(view, load).filter(|_| load.offered.why_no_rows.is_none())?;
    let is_whole = !snapshot.id().all_series().into_iter().any(|object| view.replication.is_missing(object));
    let origins = load.source.match_origins(&load.origins, &snapshot.origins);
    let vertices = snapshot.shape.shards.iter().map(|&ShardSize(vertices, _)| vertices);
    let shards = vertices.zip(snapshot.origin_pieces.iter().copied()).collect();
    (is_whole && origins.iter().any(Option::is_some)).then_some(Carry { origins, shards })
}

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

/// The placement that a load may keep, if it names a snapshot, or else why it cannot.
fn earlier(view: View, load: &Load) -> Option<Result<Earlier, &'static str>> {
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
            false => NOT_PLACED,
        })?;
        if !suits_ring(view, record.linked.len()) {
            return Err("it was divided for another number of nodes");
        }
        let vertices = snapshot.shape.shards.iter().map(|&ShardSize(vertices, _)| u64::from(vertices));
        let id_bytes = snapshot.id_bytes.max(KEY_BYTES * vertices.max().unwrap_or(0));
        Ok(Earlier { record, id_bytes })
    })
}

/// How many shards a load must have to keep a placement, if it may.
pub fn shards(view: View, load: &Load) -> Option<usize> {
    earlier(view, load)?.ok().map(|earlier| earlier.record.linked.len())
}

/// Whether so many shards are about as good as those that a load would make now. A large ring is seldom the same twice.
fn suits_ring(view: View, shards: usize) -> bool {
    let ring = view.members.ring();
    let fitting = placement::shard_count(ring);
    let fullest = |shards: usize| shards.div_ceil(ring.nodes().len()) as f64 / shards as f64;
    2 * shards > fitting && shards <= 2 * fitting && fullest(shards) <= MOST_IMBALANCE * fullest(fitting)
}
