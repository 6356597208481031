//! The stand-in for etcd: a correct store that each coordinator reaches over an unreliable link.
//!
//! A request or its reply may be lost, and a lost swap may still be applied much later.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use phantom_catalogue::store::Swap;
use phantom_catalogue::{Error, Memory, Store};
use tokio::time::sleep;

use crate::network::{Endpoint, HostId};

/// The store's name in the network's cuts.
pub const STORE: HostId = HostId::MAX;
const TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Backend {
    pub memory: Memory,
    /// What every other member serves instead, if their disks have been put back to different moments.
    pub diverged: Option<Memory>,
    /// The machine of the only coordinator, if this stands in for its embedded store.
    pub machine: Option<usize>,
    /// Swaps that were sent down a cut link. They arrive when it heals, whoever leads by then.
    pub delayed_swaps: Vec<Swap>,
    /// If set, the coordinator that takes a step after this many is stopped. A swap's request and its reply
    /// are one step each.
    pub steps_left: Option<u64>,
    /// The coordinator that was stopped.
    pub stopped_host: Option<HostId>,
}

impl Backend {
    fn allows_step(&mut self, host: HostId) -> bool {
        let Some(left) = self.steps_left else { return true };
        self.steps_left = left.checked_sub(1);
        self.stopped_host = (left == 0).then_some(host);
        left > 0
    }

    pub fn deliver_delayed_swaps(&mut self) {
        for swap in std::mem::take(&mut self.delayed_swaps) {
            self.memory.swap(swap).now_or_never();
        }
    }
}

/// One coordinator's connection to the store.
pub struct Link {
    pub endpoint: Endpoint,
    pub backend: Arc<Mutex<Backend>>,
    /// The member that it asks.
    pub member: AtomicUsize,
}

impl Link {
    /// Waits for one message to cross the network, and fails after a timeout if it is lost.
    async fn travel(&self, from: HostId, to: HostId) -> Result<(), Error> {
        let latency = self.endpoint.network.lock().latency();
        let lost = self.endpoint.network.lock().loses_request(from, to);
        sleep(if lost { TIMEOUT } else { latency }).await;
        if lost { Err(Error::new("no answer from the store")) } else { Ok(()) }
    }

    async fn request(&self) -> Result<Memory, Error> {
        self.travel(self.endpoint.host, STORE).await?;
        let backend = self.backend.lock();
        let diverged = backend.diverged.as_ref().filter(|_| self.member.load(Relaxed).is_multiple_of(2));
        Ok(diverged.unwrap_or(&backend.memory).clone())
    }

    async fn reply<T>(&self, reply: Result<T, Error>) -> Result<T, Error> {
        self.travel(STORE, self.endpoint.host).await.and(reply)
    }

    /// Counts a step, and never returns if the coordinator is to be stopped here.
    async fn step(&self) {
        if !self.backend.lock().allows_step(self.endpoint.host) {
            std::future::pending().await
        }
    }
}

impl Store for Link {
    fn is_shared(&self) -> bool {
        self.backend.lock().machine.is_none()
    }

    fn try_another_member(&self) {
        self.member.fetch_add(1, Relaxed);
    }

    fn head(&self) -> BoxFuture<'_, Result<Option<Bytes>, Error>> {
        Box::pin(async { self.reply(self.request().await?.head().await).await })
    }

    fn records(&self, numbers: Range<u64>) -> BoxFuture<'_, Result<Vec<Bytes>, Error>> {
        Box::pin(async { self.reply(self.request().await?.records(numbers).await).await })
    }

    fn swap(&self, swap: Swap) -> BoxFuture<'_, Result<Option<Bytes>, Error>> {
        Box::pin(async move {
            let memory =
                self.request().await.inspect_err(|_| self.backend.lock().delayed_swaps.push(swap.clone()))?;
            self.step().await;
            let head = memory.swap(swap).await;
            self.step().await;
            self.reply(head).await
        })
    }
}
