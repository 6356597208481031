//! The records of commands, and of the users who may give them.

use std::collections::BTreeMap;

use phantom_api::{JobId, Resource, Token};
use serde::{Deserialize, Serialize};

/// What a command is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    /// Its receipts go with it, since its id never names another.
    Job(JobId),
    Submission,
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
    /// A later receipt has a higher one.
    pub number: u64,
    /// The cluster's [uptime](crate::context::Context::uptime) then.
    pub uptime: u64,
    /// What is needed to answer another try.
    pub outcome: phantom_api::Result<String>,
    #[serde(skip)]
    pub is_only_in_memory: bool,
}

#[derive(Serialize, Deserialize)]
pub struct TokenRecord {
    #[serde(flatten)]
    pub token: Token,
    /// Releases without grants did not write this. Their users could use every snapshot.
    #[serde(default)]
    pub is_bound_by_grants: bool,
}

/// The limits that the operator has set for one user, or for all.
#[derive(Serialize, Deserialize)]
pub struct QuotaRecord {
    pub user: String,
    pub limits: BTreeMap<Resource, u64>,
}
