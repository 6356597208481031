//! Stores the splits of a vertex table, each as an object of its own, and reports each as soon as it is durable. The leader
//! then keeps it, whatever becomes of the attempt.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use bytes::Bytes;
use phantom_protocol::{Event, Fault, Load, Route, StoredSplit};
use phantom_storage::{Failure, ReplicaSet, Upload};
use tokio::sync::Mutex;
use tokio::task::JoinSet;

use crate::run::Run;

/// How many splits may wait for their disks while the load goes on.
const MOST_SYNCING: usize = 8;

pub struct SplitWriter {
    run: Run,
    /// All splits share its window.
    upload: Upload,
    /// Those of the node's shards. Splits go to their replicas in turn, so no further pair of machines comes to share data.
    routes: Vec<Route>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    open: BTreeMap<usize, OpenSplit>,
    begun: usize,
    syncing: JoinSet<Result<(), Failure>>,
}

struct OpenSplit {
    stored: StoredSplit,
    upload: Upload,
    replicas: ReplicaSet,
}

impl SplitWriter {
    pub fn new(run: &Run, order: &Load, upload: Upload) -> Self {
        Self { run: run.clone(), upload, routes: order.routes.clone(), state: Mutex::default() }
    }

    pub async fn add(&self, split: usize, piece: u64, bytes: Bytes) -> Result<(), Fault> {
        let State { open, begun, .. } = &mut *self.state.lock().await;
        let OpenSplit { stored, upload, replicas } = match open.entry(split) {
            Entry::Occupied(open) => open.into_mut(),
            Entry::Vacant(vacant) => {
                *begun += 1;
                vacant.insert(OpenSplit {
                    stored: StoredSplit::empty(self.run.id, split as u32),
                    upload: self.upload.another(),
                    replicas: self.routes[*begun % self.routes.len()].replicas()?.clone(),
                })
            }
        };
        stored.pieces += 1;
        stored.bytes += bytes.len() as u64;
        Ok(upload.add(stored.blob(piece), bytes, replicas).await?)
    }

    /// Begins to sync a split, all of whose pieces have been added.
    pub async fn end(&self, split: usize) -> Result<(), Fault> {
        let mut state = self.state.lock().await;
        let OpenSplit { stored, upload, .. } = state.open.remove(&split).expect("a split has a piece");
        let run = self.run.clone();
        state.syncing.spawn(async move {
            let synced = upload.finish().await?;
            let holders = synced.by_node().iter().map(|(node, _)| node.clone()).collect();
            run.report(Event::SplitStored(stored, holders));
            Ok(())
        });
        state.await_syncs(MOST_SYNCING).await
    }

    /// Succeeds once every split that has ended is durable, and has been reported.
    pub async fn finish(&self) -> Result<(), Fault> {
        self.state.lock().await.await_syncs(0).await
    }
}

impl State {
    /// Waits until no more than so many splits are `left` to be synced.
    async fn await_syncs(&mut self, left: usize) -> Result<(), Fault> {
        while self.syncing.len() > left {
            let outcome = self.syncing.join_next().await.expect("there is one");
            outcome.map_err(|error| Fault::Network(None, error.to_string()))??;
        }
        Ok(())
    }
}
