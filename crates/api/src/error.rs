//! The one error of the API. The server maps its kind to an HTTP status, and clients decide by it whether to retry.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The outcome of a call.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    /// For programs.
    pub kind: ErrorKind,
    /// For people: what went wrong, and what to do.
    pub message: String,
    /// From a standby: the URL of the coordinator that it last knew to lead.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leader: Option<String>,
}

/// The kinds of failure that a client treats differently.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorKind {
    /// The request or its input is wrong.
    Invalid,
    /// The token is missing, wrong or revoked.
    Unauthenticated,
    /// The token does not allow this.
    Forbidden,
    /// There is no such snapshot, job, batch, node or user.
    NotFound,
    /// The name is taken, or the thing is in the wrong state.
    Conflict,
    /// Both copies of something are gone.
    Lost,
    /// The cluster has too few machines, or too little memory or disk.
    Refused,
    /// The request would take its user over a quota.
    OverQuota,
    /// Too many requests are under way, or a load that this one needs. Clients wait a little and repeat this one.
    Busy,
    /// This coordinator is a standby. Clients try another.
    NotLeader,
    /// A passing failure. Clients try again.
    Unavailable,
}

impl ErrorKind {
    /// Whether a client repeats a request that has failed so.
    pub fn is_passing(self) -> bool {
        matches!(self, Self::Busy | Self::NotLeader | Self::Unavailable)
    }

    /// An error of this kind.
    pub fn because(self, message: impl ToString) -> Error {
        Error { kind: self, message: message.to_string(), leader: None }
    }
}
