//! Counts an exchange's bundles from when they have credit until their link has written them.
//!
//! Such a bundle still holds its buffer, and the windows allow half the pool's limit of them. They therefore count
//! against the backlog, like those that wait for credit. A socket takes them whatever its consumer is doing, so
//! waiting for them cannot deadlock.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use tokio::sync::Notify;

use super::route::{LEGS, Leg};

#[derive(Default)]
pub(super) struct Unwritten {
    /// By leg: the memory of the bundles.
    bytes: [AtomicUsize; LEGS],
    /// Whether anything has been held back since the last bundle was written.
    is_awaited: AtomicBool,
    shrunk: Notify,
}

impl Unwritten {
    /// Counts a bundle's memory for as long as the returned value lives.
    pub fn count(self: &Arc<Self>, leg: Leg, bytes: usize) -> Counted {
        self.bytes[leg as usize].fetch_add(bytes, SeqCst);
        Counted { unwritten: self.clone(), leg, bytes }
    }

    /// Whether the bundles of one leg, or else of all, take less than `room`. If not, the next one to be written ends
    /// [`shrunk`](Self::shrunk).
    pub fn is_below(&self, leg: Option<Leg>, room: usize) -> bool {
        let legs = leg.map_or(&self.bytes[..], |leg| std::slice::from_ref(&self.bytes[leg as usize]));
        let is_below = || legs.iter().map(|bytes| bytes.load(SeqCst)).sum::<usize>() < room;
        // With no room at all, only credit can help.
        if room == 0 || is_below() {
            return room > 0;
        }
        self.is_awaited.store(true, SeqCst);
        // The last bundle may have been written just before that.
        is_below()
    }

    /// Waits until whatever was held back may be able to go on.
    pub async fn shrunk(&self) {
        self.shrunk.notified().await;
    }
}

/// One bundle's part of the count. Dropping it takes no lock of the channel, so a link may do that at any time.
pub(super) struct Counted {
    unwritten: Arc<Unwritten>,
    leg: Leg,
    bytes: usize,
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.unwritten.bytes[self.leg as usize].fetch_sub(self.bytes, SeqCst);
        if self.unwritten.is_awaited.swap(false, SeqCst) {
            self.unwritten.shrunk.notify_one();
        }
    }
}
