//! Blobs wherever they are: on this node or on another.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use phantom_transport::{Address, Client};
use tokio::time::timeout;

use crate::service::{self, Get, List, Operation, Verify};
use crate::{BlobId, Error, Failure, Object, Store, Upload};

/// How long one holder has to deliver a blob before the next is asked as well.
const HEAD_START: Duration = Duration::from_secs(1);
/// Most shards of outputs are small, and copying them one by one is all round trips.
const COPIES_AT_ONCE: usize = 4;

/// A node's access to all stores in the cluster, its own included. Cheap to clone.
#[derive(Clone)]
pub struct Replicas {
    store: Store,
    address: Address,
    client: Client,
}

impl Replicas {
    /// `address` is the name under which `store` appears in lists of holders.
    pub fn new(store: Store, address: Address, client: Client) -> Self {
        Self { store, address, client }
    }

    /// Begins to store blobs on behalf of `epoch`.
    pub fn upload(&self, epoch: u64) -> Upload {
        Upload::new(self.clone(), epoch)
    }

    /// Reads a blob from this node if it can, and otherwise from the first of `holders` to deliver.
    pub async fn fetch(&self, id: BlobId, holders: &[Address]) -> Result<Bytes, Failure> {
        let mut failure = match self.store.get(id).await {
            Ok(bytes) => return Ok(bytes),
            Err(error) => self.own(error),
        };
        let mut holders = holders.iter().filter(|&holder| *holder != self.address);
        let mut asked = FuturesUnordered::new();
        loop {
            asked.extend(holders.next().map(|holder| self.ask(holder, Get(id), Vec::new())));
            match timeout(HEAD_START, asked.next()).await {
                Ok(Some(Ok(((), mut bulk)))) if bulk.len() == 1 => return Ok(bulk.remove(0)),
                // A holder that could not be reached is the better explanation: it may still have the blob.
                Ok(Some(Err(other))) if !matches!(failure.error, Error::Unreachable(_)) => failure = other,
                Ok(None) => return Err(failure),
                _ => {}
            }
        }
    }

    /// Makes this node's copies of these shards whole, with one fsync.
    pub async fn repair(&self, epoch: u64, wants: &[Want]) -> Result<(), Failure> {
        let copy = |index: usize| async move {
            let mut written = Vec::new();
            (self.copy(epoch, &wants[index], &mut written).await, written)
        };
        let mut copies = futures::stream::iter(0..wants.len()).map(copy).buffered(COPIES_AT_ONCE);
        let (mut outcome, mut written) = (Ok(()), Vec::new());
        while let Some((copied, pieces)) = copies.next().await {
            written.extend(pieces);
            if is_unreachable(&copied) {
                outcome = copied;
                break;
            }
            // One shard that is lost must not keep the others at a single copy.
            outcome = outcome.and(copied);
        }
        drop(copies);
        self.store.sync(epoch, written).await.map_err(|error| self.own(error)).and(outcome)
    }

    /// Deletes this node's copy of each of these shards, once every one of its holders has read its own
    /// back whole. An inventory is not enough: it lists a copy until someone notices that it has rotted.
    pub async fn release(&self, spares: &[Want]) -> Result<(), Failure> {
        let verify = |index: usize| self.verify(&spares[index]).map_ok(move |()| &spares[index]);
        let mut verdicts = futures::stream::iter(0..spares.len()).map(verify).buffered(COPIES_AT_ONCE);
        let (mut released, mut outcome) = (BTreeSet::new(), Ok(()));
        while let Some(verdict) = verdicts.next().await {
            let gives_up = is_unreachable(&verdict);
            outcome = outcome.and(verdict.map(|spare| _ = released.insert((spare.object, spare.shard))));
            if gives_up {
                break;
            }
        }
        if !released.is_empty() {
            let keep = move |object, shard| !released.contains(&(object, shard));
            self.store.retain(keep).await.map_err(|error| self.own(error))?;
        }
        outcome
    }

    async fn verify(&self, want: &Want) -> Result<(), Failure> {
        let &Want { object, shard, pieces, .. } = want;
        let counts = want.holders.iter().map(|holder| self.ask(holder, Verify(object, shard), Vec::new()));
        match want.holders.iter().zip(try_join_all(counts).await?).find(|(_, (sound, _))| *sound < pieces) {
            Some((holder, _)) => {
                Err(Failure { node: holder.clone(), error: Error::Incomplete(object, shard) })
            }
            None => Ok(()),
        }
    }

    async fn copy(&self, epoch: u64, want: &Want, written: &mut Vec<BlobId>) -> Result<(), Failure> {
        let &Want { object, shard, pieces, .. } = want;
        let lists = want.holders.iter().map(|holder| self.ask(holder, List(object, shard), Vec::new()));
        let mut sources: BTreeMap<u64, Vec<Address>> = BTreeMap::new();
        let mut failure = None;
        for (holder, list) in want.holders.iter().zip(join_all(lists).await) {
            match list {
                Ok((list, _)) => {
                    list.into_iter().for_each(|p| sources.entry(p).or_default().push(holder.clone()))
                }
                Err(error) => failure = Some(error),
            }
        }
        let here = self.store.pieces(object, shard).await.map_err(|error| self.own(error))?;
        sources.retain(|piece, _| here.binary_search(piece).is_err());
        for (&piece, holders) in &sources {
            let id = object.blob(shard, piece);
            let bytes = self.fetch(id, holders).await?;
            self.store.write(epoch, vec![(id, bytes)]).await.map_err(|error| self.own(error))?;
            written.push(id);
        }
        let is_whole = here.len() + sources.len() >= pieces as usize;
        failure
            .or_else(|| (!is_whole).then(|| self.own(Error::Incomplete(object, shard))))
            .map_or(Ok(()), Err)
    }

    pub(crate) async fn ask<O: Operation>(
        &self,
        node: &Address,
        operation: O,
        bulk: Vec<Bytes>,
    ) -> Result<(O::Value, Vec<Bytes>), Failure> {
        let reply = if *node == self.address {
            operation.apply(&self.store, bulk).await
        } else {
            service::call(&self.client, node, &operation, &bulk).await
        };
        reply.map_err(|error| Failure { node: node.clone(), error })
    }

    fn own(&self, error: Error) -> Failure {
        Failure { node: self.address.clone(), error }
    }
}

/// A silent holder ends a list of shards early: it would cost a timeout for each of the rest.
fn is_unreachable<T>(outcome: &Result<T, Failure>) -> bool {
    matches!(outcome, Err(Failure { error: Error::Unreachable(_), .. }))
}

/// A shard of an object that a node should gain or give up.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Want {
    /// The object.
    pub object: Object,
    /// Its shard.
    pub shard: u32,
    /// How many pieces a whole copy has.
    pub pieces: u32,
    /// Nodes that have some or all of them.
    pub holders: Vec<Address>,
}
