//! Exports: the nodes write results to a shared folder or an object store themselves.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::JobId;

/// The message that refuses an export whose results are on more than one snapshot, as those of one batch may be after a
/// rerun. Nothing has been written then, and they can be exported apart.
pub const ON_SEVERAL_SNAPSHOTS: &str = "the jobs of one export must be on one snapshot";

/// Asks for results to be written as Parquet.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExportRequest {
    /// Chosen at random by the client, so that a repeated request follows the same export.
    pub key: String,
    /// Jobs on one snapshot that have ended. For one without a result, an earlier table under its name is removed.
    pub jobs: Vec<JobId>,
    /// An absolute path that all nodes share, or a prefix under `s3://`, `gs://` or `abfss://`.
    pub to: String,
    /// Vertex columns to add to each table.
    #[serde(default)]
    pub with: Vec<String>,
    /// Writes one table with a row for every vertex, instead of one for each job in a folder of its name.
    #[serde(default)]
    pub join: bool,
    /// Lets it delete the tables of earlier downloads and exports. Without this, any but the very same table refuses it.
    #[serde(default)]
    pub replace: bool,
    /// Writes no table, and only fails if one that is there would refuse it. The jobs need not have ended, nor be on one snapshot.
    /// Beside the folder of a job that has not ended, it leaves word that its table is awaited.
    #[serde(default)]
    pub check_only: bool,
    /// When the first of the jobs was submitted, if the caller knows. It travels in the query.
    #[serde(skip)]
    pub submitted_at: Option<u64>,
    /// The user whose token came with it. The server sets it, and leaves it empty for the operator.
    #[serde(skip)]
    pub user: Option<String>,
    /// For a user, the export root that holds `to`. The server sets it too.
    #[serde(skip)]
    pub root: Option<String>,
    /// For a user, what signs the marks on their folders. The server sets it too.
    #[serde(skip)]
    pub owner_key: [u8; 32],
}

/// Lets a user export into a folder, beside whoever already may.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExportFolder {
    /// A folder directly in an export root. It need not exist.
    pub path: String,
    /// Who gets it.
    pub user: String,
}

/// How far an export has come. One that failed is an error.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum Export {
    /// It has not ended.
    Running {
        /// From 0 to 1.
        progress: f64,
        /// Why no node is writing, if something keeps them from it.
        waiting: Option<String>,
    },
    /// Every table is whole, and has its `_SUCCESS`.
    Done,
}
