//! Users' tokens. The cluster stores only a hash of each, and shows the token itself once.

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
