//! What everyone must know of a snapshot, and the names of its blobs.

use phantom_format::columns::{Field, Kind};
use phantom_format::graph::{Piece, Series};
use phantom_ingest::{Source, Summary};
use phantom_layout::Mirroring;
use phantom_storage::{self as storage, BlobId, Object};
use serde::{Deserialize, Serialize};

use crate::{RunId, SegmentId};

/// A loaded graph's shape.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    /// The run that loaded it.
    pub id: RunId,
    /// Its vertices' properties.
    pub fields: Vec<Field>,
    /// Whether its ids are strings.
    pub text_ids: bool,
    /// Which remote copies its layouts keep.
    pub mirroring: Mirroring,
    /// By shard.
    pub shards: Vec<ShardSize>,
    /// The edge columns that it keeps. With any it keeps every row, and otherwise one for each edge.
    #[serde(default)]
    pub edge_fields: Vec<Field>,
    /// By shard, how many pieces those of its own segment are stored as. It is empty if there are none.
    #[serde(default)]
    pub row_pieces: Vec<u32>,
    /// By shard, how many ends of those rows it has. It is empty if there are none, or if an earlier build loaded them.
    #[serde(default)]
    pub row_ends: Vec<u64>,
    /// By shard, how many chunks a property is reshaped into. It is empty if the shards store their chunks.
    #[serde(default)]
    pub chunks: Vec<u32>,
    /// Whether its vertex table had a column `id` beside that of its ids, so that a job may mean either by that name.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_another_id: bool,
    /// Those of `src` and `dst` of which the same holds in its edge table.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_ends: Vec<String>,
    /// The segments of earlier loads that it lists beside its own, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub inherited: Vec<SegmentId>,
}

/// Whose columns an expression names.
#[derive(Clone, Copy, Debug)]
pub enum Of {
    /// A vertex's.
    Vertex,
    /// Those of a row of edges, and after `self.` and `other.` those of its ends.
    Row,
}

/// How many vertices a shard has, and how many pieces its ids and its body are stored as.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShardSize(pub u32, pub u32);

impl Snapshot {
    /// One that has no shard and no column.
    pub fn empty(id: RunId) -> Self {
        Self {
            id,
            fields: Vec::new(),
            text_ids: false,
            mirroring: Mirroring::default(),
            shards: Vec::new(),
            edge_fields: Vec::new(),
            row_pieces: Vec::new(),
            row_ends: Vec::new(),
            chunks: Vec::new(),
            has_another_id: false,
            other_ends: Vec::new(),
            inherited: Vec::new(),
        }
    }

    /// How many pieces a shard has in the snapshot's [ids](RunId::ids).
    const ID_PIECES: u32 = Piece::TOPOLOGY.0 as u32;

    /// The snapshot that a load has made.
    pub fn loaded(id: RunId, source: &Source, mirroring: Mirroring, summary: &Summary) -> Self {
        let shards =
            summary.shards.iter().map(|shard| ShardSize(shard.vertices, shard.pieces as u32)).collect();
        let edge_fields = summary.settle(source.edge_fields());
        let row_pieces = summary.shards.iter().map(|shard| shard.row_pieces as u32);
        let row_pieces = row_pieces.filter(|_| !edge_fields.is_empty()).collect();
        let row_ends = summary.shards.iter().map(|shard| shard.row_ends);
        let row_ends = row_ends.filter(|_| !edge_fields.is_empty()).collect();
        Self {
            id,
            fields: source.fields().to_vec(),
            text_ids: source.has_text_ids(),
            mirroring,
            shards,
            edge_fields,
            row_pieces,
            row_ends,
            chunks: summary.shards.iter().map(|shard| shard.chunks).collect(),
            has_another_id: source.has_another("id"),
            other_ends: ["src", "dst"]
                .into_iter()
                .filter(|end| source.has_another(end))
                .map(From::from)
                .collect(),
            inherited: Vec::new(),
        }
    }

    /// All its segments. Its own is the last.
    pub fn segments(&self) -> impl Iterator<Item = SegmentId> {
        let own = SegmentId { run: self.id, is_first: self.inherited.is_empty() };
        self.inherited.iter().copied().chain([own])
    }

    /// The objects that the jobs on it read, apart from its stored splits. Those that it lacks are never stored or listed.
    pub fn read_objects(&self) -> Vec<Object> {
        let of_segments =
            self.segments().flat_map(SegmentId::read_objects).filter(|&it| it != self.id.body());
        [self.id.body(), self.id.ids()].into_iter().chain(of_segments).collect()
    }

