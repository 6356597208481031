//! A leader's heartbeat, and the reasons for which its term can end.

use std::time::Duration;

use crate::store::Error;

/// How often an idle leader swaps the head, for standbys to see that it lives.
pub(crate) const HEARTBEAT: Duration = Duration::from_millis(500);

/// Why a leader no longer leads. A write that fails with this may or may not have been committed; the
/// next leader finds all of it or none.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Deposed {
    /// Another coordinator has taken over.
    #[error("{0} has taken over")]
    By(String),
    /// The store has been failing for too long.
    #[error(transparent)]
    Store(#[from] Error),
}
