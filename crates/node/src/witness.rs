//! What a node remembers of how far the catalogue has come, so that no older catalogue can adopt its disk.

use std::time::Duration;

use parking_lot::Mutex;
use phantom_protocol::RunId;
use phantom_storage::{Result, Store};
use tokio::time::Instant;

/// The names under which the disk remembers the latest stamp, and that of the latest revocation of a token.
const STAMP: &str = "stamp";
pub const REVOCATION: &str = "revocation";

pub struct Witness {
    started: Instant,
    /// The highest stamp that a leader has given, which may not be on the disk yet.
    stamp: Mutex<Option<RunId>>,
    /// It is in memory only, since it says that the disk has not been exchanged for an old one.
    pub leased_at: Mutex<Option<Duration>>,
    writing: tokio::sync::Mutex<()>,
}

impl Witness {
    pub fn new() -> Self {
        Self {
            started: Instant::now(),
            stamp: Mutex::default(),
            leased_at: Mutex::default(),
            writing: tokio::sync::Mutex::default(),
        }
    }

    /// For how long the process has run.
    pub fn clock(&self) -> Duration {
        self.started.elapsed()
    }

    /// The highest stamp that it knows of.
    pub fn stamp(&self, store: &Store) -> Option<RunId> {
        store.number(STAMP).map(RunId).max(*self.stamp.lock())
    }

    pub fn take(&self, stamp: RunId) {
        let mut latest = self.stamp.lock();
        *latest = latest.max(Some(stamp));
    }

    /// Writes down the highest stamp that it has taken. Every commit draws one, so those that come during a write share the next.
    pub async fn write(&self, store: &Store, revocation: Option<RunId>) -> Result<()> {
        let _turn = self.writing.lock().await;
        if let Some(revocation) = revocation {
            store.raise(REVOCATION, revocation.0).await?;
        }
        let Some(stamp) = *self.stamp.lock() else { return Ok(()) };
        store.raise(STAMP, stamp.0).await
    }
}