    /// The objects that its load has stored, each with the number of pieces in every shard.
    pub fn objects(&self) -> impl Iterator<Item = (Object, Vec<u32>)> {
        let pieces = |series| match series {
            Series::Ids => vec![Self::ID_PIECES; self.shards.len()],
            Series::Body => self.shards.iter().map(|ShardSize(_, pieces)| pieces - Self::ID_PIECES).collect(),
            Series::Rows => self.row_pieces.clone(),
            Series::Blocks => {
                if self.inherited.is_empty() {
                    Vec::new()
                } else {
                    vec![1; self.shards.len()]
                }
            }
            // Only the leader needs to know of those.
            Series::Origins => Vec::new(),
        };
        let all = Series::ALL.map(|series| (self.id.series(series), pieces(series)));
        all.into_iter().filter(|(_, pieces)| !pieces.is_empty())
    }

    /// How many vertices it has.
    pub fn vertices(&self) -> u64 {
        self.shards.iter().map(|&ShardSize(vertices, _)| u64::from(vertices)).sum()
    }

    /// Where the snapshot that `run` loads keeps one piece of one shard.
    pub fn blob(run: RunId, shard: u32, piece: Piece) -> BlobId {
        let (series, number) = piece.place();
        run.series(series).blob(shard, number)
    }

    /// The blobs from which [`phantom_format::graph::read_column`] reads one shard of one property.
    pub fn column(&self, shard: u32, column: usize) -> impl Iterator<Item = BlobId> {
        let ShardSize(_, pieces) = self.shards[shard as usize];
        let stored = || (u64::from(pieces) - Piece::chunk(0, 0, 0).0) as usize / self.fields.len();
        let count = self.chunks.get(shard as usize).map_or_else(stored, |&count| count as usize);
        let chunks = (0..count).map(move |chunk| self.chunk(chunk, column));
        std::iter::once(Piece::ORDER).chain(chunks).map(move |piece| Self::blob(self.id, shard, piece))
    }

    /// The piece of any shard that is one chunk of one property.
    pub fn chunk(&self, chunk: usize, column: usize) -> Piece {
        match self.chunks.is_empty() {
            true => Piece::chunk(chunk, column, self.fields.len()),
            false => Piece::reshaped(chunk, column),
        }
    }

    /// Whether a shard is the source of any row of the vertex table. Until a load has counted its chunks, each may be.
    pub fn is_source(&self, shard: u32) -> bool {
        let ShardSize(_, pieces) = self.shards[shard as usize];
        u64::from(pieces) > Piece::destinations(0).0 || self.chunks.get(shard as usize) == Some(&0)
    }

    /// The columns that a filter may name: the properties, then `id`. An early snapshot may have a property that is
    /// called `id` too, which no filter sees.
    pub fn filterable(&self) -> Vec<Field> {
        let id = self.id_field("id");
        self.fields.iter().filter(|field| field.name != "id").cloned().chain([id]).collect()
    }

    /// The columns of a row of edges: `src`, `dst`, and then the edge columns.
    pub fn row_fields(&self) -> Vec<Field> {
        let ends = ["src", "dst"].map(|end| self.id_field(end));
        [&ends[..], &self.edge_fields].concat()
    }

    /// Fails if one of the `names` that a user has written may mean an id, or another column of the table that it was loaded from.
    pub fn refuse_doubtful<'a>(
        &self,
        of: Of,
        names: impl IntoIterator<Item = &'a str>,
    ) -> Result<(), String> {
        let doubt = |name| match (of, name) {
            (Of::Vertex, "id") | (Of::Row, "self.id" | "other.id") if self.has_another_id => {
                Some(("id", "the vertex's id", "text"))
            }
            (Of::Row, end) if self.other_ends.iter().any(|other| other == end) => {
                Some((end, "an end of the edge", "TYPE"))
            }
            _ => None,
        };
        let Some((name, meaning, kind)) = names.into_iter().find_map(doubt) else { return Ok(()) };
        Err(format!(
            "`{name}` may mean {meaning}, or the table's column `{name}`, which the load left out; load it again with \
             --type {name}={kind} if you mean the first, and rename that column if you mean the second"
        ))
    }

    fn id_field(&self, name: &str) -> Field {
        Field { is_id: true, ..Field::new(name, if self.text_ids { Kind::Text } else { Kind::Int }) }
    }
}

const PUBLIC_KINDS: [(storage::Kind, &str); 2] =
    [(storage::Kind::Snapshot, "snapshot"), (storage::Kind::Output, "output")];

/// The name by which a client asks a node for a blob of a snapshot or an output.
pub fn blob_name(BlobId { object, shard, piece }: BlobId) -> String {
    let (_, kind) =
        PUBLIC_KINDS.iter().find(|(kind, _)| *kind == object.kind).expect("checkpoints stay inside");
    format!("{kind}-{}-{}-{shard}-{piece}", object.run, object.number)
}

/// The inverse of [`blob_name`].
pub fn parse_blob_name(name: &str) -> Option<BlobId> {
    let [kind, run, number, shard, piece] = *name.split('-').collect::<Vec<_>>() else { return None };
    let &(kind, _) = PUBLIC_KINDS.iter().find(|(_, name)| *name == kind)?;
    let object = Object { kind, run: run.parse().ok()?, number: number.parse().ok()? };
    Some(object.blob(shard.parse().ok()?, piece.parse().ok()?))
}
