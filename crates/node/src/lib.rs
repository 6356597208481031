//! A node: it loads shards, runs passes and keeps replicas, as its coordinator orders.
//!
//! A node decides nothing and retries nothing. It finds the `leader` and keeps a `session` with it, carries out each
//! order as a task, and `reports` how that ended. When the session ends, all that it was doing is dropped, and only
//! its disk remains.
//!
//! Three orders start a `run`, which all the nodes of a team carry out together:
//!
//! - `load` turns tables into stored shards, and leaves a `local_graph`: this node's part of the graph, in memory.
//! - A `build` makes the `local_graph` again from the stored `topology`, after a failure or to form a group.
//! - A `pass` runs jobs on it. `inputs` finds their sources and filters' verdicts, by a `lookup` on whichever node
//!   stores each shard's `columns`, through a `cache`. `filters` may also read other jobs' results, whose string ids
//!   are in the `directory`. `holders` sends such questions to the right nodes. The first to name a column has to `reshape` it.
//!   The edges of a snapshot that has several `segments` are merged as they are read. A job of `rows` makes a `row_result` instead.
//!
//! An `export` and the `sum` of a job's pieces are runs too, in which each node works alone. An export's bytes leave
//! through an `outlet`. Picking a few `rows` is only a request, within an `allowance` of bytes. So is picking `edges`, which like a small pass
//! reads the `timelines` of a few vertices if the node has room for those.
//!
//! The `routes` of a pass say which nodes those are, and where it stores.
//! `running` stops runs, `memory` holds them to the node's limit, and `upkeep` looks after the disk meanwhile.
//! `health` measures the machine, so that the leader can find one that is slow, and `gauges` tell it what passes cost.
//! The `watchdog` finds a disk that hangs, and `stalls` finds work that is stuck for any other reason.
//!
//! This crate must not know where replicas belong, which job runs next, or what HTTP is.

mod allowance;
mod backlog;
mod build;
mod cache;
mod columns;
mod context;
mod cut_blobs;
mod directory;
mod edge_rows;
mod edge_values;
mod edges;
mod export;
mod filters;
mod gauges;
mod health;
mod holders;
mod hung_mounts;
mod id_index;
mod inherited;
mod inputs;
mod join;
mod keeping;
mod layouts;
mod leader;
mod load;
mod local_graph;
mod lookup;
mod measures;
mod memory;
mod meter;
mod open_loads;
mod open_shards;
mod outlet;
mod pass;
mod probe;
mod questions;
mod reports;
mod reshape;
mod routes;
mod row_reader;
mod row_result;
mod row_totals;
mod rows;
mod run;
mod running;
mod scan;
mod segments;
mod session;
mod shuffle;
mod silences;
mod spellings;
mod split_writer;
mod stalls;
mod sum;
mod timelines;
mod topology;
mod upkeep;
mod used;
mod vertex;
mod watchdog;
mod witness;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::FutureExt;
use phantom_api::{Blobs, ErrorKind, async_trait};
use phantom_format::graph::Piece;
use phantom_protocol::{ChunkSeries, CutBlob, Fault, NamesSeries, RunId, parse_blob_name};
use phantom_runtime::{Workers, checksum};
use phantom_storage::{BlobId, Disk, Store};
use phantom_transport::{Listener, Network, Server};

pub use crate::context::Config;
use crate::context::Context;
use crate::session::Ending;

/// A running node. It hands out the [`Blobs`] of results.
#[derive(Clone)]
pub struct Node(Arc<Context>);

