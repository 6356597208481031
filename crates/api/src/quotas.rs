//! Quotas: how much of the cluster one user may take.
//!
//! A user's limit on a [`Resource`] is the one that the operator set for that user, or else the one that the
//! operator set for all users, or else the [built-in one](Resource::default_limit).

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Error, ErrorKind};

/// Something of which each user may have only so much.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    /// Jobs that are queued or running.
    QueuedJobs,
    /// Jobs in any state that have not been removed.
    KeptJobs,
    /// The bytes of those jobs' JSON, plus 24 for each source, and of the timelines in their reports. The coordinator
    /// keeps them in memory.
    JobBytes,
    /// The rows of the results that have not been removed. Jobs that are already queued may overshoot it.
    ResultRows,
    /// Snapshots that the user has loaded or is loading.
    Snapshots,
    /// The size of one load: 16 bytes an edge, plus the vertices' properties.
    LoadBytes,
    /// Requests that are being answered at once.
    Requests,
    /// One copy of the user's snapshots, and 8 bytes for each row of their results. A load counts at its size until
    /// it ends. Queued jobs fail once their user is over the limit.
    StoredBytes,
}

impl Resource {
    /// Every resource.
    pub const ALL: [Self; 8] = [
        Self::QueuedJobs,
        Self::KeptJobs,
        Self::JobBytes,
        Self::ResultRows,
        Self::Snapshots,
        Self::LoadBytes,
        Self::Requests,
        Self::StoredBytes,
    ];

    /// The limit where the operator has set none. One user can keep a night of 200 jobs for years.
    ///
    /// The coordinator lowers that of [`StoredBytes`](Self::StoredBytes) to what the disks have room for.
    pub fn default_limit(self) -> u64 {
        match self {
            Self::QueuedJobs => 20_000,
            Self::KeptJobs => 200_000,
            Self::JobBytes => 256 << 20,
            Self::ResultRows => 1_000_000_000_000_000,
            Self::Snapshots => 100,
            Self::LoadBytes => 16 << 40,
            Self::Requests => 64,
            Self::StoredBytes => 1 << 50,
        }
    }

    /// The refusal of a request that would bring `user` to `wanted` of this resource.
    pub fn refusal(self, user: &str, wanted: u64, limit: u64) -> Error {
        let remedy = match self {
            Self::QueuedJobs => "wait for jobs to end or cancel some",
            Self::KeptJobs | Self::JobBytes | Self::ResultRows => "remove old jobs with `phantom rm`",
            Self::StoredBytes => "remove old jobs or snapshots with `phantom rm`",
            Self::Snapshots => "remove a snapshot",
            Self::LoadBytes => "load less",
            Self::Requests => "send fewer requests at once",
        };
        // Requests end by themselves, so that is the one refusal that a client should wait out.
        let kind = if self == Self::Requests { ErrorKind::Busy } else { ErrorKind::OverQuota };
        kind.because(format!(
            "this would bring {user}'s {self} to {wanted}, and the quota is {limit}; {remedy}, \
             or ask the operator to raise it with `phantom quota set`"
        ))
    }
}

impl fmt::Display for Resource {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl FromStr for Resource {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let known = Self::ALL.into_iter().find(|resource| resource.to_string() == name);
        known.ok_or_else(|| {
            let names = Self::ALL.map(|resource| resource.to_string());
            format!("there is no quota {name:?}; choose among {}", names.join(", "))
        })
    }
}

/// One user's limits, and how much of them is used.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Quota {
    /// The user, or null for the limits of every user who has none of their own.
    pub user: Option<String>,
    /// The limit on each resource.
    pub limits: BTreeMap<Resource, u64>,
    /// What the user has at present, of the resources that accumulate.
    pub used: BTreeMap<Resource, u64>,
}

/// Changes some limits. Lowering one removes nothing: it only refuses later requests.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct QuotaChange {
    /// The user, or null for every user who has no limit of their own.
    pub user: Option<String>,
    /// The new limits. Null returns one to its default, and those that are left out stay as they are.
    pub limits: BTreeMap<Resource, Option<u64>>,
}
