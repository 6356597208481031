//! Snapshots, and how they are loaded and sized.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::spec::{EdgeTable, VertexTable, one_or_many};

/// What `loaded_by` says for the operator. It cannot be a user's name.
pub const OPERATOR: &str = ".operator";

/// How a client names a snapshot, or its load.
#[derive(Clone, Copy, Debug)]
pub struct Mention<'a> {
    /// Each user has names of their own.
    pub name: &'a str,
    /// Whose it is. By default it is the caller's, or else the operator's, or else the only one that the caller may use.
    /// A slash and a snapshot's `loaded_at` may follow or stand alone. No other snapshot of the name will then do.
    pub loaded_by: Option<&'a str>,
}

impl<'a> Mention<'a> {
    /// The user, or [`OPERATOR`], if it names one.
    pub fn loader(self) -> Option<&'a str> {
        let whole = self.loaded_by?;
        whole.split_once('/').map_or(Some(whole), |(loader, _)| Some(loader).filter(|it| !it.is_empty()))
    }

    /// When the snapshot must have been loaded, as it is written. It is 0 for one of a release that did not record that.
    pub fn loaded_at(self) -> Option<&'a str> {
        Some(self.loaded_by?.split_once('/')?.1)
    }
}

impl<'a, Text: AsRef<str> + ?Sized> From<&'a Text> for Mention<'a> {
    fn from(name: &'a Text) -> Self {
        Self { name: name.as_ref(), loaded_by: None }
    }
}

/// Asks for a snapshot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LoadRequest {
    /// Chosen at random by the client, so that a repeated request loads once.
    pub key: String,
    /// The snapshot's name.
    pub name: String,
    /// Where its vertices and edges come from.
    pub source: Source,
    /// `partial` (the default), `none`, `full` or `full-records`.
    pub mirroring: Option<String>,
    /// An earlier snapshot of much the same graph, whose placement and unchanged rows may be kept. It changes the load's cost, and no answer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub like: Option<String>,
    /// Who asks, unless it is the operator. The server takes it from the token, and no client can send it.
    #[serde(skip)]
    pub user: Option<String>,
}

/// Where a snapshot comes from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[expect(clippy::large_enum_variant, reason = "a request has one, and none is kept in a list")]
pub enum Source {
    /// Tables that every node can read.
    Files(Files),
    /// A synthetic graph, made inside the cluster.
    Generated(Generated),
}

/// Parquet or CSV tables. A path is absolute or starts with `s3://`, `gs://` or `abfss://`, and names a file or a folder.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Files {
    /// The paths that together make the edge table. One path may be given without a list.
    #[serde(default, deserialize_with = "one_or_many")]
    pub edges: Vec<String>,
    /// The paths that together make the vertex table, if there is one.
    #[serde(default, deserialize_with = "one_or_many")]
    pub vertices: Vec<String>,
    /// Several kinds of edge, in place of `edges`, its two columns and `edge_where`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub edge_tables: Vec<EdgeTable>,
    /// With those, in place of `vertices` and `id_column`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub vertex_tables: Vec<VertexTable>,
    /// The edge table's source column, if not `src`. This and the next two may list several columns, with commas between them.
    pub src_column: Option<String>,
    /// The edge table's destination column, if not `dst`.
    pub dst_column: Option<String>,
    /// The vertex table's id column, if not `id`.
    pub id_column: Option<String>,
    /// A SQL boolean over edge columns; only edges for which it is true are loaded.
    pub edge_where: Option<String>,
    /// The edge columns to keep. With any, every row is kept, so two vertices may be joined by many.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub edge_columns: Vec<String>,
    /// Loads every row a second time, with its ends swapped.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub undirected: bool,
    /// Reads a CSV table's ids as strings even if they look like numbers.
    #[serde(default)]
    pub string_ids: bool,
    /// The types of CSV columns, by name, where guessing them is not good enough.
    #[serde(default)]
    pub types: BTreeMap<String, String>,
    /// How to read a CSV file that has no header, where that is in doubt: `shared` gives it the header of the table's
    /// other files, and `positions` has ids come first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub missing_header: Option<String>,
    /// Whether the first line of a CSV file is a header, if it does not name the id columns.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub header: Option<bool>,
    /// The character between a CSV file's fields. A space stands for any run of spaces and tabs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delimiter: Option<String>,
    /// The character that starts a comment in a CSV file, or the empty string if no line is one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub comment: Option<String>,
    /// The character that quotes a field, or the empty string if none does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quote: Option<String>,
    /// The character before a quote, a delimiter or a line break that is part of a field.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub escape: Option<String>,
    /// The words for NULL in CSV files. One may be given without a list, and the empty one says that there is none.
    #[serde(default, deserialize_with = "one_or_many", skip_serializing_if = "Vec::is_empty")]
    pub null: Vec<String>,
    /// Whether numbers in CSV files have a comma before their fraction, and perhaps points between thousands.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub decimal_comma: bool,
    /// `dmy` or `mdy`: the order of dates in CSV files that end in their year.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub date_order: Option<String>,
    /// Loads a graph even if `edge_where` keeps none of its rows.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_empty: bool,
    /// Loads a graph even if no id in its vertex table is an end of any edge.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_unmatched: bool,
    /// Loads files even if the Spark job that wrote them made no `_SUCCESS`, as a dynamic overwrite does not.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_unmarked: bool,
    /// The folders in which every file on a disk must lie, unless the operator asks. No client can send them.
    #[serde(skip)]
    pub roots: Option<Vec<String>>,
    /// The folders and prefixes from which any user may load, whoever asks.
    #[serde(skip)]
    pub load_roots: Vec<String>,
    /// The folders from which the operator has loaded a column that is closed to the user.
    #[serde(skip)]
    pub closed: Vec<String>,
    /// Whether it repeats a load of the operator's, whose links were read as they were spelled.
    #[serde(skip)]
    pub keeps_links: bool,
}

