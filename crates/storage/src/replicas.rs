//! Reads, repairs and drops replicas of blobs, on this node or on others.
//!
//! The coordinator decides where replicas belong. This module only carries that out: it fetches a blob from any node
//! that has it, copies shards to this node, and deletes spare replicas once the others have been verified.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{FutureExt, StreamExt, TryFutureExt};
use parking_lot::Mutex;
use phantom_runtime::RunningChecksum;
use phantom_runtime::holders::first_answer;
use phantom_transport::{Address, Client};
use tokio::time::Instant;

use crate::arrivals::Arrivals;
use crate::race::{FETCHED_AT_ONCE, Pace, Race};
use crate::service::{self, Get, List, Operation, Verify};
use crate::slices::COPIED_AT_ONCE;
use crate::{BlobId, Error, Failure, Object, Slice, Store, Upload};

/// How many shards are copied or verified at once. Most are small, so one at a time would be bound by round trips.
const COPIES_AT_ONCE: usize = 4;
/// A repair puts no more blobs into one pack, unless one shard has more. The pack's table is in memory while it is written.
const BLOBS_PER_PACK: u64 = 32_768;

/// For how long a holder that has been overtaken is asked last. It may be cut off from this node alone, which the leader does
/// not know, and would otherwise delay every blob.
const ASKED_LAST_FOR: Duration = Duration::from_secs(10);

/// A node's access to all stores in the cluster, its own included. Cheap to clone.
#[derive(Clone)]
pub struct Replicas {
    store: Store,
    address: Address,
    client: Client,
    /// The holders that are asked last.
    avoided: Arc<Mutex<Arc<[Address]>>>,
    /// When each holder was last overtaken by one that was asked after it.
    overtaken: Arc<Mutex<BTreeMap<Address, Instant>>>,
    pace: Arc<Pace>,
}

impl Replicas {
    /// `address` is the name under which `store` appears in lists of holders.
    pub fn new(store: Store, address: Address, client: Client) -> Self {
        Self {
            store,
            address,
            client,
            avoided: Arc::default(),
            overtaken: Arc::default(),
            pace: Arc::default(),
        }
    }

    /// From now on asks these nodes for a blob only after its other holders, in work that is under way too.
    pub fn avoid(&self, nodes: Arc<[Address]>) {
        *self.avoided.lock() = nodes;
    }

    /// How quickly other nodes have lately answered this one's fetches.
    pub fn pace(&self) -> &Pace {
        &self.pace
    }

    /// Begins to store blobs on behalf of `epoch`.
    pub fn upload(&self, epoch: u64) -> Upload {
        Upload::new(self.patient(), epoch)
    }

    /// Work waits for a silent node. Repair does not, since it has no work to lose and may find another source.
    fn patient(&self) -> Self {
        Self { client: self.client.patient(), ..self.clone() }
    }

    /// Reads a blob from this node if it can, and otherwise from the first of `holders` to deliver.
    pub async fn fetch(&self, id: BlobId, holders: &[Address]) -> Result<Bytes, Failure> {
        let local_failure = match self.store.get_with_room(id).await {
            Ok(bytes) => return Ok(bytes),
            Err(error) => self.local_failure(error),
        };
        let patient = self.patient();
        let race = Race::new(&self.pace);
        let fetch = |holder| patient.fetch_from(holder, id, &race);
        Ok(self.first_answer(holders, local_failure, &race, fetch).await?.1)
    }

    /// A large blob comes in slices, so that it is not taken for a slow holder's and fetched twice.
    async fn fetch_from(&self, holder: &Address, id: BlobId, race: &Race<'_>) -> Result<Bytes, Failure> {
        let mut slice = self.slice_from(holder, Get { id, offset: 0, most: FETCHED_AT_ONCE }).await?;
        if slice.next().is_none() {
            return Ok(slice.bytes);
        }
        let mut bytes = Vec::with_capacity(slice.size as usize);
        let mut checksum = RunningChecksum::default();
        loop {
            bytes.extend_from_slice(&slice.bytes);
            checksum.add(&slice.bytes);
            let Some(offset) = slice.next() else { break };
            race.note(bytes.len()).await;
            slice = self.slice_from(holder, Get { id, offset, most: FETCHED_AT_ONCE }).await?;
        }
        if checksum.value() == slice.checksum { Ok(bytes.into()) } else { Err(damaged_at(holder, id)) }
    }

    async fn slice_from(&self, holder: &Address, get: Get) -> Result<Slice, Failure> {
        let Get { id, offset, .. } = get;
        let asked_at = Instant::now();
        let ((size, checksum), mut bulk) = self.ask(holder, get, Vec::new()).await?;
        self.pace.note_answer(asked_at);
        let bytes = bulk.pop().filter(|bytes| !bytes.is_empty() || size == 0);
        Ok(Slice { size, checksum, offset, bytes: bytes.ok_or_else(|| damaged_at(holder, id))? })
    }

