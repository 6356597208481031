//! Streams blobs to the nodes that are to hold them, within a bounded window of memory.
//!
//! Blobs for one node are gathered into batches, and full batches are sent without waiting for the disk. At the end,
//! one request to each node carries its last batch and asks it to sync everything, so an upload costs one fsync a node,
//! unless it has tens of thousands of blobs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::try_join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use phantom_runtime::progress;
use phantom_transport::Address;
use tokio::sync::Semaphore;
use tokio::task::{JoinError, JoinSet};

use crate::service::Put;
use crate::{BlobId, Failure, Holding, ReplicaSet, Replicas, Synced};

/// Small blobs travel together until they add up to this.
const BATCH_BYTES: usize = 1 << 20;
/// What a blob takes in a batch at its two ends, apart from its bytes.
const BLOB_BYTES: usize = 256;
/// One request syncs no more blobs than this, or its list would be large at both ends.
const MOST_SYNCED: usize = 1 << 14;
/// How much may be on its way at once, unless the window is widened. A larger blob travels alone.
const WINDOW_BYTES: usize = 8 << 20;
const WIDEST_WINDOW: usize = 1 << 30;
/// However wide the window, no more batches than this are on their way. Each takes a thread at its holder.
const MOST_BATCHES: usize = 16;

/// Blobs on their way to their holders. Nothing counts as stored until [`Upload::finish`] succeeds.
pub struct Upload {
    replicas: Replicas,
    epoch: u64,
    /// One permit for each byte that may be in flight.
    window: Arc<Semaphore>,
    window_bytes: Arc<AtomicUsize>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    holders: BTreeMap<Address, Holder>,
    in_flight: JoinSet<Result<(), Failure>>,
    /// The first failure of a batch, which every later call returns.
    failure: Option<Failure>,
}

#[derive(Default)]
struct Holder {
    /// Every blob that was added for this node, sent or not. The last request syncs them all.
    all: Vec<BlobId>,
    unsent: Batch,
}

#[derive(Default)]
struct Batch {
    ids: Vec<BlobId>,
    blobs: Vec<Bytes>,
    bytes: usize,
}

impl Upload {
    pub(crate) fn new(replicas: Replicas, epoch: u64) -> Self {
        let window = Arc::new(Semaphore::new(WINDOW_BYTES));
        Self { replicas, epoch, window, window_bytes: Arc::new(WINDOW_BYTES.into()), state: Mutex::default() }
    }

    /// Lets up to `bytes` be on their way at once. One call does not fill a link, so large blobs must overlap.
    pub fn widened_to(self, bytes: u32) -> Self {
        self.widen_by(u64::from(bytes).saturating_sub(self.window_bytes.load(Relaxed) as u64));
        self
    }

    /// Lets so many more `bytes` be on their way from now on, here and in the uploads that share the window.
    pub fn widen_by(&self, bytes: u64) {
        let more = (bytes as usize).min(WIDEST_WINDOW.saturating_sub(self.window_bytes.load(Relaxed)));
        self.window.add_permits(more);
        self.window_bytes.fetch_add(more, Relaxed);
    }

    /// An upload that shares this one's window, and is finished by itself.
    pub fn another(&self) -> Self {
        let Self { replicas, window, window_bytes, .. } = self;
        Self {
            replicas: replicas.clone(),
            window: window.clone(),
            window_bytes: window_bytes.clone(),
            state: Mutex::default(),
            ..*self
        }
    }

    /// Sends a blob to each of `holders`, waiting only while too much is on its way. Fails once any
    /// earlier blob has. It can be called concurrently.
    pub async fn add(&self, id: BlobId, blob: Bytes, holders: &ReplicaSet) -> Result<(), Failure> {
        for node in holders.iter() {
            let Some(batch) = self.state.lock().queue(node, id, blob.clone())? else { continue };
            let window_bytes = self.window_bytes.load(Relaxed);
            let charged = batch.bytes.clamp(window_bytes / MOST_BATCHES, window_bytes);
            let permits = self.window.clone().acquire_many_owned(charged as u32).await;
            let put = self.put(node.clone(), batch, Vec::new());
            self.state.lock().in_flight.spawn(progress::carry(async move {
                let _permits = permits;
                put.await
            }));
        }
        Ok(())
    }

    /// Succeeds once every blob that was added is fsynced on every one of its holders, and says what each has synced.
    pub async fn finish(&self) -> Result<Synced, Failure> {
        self.state.lock().failure.clone().map_or(Ok(()), Err)?;
        let mut in_flight = std::mem::take(&mut self.state.lock().in_flight);
        while let Some(outcome) = in_flight.join_next().await {
            self.state.lock().record_outcome(outcome)?;
        }
        let last_puts = |(node, holder): (&Address, &mut Holder)| {
            self.sync(node.clone(), std::mem::take(&mut holder.unsent), holder.all.len())
        };
        let puts: Vec<_> = self.state.lock().holders.iter_mut().map(last_puts).collect();
        let mut synced = Synced::default();
        try_join_all(puts).await?.into_iter().for_each(|(node, holdings)| synced.add(node, holdings));
        Ok(synced)
    }

    /// Writes the last batch of a node, and then syncs the first `count` blobs that were added for it. Returns those.
    async fn sync(
        &self,
        node: Address,
        mut unsent: Batch,
        count: usize,
    ) -> Result<(Address, Vec<Holding>), Failure> {
        for first in (0..count).step_by(MOST_SYNCED) {
            let some = self.state.lock().holders[&node].all[first..count.min(first + MOST_SYNCED)].to_vec();
            self.put(node.clone(), std::mem::take(&mut unsent), some).await?;
        }
        let state = self.state.lock();
        let shards =
            state.holders[&node].all[..count].iter().map(|id| (id.object, id.shard)).dedup_with_count();
        let holding = |(pieces, (object, shard))| Holding { object, shard, pieces: pieces as u32 };
        Ok((node, shards.map(holding).collect()))
    }

    /// The request that writes `batch` on a node and then syncs the blobs in `sync`.
    fn put(
        &self,
        node: Address,
        batch: Batch,
        sync: Vec<BlobId>,
    ) -> impl Future<Output = Result<(), Failure>> + use<> {
        let replicas = self.replicas.clone();
        let put = Put { epoch: self.epoch, write: batch.ids, sync };
        async move { replicas.ask(&node, put, batch.blobs).await.map(drop) }
    }
}

impl State {
    fn record_outcome(&mut self, outcome: Result<Result<(), Failure>, JoinError>) -> Result<(), Failure> {
        // A task is cancelled only when the runtime shuts down; the sync would find its blobs missing.
        outcome.unwrap_or(Ok(())).inspect_err(|failure| self.failure = Some(failure.clone()))
    }

    /// Adds a blob to a node's batch, and returns the batch if it is now full.
    fn queue(&mut self, node: &Address, id: BlobId, blob: Bytes) -> Result<Option<Batch>, Failure> {
        while let Some(outcome) = self.in_flight.try_join_next() {
            self.record_outcome(outcome)?;
        }
        self.failure.clone().map_or(Ok(()), Err)?;
        let Holder { all, unsent } = self.holders.entry(node.clone()).or_default();
        all.push(id);
        unsent.ids.push(id);
        unsent.bytes += BLOB_BYTES + blob.len();
        unsent.blobs.push(blob);
        Ok((unsent.bytes >= BATCH_BYTES).then(|| std::mem::take(unsent)))
    }
}
