//! The records of commands, and of the users who may give them.

use std::collections::{BTreeMap, BTreeSet};

use phantom_api::{BatchId, Grant, JobId, Resource, Token};
use phantom_protocol::RunId;
use phantom_tables::ColumnPlaces;
use serde::{Deserialize, Serialize};

use crate::fingerprint::Fingerprint;
use crate::ids::Name;
use crate::work::Follower;

/// What a command is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    /// Its receipts go with it, since its id never names another.
    Job(JobId),
    Submission,
    /// A submission that quoted no clock, for as long as its batch exists.
    Batch(BatchId),
    /// The same after that.
    RemovedBatch,
    Load,
    /// Of a snapshot or a load.
    Removal,
    Export,
    Administration,
}

/// How a command came out. See [`Receipts`](crate::tables::Receipts).
#[derive(Serialize, Deserialize)]
pub struct ReceiptRecord {
    pub key: String,
    pub caller: String,
    pub subject: Subject,
    /// The name that a load was to give its snapshot.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub snapshot: Option<String>,
    /// A later receipt has a higher one.
    pub number: u64,
    /// The cluster's [uptime](crate::context::Context::uptime) then.
    pub uptime: u64,
    /// What is needed to answer another try.
    pub outcome: phantom_api::Result<String>,
    #[serde(skip)]
    pub is_only_in_memory: bool,
}

/// A load that has been accepted, and has not ended. Its plan may be huge, so the next leader makes that again.
#[derive(Serialize, Deserialize)]
pub struct LoadRecord {
    pub id: RunId,
    pub name: String,
    pub user: Option<String>,
    /// The one that began it, and those that follow it.
    pub requests: Vec<Follower>,
    /// The first of those as a [`phantom_api::LoadRequest`], if the next leader may ask for it in its client's place.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub body: Option<serde_json::Value>,
    /// That of the batches which await it.
    pub input: Fingerprint,
    /// Of all that their jobs were checked against.
    pub columns: Fingerprint,
    /// What grants are held against while it is interrupted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reads: Option<ColumnsRead>,
    /// By path, the version that it reads of each table that has a log.
    pub versions: BTreeMap<String, i64>,
    pub submitted_at: u64,
}

/// The names of the columns that a load reads from files, and where those lie if it is the operator's.
#[derive(Clone, Serialize, Deserialize)]
pub struct ColumnsRead {
    pub of_edges: Vec<String>,
    pub of_vertices: Vec<String>,
    pub places: ColumnPlaces,
}

impl LoadRecord {
    /// The names of the columns that it reads from files.
    pub fn columns_read(&self) -> impl Iterator<Item = &str> {
        self.reads.iter().flat_map(|it| it.of_edges.iter().chain(&it.of_vertices)).map(String::as_str)
    }

    pub fn full_name(&self) -> Name<'_> {
        Name { loader: self.user.as_deref(), text: &self.name }
    }
}

#[derive(Serialize, Deserialize)]
pub struct TokenRecord {
    #[serde(flatten)]
    pub token: Token,
    /// Releases without grants did not write this. Their users could use every snapshot.
    #[serde(default)]
    pub is_bound_by_grants: bool,
}

#[derive(Serialize, Deserialize)]
pub struct GrantRecord {
    #[serde(flatten)]
    pub grant: Grant,
    /// The only columns that a grant with exceptions opens, each in its [plain](crate::rights::plain) form. Earlier releases did
    /// not write this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub opens: Option<BTreeSet<String>>,
}

/// The limits that the operator has set for one user, or for all.
#[derive(Serialize, Deserialize)]
pub struct QuotaRecord {
    pub user: String,
    pub limits: BTreeMap<Resource, u64>,
}