impl Files {
    /// The paths of all tables.
    pub fn paths(&self) -> Vec<String> {
        let of_edges = self.edge_tables.iter().flat_map(|table| &table.path);
        let of_vertices = self.vertex_tables.iter().flat_map(|table| &table.path);
        self.edges.iter().chain(&self.vertices).chain(of_edges).chain(of_vertices).cloned().collect()
    }

    /// The same, in the same order, to be changed.
    pub fn paths_mut(&mut self) -> impl Iterator<Item = &mut String> {
        let of_edges = self.edge_tables.iter_mut().flat_map(|table| &mut table.path);
        let of_vertices = self.vertex_tables.iter_mut().flat_map(|table| &mut table.path);
        self.edges.iter_mut().chain(&mut self.vertices).chain(of_edges).chain(of_vertices)
    }
}

/// A synthetic graph.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Generated {
    /// `rmat`, `chung-lu`, `payments`, `geometric`, `hyperbolic`, `chains`, `rough` or `lifted`.
    pub model: String,
    /// How many edges to draw.
    pub edges: u64,
    /// Incompressible bytes added to each vertex.
    #[serde(default)]
    pub pad_bytes: u32,
    /// The same seed gives the same graph.
    #[serde(default)]
    pub seed: u64,
    /// How many vertices, if not the model's own number for that many edges.
    pub vertices: Option<u64>,
    /// The power law's exponent, if not 2.2.
    pub exponent: Option<f64>,
    /// Whether each row has the edge columns `amount` and `ts`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub amounts: bool,
}

/// How far a load has come.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(tag = "state", rename_all = "snake_case")]
#[allow(clippy::large_enum_variant, reason = "there is one for each request")]
pub enum Load {
    /// Repeat the request to wait longer.
    Loading {
        /// From 0 to 1.
        progress: f64,
        /// Why its input is not being read, if a mount or a bucket keeps it waiting.
        #[serde(default)]
        waiting: Option<String>,
    },
    /// The snapshot is stored on two machines.
    Done {
        /// The snapshot.
        graph: Graph,
    },
}

/// A load that has not ended.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LoadStatus {
    /// The name of the snapshot that it will make.
    pub name: String,
    /// Who asked for it, unless the operator did.
    pub user: Option<String>,
    /// From 0 to 1.
    pub progress: f64,
    /// Why it is not running, if it is not, or which mount it waits for.
    pub waiting: Option<String>,
    /// When it was accepted, in milliseconds since 1970.
    pub submitted_at: u64,
}

/// A load that failed, was refused or was cancelled. Only one that came with an `Idempotency-Key` is remembered.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FailedLoad {
    /// The name that its snapshot was to have. Earlier releases did not record it.
    #[serde(default)]
    pub name: Option<String>,
    /// Who asked for it, unless the operator did.
    pub user: Option<String>,
    /// How long ago it ended, not counting time in which the cluster had no leader.
    pub age_seconds: u64,
    /// What its client was told.
    pub error: String,
}

/// Which snapshot a result was computed on.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Provenance {
    /// As in [`Graph`].
    pub loaded_at: Option<u64>,
    /// As in [`Graph`]. Whoever asks, it is null if the result is that of a user with a token or a grant who did not load the snapshot.
    #[schema(value_type = Option<Object>)]
    pub source: Option<serde_json::Value>,
}

