//! Stores the splits of a vertex table, many to an object, and reports each object as soon as it is durable. The leader
//! then keeps it, whatever becomes of the attempt.
//!
//! An object takes one split at a time, so as many are open as splits are read at once. It is sealed between two splits, once it is
//! large or old beside what the node has stored so far. So objects are few, yet they spread evenly and a failed attempt loses little.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use phantom_protocol::{Event, Fault, Load, Route, StoredSplit};
use phantom_runtime::progress;
use phantom_storage::{Failure, ReplicaSet, Upload};
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::run::Run;

/// How many objects may wait for their disks while the load goes on.
const MOST_SYNCING: usize = 8;

/// An object is sealed at one part in so many of the node's bytes or time so far, within these bounds.
const SEALED_AT_ONE_IN: u32 = 4;
const LEAST_BYTES: u64 = 4 << 20;
const MOST_BYTES: u64 = 256 << 20;
const LEAST_AGE: Duration = Duration::from_secs(1);
const MOST_AGE: Duration = Duration::from_secs(30);
/// It is also sealed at so many pieces, since a holder reads its whole table to find one.
const MOST_PIECES: u32 = 2048;

pub struct SplitWriter {
    run: Run,
    /// All objects share its window.
    upload: Upload,
    /// Those of the node's shards. Objects go to their replicas in turn, so no further pair of machines comes to share data.
    routes: Vec<Route>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By the split that each is taking.
    busy: BTreeMap<usize, OpenObject>,
    idle: Vec<OpenObject>,
    begun: usize,
    /// Of all splits so far.
    bytes: u64,
    syncing: JoinSet<Result<(), Failure>>,
}

struct OpenObject {
    /// Its latest split, with the object's size so far.
    latest: StoredSplit,
    /// Those that have ended, each with the object's size then.
    ended: Vec<StoredSplit>,
    upload: Upload,
    replicas: ReplicaSet,
    is_overdue: bool,
}

impl SplitWriter {
    pub fn new(run: &Run, order: &Load, upload: Upload) -> Self {
        Self { run: run.clone(), upload, routes: order.routes.clone(), state: Mutex::default() }
    }

    /// A split's pieces are numbered from 0, and may come in any order.
    pub async fn add(&self, split: usize, piece: u64, bytes: Bytes) -> Result<(), Fault> {
        let mut state = self.state.lock().await;
        if !state.busy.contains_key(&split) {
            let object = self.object_for(split as u32, &mut state)?;
            state.busy.insert(split, object);
        }
        state.bytes += bytes.len() as u64;
        let OpenObject { latest, upload, replicas, .. } = state.busy.get_mut(&split).expect("it has one now");
        latest.pieces += 1;
        latest.bytes += bytes.len() as u64;
        Ok(upload.add(latest.blob(piece), bytes, replicas).await?)
    }

    fn object_for(&self, split: u32, state: &mut State) -> Result<OpenObject, Fault> {
        if let Some(object) = state.idle.pop() {
            let StoredSplit { pieces, bytes, .. } = object.latest;
            let latest = StoredSplit { split, first_piece: pieces, bytes_of_others: bytes, ..object.latest };
            return Ok(OpenObject { latest, ..object });
        }
        state.begun += 1;
        Ok(OpenObject {
            latest: StoredSplit::empty(self.run.id, split),
            ended: Vec::new(),
            upload: self.upload.another(),
            replicas: self.routes[state.begun % self.routes.len()].replicas()?.clone(),
            is_overdue: false,
        })
    }

    /// Notes that all pieces of a split have been added.
    pub async fn end(&self, split: usize) -> Result<(), Fault> {
        let mut state = self.state.lock().await;
        let mut object = state.busy.remove(&split).expect("a split has a piece");
        object.ended.push(object.latest);
        let enough = (state.bytes / u64::from(SEALED_AT_ONE_IN)).clamp(LEAST_BYTES, MOST_BYTES);
        if object.is_overdue || object.latest.bytes >= enough || object.latest.pieces >= MOST_PIECES {
            self.seal(object, &mut state);
        } else {
            state.idle.push(object);
        }
        state.await_syncs(MOST_SYNCING).await
    }

    /// Seals the objects that have grown old, for as long as it is polled. The next split may be long in coming.
    pub async fn seal_in_time(&self) -> ! {
        let began = Instant::now();
        loop {
            sleep((began.elapsed() / SEALED_AT_ONE_IN).clamp(LEAST_AGE, MOST_AGE)).await;
            self.seal_all(&mut *self.state.lock().await);
        }
    }

    /// Succeeds once every split is durable, and has been reported. All must have ended.
    pub async fn finish(&self) -> Result<(), Fault> {
        let mut state = self.state.lock().await;
        self.seal_all(&mut state);
        state.await_syncs(0).await
    }

    fn seal_all(&self, state: &mut State) {
        state.busy.values_mut().for_each(|object| object.is_overdue = true);
        std::mem::take(&mut state.idle).into_iter().for_each(|object| self.seal(object, state));
    }

    /// Begins to sync an object, all of whose splits have ended.
    fn seal(&self, OpenObject { latest, ended, upload, .. }: OpenObject, state: &mut State) {
        let StoredSplit { pieces, bytes, .. } = latest;
        let in_whole = |split: StoredSplit| StoredSplit {
            pieces,
            bytes,
            bytes_of_others: bytes - split.own_bytes(),
            ..split
        };
        let splits = ended.into_iter().map(in_whole).collect();
        let run = self.run.clone();
        state.syncing.spawn(progress::carry(async move {
            let synced = upload.finish().await?;
            let holders = synced.by_node().iter().map(|(node, _)| node.clone()).collect();
            run.report(Event::SplitsStored(splits, holders));
            Ok(())
        }));
    }
}

impl State {
    /// Waits until no more than so many objects are `left` to be synced.
    async fn await_syncs(&mut self, left: usize) -> Result<(), Fault> {
        while self.syncing.len() > left {
            let outcome = self.syncing.join_next().await.expect("there is one");
            outcome.map_err(|error| Fault::Network(None, error.to_string()))??;
        }
        Ok(())
    }
}
