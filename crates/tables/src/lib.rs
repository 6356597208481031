//! Edge and vertex tables in Parquet and CSV, on a disk or in an object store.
//!
//! Every call blocks. [`Input::plan`] runs once, and any process then streams any of its [`Split`]s as [`Chunk`]s, with the same
//! rows every time. Imports run down this list:
//!
//! - `judging` surveys the files, settles their columns, refuses what could be read in two ways, and cuts them into splits.
//! - `listing` finds a table's files, and refuses a folder that is not written whole, or needs a log that cannot be read.
//! - `reading` streams a split, and holds its file to the version that was planned. It knows nothing of the two above.
//! - `parquet` and `csv` survey and decode one file, and `memory` refuses what cannot fit.
//! - The rest is what those share: a `split`, a `survey`, what `text` means, and how a plan is sent and compared.

mod checks;
mod chosen;
mod compound;
mod csv;
mod edge_rows;
mod entry;
mod extents;
mod folders;
mod identity;
mod judging;
mod listing;
mod memory;
mod origins;
mod packed;
mod parquet;
mod paths;
mod places;
mod plan;
mod reading;
mod spec;
mod split;
mod survey;
mod text;

use std::collections::BTreeMap;

use phantom_format::columns::{Column, Field, Kind, Strings, decimal};
pub use phantom_lake::split_version;
pub use phantom_store::{Digest, Error};
use serde::{Deserialize, Serialize};

pub use self::checks::{Check, Checks};
pub use self::extents::Extents;
pub use self::identity::Identity;
pub use self::listing::lake::{LOG_NAMES, logged_table_among, table_marked_by};
pub use self::listing::{NAMING_PREFIX, STAGED_PREFIX, TURN_PREFIX, names_no_file};
pub use self::origins::{MOST_ORIGINS, Origin, Run};
pub use self::parquet::{
    ColumnwiseWriter, Excerpt, LABEL_KEY, ParquetWriter, RowGroup, decode_excerpt, is_damaged, result_label,
};
pub use self::paths::fixed_part;
pub use self::places::{ColumnPlaces, Places};
pub use self::reading::notes::Notes;
pub use self::reading::original::Original;
pub use self::reading::proof::{Contents, Proof};
pub use self::spec::{Join, SpecTable};
pub use self::split::Split;
pub use self::text::amounts::SeenAmounts;
pub use self::text::notation::{DateOrder, Notation};
pub use self::text::options::TextOptions;

/// The files of a graph, and how to read them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Input {
    /// The files and folders that together make the edge table. Each is a path, or a URL such as `s3://bucket/key`.
    pub edges: Vec<String>,
    /// Those that make the vertex table. There may be none.
    pub vertices: Vec<String>,
    /// Several kinds of table, in place of those two and of the next four.
    pub spec: Vec<SpecTable>,
    /// The edges' source column, if it is not `src`. This and the next two may list several, with commas between them.
    pub src: Option<String>,
    /// The edges' destination column, if it is not `dst`.
    pub dst: Option<String>,
    /// The vertices' id column, if it is not `id`.
    pub id: Option<String>,
    /// A SQL boolean over edge columns. Other rows are passed over as if they were not in the files.
    pub edge_filter: Option<String>,
    /// The edge columns to keep.
    pub edge_columns: Vec<String>,
    /// Gives every row of the edge table a second time, with its ends swapped.
    pub undirected: bool,
    /// Reads ids as strings even if they look like integers.
    pub string_ids: bool,
    /// The kinds of columns that should not be inferred.
    pub types: BTreeMap<String, Kind>,
    /// Those of the floats among them that are decimals, each with its precision if that is given too.
    pub decimals: BTreeMap<String, Option<decimal::Precision>>,
    /// How to read a text file that has no header. Without this, one that could be read in two ways is refused.
    pub missing_header: Option<MissingHeader>,
    /// How text files are written.
    pub text: TextOptions,
    /// Whether `edge_filter` may keep none of the rows.
    pub allow_empty: bool,
    /// Whether the vertex table may have none of the edges' ends.
    pub allow_unmatched: bool,
    /// Whether files may have been written by a job of Spark's that made no `_SUCCESS`.
    pub allow_unmarked: bool,
    /// If these are given, no file on a disk is read unless it lies in one of them, wherever links lead and whenever.
    pub roots: Option<Vec<String>>,
    /// The folders and prefixes from which any user may load, whoever's load this is.
    pub load_roots: Vec<String>,
    /// The places of the columns that are closed to its user. It is refused if any lies in one of those.
    pub closed: Places,
    /// Whether links are read as they are spelled even within the `roots`, as they are without any.
    pub keeps_links: bool,
    /// Whether the plan is to find its files' [`Contents`], however much it must read for that.
    pub wants_contents: bool,
    /// Whether the plan is to find its [`ColumnPlaces`].
    pub wants_places: bool,
    /// The [versions](Plan::versions) of an earlier plan. Those tables are read as they were then, unless a path names a version.
    pub pinned: BTreeMap<String, i64>,
}