/// A snapshot.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Graph {
    /// Its name.
    pub name: String,
    /// The user who loaded it, or null if the operator did.
    #[serde(default)]
    pub user: Option<String>,
    /// How many vertices it has.
    pub vertices: u64,
    /// How many distinct edges it has.
    pub edges: u64,
    /// How many rows of edges it keeps. Without edge columns that is one for each distinct edge.
    #[serde(default)]
    pub rows: u64,
    /// How many edges of the input repeated another. Without edge columns they were collapsed.
    pub repeated_edges: u64,
    /// How many rows of the input were self-loops. Without edge columns they were dropped.
    pub self_loops: u64,
    /// Its vertices' properties.
    pub columns: Vec<Property>,
    /// The columns that its rows of edges keep.
    #[serde(default)]
    pub edge_columns: Vec<Property>,
    /// Columns that were left out, and guesses about the input that may be wrong.
    #[serde(default)]
    pub warnings: Vec<String>,
    /// Its mirroring mode.
    pub mirroring: String,
    /// How many shards it has.
    pub shards: u32,
    /// Whether vertices that are linked to each other were placed together. Otherwise their ids were hashed.
    #[serde(default)]
    pub by_community: bool,
    /// The size of one copy on disk.
    pub bytes: u64,
    /// The part of that which is edge columns.
    #[serde(default)]
    pub edge_column_bytes: u64,
    /// What its load took from the snapshot that `like` named.
    #[serde(default)]
    pub reused: Reused,
    /// How long it took to load.
    pub load_seconds: f64,
    /// When its load ended, in milliseconds since 1970. Earlier releases did not record it.
    #[serde(default)]
    pub loaded_at: Option<u64>,
    /// The paths and flags that made it, as the `source` of its load. Only its loader and the operator are shown it. In one
    /// of over 64 KiB, long lists and texts are cut short with `…`.
    #[serde(default)]
    #[schema(value_type = Option<Object>)]
    pub source: Option<serde_json::Value>,
    /// Whether no copy of some shard can be read. Unless it `may_return`, it must be loaded again.
    pub lost: bool,
    /// Whether all that is lost may be on nodes that are down, or that hold it back because they cannot read it for now.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_return: bool,
    /// Whether its name alone means another snapshot to the caller, so that `loaded_by` is needed. Only listings say so.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub shadowed: bool,
}

impl Graph {
    /// How many rows of edges its input gave.
    pub fn input_rows(&self) -> u64 {
        self.edges + self.repeated_edges + self.self_loops
    }

    /// What `loaded_by` must say to choose it among those of its name.
    pub fn loaded_by(&self) -> String {
        self.user.as_deref().unwrap_or(OPERATOR).to_owned()
    }
}

/// What a load has taken from an earlier snapshot.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Reused {
    /// Whether its vertices kept their places, so that no search for a placement was needed.
    pub placement: bool,
    /// The size of the edge files that were not read again, because they have not changed.
    pub input_bytes: u64,
}

/// A column of the vertex table or of the edge table.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Property {
    /// Its name.
    pub name: String,
    /// Its type.
    pub kind: String,
}

/// Asks for a node's peak memory, on a snapshot or on counts alone.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct EstimateRequest {
    /// The snapshot that supplies whichever counts are left out.
    pub graph: Option<String>,
    /// The user who loaded it, or `.operator`, if its name alone means another.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub loaded_by: Option<String>,
    /// How many vertices.
    pub vertices: Option<u64>,
    /// How many edges.
    pub edges: Option<u64>,
    /// How many nodes; by default those that are up.
    pub nodes: Option<u32>,
    /// The mirroring mode.
    pub mirroring: Option<String>,
    /// Jobs, as in a batch file; by default bfs, cc, kcore, pagerank and betweenness. The largest is estimated.
    #[schema(value_type = Vec<Object>)]
    pub jobs: Vec<serde_json::Value>,
    /// Who asks, unless it is the operator. The server sets it.
    #[serde(skip)]
    pub user: Option<String>,
}

/// One node's predicted memory, in bytes.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Estimate {
    /// The number of nodes that it assumes.
    pub nodes: u32,
    /// Edges, mirrors and their tables.
    pub graph_bytes: u64,
    /// The largest job's state.
    pub state_bytes: u64,
    /// Send and receive buffers.
    pub buffer_bytes: u64,
    /// The peak while the snapshot is loaded and laid out.
    pub load_bytes: u64,
    /// The peak resident memory.
    pub peak_bytes: u64,
    /// The memory limit under which all of it is admitted, which leaves room for the worst case. Unless the snapshot
    /// has been laid out on these nodes, that includes the worst shape of graph.
    pub limit_bytes: u64,
    /// The limit that is likely to be enough for a power-law graph. It is `limit_bytes` if the layout has been counted.
    #[serde(default)]
    pub usual_limit_bytes: u64,
}
