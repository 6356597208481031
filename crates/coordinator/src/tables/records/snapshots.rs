//! The records of snapshots, and of what a load has stored so far.

use std::sync::Arc;

use phantom_api::Graph;
use phantom_ingest::{Identity, OriginRecord};
use phantom_layout::Census;
use phantom_protocol::{RunId, SegmentId, Snapshot, StoredSplit};
use phantom_storage::Object;
use serde::{Deserialize, Serialize};

use super::splits::SplitList;
use super::{BatchRecord, JobRecord};
use crate::fingerprint::Fingerprint;
use crate::ids::Name;
use crate::origin::{Origin, are_proved_alike};

#[derive(Serialize, Deserialize)]
pub struct SnapshotRecord {
    pub shape: Arc<Snapshot>,
    /// The idempotency key of its load.
    pub key: String,
    /// Of the request that loaded it.
    #[serde(default)]
    pub request: Option<Fingerprint>,
    /// Of what was read: the generator's settings, or the files with their sizes and versions.
    #[serde(default)]
    pub input: Option<Fingerprint>,
    #[serde(default)]
    pub origin: Origin,
    pub graph: Graph,
    /// The names that it has had to give up to later loads.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_names: Vec<String>,
    /// Whether it is a user's, and the operator has had a snapshot or a load of the same name meanwhile.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_had_namesake: bool,
    /// Only its ids are left, for the results that need them.
    pub removed: bool,
    /// A load of the same input has taken its place. It is not listed, and stays only for the columns beside its results.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_superseded: bool,
    /// By shard, how many linked pairs of vertices have an end in it. Earlier builds did not write this.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub links: Vec<u64>,
    /// The most that the string ids of one shard take.
    #[serde(default)]
    pub id_bytes: u64,
    /// The layout that its load built, if it built one: on how many nodes, and the most that any had of each thing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_layout: Option<(usize, Census)>,
    /// What a later load needs to keep its placement, if it has one.
    #[serde(default)]
    pub placement: Option<phantom_ingest::PlacementRecord>,
    /// What is stored of the splits of its vertex table. Other snapshots may list the same objects.
    #[serde(default, skip_serializing_if = "SplitList::is_empty")]
    pub splits: SplitList,
    /// That of each of those.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub split_identities: Vec<Option<Identity>>,
    /// The origins of its rows, and by shard how many pieces say which row has which.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub origins: Vec<OriginRecord>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub origin_pieces: Vec<u32>,
    /// One for each segment that its [shape inherits](Snapshot::inherited).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub inherited: Vec<SegmentRecord>,
    /// What it takes apart from its segments and its splits. Earlier builds did not write this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unshared_bytes: Option<u64>,
    /// See [`phantom_ingest::Summary::was_hurried`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_hurried: bool,
}

/// All that a snapshot must know of a segment, which may outlive the snapshot whose load wrote it.
#[derive(Clone, Serialize, Deserialize)]
pub struct SegmentRecord {
    pub id: SegmentId,
    /// By shard, how many pieces each of its [objects](SegmentId::objects) has. It lacks one whose list is empty.
    pub block_pieces: Vec<u32>,
    pub row_pieces: Vec<u32>,
    pub origin_pieces: Vec<u32>,
    /// How many rows its files gave, with repeats and self-loops.
    pub rows: u64,
    /// What one copy takes, and how much of that is edge columns.
    pub bytes: u64,
    pub row_bytes: u64,
}

impl SegmentRecord {
    fn pieces(&self) -> impl Iterator<Item = (Object, &Vec<u32>)> {
        let all =
            self.id.objects().into_iter().zip([&self.block_pieces, &self.row_pieces, &self.origin_pieces]);
        all.filter(|(_, pieces)| !pieces.is_empty())
    }

    /// The objects that it is stored as.
    pub fn objects(&self) -> impl Iterator<Item = Object> {
        self.pieces().map(|(object, _)| object)
    }

    /// Each of those with the number of pieces in every shard.
    pub fn series(&self) -> Vec<(Object, Vec<u32>)> {
        self.pieces().map(|(object, pieces)| (object, pieces.clone())).collect()
    }
}

/// Some splits that a load has stored, so that it need not store them again under the next leader.
#[derive(Serialize, Deserialize)]
pub struct SplitsRecord {
    pub id: RunId,
    /// That of the load.
    pub input: Fingerprint,
    pub splits: Vec<(Identity, StoredSplit)>,
}

impl SnapshotRecord {
    /// A removed snapshot keeps its ids for as long as it has results. String ids may be nearly all that it stored.
    pub fn bytes_kept(&self) -> u64 {
        let Self { shape, graph, removed, .. } = self;
        if *removed && !shape.text_ids { shape.vertices() * size_of::<i64>() as u64 } else { graph.bytes }
    }

    pub fn id(&self) -> RunId {
        self.shape.id
    }

    pub fn full_name(&self) -> Name<'_> {
        Name { loader: self.graph.user.as_deref(), text: &self.graph.name }
    }

    /// Whether it is a user's that the operator can remove without naming that user. Once the operator has had one of the same
    /// name, a removal that is run twice would take both.
    pub fn may_be_taken_for_operators(&self) -> bool {
        self.graph.user.is_some() && !self.removed && !self.has_had_namesake
    }

    /// The name under which it was loaded.
    pub fn first_name(&self) -> &str {
        self.former_names.first().unwrap_or(&self.graph.name)
    }

    /// The segments that it lists, unless it has been removed. Its own is the last.
    pub fn segments(&self) -> impl Iterator<Item = SegmentRecord> {
        self.inherited.iter().cloned().chain((!self.removed).then(|| self.own_segment()))
    }

    fn own_segment(&self) -> SegmentRecord {
        let Self { shape, graph, inherited, splits, .. } = self;
        let id = shape.segments().last().expect("it has its own");
        let blocks = shape.objects().find(|&(object, _)| object == id.objects()[0]);
        let others = inherited.iter().map(|it| it.bytes).sum::<u64>() + splits.bytes();
        let unshared = self.unshared_bytes.unwrap_or(self.id_bytes * shape.shards.len() as u64);
        SegmentRecord {
            id,
            block_pieces: blocks.map(|(_, pieces)| pieces).unwrap_or_default(),
            row_pieces: shape.row_pieces.clone(),
            origin_pieces: self.origin_pieces.clone(),
            rows: self.origins.iter().map(OriginRecord::own_rows).sum(),
            bytes: graph.bytes.saturating_sub(others + unshared),
            row_bytes: graph.edge_column_bytes - inherited.iter().map(|it| it.row_bytes).sum::<u64>(),
        }
    }

    /// The series that its load has stored, each with the number of pieces in every shard.
    pub fn series(&self) -> impl Iterator<Item = (Object, Vec<u32>)> {
        let origins =
            (!self.origin_pieces.is_empty()).then(|| (self.id().origins(), self.origin_pieces.clone()));
        self.shape.objects().chain(origins)
    }

    /// Whether it is the snapshot that a `job` of this `batch` was submitted to, or was made of the same input.
    pub fn is_fit_for(&self, job: &JobRecord, batch: &BatchRecord) -> bool {
        let has_same_input = batch.input.is_some() && batch.input == self.input;
        self.id() == job.snapshot || (has_same_input && are_proved_alike(batch.proof, self.origin.proof))
    }

    /// Whether it is this user's own. With no user it is the operator who asks.
    pub fn may_be_removed_by(&self, user: Option<&str>) -> bool {
        user.is_none() || self.graph.user.as_deref() == user
    }
}