    /// Asks one of the other `holders` after another, until one answers. `failure` is the outcome if there is none to ask.
    async fn first_answer<'a, T, F: Future<Output = Result<T, Failure>>>(
        &self,
        holders: &'a [Address],
        failure: Failure,
        race: &Race<'_>,
        ask: impl Fn(&'a Address) -> F,
    ) -> Result<(&'a Address, T), Failure> {
        let avoided = self.avoided.lock().clone();
        let mut holders: Vec<_> = holders.iter().filter(|&holder| *holder != self.address).collect();
        let is_late =
            |holder| self.overtaken.lock().get(holder).is_some_and(|at| at.elapsed() < ASKED_LAST_FOR);
        holders.sort_by_cached_key(|&holder| (is_late(holder), avoided.contains(holder)));
        let has_stalled = AtomicBool::new(false);
        let stall =
            |_| race.unless_stalled(std::future::pending::<()>()).map(|_| has_stalled.store(true, Relaxed));
        match first_answer(holders.len(), |place| ask(holders[place]), stall, |_| false).await {
            Ok((place, answer)) => {
                if place > 0 && has_stalled.into_inner() {
                    self.overtaken.lock().insert(holders[0].clone(), Instant::now());
                }
                Ok((holders[place], answer))
            }
            // A holder that could not be reached is the better explanation: it may still have the blob.
            Err(failures) => Err(failures.into_iter().fold(failure, |earlier, later| {
                if matches!(earlier.error, Error::Unreachable(_) | Error::Stalled(_)) {
                    earlier
                } else {
                    later
                }
            })),
        }
    }

    /// Makes this node's copies of these shards whole, with one fsync for thousands of blobs, and one more for each shard that has large ones.
    pub async fn repair(&self, epoch: u64, mut wants: &[Want]) -> Result<(), Failure> {
        let mut outcome = Ok(());
        while !wants.is_empty() {
            let mut blobs = 0;
            let fitting = wants.iter().take_while(|want| {
                blobs += u64::from(want.pieces);
                blobs <= BLOBS_PER_PACK
            });
            let (together, rest) = wants.split_at(fitting.count().max(1));
            let (mut repaired, second_try) = self.repair_together(epoch, together).await;
            if !second_try.is_empty() {
                repaired = self.repair_together(epoch, &second_try).await.0;
            }
            if is_unreachable(&repaired) {
                return repaired;
            }
            outcome = outcome.and(repaired);
            wants = rest;
        }
        outcome
    }

    /// Also returns the shards that have failed, if this node's disk refused one and then took another. Its fault may have passed,
    /// and to report that so late would keep new copies from a sound disk.
    async fn repair_together(&self, epoch: u64, wants: &[Want]) -> (Result<(), Failure>, Vec<Want>) {
        let copy = |index: usize| async move {
            let mut written = Vec::new();
            let copied = self.copy(epoch, &wants[index], &mut written).await;
            (&wants[index], copied, written)
        };
        let mut copies = futures::stream::iter(0..wants.len()).map(copy).buffered(COPIES_AT_ONCE);
        let mut outcome = Ok(());
        let mut written = Vec::new();
        let mut failed = Vec::new();
        let mut has_recovered = false;
        while let Some((want, copied, pieces)) = copies.next().await {
            written.extend(pieces);
            if is_unreachable(&copied) {
                outcome = copied;
                break;
            }
            match copied {
                Ok(()) => has_recovered |= self.is_own_disks_fault(&outcome),
                Err(_) => failed.push(want),
            }
            // One shard that is lost must not keep the others at a single copy.
            outcome = outcome.and(copied);
        }
        drop(copies);
        let synced = self.store.sync(epoch, written).await.map_err(|error| self.local_failure(error));
        let may_succeed = has_recovered && synced.is_ok() && !is_unreachable(&outcome);
        let second_try = failed.into_iter().filter(|_| may_succeed).cloned().collect();
        (silence_first(synced, outcome), second_try)
    }

    fn is_own_disks_fault(&self, outcome: &Result<(), Failure>) -> bool {
        matches!(outcome, Err(Failure { node, error: Error::Full | Error::Disk(_) }) if *node == self.address)
    }

    /// Deletes this node's copy of each of these shards, once every one of its holders has read its own
    /// back whole. An inventory is not enough: it lists a copy until someone notices that it has rotted.
    pub async fn release(&self, spares: &[Want]) -> Result<(), Failure> {
        let leave =
            self.store.spares().begin_drop(spares.iter().map(|spare| (spare.object, spare.shard)).collect());
        let verify = |index: usize| self.verify(&spares[index]).map_ok(move |()| &spares[index]);
        let mut verdicts = futures::stream::iter(0..spares.len()).map(verify).buffered(COPIES_AT_ONCE);
        let mut released = BTreeSet::new();
        let mut outcome = Ok(());
        while let Some(verdict) = verdicts.next().await {
            let is_holder_silent = is_unreachable(&verdict);
            match verdict {
                Ok(spare) => _ = released.insert((spare.object, spare.shard)),
                Err(failure) => outcome = outcome.and(Err(failure)),
            }
            if is_holder_silent {
                break;
            }
        }
        if !released.is_empty() {
            let may_drop = leave.covers();
            let keep = move |object, shard| !(released.contains(&(object, shard)) && may_drop(object, shard));
            self.store.retain(keep).await.map_err(|error| self.local_failure(error))?;
        }
        outcome
    }

