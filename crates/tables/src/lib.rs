//! Edge and vertex tables in Parquet and CSV, on disk or in S3.
//!
//! Reading has two steps, and every call blocks.
//!
//! 1. [`Input::plan`] runs once. `listing` finds the files, and `logged` those that a Delta or Iceberg log lists. `lake` refuses any other folder that needs a log, as
//!    `unfinished` and `late_jobs` do those that are not written whole.
//!    Each file's footer or samples make a `survey`. On the `findings` of all tables, `ids` and `schema` settle the columns,
//!    and `ambiguities` refuses those that could be read in two ways. `plan` then cuts the files into [`Split`]s.
//! 2. Any process then streams any split as [`Chunk`]s, with the same rows every time. `parquet` and `csv` decode,
//!    `phantom_store` fetches the bytes, and `memory` refuses what cannot fit. A file's `stamp` holds it to the version
//!    that was planned, and [`Notes`] keep it for each process. Machines that may have
//!    their own copies of a file compare them as an [`Original`]'s [`Digest`]s.

mod ambiguities;
mod checks;
mod csv;
mod edge_columns;
mod extents;
mod findings;
mod finds;
mod folders;
mod globs;
mod hidden;
mod identity;
mod ids;
mod lacks;
mod lake;
mod late_jobs;
mod listing;
mod logged;
mod memory;
mod notes;
mod original;
mod origins;
mod packed;
mod parquet;
mod partitions;
mod places;
mod plan;
mod proof;
mod schema;
mod side_files;
mod spec;
mod split;
mod survey;
mod surveys;
mod text_options;
mod unfinished;

use std::collections::BTreeMap;

use phantom_format::columns::{Column, Field, Kind, Strings};
use serde::{Deserialize, Serialize};

pub use self::parquet::{
    ColumnwiseWriter, Excerpt, LABEL_KEY, ParquetWriter, RowGroup, decode_excerpt, is_damaged, result_label,
};
pub use checks::{Check, Checks};
pub use csv::notation::{DateOrder, Notation};
pub use extents::Extents;
pub use globs::fixed_part;
pub use identity::Identity;
pub use lake::{LOG_NAMES, logged_table_among, table_marked_by};
pub use notes::Notes;
pub use original::Original;
pub use origins::{MOST_ORIGINS, Origin};
pub use phantom_lake::{path_of, split_version};
pub use phantom_store::{Digest, Error};
pub use places::{ColumnPlaces, Places};
pub use proof::{Contents, Proof};
pub use spec::{Join, SpecTable};
pub use split::Split;
pub use text_options::TextOptions;

/// The files of a graph, and how to read them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Input {
    /// The files and folders that together make the edge table. Each is a path, or `s3://bucket/key`.
    pub edges: Vec<String>,
    /// Those that make the vertex table. There may be none.
    pub vertices: Vec<String>,
    /// Several kinds of table, in place of those two and of the next four.
    pub spec: Vec<SpecTable>,
    /// The edges' source column, if it is not `src`.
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
pub const READERS_VERSION: u32 = 7;

/// How the warning begins of a plan that leaves out its vertex table's own `id`. Nobody can tell which column a job means by that name.
pub const ID_LEFT_OUT: &str = "the column `id` was left out, because";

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
