//! The tables that an export writes.

use std::sync::Arc;

use phantom_publish::staging::Folder;
use phantom_storage::Object;
use serde::{Deserialize, Serialize};

use crate::{Directory, Route, Snapshot};

/// One node's part in an export.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Export {
    /// What the whole export writes.
    pub plan: Arc<ExportPlan>,
    /// The files that this node stages, shard by shard.
    pub files: Vec<ExportFile>,
    /// For each shard of those.
    pub routes: Vec<Route>,
    /// For results that name vertices, on a snapshot with string ids.
    pub directory: Directory,
    /// How many files it has memory to write at once.
    pub writers: usize,
}

/// Tables of results on one snapshot.
#[derive(Debug, Serialize, Deserialize)]
pub struct ExportPlan {
    /// The snapshot.
    pub snapshot: Arc<Snapshot>,
    /// Earlier loads of the same input, on which some of a joined table's results are. They must number each shard's vertices alike.
    pub earlier_loads: Vec<Arc<Snapshot>>,
    /// The positions of the properties that end every table. A decimal's may be followed by that of its digits.
    pub properties: Vec<usize>,
    /// Whether a table has a row for every vertex. Otherwise it has those of its one result.
    pub is_joined: bool,
    /// The tables.
    pub tables: Vec<ExportTable>,
}

/// The files of one folder.
#[derive(Debug, Serialize, Deserialize)]
pub struct ExportTable {
    /// Where they go.
    pub folder: Folder,
    /// Says in each file's footer which question the table answers.
    pub label: String,
    /// The results whose columns follow `id`.
    pub results: Vec<ExportedResult>,
}

/// One job's columns in a table.
#[derive(Debug, Serialize, Deserialize)]
pub struct ExportedResult {
    /// Where they are stored.
    pub output: Object,
    /// What the table calls them. For a result that has only `id`, a joined table has one that says who has a row.
    pub names: Vec<String>,
    /// As in its [`Answer`](crate::Answer). With any, it is all of its table, which has no `id`.
    pub pieces: Vec<u32>,
}

/// One shard of one of a plan's tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ExportFile {
    /// The table's position in the plan.
    pub table: u32,
    /// The shard.
    pub shard: u32,
}