    /// Succeeds if every holder reads back every piece of the shard.
    pub async fn verify(&self, want: &Want) -> Result<(), Failure> {
        let &Want { object, shard, pieces, .. } = want;
        let counts = want.holders.iter().map(|holder| self.ask(holder, Verify(object, shard), Vec::new()));
        match want.holders.iter().zip(try_join_all(counts).await?).find(|(_, (sound, _))| *sound < pieces) {
            Some((holder, _)) => {
                Err(Failure { node: holder.clone(), error: Error::Incomplete(object, shard) })
            }
            None => Ok(()),
        }
    }

    /// Writes the pieces of a shard that this node lacks, and lists in `written` those that have yet to be synced.
    /// Each piece may come from a different holder, so two damaged replicas can make a whole one.
    async fn copy(&self, epoch: u64, want: &Want, written: &mut Vec<BlobId>) -> Result<(), Failure> {
        let &Want { object, shard, pieces, .. } = want;
        let lists = want.holders.iter().map(|holder| self.ask(holder, List(object, shard), Vec::new()));
        let mut sources = Vec::new();
        let mut listed = Ok(());
        for (holder, list) in want.holders.iter().zip(join_all(lists).await) {
            match list {
                Ok((list, _)) => sources.push((holder, list)),
                Err(failure) => listed = silence_first(Err(failure), listed),
            }
        }
        let here = self.store.pieces(object, shard).await.map_err(|error| self.local_failure(error))?;
        let mut lacking = Vec::from_iter(sources.iter().flat_map(|(_, list)| list).copied());
        lacking.sort_unstable();
        lacking.dedup();
        lacking.retain(|piece| here.binary_search(piece).is_err());
        let mut arrivals = Arrivals::new(self.store.clone(), epoch);
        let mut copied = Ok(());
        for &piece in &lacking {
            let holders = sources.iter().filter(|(_, list)| list.binary_search(&piece).is_ok());
            let holders = holders.map(|&(holder, _)| holder.clone()).collect();
            copied = self.copy_blob(epoch, object.blob(shard, piece), holders, &mut arrivals, written).await;
            if copied.is_err() {
                break;
            }
        }
        let published = arrivals.publish().await.map_err(|error| self.local_failure(error));
        silence_first(copied.and(published), listed)?;
        if here.len() + lacking.len() < pieces as usize {
            return Err(self.local_failure(Error::Incomplete(object, shard)));
        }
        Ok(())
    }

    /// Writes a small blob as any other is written, and a large one to `arrivals`. If its holder fails midway, it begins anew with another.
    async fn copy_blob(
        &self,
        epoch: u64,
        id: BlobId,
        mut holders: Vec<Address>,
        arrivals: &mut Arrivals,
        written: &mut Vec<BlobId>,
    ) -> Result<(), Failure> {
        let mut failure = self.local_failure(Error::Missing(id));
        loop {
            let begin = |holder| self.slice_from(holder, Get { id, offset: 0, most: COPIED_AT_ONCE });
            let (holder, first) = self.first_answer(&holders, failure, &Race::new(&self.pace), begin).await?;
            if first.next().is_none() {
                let write = self.store.write(epoch, vec![(id, first.bytes)]).await;
                return write.map(|()| written.push(id)).map_err(|error| self.local_failure(error));
            }
            failure = match self.copy_slices(id, holder, first, arrivals).await {
                Err(failure) if failure.node == *holder => failure,
                outcome => return outcome,
            };
            holders.retain(|holder| *holder != failure.node);
        }
    }

    /// Writes a blob's first slice, and the others as they come from its holder.
    async fn copy_slices(
        &self,
        id: BlobId,
        holder: &Address,
        mut slice: Slice,
        arrivals: &mut Arrivals,
    ) -> Result<(), Failure> {
        loop {
            let next = slice.next();
            arrivals.write(id, slice).await.map_err(|error| match error {
                Error::Damaged(_) => damaged_at(holder, id),
                error => self.local_failure(error),
            })?;
            let Some(offset) = next else { return Ok(()) };
            slice = self.slice_from(holder, Get { id, offset, most: COPIED_AT_ONCE }).await?;
        }
    }

    /// Carries out an operation on a node's store, without the network if the node is this one.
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

    fn local_failure(&self, error: Error) -> Failure {
        Failure { node: self.address.clone(), error }
    }
}

fn damaged_at(holder: &Address, id: BlobId) -> Failure {
    Failure { node: holder.clone(), error: Error::Damaged(id) }
}

/// Whether a holder did not answer. A list of shards ends there, because each of the rest would cost a timeout.
fn is_unreachable<T>(outcome: &Result<T, Failure>) -> bool {
    matches!(outcome, Err(Failure { error: Error::Unreachable(_) | Error::Stalled(_), .. }))
}

/// The first failure of two, unless that would hide that a holder [did not answer](is_unreachable).
fn silence_first(first: Result<(), Failure>, second: Result<(), Failure>) -> Result<(), Failure> {
    if is_unreachable(&second) { second } else { first.and(second) }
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
