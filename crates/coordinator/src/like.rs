//! What a load may take from the snapshot that `--like` names. Each attempt asks afresh, and nothing waits for that
//! snapshot or holds on to it, so its loss or removal costs only time.

use std::collections::BTreeMap;
use std::sync::Arc;

use phantom_api::LoadRequest;
use phantom_ingest::{Earlier, Identity, Inheritance, NotKept, OfferedSegment, OriginRecord, Origins};
use phantom_protocol::{Like, Peers, ShardSize, StoredSplit};
use phantom_tables::Run;

use crate::placement::{ByShard, Ring};
use crate::queries::{results, users};
use crate::tables::records::{SegmentRecord, SnapshotRecord};
use crate::view::View;
use crate::work::{Load, NOT_PLACED, Offered};
use crate::{names, placement};

/// The most that a stored key takes.
const KEY_BYTES: u64 = 10;

/// For the sake of a placement, the fullest node may have so many times the share that it would have of new shards.
const MOST_IMBALANCE: f64 = 1.1;

/// What the nodes of one attempt are told.
pub struct Offer {
    pub origins: Arc<Origins>,
    /// With the routes of all shards, if anything may be taken from the snapshot.
    like: Option<Like>,
}

impl Offer {
    /// For an attempt with so many `shards`.
    pub fn new(view: View, load: &Load, shards: usize) -> (Self, Offered) {
        let fitting = |snapshot: &&SnapshotRecord| snapshot.shape.shards.len() == shards;
        let usable =
            usable(view, load).map(|it| Some(it?).filter(fitting).ok_or("the load began without it"));
        let placement = usable.map(|snapshot| placement_of(snapshot?)).transpose();
        let snapshot = usable.and_then(Result::ok);
        let gave_up = load.offered.gave_up;
        let inheritance = snapshot.filter(|_| gave_up.is_none()).and_then(|it| inheritance(view, load, it));

        let inherited = inheritance.iter().flat_map(Inheritance::origins);
        let mut skipped = Vec::from_iter(inherited.map(|&(number, _)| &load.origins[number as usize]));
        skipped.sort_by_key(|origin| origin.splits.start);
        let segments = Vec::from_iter(snapshot.into_iter().flat_map(SnapshotRecord::segments));
        let places = inheritance.iter().flat_map(|it| &it.segments).map(|segment| segment.place);
        let origins = Arc::new(Origins::new(&load.origins, inheritance.clone()));
        let offered = Offered {
            why_no_placement: placement.as_ref().err().copied(),
            origins: origins.clone(),
            segments: places.map(|place| segments[place].clone()).collect(),
            skipped: skipped.iter().map(|origin| origin.splits.clone()).collect(),
            skipped_bytes: skipped.iter().map(|origin| origin.bytes).sum(),
            gave_up,
        };

        // An attempt that has found the placement wanting need not judge it again.
        let is_wanting = matches!(gave_up, Some(NotKept::Unlike | NotKept::Decayed | NotKept::Uneven));
        let earlier = placement.ok().flatten().filter(|_| !is_wanting);
        let like = snapshot.filter(|_| earlier.is_some() || inheritance.is_some()).map(|snapshot| {
            let objects = [snapshot.id().ids(), snapshot.id().body()].into_iter().chain(offered.objects());
            let routes = results::routes(view, &Vec::from_iter(objects));
            Like { snapshot: snapshot.id(), earlier, segments: snapshot.shape.segments().collect(), routes }
        });
        (Self { origins, like }, offered)
    }

    pub fn to_node(&self, peers: &Peers) -> Option<Like> {
        let Like { snapshot, earlier, segments, routes } = self.like.as_ref()?;
        let routes = peers.own(routes);
        Some(Like { snapshot: *snapshot, earlier: earlier.clone(), segments: segments.clone(), routes })
    }
}

/// The segments that a load should inherit from a `snapshot`, if there are any.
fn inheritance(view: View, load: &Load, snapshot: &SnapshotRecord) -> Option<Inheritance> {
    let is_at_hand = |object| view.replication.is_reachable(object, view.members.roster());
    // A snapshot that stores its properties in its body would leave them on the disks.
    let has_plain_body = !snapshot.shape.chunks.is_empty();
    let has_its_placement = snapshot.placement.is_some() == snapshot.graph.by_community;
    if !has_plain_body || !has_its_placement || !is_at_hand(snapshot.id().body()) {
        return None;
    }
    let segments = Vec::from_iter(snapshot.segments());
    let is_whole =
        |segment: &SegmentRecord| segment.series().into_iter().all(|(object, _)| is_at_hand(object));
    let offered = Vec::from_iter(segments.iter().map(|segment| OfferedSegment {
        rows: segment.rows,
        origin_pieces: if is_whole(segment) { &segment.origin_pieces } else { &[] },
    }));
    let choose = |merges| {
        let segments = load.source.choose_segments(&load.origins, &snapshot.origins, &offered, merges);
        (!segments.is_empty()).then(|| Inheritance {
            segments,
            edited_segments: snapshot.inherited.len(),
            vertices: snapshot.shape.shards.iter().map(|&ShardSize(vertices, _)| vertices).collect(),
            id_bytes: id_bytes(snapshot),
            was_hurried: snapshot.was_hurried,
        })
    };
    let Some(user) = &load.user else { return choose(true) };
    // Merging needs room for some rows twice, and inheriting for the dead ones. The first way that the quota allows is taken.
    let excess = |way: &Option<Inheritance>| {
        let bytes = bytes_with(view, load, user, snapshot, way.as_ref());
        users::allow_addition(view, user, load, bytes).map_or(bytes, |()| 0)
    };
    [choose(true), choose(false), None].into_iter().min_by_key(excess)?
}

