//! A limit on the memory of blobs that are on their way to other nodes.
//!
//! A blob, or a slice of one, stays in memory until it has been sent. Any number of nodes may ask at once,
//! and the disk is quicker than the link, so each request first waits for room.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use phantom_runtime::progress::{self, Awaited};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::timeout;

/// Room is counted in units of this size. A smaller blob fits in a socket's buffer, and does not wait behind large ones.
const UNIT: u64 = 64 << 10;
/// A blob gives its room back after so long, and the time that it takes at this rate, even if it has not left. A reader
/// that has stopped must not hold up the others.
const LEASE: Duration = Duration::from_secs(2);
const LEASE_BYTES_A_SECOND: f64 = 5e6;

#[derive(Clone)]
pub(crate) struct SendLimit {
    free: Arc<Semaphore>,
    units: u32,
}

/// Room for one blob.
#[derive(Default)]
pub struct Room(Option<OwnedSemaphorePermit>);

impl SendLimit {
    pub fn new(bytes: u64) -> Self {
        let units = u32::try_from(bytes / UNIT).unwrap_or(u32::MAX).max(1);
        Self { free: Arc::new(Semaphore::new(units as usize)), units }
    }

    /// Whether a blob of this size can stay within the limit.
    pub fn holds(&self, bytes: u64) -> bool {
        bytes <= u64::from(self.units) * UNIT
    }

    /// Waits for room. A blob that is larger than the limit travels alone.
    pub async fn reserve(&self, bytes: u64) -> Room {
        if bytes < UNIT {
            return Room::default();
        }
        let units = bytes.div_ceil(UNIT).min(self.units.into()) as u32;
        Room(progress::wait_for(Awaited::OtherWork, self.free.clone().acquire_many_owned(units)).await.ok())
    }
}

impl Room {
    /// The same bytes, which keep the room until they are dropped.
    pub fn fill(self, bytes: Bytes) -> Bytes {
        let Some(permit) = self.0 else { return bytes };
        let lease = LEASE + Duration::from_secs_f64(bytes.len() as f64 / LEASE_BYTES_A_SECOND);
        let (_alive, dropped) = oneshot::channel();
        tokio::spawn(async move {
            let _ = timeout(lease, dropped).await;
            drop(permit);
        });
        Bytes::from_owner(Leaving { bytes, _alive })
    }
}

struct Leaving {
    bytes: Bytes,
    _alive: oneshot::Sender<()>,
}

impl AsRef<[u8]> for Leaving {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
