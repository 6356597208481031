//! Users' tokens and grants. The cluster stores only a hash of each token, and shows the token itself once.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What the cluster keeps of a user's token: enough to recognise it, not enough to forge it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Token {
    /// Whose it is.
    pub user: String,
    /// The token's BLAKE3 hash, in hexadecimal.
    pub hash: String,
}

/// A new token, shown this once.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct IssuedToken {
    /// Whose it is.
    pub user: String,
    /// What the user sends as a bearer token.
    pub token: String,
}

/// Lets a user run jobs on some snapshots. A column is open to them if any grant that matches opens it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    /// A glob over the names of snapshots, present and future, with `*`, `?` and `[a-z]`.
    pub pattern: String,
    /// To whom it is given.
    pub user: String,
    /// The vertex and edge columns that it does not open, in upper or lower case.
    #[serde(default)]
    pub except: Vec<String>,
    /// The user who gave it, whose own snapshots alone it matches, or null for the operator. The server sets it.
    #[serde(default)]
    pub granted_by: Option<String>,
}

/// Names a grant that is to end.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Revocation {
    /// Exactly as it was granted.
    pub pattern: String,
    /// To whom it was given.
    pub user: String,
}
