//! Tells a fault of S3 that may pass from a mistake, and says for how long it is waited out.

use std::io;
use std::time::Duration;

/// An endpoint that has never answered is probably wrong, so it gets only so many tries and so much time.
const TRIES_AT_A_STRANGER: u32 = 3;
const PATIENCE_WITH_A_STRANGER: Duration = Duration::from_secs(10);

/// S3 gave no answer, or said that it cannot serve now. The request may have been served, or may yet be.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{reason}")]
pub struct Outage {
    pub(super) reason: String,
    /// Whether the endpoint has ever answered this process.
    pub has_answered: bool,
}

impl Outage {
    /// For how long an endpoint that has answered before is waited for.
    pub const PATIENCE: Duration = Duration::from_secs(300);
    /// The pause between two tries.
    pub const PAUSE: Duration = Duration::from_secs(1);

    /// The outage that caused `error`, if one did.
    pub fn behind(error: &io::Error) -> Option<&Self> {
        error.get_ref()?.downcast_ref()
    }

    /// Whether to try again, after so many `tries` of which the first failed so long `ago`.
    pub fn may_pass(&self, tries: u32, ago: Duration) -> bool {
        match self.has_answered {
            true => ago < Self::PATIENCE,
            false => tries < TRIES_AT_A_STRANGER || ago < PATIENCE_WITH_A_STRANGER,
        }
    }
}