/// Opens a node's disk. The node then runs for as long as the future is polled, or until it has been drained.
pub async fn start(
    config: Config,
    network: Network,
    listener: Listener,
    disk: Arc<dyn Disk>,
    workers: Workers,
) -> phantom_storage::Result<(Node, impl Future<Output = ()> + Send)> {
    let node = Arc::new(Context::open(config, network, disk, workers).await?);
    memory::shed_caches_under_pressure(&node);
    let server = lookup::serve(&node, node.store.serve(health::serve(Server::new().mesh(&node.mesh))));
    let server = topology::serve(&node, server);
    let server = rows::serve(&node, directory::serve(&node, server));
    let server = phantom_delegate::serve(server, &node.workers, &node.destinations.turns, &node.input_turns);
    let server = vertex::serve(&node, edges::serve(&node, timelines::serve(&node, server)));
    let server = reshape::serve(&node, server);
    let server = probe::serve(server).known_as(node.config.address.clone());
    let handle = Node(node.clone());
    let work = {
        let node = node.clone();
        async move {
            // Another node may have had this address. Until the leader knows that it has gone, what is stored here
            // would be credited to that one.
            let connection = leader::find(&node, None).await;
            tokio::select! {
                biased;
                () = follow_leaders(&node, connection) => {}
                () = server.serve(listener) => {}
            }
        }
    };
    let life = async move {
        leader::await_numbers(&node).await;
        tokio::select! {
            biased;
            () = work => {}
            () = upkeep::run(&node) => {}
            () = upkeep::measure_free_space(&node) => {}
            () = memory::release_unwanted_pages(&node) => {}
            () = node.open_shards.tidy() => {}
            () = upkeep::watch_disk(&node) => {}
        }
    };
    Ok((handle, life))
}

/// Follows one leader after another, until one retires the node.
async fn follow_leaders(node: &Arc<Context>, mut next: Option<leader::Connection>) {
    while let Some(connection) = next {
        next = match session::follow(node, connection).await {
            Ending::Disconnected => leader::find(node, None).await,
            Ending::NewLeader(successor) => Some(successor),
            Ending::Retired => None,
        };
    }
    // A node is often drained because its disk hangs, and must exit all the same.
    let note = node.witness.note_drain(&node.store, &node.config.process.id);
    if !matches!(tokio::time::timeout(node.config.failure_timeout, note).await, Ok(Ok(()))) {
        tracing::warn!("cannot write down that this node has been drained");
    }
}

impl Node {
    /// Copies all that it has stored to a disk that is unused or of the same cluster. It can then be started from that.
    pub async fn copy_to(&self, disk: Arc<dyn Disk>) -> phantom_storage::Result<()> {
        let Context { store, workers, .. } = &*self.0;
        copy_store(store, disk, workers).await
    }

    /// Tells its leader, if it has one, that it is about to stop. Returns once the passes that it computes for have saved.
    pub async fn hand_over(self) {
        self.0.is_leaving.send_replace(true);
        self.0.is_leaving.closed().await;
    }

    /// The time since 1970 by its latest leader's clock, if it has had a leader.
    pub fn leaders_time(&self) -> Option<std::time::Duration> {
        self.0.leaders_time.lock().map(|(time, told_at)| time + told_at.elapsed())
    }

    /// Whether it would offer a blob. It is for a simulation, whose disks never block. Unlike a read, asking finds
    /// no damage in the blob. A disk that hangs is taken to have all that it had.
    pub fn lists(&self, id: BlobId) -> bool {
        let pieces = self.0.store.pieces(id.object, id.shard).now_or_never();
        match pieces {
            None | Some(Err(phantom_storage::Error::Unreachable(_))) => true,
            Some(pieces) => pieces.is_ok_and(|pieces| pieces.contains(&id.piece)),
        }
    }

    /// Whether it was ever told to resume a pass from a checkpoint of another build, or of another pass.
    pub fn has_refused_a_checkpoint(&self) -> bool {
        self.0.has_refused_a_checkpoint.load(Relaxed)
    }

    /// Whether it has ever taken a run, a repair or another node's question to be stuck.
    pub fn has_stalled(&self) -> bool {
        self.0.has_stalled.load(Relaxed)
    }

    /// How many layouts it has built, as opposed to having them still when they were ordered.
    pub fn layouts_built(&self) -> u64 {
        self.0.layouts_built.load(Relaxed)
    }