/// About how many bytes a load will add to what its user stores.
pub fn added_bytes(view: View, load: &Load) -> u64 {
    let with_inheritance = || {
        let user = load.user.as_ref().filter(|_| view.members.ring().machines() > 0)?;
        let snapshot = usable(view, load)?.ok()?;
        Some(bytes_with(view, load, user, snapshot, inheritance(view, load, snapshot).as_ref()))
    };
    with_inheritance().unwrap_or_else(|| load.source.bytes())
}

fn bytes_with(
    view: View,
    load: &Load,
    user: &str,
    snapshot: &SnapshotRecord,
    inheritance: Option<&Inheritance>,
) -> u64 {
    let offered = Vec::from_iter(snapshot.segments());
    let segments = inheritance.iter().flat_map(|it| &it.segments).map(|segment| &offered[segment.place]);
    let rows = inheritance.into_iter().flat_map(Inheritance::origins).map(|(_, tally)| tally.rows).sum();
    load.source.bytes_without(rows).saturating_add(users::bytes_of_segments(view, user, load, segments))
}

fn named<'a>(view: View<'a>, load: &Load) -> Option<&'a SnapshotRecord> {
    named_by(view, load.user.as_deref(), load.like.as_deref())
}

/// The snapshot that a load is to be `like`, if its `user` may use all of that.
fn named_by<'a>(view: View<'a>, user: Option<&str>, like: Option<&str>) -> Option<&'a SnapshotRecord> {
    let (snapshot, rights) = names::snapshot(view, user, like?.into()).ok()?;
    rights.is_all().then_some(snapshot)
}

/// The runs of files that the snapshot has which a `request` names.
pub fn runs(view: View, request: &LoadRequest) -> Vec<(Run, Identity)> {
    let snapshot = named_by(view, request.user.as_deref(), request.like.as_deref());
    snapshot.into_iter().flat_map(|it| &it.origins).filter_map(OriginRecord::run).collect()
}

/// The stored splits that a load may share with that snapshot.
pub fn splits(view: View, load: &Load) -> BTreeMap<Identity, StoredSplit> {
    let snapshot = named(view, load).filter(|_| !load.splits.distrusts_earlier);
    let splits = snapshot.into_iter().flat_map(|it| it.split_identities.iter().zip(it.splits.iter()));
    splits.filter_map(|(&identity, split)| Some((identity?, split))).collect()
}

/// The snapshot whose shards a load may go on from, if it names one, or else why it cannot.
fn usable<'a>(view: View<'a>, load: &Load) -> Option<Result<&'a SnapshotRecord, &'static str>> {
    load.like.is_some().then(|| {
        let snapshot = named(view, load).ok_or("there is no such snapshot, or you may not use all of it")?;
        if view.replication.is_missing(snapshot.id().ids()) {
            return Err("some of it is lost, or on nodes that are down");
        }
        if snapshot.shape.text_ids != load.source.has_text_ids() {
            return Err("its ids are of another type");
        }
        if !suits_ring(view, snapshot.shape.shards.len()) {
            return Err("it was divided for another number of nodes");
        }
        Ok(snapshot)
    })
}

fn placement_of(snapshot: &SnapshotRecord) -> Result<Earlier, &'static str> {
    let record = snapshot.placement.clone().ok_or(match snapshot.graph.by_community {
        true => "an earlier release loaded it",
        false => NOT_PLACED,
    })?;
    Ok(Earlier { record, id_bytes: id_bytes(snapshot) })
}

fn id_bytes(snapshot: &SnapshotRecord) -> u64 {
    let vertices = snapshot.shape.shards.iter().map(|&ShardSize(vertices, _)| u64::from(vertices));
    snapshot.id_bytes.max(KEY_BYTES * vertices.max().unwrap_or(0))
}

/// How many shards a load must have to keep a placement or to inherit segments, if it may do either.
pub fn shards(view: View, load: &Load) -> Option<usize> {
    let snapshot = usable(view, load)?.ok()?;
    (snapshot.placement.is_some() || !snapshot.origins.is_empty()).then_some(snapshot.shape.shards.len())
}

/// Replicas on a `ring` for a load with so many `shards`, beside the segments that it may inherit, so that those need not move.
/// Each shard is built by its first replica, so there are none unless those can share the work evenly.
pub fn replicas(view: View, load: &Load, shards: usize, ring: &Ring) -> Option<ByShard> {
    let may_inherit = |it: &&SnapshotRecord| !it.origins.is_empty() && it.shape.shards.len() == shards;
    let snapshot = usable(view, load)?.ok().filter(may_inherit).filter(|_| load.offered.gave_up.is_none())?;
    let holders = view.replication.snapshot_holders(snapshot.id());
    let mut replicas = placement::replicas(&holders, ring, view.members.copies());
    let builders = placement::assign(&replicas, ring);
    for (replicas, builder) in replicas.iter_mut().zip(builders) {
        let place = replicas.iter().position(|&node| node == builder)?;
        replicas.swap(0, place);
    }
    Some(replicas)
}

/// Whether so many shards are about as good as those that a load would make now. A large ring is seldom the same twice.
fn suits_ring(view: View, shards: usize) -> bool {
    let ring = view.members.ring();
    let fitting = placement::shard_count(ring);
    let fullest = |shards: usize| shards.div_ceil(ring.nodes().len()) as f64 / shards as f64;
    2 * shards > fitting && shards <= 2 * fitting && fullest(shards) <= MOST_IMBALANCE * fullest(fitting)
}