/// How to read a text file that has no header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MissingHeader {
    /// It has the columns of the table's other files, as when one big file has been cut up.
    Shared,
    /// Its ids come first, and its other columns are named by position.
    Positions,
}

impl std::str::FromStr for MissingHeader {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "shared" => Ok(Self::Shared),
            "positions" => Ok(Self::Positions),
            _ => Err("--missing-header is `shared` or `positions`".to_owned()),
        }
    }
}

/// Raise this when the same files and settings may give other rows than before, so that no batch mixes the two readings.
pub const READERS_VERSION: u32 = 9;

/// How the warning begins of a plan in which `id`, `src` or `dst` is the `name` of another column than the one that jobs know by it.
/// Nobody can tell which of the two a job means.
pub fn left_out_for_ids(name: &str) -> String {
    format!("the column `{name}` was left out, because")
}

/// Among a plan's [versions](Plan::versions), this follows the path of an Iceberg table to give its schema, if that has changed since its
/// snapshot.
pub const SCHEMA_SUFFIX: &str = "\0schema";

/// The type of a graph's ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IdKind {
    /// Any int64.
    Int,
    /// Any UTF-8 string.
    Text,
}

impl IdKind {
    /// The kind of a column of such ids.
    pub fn kind(self) -> Kind {
        match self {
            Self::Int => Kind::Int,
            Self::Text => Kind::Text,
        }
    }
}

/// A graph's schema, and the pieces in which it can be read.
#[derive(Clone, Debug, PartialEq)]
pub struct Plan<S = Split> {
    /// The type of `src`, `dst` and `id`.
    pub ids: IdKind,
    /// The vertices' properties, without their id.
    pub fields: Vec<Field>,
    /// The edge columns that are kept.
    pub edge_fields: Vec<Field>,
    /// Splits that give [`Chunk::Edges`].
    pub edges: Vec<S>,
    /// Splits that give [`Chunk::Vertices`].
    pub vertices: Vec<S>,
    /// About how many rows the edge table has, before any filter.
    pub edge_rows: u64,
    /// About how many rows the vertex table has.
    pub vertex_rows: u64,
    /// About how many bytes the vertex table takes, uncompressed.
    pub property_bytes: u64,
    /// What must hold once all ids have been read.
    pub checks: Checks,
    /// For the user: what is left out, which changes no answer.
    pub warnings: Vec<String>,
    /// How several vertex tables make one.
    pub join: Join,
    /// By path, the version that is read of each table that has a log.
    pub versions: BTreeMap<String, i64>,
    /// Those of its files, if it is small or they were asked for.
    pub contents: Option<Contents>,
    /// Where its columns are read, if that was asked for.
    pub places: Option<ColumnPlaces>,
}

/// A column of ids.
#[derive(Clone, Debug, PartialEq)]
pub enum Ids {
    /// For [`IdKind::Int`].
    Int(Vec<i64>),
    /// For [`IdKind::Text`].
    Text(Strings),
}

impl Ids {
    /// The number of ids.
    pub fn len(&self) -> usize {
        match self {
            Self::Int(ids) => ids.len(),
            Self::Text(ids) => ids.len(),
        }
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

impl From<Ids> for Column {
    fn from(ids: Ids) -> Self {
        match ids {
            Ids::Int(ids) => Self::ints(ids),
            Ids::Text(ids) => ids.into(),
        }
    }
}

/// Some consecutive rows of a table: at most [`CHUNK_ROWS`], and about [`CHUNK_BYTES`] at most.
#[derive(Clone, Debug, PartialEq)]
pub enum Chunk {
    /// Rows of the edge table.
    Edges {
        /// Where each edge starts.
        src: Ids,
        /// Where each edge ends.
        dst: Ids,
        /// One for each of [`Plan::edge_fields`].
        columns: Vec<Column>,
    },
    /// Rows of the vertex table.
    Vertices {
        /// Each vertex's id.
        ids: Ids,
        /// One for each of [`Plan::fields`].
        columns: Vec<Column>,
    },
}

/// The most rows in a [`Chunk`].
pub const CHUNK_ROWS: usize = 1 << 15;
/// The size at which a [`Chunk`] of wide rows ends.
pub const CHUNK_BYTES: usize = 1 << 20;

/// What is read from a split, in order. It ends after an error.
pub type Stream<T> = Box<dyn Iterator<Item = Result<T, Error>> + Send>;

/// A split's rows.
pub type Chunks = Stream<Chunk>;
