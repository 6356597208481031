//! Keeps room for the handshakes of members.
//!
//! On a congested network a handshake outlasts the grace period of a [`ConnectionLimit`](crate::ConnectionLimit), and members
//! that dial at once would evict each other in every epoch. So each address from which a member has called gets a few places
//! of its own, from which nobody is evicted.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A link, and the calls that a node makes to one peer at once.
const PLACES_PER_HOST: usize = 8;

/// The addresses from which members have called, each with its places.
#[derive(Default)]
pub(crate) struct MemberHosts(Mutex<BTreeMap<IpAddr, Arc<Semaphore>>>);

impl MemberHosts {
    /// Notes that a connection from there has authenticated. Only a real socket has a `host`.
    pub fn add(&self, host: Option<IpAddr>) {
        if let Some(host) = host {
            self.0.lock().entry(host).or_insert_with(|| Semaphore::new(PLACES_PER_HOST).into());
        }
    }

    /// A place for one handshake, if the `host` has one free.
    pub fn reserve(&self, host: Option<IpAddr>) -> Option<OwnedSemaphorePermit> {
        self.0.lock().get(&host?)?.clone().try_acquire_owned().ok()
    }
}