    /// Answers a client, unless that stalls. It then turns to the other holder.
    async fn watched<T>(
        &self,
        answer: impl Future<Output = phantom_api::Result<T>>,
    ) -> phantom_api::Result<T> {
        let answer = self.0.workers.watched(answer).await;
        answer.map_err(|stalled| ErrorKind::Unavailable.because(format!("the request {stalled}")))?
    }

    /// A blob and its checksum, if it is of those that are made on demand.
    async fn made_blob(&self, name: &str) -> phantom_api::Result<Option<(Bytes, u32)>> {
        if let Some(blob) = CutBlob::named(name) {
            return cut_blobs::get(&self.0, blob).await.map(Some);
        }
        if let Some((series, number)) = NamesSeries::of_blob(name) {
            return cut_blobs::names(&self.0, series, number).await.map(Some);
        }
        let (BlobId { object, shard, piece }, beside) = match ChunkSeries::of_blob(name) {
            Some((series, chunk)) => (chunk, series.columns),
            None => (blob_named(name)?, Vec::new()),
        };
        let snapshot = RunId(object.run);
        let Some(place) = Piece::reshaped_at(piece).filter(|_| object == snapshot.body()) else {
            return Ok(None);
        };
        match self.0.reshaping.chunk(snapshot, shard, place, &beside).await {
            Ok(bytes) => Ok(Some((bytes.clone(), checksum(&bytes)))),
            Err(fault @ Fault::Input(_)) => Err(ErrorKind::Refused.because(fault)),
            Err(fault) => Err(ErrorKind::Unavailable.because(fault)),
        }
    }
}

/// Copies all that a store has to a disk that is blank, or of the same cluster.
pub async fn copy_store(
    store: &Store,
    disk: Arc<dyn Disk>,
    workers: &Workers,
) -> phantom_storage::Result<()> {
    let other = Store::open(disk, workers.clone()).await?;
    other.read_numbers().await?;
    let theirs = other.number(witness::CLUSTER);
    let stock = other.stock();
    let is_unused = theirs.is_none() && stock.is_empty() && !stock.is_withholding;
    if !is_unused && store.number(witness::CLUSTER).is_some_and(|ours| theirs != Some(ours)) {
        return Err(phantom_storage::Error::Unsupported("it is not of this cluster".into()));
    }
    store.copy_to(&other).await
}

#[async_trait]
impl Blobs for Node {
    fn is_ready(&self) -> bool {
        self.0.is_ready.load(Relaxed)
    }

    async fn is_permitted(&self, permit: &str) -> phantom_api::Result<bool> {
        let asked = self.0.permits.lock().ask(phantom_protocol::Report::Permit(permit.into()));
        asked
            .await
            .ok_or_else(|| ErrorKind::Unavailable.because("no leader can say whether the link still holds"))
    }

    /// Needs no session: a name always means the same bytes, so an old disk can lack a blob but never
    /// hold a wrong one.
    async fn read(&self, name: &str, offset: u64, most: usize) -> phantom_api::Result<(Bytes, u32)> {
        self.watched(async {
            if let Some((bytes, checksum)) = self.made_blob(name).await? {
                let start = bytes.len().min(offset as usize);
                return Ok((bytes.slice(start..bytes.len().min(start.saturating_add(most))), checksum));
            }
            let slice = self.0.store.slice(blob_named(name)?, offset, most).await;
            slice
                .map(|slice| (slice.bytes, slice.checksum))
                .map_err(|error| ErrorKind::NotFound.because(error))
        })
        .await
    }

    async fn size(&self, name: &str) -> phantom_api::Result<u64> {
        self.watched(async {
            if let Some((bytes, _)) = self.made_blob(name).await? {
                return Ok(bytes.len() as u64);
            }
            self.0.store.size(blob_named(name)?).await.map_err(|error| ErrorKind::NotFound.because(error))
        })
        .await
    }
}

fn blob_named(name: &str) -> phantom_api::Result<BlobId> {
    parse_blob_name(name).ok_or_else(|| ErrorKind::NotFound.because("there is no such blob"))
}
