//! How both ends of a link know that it is slow and not dead.
//!
//! A probe and its answer queue behind whatever else the link has to carry, which can take minutes. The end at which
//! such a queue arrives sees it move, and tells the other end with a [`Kind::Receiving`](super::wire::Kind::Receiving).
//! Both then count *progress*, and the [failure detector](super::liveness) counts only time without any.
//!
//! Not every byte is progress, or a link that is dead one way would be hidden by its other direction. Bytes count if
//! their frame is long on its way, or if their exchange is held up. In both cases the sender is held up too, so it probes
//! this end, and finds out if nothing comes back. Each answer in a handshake counts too, since it needs both directions.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// What one end knows of a link's progress.
pub(super) struct Progress {
    /// The time between two checks of the failure detector.
    pub interval: Duration,
    count: AtomicU64,
    told_at: Mutex<Instant>,
}

impl Progress {
    pub fn new(interval: Duration) -> Self {
        Self { interval, count: AtomicU64::new(0), told_at: Mutex::new(Instant::now()) }
    }

    /// A number that changes with all progress.
    pub fn count(&self) -> u64 {
        self.count.load(Relaxed)
    }

    pub fn note(&self) {
        self.count.fetch_add(1, Relaxed);
    }

    /// Whether to tell the other end now, which is so once in each interval.
    pub fn should_tell(&self) -> bool {
        let mut told_at = self.told_at.lock();
        let is_due = told_at.elapsed() >= self.interval;
        if is_due {
            *told_at = Instant::now();
        }
        is_due
    }
}
