//! What a node remembers of how far the catalogue has come, so that no older catalogue can adopt its disk.

use std::time::Duration;

use parking_lot::Mutex;
use phantom_protocol::{ClusterId, Milestones, Roll, RunId};
use phantom_storage::{Result, Store};
use tokio::time::Instant;

use crate::keeping::KEPT;

/// The names under which the disk remembers the latest stamp and the milestones.
const STAMP: &str = "stamp";
const REVOCATION: &str = "revocation";
const LATEST_DRAIN: &str = "latest_drain";
const LAST_ID: &str = "last_id";
const ROLL: &str = "roll";
/// It is zero until the cluster is used. A disk that has a stamp without it is from before it was noted.
const FIRST_USE: &str = "first_use";
/// The stamp that it had when it was drained, and the checksum of its name then.
const DRAINED_AT: &str = "drained_at";
const DRAINED_AS: &str = "drained_as";

/// The name under which the disk remembers its cluster.
pub const CLUSTER: &str = "cluster";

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

    pub fn milestones(&self, store: &Store) -> Milestones {
        let first_use = store.number(FIRST_USE).or(self.stamp(store).map(|_| Milestones::LONG_AGO));
        Milestones {
            first_use: first_use.filter(|&time| time > 0),
            revocation: store.number(REVOCATION).map(RunId),
            last_id: store.number(LAST_ID).unwrap_or(0),
            roll: store.number(ROLL).map(Roll).unwrap_or_default(),
            drain: store.number(LATEST_DRAIN).map(RunId),
        }
    }

    /// The stamp that it had when it was drained, if it was under this `name`.
    pub fn drained_at(&self, store: &Store, name: &str) -> Option<RunId> {
        store.number(DRAINED_AT).filter(|_| store.number(DRAINED_AS) == Some(number_of(name))).map(RunId)
    }

    /// Writes down that it has been drained, for a catalogue that is restored from an earlier backup.
    pub async fn note_drain(&self, store: &Store, name: &str) -> Result<()> {
        let Some(stamp) = self.stamp(store).filter(|_| self.drained_at(store, name).is_none()) else {
            return Ok(());
        };
        self.forget_drain_of_others(store, name).await?;
        store.raise(DRAINED_AT, stamp.0).await?;
        store.raise(DRAINED_AS, number_of(name)).await
    }

    /// Forgets that it was drained under any but this `name`.
    pub async fn forget_drain_of_others(&self, store: &Store, name: &str) -> Result<()> {
        match store.number(DRAINED_AS) {
            Some(other) if other != number_of(name) => store.remove_numbers(&[DRAINED_AT, DRAINED_AS]).await,
            _ => Ok(()),
        }
    }

    /// Writes down whose disk this is. If it was another cluster's, which never used it, that one's history is forgotten first.
    pub async fn join(&self, store: &Store, cluster: ClusterId) -> Result<()> {
        if store.number(CLUSTER).is_some_and(|own| own != cluster.0) {
            let _turn = self.writing.lock().await;
            store
                .remove_numbers(&[
                    CLUSTER,
                    STAMP,
                    KEPT,
                    REVOCATION,
                    LAST_ID,
                    FIRST_USE,
                    ROLL,
                    LATEST_DRAIN,
                    DRAINED_AT,
                    DRAINED_AS,
                ])
                .await?;
            *self.stamp.lock() = None;
            *self.leased_at.lock() = None;
        }
        store.raise(CLUSTER, cluster.0).await
    }

    pub fn take(&self, stamp: RunId) {
        let mut latest = self.stamp.lock();
        *latest = latest.max(Some(stamp));
    }

    /// Writes down the highest stamp that it has taken. Every commit draws one, so those that come during a write share the next.
    pub async fn write(&self, store: &Store, milestones: Milestones) -> Result<()> {
        let _turn = self.writing.lock().await;
        store.raise(FIRST_USE, milestones.first_use.unwrap_or(0)).await?;
        store.raise(LAST_ID, milestones.last_id).await?;
        store.raise(ROLL, milestones.roll.0).await?;
        for (name, milestone) in [(REVOCATION, milestones.revocation), (LATEST_DRAIN, milestones.drain)] {
            if let Some(RunId(number)) = milestone {
                store.raise(name, number).await?;
            }
        }
        let Some(stamp) = *self.stamp.lock() else { return Ok(()) };
        store.raise(STAMP, stamp.0).await
    }
}

fn number_of(name: &str) -> u64 {
    phantom_runtime::checksum(name.as_bytes()).into()
}
